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
fn process_at_the_roster_address_displaces_a_clone_and_is_not_displaced() {
    for (address, original) in [("192.0.2.1:7400", "192.0.2.1"), ("[2001:db8::7]:1", "2001:db8::")]
    {
        let mut roster = build_roster(1, 0, 0..2);
        roster.nodes[1].address = address.to_owned();
        let mut host = Host::start(PeersConfig { roster: Some(roster.into()), ..build_config(2) });
        let results = ["192.0.2.9", "192.0.2.8", original, "192.0.2.9", original].map(|source| {
            host.run_for(5 * SECOND_US);
            host.add_connection_from(get_identity(1), false, source.parse().ok()).is_ok()
        });
        assert_eq!(results, [true, false, true, false, false]);
    }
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

fn accept_observer(
    host: &mut Host,
    index: usize,
    source_index: u8,
) -> Result<PeerKey, CloseReason> {
    host.add_connection_from(get_identity(index), false, Some([127, 0, 0, source_index].into()))
}

/// Advances the time while every peer fetches chunks.
fn serve_peers(host: &mut Host, duration_s: u64) {
    for _ in 0..duration_s {
        host.run_for(SECOND_US);
        for peer in host.peers.iter_peers().collect::<Vec<_>>() {
            host.peers.record_frame(host.now, peer);
            host.peers.record_sent_chunk(peer, CHUNK_LEN);
        }
    }
}

#[test]
fn fetching_observers_of_fewer_sources_than_slots_cannot_exclude_another_source() {
    for source_count in [1, 7] {
        let mut host = Host::start(PeersConfig { observer_slot_count: 8, ..build_config(3) });
        let member = host.accept_node(1).unwrap();
        let mut indexes = 100..;
        let mut reconnect_hostile = |host: &mut Host, count| {
            for index in indexes.by_ref().take(count) {
                if let Some(peer) = host.peers.find_identity(&get_identity(index - 8)) {
                    host.disconnect_peer(peer);
                }
                let _ = accept_observer(host, index, (index % source_count) as u8);
            }
        };
        // They hold all slots, and have exhausted the budget of admissions.
        reconnect_hostile(&mut host, 257);
        assert_eq!(host.peers.count_connections(), 9);
        let honest = accept_observer(&mut host, 10, 200).unwrap();
        for _ in 0..200 {
            serve_peers(&mut host, 1);
            reconnect_hostile(&mut host, 1);
        }
        assert_eq!(host.peers.find_identity(&get_identity(10)), Some(honest));
        assert_eq!(host.peers.find_identity(&get_identity(1)), Some(member));
        assert!(host.is_admitted(2));
    }
}

#[test]
fn observer_slots_rotate_among_more_sources_than_slots() {
    let mut host = Host::start(PeersConfig { observer_slot_count: 2, ..build_config(3) });
    let oldest = accept_observer(&mut host, 10, 1).unwrap();
    serve_peers(&mut host, 1);
    accept_observer(&mut host, 11, 2).unwrap();
    serve_peers(&mut host, 58);
    assert_eq!(accept_observer(&mut host, 12, 3), Err(CloseReason::ConnectionLimit));

    serve_peers(&mut host, 3);
    assert_eq!(accept_observer(&mut host, 13, 2), Err(CloseReason::ConnectionLimit));
    let evicted = host.peers.get_connection(oldest);
    accept_observer(&mut host, 12, 3).unwrap();
    assert_eq!(host.take_closes(), [(evicted, CloseReason::ConnectionLimit)]);
}
