//! No second signature or choice after backups, on long round trips, or for a final height.

use witness_wire::LookupRequest;

use crate::catch_up::{build_schedule, can_publish};
use crate::harness::*;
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
    Empty,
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
            DiskState::Backup => network.hosts[node].disk = backup,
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

/// All public nodes lose the block. `EQUIVOCATOR` offers the other side at once, and
/// `PRIVATE_HOLDER` connects after `delay_ms`.
fn restore_public_nodes(topology: Topology, disk_state: DiskState, delay_ms: u64) {
    let (block, conflict) = (sign_block(HEIGHT), sign_short_conflict());
    for has_conflict in [true, false] {
        let mut network = configure_with_private_nodes(topology).start();
        network.hosts[EQUIVOCATOR].reply_filter =
            Some(Box::new(|reply| *reply = SyncReply::build_empty()));
        network.disconnect_nodes(0, EQUIVOCATOR);
        publish_and_restart(&mut network, PUBLIC_COUNT, disk_state);
        network.disconnect_nodes(SENTRY, PRIVATE_HOLDER);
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
}

#[test]
fn restored_public_nodes_wait_for_a_private_peer() {
    for topology in [Topology::Ring, Topology::FullMesh] {
        for disk_state in [DiskState::Empty, DiskState::Backup] {
            for delay_ms in [100, 1000, 2500] {
                restore_public_nodes(topology, disk_state, delay_ms);
            }
        }
    }
}

#[test]
#[should_panic(expected = "accepts a second witness: the private peer is not connected")]
fn restored_public_nodes_wait_for_a_private_peer_that_is_cut_off() {
    restore_public_nodes(Topology::Ring, DiskState::Empty, 10_000);
}

#[test]
#[should_panic(expected = "accepts a second witness: the private peer is not connected")]
fn full_mesh_with_backups_waits_for_a_private_peer_that_is_cut_off() {
    restore_public_nodes(Topology::FullMesh, DiskState::Backup, 10_000);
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

/// Nodes 0 and 1 are restored from backups and forced, while all other nodes are down.
fn force_two_restored_nodes(network: Network) {
    let mut network = network.start();
    let informed_nodes = 2..network.hosts.len();
    publish_and_restart(&mut network, 2, DiskState::Backup);
    informed_nodes.clone().for_each(|node| network.crash_node(node));
    (0..2).for_each(|node| network.call_store(node, |store, _| store.force_readiness()).unwrap());
    assert_invariant(&mut network, 10_000, "the informed nodes are down");
    informed_nodes.for_each(|node| network.start_node(node));
    assert_invariant(&mut network, 3000, "the informed nodes have started");
    assert!(can_publish(&network, 0, HEIGHT + 1));
}

#[test]
fn forced_nodes_with_backups_do_not_confirm_each_other() {
    force_two_restored_nodes(Network::configure_full_mesh(5));
}

#[test]
fn peers_of_a_forced_node_accept_blocks_and_permit_no_signature() {
    let links = [(0, 1), (1, 2), (0, 3), (0, 4), (1, 3), (1, 4)];
    let mut network = Network::configure(5, &links).start();
    publish_and_restart(&mut network, 1, DiskState::Backup);
    (3..5).for_each(|node| network.crash_node(node));
    (1..3).for_each(|node| network.wipe_node(node));
    (1..3).for_each(|node| network.start_node(node));
    network.call_store(0, |store, _| store.force_readiness()).unwrap();
    assert_invariant(&mut network, 10_000, "only node 0 is forced");
    network.inject_announcement(1, 2, sign_block(HEIGHT + 1));
    assert!(network.is_accepted(2, &sign_block(HEIGHT + 1)));
    assert!((0..3).all(|node| !can_publish(&network, node, HEIGHT)));
}

#[test]
#[should_panic(expected = "signs a second witness: the informed nodes are down")]
fn forced_node_does_not_sign_on_the_reply_of_its_only_peer_with_a_backup() {
    force_two_restored_nodes(Network::configure_line(3));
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

#[test]
fn wiped_node_recalls_no_final_commitment_before_its_peers_have_connected() {
    let (block, conflict) = (sign_block(HEIGHT), sign_conflict(HEIGHT));
    let key = CommitmentKey::from(&block.commitment);
    let mut network = Network::configure_line(3);
    network.hosts[0].disk.commitments.insert(key, *conflict);
    network.hosts[1].disk.finalized_height = Some(HEIGHT);
    network.hosts[2].disk.commitments.insert(key, *block);
    let request =
        LookupRequest { header: key.into(), hop_limit: 2, pinned_root: None, pinned_len: None };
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
