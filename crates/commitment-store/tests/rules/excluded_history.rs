//! A holder's long history of a signer that the node's schedule excludes hides no choice, and delays no block.

use witness_commitment::Announcement;

use crate::harness::*;

const NODE: usize = 0;
const HOLDER: usize = 1;
const START_HEIGHT: u64 = 150;

/// Starts `NODE` with a new disk and the header of `START_HEIGHT`. `HOLDER` has `held`, and above them
/// 5,000 blocks of a producer that only its schedule has. The three other peers have `shared`.
fn start_beside_holder(held: &[VerifiedAnnouncement], shared: &[VerifiedAnnouncement]) -> Network {
    let build_entry =
        |it: &VerifiedAnnouncement| ((&it.commitment).into(), Announcement::clone(it));
    let mut network =
        Network::configure(5, &[(0, 1), (0, 2), (0, 3), (0, 4), (2, 3), (3, 4), (2, 4)]);
    (2..5).for_each(|node| {
        network.hosts[node].disk.commitments.extend(shared.iter().map(build_entry))
    });
    let mut network = network.start();
    [NODE, HOLDER].into_iter().for_each(|node| network.wipe_node(node));
    let peer = &mut network.hosts[HOLDER];
    let failover = build_update(2, 1000, 5999, OTHER_PRODUCER);
    peer.disk.schedule = peer.disk.schedule.merge_update(&failover, 0).unwrap();
    let excluded = Vec::from_iter((1000..6000).map(|it| sign_edited(OTHER_PRODUCER, it, |_| {})));
    peer.disk.commitments.extend(excluded.iter().chain(held).map(build_entry));
    peer.delay_ms = 150;
    [HOLDER, NODE].into_iter().for_each(|node| network.start_node(node));
    network.add_header(NODE, &sign_block(START_HEIGHT));
    network
}

#[test]
fn lost_choice_is_recovered_before_any_acceptance_or_signature() {
    for height in [10, START_HEIGHT, 500] {
        let (choice, conflict) = (sign_block(height), sign_conflict(height));
        let mut network = start_beside_holder(&[choice], &[]);
        network.wait_until(|it| it.get_store(NODE).check_publish(get_block(&choice)).is_ok());
        let target = network.get_store(NODE).check_publish(get_block(&choice)).unwrap();
        assert_eq!(target.existing, Some(choice), "the node may sign a second witness");
        network.inject_announcement(2, NODE, conflict);
        network.advance_time(2000);
        assert!(network.is_accepted(NODE, &choice), "height is {height}");
    }
}

#[test]
fn live_block_does_not_wait_also_after_its_header() {
    let mut network = start_beside_holder(&[], &[]);
    network.wait_until_ready(NODE);
    for block in (START_HEIGHT + 1..START_HEIGHT + 200).map(sign_block) {
        network.add_header(NODE, &block);
        network.advance_time(100);
        network.inject_announcement(2, NODE, block);
        assert!(network.is_accepted(NODE, &block), "height is {}", block.commitment.height);
    }
}

#[test]
fn live_block_after_a_rollback_does_not_wait() {
    let (mut network, block) = (start_beside_holder(&[], &[]), sign_block(10));
    network.wait_until_ready(NODE);
    let view = ChainView::from_schedule(1, &build_update(1, 1, 1_000_000, PRODUCER));
    network.call_store(NODE, |store, now| store.update_chain(now, &view)).unwrap();
    network.add_header(NODE, &block);
    network.inject_announcement(2, NODE, block);
    assert!(network.is_accepted(NODE, &block));
}

#[test]
fn missed_blocks_wait_for_at_most_one_timeout() {
    let blocks = Vec::from_iter((1..=20).map(sign_block));
    let mut network = start_beside_holder(&[], &blocks);
    network.hosts[HOLDER].delay_ms = 450;
    let elapsed_ms =
        network.wait_until(|it| blocks.iter().all(|block| it.is_accepted(NODE, block)));
    assert!(elapsed_ms <= 1100, "the missed blocks are accepted late: elapsed_ms is {elapsed_ms}");
}
