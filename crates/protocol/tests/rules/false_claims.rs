//! A fifth of the nodes replace every hint that they send by an extreme or random value.
//!
//! Unlike the fuzz target, this reaches the states of a whole network in mid-block. Overflow checks
//! are on, so any arithmetic on a claim that is not capped panics.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

const NODE_COUNT: usize = 15;
const FAULTY_NODES: [usize; 3] = [1, 6, 11];

/// Returns `value`, 0, 1, all ones, or random bits. The caller truncates it.
fn draw_claim(random: &mut ChaCha8Rng, value: u64) -> u64 {
    [value, 0, 1, u64::MAX, random.random()][random.random_range(0..5)]
}

fn draw_tree(random: &mut ChaCha8Rng) -> Option<TreeId> {
    let [root_cell, leaf_cell] = [0, 2].map(|cell| draw_claim(random, cell) as u16);
    (root_cell != u16::MAX).then_some(TreeId { root_cell, leaf_cell })
}

fn falsify_status(random: &mut ChaCha8Rng, status: &mut Status) {
    let Status { interval_us, queue_delay_us, queue_age_us, backlog_us, duty_cost_us, .. } = status;
    for field in [interval_us, queue_delay_us, queue_age_us, backlog_us, duty_cost_us] {
        *field = draw_claim(random, (*field).into()) as u32;
    }
    status.sent_at = draw_claim(random, status.sent_at);
    status.min_delay_us = status.min_delay_us.map(|it| draw_claim(random, it as u64) as i64);
    status.private_percent = draw_claim(random, status.private_percent.into()) as u16;
    status.is_sentry = random.random();
    status.bypass = [Bypass::None, Bypass::EvenWords, Bypass::OddWords][random.random_range(0..3)];
    if let Some(have) = &mut status.have {
        (have.tree, have.is_stalled) = (draw_tree(random), random.random());
        have.inactive_members = draw_claim(random, have.inactive_members);
    }
}

fn falsify_routes(random: &mut ChaCha8Rng, routes: &mut Routes) {
    let times = routes.changes.iter_mut().filter_map(|(_, route)| match route {
        Route::Offered { delay_ms: time_ms, .. } | Route::Subscribed { height_ms: time_ms } => {
            Some(time_ms)
        }
        Route::Absent => None,
    });
    for field in times.chain([&mut routes.stripe_ms, &mut routes.other_count]) {
        *field = draw_claim(random, (*field).into()) as u16;
    }
}

fn falsify_message(random: &mut ChaCha8Rng, message: &mut RawMessage) {
    match message {
        Message::Status(status) => falsify_status(random, status),
        Message::Routes(routes) => falsify_routes(random, routes),
        Message::Announce { is_live, .. } => *is_live = random.random(),
        Message::Chunk { duty: Some(duty), .. } => {
            *duty = Duty {
                tree: draw_tree(random),
                delegation_count: draw_claim(random, 2) as u8,
                is_exported: random.random(),
                is_handover: random.random(),
            };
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
fn false_claims_delay_no_block_in_three_cells() {
    let mut network = Network::configure_managed(NODE_COUNT);
    let mut nodes = Network::build_roster(1, 0..NODE_COUNT).nodes.clone();
    (0..NODE_COUNT).for_each(|node| nodes[node].region = format!("region-{}", node / 5));
    let roster = std::sync::Arc::new(Roster { version: 1, nodes, ..Roster::default() });
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    assert_on_time_beside_false_claims(network);
}

#[test]
fn false_claims_delay_no_block_in_a_fixed_mesh() {
    let list_links = |node| [1, 2, 4].map(|stride| (node, (node + stride) % NODE_COUNT));
    let links: Vec<_> = (0..NODE_COUNT).flat_map(list_links).collect();
    assert_on_time_beside_false_claims(Network::configure_mesh(NODE_COUNT, &links));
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
    for chunk in block.chunks.iter().rev().take(DEADLINE_MS as usize / 50) {
        let duty = Some(Duty { is_handover: true, ..Duty::default() });
        let message = Message::Chunk { id: block.get_commitment_id(), duty, chunk: chunk.to_raw() };
        network.advance_time(10);
        network.inject_message(9, 8, &message);
        network.advance_time(40);
    }
    network.assert_delivered(&block);
}
