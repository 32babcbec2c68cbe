//! Each adversary and producer fault takes effect, and a fifth of the nodes running it do no harm.

use crate::harness::*;

const FAULTY_NODES: [usize; 2] = [3, 8];

/// Returns a network of 10 nodes after four blocks, the last three with the adversaries active.
fn run_adversary(adversary: Adversary) -> Network {
    let mut network = Network::start_managed(10);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    for node in FAULTY_NODES {
        network.record_messages(node);
        network.start_adversary(node, adversary);
    }
    for height in 2..=4 {
        network.assert_on_time(&Block::new(PRODUCER, height, 4 * MIB));
    }
    network
}

/// Returns the kinds of evidence at the honest nodes, which must blame only the faulty ones.
fn list_offense_kinds(network: &Network) -> Vec<&'static str> {
    let offenses =
        network.list_honest_nodes().into_iter().flat_map(|node| network.list_offenses(node));
    let (mut kinds, offenders): (Vec<_>, Vec<_>) = offenses.unzip();
    assert!(offenders.iter().all(|offender| network.hosts[*offender].is_faulty));
    kinds.sort_unstable();
    kinds.dedup();
    kinds
}

fn count_chunks_sent(network: &Network, node: usize) -> usize {
    network.hosts[node].count_sent(|sent| matches!(sent, Message::Chunk { .. }))
}

fn assert_flooded(network: &Network) {
    let counts = network.hosts[3].fault_handle.list_flood_counts();
    for node in network.list_honest_nodes() {
        assert!(counts[&get_identity(node)].byte_count > MIB as u64, "node {node}");
    }
}

#[test]
fn corrupt_chunks_are_blamed_on_their_servers() {
    assert_eq!(list_offense_kinds(&run_adversary(Adversary::CorruptChunks)), ["invalid_chunk"]);
}

#[test]
fn withholder_claims_everything_and_is_not_blamed() {
    let network = run_adversary(Adversary::Withhold);
    let count_offers = |is_counted: fn(u32) -> bool| {
        network.hosts[3].count_sent(|sent| {
            matches!(sent, Message::Offer(Offer { progress, .. }) if progress.id.height > 1
                && is_counted(progress.chunks.list_words(64).map(|(_, word)| word.count_ones()).sum()))
        })
    };
    assert!(count_offers(|chunk_count| chunk_count == 64) > 0);
    assert_eq!(count_offers(|chunk_count| chunk_count != 64), 0);
    assert_eq!(count_chunks_sent(&network, 3), 0);
    network.assert_no_evidence();
}

#[test]
fn trickler_keeps_its_rate_and_is_not_blamed() {
    let network = run_adversary(Adversary::Trickle { mbit: 4.0 });
    // 4 Mbit/s for 4.5 s are 34 chunks.
    assert!((1..=35).contains(&count_chunks_sent(&network, 3)));
    network.assert_no_evidence();
}

#[test]
fn forged_announcements_are_blamed_and_never_recorded() {
    let network = run_adversary(Adversary::ForgeAnnouncements);
    assert_eq!(list_offense_kinds(&network), ["invalid_signature"]);
    assert_eq!(network.get_node(1).get_status().commitment_count, 4);
}

#[test]
fn replayed_announcements_do_not_delay_delivery() {
    assert_flooded(&run_adversary(Adversary::ReplayAnnouncements));
}

#[test]
fn invalid_flood_is_blamed() {
    let network = run_adversary(Adversary::FloodInvalid);
    assert_flooded(&network);
    assert!(list_offense_kinds(&network).contains(&"invalid_signature"));
}

#[test]
fn request_flood_is_not_blamed() {
    let network = run_adversary(Adversary::FloodRequests);
    assert_flooded(&network);
    network.assert_no_evidence();
}

#[test]
fn equivocation_splits_the_peers_and_blames_only_the_producer() {
    let block = Block::new(PRODUCER, 1, 20 * MIB);
    let mut network = Network::configure_managed(9);
    network.set_producer_fault(&block, ProducerFault::Equivocate);
    let mut network = network.start();
    network.publish_block(&block);
    network.advance_time(2000);
    let is_first_side =
        |node: &usize| network.get_accepted(*node, &block).unwrap() == block.get_commitment();
    assert_eq!((1..9).filter(is_first_side).count(), 4);
    for node in 1..9 {
        assert_eq!(network.list_offenses(node), [("equivocation", PRODUCER)]);
    }
    network.assert_on_time(&Block::new(PRODUCER, 2, 20 * MIB));
}

#[test]
fn withheld_witness_is_served_only_in_part() {
    let block = Block::new(PRODUCER, 1, MIB);
    let mut network = Network::configure_line(2);
    network.set_producer_fault(&block, ProducerFault::WithholdWitness { served_fraction: 0.25 });
    let mut network = network.start();
    network.publish_block(&block);
    network.advance_time(10_000);
    let counters = network.get_node(1).get_counters();
    assert_eq!(counters.chunk_bytes_received - counters.duplicate_bytes_received, MIB as u64 / 4);
    network.assert_no_evidence();
}
