//! Observer slots go to the sources that have waited longest.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::harness::*;

const SLOT_COUNT: usize = 4;

fn try_accept_observer(host: &mut Host, index: usize) -> bool {
    let source = Some(Ipv4Addr::from(index as u32).into());
    host.add_connection_from(get_identity(index), false, source).is_ok()
}

/// Returns true if an observer that dials every second is admitted within `duration_s`, while all
/// hostile sources dial just before it, and fetch chunks if they have a slot.
fn is_admitted_within(duration_s: usize, hostile_count: usize, releases_slots: bool) -> bool {
    let mut host = Host::start(PeersConfig { observer_slot_count: SLOT_COUNT, ..build_config(3) });
    (0..duration_s).any(|second| {
        host.run_for(SECOND_US);
        for peer in host.peers.iter_peers().collect::<Vec<_>>() {
            host.peers.record_sent_chunk(peer, CHUNK_LEN);
            if releases_slots && second % 50 == 0 {
                host.disconnect_peer(peer);
            }
        }
        for index in 100..100 + hostile_count {
            try_accept_observer(&mut host, index);
        }
        try_accept_observer(&mut host, 10)
    })
}

#[test]
fn observer_gets_its_turn_beside_more_hostile_sources_than_slots() {
    for releases_slots in [false, true] {
        assert!(is_admitted_within(5 * 60 + 10, 5 * SLOT_COUNT, releases_slots));
    }
}

/// Nothing distinguishes an honest source from a hostile one, so the wait grows with their number.
#[test]
#[should_panic(expected = "the observer is still refused")]
fn observer_is_admitted_soon_beside_any_number_of_hostile_sources() {
    assert!(is_admitted_within(10 * 60, 200, false), "the observer is still refused");
}

/// Dials from each of `hostile_sources(second)`, and then from `honest_source`, every 4 s. Returns
/// the second in which the latter is admitted.
fn find_admission_time(
    honest_source: IpAddr,
    hostile_sources: impl Fn(u32) -> Vec<IpAddr>,
) -> Option<u32> {
    let mut host = Host::start(PeersConfig { observer_slot_count: SLOT_COUNT, ..build_config(3) });
    (0..80).step_by(4).find(|second| {
        host.run_for(4 * SECOND_US);
        for peer in host.peers.iter_peers().collect::<Vec<_>>() {
            host.peers.record_sent_chunk(peer, CHUNK_LEN);
        }
        for (source, index) in hostile_sources(*second).into_iter().zip(100..) {
            _ = host.add_connection_from(get_identity(index), false, Some(source));
        }
        host.add_connection_from(get_identity(10), false, Some(honest_source)).is_ok()
    })
}

#[test]
fn observer_waits_one_lease_beside_any_number_of_sources_of_another_network() {
    let build_ipv4 = |index: u32| IpAddr::from(Ipv4Addr::from_bits((10 << 24) + index));
    let build_ipv6 =
        |index: u32| IpAddr::from(Ipv6Addr::from_bits((0xfd00 << 112) + (u128::from(index) << 80)));
    for build_source in [build_ipv4, build_ipv6] {
        // With a step, all sources but those with slots dial only once.
        for step in [0, 100] {
            let count = if step == 0 { 5000 } else { 400 };
            let list_sources = |second| {
                let waiting = (0..count).map(|index| SLOT_COUNT as u32 + index + second * step);
                (0..SLOT_COUNT as u32).chain(waiting).map(build_source).collect()
            };
            let admitted_at = find_admission_time(build_source(1 << 16), list_sources);
            assert!(admitted_at.is_some(), "refused with step {step} beside {}", build_source(0));
        }
    }
}
