//! After a rollback, a sentry gets the view of the new branch, whichever node learns of it first.

use crate::harness::*;

const SENTRY: usize = 1;
const PRIMARY: usize = 2;
const STANDBY: usize = 3;
const ROLLBACK_HEIGHT: u64 = 10;

fn trust_peer(network: &mut Network, sentry: usize, node: usize) {
    network.hosts[node].add_peer(sentry);
    network.hosts[sentry].config.private_peers.push(get_identity(node));
    network.hosts[sentry].config.trusted_peers.push(get_identity(node));
}

/// Version 1 names `PRODUCER`. A validator sends no schedule at a restart unless the test does.
fn start_network(finalized_height: u64) -> Network {
    let mut network = Network::configure_mesh(4, &[(0, SENTRY)]);
    [PRIMARY, STANDBY].into_iter().for_each(|node| trust_peer(&mut network, SENTRY, node));
    let mut network = network.start();
    network.schedule_updates[0].turns.clear();
    for node in [PRIMARY, STANDBY] {
        network.call_node(node, |core, now| core.set_finalized_height(now, finalized_height));
    }
    network.advance_time(100);
    network
}

/// Returns the view in which `signer` has the heights above the rollback, with `version`.
fn build_view(epoch: u64, version: u64, signer: usize) -> ChainView {
    let build_turn = |first_height, last_height, signer, version| {
        let producer = get_producer_key(signer).get_public_key();
        VersionedTurn { first_height, last_height, producer, version }
    };
    let turns = vec![
        build_turn(1, ROLLBACK_HEIGHT, PRODUCER, 1),
        build_turn(ROLLBACK_HEIGHT + 1, 5000, signer, version),
    ];
    ChainView { epoch, turns, finalized_height: Some(ROLLBACK_HEIGHT), roster_version: None }
}

fn send_view(network: &mut Network, nodes: &[usize], view: &ChainView) {
    for &node in nodes {
        network.call_node(node, |core, now| core.update_chain(now, view)).unwrap();
        network.advance_time(100);
    }
}

fn schedule_signer(network: &mut Network, nodes: &[usize], version: u64, signer: usize) {
    network.schedule_producer(nodes.to_vec(), version, ROLLBACK_HEIGHT + 1..=5000, signer);
    network.advance_time(100);
}

/// Also requires the finality of the rollback.
fn has_signer(network: &Network, signer: usize) -> bool {
    let expected = Some(get_producer_key(signer).get_public_key());
    let view = network.get_node(SENTRY).get_chain_view();
    [ROLLBACK_HEIGHT + 1, 5000].iter().all(|height| view.turns.get_producer(*height) == expected)
        && view.finalized_height == Some(ROLLBACK_HEIGHT)
}

fn list_orders() -> impl Iterator<Item = [usize; 3]> {
    let rotations =
        [[SENTRY, PRIMARY, STANDBY], [PRIMARY, STANDBY, SENTRY], [STANDBY, SENTRY, PRIMARY]];
    rotations
        .into_iter()
        .flat_map(|[first, second, third]| [[first, second, third], [third, second, first]])
}

fn wipe_node(network: &mut Network, node: usize) {
    network.crash_node(node);
    network.hosts[node].stored = Default::default();
    network.restart_node(node);
}

#[test]
fn failover_survives_a_rollback_whichever_node_has_missed_it() {
    for (order, absent) in list_orders().flat_map(|it| [(it, SENTRY), (it, STANDBY)]) {
        let mut network = start_network(20);
        network.crash_node(absent);
        schedule_signer(&mut network, &[PRIMARY], 2, 7);
        network.restart_node(absent);
        for node in order {
            let (version, signer) = if node == PRIMARY { (2, 7) } else { (1, PRODUCER) };
            send_view(&mut network, &[node], &build_view(1, version, signer));
        }
        for node in order {
            network.restart_node(node);
            assert!(has_signer(&network, 7), "order {order:?}, absent {absent}, restarted {node}");
        }
    }
}

#[test]
fn new_epoch_replaces_an_abandoned_failover_in_any_order() {
    // With `ROLLBACK_HEIGHT`, no finality falls. Version 1 repeats the turns before the failover.
    for (finalized_height, version, signer) in
        [(20, 1, PRODUCER), (ROLLBACK_HEIGHT, 1, PRODUCER), (ROLLBACK_HEIGHT, 2, 8), (20, 0, 8)]
    {
        for (order, failover_count) in list_orders().flat_map(|it| [(it, 1), (it, 2)]) {
            let mut network = start_network(finalized_height);
            schedule_signer(&mut network, &[PRIMARY, STANDBY][..failover_count], 2, 7);
            let case = format!("{order:?}, {finalized_height}, {version}, {failover_count}");
            for node in order {
                send_view(&mut network, &[node], &build_view(1, version, signer));
                assert!(has_signer(&network, signer), "{case}");
            }
            for node in order {
                network.restart_node(node);
                assert!(has_signer(&network, signer), "{case}");
                assert_eq!(network.get_node(SENTRY).list_trusted_view_errors(), [], "{case}");
            }
        }
    }
}

/// Returns a view whose turns fill three updates.
fn build_long_view(epoch: u64) -> ChainView {
    let mut view = build_view(epoch, 2, 8);
    let turn = view.turns[1];
    let add_version =
        |index: u64| VersionedTurn { first_height: 11 + index, version: 2 + index, ..turn };
    view.turns.extend((0..600).map(add_version));
    view
}

#[test]
fn sentry_that_is_down_during_the_rollback_follows_the_new_branch() {
    let mut network = start_network(20);
    schedule_signer(&mut network, &[PRIMARY, STANDBY], 1000, 7);
    network.crash_node(SENTRY);
    send_view(&mut network, &[PRIMARY], &build_long_view(1));
    network.restart_node(SENTRY);
    assert!(has_signer(&network, 8));
    let get_view = |node| network.get_node(node).get_chain_view();
    assert_eq!(get_view(SENTRY), get_view(PRIMARY));
}

#[test]
fn sentry_applies_no_part_of_an_incomplete_view() {
    for epoch in [0, 1] {
        let mut network = start_network(ROLLBACK_HEIGHT);
        let previous = network.get_node(SENTRY).get_chain_view().clone();
        let is_continued = |update: &wire::ChainUpdate| update.has_more_turns;
        network.set_filter(PRIMARY, move |_, message| match message {
            Message::ChainUpdate(update) => is_continued(update),
            _ => true,
        });
        network
            .call_node(PRIMARY, |core, now| core.update_chain(now, &build_long_view(epoch)))
            .unwrap();
        network.submit_header(PRIMARY, &Block::new(PRODUCER, 11, KIB));
        network.advance_time(1000);
        assert_eq!(*network.get_node(SENTRY).get_chain_view(), previous, "epoch {epoch}");
        assert_eq!(network.get_node(SENTRY).get_status().header_height, None, "epoch {epoch}");

        network.set_filter(PRIMARY, |_, _| true);
        network.restart_node(PRIMARY);
        assert!(has_signer(&network, 8), "epoch {epoch}");
    }
}

#[test]
fn epoch_that_overtakes_a_view_in_transit_gets_none_of_its_turns() {
    let mut network = start_network(20);
    for view in [build_long_view(1), build_view(2, 1, 9)] {
        network.call_node(PRIMARY, |core, now| core.update_chain(now, &view)).unwrap();
    }
    network.advance_time(1000);
    let get_view = |node| network.get_node(node).get_chain_view();
    assert_eq!(get_view(SENTRY), get_view(PRIMARY));
}

#[test]
fn sentry_gets_no_queued_header_of_an_abandoned_branch() {
    let mut network = start_network(20);
    (21..=22).for_each(|height| network.submit_header(PRIMARY, &Block::new(PRODUCER, height, KIB)));
    send_view(&mut network, &[PRIMARY], &build_view(1, 1, PRODUCER));
    assert_eq!(network.get_node(SENTRY).get_status().tip_height, Some(ROLLBACK_HEIGHT));
    network.submit_header(STANDBY, &Block::new(PRODUCER, 23, KIB));
    network.submit_header(PRIMARY, &Block::new(PRODUCER, 11, KIB));
    network.submit_header(STANDBY, &Block::new(PRODUCER, 24, KIB));
    network.advance_time(100);
    assert_eq!(network.get_node(SENTRY).get_status().header_height, Some(11));
}

#[test]
fn sentry_drops_the_abandoned_failover_of_a_peer_that_is_never_rolled_back() {
    let mut network = start_network(20);
    schedule_signer(&mut network, &[STANDBY], 2, 7);
    send_view(&mut network, &[PRIMARY, SENTRY], &build_view(1, 1, PRODUCER));
    network.restart_node(STANDBY);
    let error = ChainError::StaleEpoch { epoch: 0, relay_epoch: 1 };
    assert_eq!(
        network.get_node(SENTRY).list_trusted_view_errors(),
        [(get_identity(STANDBY), error)]
    );
    assert!(has_signer(&network, PRODUCER));
    network.crash_node(STANDBY);
    network.advance_time(100);
    assert!(has_signer(&network, PRODUCER));
    assert_eq!(network.get_node(SENTRY).list_trusted_view_errors(), []);
}

#[test]
fn sentry_drops_the_abandoned_failover_of_a_peer_that_is_wiped() {
    let mut network = start_network(20);
    schedule_signer(&mut network, &[STANDBY], 2, 7);
    send_view(&mut network, &[PRIMARY, SENTRY], &build_view(1, 1, PRODUCER));
    wipe_node(&mut network, STANDBY);
    send_view(&mut network, &[STANDBY], &build_view(1, 1, PRODUCER));
    assert!(has_signer(&network, PRODUCER));
}

#[test]
fn sentry_keeps_the_new_failover_of_a_wiped_peer() {
    let mut network = start_network(20);
    wipe_node(&mut network, STANDBY);
    send_view(&mut network, &[STANDBY], &build_view(1, 2, 7));
    network.crash_node(STANDBY);
    send_view(&mut network, &[PRIMARY, SENTRY], &build_view(1, 1, PRODUCER));
    assert!(has_signer(&network, 7));
}

#[test]
fn wiped_sentry_ends_in_the_new_epoch_whichever_peer_connects_first() {
    for (first, second) in [(PRIMARY, STANDBY), (STANDBY, PRIMARY)] {
        let mut network = start_network(20);
        schedule_signer(&mut network, &[STANDBY], 2, 7);
        send_view(&mut network, &[PRIMARY], &build_view(1, 1, PRODUCER));
        network.crash_node(second);
        wipe_node(&mut network, SENTRY);
        network.restart_node(first);
        network.restart_node(second);
        assert!(has_signer(&network, PRODUCER), "{first} connects first");
    }
}

/// Rolls back every node after a failover to signer 7 at `nodes`, and continues with version 1.
fn start_after_rollback(nodes: &[usize]) -> Network {
    let mut network = start_network(20);
    schedule_signer(&mut network, nodes, 2, 7);
    send_view(&mut network, &[PRIMARY, STANDBY], &build_view(1, 1, PRODUCER));
    network
}

#[test]
fn reconnect_of_a_standby_keeps_a_failover_that_the_new_branch_has_repeated() {
    let mut network = start_after_rollback(&[PRIMARY, STANDBY]);
    schedule_signer(&mut network, &[PRIMARY], 2, 7);
    network.crash_node(PRIMARY);
    for node in [STANDBY, SENTRY] {
        network.restart_node(node);
        assert!(has_signer(&network, 7), "restarted {node}");
    }
}

#[test]
fn second_rollback_restores_no_failover_of_either_abandoned_branch() {
    let cases: [(&[usize], &[usize]); 3] =
        [(&[PRIMARY, STANDBY], &[PRIMARY]), (&[PRIMARY, STANDBY], &[]), (&[SENTRY], &[])];
    for (order, (first_nodes, second_nodes)) in
        list_orders().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut network = start_after_rollback(first_nodes);
        schedule_signer(&mut network, second_nodes, 2, 7);
        for node in order {
            send_view(&mut network, &[node], &build_view(2, 1, 8));
            network.restart_node(node);
            assert!(has_signer(&network, 8), "{order:?}, {first_nodes:?}, {second_nodes:?}");
        }
    }
}

#[test]
fn sentry_keeps_a_failover_of_the_new_epoch_that_no_trusted_peer_has() {
    let mut network = start_after_rollback(&[]);
    send_view(&mut network, &[SENTRY], &build_view(2, 2, 7));
    send_view(&mut network, &[PRIMARY, STANDBY], &build_view(2, 1, 8));
    assert!(has_signer(&network, 7));
}

#[test]
fn outer_sentry_gets_the_new_view_through_the_inner_one() {
    const OUTER_SENTRY: usize = 4;
    let mut network = Network::configure_mesh(5, &[(0, OUTER_SENTRY)]);
    for (node, sentry) in [(PRIMARY, SENTRY), (STANDBY, SENTRY), (SENTRY, OUTER_SENTRY)] {
        trust_peer(&mut network, sentry, node);
    }
    let mut network = network.start();
    network.schedule_updates[0].turns.clear();
    schedule_signer(&mut network, &[PRIMARY, STANDBY], 2, 7);
    let view = ChainView { roster_version: Some(3), ..build_long_view(1) };
    send_view(&mut network, &[PRIMARY], &view);
    network.restart_node(STANDBY);
    let get_view = |node| network.get_node(node).get_chain_view();
    assert_eq!(get_view(OUTER_SENTRY), get_view(PRIMARY));
}

/// The validator sends the same view again after the restart, and that must complete the rollback.
#[test]
fn crash_after_any_record_of_a_rollback_leaves_one_whole_view() {
    let view = build_view(1, 1, 8);
    for record_count in 0.. {
        let mut network = Network::start_managed(2);
        network.schedule_updates.clear();
        let roster = Roster { effective_height: 500, ..(*Network::build_roster(2, 0..2)).clone() };
        network.call_node(0, |core, now| core.update_roster(now, roster.into())).unwrap();
        network.call_node(0, |core, now| core.set_finalized_height(now, 600));
        network.submit_header(0, &Block::new(PRODUCER, 601, KIB));
        network.advance_time(100);
        let previous = network.get_node(0).get_chain_view().clone();
        network.hosts[0].is_disk_full = true;
        send_view(&mut network, &[0], &view);
        let current = network.get_node(0).get_chain_view().clone();
        let host = &mut network.hosts[0];
        let records = std::mem::take(&mut host.unwritten_records);
        records.iter().take(record_count).for_each(|it| host.stored.apply_record(it.clone()));
        host.is_disk_full = false;
        network.restart_node(0);
        assert!([previous, current].contains(network.get_node(0).get_chain_view()));

        send_view(&mut network, &[0], &view);
        let node = network.get_node(0);
        assert_eq!(node.describe_rosters().active_version, Some(1), "{record_count} records");
        assert_eq!(node.get_status().tip_height, Some(ROLLBACK_HEIGHT), "{record_count} records");
        if record_count >= records.len() {
            return assert!(record_count > 1);
        }
    }
}

/// Node 0 restarts without its choices while their heights are final, so catch-up skips them.
#[test]
fn node_that_has_lost_a_final_choice_accepts_no_other_after_a_rollback() {
    let (mut network, block) = (Network::start_line(3), Block::new(2, 11, KIB));
    network.schedule_updates.clear();
    let view = build_view(0, 2, 2);
    send_view(&mut network, &[0, 1, 2], &view);
    network.advance_time(2000);
    network.publish_block(&block);
    network.advance_time(1000);
    network.crash_node(0);
    network.hosts[0].stored.store.commitments.clear();
    network.hosts[0].stored.store.finalized_height = Some(20);
    network.restart_node(0);
    assert_eq!(network.get_accepted(0, &block), None);

    network.pause_node(1, 500);
    network.call_node(0, |core, now| core.update_chain(now, &build_view(1, 2, 2))).unwrap();
    let other = block.build_conflict();
    network.inject_message(1, 0, &other.build_announce());
    network.advance_time(3000);
    assert_ne!(network.get_accepted(0, &block), Some(other.get_commitment()));
    assert_eq!(network.list_offenses(0), [("equivocation", 2)]);
}

/// A peer of release 0.4.0 sends its finality with its first turns, and does not mark the rest.
#[test]
fn sentry_applies_a_finality_above_its_schedule_only_once_that_turn_arrives() {
    let mut network = start_network(20);
    let (first_height, finalized_height) = (LAST_SCHEDULED_HEIGHT + 1, LAST_SCHEDULED_HEIGHT + 15);
    let turn = build_view(0, 1, 7).turns[1];
    let mut inject_update = |last_height, finalized_height| {
        let turns = vec![VersionedTurn { first_height, last_height, ..turn }];
        let update = wire::ChainUpdate { turns, finalized_height, ..Default::default() };
        network.inject_message(PRIMARY, SENTRY, &Message::ChainUpdate(Box::new(update)));
        network.advance_time(100);
        let sentry = network.get_node(SENTRY);
        (sentry.get_chain_view().finalized_height, sentry.list_trusted_view_errors())
    };
    let error =
        ChainError::FinalityAboveSchedule { finalized_height, last_height: Some(first_height) };
    let expected = (Some(20), vec![(get_identity(PRIMARY), error)]);
    assert_eq!(inject_update(first_height, Some(finalized_height)), expected);
    assert_eq!(inject_update(finalized_height, None), (Some(finalized_height), Vec::new()));
}

#[test]
fn conflicting_turn_of_a_trusted_peer_excludes_nothing_else() {
    let mut network = start_network(5);
    network.schedule_producer([SENTRY], 2, 100..=100, 7);
    let mut view = ChainView { roster_version: Some(1), ..build_view(0, 2, 8) };
    view.turns.push(VersionedTurn { first_height: 6000, last_height: 6000, ..view.turns[1] });
    send_view(&mut network, &[PRIMARY], &view);
    let sentry = network.get_node(SENTRY);
    let producers = [100, 6000].map(|height| sentry.get_schedule().get_producer(height));
    assert_eq!(producers, [7, 8].map(|signer| Some(get_producer_key(signer).get_public_key())));
    assert_eq!(sentry.get_chain_view().with_turns(()), view.with_turns(()));
    let error = ScheduleError::Conflict { version: 2, height: 100 };
    assert_eq!(sentry.list_trusted_view_errors(), [(get_identity(PRIMARY), error.into())]);
}

#[test]
fn private_node_with_a_stored_roster_only_passes_on_the_roster_version() {
    let mut network = start_network(5);
    network.hosts[PRIMARY].config.roster_exchange.is_private = true;
    network.hosts[PRIMARY].stored.rosters = Network::build_roster(1, 0..3).into();
    send_view(
        &mut network,
        &[PRIMARY],
        &ChainView { roster_version: Some(2), ..Default::default() },
    );
    network.restart_node(PRIMARY);
    assert_eq!(network.get_node(PRIMARY).get_status().waiting_for, None);
    assert_eq!(network.get_node(SENTRY).get_chain_view().roster_version, Some(2));
}

#[test]
fn root_in_a_view_excludes_an_announcement_that_waited_for_its_turn() {
    for epoch in [0, 1] {
        let mut network = start_network(5);
        let block = Block::new(7, 11, KIB);
        network.inject_message(SENTRY, 0, &block.build_conflict().build_announce());
        network.advance_time(100);
        let root = block.get_commitment().witness_root;
        let (view, headers) =
            (build_view(epoch, 2, 7), vec![PostedHeader::new(block.get_header(), Some(root))]);
        send_view(&mut network, &[PRIMARY], &view);
        network
            .call_node(0, |core, now| core.update_chain_with_headers(now, &view, headers))
            .unwrap();
        network.advance_time(3000);
        assert_eq!(network.get_accepted(0, &block), None, "epoch {epoch}");
        network.inject_message(SENTRY, 0, &block.build_announce());
        network.advance_time(100);
        assert_eq!(network.get_accepted(0, &block), Some(block.get_commitment()), "epoch {epoch}");
    }
}

/// The only peer has the other side, and the restored store has the turn.
#[test]
fn restored_node_without_a_roster_accepts_nothing_before_its_validator_sends_the_view() {
    for is_private in [false, true] {
        let (mut network, block) = (Network::start_line(2), Block::new(PRODUCER, 11, KIB));
        let view = ChainView::from(network.get_node(1).get_chain_view().clone());
        network.schedule_updates.clear();
        network.crash_node(1);
        network.publish_witness(&block.build_conflict());
        network.hosts[1].stored.store.apply_record(StoreRecord::DataLost);
        network.hosts[1].config.roster_exchange.is_private = is_private;
        network.restart_node(1);
        let root = block.get_commitment().witness_root;
        let headers = vec![PostedHeader::new(block.get_header(), Some(root))];
        network.call_node(1, |it, now| it.update_chain_with_headers(now, &view, headers)).unwrap();
        network.advance_time(2000);
        assert_eq!(network.get_accepted(1, &block), None, "is_private is {is_private}");
        assert_eq!(network.get_node(1).get_status().waiting_for, None);
    }
}
