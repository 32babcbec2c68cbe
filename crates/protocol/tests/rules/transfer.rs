//! P3: every honest, connected node holds the witness within the deadline.

use witness_commitment::CHUNK_LEN;

use crate::harness::*;

const DIAMOND: [(usize, usize); 4] = [(0, 1), (0, 2), (1, 3), (2, 3)];

/// Applies `apply_fault` to each node in `faulty_nodes` while a block is in flight, and requires
/// that block and the next one to be on time.
fn assert_survives(
    mut network: Network,
    faulty_nodes: &[usize],
    apply_fault: fn(&mut Network, usize),
) {
    let block = Block::new(PRODUCER, 1, 12 * MIB);
    network.publish_block(&block);
    network.advance_time(60);
    assert!(!network.is_held(3, &block));
    faulty_nodes.iter().for_each(|node| apply_fault(&mut network, *node));
    network.advance_time(DEADLINE_MS - 60);
    network.assert_delivered(&block);
    network.assert_on_time(&Block::new(PRODUCER, 2, 4 * MIB));
    network.assert_no_evidence();
}

fn assert_survives_in_both_topologies(apply_fault: fn(&mut Network, usize)) {
    assert_survives(Network::configure_mesh(4, &DIAMOND).start(), &[1], apply_fault);
    assert_survives(Network::start_managed(15), &[1, 7, 14], apply_fault);
}

#[test]
fn delivers_every_length_around_a_chunk_boundary() {
    let mut network = Network::start_managed(5);
    let lens = [1, CHUNK_LEN - 1, CHUNK_LEN, CHUNK_LEN + 1, 64 * CHUNK_LEN, 64 * CHUNK_LEN + 1];
    for (height, witness_len) in (1..).zip(lens) {
        network.assert_on_time(&Block::new(PRODUCER, height, witness_len));
    }
}

#[test]
fn large_witness_crosses_six_hops_on_time() {
    Network::start_line(7).assert_on_time(&Block::new(PRODUCER, 1, 60 * MIB));
}

#[test]
fn roster_nodes_download_about_one_copy() {
    let mut network = Network::start_managed(64);
    network.assert_on_time(&Block::new(PRODUCER, 1, 4 * MIB));
    let received_bytes: u64 =
        (1..64).map(|node| network.get_node(node).get_counters().chunk_bytes_received).sum();
    let ratio = received_bytes as f64 / (63 * 4 * MIB) as f64;
    assert!(ratio <= 1.05, "download ratio {ratio}");
}

#[test]
fn routes_around_servers_that_crash_in_mid_body() {
    assert_survives_in_both_topologies(Network::crash_node);
}

#[test]
fn routes_around_servers_that_pause_in_mid_body() {
    assert_survives_in_both_topologies(|network, node| network.pause_node(node, 60_000));
}

#[test]
fn routes_around_servers_that_are_cut_off_in_mid_body() {
    assert_survives_in_both_topologies(|network, node| network.hosts[node].is_cut_off = true);
}

#[test]
fn routes_around_servers_that_trickle_from_mid_body() {
    assert_survives_in_both_topologies(|network, node| {
        network.start_adversary(node, Adversary::Trickle { mbit: 2.0 });
    });
}

#[test]
fn routes_around_servers_that_offer_and_never_serve() {
    assert_survives_in_both_topologies(|network, node| {
        network.start_adversary(node, Adversary::Withhold)
    });
}

#[test]
fn routes_around_servers_whose_disk_is_full() {
    let mut network = Network::start_managed(10);
    for node in [1, 2] {
        (network.hosts[node].is_disk_full, network.hosts[node].is_faulty) = (true, true);
    }
    network.assert_on_time(&Block::new(PRODUCER, 1, 12 * MIB));
}

/// Returns a network of 100 nodes in which every peer of the producer has the fault.
fn isolate_producer(apply_fault: fn(&mut Network, usize)) -> Network {
    let mut network = Network::start_managed(100);
    let direct_peers: Vec<usize> =
        (1..100).filter(|peer| !network.list_connections(PRODUCER, *peer).is_empty()).collect();
    assert!(direct_peers.len() < 60);
    direct_peers.iter().for_each(|peer| apply_fault(&mut network, *peer));
    network
}

#[test]
fn producer_finds_other_peers_when_all_of_its_own_pause() {
    isolate_producer(|network, node| network.pause_node(node, 60_000))
        .assert_on_time(&Block::new(PRODUCER, 1, MIB));
}

#[test]
fn producer_finds_other_peers_when_all_of_its_own_crash() {
    isolate_producer(Network::crash_node).assert_on_time(&Block::new(PRODUCER, 1, MIB));
}

#[test]
fn producer_finds_other_peers_when_all_of_its_own_withhold() {
    isolate_producer(|network, node| network.start_adversary(node, Adversary::Withhold))
        .assert_on_time(&Block::new(PRODUCER, 1, MIB));
}

/// Half of all nodes are faulty here, so the deadline does not apply.
#[test]
fn stalled_nodes_dial_a_producer_whose_peers_collude() {
    let mut network = isolate_producer(|network, node| {
        network.start_adversary(node, Adversary::Withhold);
        // The claim to hold everything follows an empty offer, as it would from an honest node.
        let mut is_first_offer = true;
        network.set_filter(node, move |target, message| {
            if let Message::Offer(Offer { progress, .. }) = message
                && target == PRODUCER
                && std::mem::take(&mut is_first_offer)
            {
                progress.chunks = Default::default();
            }
            true
        });
    });
    let block = Block::new(PRODUCER, 1, MIB);
    network.publish_block(&block);
    network.advance_time(3000);
    network.assert_delivered(&block);
}

#[test]
fn requests_for_the_whole_witness_do_not_starve_the_producer() {
    // Eight further copies would occupy the producer's uplink for 1.6 s.
    let mut network = Network::start_managed(40);
    (1..=8).for_each(|node| network.start_adversary(node, Adversary::FloodRequests));
    network.assert_on_time(&Block::new(PRODUCER, 1, 24 * MIB));
}

#[test]
fn missing_body_causes_no_polling_and_delays_no_later_block() {
    let block = Block::new(PRODUCER, 1, 8 * MIB);
    let mut network = Network::configure_managed(6);
    network.set_producer_fault(&block, ProducerFault::WithholdWitness { served_fraction: 0.5 });
    let mut network = network.start();
    let count_messages = |network: &mut Network| {
        network.record_messages(3);
        network.advance_time(20_000);
        network.hosts[3].count_sent(|_| true)
    };
    let idle_count = count_messages(&mut network);
    network.publish_block(&block);
    network.advance_time(2000);
    network.assert_on_time(&Block::new(PRODUCER, 2, 8 * MIB));
    network.advance_time(10_000);
    let stalled_count = count_messages(&mut network);
    assert!(stalled_count <= 2 * idle_count, "{stalled_count} messages; {idle_count} when idle");
    assert_eq!(network.get_state(3, &block), WitnessState::Unavailable);
    network.assert_no_evidence();
}

#[test]
fn late_body_is_delivered_when_it_comes() {
    let mut network = Network::start_line(4);
    let block = Block::new(PRODUCER, 1, 8 * MIB);
    network.publish_block(&block);
    network.advance_time(20);
    network.crash_node(PRODUCER);
    network.advance_time(30_000);
    assert_eq!(network.get_state(3, &block), WitnessState::Unavailable);

    network.restart_node(PRODUCER);
    network.submit_header(PRODUCER, &block);
    (1..4).for_each(|node| network.demand_witness(node, &block));
    network.advance_time(5000);
    network.assert_delivered(&block);
}

#[test]
fn peer_that_never_reads_delays_no_node() {
    let mut network = Network::configure_mesh(4, &[(0, 1), (1, 2), (1, 3)]).start();
    let block = Block::new(PRODUCER, 1, 40 * MIB);
    network.publish_block(&block);
    network.advance_time(15);
    network.inject_message(2, 1, &block.build_request());
    network.pause_node(2, 60_000);
    network.advance_time(DEADLINE_MS - 15);
    network.assert_delivered(&block);
    network.assert_on_time(&Block::new(PRODUCER, 2, 40 * MIB));
}

#[test]
fn peer_that_reads_slowly_delays_no_node() {
    let mut network = Network::configure_mesh(4, &[(0, 1), (1, 2), (1, 3)]).start();
    network.hosts[2].is_faulty = true;
    for height in 1..=3 {
        let block = Block::new(PRODUCER, height, 40 * MIB);
        network.publish_block(&block);
        // Node 2 reads for 5 ms in every 100 ms.
        for _ in 0..DEADLINE_MS / 100 {
            network.pause_node(2, 95);
            network.advance_time(100);
        }
        network.assert_delivered(&block);
        assert!(!network.is_held(2, &block));
    }
}

#[test]
fn private_producer_and_validator_work_through_sentries() {
    let mut network = Network::configure_managed(10);
    let roster = Network::build_roster(1, 2..10);
    network.hosts[2..].iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    for (private_node, sentry) in [(0, 2), (0, 3), (1, 8), (1, 9)] {
        network.hosts[private_node].config.roster = None;
        network.hosts[private_node].add_peer(sentry);
        network.hosts[sentry].config.private_peers.push(get_identity(private_node));
    }
    let mut network = network.start();
    network.assert_on_time(&Block::new(PRODUCER, 1, 20 * MIB));
    [2, 8].into_iter().for_each(|sentry| network.pause_node(sentry, 60_000));
    network.assert_on_time(&Block::new(PRODUCER, 2, 20 * MIB));
}

#[test]
fn peer_cannot_demote_a_block_by_announcing_it_first_as_recovered() {
    // Node 2 is faster than the producer's own announcement, and claims that the block is old.
    let mut network = Network::configure_mesh(4, &[(0, 1), (2, 1), (1, 3)]).start();
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    network.record_messages(1);
    let block = Block::new(PRODUCER, 2, MIB);
    let announce =
        wire::Announce { announcement: *block.announcement, sent_at_us: 0, age_us: u32::MAX };
    network.inject_message(2, 1, &Message::Announce(Box::new(announce)));
    network.assert_on_time(&block);
    let is_live_announce =
        |sent: &RawMessage| matches!(sent, Message::Announce(it) if it.age_us != u32::MAX);
    assert_eq!(network.hosts[1].count_sent(is_live_announce), 2);
}

/// A peer that has been pushed every chunk needs to send no frame about them.
#[test]
fn witness_that_a_silent_peer_holds_is_not_reported_as_unreached() {
    let (mut network, block) = (Network::start_line(2), Block::new(PRODUCER, 1, 100 * KIB));
    network.assert_on_time(&Block::new(PRODUCER, 2, MIB));
    network.set_filter(1, |_, message| {
        !matches!(message, Message::Offer(_) | Message::Request(_) | Message::Forecast(_))
    });
    network.publish_block(&block);
    network.advance_time(500);
    assert!(network.is_delivered(1, &block));
    network.set_filter(1, |_, _| true);
    network.advance_time(4000);
    assert_eq!(network.get_node(PRODUCER).get_counters().publishes_unreached, 0);
}
