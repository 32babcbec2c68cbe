//! P1: only the scheduled producer's single commitment is accepted.

use witness_adversary::TamperScheme;
use witness_commitment::{Announcement, Commitment, Hash, SecretKey};

use crate::harness::*;

fn is_announce_of(sent: &RawMessage, expected: &Commitment) -> bool {
    match sent {
        Message::Announce(announce) => announce.announcement.commitment == *expected,
        Message::SyncReply(reply) => {
            reply.announcements.iter().any(|item| item.commitment == *expected)
        }
        _ => false,
    }
}

/// Node 0 sends `announcement` to node 1, which must neither record it nor forward it to node 2.
fn assert_rejected(network: &mut Network, announcement: Announcement) {
    network.record_messages(1);
    network.inject_message(0, 1, &build_announce(announcement));
    network.advance_time(500);
    let host = &network.hosts[1];
    assert!(host.stored.store.commitments.values().all(|stored| *stored != announcement));
    assert_eq!(host.count_sent(|sent| is_announce_of(sent, &announcement.commitment)), 0);
}

/// Returns a line of four nodes that have delivered the returned block.
fn deliver_first_block() -> (Network, Block) {
    let mut network = Network::start_line(4);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    (network, block)
}

/// The producer sends a conflict of `block` to node 1.
fn assert_conflict_rejected(network: &mut Network, block: &Block) {
    network.hosts[PRODUCER].is_faulty = true;
    network.inject_message(PRODUCER, 1, &block.build_conflict().build_announce());
    network.advance_time(500);
    for node in network.list_honest_nodes() {
        assert_eq!(network.get_accepted(node, block), Some(block.get_commitment()));
        assert_eq!(network.list_offenses(node), [("equivocation", PRODUCER)]);
        network.get_node(node).list_evidence(0, 1)[0].verify().unwrap();
        assert_eq!(network.hosts[node].stored.store.equivocations.len(), 1);
    }
}

#[test]
fn rejects_announcement_of_an_unscheduled_signer_without_blame() {
    let mut network = Network::start_line(3);
    let block = Block::new(PRODUCER, 1, MIB);
    let unscheduled = block.build_conflict().sign_edited(2, |_| {});
    network.broadcast_header(&block);
    assert_rejected(&mut network, *unscheduled.announcement);
    assert_eq!(network.get_state(1, &block), WitnessState::AwaitingCommitment);
    network.assert_on_time(&block);
    network.assert_no_evidence();
}

#[test]
fn rejects_signature_replayed_on_another_chain_height_or_sibling() {
    let block = Block::new(PRODUCER, 1, KIB);
    let (real, commitment) = (*block.announcement, block.get_commitment());
    let replays = [
        *commitment.sign(&"other-chain".parse().unwrap(), &get_producer_key(PRODUCER)),
        Announcement { commitment: Commitment { height: 2, ..commitment }, ..real },
        Announcement { commitment: Commitment { block_hash: Hash([9; 32]), ..commitment }, ..real },
    ];
    for replay in replays {
        let mut network = Network::start_line(3);
        network.hosts[0].is_faulty = true;
        assert_rejected(&mut network, replay);
        assert_eq!(network.list_offenses(1), [("invalid_signature", 0)]);
    }
}

#[test]
fn refuses_witness_length_out_of_range() {
    let mut network = Network::start_line(3);
    let limit = network.get_node(1).get_max_witness_len(1);
    for (height, witness_len) in [(1, 0), (2, limit + 1), (3, u64::MAX)] {
        let block = Block::new(PRODUCER, height, KIB)
            .sign_edited(PRODUCER, |commitment| commitment.witness_len = witness_len);
        network.broadcast_header(&block);
        assert_rejected(&mut network, *block.announcement);
    }
    assert_eq!(network.get_node(1).get_status().memory_cache_bytes, 0);
    network.assert_no_evidence();
}

/// Signs with a random nonce, which gives other valid signature bytes than the deterministic one.
fn sign_with_other_nonce(commitment: Commitment, secret_key: &SecretKey) -> Announcement {
    use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
    let mut expanded = ExpandedSecretKey::from(&secret_key.to_bytes());
    expanded.hash_prefix = [7; 32];
    let message = commitment.encode_signed_message(&get_chain_id());
    let signature = raw_sign::<sha2::Sha512>(&expanded, &message, &(&expanded).into());
    Announcement { commitment, signature: witness_commitment::Signature(signature.to_bytes()) }
}

#[test]
fn other_signature_bytes_are_no_conflict_and_are_not_forwarded() {
    let (mut network, block) = deliver_first_block();
    let resigned = sign_with_other_nonce(block.get_commitment(), &get_producer_key(PRODUCER));
    resigned.verify(&get_chain_id()).unwrap();
    assert_ne!(resigned.signature, block.announcement.signature);
    assert_rejected(&mut network, resigned);
    network.assert_no_evidence();

    network.hosts[0].is_faulty = true;
    let mut malleated = *block.announcement;
    malleated.signature.0[63] |= 0x10;
    assert_rejected(&mut network, malleated);
    assert!(network.hosts[1].stored.store.equivocations.is_empty());
    network.assert_delivered(&block);
}

/// Publishes `block` in a line of four nodes. Chunks must reach the last one, and none completes it.
fn assert_relayed_and_unavailable(network: &mut Network, block: &Block) {
    network.publish_block(block);
    network.advance_time(10_000);
    for node in 1..4 {
        assert!(!network.is_held(node, block));
        assert_eq!(network.get_state(node, block), WitnessState::Unavailable, "node {node}");
    }
    assert!(network.get_node(3).get_counters().chunk_bytes_received > 0);
}

#[test]
fn length_that_no_bytes_match_is_never_delivered_and_blames_no_relay() {
    // Only the last chunk has another length, so every other chunk verifies and is relayed.
    let mut network = Network::start_line(4);
    network.hosts[PRODUCER].is_faulty = true;
    let block = Block::new(PRODUCER, 1, MIB)
        .sign_edited(PRODUCER, |commitment| commitment.witness_len -= 1);
    assert_relayed_and_unavailable(&mut network, &block);
    assert!(network.list_offenses(1).contains(&("invalid_chunk", PRODUCER)));
    assert_eq!([network.list_offenses(2), network.list_offenses(3)], [[]; 2]);
}

#[test]
fn single_leaf_that_no_bytes_match_is_never_delivered_and_blames_no_relay() {
    let mut network = Network::start_line(4);
    network.hosts[PRODUCER].is_faulty = true;
    network.set_filter(PRODUCER, |_, message| {
        if let Message::Chunk { progress, chunk, .. } = message
            && (progress.id.height, chunk.index) == (1, 5)
        {
            *chunk = Blake3Chunks::corrupt_chunk(chunk.clone());
        }
        true
    });
    let block = Block::new(PRODUCER, 1, MIB);
    assert_relayed_and_unavailable(&mut network, &block);
    assert_eq!(network.list_offenses(1), [("invalid_chunk", PRODUCER)]);
    assert_eq!([network.list_offenses(2), network.list_offenses(3)], [[]; 2]);
    network.assert_on_time(&Block::new(PRODUCER, 2, MIB));
}

#[test]
fn keeps_the_first_commitment_and_spreads_proof_of_a_conflict() {
    let (mut network, block) = deliver_first_block();
    assert_conflict_rejected(&mut network, &block);
    network.assert_delivered(&block);
}

#[test]
fn rejects_conflict_after_a_restart() {
    let (mut network, block) = deliver_first_block();
    network.restart_node(1);
    assert_conflict_rejected(&mut network, &block);
}

#[test]
fn rejects_conflict_after_the_body_was_evicted() {
    let mut network = Network::configure_line(3);
    network.hosts[1].config.memory_cache_bytes = 4 * MIB as u64;
    network.hosts[1].has_disk_cache = false;
    let mut network = network.start();
    let blocks: Vec<Block> = (1..=8).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    assert!(!network.is_delivered(1, &blocks[0]));
    assert_conflict_rejected(&mut network, &blocks[0]);
}

#[test]
fn node_without_a_record_accepts_neither_side_until_pinned() {
    let (mut network, block) = deliver_first_block();
    assert_conflict_rejected(&mut network, &block);
    network.crash_node(3);
    network.hosts[3].wipe_disk();
    network.restart_node(3);
    network.submit_header(3, &block);
    network.advance_time(DEADLINE_MS);
    assert_eq!(network.get_state(3, &block), WitnessState::Equivocated);
    assert_eq!(network.get_accepted(3, &block), None);

    let pin_root = |network: &mut Network, side: &Block| {
        let pin = Pin { witness_root: side.get_commitment().witness_root, witness_len: None };
        network.call_node(3, |node, now| node.pin_commitment(now, side.get_block_id(), pin))
    };
    pin_root(&mut network, &block).unwrap();
    network.demand_witness(3, &block);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
    let accepted_root = block.get_commitment().witness_root;
    assert_eq!(
        pin_root(&mut network, &block.build_conflict()),
        Err(PinError::OtherAccepted { accepted_root })
    );
}

#[test]
fn sibling_blocks_do_not_conflict() {
    let (mut network, block) = deliver_first_block();
    network.assert_on_time(&block.build_conflict().build_sibling(1));
    network.assert_delivered(&block);
    network.assert_no_evidence();
}

#[test]
fn failover_delivers_the_new_block_and_blames_no_node() {
    let (mut network, replaced) = deliver_first_block();
    network.schedule_producer(0..4, 2, 1..=10, 3);
    network.assert_on_time(&Block::new(3, 1, 2 * MIB));
    assert_eq!(network.get_state(1, &replaced), WitnessState::Descheduled);
    assert!(!network.is_delivered(1, &replaced));
    network.assert_no_evidence();

    network.record_messages(1);
    network.inject_message(2, 1, &Message::Withdraw(replaced.get_commitment_id()));
    network.inject_message(2, 1, &replaced.build_request());
    network.advance_time(500);
    assert_eq!(network.hosts[1].count_sent(|sent| matches!(sent, Message::Chunk { .. })), 0);
}

#[test]
fn descheduled_signer_cannot_occupy_the_block_of_its_successor() {
    let mut network = Network::start_line(4);
    let block = Block::new(3, 1, MIB);
    network.publish_witness(&block.build_conflict().sign_edited(PRODUCER, |_| {}));
    network.advance_time(500);
    network.schedule_producer(0..4, 2, 1..=10, 3);
    network.assert_on_time(&block);
    network.assert_no_evidence();
}

#[test]
fn header_of_another_producer_delivers_nothing() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.publish_witness(&block);
    network.submit_header(1, &block.sign_edited(1, |_| {}));
    network.advance_time(DEADLINE_MS);
    assert_eq!(network.get_state(1, &block), WitnessState::HeaderMismatch);
    assert!(!network.is_delivered(1, &block));
}

#[test]
fn future_heights_do_not_delay_the_current_block() {
    let mut network = Network::start_line(4);
    network.schedule_producer(0..4, 2, 100..=200, 3);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    // 12 witnesses of 32 MiB occupy a link for over 3 s.
    let large = Block::new(3, 100, 32 * MIB);
    for height in 100..112 {
        network.publish_witness(&large.sign_edited(3, |commitment| commitment.height = height));
    }
    network.advance_time(100);
    network.assert_on_time(&Block::new(PRODUCER, 2, 20 * MIB));
}

#[test]
fn reported_tip_of_a_node_without_headers_recovers_from_a_future_height_and_a_gap() {
    let mut network = Network::start_line(2);
    let mut publish_and_get_tip = |height| {
        network.publish_witness(&Block::new(PRODUCER, height, 1));
        network.advance_time(2000);
        network.get_node(1).get_status().tip_height
    };
    assert_eq!(publish_and_get_tip(1), Some(1));
    // One distant height may be a faulty producer's.
    publish_and_get_tip(20);
    assert_eq!(publish_and_get_tip(2), Some(2));
    assert_eq!((21..=30).map(publish_and_get_tip).max(), Some(Some(30)));
}

#[test]
fn reported_tip_follows_witnesses_after_the_validator_stops() {
    let mut network = Network::start_line(2);
    network.publish_block(&Block::new(PRODUCER, 1, 1));
    for height in 2..=10 {
        network.publish_witness(&Block::new(PRODUCER, height, 1));
        network.advance_time(2000);
    }
    assert_eq!(network.get_node(1).get_status().tip_height, Some(10));
    network.submit_header(1, &Block::new(PRODUCER, 2, 1));
    assert_eq!(network.get_node(1).get_status().tip_height, Some(2));
}

#[test]
fn refuses_to_publish_at_a_finalized_or_unscheduled_height() {
    let mut network = Network::start_line(2);
    network.call_node(PRODUCER, |node, now| node.set_finalized_height(now, 5));
    let get_error = |height| {
        let block = Block::new(PRODUCER, height, 1).get_block_id();
        network.get_node(PRODUCER).check_publish(block).err()
    };
    assert_eq!(get_error(5), Some(PublishError::Finalized { height: 5, finalized_height: 5 }));
    assert_eq!(get_error(6), None);
    assert_eq!(get_error(u64::MAX), Some(PublishError::Unscheduled { height: u64::MAX }));
}

#[test]
fn delivers_each_of_hundreds_of_blocks_that_follow_each_other_at_once() {
    let mut network = Network::start_line(3);
    let blocks: Vec<Block> = (1..=300).map(|height| Block::new(PRODUCER, height, KIB)).collect();
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(5);
    }
    network.advance_time(DEADLINE_MS);
    blocks.iter().for_each(|block| network.assert_delivered(block));
}
