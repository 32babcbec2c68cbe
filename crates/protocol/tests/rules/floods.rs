//! A flooder is left out of live blocks, and honest peers stay within every budget.

use crate::harness::*;

const FLOODER: usize = 3;

fn sum_counter(network: &Network, select: impl Fn(&Counters) -> u64) -> u64 {
    let nodes = network.list_honest_nodes().into_iter();
    nodes.map(|node| select(&network.get_node(node).get_counters())).sum()
}

fn assert_left_out(adversary: Adversary) {
    let mut network = Network::start_managed(10);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    network.start_adversary(FLOODER, adversary);
    network.advance_time(5000);
    let count_sent_bytes = |network: &Network| -> u64 {
        let nodes = network.list_honest_nodes().into_iter();
        nodes.map(|node| network.get_peer(node, FLOODER).chunk_bytes_sent).sum()
    };
    let sent_bytes = count_sent_bytes(&network);
    let block = Block::new(PRODUCER, 2, 20 * MIB);
    network.publish_block(&block);
    network.advance_time(400);
    network.assert_delivered(&block);
    assert_eq!(count_sent_bytes(&network), sent_bytes);
}

#[test]
fn forger_gets_no_chunk_before_the_honest_nodes_have_all() {
    assert_left_out(Adversary::ForgeAnnouncements);
}

#[test]
fn replay_flooder_gets_no_chunk_before_the_honest_nodes_have_all() {
    assert_left_out(Adversary::ReplayAnnouncements);
}

#[test]
fn request_flooder_gets_no_chunk_before_the_honest_nodes_have_all() {
    assert_left_out(Adversary::FloodRequests);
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
fn peer_that_repeats_a_parked_request_once_is_no_flooder() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, 20 * MIB);
    network.publish_block(&block);
    let request = build_request(block.get_commitment_id(), vec![319]);
    (0..2).for_each(|_| network.inject_message(1, 0, &request));
    network.advance_time(400);
    network.assert_delivered(&block);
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
    network.advance_time(5000);
    blocks.iter().for_each(|block| network.assert_delivered(block));
    assert_eq!(sum_counter(&network, |counters| counters.useless_bytes_received), useless_bytes);
}

/// One node asks the receiver of every chunk that it sends to push it on.
#[test]
fn scatter_flag_on_every_chunk_multiplies_few_duplicates() {
    const NODE_COUNT: usize = 24;
    let mut network = Network::start_managed(NODE_COUNT);
    network.hosts[FLOODER].is_faulty = true;
    network.set_filter(FLOODER, |_, message| {
        if let Message::Chunk { delivery: delivery @ Delivery::Push, .. } = message {
            *delivery = Delivery::Scatter;
        }
        true
    });
    let mut ratios = Vec::new();
    for height in 1..=4 {
        let before = sum_counter(&network, |counters| counters.duplicate_bytes_received);
        network.assert_on_time(&Block::new(PRODUCER, height, 20 * MIB));
        let after = sum_counter(&network, |counters| counters.duplicate_bytes_received);
        ratios.push((after - before) as f64 / (20 * MIB * (NODE_COUNT - 2)) as f64);
    }
    assert!(ratios[0] < 0.25, "duplicates per byte: {ratios:?}");
    assert!(ratios[1..].iter().all(|ratio| *ratio < 0.02), "duplicates per byte: {ratios:?}");
}

#[test]
fn padding_in_frames_of_one_byte_is_useless() {
    let mut network = Network::configure_line(2);
    network.set_filter(0, |_, message| !matches!(message, Message::Padding { .. }));
    let mut network = network.start();
    (0..1000).for_each(|_| network.inject_message(0, 1, &Message::Padding { len: 1 }));
    network.advance_time(100);
    assert_eq!(network.get_peer(1, 0).useless_bytes_received, 1000 * (6 + 22));
}
