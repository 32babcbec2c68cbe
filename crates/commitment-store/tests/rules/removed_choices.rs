//! Catch-up covers the choices that a peer has removed below its finality.

use witness_wire::CatchUpRequest;

use crate::harness::*;
use crate::lost_choices::{HEIGHT, assert_invariant, sign_short_conflict};

const FINALIZED_HEIGHT: u64 = 10_000;

/// Finalizes `FINALIZED_HEIGHT` at `node`, which removes all of its commitments.
fn remove_choices(network: &mut Network, node: usize) {
    network.call_store(node, |store, now| store.set_finalized_height(now, FINALIZED_HEIGHT));
    assert_eq!(network.get_store(node).count_commitments(), 0);
}

/// Restarts `node` with the tombstones that the daemon would read from their JSON.
fn reload_tombstones(network: &mut Network, node: usize) {
    for batch in network.hosts[node].disk.tombstones.values_mut() {
        *batch = serde_json::from_str(&serde_json::to_string(batch).unwrap()).unwrap();
    }
    network.restart_node(node);
}

#[test]
fn one_tombstone_outweighs_any_number_of_peers_that_deny_it() {
    // A known loss, a new disk, and a snapshot.
    for (has_lost_data, has_caught_up) in [(true, false), (false, false), (false, true)] {
        let mut network = Network::configure(4, &[(0, 1), (0, 2), (0, 3)]).start();
        network.publish_block(sign_block(HEIGHT));
        remove_choices(&mut network, 1);
        reload_tombstones(&mut network, 1);
        for host in &mut network.hosts[2..] {
            host.reply_filter = Some(Box::new(|it| *it = SyncReply::build_empty()));
        }
        network.wipe_node(0);
        let disk = &mut network.hosts[0].disk;
        (disk.has_lost_data, disk.has_caught_up) = (has_lost_data, has_caught_up);
        for _ in 0..2 {
            network.restart_node(0);
            network.inject_announcement(2, 0, sign_short_conflict());
            assert_invariant(&mut network, 1000, "node 1 has a tombstone");
            assert!(network.is_accepted(0, &sign_block(HEIGHT)));
        }
    }
}

#[test]
fn wiped_node_takes_no_side_from_a_peer_that_has_removed_the_proof() {
    let mut network = Network::configure_line(2).start();
    network.inject_announcement(0, 1, sign_conflict(HEIGHT));
    network.publish_block(sign_block(HEIGHT));
    remove_choices(&mut network, 1);
    reload_tombstones(&mut network, 1);
    network.wipe_node(0);
    network.restart_node(0);
    assert_eq!(network.get_state(0, &sign_block(HEIGHT)), WitnessState::Equivocated);
}

#[test]
fn removed_choice_is_found_after_a_failover_at_its_holder() {
    let mut network = Network::configure_line(2).start();
    network.publish_block(sign_block(HEIGHT));
    remove_choices(&mut network, 1);
    for _ in 0..2 {
        network.wipe_node(0);
        network.restart_node(0);
        assert!(network.is_accepted(0, &sign_block(HEIGHT)));
        network.update_schedule(1, &build_update(2, HEIGHT, HEIGHT, OTHER_PRODUCER));
    }
}

#[test]
fn removed_choices_are_sent_only_to_a_node_that_lacks_them() {
    let mut network = Network::configure_line(2);
    network.fill_disks(1..=1000);
    let mut network = network.start();
    remove_choices(&mut network, 1);
    let count_served = |network: &mut Network| {
        network.hosts[1].served_count = 0;
        network.restart_node(0);
        network.advance_time(1000);
        network.hosts[1].served_count
    };
    network.wipe_node(0);
    assert_eq!(count_served(&mut network), 1000);
    assert!((1..=1000).all(|height| network.is_accepted(0, &sign_block(height))));
    assert_eq!(count_served(&mut network), 0, "node 0 has the commitments");
    remove_choices(&mut network, 0);
    assert_eq!(count_served(&mut network), 0, "they are final at node 0");
    network.hosts[0].disk.finalized_height = None;
    assert_eq!(count_served(&mut network), 0, "node 0 was reset, and has their tombstones");
}

#[test]
fn removed_choice_is_verified_after_a_restart_before_it_is_sent() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(HEIGHT));
    network.publish_block(block);
    remove_choices(&mut network, 1);
    network.wipe_node(0);
    // That invalidates the stored signature. The harness fails on any offense.
    network.hosts.iter_mut().for_each(|host| host.config.chain_id = "test-2".parse().unwrap());
    network.crash_node(1);
    network.hosts[0].disk.has_lost_data = true;
    let mut network = network.start();
    network.enable_lookups();
    network.add_header(0, &block);
    network.call_store(0, |store, now| {
        store.demand_commitment(now, get_block(&block), BodyState::Downloading)
    });
    network.advance_time(2000);
    assert_eq!(network.get_state(0, &block), WitnessState::AwaitingCommitment);
}

/// Returns when catch-up has filled the store of node 0, which is not ready yet.
fn fill_store_by_catch_up() -> Network {
    let mut network = Network::configure_line(2);
    network.fill_disks(1..=3000);
    let mut network = network.start();
    network.call_store(1, |store, now| store.set_finalized_height(now, 3000));
    network.wipe_node(0);
    (network.hosts[0].config.commitment_count_max, network.hosts[0].delay_ms) = (256, 100);
    network.start_node(0);
    network.advance_time(1500);
    assert!(!network.is_ready(0) && network.get_store(0).count_commitments() == 256);
    network
}

#[test]
fn catch_up_that_fills_the_store_leaves_room_for_own_blocks() {
    let mut network = fill_store_by_catch_up();
    network.add_header(0, &sign_block(3000));
    network.get_store(0).check_publish(get_block(&sign_block(3001))).unwrap();
    network.publish_block(sign_block(3001));
    assert!(network.is_accepted(0, &sign_block(3001)));
    network.add_header(0, &sign_block(2700));
    assert!(network.get_store(0).check_publish(get_block(&sign_block(2700))).is_err());
}

#[test]
fn catch_up_that_fills_the_store_leaves_room_for_live_blocks() {
    let mut network = fill_store_by_catch_up();
    network.inject_announcement(1, 0, sign_block(3001));
    assert!(network.is_accepted(0, &sign_block(3001)), "the live block is refused");
    assert!(network.get_store(0).is_caught_up(2700));
    network.add_header(0, &sign_block(2700));
    network.inject_announcement(1, 0, sign_conflict(2700));
    assert_eq!(network.get_accepted(0, &sign_block(2700)), None, "catch-up has dropped its choice");
    network.wait_until(|it| it.is_accepted(0, &sign_block(2700)));
}

#[test]
fn wiped_node_waits_for_all_pages_of_a_long_history_beside_three_ready_peers() {
    start_beside_long_history(false);
}

#[test]
fn snapshot_waits_for_all_pages_of_a_long_history_beside_three_ready_peers() {
    start_beside_long_history(true);
}

fn start_beside_long_history(is_snapshot: bool) {
    let mut network =
        Network::configure(5, &[(0, 1), (0, 2), (0, 3), (0, 4), (2, 3), (3, 4), (2, 4)]).start();
    if is_snapshot {
        network.crash_node(0)
    } else {
        network.wipe_node(0)
    }
    network.crash_node(1);
    let history = (HEIGHT..HEIGHT + 5000).map(sign_block);
    network.hosts[1].disk.commitments.extend(history.map(|it| ((&it.commitment).into(), *it)));
    let conflict = sign_short_conflict();
    (2..5).for_each(|node| {
        _ = network.hosts[node].disk.commitments.insert((&conflict.commitment).into(), *conflict)
    });
    network.hosts[1].disk.finalized_height = Some(FINALIZED_HEIGHT - 1);
    network.hosts[1].delay_ms = 150;
    (2..5).for_each(|node| network.crash_node(node));
    network.start_node(1);
    remove_choices(&mut network, 1);
    (2..5).for_each(|node| network.start_node(node));
    (2..5).for_each(|node| _ = network.wait_until_ready(node));
    network.start_node(0);
    assert_invariant(&mut network, 15_000, "node 1 sends pages for 12 s");
    assert_eq!(network.get_state(0, &sign_block(HEIGHT)), WitnessState::Equivocated);
}

/// 200 other peers keep the shared budget of node 1 empty. Node 2 claims to be ready.
#[test]
fn holder_that_many_peers_ask_for_its_history_replies_in_time() {
    let mut network = Network::configure(203, &[(0, 1), (0, 2)]);
    let history = (HEIGHT..HEIGHT + 2000).map(|it| *sign_block(it));
    network.hosts[1].disk.commitments.extend(history.map(|it| ((&it.commitment).into(), it)));
    network.hosts[2].reply_filter = Some(Box::new(|reply| *reply = SyncReply::build_empty()));
    (1..203).for_each(|node| network.start_node(node));
    for node in 3..203 {
        network.hosts[node].is_paused = true;
        network.connect_nodes(1, node);
    }
    let turns = network.get_store(1).get_schedule().get_turns().to_vec();
    let catch_up = Some(Box::new(CatchUpRequest { needs_unscheduled: true, turns }));
    let request = SyncRequest { catch_up, ..SyncRequest::new(0, BlockId::build_last(u64::MAX)) };
    let request = Frame::Store(StoreMessage::SyncRequest(request));
    for step in 0..20 {
        if step == 3 {
            network.start_node(0);
        }
        for node in 3..203 {
            (0..4).for_each(|_| _ = network.inject_frame(node, 1, request.clone()));
            network.take_requests(node, 1);
        }
        match step >= 3 {
            true => assert_invariant(&mut network, 200, "node 1 is busy"),
            false => network.advance_time(200),
        }
    }
    assert!(network.is_accepted(0, &sign_block(HEIGHT)));
}
