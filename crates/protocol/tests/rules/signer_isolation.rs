//! No signer keeps memory, a slot of the transfer table or the uplink from the next one.

use crate::harness::*;

const SLOW_SIGNER: usize = 4;

/// Starts a roster of five in which `SLOW_SIGNER` is faulty, and has the heights up to `last_height`.
fn start_with_slow_signer(memory_cache_len: usize, last_height: u64) -> Network {
    let mut network = Network::configure_managed(5);
    network.hosts.iter_mut().for_each(|it| it.config.memory_cache_bytes = memory_cache_len as u64);
    network.hosts[SLOW_SIGNER].is_faulty = true;
    let mut network = network.start();
    network.schedule_producer(0..5, 2, 1..=last_height, SLOW_SIGNER);
    network
}

/// Announces `blocks` with headers, and pushes one chunk of each to each other node every 300 ms.
/// `next` is published after `delay_count` of those periods, and must be on time.
fn assert_on_time_after_slow_blocks(
    mut network: Network,
    blocks: &[Block],
    next: &Block,
    delay_count: usize,
) {
    for block in blocks {
        network.broadcast_header(block);
        (0..4).for_each(|node| network.inject_message(SLOW_SIGNER, node, &block.build_announce()));
        network.advance_time(2);
    }
    for index in 0..delay_count + 5 {
        for (block, node) in blocks.iter().flat_map(|it| (0..4).map(move |node| (it, node))) {
            network.inject_message(SLOW_SIGNER, node, &block.build_chunk_message(index));
        }
        if index == delay_count {
            network.publish_block(next);
        }
        network.advance_time(DEADLINE_MS / 5);
    }
    assert_eq!(network.list_offenses(1), []);
    network.assert_delivered(next);
}

#[test]
fn slow_downloads_of_one_signer_leave_memory_for_the_next() {
    // The second cache is smaller than one of the slow bodies.
    for (memory_cache_len, delay_count) in [(8 * MIB, 7), (8 * MIB, 1), (3 * MIB, 7)] {
        let network = start_with_slow_signer(memory_cache_len, 2);
        let blocks = [1, 2].map(|height| Block::new(SLOW_SIGNER, height, 4 * MIB));
        let next = Block::new(PRODUCER, 3, MIB);
        assert_on_time_after_slow_blocks(network, &blocks, &next, delay_count);
    }
}

#[test]
fn slow_downloads_of_one_signer_leave_a_table_slot_for_the_next() {
    let network = start_with_slow_signer(256 * MIB, 64);
    let blocks: Vec<_> = (1..=64).map(|height| Block::new(SLOW_SIGNER, height, MIB)).collect();
    assert_on_time_after_slow_blocks(network, &blocks, &Block::new(PRODUCER, 65, MIB), 2);
}

#[test]
fn backlog_of_a_slow_producer_arrives_and_does_not_delay_the_next_producer() {
    let links: Vec<_> = (0..5).flat_map(|node| (0..node).map(move |peer| (peer, node))).collect();
    let mut network = Network::configure_mesh(5, &links);
    network.hosts[..4].iter_mut().for_each(|it| it.config.memory_cache_bytes = 16 * MIB as u64);
    network.hosts[SLOW_SIGNER].config.uplink_mbit = Some(20);
    network.hosts[SLOW_SIGNER].is_faulty = true;
    let mut network = network.start();
    network.schedule_producer(0..5, 2, 1..=4, SLOW_SIGNER);
    let blocks = [1, 2, 3, 4].map(|height| Block::new(SLOW_SIGNER, height, 8 * MIB));
    blocks.iter().for_each(|block| network.publish_block(block));
    network.advance_time(500);
    // One early chunk reserves the second body.
    let chunk = blocks[1].build_chunk_message(0);
    (0..4).for_each(|node| network.inject_message(SLOW_SIGNER, node, &chunk));
    network.advance_time(100);

    network.assert_on_time(&Block::new(PRODUCER, 5, 8 * MIB));

    network.advance_time(40_000);
    for (block, node) in blocks.iter().flat_map(|it| (0..4).map(move |node| (it, node))) {
        assert!(network.is_held(node, block), "node {node}, {:?}", block.get_block_id());
    }
}

/// Nodes 4 and 5 are private producers behind node 1.
#[test]
fn slow_private_producer_does_not_hold_back_the_next_one_at_a_shared_sentry() {
    let mut network = Network::configure_managed(6);
    let roster = Network::build_roster(1, 0..4);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    for node in [SLOW_SIGNER, 5] {
        network.hosts[node].config.roster = None;
        network.hosts[node].add_peer(1);
        network.hosts[1].config.private_peers.push(get_identity(node));
    }
    network.hosts[SLOW_SIGNER].is_faulty = true;
    let mut network = network.start();
    network.schedule_producer(0..6, 2, 1..=2, SLOW_SIGNER);
    network.schedule_producer(0..6, 3, 3..=3, 5);
    let blocks = [1, 2].map(|height| Block::new(SLOW_SIGNER, height, 48 * MIB));
    for block in &blocks {
        network.broadcast_header(block);
        network.inject_message(SLOW_SIGNER, 1, &block.build_announce());
    }
    let next = Block::new(5, 3, 4 * MIB);
    for index in 0..7 {
        for block in &blocks {
            let mut message = block.build_chunk_message(index);
            if let Message::Chunk { progress, delivery, .. } = &mut message {
                (progress.is_origin, *delivery) = (true, Delivery::Scatter);
            }
            network.inject_message(SLOW_SIGNER, 1, &message);
        }
        if index == 2 {
            network.publish_block(&next);
        }
        network.advance_time(DEADLINE_MS / 5);
    }
    network.assert_delivered(&next);
}

/// The share of a signer is computed from the uplink, which says nothing about the downlink.
#[test]
fn slow_uplink_does_not_stop_downloads_far_above_the_latest_header() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.uplink_mbit = Some(5);
    let mut network = network.start();
    network.assert_on_time(&Block::new(PRODUCER, 1, KIB));
    let blocks: Vec<_> = (30..36).map(|height| Block::new(PRODUCER, height, 4 * MIB)).collect();
    for block in &blocks {
        network.publish_witness(block);
        network.advance_time(2000);
    }
    network.advance_time(30_000);
    assert!(blocks.iter().all(|block| network.is_held(1, block)));
}
