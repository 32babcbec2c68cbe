//! When a node is ready, and that a lost disk never changes its choice.

use crate::harness::*;

fn reply_with(announcement: VerifiedAnnouncement) -> Option<ReplyFilter> {
    let announcements = vec![*announcement];
    let reply = SyncReply { announcements, ..SyncReply::build_empty() };
    Some(Box::new(move |sent| *sent = reply.clone()))
}

#[test]
fn whole_network_starts_unattended() {
    for node_count in [1, 2, 3, 8] {
        for mut network in
            [Network::configure_line(node_count), Network::configure_full_mesh(node_count)]
        {
            (0..node_count).for_each(|node| network.start_node(node));
            network.advance_time(300);
            for node in 0..node_count {
                assert_eq!(network.count_outputs(node, |it| matches!(it, Output::Ready)), 1);
            }
        }
    }
}

#[test]
fn network_starts_without_a_fifth_of_its_nodes() {
    let mut network = Network::configure_full_mesh(10);
    (0..8).for_each(|node| network.start_node(node));
    network.advance_time(1500);
    assert!((0..8).all(|node| network.is_ready(node)));
}

#[test]
fn two_restored_nodes_in_a_ring_wait_for_a_ready_peer() {
    let links: Vec<_> = (0..10).map(|node| (node, (node + 1) % 10)).collect();
    let (mut network, block) = (Network::configure(10, &links).start(), sign_block(1));
    network.publish_block(block);
    [0, 1].into_iter().for_each(|node| network.wipe_node(node));
    [9, 2].into_iter().for_each(|node| network.hosts[node].is_paused = true);
    [0, 1].into_iter().for_each(|node| network.start_node(node));
    network.advance_time(600_000);
    assert!(!network.is_ready(1));
    assert_eq!(
        network.get_store(0).check_publish(get_block(&block)).err(),
        Some(PublishError::NotReady)
    );

    network.hosts[2].is_paused = false;
    network.wait_until_ready(0);
    assert_eq!(
        network.get_store(0).check_publish(get_block(&block)).unwrap().existing,
        Some(block)
    );
    assert!(network.is_accepted(1, &block));
}

#[test]
fn private_peers_do_not_make_their_sentry_ready() {
    let mut network = Network::configure(5, &[(0, 1), (1, 2), (1, 3), (1, 4)]);
    network.hosts[1].config.private_peers = (2..5).map(get_identity).collect();
    (1..5).for_each(|node| network.start_node(node));
    network.advance_time(60_000);
    assert!((1..5).all(|node| !network.is_ready(node)));
    network.start_node(0);
    network.wait_until_ready(4);
}

#[test]
fn sentry_with_only_a_private_peer_learns_from_it() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.private_peers = [get_identity(0)].into();
    let mut network = network.start();
    network.publish_block(sign_block(1));
    network.wipe_node(1);
    network.restart_node(1);
    assert!(network.is_accepted(1, &sign_block(1)));
}

#[test]
fn operator_ends_catch_up_once_there_is_a_schedule() {
    let mut network = Network::configure_line(2);
    network.hosts[0].disk = Restored::default();
    network.start_node(0);
    assert_eq!(
        network.call_store(0, |store, _| store.force_readiness()),
        Err(WaitingFor::Schedule)
    );
    network.update_schedule(0, &build_update(1, 1, 10, PRODUCER));
    network.advance_time(60_000);
    assert_eq!(network.get_store(0).get_waiting_for(), Some(WaitingFor::Peers));
    network.call_store(0, |store, _| store.force_readiness()).unwrap();
    assert!(network.is_ready(0) && !can_publish(&network, 0, 1));
    // A peer without a schedule replies, but it may have lost its disk too.
    network.hosts[1].disk = Restored::default();
    network.start_node(1);
    network.advance_time(60_000);
    assert!(!can_publish(&network, 0, 1));
    network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
    assert!(network.wait_until(|network| can_publish(network, 0, 1)) <= 1100);
}

#[test]
fn honest_peer_that_restarts_late_is_counted_after_a_faulty_one() {
    for late_ms in [0, 100, 300, 900] {
        let (mut network, block) = (Network::configure_line(3).start(), sign_block(1));
        network.publish_block(block);
        network.hosts[0].reply_filter = reply_with(sign_conflict(1));
        network.crash_node(2);
        network.wipe_node(1);
        network.start_node(1);
        network.advance_time(late_ms);
        network.start_node(2);
        network.wait_until_ready(1);
        assert_eq!(network.get_state(1, &block), WitnessState::Equivocated, "late_ms is {late_ms}");
    }
}

#[test]
fn pause_of_the_node_itself_does_not_end_catch_up() {
    let (mut network, block) = (Network::configure_line(3).start(), sign_block(1));
    network.publish_block(block);
    network.hosts[0].reply_filter = reply_with(sign_conflict(1));
    network.wipe_node(1);
    network.hosts[2].is_paused = true;
    network.start_node(1);
    network.advance_time(30);
    (network.hosts[1].is_paused, network.hosts[2].is_paused) = (true, false);
    network.advance_time(10_010);
    network.hosts[1].is_paused = false;
    network.wait_until_ready(1);
    assert_eq!(network.get_state(1, &block), WitnessState::Equivocated);
}

#[test]
fn empty_reply_does_not_end_catch_up_while_an_honest_one_makes_progress() {
    let mut network = Network::configure(4, &[(0, 1), (1, 2), (1, 3)]);
    network.fill_disks(1..=10_000);
    let mut network = network.start();
    network.crash_node(3);
    network.hosts[2].reply_filter = reply_with(sign_block(10_000));
    network.wipe_node(1);
    assert!(network.restart_node(1) > 1500);
    assert!(network.is_accepted(1, &sign_block(1)));
}

#[test]
fn endless_pages_of_a_faulty_peer_do_not_prolong_catch_up() {
    let mut network = Network::configure_line(3).start();
    let next_height = std::cell::Cell::new(900_000);
    network.hosts[2].reply_filter = Some(Box::new(move |reply| {
        reply.next_block = Some(BlockId::build_last(next_height.replace(next_height.get() - 1)));
    }));
    let elapsed_ms = network.restart_node(1);
    assert!(elapsed_ms <= 1100, "elapsed_ms is {elapsed_ms}");
}

/// Node 3 loses its disk and catches up from three honest peers, although it cannot admit `block`.
/// After `admit_block` it can, and node 4 is the first to send a side.
fn assert_choice_survives(
    block: VerifiedAnnouncement,
    restrict: impl FnOnce(&mut Network),
    admit_block: impl FnOnce(&mut Network),
) {
    let mut network = Network::configure_full_mesh(5).start();
    network.crash_node(4);
    (0..4).for_each(|node| network.add_header(node, &block));
    network.publish_block(block);
    network.wipe_node(3);
    restrict(&mut network);
    network.restart_node(3);
    assert_eq!(network.get_accepted(3, &block), None);

    network.start_node(4);
    admit_block(&mut network);
    assert_eq!(
        network.get_store(3).check_publish(get_block(&block)).err(),
        Some(PublishError::NotReady)
    );
    network.inject_announcement(4, 3, sign_conflict(block.commitment.height));
    network.advance_time(2000);
    assert_eq!(network.get_state(3, &block), WitnessState::Equivocated);
}

#[test]
fn choice_survives_the_limit_on_siblings() {
    let add_siblings = |network: &mut Network| {
        for sibling in (0..4).map(|index| sign_sibling(5, index)) {
            (0..3).for_each(|node| network.add_header(node, &sibling));
            network.publish_block(sibling);
        }
    };
    assert_choice_survives(sign_block(5), add_siblings, |network| {
        network.add_header(3, &sign_block(5))
    });
}

#[test]
fn choice_survives_an_old_schedule() {
    let store_old_schedule = |network: &mut Network| {
        // More than one page lies between the schedule's end and the highest commitment.
        (501..900).for_each(|height| network.publish_block(sign_block(height)));
        let schedule = Schedule::default().merge_update(&build_update(1, 1, 4, PRODUCER), 0);
        network.hosts[3].disk.schedule = schedule.unwrap();
    };
    assert_choice_survives(sign_block(500), store_old_schedule, |network| {
        network.update_schedule(3, &build_update(1, 500, 500, PRODUCER));
    });
}

#[test]
fn choice_survives_an_old_witness_limit() {
    let lower_limit =
        |network: &mut Network| network.hosts[3].config.witness_limits.set_limit_from(5, 9);
    assert_choice_survives(sign_block(5), lower_limit, |network| {
        network.call_store(3, |store, now| store.set_witness_limits(now, WitnessLimits::new(10)));
    });
}

#[test]
fn live_block_is_delivered_before_catch_up_is_complete() {
    let mut network = Network::configure_full_mesh(4);
    network.fill_disks(1..=5000);
    let mut network = network.start();
    network.wipe_node(3);
    network.start_node(3);
    let block = sign_block(5001);
    network.add_header(3, &block);
    network.publish_block(block);
    assert_eq!(network.get_state(3, &block), WitnessState::Available);
    assert!(!network.is_ready(3));
    assert!(network.wait_until_ready(3) < 2000);
    assert_eq!(network.hosts[3].disk.commitments.len(), 5001);
}

#[test]
fn restored_commitment_is_served_but_not_delivered_before_catch_up() {
    let (mut network, block) = (Network::configure_line(2), sign_block(1));
    network.fill_disks(1..=1);
    network.start_node(1);
    network.add_header(1, &block);
    assert!(network.get_store(1).get_servable(&block.commitment.compute_id()).is_some());
    assert_eq!(network.get_store(1).get_deliverable(get_block(&block)), None);
    network.start_node(0);
    network.wait_until_ready(1);
    assert_eq!(network.get_state(1, &block), WitnessState::Available);
}

/// Node 0 has accepted block 5 and lost its disk. The last node knows that block and is paused.
/// The schedule of the other peers ends at height 4.
fn restart_among_lagging_peers(peer_count: usize) -> Network {
    let links: Vec<_> = (1..=peer_count).map(|peer| (0, peer)).collect();
    let mut network = Network::configure(peer_count + 1, &links);
    let schedule = Schedule::default().merge_update(&build_update(1, 1, 4, PRODUCER), 0).unwrap();
    (1..peer_count).for_each(|peer| network.hosts[peer].disk.schedule = schedule.clone());
    let mut network = network.start();
    [4, 5].into_iter().for_each(|height| network.publish_block(sign_block(height)));
    network.wipe_node(0);
    network.hosts[peer_count].is_paused = true;
    assert!(network.restart_node(0) <= 1100);
    assert!(network.is_accepted(0, &sign_block(4)));
    network
}

#[test]
fn peer_does_not_confirm_heights_above_its_schedule() {
    for peer_count in [2, 3, 4] {
        let mut network = restart_among_lagging_peers(peer_count);
        network.inject_announcement(1, 0, sign_conflict(5));
        network.advance_time(60_000);
        assert_eq!(network.get_accepted(0, &sign_block(5)), None, "peer_count is {peer_count}");
        network.hosts[peer_count].is_paused = false;
        network.advance_time(2000);
        assert_eq!(network.get_state(0, &sign_block(5)), WitnessState::Equivocated);
    }
}

#[test]
fn heights_are_confirmed_once_a_peer_has_their_schedule() {
    let mut network = restart_among_lagging_peers(2);
    let can_publish =
        |it: &Network| it.get_store(0).check_publish(get_block(&sign_block(6))).is_ok();
    assert!(!can_publish(&network));
    network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
    assert!(network.wait_until(can_publish) <= 2100);
}

#[test]
fn schedule_that_is_longer_than_that_of_all_peers_does_not_delay_a_restart() {
    let mut network = Network::configure_line(3).start();
    network.update_schedule(1, &build_update(1, 1, u64::MAX, PRODUCER));
    assert!(network.restart_node(1) <= 100);
    network.get_store(1).check_publish(get_block(&sign_block(2_000_000))).unwrap();
}

#[test]
fn peer_remembers_a_choice_that_preceded_its_schedule() {
    let mut network = restart_among_lagging_peers(2);
    // Node 2 fills the buffer of node 1 with forged announcements.
    network.connect_nodes(1, 2);
    let mut forged = *sign_block(6);
    forged.commitment.witness_len += 1;
    for _ in 0..2 * limits::UNSCHEDULED_ANNOUNCEMENTS_MAX {
        network.inject_frame(2, 1, Frame::Announce(forged)).unwrap();
    }
    network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
    network.advance_time(3000);
    assert!(network.is_accepted(0, &sign_block(5)));
    assert_eq!(network.get_accepted(1, &sign_block(6)), None);
}

/// Nodes 0 and 3 lost their disks. Node 1 has an old schedule, and the others, which know block 5, are paused.
#[test]
fn restored_nodes_do_not_confirm_deferred_heights_to_each_other() {
    let links = [(0, 1), (0, 2), (0, 3), (3, 1), (3, 2), (0, 4), (0, 5), (3, 4), (3, 5)];
    let mut network = Network::configure(6, &links);
    let schedule = Schedule::default().merge_update(&build_update(1, 1, 4, PRODUCER), 0).unwrap();
    network.hosts[1].disk.schedule = schedule;
    let mut network = network.start();
    [4, 5].into_iter().for_each(|height| network.publish_block(sign_block(height)));
    [0, 3].into_iter().for_each(|node| network.wipe_node(node));
    [2, 4, 5].into_iter().for_each(|node| network.hosts[node].is_paused = true);
    [0, 3].into_iter().for_each(|node| network.start_node(node));
    network.advance_time(10_000);
    assert!(network.get_store(0).check_publish(get_block(&sign_block(5))).is_err());
}

pub fn build_schedule(last_height: u64) -> Schedule {
    Schedule::default().merge_update(&build_update(1, 1, last_height, PRODUCER), 0).unwrap()
}

pub fn can_publish(network: &Network, node: usize, height: u64) -> bool {
    network.get_store(node).check_publish(get_block(&sign_block(height))).is_ok()
}

/// Node 0 has accepted block 5, and the first `restored_count` nodes lose their disks. The last node
/// knows that block and is paused. The schedule of the other nodes ends at height 4.
fn assert_restored_producer_waits(
    mut network: Network,
    restored_count: usize,
    is_schedule_late: bool,
) {
    let informed = network.hosts.len() - 1;
    (restored_count..informed)
        .for_each(|node| network.hosts[node].disk.schedule = build_schedule(4));
    let mut network = network.start();
    network.publish_block(sign_block(5));
    (0..restored_count).for_each(|node| network.wipe_node(node));
    network.hosts[informed].is_paused = true;
    for node in 0..restored_count {
        network.hosts[node].disk.schedule = build_schedule(if is_schedule_late { 4 } else { 10 });
        network.start_node(node);
    }
    network.wait_until_ready(0);
    for node in 0..restored_count {
        network.update_schedule(node, &build_update(1, 1, 10, PRODUCER));
    }
    network.advance_time(60_000);
    assert!(can_publish(&network, 0, 4));
    assert!(!can_publish(&network, 0, 5), "is_schedule_late is {is_schedule_late}");

    network.hosts[informed].is_paused = false;
    network.wait_until(|network| can_publish(network, 0, 5));
    assert!(network.is_accepted(0, &sign_block(5)));
}

#[test]
fn heights_that_are_scheduled_after_readiness_need_confirmation() {
    assert_restored_producer_waits(Network::configure_full_mesh(5), 1, true);
}

#[test]
fn lagging_peers_do_not_form_a_majority_with_a_restored_one() {
    for is_schedule_late in [false, true] {
        assert_restored_producer_waits(Network::configure_full_mesh(6), 2, is_schedule_late);
    }
}

#[test]
fn restored_sentry_does_not_confirm_deferred_heights_to_its_producer() {
    for is_schedule_late in [false, true] {
        let mut network = Network::configure(5, &[(0, 1), (1, 2), (1, 3), (1, 4)]);
        network.hosts[1].config.private_peers = [get_identity(0)].into();
        assert_restored_producer_waits(network, 2, is_schedule_late);
    }
}

/// Starts the first `started_count` of 10 nodes with a schedule that ends at height 4.
pub fn start_with_short_schedule(started_count: usize) -> Network {
    let mut network = Network::configure_full_mesh(10);
    for node in 0..started_count {
        network.hosts[node].disk.schedule = build_schedule(4);
        network.start_node(node);
    }
    network.advance_time(10_000);
    network
}

#[test]
fn new_turn_needs_no_confirmation_after_all_peers_have_replied() {
    let mut network = start_with_short_schedule(10);
    network.update_schedule(0, &build_update(1, 1, 10, PRODUCER));
    assert!(can_publish(&network, 0, 5));
}

#[test]
fn network_without_a_fifth_of_its_nodes_confirms_each_new_turn() {
    let mut network = start_with_short_schedule(8);
    for last_height in [10, 20] {
        for node in 0..8 {
            network.update_schedule(node, &build_update(1, 1, last_height, PRODUCER));
        }
        let elapsed_ms =
            network.wait_until(|it| (0..8).all(|node| can_publish(it, node, last_height)));
        assert!(elapsed_ms <= 3500, "elapsed_ms is {elapsed_ms}");
    }
}

#[test]
fn requests_of_observers_do_not_delay_catch_up_of_a_peer() {
    let measure_catch_up_ms = |observer_count: usize| {
        let mut network = Network::configure(2 + observer_count, &[(0, 1)]);
        network.fill_disks(1..=5000);
        network.start_node(0);
        network.call_store(0, |store, _| store.force_readiness()).unwrap();
        let observers = 2..2 + observer_count;
        observers.clone().for_each(|observer| network.add_observer(0, observer));
        let last_block = BlockId::build_last(u64::MAX);
        let request = SyncRequest::new(0, last_block);
        let frame = Frame::Store(StoreMessage::SyncRequest(request));
        let send_requests = |network: &mut Network| {
            for observer in observers.clone() {
                network.inject_frame(observer, 0, frame.clone()).unwrap();
            }
            network.advance_time(10);
        };
        (0..200).for_each(|_| send_requests(&mut network));
        network.wipe_node(1);
        network.start_node(1);
        let started_at = network.now;
        while !network.is_ready(1) && network.now < 60_000_000 {
            send_requests(&mut network);
        }
        assert!(network.is_ready(1));
        (network.now - started_at) / 1000
    };
    assert_eq!(measure_catch_up_ms(64), measure_catch_up_ms(0));
}

#[test]
fn forced_readiness_outlasts_a_rollback_and_permits_no_signature() {
    for is_peer_up in [false, true] {
        let mut network = Network::configure_full_mesh(5);
        network.hosts[0].disk.finalized_height = Some(10);
        network.start_node(0);
        if is_peer_up {
            network.start_node(1);
        }
        network.call_store(0, |store, _| store.force_readiness()).unwrap();
        network.advance_time(100);
        let view = ChainView::from_schedule(1, &build_update(1, 1, 100, PRODUCER));
        let view = ChainView { finalized_height: Some(5), ..view };
        network.call_store(0, |store, now| store.update_chain(now, &view)).unwrap();
        network.call_store(0, |store, now| {
            store.add_header(now, crate::header_roots::build_header(&sign_block(6), None))
        });
        network.advance_time(1500);
        assert_eq!(network.get_store(0).get_next_block_waiting_for(), None);
        assert!(!can_publish(&network, 0, 6));
    }
}
