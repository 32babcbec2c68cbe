//! Follower groups: readiness, old witnesses, and the separation of the two networks.

use std::ops::Range;
use std::sync::Arc;

use witness_protocol::wire::RosterMessage;

use crate::harness::*;

const VALIDATORS: Range<usize> = 0..5;
const GATEWAYS: Range<usize> = 5..7;
/// So many that some are no neighbor of a gateway.
const GROUP: Range<usize> = 5..85;
const SMALL_GROUP: Range<usize> = 5..11;

fn build_group_roster(version: u64, members: Range<usize>) -> Roster {
    let mut roster = Roster::clone(&Network::build_roster(version, members));
    for (index, node) in roster.nodes.iter_mut().enumerate() {
        (node.is_gateway, node.producers) = (index < GATEWAYS.len(), Vec::new());
    }
    roster
}

/// Each gateway has two of the validators other than the producer as its upstream peers.
fn configure_network(group: Range<usize>) -> Network {
    let mut network = Network::configure_mesh(group.end, &[]);
    let rosters = [Network::build_roster(1, VALIDATORS), Arc::new(build_group_roster(1, group))];
    for (node, host) in network.hosts.iter_mut().enumerate() {
        host.config.roster = Some(rosters[usize::from(node >= VALIDATORS.end)].clone());
    }
    for (gateway, peer) in [(5, 1), (5, 2), (6, 3), (6, 4)] {
        network.hosts[gateway].add_peer(peer);
        let config = &mut network.hosts[gateway].config;
        config.upstream_peers.append(&mut config.peers);
        network.hosts[peer].config.reserved_observers.push(get_identity(gateway));
    }
    network
}

fn start_nodes(network: &mut Network, nodes: Range<usize>) {
    nodes.for_each(|node| network.start_node(node));
    network.advance_time(4000);
}

fn count_ready(network: &Network, nodes: Range<usize>) -> usize {
    nodes.filter(|node| network.get_node(*node).get_status().waiting_for.is_none()).count()
}

#[test]
fn group_is_ready_only_through_its_upstream_network() {
    let mut network = configure_network(SMALL_GROUP);
    start_nodes(&mut network, SMALL_GROUP);
    assert_eq!(count_ready(&network, SMALL_GROUP), 0);
    start_nodes(&mut network, VALIDATORS);
    assert_eq!(count_ready(&network, SMALL_GROUP), SMALL_GROUP.len());

    // A ready follower has its readiness from upstream, and passes it on.
    GATEWAYS.chain([10]).for_each(|node| network.crash_node(node));
    start_nodes(&mut network, 10..11);
    assert_eq!(count_ready(&network, 10..11), 1);
}

#[test]
fn ready_gateway_is_no_quorum_for_a_validator() {
    let mut network = configure_network(SMALL_GROUP).start();
    VALIDATORS.for_each(|node| network.crash_node(node));
    start_nodes(&mut network, 1..2);
    assert!(network.get_peer(1, 5).connected);
    assert_eq!(count_ready(&network, 1..2), 0);
}

#[test]
fn hostile_follower_cannot_give_an_emptied_group_the_other_side_of_an_equivocation() {
    let (mut network, block) =
        (configure_network(SMALL_GROUP).start(), Block::new(PRODUCER, 1, MIB));
    network.assert_on_time(&block);
    for node in SMALL_GROUP {
        network.crash_node(node);
        network.hosts[node].wipe_disk();
    }
    start_nodes(&mut network, GATEWAYS.end..SMALL_GROUP.end);
    (network.hosts[PRODUCER].is_faulty, network.hosts[10].is_faulty) = (true, true);
    network.inject_message(10, 9, &build_announce(*block.build_conflict().announcement));
    network.advance_time(1000);
    network.broadcast_header(&block);
    assert_eq!(network.get_accepted(9, &block), None);

    start_nodes(&mut network, GATEWAYS);
    assert_ne!(network.get_accepted(9, &block), Some(block.build_conflict().get_commitment()));
}

#[test]
fn group_fetches_the_witnesses_of_an_outage_of_all_gateways() {
    let mut network = configure_network(SMALL_GROUP).start();
    let blocks = [1, 2, 3].map(|height| Block::new(PRODUCER, height, MIB));
    GATEWAYS.for_each(|node| network.crash_node(node));
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(2000);
    }
    start_nodes(&mut network, 6..7);
    blocks.iter().for_each(|block| network.submit_header(6, block));
    network.advance_time(2000);
    blocks.iter().for_each(|block| network.assert_delivered(block));
}

#[test]
fn follower_reads_a_final_witness_that_its_group_has_never_had() {
    let (mut network, block) = (configure_network(GROUP), Block::new(PRODUCER, 1, MIB));
    start_nodes(&mut network, VALIDATORS);
    network.assert_on_time(&block);
    network.advance_time(10_000);
    VALIDATORS
        .for_each(|node| network.call_node(node, |core, now| core.set_finalized_height(now, 9)));
    GROUP.for_each(|node| network.hosts[node].stored.store.finalized_height = Some(9));
    start_nodes(&mut network, GROUP);
    let is_distant = |node: &usize| {
        GATEWAYS.into_iter().all(|gateway| network.list_connections(*node, gateway).is_empty())
    };
    let reader = (GATEWAYS.end..GROUP.end).find(is_distant).unwrap();
    network.crash_node(reader);
    network.hosts[reader].wipe_disk();
    network.restart_node(reader);
    network.submit_header(reader, &block);
    for _ in 0..2 {
        network.demand_witness(reader, &block);
        network.advance_time(1000);
    }
    assert!(network.is_delivered(reader, &block), "{:?}", network.get_state(reader, &block));
}

#[test]
fn group_follows_a_rollback() {
    let mut network = configure_network(SMALL_GROUP).start();
    network.assert_on_time(&Block::new(PRODUCER, 5, MIB));
    for node in 0..SMALL_GROUP.end {
        network.call_node(node, |core, now| core.set_finalized_height(now, 5));
    }
    SMALL_GROUP.for_each(|node| network.roll_back(node, 2));
    network.advance_time(3000);
    VALIDATORS.for_each(|node| network.roll_back(node, 2));
    network.advance_time(2000);
    network.assert_on_time(&Block::new(PRODUCER, 3, MIB));
}

/// Both networks have the same authority here, so only the rules keep their rosters apart.
#[test]
fn rosters_stay_in_their_networks() {
    let (mut network, key) = (configure_network(SMALL_GROUP), get_producer_key(99));
    for host in &mut network.hosts {
        host.config.roster_exchange.authorities =
            Authorities::new(&[key.get_public_key()], None).unwrap();
    }
    GATEWAYS.for_each(|node| network.record_messages(node));
    let mut network = network.start();
    let validator_roster = Roster::clone(&Network::build_roster(2, VALIDATORS));
    let validator_roster = Roster { max_witness_mib: Some(256), ..validator_roster };
    let [validator_roster, group_roster] = [validator_roster, build_group_roster(3, SMALL_GROUP)]
        .map(|mut roster| {
            sign_roster(&mut roster, &get_chain_id(), &key);
            Arc::new(roster)
        });
    for gateway in GATEWAYS {
        network.set_filter(gateway, |target, message| {
            let is_roster = matches!(message, Message::Roster(_));
            assert!(!is_roster || target >= VALIDATORS.end, "{message:?} for validator {target}");
            true
        });
    }
    for (node, own, other) in
        [(0, &validator_roster, &group_roster), (10, &group_roster, &validator_roster)]
    {
        let result = network.call_node(node, |core, now| core.update_roster(now, other.clone()));
        assert_eq!(result, Err(RosterError::OtherNetwork(other.version)));
        network.call_node(node, |core, now| core.update_roster(now, own.clone())).unwrap();
    }
    network.advance_time(3000);
    for node in 0..SMALL_GROUP.end {
        let expected = if VALIDATORS.contains(&node) { &validator_roster } else { &group_roster };
        assert_eq!(network.get_node(node).get_roster(), Some(expected), "node {node}");
    }
    let is_request = |message: &RawMessage| matches!(message, Message::Roster(it) if matches!(**it, RosterMessage::Request(_)));
    assert_eq!(network.hosts[5].count_sent(is_request), 1);
    let report = network.get_node(5).describe_followers();
    assert_eq!((report.upstream_peer_count, report.higher_upstream_limit), (2, Some(256 << 20)));
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
}

#[test]
fn reserved_observer_takes_no_slot_and_is_never_evicted() {
    let mut network = configure_network(SMALL_GROUP);
    network.hosts[1].config.observer_slot_count = 1;
    for node in [9, 10] {
        network.hosts[node].config.roster = None;
        network.hosts[node].add_peer(1);
    }
    start_nodes(&mut network, 0..SMALL_GROUP.end);
    // Idle observers give way after 10 s.
    network.advance_time(30_000);
    let report = network.get_node(1).describe_followers();
    assert_eq!((report.observer_count, report.is_refusing_observers), (2, true));
    assert!(network.hosts[1].closes.iter().all(|(peer, _)| *peer != 5));
    assert!(!network.get_node(2).describe_followers().is_refusing_observers);
}

/// Returns the time from the first gateway that holds all of `blocks` until the last follower does.
fn measure_lag_ms(network: &mut Network, blocks: &[Block]) -> u64 {
    let mut lag_ms = 0;
    for _ in 0..3000 {
        let is_complete = |node| blocks.iter().all(|block| network.is_held(node, block));
        if GROUP.into_iter().all(is_complete) {
            return lag_ms;
        }
        lag_ms += if GATEWAYS.into_iter().any(is_complete) { 10 } else { 0 };
        network.advance_time(10);
    }
    panic!("the group lacks a block after 30 s");
}

/// A gateway scatters only live witnesses, so followers must request different chunks of the others.
#[test]
fn followers_get_the_blocks_of_an_outage_within_400_ms_of_a_gateway() {
    let mut network = configure_network(GROUP).start();
    let blocks = [1, 2, 3, 4, 5, 6].map(|height| Block::new(PRODUCER, height, MIB));
    VALIDATORS.for_each(|node| network.hosts[node].is_cut_off = true);
    blocks.iter().for_each(|block| network.publish_block(block));
    network.advance_time(16_000);
    VALIDATORS.for_each(|node| network.hosts[node].is_cut_off = false);
    let lag_ms = measure_lag_ms(&mut network, &blocks);
    blocks.iter().for_each(|block| network.assert_delivered(block));
    assert!(lag_ms <= 400, "missed blocks reach the followers late: {lag_ms} ms");
}
