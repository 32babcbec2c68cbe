//! A node that lacks a part of the rosters' history admits the same identities as its peers.

use std::ops::Range;

use super::*;

fn is_admitted(network: &mut Network, host: usize, index: usize) -> bool {
    network.get_host(host).peers.list_admitted().contains_key(&get_identity(index))
}

fn set_height(network: &mut Network, height: u64) {
    network.hosts.values_mut().for_each(|host| host.peers.set_height(network.now, height));
    network.run_for(2 * SECOND_US);
}

#[test]
fn old_roster_file_admits_no_removed_identity_after_the_disk_is_lost() {
    let mut network = Network::start_line(4);
    for version in 2..=4 {
        (0..3).for_each(|index| network.apply_roster(index, build_roster(version, 3, &[])));
    }
    network.start_host(1, 4, None);
    network.apply_roster(1, build_roster(4, 3, &[]));
    network.run_for(2 * SECOND_US);
    assert!(!is_admitted(&mut network, 1, 3));
    network.restart_host(1, 4, None);
    assert!(!is_admitted(&mut network, 1, 3));
}

#[test]
fn node_that_got_a_cancelled_roster_after_its_height_drops_it() {
    let mut network = Network::start_line(3);
    let cancelled = Roster { effective_height: 8, ..build_roster(2, 4, &[]) };
    let corrected = Roster { effective_height: 8, ..build_roster(3, 3, &[]) };
    for index in [0, 2, 1] {
        if index == 1 {
            set_height(&mut network, 10);
        }
        network.apply_roster(index, cancelled.clone());
        network.apply_roster(index, corrected.clone());
    }
    set_height(&mut network, 11);
    assert!(!is_admitted(&mut network, 1, 3));
}

#[test]
fn previous_roster_stays_admitted_across_a_gap_in_versions_if_one_peer_lacks_it() {
    let mut network = Network::start_line(4);
    network.get_host(0).filter = |mut message| {
        if let RosterMessage::Status(status) = &mut message {
            status.offers.retain(|offer| offer.digest.version == 10);
        }
        Some(message)
    };
    (0..4).for_each(|index| network.apply_roster(index, build_roster(10, 3, &[])));
    set_height(&mut network, 5);
    assert!((0..3).all(|host| is_admitted(&mut network, host, 3)));
}

#[test]
fn joining_nodes_do_not_end_the_previous_roster_at_older_members() {
    let build_next = || {
        let mut roster = Roster { effective_height: 4, ..build_roster(20, 6, &[]) };
        roster.nodes.remove(2);
        roster
    };
    let mut network = Network::start_line(3);
    for index in 0..3 {
        network.apply_roster(index, build_roster(10, 3, &AUTHORITIES));
        network.apply_roster(index, build_next());
    }
    for index in 3..6 {
        let stored = StoredRosters::from(Arc::new(build_next()));
        network.stored.insert(index, serde_json::to_string(&stored).unwrap());
        network.restart_host(index, 3, None);
        let peers = &mut network.get_host(index).peers;
        peers.set_height(0, 3);
        (0..2).for_each(|member| peers.add_target(0, get_identity(member)));
    }
    set_height(&mut network, 3);
    assert_eq!(network.get_host(0).peers.count_connections(), 4);
    assert!((0..2).all(|host| is_admitted(&mut network, host, 2)));
}

/// Lets `host` choose every other one of `node_count` nodes as a peer.
fn add_targets(network: &mut Network, host: usize, node_count: usize) {
    let now = network.now;
    (0..node_count).for_each(|it| network.get_host(host).peers.add_target(now, get_identity(it)));
    network.run_for(2 * SECOND_US);
}

fn get_limit_mib(network: &mut Network, host: usize, height: u64) -> u64 {
    network.get_host(host).peers.get_rosters().get_max_witness_len(height) >> 20
}

fn build_limited_roster(version: u64, effective_height: u64, limit_mib: u64) -> Roster {
    let unsigned = build_roster(version, 4, &[]);
    let mut roster = Roster { effective_height, max_witness_mib: Some(limit_mib), ..unsigned };
    AUTHORITIES.iter().for_each(|it| sign_roster(&mut roster, &get_chain_id(), &get_key(*it)));
    roster
}

#[test]
fn node_takes_the_limit_of_an_expired_roster_that_it_never_had_from_its_peers() {
    let mut network = Network::start_line(4);
    network.stop_host(3);
    for (version, height, limit_mib) in [(2, 3, 160), (3, 6, 16), (4, 9, 16)] {
        network.apply_roster(0, build_limited_roster(version, height, limit_mib));
        network.run_for(2 * SECOND_US);
        set_height(&mut network, height);
    }
    network.start_host(3, 4, None);
    add_targets(&mut network, 3, 4);
    // Version 1 covers height 4 at first, and expires at height 9.
    for height in [3, 9] {
        network.get_host(3).peers.set_height(0, height);
        network.run_for(SECOND_US);
        assert_eq!([4, 6].map(|it| get_limit_mib(&mut network, 3, it)), [160, 16]);
    }
}

#[test]
fn one_peer_cannot_raise_the_limit_across_a_gap_in_versions() {
    let mut network = Network::start_line(4);
    network.get_host(0).filter = |mut message| {
        if let RosterMessage::Limits(limits) = &mut message {
            limits.iter_mut().for_each(|it| it.witness_len_max = 1 << 30);
        }
        Some(message)
    };
    add_targets(&mut network, 1, 4);
    for (version, height) in [(10, 3), (20, 6), (30, 100)] {
        network.apply_roster(0, build_limited_roster(version, height, 16));
        network.run_for(2 * SECOND_US);
    }
    set_height(&mut network, 7);
    assert_eq!([4, 8].map(|height| get_limit_mib(&mut network, 1, height)), [16, 16]);
}

#[test]
fn limit_that_was_inferred_from_lagging_peers_ends_when_they_catch_up() {
    let mut network = Network::start_line(4);
    (0..4).for_each(|host| add_targets(&mut network, host, 4));
    for version in [10, 20] {
        network.apply_roster(0, build_limited_roster(version, version / 10, 64));
        network.run_for(2 * SECOND_US);
    }
    set_height(&mut network, 3);
    // Without signatures, these rosters reach one node after the other.
    for host in 0..4 {
        for (version, height) in [(30, 6), (40, 100)] {
            let roster = build_limited_roster(version, height, 16);
            network.apply_roster(host, Roster { signatures: Vec::new(), ..roster });
        }
        network.run_for(SECOND_US);
    }
    assert_eq!([0, 1, 2, 3].map(|host| get_limit_mib(&mut network, host, 8)), [16; 4]);
}

/// Starts five nodes, of which `absent_hosts` are stopped while version 2 allows 160 MiB at height 4.
fn start_with_expired_roster(absent_hosts: Range<usize>) -> Network {
    start_line_with_expired_roster(5, absent_hosts)
}

fn start_line_with_expired_roster(host_count: usize, absent_hosts: Range<usize>) -> Network {
    let mut network = Network::start_line(host_count);
    absent_hosts.for_each(|host| network.stop_host(host));
    for (version, effective_height, limit_mib) in [(2, 3, 160), (3, 6, 16), (4, 9, 16)] {
        let unsigned = build_roster(version, host_count, &[]);
        let mut roster = Roster { effective_height, max_witness_mib: Some(limit_mib), ..unsigned };
        AUTHORITIES.iter().for_each(|it| sign_roster(&mut roster, &get_chain_id(), &get_key(*it)));
        network.apply_roster(0, roster);
        network.run_for(2 * SECOND_US);
        set_height(&mut network, effective_height);
    }
    network
}

/// Starts `hosts` together with empty disks. Each chooses all other nodes as peers.
fn replace_disks(network: &mut Network, hosts: Range<usize>, height: u64) {
    replace_line_disks(network, 5, hosts, height);
}

fn replace_line_disks(network: &mut Network, host_count: usize, hosts: Range<usize>, height: u64) {
    hosts.clone().for_each(|host| network.start_host(host, host_count, None));
    for host in hosts.clone() {
        let now = network.now;
        (0..host_count)
            .for_each(|it| network.get_host(host).peers.add_target(now, get_identity(it)));
    }
    network.run_for(5 * SECOND_US);
    hosts.for_each(|host| network.get_host(host).peers.set_height(0, height));
    network.run_for(SECOND_US);
}

#[test]
fn limit_of_an_expired_roster_survives_the_replacement_of_every_disk_and_a_restart() {
    let mut network = start_with_expired_roster(0..0);
    (0..5).for_each(|host| replace_disks(&mut network, host..host + 1, 9));
    (0..5).for_each(|host| network.restart_host(host, 5, None));
    for host in 0..5 {
        assert_eq!([4, 6].map(|it| get_limit_mib(&mut network, host, it)), [160, 16]);
    }
}

#[test]
fn peers_that_missed_an_expired_roster_do_not_outvote_those_that_had_it() {
    // At height 3, the validator of host 4 is catching up, and version 1 covers height 4.
    for height in [3, 9] {
        let mut network = start_with_expired_roster(2..5);
        replace_disks(&mut network, 2..4, 9);
        replace_disks(&mut network, 4..5, height);
        assert_eq!([4, 6].map(|it| get_limit_mib(&mut network, 4, it)), [160, 16]);
    }
}

#[test]
fn faulty_minority_cannot_store_a_limit_and_one_peer_cannot_raise_it() {
    for (faulty_count, expected_mib) in [(1, 160), (2, 1024)] {
        let mut network = start_with_expired_roster(4..5);
        for host in 0..faulty_count {
            network.get_host(host).filter = |mut message| {
                if let RosterMessage::Limits(limits) = &mut message {
                    limits.iter_mut().for_each(|it| it.witness_len_max = 1 << 30);
                }
                Some(message)
            };
        }
        // The faulty peers are the first to connect.
        (2..4).for_each(|host| network.stop_host(host));
        replace_disks(&mut network, 4..5, 9);
        (2..4).for_each(|host| network.restart_host(host, 5, None));
        network.run_for(30 * SECOND_US);
        assert_eq!([4, 6].map(|it| get_limit_mib(&mut network, 4, it)), [expected_mib, 16]);
        network.restart_host(4, 5, None);
        assert_eq!(get_limit_mib(&mut network, 4, 4), 160);
    }
}

/// The node cannot distinguish that peer from a faulty one.
#[test]
#[should_panic(expected = "the limit of the expired roster is unknown")]
fn node_takes_the_limit_of_an_expired_roster_that_only_one_peer_had() {
    let mut network = start_with_expired_roster(1..5);
    replace_disks(&mut network, 1..5, 9);
    assert_eq!(
        get_limit_mib(&mut network, 4, 4),
        160,
        "the limit of the expired roster is unknown"
    );
}

/// Two of five peers had version 2. The others still apply version 1 to height 4.
#[test]
#[should_panic(expected = "the limit of the expired roster is unknown")]
fn node_takes_the_limit_of_an_expired_roster_from_a_minority_while_most_peers_catch_up() {
    let mut network = start_line_with_expired_roster(6, 2..6);
    replace_line_disks(&mut network, 6, 2..6, 3);
    let limit_mib = get_limit_mib(&mut network, 5, 4);
    assert_eq!(limit_mib, 160, "the limit of the expired roster is unknown");
}
