//! An archive stores every final block whatever it has missed, and keeps serving it. Node 2 is the archive.

use std::sync::Arc;

use witness_commitment_store::limits::{BLOCKS_PER_HEIGHT_MAX, SCHEDULE_TURNS_MAX};

use crate::harness::*;
use crate::history::{
    finalize_height, generate_blocks, read_range, start_with_archive, store_block,
};

const ARCHIVE: usize = 2;

fn get_missing_count(network: &Network) -> Option<usize> {
    network.get_node(ARCHIVE).describe_history().missing_witness_count
}

fn is_archived(network: &Network, block: &Block) -> bool {
    network.hosts[ARCHIVE].stored_bodies.contains_key(&block.get_commitment_id())
}

/// Waits until the archive reports no missing witness, which must not precede the files of `blocks`.
fn assert_completes(network: &mut Network, blocks: &[Block]) {
    for _ in 0..6000 {
        if get_missing_count(network) == Some(0) {
            let absent = blocks.iter().filter(|block| !is_archived(network, block));
            return assert_eq!(Vec::from_iter(absent.map(Block::get_block_id)), []);
        }
        network.advance_time(10);
    }
    panic!("missing_witness_count is {:?}", get_missing_count(network));
}

fn publish_blocks(network: &mut Network, blocks: &[Block]) {
    blocks.iter().for_each(|block| network.publish_block(block));
    network.advance_time(1500);
}

fn update_chain(network: &mut Network, node: usize, view: &ChainView) {
    network.call_node(node, |core, now| core.update_chain(now, view)).unwrap();
}

/// Returns turns of one height each, which their versions keep from being joined.
fn build_turns(heights: std::ops::RangeInclusive<u64>) -> Vec<VersionedTurn> {
    let producer = get_producer_key(PRODUCER).get_public_key();
    let build_turn = |height| VersionedTurn {
        first_height: height,
        last_height: height,
        producer,
        version: height + 1,
    };
    heights.map(build_turn).collect()
}

#[test]
fn archive_fetches_the_block_of_a_reorg_that_it_has_missed() {
    // The headers and commitments of the abandoned blocks fill the limit on siblings too.
    for abandoned_count in [1, 6] {
        let (mut network, block) = (start_with_archive(), Block::new(PRODUCER, 1, KIB));
        for index in 1..=abandoned_count {
            publish_blocks(&mut network, &[block.build_sibling(index)]);
        }
        network.crash_node(ARCHIVE);
        publish_blocks(&mut network, std::slice::from_ref(&block));
        (0..2).for_each(|node| finalize_height(&mut network, node, 1));
        network.start_node(ARCHIVE);
        finalize_height(&mut network, ARCHIVE, 1);
        assert_completes(&mut network, &[block]);
    }
}

#[test]
fn archive_reports_no_zero_while_the_only_peer_that_knows_the_block_is_down() {
    let (mut network, block) = (start_with_archive(), Block::new(PRODUCER, 1, KIB));
    publish_blocks(&mut network, &[block.build_sibling(1)]);
    (1..3).for_each(|node| network.crash_node(node));
    publish_blocks(&mut network, std::slice::from_ref(&block));
    finalize_height(&mut network, PRODUCER, 1);
    for node in 1..3 {
        network.hosts[node].stored.store.finalized_height = Some(1);
    }
    network.crash_node(PRODUCER);
    (1..3).for_each(|node| network.start_node(node));
    network.advance_time(100_000);
    assert_eq!(get_missing_count(&network), None);
    network.start_node(PRODUCER);
    assert_completes(&mut network, &[block]);
}

#[test]
fn archive_fetches_the_block_of_a_failover_that_arrives_after_finality() {
    let mut network = start_with_archive();
    publish_blocks(&mut network, &generate_blocks(1, KIB));
    finalize_height(&mut network, ARCHIVE, 1);
    network.schedule_producer(0..2, 2, 1..=100, 1);
    network.advance_time(1000);
    let block = Block::new(1, 1, 2 * KIB);
    publish_blocks(&mut network, std::slice::from_ref(&block));
    network.schedule_producer([ARCHIVE], 2, 1..=100, 1);
    assert_completes(&mut network, &[block]);
}

#[test]
fn archive_fetches_the_branch_of_a_rollback_below_its_finality_across_a_crash() {
    let (mut network, abandoned) = (start_with_archive(), generate_blocks(3, KIB));
    publish_blocks(&mut network, &abandoned);
    (0..3).for_each(|node| finalize_height(&mut network, node, 3));
    assert_completes(&mut network, &abandoned);
    network.advance_time(5000);
    (0..2).for_each(|node| network.roll_back(node, 1));
    network.advance_time(2000);
    let blocks = [abandoned[1].build_sibling(1), abandoned[2].build_sibling(1)];
    blocks.iter().for_each(|block| network.publish_witness(block));
    network.advance_time(1000);
    network.hosts[ARCHIVE].is_cut_off = true;
    network.roll_back(ARCHIVE, 3);
    network.advance_time(100);
    network.crash_node(ARCHIVE);
    network.hosts[ARCHIVE].is_cut_off = false;
    network.start_node(ARCHIVE);
    assert_completes(&mut network, &blocks);
}

#[test]
fn new_archive_fetches_the_heights_below_its_stored_finality() {
    let (mut network, blocks) = (Network::configure_managed(3), generate_blocks(600, 1));
    blocks.iter().for_each(|block| store_block(&mut network, 0, block));
    network.hosts.iter_mut().for_each(|it| it.stored.store.finalized_height = Some(600));
    let mut network = network.start();
    let mut roster = Roster::clone(&Network::build_roster(2, 0..3));
    roster.nodes[ARCHIVE].is_archive = true;
    network.call_node(ARCHIVE, |core, now| core.update_roster(now, Arc::new(roster))).unwrap();
    assert_completes(&mut network, &blocks);
}

#[test]
fn archive_accepts_neither_side_on_which_its_peers_disagree_until_a_root_decides() {
    let (mut network, block) = (start_with_archive(), Block::new(PRODUCER, 1, KIB));
    (0..3).for_each(|node| network.crash_node(node));
    store_block(&mut network, 0, &block.build_conflict());
    store_block(&mut network, 1, &block);
    network.hosts.iter_mut().for_each(|it| it.stored.store.finalized_height = Some(5000));
    let mut network = network.start();
    network.advance_time(20_000);
    assert_eq!(network.get_accepted(ARCHIVE, &block), None);
    assert_eq!(get_missing_count(&network), Some(5000));
    post_root(&mut network, ARCHIVE, &block);
    network.advance_time(30_000);
    assert!(is_archived(&network, &block));
}

fn post_root(network: &mut Network, node: usize, block: &Block) {
    let header = PostedHeader::new(block.get_header(), Some(block.get_commitment().witness_root));
    network.call_node(node, |core, now| core.add_header(now, header));
}

#[test]
fn root_at_a_final_height_rejects_the_other_side_and_selects_its_own() {
    let (mut network, block) =
        (Network::configure_mesh(3, &[(0, 2), (1, 2)]), Block::new(PRODUCER, 1, KIB));
    store_block(&mut network, 0, &block.build_conflict());
    network.hosts.iter_mut().for_each(|it| it.stored.store.finalized_height = Some(5000));
    let mut network = network.start();
    post_root(&mut network, 2, &block);
    let blocks = std::slice::from_ref(&block);
    assert_eq!(read_range(&mut network, 2, blocks, 5000), 0);
    assert_eq!(network.get_accepted(2, &block), None);
    network.crash_node(1);
    store_block(&mut network, 1, &block);
    network.start_node(1);
    assert_eq!(read_range(&mut network, 2, blocks, 10_000), 1);
}

#[test]
fn final_witness_that_a_range_has_stored_stays_readable_after_a_restart() {
    let (mut network, blocks) = (Network::configure_line(2), generate_blocks(3, KIB));
    blocks.iter().for_each(|block| store_block(&mut network, 0, block));
    network.hosts.iter_mut().for_each(|it| it.stored.store.finalized_height = Some(5000));
    let mut network = network.start();
    assert_eq!(read_range(&mut network, 1, &blocks, 5000), blocks.len());
    network.advance_time(5000);
    network.restart_node(1);
    assert!(blocks.iter().all(|block| network.get_state(1, block) == WitnessState::Available));
}

#[test]
fn final_block_that_an_archive_has_yet_to_learn_of_is_not_pruned() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(1, KIB));
    network.crash_node(ARCHIVE);
    publish_blocks(&mut network, &blocks);
    network.hosts[ARCHIVE].stored.store.finalized_height = Some(1);
    network.start_node(ARCHIVE);
    assert_eq!(network.get_state(ARCHIVE, &blocks[0]), WitnessState::AwaitingCommitment);
    assert_completes(&mut network, &blocks);
}

#[test]
fn archive_serves_its_oldest_block_after_any_number_of_turns_a_rollback_and_a_restart() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(2, KIB));
    publish_blocks(&mut network, &blocks);
    let last_height = 3 * SCHEDULE_TURNS_MAX as u64;
    let view = ChainView {
        turns: build_turns(1..=last_height),
        ..ChainView::from_finality(0, last_height)
    };
    update_chain(&mut network, ARCHIVE, &view);
    assert!(network.get_node(ARCHIVE).get_schedule().get_turns().len() <= SCHEDULE_TURNS_MAX);
    let turns = build_turns(last_height - 10..=last_height + 10);
    let view = ChainView { turns, ..ChainView::from_finality(1, last_height - 5) };
    update_chain(&mut network, ARCHIVE, &view);
    network.advance_time(100);
    network.crash_node(ARCHIVE);
    network.schedule_updates.clear();
    network.start_node(ARCHIVE);
    network.advance_time(3000);
    assert!(
        blocks.iter().all(|block| network.get_state(ARCHIVE, block) == WitnessState::Available)
    );
    assert!(
        (1..=last_height).all(|height| network.get_node(ARCHIVE).get_producer(height).is_some())
    );
}

#[test]
fn archive_restores_commitments_of_any_age_from_another_archive() {
    let (mut network, blocks) = (Network::configure_managed(3), generate_blocks(3, KIB));
    let mut roster = Roster::clone(&Network::build_roster(2, 0..3));
    roster.nodes[1..].iter_mut().for_each(|node| node.is_archive = true);
    let roster = Arc::new(roster);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    (1..3).for_each(|node| blocks.iter().for_each(|block| store_block(&mut network, node, block)));
    network.hosts[ARCHIVE].stored = StoredState::default();
    let (mut turns, height) = (build_turns(1..=3), 1_000_000);
    turns.extend(build_turns(height..=height + 1));
    let view = ChainView { turns, ..ChainView::from_finality(0, height) };
    network.schedule_updates.clear();
    for node in 0..3 {
        network.start_node(node);
        update_chain(&mut network, node, &view);
    }
    network.advance_time(20_000);
    for block in &blocks {
        assert_eq!(network.get_accepted(ARCHIVE, block), Some(block.get_commitment()));
    }
    assert_eq!(get_missing_count(&network), Some(height as usize - blocks.len()));
}

#[test]
fn archive_imports_a_block_whose_tombstones_have_expired() {
    let (mut network, block) = (start_with_archive(), Block::new(PRODUCER, 1, KIB));
    network.crash_node(ARCHIVE);
    let stored = &mut network.hosts[ARCHIVE].stored.store;
    stored.expired_heights.insert(block.get_commitment().producer, 100);
    stored.finalized_height = Some(5000);
    network.start_node(ARCHIVE);
    let results = (0..250).map(|_| {
        network.advance_time(20);
        let (id, announcement) = (block.get_block_id(), Some(block.announcement));
        network.call_node(ARCHIVE, |core, now| core.prepare_import(now, id, announcement))
    });
    assert_eq!(results.reduce(|_, last| last), Some(Ok(block.announcement)));
}

#[test]
fn archive_searches_for_each_witness_that_no_peer_lists() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(40, KIB));
    network.crash_node(ARCHIVE);
    publish_blocks(&mut network, &blocks);
    for node in 0..2 {
        finalize_height(&mut network, node, 40);
        network.set_filter(node, |_, message| {
            if let Message::HoldingsReply(reply) = message {
                reply.offsets = Default::default();
            }
            true
        });
    }
    network.start_node(ARCHIVE);
    finalize_height(&mut network, ARCHIVE, 40);
    assert_completes(&mut network, &blocks);
}

#[test]
fn archive_that_was_full_for_long_fetches_as_soon_as_its_disk_takes_a_witness() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(2, KIB));
    network.hosts[ARCHIVE].has_disk_cache = false;
    publish_blocks(&mut network, &blocks[..1]);
    network.advance_time(500_000);
    network.hosts[ARCHIVE].has_disk_cache = true;
    publish_blocks(&mut network, &blocks[1..]);
    assert_completes(&mut network, &blocks);
}

#[test]
fn signed_block_without_a_body_is_missing_until_a_final_header_names_another() {
    let (mut network, block) = (start_with_archive(), Block::new(PRODUCER, 1, KIB));
    network.inject_message(PRODUCER, ARCHIVE, &block.build_sibling(1).build_announce());
    network.advance_time(100);
    publish_blocks(&mut network, std::slice::from_ref(&block));
    finalize_height(&mut network, ARCHIVE, 1);
    network.advance_time(30_000);
    assert_eq!(get_missing_count(&network), Some(1));
    network.submit_header(ARCHIVE, &block);
    assert_eq!(get_missing_count(&network), Some(0));
}

#[test]
fn former_producer_adds_few_blocks_to_a_surveyed_height() {
    let (mut network, blocks) = (start_with_archive(), generate_blocks(1, KIB));
    publish_blocks(&mut network, &blocks);
    (0..3).for_each(|node| finalize_height(&mut network, node, 1));
    assert_completes(&mut network, &blocks);
    network.crash_node(PRODUCER);
    (1..=40).for_each(|index| store_block(&mut network, PRODUCER, &blocks[0].build_sibling(index)));
    network.start_node(PRODUCER);
    network.advance_time(60_000);
    assert_eq!(network.hosts[ARCHIVE].stored_bodies.len(), 1 + BLOCKS_PER_HEIGHT_MAX);
}
