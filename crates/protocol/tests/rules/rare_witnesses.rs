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
