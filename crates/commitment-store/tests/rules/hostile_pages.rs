//! A producer that answers catch-up with page after page of its own commitments stops no live block.

use witness_wire::CatchUpReport;

use crate::harness::*;

const NODE: usize = 1;
const HOSTILE: usize = 4;
/// `OTHER_PRODUCER`, whose key `HOSTILE` has, is scheduled for these heights.
const FIRST_HOSTILE_HEIGHT: u64 = 1000;
const LAST_HOSTILE_HEIGHT: u64 = 5000;
const STEP_MS: u64 = 400;

/// What `HOSTILE` replies to a request for the live heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Evasion {
    /// Pages without end at the highest height.
    EndlessPages,
    /// Pages of one height, which report commitments that it has not sent.
    OneHeightPerPage,
}

struct Attack {
    network: Network,
    evasion: Evasion,
    next_height: u64,
    /// The blocks of `PRODUCER` on each of the `EndlessPages`.
    sibling_count: u8,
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
        Self { network, evasion, next_height: LAST_HOSTILE_HEIGHT, sibling_count: 0 }
    }

    /// Answers the open request of `NODE` after `STEP_MS`.
    fn send_page(&mut self) {
        self.network.advance_time(STEP_MS);
        let Some(request) = self.network.take_request(HOSTILE, NODE) else { return };
        let (mut reply, height) = (SyncReply::default(), request.last_block.height);
        if height >= FIRST_HOSTILE_HEIGHT {
            let heights = self.next_height - 31..=self.next_height;
            self.next_height -= 32;
            reply.announcements =
                heights.map(|height| *sign_edited(OTHER_PRODUCER, height, |_| {})).collect();
            reply.next_block = Some(BlockId::build_last(self.next_height));
        } else if self.evasion == Evasion::EndlessPages {
            let mut block = request.last_block;
            block.block_hash.0[31] -= 1;
            reply.next_block = Some(block);
            reply.announcements =
                (0..self.sibling_count).map(|it| *sign_sibling(height, it)).collect();
        } else {
            reply.next_block = height.checked_sub(1).map(BlockId::build_last);
            let unlisted_heights = vec![0..=u64::MAX];
            reply.catch_up = Some(CatchUpReport { unlisted_heights, ..CatchUpReport::default() });
        }
        let frame = Frame::Store(StoreMessage::SyncReply(Box::new(reply)));
        self.network.inject_frame(HOSTILE, NODE, frame).unwrap();
    }
}

#[test]
fn pages_of_a_hostile_producer_delay_only_the_first_live_blocks() {
    for evasion in [Evasion::EndlessPages, Evasion::OneHeightPerPage] {
        for has_headers in [true, false] {
            let mut attack = Attack::start(evasion);
            for height in 100..120 {
                let block = sign_block(height);
                attack.network.publish_block(block);
                if has_headers {
                    attack.network.add_header(NODE, &block);
                }
                // It would otherwise count as the latest announcement.
                let decoy = sign_edited(OTHER_PRODUCER, FIRST_HOSTILE_HEIGHT, |it| {
                    it.block_hash = Hash([height as u8; 32]);
                });
                attack.network.inject_announcement(HOSTILE, NODE, decoy);
                (0..5).for_each(|_| attack.send_page());
                assert!(
                    height < 107 || attack.network.is_accepted(NODE, &block),
                    "height {height} waits: evasion is {evasion:?}, has_headers is {has_headers}"
                );
            }
            assert!((100..120).all(|height| attack.network.is_accepted(NODE, &sign_block(height))));
            assert!(!attack.network.get_store(NODE).is_caught_up(50), "the attack has ended");
        }
    }
}

#[test]
#[should_panic(expected = "the node is not ready after 40 s")]
fn pages_of_a_hostile_producer_do_not_delay_readiness() {
    let mut attack = Attack::start(Evasion::EndlessPages);
    (0..40_000 / STEP_MS).for_each(|_| attack.send_page());
    assert!(attack.network.is_ready(NODE), "the node is not ready after 40 s");
}

/// An honest sentry sends such pages if a hostile producer has filled it.
#[test]
fn peer_with_many_blocks_at_each_live_height_is_awaited_there() {
    let mut attack = Attack::start(Evasion::EndlessPages);
    attack.sibling_count = 4;
    for height in 100..120 {
        attack.network.add_header(NODE, &sign_block(height));
        (0..5).for_each(|_| attack.send_page());
    }
    assert!(attack.network.get_store(NODE).find_choice(get_block(&sign_sibling(119, 0))).is_some());
    assert!((100..120).all(|height| !attack.network.get_store(NODE).is_caught_up(height)));
}
