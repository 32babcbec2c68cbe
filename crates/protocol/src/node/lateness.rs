//! The penalty that moves stripes away from a slow peer. It is no offense, and it decays.
//!
//! The penalty is added to the delay of the peer's routes. It rests on chunks that arrive or fail
//! to, and never on the load that a peer reports.

use witness_commitment::CHUNK_LEN;

use super::{Node, TransferIndex};
use crate::chunk_set::iterate_word;
use crate::limits::{INITIAL_CREDIT_CHUNKS, MILLISECOND_US};
use crate::peer::{Peer, Slot};
use crate::route_table::{RouteTable, expand_mask, get_stripe};
use crate::*;

/// Above any price of load, so that an idle withholder never beats a busy parent.
const LATENESS_US_MAX: u64 = 3000 * MILLISECOND_US;
/// Lateness loses one part in this many at each maintenance tick: half in 18 s.
const DECAY_TICK_COUNT: u64 = 512;
/// It also loses one part in this many for each useful chunk.
const RECOVERY_CHUNK_COUNT: u64 = 64;
/// A retransmission holds a heartbeat back by most of a round trip, and by at least this time.
const HOLD_RTT_PERCENT: u64 = 75;
const HOLD_US_MIN: u64 = 10 * MILLISECOND_US;
/// Slow start does the same, for this many round trips of a new connection plus the margin.
const SLOW_START_RTT_COUNT: u64 = 9;
const SLOW_START_MARGIN_US: u64 = 500 * MILLISECOND_US;
/// This node's paths are lossy if heartbeats of this many peers were held back within this time.
const LOSSY_PEER_COUNT: usize = 2;
const LOSS_MEMORY_US: u64 = 10_000 * MILLISECOND_US;
/// `Lateness::gap_us` on a lossy path: this share of the round trip, plus the margin.
const GAP_RTT_PERCENT: u64 = 130;
const GAP_MARGIN_US: u64 = 130 * MILLISECOND_US;
/// A parent's rate is averaged over this time, and judged once it has owed a chunk for that long.
const RATE_WINDOW_US: u64 = 80 * MILLISECOND_US;
/// A parent has stalled if it needs longer, at its recent rate, for the chunks that it owes.
const DRAIN_US_MAX: u64 = 900 * MILLISECOND_US;
/// A parent is behind if it has owed a chunk for this long.
const BEHIND_US: u64 = 400 * MILLISECOND_US;
/// A parent has stalled if its first offer is this much later than its routes predict.
const FIRST_OFFER_US: u64 = 60 * MILLISECOND_US;
/// How much faster than time the penalty grows while a peer is behind, and while the routes of the
/// first copies that the root gave it reach nobody.
const SLOW_GAIN: u64 = 2;
const DEAD_END_GAIN: u64 = 30;
/// For each chunk that another peer delivered on request, if the parent has sent less than the bytes.
const REPAIR_LATENESS_US: u64 = 10 * MILLISECOND_US;
const PRODUCTIVE_BYTES_MIN: u64 = 4 * CHUNK_LEN as u64;
/// Bounds the work of one check.
const OWED_CHUNKS_MAX: usize = 64;

/// How a peer keeps up with the stripes that it should forward.
#[derive(Clone, Copy, Debug)]
enum Pace {
    Timely,
    Slow,
    DeadEnd,
    Stalled,
}

/// The recent rate of one peer's chunks.
#[derive(Debug, Default)]
pub(crate) struct ArrivalRate {
    /// The sum, over the chunks, of `RATE_WINDOW_US` decayed exponentially by the chunk's age.
    weight_us: u64,
}

impl ArrivalRate {
    pub fn record_chunk(&mut self) {
        self.weight_us += RATE_WINDOW_US;
    }

    fn advance_time(&mut self, elapsed_us: u64) {
        self.weight_us = self.weight_us * RATE_WINDOW_US / (RATE_WINDOW_US + elapsed_us);
    }

    pub fn estimate_duration_us(&self, chunk_count: usize) -> u64 {
        chunk_count as u64 * RATE_WINDOW_US * RATE_WINDOW_US / self.weight_us.max(1)
    }
}

/// What a node has seen of one peer's timeliness in stripe trees.
#[derive(Debug, Default)]
pub(crate) struct Lateness {
    pub penalty_us: u64,
    /// How much longer the peer may be silent. On a lossy path each retransmission holds the
    /// heartbeats back for a round trip, which must not count as a failure.
    pub gap_us: u64,
    /// When a heartbeat was last held back like that.
    held_back_at: Option<Timestamp>,
}

impl Lateness {
    /// Returns true if the peer has recently stopped forwarding, and has not made up for it.
    pub fn is_stalled(&self) -> bool {
        self.penalty_us > LATENESS_US_MAX / 2
    }

    fn add_penalty(&mut self, penalty_us: u64) {
        self.penalty_us = (self.penalty_us + penalty_us).min(LATENESS_US_MAX);
    }

    /// Lets a peer that delivers recover within a block.
    pub fn record_useful_chunk(&mut self) {
        self.penalty_us -= self.penalty_us / RECOVERY_CHUNK_COUNT;
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(super) fn decay_lateness(&mut self) {
        for peer in self.peers.iter_mut() {
            for value_us in [&mut peer.lateness.penalty_us, &mut peer.lateness.gap_us] {
                *value_us -= value_us.div_ceil(DECAY_TICK_COUNT);
            }
        }
    }

    /// Looks for packet loss in the peer's latest heartbeat. `previous_queue_us` is the queueing
    /// delay of the one before. The first loss on a long path would show too late, so loss on a few
    /// paths makes this node tolerate it on all.
    pub(super) fn detect_loss(&mut self, now: Timestamp, slot: Slot, previous_queue_us: u64) {
        let peer = &mut self.peers[slot];
        let rtt_us = peer.delay.get_rtt_us();
        let hold_us = HOLD_US_MIN.max(rtt_us * HOLD_RTT_PERCENT / 100);
        if self.router.tables.is_empty()
            || now < peer.connected_at + SLOW_START_RTT_COUNT * rtt_us + SLOW_START_MARGIN_US
            || peer.delay.inbound_queue_us < previous_queue_us + hold_us
        {
            return;
        }
        peer.lateness.held_back_at = Some(now);
        let times = self.peers.iter().filter_map(|(_, peer)| peer.lateness.held_back_at);
        if times.filter(|at| now < at + LOSS_MEMORY_US).count() >= LOSSY_PEER_COUNT {
            for Peer { lateness, delay, .. } in self.peers.iter_mut() {
                lateness.gap_us = delay.get_rtt_us() * GAP_RTT_PERCENT / 100 + GAP_MARGIN_US;
            }
        }
    }

    /// Charges the parent of a chunk that `server` delivered first, on request. This exposes a
    /// parent that advertises a route and offers nothing.
    pub(super) fn record_repair(
        &mut self,
        transfer_index: TransferIndex,
        server: Slot,
        index: u32,
    ) {
        let table = self.find_stripe_table(transfer_index);
        let parent = table.and_then(|table| table.stripes[get_stripe(index)].parent);
        let exchanges = &self.transfers[transfer_index].exchanges;
        let is_idle = |slot: Slot| exchanges[slot].useful_bytes < PRODUCTIVE_BYTES_MIN;
        if let Some(slot) = parent.filter(|slot| *slot != server && is_idle(*slot)) {
            self.peers[slot].lateness.add_penalty(REPAIR_LATENESS_US);
        }
    }

    /// Raises the penalty of each peer that is slow in this transfer.
    pub(super) fn measure_lateness(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &mut self.transfers[transfer_index];
        let elapsed_us = now - std::mem::replace(&mut transfer.checked_at, now);
        // A longer interval is a pause of this process.
        let elapsed_us = elapsed_us.min(super::ACTIVE_TICK_US);
        let is_complete = transfer.is_complete();
        for slot in 0..self.peers.get_slot_count() {
            let Some(table) = self.find_stripe_table(transfer_index) else { return };
            let Some(peer) = self.peers.get(slot).filter(|_| table.is_root || !is_complete) else {
                continue;
            };
            if !peer.is_live(now) {
                continue;
            }
            let pace = self.assess_pace(now, table, transfer_index, slot);
            let subscribed = table.neighbors[slot].subscribed;
            let exchange = &mut self.transfers[transfer_index].exchanges[slot];
            exchange.credited_stripes |= subscribed;
            exchange.arrival_rate.advance_time(elapsed_us);
            self.peers[slot].lateness.add_penalty(match pace {
                Pace::Timely => 0,
                Pace::Slow => SLOW_GAIN * elapsed_us,
                Pace::DeadEnd => DEAD_END_GAIN * elapsed_us,
                Pace::Stalled => LATENESS_US_MAX,
            });
        }
    }

    fn assess_pace(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> Pace {
        let exchange = &self.transfers[transfer_index].exchanges[slot];
        if table.is_root {
            return if exchange.has_false_offer {
                Pace::Stalled
            } else if table.is_dead_end(now, slot) {
                Pace::DeadEnd
            } else {
                Pace::Timely
            };
        }
        let (owed_count, due_at) = self.count_owed_chunks(now, table, transfer_index, slot);
        let has_stopped = now > due_at + RATE_WINDOW_US
            && exchange.arrival_rate.estimate_duration_us(owed_count) > DRAIN_US_MAX;
        if has_stopped
            || exchange.is_corrupt
            || self.is_offer_overdue(now, table, transfer_index, slot)
        {
            Pace::Stalled
        } else if now > due_at + BEHIND_US {
            Pace::Slow
        } else {
            Pace::Timely
        }
    }

    /// Counts the subscribed chunks that the peer has offered and not sent, and returns when the
    /// first of them was due.
    fn count_owed_chunks(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> (usize, Timestamp) {
        let (peer, transfer) = (&self.peers[slot], &self.transfers[transfer_index]);
        let (exchange, rtt_us) = (&transfer.exchanges[slot], peer.delay.get_rtt_us());
        let subscribed = expand_mask(table.neighbors[slot].subscribed);
        let due_times = exchange.offers.iter().flat_map(|offer| {
            let owed = offer.bits & subscribed & !transfer.held.get_word(offer.word_index);
            iterate_word(offer.word_index, owed).map(|index| {
                offer.offered_at.max(table.stripes[get_stripe(index)].subscribed_at + rtt_us)
            })
        });
        let (owed_count, due_at) = (due_times.take(OWED_CHUNKS_MAX))
            .filter(|due_at| *due_at < now)
            .fold((0, now), |(count, earliest), due_at| (count + 1, due_at.min(earliest)));
        // A parent that has used up its initial credit waits for this node's first offer.
        let credit_bytes = u64::from(INITIAL_CREDIT_CHUNKS) * CHUNK_LEN as u64;
        let credited_at = (self.timelines.get(&transfer.id))
            .filter(|_| exchange.useful_bytes >= credit_bytes / 2)
            .and_then(|timeline| Some(timeline.first_chunk_at? + rtt_us));
        (owed_count, due_at.max(credited_at.unwrap_or(0)) + peer.lateness.gap_us)
    }

    /// Returns true if a parent offers nothing, long after its route should have brought it a
    /// chunk. A node without the commitment or without a writable disk looks like this.
    fn is_offer_overdue(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> bool {
        let (transfer, lateness) = (&self.transfers[transfer_index], &self.peers[slot].lateness);
        let exchange = &transfer.exchanges[slot];
        // Without any chunk here, the producer may be the cause. Its relay pushes without offers.
        if transfer.held_count == 0 || exchange.summary_count > 0 || exchange.useful_bytes > 0 {
            return false;
        }
        let stripes = table.stripes.iter().take(transfer.chunk_count as usize);
        let delays = stripes.filter(|it| it.parent == Some(slot)).map(|it| it.delay_ms);
        delays.min().is_some_and(|delay_ms| {
            let delay_us =
                (u64::from(delay_ms) * MILLISECOND_US).saturating_sub(lateness.penalty_us);
            now > transfer.opened_at + delay_us.min(BEHIND_US) + FIRST_OFFER_US
        })
    }
}
