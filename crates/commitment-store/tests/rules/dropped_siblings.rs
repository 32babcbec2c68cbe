//! A wiped node waits for a sentry that has more blocks at a height than the node records.

use witness_wire::Equivocation;

use crate::catch_up::can_publish;
use crate::harness::*;

const SENTRY: usize = 1;
const FIRST_FILLED_HEIGHT: u64 = 20_000;

fn sign_indexed_sibling(height: u64, index: u16, root_byte: u8) -> VerifiedAnnouncement {
    sign_edited(PRODUCER, height, |commitment| {
        commitment.block_hash.0[..2].copy_from_slice(&index.to_be_bytes());
        commitment.witness_root = Hash([root_byte; 32]);
    })
}

/// `SENTRY` has `sibling_count` blocks at each of `height_count` heights. Node 0 is wiped, and has three
/// other ready peers. Those do not learn of the siblings, and the sentry learns nothing from node 0.
fn start_beside_filled_sentry(height_count: u64, sibling_count: u16, delay_ms: u64) -> Network {
    let links = [(0, SENTRY), (SENTRY, 5), (0, 2), (0, 3), (0, 4), (2, 3), (3, 4), (2, 4)];
    let mut network = Network::configure(6, &links).start();
    (0..2).for_each(|node| network.wipe_node(node));
    network.crash_node(5);
    let siblings = (FIRST_FILLED_HEIGHT..FIRST_FILLED_HEIGHT + height_count)
        .flat_map(|height| (0..sibling_count).map(move |it| sign_indexed_sibling(height, it, 2)));
    let commitments = Vec::from_iter(siblings.map(|it| ((&it.commitment).into(), *it)));
    for node in [SENTRY, 5] {
        network.hosts[node].disk.commitments.extend(commitments.clone());
    }
    network.hosts[SENTRY].delay_ms = delay_ms;
    network
}

/// Starts node 0. It must get `choice` from the sentry before it confirms that height.
fn assert_choice_is_recovered(mut network: Network, choice: VerifiedAnnouncement) -> Network {
    let key = CommitmentKey::from(&choice.commitment);
    for node in [SENTRY, 5] {
        network.hosts[node].disk.commitments.insert(key, *choice);
    }
    [SENTRY, 5, 0].into_iter().for_each(|node| network.start_node(node));
    network.wait_until(|it| it.get_store(0).is_caught_up(key.height));
    assert!(network.is_accepted(0, &choice), "node 0 has caught up without its choice");
    network
}

#[test]
fn sentry_with_many_siblings_above_the_lost_choice_is_awaited() {
    for (height_count, sibling_count, delay_ms) in [(1, 900, 150), (60, 200, 150), (100, 100, 10)] {
        let network = start_beside_filled_sentry(height_count, sibling_count, delay_ms);
        assert_choice_is_recovered(network, sign_block(10));
    }
}

/// The node skips the siblings that it would drop, but not those that it has from other peers.
#[test]
fn conflict_among_the_skipped_siblings_is_found() {
    let mut network = start_beside_filled_sentry(1, 900, 50);
    let [choice, conflict] = [2, 3].map(|it| sign_indexed_sibling(FIRST_FILLED_HEIGHT, 300, it));
    let key = CommitmentKey::from(&conflict.commitment);
    network.crash_node(2);
    network.hosts[2].disk.commitments.insert(key, *conflict);
    // Otherwise the sentry would fetch the conflict, and send the proof.
    network.hosts[0].reply_filter = Some(Box::new(|reply| reply.announcements.clear()));
    [2, SENTRY, 5].into_iter().for_each(|node| network.start_node(node));
    network.advance_time(3000);
    network.start_node(0);
    network.disconnect_nodes(0, SENTRY);
    network.advance_time(100);
    network.connect_nodes(0, SENTRY);
    network.wait_until_ready(0);
    assert_eq!(network.get_state(0, &choice), WitnessState::Equivocated);
}

#[test]
fn header_of_a_skipped_sibling_recovers_it() {
    let network = start_beside_filled_sentry(1, 900, 150);
    let mut network = assert_choice_is_recovered(network, sign_block(10));
    let block = sign_indexed_sibling(FIRST_FILLED_HEIGHT, 5, 2);
    network.add_header(0, &block);
    network.wait_until(|it| can_publish(it, 0, FIRST_FILLED_HEIGHT + 1));
    network.wait_until(|it| it.get_store(0).check_publish(get_block(&block)).is_ok());
    assert!(network.is_accepted(0, &block));
}

/// The other peers have a conflict for each live block.
#[test]
fn sentry_with_many_siblings_at_each_live_height_is_awaited_there() {
    let mut network = start_beside_filled_sentry(20, 300, 150);
    let heights = FIRST_FILLED_HEIGHT..FIRST_FILLED_HEIGHT + 20;
    [SENTRY, 5].into_iter().for_each(|node| network.start_node(node));
    network.advance_time(3000);
    network.start_node(0);
    for height in heights.clone() {
        let conflict = sign_indexed_sibling(height, 0, 3);
        network.add_header(0, &conflict);
        network.inject_announcement(2, 0, conflict);
        network.advance_time(2000);
    }
    network.wait_until_ready(0);
    for height in heights {
        let state = network.get_state(0, &sign_indexed_sibling(height, 0, 2));
        assert_eq!(state, WitnessState::Equivocated, "height is {height}");
    }
}

/// Reconnects make node 0 read the siblings again, until its budget for the sentry's replies is in debt.
#[test]
fn debt_of_reconciliation_does_not_keep_a_node_from_asking_for_a_new_turn() {
    let (mut network, choice) = (start_beside_filled_sentry(10, 900, 10), sign_block(10));
    let update = build_update(1, 100, 100_000, PRODUCER);
    network.hosts[0].disk.schedule = Schedule::default().merge_update(&update, 0).unwrap();
    let key = CommitmentKey::from(&choice.commitment);
    for node in [SENTRY, 5] {
        network.hosts[node].disk.commitments.insert(key, *choice);
    }
    [SENTRY, 5, 0].into_iter().for_each(|node| network.start_node(node));
    network.wait_until_ready(0);
    network.disconnect_nodes(0, SENTRY);
    network.connect_nodes(0, SENTRY);
    network.advance_time(2000);
    network.update_schedule(0, &build_update(1, 1, 99, PRODUCER));
    network.wait_until(|it| it.get_store(0).check_publish(key.get_block()).is_ok());
    assert!(network.is_accepted(0, &choice), "node 0 has caught up without its choice");
}

/// A request with a digest for each bucket of the common history has 8 KiB, and 128 of them exhaust a budget.
#[test]
fn digests_of_a_common_history_do_not_delay_the_pages_above_it() {
    let mut network = start_beside_filled_sentry(20_000, 1, 10);
    network.fill_disks((1..=256).map(|index| 64 * index));
    assert_choice_is_recovered(network, sign_block(10));
}

/// Node 0 drops the proofs of the siblings too, and each of them takes two more signatures of a page.
#[test]
fn sentry_with_proofs_of_many_siblings_above_the_lost_choice_is_awaited() {
    let mut network = start_beside_filled_sentry(200, 40, 150);
    for (key, first) in network.hosts[SENTRY].disk.commitments.clone() {
        let second = *sign_edited(PRODUCER, key.height, |commitment| {
            *commitment = Commitment { witness_root: Hash([3; 32]), ..first.commitment }
        });
        for node in [SENTRY, 5] {
            let disk = &mut network.hosts[node].disk;
            disk.commitments.remove(&key);
            disk.equivocations.insert(key, Equivocation { first, second });
        }
    }
    assert_choice_is_recovered(network, sign_block(10));
}

#[test]
fn publish_at_a_flooded_height_recovers_a_skipped_sibling_or_signs_a_new_one() {
    let network = start_beside_filled_sentry(1, 900, 150);
    let mut network = assert_choice_is_recovered(network, sign_block(10));
    for (index, is_signed) in [(5, true), (1000, false)] {
        let announcement = sign_indexed_sibling(FIRST_FILLED_HEIGHT, index, 2);
        let block = get_block(&announcement);
        network.wait_until(|it| {
            it.get_store(0).check_publish(block).err() != Some(PublishError::NotReady)
        });
        let result = network.get_store(0).check_publish(block);
        assert!(matches!(result, Err(PublishError::TooManyBlocks { .. })), "{result:?}");
        network.call_store(0, |store, now| store.prepare_publish(now, block));
        network.wait_until(|it| it.get_store(0).check_publish(block).is_ok());
        let existing = network.get_store(0).check_publish(block).unwrap().existing;
        assert_eq!(existing, is_signed.then_some(announcement));
    }
}
