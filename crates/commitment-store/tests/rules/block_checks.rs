//! A first choice asks a peer of an earlier release for its block, where that peer's pages have ended early.

use witness_commitment::Announcement;

use crate::harness::*;

const NODE: usize = 0;
const OLD_PEER: usize = 1;
const START_HEIGHT: u64 = 150;

/// Restarts `NODE` with a new disk and the header of `START_HEIGHT`, and waits until it has stopped paging
/// `OLD_PEER`. That peer has `held`, and above them 5,000 blocks of a producer that only its schedule has.
/// The three other peers have `shared`.
fn restart_beside_old_peer(
    held: &[VerifiedAnnouncement],
    shared: &[VerifiedAnnouncement],
) -> Network {
    restart_beside_peer(held, shared, true)
}

fn restart_beside_peer(
    held: &[VerifiedAnnouncement],
    shared: &[VerifiedAnnouncement],
    is_previous_release: bool,
) -> Network {
    let build_entry =
        |it: &VerifiedAnnouncement| ((&it.commitment).into(), Announcement::clone(it));
    let mut network =
        Network::configure(5, &[(0, 1), (0, 2), (0, 3), (0, 4), (2, 3), (3, 4), (2, 4)]);
    (2..5).for_each(|node| {
        network.hosts[node].disk.commitments.extend(shared.iter().map(build_entry))
    });
    let mut network = network.start();
    [NODE, OLD_PEER].into_iter().for_each(|node| network.wipe_node(node));
    let peer = &mut network.hosts[OLD_PEER];
    let failover = build_update(2, 1000, 5999, OTHER_PRODUCER);
    peer.disk.schedule = peer.disk.schedule.merge_update(&failover, 0).unwrap();
    let excluded = Vec::from_iter((1000..6000).map(|it| sign_edited(OTHER_PRODUCER, it, |_| {})));
    peer.disk.commitments.extend(excluded.iter().chain(held).map(build_entry));
    (peer.delay_ms, peer.is_previous_release) = (150, is_previous_release);
    [OLD_PEER, NODE].into_iter().for_each(|node| network.start_node(node));
    network.add_header(NODE, &sign_block(START_HEIGHT));
    network.wait_until_ready(NODE);
    network
}

/// No repair brings the choice before the conflict, because those pages start at the top too.
#[test]
fn conflict_that_is_announced_after_catch_up_is_checked() {
    let (choice, conflict) = (sign_block(10), sign_conflict(10));
    let mut network = restart_beside_old_peer(&[choice], &[]);
    assert_eq!(network.get_state(NODE, &choice), WitnessState::AwaitingCommitment);
    network.inject_announcement(2, NODE, conflict);
    assert!(!network.is_accepted(NODE, &conflict), "the node has accepted a second witness");
    let pin = Pin { witness_root: choice.commitment.witness_root, witness_len: None };
    let result =
        network.call_store(NODE, |store, now| store.pin_commitment(now, get_block(&choice), pin));
    assert_eq!(result, Err(PinError::NotReady));
    network.advance_time(700);
    assert_eq!(network.get_state(NODE, &choice), WitnessState::Equivocated);
}

#[test]
fn old_block_waits_for_one_reply_or_one_timeout() {
    for (is_paused, expected_ms) in [(false, 300..=650), (true, 950..=1050)] {
        let (mut network, block) = (restart_beside_old_peer(&[], &[]), sign_block(10));
        network.hosts[OLD_PEER].is_paused = is_paused;
        network.inject_announcement(2, NODE, block);
        let elapsed_ms = network.wait_until(|it| it.is_accepted(NODE, &block));
        assert!(expected_ms.contains(&elapsed_ms), "elapsed_ms is {elapsed_ms}");
    }
}

#[test]
fn live_block_does_not_wait_also_after_its_header() {
    let mut network = restart_beside_old_peer(&[], &[]);
    for block in (START_HEIGHT + 1..START_HEIGHT + 200).map(sign_block) {
        network.add_header(NODE, &block);
        network.advance_time(100);
        network.inject_announcement(2, NODE, block);
        assert!(network.is_accepted(NODE, &block), "height is {}", block.commitment.height);
    }
}

#[test]
fn live_block_after_a_rollback_does_not_wait() {
    let (mut network, block) = (restart_beside_old_peer(&[], &[]), sign_block(10));
    let view = ChainView::from_schedule(1, &build_update(1, 1, 1_000_000, PRODUCER));
    network.call_store(NODE, |store, now| store.update_chain(now, &view)).unwrap();
    network.add_header(NODE, &block);
    network.inject_announcement(2, NODE, block);
    assert!(network.is_accepted(NODE, &block));
}

#[test]
fn block_that_is_read_is_checked_first_and_the_operator_can_waive_the_others() {
    let blocks = Vec::from_iter((1..60).map(sign_block));
    let mut network = restart_beside_old_peer(&[], &blocks);
    let read_block = get_block(&blocks[50]);
    network
        .call_store(NODE, |store, now| store.demand_commitment(now, read_block, BodyState::Held));
    network.advance_time(1000);
    assert!(network.is_accepted(NODE, &blocks[50]) && !network.is_accepted(NODE, &blocks[49]));
    network.call_store(NODE, |store, _| store.force_readiness()).unwrap();
    assert!(blocks.iter().all(|block| network.is_accepted(NODE, block)));
}

/// An expected failure: only the holder has the lost choice, which was signed far above `START_HEIGHT`.
#[test]
#[should_panic(expected = "the node has accepted a second witness: is_previous_release is true")]
fn lost_choice_above_the_start_height_is_recovered_from_a_holder_of_each_release() {
    let (choice, conflict) = (sign_block(500), sign_conflict(500));
    for is_previous_release in [false, true] {
        let mut network = restart_beside_peer(&[choice], &[], is_previous_release);
        network.inject_announcement(2, NODE, conflict);
        network.advance_time(2000);
        assert!(
            !network.is_accepted(NODE, &conflict),
            "the node has accepted a second witness: is_previous_release is {is_previous_release}"
        );
    }
}

/// An expected failure. The signing record still refuses that signature, unless it was restored too.
#[test]
#[should_panic(expected = "the node may sign a second witness: is_previous_release is true")]
fn lost_signature_is_recovered_from_a_holder_of_each_release() {
    let choice = sign_block(10);
    for is_previous_release in [false, true] {
        let network = restart_beside_peer(&[choice], &[], is_previous_release);
        let target = network.get_store(NODE).check_publish(get_block(&choice));
        assert!(
            target.ok().is_none_or(|it| it.existing == Some(choice)),
            "the node may sign a second witness: is_previous_release is {is_previous_release}"
        );
    }
}

/// An expected failure: that release answers one request at a time, and any peer can claim it.
#[test]
#[should_panic(expected = "the missed blocks are accepted late")]
fn peer_with_truncated_pages_delays_the_missed_blocks_by_at_most_one_timeout() {
    let blocks = Vec::from_iter((1..=20).map(sign_block));
    let mut network = restart_beside_old_peer(&[], &blocks);
    network.hosts[OLD_PEER].delay_ms = 450;
    let elapsed_ms =
        network.wait_until(|it| blocks.iter().all(|block| it.is_accepted(NODE, block)));
    assert!(elapsed_ms <= 1100, "the missed blocks are accepted late: elapsed_ms is {elapsed_ms}");
}
