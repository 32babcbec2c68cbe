//! A fifth of the nodes replace every hint that they send by an extreme or random value.
//!
//! Unlike the fuzz target, this reaches the states of a whole network in mid-block. Overflow checks
//! are on, so any arithmetic on a claim that is not capped panics.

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
