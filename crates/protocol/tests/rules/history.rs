//! The prefetch of a range, at open and at final heights, and an archive's backfill.

use std::sync::Arc;

use witness_commitment::Announcement;
use witness_protocol::wire::{Extensions, HoldingsRequest};

use crate::harness::*;

/// Commitments without bodies are removed 1,024 heights below finality.
const DISTANT_FINALITY: u64 = 5000;

/// Puts `block` on the disk of a stopped node.
pub fn store_block(network: &mut Network, node: usize, block: &Block) {
    network.commitments.insert(block.get_commitment_id(), block.get_commitment());
    let host = &mut network.hosts[node];
    host.stored.apply_record(Record::Store(StoreRecord::Commitment(*block.announcement)));
    let chunks = block.chunks.iter().map(|chunk| chunk.to_raw()).collect();
    host.stored_bodies.insert(block.get_commitment_id(), chunks);
}

/// Reads `blocks` in order as the API does, for up to `timeout_ms`. Returns how many it has read.
pub fn read_range(network: &mut Network, node: usize, blocks: &[Block], timeout_ms: u64) -> usize {
    blocks.iter().for_each(|block| network.submit_header(node, block));
    let ids = Vec::from_iter(blocks.iter().map(Block::get_block_id));
    let mut read_count = 0;
    for _ in 0..timeout_ms / 10 {
        while blocks.get(read_count).is_some_and(|block| network.is_delivered(node, block)) {
            network.call_node(node, |core, now| core.release_witness(now, ids[read_count]));
            read_count += 1;
        }
        if read_count == blocks.len() {
            break;
        }
        network.call_node(node, |core, now| core.prefetch_witnesses(now, &ids[read_count..]));
        network.advance_time(10);
    }
    read_count
}

pub fn generate_blocks(last_height: u64, witness_len: usize) -> Vec<Block> {
    (1..=last_height).map(|height| Block::new(PRODUCER, height, witness_len)).collect()
}

/// The requests exceed the holder's budgets, and witnesses this small pay for none of them.
#[test]
fn range_of_tiny_witnesses_stays_within_the_budgets_of_both_ends() {
    let (mut network, blocks) =
        (Network::configure_mesh(3, &[(0, 2), (1, 2)]), generate_blocks(9900, 1));
    blocks.iter().for_each(|block| store_block(&mut network, 0, block));
    (0..3).for_each(|node| network.start_node(node));
    network.advance_time(10_000);
    network.record_messages(2);
    assert!(read_range(&mut network, 2, &blocks, 4000) >= 4000);
    assert_eq!(read_range(&mut network, 2, &blocks, 40_000), blocks.len());
    let is_query = |it: &RawMessage| matches!(it, Message::Offer(offer) if offer.is_query);
    assert_eq!(network.hosts[2].count_sent(is_query), 0);
    for node in 0..3 {
        assert_eq!(network.get_node(node).get_counters().useless_bytes_received, 0, "node {node}");
    }
}

#[test]
fn range_arrives_from_a_holder_without_the_extension_despite_false_holdings() {
    let (mut network, blocks) =
        (Network::configure_mesh(3, &[(0, 2), (1, 2)]), generate_blocks(30, 100 * KIB));
    blocks.iter().for_each(|block| store_block(&mut network, 0, block));
    network.hosts[0].config.extensions =
        Extensions(Extensions::SUPPORTED.0 & !Extensions::HISTORY.0);
    network.set_filter(1, |_, message| {
        if let Message::HoldingsReply(reply) = message {
            reply.offsets.full_word_count = u32::MAX;
        }
        true
    });
    let mut network = network.start();
    assert_eq!(read_range(&mut network, 2, &blocks, 10_000), blocks.len());
    network.assert_no_evidence();
}

/// A peer that has evicted a witness and is fetching it again rejects a request without a `Withdraw`.
#[test]
fn range_arrives_from_a_peer_that_has_rejected_chunks_of_its_outdated_holdings() {
    let (mut network, blocks) = (Network::configure_line(3), generate_blocks(8, 1024 * KIB));
    blocks.iter().for_each(|block| store_block(&mut network, 0, block));
    network.set_filter(1, |_, message| {
        if let Message::HoldingsReply(reply) = message {
            reply.offsets.full_word_count = u32::MAX;
        }
        !matches!(message, Message::Withdraw(_))
    });
    let mut network = network.start();
    network.advance_time(30_000);
    assert!(!network.is_held(1, &blocks[0]));
    assert_eq!(read_range(&mut network, 2, &blocks[..1], 3000), 1);
    network.assert_no_evidence();
}

#[test]
fn flood_of_holdings_requests_gets_few_replies_and_is_useless() {
    let mut network = Network::start_line(2);
    network.record_messages(0);
    for page_index in (0..1000).chain([u64::MAX]) {
        network.inject_message(1, 0, &Message::HoldingsRequest(HoldingsRequest { page_index }));
    }
    network.advance_time(500);
    let reply_count = network.hosts[0].count_sent(|it| matches!(it, Message::HoldingsReply(_)));
    assert!((32..40).contains(&reply_count), "reply_count is {reply_count}");
    assert!(network.get_peer(0, 1).useless_bytes_received > 900 * 13);
    // The sender has not asked for these replies.
    assert!(network.get_peer(1, 0).useless_bytes_received > 0);
}

#[test]
fn final_range_delivers_neither_side_on_which_the_peers_disagree() {
    let (mut network, block) =
        (Network::configure_mesh(3, &[(0, 2), (1, 2)]), Block::new(PRODUCER, 1, KIB));
    let sides = [block.build_conflict(), block];
    for (node, side) in sides.iter().enumerate() {
        store_block(&mut network, node, side);
    }
    network
        .hosts
        .iter_mut()
        .for_each(|it| it.stored.store.finalized_height = Some(DISTANT_FINALITY));
    let mut network = network.start();
    assert!(
        sides.iter().all(|it| read_range(&mut network, 2, std::slice::from_ref(it), 3000) == 0)
    );
    let state = network.get_node(2).get_prefetch_state(sides[0].get_block_id());
    assert_eq!(state, WitnessState::Equivocated);
}

#[test]
fn final_range_delivers_only_the_side_that_the_node_had_accepted() {
    let (mut network, block) = (Network::configure_line(2), Block::new(PRODUCER, 1, KIB));
    network.hosts[1]
        .stored
        .apply_record(Record::Store(StoreRecord::Commitment(*block.announcement)));
    store_block(&mut network, 0, &block.build_conflict());
    network
        .hosts
        .iter_mut()
        .for_each(|it| it.stored.store.finalized_height = Some(DISTANT_FINALITY));
    let mut network = network.start();
    network.call_node(1, |core, now| core.set_finalized_height(now, DISTANT_FINALITY + 1));
    assert_eq!(network.get_state(1, &block), WitnessState::Pruned);
    assert_eq!(read_range(&mut network, 1, &[block.build_conflict()], 5000), 0);
    assert_eq!(network.get_accepted(1, &block), Some(block.get_commitment()));
}

#[test]
fn archive_fetches_the_witnesses_of_final_headers_and_counts_those_that_nobody_has() {
    let (mut network, blocks) = (Network::configure_managed(3), generate_blocks(40, 100 * KIB));
    blocks[..30].iter().for_each(|block| store_block(&mut network, 0, block));
    network
        .hosts
        .iter_mut()
        .for_each(|it| it.stored.store.finalized_height = Some(DISTANT_FINALITY));
    let mut network = network.start();
    let mut roster = Roster::clone(&Network::build_roster(2, 0..3));
    roster.nodes[2].is_archive = true;
    network.call_node(2, |core, now| core.update_roster(now, Arc::new(roster))).unwrap();
    blocks.iter().for_each(|block| network.submit_header(2, block));
    network.advance_time(15_000);
    let unknown_count = DISTANT_FINALITY as usize - blocks.len();
    let missing_witness_count = Some(unknown_count + 10);
    let expected = HistoryReport { oldest_height: Some(1), archive: true, missing_witness_count };
    assert_eq!(network.get_node(2).describe_history(), expected);

    // A later attempt finds what a peer has since imported.
    network.crash_node(1);
    blocks[30..].iter().for_each(|block| store_block(&mut network, 1, block));
    network.start_node(1);
    network.advance_time(25_000);
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, Some(unknown_count));
    assert_eq!(network.hosts[2].stored_bodies.len(), blocks.len());
}

#[test]
fn restart_verifies_few_signatures_of_final_blocks_with_headers() {
    let (mut network, blocks) = (Network::configure_line(2), generate_blocks(2000, 1));
    for node in 0..2 {
        blocks.iter().for_each(|block| store_block(&mut network, node, block));
    }
    let mut network = network.start();
    blocks.iter().for_each(|block| network.submit_header(1, block));
    for node in 0..2 {
        network.call_node(node, |core, now| core.set_finalized_height(now, 2000));
    }
    network.advance_time(10_000);
    network.crash_node(1);
    let previous_count = Announcement::get_verification_count();
    network.start_node(1);
    network.advance_time(1200);
    let verified_count = Announcement::get_verification_count() - previous_count;
    assert!(verified_count < 1000, "verified_count is {verified_count}");
    assert!(network.is_delivered(1, &blocks[0]));
}

/// Returns three running nodes, of which node 2 is an archive.
pub fn start_with_archive() -> Network {
    let mut network = Network::configure_managed(3);
    let mut roster = Roster::clone(&Network::build_roster(2, 0..3));
    roster.nodes[2].is_archive = true;
    let roster = Arc::new(roster);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    network.hosts[2].config.is_standalone = false;
    network.start()
}

pub fn finalize_height(network: &mut Network, node: usize, height: u64) {
    network.call_node(node, |core, now| core.set_finalized_height(now, height));
}

#[test]
fn archive_fetches_the_heights_that_became_final_while_it_was_disconnected() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(20, KIB));
    finalize_height(&mut network, 2, 0);
    (0..2).for_each(|node| network.crash_node(node));
    finalize_height(&mut network, 2, 25);
    assert_eq!(network.get_node(2).get_chain_view().finalized_height, Some(25));
    network.advance_time(70_000);
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, None);
    for node in 0..2 {
        blocks.iter().for_each(|block| store_block(&mut network, node, block));
        network.hosts[node].stored.store.finalized_height = Some(25);
        network.start_node(node);
    }
    network.advance_time(30_000);
    assert_eq!(network.hosts[2].stored_bodies.len(), blocks.len());
    // Nobody has a block at the other heights.
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, Some(5));
}

#[test]
fn archive_that_has_missed_a_rollback_fetches_the_new_branch() {
    let (mut network, abandoned) = (start_with_archive(), Block::new(PRODUCER, 1, KIB));
    network.publish_block(&abandoned);
    network.advance_time(1000);
    finalize_height(&mut network, 2, 1);
    network.advance_time(1000);
    let view = network.get_node(2).get_chain_view();
    let view = ChainView { epoch: 1, ..view.with_turns(view.turns.get_turns().to_vec()) };
    network.crash_node(2);
    let block = abandoned.build_sibling(1);
    network.publish_block(&block);
    network.advance_time(1000);
    (0..2).for_each(|node| finalize_height(&mut network, node, 1));
    network.start_node(2);
    network.advance_time(5000);
    network.call_node(2, |core, now| core.update_chain(now, &view)).unwrap();
    network.advance_time(15_000);
    assert!(network.hosts[2].stored_bodies.contains_key(&block.get_commitment_id()));
    assert_eq!(network.get_state(2, &block), WitnessState::AwaitingHeader);
    // An archive keeps a final header and its witness through a rollback.
    assert_eq!(network.get_state(2, &abandoned), WitnessState::Available);
    assert_eq!(network.get_node(2).get_chain_view().finalized_height, Some(1));
}

#[test]
fn wiped_archive_reports_no_missing_witness_only_once_it_has_all() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(20, KIB));
    (0..3).for_each(|node| network.crash_node(node));
    blocks.iter().for_each(|block| store_block(&mut network, 0, block));
    (0..3).for_each(|node| network.start_node(node));
    let is_complete =
        |network: &Network| network.get_node(2).describe_history().missing_witness_count == Some(0);
    for time_ms in (0..10_000).step_by(50) {
        let stored_count = network.hosts[2].stored_bodies.len();
        assert_eq!(is_complete(&network), stored_count == blocks.len(), "time_ms is {time_ms}");
        network.advance_time(50);
    }
    assert!(is_complete(&network));

    // A live witness is not missing while it is on its way.
    network.publish_block(&Block::new(PRODUCER, 21, 4096 * KIB));
    for _ in 0..1000 {
        network.advance_time(1);
        assert!(is_complete(&network));
    }
}

#[test]
fn archive_counts_neither_an_abandoned_block_nor_one_that_has_arrived_as_missing() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(2, KIB));
    network.submit_header(2, &blocks[0].build_sibling(1));
    network.publish_block(&blocks[0]);
    network.submit_header(2, &blocks[1]);
    network.advance_time(45_000);
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, Some(1));
    network.publish_block(&blocks[1]);
    network.advance_time(1000);
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, Some(0));
}

#[test]
fn archive_stores_a_lost_witness_again_from_its_memory_cache() {
    let (mut network, block) = (start_with_archive(), Block::new(PRODUCER, 1, 100 * KIB));
    network.assert_on_time(&block);
    let id = block.get_commitment_id();
    // The first attempt finds the disk still full.
    network.hosts[2].has_disk_cache = false;
    network.hosts[2].stored_bodies.remove(&id).unwrap();
    network.call_node(2, |core, now| core.handle_event(now, Event::BodyLost(id)));
    network.advance_time(12_000);
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, Some(1));
    network.hosts[2].has_disk_cache = true;
    network.advance_time(25_000);
    assert!(network.hosts[2].stored_bodies.contains_key(&id));
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, Some(0));
}

#[test]
fn stored_copies_of_later_blocks_leave_memory_for_the_first_block_of_a_range() {
    let (mut network, blocks) = (Network::configure_line(2), generate_blocks(12, 1024 * KIB));
    blocks.iter().for_each(|block| store_block(&mut network, 0, block));
    network.hosts[1].config.memory_cache_bytes = 8 << 20;
    let mut network = network.start();
    blocks.iter().for_each(|block| network.submit_header(1, block));
    // The commitment of the first block may arrive after all others.
    let later_ids = Vec::from_iter(blocks[1..].iter().map(Block::get_block_id));
    for _ in 0..200 {
        network.call_node(1, |core, now| core.prefetch_witnesses(now, &later_ids));
        network.advance_time(10);
    }
    assert_eq!(read_range(&mut network, 1, &blocks, 1000), blocks.len());
}

#[test]
fn header_without_a_commitment_below_the_oldest_block_is_one_missing_witness() {
    let (mut network, block) = (start_with_archive(), Block::new(PRODUCER, 50, KIB));
    network.publish_block(&block);
    network.advance_time(1500);
    (0..3).for_each(|node| finalize_height(&mut network, node, 50));
    network.submit_header(2, &Block::new(PRODUCER, 1, KIB));
    network.advance_time(10_000);
    assert_eq!(network.get_node(2).describe_history().missing_witness_count, Some(1));
}

fn get_archive_missing_count(network: &Network) -> Option<usize> {
    network.get_node(2).describe_history().missing_witness_count
}

/// Returns a network whose archive has stored `block`, and is down.
fn crash_archive_after(block: &Block) -> Network {
    let mut network = start_with_archive();
    network.publish_block(block);
    network.advance_time(5000);
    network.crash_node(2);
    network
}

#[test]
fn height_with_too_many_blocks_is_missing_until_its_final_header() {
    let abandoned = Block::new(PRODUCER, 1, KIB);
    let mut network = crash_archive_after(&abandoned);
    let blocks = Vec::from_iter((1..=20).map(|index| abandoned.build_sibling(index)));
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(500);
    }
    (0..2).for_each(|node| finalize_height(&mut network, node, 1));
    network.hosts[2].stored.store.finalized_height = Some(1);
    network.start_node(2);
    network.advance_time(30_000);
    assert_eq!(get_archive_missing_count(&network), Some(1));
    network.submit_header(2, &blocks[19]);
    network.advance_time(60_000);
    assert!(network.hosts[2].stored_bodies.contains_key(&blocks[19].get_commitment_id()));
    assert_eq!(get_archive_missing_count(&network), Some(0));
}

#[test]
fn stored_side_of_an_equivocation_is_missing_until_a_root_decides() {
    for is_stored_side_final in [true, false] {
        let stored = Block::new(PRODUCER, 1, KIB);
        let (mut network, other) = (crash_archive_after(&stored), stored.build_conflict());
        for node in 0..2 {
            network.crash_node(node);
            network.hosts[node].stored = StoredState::default();
            store_block(&mut network, node, &other);
        }
        network.hosts.iter_mut().for_each(|it| it.stored.store.finalized_height = Some(1));
        (0..3).for_each(|node| network.start_node(node));
        network.advance_time(30_000);
        network.submit_header(2, &stored);
        assert_eq!(get_archive_missing_count(&network), Some(1));
        let block = if is_stored_side_final { &stored } else { &other };
        let root = block.get_commitment().witness_root;
        let header = PostedHeader::new(block.get_header(), Some(root));
        network.call_node(2, |core, now| core.add_header(now, header));
        network.advance_time(60_000);
        // An accepted commitment is never replaced.
        let expected = match is_stored_side_final {
            true => (WitnessState::Available, Some(0)),
            false => (WitnessState::HeaderMismatch, Some(1)),
        };
        assert_eq!((network.get_state(2, block), get_archive_missing_count(&network)), expected);
    }
}

/// Returns four nodes that hold a sibling of the returned block. Node 2 is an archive.
fn start_before_reorg() -> (Network, Block) {
    let mut network = Network::configure_managed(4);
    let mut roster = Roster::clone(&Network::build_roster(2, 0..4));
    roster.nodes[2].is_archive = true;
    let roster = Arc::new(roster);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    network.hosts[2].config.is_standalone = false;
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, KIB));
    network.publish_block(&block.build_sibling(1));
    network.advance_time(5000);
    (network, block)
}

#[test]
fn archive_reports_no_zero_if_most_peers_have_missed_the_same_reorg() {
    // The peers get the finality before or after their catch-up or never, with or without the block's holder.
    for (is_holder_up, finality_delay_ms) in
        [(true, Some(0)), (false, Some(0)), (false, Some(10_000)), (false, None)]
    {
        let (mut network, block) = start_before_reorg();
        (1..4).for_each(|node| network.crash_node(node));
        network.publish_block(&block);
        network.advance_time(1500);
        finalize_height(&mut network, PRODUCER, 1);
        if !is_holder_up {
            network.crash_node(PRODUCER);
        }
        [1, 3].into_iter().for_each(|node| network.start_node(node));
        if let Some(delay_ms) = finality_delay_ms {
            network.advance_time(delay_ms);
            [1, 3].into_iter().for_each(|node| finalize_height(&mut network, node, 1));
        }
        network.advance_time(10_000);
        if is_holder_up {
            network.crash_node(PRODUCER);
        }
        network.restart_node(1);
        network.hosts[2].stored.store.finalized_height = Some(1);
        network.start_node(2);
        network.advance_time(30_000);
        let has_block = |network: &Network| {
            network.hosts[2].stored_bodies.contains_key(&block.get_commitment_id())
        };
        assert!(
            has_block(&network) || get_archive_missing_count(&network) != Some(0),
            "the archive reports 0 without the final block"
        );
        network.start_node(PRODUCER);
        network.advance_time(30_000);
        assert_eq!((has_block(&network), get_archive_missing_count(&network)), (true, Some(0)));
    }
}

#[test]
fn restarted_peers_vote_for_a_height_whose_posted_header_has_a_commitment() {
    let (mut network, block) = start_before_reorg();
    network.crash_node(PRODUCER);
    (1..4).for_each(|node| network.restart_node(node));
    network.advance_time(10_000);
    for node in 1..4 {
        let header = block.build_sibling(1).get_header();
        network.call_node(node, |core, now| core.add_header(now, header));
        finalize_height(&mut network, node, 1);
    }
    network.advance_time(10_000);
    assert_eq!(get_archive_missing_count(&network), Some(0));
}

#[test]
fn connected_peers_vote_for_a_height_unless_its_latest_header_has_no_commitment() {
    for (is_unsigned_latest, expected_count) in [(false, Some(0)), (true, None)] {
        let (mut network, block) = start_before_reorg();
        network.crash_node(PRODUCER);
        let mut headers = [block.get_header(), block.build_sibling(1).get_header()];
        headers.rotate_left(is_unsigned_latest.into());
        for node in [1, 3] {
            for header in headers {
                network.call_node(node, |core, now| core.add_header(now, header));
            }
            finalize_height(&mut network, node, 1);
        }
        finalize_height(&mut network, 2, 1);
        network.advance_time(10_000);
        assert_eq!(get_archive_missing_count(&network), expected_count);
    }
}

/// An expected failure: P1 forbids a node to replace the side of an equivocation that it has accepted.
#[test]
#[should_panic(expected = "the archive lacks the chain's side")]
fn archive_stores_the_final_side_of_an_equivocation_after_it_has_accepted_the_other() {
    let stored = Block::new(PRODUCER, 1, KIB);
    let (mut network, other) = (crash_archive_after(&stored), stored.build_conflict());
    for node in 0..2 {
        network.crash_node(node);
        network.hosts[node].stored = StoredState::default();
        store_block(&mut network, node, &other);
    }
    network.hosts.iter_mut().for_each(|it| it.stored.store.finalized_height = Some(1));
    (0..3).for_each(|node| network.start_node(node));
    let header = PostedHeader::new(other.get_header(), Some(other.get_commitment().witness_root));
    network.call_node(2, |core, now| core.add_header(now, header));
    network.advance_time(60_000);
    let has_file = network.hosts[2].stored_bodies.contains_key(&other.get_commitment_id());
    assert_eq!(get_archive_missing_count(&network), Some(usize::from(!has_file)));
    assert!(has_file, "the archive lacks the chain's side");
}
