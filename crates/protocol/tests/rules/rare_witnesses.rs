//! A roster member reads a witness that one node holds. Only the nodes on its path download it.

use std::sync::Arc;

use crate::harness::*;

const MEMBER_COUNT: usize = 60;

/// Publishes `block`, and restarts all nodes. Afterwards only `holder` has its body.
fn start_with_one_holder(network: Network, holder: usize, block: &Block) -> Network {
    let mut network = network.start();
    network.assert_on_time(block);
    (100..106).for_each(|height| network.assert_on_time(&Block::new(PRODUCER, height, KIB)));
    network.advance_time(10_000);
    for node in 0..network.hosts.len() {
        network.crash_node(node);
        network.hosts[node].stored_bodies.retain(|id, _| node == holder || id.height != 1);
    }
    let mut network = network.start();
    network.advance_time(10_000);
    network
}

/// Returns a member that has no connection to `node`.
fn find_distant_member(network: &Network, node: usize) -> usize {
    let is_distant = |it: &usize| *it != node && network.list_connections(*it, node).is_empty();
    (1..MEMBER_COUNT).find(is_distant).unwrap()
}

/// Reads `block` at `reader` within `timeout_ms`, and returns the other nodes that receive chunks
/// until 10 s later.
fn list_other_downloaders(
    network: &mut Network,
    reader: usize,
    block: &Block,
    timeout_ms: u64,
) -> Vec<usize> {
    let get_bytes =
        |network: &Network, node| network.get_node(node).get_counters().chunk_bytes_received;
    let byte_counts = Vec::from_iter((0..network.hosts.len()).map(|it| get_bytes(network, it)));
    network.submit_header(reader, block);
    let is_delivered = (0..timeout_ms / 250).any(|_| {
        network.demand_witness(reader, block);
        network.advance_time(250);
        network.is_delivered(reader, block)
    });
    assert!(is_delivered, "the read exceeds {timeout_ms} ms");
    network.advance_time(10_000);
    let has_downloaded = |node: &usize| get_bytes(network, *node) > byte_counts[*node];
    (0..network.hosts.len()).filter(|node| *node != reader).filter(has_downloaded).collect()
}

/// Adds a chain of `private_count` private nodes behind `sentry`. The last has the highest index.
fn configure_private_chain(sentry: usize, private_count: usize) -> Network {
    let mut network = Network::configure_mesh(MEMBER_COUNT + private_count, &[]);
    let roster = Network::build_roster(1, 0..MEMBER_COUNT);
    network.hosts[..MEMBER_COUNT].iter_mut().for_each(|it| it.config.roster = Some(roster.clone()));
    for node in MEMBER_COUNT..MEMBER_COUNT + private_count {
        let peer = if node == MEMBER_COUNT { sentry } else { node - 1 };
        network.hosts[node].add_peer(peer);
        network.hosts[peer].config.private_peers.push(get_identity(node));
    }
    network.hosts.last_mut().unwrap().config.roster_exchange.is_private = true;
    network
}

#[test]
fn member_that_dials_the_holder_makes_no_other_node_download() {
    let block = Block::new(PRODUCER, 1, MIB);
    let network = Network::configure_managed(MEMBER_COUNT);
    let mut network = start_with_one_holder(network, PRODUCER, &block);
    let reader = find_distant_member(&network, PRODUCER);
    assert_eq!(list_other_downloaders(&mut network, reader, &block, 500), [0; 0]);
}

#[test]
fn member_that_reads_from_a_very_slow_holder_makes_no_other_node_download() {
    let block = Block::new(PRODUCER, 1, 8 * MIB);
    let network = Network::configure_managed(MEMBER_COUNT);
    let mut network = start_with_one_holder(network, PRODUCER, &block);
    network.start_adversary(PRODUCER, Adversary::Trickle { mbit: 2.0 });
    let reader = find_distant_member(&network, PRODUCER);
    assert_eq!(list_other_downloaders(&mut network, reader, &block, 45_000), [0; 0]);
}

#[test]
fn only_the_sentry_downloads_the_witness_of_its_private_node() {
    let (block, sentry) = (Block::new(PRODUCER, 1, MIB), PRODUCER);
    let mut network =
        start_with_one_holder(configure_private_chain(sentry, 1), MEMBER_COUNT, &block);
    let reader = find_distant_member(&network, sentry);
    assert_eq!(list_other_downloaders(&mut network, reader, &block, 500), [sentry]);
}

/// The other sentry would search for its private node, and ask all of its neighbors in turn.
#[test]
fn private_node_fetches_nothing_for_the_neighbor_of_its_sentry() {
    let (block, sentries) = (Block::new(PRODUCER, 1, MIB), 1..MEMBER_COUNT);
    let mut network = configure_private_chain(1, 1);
    for sentry in sentries.step_by(3).skip(1) {
        network.hosts[MEMBER_COUNT].add_peer(sentry);
        network.hosts[sentry].config.private_peers.push(get_identity(MEMBER_COUNT));
    }
    let mut network = start_with_one_holder(network, PRODUCER, &block);
    let reader = find_distant_member(&network, PRODUCER);
    assert_eq!(list_other_downloaders(&mut network, reader, &block, 500), [0; 0]);
}

#[test]
fn member_reads_through_two_layers_of_sentries() {
    let block = Block::new(PRODUCER, 1, MIB);
    let mut network =
        start_with_one_holder(configure_private_chain(7, 2), MEMBER_COUNT + 1, &block);
    let reader = find_distant_member(&network, 7);
    list_other_downloaders(&mut network, reader, &block, 20_000);
}

#[test]
fn member_reads_from_a_private_node_although_another_holder_trickles() {
    let block = Block::new(PRODUCER, 1, 8 * MIB);
    let mut network = start_with_one_holder(configure_private_chain(7, 1), MEMBER_COUNT, &block);
    let (id, reader) = (block.get_commitment_id(), find_distant_member(&network, 7));
    network.crash_node(PRODUCER);
    let chunks = network.hosts[MEMBER_COUNT].stored_bodies[&id].clone();
    network.hosts[PRODUCER].stored_bodies.insert(id, chunks);
    network.restart_node(PRODUCER);
    network.advance_time(3000);
    network.start_adversary(PRODUCER, Adversary::Trickle { mbit: 1.0 });
    assert_eq!(list_other_downloaders(&mut network, reader, &block, 25_000), [7]);
}

/// The holder's address in the roster is that of a node which is down, so it has only the connections
/// that it has dialed.
#[test]
fn member_reads_through_a_neighbor_from_a_holder_that_it_cannot_dial() {
    let block = Block::new(PRODUCER, 1, MIB);
    let mut network = Network::configure_mesh(MEMBER_COUNT + 1, &[]);
    let mut roster = Roster::clone(&Network::build_roster(1, 0..MEMBER_COUNT));
    roster.nodes[PRODUCER].address =
        Network::build_roster(1, MEMBER_COUNT..=MEMBER_COUNT).nodes[0].address.clone();
    let roster = Arc::new(roster);
    network.hosts[..MEMBER_COUNT].iter_mut().for_each(|it| it.config.roster = Some(roster.clone()));
    network.hosts[MEMBER_COUNT].is_faulty = true;
    network.hosts[MEMBER_COUNT].is_cut_off = true;
    let mut network = start_with_one_holder(network, PRODUCER, &block);
    let reader = find_distant_member(&network, PRODUCER);
    list_other_downloaders(&mut network, reader, &block, 9000);
}

/// Starts a roster with `hop_count + 1` sites of three members, in which only adjacent sites reach each
/// other. Only `PRODUCER`, in the first site, has the bodies of `blocks`.
fn start_partitioned_roster(hop_count: usize, blocks: &[Block]) -> Network {
    let member_count = 3 * (hop_count + 1);
    let mut network = Network::start_managed(member_count);
    blocks.iter().for_each(|block| network.assert_on_time(block));
    (100..106).for_each(|height| network.assert_on_time(&Block::new(PRODUCER, height, KIB)));
    network.advance_time(10_000);
    for node in 0..member_count {
        network.crash_node(node);
        network.hosts[node].stored_bodies.retain(|id, _| node == PRODUCER || id.height >= 100);
    }
    let mut network = network.start();
    for (node, host) in network.hosts.iter_mut().enumerate() {
        host.unreachable_nodes =
            (0..member_count).filter(|it| (it / 3).abs_diff(node / 3) > 1).collect();
    }
    network.advance_time(60_000);
    assert_eq!(network.get_node(3 * hop_count).get_status().waiting_for, None);
    network
}

/// Reads `blocks` in order at `reader`, and returns the time that it took, or `None` after a minute.
fn measure_reads_ms(network: &mut Network, reader: usize, blocks: &[Block]) -> Option<u64> {
    blocks.iter().for_each(|block| network.submit_header(reader, block));
    (0..60_000).step_by(100).find(|_| {
        let Some(block) = blocks.iter().find(|it| !network.is_delivered(reader, it)) else {
            return true;
        };
        network.demand_witness(reader, block);
        network.advance_time(100);
        false
    })
}

#[test]
fn member_reads_from_a_holder_that_is_three_or_four_hops_away() {
    for (hop_count, limit_ms) in [(3, 18_000), (4, 40_000)] {
        let blocks = [Block::new(PRODUCER, 1, 100 * KIB)];
        let mut network = start_partitioned_roster(hop_count, &blocks);
        let duration_ms = measure_reads_ms(&mut network, 3 * hop_count, &blocks);
        assert!(
            duration_ms.is_some_and(|it| it < limit_ms),
            "{hop_count} hops: {duration_ms:?} ms"
        );
    }
}

#[test]
fn only_the_first_read_through_a_neighbor_waits_for_the_search_delay() {
    let blocks = Vec::from_iter((1..=8).map(|height| Block::new(PRODUCER, height, 100 * KIB)));
    let mut network = start_partitioned_roster(2, &blocks);
    let duration_ms = measure_reads_ms(&mut network, 6, &blocks);
    assert!(duration_ms.is_some_and(|it| it < 16_000), "{duration_ms:?} ms");
}

#[test]
fn searches_for_a_lost_witness_end_after_the_read() {
    let blocks = [Block::new(PRODUCER, 1, 100 * KIB)];
    let mut network = start_with_one_holder(Network::configure_managed(40), usize::MAX, &blocks[0]);
    for _ in 0..3 {
        assert_eq!(measure_reads_ms(&mut network, 1, &blocks), None);
    }
    network.advance_time(90_000);
    (0..40).for_each(|node| network.record_messages(node));
    network.advance_time(130_000);
    let is_request = |it: &RawMessage| matches!(it, RawMessage::Offer(offer) if offer.is_stalled);
    assert_eq!(network.hosts.iter().map(|host| host.count_sent(is_request)).sum::<usize>(), 0);
}

#[test]
fn producer_with_a_busy_uplink_reads_the_witnesses_that_it_missed() {
    let mut network = Network::configure_managed(3);
    network.hosts[PRODUCER].config.uplink_mbit = Some(100);
    let mut network = network.start();
    network.schedule_producer(0..3, 2, 1..=3, 1);
    network.crash_node(PRODUCER);
    let missed_blocks = Vec::from_iter((1..=3).map(|height| Block::new(1, height, 15 * MIB)));
    missed_blocks.iter().for_each(|block| network.assert_on_time(block));
    network.advance_time(10_000);
    network.restart_node(PRODUCER);
    network.schedule_producer([PRODUCER], 2, 1..=3, 1);
    let is_caught_up = (4..12).any(|height| {
        network.publish_block(&Block::new(PRODUCER, height, 11 * MIB));
        for block in &missed_blocks {
            network.submit_header(PRODUCER, block);
            network.demand_witness(PRODUCER, block);
        }
        network.advance_time(1000);
        missed_blocks.iter().all(|block| network.is_delivered(PRODUCER, block))
    });
    assert!(is_caught_up, "the missed witnesses take over 8 s");
}

/// Its peers cannot tell that the reader dials nobody.
#[test]
#[should_panic(expected = "the first read waits for the search delay")]
fn private_member_reads_without_the_search_delay() {
    let blocks = [Block::new(PRODUCER, 1, 100 * KIB)];
    let mut network = Network::configure_managed(6);
    network.hosts[2].config.roster_exchange.is_private = true;
    network.hosts[2].add_peer(1);
    network.hosts[2].add_peer(3);
    for node in [PRODUCER, 4, 5] {
        network.hosts[2].unreachable_nodes.insert(node);
        network.hosts[node].unreachable_nodes.insert(2);
    }
    let mut network = start_with_one_holder(network, PRODUCER, &blocks[0]);
    let duration_ms =
        measure_reads_ms(&mut network, 2, &blocks).expect("the read exceeds a minute");
    assert!(duration_ms < 9000, "the read took {duration_ms} ms");
    assert!(duration_ms < 1000, "the first read waits for the search delay: {duration_ms} ms");
}
