//! Stripe trees: how nodes without a cell forward, and what a lying peer can do to them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::harness::*;

const MESH_SIZE: usize = 16;
const WITNESS_LEN: usize = 8 * MIB;
/// A peer of the producer.
const ADVERSARY: usize = 1;

/// Starts a ring with chords, in which every node has four peers.
fn start_mesh() -> Network {
    let links: Vec<_> = (0..MESH_SIZE)
        .flat_map(|node| [1, 4].map(|distance| (node, (node + distance) % MESH_SIZE)))
        .collect();
    let mut network = Network::configure_mesh(MESH_SIZE, &links).start();
    network.advance_time(3000);
    network
}

fn sum_counters(network: &Network, get_count: impl Fn(&Counters) -> u64) -> u64 {
    let nodes = network.list_honest_nodes().into_iter();
    nodes.map(|node| get_count(&network.get_node(node).get_counters())).sum()
}

fn count_requests(network: &Network) -> u64 {
    sum_counters(network, |counters| counters.chunks_requested)
}

fn build_routes(changes: Vec<(u8, Route)>) -> Routes {
    let producer = get_producer_key(PRODUCER).get_public_key();
    Routes { producer, stripe_ms: 1, other_count: 0, changes }
}

fn list_changes(route: Route) -> Vec<(u8, Route)> {
    (0..STRIPE_COUNT as u8).map(|stripe| (stripe, route)).collect()
}

#[test]
fn every_node_downloads_one_copy_and_uploads_about_one_without_a_request() {
    let mut network = start_mesh();
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    assert_eq!(count_requests(&network), 0);
    assert_eq!(sum_counters(&network, |counters| counters.duplicate_bytes_received), 0);
    let get_sent_bytes = |node| network.get_node(node).get_counters().chunk_bytes_sent as usize;
    assert_eq!(get_sent_bytes(PRODUCER), WITNESS_LEN);
    let busiest_bytes = (0..MESH_SIZE).map(get_sent_bytes).max().unwrap();
    assert!(busiest_bytes <= WITNESS_LEN * 5 / 4, "the busiest node sent {busiest_bytes} bytes");
}

#[test]
fn trees_are_ready_for_the_first_block_after_a_rotation() {
    let mut network = start_mesh();
    network.schedule_producer(0..MESH_SIZE, 2, 2..=100, 9);
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    network.assert_on_time(&Block::new(9, 2, WITNESS_LEN));
    assert_eq!(count_requests(&network), 0);
}

#[test]
fn producer_without_lead_time_is_on_time() {
    let mut network = start_mesh();
    network.schedule_producer(0..MESH_SIZE, 2, 1..=100, 9);
    network.assert_on_time(&Block::new(9, 1, WITNESS_LEN));
}

#[test]
fn stable_trees_cause_no_traffic() {
    let mut network = start_mesh();
    network.advance_time(10_000);
    let message_count = sum_counters(&network, |counters| counters.route_messages_sent);
    assert!(message_count > 0);
    network.advance_time(10_000);
    assert_eq!(sum_counters(&network, |counters| counters.route_messages_sent), message_count);
}

#[test]
fn producer_between_two_halves_sends_a_copy_to_each() {
    let mut network = Network::configure_mesh(5, &[(3, 1), (1, 0), (0, 2), (2, 4)]).start();
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    assert_eq!(network.get_node(PRODUCER).get_counters().chunk_bytes_sent, 2 * WITNESS_LEN as u64);
    assert_eq!(count_requests(&network), 0);
}

#[test]
fn trees_form_again_around_crashed_nodes() {
    let mut network = start_mesh();
    [1, 6, 11].into_iter().for_each(|node| network.crash_node(node));
    network.advance_time(2000);
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    assert_eq!(count_requests(&network), 0);
}

/// Makes `ADVERSARY` claim the best route for every stripe, and send no chunk. `edit_have` alters its
/// offers. Requires two blocks to be on time, and nobody to be blamed.
fn assert_survives_false_routes(edit_have: fn(&mut Have)) {
    let mut network = start_mesh();
    let routes = build_routes(list_changes(Route::Offered { delay_ms: 0, path: [0; 8] }));
    for target in [2, 5, 13] {
        network.inject_message(ADVERSARY, target, &Message::Routes(Box::new(routes.clone())));
    }
    network.hosts[ADVERSARY].is_faulty = true;
    network.set_filter(ADVERSARY, move |_, message| {
        if let Message::Status(Status { have: Some(have), .. }) = message {
            edit_have(have);
        }
        !matches!(message, Message::Chunk { .. } | Message::Routes(_))
    });
    network.advance_time(3000);
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    network.assert_on_time(&Block::new(PRODUCER, 2, WITNESS_LEN));
    network.assert_no_evidence();
}

#[test]
fn false_route_with_true_offers_stalls_no_node() {
    assert_survives_false_routes(|_| {});
}

#[test]
fn false_route_without_offers_stalls_no_node() {
    assert_survives_false_routes(|have| have.chunks = Arc::default());
}

#[test]
fn false_route_with_one_offer_stalls_no_node() {
    assert_survives_false_routes(|have| have.chunks = Arc::new(ChunkSummary::build_full(1)));
}

#[test]
fn extreme_claims_in_routes_do_not_delay_delivery() {
    let mut network = start_mesh();
    let offer = Route::Offered { delay_ms: u16::MAX, path: [u16::MAX; 8] };
    for (target, route) in [(0, offer), (2, offer), (5, Route::Subscribed { height_ms: u16::MAX })]
    {
        let routes = Routes {
            stripe_ms: u16::MAX,
            other_count: u16::MAX,
            ..build_routes(list_changes(route))
        };
        network.inject_message(ADVERSARY, target, &Message::Routes(Box::new(routes)));
    }
    network.advance_time(500);
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    network.assert_no_evidence();
}

#[test]
fn stripe_out_of_range_is_blamed_on_its_sender() {
    let mut network = Network::start_line(3);
    network.hosts[1].is_faulty = true;
    let routes = build_routes(vec![(STRIPE_COUNT as u8, Route::Absent)]);
    network.inject_message(1, 2, &Message::Routes(Box::new(routes)));
    network.advance_time(100);
    assert_eq!(network.list_offenses(2), [("malformed_frame", 1)]);
}

#[test]
fn flood_of_routes_is_read_at_a_capped_rate() {
    let mut network = Network::start_line(3);
    network.hosts[1].is_faulty = true;
    let routes = build_routes(list_changes(Route::Offered { delay_ms: 1, path: [1; 8] }));
    let byte_count_max = 16 * MIB as u64;
    network.repeat_messages(1, 2, &[Message::Routes(Box::new(routes))], byte_count_max, 60_000);
    let byte_count = network.hosts[2].read_byte_counts[&1];
    assert!((MIB as u64..byte_count_max).contains(&byte_count), "read {byte_count} bytes");
}

#[test]
fn node_draws_a_new_tag_if_an_upstream_node_has_the_same() {
    let mut network = Network::configure_line(4).start();
    network.advance_time(1000);
    // Node 2 reveals its tag in the routes that it sends to node 3.
    let paths = Arc::new(std::sync::Mutex::new(Vec::new()));
    let recorded_paths = paths.clone();
    network.set_filter(2, move |_, message| {
        if let Message::Routes(routes) = message
            && let Some((_, Route::Offered { path, .. })) = routes.changes.first()
        {
            recorded_paths.lock().unwrap().push(*path);
        }
        true
    });
    let mut inject_path = |path| {
        let routes = build_routes(list_changes(Route::Offered { delay_ms: 200, path }));
        network.inject_message(1, 2, &Message::Routes(Box::new(routes)));
        network.advance_time(1000);
    };
    inject_path([0; 8]);
    let tag = paths.lock().unwrap().last().unwrap()[0];
    inject_path([tag; 8]);

    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    assert_eq!(count_requests(&network), 0);
}

#[test]
fn only_peer_of_the_producer_divides_the_stripes_among_its_peers() {
    // Four branches leave the entry, node 1, and meet only three hops below it.
    let branches = (2..6).flat_map(|node| [(1, node), (node, node + 4), (node + 4, node + 8)]);
    let ends = (10..14).flat_map(|node| (node + 1..14).map(move |other| (node, other)));
    let links: Vec<_> = [(PRODUCER, 1)].into_iter().chain(branches).chain(ends).collect();
    let mut network = Network::configure_mesh(14, &links).start();
    network.advance_time(4000);
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    let sent_bytes = network.get_node(1).get_counters().chunk_bytes_sent as usize;
    assert!(sent_bytes <= WITNESS_LEN * 3 / 2, "the entry sent {sent_bytes} bytes");
}

#[test]
fn producer_keeps_its_entries_while_the_offers_of_first_copies_are_only_delayed() {
    let mut network = start_mesh();
    // To the producer this looks like a repair further down.
    let entries = [1, 4, 12, 15];
    for entry in entries {
        network.set_filter(entry, |target, message| {
            if let (PRODUCER, Message::Status(Status { have: Some(have), .. })) = (target, message)
            {
                have.chunks = Arc::default();
            }
            true
        });
    }
    network.record_messages(PRODUCER);
    network.publish_block(&Block::new(PRODUCER, 1, 32 * MIB));
    network.advance_time(300);
    assert_eq!(network.hosts[PRODUCER].count_sent(is_route_change), 0);
}

fn is_route_change(message: &RawMessage) -> bool {
    matches!(message, Message::Routes(routes) if !routes.changes.is_empty())
}

#[test]
fn probes_expose_a_corrupting_node_to_all_of_its_peers() {
    let mut network = start_mesh();
    network.start_adversary(ADVERSARY, Adversary::CorruptChunks);
    network.assert_on_time(&Block::new(PRODUCER, 1, 32 * MIB));
    for node in [PRODUCER, 2, 5, 13] {
        assert_eq!(network.list_offenses(node), [("invalid_chunk", ADVERSARY)], "node {node}");
    }
}

/// Returns whether the producer moves a first copy within `duration_ms` of publishing, if `ADVERSARY`
/// sends no chunk to the nodes in `targets`.
fn is_entry_replaced(targets: &'static [usize], duration_ms: u64) -> bool {
    let mut network = start_mesh();
    network.hosts[ADVERSARY].is_faulty = true;
    network.set_filter(ADVERSARY, move |target, message| {
        !(matches!(message, Message::Chunk { .. }) && targets.contains(&target))
    });
    network.record_messages(PRODUCER);
    network.publish_block(&Block::new(PRODUCER, 1, 32 * MIB));
    network.advance_time(duration_ms);
    network.hosts[PRODUCER].count_sent(is_route_change) > 0
}

#[test]
fn producer_replaces_an_entry_that_does_not_answer_its_probes() {
    assert!(is_entry_replaced(&[PRODUCER], 250));
    assert!(!is_entry_replaced(&[], 700));
}

#[test]
fn producer_replaces_an_entry_that_answers_only_its_probes() {
    assert!(is_entry_replaced(&[2, 5, 13], 700));
}

#[test]
fn producer_replaces_an_entry_that_unsubscribes() {
    let mut network = start_mesh();
    network.record_messages(PRODUCER);
    network.inject_message(ADVERSARY, PRODUCER, &Message::Unsubscribe);
    network.advance_time(100);
    assert!(network.hosts[PRODUCER].count_sent(is_route_change) > 0);
}

#[test]
fn node_that_cannot_store_the_commitment_withdraws_its_routes() {
    let mut network = start_mesh();
    network.hosts[6].is_disk_full = true;
    network.record_messages(6);
    network.publish_block(&Block::new(PRODUCER, 1, WITNESS_LEN));
    network.advance_time(200);
    let is_withdrawal = |message: &RawMessage| match message {
        Message::Routes(routes) => routes.changes.iter().any(|(_, route)| *route == Route::Absent),
        _ => false,
    };
    assert!(network.hosts[6].count_sent(is_withdrawal) >= 4);
}

#[test]
fn last_chunk_is_requested_from_a_peer_that_has_not_offered_it() {
    const TARGET: usize = 6;
    let mut network = start_mesh();
    let is_dropped = Arc::new(AtomicBool::new(false));
    for peer in [2, 5, 7, 10] {
        let is_dropped = is_dropped.clone();
        network.set_filter(peer, move |target, message| match (target, message) {
            (TARGET, Message::Status(Status { have: Some(have), .. })) => {
                have.chunks = Arc::new(ChunkSummary::build_full(1));
                true
            }
            (TARGET, Message::Chunk { chunk, .. }) => {
                Blake3Chunks::get_index(chunk) != 5 || is_dropped.swap(true, Ordering::Relaxed)
            }
            _ => true,
        });
    }
    network.assert_on_time(&Block::new(PRODUCER, 1, WITNESS_LEN));
    assert!(is_dropped.load(Ordering::Relaxed));
}
