//! What a node that has pinned one side of an equivocation gets through its sentries or gateways.

use std::sync::Arc;

use crate::harness::*;

/// It holds the witness that `READER` pins.
const HOLDER: usize = 1;
/// The sentry or gateway of `READER`.
const ENTRY: usize = 2;
const READER: usize = 3;

fn configure_sentry() -> Network {
    let mut network = Network::configure_mesh(4, &[(PRODUCER, HOLDER), (HOLDER, ENTRY)]);
    network.hosts[READER].add_peer(ENTRY);
    let config = &mut network.hosts[ENTRY].config;
    config.private_peers.push(get_identity(READER));
    config.trusted_peers.push(get_identity(READER));
    network
}

fn configure_gateway() -> Network {
    let mut network = Network::configure_mesh(4, &[(PRODUCER, HOLDER)]);
    let mut roster = Roster::clone(&Network::build_roster(1, ENTRY..=READER));
    roster.nodes.iter_mut().for_each(|node| node.producers.clear());
    roster.nodes[0].is_gateway = true;
    let roster = Arc::new(roster);
    network.hosts[ENTRY..].iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    network.hosts[ENTRY].add_peer(HOLDER);
    let config = &mut network.hosts[ENTRY].config;
    config.upstream_peers.append(&mut config.peers);
    network.hosts[HOLDER].config.reserved_observers.push(get_identity(ENTRY));
    network
}

fn pin_side(network: &mut Network, node: usize, block: &Block) {
    let pin = Pin { witness_root: block.get_commitment().witness_root, witness_len: None };
    network
        .call_node(node, |core, now| core.pin_commitment(now, block.get_block_id(), pin))
        .unwrap();
}

/// Reads `block` at `READER` for up to 10 s. Returns the time of its delivery in milliseconds.
fn measure_read_ms(network: &mut Network, block: &Block) -> Option<u64> {
    (50..=10_000).step_by(50).find(|_| {
        network.demand_witness(READER, block);
        network.advance_time(50);
        network.is_delivered(READER, block)
    })
}

/// Lets `ENTRY` accept a conflict of the returned block, which `HOLDER` has and `READER` pins.
fn pin_side_that_entry_rejects(network: Network) -> (Network, Block) {
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
    let conflict = block.build_conflict();
    network.hosts[PRODUCER].is_faulty = true;
    network.crash_node(READER);
    network.inject_message(HOLDER, ENTRY, &conflict.build_announce());
    network.publish_block(&block);
    network.advance_time(2000);
    network.restart_node(READER);
    network.submit_header(READER, &block);
    assert!(network.is_delivered(HOLDER, &block));
    assert_eq!(network.get_state(READER, &block), WitnessState::Equivocated);
    pin_side(&mut network, READER, &block);
    assert_eq!(network.get_accepted(ENTRY, &block), Some(conflict.get_commitment()));
    (network, block)
}

/// An expected failure: P1 forbids the sentry to cache or serve a second witness of the block.
#[test]
#[should_panic(expected = "the pinned side is not delivered")]
fn private_node_gets_its_pinned_side_although_its_sentry_has_accepted_the_other() {
    let (mut network, block) = pin_side_that_entry_rejects(configure_sentry());
    assert!(measure_read_ms(&mut network, &block).is_some(), "the pinned side is not delivered");
}

/// An expected failure, for the same reason.
#[test]
#[should_panic(expected = "the pinned side is not delivered")]
fn follower_gets_its_pinned_side_although_its_gateway_has_accepted_the_other() {
    let (mut network, block) = pin_side_that_entry_rejects(configure_gateway());
    assert!(measure_read_ms(&mut network, &block).is_some(), "the pinned side is not delivered");
}

#[test]
fn pin_gives_a_sentry_or_gateway_no_second_witness_and_permits_an_import() {
    for network in [configure_sentry(), configure_gateway()] {
        let (mut network, block) = pin_side_that_entry_rejects(network);
        measure_read_ms(&mut network, &block);
        assert!(!network.is_held(ENTRY, &block));
        let expected = block.build_conflict().get_commitment();
        assert_eq!(network.get_accepted(ENTRY, &block), Some(expected));

        let result = network
            .call_node(READER, |core, now| core.prepare_import(now, block.get_block_id(), None));
        assert_eq!(result, Ok(block.announcement));
    }
}

/// `ENTRY` and `READER` lose their stores, and the height is final at `ENTRY`. Returns the duration of a
/// read whose header has the root. With `has_conflict`, node `PRODUCER` offers `ENTRY` a second witness.
fn measure_read_of_final_block_ms(is_loss_known: bool, has_conflict: bool) -> u64 {
    let mut network = configure_sentry();
    network.hosts[ENTRY].add_peer(PRODUCER);
    network.hosts[PRODUCER].add_peer(ENTRY);
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
    network.assert_on_time(&block);
    network.advance_time(10_000);
    for node in [ENTRY, READER] {
        network.crash_node(node);
        network.hosts[node].wipe_disk();
        network.hosts[node].stored.store.has_lost_data = is_loss_known;
    }
    network.hosts[PRODUCER].is_faulty = true;
    let conflict = has_conflict.then(|| *block.build_conflict().announcement);
    network.set_filter(PRODUCER, move |_, message| {
        if let Message::LookupReply(reply) = message {
            reply.announcement = conflict;
        }
        true
    });
    network.hosts[ENTRY].stored.store.finalized_height = Some(9);
    [ENTRY, READER].into_iter().for_each(|node| network.restart_node(node));
    let Header { height, block_hash, producer } = block.get_header();
    let witness_root = Some(block.get_commitment().witness_root);
    let header = PostedHeader { height, block_hash, producer, witness_root };
    network.call_node(READER, |core, now| core.add_header(now, header));
    measure_read_ms(&mut network, &block).expect("the read times out")
}

#[test]
fn second_witness_delays_a_read_behind_a_wiped_sentry_by_round_trips_only() {
    for is_loss_known in [true, false] {
        let [plain_ms, equivocated_ms] =
            [false, true].map(|it| measure_read_of_final_block_ms(is_loss_known, it));
        assert!(
            equivocated_ms <= plain_ms + 200,
            "equivocated_ms is {equivocated_ms}, plain_ms is {plain_ms}, is_loss_known is {is_loss_known}"
        );
    }
}
