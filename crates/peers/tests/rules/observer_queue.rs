//! Observer slots go to the sources that have waited longest.

use std::net::Ipv4Addr;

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
