//! A flooder does not delay live blocks, and honest peers stay within every budget.

use std::cell::Cell;
use std::rc::Rc;

use crate::harness::*;

const FLOODER: usize = 3;

fn sum_counter(network: &Network, select: impl Fn(&Counters) -> u64) -> u64 {
    let nodes = network.list_honest_nodes().into_iter();
    nodes.map(|node| select(&network.get_node(node).get_counters())).sum()
}

/// Returns the milliseconds until all honest nodes hold a block of 20 MiB that is published 5 s after
/// `disrupt_node`, and the chunk bytes that they send to `FLOODER` in its first 400 ms.
fn measure_delivery(mut network: Network, disrupt_node: impl FnOnce(&mut Network)) -> (u64, u64) {
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    disrupt_node(&mut network);
    network.advance_time(5000);
    let nodes = network.list_honest_nodes();
    let count_sent_bytes = |network: &Network| -> u64 {
        let peers = nodes.iter().flat_map(|&node| network.get_node(node).list_peers());
        peers.filter(|it| it.identity == get_identity(FLOODER)).map(|it| it.chunk_bytes_sent).sum()
    };
    let sent_bytes = count_sent_bytes(&network);
    for &node in &nodes {
        network.set_filter(node, move |target, message| {
            if let (FLOODER, Message::Chunk { delivery, .. }) = (target, message) {
                let is_pushed = matches!(delivery, wire::Delivery::Scatter | wire::Delivery::Push);
                assert!(!is_pushed, "node {node} sent a {delivery:?} chunk to the flooder");
            }
            true
        });
    }
    let block = Block::new(PRODUCER, 2, 20 * MIB);
    network.publish_block(&block);
    let mut elapsed_ms = 0;
    for _ in 0..400 {
        elapsed_ms += u64::from(!nodes.iter().all(|&node| network.is_held(node, &block)));
        network.advance_time(1);
    }
    network.assert_delivered(&block);
    (elapsed_ms, count_sent_bytes(&network) - sent_bytes)
}

/// A flooder gets no pushes, and at most one copy in replies, which take no uplink from honest nodes.
fn assert_no_delay(adversary: Adversary) {
    let start_flood = |network: &mut Network| network.start_adversary(FLOODER, adversary);
    let (_, sent_bytes) = measure_delivery(Network::start_managed(10), start_flood);
    assert!(sent_bytes <= 20 * MIB as u64, "sent {sent_bytes} bytes");

    // Node 1 and the flooder share the producer's uplink, where a second copy would take 170 ms.
    let start_mesh = || Network::configure_mesh(4, &[(0, 1), (1, 2), (0, FLOODER)]).start();
    let (baseline_ms, _) = measure_delivery(start_mesh(), |network| network.crash_node(FLOODER));
    let (elapsed_ms, _) = measure_delivery(start_mesh(), start_flood);
    assert!(elapsed_ms <= baseline_ms + 20, "{elapsed_ms} ms, and {baseline_ms} without a flooder");
}

#[test]
fn forger_does_not_delay_the_honest_nodes() {
    assert_no_delay(Adversary::ForgeAnnouncements);
}

#[test]
fn replay_flooder_does_not_delay_the_honest_nodes() {
    assert_no_delay(Adversary::ReplayAnnouncements);
}

#[test]
fn request_flooder_does_not_delay_the_honest_nodes() {
    assert_no_delay(Adversary::FloodRequests);
}

#[test]
fn peer_that_sends_one_oversized_request_is_served_again_after_5_s() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    let request = build_request(block.get_commitment_id(), vec![0; 300]);
    network.inject_message(1, 0, &request);
    network.advance_time(5100);
    let block = Block::new(PRODUCER, 2, 20 * MIB);
    network.publish_block(&block);
    network.advance_time(400);
    network.assert_delivered(&block);
}

#[test]
fn peer_that_repeats_a_queued_request_once_is_no_flooder() {
    let mut network = Network::start_line(2);
    let is_repeated = Rc::new(Cell::new(false));
    let is_done = is_repeated.clone();
    network.set_filter(1, move |_, message| {
        if let Message::Request(request) = message
            && !is_done.replace(true)
        {
            request.indexes.push(request.indexes[0]);
        }
        true
    });
    let block = Block::new(PRODUCER, 1, 20 * MIB);
    network.publish_block(&block);
    network.advance_time(400);
    network.assert_delivered(&block);
    assert!(is_repeated.get());
}

#[test]
fn stalled_flooder_makes_no_node_search_for_an_evicted_body() {
    let mut network = Network::configure_line(3);
    (network.hosts[1].config.memory_cache_bytes, network.hosts[1].has_disk_cache) =
        (4 * MIB as u64, false);
    let mut network = network.start();
    let blocks: Vec<Block> = (1..=8).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    let count_fetched_bytes = |network: &mut Network, block: &Block| {
        let received_bytes = network.get_node(1).get_counters().chunk_bytes_received;
        let offer = build_offer(block.get_commitment_id(), ChunkSummary::default());
        network.inject_message(2, 1, &Message::Offer(Offer { is_stalled: true, ..offer }));
        network.advance_time(3000);
        network.get_node(1).get_counters().chunk_bytes_received - received_bytes
    };
    assert_eq!(count_fetched_bytes(&mut network, &blocks[0]), MIB as u64);
    let unknown = Message::Unknown { frame_type: 200, len: 64 * KIB as u32 };
    (0..16).for_each(|_| network.inject_message(2, 1, &unknown));
    network.advance_time(100);
    assert_eq!(count_fetched_bytes(&mut network, &blocks[1]), 0);
}

/// Catch-up sends more offers and requests than anything else that an honest node does.
#[test]
fn catch_up_at_link_rate_is_not_useless() {
    let mut network = Network::configure_mesh(4, &[(0, 1), (0, 2), (0, 3), (1, 3), (2, 3)]).start();
    network.crash_node(3);
    let blocks: Vec<Block> =
        (1..=12).map(|height| Block::new(PRODUCER, height, 20 * MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    network.advance_time(3000);
    let useless_bytes = sum_counter(&network, |counters| counters.useless_bytes_received);
    network.start_node(3);
    blocks.iter().for_each(|block| network.submit_header(3, block));
    blocks[..8].iter().for_each(|block| network.demand_witness(3, block));
    network.advance_time(5000);
    blocks.iter().for_each(|block| network.assert_delivered(block));
    assert_eq!(sum_counter(&network, |counters| counters.useless_bytes_received), useless_bytes);
}

#[test]
fn padding_in_frames_of_one_byte_is_charged() {
    let count_useless_bytes = |frame_count: usize| {
        let mut network = Network::configure_line(2);
        network.set_filter(0, |_, message| !matches!(message, Message::Padding { .. }));
        let mut network = network.start();
        // Each step of padding is requested when the previous one has arrived.
        for step_len in [14 * KIB, frame_count - 14 * KIB] {
            (0..step_len).for_each(|_| network.inject_message(0, 1, &Message::Padding { len: 1 }));
            network.advance_time(50);
        }
        network.get_peer(1, 0).useless_bytes_received as usize
    };
    let useless_bytes = count_useless_bytes(42 * KIB);
    assert!(useless_bytes > 42 * KIB * (6 + 22) / 2, "{useless_bytes} bytes");
    // Beyond the control budget, every frame counts in full.
    assert_eq!(useless_bytes - count_useless_bytes(42 * KIB - 1000), 1000 * (6 + 22));
}
