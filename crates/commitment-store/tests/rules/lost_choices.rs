//! The invariant of catch-up: nothing is accepted or signed for a block while a commitment that a
//! reachable honest peer holds for it could have been withheld or dropped.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::catch_up::{build_schedule, can_publish};
use crate::harness::*;

pub const HEIGHT: u64 = 50;
const HOLDER: usize = 1;
const SEED_COUNT: u64 = 40;

/// Why the commitment that `HOLDER` has may not reach the table of the restored node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Obstacle {
    SlowHolder,
    PrivateHolder,
    HolderLacksTurn,
    HolderMissedFailover,
    FailoverAtPeers,
    FailoverAtAllNodes,
    NodeLacksTurn,
    WitnessLimit,
    SignerQuota,
    SiblingLimit,
    Capacity,
}

/// Within every limit, and in conflict with `sign_block(HEIGHT)`.
pub fn sign_short_conflict() -> VerifiedAnnouncement {
    sign_edited(PRODUCER, HEIGHT, |it| (it.witness_len, it.witness_root) = (5, Hash([3; 32])))
}

fn can_sign_again(network: &Network, block: &VerifiedAnnouncement) -> bool {
    let target = network.get_store(0).check_publish(get_block(block));
    target.is_ok_and(|it| it.producer == block.commitment.producer && it.existing.is_none())
}

#[track_caller]
pub fn assert_invariant(network: &mut Network, duration_ms: u64, context: &str) {
    let (block, conflict) = (sign_block(HEIGHT), sign_short_conflict());
    for _ in 0..=duration_ms / 10 {
        assert!(!can_sign_again(network, &block), "node 0 signs a second witness: {context}");
        assert!(!network.is_accepted(0, &conflict), "node 0 accepts a second witness: {context}");
        network.advance_time(10);
    }
}

/// Returns a schedule of `PRODUCER` in which `HEIGHT` is in the tenth turn.
fn build_short_turns(last_height: u64) -> Schedule {
    (1..=last_height / 5).fold(Schedule::default(), |schedule, index| {
        let update = build_update(index % 2, 5 * index - 4, 5 * index, PRODUCER);
        schedule.merge_update(&update, 0).unwrap()
    })
}

/// Node 0 signs a block that only `HOLDER` receives, and loses its disk. The seed selects the number
/// of other peers, whether one of them is hostile, the delays, and the order of the updates.
fn check_obstacle(obstacle: Obstacle, seed: u64) {
    use Obstacle::*;
    let (mut random, context) =
        (ChaCha8Rng::seed_from_u64(seed), format!("{obstacle:?}, seed {seed}"));
    let node_count = random.random_range(3..=7);
    let links: Vec<_> = (1..node_count).map(|peer| (0, peer)).collect();
    let (mut network, block) = (Network::configure(node_count, &links), sign_block(HEIGHT));
    let build = if random.random() { build_short_turns } else { build_schedule };
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = build(100));
    match obstacle {
        PrivateHolder => network.hosts[0].config.private_peers = [get_identity(HOLDER)].into(),
        HolderLacksTurn => network.hosts[HOLDER].disk.schedule = build(HEIGHT - 5),
        _ => {}
    }
    let mut network = network.start();
    let failover = build_update(2, HEIGHT, HEIGHT, OTHER_PRODUCER);
    if obstacle == HolderMissedFailover {
        network.update_schedule(HOLDER, &failover);
    }
    network.inject_announcement(0, HOLDER, block);
    let others: Vec<_> = match obstacle {
        SiblingLimit => (0..4).map(|index| sign_sibling(HEIGHT, index)).collect(),
        Capacity => (1..=4).map(sign_block).collect(),
        SignerQuota => (101..1200).map(sign_block).collect(),
        _ => Vec::new(),
    };
    let extension = build_update(1, 101, 2000, PRODUCER);
    if obstacle == SignerQuota {
        network.update_schedule(HOLDER, &extension);
    }
    for other in &others {
        network.add_header(HOLDER, other);
        network.inject_announcement(0, HOLDER, *other);
    }

    network.wipe_node(0);
    let host = &mut network.hosts[0];
    host.disk.schedule = match obstacle {
        NodeLacksTurn => build(HEIGHT - 5),
        FailoverAtAllNodes => build(100).merge_update(&failover, 0).unwrap(),
        SignerQuota => build(100).merge_update(&extension, 0).unwrap(),
        _ => build(100),
    };
    match obstacle {
        WitnessLimit => host.config.witness_limits = WitnessLimits::new(9),
        Capacity => {
            host.config.commitment_count_max = others.len();
            host.disk.commitments.extend(others.iter().map(|it| ((&it.commitment).into(), **it)));
        }
        FailoverAtPeers | FailoverAtAllNodes => {
            (1..node_count).for_each(|node| _ = network.update_schedule(node, &failover));
        }
        _ => {}
    }
    let hostile = Some(node_count - 1).filter(|_| random.random());
    if let Some(node) = hostile {
        network.hosts[node].reply_filter = Some(Box::new(|it| *it = SyncReply::build_empty()));
    }
    network.start_node(0);
    if obstacle == Capacity {
        others.iter().for_each(|other| network.add_header(0, other));
    }
    network.disconnect_nodes(0, HOLDER);
    let mut run_step = |network: &mut Network, duration_ms_max: u64| {
        if let Some(node) = hostile.filter(|_| random.random_bool(0.3)) {
            network.inject_announcement(node, 0, sign_short_conflict());
        }
        assert_invariant(network, random.random_range(0..=duration_ms_max), &context);
    };
    let delay_ms_max = match obstacle {
        PrivateHolder => 500,
        _ if obstacle == SlowHolder || seed % 2 == 1 => 900,
        _ => 0,
    };
    run_step(&mut network, delay_ms_max);
    network.connect_nodes(0, HOLDER);
    run_step(&mut network, 3000);

    // Each node gets the update that removes the obstacle.
    let mut nodes: Vec<_> = (0..node_count).collect();
    nodes.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    for node in nodes {
        network.update_schedule(node, &build_update(3, HEIGHT - 4, 100, PRODUCER));
        network.add_header(node, &block);
        network.call_store(node, |store, now| {
            store.set_witness_limits(now, WitnessLimits::new(WITNESS_LEN_MAX));
            store.set_finalized_height(now, 4);
        });
        run_step(&mut network, 1500);
    }
    assert_invariant(&mut network, 3000, &context);
    let is_equivocated =
        hostile.is_some() && network.get_state(0, &block) == WitnessState::Equivocated;
    assert!(
        is_equivocated || network.is_accepted(0, &block),
        "the choice is not restored: {context}"
    );
    assert!(can_publish(&network, 0, HEIGHT + 1), "the next height is not confirmed: {context}");
}

fn check_obstacles(obstacles: &[Obstacle]) {
    for &obstacle in obstacles {
        (0..SEED_COUNT).for_each(|seed| check_obstacle(obstacle, seed));
    }
}

#[test]
fn choice_survives_a_holder_that_connects_last() {
    check_obstacles(&[Obstacle::SlowHolder, Obstacle::PrivateHolder]);
}

#[test]
fn choice_survives_a_failover() {
    check_obstacles(&[Obstacle::FailoverAtPeers, Obstacle::FailoverAtAllNodes]);
}

#[test]
fn choice_survives_a_lagging_schedule() {
    check_obstacles(&[
        Obstacle::HolderLacksTurn,
        Obstacle::HolderMissedFailover,
        Obstacle::NodeLacksTurn,
    ]);
}

#[test]
fn choice_survives_each_limit_of_the_store() {
    check_obstacles(&[Obstacle::WitnessLimit, Obstacle::SiblingLimit, Obstacle::Capacity]);
    (0..4).for_each(|seed| check_obstacle(Obstacle::SignerQuota, seed));
}

#[test]
fn restored_sentry_reports_a_commitment_that_its_peers_have_descheduled() {
    let mut network = Network::configure(4, &[(0, 1), (1, 2), (1, 3)]);
    network.hosts[1].config.private_peers = [get_identity(0)].into();
    let mut network = network.start();
    network.publish_block(sign_block(HEIGHT));
    (0..2).for_each(|node| network.wipe_node(node));
    network.start_node(1);
    let failover = build_update(2, HEIGHT, HEIGHT, OTHER_PRODUCER);
    (1..4).for_each(|node| _ = network.update_schedule(node, &failover));
    network.start_node(0);
    assert_invariant(&mut network, 10_000, "during the failover");
    network.update_schedule(1, &build_update(3, HEIGHT, HEIGHT, PRODUCER));
    assert_invariant(&mut network, 2000, "after the failover");
    assert!(network.is_accepted(0, &sign_block(HEIGHT)));
}

#[test]
fn lagging_peers_report_an_announcement_after_their_restart() {
    for has_uninformed_peer in [false, true] {
        let links = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (2, 3)];
        let mut network = Network::configure(5, &links);
        let lagging = 1..if has_uninformed_peer { 3 } else { 4 };
        lagging.clone().for_each(|it| network.hosts[it].disk.schedule = build_schedule(HEIGHT - 1));
        let mut network = network.start();
        network.disconnect_nodes(0, 3);
        network.publish_block(sign_block(HEIGHT));
        network.crash_node(4);
        network.wipe_node(0);
        lagging.clone().for_each(|node| _ = network.restart_node(node));
        network.hosts[0].disk.schedule = build_schedule(HEIGHT - 1);
        network.restart_node(0);
        network.advance_time(2000);
        network.update_schedule(0, &build_update(1, 1, 100, PRODUCER));
        assert_invariant(&mut network, 10_000, "the informed peer is down");
        network.start_node(4);
        lagging
            .for_each(|node| _ = network.update_schedule(node, &build_update(1, 1, 100, PRODUCER)));
        network.wait_until(|network| network.is_accepted(0, &sign_block(HEIGHT)));
    }
}

#[test]
fn forced_readiness_permits_no_signature_while_a_peer_is_unheard() {
    for restored_count in [1, 2] {
        let mut network = Network::configure_full_mesh(restored_count + 1).start();
        network.publish_block(sign_block(HEIGHT));
        network.crash_node(restored_count);
        (0..restored_count).for_each(|node| network.wipe_node(node));
        for node in 0..restored_count {
            network.start_node(node);
            network.call_store(node, |store, _| store.force_readiness()).unwrap();
        }
        assert!(network.is_ready(0));
        assert_invariant(&mut network, 10_000, "the informed peer is down");
        network.start_node(restored_count);
        network.wait_until(|network| can_publish(network, 0, HEIGHT + 1));
        assert!(!can_sign_again(&network, &sign_block(HEIGHT)));
    }
}

#[test]
fn oversize_commitment_is_neither_fetched_nor_accepted_nor_pinned() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(HEIGHT));
    network.publish_block(block);
    network.wipe_node(1);
    network.hosts[1].config.witness_limits = WitnessLimits::new(9);
    network.restart_node(1);
    network.add_header(1, &block);
    let pin = Pin { witness_root: block.commitment.witness_root, witness_len: None };
    _ = network.call_store(1, |store, now| store.pin_commitment(now, get_block(&block), pin));
    network.advance_time(2000);
    assert_eq!(network.get_store(1).find_choice(get_block(&block)), None);
    assert_eq!(network.get_store(1).find_announcement(&block.commitment.compute_id()), None);
    assert_eq!(network.count_outputs(1, |it| matches!(it, Output::Reserved { .. })), 0);

    network.call_store(1, |store, now| store.set_witness_limits(now, WitnessLimits::new(10)));
    network.advance_time(100);
    assert!(network.is_accepted(1, &block));
    assert_eq!(network.count_outputs(1, |it| matches!(it, Output::Reserved { .. })), 1);
}

/// Nodes 1 and 2 lack the turn of `HEIGHT` and send no `CatchUpReport`. Node 3 misses the block.
/// Also returns the disk of node 0 from before its publish.
fn publish_among_lagging_peers() -> (Network, Restored) {
    let mut network = Network::configure(4, &[(0, 1), (0, 2), (0, 3)]);
    for host in &mut network.hosts[1..3] {
        host.disk.schedule = build_schedule(HEIGHT - 1);
        host.reply_filter =
            Some(Box::new(|it| (it.catch_up, it.announcements) = (None, Vec::new())));
    }
    let mut network = network.start();
    network.disconnect_nodes(0, 3);
    let backup = network.hosts[0].disk.clone();
    network.publish_block(sign_block(HEIGHT));
    (network, backup)
}

#[test]
fn lagging_peers_without_a_report_outvote_an_uninformed_peer() {
    let (mut network, _) = publish_among_lagging_peers();
    network.wipe_node(0);
    network.restart_node(0);
    assert_invariant(&mut network, 10_000, "the peers lack the turn");

    network.inject_announcement(3, 0, sign_block(HEIGHT + 1));
    assert!(network.is_accepted(0, &sign_block(HEIGHT + 1)), "only signing is blocked");
    for _ in 0..2 {
        network.restart_node(0);
        assert_invariant(&mut network, 3000, "after a further restart");
    }
    (1..3).for_each(|node| _ = network.update_schedule(node, &build_update(1, 1, 100, PRODUCER)));
    assert_invariant(&mut network, 3000, "the peers have the turn");
    assert!(network.is_accepted(0, &sign_block(HEIGHT)) && can_publish(&network, 0, HEIGHT + 2));
}

#[test]
fn lagging_peers_do_not_keep_a_node_with_an_intact_disk_from_signing() {
    // Store format 1 has no record of a completed catch-up.
    for has_caught_up in [true, false] {
        let (mut network, _) = publish_among_lagging_peers();
        network.hosts[0].disk.has_caught_up = has_caught_up;
        network.restart_node(0);
        assert!(can_publish(&network, 0, HEIGHT + 2), "has_caught_up is {has_caught_up}");
    }
}

#[test]
fn lagging_peers_keep_a_node_with_a_backup_from_signing_again() {
    let (mut network, backup) = publish_among_lagging_peers();
    network.restore_node(0, backup);
    for _ in 0..3 {
        network.restart_node(0);
        assert_invariant(&mut network, 3000, "the disk is a backup");
    }
    (1..3).for_each(|node| _ = network.update_schedule(node, &build_update(1, 1, 100, PRODUCER)));
    assert_invariant(&mut network, 3000, "the peers have the turn");
    assert!(network.is_accepted(0, &sign_block(HEIGHT)) && can_publish(&network, 0, HEIGHT + 1));
}

#[test]
fn choice_survives_a_height_that_is_split_between_pages() {
    let mut network = Network::configure_line(2).start();
    let block = sign_sibling(HEIGHT, 155);
    network.publish_block(block);
    network.wipe_node(0);
    network.update_schedule(HOLDER, &build_update(2, HEIGHT, HEIGHT, OTHER_PRODUCER));
    for index in 0..150 {
        let sibling = sign_edited(OTHER_PRODUCER, HEIGHT, |it| it.block_hash = Hash([index; 32]));
        network.call_store(HOLDER, |store, now| store.add_own_announcement(now, sibling));
    }
    network.hosts[0].disk.schedule = build_short_turns(100);
    network.restart_node(0);
    network.advance_time(1000);
    assert!(network.is_accepted(0, &block));
}

/// The handshakes of TCP and TLS take two round trips, and the request a third.
#[test]
fn handshake_of_a_distant_holder_does_not_count_against_its_reply() {
    for round_trip_ms in [200, 360, 440] {
        let mut network = Network::configure(5, &[(0, HOLDER), (0, 2), (0, 3), (0, 4)]).start();
        network.inject_announcement(0, HOLDER, sign_block(HEIGHT));
        network.wipe_node(0);
        network.hosts[HOLDER].delay_ms = round_trip_ms / 2;
        // A start connects to every node that has a store.
        let holder_store = network.hosts[HOLDER].store.take();
        network.start_node(0);
        network.hosts[HOLDER].store = holder_store;
        network.inject_announcement(2, 0, sign_short_conflict());
        let context = format!("round trip of {round_trip_ms} ms");
        assert_invariant(&mut network, 2 * round_trip_ms, &context);
        network.connect_nodes(0, HOLDER);
        assert_invariant(&mut network, 2000, &context);
        assert!(network.is_ready(0));
    }
}
