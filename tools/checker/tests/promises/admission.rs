//! Rosters decide who is due, and who must stay out.

use witness_checker::*;

use crate::fixture::*;

#[test]
fn node_is_due_while_the_roster_in_effect_lists_it() {
    let rosters = "rosters = [{ omitted_indexes = [9] }, { at_ms = 0 },
        { at_ms = 1000, effective_height = 4, omitted_indexes = [8, 9] }]";
    assert_eq!(Fixture::new(rosters).list_due_counts(), [8, 9, 9, 7]);
}

#[test]
fn observers_are_not_faulty_and_must_get_each_witness_without_a_deadline() {
    let observers = "relay.observer_slots = 4\nrosters = [{ omitted_indexes = [7, 8, 9] }]";
    let mut fixture = Fixture::new(observers);
    assert_eq!(fixture.list_due_counts(), [6; 4]);
    fixture.move_read(9000, 9, 0);
    fixture.assert_rules(&[]);
    fixture.remove_delivery(9, 0);
    fixture.assert_rules(&[Rule::UnservedObserver]);
}

#[test]
fn node_that_two_rosters_omit_must_get_no_later_witness() {
    let removal = "{ at_ms = 1000, omitted_indexes = [9] }";
    let mut fixture = Fixture::new(&format!("rosters = [{{}}, {removal}, {removal}]"));
    (0..8).for_each(|node| fixture.add_record(1000, node, Event::RosterSubmitted { version: 3 }));
    fixture.assert_rules(&[]);
    fixture.add_record(1000, 8, Event::RosterSubmitted { version: 3 });
    fixture.assert_rules(&[Rule::RemovedNodeAdmitted]);
    (2..4).for_each(|block| fixture.remove_delivery(9, block));
    fixture.assert_rules(&[]);
}
