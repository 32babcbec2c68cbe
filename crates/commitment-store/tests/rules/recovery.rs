//! Nodes that know of their loss vouch for no height at which they have not recovered their choices.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_wire::LookupReply;

use crate::catch_up::{build_schedule, can_publish};
use crate::harness::*;
use crate::lost_choices::{HEIGHT, assert_invariant};

const SEED_COUNT: u64 = 300;

/// Every node has the block. Those below `lost_count` lose it, and are forced, restarted, finalized
/// and reset at random while the others are down. The topology is a random connected graph.
fn check_random_recovery(seed: u64) {
    let (mut random, context) = (ChaCha8Rng::seed_from_u64(seed), format!("seed {seed}"));
    let node_count = random.random_range(2..=8);
    let mut links = Vec::new();
    for node in 1..node_count {
        let parent = random.random_range(0..node);
        let peers = (0..node).filter(|peer| *peer == parent || random.random_bool(0.3));
        links.extend(peers.map(|peer| (peer, node)));
    }
    let mut network = Network::configure(node_count, &links).start();
    network.publish_block(sign_block(HEIGHT));
    (0..node_count).for_each(|node| network.crash_node(node));
    let lost_count = random.random_range(1..node_count);
    for node in 0..lost_count {
        let schedule = build_schedule(if random.random() { HEIGHT - 1 } else { 100 });
        network.restore_node(node, Restored { schedule, ..Restored::default() });
        network.start_node(node);
    }
    let update = build_update(1, 1, 100, PRODUCER);
    for _ in 0..12 {
        let node = random.random_range(0..lost_count);
        match random.random_range(0..5) {
            0 => network.call_store(node, |store, _| store.force_readiness()).unwrap(),
            1 => _ = network.update_schedule(node, &update),
            2 => {
                let height = random.random_range(HEIGHT - 2..=HEIGHT + 2);
                // It is refused if the node's schedule ends below `height`.
                let view = ChainView::from_finality(0, height);
                _ = network.call_store(node, |store, now| store.update_chain(now, &view));
            }
            action => {
                network.crash_node(node);
                network.hosts[node].disk.finalized_height.take_if(|_| action == 3);
                network.start_node(node);
            }
        }
        assert_invariant(&mut network, random.random_range(0..4000), &context);
    }
    // A node passes on no final or unscheduled commitment, and only its direct peers wait for that.
    let is_holder_near = lost_count <= 2 || links.iter().any(|it| it.0 == 0 && it.1 >= lost_count);
    let advance_time = |network: &mut Network, duration_ms| match is_holder_near {
        true => assert_invariant(network, duration_ms, &context),
        false => network.advance_time(duration_ms),
    };
    (lost_count..node_count).for_each(|node| network.start_node(node));
    for node in 0..lost_count {
        network.update_schedule(node, &update);
        advance_time(&mut network, random.random_range(0..2000));
    }
    for _ in 0..2 {
        advance_time(&mut network, 10_000);
        for node in 0..node_count {
            let is_working = network.is_ready(node) && can_publish(&network, node, HEIGHT + 3);
            assert!(is_working, "node {node} has not recovered: {context}");
        }
        (0..lost_count).for_each(|node| network.crash_node(node));
        (0..lost_count).for_each(|node| network.start_node(node));
    }
}

#[test]
fn no_sequence_of_commands_lets_nodes_that_know_of_their_loss_sign_again() {
    (0..SEED_COUNT).for_each(check_random_recovery);
}

#[test]
fn node_behind_a_wiped_peer_accepts_but_does_not_sign_at_the_final_heights_of_that_peer() {
    let mut network = Network::configure_line(3).start();
    let backups = [0, 1].map(|node| network.hosts[node].disk.clone());
    network.publish_block(sign_block(HEIGHT));
    backups.into_iter().enumerate().for_each(|(node, backup)| network.restore_node(node, backup));
    network.hosts[1].disk.finalized_height = Some(HEIGHT);
    for _ in 0..2 {
        network.restart_node(1);
        network.start_node(0);
        assert_invariant(&mut network, 10_000, "the block is final at node 1");
        network.inject_announcement(1, 0, sign_block(1));
        assert!(network.is_accepted(0, &sign_block(1)) && can_publish(&network, 0, HEIGHT + 1));
        network.crash_node(0);
    }
}

/// Node 1 has lost its store, and `HEIGHT` is final. Node 0 offers the other side than node 2 chose.
fn assert_no_recall(is_pruned: bool, has_lost_data: bool) {
    let (block, conflict) = (sign_block(HEIGHT), sign_conflict(HEIGHT));
    let key = CommitmentKey::from(&block.commitment);
    let mut network = Network::configure_line(3);
    network.hosts[0].disk.commitments.insert(key, *conflict);
    network.hosts[1].disk.finalized_height = Some(HEIGHT);
    network.hosts[1].disk.has_lost_data = has_lost_data;
    network.hosts[2].disk.commitments.insert(key, *block);
    let mut network = network.start();
    if is_pruned {
        network.call_store(2, |store, now| store.set_finalized_height(now, 2000));
        assert_eq!(network.get_store(2).count_commitments(), 0);
    }
    let request = build_lookup_request(key.into(), 1);
    for _ in 0..2 {
        network.enable_lookups();
        let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
        network.inject_frame(0, 1, frame).unwrap();
        network.advance_time(2000);
        assert_eq!(network.get_store(1).get_servable(&conflict.commitment.compute_id()), None);
        network.restart_node(1);
    }
}

#[test]
fn wiped_node_recalls_no_commitment_against_the_tombstone_of_a_peer() {
    [true, false].into_iter().for_each(|has_lost_data| assert_no_recall(true, has_lost_data));
}

#[test]
fn wiped_node_recalls_no_commitment_against_the_choice_of_a_peer() {
    [true, false].into_iter().for_each(|has_lost_data| assert_no_recall(false, has_lost_data));
}

#[test]
fn wiped_node_recalls_an_undisputed_commitment() {
    assert_recall_beside_peer(false);
}

#[test]
fn silent_peer_does_not_block_a_recall() {
    assert_recall_beside_peer(true);
}

fn assert_recall_beside_peer(is_paused: bool) {
    let (mut network, commitment) = (Network::configure_line(3), sign_block(HEIGHT).commitment);
    network.fill_disks(HEIGHT..=HEIGHT);
    let (schedule, finalized_height) = (build_schedule(100), Some(HEIGHT));
    network.restore_node(1, Restored { schedule, finalized_height, ..Restored::default() });
    let mut network = network.start();
    network.hosts[2].is_paused = is_paused;
    network.enable_lookups();
    let header = CommitmentKey::from(&commitment).into();
    let request = build_lookup_request(header, 1);
    let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
    network.inject_frame(0, 1, frame).unwrap();
    network.advance_time(2000);
    let is_recalled = network.get_store(1).contains_id(&commitment.compute_id());
    assert!(is_recalled, "node 2 blocks the recall");
}

/// Node 2 has lost its store and is far behind. Its peers have removed different sides, which the
/// ends of the line still have. Its own was that of nodes 0 and 1.
fn start_between_tombstones() -> Network {
    let mut network = Network::configure_line(5);
    for (node, side) in [(0, sign_block(HEIGHT)), (3, sign_conflict(HEIGHT))] {
        for host in &mut network.hosts[node..node + 2] {
            host.disk.commitments.insert((&side.commitment).into(), *side);
        }
    }
    for node in [1, 3] {
        network.start_node(node);
        network.call_store(node, |store, now| store.set_finalized_height(now, 2000));
        network.crash_node(node);
    }
    network.hosts[2].disk.apply_record(StoreRecord::DataLost);
    network.hosts[1].delay_ms = 50;
    let mut network = network.start();
    network.enable_lookups();
    network
}

#[test]
fn wiped_node_far_behind_does_not_take_the_side_that_is_recalled_first() {
    let (mut network, block) = (start_between_tombstones(), sign_block(HEIGHT));
    demand_block(&mut network, 2);
    assert_eq!(network.get_state(2, &block), WitnessState::Equivocated);
}

#[test]
fn wiped_node_far_behind_does_not_take_an_announced_side_against_a_tombstone() {
    let (mut network, conflict) = (start_between_tombstones(), sign_conflict(HEIGHT));
    network.inject_announcement(3, 2, conflict);
    assert!(!network.is_accepted(2, &conflict), "node 2 accepts a second witness");
}

/// Reads the block at `HEIGHT` at `node` for 3 s.
fn demand_block(network: &mut Network, node: usize) {
    let block = sign_block(HEIGHT);
    network.enable_lookups();
    network.add_header(node, &block);
    network.call_store(node, |store, now| {
        store.demand_commitment(now, get_block(&block), BodyState::Downloading)
    });
    network.advance_time(3000);
}

#[test]
fn node_with_a_new_disk_far_behind_does_not_take_the_side_that_is_recalled_first() {
    let mut network = start_between_tombstones();
    network.wipe_node(2);
    network.restart_node(2);
    demand_block(&mut network, 2);
    assert!(!network.is_accepted(2, &sign_conflict(HEIGHT)), "node 2 accepts a second witness");
}

#[test]
fn tombstone_without_a_holder_is_a_proof_and_a_pin_ends_the_wait() {
    let (mut network, block) = (start_between_tombstones(), sign_block(HEIGHT));
    network.crash_node(4);
    demand_block(&mut network, 2);
    assert_eq!(network.get_state(2, &block), WitnessState::Equivocated);
    let pin = Pin { witness_root: block.commitment.witness_root, witness_len: None };
    network.call_store(2, |store, now| store.pin_commitment(now, get_block(&block), pin)).unwrap();
    assert!(network.is_accepted(2, &block));
}

#[test]
fn false_tombstone_is_an_offense_and_does_not_keep_a_wiped_node_from_recalling() {
    let (mut network, block) = (Network::configure_line(3), sign_block(HEIGHT));
    network.fill_disks(HEIGHT..=HEIGHT);
    let (schedule, finalized_height) = (build_schedule(100), Some(HEIGHT));
    network.restore_node(1, Restored { schedule, finalized_height, ..Restored::default() });
    let mut network = network.start();
    network.enable_lookups();
    let header = CommitmentKey::from(&block.commitment).into();
    let request = build_lookup_request(header, 1);
    let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
    network.inject_frame(0, 1, frame).unwrap();

    let mut forged = *block;
    forged.commitment.witness_root = Hash([9; 32]);
    let reply = LookupReply {
        header,
        is_final: true,
        needs_pin: false,
        equivocation: None,
        announcement: None,
        removed_announcements: vec![forged],
    };
    let frame = Frame::Store(StoreMessage::LookupReply(Box::new(reply)));
    let offense = network.inject_frame(2, 1, frame).unwrap_err();
    assert_eq!(*offense, Offense::InvalidSignature { commitment: forged });
    network.advance_time(100);
    assert!(network.get_store(1).get_servable(&block.commitment.compute_id()).is_some());
}

/// Node 1 returns to an earlier disk, and only node 0 has the proof for the final `HEIGHT`.
fn assert_proof_passes(has_lost_data: bool) -> Network {
    let (mut network, block) = (Network::configure_line(3).start(), sign_block(HEIGHT));
    let backup = network.hosts[1].disk.clone();
    network.publish_block(block);
    network.call_store(2, |store, now| store.set_finalized_height(now, HEIGHT));
    network.crash_node(2);
    network.inject_announcement(1, 0, sign_conflict(HEIGHT));
    network.restore_node(1, Restored { finalized_height: Some(HEIGHT), ..backup });
    network.hosts[1].disk.has_lost_data = has_lost_data;
    (1..3).for_each(|node| network.start_node(node));
    network.advance_time(2000);
    assert_eq!(network.get_store(2).list_evidence(0, 9).len(), 1, "node 2 lacks the proof");
    network
}

#[test]
fn proof_passes_a_node_with_a_new_disk_at_a_final_height() {
    let mut network = assert_proof_passes(false);
    network.restart_node(1);
    assert_pin_serves_peers(network);
}

#[test]
fn proof_passes_a_node_with_a_new_disk_that_gets_finality_during_its_catch_up() {
    let mut network = Network::configure_line(3).start();
    network.publish_block(sign_block(HEIGHT));
    network.call_store(2, |store, now| store.set_finalized_height(now, HEIGHT));
    network.crash_node(2);
    network.inject_announcement(1, 0, sign_conflict(HEIGHT));
    network.wipe_node(1);
    (1..3).for_each(|node| network.start_node(node));
    network.call_store(1, |store, now| store.set_finalized_height(now, HEIGHT));
    network.advance_time(2000);
    assert_eq!(network.get_store(2).list_evidence(0, 9).len(), 1);
}

#[test]
fn proof_passes_a_wiped_node_at_a_final_height_and_its_operator_can_pin_a_side_for_its_peers() {
    assert_pin_serves_peers(assert_proof_passes(true));
}

fn assert_pin_serves_peers(mut network: Network) {
    let block = sign_block(HEIGHT);
    let pin = Pin { witness_root: block.commitment.witness_root, witness_len: None };
    network.call_store(1, |store, now| store.pin_commitment(now, get_block(&block), pin)).unwrap();
    assert!(network.get_store(1).get_servable(&block.commitment.compute_id()).is_some());
    assert_eq!(network.get_accepted(1, &block), None);
}

/// Nodes 0 to 2 lose the block, and its holder is down. Node 4 has missed it, and is a ready peer only
/// below `HEIGHT`: a roster removes it there, or its schedule ends.
fn recover_beside_partial_voter(is_removed: bool) {
    let mut network = Network::configure_full_mesh(5);
    network.hosts[4].disk.schedule = build_schedule(if is_removed { 100 } else { HEIGHT - 1 });
    let mut network = network.start();
    (0..4).for_each(|node| network.disconnect_nodes(node, 4));
    network.publish_block(sign_block(HEIGHT));
    (0..4).for_each(|node| network.crash_node(node));
    for _ in 0..2 {
        for node in 0..3 {
            if !network.hosts[node].disk.commitments.is_empty() {
                let schedule = build_schedule(100);
                network.restore_node(node, Restored { schedule, ..Restored::default() });
            }
            network.start_node(node);
            network.call_store(node, |store, now| {
                let is_leaving = |it: &PublicKey| is_removed && *it == get_identity(4);
                store.set_removal_heights(now, |it| is_leaving(it).then_some(HEIGHT))
            });
        }
        assert_invariant(&mut network, 10_000, "the holder is down");
        assert!(can_publish(&network, 0, HEIGHT - 1));
        (0..3).for_each(|node| network.crash_node(node));
    }
    (0..4).rev().for_each(|node| network.start_node(node));
    assert_invariant(&mut network, 5000, "the holder has started");
    assert!(can_publish(&network, 0, HEIGHT + 1) && network.hosts[0].disk.has_caught_up);
}

#[test]
fn removed_peer_does_not_end_the_recovery_above_its_removal() {
    recover_beside_partial_voter(true);
}

#[test]
fn lagging_peer_does_not_end_the_recovery_above_its_schedule() {
    recover_beside_partial_voter(false);
}

#[test]
fn wiped_node_does_not_sign_at_a_height_that_is_final_at_its_only_peer() {
    for is_peer_wiped in [true, false] {
        let mut network = Network::configure_line(3).start();
        let earlier_disk = network.hosts[1].disk.clone();
        network.publish_block(sign_block(HEIGHT));
        (0..2).for_each(|node| network.wipe_node(node));
        if !is_peer_wiped {
            network.hosts[1].disk = earlier_disk;
        }
        network.hosts[1].disk.finalized_height = Some(HEIGHT + 1);
        network.restart_node(1);
        for _ in 0..2 {
            network.crash_node(0);
            network.start_node(0);
            assert_invariant(&mut network, 5000, "the block is final at node 1");
            assert!(network.is_ready(0) && can_publish(&network, 0, HEIGHT + 2));
        }
        // A reset of the peer's finality permits the signature without a restart of node 0.
        network.hosts[1].disk.finalized_height = None;
        network.restart_node(1);
        assert_invariant(&mut network, 5000, "node 1 was reset");
        assert!(can_publish(&network, 0, HEIGHT + 1));
    }
}

#[test]
fn false_finality_of_one_peer_does_not_keep_a_wiped_node_from_signing() {
    let mut network = Network::configure_full_mesh(3).start();
    network.call_store(1, |store, now| store.set_finalized_height(now, 100));
    network.crash_node(2);
    network.wipe_node(0);
    network.restart_node(0);
    network.start_node(2);
    network.wait_until(|it| can_publish(it, 0, HEIGHT));
}

/// Node 2 has missed the block and finalized it. Nodes 0 and 1 have lost it, and node 3 is its holder.
#[test]
fn wiped_node_permits_no_signature_at_a_height_that_is_final_at_its_other_peers() {
    for links in [&[(0, 1), (1, 2), (2, 3)][..], &[(0, 1), (0, 2), (1, 2), (2, 3)]] {
        let mut network = Network::configure(4, links).start();
        let earlier_disk = network.hosts[2].disk.clone();
        network.publish_block(sign_block(HEIGHT));
        network.hosts[2].disk = Restored { finalized_height: Some(HEIGHT + 1), ..earlier_disk };
        for node in 0..2 {
            let schedule = build_schedule(100);
            network.restore_node(node, Restored { schedule, ..Restored::default() });
        }
        network.restart_node(2);
        for _ in 0..2 {
            (0..2).for_each(|node| network.crash_node(node));
            (0..2).for_each(|node| network.start_node(node));
            assert_invariant(&mut network, 5000, "the block is final at node 2");
            assert!(network.is_ready(0) && can_publish(&network, 0, HEIGHT + 2));
        }
        network.hosts[2].disk.finalized_height = None;
        network.restart_node(2);
        assert_invariant(&mut network, 5000, "node 2 was reset");
        assert!(can_publish(&network, 0, HEIGHT + 1));
    }
}

/// The same with new disks. Only a majority of the other peers could outvote node 2.
#[test]
fn node_with_a_new_disk_permits_no_signature_at_a_height_that_is_final_at_its_other_peers() {
    let mut network = Network::configure(4, &[(0, 1), (0, 2), (1, 2), (2, 3)]).start();
    let earlier_disk = network.hosts[2].disk.clone();
    network.publish_block(sign_block(HEIGHT));
    network.hosts[2].disk = Restored { finalized_height: Some(HEIGHT + 1), ..earlier_disk };
    (0..2).for_each(|node| network.wipe_node(node));
    network.restart_node(2);
    (0..2).for_each(|node| network.start_node(node));
    assert_invariant(&mut network, 5000, "the block is final at node 2");
}

#[test]
fn false_finality_of_one_peer_does_not_keep_a_new_network_from_signing() {
    let mut network = Network::configure_full_mesh(4);
    network.hosts[3].disk.finalized_height = Some(100);
    let mut network = network.start();
    network.wait_until(|it| (0..3).all(|node| can_publish(it, node, HEIGHT)));
}

/// Starts three honest nodes twice, and adds a turn. Node 3 claims that every height is final, and then leaves.
fn assert_new_turn_is_signed_after_false_finality(has_lost_data: bool) {
    let mut network = Network::configure_full_mesh(4);
    for host in &mut network.hosts[..3] {
        host.disk =
            Restored { schedule: build_schedule(100), has_lost_data, ..Restored::default() };
    }
    network.hosts[3].reply_filter = Some(Box::new(|reply| {
        reply.last_scheduled_height = u64::MAX;
        if let Some(report) = &mut reply.catch_up {
            (report.ready_heights, report.forced_heights) =
                (vec![0..=u64::MAX], vec![0..=u64::MAX]);
        }
    }));
    let mut network = network.start();
    (0..3).for_each(|node| network.crash_node(node));
    (0..3).for_each(|node| network.start_node(node));
    network.advance_time(2000);
    network.crash_node(3);
    (0..3).for_each(|node| _ = network.update_schedule(node, &build_update(1, 101, 200, PRODUCER)));
    network.advance_time(100);
    for node in 0..3 {
        assert!(can_publish(&network, node, 101), "node {node} cannot sign in the new turn");
        // After a loss, only a credible record outvotes the finality of the heights that were scheduled.
        let expected = has_lost_data.then_some(100);
        assert_eq!(network.get_store(node).find_peer_finalized_height(), expected);
    }
}

#[test]
fn false_finality_of_one_peer_does_not_keep_a_new_network_from_signing_after_a_restart() {
    assert_new_turn_is_signed_after_false_finality(false);
}

#[test]
fn false_finality_of_one_peer_does_not_keep_a_restored_network_from_signing() {
    assert_new_turn_is_signed_after_false_finality(true);
}

/// Node 1 has yet to roll back. Node 0 has seen these heights while they were open only if it `has_kept_disk`.
#[test]
fn finality_of_a_peer_refuses_a_signature_after_a_rollback_only_at_unrecovered_heights() {
    for has_kept_disk in [true, false] {
        let mut network = Network::configure_line(3).start();
        (0..2).for_each(|node| {
            network.call_store(node, |store, now| store.set_finalized_height(now, HEIGHT))
        });
        if !has_kept_disk {
            network.wipe_node(0);
            network.hosts[0].disk.finalized_height = Some(HEIGHT);
            network.restart_node(0);
        }
        let view = ChainView::from_schedule(1, &build_update(1, 1, 100, PRODUCER));
        network.call_store(0, |store, now| store.update_chain(now, &view)).unwrap();
        assert!(!can_publish(&network, 0, HEIGHT), "the reopened height is confirmed");
        network.advance_time(2000);
        assert_eq!(can_publish(&network, 0, HEIGHT), has_kept_disk);
        network.call_store(1, |store, now| store.update_chain(now, &view)).unwrap();
        assert!(network.wait_until(|it| can_publish(it, 0, HEIGHT)) <= 1100);
    }
}
