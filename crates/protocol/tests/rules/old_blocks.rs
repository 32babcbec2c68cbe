//! A validator that is behind reads a witness for as long as any holder has it.

use crate::harness::*;

/// Beyond the heights that a node retains below finality.
const FINALIZED_HEIGHT: u64 = 2 * limits::FINALIZED_HEIGHTS_RETAINED;

fn attach_private_node(network: &mut Network, sentry: usize, node: usize) {
    network.hosts[node].config.roster = None;
    network.hosts[node].add_peer(sentry);
    network.hosts[sentry].config.private_peers.push(get_identity(node));
    network.hosts[sentry].config.trusted_peers.push(get_identity(node));
}

fn finalize_height(network: &mut Network, nodes: impl IntoIterator<Item = usize>, height: u64) {
    for node in nodes {
        network.call_node(node, |core, now| core.set_finalized_height(now, height));
    }
    network.advance_time(100);
}

fn restart_with_finality(network: &mut Network, node: usize, height: u64) {
    network.crash_node(node);
    network.hosts[node].stored.store.finalized_height = Some(height);
    network.restart_node(node);
}

/// Reads for up to 10 s, and returns true if the witness was delivered.
fn read_witness(network: &mut Network, node: usize, block: &Block) -> bool {
    network.submit_header(node, block);
    (0..10).any(|_| {
        network.demand_witness(node, block);
        network.advance_time(1000);
        network.is_delivered(node, block)
    })
}

/// Publishes `block` while `reader` is down, and waits until it is no longer live.
fn publish_missed_block(network: &mut Network, reader: usize, block: &Block) {
    network.crash_node(reader);
    network.assert_on_time(block);
    network.advance_time(10_000);
}

#[test]
fn old_witness_passes_nodes_that_have_removed_its_commitment_and_turn() {
    let mut network = Network::configure_line(4);
    (1..3).for_each(|node| network.hosts[node].has_disk_cache = false);
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
    publish_missed_block(&mut network, 3, &block);
    (1..3).for_each(|node| network.restart_node(node));
    finalize_height(&mut network, 0..3, FINALIZED_HEIGHT);
    network.schedule_producer(0..3, 2, 2..=LAST_SCHEDULED_HEIGHT, 1);
    network.restart_node(3);
    assert!(read_witness(&mut network, 3, &block));

    network.submit_header(2, &block);
    assert_eq!(network.get_state(2, &block), WitnessState::Pruned);
    assert_eq!(network.get_accepted(2, &block), None);
}

#[test]
fn node_recalls_a_commitment_that_the_nodes_behind_it_have_kept() {
    let mut network = Network::configure_line(4);
    (1..4).for_each(|node| network.hosts[node].has_disk_cache = false);
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
    network.assert_on_time(&block);
    network.advance_time(10_000);
    (1..4).for_each(|node| network.restart_node(node));
    finalize_height(&mut network, 0..2, FINALIZED_HEIGHT);
    assert!(read_witness(&mut network, 3, &block));
}

#[test]
fn shared_sentry_serves_the_slower_validator_below_the_finality_of_the_faster() {
    let (mut network, block) = (start_shared_sentry(), Block::new(PRODUCER, 1, MIB));
    publish_missed_block(&mut network, 3, &block);
    finalize_height(&mut network, [2], 10);
    network.crash_node(1);
    network.hosts[1].stored.store.commitments.clear();
    network.hosts[1].stored_bodies.clear();
    [1, 3].into_iter().for_each(|node| network.restart_node(node));
    assert!(read_witness(&mut network, 3, &block));
}

#[test]
fn roster_node_dials_the_only_holder_of_an_old_commitment() {
    let (mut network, block) = (Network::start_managed(40), Block::new(PRODUCER, 1, KIB));
    network.assert_on_time(&block);
    network.advance_time(10_000);
    let reader = 1;
    let is_distant_holder = |node: &usize| {
        network.list_connections(reader, *node).is_empty()
            && !network.hosts[*node].stored_bodies.is_empty()
    };
    let holder = (2..40).find(is_distant_holder).unwrap();
    (0..40).for_each(|node| network.crash_node(node));
    for node in (0..40).filter(|node| *node != holder) {
        network.hosts[node].wipe_disk();
    }
    for node in (0..40).filter(|node| *node != reader) {
        network.hosts[node].stored.store.finalized_height = Some(FINALIZED_HEIGHT);
    }
    let mut network = network.start();
    network.submit_header(reader, &block);
    network.assert_on_time(&Block::new(PRODUCER, FINALIZED_HEIGHT + 1, KIB));
    assert_eq!(network.get_state(reader, &block), WitnessState::AwaitingCommitment);
    assert!((0..3).any(|_| read_witness(&mut network, reader, &block)));
}

#[test]
fn node_recalls_no_other_commitment_than_it_had_accepted() {
    // Store format 1 has no tombstones.
    for has_tombstones in [true, false] {
        let mut network = Network::configure_line(3);
        network.hosts[1].has_disk_cache = false;
        let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, KIB));
        publish_missed_block(&mut network, 2, &block);
        network.restart_node(1);
        finalize_height(&mut network, [1], FINALIZED_HEIGHT);
        (0..2).for_each(|node| network.crash_node(node));
        network.hosts[0].wipe_disk();
        network.hosts[1].stored.store.tombstones.retain(|_, _| has_tombstones);
        network.hosts[1].stored.store.untracked_height = (!has_tombstones).then_some(1);
        // A snapshot: with an empty disk, the producer would not sign at its peer's final heights.
        network.hosts[0].stored.store.has_caught_up = true;
        // The tombstone returns later, because catch-up would pass its commitment to both ends.
        let tombstones = std::mem::take(&mut network.hosts[1].stored.store.tombstones);
        (0..3).for_each(|node| network.restart_node(node));
        let conflict = block.build_conflict();
        network.publish_witness(&conflict);
        network.crash_node(1);
        network.hosts[1].stored.store.tombstones = tombstones;
        network.restart_node(1);
        assert!(!read_witness(&mut network, 2, &conflict));
        assert!(network.hosts[1].stored.store.commitments.is_empty());
    }
}

#[test]
fn sentry_follows_the_pin_of_a_trusted_peer_only() {
    for (is_trusted, finalized_height) in
        [(true, None), (true, Some(FINALIZED_HEIGHT)), (false, None)]
    {
        let mut network = Network::configure_mesh(3, &[(0, 1)]);
        attach_private_node(&mut network, 1, 2);
        network.hosts[1].config.trusted_peers.retain(|_| is_trusted);
        let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
        publish_missed_block(&mut network, 2, &block);
        network.inject_message(1, 0, &block.build_conflict().build_announce());
        network.advance_time(100);
        network.crash_node(1);
        network.hosts[1].wipe_disk();
        network.hosts[1].is_cut_off = true;
        network.start_node(1);
        finalized_height.into_iter().for_each(|height| finalize_height(&mut network, [1], height));
        network.hosts[1].is_cut_off = false;
        (1..3).for_each(|node| network.restart_node(node));
        assert!(!read_witness(&mut network, 2, &block));
        assert_eq!(network.get_state(2, &block), WitnessState::Equivocated);

        let pin = Pin { witness_root: block.get_commitment().witness_root, witness_len: None };
        network
            .call_node(2, |core, now| core.pin_commitment(now, block.get_block_id(), pin))
            .unwrap();
        assert_eq!(read_witness(&mut network, 2, &block), is_trusted);
    }
}

#[test]
fn sentry_without_a_choice_gets_the_accepted_side_of_a_trusted_peer_only_by_a_pin() {
    assert_pin_is_requested(2);
}

#[test]
fn outer_sentry_without_a_choice_asks_for_a_pin_through_an_inner_one() {
    assert_pin_is_requested(3);
}

/// Node 1 loses its disk. Each node from there is the sentry of the next, up to `reader`.
fn assert_pin_is_requested(reader: usize) {
    let mut network = Network::configure_mesh(reader + 1, &[(0, 1)]);
    for node in 2..=reader {
        attach_private_node(&mut network, node - 1, node);
        network.hosts[node].has_disk_cache = false;
    }
    let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
    network.assert_on_time(&block);
    network.inject_message(1, 0, &block.build_conflict().build_announce());
    network.advance_time(10_000);
    (1..=reader).for_each(|node| network.crash_node(node));
    network.hosts[1].wipe_disk();
    (1..=reader).for_each(|node| network.restart_node(node));
    assert_eq!(network.get_state(1, &block), WitnessState::Equivocated);
    assert!(!read_witness(&mut network, reader, &block), "a read has pinned the sentry");
    assert_eq!(
        [1, reader].map(|node| network.get_state(node, &block)),
        [WitnessState::Equivocated; 2]
    );

    let pin = Pin { witness_root: block.get_commitment().witness_root, witness_len: None };
    network
        .call_node(reader, |core, now| core.pin_commitment(now, block.get_block_id(), pin))
        .unwrap();
    assert!(read_witness(&mut network, reader, &block));
}

#[test]
fn roster_node_reads_from_a_private_holder_below_the_finality_of_its_sentry() {
    for has_tombstone in [true, false] {
        let mut network = Network::configure_managed(3);
        network
            .hosts
            .iter_mut()
            .for_each(|it| it.config.roster = Some(Network::build_roster(1, 1..3)));
        attach_private_node(&mut network, 1, 0);
        network.hosts[1].has_disk_cache = false;
        let (mut network, block) = (network.start(), Block::new(PRODUCER, 1, MIB));
        publish_missed_block(&mut network, 2, &block);
        network.crash_node(1);
        network.hosts[1].stored.store.commitments.retain(|_, _| has_tombstone);
        network.hosts[1].stored.store.finalized_height = Some(1);
        network.start_node(1);
        finalize_height(&mut network, [1], FINALIZED_HEIGHT);
        network.restart_node(2);
        assert!(read_witness(&mut network, 2, &block), "has_tombstone is {has_tombstone}");
    }
}

#[test]
fn lookup_of_an_unknown_block_ends_in_a_ring() {
    let mut network = Network::configure_mesh(4, &[(0, 1), (1, 2), (2, 3), (3, 0)]).start();
    (0..4).for_each(|node| network.record_messages(node));
    let count_requests = |network: &Network| -> usize {
        let is_request = |message: &RawMessage| matches!(message, Message::LookupRequest(_));
        network.hosts.iter().map(|host| host.count_sent(is_request)).sum()
    };
    assert!(!read_witness(&mut network, 2, &Block::new(PRODUCER, 1, KIB)));
    network.advance_time(4000);
    let request_count = count_requests(&network);
    assert!((8..=8 * 13).contains(&request_count), "request_count is {request_count}");
    network.advance_time(10_000);
    assert_eq!(count_requests(&network), request_count);
}

/// A roster peer sends the first of two sentries lookups of a final block that does not exist, as
/// often as that forwards them. Returns whether each sentry has then dialed another node.
fn list_dialing_sentries(is_read_by_private_node: bool) -> [bool; 2] {
    let (private, sentries) = (40, [1, 2]);
    let mut network = Network::configure_mesh(private + 1, &[]);
    let roster = Network::build_roster(1, 0..private);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    sentries.into_iter().for_each(|sentry| attach_private_node(&mut network, sentry, private));
    let mut network = network.start();
    finalize_height(&mut network, 0..private, 10);
    network.advance_time(5000);
    let list_peers = |network: &Network, sentry| {
        Vec::from_iter((0..private).filter(|it| !network.list_connections(sentry, *it).is_empty()))
    };
    let initial_peers = sentries.map(|sentry| list_peers(&network, sentry));
    let (faulty, block) = (*initial_peers[0].last().unwrap(), Block::new(PRODUCER, 5, KIB));
    let request = Message::LookupRequest(Box::new(wire::LookupRequest {
        header: block.get_header(),
        hop_limit: 32,
        skips_search: false,
        pinned_root: None,
        pinned_len: None,
    }));
    for _ in 0..200 {
        network.inject_message(faulty, sentries[0], &request);
        if is_read_by_private_node {
            network.submit_header(private, &block);
            network.demand_witness(private, &block);
        }
        network.advance_time(50);
    }
    [0, 1].map(|index| list_peers(&network, sentries[index]) != initial_peers[index])
}

#[test]
fn invented_lookups_of_a_roster_peer_make_no_sentry_dial() {
    assert_eq!(list_dialing_sentries(false), [false; 2]);
}

#[test]
fn lookups_of_a_roster_peer_suppress_no_search_for_a_private_node() {
    assert_eq!(list_dialing_sentries(true), [true; 2]);
}

/// Node 1 is the sentry of the nodes 2 and 3.
fn start_shared_sentry() -> Network {
    let mut network = Network::configure_mesh(4, &[(0, 1)]);
    (2..4).for_each(|node| attach_private_node(&mut network, 1, node));
    network.start()
}

#[test]
fn sentry_ignores_the_finality_of_a_peer_that_is_not_rolled_back_yet() {
    for (is_peer_rolled_back, next_height, expected) in [(true, 11, 11), (false, 21, 10)] {
        let mut network = start_shared_sentry();
        finalize_height(&mut network, [2], 20);
        network.submit_header(2, &Block::new(PRODUCER, 30, KIB));
        network.roll_back(1, 10);
        network.advance_time(100);
        network.restart_node(1);
        assert_eq!(network.get_node(1).get_status().header_height, None);
        network.restart_node(2);
        if is_peer_rolled_back {
            network.roll_back(2, 10);
            network.advance_time(100);
        }
        assert_eq!(network.get_node(1).get_status().finalized_height, Some(10));
        network.assert_on_time(&Block::new(PRODUCER, next_height, MIB));
        finalize_height(&mut network, [2], next_height);
        assert_eq!(network.get_node(1).get_status().finalized_height, Some(expected));
    }
}

#[test]
fn restored_trusted_peer_does_not_lower_the_finality_of_its_sentry() {
    let mut network = start_shared_sentry();
    finalize_height(&mut network, [2], 50);
    restart_with_finality(&mut network, 2, 10);
    assert_eq!(network.get_node(1).get_status().finalized_height, Some(50));
}

#[test]
fn sentry_reports_a_trusted_schedule_that_a_higher_version_overrides() {
    let mut network = start_shared_sentry();
    network.schedule_producer([2], 100, 1..=10, PRODUCER);
    network.schedule_producer([3], 2, 5..=10, 3);
    network.advance_time(100);
    let error = ScheduleError::Overridden { version: 2, height: 5, prevailing_version: 100 };
    assert_eq!(network.get_node(1).list_trusted_view_errors(), [(get_identity(3), error.into())]);
}

#[test]
fn sentry_gets_only_changed_turns_and_stores_each_view_once() {
    let mut network = start_shared_sentry();
    network.crash_node(1);
    for index in 0..600 {
        network.schedule_producer([2], 2 + index, 20_000 + index..=20_000 + index, PRODUCER);
    }
    network.hosts[1].is_disk_full = true;
    network.restart_node(1);
    assert_eq!(network.get_node(1).get_schedule(), network.get_node(2).get_schedule());
    let is_schedule = |record: &&Record| matches!(record, Record::Store(StoreRecord::View(_)));
    let merge_count = network.hosts[1].unwritten_records.iter().filter(is_schedule).count();

    network.record_messages(2);
    network.schedule_producer([2], 1000, 30_000..=30_000, PRODUCER);
    network.advance_time(100);
    let count_turns = |message: &RawMessage| match message {
        Message::ChainUpdate(update) => update.turns.len(),
        _ => 0,
    };
    let turn_count: usize = network.hosts[2].sent_messages.iter().flatten().map(count_turns).sum();
    assert_eq!((merge_count, turn_count), (1, 1));
    assert_eq!(network.get_node(1).get_schedule(), network.get_node(2).get_schedule());
}

#[test]
#[should_panic(expected = "the witness of the old turn is not delivered")]
fn old_witness_passes_a_node_that_was_never_given_its_turn() {
    let (mut network, block) = (Network::start_line(3), Block::new(PRODUCER, 20_000, KIB));
    network.schedule_producer([0, 2], 1, 20_000..=20_000, PRODUCER);
    network.schedule_producer(0..3, 1, 30_000..=40_000, PRODUCER);
    finalize_height(&mut network, [1], 30_000);
    network.publish_witness(&block);
    assert!(read_witness(&mut network, 2, &block), "the witness of the old turn is not delivered");
}
