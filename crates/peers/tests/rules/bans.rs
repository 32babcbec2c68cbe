//! The operator's bans, and the end of a removed node's admission.

use crate::harness::*;

#[test]
fn banned_target_is_reported_unreachable_and_dialed_only_after_the_unban() {
    let (mut host, identity) = (Host::start(build_config(3)), get_identity(1));
    host.peers.add_target(host.now, identity);
    assert_eq!(host.take_dials(), [identity]);
    host.peers.ban_identity(identity).unwrap();
    // The dial that was pending completes after the ban.
    assert_eq!(host.add_connection(identity, true), Err(CloseReason::BannedByOperator));
    assert_eq!(host.accept_node(1), Err(CloseReason::BannedByOperator));
    host.run_for(10 * SECOND_US);
    let mut outputs = host.take_outputs();
    outputs.dedup();
    assert_eq!(outputs, [Output::TargetUnreachable(identity)]);
    host.peers.unban_identity(&identity);
    host.run_for(TICK_US);
    assert_eq!(host.take_dials(), [identity]);
    assert_eq!(host.peers.sum_counters().ban_count, 0);
}

#[test]
fn ban_closes_the_connection_in_every_role() {
    let address = |index| PeerAddress { identity: get_identity(index), address: "a:1".into() };
    let mut host = Host::start(PeersConfig {
        peers: vec![address(2)],
        private_peers: vec![get_identity(3)],
        upstream_peers: vec![address(4)],
        reserved_observers: vec![get_identity(5)],
        observer_slot_count: 1,
        ..build_config(2)
    });
    for index in 1..=6 {
        let peer = host.accept_node(index).unwrap();
        let connection = host.peers.get_connection(peer);
        host.peers.ban_identity(get_identity(index)).unwrap();
        assert_eq!(host.take_closes(), [(connection, CloseReason::BannedByOperator)]);
        assert!(!host.is_admitted(index), "index is {index}");
    }
    assert_eq!(host.peers.list_peers().len(), 6);
}

#[test]
fn bans_are_bounded_and_exclude_the_own_identity() {
    let mut host = Host::start(build_config(2));
    let mut ban = |index| host.peers.ban_identity(get_identity(index));
    assert_eq!(ban(0), Err(BanError::OwnIdentity));
    (1..=BANS_MAX).for_each(|index| ban(index).unwrap());
    assert_eq!((ban(1), ban(BANS_MAX + 1)), (Ok(()), Err(BanError::TooManyBans)));
}

#[test]
fn removed_node_is_refused_only_while_its_removal_is_final() {
    let mut host = Host::start(build_config(5));
    host.apply_roster(build_roster(2, 100, 0..4)).unwrap();
    host.peers.set_height(host.now, 150);
    let peer = host.accept_node(4).unwrap();
    let connection = host.peers.get_connection(peer);
    host.peers.set_finalized_height(Some(99));
    assert_eq!(host.take_closes(), []);
    host.peers.set_finalized_height(Some(100));
    assert_eq!(host.take_closes(), [(connection, CloseReason::NotAdmitted)]);
    assert_eq!((host.is_admitted(3), host.is_admitted(4)), (true, false));
    host.peers.set_finalized_height(Some(99));
    assert!(host.is_admitted(4));
    host.peers.set_finalized_height(Some(150));
    host.apply_roster(build_roster(3, 200, 0..5)).unwrap();
    assert!(host.is_admitted(4), "a pending roster lists it again");
}

#[test]
fn unban_does_not_shorten_a_temporary_ban() {
    let (mut host, identity) = (Host::start(build_config(2)), get_identity(1));
    let peer = host.accept_node(1).unwrap();
    while host.peers.find_identity(&identity).is_some() {
        host.peers.record_offense(host.now, peer, CHUNK_LEN, false);
    }
    host.peers.ban_identity(identity).unwrap();
    host.peers.unban_identity(&identity);
    assert_eq!(host.peers.describe_peer(identity).temporary_ban_us, 2 * SECOND_US);
    assert_eq!(host.accept_node(1), Err(CloseReason::Banned));
    host.run_for(2 * SECOND_US);
    assert_eq!(host.peers.describe_peer(identity).temporary_ban_us, 0);
    assert!(host.is_admitted(1));
}
