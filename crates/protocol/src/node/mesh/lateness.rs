//! The penalty that moves stripes away from a slow peer. It is no offense, and it decays.
//!
//! The penalty is added to the delay of the peer's routes. It rests on chunks that arrive or fail
//! to, and never on the load that a peer reports.

use witness_commitment::CHUNK_LEN;

use crate::chunk_set::iterate_word;
use crate::limits::{INITIAL_CREDIT_CHUNKS, MILLISECOND_US, SECOND_US};
use crate::node::peers::padding::has_left_slow_start;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::route_table::{RouteTable, expand_mask, get_stripe};
use crate::*;

/// Above any price of load, so that an idle withholder never beats a busy parent.
const LATENESS_US_MAX: u64 = 3000 * MILLISECOND_US;
/// Lateness loses one part in this many at each maintenance tick: half in 18 s.
const DECAY_TICK_COUNT: u64 = 512;
/// It also loses one part in this many for each useful chunk.
const RECOVERY_CHUNK_COUNT: u64 = 64;
/// A parent's rate is averaged over this time, and judged once it has owed a chunk for that long.
const RATE_WINDOW_US: u64 = 80 * MILLISECOND_US;
/// A parent has stalled if it needs longer, at its recent rate, for the chunks that it owes. On
/// a slow network the limit is the time in which this node's uplink sends `DRAIN_CHUNKS`.
const DRAIN_US_MAX: u64 = 500 * MILLISECOND_US;
const DRAIN_CHUNKS: usize = 896;
/// A parent is behind if it has owed a chunk for this long.
const BEHIND_US: u64 = 400 * MILLISECOND_US;
/// A parent has stalled if its first offer is this much later than its routes predict.
const FIRST_OFFER_US: u64 = 60 * MILLISECOND_US;
/// How much faster than time the penalty grows while a peer is behind.
const SLOW_GAIN: u64 = 2;
/// For each chunk that another peer delivered on request, once those exceed one part in
/// `REPAIRED_DIVISOR` of the parent's own. An honest peer with poor routes looks the same, so this
/// alone never counts as a stall.
const REPAIR_LATENESS_US: u64 = 40 * MILLISECOND_US;
const REPAIRED_DIVISOR: u64 = 4;
const STALLED_US_MIN: u64 = LATENESS_US_MAX / 2;
/// No more owed chunks count. A busy parent serves each subscriber at least every
/// `stripes::SERVICE_INTERVAL_US`, and that rate must not look like a stall.
const OWED_CHUNKS_MAX: usize = 64;

/// How a peer keeps up with the stripes that it should forward.
#[derive(Clone, Copy, Debug)]
enum Pace {
    Timely,
    Slow,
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

    pub fn get_chunks_per_s(&self) -> u64 {
        self.weight_us * SECOND_US / (RATE_WINDOW_US * RATE_WINDOW_US)
    }

    pub fn estimate_duration_us(&self, chunk_count: usize) -> u64 {
        chunk_count as u64 * RATE_WINDOW_US * RATE_WINDOW_US / self.weight_us.max(1)
    }
}

/// What a node has seen of one peer's timeliness in stripe trees.
#[derive(Debug, Default)]
pub(crate) struct Lateness {
    pub penalty_us: u64,
    was_readmitted: bool,
    had_left_slow_start: bool,
}

impl Lateness {
    /// Returns true if the peer has recently stopped forwarding, and has not made up for it.
    pub fn is_stalled(&self) -> bool {
        self.penalty_us > STALLED_US_MIN
    }

    fn add_penalty(&mut self, penalty_us: u64) {
        self.penalty_us = (self.penalty_us + penalty_us).min(LATENESS_US_MAX);
    }

    /// Lifts the penalty of a stalled peer, unless that has been done before.
    pub fn readmit_once(&mut self) {
        if self.is_stalled() && !std::mem::replace(&mut self.was_readmitted, true) {
            self.penalty_us = 0;
        }
    }

    /// Lets a peer that delivers recover within a block.
    pub fn record_useful_chunk(&mut self) {
        self.penalty_us -= self.penalty_us / RECOVERY_CHUNK_COUNT;
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn decay_lateness(&mut self, now: Timestamp) {
        for peer in self.peers.iter_mut() {
            // A connection in slow start looks stalled, and a peer that is not used cannot recover.
            if has_left_slow_start(now, peer)
                && !std::mem::replace(&mut peer.lateness.had_left_slow_start, true)
            {
                peer.lateness.penalty_us = 0;
            }
            peer.lateness.penalty_us -= peer.lateness.penalty_us.div_ceil(DECAY_TICK_COUNT);
        }
    }

    /// Returns true if the next block has begun, which parents rightly serve first.
    fn is_superseded(&self, transfer_index: TransferIndex) -> bool {
        let height = self.transfers[transfer_index].id.height;
        self.transfers.iter().any(|other| {
            other.id.height == height.wrapping_add(1) && other.is_live() && other.held_count > 0
        })
    }

    /// Charges the parent of a chunk that `server` delivered first, on request. This exposes a
    /// parent that advertises a route and offers nothing.
    pub(crate) fn record_repair(
        &mut self,
        transfer_index: TransferIndex,
        server: Slot,
        index: u32,
    ) {
        let table =
            self.find_stripe_table(transfer_index).filter(|_| !self.is_superseded(transfer_index));
        let parent = table.and_then(|table| table.stripes[get_stripe(index)].parent);
        let Some(slot) = parent.filter(|slot| *slot != server) else { return };
        let exchange = &mut self.transfers[transfer_index].exchanges[slot];
        exchange.repaired_bytes += CHUNK_LEN as u64;
        if exchange.repaired_bytes * REPAIRED_DIVISOR > exchange.useful_bytes {
            let lateness = &mut self.peers[slot].lateness;
            let room_us = STALLED_US_MIN.saturating_sub(lateness.penalty_us);
            lateness.add_penalty(REPAIR_LATENESS_US.min(room_us));
        }
    }

    /// Raises the penalty of each peer that is slow in this transfer.
    pub(crate) fn measure_lateness(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &mut self.transfers[transfer_index];
        let elapsed_us = now - std::mem::replace(&mut transfer.checked_at, now);
        // A longer interval is a pause of this process.
        let elapsed_us = elapsed_us.min(crate::node::ACTIVE_TICK_US);
        let is_complete = transfer.is_complete();
        for slot in 0..self.peers.get_slot_count() {
            let Some(table) = self.find_stripe_table(transfer_index) else { return };
            let Some(peer) = self.peers.get(slot).filter(|_| table.is_root || !is_complete) else {
                continue;
            };
            // The rate of a silent peer decays too, or the downlink would seem full for good.
            let pace = match !peer.is_live(now) || self.is_superseded(transfer_index) {
                true => Pace::Timely,
                false => self.assess_pace(now, table, transfer_index, slot),
            };
            let subscribed = table.neighbors[slot].subscribed;
            let exchange = &mut self.transfers[transfer_index].exchanges[slot];
            exchange.credited_stripes |= subscribed;
            exchange.arrival_rate.advance_time(elapsed_us);
            self.peers[slot].lateness.add_penalty(match pace {
                Pace::Timely => 0,
                Pace::Slow => SLOW_GAIN * elapsed_us,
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
            let has_failed = self.has_entry_failed(now, table, transfer_index, slot);
            return if has_failed { Pace::Stalled } else { Pace::Timely };
        }
        let (owed_count, due_at) = self.count_owed_chunks(now, table, transfer_index, slot);
        let drain_us_max = DRAIN_US_MAX.max(self.pacer.get_send_time_us(DRAIN_CHUNKS));
        // A retransmission holds back every frame, and is no fault of the peer.
        let has_stopped = now > due_at + RATE_WINDOW_US
            && now <= self.peers[slot].heard_at + crate::node::ACTIVE_TICK_US
            && exchange.arrival_rate.estimate_duration_us(owed_count) > drain_us_max;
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
        (owed_count, due_at.max(credited_at.unwrap_or(0)) + peer.loss.get_gap_us(now))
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
