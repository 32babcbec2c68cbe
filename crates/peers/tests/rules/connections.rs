use crate::harness::*;

#[test]
fn fifth_of_the_roster_cannot_take_the_slots_of_the_rest() {
    let mut host = Host::start(build_config(1000));
    for index in 1..1000 {
        host.accept_node(index).unwrap();
    }
    for index in 1..=200 {
        assert_eq!(host.accept_node(index), Err(CloseReason::Duplicate));
    }
    assert_eq!(host.peers.count_connections(), 999);
}

#[test]
fn at_the_limit_a_new_connection_evicts_one_that_is_of_no_use() {
    let mut host = Host::start(build_config(5000));
    let (target, supplier) = (host.accept_node(1).unwrap(), host.accept_node(2).unwrap());
    host.peers.add_target(host.now, get_identity(1));
    host.peers.record_useful_chunk(host.now, supplier, CHUNK_LEN);
    for index in 3..5000 {
        host.accept_node(index).unwrap();
    }
    assert_eq!(host.peers.count_connections(), INBOUND_CONNECTIONS_MAX + 1);
    assert_eq!(host.peers.find_identity(&get_identity(1)), Some(target));
    assert_eq!(host.peers.find_identity(&get_identity(2)), Some(supplier));
    assert_eq!(host.peers.sum_counters().penalty_count, 0);
}

#[test]
fn own_and_unknown_identities_are_refused() {
    let mut host = Host::start(build_config(3));
    assert_eq!(host.accept_node(0), Err(CloseReason::OwnIdentity));
    assert_eq!(host.accept_node(3), Err(CloseReason::NotAdmitted));
}

#[test]
fn both_ends_keep_the_same_one_of_two_simultaneous_dials() {
    for (own, other) in [(0, 1), (1, 0)] {
        for order in [[true, false], [false, true]] {
            let mut host =
                Host::start(PeersConfig { identity: get_identity(own), ..build_config(2) });
            let results =
                order.map(|is_outbound| host.add_connection(get_identity(other), is_outbound));
            let kept = host.peers.find_identity(&get_identity(other)).unwrap();
            assert_eq!(host.peers.is_outbound(kept), own < other, "{results:?}");
        }
    }
}

#[test]
fn silent_connection_gives_way_to_a_new_one() {
    let mut host = Host::start(build_config(2));
    let old = host.accept_node(1).unwrap();
    host.run_for(5 * SECOND_US);
    host.run_silently(SECOND_US);
    assert_eq!(host.accept_node(1), Err(CloseReason::Duplicate));
    host.run_silently(SECOND_US / 2);
    let mut states = PeerMap::new();
    states.insert(old, "old");
    states.insert(host.accept_node(1).unwrap(), "new");

    let connection = host.peers.get_connection(old);
    assert_eq!(
        host.peers.poll_output(),
        Some(Output::Close { connection, reason: CloseReason::Replaced })
    );
    assert_eq!(host.peers.poll_output(), Some(Output::Removed(old)));
    assert_eq!((states.remove(old), host.peers.get_identity(old)), (Some("old"), get_identity(1)));
}

#[test]
fn idle_connection_is_closed() {
    let mut host = Host::start(build_config(2));
    let peer = host.accept_node(1).unwrap();
    let connection = host.peers.get_connection(peer);
    host.run_silently(29 * SECOND_US);
    assert_eq!(host.take_closes(), []);
    host.run_silently(2 * SECOND_US);
    assert_eq!(host.take_closes(), [(connection, CloseReason::IdleTimeout)]);
}

#[test]
fn release_closes_only_roster_nodes_that_are_no_targets() {
    let mut host =
        Host::start(PeersConfig { private_peers: vec![get_identity(9)], ..build_config(3) });
    let peers = [1, 2, 9].map(|index| host.accept_node(index).unwrap());
    host.peers.add_target(host.now, get_identity(1));
    let released = host.peers.get_connection(peers[1]);
    peers.into_iter().for_each(|peer| host.peers.release_connection(peer));
    assert_eq!(host.take_closes(), [(released, CloseReason::Unneeded)]);
}

#[test]
fn observers_have_slots_of_their_own_and_no_credit() {
    let mut host = Host::start(PeersConfig { observer_slot_count: 2, ..build_config(3) });
    let observers = [10, 11].map(|index| host.accept_node(index).unwrap());
    assert_eq!(host.peers.get_role(observers[0]), PeerRole::Observer);
    assert_eq!(host.peers.get_credit_bytes(host.now, observers[0]), 0);
    assert_eq!(host.accept_node(12), Err(CloseReason::ConnectionLimit));
    assert!(host.is_admitted(1));

    host.peers.record_offense(host.now, observers[1], 100, false);
    let evicted = host.peers.get_connection(observers[1]);
    host.accept_node(12).unwrap();
    assert_eq!(host.take_closes(), [(evicted, CloseReason::ConnectionLimit)]);
}

#[test]
fn idle_observer_gives_up_its_slot_and_a_fetching_one_keeps_it() {
    let mut host = Host::start(PeersConfig { observer_slot_count: 2, ..build_config(3) });
    let [fetching, idle] = [10, 11].map(|index| host.accept_node(index).unwrap());
    host.run_for(9 * SECOND_US);
    host.peers.record_sent_chunk(fetching, CHUNK_LEN);
    assert_eq!(host.accept_node(12), Err(CloseReason::ConnectionLimit));

    host.run_for(2 * SECOND_US);
    let evicted = host.peers.get_connection(idle);
    host.accept_node(12).unwrap();
    assert_eq!(host.take_closes(), [(evicted, CloseReason::ConnectionLimit)]);
    assert_eq!(host.accept_node(11), Err(CloseReason::ConnectionLimit));
}

#[test]
fn new_observer_identities_are_admitted_at_a_bounded_rate() {
    let mut host = Host::start(PeersConfig { observer_slot_count: 2, ..build_config(3) });
    let admitted_count = (10..2000).filter(|index| host.is_admitted(*index)).count();
    assert!(admitted_count < 300, "{admitted_count}");
    assert_eq!(host.peers.list_peers(), []);
    host.run_for(2 * SECOND_US);
    assert!(host.is_admitted(2000));
}
