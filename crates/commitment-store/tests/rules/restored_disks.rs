//! No second signature or choice after backups, on long round trips, or for a final height.

use crate::catch_up::{build_schedule, can_publish};
use crate::harness::*;
use crate::header_roots::{get_delivered, post_root};
use crate::lost_choices::{HEIGHT, assert_invariant, sign_short_conflict};

const PUBLIC_COUNT: usize = 6;
const SENTRY: usize = 3;
const PRIVATE_HOLDER: usize = 6;
/// A private peer of node 0.
const EQUIVOCATOR: usize = 7;

#[derive(Clone, Copy)]
enum Topology {
    Ring,
    FullMesh,
}

#[derive(Clone, Copy)]
enum DiskState {
    /// Like that of a first start.
    Empty,
    /// Empty, but the node knows that it had a store.
    Removed,
    /// An earlier state that the node cannot tell from `Intact`.
    Snapshot,
    Backup,
    Intact,
}

/// Publishes the block at `HEIGHT`, and restarts the first `node_count` nodes with `disk_state`.
fn publish_and_restart(network: &mut Network, node_count: usize, disk_state: DiskState) {
    let backups: Vec<_> = network.hosts[..node_count].iter().map(|it| it.disk.clone()).collect();
    network.publish_block(sign_block(HEIGHT));
    for (node, backup) in backups.into_iter().enumerate() {
        network.crash_node(node);
        match disk_state {
            DiskState::Empty => network.wipe_node(node),
            DiskState::Removed => {
                network.restore_node(
                    node,
                    Restored { schedule: backup.schedule, ..Restored::default() },
                );
            }
            DiskState::Snapshot => network.hosts[node].disk = backup,
            DiskState::Backup => network.restore_node(node, backup),
            DiskState::Intact => {}
        }
    }
    (0..node_count).for_each(|node| network.start_node(node));
}

fn configure_with_private_nodes(topology: Topology) -> Network {
    let nodes = 0..PUBLIC_COUNT;
    let mut links: Vec<_> = match topology {
        Topology::Ring => nodes.map(|node| (node, (node + 1) % PUBLIC_COUNT)).collect(),
        Topology::FullMesh => nodes.flat_map(|node| (0..node).map(move |it| (it, node))).collect(),
    };
    links.extend([(SENTRY, PRIVATE_HOLDER), (0, EQUIVOCATOR)]);
    let mut network = Network::configure(PUBLIC_COUNT + 2, &links);
    network.hosts[SENTRY].config.private_peers = [get_identity(PRIVATE_HOLDER)].into();
    network.hosts[0].config.private_peers = [get_identity(EQUIVOCATOR)].into();
    network
}

/// `EQUIVOCATOR` replies that it is ready and holds nothing.
fn restart_without_private_holder(topology: Topology, disk_state: DiskState) -> Network {
    let mut network = configure_with_private_nodes(topology).start();
    network.hosts[EQUIVOCATOR].reply_filter =
        Some(Box::new(|reply| *reply = SyncReply::build_empty()));
    network.disconnect_nodes(0, EQUIVOCATOR);
    publish_and_restart(&mut network, PUBLIC_COUNT, disk_state);
    network.disconnect_nodes(SENTRY, PRIVATE_HOLDER);
    network
}

/// All public nodes lose the block. With `has_conflict`, `EQUIVOCATOR` offers the other side at once.
/// `PRIVATE_HOLDER` connects after `delay_ms`.
fn restore_public_nodes(
    topology: Topology,
    disk_state: DiskState,
    has_conflict: bool,
    delay_ms: u64,
) {
    let (block, conflict) = (sign_block(HEIGHT), sign_short_conflict());
    let mut network = restart_without_private_holder(topology, disk_state);
    if has_conflict {
        assert_eq!(network.inject_announcement(EQUIVOCATOR, 0, conflict), FrameClass::Useful);
    }
    assert_invariant(&mut network, delay_ms, "the private peer is not connected");
    network.connect_nodes(SENTRY, PRIVATE_HOLDER);
    assert_invariant(&mut network, 3000, "the private peer is connected");
    for node in 0..PUBLIC_COUNT {
        match has_conflict {
            true => assert_eq!(network.get_state(node, &block), WitnessState::Equivocated),
            false => assert!(network.is_accepted(node, &block), "node is {node}"),
        }
    }
}

#[test]
fn restored_public_nodes_wait_for_a_private_peer() {
    for topology in [Topology::Ring, Topology::FullMesh] {
        for disk_state in
            [DiskState::Empty, DiskState::Removed, DiskState::Snapshot, DiskState::Backup]
        {
            for delay_ms in [100, 1000, 2500] {
                restore_public_nodes(topology, disk_state, true, delay_ms);
                restore_public_nodes(topology, disk_state, false, delay_ms);
            }
        }
    }
}

#[test]
fn restored_public_nodes_wait_for_a_private_peer_that_is_cut_off() {
    for topology in [Topology::Ring, Topology::FullMesh] {
        for disk_state in [DiskState::Removed, DiskState::Backup] {
            restore_public_nodes(topology, disk_state, true, 60_000);
            restore_public_nodes(topology, disk_state, false, 60_000);
        }
    }
}

/// Like `restore_public_nodes` with a conflict, but each validator sends the root that it has read.
fn restore_public_nodes_with_roots(topology: Topology, disk_state: DiskState) {
    let (block, conflict) = (sign_block(HEIGHT), sign_short_conflict());
    let mut network = restart_without_private_holder(topology, disk_state);
    assert_eq!(network.inject_announcement(EQUIVOCATOR, 0, conflict), FrameClass::Useful);
    (0..PUBLIC_COUNT).for_each(|node| post_root(&mut network, node, &block));
    assert_invariant(&mut network, 10_000, "the private peer is not connected");
    assert!((0..PUBLIC_COUNT).all(|node| network.get_accepted(node, &block).is_none()));
    network.connect_nodes(SENTRY, PRIVATE_HOLDER);
    assert_invariant(&mut network, 3000, "the private peer is connected");
    for node in 0..PUBLIC_COUNT {
        assert_eq!(get_delivered(&network, node, get_block(&block)), Some(block.commitment));
    }
}

#[test]
fn nodes_with_new_disks_accept_nothing_while_a_private_peer_is_cut_off() {
    restore_public_nodes_with_roots(Topology::Ring, DiskState::Empty);
}

#[test]
#[should_panic(expected = "signs a second witness: the private peer is not connected")]
fn nodes_with_new_disks_sign_nothing_while_a_private_peer_is_cut_off() {
    restore_public_nodes(Topology::Ring, DiskState::Empty, false, 10_000);
}

#[test]
fn nodes_with_snapshots_accept_nothing_while_a_private_peer_is_cut_off() {
    restore_public_nodes_with_roots(Topology::FullMesh, DiskState::Snapshot);
}

#[test]
#[should_panic(expected = "signs a second witness: the private peer is not connected")]
fn nodes_with_snapshots_sign_nothing_while_a_private_peer_is_cut_off() {
    restore_public_nodes(Topology::FullMesh, DiskState::Snapshot, false, 10_000);
}

#[test]
fn restored_nodes_wait_for_a_holder_that_is_down_also_after_a_restart_and_when_forced() {
    let mut line = Network::configure_line(9);
    line.hosts[7].config.private_peers = [get_identity(8)].into();
    for network in [line, Network::configure_full_mesh(6)] {
        let mut network = network.start();
        let holder = network.hosts.len() - 1;
        publish_and_restart(&mut network, holder, DiskState::Backup);
        network.crash_node(holder);
        assert_invariant(&mut network, 10_000, "the holder is down");
        (0..holder).for_each(|node| network.crash_node(node));
        (0..holder).for_each(|node| network.start_node(node));
        assert_invariant(&mut network, 10_000, "after a restart");
        for node in 0..holder {
            network.call_store(node, |store, _| store.force_readiness()).unwrap();
        }
        assert_invariant(&mut network, 20_000, "all nodes are forced");
        network.start_node(holder);
        assert_invariant(&mut network, 10_000, "the holder has started");
        assert!(
            network.is_accepted(0, &sign_block(HEIGHT)) && can_publish(&network, 0, HEIGHT + 1)
        );
    }
}

#[test]
fn one_intact_public_node_lets_restored_nodes_start_while_a_private_node_is_down() {
    for topology in [Topology::Ring, Topology::FullMesh] {
        let mut network = configure_with_private_nodes(topology).start();
        network.crash_node(PRIVATE_HOLDER);
        publish_and_restart(&mut network, PUBLIC_COUNT - 1, DiskState::Backup);
        network.crash_node(PUBLIC_COUNT - 1);
        network.start_node(PUBLIC_COUNT - 1);
        assert_invariant(&mut network, 8000, "one node has its disk");
        assert!((0..PUBLIC_COUNT).all(|node| can_publish(&network, node, HEIGHT + 1)));
    }
}

#[test]
fn restored_nodes_sign_once_the_sentry_no_longer_lists_a_private_node_that_is_down() {
    let mut network = Network::configure_line(4).start();
    network.hosts[3].config.private_peers = [get_identity(PRIVATE_HOLDER)].into();
    publish_and_restart(&mut network, 4, DiskState::Backup);
    assert_invariant(&mut network, 10_000, "the private node is down");
    network.hosts[3].config.private_peers.clear();
    network.restart_node(3);
    network.wait_until(|it| (0..4).all(|node| can_publish(it, node, HEIGHT + 1)));
}

/// Starts all public nodes and `private_nodes` at once. The first block must not miss its deadline.
fn assert_timely_start(private_nodes: &[usize]) {
    let mut network = configure_with_private_nodes(Topology::Ring);
    (0..PUBLIC_COUNT)
        .chain(private_nodes.iter().copied())
        .for_each(|node| network.start_node(node));
    let elapsed_ms =
        network.wait_until(|it| (0..PUBLIC_COUNT).all(|node| can_publish(it, node, 1)));
    assert!(elapsed_ms <= 500, "the start takes {} s", elapsed_ms / 1000);
}

#[test]
fn network_starts_at_once_with_all_private_nodes() {
    assert_timely_start(&[PRIVATE_HOLDER, EQUIVOCATOR]);
}

#[test]
#[should_panic(expected = "the start takes 3 s")]
fn network_starts_at_once_without_a_private_node() {
    assert_timely_start(&[EQUIVOCATOR]);
}

#[test]
fn network_starts_while_a_private_node_is_down() {
    let mut network = configure_with_private_nodes(Topology::FullMesh);
    (0..PUBLIC_COUNT).chain([EQUIVOCATOR]).for_each(|node| network.start_node(node));
    network.wait_until(|it| (0..PUBLIC_COUNT).all(|node| can_publish(it, node, 1)));
}

#[test]
fn network_restarts_with_intact_disks_while_a_private_node_is_down() {
    let mut network = configure_with_private_nodes(Topology::FullMesh).start();
    network.crash_node(PRIVATE_HOLDER);
    publish_and_restart(&mut network, PUBLIC_COUNT, DiskState::Intact);
    network.wait_until(|it| (0..PUBLIC_COUNT).all(|node| can_publish(it, node, HEIGHT + 1)));
}

/// Nodes 0 and 1 restart with `disk_state` and are forced, while all other nodes are down.
fn force_two_restored_nodes(network: Network, disk_state: DiskState) {
    let mut network = network.start();
    let informed_nodes = 2..network.hosts.len();
    publish_and_restart(&mut network, 2, disk_state);
    informed_nodes.clone().for_each(|node| network.crash_node(node));
    (0..2).for_each(|node| network.call_store(node, |store, _| store.force_readiness()).unwrap());
    assert_invariant(&mut network, 10_000, "the informed nodes are down");
    informed_nodes.for_each(|node| network.start_node(node));
    assert_invariant(&mut network, 3000, "the informed nodes have started");
    assert!(can_publish(&network, 0, HEIGHT + 1));
}

#[test]
fn forced_nodes_with_backups_do_not_confirm_each_other() {
    for disk_state in [DiskState::Snapshot, DiskState::Backup] {
        force_two_restored_nodes(Network::configure_full_mesh(5), disk_state);
    }
}

/// Node 0 restarts with `disk_state` and is forced. Nodes 1 and 2 are wiped, and the others are down.
fn force_node_with_wiped_peers(disk_state: DiskState) -> Network {
    let links = [(0, 1), (1, 2), (0, 3), (0, 4), (1, 3), (1, 4)];
    let mut network = Network::configure(5, &links).start();
    publish_and_restart(&mut network, 1, disk_state);
    (3..5).for_each(|node| network.crash_node(node));
    (1..3).for_each(|node| network.wipe_node(node));
    (1..3).for_each(|node| network.start_node(node));
    network.call_store(0, |store, _| store.force_readiness()).unwrap();
    assert_invariant(&mut network, 10_000, "only node 0 is forced");
    network
}

#[test]
fn peers_of_a_forced_node_with_a_backup_accept_blocks_only_if_they_are_forced_too() {
    let mut network = force_node_with_wiped_peers(DiskState::Backup);
    let block = sign_block(HEIGHT + 1);
    network.inject_announcement(1, 2, block);
    network.advance_time(3000);
    assert_eq!([0, 1, 2].map(|node| network.is_accepted(node, &block))[1..], [false; 2]);
    (1..3).for_each(|node| network.call_store(node, |store, _| store.force_readiness()).unwrap());
    assert_invariant(&mut network, 10_000, "nodes 0 to 2 are forced");
    assert!(network.is_accepted(2, &block));
    assert!((0..3).all(|node| !can_publish(&network, node, HEIGHT)));
    (3..5).for_each(|node| network.start_node(node));
    assert_invariant(&mut network, 3000, "the informed nodes have started");
    assert!((0..3).all(|node| can_publish(&network, node, HEIGHT + 2)));
}

#[test]
fn peers_of_a_forced_node_accept_blocks_and_permit_no_signature() {
    let mut network = force_node_with_wiped_peers(DiskState::Snapshot);
    network.inject_announcement(1, 2, sign_block(HEIGHT + 1));
    assert!(network.is_accepted(2, &sign_block(HEIGHT + 1)));
    assert!((0..3).all(|node| !can_publish(&network, node, HEIGHT)));
}

#[test]
fn forced_node_does_not_sign_on_the_reply_of_its_only_peer_with_a_backup() {
    for disk_state in [DiskState::Empty, DiskState::Snapshot, DiskState::Backup] {
        force_two_restored_nodes(Network::configure_line(3), disk_state);
    }
}

#[test]
fn forced_node_is_no_ready_peer_at_its_final_heights() {
    let mut network = Network::configure_full_mesh(5).start();
    publish_and_restart(&mut network, 2, DiskState::Empty);
    (2..5).for_each(|node| network.crash_node(node));
    network.call_store(1, |store, now| store.set_finalized_height(now, HEIGHT + 1));
    network.call_store(1, |store, _| store.force_readiness()).unwrap();
    assert_invariant(&mut network, 10_000, "the informed nodes are down");
    (2..5).for_each(|node| network.start_node(node));
    assert_invariant(&mut network, 3000, "the informed nodes have started");
    assert!((0..2).all(|node| can_publish(&network, node, HEIGHT + 2)));
    assert!(network.hosts[1].disk.has_caught_up);
}

#[test]
fn repeat_waits_for_a_distant_holder_that_has_an_open_request() {
    let (holder, block) = (4, sign_block(HEIGHT));
    for interval_ms in (0..=300).step_by(20) {
        let mut network = Network::configure(5, &[(0, 1), (0, 2), (0, 3), (0, holder)]).start();
        network.inject_announcement(0, holder, block);
        network.wipe_node(0);
        network.hosts[0].disk.schedule = build_schedule(HEIGHT - 10);
        network.hosts[holder].delay_ms = 114;
        network.restart_node(0);
        network.advance_time(3000);
        // The first update opens a request, whose reply cannot cover the second.
        network.update_schedule(0, &build_update(1, 1, HEIGHT - 5, PRODUCER));
        network.advance_time(interval_ms);
        network.update_schedule(0, &build_update(1, 1, 100, PRODUCER));
        assert_invariant(&mut network, 2000, &format!("interval_ms is {interval_ms}"));
        assert!(network.is_accepted(0, &block));
    }
}

/// The holder replies to each request within 0.9 s. Node 0 has a new disk, or an unrecognized snapshot.
#[test]
fn repeat_waits_for_a_holder_that_replies_within_a_second() {
    let (holder, block) = (4, sign_block(HEIGHT));
    for (is_snapshot, has_open_request) in [(false, false), (true, false), (false, true)] {
        let mut network = Network::configure(5, &[(0, 1), (0, 2), (0, 3), (0, holder)]).start();
        let snapshot = network.hosts[0].disk.clone();
        network.inject_announcement(0, holder, block);
        network.wipe_node(0);
        if is_snapshot {
            network.hosts[0].disk = snapshot;
        }
        network.hosts[0].disk.schedule = build_schedule(HEIGHT - 10);
        network.hosts[holder].delay_ms = 450;
        network.restart_node(0);
        network.advance_time(5000);
        if has_open_request {
            network.update_schedule(0, &build_update(1, 1, HEIGHT - 5, PRODUCER));
        }
        network.update_schedule(0, &build_update(1, 1, 100, PRODUCER));
        let context =
            format!("is_snapshot is {is_snapshot}, has_open_request is {has_open_request}");
        assert_invariant(&mut network, 3000, &context);
        assert!(network.is_accepted(0, &block));
    }
}

#[test]
fn wiped_node_recalls_no_final_commitment_before_its_peers_have_connected() {
    let (block, conflict) = (sign_block(HEIGHT), sign_conflict(HEIGHT));
    let key = CommitmentKey::from(&block.commitment);
    let mut network = Network::configure_line(3);
    network.hosts[0].disk.commitments.insert(key, *conflict);
    network.hosts[1].disk.finalized_height = Some(HEIGHT);
    network.hosts[2].disk.commitments.insert(key, *block);
    let request = build_lookup_request(key.into(), 2);
    let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
    let request_recall = |network: &mut Network| {
        network.enable_lookups();
        network.inject_frame(0, 1, frame.clone()).unwrap();
        network.advance_time(600);
        assert_eq!(network.get_store(1).get_servable(&conflict.commitment.compute_id()), None);
    };
    (0..2).for_each(|node| network.start_node(node));
    request_recall(&mut network);
    network.start_node(2);
    network.wait_until_ready(1);
    request_recall(&mut network);
    assert!(network.hosts[1].disk.equivocations.contains_key(&key));
}

/// Nodes 1 and 2 have rolled back, node 3 is down, and nodes 0 and 4 stay in the abandoned epoch.
#[test]
fn node_that_loses_its_store_during_a_rollback_is_ready_after_one_timeout() {
    for (last_height, signer) in
        [(1_000_000, PRODUCER), (1_000_000, OTHER_PRODUCER), (25, PRODUCER)]
    {
        let mut network = Network::configure_full_mesh(5).start();
        (1..=30).for_each(|height| network.publish_block(sign_block(height)));
        (0..5)
            .for_each(|node| network.call_store(node, |it, now| it.set_finalized_height(now, 20)));
        let schedule = network.hosts[0].disk.schedule.clone();
        network.restore_node(0, Restored { schedule, ..Restored::default() });
        network.crash_node(3);
        let view = ChainView::from_schedule(1, &build_update(1, 1, last_height, signer));
        let view = ChainView { finalized_height: Some(10), ..view };
        for node in 1..3 {
            network.call_store(node, |store, now| store.update_chain(now, &view)).unwrap();
        }
        network.start_node(0);
        let elapsed_ms = network.wait_until_ready(0);
        assert!(elapsed_ms <= 1100, "elapsed_ms is {elapsed_ms}: {view:?}");
    }
}
