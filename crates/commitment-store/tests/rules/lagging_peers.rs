//! Whose replies count in catch-up, and what a peer with an old schedule can confirm.

use crate::catch_up::{build_schedule, can_publish, start_with_short_schedule};
use crate::harness::*;

/// Node 0 has signed block 5, and the first `restored_count` nodes restart with empty disks. Only the
/// last node had that turn too, and it is paused. The schedule of the others ends at height 4.
fn restore_producer(
    mut network: Network,
    restored_count: usize,
    is_schedule_late: bool,
) -> Network {
    let informed = network.hosts.len() - 1;
    (restored_count..informed)
        .for_each(|node| network.hosts[node].disk.schedule = build_schedule(4));
    let mut network = network.start();
    network.publish_block(sign_block(5));
    network.hosts[informed].is_paused = true;
    (0..restored_count).for_each(|node| network.wipe_node(node));
    for node in 0..restored_count {
        network.hosts[node].disk.schedule = build_schedule(if is_schedule_late { 4 } else { 10 });
        network.start_node(node);
    }
    network.advance_time(10_000);
    for node in 0..restored_count {
        network.update_schedule(node, &build_update(1, 1, 10, PRODUCER));
    }
    network
}

/// Returns true if node 0 would sign block 5 again.
fn can_sign_again(network: &Network) -> bool {
    let target = network.get_store(0).check_publish(get_block(&sign_block(5)));
    target.is_ok_and(|target| target.existing.is_none())
}

#[track_caller]
fn assert_no_second_signature(network: &mut Network) {
    for _ in 0..1000 {
        assert!(!can_sign_again(network), "now is {}", network.now);
        network.advance_time(10);
    }
}

#[test]
fn replies_of_all_peers_do_not_confirm_a_height_that_one_could_not_record() {
    for is_schedule_late in [false, true] {
        let network = Network::configure(5, &[(0, 1), (0, 2), (0, 3), (3, 4)]);
        let mut network = restore_producer(network, 1, is_schedule_late);
        assert!(can_publish(&network, 0, 4));
        assert_no_second_signature(&mut network);
        network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
        assert_no_second_signature(&mut network);
        assert!(network.is_accepted(0, &sign_block(5)));
    }
}

#[test]
fn timeout_does_not_confirm_a_height_that_a_peer_could_not_record() {
    for restored_count in [1, 2, 3] {
        let network = Network::configure_full_mesh(8);
        assert_no_second_signature(&mut restore_producer(network, restored_count, true));
    }
}

#[test]
fn restored_sentry_does_not_confirm_a_height_that_its_peers_could_not_record() {
    let mut network = Network::configure(5, &[(0, 1), (1, 2), (1, 3), (3, 4)]);
    network.hosts[1].config.private_peers = [get_identity(0)].into();
    assert_no_second_signature(&mut restore_producer(network, 2, true));
}

#[test]
fn sentry_reports_what_its_own_catch_up_could_not_record() {
    let mut network = Network::configure_line(3);
    network.hosts[1].config.private_peers = [get_identity(0)].into();
    let mut network = network.start();
    network.publish_block(sign_block(5));
    (0..2).for_each(|node| network.wipe_node(node));
    network.hosts[1].disk.schedule = build_schedule(4);
    (0..2).for_each(|node| network.start_node(node));
    assert_no_second_signature(&mut network);
}

#[test]
fn peers_that_missed_a_failover_return_the_announcement_to_its_sender() {
    let mut network = Network::configure_full_mesh(5);
    let old_update = build_update(0, 1, 1_000_000, OTHER_PRODUCER);
    let old_schedule = Schedule::default().merge_update(&old_update, 0).unwrap();
    (1..4).for_each(|node| network.hosts[node].disk.schedule = old_schedule.clone());
    let mut network = network.start();
    // Block 5 is on the third page.
    (5..300).for_each(|height| network.publish_block(sign_block(height)));
    network.hosts[4].is_paused = true;
    network.wipe_node(0);
    network.start_node(0);
    assert_no_second_signature(&mut network);
    assert_eq!(network.hosts[0].disk.commitments.len(), 295);

    let served_count = network.hosts[1].served_count;
    network.restart_node(2);
    assert_eq!(network.hosts[1].served_count, served_count);
}

/// Nodes 3 to 5 are no known peers of node 0. They dial it, and reply before nodes 1 and 2.
#[test]
fn unsolicited_peers_form_no_quorum() {
    for (stage, pause_ms) in [(SyncStage::HeardMajority, 60_000), (SyncStage::Ready, 900)] {
        let mut network = Network::configure(6, &[(0, 1), (0, 2)]).start();
        network.publish_block(sign_block(5));
        network.wipe_node(0);
        (1..3).for_each(|node| network.hosts[node].is_paused = true);
        network.start_node(0);
        for node in 3..6 {
            network.hosts[node].reply_filter = Some(Box::new(move |reply| {
                *reply = SyncReply { stage, ..SyncReply::build_empty() }
            }));
            network.connect_nodes(0, node);
        }
        network.advance_time(pause_ms);
        assert!(!network.is_ready(0), "stage is {stage:?}");
        (1..3).for_each(|node| network.hosts[node].is_paused = false);
        assert_no_second_signature(&mut network);
        assert!(network.is_accepted(0, &sign_block(5)));
    }
}

#[test]
fn peers_that_are_down_since_the_start_do_not_delay_a_new_turn() {
    for started_count in [8, 9] {
        let mut network = start_with_short_schedule(started_count);
        network.restart_node(0);
        network.advance_time(1100);
        for node in 0..started_count {
            network.update_schedule(node, &build_update(1, 1, 10, PRODUCER));
            assert!(can_publish(&network, node, 5), "node {node} of {started_count}");
        }
    }
}

#[test]
fn peer_that_lags_behind_past_blocks_does_not_delay_a_new_turn() {
    let mut network = start_with_short_schedule(9);
    (0..8).for_each(|node| _ = network.update_schedule(node, &build_update(1, 1, 10, PRODUCER)));
    network.publish_block(sign_block(5));
    network.restart_node(0);
    network.advance_time(1100);
    network.update_schedule(0, &build_update(1, 1, 20, PRODUCER));
    assert!(can_publish(&network, 0, 11));
}

#[test]
fn forged_announcement_delays_a_new_turn_by_one_round_trip() {
    let mut network = start_with_short_schedule(9);
    let forged = sign_edited(OTHER_PRODUCER, u64::MAX, |_| {});
    (1..8).for_each(|node| _ = network.inject_announcement(8, node, forged));
    network.restart_node(0);
    for last_height in [10, 20, 30] {
        network.advance_time(10_300);
        for node in 0..8 {
            network.update_schedule(node, &build_update(1, 1, last_height, PRODUCER));
        }
        let elapsed_ms = network.wait_until(|network| can_publish(network, 0, last_height));
        assert!(elapsed_ms <= 40, "elapsed_ms is {elapsed_ms}");
    }
}

#[test]
fn network_that_starts_with_a_false_report_confirms_each_new_turn() {
    let mut network = Network::configure_full_mesh(10);
    network.hosts[8].reply_filter = Some(Box::new(|reply| reply.is_lagging = true));
    for node in 0..9 {
        network.hosts[node].disk.schedule = build_schedule(4);
        network.start_node(node);
    }
    for last_height in [10, 20] {
        network.advance_time(10_000);
        for node in 0..8 {
            network.update_schedule(node, &build_update(1, 1, last_height, PRODUCER));
        }
        let elapsed_ms =
            network.wait_until(|it| (0..8).all(|node| can_publish(it, node, last_height)));
        assert!(elapsed_ms <= 1300, "elapsed_ms is {elapsed_ms}");
    }
}

#[test]
fn node_that_had_both_sides_before_its_schedule_accepts_neither() {
    let (first, second) = (*sign_block(5), *sign_conflict(5));
    let proof = Frame::Store(StoreMessage::Equivocation(Box::new(Equivocation { first, second })));
    let forged =
        Frame::Announce(witness_commitment::Announcement { signature: first.signature, ..second });
    for (frame, expected) in [
        (Frame::Announce(second), WitnessState::Equivocated),
        (proof, WitnessState::Equivocated),
        (forged, WitnessState::AwaitingHeader),
    ] {
        let mut network = start_with_short_schedule(10);
        network.inject_announcement(1, 0, sign_block(5));
        network.inject_frame(2, 0, frame).unwrap();
        network.update_schedule(0, &build_update(1, 1, 10, PRODUCER));
        assert_eq!(network.get_state(0, &sign_block(5)), expected);
    }
}
