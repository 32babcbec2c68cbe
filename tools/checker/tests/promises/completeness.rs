//! A run that proves nothing does not pass.

use witness_checker::*;

use crate::fixture::*;

#[test]
fn node_without_a_history_stays_due() {
    let mut fixture = Fixture::new("");
    fixture.records.retain(|record| record.node != 3);
    fixture.assert_rules(&[[Rule::Undelivered; 4].as_slice(), &[Rule::IncompleteHistory]].concat());
}

#[test]
fn missing_end_publish_or_fault_is_an_incomplete_history() {
    let is_missing: [fn(&Record) -> bool; 3] = [
        |record| record.node == 5 && record.event == Event::RunFinished,
        |record| matches!(record.event, Event::PublishStarted { block: 2, .. }),
        |record| matches!(record.event, Event::DisruptionStarted { .. }),
    ];
    for is_missing in is_missing {
        let mut fixture = Fixture::new(&build_fault("pause", &[3], ""));
        fixture.records.retain(|record| !is_missing(record));
        fixture.assert_rules(&[Rule::IncompleteHistory]);
    }
}

#[test]
fn relay_that_exits_by_itself_fails_the_run_and_stays_due() {
    let mut fixture = Fixture::new("");
    fixture.add_record(5000, 3, Event::ProcessExited { status: "signal 6".into() });
    fixture.remove_delivery(3, 3);
    fixture.assert_rules(&[Rule::Undelivered, Rule::UnexpectedExit]);
}

#[test]
fn record_outside_the_scenario_is_an_error() {
    let mut fixture = Fixture::new("");
    fixture.add_record(0, 3, Event::WitnessHeld { block: 4 });
    let message = fixture.try_build_report().unwrap_err().to_string();
    assert_eq!(message, "a record names block 4, but the scenario has only 4");
}
