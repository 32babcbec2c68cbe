//! A fifth of the nodes replace every hint that they send by an extreme or random value.
//!
//! Unlike the fuzz target, this reaches the states of a whole network in mid-block. Overflow checks
//! are on, so any arithmetic on a claim that is not capped panics.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

const HOST_COUNT: usize = 15;
const FAULTY_NODES: [usize; 3] = [1, 6, 11];

/// Returns `value`, 0, 1, all ones, or random bits. The caller truncates it.
fn draw_claim(random: &mut ChaCha8Rng, value: u64) -> u64 {
    [value, 0, 1, u64::MAX, random.random()][random.random_range(0..5)]
}

fn falsify_number(random: &mut ChaCha8Rng, number: &mut u32) {
    *number = draw_claim(random, (*number).into()) as u32;
}

fn falsify_report(random: &mut ChaCha8Rng, report: &mut LinkReport) {
    let LinkReport { sent_at_us, delay_us, push_limit } = report;
    [sent_at_us, push_limit].into_iter().chain(delay_us).for_each(|it| falsify_number(random, it));
}

fn falsify_progress(random: &mut ChaCha8Rng, progress: &mut Progress) {
    falsify_report(random, &mut progress.link);
    falsify_number(random, &mut progress.chunks.full_word_count);
    progress.is_origin = random.random();
}

fn falsify_offer(random: &mut ChaCha8Rng, offer: &mut Offer) {
    falsify_progress(random, &mut offer.progress);
    (offer.is_query, offer.is_stalled) = random.random();
}

fn falsify_message(random: &mut ChaCha8Rng, message: &mut RawMessage) {
    match message {
        Message::Heartbeat(report) => falsify_report(random, report),
        Message::Offer(offer) => falsify_offer(random, offer),
        Message::Announce(announce) => {
            falsify_number(random, &mut announce.sent_at_us);
            falsify_number(random, &mut announce.age_us);
        }
        Message::Request(request) => {
            falsify_progress(random, &mut request.progress);
            request.is_live = random.random();
        }
        Message::Forecast(forecast) => {
            falsify_offer(random, &mut forecast.offer);
            falsify_number(random, &mut forecast.backlog_us);
            falsify_number(random, &mut forecast.reply_interval_us);
            for delay in &mut forecast.downstream_delays {
                falsify_number(random, &mut delay.index);
                delay.delay_ms = random.random();
            }
            forecast.chunks.iter_mut().for_each(|it| falsify_number(random, &mut it.due_in_us));
        }
        Message::Chunk { progress, delivery, .. } => {
            falsify_progress(random, progress);
            if *delivery != Delivery::Reply {
                *delivery = if random.random() { Delivery::Push } else { Delivery::Scatter };
            }
        }
        _ => {}
    }
}

fn assert_on_time_beside_false_claims(mut network: Network) {
    for node in FAULTY_NODES {
        let mut random = ChaCha8Rng::seed_from_u64(node as u64);
        network.hosts[node].is_faulty = true;
        network.set_filter(node, move |_, message| {
            falsify_message(&mut random, message);
            true
        });
    }
    let mut network = network.start();
    for height in 1..=3 {
        network.assert_on_time(&Block::new(PRODUCER, height, 16 * MIB));
    }
}

#[test]
fn false_claims_delay_no_block_in_three_regions() {
    let mut network = Network::configure_managed(HOST_COUNT);
    let mut nodes = Network::build_roster(1, 0..HOST_COUNT).nodes.clone();
    (0..HOST_COUNT).for_each(|node| nodes[node].region = format!("region-{}", node / 5));
    let roster = std::sync::Arc::new(Roster { version: 1, nodes, ..Roster::default() });
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    assert_on_time_beside_false_claims(network);
}

#[test]
fn false_claims_delay_no_block_in_a_fixed_mesh() {
    let list_links = |node| [1, 2, 4].map(|stride| (node, (node + stride) % HOST_COUNT));
    let links: Vec<_> = (0..HOST_COUNT).flat_map(list_links).collect();
    assert_on_time_beside_false_claims(Network::configure_mesh(HOST_COUNT, &links));
}

/// Node 9 gets each chunk early from an accomplice, and hands one to its sentry every 50 ms.
#[test]
fn private_peer_cannot_delay_its_sentry_by_handing_over_a_foreign_witness() {
    let mut network = Network::configure_managed(10);
    let roster = Network::build_roster(1, 0..9);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    network.hosts[9].config.roster = None;
    network.hosts[9].add_peer(8);
    network.hosts[9].is_faulty = true;
    network.hosts[8].config.private_peers.push(get_identity(9));
    let mut network = network.start();
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    let block = Block::new(PRODUCER, 2, 40 * MIB);
    network.publish_block(&block);
    for index in (0..block.chunks.len()).rev().take(DEADLINE_MS as usize / 50) {
        let mut message = block.build_chunk_message(index);
        if let Message::Chunk { progress, delivery, .. } = &mut message {
            (progress.is_origin, *delivery) = (true, Delivery::Scatter);
        }
        network.advance_time(10);
        network.inject_message(9, 8, &message);
        network.advance_time(40);
    }
    network.assert_delivered(&block);
}

#[test]
fn claimed_round_trip_does_not_reserve_chunks_beyond_the_deadline() {
    let mut network = Network::configure_managed(10);
    network.hosts[9].is_faulty = true;
    network.set_filter(9, |target, message| {
        if let Message::Heartbeat(link)
        | Message::Offer(wire::Offer { progress: wire::Progress { link, .. }, .. })
        | Message::Request(wire::Request { progress: wire::Progress { link, .. }, .. }) = message
        {
            link.delay_us = link.delay_us.map(|it| it.wrapping_add(1_900_000));
        }
        target != 1 || !matches!(message, Message::Chunk { .. } | Message::Reject(_))
    });
    let mut network = network.start();
    network.advance_time(30_000);
    let block = Block::new(PRODUCER, 1, 60 * MIB);

    network.publish_block(&block);
    network.advance_time(25);
    let offer = build_offer(block.get_commitment_id(), ChunkSummary::build_full(960));
    network.inject_message(9, 1, &Message::Offer(offer));
    network.advance_time(1000);

    assert!(network.is_held(1, &block));
}

#[test]
fn scatter_of_another_peer_leaves_the_pushes_for_the_origin() {
    let mut network = Network::start_managed(12);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    network.hosts[11].is_faulty = true;
    let block = Block::new(PRODUCER, 2, 8 * MIB);
    network.publish_block(&block);
    network.advance_time(12);
    let mut message = block.build_chunk_message(127);
    if let Message::Chunk { delivery, .. } = &mut message {
        *delivery = wire::Delivery::Scatter;
    }

    (0..70).for_each(|_| network.inject_message(11, 1, &message));
    network.record_messages(1);
    network.advance_time(1500);

    let push_count = network.hosts[1]
        .count_sent(|it| matches!(it, Message::Chunk { delivery: wire::Delivery::Push, .. }));
    assert!(push_count >= 20, "{push_count} pushes");
}

/// Makes `nodes` faulty observers of the producer, whose own offers and requests are discarded.
fn add_observers(network: &mut Network, nodes: Range<usize>) {
    network.hosts[PRODUCER].config.observer_slot_count = nodes.len();
    for node in nodes {
        network.hosts[node].config.roster = None;
        network.hosts[node].add_peer(PRODUCER);
        network.hosts[node].is_faulty = true;
        network.set_filter(node, |_, it| !matches!(it, Message::Offer(_) | Message::Request(_)));
    }
}

fn configure_roster(member_count: usize, observer_count: usize) -> Network {
    let mut network = Network::configure_mesh(member_count + observer_count, &[]);
    let roster = Network::build_roster(1, 0..member_count);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    add_observers(&mut network, member_count..member_count + observer_count);
    network
}

/// Offers the first `offered_count` chunks of `block` to the producer.
fn inject_offer(network: &mut Network, sender: usize, block: &Block, offered_count: u32) {
    let offer = build_offer(block.get_commitment_id(), ChunkSummary::build_full(offered_count));
    network.inject_message(sender, PRODUCER, &Message::Offer(offer));
}

/// Publishes a block every 2 s, and requires each to be on time. Meanwhile, `senders` offer the
/// producer one more chunk of each block every 250 ms.
fn assert_on_time_beside_trickled_offers(mut network: Network, senders: Range<usize>) {
    network.hosts[PRODUCER].config.memory_cache_bytes = 20 * MIB as u64;
    let mut network = network.start();
    let blocks = Vec::from_iter((1..=4).map(|height| Block::new(PRODUCER, height, 4 * MIB)));
    for step in 0..8 * blocks.len() {
        match step % 8 {
            0 => network.publish_block(&blocks[step / 8]),
            6 => network.assert_delivered(&blocks[step / 8]),
            _ => {}
        }
        for (index, block) in blocks.iter().enumerate().take(step / 8 + 1) {
            let offered_count = (1 + step - 8 * index) as u32;
            senders.clone().for_each(|it| inject_offer(&mut network, it, block, offered_count));
        }
        network.advance_time(250);
    }
}

/// Makes `nodes` faulty, and discards the offers that they send the producer themselves.
fn discard_offers(network: &mut Network, nodes: Range<usize>) {
    for node in nodes {
        network.hosts[node].is_faulty = true;
        network.set_filter(node, |target, message| {
            target != PRODUCER || matches!(message, Message::Heartbeat(_) | Message::LinkUse(_))
        });
    }
}

#[test]
fn observers_that_trickle_offers_hold_no_block_back() {
    let mut network = configure_roster(6, 6);
    discard_offers(&mut network, 5..6);
    assert_on_time_beside_trickled_offers(network, 5..12);
}

#[test]
fn producer_scatters_nothing_to_observers_beside_a_private_peer() {
    let mut network = Network::configure_mesh(6, &[]);
    network.hosts[PRODUCER].config.private_peers.push(get_identity(1));
    network.hosts[1].add_peer(PRODUCER);
    add_observers(&mut network, 2..6);
    let mut network = network.start();
    network.assert_on_time(&Block::new(PRODUCER, 1, 4 * MIB));
    assert_eq!(network.get_node(PRODUCER).get_counters().observer_bytes_sent, 0);
}

/// Four honest recipients are a quorum, and one is none.
#[test]
fn majority_of_recipients_that_trickles_offers_holds_no_block_back() {
    for first_faulty in [5, 2] {
        let mut network = configure_roster(12, 0);
        discard_offers(&mut network, first_faulty..12);
        assert_on_time_beside_trickled_offers(network, first_faulty..12);
    }
}

#[test]
fn offers_of_observers_do_not_hide_the_chunks_that_a_recipient_drops() {
    let mut network = configure_roster(6, 16).start();
    network.start_adversary(5, Adversary::DropChunks);
    let block = Block::new(PRODUCER, 1, 8 * MIB);
    network.publish_block(&block);
    (6..22).for_each(|observer| inject_offer(&mut network, observer, &block, 127));
    network.advance_time(400);
    network.assert_delivered(&block);
}

/// Returns a mesh in which node 3 has missed `blocks`. Its peer 1 holds them, and so does its peer 2
/// if `is_second_holder`. Node 0 holds them too, and is a peer of those two.
fn start_with_missed_blocks(blocks: &[Block], is_second_holder: bool) -> Network {
    let mut network = Network::configure_mesh(4, &[(0, 1), (0, 2), (1, 3), (2, 3)]).start();
    let absent_nodes = if is_second_holder { 3..4 } else { 2..4 };
    absent_nodes.clone().for_each(|node| network.crash_node(node));
    blocks.iter().for_each(|block| network.assert_on_time(block));
    (100..106).for_each(|height| network.assert_on_time(&Block::new(PRODUCER, height, KIB)));
    absent_nodes.for_each(|node| network.restart_node(node));
    network.advance_time(20_000);
    blocks.iter().for_each(|block| network.submit_header(3, block));
    network
}

fn prefetch_block(network: &mut Network, block: &Block, duration_ms: u64) {
    for _ in 0..duration_ms / 20 {
        network.call_node(3, |core, now| core.prefetch_witnesses(now, &[block.get_block_id()]));
        network.advance_time(20);
    }
}

#[test]
fn old_witness_is_fetched_through_another_peer_if_its_holder_trickles() {
    for is_range in [false, true] {
        let blocks = [Block::new(PRODUCER, 1, 20 * MIB)];
        let mut network = start_with_missed_blocks(&blocks, false);
        network.start_adversary(1, Adversary::Trickle { mbit: 1.75 });
        if is_range {
            prefetch_block(&mut network, &blocks[0], 3000);
        } else {
            network.demand_witness(3, &blocks[0]);
            network.advance_time(3000);
        }
        assert!(network.get_peer(3, 1).chunk_bytes_received > MIB as u64 / 8);
        assert!(network.is_delivered(3, &blocks[0]), "is_range is {is_range}");
    }
}

#[test]
fn holder_whose_page_arrives_second_joins_an_open_prefetch() {
    let blocks = [Block::new(PRODUCER, 1, 20 * MIB)];
    let mut network = start_with_missed_blocks(&blocks, true);
    network.start_adversary(1, Adversary::Trickle { mbit: 1.75 });
    network.pause_node(2, 100);
    prefetch_block(&mut network, &blocks[0], 800);
    assert!(network.is_delivered(3, &blocks[0]));
}

/// Node 3 reads `block_count` witnesses that only node 0 holds. Returns the chunk bytes that the
/// other nodes receive meanwhile: 1 and 2 are peers of both, and 4 only of node 3.
fn count_bytes_fetched_by_others(uplink_mbit: u32, block_count: u64, witness_len: usize) -> u64 {
    let links = [(0, 1), (0, 2), (0, 3), (1, 3), (2, 3), (3, 4)];
    let mut network = Network::configure_mesh(5, &links);
    network.hosts[PRODUCER].config.uplink_mbit = Some(uplink_mbit);
    let mut network = network.start();
    (1..5).for_each(|node| network.crash_node(node));
    let blocks = Vec::from_iter((1..=block_count).map(|it| Block::new(PRODUCER, it, witness_len)));
    blocks.iter().for_each(|block| network.publish_block(block));
    (100..106).for_each(|height| network.publish_block(&Block::new(PRODUCER, height, KIB)));
    network.advance_time(20_000);
    (1..5).for_each(|node| network.restart_node(node));
    network.advance_time(20_000);
    blocks.iter().for_each(|block| network.submit_header(3, block));
    let ids = Vec::from_iter(blocks.iter().map(Block::get_block_id));
    let link_ms = block_count * witness_len as u64 * 8 / 1000 / u64::from(uplink_mbit);
    for _ in 0..4 * link_ms / 20 {
        match &blocks[..] {
            [block] => network.demand_witness(3, block),
            _ => network.call_node(3, |core, now| core.prefetch_witnesses(now, &ids)),
        }
        network.advance_time(20);
    }
    assert!(blocks.iter().all(|block| network.is_delivered(3, block)));
    let count_bytes = |(node, peer)| network.get_peer(node, peer).chunk_bytes_received;
    [(1, 0), (2, 0), (1, 3), (2, 3), (4, 3)].map(count_bytes).iter().sum()
}

#[test]
fn read_from_a_slow_honest_holder_makes_no_other_node_fetch() {
    for (uplink_mbit, block_count, witness_mib) in [(30, 1, 30), (30, 3, 30), (5, 1, 8)] {
        let byte_count = count_bytes_fetched_by_others(uplink_mbit, block_count, witness_mib * MIB);
        assert!(byte_count < MIB as u64, "{byte_count} bytes for {block_count} at {uplink_mbit}");
    }
}

/// An expected failure: the reader cannot distinguish this holder from one that trickles.
#[test]
#[should_panic(expected = "nodes without a read fetch the witness")]
fn read_from_an_honest_holder_with_2_mbit_makes_no_other_node_fetch() {
    let byte_count = count_bytes_fetched_by_others(2, 1, 8 * MIB);
    assert!(byte_count < 3 * 12 * MIB as u64, "each node fetches at most 1.5 copies");
    assert!(byte_count < MIB as u64, "nodes without a read fetch the witness");
}

/// An expected failure: the reader takes the delays for a queue in its own downlink.
#[test]
#[should_panic(expected = "backdated frames hide the trickle")]
fn old_witness_is_fetched_through_another_peer_if_its_holder_trickles_and_backdates() {
    let blocks = [Block::new(PRODUCER, 1, 20 * MIB)];
    let mut network = start_with_missed_blocks(&blocks, false);
    network.start_adversary(1, Adversary::Trickle { mbit: 1.75 });
    let mut random = ChaCha8Rng::seed_from_u64(1);
    network.set_filter(1, move |_, message| {
        if let Message::Heartbeat(link)
        | Message::Offer(Offer { progress: Progress { link, .. }, .. })
        | Message::Chunk { progress: Progress { link, .. }, .. } = message
        {
            link.sent_at_us = link.sent_at_us.wrapping_sub(random.random_range(100_000..900_000));
        }
        true
    });
    for _ in 0..15 {
        network.demand_witness(3, &blocks[0]);
        network.advance_time(1000);
    }
    assert!(network.get_peer(3, 1).chunk_bytes_received > MIB as u64 / 8);
    assert!(network.is_delivered(3, &blocks[0]), "backdated frames hide the trickle");
}
