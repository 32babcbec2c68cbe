//! The work that a peer's requests and votes can cause, and what a peer gains by dialing a node.

use std::cell::Cell;
use std::time::Duration;

use witness_wire::{CatchUpReport, CatchUpRequest};

use crate::catch_up::{build_schedule, can_publish};
use crate::harness::*;
use crate::start_duration::measure_cpu_time;

const TURN_HEIGHT_COUNT: u64 = 90;

/// Starts a full mesh of five, whose schedule has `turn_count` turns of two producers.
fn start_with_turns(turn_count: u64) -> Network {
    let producers =
        [PRODUCER, OTHER_PRODUCER].map(|it| build_update(1, 1, 1, it).turns[0].producer);
    let turns = (0..turn_count).map(|index| VersionedTurn {
        first_height: TURN_HEIGHT_COUNT * index + 1,
        last_height: TURN_HEIGHT_COUNT * (index + 1),
        producer: producers[index as usize % 2],
        version: 1,
    });
    let schedule = Schedule::try_from(Vec::from_iter(turns)).unwrap();
    let mut network = Network::configure_full_mesh(5);
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = schedule.clone());
    network.start()
}

/// Returns the CPU time of 20 requests of node 1 to node 0, which name one turn over all heights.
fn measure_requests(network: &mut Network) -> Duration {
    let producer = build_update(1, 1, 1, PRODUCER).turns[0].producer;
    let turns =
        vec![VersionedTurn { first_height: 0, last_height: u64::MAX, producer, version: 1 }];
    let catch_up = Some(Box::new(CatchUpRequest { needs_unscheduled: true, turns }));
    let request = SyncRequest { catch_up, ..SyncRequest::new(0, BlockId::build_last(u64::MAX)) };
    let frame = Frame::Store(StoreMessage::SyncRequest(request));
    let measure_burst = |_| {
        network.advance_time(1000);
        measure_cpu_time(|| (0..20).for_each(|_| _ = network.inject_frame(1, 0, frame.clone())))
    };
    (0..10).map(measure_burst).min().unwrap()
}

#[test]
fn request_takes_bounded_time_in_the_number_of_turns() {
    let [short_duration, long_duration] = [1024, 65_536].map(|turn_count| {
        let mut network = start_with_turns(turn_count);
        network.hosts[0].disk.unscheduled_heights = vec![0..=u64::MAX];
        network.restart_node(0);
        measure_requests(&mut network)
    });
    assert!(
        long_duration < 8 * short_duration,
        "1,024 turns take {short_duration:?}, and 65,536 turns take {long_duration:?}"
    );
}

/// Node 4 keeps the heights above the schedule unconfirmed at node 0. Nodes 1 to 3 reconnect `round_count`
/// times, and claim 16 further single heights there in each reply.
fn fragment_heights(round_count: u64) -> Network {
    let mut network = start_with_turns(1456);
    network.hosts[4].reply_filter = Some(Box::new(|reply| {
        reply.is_lagging = true;
        reply.catch_up.iter_mut().for_each(|it| it.unlisted_heights = vec![1 << 30..=u64::MAX]);
    }));
    for node in 1..4 {
        let height = Cell::new((node as u64) << 40);
        network.hosts[node].reply_filter = Some(Box::new(move |reply| {
            let heights = (0..16).map(|_| height.replace(height.get() + 2));
            let ready_heights = heights.map(|it| it..=it).collect();
            reply.catch_up = Some(CatchUpReport { ready_heights, ..CatchUpReport::default() });
            reply.last_scheduled_height = u64::MAX;
        }));
    }
    network.restart_node(0);
    for _ in 0..round_count {
        for node in 1..4 {
            network.disconnect_nodes(0, node);
            network.connect_nodes(0, node);
        }
        network.advance_time(600);
    }
    network
}

#[test]
fn claims_of_single_heights_do_not_make_requests_ever_more_expensive() {
    let [few_duration, many_duration] = [2, 50].map(|round_count| {
        let mut network = fragment_heights(round_count);
        let reconnect = |_| {
            network.disconnect_nodes(0, 1);
            measure_cpu_time(|| network.connect_nodes(0, 1))
        };
        (0..10).map(reconnect).min().unwrap() + measure_requests(&mut network)
    });
    assert!(
        many_duration < 3 * few_duration,
        "few_duration is {few_duration:?}, many_duration is {many_duration:?}"
    );
}

#[test]
fn peer_with_fragmented_votes_is_still_polled_for_the_next_turn() {
    let mut network = Network::configure_line(2);
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = build_schedule(100));
    let mut network = network.start();
    let height = Cell::new(1 << 40);
    network.hosts[1].reply_filter = Some(Box::new(move |reply| {
        let heights = (0..16).map(|_| height.replace(height.get() + 2)).map(|it| it..=it);
        let last_height = std::mem::replace(&mut reply.last_scheduled_height, u64::MAX);
        let ready_heights = [0..=last_height].into_iter().chain(heights).collect();
        reply.catch_up = Some(CatchUpReport { ready_heights, ..CatchUpReport::default() });
    }));
    network.restart_node(0);
    network.advance_time(60_000);
    let update = build_update(1, 101, 200, PRODUCER);
    network.update_schedule(0, &update);
    network.add_header(0, &sign_block(100));
    network.advance_time(500);
    assert!(!can_publish(&network, 0, 101));
    network.update_schedule(1, &update);
    assert!(network.wait_until(|it| can_publish(it, 0, 101)) <= 200);
}

const DIALER: usize = 3;

/// Wipes node 0 of a triangle, and connects `DIALER`, which it does not know. Nodes 1 and 2 are paused.
fn restart_beside_dialer(reply_filter: Option<ReplyFilter>) -> Network {
    let mut network = Network::configure(4, &[(0, 1), (0, 2), (1, 2)]);
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = build_schedule(100));
    let mut network = network.start();
    network.hosts[DIALER].reply_filter = reply_filter;
    network.wipe_node(0);
    network.hosts[0].disk.schedule = build_schedule(100);
    (1..3).for_each(|node| network.hosts[node].is_paused = true);
    network.start_node(0);
    network.connect_nodes(0, DIALER);
    network
}

#[test]
fn ready_peer_is_a_quorum_at_once_only_if_the_node_has_dialed_it() {
    for (is_dialed, expected_ms) in [(true, 1000..=1100), (false, 11_000..=11_100)] {
        let mut network = restart_beside_dialer(None);
        if is_dialed {
            network.call_store(0, |store, _| store.set_dialed(get_identity(DIALER)));
        }
        let elapsed_ms = network.wait_until_ready(0);
        assert!(expected_ms.contains(&elapsed_ms), "{elapsed_ms} ms, is_dialed is {is_dialed}");
    }
}

#[test]
fn dialer_cannot_force_a_node_to_accept() {
    let mut network = restart_beside_dialer(Some(Box::new(|reply| {
        let forced_heights = vec![0..=u64::MAX];
        reply.catch_up = Some(CatchUpReport { forced_heights, ..CatchUpReport::default() });
    })));
    network.inject_announcement(DIALER, 0, sign_block(10));
    network.advance_time(20_000);
    assert!(!network.is_accepted(0, &sign_block(10)));
}

fn claim_announcement_above_schedule(reply: &mut SyncReply) {
    reply.is_lagging = true;
    reply.catch_up.iter_mut().for_each(|it| it.unlisted_heights = vec![150..=150]);
}

/// Gives node 0 a turn that its peers lack. Returns whether it can sign at height 150 within 2 s.
fn can_sign_in_new_turn(network: &mut Network) -> bool {
    network.update_schedule(0, &build_update(1, 101, 200, PRODUCER));
    network.advance_time(2000);
    can_publish(network, 0, 150)
}

#[test]
fn claim_of_an_unscheduled_announcement_counts_only_while_its_sender_is_dialed() {
    for (is_dialed, has_left) in [(false, false), (true, false), (true, true)] {
        let mut network = restart_beside_dialer(Some(Box::new(claim_announcement_above_schedule)));
        if is_dialed {
            network.call_store(0, |store, _| store.set_dialed(get_identity(DIALER)));
        }
        (1..3).for_each(|node| network.hosts[node].is_paused = false);
        network.advance_time(2000);
        if has_left {
            network.crash_node(DIALER);
        }
        let context = format!("is_dialed is {is_dialed}, has_left is {has_left}");
        assert_eq!(can_sign_in_new_turn(&mut network), !is_dialed || has_left, "{context}");
    }
}

#[test]
fn claim_of_a_known_peer_outlives_its_connection_but_not_its_ban() {
    for is_banned in [false, true] {
        let mut network = restart_beside_dialer(None);
        network.hosts[2].reply_filter = Some(Box::new(claim_announcement_above_schedule));
        (1..3).for_each(|node| network.hosts[node].is_paused = false);
        network.advance_time(2000);
        network.crash_node(2);
        if is_banned {
            network.call_store(0, |store, _| store.remove_votes(get_identity(2)));
        }
        network.update_schedule(1, &build_update(1, 101, 149, PRODUCER));
        network.advance_time(2000);
        assert_eq!(can_sign_in_new_turn(&mut network), is_banned);
    }
}
