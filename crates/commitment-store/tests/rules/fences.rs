//! The report in a reply: its fence covers what the sender has dropped and what its peers have fenced,
//! and its ready heights omit those whose choices the sender could not fetch.

use witness_wire::{CatchUpReport, CatchUpRequest, SyncRequest};

use crate::harness::*;

const REQUESTER: usize = 0;
const SENDER: usize = 1;
const SOURCE: usize = 2;
/// Above every schedule.
const FIRST_FENCED_HEIGHT: u64 = 5_000_000;

/// Returns the report for all heights that `SENDER` gives to `REQUESTER`.
fn request_report(network: &mut Network) -> CatchUpReport {
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    network.hosts[SENDER].reply_filter =
        Some(Box::new(move |reply| sender.try_send(reply.clone()).unwrap()));
    let mut request = SyncRequest::new(0, BlockId::build_last(u64::MAX));
    request.catch_up = Some(Box::new(CatchUpRequest { needs_unscheduled: true, turns: vec![] }));
    let frame = Frame::Store(StoreMessage::SyncRequest(request));
    network.inject_frame(REQUESTER, SENDER, frame).unwrap();
    network.hosts[SENDER].reply_filter = None;
    receiver.try_recv().unwrap().catch_up.unwrap()
}

/// Returns whether the fence of that report covers each of `heights`.
fn request_fence(network: &mut Network, heights: &[u64]) -> Vec<bool> {
    let ranges = request_report(network).unlisted_heights;
    heights.iter().map(|height| ranges.iter().any(|range| range.contains(height))).collect()
}

/// Restarts `SENDER`, to which `SOURCE` reports commitments at `heights`.
fn start_beside_fence(heights: &[u64], is_requester_private: bool) -> Network {
    let mut network = Network::configure_line(3);
    let private_peers = is_requester_private.then(|| get_identity(REQUESTER));
    network.hosts[SENDER].config.private_peers = private_peers.into_iter().collect();
    let mut network = network.start();
    let ranges = Vec::from_iter(heights.iter().map(|height| *height..=*height));
    network.hosts[SOURCE].reply_filter = Some(Box::new(move |reply| {
        let reports = reply.catch_up.iter_mut();
        reports.for_each(|report: &mut CatchUpReport| report.unlisted_heights = ranges.clone());
    }));
    network.restart_node(SENDER);
    network
}

#[test]
fn fence_of_a_peer_is_passed_on_for_ten_minutes_and_always_to_private_peers() {
    let heights = [FIRST_FENCED_HEIGHT];
    for is_private in [false, true] {
        let mut network = start_beside_fence(&heights, is_private);
        network.advance_time(590_000);
        assert_eq!(request_fence(&mut network, &heights), [true], "is_private is {is_private}");
        network.advance_time(20_000);
        assert_eq!(request_fence(&mut network, &heights), [is_private]);
    }
}

#[test]
fn fence_with_more_ranges_than_the_limit_still_covers_every_height() {
    let heights = Vec::from_iter((0..200).map(|index| FIRST_FENCED_HEIGHT + 1000 * index));
    let mut network = start_beside_fence(&heights, false);
    assert_eq!(request_fence(&mut network, &heights), [true; 200]);
}

#[test]
fn fence_covers_a_tentative_choice_that_a_failover_has_discarded() {
    let mut network = Network::configure_line(3).start();
    network.hosts[SOURCE].is_paused = true;
    network.crash_node(SENDER);
    network.start_node(SENDER);
    network.inject_announcement(REQUESTER, SENDER, sign_block(10));
    network.update_schedule(SENDER, &build_update(2, 10, 10, OTHER_PRODUCER));
    assert_eq!(request_fence(&mut network, &[10, 11]), [true, false]);
}

/// Height 10 is final at the only ready peer. The two others are catching up.
#[test]
fn only_a_first_start_outvotes_a_finality_and_is_a_ready_source_below_it() {
    for is_first_start in [true, false] {
        let mut network =
            Network::configure(4, &[(REQUESTER, SENDER), (SENDER, SOURCE), (SENDER, 3)]).start();
        network.call_store(SOURCE, |store, now| store.set_finalized_height(now, 20));
        for node in [REQUESTER, 3] {
            network.hosts[node].reply_filter =
                Some(Box::new(crate::quorum_limits::report_catching_up));
        }
        match is_first_start {
            true => network.wipe_node(SENDER),
            false => network.restore_node(SENDER, network.hosts[SENDER].disk.clone()),
        }
        network.restart_node(SENDER);
        let ready_heights = request_report(&mut network).ready_heights;
        let is_ready = [10, 21].map(|height| ready_heights.iter().any(|it| it.contains(&height)));
        assert_eq!(is_ready, [is_first_start, true]);
    }
}
