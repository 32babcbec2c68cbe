//! A repeated publish reaches the nodes that lack the witness at once, and delays nothing else.

use crate::harness::*;

const NODE_COUNT: usize = 5;

/// Returns a roster, a full mesh, a line, and a roster whose producer is behind node 1.
fn list_networks() -> [Network; 4] {
    let links: Vec<_> =
        (0..NODE_COUNT).flat_map(|node| (0..node).map(move |peer| (peer, node))).collect();
    let mut private = Network::configure_managed(NODE_COUNT);
    let roster = Network::build_roster(1, 1..NODE_COUNT);
    private.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    private.hosts[PRODUCER].config.roster = None;
    private.hosts[PRODUCER].add_peer(1);
    private.hosts[1].config.private_peers.push(get_identity(PRODUCER));
    [
        Network::configure_managed(NODE_COUNT),
        Network::configure_mesh(NODE_COUNT, &links),
        Network::configure_line(NODE_COUNT),
        private,
    ]
}

#[test]
fn witness_whose_first_upload_failed_is_on_time_after_a_repeated_publish() {
    for outage_ms in [1000, 17_000] {
        for network in list_networks() {
            let mut network = network.start();
            let block = Block::new(PRODUCER, 1, 8 * MIB);
            network.publish_witness(&block);
            network.advance_time(30);
            network.crash_node(PRODUCER);
            network.hosts[PRODUCER].stored_bodies.clear();
            network.advance_time(outage_ms);
            network.restart_node(PRODUCER);
            assert!(network.get_accepted(1, &block).is_some() && !network.is_held(1, &block));

            network.publish_witness(&block);
            network.advance_time(DEADLINE_MS / 2);

            let late: Vec<_> = (1..NODE_COUNT).filter(|it| !network.is_held(*it, &block)).collect();
            assert!(late.is_empty(), "nodes {late:?} are late after outage_ms {outage_ms}");
        }
    }
}

#[test]
fn repeats_of_delivered_witnesses_are_not_sent_and_do_not_delay_the_next_block() {
    for has_disk_cache in [true, false] {
        for mut network in list_networks().into_iter().take(3) {
            for host in &mut network.hosts[1..] {
                (host.config.memory_cache_bytes, host.has_disk_cache) =
                    (4 * MIB as u64, has_disk_cache);
            }
            let mut network = network.start();
            let blocks: Vec<_> = (1..=8).map(|it| Block::new(PRODUCER, it, 2 * MIB)).collect();
            blocks.iter().for_each(|block| network.assert_on_time(block));
            network.restart_node(PRODUCER);
            network.advance_time(8000);

            blocks.iter().for_each(|block| network.publish_block(block));
            network.advance_time(200);

            assert_eq!(network.get_node(PRODUCER).get_counters().chunk_bytes_sent, 0);
            network.assert_on_time(&Block::new(PRODUCER, 9, 2 * MIB));
        }
    }
}

/// Without a scatter, all peers would request the same chunks from the producer.
#[test]
fn witness_is_scattered_to_peers_that_connect_within_its_deadline() {
    let mut network = Network::start_managed(8);
    let block = Block::new(PRODUCER, 1, 16 * MIB);
    network.hosts[PRODUCER].is_cut_off = true;
    network.publish_witness(&block);
    network.advance_time(3000);
    network.publish_witness(&block);
    network.advance_time(700);
    let sent_bytes = network.get_node(PRODUCER).get_counters().chunk_bytes_sent;

    network.hosts[PRODUCER].is_cut_off = false;
    (1..8).for_each(|node| network.open_connection(PRODUCER, node));
    network.advance_time(800);

    assert!((1..8).all(|node| network.is_held(node, &block)));
    let sent_bytes = network.get_node(PRODUCER).get_counters().chunk_bytes_sent - sent_bytes;
    assert!(sent_bytes < 40 * MIB as u64, "sent {sent_bytes} bytes of 16 MiB");
}
