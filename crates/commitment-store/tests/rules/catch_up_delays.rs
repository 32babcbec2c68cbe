//! Catch-up delays no more than it must, whatever one peer does, and readiness tells the truth.

use std::cell::Cell;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_wire::{CatchUpReport, Equivocation};

use crate::catch_up::{build_schedule, can_publish};
use crate::harness::*;
use crate::start_duration::measure_cpu_time;

/// Starts a line whose nodes all have the blocks up to `last_height`.
fn start_filled_line(node_count: usize, last_height: u64) -> Network {
    let mut network = Network::configure_line(node_count);
    network.fill_disks(1..=last_height);
    network.start()
}

fn start_triangle() -> Network {
    let mut network = Network::configure_full_mesh(3);
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = build_schedule(100));
    network.start()
}

#[test]
fn node_is_not_ready_if_only_final_heights_are_confirmed() {
    let (mut network, next_turn) = (start_triangle(), build_update(1, 101, 200, PRODUCER));
    network.update_schedule(0, &next_turn);
    network.call_store(0, |store, now| store.set_finalized_height(now, 150));
    [0, 2].into_iter().for_each(|node| network.crash_node(node));
    network.start_node(0);
    network.advance_time(10_000);
    assert!(!can_publish(&network, 0, 151) && !network.is_ready(0));
    network.update_schedule(1, &next_turn);
    network.wait_until_ready(0);
    assert!(can_publish(&network, 0, 151));
}

#[test]
fn readiness_ends_when_the_chain_reaches_an_unconfirmed_height() {
    let mut network = start_triangle();
    network.update_schedule(0, &build_update(1, 101, 200, PRODUCER));
    network.crash_node(2);
    network.restart_node(0);
    for (height, expected) in [(99, None), (100, Some(WaitingFor::Peers))] {
        network.add_header(0, &sign_block(height));
        assert_eq!(network.get_store(0).get_next_block_waiting_for(), expected);
        assert_eq!(can_publish(&network, 0, height + 1), expected.is_none());
    }
}

#[test]
fn commitment_of_an_abandoned_branch_does_not_end_readiness() {
    for is_descheduled in [true, false] {
        let mut network = start_triangle();
        network.update_schedule(0, &build_update(1, 101, 200, PRODUCER));
        network.crash_node(2);
        network.restart_node(0);
        network.publish_block(sign_block(100));
        assert_eq!(network.get_store(0).get_next_block_waiting_for(), Some(WaitingFor::Peers));
        match is_descheduled {
            true => _ = network.update_schedule(0, &build_update(2, 100, 100, OTHER_PRODUCER)),
            false => network.add_header(0, &sign_sibling(20, 0)),
        }
        network.advance_time(1000);
        assert!(!can_publish(&network, 0, 101));
        assert_eq!(network.get_store(0).get_next_block_waiting_for(), None);
    }
}

#[test]
fn stored_commitment_does_not_end_readiness_after_a_reset() {
    let mut network = start_triangle();
    network.publish_block(sign_block(100));
    network.update_schedule(0, &build_update(1, 101, 200, PRODUCER));
    network.crash_node(2);
    network.hosts[0].disk.finalized_height = Some(90);
    network.restart_node(0);
    assert!(!can_publish(&network, 0, 101));
    assert_eq!(network.get_store(0).get_next_block_waiting_for(), None);
    network.add_header(0, &sign_sibling(91, 0));
    assert_eq!(network.get_store(0).get_next_block_waiting_for(), None);
    network.inject_announcement(1, 0, sign_sibling(100, 0));
    assert_eq!(network.get_store(0).get_next_block_waiting_for(), Some(WaitingFor::Peers));
}

#[test]
fn publish_at_a_far_height_delays_no_other_turn() {
    let mut network = start_triangle();
    network.update_schedule(0, &build_update(1, 1_000_000, 1_000_000, PRODUCER));
    network.publish_block(sign_block(1_000_000));
    for node in [0, 1, 2, 0, 1, 2] {
        network.restart_node(node);
        network.advance_time(1100);
    }
    network.crash_node(2);
    for height in [101, 201] {
        for node in 0..2 {
            network.update_schedule(node, &build_update(1, height, height + 99, PRODUCER));
            assert!(can_publish(&network, node, height), "node {node} at height {height}");
        }
    }
}

#[test]
fn two_of_three_nodes_start_only_if_both_have_their_disks() {
    for wiped_count in 0..=2 {
        let mut network = start_triangle();
        (0..3).for_each(|node| network.crash_node(node));
        (0..wiped_count).for_each(|node| network.wipe_node(node));
        (0..2).for_each(|node| network.start_node(node));
        network.advance_time(5000);
        assert_eq!([0, 1].map(|node| can_publish(&network, node, 1)), [wiped_count == 0; 2]);
    }
}

#[test]
fn live_block_is_accepted_before_the_heights_above_and_below_it_at_every_hop() {
    for height in [10, 2500, 5001] {
        let mut network = start_filled_line(3, 5000);
        (1..3).for_each(|node| network.wipe_node(node));
        (1..3).for_each(|node| network.start_node(node));
        let block = sign_sibling(height, 0);
        network.publish_block(block);
        let elapsed_ms = network.wait_until(|network| network.is_accepted(2, &block));
        assert!(elapsed_ms <= 150, "height {height} took {elapsed_ms} ms");
        assert!(!network.is_ready(1) && !network.is_ready(2));
        network.wait_until_ready(2);
        assert_eq!(network.hosts[2].disk.commitments.len(), 5001);
    }
}

#[test]
fn commitments_below_the_schedule_do_not_delay_readiness() {
    let mut network = start_filled_line(2, 8000);
    network.wipe_node(1);
    let schedule = Schedule::default().merge_update(&build_update(1, 7950, 9000, PRODUCER), 0);
    network.hosts[1].disk.schedule = schedule.unwrap();
    assert!(network.restart_node(1) <= 100);
    network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
    assert!(!can_publish(&network, 1, 5));
    assert!(network.wait_until(|network| network.is_accepted(1, &sign_block(5))) <= 100);
}

#[test]
fn commitments_that_the_quota_refuses_do_not_delay_a_query() {
    let mut network = Network::configure_line(2).start();
    network.disconnect_nodes(0, 1);
    for height in 1..=8000 {
        network.call_store(0, |store, now| store.add_own_announcement(now, sign_block(height)));
    }
    network.connect_nodes(0, 1);
    network.advance_time(3000);
    network.add_header(1, &sign_block(1));
    let block = sign_block(1);
    assert!(network.wait_until(|network| network.is_accepted(1, &block)) <= 300);
}

#[test]
fn schedule_that_arrives_turn_by_turn_does_not_delay_catch_up() {
    let mut network = Network::configure_full_mesh(4);
    network.fill_disks(1..=1200);
    let mut network = network.start();
    network.crash_node(3);
    network.wipe_node(0);
    network.hosts[0].disk.schedule = Schedule::default();
    network.start_node(0);
    for index in 0..121 {
        network.update_schedule(0, &build_update(index, 10 * index + 1, 10 * index + 10, PRODUCER));
        network.advance_time(10);
    }
    let elapsed_ms = network.wait_until(|network| can_publish(network, 0, 1201));
    assert!(elapsed_ms <= 100, "elapsed_ms is {elapsed_ms}");
    network.advance_time(100);
    assert_eq!(network.hosts[0].disk.commitments.len(), 1200);
}

pub fn generate_reply(random: &mut ChaCha8Rng) -> SyncReply {
    let mut generate_height = || [random.random_range(0..400), u64::MAX][random.random_range(0..2)];
    let [ready_heights, majority_heights, unlisted_heights, lost_heights] =
        [(); 4].map(|_| (0..20).map(|_| generate_height()..=generate_height()).collect());
    let (last_stage_height, last_scheduled_height) = (generate_height(), generate_height());
    let report = CatchUpReport {
        ready_heights,
        majority_heights,
        unlisted_heights,
        lost_heights,
        is_ready: random.random(),
        private_wait_hop_limit: random.random(),
        peers_digest: None,
        forced_heights: Vec::new(),
        missed_heights: Vec::new(),
    };
    SyncReply {
        last_stage_height,
        last_scheduled_height,
        is_lagging: random.random(),
        next_block: Some(BlockId::build_last(random.random_range(0..400)))
            .filter(|_| random.random()),
        catch_up: Some(report).filter(|_| random.random()),
        ..SyncReply::default()
    }
}

#[test]
fn false_reports_of_one_peer_delay_each_turn_by_at_most_the_timeout() {
    for seed in 0..40 {
        let mut network = start_triangle();
        let reply_count = Cell::new(0);
        network.hosts[2].reply_filter = Some(Box::new(move |reply| {
            // Even seeds repeat one reply.
            let index = reply_count.replace(reply_count.get() + seed % 2);
            *reply = generate_reply(&mut ChaCha8Rng::seed_from_u64(seed << 32 | index));
        }));
        assert!(network.restart_node(0) <= 1100, "seed {seed}");
        for height in [101, 201] {
            let update = build_update(1, height, height + 99, PRODUCER);
            (0..2).for_each(|node| _ = network.update_schedule(node, &update));
            let elapsed_ms = network.wait_until(|network| can_publish(network, 0, height));
            assert!(elapsed_ms <= 1100, "seed {seed}: height {height} took {elapsed_ms} ms");
        }
    }
}

/// Restarts node 1, to which node 2 then sends one height per page.
fn restart_beside_slow_pages() -> Network {
    let mut network = start_filled_line(3, 2000);
    let next_height = Cell::new(1999);
    network.hosts[2].reply_filter = Some(Box::new(move |reply| {
        reply.next_block = Some(BlockId::build_last(next_height.replace(next_height.get() - 1)));
    }));
    network.crash_node(1);
    network.start_node(1);
    network
}

#[test]
fn peer_that_sends_one_height_per_page_delays_readiness_no_longer_than_a_silent_one() {
    let elapsed_ms = restart_beside_slow_pages().wait_until_ready(1);
    assert!(elapsed_ms <= 1100, "readiness takes {} s", elapsed_ms / 1000);
}

#[test]
fn peer_that_sends_one_height_per_page_delays_no_live_block() {
    let (mut network, block) = (restart_beside_slow_pages(), sign_sibling(10, 0));
    network.publish_block(block);
    assert!(network.wait_until(|network| network.is_accepted(1, &block)) <= 1100);
    assert!(network.wait_until_ready(1) <= 10_100);
}

/// The last node reports commitments at all heights to node 0 when that starts, and is silent when
/// it is asked for them. Returns for how long node 0 cannot sign in a new turn, in milliseconds.
fn measure_delay_of_false_report(node_count: usize) -> u64 {
    let (mut network, hostile) = (Network::configure_full_mesh(node_count).start(), node_count - 1);
    network.hosts[hostile].reply_filter = Some(Box::new(|reply| {
        reply.catch_up.iter_mut().for_each(|report| report.unlisted_heights = vec![0..=u64::MAX]);
    }));
    network.restart_node(0);
    network.advance_time(2000);
    network.hosts[hostile].is_paused = true;
    let failover = build_update(2, 5, 100, OTHER_PRODUCER);
    (0..hostile).for_each(|node| _ = network.update_schedule(node, &failover));
    network.wait_until(|network| can_publish(network, 0, 5))
}

/// The peers hold the descheduled block 10, so they report that height. One of them is then paused.
#[test]
#[should_panic(expected = "the delay is 1100 ms")]
fn paused_honest_peer_delays_a_failback_by_the_longest_round_trip() {
    let mut network = Network::configure_full_mesh(5).start();
    network.publish_block(sign_sibling(10, 0));
    let failover = build_update(2, 10, 100, OTHER_PRODUCER);
    (0..5).for_each(|node| _ = network.update_schedule(node, &failover));
    network.restart_node(0);
    network.advance_time(2000);
    network.hosts[4].is_paused = true;
    (0..4).for_each(|node| _ = network.update_schedule(node, &build_update(3, 10, 100, PRODUCER)));
    let delay_ms = network.wait_until(|network| can_publish(network, 0, 10));
    assert!(delay_ms <= 450, "the delay is {} ms", delay_ms.next_multiple_of(100));
}

#[test]
fn peer_that_stays_silent_delays_only_the_first_failover() {
    let mut network = Network::configure_full_mesh(5).start();
    network.hosts[4].reply_filter = Some(Box::new(|reply| {
        reply.catch_up.iter_mut().for_each(|report| report.unlisted_heights = vec![0..=u64::MAX]);
    }));
    network.restart_node(0);
    network.advance_time(2000);
    network.hosts[4].is_paused = true;
    let delays_ms = [2, 3, 4].map(|version| {
        let failover = build_update(version, 5, 100, version as u8);
        (0..4).for_each(|node| _ = network.update_schedule(node, &failover));
        network.wait_until(|network| can_publish(network, 0, 5))
    });
    assert!(
        delays_ms[0] >= 1000 && delays_ms[1].max(delays_ms[2]) <= 100,
        "delays_ms is {delays_ms:?}"
    );
}

/// P1 gives the reporter 1 s: see `repeat_waits_for_a_holder_that_replies_within_a_second`.
#[test]
#[should_panic(expected = "the delay is 1100 ms")]
fn false_report_delays_a_failover_by_the_longest_round_trip() {
    let delay_ms = measure_delay_of_false_report(5);
    assert!(delay_ms <= 450, "the delay is {} ms", delay_ms.next_multiple_of(100));
}

#[test]
#[should_panic(expected = "the delay is 1100 ms")]
fn false_report_delays_a_failover_no_longer_with_two_honest_peers() {
    let delay_ms = measure_delay_of_false_report(4);
    assert!(delay_ms <= 450, "the delay is {} ms", delay_ms.next_multiple_of(100));
}

/// An expected failure: node 2 fences all heights, and each request names at most 128 turns.
#[test]
#[should_panic(expected = "a false fence delays readiness")]
fn false_fence_delays_readiness_by_at_most_two_timeouts() {
    let mut network = Network::configure_full_mesh(3);
    let build_turn = |height: u64| build_update(1, height, height, 1 + height as u8 % 2).turns[0];
    let update = ScheduleUpdate { version: 1, turns: (1..=1280).map(build_turn).collect() };
    let schedule = Schedule::default().merge_update(&update, 0).unwrap();
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = schedule.clone());
    let mut network = network.start();
    network.hosts[2].reply_filter = Some(Box::new(|reply| {
        reply.catch_up.iter_mut().for_each(|report| report.unlisted_heights = vec![0..=u64::MAX]);
    }));
    network.hosts[2].delay_ms = 450;
    let elapsed_ms = network.restart_node(0);
    assert!(elapsed_ms <= 450 + 2100, "a false fence delays readiness: elapsed_ms is {elapsed_ms}");
}

#[test]
fn endless_pages_near_a_live_block_do_not_delay_it() {
    let mut network = start_filled_line(3, 2000);
    let page_count = Cell::new(0_u16);
    network.hosts[2].reply_filter = Some(Box::new(move |reply| {
        let Some(report) = &reply.catch_up else { return };
        let index = page_count.replace(page_count.get() + 1);
        let mut block = BlockId::build_last(10);
        block.block_hash.0[30..].copy_from_slice(&(u16::MAX - index).to_be_bytes());
        let is_near = report.ready_heights.iter().all(|heights| *heights.end() < 100);
        let next_block = if is_near { block } else { BlockId::build_last(1999 - u64::from(index)) };
        (reply.next_block, reply.announcements) = (Some(next_block), Vec::new());
    }));
    network.crash_node(1);
    network.start_node(1);
    let block = sign_sibling(10, 0);
    network.publish_block(block);
    let elapsed_ms = network.wait_until(|network| network.is_accepted(1, &block));
    assert!(elapsed_ms <= 1200, "elapsed_ms is {elapsed_ms}");
}

#[test]
fn producer_that_catches_up_confirms_the_heights_after_its_own_blocks_first() {
    let mut network = start_filled_line(2, 8000);
    network.wipe_node(0);
    network.start_node(0);
    network.add_header(0, &sign_sibling(10, 0));
    network.wait_until(|network| can_publish(network, 0, 11));
    for height in (11..120).step_by(3) {
        assert!(can_publish(&network, 0, height), "height is {height}");
        network.publish_block(sign_sibling(height, 0));
    }
    assert!(!network.is_ready(0));
}

/// Only node 2 has height 501. It lacks the even heights, so its pages list what node 1 already has.
#[test]
fn slow_pages_of_known_entries_are_awaited_for_the_commitment_below_them() {
    let mut network = Network::configure(5, &[(0, 1), (1, 2), (0, 3), (0, 4), (3, 4)]);
    network.fill_disks((1..=3000).step_by(2));
    let sparse_disk = network.hosts[2].disk.clone();
    network.fill_disks(2..=3000);
    network.hosts[2].disk = sparse_disk;
    let block = sign_block(501);
    for node in [0, 1, 3, 4] {
        network.hosts[node].disk.commitments.remove(&CommitmentKey::from(&block.commitment));
    }
    network.hosts[2].delay_ms = 150;
    // Node 2 must not fill its gaps before it is asked for them.
    network.hosts[1].reply_filter =
        Some(Box::new(|reply| (reply.next_block, reply.announcements) = (None, Vec::new())));
    [0, 3, 4].into_iter().for_each(|node| network.start_node(node));
    network.wait_until_ready(0);
    [2, 1].into_iter().for_each(|node| network.start_node(node));
    let elapsed_ms = network.wait_until_ready(1);
    assert!(
        network.get_store(1).contains_id(&block.commitment.compute_id()),
        "node 1 is ready after {elapsed_ms} ms without height 501"
    );
}

/// Returns the CPU time of 20 ticks of a ready node whose `peer_count` peers have finalized a height.
fn measure_idle_ticks(peer_count: usize) -> Duration {
    let links = Vec::from_iter((1..=peer_count).map(|peer| (0, peer)));
    let mut network = Network::configure(peer_count + 1, &links);
    network.hosts.iter_mut().for_each(|host| host.disk.finalized_height = Some(10));
    let mut network = network.start();
    let mut run_ticks =
        || (0..20).for_each(|_| network.call_store(0, CommitmentStore::handle_timeout));
    (0..10).map(|_| measure_cpu_time(&mut run_ticks)).min().unwrap()
}

#[test]
fn idle_tick_takes_linear_time_in_the_number_of_peers() {
    let [short_duration, long_duration] = [15, 240].map(measure_idle_ticks);
    assert!(
        long_duration < 48 * short_duration,
        "15 peers take {short_duration:?}, and 240 peers take {long_duration:?}"
    );
}

/// Node 2 has reported every height to node 0, and is silent. The limit rises every 0.4 s.
#[test]
fn changing_witness_limit_delays_no_block_and_causes_few_requests() {
    let mut network = Network::configure_full_mesh(3).start();
    network.hosts[2].reply_filter = Some(Box::new(|reply| {
        reply.catch_up.iter_mut().for_each(|report| report.unlisted_heights = vec![0..=u64::MAX]);
    }));
    network.restart_node(0);
    network.hosts[2].is_paused = true;
    let previous_count = network.hosts[0].request_count;
    for height in 1..=50 {
        let limits = WitnessLimits::new(WITNESS_LEN_MAX + height % 2);
        network.call_store(0, |store, now| store.set_witness_limits(now, limits));
        network.advance_time(200);
        assert!(can_publish(&network, 0, height), "height {height} waits");
    }
    let request_count = network.hosts[0].request_count - previous_count;
    assert!((3..=5).contains(&request_count), "request_count is {request_count}");
}

/// Restarts node 0. The next `faulty_count` of 29 peers keep the heights above the schedule unconfirmed, and
/// add `range_count` ranges to their votes with each reply.
fn restart_beside_fragmented_votes(faulty_count: u64, range_count: u64) -> Network {
    let mut network = Network::configure_full_mesh(30);
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = build_schedule(100));
    let mut network = network.start();
    for peer in 1..=faulty_count {
        let first_height = Cell::new(peer * 1_000_000);
        network.hosts[peer as usize].reply_filter = Some(Box::new(move |reply| {
            let Some(report) = &mut reply.catch_up else { return };
            (reply.is_lagging, report.unlisted_heights) = (true, vec![101..=u64::MAX]);
            let heights = (0..range_count).map(|_| first_height.replace(first_height.get() + 10));
            report.ready_heights = heights.map(|height| height..=height + 1).collect();
        }));
    }
    network.restart_node(0);
    network.advance_time(2000);
    network
}

fn build_small_request() -> Frame {
    Frame::Store(StoreMessage::SyncRequest(SyncRequest::new(0, BlockId::build_last(u64::MAX))))
}

/// Returns the CPU time of 100 requests of the faulty peer that follow a first one.
fn measure_requests(range_count: u64) -> Duration {
    let mut network = restart_beside_fragmented_votes(1, range_count);
    let measure_burst = |_| {
        network.advance_time(1000);
        network.inject_frame(1, 0, build_small_request()).unwrap();
        measure_cpu_time(|| {
            (0..100).for_each(|_| _ = network.inject_frame(1, 0, build_small_request()).unwrap())
        })
    };
    (0..10).map(measure_burst).min().unwrap()
}

#[test]
fn fragmented_votes_do_not_make_each_tick_expensive() {
    let [plain_duration, fragmented_duration] = [0, 16].map(|range_count| {
        let mut network = restart_beside_fragmented_votes(6, range_count);
        let mut run_tick = || network.call_store(0, CommitmentStore::handle_timeout);
        (0..50).map(|_| measure_cpu_time(&mut run_tick)).min().unwrap()
    });
    assert!(
        fragmented_duration < 40 * plain_duration,
        "plain_duration is {plain_duration:?}, fragmented_duration is {fragmented_duration:?}"
    );
}

#[test]
fn requests_that_do_not_wait_for_their_replies_are_useless_after_a_burst() {
    let mut network = Network::configure_line(2).start();
    network.advance_time(2000);
    let classes = (0..1000).map(|_| network.inject_frame(1, 0, build_small_request()).unwrap());
    let useless_count = classes.filter(|class| *class == FrameClass::Useless).count();
    assert!((860..=872).contains(&useless_count), "useless_count is {useless_count}");
}

#[test]
fn fragmented_vote_does_not_make_each_reply_expensive() {
    let [plain_duration, fragmented_duration] = [0, 16].map(measure_requests);
    assert!(
        fragmented_duration < 3 * plain_duration,
        "plain_duration is {plain_duration:?}, fragmented_duration is {fragmented_duration:?}"
    );
}

/// Node 4 alone has height 2, and lacks one height in 60. Node 0 is wiped, and gets the others from nearer peers.
#[test]
fn holder_whose_long_history_differs_in_each_bucket_is_awaited() {
    let links = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (2, 3), (4, 5)];
    let (mut network, block) = (Network::configure(6, &links), sign_block(2));
    network.fill_disks(3..=12_000);
    for host in &mut network.hosts[4..] {
        host.disk.commitments.retain(|key, _| key.height % 60 != 0);
        host.disk.commitments.insert((&block.commitment).into(), *block);
    }
    network.hosts[0].disk.commitments.clear();
    // Node 4 must not fill its gaps before it is asked for them.
    network.hosts[0].reply_filter =
        Some(Box::new(|reply| (reply.next_block, reply.announcements) = (None, Vec::new())));
    network.hosts[4].delay_ms = 100;
    (1..6).for_each(|node| network.start_node(node));
    network.advance_time(2000);
    let elapsed_ms = network.restart_node(0);
    assert!(
        network.is_accepted(0, &block),
        "node 0 is ready after {elapsed_ms} ms without height 2"
    );
}

/// Node 4 alone has height 2, and the proofs of the blocks above it. Node 0 is wiped, and gets those blocks from nearer peers.
#[test]
fn holder_with_a_long_history_of_proofs_is_awaited() {
    let links = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (2, 3), (4, 5)];
    let (mut network, block) = (Network::configure(6, &links), sign_block(2));
    network.fill_disks(3..=4000);
    network.hosts[0].disk.commitments.clear();
    for height in 3..=4000 {
        let proof = Equivocation { first: *sign_block(height), second: *sign_conflict(height) };
        for host in &mut network.hosts[4..] {
            host.disk.equivocations.insert((&proof).into(), proof);
        }
    }
    network.hosts[4].disk.commitments.insert((&block.commitment).into(), *block);
    (1..6).for_each(|node| network.start_node(node));
    network.advance_time(2000);
    network.hosts[4].delay_ms = 150;
    let elapsed_ms = network.restart_node(0);
    assert!(
        network.is_accepted(0, &block),
        "node 0 is ready after {elapsed_ms} ms without height 2"
    );
}

/// Node 2 answers each request after 0.9 s with the same 64 known commitments, and never ends its pass.
#[test]
fn replayed_commitments_extend_the_wait_only_within_their_page() {
    let mut network = start_filled_line(3, 2000);
    let (next_height, replayed) =
        (Cell::new(1999), Vec::from_iter((1..=64).map(|height| *sign_block(height))));
    network.hosts[2].reply_filter = Some(Box::new(move |reply| {
        reply.next_block = Some(BlockId::build_last(next_height.replace(next_height.get() - 1)));
        reply.announcements = replayed.clone();
    }));
    network.hosts[2].delay_ms = 450;
    let elapsed_ms = network.restart_node(1);
    // The harness delivers frames in order, so the first quorum waits 450 ms for the request of node 2.
    assert!(elapsed_ms <= 450 + 10_100, "elapsed_ms is {elapsed_ms}");
}

/// Returns the time until readiness beside a peer that replays `block_count` blocks in pages of `page_len`.
fn measure_restart_beside_replay(block_count: u64, page_len: u64) -> u64 {
    let mut network = start_filled_line(3, block_count);
    let last_height = Cell::new(block_count);
    network.hosts[2].reply_filter = Some(Box::new(move |reply| {
        let Some(next_height) = last_height.get().checked_sub(page_len) else { return };
        let heights = next_height + 1..=last_height.replace(next_height);
        reply.announcements = heights.map(|height| *sign_block(height)).collect();
        reply.next_block = Some(BlockId::build_last(next_height));
    }));
    network.hosts[2].delay_ms = 450;
    network.restart_node(1)
}

/// An honest peer that has missed a block in each bucket sends the same full pages.
#[test]
fn peer_that_replays_the_open_history_delays_readiness_by_at_most_the_paging_timeout() {
    for (page_len, elapsed_ms_min) in [(64, 0), (limits::SEGMENT_PAGE_SIGNATURES as u64, 7000)] {
        let elapsed_ms = measure_restart_beside_replay(2000, page_len);
        assert!(
            (elapsed_ms_min..=450 + 10_100).contains(&elapsed_ms),
            "readiness takes {elapsed_ms} ms with page_len {page_len}"
        );
    }
}

/// Each full page is awaited, so the delay grows with the history.
#[test]
#[should_panic(expected = "readiness takes 14 s")]
fn peer_that_replays_a_longer_history_delays_readiness_by_at_most_the_paging_timeout() {
    let elapsed_ms = measure_restart_beside_replay(4000, limits::SEGMENT_PAGE_SIGNATURES as u64);
    assert!(elapsed_ms <= 450 + 10_100, "readiness takes {} s", elapsed_ms / 1000);
}

/// Each of them claims a commitment in every turn, and is then silent.
#[test]
fn peers_that_dial_one_after_the_other_do_not_prolong_catch_up() {
    let mut network = Network::configure(12, &[(0, 1)]);
    let turns = (1..=100).map(|height| build_update(height, height, height, PRODUCER));
    let schedule =
        turns.fold(Schedule::default(), |it, update| it.merge_update(&update, 0).unwrap());
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = schedule.clone());
    let mut network = network.start();
    network.crash_node(0);
    network.start_node(0);
    for peer in 2..12 {
        network.hosts[peer].is_paused = true;
        network.connect_nodes(0, peer);
        let report = CatchUpReport { unlisted_heights: vec![0..=u64::MAX], ..Default::default() };
        let reply = Box::new(SyncReply { catch_up: Some(report), ..SyncReply::default() });
        network.inject_frame(peer, 0, Frame::Store(StoreMessage::SyncReply(reply))).unwrap();
        network.advance_time(600);
        assert!(peer < 5 || can_publish(&network, 0, 100), "peer {peer} is awaited");
    }
}

/// The speed of a shared core varies, so the two sizes are measured in pairs.
#[test]
fn catch_up_takes_linear_time_in_the_number_of_peers() {
    let mut networks = [15, 240].map(|peer_count| {
        let links = Vec::from_iter((1..=peer_count).map(|peer| (0, peer)));
        Network::configure(peer_count + 1, &links).start()
    });
    let mut ratios: [f64; 11] = std::array::from_fn(|_| {
        let [short_duration, long_duration] = networks
            .each_mut()
            .map(|it| (0..3).map(|_| measure_cpu_time(|| _ = it.restart_node(0))).min().unwrap());
        long_duration.div_duration_f64(short_duration)
    });
    ratios.sort_by(f64::total_cmp);
    let ratio = ratios[ratios.len() / 2];
    assert!(ratio < 32.0, "catch-up with 240 peers takes {ratio:.1} times as long as with 15");
}
