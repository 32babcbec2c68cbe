//! A node that lacks a part of the rosters' history admits the same identities as its peers.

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
