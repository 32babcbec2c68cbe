//! A producer that answers catch-up with page after page of its own commitments stops no live block.

use std::cell::Cell;
use std::ops::RangeInclusive;

use witness_wire::{CatchUpReport, CatchUpRequest};

use crate::harness::*;

const NODE: usize = 1;
const HOSTILE: usize = 4;
/// `OTHER_PRODUCER`, whose key `HOSTILE` has, is scheduled for these heights.
const FIRST_HOSTILE_HEIGHT: u64 = 1000;
const LAST_HOSTILE_HEIGHT: u64 = 5000;
const STEP_MS: u64 = 400;

/// What `HOSTILE` replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Evasion {
    /// Short pages of its own turn, and for the live heights pages without end at the highest one.
    EndlessPages,
    /// The same, with pages of one live height, which report commitments that it has not sent.
    OneHeightPerPage,
    /// Full pages of one height of its own turn, and for the other heights a complete reply.
    FullPages,
}

struct Attack {
    network: Network,
    evasion: Evasion,
    next_height: u64,
}

impl Attack {
    /// Starts `NODE` with a new disk, beside three ready peers and `HOSTILE`.
    fn start(evasion: Evasion) -> Self {
        let mut network = Network::configure_full_mesh(5).start();
        network.wipe_node(NODE);
        let update = build_update(2, FIRST_HOSTILE_HEIGHT, LAST_HOSTILE_HEIGHT, OTHER_PRODUCER);
        [0, 2, 3].into_iter().for_each(|node| _ = network.update_schedule(node, &update));
        let schedule = &mut network.hosts[NODE].disk.schedule;
        *schedule = schedule.merge_update(&update, 0).unwrap();
        network.hosts[HOSTILE].is_paused = true;
        network.start_node(NODE);
        Self { network, evasion, next_height: LAST_HOSTILE_HEIGHT }
    }

    /// Answers the open requests of `NODE` after `STEP_MS`.
    fn send_pages(&mut self) {
        self.network.advance_time(STEP_MS);
        for request in self.network.take_requests(HOSTILE, NODE) {
            let frame = Frame::Store(StoreMessage::SyncReply(Box::new(self.build_page(&request))));
            self.network.inject_frame(HOSTILE, NODE, frame).unwrap();
        }
    }

    fn build_page(&mut self, request: &SyncRequest) -> SyncReply {
        let (mut reply, height) = (SyncReply::default(), request.last_block.height);
        if self.evasion == Evasion::FullPages {
            // The siblings that the node has recorded would otherwise need further pages.
            let is_split = request.last_block != BlockId::build_last(height);
            let height = height.saturating_sub(is_split.into()).min(LAST_HOSTILE_HEIGHT);
            if request.catch_up.is_some() && height > request.first_height.max(FIRST_HOSTILE_HEIGHT)
            {
                let sign = |index| {
                    *sign_edited(OTHER_PRODUCER, height, |it| it.block_hash = Hash([index; 32]))
                };
                reply.announcements = (0..=u8::MAX).rev().map(sign).collect();
                reply.next_block = Some(BlockId::build_last(height - 1));
            }
        } else if height >= FIRST_HOSTILE_HEIGHT {
            let heights = self.next_height - 31..=self.next_height;
            self.next_height = self.next_height.saturating_sub(32).max(FIRST_HOSTILE_HEIGHT);
            reply.announcements =
                heights.map(|height| *sign_edited(OTHER_PRODUCER, height, |_| {})).collect();
            reply.next_block = Some(BlockId::build_last(self.next_height));
        } else if self.evasion == Evasion::EndlessPages {
            let mut block = request.last_block;
            block.block_hash.0[31] -= 1;
            reply.next_block = Some(block);
        } else {
            reply.next_block = height.checked_sub(1).map(BlockId::build_last);
            let unlisted_heights = vec![0..=u64::MAX];
            reply.catch_up = Some(CatchUpReport { unlisted_heights, ..CatchUpReport::default() });
        }
        reply
    }

    /// Publishes the block at `height`. `HOSTILE` then sends a decoy, which must not count as the latest block.
    fn publish_with_decoy(&mut self, height: u64, has_header: bool, decoy_height: u64) {
        let block = sign_block(height);
        self.network.publish_block(block);
        if has_header {
            self.network.add_header(NODE, &block);
        }
        let block_hash = Hash([height as u8; 32]);
        let decoy = sign_edited(OTHER_PRODUCER, decoy_height, |it| it.block_hash = block_hash);
        self.network.inject_announcement(HOSTILE, NODE, decoy);
    }

    #[track_caller]
    fn assert_attack_continues(&self) {
        let is_confirmed =
            self.network.get_store(NODE).check_publish(BlockId::build_first(1500)).is_ok();
        assert!(!is_confirmed, "the attack has ended");
    }
}

#[test]
fn pages_of_a_hostile_producer_delay_no_live_block() {
    for evasion in [Evasion::EndlessPages, Evasion::OneHeightPerPage, Evasion::FullPages] {
        // The heights lie in one bucket or span three.
        for (has_headers, step) in [(true, 1), (false, 1), (true, 5), (false, 5)] {
            let mut attack = Attack::start(evasion);
            for height in (0..20).map(|index| 100 + index * step) {
                let decoy_height = FIRST_HOSTILE_HEIGHT + (step - 1) * height;
                attack.publish_with_decoy(height, has_headers, decoy_height);
                (0..3).for_each(|_| attack.send_pages());
                assert!(
                    attack.network.is_accepted(NODE, &sign_block(height)),
                    "height {height} waits: evasion is {evasion:?}, has_headers is {has_headers}"
                );
            }
            if evasion == Evasion::FullPages {
                attack.assert_attack_continues();
            }
        }
    }
}

#[test]
fn pages_of_a_hostile_producer_do_not_delay_readiness() {
    let mut attack = Attack::start(Evasion::EndlessPages);
    (0..2000 / STEP_MS).for_each(|_| attack.send_pages());
    assert!(attack.network.is_ready(NODE), "the node is not ready after 2 s");
}

/// Without a header, the node cannot tell that the flooded turn is in the future.
#[test]
#[should_panic(expected = "the node is not ready after 40 s")]
fn full_pages_of_a_hostile_producer_do_not_delay_readiness() {
    let mut attack = Attack::start(Evasion::FullPages);
    (0..40_000 / STEP_MS).for_each(|_| attack.send_pages());
    assert!(attack.network.is_ready(NODE), "the node is not ready after 40 s");
}

#[test]
fn full_pages_of_a_future_turn_delay_neither_readiness_nor_the_history() {
    let mut attack = Attack::start(Evasion::FullPages);
    attack.network.add_header(NODE, &sign_block(500));
    (0..2000 / STEP_MS).for_each(|_| attack.send_pages());
    assert!(attack.network.is_ready(NODE), "the node is not ready after 2 s");
    attack.network.get_store(NODE).check_publish(BlockId::build_first(1)).unwrap();
    attack.assert_attack_continues();
}

#[test]
fn pages_of_a_hostile_producer_do_not_delay_the_first_live_block() {
    for evasion in [Evasion::EndlessPages, Evasion::FullPages] {
        let (mut attack, block) = (Attack::start(evasion), sign_block(100));
        attack.network.publish_block(block);
        attack.network.add_header(NODE, &block);
        (0..2000 / STEP_MS).for_each(|_| attack.send_pages());
        assert!(attack.network.is_accepted(NODE, &block), "it waits after 2 s with {evasion:?}");
    }
}

#[test]
fn page_is_full_only_with_valid_and_distinct_signatures_of_the_requested_producer() {
    let sign = |index| *sign_edited(PRODUCER, 200, |it| it.block_hash = Hash([index; 32]));
    let mut forged = Vec::from_iter((0..=u8::MAX).map(sign));
    // The node drops that sibling, and would not otherwise verify it.
    forged[100].signature.0[0] ^= 1;
    let repeated = vec![*sign_block(200); 256];
    let excluded = Vec::from_iter((200..456).map(|it| *sign_edited(OTHER_PRODUCER, it, |_| {})));
    let below_page = Vec::from_iter((1..=256).map(|height| *sign_block(height)));
    let valid = Vec::from_iter((200..456).map(|height| *sign_block(height)));
    for (index, announcements) in
        [valid, forged, repeated, excluded, below_page].into_iter().enumerate()
    {
        let mut network = Attack::start(Evasion::FullPages).network;
        network.advance_time(900);
        let next_block = Some(BlockId::build_last(199));
        let reply = Box::new(SyncReply { announcements, next_block, ..SyncReply::default() });
        let result =
            network.inject_frame(HOSTILE, NODE, Frame::Store(StoreMessage::SyncReply(reply)));
        assert_eq!(result.is_err(), index == 1, "index is {index}");
        network.advance_time(200);
        assert_eq!(network.get_store(NODE).is_caught_up(100), index > 0, "index is {index}");
    }
}

/// Restarts `NODE`, to which `HOSTILE` then sends page after page of a signer that no schedule has.
fn restart_beside_excluded_pages() -> Network {
    let mut network = Network::configure_full_mesh(5).start();
    let (next_height, excluded) = (Cell::new(999_999), *sign_edited(OTHER_PRODUCER, 1, |_| {}));
    network.hosts[HOSTILE].reply_filter = Some(Box::new(move |reply| {
        reply.next_block = Some(BlockId::build_last(next_height.replace(next_height.get() - 1)));
        reply.announcements = vec![excluded];
    }));
    network.crash_node(NODE);
    network.start_node(NODE);
    network
}

#[test]
fn pages_of_an_excluded_signer_delay_readiness_by_one_timeout() {
    let elapsed_ms = restart_beside_excluded_pages().wait_until_ready(NODE);
    assert!((900..=1100).contains(&elapsed_ms), "elapsed_ms is {elapsed_ms}");
}

#[test]
fn pages_of_an_excluded_signer_extend_no_wait_for_a_live_height() {
    let (mut network, block) = (restart_beside_excluded_pages(), sign_block(100));
    network.advance_time(500);
    assert!(!network.get_store(NODE).is_caught_up(100), "the attack has ended");
    // Its pages never complete a height, also those for the live heights.
    let (page_count, excluded) = (Cell::new(0_u16), *sign_edited(OTHER_PRODUCER, 1, |_| {}));
    network.hosts[HOSTILE].reply_filter = Some(Box::new(move |reply| {
        let is_near =
            reply.catch_up.iter().flat_map(|it| &it.ready_heights).all(|it| *it.end() < 999);
        let mut next_block = BlockId::build_last(if is_near { 101 } else { 900_000 });
        let index = page_count.replace(page_count.get() + 1);
        next_block.block_hash.0[30..].copy_from_slice(&(u16::MAX - index).to_be_bytes());
        (reply.next_block, reply.announcements) = (Some(next_block), vec![excluded]);
    }));
    network.publish_block(block);
    let elapsed_ms = network.wait_until(|network| network.is_accepted(NODE, &block));
    assert!(elapsed_ms <= 700, "elapsed_ms is {elapsed_ms}");
}

/// Returns the number of 20 live blocks that `NODE` accepts without headers, after `signer_count`
/// signers have each announced a block of a later turn.
fn count_accepted_blocks_below_later_signers(signer_count: u8) -> usize {
    let mut attack = Attack::start(Evasion::FullPages);
    for index in 0..signer_count {
        let (signer, height) = (OTHER_PRODUCER + 1 + index, 500 + u64::from(index));
        let update = build_update(3 + u64::from(index), height, height, signer);
        (0..HOSTILE).for_each(|node| _ = attack.network.update_schedule(node, &update));
        attack.network.inject_announcement(HOSTILE, NODE, sign_edited(signer, height, |_| {}));
    }
    for height in 100..120 {
        attack.network.publish_block(sign_block(height));
        (0..5).for_each(|_| attack.send_pages());
    }
    assert!(!attack.network.get_store(NODE).is_caught_up(50), "the attack has ended");
    (100..120).filter(|height| attack.network.is_accepted(NODE, &sign_block(*height))).count()
}

#[test]
fn one_later_signer_does_not_hide_the_live_height() {
    assert_eq!(count_accepted_blocks_below_later_signers(1), 20);
}

#[test]
fn two_later_signers_do_not_hide_the_live_height() {
    let accepted_count = count_accepted_blocks_below_later_signers(2);
    assert!(accepted_count == 20, "accepted_count is {accepted_count} after 40 s");
}

/// Wipes node 0, whose choice at height 101 only the honest node 1 has received. Three ready peers hold a
/// conflict. Node 1 alone has a failover for heights 100 and 101, `excluded_count` blocks of its signer
/// at each, and `history_count` higher commitments.
/// Each of `turn_heights` is a turn in node 0's schedule. Those above 101 also have the failover and its blocks.
fn assert_lost_choice_is_recovered(excluded_count: u16, history_count: u64, turn_heights: &[u64]) {
    let links = [(0, 1), (0, 2), (0, 3), (0, 4), (2, 3), (3, 4), (2, 4)];
    let mut network = Network::configure(5, &links);
    let (choice, conflict) = (sign_block(101), sign_conflict(101));
    let build_entry = |it: VerifiedAnnouncement| ((&it.commitment).into(), *it);
    (2..5).for_each(|node| network.hosts[node].disk.commitments.extend([build_entry(conflict)]));
    let mut network = network.start();
    (0..2).for_each(|node| network.wipe_node(node));

    let sign_excluded = |height: u64, index: u16| {
        sign_edited(OTHER_PRODUCER, height, |commitment| {
            commitment.block_hash = Hash([200; 32]);
            commitment.block_hash.0[30..].copy_from_slice(&index.to_be_bytes());
        })
    };
    let mut excluded_heights = vec![100, 101];
    excluded_heights.extend(turn_heights.iter().filter(|height| **height > 101));
    let excluded = (excluded_heights.iter())
        .flat_map(|height| (0..excluded_count).map(|it| sign_excluded(*height, it)));
    let history = (1000..1000 + history_count).map(sign_block);
    let holder = &mut network.hosts[1];
    let failover = build_update(2, 100, 101, OTHER_PRODUCER);
    holder.disk.schedule = holder.disk.schedule.merge_update(&failover, 0).unwrap();
    for &height in &excluded_heights[2..] {
        let failover = build_update(2, height, height, OTHER_PRODUCER);
        holder.disk.schedule = holder.disk.schedule.merge_update(&failover, 0).unwrap();
    }
    holder.disk.commitments.extend(excluded.chain(history).map(build_entry));
    holder.delay_ms = 150;
    (0..2).for_each(|node| network.start_node(node));
    network.inject_announcement(0, 1, choice);
    network.wipe_node(0);
    for &height in turn_heights {
        let update = build_update(2 + height, height, height, PRODUCER);
        let schedule = &mut network.hosts[0].disk.schedule;
        *schedule = schedule.merge_update(&update, 0).unwrap();
    }
    network.start_node(0);
    // A pass around the header would reach height 101 before the higher turns.
    if excluded_heights.len() == 2 {
        network.add_header(0, &sign_block(100));
    }

    network.wait_until(|it| it.get_store(0).is_caught_up(101));
    assert!(!network.is_accepted(0, &conflict), "node 0 has accepted a second witness");
    assert_eq!(network.get_state(0, &choice), WitnessState::Equivocated);
}

#[test]
fn peer_with_a_long_history_and_many_blocks_of_an_excluded_signer_is_awaited() {
    assert_lost_choice_is_recovered(1024, 4000, &[]);
}

/// Returns the reply of a node that has `sibling_count` blocks of `PRODUCER` at each of `stored_heights`.
/// The request gives the heights up to `last_turn_height` to `OTHER_PRODUCER`.
fn request_named_turn(
    (stored_heights, sibling_count): (RangeInclusive<u64>, u8),
    requested_heights: RangeInclusive<u64>,
    last_turn_height: u64,
) -> SyncReply {
    let mut network = Network::configure_line(2);
    let blocks = stored_heights
        .flat_map(|height| (0..sibling_count).map(move |index| *sign_sibling(height, index)));
    let commitments = Vec::from_iter(blocks.map(|it| ((&it.commitment).into(), it)));
    network.hosts.iter_mut().for_each(|host| host.disk.commitments.extend(commitments.clone()));
    let mut network = network.start();
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    network.hosts[0].reply_filter = Some(Box::new(move |it| sender.try_send(it.clone()).unwrap()));
    let producer = sign_edited(OTHER_PRODUCER, 1, |_| {}).commitment.producer;
    let turn =
        VersionedTurn { first_height: 1, last_height: last_turn_height, producer, version: 1 };
    let (first_height, last_height) = requested_heights.into_inner();
    let mut request = SyncRequest::new(first_height, BlockId::build_last(last_height));
    request.catch_up =
        Some(Box::new(CatchUpRequest { needs_unscheduled: true, turns: vec![turn] }));
    network.inject_frame(1, 0, Frame::Store(StoreMessage::SyncRequest(request))).unwrap();
    receiver.try_recv().unwrap()
}

/// The report makes the requester ask again after a failover.
#[test]
fn reply_omits_and_reports_a_signer_that_a_named_turn_excludes() {
    for last_height in [10, 63] {
        let reply = request_named_turn((1..=100, 1), 1..=last_height, last_height);
        assert_eq!(reply.announcements, []);
        assert_eq!(reply.catch_up.unwrap().unlisted_heights, [1..=last_height]);
    }
}

#[test]
fn reply_for_segments_omits_and_reports_the_turns_that_are_not_named() {
    let reply = request_named_turn((1..=100, 1), 1..=100, 10);
    assert_eq!((reply.announcements.len(), reply.next_block), (0, None));
    assert_eq!(reply.catch_up.unwrap().unlisted_heights, [1..=100]);
}

#[test]
fn any_number_of_excluded_siblings_is_reported_by_one_page() {
    let reply = request_named_turn((63..=191, 129), 63..=200, 200);
    assert_eq!((reply.announcements.len(), reply.next_block), (0, None));
    assert_eq!(reply.catch_up.unwrap().unlisted_heights, [63..=191]);
}

#[test]
fn peer_with_few_blocks_of_an_excluded_signer_is_awaited() {
    assert_lost_choice_is_recovered(100, 0, &[]);
}

#[test]
fn peer_with_many_blocks_of_an_excluded_signer_is_awaited() {
    assert_lost_choice_is_recovered(1024, 0, &[]);
}

/// The first request names only the lowest turns.
#[test]
fn peer_with_many_blocks_of_an_excluded_signer_in_a_later_turn_is_awaited() {
    assert_lost_choice_is_recovered(1024, 0, &Vec::from_iter(1..=8));
}

#[test]
fn peer_with_many_blocks_of_an_excluded_signer_in_many_turns_is_awaited() {
    assert_lost_choice_is_recovered(200, 0, &Vec::from_iter((1..=8).chain(200..230)));
}
