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
