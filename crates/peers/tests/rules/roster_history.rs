//! Rosters that were cancelled, have expired, or are unknown to a node.

use std::sync::Arc;

use crate::harness::*;

#[test]
fn cancelled_roster_does_not_return_after_its_height() {
    for corrected_height in [0, 3, 8] {
        let mut host = Host::start(build_config(4));
        let cancelled = build_roster(2, 8, 0..5);
        host.apply_roster(cancelled.clone()).unwrap();
        host.apply_roster(build_roster(3, corrected_height, 0..4)).unwrap();
        host.peers.set_height(host.now, 10);
        host.apply_roster(cancelled.clone()).unwrap();
        assert!(!host.is_admitted(4), "corrected_height is {corrected_height}");
        host.config.roster = Some(Arc::new(cancelled));
        host.restart();
        assert!(!host.is_admitted(4), "corrected_height is {corrected_height}, after a restart");
    }
}

#[test]
fn pending_roster_file_of_a_new_node_can_be_cancelled() {
    let roster = Some(Arc::new(build_roster(2, 8, 0..5)));
    let mut host = Host::start(PeersConfig { roster, ..build_config(1) });
    host.apply_roster(build_roster(3, 3, 0..4)).unwrap();
    assert!(!host.is_admitted(4));
}

#[test]
fn old_roster_file_is_not_the_previous_roster_of_an_upgraded_store() {
    let stored = Arc::new(build_roster(4, 500, 0..4)).into();
    let mut host = Host::start_with_state(build_config(5), stored);
    host.peers.set_height(host.now, 600);
    assert!(!host.is_admitted(4));
}

#[test]
fn joining_node_applies_no_lower_limit_before_its_height() {
    for (limit_mib, expected) in [(16, [128, 16]), (160, [160, 160])] {
        let roster = Roster { max_witness_mib: Some(limit_mib), ..build_roster(2, 100, 0..4) };
        let host = Host::start(PeersConfig { roster: Some(Arc::new(roster)), ..build_config(1) });
        let rosters = host.peers.get_rosters();
        assert_eq!([99, 100].map(|height| rosters.get_max_witness_len(height) / MIB), expected);
    }
}

#[test]
fn witness_within_the_limit_of_an_expired_roster_stays_valid() {
    let mut host = Host::start(build_config(4));
    for (version, limit_mib) in [(2, 200), (3, 8), (4, 8), (5, 8)] {
        let roster = build_roster(version, version * 10, 0..4);
        host.apply_roster(Roster { max_witness_mib: Some(limit_mib), ..roster }).unwrap();
        host.peers.set_height(host.now, version * 10);
        host.restart();
        assert_eq!(host.peers.get_rosters().get_max_witness_len(25), 200 * MIB);
    }
}

#[test]
fn overlong_address_and_secp256k1_identity_are_refused() {
    let mut roster = build_roster(1, 0, 1..3);
    roster.nodes[0].address = format!("127.0.0.1:{}1", "0".repeat(300));
    let error = roster.validate().unwrap_err().to_string();
    assert!(error.contains("has 311 bytes"), "{error}");

    let mut roster = build_roster(1, 0, 1..3);
    roster.nodes[0].identity = format!("0x{}", "ab".repeat(20)).parse().unwrap();
    let error = roster.validate().unwrap_err().to_string();
    assert!(error.contains("secp256k1"), "{error}");
}

#[test]
fn rosters_are_pending_again_after_a_rollback() {
    let mut host = Host::start(build_config(5));
    host.apply_roster(build_roster(2, 200, 0..4)).unwrap();
    host.apply_roster(build_roster(3, 900, 0..4)).unwrap();
    host.peers.set_height(host.now, 1000);
    let mut stored = host.read_stored();
    assert!(stored.lower_height(100));
    let mut host = Host::start_with_state(host.config, stored);
    host.apply_roster(build_roster(4, 950, 0..3)).unwrap();
    assert_eq!((host.get_active_version(), host.is_admitted(4)), (2, false));
    host.peers.set_height(host.now, 899);
    assert_eq!(host.get_active_version(), 3);
}

#[test]
fn joining_node_admits_a_removed_node_across_a_gap_in_versions() {
    let roster = Some(Arc::new(build_roster(20, 4, 0..4)));
    let mut host = Host::start(PeersConfig { roster, ..build_config(1) });
    host.apply_roster(build_roster(10, 0, 1..5)).unwrap();
    assert!(host.is_admitted(4));
    host.peers.set_height(host.now, 3);
    assert!(host.is_admitted(4), "the removed node is refused one version early");
}
