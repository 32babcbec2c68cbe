//! P1 and P4.

use witness_checker::*;

use crate::fixture::*;

fn build_probe(content: Content, mismatching_count: u32) -> Event {
    Event::ChunksServed { block: 1, content, matching_count: 1, mismatching_count }
}

fn build_read(content: Content) -> Event {
    Event::WitnessRead { block: 1, client: Client::Reader, content }
}

#[test]
fn wrong_bytes_break_p1_before_a_restart_and_p4_after_it() {
    let crash = build_fault("crash_corrupt", &[3], "at_ms = 8000, duration_ms = 1000");
    let content = Fixture::new("").get_content(1);
    for event in [build_read(OTHER_CONTENT), build_probe(OTHER_CONTENT, 0), build_probe(content, 1)]
    {
        let mut fixture = Fixture::new(&crash);
        fixture.add(9500, 3, build_probe(content, 0));
        fixture.assert_rules(&[]);
        assert_eq!(fixture.check().coverage.after_restart_count, 1);
        fixture.add(7000, 3, event.clone());
        fixture.add(9500, 3, event);
        fixture.assert_rules(&[Rule::WrongBytes, Rule::WrongBytesAfterRestart]);
    }
}

#[test]
fn wrong_bytes_are_no_delivery() {
    let mut fixture = Fixture::new("");
    fixture.remove_read(3, 1);
    let content = OTHER_CONTENT;
    fixture.add(2500, 3, Event::WitnessRead { block: 1, client: Client::Validator, content });
    fixture.assert_rules(&[Rule::WrongBytes, Rule::Undelivered]);
}

#[test]
fn adversary_may_serve_wrong_bytes_only_once_it_has_started() {
    let mut fixture = Fixture::new(&build_adversary("corrupt_chunks", &[3], 3000));
    fixture.add(3000, 3, build_probe(fixture.get_content(1), 1));
    fixture.assert_rules(&[]);
    fixture.add(2999, 3, build_probe(fixture.get_content(1), 1));
    fixture.assert_rules(&[Rule::WrongBytes]);
}

#[test]
fn accepted_commitment_must_be_the_signed_one() {
    let mut fixture = Fixture::new("");
    fixture.add(3000, 3, Event::CommitmentRead { block: 1, content: fixture.get_content(1) });
    fixture.assert_rules(&[]);
    fixture.add(3000, 4, Event::CommitmentRead { block: 1, content: OTHER_CONTENT });
    fixture.assert_rules(&[Rule::UnsignedCommitment]);
}

#[test]
fn nodes_may_differ_in_an_equivocation_but_none_may_switch_even_after_a_wipe() {
    let wipe = build_fault("crash_wipe", &[3], "at_ms = 8000, duration_ms = 1000");
    let mut fixture = Fixture::new(&(build_producer_fault("equivocate", "") + &wipe));
    fixture.add(2000, 0, Event::PublishStarted { block: 1, content: OTHER_CONTENT });
    fixture.remove_read(4, 1);
    fixture.add(2500, 4, build_read(OTHER_CONTENT));
    fixture.assert_rules(&[]);
    fixture.add(9500, 3, Event::CommitmentRead { block: 1, content: OTHER_CONTENT });
    fixture.assert_rules(&[Rule::ChangedCommitment]);
}

#[test]
fn wiped_node_may_switch_only_if_no_honest_neighbor_could_remind_it() {
    for (kind, crashed, expected) in [
        ("crash_wipe", 2, &[][..]),
        ("crash_wipe", 3, &[Rule::ChangedCommitment]),
        ("crash", 2, &[Rule::ChangedCommitment]),
    ] {
        let sections = [
            "topology.kind = 'line'\n".to_owned(),
            build_producer_fault("equivocate", ""),
            build_fault(kind, &[1], "at_ms = 8000, duration_ms = 1000"),
            build_fault("crash", &[crashed], "at_ms = 8000"),
        ];
        let mut fixture = Fixture::new(&sections.concat());
        fixture.add(2000, 0, Event::PublishStarted { block: 1, content: OTHER_CONTENT });
        fixture.add(9500, 1, build_read(OTHER_CONTENT));
        fixture.assert_rules(expected);
    }
}

#[test]
fn witness_is_not_readable_before_its_header() {
    let mut fixture = Fixture::new(&build_fault("delay_headers", &[3], "delay_ms = 5000"));
    fixture.move_read(4999, 3, 0);
    fixture.assert_rules(&[Rule::ReadWithoutHeader]);
}
