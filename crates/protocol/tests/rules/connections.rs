//! Admission, duplicate connections and roster changes.

use crate::harness::*;

/// Requires that `first` and `second` share one connection, which then lasts a minute.
fn assert_one_stable_connection(network: &mut Network, first: usize, second: usize) {
    network.advance_time(2000);
    let connections = network.list_connections(first, second);
    assert_eq!(connections.len(), 1);
    network.advance_time(60_000);
    assert_eq!(network.list_connections(first, second), connections);
}

#[test]
fn simultaneous_dials_leave_one_stable_connection() {
    let mut network = Network::configure_line(2);
    (0..2).for_each(|node| network.start_node(node));
    network.open_connection(0, 1);
    network.open_connection(1, 0);
    assert_one_stable_connection(&mut network, 0, 1);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
}

#[test]
fn peer_without_segments_is_refused_without_a_penalty_until_it_is_upgraded() {
    let mut network = Network::start_line(3);
    (0..3).for_each(|node| network.crash_node(node));
    network.hosts[2].config.extensions =
        wire::Extensions(wire::Extensions::SUPPORTED.0 & !wire::Extensions::SEGMENT.0);
    (1..3).for_each(|node| network.start_node(node));
    network.advance_time(10_000);
    assert!(network.hosts[1].closes.contains(&(2, CloseReason::UnsupportedRelease)));
    network.crash_node(2);
    network.hosts[2].config.extensions = wire::Extensions::SUPPORTED;
    [0, 2].into_iter().for_each(|node| network.start_node(node));
    assert_one_stable_connection(&mut network, 1, 2);
}

#[test]
fn connection_to_itself_is_closed_with_its_reason() {
    let mut network = Network::start_line(2);
    network.open_connection(0, 0);
    network.advance_time(1000);
    assert!(network.hosts[0].closes.contains(&(0, CloseReason::OwnIdentity)));
    assert_eq!(network.list_connections(0, 0), []);
}

/// Starts node 3 with the identity of `original`, `delay_ms` after the others. Both dial node 1.
fn start_with_shared_identity(original: usize, delay_ms: u64) -> Network {
    let mut network = Network::configure_mesh(4, &[(0, 1), (1, 2)]);
    network.hosts[3].config.identity = get_identity(original);
    network.hosts[3].add_peer(1);
    (0..3).for_each(|node| network.start_node(node));
    network.advance_time(delay_ms);
    network.start_node(3);
    network
}

#[test]
fn second_process_with_the_same_identity_does_not_displace_the_first() {
    // The identities of nodes 0 and 2 lie on either side of node 1's, as tie-breaks compare them.
    for original in [0, 2] {
        let mut network = start_with_shared_identity(original, 10_000);
        let connections = network.list_connections(1, original);
        assert_one_stable_connection(&mut network, 1, original);
        assert_eq!(network.list_connections(1, original), connections);
        assert_eq!(network.list_connections(1, 3), []);
        assert!(network.hosts[1].closes.contains(&(3, CloseReason::Duplicate)));
    }
}

#[test]
fn two_processes_that_start_together_with_one_identity_leave_one_stable_connection() {
    for (original, delay_ms) in [(0, 0), (2, 0), (0, 1000), (2, 1000)] {
        let mut network = start_with_shared_identity(original, delay_ms);
        network.advance_time(2000);
        let is_displaced = network.list_connections(1, original).is_empty();
        let (connected, other) = if is_displaced { (3, original) } else { (original, 3) };
        assert_one_stable_connection(&mut network, 1, connected);
        assert_eq!(network.list_connections(1, other), []);
        assert!(network.hosts[1].closes.contains(&(other, CloseReason::Duplicate)));
    }
}

#[test]
fn dial_during_a_pause_is_not_reported_as_a_shared_identity() {
    let mut network = Network::start_line(3);
    network.advance_time(3000);
    network.hosts.iter_mut().for_each(|host| host.closes.clear());
    network.pause_node(1, 2000);
    network.advance_time(2200);
    network.open_connection(0, 1);
    network.advance_time(1000);
    let closes: Vec<_> = network.hosts.iter().flat_map(|host| &host.closes).collect();
    assert!(!closes.is_empty());
    assert!(closes.iter().all(|(_, reason)| *reason != CloseReason::Duplicate), "{closes:?}");
    assert_one_stable_connection(&mut network, 0, 1);
}

#[test]
fn unknown_identity_is_not_admitted() {
    let mut network = Network::configure_mesh(3, &[(0, 1)]).start();
    network.open_connection(2, 1);
    network.advance_time(1000);
    assert_eq!(network.hosts[1].closes.last(), Some(&(2, CloseReason::NotAdmitted)));
    assert_eq!(network.list_connections(1, 2), []);
}

#[test]
fn node_is_due_two_seconds_after_a_long_partition() {
    for duration_ms in [5000, 20_000, 300_000] {
        let mut network = Network::start_managed(5);
        network.hosts[3].is_cut_off = true;
        network.advance_time(duration_ms);
        network.hosts[3].is_cut_off = false;
        network.advance_time(2000);
        network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    }
}

#[test]
fn roster_update_adds_and_removes_nodes_without_a_restart() {
    let mut network = Network::configure_managed(6);
    let first_roster = Network::build_roster(1, 0..5);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(first_roster.clone()));
    (0..6).for_each(|node| network.start_node(node));
    network.advance_time(2000);
    assert_eq!(network.get_node(5).get_status().connected_peer_count, 0);

    // The previous roster stays admitted, so node 4 leaves with the second update.
    for version in [2, 3] {
        let roster = Network::build_roster(version, [0, 1, 2, 3, 5].into_iter());
        for node in 0..6 {
            network.call_node(node, |node, now| node.update_roster(now, roster.clone())).unwrap();
        }
        network.advance_time(5000);
    }
    assert_eq!(network.list_connections(0, 4), []);
    network.crash_node(4);
    network.restart_node(5);
    assert_eq!(network.get_node(5).get_status().roster_version, Some(3));
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
}

#[test]
fn publish_is_unreached_only_at_a_node_that_expects_peers() {
    for (node_count, expected) in [(1, None), (2, Some(1))] {
        let mut network = Network::start_line(node_count);
        (1..node_count).for_each(|node| network.crash_node(node));
        network.publish_witness(&Block::new(PRODUCER, 1, MIB));
        network.advance_time(4000);
        assert_eq!(network.get_node(PRODUCER).get_unreached_height(), expected);
    }
}
