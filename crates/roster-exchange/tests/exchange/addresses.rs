//! The length, storage and lifetime of address announcements.

use super::*;

#[test]
fn overlong_addresses_are_neither_applied_nor_forwarded() {
    let mut network = Network::start_line(3);
    for index in [0, 2] {
        let address = format!("127.0.0.1:{}{}", "0".repeat(40_000), index + 1);
        network.start_host(index, 3, Some(&address));
        network.get_host(index).address = get_address(index);
    }
    network.run_for(3 * SECOND_US);
    for index in [0, 2] {
        let address = network.get_host(1).peers.find_address(&get_identity(index)).unwrap();
        assert!(address == get_address(index), "the address has {} bytes", address.len());
    }
}

#[test]
fn longest_addresses_of_many_nodes_fit_frames_and_budgets() {
    const NODE_COUNT: usize = 100;
    let build_address = |prefix: &str, index: usize| format!("{prefix}{index:0252}:65535");
    let mut roster = build_roster(2, NODE_COUNT, &[]);
    (roster.nodes.iter_mut().zip(0..))
        .for_each(|(it, index)| it.address = build_address("a", index));
    let mut network = Network::start_line(NODE_COUNT);
    (0..NODE_COUNT).for_each(|index| network.apply_roster(index, roster.clone()));
    network.run_for(TICK_US);
    for index in 0..NODE_COUNT {
        network.restart_host(index, NODE_COUNT, Some(&build_address("b", index)));
    }
    network.get_host(0).address = build_address("a", 0);
    (1..NODE_COUNT).for_each(|index| network.get_host(index).peers.add_target(0, get_identity(0)));
    network.run_for(15 * SECOND_US);
    for host in network.hosts.values() {
        assert_eq!(host.peers.sum_counters().useless_bytes_received, 0);
        for index in 0..NODE_COUNT {
            let expected = build_address("b", index);
            assert_eq!(host.peers.find_address(&get_identity(index)), Some(&*expected));
        }
    }
}

#[test]
fn last_node_to_change_its_address_reconnects() {
    let mut network = Network::start_line(3);
    for index in 0..3 {
        network.restart_host(index, 3, Some(&format!("moved{index}.test:1")));
        network.get_host(index).peers.add_target(0, get_identity((index + 1) % 3));
        network.run_for(2 * SECOND_US);
        assert_ne!(network.get_host(index).peers.count_connections(), 0, "node {index}");
    }
}

#[test]
fn later_roster_address_overrides_advertised_address_until_the_setting_changes() {
    let expect_address = |network: &mut Network, expected: &str| {
        network.run_for(2 * SECOND_US);
        assert_eq!(network.get_host(0).peers.find_address(&get_identity(1)), Some(expected));
    };
    for advertised_address in ["advertised.test:1", &get_address(1)] {
        let mut network = Network::start_line(2);
        network.restart_host(1, 2, Some(advertised_address));
        expect_address(&mut network, advertised_address);
        // With version 3, no admitted roster has the entry that the announcement changed.
        for version in [2, 3] {
            let mut roster = build_roster(version, 2, &[]);
            roster.nodes[1].address = "listed.test:1".to_owned();
            (0..2).for_each(|index| network.apply_roster(index, roster.clone()));
            expect_address(&mut network, "listed.test:1");
            network.restart_host(1, 2, Some(advertised_address));
            expect_address(&mut network, "listed.test:1");
        }
        network.restart_host(1, 2, Some("edited.test:1"));
        expect_address(&mut network, "edited.test:1");
    }
}

#[test]
fn new_advertised_address_overrides_a_roster_that_the_node_has_yet_to_download() {
    let apply_address = |network: &mut Network, version, address: &str| {
        let mut roster = build_roster(version, 2, &[]);
        roster.nodes[1].address = address.to_owned();
        AUTHORITIES.iter().for_each(|it| sign_roster(&mut roster, &get_chain_id(), &get_key(*it)));
        network.apply_roster(0, roster);
    };
    let expect_address = |network: &mut Network, expected: &str| {
        network.run_for(3 * SECOND_US);
        assert_eq!(network.get_host(0).peers.find_address(&get_identity(1)), Some(expected));
    };
    let mut network = Network::start_line(2);
    apply_address(&mut network, 2, "listed.test:1");
    expect_address(&mut network, "listed.test:1");
    // The first start with the empty disk reaches no peer.
    network.stop_host(0);
    network.start_host(1, 2, Some("advertised.test:1"));
    network.run_for(SECOND_US);
    network.restart_host(0, 2, None);
    for _ in 0..2 {
        network.restart_host(1, 2, Some("advertised.test:1"));
        expect_address(&mut network, "advertised.test:1");
    }
    apply_address(&mut network, 3, "later.test:1");
    network.restart_host(1, 2, Some("advertised.test:1"));
    expect_address(&mut network, "later.test:1");
}

#[test]
fn overridden_advertised_address_does_not_return_with_the_original_entry() {
    for should_restart in [false, true] {
        let mut network = Network::start_line(2);
        network.restart_host(1, 2, Some("advertised.test:1"));
        network.run_for(2 * SECOND_US);
        for (version, address) in [(2, "listed.test:1"), (3, &get_address(1))] {
            let mut roster = build_roster(version, 2, &[]);
            roster.nodes[1].address = address.to_owned();
            (0..2).for_each(|index| network.apply_roster(index, roster.clone()));
            network.run_for(2 * SECOND_US);
            if should_restart {
                network.restart_host(1, 2, Some("advertised.test:1"));
                network.run_for(2 * SECOND_US);
            }
            assert_eq!(network.get_host(0).peers.find_address(&get_identity(1)), Some(address));
        }
    }
}
