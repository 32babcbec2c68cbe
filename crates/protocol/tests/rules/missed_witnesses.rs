//! A node fetches what it has missed, without a header and at the rate of its link.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use crate::harness::*;

#[test]
fn witness_that_precedes_its_schedule_is_fetched_without_a_header() {
    for lag_ms in [300, 9000] {
        for network in [Network::configure_managed(4), Network::configure_line(4)] {
            let mut network = network.start();
            let block = Block::new(1, 10, 4 * MIB);
            network.schedule_producer([1], 2, 10..=20, 1);
            network.publish_witness(&block);
            network.advance_time(lag_ms);

            network.schedule_producer([0, 2, 3], 2, 10..=20, 1);
            network.advance_time(DEADLINE_MS);

            assert!((0..4).all(|node| network.is_held(node, &block)), "lag_ms {lag_ms}");
        }
    }
}

#[test]
fn witness_that_no_neighbor_had_while_it_was_live_is_fetched_without_a_header() {
    let mut network = Network::start_line(4);
    network.set_filter(PRODUCER, |_, message| {
        !matches!(message, Message::Chunk { .. } | Message::Offer(_) | Message::Forecast(_))
    });
    let blocks: Vec<_> = (1..=8).map(|height| Block::new(PRODUCER, height, 100 * KIB)).collect();
    blocks.iter().for_each(|block| network.publish_witness(block));
    network.advance_time(100);
    network.crash_node(PRODUCER);
    network.advance_time(60_000);

    network.set_filter(PRODUCER, |_, _| true);
    network.restart_node(PRODUCER);
    network.advance_time(DEADLINE_MS);

    assert!(blocks.iter().all(|block| network.is_held(3, block)));
}

#[test]
fn returning_node_without_headers_fetches_only_the_latest_four_witnesses() {
    let mut network = Network::start_line(3);
    network.crash_node(2);
    let blocks = [1, 2, 3, 4, 5, 6].map(|height| Block::new(PRODUCER, height, MIB));
    blocks.iter().for_each(|block| network.assert_on_time(block));
    network.advance_time(10_000);

    network.restart_node(2);
    network.advance_time(DEADLINE_MS);

    let expected = [false, false, true, true, true, true];
    assert_eq!(blocks.map(|block| network.is_held(2, &block)), expected);
}

/// Node 1 returns after 30 missed blocks, each of which takes 0.45 s to download.
fn restart_after_missed_blocks() -> (Network, Vec<Block>) {
    let mut network = Network::configure_line(2);
    network.hosts[PRODUCER].config.uplink_mbit = Some(20);
    let mut network = network.start();
    network.crash_node(1);
    let blocks: Vec<_> = (1..=30).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    blocks.iter().for_each(|block| network.publish_block(block));
    network.advance_time(20_000);
    network.start_node(1);
    // The headers arrive before the node has started any download by itself.
    let is_known = (0..5000).any(|_| {
        network.advance_time(1);
        network.get_node(1).find_announcement(&blocks[0].get_commitment_id()).is_some()
    });
    assert!(is_known);
    (network, blocks)
}

fn submit_missed_headers() -> (Network, Vec<Block>) {
    let (mut network, blocks) = restart_after_missed_blocks();
    blocks.iter().for_each(|block| network.submit_header(1, block));
    (network, blocks)
}

#[test]
fn list_of_missed_headers_fetches_the_latest_four_witnesses_over_a_slow_link() {
    let (mut network, blocks) = submit_missed_headers();
    let (older, latest) = blocks.split_at(26);
    for _ in 0..60 {
        network.advance_time(50);
        let has_older = older.iter().any(|block| network.is_held(1, block));
        let has_latest = latest.iter().all(|block| network.is_held(1, block));
        assert!(has_latest || !has_older, "an older witness preceded the latest four");
    }
    latest.iter().for_each(|block| network.assert_delivered(block));
}

#[test]
fn list_of_missed_headers_fetches_older_witnesses_only_for_a_read() {
    let (mut network, blocks) = submit_missed_headers();
    network.advance_time(15_000);
    let has_older = blocks[..26].iter().any(|block| network.is_held(1, block));
    assert!(!has_older, "an older witness was fetched without a read");
}

#[test]
fn descending_list_of_missed_headers_fetches_older_witnesses_only_for_a_read() {
    let (mut network, blocks) = restart_after_missed_blocks();
    blocks.iter().rev().for_each(|block| network.submit_header(1, block));
    network.advance_time(15_000);
    let has_older = blocks[..26].iter().any(|block| network.is_held(1, block));
    assert!(!has_older, "an older witness was fetched without a read");
    blocks[26..].iter().for_each(|block| network.assert_delivered(block));
    network.demand_witness(1, &blocks[10]);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&blocks[10]);
}

#[test]
fn header_of_a_deep_reorg_fetches_its_missed_witness_without_a_read() {
    let (mut network, blocks) = restart_after_missed_blocks();
    blocks[10..].iter().for_each(|block| network.submit_header(1, &block.build_sibling(1)));
    network.submit_header(1, &blocks[10]);
    network.advance_time(5000);
    network.assert_delivered(&blocks[10]);
}

#[test]
fn backlog_of_small_witnesses_drains_within_3_s() {
    for witness_len in [4 * KIB, 100 * KIB] {
        let mut network = Network::start_line(5);
        let blocks: Vec<_> = (1..=220).map(|it| Block::new(PRODUCER, it, witness_len)).collect();
        network.pause_node(2, 11_000);
        for block in &blocks {
            network.publish_block(block);
            network.advance_time(50);
        }
        for (block, node) in blocks.iter().flat_map(|it| (2..5).map(move |node| (it, node))) {
            network.submit_header(node, block);
            network.demand_witness(node, block);
        }
        network.advance_time(3000);
        blocks.iter().for_each(|block| network.assert_delivered(block));
    }
}

/// Node 3 parks a request for each new witness at node 2, which gets the chunk 300 ms later.
#[test]
fn parked_requests_for_live_witnesses_do_not_stop_the_reads_of_old_ones() {
    let mut network = Network::start_line(4);
    network.crash_node(3);
    let old: Vec<_> = (1..=20).map(|height| Block::new(PRODUCER, height, KIB)).collect();
    old.iter().for_each(|block| network.publish_block(block));
    network.advance_time(10_000);
    network.restart_node(3);
    let delayed_messages = Rc::new(RefCell::new(VecDeque::new()));
    let queue = delayed_messages.clone();
    network.set_filter(1, move |_, message| {
        let is_delayed = matches!(message, Message::Chunk { .. });
        queue.borrow_mut().extend(is_delayed.then(|| message.clone()));
        !is_delayed
    });
    for height in 21..=60 {
        network.publish_block(&Block::new(PRODUCER, height, KIB));
        network.advance_time(50);
        let message = (height > 26).then(|| delayed_messages.borrow_mut().pop_front()).flatten();
        message.iter().for_each(|message| network.inject_message(1, 2, message));
        for block in old.iter().filter(|_| height == 50) {
            network.submit_header(3, block);
            network.demand_witness(3, block);
        }
    }
    old.iter().for_each(|block| network.assert_delivered(block));
}

#[test]
fn private_validator_with_many_searches_reads_in_order_through_a_sentry_without_a_disk_cache() {
    let mut network = Network::configure_mesh(3, &[(0, 1)]);
    network.hosts[2].add_peer(1);
    let sentry = &mut network.hosts[1];
    sentry.config.private_peers.push(get_identity(2));
    (sentry.config.memory_cache_bytes, sentry.has_disk_cache) = (16 * MIB as u64, false);
    let mut network = network.start();
    network.crash_node(2);
    let blocks: Vec<_> = (1..=40).map(|height| Block::new(PRODUCER, height, 2 * MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    network.restart_node(2);

    blocks.iter().for_each(|block| network.submit_header(2, block));
    for block in &blocks {
        network.demand_witness(2, block);
        let is_delivered = (0..60).any(|_| {
            network.advance_time(50);
            network.is_delivered(2, block)
        });
        assert!(is_delivered, "{:?} is not delivered after 3 s", block.get_block_id());
    }
}

/// The validator has the commitment, and its sentry has to look it up.
#[test]
fn read_through_a_sentry_that_has_removed_the_commitment_takes_under_500_ms() {
    let mut network = Network::configure_mesh(3, &[(0, 1)]);
    network.hosts[2].add_peer(1);
    network.hosts[1].config.private_peers.push(get_identity(2));
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
    network.assert_on_time(&block);
    network.advance_time(10_000);
    for node in [1, 2] {
        network.crash_node(node);
        network.hosts[node].stored_bodies.clear();
    }
    network.hosts[1].wipe_disk();
    network.hosts[1].stored.store.finalized_height = Some(10);
    [1, 2].into_iter().for_each(|node| network.restart_node(node));

    network.submit_header(2, &block);
    network.demand_witness(2, &block);
    network.advance_time(500);

    assert!(network.is_delivered(2, &block));
}

/// The previous release sends no offer when the download of an old witness ends.
#[test]
fn sentry_delays_no_old_read_of_a_validator_that_reports_no_completion() {
    let mut network = Network::configure_mesh(3, &[(0, 1)]);
    network.hosts[2].add_peer(1);
    network.hosts[1].config.private_peers.push(get_identity(2));
    let mut network = network.start();
    network.crash_node(2);
    let blocks: Vec<_> = (1..=10).map(|height| Block::new(PRODUCER, height, 8 * MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    network.advance_time(10_000);
    network.crash_node(1);
    network.hosts[1].stored_bodies.clear();
    [1, 2].into_iter().for_each(|node| network.restart_node(node));
    network.advance_time(10_000);
    network.set_filter(2, |_, message| !matches!(message, Message::Offer(it) if !it.is_query));

    for block in &blocks[..6] {
        network.submit_header(2, block);
        network.demand_witness(2, block);
        network.advance_time(400);
        assert!(network.is_delivered(2, block), "{:?}", block.get_block_id());
    }
}

#[test]
fn chunks_that_preceded_their_commitment_are_sent_again() {
    let (mut network, block) = (Network::start_line(3), Block::new(PRODUCER, 1, 4 * MIB));
    network.call_node(1, |core, now| core.set_finalized_height(now, 10));
    network.publish_witness(&block);
    network.advance_time(200);
    // Node 1 recalls the commitment for node 2, and an offer of the producer opens its transfer.
    network.set_filter(2, |_, message| !matches!(message, Message::Offer(_)));
    network.record_messages(PRODUCER);
    network.submit_header(2, &block);
    network.demand_witness(2, &block);
    network.advance_time(700);
    let chunks = wire::ChunkSummary::build_full(block.get_commitment().get_chunk_count());
    network.inject_message(
        PRODUCER,
        1,
        &Message::Offer(build_offer(block.get_commitment_id(), chunks)),
    );
    network.advance_time(300);

    let mut messages = network.hosts[PRODUCER].sent_messages.iter().flatten();
    assert!(!messages.any(|it| matches!(it, Message::Reject(_))), "a request was rejected");
    assert!(network.get_node(1).get_counters().bodies_completed > 0, "the body is incomplete");
}
