//! Bodies that were evicted are fetched again.

use std::cell::RefCell;
use std::rc::Rc;

use crate::harness::*;

/// Delivers eight blocks in a network where only the producer can cache more than four.
fn overfill_caches(mut network: Network) -> (Network, Vec<Block>) {
    for host in &mut network.hosts[1..] {
        (host.config.memory_cache_bytes, host.has_disk_cache) = (4 * MIB as u64, false);
    }
    let mut network = network.start();
    let blocks: Vec<Block> = (1..=8).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    (network, blocks)
}

/// Demands `block` at `node` once a second, as a waiting client does.
fn demand_for_seconds(network: &mut Network, node: usize, block: &Block, second_count: usize) {
    for _ in 0..second_count {
        network.demand_witness(node, block);
        network.advance_time(1000);
    }
}

fn list_completed_counts(network: &Network) -> Vec<u64> {
    let nodes = 0..network.hosts.len();
    nodes.map(|node| network.get_node(node).get_counters().bodies_completed).collect()
}

#[test]
fn no_node_fetches_an_evicted_body_twice_for_one_reader() {
    // Nodes 1, 2 and 3 each join the holder to node 4. Node 6 is behind the reader.
    let links = [(0, 1), (0, 2), (0, 3), (1, 4), (2, 4), (3, 4), (4, 5), (5, 6)];
    let (mut network, blocks) = overfill_caches(Network::configure_mesh(7, &links));
    demand_for_seconds(&mut network, 5, &blocks[0], 20);
    assert!(network.is_delivered(5, &blocks[0]));
    let counts = list_completed_counts(&network);
    assert!(counts[1..].iter().all(|count| *count <= 8 + 1), "{counts:?}");
}

#[test]
fn evicted_body_crosses_a_long_line() {
    let (mut network, blocks) = overfill_caches(Network::configure_line(20));
    demand_for_seconds(&mut network, 19, &blocks[0], 12);
    assert!(network.is_delivered(19, &blocks[0]));
}

#[test]
fn relay_that_withholds_all_but_the_first_chunk_is_replaced() {
    for withholder in [1, 2] {
        let links = [(0, 1), (0, 2), (1, 3), (2, 3)];
        let (mut network, blocks) = overfill_caches(Network::configure_mesh(4, &links));
        network.hosts[withholder].is_faulty = true;
        network.set_filter(
            withholder,
            |_, message| !matches!(message, Message::Chunk { chunk, .. } if chunk.index > 0),
        );
        demand_for_seconds(&mut network, 3, &blocks[0], 5);
        assert!(network.is_delivered(3, &blocks[0]), "withholder is {withholder}");
    }
}

#[test]
fn search_for_a_body_that_no_node_holds_ends() {
    let links = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 1), (4, 5)];
    let (mut network, blocks) = overfill_caches(Network::configure_mesh(6, &links));
    network.crash_node(PRODUCER);
    demand_for_seconds(&mut network, 5, &blocks[0], 5);
    network.crash_node(5);
    network.advance_time(20_000);
    network.record_messages(2);
    network.advance_time(60_000);
    let is_search = |sent: &RawMessage| matches!(sent, Message::Offer(_) | Message::Withdraw(_));
    assert_eq!(network.hosts[2].count_sent(is_search), 0);
}

#[test]
fn restarted_node_fetches_no_old_body_for_a_repeated_header() {
    let (mut network, mut blocks) = overfill_caches(Network::configure_line(2));
    blocks.extend((9..=12).map(|height| Block::new(PRODUCER, height, MIB)));
    blocks[8..].iter().for_each(|block| network.assert_on_time(block));
    network.advance_time(5000);
    network.restart_node(1);
    blocks[..4].iter().for_each(|block| network.submit_header(1, block));
    network.advance_time(5000);
    assert_eq!(list_completed_counts(&network)[1], 0);
    demand_for_seconds(&mut network, 1, &blocks[0], 1);
    assert!(network.is_delivered(1, &blocks[0]));
}

#[test]
fn evicted_body_is_fetched_again_on_demand() {
    let (mut network, blocks) = overfill_caches(Network::configure_line(3));
    assert!(!network.is_delivered(2, &blocks[0]));
    // Only the producer has the body, two hops away.
    network.demand_witness(2, &blocks[0]);
    network.advance_time(5000);
    assert!(network.is_delivered(2, &blocks[0]));
}

#[test]
fn bodies_that_await_headers_do_not_starve_catch_up() {
    let mut network = Network::configure_line(2);
    (network.hosts[1].config.memory_cache_bytes, network.hosts[1].has_disk_cache) =
        (2 * MIB as u64, false);
    let mut network = network.start();
    let blocks: Vec<Block> = (1..=6).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    network.assert_on_time(&blocks[0]);
    for block in &blocks[1..] {
        network.publish_witness(block);
        network.submit_header(0, block);
        network.advance_time(1000);
    }
    network.submit_header(1, &blocks[1]);
    network.demand_witness(1, &blocks[1]);
    network.advance_time(DEADLINE_MS);
    assert!(network.is_delivered(1, &blocks[1]));
}

#[test]
fn body_that_only_a_peer_needs_is_not_stored() {
    let (mut network, blocks) = overfill_caches(Network::configure_line(3));
    network.hosts.iter_mut().for_each(|host| host.has_disk_cache = true);
    network.demand_witness(2, &blocks[0]);
    network.advance_time(5000);
    let id = blocks[0].get_commitment_id();
    assert!(network.hosts[2].stored_bodies.contains_key(&id));
    assert!(!network.hosts[1].stored_bodies.contains_key(&id));
}

#[test]
fn missed_body_is_stored_although_the_query_of_a_peer_started_its_download() {
    let (mut network, block) = (Network::start_line(3), Block::new(PRODUCER, 1, MIB));
    network.set_filter(PRODUCER, |_, _| false);
    network.publish_witness(&block);
    network.advance_time(2000);
    network.set_filter(PRODUCER, |_, _| true);
    // As after a pause, node 1 reads an old announcement and the query of a stalled peer together.
    let announcement = *block.announcement;
    let announce = wire::Announce { announcement, sent_at_us: 0, age_us: 2_000_000 };
    let offer = build_offer(block.get_commitment_id(), ChunkSummary::default());
    network.inject_message(2, 1, &Message::Announce(Box::new(announce)));
    network.inject_message(2, 1, &Message::Offer(Offer { is_stalled: true, ..offer }));
    network.advance_time(10_000);
    assert!(network.is_held(1, &block));
    assert!(network.hosts[1].stored_bodies.contains_key(&block.get_commitment_id()));
}

#[test]
fn body_that_was_fetched_for_a_peer_is_stored_once_the_validator_reads_it() {
    let (mut network, blocks) = overfill_caches(Network::configure_line(3));
    network.hosts.iter_mut().for_each(|host| host.has_disk_cache = true);
    network.demand_witness(2, &blocks[0]);
    network.advance_time(5000);
    let id = blocks[0].get_commitment_id();
    assert!(network.is_held(1, &blocks[0]) && !network.hosts[1].stored_bodies.contains_key(&id));
    network.demand_witness(1, &blocks[0]);
    network.advance_time(100);
    assert!(network.hosts[1].stored_bodies.contains_key(&id));
}

#[test]
fn smaller_witness_does_not_evict_the_previous_one_while_that_is_live() {
    let mut network = Network::configure_line(3);
    let host = &mut network.hosts[1];
    (host.config.memory_cache_bytes, host.has_disk_cache) = (MIB as u64, false);
    let mut network = network.start();
    let blocks = [Block::new(PRODUCER, 1, 6 * MIB), Block::new(PRODUCER, 2, 2 * MIB)];
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(300);
        assert!(network.is_delivered(1, block));
    }
    assert!(network.is_delivered(1, &blocks[0]), "node 1 has evicted the first witness");
}

/// The headers do not expect height 3, so it may not evict height 1.
#[test]
fn smaller_witness_does_not_wait_for_the_memory_of_the_previous_one() {
    let mut network = Network::configure_line(3);
    network.hosts[1].config.memory_cache_bytes = MIB as u64;
    let mut network = network.start();
    network.publish_block(&Block::new(PRODUCER, 1, 6 * MIB));
    network.advance_time(200);
    let block = Block::new(PRODUCER, 3, 2 * MIB);
    network.publish_witness(&block);
    network.advance_time(200);
    assert!(network.is_held(1, &block));
}

#[test]
fn old_witness_passes_a_node_whose_memory_is_full_of_live_ones() {
    for witness_lens in [[3 * MIB, KIB], [3 * MIB; 2]] {
        let mut network = Network::configure_line(3);
        let host = &mut network.hosts[1];
        (host.config.memory_cache_bytes, host.has_disk_cache) = (MIB as u64, false);
        network.hosts[2].has_disk_cache = false;
        let mut network = network.start();
        let build_block = |height| Block::new(PRODUCER, height, witness_lens[height as usize % 2]);
        let old_block = build_block(1);
        for height in 1..=20 {
            if height == 10 {
                network.restart_node(2);
                network.submit_header(2, &old_block);
            }
            if height >= 10 {
                network.demand_witness(2, &old_block);
            }
            let block = build_block(height);
            network.publish_block(&block);
            network.advance_time(400);
            assert!(network.is_delivered(1, &block));
        }
        assert!(network.is_delivered(2, &old_block), "witness_lens is {witness_lens:?}");
    }
}

/// Node 1 has memory for three witnesses, and gets one every 400 ms. Node 2 starts to read the
/// first witness `read_offset_ms` after a publish. Returns true if it has it within 8 s.
fn is_old_witness_read_beside_live_ones(read_offset_ms: u64) -> bool {
    let mut network = Network::configure_line(3);
    let host = &mut network.hosts[1];
    (host.config.memory_cache_bytes, host.has_disk_cache) = (16 * MIB as u64, false);
    let mut network = network.start();
    network.crash_node(2);
    let old_block = Block::new(PRODUCER, 1, 5 * MIB);
    let read_at_ms = 4000 + read_offset_ms;
    let mut block = old_block.clone();
    for time_ms in (0..read_at_ms + 8000).step_by(50) {
        if time_ms == 3200 {
            network.start_node(2);
        }
        if time_ms % 400 == 0 {
            block = old_block.sign_edited(PRODUCER, |it| it.height = time_ms / 400 + 1);
            network.publish_block(&block);
        } else if time_ms % 400 == 350 {
            assert!(network.is_delivered(1, &block), "a live block is late at {time_ms} ms");
        }
        if time_ms >= read_at_ms {
            network.submit_header(2, &old_block);
            network.demand_witness(2, &old_block);
            if network.is_delivered(2, &old_block) {
                return true;
            }
        }
        network.advance_time(50);
    }
    false
}

/// The next live witness evicts the download for node 2, or the complete body before it is sent.
#[test]
fn old_read_succeeds_after_a_live_witness_evicts_its_download_at_a_relay() {
    for read_offset_ms in (0..400).step_by(50) {
        let is_read = is_old_witness_read_beside_live_ones(read_offset_ms);
        assert!(is_read, "the old read times out with read_offset_ms {read_offset_ms}");
    }
}

/// Returns a line of three in which node 1 has memory for two witnesses, and no disk cache.
fn configure_line_with_tiny_cache() -> Network {
    let mut network = Network::configure_line(3);
    let host = &mut network.hosts[1];
    (host.config.memory_cache_bytes, host.has_disk_cache) = (MIB as u64, false);
    network
}

#[test]
fn download_that_is_evicted_without_a_source_resumes() {
    let mut network = configure_line_with_tiny_cache().start();
    network.crash_node(2);
    let blocks = Vec::from_iter((1..=10).map(|height| Block::new(PRODUCER, height, MIB)));
    blocks[..8].iter().for_each(|block| network.assert_on_time(block));
    network.start_node(2);
    network.advance_time(10_000);
    // The producer offers and sends only half of the old witness, as a relay on its way would.
    let old_id = blocks[0].get_commitment_id();
    network.set_filter(PRODUCER, move |_, message| {
        if let Message::Offer(Offer { progress, .. }) | Message::Chunk { progress, .. } = message
            && progress.id == old_id
        {
            progress.chunks = (0..8).collect::<wire::ChunkSet>().summarize();
        }
        true
    });
    network.submit_header(2, &blocks[0]);
    demand_for_seconds(&mut network, 2, &blocks[0], 1);
    blocks[8..].iter().for_each(|block| network.publish_block(block));
    network.advance_time(100);
    network.set_filter(PRODUCER, |_, _| true);
    demand_for_seconds(&mut network, 2, &blocks[0], 5);
    assert!(network.is_delivered(2, &blocks[0]));
}

/// Live witnesses keep evicting the part from the nodes of the ring, which could fetch it from
/// each other.
#[test]
fn search_for_a_partly_held_body_ends_despite_evictions() {
    let links = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 1), (4, 5)];
    for interval_ms in [200, 700, 2000] {
        let mut network = Network::configure_mesh(6, &links);
        for (host, mib) in network.hosts[1..].iter_mut().zip([1, 2, 64, 3, 1]) {
            (host.config.memory_cache_bytes, host.has_disk_cache) = (mib << 20, false);
        }
        let mut network = network.start();
        let old_block = Block::new(PRODUCER, 1, MIB);
        let old_id = old_block.get_commitment_id();
        network.hosts[PRODUCER].is_faulty = true;
        network.set_filter(PRODUCER, move |_, message| {
            !matches!(message, Message::Chunk { progress, chunk, .. }
                if progress.id == old_id && chunk.index == 0)
        });
        network.publish_block(&old_block);
        for index in 1..80_000 / interval_ms {
            if index * interval_ms < 20_000 {
                network.demand_witness(5, &old_block);
            } else if index == 60_000 / interval_ms {
                (1..6).for_each(|node| network.record_messages(node));
            }
            network.advance_time(interval_ms);
            network.publish_block(&old_block.sign_edited(PRODUCER, |it| it.height = index + 1));
        }
        let is_search =
            |sent: &RawMessage| matches!(sent, Message::Request(it) if it.progress.id == old_id);
        let counts = Vec::from_iter(network.hosts[1..].iter().map(|it| it.count_sent(is_search)));
        assert_eq!(counts, [0; 5], "interval_ms is {interval_ms}");
    }
}

#[test]
fn small_witness_gets_memory_beside_the_download_of_a_large_one() {
    let mut network = configure_line_with_tiny_cache().start();
    let blocks = [Block::new(PRODUCER, 1, 6 * MIB), Block::new(PRODUCER, 2, KIB)];
    let large_id = blocks[0].get_commitment_id();
    network.set_filter(PRODUCER, move |_, message| {
        !matches!(message, Message::Chunk { progress, chunk, .. }
            if progress.id == large_id && chunk.index == 0)
    });
    blocks.iter().for_each(|block| network.publish_block(block));
    network.advance_time(300);
    assert!(!network.is_held(1, &blocks[0]) && network.is_held(1, &blocks[1]));
}

/// Two incomplete witnesses of node 2 have the memory of node 1 when the chunks of the third arrive.
#[test]
fn chunks_that_found_no_memory_are_requested_again_without_a_stall() {
    let mut network = configure_line_with_tiny_cache().start();
    network.schedule_producer(0..3, 2, 1..=2, 2);
    let delayed_chunks = Rc::new(RefCell::new(Vec::new()));
    let queue = delayed_chunks.clone();
    network.set_filter(2, move |_, message| {
        let is_delayed = matches!(message, Message::Chunk { chunk, .. } if chunk.index == 0);
        queue.borrow_mut().extend(is_delayed.then(|| message.clone()));
        !is_delayed
    });
    (1..=2).for_each(|height| network.publish_block(&Block::new(2, height, MIB)));
    network.advance_time(50);
    let block = Block::new(PRODUCER, 3, MIB);
    network.publish_block(&block);
    network.advance_time(50);
    assert!(!network.is_held(1, &block));
    delayed_chunks.take().iter().for_each(|message| network.inject_message(2, 1, message));
    network.advance_time(200);
    assert!(network.is_held(1, &block));
}

#[test]
fn witness_that_is_evicted_directly_after_its_completion_is_not_fetched_as_missed() {
    let mut network = configure_line_with_tiny_cache().start();
    (1..=3).for_each(|height| network.publish_witness(&Block::new(PRODUCER, height, 4 * MIB)));
    network.advance_time(5000);
    assert_eq!(list_completed_counts(&network)[1], 3);
}

#[test]
fn burst_of_witnesses_passes_a_sentry_with_a_small_memory_cache_within_the_deadline() {
    let mut network = configure_line_with_tiny_cache();
    network.hosts[1].config.peers.pop();
    network.hosts[1].config.private_peers.push(get_identity(2));
    let mut network = network.start();
    let blocks = Vec::from_iter((1..=6).map(|height| Block::new(PRODUCER, height, MIB)));
    blocks.iter().for_each(|block| network.broadcast_header(block));
    network.pause_node(2, 300);
    for block in &blocks {
        network.publish_witness(block);
        network.advance_time(30);
    }
    network.advance_time(DEADLINE_MS - 6 * 30);
    blocks.iter().for_each(|block| assert!(network.is_delivered(2, block)));
}

/// A line of four without disk caches, in which 3 MiB take two thirds of a block interval.
fn start_slow_line(memory_cache_mib: u64) -> Network {
    let mut network = Network::configure_line(4);
    network.hosts.iter_mut().for_each(|host| host.config.uplink_mbit = Some(20));
    for (host, mib) in network.hosts[1..].iter_mut().zip([memory_cache_mib, memory_cache_mib, 16]) {
        (host.config.memory_cache_bytes, host.has_disk_cache) = (mib << 20, false);
    }
    network.start()
}

/// Nobody reads at nodes 1 and 2. Returns true if node 3 gets the first witness through them within 12 s.
fn is_old_witness_read_over_a_busy_link(memory_cache_mib: u64) -> bool {
    let mut network = start_slow_line(memory_cache_mib);
    let old_block = Block::new(PRODUCER, 1, 3 * MIB);
    (1..=15).any(|height| {
        network.publish_block(&old_block.sign_edited(PRODUCER, |it| it.height = height));
        if height > 9 {
            demand_for_seconds(&mut network, 3, &old_block, 2);
        } else {
            network.advance_time(2000);
        }
        height > 9 && network.is_delivered(3, &old_block)
    })
}

#[test]
fn live_witnesses_evict_unread_bodies_before_a_slow_fetch_for_a_peer() {
    assert!(is_old_witness_read_over_a_busy_link(16));
}

#[test]
fn slow_fetch_for_a_peer_completes_with_memory_for_two_witnesses() {
    let is_read = is_old_witness_read_over_a_busy_link(6);
    assert!(is_read, "the old read times out with memory for two witnesses");
}

/// The validator of node 1 reads three blocks behind, with memory for four, while node 3 demands the
/// first witness. Returns the heights that have left node 1 unread, and whether node 3 got that witness.
fn read_old_witness_past_lagging_validator() -> (Vec<u64>, bool) {
    let mut network = start_slow_line(13);
    let old_block = Block::new(PRODUCER, 1, 3 * MIB);
    let build_block = |height| old_block.sign_edited(PRODUCER, |it| it.height = height);
    let mut evicted_heights = Vec::new();
    for height in 1..=18 {
        network.publish_block(&build_block(height));
        network.advance_time(200);
        if height > 3 {
            let block = build_block(height - 3);
            evicted_heights.extend((!network.is_delivered(1, &block)).then_some(height - 3));
            network.demand_witness(1, &block);
        }
        for _ in 0..2 {
            if height > 9 {
                network.demand_witness(3, &old_block);
            }
            network.advance_time(900);
        }
    }
    (evicted_heights, network.is_delivered(3, &old_block))
}

#[test]
fn slow_fetch_for_a_peer_evicts_no_unread_body_of_a_validator() {
    assert_eq!(read_old_witness_past_lagging_validator().0, [0; 0]);
}

#[test]
fn slow_fetch_for_a_peer_completes_beside_a_lagging_validator() {
    let (_, is_read) = read_old_witness_past_lagging_validator();
    assert!(is_read, "the old read times out behind a lagging validator");
}

#[test]
fn old_read_adds_at_most_one_body_to_the_memory_cache_and_delays_no_live_block() {
    let mut network = start_slow_line(6);
    let old_block = Block::new(PRODUCER, 1, 3 * MIB);
    let build_block = |height| old_block.sign_edited(PRODUCER, |it| it.height = height);
    for height in 1..=24 {
        network.publish_block(&build_block(height));
        for _ in 0..20 {
            if height > 9 {
                (1..=4).for_each(|it| network.demand_witness(3, &build_block(it)));
            }
            network.advance_time(100);
            for node in [1, 2] {
                let cached_bytes = network.get_node(node).get_cached_bytes();
                assert!(cached_bytes <= 9 * MIB as u64, "node {node} has {cached_bytes} bytes");
            }
        }
        assert!(network.is_delivered(3, &build_block(height)), "height {height} is late");
    }
    assert!(network.get_node(3).get_counters().bodies_completed > 24, "no old read completes");
}

#[test]
fn lowered_capacity_evicts_the_oldest_bodies_down_to_two() {
    let mut network = Network::configure_line(2);
    network.hosts[1].has_disk_cache = false;
    let mut network = network.start();
    let blocks = Vec::from_iter((1..=6).map(|height| Block::new(PRODUCER, height, MIB)));
    blocks.iter().for_each(|block| network.assert_on_time(block));
    network.advance_time(5000);
    for (capacity_mib, expected_count) in [(4, 4), (0, 2)] {
        network.call_node(1, |node, now| node.resize_memory_cache(now, capacity_mib << 20));
        assert_eq!(network.get_node(1).get_cached_bytes(), (expected_count * MIB) as u64);
        assert!(blocks[6 - expected_count..].iter().all(|block| network.is_held(1, block)));
    }
}
