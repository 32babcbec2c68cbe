//! After a loss of data, a node waits longer at the heights that its validator may have read, and not
//! without end at the others.

use std::ops::RangeInclusive;

use crate::catch_up::can_publish;
use crate::harness::*;
use crate::header_roots::post_root;

const OLD_HEIGHT: u64 = 50;
const NEW_HEIGHT: u64 = 51;

/// Starts `node`, whose validator sends its view and the header of `OLD_HEIGHT`.
fn start_with_view(network: &mut Network, node: usize, has_credible_records: bool) {
    network.start_node(node);
    network.call_store(node, |store, _| store.set_has_credible_records(has_credible_records));
    network.update_schedule(node, &build_update(1, 1, 1_000_000, PRODUCER));
    network.add_header(node, &sign_block(OLD_HEIGHT));
}

#[track_caller]
fn assert_elapsed(
    network: &mut Network,
    expected_ms: RangeInclusive<u64>,
    predicate: impl Fn(&Network) -> bool,
) {
    let elapsed_ms = network.wait_until(predicate);
    assert!(expected_ms.contains(&elapsed_ms), "elapsed_ms is {elapsed_ms}");
}

/// Only the last node has kept the block at `OLD_HEIGHT`, and is down. All others are restored.
fn restore_all_but_one(network: Network, has_credible_records: bool) -> Network {
    let mut network = network.start();
    let backups = Vec::from_iter(network.hosts.iter().map(|host| host.disk.clone()));
    network.publish_block(sign_block(OLD_HEIGHT));
    let holder = backups.len() - 1;
    network.crash_node(holder);
    (0..holder).for_each(|node| network.restore_node(node, backups[node].clone()));
    (0..holder).for_each(|node| start_with_view(&mut network, node, has_credible_records));
    network
}

#[test]
fn restored_network_continues_above_its_headers_while_one_node_is_down() {
    let ring = Vec::from_iter((0..10).map(|node| (node, (node + 1) % 10)));
    let chords = (0..10).map(|node| (node, (node + 2) % 10));
    let mesh = Network::configure(10, &Vec::from_iter(ring.into_iter().chain(chords)));
    for network in [Network::configure_full_mesh(6), mesh] {
        let mut network = restore_all_but_one(network, true);
        let (holder, conflict) = (network.hosts.len() - 1, sign_conflict(OLD_HEIGHT));
        network.inject_announcement(1, 0, conflict);
        assert_elapsed(&mut network, 10_000..=13_500, |it| can_publish(it, 0, NEW_HEIGHT));
        network.publish_block(sign_block(NEW_HEIGHT));
        network.advance_time(200);
        assert!((0..holder).all(|node| network.is_accepted(node, &sign_block(NEW_HEIGHT))));

        network.advance_time(120_000);
        assert!((0..holder).all(|node| !network.is_accepted(node, &conflict)));
        network.start_node(holder);
        network.advance_time(10_000);
        for node in 0..holder {
            assert_eq!(network.get_state(node, &conflict), WitnessState::Equivocated);
            assert!(network.hosts[node].disk.has_caught_up && network.is_ready(node));
        }
    }
}

#[test]
fn restored_network_signs_nothing_without_a_credible_record() {
    let mut network = restore_all_but_one(Network::configure_full_mesh(6), false);
    network.advance_time(120_000);
    assert!(!can_publish(&network, 0, OLD_HEIGHT) && !can_publish(&network, 0, NEW_HEIGHT));
}

/// Node 2 has a wrong finality. The first `lost_count` nodes lose their stores, and node 1 is otherwise down.
#[test]
fn wrong_finality_is_outvoted_by_the_validator_and_a_peer_beside_a_credible_record() {
    for (lost_count, has_credible_records) in [(2, true), (2, false), (1, true)] {
        let mut network = Network::configure_full_mesh(3).start();
        network.call_store(2, |store, now| store.set_finalized_height(now, 500));
        let schedule = network.hosts[0].disk.schedule.clone();
        let disk = Restored { schedule, ..Restored::default() };
        (0..2).for_each(|node| network.restore_node(node, disk.clone()));
        (0..lost_count).for_each(|node| start_with_view(&mut network, node, has_credible_records));
        network.advance_time(9000);
        assert!(!can_publish(&network, 0, NEW_HEIGHT));
        network.advance_time(2000);
        let expected = lost_count == 2 && has_credible_records;
        assert_eq!(can_publish(&network, 0, NEW_HEIGHT), expected, "lost_count is {lost_count}");
    }
}

/// Node 0 has `peer_count` peers. Node 1 alone has its choice at `OLD_HEIGHT`, and is paused. Node 2 offers a conflict.
fn restart_beside_paused_holder(peer_count: usize, is_wiped: bool) -> Network {
    let links = Vec::from_iter((1..=peer_count).map(|peer| (0, peer)));
    let mut network = Network::configure(peer_count + 1, &links).start();
    network.crash_node(0);
    let choice = sign_block(OLD_HEIGHT);
    network.call_store(1, |store, now| store.add_own_announcement(now, choice)).unwrap();
    network.hosts[1].is_paused = true;
    if is_wiped {
        network.wipe_node(0);
    }
    start_with_view(&mut network, 0, true);
    network.inject_announcement(2, 0, sign_conflict(OLD_HEIGHT));
    network
}

#[test]
fn wiped_node_waits_for_a_majority_below_its_headers_and_not_above_them() {
    let (mut network, block) = (restart_beside_paused_holder(2, true), sign_block(NEW_HEIGHT));
    network.inject_announcement(2, 0, block);
    assert_elapsed(&mut network, 0..=1100, |it| it.is_accepted(0, &block));
    network.add_header(0, &block);
    network.advance_time(25_000);
    assert_eq!(network.get_accepted(0, &sign_block(OLD_HEIGHT)), None);
    assert!(!can_publish(&network, 0, OLD_HEIGHT - 1) && can_publish(&network, 0, NEW_HEIGHT + 1));
    network.hosts[1].is_paused = false;
    network.wait_until_ready(0);
    assert_eq!(network.get_state(0, &sign_block(OLD_HEIGHT)), WitnessState::Equivocated);
}

#[test]
fn wait_for_a_majority_ends_and_delays_neither_a_root_nor_an_ordinary_restart() {
    let block = sign_conflict(OLD_HEIGHT);
    for (is_wiped, has_root, expected_ms) in
        [(true, false, 30_000..=30_100), (true, true, 0..=100), (false, false, 0..=1100)]
    {
        let mut network = restart_beside_paused_holder(2, is_wiped);
        if has_root {
            post_root(&mut network, 0, &block);
        }
        assert_elapsed(&mut network, expected_ms, |it| it.is_accepted(0, &block));
    }
}

#[test]
fn restart_in_a_restored_network_waits_neither_again_nor_for_blocks_since_the_restore() {
    let mut network = restore_all_but_one(Network::configure_full_mesh(6), true);
    let (block, conflict) = (sign_block(NEW_HEIGHT), sign_conflict(OLD_HEIGHT));
    network.advance_time(15_000);
    network.crash_node(1);
    network.publish_block(block);
    for node in [1, 0, 1] {
        network.crash_node(node);
        start_with_view(&mut network, node, true);
        network.add_header(node, &block);
        network.inject_announcement(2, node, conflict);
        assert_elapsed(&mut network, 0..=3500, |it| {
            it.is_accepted(1, &block) && can_publish(it, 0, NEW_HEIGHT + 1)
        });
    }
    network.advance_time(120_000);
    assert!((0..2).all(|node| !network.is_accepted(node, &conflict)));

    // A further loss protects the blocks since the first one.
    network.restore_node(1, network.hosts[1].disk.clone());
    start_with_view(&mut network, 1, true);
    let block = sign_block(NEW_HEIGHT + 1);
    network.add_header(1, &block);
    network.inject_announcement(2, 1, block);
    network.advance_time(120_000);
    assert!(!network.is_accepted(1, &block));
}

/// Only a ready node takes a final block from the replies to a lookup.
#[test]
fn finality_does_not_end_the_wait_for_a_majority_after_a_loss() {
    for (is_wiped, delay_ms, expected_ms) in
        [(true, 0, 30_000..=30_100), (true, 5000, 25_000..=25_100), (false, 0, 0..=1100)]
    {
        let mut network = restart_beside_paused_holder(2, is_wiped);
        network.advance_time(delay_ms);
        network.call_store(0, |store, now| store.set_finalized_height(now, OLD_HEIGHT));
        assert_elapsed(&mut network, expected_ms, |it| it.is_ready(0));
    }
}

#[test]
fn finality_without_a_header_starts_the_wait_for_a_majority_after_a_loss() {
    let (mut network, conflict) =
        (Network::configure(3, &[(0, 1), (0, 2)]), sign_conflict(OLD_HEIGHT));
    network.hosts[2].disk.commitments.insert((&conflict.commitment).into(), *conflict);
    let mut network = network.start();
    network.hosts[1].is_paused = true;
    network.crash_node(0);
    network.wipe_node(0);
    network.call_store(2, |store, now| store.set_finalized_height(now, OLD_HEIGHT));
    network.start_node(0);
    network.update_schedule(0, &build_update(1, 1, 1_000_000, PRODUCER));
    network.call_store(0, |store, now| store.set_finalized_height(now, OLD_HEIGHT));
    network.advance_time(2000);
    network.enable_lookups();
    network.add_header(0, &conflict);
    let accepted_s = (2..60).find(|_| {
        network.call_store(0, |store, now| store.demand_old_commitment(now, get_block(&conflict)));
        network.advance_time(1000);
        network.is_accepted(0, &conflict)
    });
    assert!(matches!(accepted_s, Some(29..45)), "accepted_s is {accepted_s:?}");
}
