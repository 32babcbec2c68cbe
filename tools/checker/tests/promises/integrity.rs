//! P1 and P4.

use witness_checker::*;

use crate::fixture::*;

fn build_probe(content: Content, mismatching_count: u32) -> Event {
    Event::ChunksServed { block: 1, content, matching_count: 1, mismatching_count }
}

/// Node 0 produces block 1, whose height is 2.
fn build_commitment(content: Content) -> Event {
    Event::CommitmentRead { block: 1, height: 2, signer: Some(0), content }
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
        fixture.add_record(9500, 3, build_probe(content, 0));
        fixture.assert_rules(&[]);
        assert_eq!(fixture.build_report().coverage.after_restart_count, 1);
        fixture.add_record(7000, 3, event.clone());
        fixture.add_record(9500, 3, event);
        fixture.assert_rules(&[Rule::WrongBytes, Rule::WrongBytesAfterRestart]);
    }
}

#[test]
fn wrong_bytes_are_no_delivery() {
    let mut fixture = Fixture::new("");
    fixture.remove_read(3, 1);
    let content = OTHER_CONTENT;
    fixture.add_record(
        2500,
        3,
        Event::WitnessRead { block: 1, client: Client::Validator, content },
    );
    fixture.assert_rules(&[Rule::WrongBytes, Rule::Undelivered]);
}

#[test]
fn adversary_may_serve_wrong_bytes_only_once_it_has_started() {
    let mut fixture = Fixture::new(&build_adversary("corrupt_chunks", &[3], 3000));
    fixture.add_record(3000, 3, build_probe(fixture.get_content(1), 1));
    fixture.assert_rules(&[]);
    fixture.add_record(2999, 3, build_probe(fixture.get_content(1), 1));
    fixture.assert_rules(&[Rule::WrongBytes]);
}

#[test]
fn accepted_commitment_must_be_the_signed_one() {
    let mut fixture = Fixture::new("");
    fixture.add_record(3000, 3, build_commitment(fixture.get_content(1)));
    fixture.assert_rules(&[]);
    fixture.add_record(3000, 4, build_commitment(OTHER_CONTENT));
    fixture.assert_rules(&[Rule::UnsignedCommitment]);
}

#[test]
fn published_content_under_another_signer_or_height_is_unsigned() {
    for (height, signer) in [(2, Some(4)), (2, None), (3, Some(0))] {
        let mut fixture = Fixture::new(&build_adversary("forge_announcements", &[4], 0));
        let content = fixture.get_content(1);
        fixture.add_record(3000, 3, Event::CommitmentRead { block: 1, height, signer, content });
        fixture.assert_rules(&[Rule::UnsignedCommitment]);
    }
}

/// Node 0 is replaced at height 2, which node 3 learns at 12.3 s and the others at 2.3 s. At 8 s
/// node 0 becomes the adversary `kind`.
fn build_replaced_producer(kind: &str) -> Fixture {
    let sections = [
        build_producer_fault("failover", "after_ms = 600"),
        build_fault("delay_schedule", &[3], "at_ms = 0, delay_ms = 10000"),
        // An `indexes` list cannot name a producer, so the selection is empty and the start is added.
        format!("[[adversaries]]\nkind = '{kind}'\nnodes.fraction = 0.0\nat_ms = 8000\n"),
    ];
    let mut fixture = Fixture::new(&sections.concat());
    fixture.add_record(8000, 0, Event::DisruptionStarted { disruption_index: 1 });
    fixture
}

/// Node 0's commitment for its successor's block.
fn build_forgery(content: Content) -> Event {
    Event::CommitmentRead { block: 2, height: 2, signer: Some(0), content }
}

#[test]
fn replaced_producers_commitment_is_accepted_only_under_a_schedule_that_still_names_it() {
    for (kind, time_ms, node, expected) in [
        ("flood_invalid", 9000, 3, &[][..]),
        ("forge_announcements", 12_549, 3, &[]),
        ("forge_announcements", 12_550, 3, &[Rule::UnsignedCommitment]),
        ("forge_announcements", 7999, 3, &[Rule::UnsignedCommitment]),
        ("forge_announcements", 9000, 4, &[Rule::UnsignedCommitment]),
        ("withhold", 9000, 3, &[Rule::UnsignedCommitment]),
    ] {
        let mut fixture = build_replaced_producer(kind);
        fixture.add_record(time_ms, node, build_forgery(OTHER_CONTENT));
        fixture.assert_rules(expected);
    }
}

#[test]
fn replaced_producers_commitment_is_never_changed_returned_or_served() {
    let content = OTHER_CONTENT;
    for (event, expected) in [
        (build_forgery(Content { len: 2, ..content }), Rule::ChangedCommitment),
        (Event::WitnessRead { block: 2, client: Client::Reader, content }, Rule::WrongBytes),
        (
            Event::ChunksServed { block: 2, content, matching_count: 1, mismatching_count: 0 },
            Rule::WrongBytes,
        ),
    ] {
        let mut fixture = build_replaced_producer("flood_invalid");
        fixture.add_record(9000, 3, build_forgery(content));
        fixture.add_record(9500, 3, event);
        fixture.assert_rules(&[expected]);
    }
}

#[test]
fn nodes_may_differ_in_an_equivocation_but_none_may_switch_even_after_a_wipe() {
    let wipe = build_fault("crash_wipe", &[3], "at_ms = 8000, duration_ms = 1000");
    let mut fixture = Fixture::new(&(build_producer_fault("equivocate", "") + &wipe));
    fixture.add_record(2000, 0, Event::PublishStarted { block: 1, content: OTHER_CONTENT });
    fixture.remove_read(4, 1);
    fixture.add_record(2500, 4, build_read(OTHER_CONTENT));
    fixture.assert_rules(&[]);
    fixture.add_record(9500, 3, build_commitment(OTHER_CONTENT));
    fixture.assert_rules(&[Rule::ChangedCommitment]);
}

#[test]
fn wiped_node_may_switch_only_if_no_honest_neighbor_was_running() {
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
        fixture.add_record(2000, 0, Event::PublishStarted { block: 1, content: OTHER_CONTENT });
        fixture.add_record(9500, 1, build_read(OTHER_CONTENT));
        fixture.assert_rules(expected);
    }
}

#[test]
fn wiped_node_may_not_switch_if_a_running_node_is_behind_its_wiped_neighbor() {
    for (crashed, expected) in [(3, &[][..]), (4, &[Rule::ChangedCommitment])] {
        let sections = [
            "topology.kind = 'line'\n".to_owned(),
            build_producer_fault("equivocate", ""),
            build_fault("crash_wipe", &[1, 2], "at_ms = 8000, duration_ms = 1000"),
            build_fault("crash", &[crashed], "at_ms = 8000"),
        ];
        let mut fixture = Fixture::new(&sections.concat());
        fixture.add_record(2000, 0, Event::PublishStarted { block: 1, content: OTHER_CONTENT });
        fixture.add_record(9500, 1, build_read(OTHER_CONTENT));
        fixture.assert_rules(expected);
    }
}

#[test]
fn witness_is_not_readable_before_its_header() {
    let mut fixture = Fixture::new(&build_fault("delay_headers", &[3], "delay_ms = 5000"));
    fixture.move_read(4999, 3, 0);
    fixture.assert_rules(&[Rule::ReadWithoutHeader]);
}
