//! P4: a restarted node catches up first, and serves nothing that it has not verified again. The
//! harness verifies every chunk that an honest node sends.

use witness_adversary::TamperScheme;
use witness_commitment::RawChunk;

use crate::harness::*;

/// Node 1 stores a body, which `damage_body` then alters. Node 2 needs it, and has no other peer.
fn assert_damage_repaired(damage_body: impl FnOnce(&mut Vec<RawChunk>)) {
    let mut network = Network::start_line(3);
    network.crash_node(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.crash_node(1);
    damage_body(network.hosts[1].stored_bodies.get_mut(&block.get_commitment_id()).unwrap());
    network.restart_node(1);
    network.restart_node(2);
    network.broadcast_header(&block);
    network.demand_witness(2, &block);
    network.advance_time(5000);
    network.assert_delivered(&block);
    network.assert_no_evidence();
}

#[test]
fn stored_body_with_a_flipped_bit_is_fetched_again() {
    assert_damage_repaired(|chunks| chunks[5] = Blake3Chunks::corrupt_chunk(chunks[5].clone()));
}

#[test]
fn truncated_stored_body_is_fetched_again() {
    assert_damage_repaired(|chunks| chunks.truncate(9));
}

#[test]
fn stored_body_of_another_block_is_fetched_again() {
    let other = Block::new(PRODUCER, 2, MIB);
    assert_damage_repaired(|chunks| {
        *chunks = other.chunks.iter().map(|chunk| chunk.to_raw()).collect()
    });
}

#[test]
fn stored_body_with_swapped_chunks_is_fetched_again() {
    assert_damage_repaired(|chunks| chunks.swap(3, 4));
}

#[test]
fn intact_stored_body_is_served_without_its_producer() {
    let mut network = Network::start_line(3);
    network.crash_node(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.crash_node(PRODUCER);
    network.restart_node(1);
    // Two restarted nodes without a ready peer do not end each other's catch-up.
    network.call_node(1, |node, now| node.force_readiness(now)).unwrap();
    network.restart_node(2);
    network.broadcast_header(&block);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
}

/// Node 3 ends the catch-up of the others, and sends no chunks.
#[test]
fn intact_stored_body_is_served_without_its_producer_or_forced_readiness() {
    let mut network = Network::configure_mesh(4, &[(0, 1), (1, 2), (1, 3)]).start();
    network.set_filter(3, |_, message| !matches!(message, Message::Chunk { .. }));
    network.crash_node(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.crash_node(PRODUCER);
    network.restart_node(1);
    network.restart_node(2);
    network.broadcast_header(&block);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
    assert_eq!(network.get_node(1).get_counters().chunk_bytes_received, 0);
}

#[test]
fn stored_commitment_with_a_bad_signature_is_not_trusted() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.crash_node(1);
    let stored = network.hosts[1].stored.store.commitments.values_mut().next().unwrap();
    stored.commitment.witness_root.0[0] ^= 1;
    network.restart_node(1);
    network.submit_header(1, &block);
    network.advance_time(DEADLINE_MS);
    assert_eq!(network.get_accepted(1, &block), Some(block.get_commitment()));
    network.assert_delivered(&block);
    network.assert_no_evidence();
}

#[test]
fn wiped_producer_learns_what_it_signed_before_it_may_sign() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.crash_node(PRODUCER);
    network.hosts[PRODUCER].wipe_disk();
    network.hosts[1].is_cut_off = true;
    network.restart_node(PRODUCER);
    network.advance_time(30_000);
    let check_publish = |network: &Network| {
        network.get_node(PRODUCER).check_publish(block.get_block_id()).map(|target| target.existing)
    };
    assert_eq!(check_publish(&network), Err(PublishError::NotReady));

    network.hosts[1].is_cut_off = false;
    network.advance_time(15_000);
    assert_eq!(check_publish(&network), Ok(Some(block.announcement)));
}

#[test]
fn wiped_producer_signs_nothing_before_its_first_roster() {
    let mut network = Network::start_managed(4);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.crash_node(PRODUCER);
    network.hosts[PRODUCER].wipe_disk();
    network.hosts[PRODUCER].config.is_standalone = false;
    let roster = network.hosts[PRODUCER].config.roster.take().unwrap();
    network.restart_node(PRODUCER);
    network.advance_time(10_000);
    let check_publish = |network: &Network| {
        network.get_node(PRODUCER).check_publish(block.get_block_id()).map(|target| target.existing)
    };
    assert_eq!(check_publish(&network), Err(PublishError::NotReady));

    network.call_node(PRODUCER, |node, now| node.update_roster(now, roster)).unwrap();
    network.advance_time(2000);
    assert_eq!(check_publish(&network), Ok(Some(block.announcement)));
}

#[test]
fn pending_roster_does_not_stop_the_only_node_below_its_height() {
    let mut network = Network::configure_managed(2);
    let mut roster = Roster::clone(&Network::build_roster(2, 0..2));
    roster.effective_height = 10;
    network.hosts[PRODUCER].config.roster = Some(Network::build_roster(1, 0..1));
    network.restart_node(PRODUCER);
    network.call_node(PRODUCER, |node, now| node.update_roster(now, roster.into())).unwrap();
    network.advance_time(1000);
    let can_publish = |network: &Network| {
        let blocks = [9, 10].map(|height| Block::new(PRODUCER, height, 10).get_block_id());
        blocks.map(|block| network.get_node(PRODUCER).check_publish(block).is_ok())
    };
    assert_eq!(can_publish(&network), [true, false]);
    network.restart_node(PRODUCER);
    network.advance_time(1000);
    assert_eq!(network.get_node(PRODUCER).get_status().waiting_for, None);
    assert_eq!(can_publish(&network), [true, false]);
    network.restart_node(1);
    network.advance_time(2000);
    assert_eq!(can_publish(&network), [true, true]);
}

#[test]
fn catch_up_from_a_removed_node_does_not_outlive_its_roster() {
    let mut network = Network::configure_managed(3);
    let current = Network::build_roster(2, 0..2);
    for node in [PRODUCER, 2] {
        network.hosts[node].config.roster = Some(Network::build_roster(1, [0, 2].into_iter()));
    }
    network.hosts[1].config.roster = Some(current.clone());
    (0..3).for_each(|node| network.restart_node(node));
    let apply_roster = |network: &mut Network| {
        network.advance_time(1000);
        network.call_node(PRODUCER, |node, now| node.update_roster(now, current.clone())).unwrap();
    };
    apply_roster(&mut network);
    network.crash_node(2);
    network.advance_time(5000);
    let block = Block::new(PRODUCER, 1, MIB);
    network.publish_block(&block);
    network.advance_time(DEADLINE_MS);
    network.crash_node(PRODUCER);
    network.hosts[PRODUCER].wipe_disk();
    [2, PRODUCER].into_iter().for_each(|node| network.restart_node(node));
    apply_roster(&mut network);
    let check_publish = |network: &Network| {
        network.get_node(PRODUCER).check_publish(block.get_block_id()).map(|target| target.existing)
    };
    assert_eq!(check_publish(&network), Err(PublishError::NotReady));
    network.advance_time(5000);
    assert_eq!(check_publish(&network), Ok(Some(block.announcement)));
}

/// Restarts the producer of a block with an empty disk and roster version 1, beside node 2, which
/// has only that version. Returns the block, and version 2, which replaced node 2 by node 1.
fn restore_producer_with_an_old_roster() -> (Network, Block, std::sync::Arc<Roster>) {
    restore_producer_with_roster_version(None)
}

/// Like `restore_producer_with_an_old_roster`. The view of the producer's validator has `roster_version`.
fn restore_producer_with_roster_version(
    roster_version: Option<u64>,
) -> (Network, Block, std::sync::Arc<Roster>) {
    let mut network = Network::configure_managed(3);
    let current = Roster::clone(&Network::build_roster(2, 0..2));
    let current = std::sync::Arc::new(Roster { effective_height: 3, ..current });
    let old = Network::build_roster(1, [PRODUCER, 2].into_iter());
    for (node, roster) in [&old, &current, &old].into_iter().enumerate() {
        network.hosts[node].config.roster = Some(roster.clone());
        network.restart_node(node);
    }
    network.advance_time(1000);
    network.crash_node(2);
    network.call_node(PRODUCER, |node, now| node.update_roster(now, current.clone())).unwrap();
    network.broadcast_header(&Block::new(PRODUCER, 4, 1));
    network.advance_time(5000);
    let block = Block::new(PRODUCER, 5, MIB);
    network.assert_on_time(&block);
    network.crash_node(PRODUCER);
    network.hosts[PRODUCER].wipe_disk();
    network.restart_node(2);
    network.start_node(PRODUCER);
    let view = ChainView { roster_version, ..ChainView::default() };
    network.call_node(PRODUCER, |node, now| node.update_chain(now, &view)).unwrap();
    network.advance_time(6000);
    (network, block, current)
}

fn assert_no_second_signature(network: &Network, block: &Block) {
    let target = network.get_node(PRODUCER).check_publish(block.get_block_id());
    assert!(!target.is_ok_and(|it| it.existing.is_none()), "the producer would sign again");
}

#[test]
fn removed_node_permits_no_signature_at_the_heights_of_a_pending_roster() {
    let (mut network, block, current) = restore_producer_with_an_old_roster();
    network.crash_node(1);
    network.call_node(PRODUCER, |node, now| node.update_roster(now, current)).unwrap();
    network.advance_time(5000);
    assert_no_second_signature(&network, &block);

    network.restart_node(1);
    network.submit_header(PRODUCER, &Block::new(PRODUCER, 4, 1));
    network.advance_time(5000);
    network.assert_on_time(&Block::new(PRODUCER, 6, MIB));
}

/// Tries every sequence of three calls and faults, while the only other member is down.
#[test]
fn removed_node_permits_no_second_witness_after_any_calls_and_restarts() {
    const STEP_COUNT: usize = 6;
    for sequence in 0..STEP_COUNT.pow(3) {
        let (mut network, block, current) = restore_producer_with_an_old_roster();
        network.crash_node(1);
        network.call_node(PRODUCER, |node, now| node.update_roster(now, current)).unwrap();
        network.advance_time(100);
        let steps = [0, 1, 2].map(|index| sequence / STEP_COUNT.pow(index) % STEP_COUNT);
        for step in steps {
            match step {
                0 => network.submit_header(PRODUCER, &Block::new(PRODUCER, 1, 1)),
                1 => network.submit_header(PRODUCER, &Block::new(PRODUCER, 4, 1)),
                2 => network.call_node(PRODUCER, |node, now| node.set_finalized_height(now, 1)),
                3 => network.restart_node(PRODUCER),
                4 => network.restart_node(2),
                _ => network.crash_node(2),
            }
            network.advance_time(2000);
            let target = network.get_node(PRODUCER).check_publish(block.get_block_id());
            assert_eq!(target.err(), Some(PublishError::NotReady), "steps are {steps:?}");
        }
        network.submit_header(PRODUCER, &block);
        network.restart_node(1);
        network.advance_time(3000);
        let target = network.get_node(PRODUCER).check_publish(block.get_block_id());
        let existing = target.map(|target| target.existing);
        assert_eq!(existing, Ok(Some(block.announcement)), "steps are {steps:?}");
    }
}

/// Only its validator tells the producer of version 2.
#[test]
fn wiped_producer_that_has_only_an_old_roster_signs_no_second_witness() {
    let (mut network, block, current) = restore_producer_with_roster_version(Some(2));
    assert_no_second_signature(&network, &block);
    assert_eq!(network.get_node(PRODUCER).get_status().waiting_for, Some(WaitingFor::Roster));

    network.call_node(PRODUCER, |node, now| node.update_roster(now, current)).unwrap();
    assert_no_second_signature(&network, &block);
    network.advance_time(5000);
    let target = network.get_node(PRODUCER).check_publish(block.get_block_id());
    assert_eq!(target.map(|it| it.existing), Ok(Some(block.announcement)));
}

#[test]
fn wiped_node_that_has_only_an_old_roster_accepts_no_second_witness() {
    let (mut network, block, _) = restore_producer_with_roster_version(Some(2));
    let conflict = block.build_conflict();
    network.inject_message(2, PRODUCER, &conflict.build_announce());
    network.advance_time(DEADLINE_MS);
    let accepted = network.get_accepted(PRODUCER, &block);
    assert_ne!(accepted, Some(conflict.get_commitment()), "a second commitment is accepted");
}

#[test]
fn node_with_a_restored_store_waits_for_the_roster_version_of_its_validator() {
    let (mut network, block, _) = restore_producer_with_an_old_roster();
    // Its store now has version 1 and the schedule, and lacks the block.
    network.crash_node(PRODUCER);
    network.hosts[PRODUCER].stored.store.has_lost_data = true;
    let updates = std::mem::take(&mut network.schedule_updates);
    network.restart_node(PRODUCER);
    network.advance_time(5000);
    assert_no_second_signature(&network, &block);

    let view = ChainView { roster_version: Some(2), ..ChainView::from_schedule(0, &updates[0]) };
    network.call_node(PRODUCER, |node, now| node.update_chain(now, &view)).unwrap();
    network.advance_time(5000);
    assert_no_second_signature(&network, &block);
    assert_eq!(network.get_node(PRODUCER).get_status().waiting_for, Some(WaitingFor::Roster));
}

#[test]
fn newer_roster_version_stops_only_a_public_node_that_starts() {
    let view = ChainView { roster_version: Some(9), ..ChainView::default() };
    let mut network = Network::start_managed(3);
    network.call_node(1, |node, now| node.update_chain(now, &view)).unwrap();
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));

    for (is_private, expected) in [(true, None), (false, Some(WaitingFor::Roster))] {
        let mut network = Network::start_line(2);
        network.call_node(1, |node, now| node.update_chain(now, &view)).unwrap();
        network.advance_time(100);
        network.hosts[1].config.roster_exchange.is_private = is_private;
        network.restart_node(1);
        network.advance_time(2000);
        assert_eq!(network.get_node(1).get_status().waiting_for, expected);
    }
}

/// Node 1 has the block and the pending roster, and its dials have backed off. Nodes 2 and 3 have only the active roster.
#[test]
fn wiped_node_awaits_the_members_of_a_pending_roster() {
    [true, false].into_iter().for_each(assert_pending_members_are_awaited);
}

fn assert_pending_members_are_awaited(has_lost_data: bool) {
    let (mut network, block) = (Network::configure_mesh(4, &[]), Block::new(PRODUCER, 5, KIB));
    let old = Network::build_roster(1, [PRODUCER, 2, 3].into_iter());
    let pending = Roster { effective_height: 50, ..Roster::clone(&Network::build_roster(2, 0..2)) };
    for node in 2..4 {
        network.hosts[node].config.roster = Some(old.clone());
        network.start_node(node);
    }
    network.hosts[1]
        .stored
        .apply_record(Record::Store(StoreRecord::Commitment(*block.announcement)));
    network.hosts[1].config.roster = Some(pending.clone().into());
    network.start_node(1);
    network.advance_time(60_000);
    network.hosts[PRODUCER].config.roster = Some(old);
    network.hosts[PRODUCER].stored.store.has_lost_data = has_lost_data;
    network.start_node(PRODUCER);
    network.call_node(PRODUCER, |node, now| node.update_roster(now, pending.into())).unwrap();
    for _ in 0..300 {
        network.advance_time(10);
        assert_no_second_signature(&network, &block);
    }
    assert_eq!(network.get_accepted(PRODUCER, &block), Some(block.get_commitment()));
}

#[test]
fn node_that_knows_of_its_removal_permits_no_signature_by_a_peer_with_the_old_roster() {
    for is_active in [false, true] {
        let (mut network, block, current) = restore_producer_with_an_old_roster();
        (0..2).for_each(|node| network.crash_node(node));
        network.call_node(2, |node, now| node.update_roster(now, current)).unwrap();
        if is_active {
            network.submit_header(2, &Block::new(PRODUCER, 4, 1));
        }
        network.hosts[PRODUCER].wipe_disk();
        network.restart_node(PRODUCER);
        network.advance_time(5000);
        assert_no_second_signature(&network, &block);
        let target = network.get_node(PRODUCER).check_publish(BlockId::build_first(2));
        assert!(is_active || target.is_ok(), "node 2 is a member at height 2");
    }
}

#[test]
fn removed_node_permits_no_acceptance_at_the_heights_of_a_pending_roster() {
    for is_restarted in [false, true] {
        let (mut network, block, current) = restore_producer_with_an_old_roster();
        network.crash_node(1);
        network.call_node(PRODUCER, |node, now| node.update_roster(now, current)).unwrap();
        if is_restarted {
            network.advance_time(100);
            network.restart_node(PRODUCER);
        }
        let conflict = block.build_conflict();
        network.inject_message(2, PRODUCER, &conflict.build_announce());
        network.advance_time(DEADLINE_MS);
        let accepted = network.get_accepted(PRODUCER, &block);
        assert_ne!(accepted, Some(conflict.get_commitment()), "a second commitment is accepted");

        network.submit_header(PRODUCER, &block);
        network.advance_time(DEADLINE_MS);
        assert_eq!(network.get_accepted(PRODUCER, &block), None);
        network.restart_node(1);
        assert_eq!(network.get_state(PRODUCER, &block), WitnessState::Equivocated);
    }
}

#[test]
fn node_delivers_nothing_before_it_has_caught_up() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.crash_node(PRODUCER);
    network.restart_node(1);
    network.submit_header(1, &block);
    assert_eq!(network.get_node(1).get_status().waiting_for, Some(WaitingFor::Peers));
    assert!(!network.is_delivered(1, &block));

    network.restart_node(PRODUCER);
    assert!(network.is_delivered(1, &block));
}

#[test]
fn catch_up_covers_more_commitments_than_one_frame_holds() {
    let mut network = Network::start_line(2);
    network.crash_node(1);
    let blocks: Vec<Block> = (1..=1000).map(|height| Block::new(PRODUCER, height, 10)).collect();
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(100);
    }
    network.restart_node(1);
    assert_eq!(network.get_node(1).get_status().waiting_for, None);
    for block in &blocks {
        assert_eq!(network.get_accepted(1, block), Some(block.get_commitment()));
    }
}

#[test]
fn one_false_reply_does_not_end_catch_up() {
    // Node 3 hides every commitment, and answers before the paused honest peers.
    let mut network = Network::configure_mesh(4, &[(0, 1), (0, 2), (1, 2), (2, 3)]).start();
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    network.hosts[3].is_faulty = true;
    network.set_filter(3, |_, message| {
        if let Message::SyncReply(reply) = message {
            **reply = build_empty_reply();
        }
        !matches!(message, Message::Announce { .. })
    });
    network.crash_node(2);
    network.hosts[2].wipe_disk();
    network.start_node(2);
    network.advance_time(45);
    [0, 1].into_iter().for_each(|node| network.pause_node(node, 300));
    while network.get_node(2).get_status().waiting_for.is_some() {
        network.advance_time(10);
    }
    network.advance_time(10);
    assert_eq!(network.get_accepted(2, &block), Some(block.get_commitment()));
}

#[test]
fn nodes_that_were_wiped_together_do_not_end_each_others_catch_up() {
    let links: Vec<_> = (0..5).flat_map(|node| (0..node).map(move |peer| (peer, node))).collect();
    let mut network = Network::configure_mesh(5, &links).start();
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    for node in 1..5 {
        network.crash_node(node);
        network.hosts[node].wipe_disk();
    }
    network.pause_node(PRODUCER, 600);
    (1..5).for_each(|node| network.start_node(node));
    while network.get_node(1).get_status().waiting_for.is_some() {
        network.advance_time(10);
    }
    network.advance_time(10);
    assert_eq!(network.get_accepted(1, &block), Some(block.get_commitment()));
}

/// Node 1 loses its disk and catches up under a schedule that lacks node 2's turn. It then gets
/// that turn, and the other side of `block` before any peer can answer again.
fn offer_conflict_after_late_schedule(network: &mut Network, block: &Block) {
    network.crash_node(1);
    network.hosts[1].wipe_disk();
    network.restart_node(1);
    assert_eq!(network.get_node(1).get_status().waiting_for, None);
    network.schedule_producer([1], 2, 50..=60, 2);
    network.inject_message(2, 1, &block.build_conflict().build_announce());
    network.advance_time(1000);
}

#[test]
fn wiped_node_does_not_switch_sides_although_its_first_schedule_is_old() {
    for is_conflict_known in [false, true] {
        let mut network = Network::start_line(3);
        network.hosts[2].is_faulty = true;
        network.schedule_producer(0..3, 2, 50..=60, 2);
        let block = Block::new(2, 50, MIB);
        network.assert_on_time(&block);
        if is_conflict_known {
            network.inject_message(2, 1, &block.build_conflict().build_announce());
            network.advance_time(1000);
        }
        offer_conflict_after_late_schedule(&mut network, &block);
        assert_eq!(network.get_accepted(1, &block), None);
        assert_eq!(network.get_state(1, &block), WitnessState::Equivocated);
        let pin = Pin { witness_root: block.get_commitment().witness_root, witness_len: None };
        network.submit_header(1, &block);
        network
            .call_node(1, |node, now| node.pin_commitment(now, block.get_block_id(), pin))
            .unwrap();
        network.demand_witness(1, &block);
        network.advance_time(DEADLINE_MS);
        assert_eq!(network.get_accepted(1, &block), Some(block.get_commitment()));
        assert!(network.is_delivered(1, &block));
    }
}

#[test]
fn full_disk_forwards_the_announcement_but_serves_and_delivers_nothing() {
    let mut network = Network::start_line(3);
    network.hosts[1].is_disk_full = true;
    network.record_messages(1);
    let block = Block::new(PRODUCER, 1, MIB);
    network.publish_block(&block);
    network.advance_time(5000);
    assert_eq!(network.get_accepted(1, &block), None);
    assert!(!network.is_delivered(1, &block));
    assert_eq!(network.hosts[1].count_sent(|sent| matches!(sent, Message::Chunk { .. })), 0);
    assert_eq!(network.get_accepted(2, &block), Some(block.get_commitment()));

    network.hosts[1].is_disk_full = false;
    network.advance_time(2000);
    network.assert_delivered(&block);
}

#[test]
fn schedule_finality_and_evidence_survive_a_restart() {
    let mut network = Network::start_line(2);
    network.hosts[0].is_faulty = true;
    network.schedule_producer([1], 2, 50..=60, 1);
    network.call_node(1, |node, now| node.set_finalized_height(now, 7));
    // A known frame type without its fields.
    network.inject_frame(0, 1, vec![80].into());
    network.advance_time(100);
    network.restart_node(1);
    let node = network.get_node(1);
    assert_eq!(node.get_schedule().get_producer(50), Some(get_producer_key(1).get_public_key()));
    assert_eq!(node.get_status().finalized_height, Some(7));
    assert_eq!(network.list_offenses(1), [("malformed_frame", 0)]);
}

#[test]
fn returning_node_fetches_what_it_missed_while_live_blocks_stay_on_time() {
    let mut network = Network::configure_managed(4);
    // Most of the missed bodies then come from the peers' disks.
    network.hosts.iter_mut().for_each(|host| host.config.memory_cache_bytes = 8 * MIB as u64);
    let mut network = network.start();
    network.crash_node(3);
    let missed: Vec<Block> = (1..=60).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    missed.iter().for_each(|block| network.assert_on_time(block));

    network.restart_node(3);
    missed.iter().for_each(|block| network.submit_header(3, block));
    missed[..56].iter().for_each(|block| network.demand_witness(3, block));
    (61..=65).for_each(|height| network.assert_on_time(&Block::new(PRODUCER, height, MIB)));
    missed.iter().for_each(|block| network.assert_delivered(block));
    for peer in 0..3 {
        assert_eq!(network.get_peer(peer, 3).useless_bytes_received, 0);
        assert_eq!(network.get_peer(3, peer).useless_bytes_received, 0);
    }
}

#[test]
fn old_body_is_fetched_although_live_blocks_fill_the_memory_cache() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.memory_cache_bytes = 3 * MIB as u64;
    network.hosts[1].has_disk_cache = false;
    let mut network = network.start();
    let blocks: Vec<Block> = (1..=16).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    for (index, block) in blocks.iter().enumerate() {
        network.publish_block(block);
        network.advance_time(250);
        if index == 12 {
            assert!(!network.is_delivered(1, &blocks[0]));
        }
        if index >= 12 {
            network.demand_witness(1, &blocks[0]);
        }
    }
    network.assert_delivered(&blocks[0]);
}

#[test]
fn live_blocks_evict_a_stored_body_before_an_unfinished_download() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.memory_cache_bytes = 2 * MIB as u64;
    let mut network = network.start();
    network.crash_node(1);
    let missed = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&missed);
    network.advance_time(5000);
    network.start_node(1);
    for height in 2..=20 {
        network.publish_block(&Block::new(PRODUCER, height, MIB));
        network.advance_time(250);
        if height == 10 {
            network.crash_node(1);
            network.hosts[1].stored_bodies.remove(&missed.get_commitment_id());
            network.start_node(1);
        } else if height > 13 {
            network.submit_header(1, &missed);
            network.demand_witness(1, &missed);
        }
    }
    network.assert_delivered(&missed);
}

#[test]
fn restarted_node_is_not_sent_the_live_blocks_that_it_has_stored() {
    let mut network = Network::start_line(2);
    for height in 1..=3 {
        network.publish_block(&Block::new(PRODUCER, height, 4 * MIB));
        network.advance_time(250);
    }
    network.restart_node(1);
    assert_eq!(network.get_node(1).get_counters().chunk_bytes_received, 0);
}

#[test]
fn stored_body_of_a_choice_that_catch_up_discards_stays_without_a_commitment() {
    let mut network = Network::start_line(3);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    // Node 1 keeps the body, loses its records, and learns of both sides before it is ready.
    network.crash_node(1);
    network.hosts[1].stored = StoredState::default();
    for peer in [0, 2] {
        network.set_filter(peer, |_, message| !matches!(message, Message::SyncReply(_)));
    }
    network.restart_node(1);
    for side in [&block, &block.build_conflict()] {
        network.inject_message(0, 1, &side.build_announce());
    }
    network.inject_message(0, 1, &Message::SyncReply(Box::new(build_empty_reply())));
    network.advance_time(2000);
    assert_eq!(network.get_state(1, &block), WitnessState::Equivocated);
    // The file may be the only copy of the side that a pin selects. Nothing is served without a choice.
    let id = *network.hosts[1].stored_bodies.keys().next().expect("the file stays");
    assert_eq!(network.get_node(1).find_announcement(&id), None);

    network.call_node(1, |node, now| node.set_finalized_height(now, 2000));
    assert_eq!(network.get_node(1).get_status().commitment_count, 0);
    assert_eq!(network.hosts[1].stored_bodies.len(), 1);
}

#[test]
fn timeline_lists_a_source_once_after_it_reconnects() {
    let mut network = Network::start_line(3);
    let block = Block::new(PRODUCER, 1, 40 * MIB);
    network.crash_node(2);
    network.assert_on_time(&block);
    network.start_node(2);
    network.submit_header(2, &block);
    let list_sources = |network: &Network| {
        let timelines = network.get_node(2).list_timelines(1);
        timelines.into_iter().flat_map(|timeline| timeline.sources).collect::<Vec<_>>()
    };
    let receive_more = |network: &mut Network| {
        let byte_count = network.get_node(2).get_counters().chunk_bytes_received;
        while network.get_node(2).get_counters().chunk_bytes_received == byte_count {
            network.advance_time(5);
        }
    };
    receive_more(&mut network);
    network.crash_node(1);
    network.advance_time(100);
    network.start_node(1);
    receive_more(&mut network);
    let byte_count = network.get_node(2).get_counters().chunk_bytes_received;
    assert_eq!(list_sources(&network), [ChunkSource { peer: get_identity(1), byte_count }]);
}

/// Only the producer and two paused nodes have the turn of the block.
#[test]
fn restored_producer_among_lagging_roster_nodes_signs_no_second_witness() {
    let (mut network, height) = (Network::start_managed(30), LAST_SCHEDULED_HEIGHT + 1);
    let block = Block::new(PRODUCER, height, MIB);
    network.schedule_producer([PRODUCER, 1, 2], 1, height..=height, PRODUCER);
    network.publish_witness(&block);
    network.advance_time(DEADLINE_MS);
    (1..3).for_each(|node| network.pause_node(node, 60_000));
    network.crash_node(PRODUCER);
    network.hosts[PRODUCER].wipe_disk();
    network.restart_node(PRODUCER);
    network.advance_time(3000);
    network.schedule_producer([PRODUCER], 1, height..=height, PRODUCER);
    network.advance_time(5000);
    let get_existing = |network: &Network| {
        let target = network.get_node(PRODUCER).check_publish(block.get_block_id());
        target.map(|target| target.existing.map(|it| it.commitment))
    };
    assert_eq!(get_existing(&network), Err(PublishError::NotReady));
    network.schedule_producer(3..30, 1, height..=height, PRODUCER);
    network.advance_time(2000);
    assert_eq!(get_existing(&network), Ok(Some(block.get_commitment())));
}

#[test]
fn first_block_of_a_new_turn_is_on_time_if_a_fifth_never_started() {
    let (mut network, height) = (Network::configure_managed(30), LAST_SCHEDULED_HEIGHT + 1);
    (0..24).for_each(|node| network.start_node(node));
    network.advance_time(2000);
    network.schedule_producer(0..24, 1, height..=height, PRODUCER);
    let block = Block::new(PRODUCER, height, MIB);
    for node in 0..24 {
        network.get_node(node).check_publish(block.get_block_id()).unwrap();
    }
    network.assert_on_time(&block);
}

fn apply_roster_everywhere(
    network: &mut Network,
    version: u64,
    members: &[usize],
    effective_height: u64,
) {
    let roster = Network::build_roster(version, members.iter().copied());
    let roster = std::sync::Arc::new(Roster { effective_height, ..(*roster).clone() });
    for node in network.list_honest_nodes() {
        network.call_node(node, |core, now| core.update_roster(now, roster.clone())).unwrap();
    }
    network.advance_time(2000);
}

#[test]
fn planned_removal_of_its_first_peer_does_not_stop_a_running_producer() {
    let mut network = Network::configure_mesh(4, &[]);
    (0..2).for_each(|node| network.start_node(node));
    apply_roster_everywhere(&mut network, 1, &[0, 1], 0);
    (2..4).for_each(|node| network.start_node(node));
    apply_roster_everywhere(&mut network, 2, &[0, 1, 2, 3], 0);
    apply_roster_everywhere(&mut network, 3, &[0, 2, 3], 10);
    network.call_node(PRODUCER, |core, now| core.set_finalized_height(now, 7));
    let block = Block::new(PRODUCER, 10, KIB);
    network.publish_witness(&block);
    network.submit_header(PRODUCER, &block);
    assert_eq!(network.get_node(PRODUCER).get_status().waiting_for, None);
}

#[test]
fn pending_roster_that_replaces_all_peers_does_not_stop_a_restarted_node() {
    let mut network = Network::configure_mesh(3, &[]);
    (0..2).for_each(|node| network.start_node(node));
    apply_roster_everywhere(&mut network, 1, &[0, 1], 0);
    apply_roster_everywhere(&mut network, 2, &[0, 2], 10);
    network.restart_node(PRODUCER);
    assert_eq!(network.get_node(PRODUCER).get_status().waiting_for, None);
    network.assert_on_time(&Block::new(PRODUCER, 8, KIB));
    network.hosts[2].config.roster = network.get_node(PRODUCER).get_roster().cloned();
    network.restart_node(2);
    (9..=10).for_each(|height| network.assert_on_time(&Block::new(PRODUCER, height, KIB)));
}

#[test]
fn network_that_starts_before_the_removal_of_most_nodes_passes_that_height_on_time() {
    let mut network = Network::start_managed(6);
    apply_roster_everywhere(&mut network, 20, &[0, 1], 10);
    (0..6).for_each(|node| network.crash_node(node));
    let mut network = network.start();
    network.advance_time(60_000);
    network.assert_on_time(&Block::new(PRODUCER, 9, KIB));
    (2..6).for_each(|node| network.crash_node(node));
    network.assert_on_time(&Block::new(PRODUCER, 10, KIB));
}

/// Finalizes height 600, rolls back to 100, stops all nodes, and starts those below `node_count`.
fn roll_back_finality(network: &mut Network, node_count: usize) {
    for node in network.list_honest_nodes() {
        network.call_node(node, |core, now| core.set_finalized_height(now, 600));
    }
    network.advance_time(100);
    for node in network.list_honest_nodes() {
        network.roll_back(node, 100);
    }
    network.advance_time(100);
    network.list_honest_nodes().into_iter().for_each(|node| network.crash_node(node));
    (0..node_count).for_each(|node| network.start_node(node));
    network.advance_time(2000);
    let waiting_for = network.get_node(0).get_status().waiting_for;
    assert_eq!(waiting_for, None, "the node is not ready after the rollback");
}

#[test]
fn network_starts_after_a_rollback_below_the_removal_of_half_of_its_nodes() {
    let mut network = Network::start_managed(4);
    apply_roster_everywhere(&mut network, 2, &[0, 1], 500);
    roll_back_finality(&mut network, 2);
    network.assert_on_time(&Block::new(PRODUCER, 101, MIB));

    // Version 3 cancels version 2. Node 3 is a member again below height 300.
    apply_roster_everywhere(&mut network, 3, &[0, 1], 300);
    (0..2).for_each(|node| network.crash_node(node));
    (0..2).for_each(|node| network.restart_node(node));
    network.assert_on_time(&Block::new(PRODUCER, 102, MIB));
    network.restart_node(3);
    network.assert_on_time(&Block::new(PRODUCER, 103, MIB));
}

#[test]
fn network_starts_after_a_rollback_below_a_change_of_all_addresses() {
    let mut network = Network::configure_mesh(6, &[]);
    // Version 1 has the addresses of hosts 3 to 5, which never start.
    let mut old = Roster::clone(&Network::build_roster(1, 3..6));
    (0..3).for_each(|node| old.nodes[node].identity = get_identity(node));
    for node in 0..3 {
        network.hosts[node].config.roster = Some(old.clone().into());
        network.start_node(node);
    }
    apply_roster_everywhere(&mut network, 2, &[0, 1, 2], 500);
    roll_back_finality(&mut network, 3);
    network.assert_on_time(&Block::new(PRODUCER, 101, MIB));
}

#[test]
fn wiped_node_joins_after_a_rollback_below_a_roster_change() {
    // Version 1 also lists nodes that have stopped, or has the addresses of hosts that never start.
    for (wiped, has_moved) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut network = Network::configure_mesh(12, &[]);
        let mut old =
            Roster::clone(&Network::build_roster(1, if has_moved { 3..6 } else { 0..12 }));
        (0..3).for_each(|node| old.nodes[node].identity = get_identity(node));
        for node in 0..3 {
            network.hosts[node].config.roster = Some(old.clone().into());
            network.start_node(node);
        }
        apply_roster_everywhere(&mut network, 2, &[0, 1, 2], 500);
        roll_back_finality(&mut network, 3);
        network.advance_time(60_000);
        let pending = network.get_node(wiped).get_roster().unwrap().clone();
        network.crash_node(wiped);
        network.hosts[wiped].wipe_disk();
        network.hosts[wiped].stored.store.has_lost_data = true;
        network.start_node(wiped);
        network.call_node(wiped, |core, now| core.update_roster(now, pending)).unwrap();
        network.call_node(wiped, |core, now| core.set_finalized_height(now, 100));
        network.advance_time(2000);
        let waiting_for = network.get_node(wiped).get_status().waiting_for;
        assert_eq!(waiting_for, None, "wiped {wiped}, has_moved {has_moved}");
        network.assert_on_time(&Block::new(PRODUCER, 101, MIB));
    }
}

/// All nodes but `holder`, which is down and alone in its region, lose the published block.
fn restart_without_holder(holder: usize, seed: u8) -> (Network, Block) {
    let mut network = Network::configure_managed(5);
    let mut roster = Network::build_roster(1, 0..5);
    std::sync::Arc::make_mut(&mut roster).nodes[holder].region = "us".into();
    for (node, host) in network.hosts.iter_mut().enumerate() {
        // Low bytes round the number of neighbors in the other region down to 0.
        (host.config.roster, host.config.seed) = (Some(roster.clone()), [seed + node as u8; 32]);
    }
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, KIB));
    network.assert_on_time(&block);
    (0..5).for_each(|node| network.crash_node(node));
    for node in (0..5).filter(|node| *node != holder) {
        network.hosts[node].wipe_disk();
        network.hosts[node].stored.store.has_lost_data = true;
        network.start_node(node);
    }
    network.advance_time(10_000);
    let result = network.get_node(PRODUCER).check_publish(block.get_block_id());
    assert_eq!(result.err(), Some(PublishError::NotReady), "holder is {holder}");
    (network, block)
}

#[test]
fn wiped_roster_nodes_wait_for_a_member_that_none_of_them_has_sampled() {
    for holder in 1..5 {
        let (mut network, block) = restart_without_holder(holder, 10 * holder as u8);
        network.start_node(holder);
        network.advance_time(20_000);
        let target = network.get_node(PRODUCER).check_publish(block.get_block_id()).unwrap();
        assert_eq!(target.existing.map(|it| it.commitment), Some(block.get_commitment()));
    }
}

#[test]
fn wiped_roster_nodes_sign_once_a_roster_removes_the_missing_member() {
    let (mut network, _) = restart_without_holder(4, 0);
    for node in 0..4 {
        network.hosts[node].config.roster = Some(Network::build_roster(2, 0..4));
        network.restart_node(node);
    }
    network.advance_time(10_000);
    network.assert_on_time(&Block::new(PRODUCER, 2, KIB));
}
