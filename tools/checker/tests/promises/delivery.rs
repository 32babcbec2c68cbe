//! P3, and who is due.

use witness_checker::*;

use crate::fixture::*;

#[test]
fn deadline_is_exactly_1500_ms_and_ignores_the_relays_claim_to_hold() {
    let mut fixture = Fixture::new("");
    fixture.move_read(1500, 3, 0);
    fixture.assert_rules(&[]);
    fixture.move_read(1501, 3, 0);
    fixture.assert_rules(&[Rule::MissedDeadline]);

    let block = &fixture.build_report().blocks[0];
    assert_eq!((block.last_node_ms, block.last_node), (Some(1501.0), Some(3)));
    assert_eq!((block.two_thirds_ms, block.last_held_ms), (Some(700.0), Some(700.0)));
    assert_eq!((block.due_node_count, block.floor_ms.round()), (9, 168.0));
}

#[test]
fn deadline_is_a_setting_of_the_scenario() {
    let mut fixture = Fixture::new("deadline_ms = 800");
    fixture.move_read(800, 3, 0);
    fixture.assert_rules(&[]);
    fixture.move_read(801, 3, 0);
    fixture.assert_rules(&[Rule::MissedDeadline]);
}

/// At 80 Mbit/s, 20 MiB and framing take 2,223 ms, and 2,470 ms with 90% goodput. So each block
/// adds 470 ms to the backlog.
#[test]
fn block_that_slow_links_exempt_has_a_bound_that_grows_with_the_backlog() {
    let group = "{ region = 'eu', node_count = 10, uplink_mbit = 80, downlink_mbit = 80 }";
    let mut fixture = Fixture::with_groups(group, "");
    let blocks = fixture.build_report().blocks;
    assert!(blocks.iter().all(|block| block.exemption == Some(Exemption::LinksTooSlow)));
    let bounds_ms: Vec<f64> = blocks.iter().map(|it| it.bound_ms.unwrap().round()).collect();
    assert_eq!(bounds_ms, [3970.0, 4440.0, 4910.0, 5380.0]);
    fixture.move_read(6000 + 5379, 3, 3);
    fixture.assert_rules(&[]);
    fixture.move_read(6000 + 5381, 3, 3);
    fixture.assert_rules(&[Rule::MissedBound]);
    fixture.remove_delivery(3, 3);
    fixture.assert_rules(&[Rule::MissedBound]);
}

#[test]
fn only_the_node_on_a_slow_link_has_the_bound_instead_of_the_deadline() {
    let mut fixture = Fixture::new(&build_fault("throttle", &[3], "mbit = 80"));
    fixture.move_read(3900, 3, 0);
    fixture.assert_rules(&[]);
    fixture.move_read(4000, 3, 0);
    fixture.move_read(4000, 4, 0);
    fixture.assert_rules(&[Rule::MissedDeadline, Rule::MissedBound]);
}

#[test]
fn undelivered_witness_has_infinite_latency() {
    let mut fixture = Fixture::new("");
    fixture.remove_read(3, 1);
    fixture.assert_rules(&[Rule::Undelivered]);
    let report = fixture.build_report();
    assert_eq!((report.blocks[1].last_node_ms, report.worst_last_node_ms), (None, None));
    assert_eq!(report.median_last_node_ms, Some(700.0));
}

#[test]
fn later_fault_does_not_exempt_a_missed_deadline() {
    let mut fixture = Fixture::new(&build_fault("crash", &[3], "at_ms = 1500"));
    fixture.remove_delivery(3, 0);
    fixture.assert_rules(&[Rule::MissedDeadline]);
    assert_eq!(fixture.build_report().blocks[0].last_node_ms, None);
}

#[test]
fn faulty_node_is_due_again_two_seconds_after_it_returns() {
    for kind in ["crash", "crash_wipe", "pause", "partition", "partition_outbound", "disk_full"] {
        let mut fixture = Fixture::new(&build_fault(kind, &[3], "at_ms = 1499, duration_ms = 501"));
        assert_eq!(fixture.list_due_counts(), [8, 8, 9, 9], "{kind}");
        fixture.remove_delivery(3, 0);
        fixture.remove_delivery(3, 1);
        fixture.assert_rules(&[]);
        fixture.remove_delivery(3, 2);
        fixture.assert_rules(&[Rule::Undelivered]);
    }
    let fixture = Fixture::new(&build_fault("pause", &[3], "at_ms = 1500, duration_ms = 501"));
    assert_eq!(fixture.list_due_counts(), [9, 8, 8, 9]);
}

#[test]
fn deadline_applies_up_to_twenty_percent_of_simultaneous_faults() {
    let pause = build_fault("pause", &[1, 2], "at_ms = 0, duration_ms = 2500");
    let sections = pause.clone() + &build_fault("pause", &[3, 4], "at_ms = 2500");
    assert_eq!(Fixture::new(&sections).list_due_counts(), [7, 5, 5, 7]);

    let mut fixture = Fixture::new(&(pause + &build_adversary("withhold", &[3], 2000)));
    fixture.move_read(9000, 5, 1);
    fixture.assert_rules(&[]);
    let block = &fixture.build_report().blocks[1];
    assert_eq!((block.due_node_count, block.exemption), (0, Some(Exemption::TooManyFaults)));
    assert_eq!(block.last_node_ms, Some(7000.0));
}

#[test]
fn node_behind_a_faulty_node_is_due_only_where_it_could_dial_around_it() {
    let crash = build_fault("crash", &[6], "at_ms = 3600");
    assert_eq!(Fixture::new(&crash).list_due_counts(), [9, 9, 8, 8]);
    let line = Fixture::new(&format!("topology.kind = 'line'\n{crash}"));
    assert_eq!(line.list_due_counts(), [9, 9, 5, 5]);
}

#[test]
fn private_node_is_due_while_one_of_its_sentries_runs() {
    let topology = "topology.sentry_fraction = 0.1\n";
    let plan = Fixture::new(topology).plan;
    let sentries = &plan.nodes.iter().find(|node| node.is_private).unwrap().peers;
    let count_due = |crashed: &[usize]| {
        Fixture::new(&format!("{topology}{}", build_fault("crash", crashed, ""))).list_due_counts()
            [0]
    };
    assert_eq!((count_due(&sentries[..1]), count_due(sentries)), (8, 6));
}

#[test]
fn isolated_honest_producer_fails_the_run() {
    let crash = build_fault("crash", &[1], "at_ms = 5600");
    Fixture::new(&format!("topology.kind = 'line'\n{crash}")).assert_rules(&[Rule::NoDueNode]);
}

#[test]
fn throttled_node_is_due_while_its_link_can_carry_the_witness() {
    let count_due = |mbit| {
        Fixture::new(&build_fault("throttle", &[3], &format!("mbit = {mbit}"))).list_due_counts()[0]
    };
    assert_eq!((count_due(120), count_due(118)), (9, 8));

    // At 40 Mbit/s, blocks 0 and 1 occupy the link until 8.9 s, unless the throttle ends.
    let throttle = build_fault("throttle", &[3], "mbit = 40, duration_ms = 4000");
    assert_eq!(Fixture::new(&throttle).list_due_counts(), [8, 8, 8, 9]);

    let long_line = "topology.kind = 'line'\nlinks = [{ between = ['eu', 'eu'], rtt_ms = 300 }]";
    assert_eq!(
        Fixture::new(long_line).build_report().blocks[0].exemption,
        Some(Exemption::LinksTooSlow)
    );
}

#[test]
fn slow_links_lift_the_deadline_only_for_the_nodes_that_depend_on_them() {
    let throttle = build_fault("throttle", &[1, 2, 3, 4], "mbit = 10");
    assert_eq!(Fixture::new(&throttle).list_due_counts(), [5; 4]);

    // Node 6 can receive in time, but cannot forward to nodes 7 to 9.
    let group = |node_count, uplink_mbit| {
        format!("{{ region = 'eu', node_count = {node_count}, uplink_mbit = {uplink_mbit} }}")
    };
    let groups = [group(6, 1000), group(1, 10), group(3, 1000)].join(", ");
    let fixture = Fixture::with_groups(&groups, "topology.kind = 'line'");
    assert_eq!(fixture.list_due_counts(), [6; 4]);
}

#[test]
fn late_header_needs_the_witness_held_on_time_and_read_within_250_ms() {
    let sections = build_fault("delay_headers", &[3], "delay_ms = 5000");
    let mut fixture = Fixture::new(&sections);
    fixture.move_read(5250, 3, 0);
    fixture.assert_rules(&[]);
    fixture.move_read(5251, 3, 0);
    fixture.assert_rules(&[Rule::LateHeader]);
    fixture.remove_read(3, 0);
    fixture.assert_rules(&[Rule::LateHeader]);

    fixture.remove_delivery(3, 0);
    fixture.add_read(5100, 3, 0);
    fixture.assert_rules(&[Rule::MissedDeadline]);
}

#[test]
fn late_header_needs_no_read_after_a_crash_or_an_eviction() {
    let delay = build_fault("delay_headers", &[3], "delay_ms = 5000, duration_ms = 1");
    let crash = build_fault("crash", &[3], "at_ms = 3000");
    for (sections, capacity_mib) in [(format!("{delay}{crash}"), 1024), (delay, 64)] {
        let mut fixture = Fixture::new(&sections);
        fixture.add_record(-1, 3, Event::CacheConfigured { capacity_mib });
        fixture.remove_read(3, 0);
        fixture.assert_rules(&[]);
        assert_eq!(fixture.build_report().blocks[0].last_node_ms, Some(700.0));
    }
}

#[test]
fn node_without_the_schedule_is_not_due_but_delivers_after_the_update() {
    let delay = build_fault("delay_schedule", &[3], "at_ms = -10000, delay_ms = 13000");
    let mut fixture = Fixture::new(&delay);
    assert_eq!(fixture.list_due_counts(), [8, 8, 9, 9]);
    fixture.move_read(4000, 3, 0);
    fixture.assert_rules(&[]);
    fixture.remove_delivery(3, 0);
    fixture.assert_rules(&[Rule::LateSchedule]);
}

#[test]
fn only_the_listed_producer_faults_lift_the_deadline() {
    for (kind, key, due_count) in [
        ("equivocate", "", 0),
        ("flood_commitments", "count = 9", 0),
        ("bogus_commitment", "", 0),
        ("withhold_witness", "served_fraction = 0.9", 0),
        ("withhold_witness", "served_fraction = 1.0", 9),
        ("invalid_witness", "", 9),
    ] {
        let fixture = Fixture::new(&build_producer_fault(kind, key));
        assert_eq!(fixture.list_due_counts(), [9, due_count, 9, 9], "{kind}");
    }
}

#[test]
fn deadline_applies_once_a_crashed_producer_has_uploaded_a_full_copy() {
    let mut fixture = Fixture::new(&build_producer_fault("crash_after_publish", "after_ms = 300"));
    fixture.add_record(2300, 0, Event::ProcessKilled);
    fixture.add_record(3300, 0, Event::ProcessStarted);
    (2..10).for_each(|node| fixture.remove_delivery(node, 1));
    fixture.assert_rules(&[Rule::Undelivered]);
    fixture.remove_delivery(1, 1);
    fixture.assert_rules(&[]);

    // The restart does not postpone the next block's deadline.
    fixture.move_read(5500, 3, 2);
    fixture.assert_rules(&[]);
    fixture.move_read(5501, 3, 2);
    fixture.assert_rules(&[Rule::MissedDeadline]);
}

/// Block 1's producer crashes 300 ms after its publish call, and no node ever holds the witness.
/// Its 320 chunks went to the `receivers` in turn, the last one at `last_upload_ms`.
fn build_interrupted_upload(sections: &str, receivers: &[usize], last_upload_ms: i64) -> Fixture {
    let crash = build_producer_fault("crash_after_publish", "after_ms = 300");
    let mut fixture = Fixture::new(&format!("{sections}{crash}"));
    fixture.add_record(2300, 0, Event::ProcessKilled);
    fixture.add_record(3300, 0, Event::ProcessStarted);
    (1..10).for_each(|node| fixture.remove_delivery(node, 1));
    for (chunk_index, &node) in (0..320).zip(receivers.iter().cycle()) {
        let time_ms = if chunk_index == 319 { last_upload_ms } else { 2200 };
        fixture.add_record(time_ms, node, Event::ChunkUploaded { block: 1, chunk_index });
    }
    fixture
}

#[test]
fn full_copy_may_be_spread_over_connected_running_nodes() {
    let fixture = build_interrupted_upload("", &[1, 2, 3], 2310);
    assert_eq!(fixture.list_due_counts(), [9; 4]);
    fixture.assert_rules(&[Rule::Undelivered]);

    let get_exemption = |fixture: Fixture| fixture.build_report().blocks[1].exemption;
    let expected = Some(Exemption::ProducerDown);
    assert_eq!(get_exemption(build_interrupted_upload("", &[1, 2, 3], 3300)), expected);
    let pause = build_fault("pause", &[2], "at_ms = 2250");
    assert_eq!(get_exemption(build_interrupted_upload(&pause, &[1, 2, 3], 2310)), expected);
    assert_eq!(get_exemption(build_interrupted_upload(&pause, &[1, 3], 2310)), None);
    let line = format!("topology.kind = 'line'\n{pause}");
    assert_eq!(get_exemption(build_interrupted_upload(&line, &[1, 3], 2310)), expected);
}

#[test]
fn acknowledged_publish_survives_the_producers_crash() {
    let mut fixture = Fixture::new(&build_producer_fault("crash_after_publish", "after_ms = 300"));
    fixture.add_record(2200, 0, Event::PublishFinished { block: 1, error: None });
    fixture.add_record(2300, 0, Event::ProcessKilled);
    fixture.add_record(3300, 0, Event::ProcessStarted);
    (1..10).for_each(|node| fixture.remove_delivery(node, 1));
    fixture.assert_rules(&[Rule::LostPublish]);
    (1..9).for_each(|node| fixture.add_read(9000, node, 1));
    fixture.assert_rules(&[Rule::LostPublish]);
    fixture.add_read(9000, 9, 1);
    fixture.assert_rules(&[]);
}

#[test]
fn deadline_applies_to_the_successors_block_in_a_failover() {
    let mut fixture = Fixture::new(&build_producer_fault("failover", "after_ms = 600"));
    fixture.remove_delivery(3, 1);
    fixture.assert_rules(&[]);
    let report = fixture.build_report();
    assert_eq!(report.replaced_blocks[0].exemption, Some(Exemption::Descheduled));
    assert_eq!((report.blocks.len(), report.blocks[1].publish_ms), (4, 2600.0));
    fixture.remove_delivery(0, 2);
    fixture.assert_rules(&[Rule::Undelivered]);
}

#[test]
fn publish_call_of_a_running_producer_must_succeed() {
    let mut fixture = Fixture::new("");
    fixture.add_record(100, 0, Event::PublishFinished { block: 0, error: None });
    fixture.assert_rules(&[]);
    fixture.add_record(2100, 0, Event::PublishFinished { block: 1, error: Some("503".into()) });
    fixture.assert_rules(&[Rule::FailedPublish]);
}

#[test]
fn flooder_must_not_be_refused_at_the_height_that_it_has_flooded() {
    let flood = build_producer_fault("flood_commitments", "count = 30");
    let mut fixture = Fixture::new(&format!("{flood}[[reorgs]]\nblock_index = 2\ndepth = 1"));
    let error = Some("height 2 already has 4 commitments without a header".into());
    fixture.add_record(4100, 0, Event::PublishFinished { block: 2, error });
    fixture.assert_rules(&[Rule::FailedPublish]);
}
