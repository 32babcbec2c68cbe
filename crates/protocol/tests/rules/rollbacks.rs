//! After a rollback, a sentry gets the schedule of the new branch in any order of resets.

use crate::harness::*;

const SENTRY: usize = 1;
const PRIMARY: usize = 2;
const STANDBY: usize = 3;
const RESET_HEIGHT: u64 = 10;

/// Version 1 names `PRODUCER`. A validator sends no schedule at a restart unless the test does.
fn start_network(finalized_height: u64) -> Network {
    let mut network = Network::configure_mesh(4, &[(0, SENTRY)]);
    for node in [PRIMARY, STANDBY] {
        network.hosts[node].add_peer(SENTRY);
        network.hosts[SENTRY].config.private_peers.push(get_identity(node));
        network.hosts[SENTRY].config.trusted_peers.push(get_identity(node));
    }
    let mut network = network.start();
    network.schedule_updates[0].turns.clear();
    for node in [PRIMARY, STANDBY] {
        network.call_node(node, |core, now| core.set_finalized_height(now, finalized_height));
    }
    network.advance_time(100);
    network
}

/// Changes the store as `finality reset` does, and restarts the node.
fn reset_node(network: &mut Network, node: usize) {
    network.crash_node(node);
    let host = &mut network.hosts[node];
    let store = &mut host.stored.store;
    store.finalized_height = store.finalized_height.min(Some(RESET_HEIGHT));
    store.schedule.reset_versions(RESET_HEIGHT + 1);
    for identity in &host.config.trusted_peers {
        let height = store.peer_finalized_heights.entry(*identity).or_default();
        *height = (RESET_HEIGHT + 1).max(*height);
    }
    network.restart_node(node);
}

fn schedule_signer(network: &mut Network, nodes: &[usize], version: u64, signer: usize) {
    network.schedule_producer(nodes.to_vec(), version, RESET_HEIGHT + 1..=5000, signer);
    network.advance_time(100);
}

fn has_signer(network: &Network, signer: usize) -> bool {
    let expected = Some(get_producer_key(signer).get_public_key());
    let schedule = network.get_node(SENTRY).get_schedule();
    [RESET_HEIGHT + 1, 5000].iter().all(|height| schedule.get_producer(*height) == expected)
}

fn list_reset_orders() -> impl Iterator<Item = [usize; 3]> {
    let rotations =
        [[SENTRY, PRIMARY, STANDBY], [PRIMARY, STANDBY, SENTRY], [STANDBY, SENTRY, PRIMARY]];
    rotations
        .into_iter()
        .flat_map(|[first, second, third]| [[first, second, third], [third, second, first]])
}

#[test]
fn failover_survives_a_reset_whichever_node_has_missed_it() {
    for (order, absent) in list_reset_orders().flat_map(|it| [(it, SENTRY), (it, STANDBY)]) {
        let mut network = start_network(20);
        network.crash_node(absent);
        schedule_signer(&mut network, &[PRIMARY], 2, 7);
        order.into_iter().for_each(|node| reset_node(&mut network, node));
        for node in order {
            network.restart_node(node);
            assert!(has_signer(&network, 7), "order {order:?}, absent {absent}, restarted {node}");
        }
    }
}

#[test]
fn new_schedule_replaces_an_abandoned_failover_in_any_order_of_resets() {
    // With `RESET_HEIGHT`, no peer's finality falls. Version 1 repeats the turns before the failover.
    for (finalized_height, version, signer) in
        [(20, 1, PRODUCER), (RESET_HEIGHT, 1, PRODUCER), (RESET_HEIGHT, 2, 8), (20, 0, 8)]
    {
        for (order, has_standby_failover) in
            list_reset_orders().flat_map(|it| [(it, false), (it, true)])
        {
            let mut network = start_network(finalized_height);
            schedule_signer(
                &mut network,
                &[PRIMARY, STANDBY][..1 + usize::from(has_standby_failover)],
                2,
                7,
            );
            for node in order {
                reset_node(&mut network, node);
                if node == PRIMARY {
                    schedule_signer(&mut network, &[PRIMARY], version, signer);
                }
            }
            let case = format!("{order:?}, {finalized_height}, {version}, {has_standby_failover}");
            for node in order {
                assert!(has_signer(&network, signer), "{case}");
                assert_eq!(network.get_node(SENTRY).get_trusted_schedule_error(), None, "{case}");
                network.restart_node(node);
            }
        }
    }
}

#[test]
fn sentry_that_is_down_during_the_reset_of_its_peers_follows_the_new_branch() {
    let mut network = start_network(20);
    // The reset turns fill three updates.
    for index in 0..600 {
        network.schedule_producer([PRIMARY], 2 + index, 11 + index..=5000, 7);
    }
    reset_node(&mut network, SENTRY);
    network.crash_node(SENTRY);
    [PRIMARY, STANDBY].into_iter().for_each(|node| reset_node(&mut network, node));
    schedule_signer(&mut network, &[PRIMARY], 1, 8);
    network.restart_node(SENTRY);
    assert!(has_signer(&network, 8));
    let list_turns = |node| network.get_node(node).get_schedule().get_turns();
    assert_eq!(list_turns(SENTRY), list_turns(PRIMARY));
}

#[test]
fn reset_of_a_peer_keeps_a_turn_that_the_validator_of_the_sentry_has_repeated() {
    let mut network = start_network(20);
    schedule_signer(&mut network, &[PRIMARY], 2, 7);
    [PRIMARY, SENTRY].into_iter().for_each(|node| reset_node(&mut network, node));
    schedule_signer(&mut network, &[SENTRY], 1, PRODUCER);
    reset_node(&mut network, STANDBY);
    assert!(has_signer(&network, PRODUCER));
}

/// The sentry cannot tell that failover from one on the new branch, which must prevail.
#[test]
#[should_panic(expected = "the sentry keeps the abandoned failover")]
fn sentry_drops_the_abandoned_failover_of_a_peer_that_is_never_reset() {
    let mut network = start_network(20);
    schedule_signer(&mut network, &[STANDBY], 2, 7);
    [PRIMARY, SENTRY].into_iter().for_each(|node| reset_node(&mut network, node));
    network.crash_node(STANDBY);
    schedule_signer(&mut network, &[PRIMARY], 1, PRODUCER);
    assert!(has_signer(&network, PRODUCER), "the sentry keeps the abandoned failover");
}

/// Replaces the node's disk, and gives its core the finality `finalized_height` of the new branch.
fn wipe_node(network: &mut Network, node: usize, finalized_height: u64) {
    network.crash_node(node);
    network.hosts[node].stored = Default::default();
    network.restart_node(node);
    network.call_node(node, |core, now| core.set_finalized_height(now, finalized_height));
}

/// The sentry sees no fall of that peer's finality.
#[test]
#[should_panic(expected = "the sentry keeps the abandoned failover")]
fn sentry_drops_the_abandoned_failover_of_a_peer_that_is_wiped() {
    let mut network = start_network(20);
    schedule_signer(&mut network, &[STANDBY], 2, 7);
    [PRIMARY, SENTRY].into_iter().for_each(|node| reset_node(&mut network, node));
    wipe_node(&mut network, STANDBY, 20);
    schedule_signer(&mut network, &[PRIMARY, STANDBY], 1, PRODUCER);
    assert!(has_signer(&network, PRODUCER), "the sentry keeps the abandoned failover");
}

/// After its reset, the sentry gets the same frames as from a peer that is never reset.
#[test]
fn sentry_that_is_reset_last_keeps_the_new_failover_of_a_wiped_peer() {
    let mut network = start_network(20);
    wipe_node(&mut network, STANDBY, 20);
    reset_node(&mut network, PRIMARY);
    schedule_signer(&mut network, &[STANDBY], 2, 7);
    reset_node(&mut network, SENTRY);
    network.crash_node(STANDBY);
    schedule_signer(&mut network, &[PRIMARY], 1, PRODUCER);
    assert!(has_signer(&network, 7));
}

/// Resets every node after a failover to `signer` with `version`, and continues with version 1.
fn start_after_rollback(version: u64, signer: usize) -> Network {
    let mut network = start_network(20);
    schedule_signer(&mut network, &[PRIMARY, STANDBY], version, signer);
    [PRIMARY, STANDBY, SENTRY].into_iter().for_each(|node| reset_node(&mut network, node));
    schedule_signer(&mut network, &[PRIMARY, STANDBY], 1, PRODUCER);
    network
}

#[test]
fn reconnect_of_a_standby_keeps_a_failover_that_the_new_branch_has_repeated() {
    let mut network = start_after_rollback(2, 7);
    schedule_signer(&mut network, &[PRIMARY], 2, 7);
    network.crash_node(PRIMARY);
    for node in [STANDBY, SENTRY] {
        network.restart_node(node);
        assert!(has_signer(&network, 7), "restarted {node}");
    }
}

#[test]
fn second_rollback_revokes_a_repeated_failover() {
    for order in list_reset_orders() {
        let mut network = start_after_rollback(2, 7);
        schedule_signer(&mut network, &[PRIMARY], 2, 7);
        order.into_iter().for_each(|node| reset_node(&mut network, node));
        schedule_signer(&mut network, &[STANDBY], 1, 8);
        assert!(has_signer(&network, 8), "order {order:?}");
    }
}

#[test]
fn second_rollback_does_not_restore_the_producer_of_the_first() {
    for order in list_reset_orders() {
        let mut network = start_after_rollback(2, 7);
        order.into_iter().for_each(|node| reset_node(&mut network, node));
        assert!(has_signer(&network, PRODUCER), "order {order:?}");
    }
}

/// Returns the orders of a second rollback in which the sentry restores a failover that only its own
/// validator had sent before the first. With `is_resent`, the primary sends its schedule afterwards.
fn list_orders_that_restore_failover(is_resent: bool) -> Vec<[usize; 3]> {
    let is_restored = |order: &[usize; 3]| {
        let mut network = start_network(20);
        schedule_signer(&mut network, &[SENTRY], 2, 7);
        [PRIMARY, STANDBY, SENTRY].into_iter().for_each(|node| reset_node(&mut network, node));
        schedule_signer(&mut network, &[PRIMARY, STANDBY], 1, 8);
        assert!(has_signer(&network, 8));
        order.iter().for_each(|node| reset_node(&mut network, *node));
        if is_resent {
            schedule_signer(&mut network, &[PRIMARY], 1, 8);
        }
        assert!(has_signer(&network, 7) || has_signer(&network, 8), "order {order:?}");
        has_signer(&network, 7)
    };
    list_reset_orders().filter(is_restored).collect()
}

/// Reset turns do not identify their rollback, so the sentry compares the versions of two branches.
#[test]
#[should_panic(expected = "the sentry restores the abandoned failover")]
fn second_rollback_does_not_restore_a_failover_that_no_trusted_peer_had() {
    let orders = list_orders_that_restore_failover(false);
    assert!(orders.is_empty(), "the sentry restores the abandoned failover: {orders:?}");
}

/// As in the previous test, a peer's turn replaces the sentry's reset turn, and that peer is reset again.
#[test]
fn sentry_that_is_reset_first_keeps_a_failover_that_no_trusted_peer_had() {
    let mut network = start_network(RESET_HEIGHT);
    [PRIMARY, STANDBY, SENTRY].into_iter().for_each(|node| reset_node(&mut network, node));
    schedule_signer(&mut network, &[PRIMARY, STANDBY], 1, 8);
    schedule_signer(&mut network, &[SENTRY], 2, 7);
    [SENTRY, PRIMARY, STANDBY].into_iter().for_each(|node| reset_node(&mut network, node));
    assert!(has_signer(&network, 7));
}

#[test]
fn schedule_after_a_second_rollback_replaces_a_failover_that_no_trusted_peer_had() {
    let orders = list_orders_that_restore_failover(true);
    assert!(orders.is_empty(), "{orders:?}");
}

#[test]
fn outer_sentry_drops_the_failover_of_a_standby_that_is_reset_last() {
    const OUTER_SENTRY: usize = 4;
    let mut network = Network::configure_mesh(5, &[(0, OUTER_SENTRY)]);
    for (node, sentry) in [(PRIMARY, SENTRY), (STANDBY, SENTRY), (SENTRY, OUTER_SENTRY)] {
        network.hosts[node].add_peer(sentry);
        network.hosts[sentry].config.private_peers.push(get_identity(node));
        network.hosts[sentry].config.trusted_peers.push(get_identity(node));
    }
    let mut network = network.start();
    network.schedule_updates[0].turns.clear();
    schedule_signer(&mut network, &[PRIMARY, STANDBY], 2, 7);
    [PRIMARY, SENTRY, OUTER_SENTRY].into_iter().for_each(|node| reset_node(&mut network, node));
    schedule_signer(&mut network, &[PRIMARY], 1, PRODUCER);
    reset_node(&mut network, STANDBY);
    network.advance_time(100);
    let producer = network.get_node(OUTER_SENTRY).get_schedule().get_producer(5000);
    assert_eq!(producer, Some(get_producer_key(PRODUCER).get_public_key()));
}
