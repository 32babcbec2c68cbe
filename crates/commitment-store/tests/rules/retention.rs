//! What finality and the limit on commitments remove.

use crate::harness::*;

const COUNT_MAX: usize = 256;

fn start_small_line(node_count: usize) -> Network {
    let mut network = Network::configure_line(node_count);
    network.hosts.iter_mut().for_each(|host| host.config.commitment_count_max = COUNT_MAX);
    network.start()
}

#[test]
fn full_store_forgets_nothing_and_refuses_publishes_until_finality() {
    let mut network = start_small_line(2);
    for block in (1..=COUNT_MAX as u64).map(sign_block) {
        (0..2).for_each(|node| network.add_header(node, &block));
        network.get_store(0).check_publish(get_block(&block)).unwrap();
        network.publish_block(block);
    }
    network.advance_time(60_000);
    let next = sign_block(COUNT_MAX as u64 + 1);
    let error = network.get_store(0).check_publish(get_block(&next)).err();
    assert_eq!(error, Some(PublishError::StoreFull { limit: COUNT_MAX }));
    for node in 0..2 {
        assert_eq!(network.get_store(node).get_finalized_height(), None);
        assert_eq!(network.get_state(node, &sign_block(1)), WitnessState::Available);
    }

    network.call_store(0, |store, now| store.set_finalized_height(now, 10));
    network.get_store(0).check_publish(get_block(&next)).unwrap();
    network.publish_block(next);
    assert!(!network.is_accepted(1, &next));
    network.call_store(1, |store, now| store.set_finalized_height(now, 10));
    network.advance_time(50);
    assert!(network.is_accepted(1, &next));
}

#[test]
fn node_without_a_validator_forwards_for_ever_and_never_chooses_again() {
    let mut network = Network::configure_line(3);
    network.hosts[1].config.commitment_count_max = COUNT_MAX;
    let mut network = network.start();
    for block in (1..=1000).map(sign_block) {
        network.publish_block(block);
        network.advance_time(100);
        assert!(network.is_accepted(2, &block));
        assert!(network.hosts[1].disk.commitments.len() <= COUNT_MAX);
    }
    network.restart_node(1);
    network.add_header(1, &sign_block(1));
    assert_eq!(network.inject_announcement(0, 1, sign_conflict(1)), FrameClass::Surplus);
    assert_eq!(network.get_state(1, &sign_block(1)), WitnessState::Pruned);
    assert_eq!(network.get_store(1).get_finalized_height(), None);
}

#[test]
fn signer_that_fills_the_store_expires_only_its_own_commitments() {
    let mut network = start_small_line(2);
    network.update_schedule(1, &build_update(2, 1000, 2000, OTHER_PRODUCER));
    (1..=50).for_each(|height| network.publish_block(sign_block(height)));
    (1000..1500).for_each(|height| {
        _ = network.inject_announcement(0, 1, sign_edited(OTHER_PRODUCER, height, |_| {}))
    });
    network.publish_block(sign_block(51));
    assert!((1..=51).all(|height| network.is_accepted(1, &sign_block(height))));
}

#[test]
fn finalized_commitment_is_kept_while_its_body_is_held() {
    let mut network = Network::configure_line(1);
    network.fill_disks([1, 2, 1999].into_iter());
    let (mut network, id) = (network.start(), sign_block(1).commitment.compute_id());
    network.call_store(0, |store, _| store.set_body_held(id, true));
    network.call_store(0, |store, now| store.set_finalized_height(now, 2000));
    let list_heights = |network: &Network| {
        network.hosts[0].disk.commitments.keys().map(|key| key.height).collect::<Vec<_>>()
    };
    assert_eq!(list_heights(&network), [1, 1999]);
    network.call_store(0, |store, _| store.set_body_held(id, false));
    assert_eq!(list_heights(&network), [1999]);
    assert_eq!(network.count_outputs(0, |it| matches!(it, Output::Discarded(_))), 2);
}

#[test]
fn header_recovers_an_expired_commitment_and_no_other() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.commitment_count_max = COUNT_MAX;
    let mut network = network.start();
    (1..=COUNT_MAX as u64 + 50).for_each(|height| network.publish_block(sign_block(height)));
    network.restart_node(1);
    assert!(!network.is_accepted(1, &sign_block(1)));
    network.add_header(1, &sign_block(1));
    network.inject_announcement(0, 1, sign_conflict(1));
    network.advance_time(1000);
    assert!(network.is_accepted(1, &sign_block(1)));
}

#[test]
fn one_header_does_not_stop_expiry_among_many_signers() {
    let mut network = start_small_line(2);
    network.add_header(1, &sign_block(1));
    network.publish_block(sign_block(1));
    for height in 2..=COUNT_MAX as u64 + 50 {
        let signer = (height / 2) as u8;
        network.update_schedule(1, &build_update(2, height, height, signer));
        let block = sign_edited(signer, height, |_| {});
        network.inject_announcement(0, 1, block);
        assert!(network.is_accepted(1, &block), "height {height} is refused");
    }
}

#[test]
fn full_schedule_drops_its_oldest_turns_without_commitments() {
    let mut network = Network::configure_line(2).start();
    let last_height = limits::SCHEDULE_TURNS_MAX as u64;
    let producers =
        [OTHER_PRODUCER, PRODUCER].map(|it| build_update(2, 1, 1, it).turns[0].producer);
    let build_turns = |heights: std::ops::Range<u64>| {
        let turns = heights.map(|height| Turn {
            first_height: height,
            last_height: height,
            producer: producers[height as usize % 2],
        });
        ScheduleUpdate { version: 2, turns: turns.collect() }
    };
    network.update_schedule(0, &build_turns(1..last_height));
    [1, 1001].into_iter().for_each(|height| network.publish_block(sign_block(height)));
    let next_turns = build_turns(last_height..last_height + 10);
    // The turns at heights 2 to 11 are in excess, and the last of them needs a commitment at 11 + 32,768.
    for next_block in [sign_edited(OTHER_PRODUCER, 10 + 32_768, |_| {}), sign_block(11 + 32_768)] {
        let result = network.call_store(0, |store, now| store.update_schedule(now, &next_turns));
        assert!(
            matches!(result, Err(ChainError::Schedule(ScheduleError::TooManyTurns { .. }))),
            "one early commitment does not show that the turns before it have passed"
        );
        network.publish_block(next_block);
    }
    network.update_schedule(0, &next_turns);
    let has_turn = |height| network.get_store(0).get_schedule().get_producer(height).is_some();
    assert_eq!([1, 2, 11, 12].map(has_turn), [true, false, false, true]);
    assert_eq!(network.get_store(0).get_schedule().get_turns().len(), limits::SCHEDULE_TURNS_MAX);
    assert!(network.is_accepted(0, &sign_block(1)));
}

#[test]
fn commitment_that_returns_after_a_reset_is_like_any_other() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(1));
    network.inject_announcement(0, 1, block);
    network.call_store(1, |store, now| store.set_finalized_height(now, 2000));
    network.hosts[1].disk.finalized_height = Some(0);
    network.restart_node(1);
    network.inject_announcement(0, 1, sign_conflict(1));
    network.inject_announcement(0, 1, block);
    assert!(network.is_accepted(1, &block), "it needs no header");
    network.call_store(1, |store, now| store.set_finalized_height(now, 1));
    network.restart_node(1);
    assert!(network.is_accepted(1, &block), "it is not pruned");
}

#[test]
fn removed_choice_that_returns_after_a_reset_permits_no_pin_of_another_side() {
    let mut network = Network::configure_line(2).start();
    network.publish_block(sign_block(1));
    network.call_store(1, |store, now| store.set_finalized_height(now, 2000));
    network.crash_node(1);
    network.hosts[1].disk.apply_record(StoreRecord::Finalized(0));
    network.start_node(1);
    for side in [sign_block(1), sign_conflict(1)] {
        network.inject_announcement(0, 1, side);
    }
    network.wait_until_ready(1);
    let pin = Pin { witness_root: sign_conflict(1).commitment.witness_root, witness_len: None };
    let block = get_block(&sign_block(1));
    network.call_store(1, |store, now| store.pin_commitment(now, block, pin)).unwrap_err();
    assert!(network.is_accepted(1, &sign_block(1)));
}

#[test]
fn own_file_does_not_replace_a_removed_choice_after_a_reset() {
    let mut network = Network::configure_line(1).start();
    network.publish_block(sign_block(1));
    network.call_store(0, |store, now| store.set_finalized_height(now, 2000));
    network.hosts[0].disk.apply_record(StoreRecord::Finalized(0));
    network.hosts[0].disk.candidates.push(*sign_conflict(1));
    network.restart_node(0);
    assert_eq!(network.get_accepted(0, &sign_block(1)), None);
}

#[test]
fn reset_below_the_oldest_tombstone_permits_no_second_witness() {
    let mut network = start_small_line(2);
    for height in 1..=3 * COUNT_MAX as u64 {
        network.inject_announcement(0, 1, sign_block(height));
        assert!(network.is_accepted(1, &sign_block(height)));
        network.call_store(1, |store, now| store.set_finalized_height(now, height));
    }
    network.hosts[1].disk.apply_record(StoreRecord::Finalized(0));
    network.restart_node(1);
    network.inject_announcement(0, 1, sign_conflict(1));
    assert!(
        !network.is_accepted(1, &sign_conflict(1)),
        "a second witness is accepted below the oldest tombstone"
    );
    let other_block = sign_edited(OTHER_PRODUCER, 1, |_| {});
    network.update_schedule(1, &build_update(2, 1, 1, OTHER_PRODUCER));
    network.inject_announcement(0, 1, other_block);
    assert!(network.is_accepted(1, &other_block), "another key can continue the chain");
    let sibling = sign_sibling(3 * COUNT_MAX as u64, 0);
    network.inject_announcement(0, 1, sibling);
    assert!(network.is_accepted(1, &sibling), "heights with tombstones stay open");
}

/// Node 1 has accepted height 1 and finalized height 2,000, and its disk is as the conversion of store
/// format 1 leaves it.
fn start_with_untracked_heights() -> Network {
    let mut network = Network::configure_line(2).start();
    network.inject_announcement(0, 1, sign_block(1));
    network.call_store(1, |store, now| store.set_finalized_height(now, 2000));
    network.hosts[1].disk.tombstones.clear();
    network.hosts[1].disk.apply_record(StoreRecord::UntrackedHeight(Some(976)));
    network.restart_node(1);
    network
}

/// Rolls node 1 back to height 0 in `epoch`, with all turns for `signer`, and restarts it.
fn roll_back(network: &mut Network, epoch: u64, signer: u8) {
    let view = ChainView::from_schedule(epoch, &build_update(1, 1, 1_000_000, signer));
    let view = ChainView { finalized_height: Some(0), ..view };
    for node in 0..2 {
        network.call_store(node, |store, now| store.update_chain(now, &view)).unwrap();
    }
    network.restart_node(1);
}

fn try_accept(network: &mut Network, block: VerifiedAnnouncement) -> bool {
    network.inject_announcement(0, 1, block);
    network.is_accepted(1, &block)
}

#[test]
fn reset_below_the_retention_of_store_format_1_permits_no_second_witness() {
    let mut network = start_with_untracked_heights();
    roll_back(&mut network, 1, PRODUCER);
    assert!(!try_accept(&mut network, sign_conflict(1)), "a second witness is accepted");
    assert!(!try_accept(&mut network, sign_block(976)));
    assert!(try_accept(&mut network, sign_block(977)), "format 1 has removed nothing here");

    for epoch in [2, 3] {
        roll_back(&mut network, epoch, OTHER_PRODUCER);
        let block = sign_edited(OTHER_PRODUCER, epoch, |_| {});
        assert!(try_accept(&mut network, block), "another key can continue the chain");
    }
}

#[test]
fn wrong_finality_in_store_format_1_closes_no_height_above_the_headers() {
    let mut network = start_with_untracked_heights();
    network.add_header(1, &sign_block(1));
    roll_back(&mut network, 1, PRODUCER);
    assert!(!try_accept(&mut network, sign_conflict(1)));
    assert!(try_accept(&mut network, sign_block(2)));
}

#[test]
fn dropped_tombstones_do_not_stop_the_recall_of_another_key() {
    let mut network = start_small_line(2);
    for height in 1..=3 * COUNT_MAX as u64 {
        network.inject_announcement(0, 1, sign_block(height));
        network.call_store(1, |store, now| store.set_finalized_height(now, height));
    }
    roll_back(&mut network, 1, OTHER_PRODUCER);
    network.call_store(1, |store, now| store.set_finalized_height(now, 1));
    let block = sign_edited(OTHER_PRODUCER, 1, |_| {});
    network.publish_block(block);
    assert!(crate::damaged_choices::try_recall(&mut network, &block));
}

#[test]
fn final_commitments_at_the_limit_do_not_refuse_a_publish() {
    let mut network = start_small_line(1);
    network.publish_block(sign_block(1));
    network.call_store(0, |store, now| store.set_finalized_height(now, 1));
    // No time passes, so no timeout makes room.
    for block in (2..=COUNT_MAX as u64 + 1).map(sign_block) {
        network.get_store(0).check_publish(get_block(&block)).unwrap();
        network.call_store(0, |store, now| store.add_own_announcement(now, block)).unwrap();
    }
    assert_eq!(network.get_store(0).count_commitments(), COUNT_MAX);
    let error = network.get_store(0).check_publish(get_block(&sign_block(1000))).err();
    assert_eq!(error, Some(PublishError::StoreFull { limit: COUNT_MAX }));
}

#[test]
fn archive_keeps_more_final_commitments_with_bodies_than_the_limit() {
    let mut network = start_small_line(1);
    let block_count = 3 * COUNT_MAX;
    // Every second block has no body, and gives way once the store is full.
    for (index, block) in (1..=block_count as u64).map(sign_block).enumerate() {
        network.get_store(0).check_publish(get_block(&block)).unwrap();
        network.publish_block(block);
        network.call_store(0, |store, now| {
            store.set_body_held(block.commitment.compute_id(), index % 2 == 0);
            store.set_retained_bodies(index / 2 + 1, true);
            store.set_finalized_height(now, block.commitment.height);
        });
    }
    network.call_store(0, |store, now| store.set_finalized_height(now, 5000));
    let heights = Vec::from_iter(network.hosts[0].disk.commitments.keys().map(|key| key.height));
    let held_count = heights.iter().filter(|height| *height % 2 == 1).count();
    assert_eq!(held_count, block_count / 2);
    assert!((COUNT_MAX / 2..=COUNT_MAX).contains(&(heights.len() - held_count)), "{heights:?}");
}

#[test]
fn node_keeps_the_final_turns_of_its_commitments_beyond_a_full_schedule_and_a_rollback() {
    let mut network = Network::configure_line(2).start();
    let producer = sign_block(1).commitment.producer;
    let update_chain =
        |network: &mut Network, epoch, heights: std::ops::Range<u64>, finalized_height| {
            let turns = heights.map(|height| VersionedTurn {
                first_height: height,
                last_height: height,
                producer,
                version: height + 1,
            });
            let view = ChainView {
                turns: turns.collect(),
                ..ChainView::from_finality(epoch, finalized_height)
            };
            network.call_store(0, |store, now| store.update_chain(now, &view)).unwrap();
        };
    let count_turns =
        |network: &Network| (1..=10).filter_map(|it| network.get_store(0).get_producer(it)).count();
    (1..=10).for_each(|height| network.publish_block(sign_block(height)));
    let last_height = limits::SCHEDULE_TURNS_MAX as u64 + 5;
    let set_bodies_held = |network: &mut Network, is_held| {
        for id in (1..=10).map(|height| sign_block(height).commitment.compute_id()) {
            network.call_store(0, |store, _| store.set_body_held(id, is_held));
        }
    };
    set_bodies_held(&mut network, true);
    update_chain(&mut network, 0, 1..last_height + 1, last_height);
    assert_eq!(network.get_store(0).get_schedule().get_producer(5), None);
    assert_eq!(count_turns(&network), 10);
    update_chain(&mut network, 1, last_height - 1..last_height + 1, last_height - 1);
    assert_eq!(count_turns(&network), 10);
    network.advance_time(100);
    network.restart_node(0);
    assert_eq!(count_turns(&network), 10);

    set_bodies_held(&mut network, false);
    for height in [1_000_000, 1_000_001] {
        network.advance_time(5000);
        update_chain(&mut network, 1, height..height + 1, height);
    }
    network.advance_time(100);
    network.restart_node(0);
    assert_eq!(count_turns(&network), 0);
}
