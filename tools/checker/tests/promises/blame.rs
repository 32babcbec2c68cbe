//! P2.

use witness_checker::*;

use crate::fixture::*;

fn build_evidence(kind: &str, offender: usize, block: usize) -> Event {
    let (offender, block, is_proof) = (Some(offender), Some(block), kind == "equivocation");
    Event::EvidenceListed { kind: kind.into(), offender, block, is_proof }
}

fn build_penalty(peer: usize) -> Event {
    Event::PeerPenalized { peer: Some(peer), penalty_count: 1 }
}

/// Returns the `honest_penalty_count` if node 5 reports `event` at `time_ms`.
fn count_honest_penalties(sections: &str, time_ms: i64, event: Event) -> usize {
    let mut fixture = Fixture::new(sections);
    fixture.add_record(time_ms, 5, event);
    let report = fixture.build_report();
    assert_eq!(report.violations.len(), report.honest_penalty_count);
    report.honest_penalty_count
}

#[test]
fn paused_node_and_probing_peer_are_honest() {
    let pause = build_fault("pause", &[3], "");
    assert_eq!(count_honest_penalties(&pause, 3000, build_penalty(3)), 1);
    assert_eq!(count_honest_penalties(&pause, 3000, build_evidence("invalid_chunk", 3, 1)), 1);
    let probe_penalty = Event::PeerPenalized { peer: None, penalty_count: 1 };
    assert_eq!(count_honest_penalties("", 3000, probe_penalty), 1);
}

#[test]
fn adversary_is_blamed_only_after_it_starts_and_never_for_the_producer() {
    let adversary = build_adversary("corrupt_chunks", &[3], 3000);
    assert_eq!(count_honest_penalties(&adversary, 3000, build_penalty(3)), 0);
    assert_eq!(count_honest_penalties(&adversary, 2999, build_penalty(3)), 1);
    assert_eq!(count_honest_penalties(&adversary, 3000, build_evidence("invalid_chunk", 3, 1)), 0);
    assert_eq!(
        count_honest_penalties(&adversary, 3000, build_evidence("invalid_witness", 3, 1)),
        1
    );
}

#[test]
fn repeated_start_record_does_not_make_an_adversary_honest_before_it() {
    let mut fixture = Fixture::new(&build_adversary("corrupt_chunks", &[3], 3000));
    fixture.add_record(4000, 5, build_penalty(3));
    fixture.add_record(5000, 3, Event::DisruptionStarted { disruption_index: 0 });
    assert_eq!(fixture.build_report().honest_penalty_count, 0);
}

#[test]
fn producer_is_blamed_only_for_the_kind_and_block_of_its_fault() {
    for (fault_kind, justified_kinds) in [
        ("invalid_witness", &["invalid_witness"][..]),
        ("equivocate", &["equivocation", "invalid_witness"]),
        ("bogus_commitment", &["invalid_chunk"]),
    ] {
        for kind in ["invalid_witness", "equivocation", "invalid_chunk"] {
            let mut fixture = Fixture::new(&build_producer_fault(fault_kind, ""));
            fixture.add_record(9000, 5, build_evidence(kind, 0, 1));
            assert_eq!(
                fixture.build_report().honest_penalty_count,
                usize::from(!justified_kinds.contains(&kind))
            );
        }
        let mut fixture = Fixture::new(&build_producer_fault(fault_kind, ""));
        fixture.add_record(9000, 5, build_evidence(justified_kinds[0], 0, 2));
        fixture.add_record(9000, 5, build_evidence(justified_kinds[0], 4, 1));
        assert_eq!(fixture.build_report().honest_penalty_count, 2);
    }
    let failover = build_producer_fault("failover", "after_ms = 600");
    assert_eq!(count_honest_penalties(&failover, 9000, build_penalty(0)), 1);
}

#[test]
fn equivocation_evidence_needs_two_valid_signatures_of_a_node_that_signs_conflicts() {
    let build_unproven = |offender| Event::EvidenceListed {
        kind: "equivocation".into(),
        offender: Some(offender),
        block: Some(1),
        is_proof: false,
    };
    let proof = build_evidence("equivocation", 3, 1);
    for kind in ["forge_announcements", "flood_invalid"] {
        let forger = build_adversary(kind, &[3], 3000);
        assert_eq!(count_honest_penalties(&forger, 3000, proof.clone()), 0);
        assert_eq!(count_honest_penalties(&forger, 2999, proof.clone()), 1);
        assert_eq!(count_honest_penalties(&forger, 3000, build_unproven(3)), 1);
        assert_eq!(count_honest_penalties(&forger, 3000, build_evidence("equivocation", 0, 1)), 1);
    }
    let replayer = build_adversary("replay_announcements", &[3], 0);
    assert_eq!(count_honest_penalties(&replayer, 3000, proof), 1);
    let equivocator = build_producer_fault("equivocate", "");
    assert_eq!(count_honest_penalties(&equivocator, 3000, build_unproven(0)), 1);
}

#[test]
fn invalid_verdict_must_leave_evidence_against_the_producer() {
    let mut fixture = Fixture::new(&build_producer_fault("invalid_witness", ""));
    fixture.add_record(3200, 5, Event::VerdictSubmitted { block: 1, is_valid: false });
    fixture.assert_rules(&[Rule::MissingBlame]);
    fixture.add_record(3300, 5, build_evidence("invalid_witness", 0, 1));
    fixture.assert_rules(&[]);
}

#[test]
fn corrupt_chunks_must_leave_evidence_against_their_server() {
    let mut fixture = Fixture::new(&build_adversary("corrupt_chunks", &[3], 0));
    let traffic = Traffic { payload_sent_bytes: 8 << 20, ..Traffic::default() };
    fixture.add_record(9000, 3, Event::TrafficSampled(traffic));
    fixture.assert_rules(&[Rule::MissingBlame]);
    fixture.add_record(300, 5, build_evidence("invalid_chunk", 3, 0));
    fixture.assert_rules(&[]);
}

#[test]
fn report_counts_the_violations_that_it_does_not_list() {
    let mut fixture = Fixture::new("");
    (0..500).for_each(|time_ms| fixture.add_record(time_ms, 5, build_penalty(3)));
    let report = fixture.build_report();
    assert_eq!((report.honest_penalty_count, report.violations.len()), (500, 101));
}
