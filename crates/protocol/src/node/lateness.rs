//! The penalty that moves stripes away from a slow peer. It is no offense, and it decays.
//!
//! Lateness is added to the delay of the peer's routes. It grows for as long as the peer is slow,
//! so its stripes move as soon as any other route is better. It rests on chunks that arrive or fail
//! to, and never on the load that a peer reports.

use super::{Node, TransferIndex};
use crate::chunk_set::iterate_word;
use crate::limits::MILLISECOND_US;
use crate::peer::Slot;
use crate::route_table::{RouteTable, expand_mask, get_stripe};
use crate::transfer::Exchange;
use crate::*;

/// Above any price of load, so that an idle withholder never beats a busy parent.
const LATENESS_US_MAX: u64 = 3000 * MILLISECOND_US;
/// Lateness loses one part in this many at each maintenance tick: half in 18 s.
const DECAY_TICK_COUNT: u64 = 512;
/// It also loses one part in this many for each useful chunk.
const RECOVERY_CHUNK_COUNT: u64 = 64;
/// Caps `Lateness::gap_us`, as a share of the round trip.
const GAP_RTT_PERCENT_MAX: u64 = 150;
/// A parent's rate is averaged over this time, and judged once it has owed a chunk for that long.
const RATE_WINDOW_US: u64 = 80 * MILLISECOND_US;
/// A parent has stalled if it needs longer, at its recent rate, for the chunks that it owes.
const DRAIN_US_MAX: u64 = 600 * MILLISECOND_US;
/// A parent is behind if it has owed a chunk for this long.
const BEHIND_US: u64 = 400 * MILLISECOND_US;
/// A parent has stalled if its first offer is this much later than its routes predict.
const FIRST_OFFER_US: u64 = 60 * MILLISECOND_US;
/// How much faster than time lateness grows while a peer has stalled, is behind, is demoted without
/// having sent anything, or does not forward the first copies that the root gave it.
const STALLED_GAIN: u64 = 20;
const BEHIND_GAIN: u64 = 2;
const DEMOTED_GAIN: u64 = 2;
const ENTRY_GAIN: u64 = 30;
/// For each chunk that another peer delivered first, on request.
const REPAIR_LATENESS_US: u64 = 2 * MILLISECOND_US;
/// Bounds the work of one check.
const OWED_CHUNKS_MAX: usize = 64;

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

    fn estimate_duration_us(&self, chunk_count: usize) -> u64 {
        chunk_count as u64 * RATE_WINDOW_US * RATE_WINDOW_US / self.weight_us.max(1)
    }
}

/// What a node has seen of one peer's timeliness in stripe trees.
#[derive(Debug, Default)]
pub(crate) struct Lateness {
    pub penalty_us: u64,
    /// The longest recent silence during a block that ended. On a lossy path each retransmission
    /// holds the heartbeats back for a round trip, which must not count as a failure every time.
    pub gap_us: u64,
    /// How long the current silence has lasted.
    silence_us: u64,
}

impl Lateness {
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
        if let Some(slot) = parent.filter(|slot| *slot != server) {
            self.peers[slot].lateness.add_penalty(REPAIR_LATENESS_US);
        }
    }

    /// Raises the lateness of each peer that is slow in this transfer.
    pub(super) fn measure_lateness(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &mut self.transfers[transfer_index];
        let elapsed_us = now - std::mem::replace(&mut transfer.checked_at, now);
        // A longer gap is a pause of this process.
        let elapsed_us = elapsed_us.min(super::ACTIVE_TICK_US);
        if transfer.is_complete() && transfer.origin.is_none() {
            return;
        }
        for slot in 0..self.peers.get_slot_count() {
            let Some(table) = self.find_stripe_table(transfer_index) else { return };
            if self.peers.get(slot).is_none() {
                continue;
            }
            if !self.peers[slot].is_live(now) {
                let peer = &mut self.peers[slot];
                peer.lateness.silence_us = now - peer.expected_by;
                continue;
            }
            let gain = self.compute_lateness_gain(now, table, transfer_index, slot);
            let subscribed = table.neighbors[slot].subscribed;
            let exchange = &mut self.transfers[transfer_index].exchanges[slot];
            exchange.credited_stripes |= subscribed;
            exchange.arrival_rate.advance_time(elapsed_us);
            let lateness_us = if exchange.is_corrupt { LATENESS_US_MAX } else { gain * elapsed_us };
            let peer = &mut self.peers[slot];
            let gap_us = std::mem::take(&mut peer.lateness.silence_us)
                .min(peer.delay.get_rtt_us() * GAP_RTT_PERCENT_MAX / 100);
            peer.lateness.gap_us = peer.lateness.gap_us.max(gap_us);
            peer.lateness.add_penalty(lateness_us);
        }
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
        let transfer = &self.transfers[transfer_index];
        let stripes = table.stripes.iter().take(transfer.chunk_count as usize);
        let delays =
            stripes.filter(|stripe| stripe.parent == Some(slot)).map(|stripe| stripe.delay_ms);
        let peer = &self.peers[slot];
        // Without any chunk here, the producer may be the cause. A producer offers nothing at first.
        transfer.held_count > 0
            && transfer.exchanges[slot].summary_count == 0
            && transfer.exchanges[slot].useful_bytes == 0
            && delays.min().is_some_and(|delay_ms| {
                let delay_us =
                    (u64::from(delay_ms) * MILLISECOND_US).saturating_sub(peer.lateness.penalty_us);
                now > transfer.opened_at + delay_us.min(BEHIND_US) + FIRST_OFFER_US
            })
    }

    fn compute_lateness_gain(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> u64 {
        let (peer, transfer) = (&self.peers[slot], &self.transfers[transfer_index]);
        let Exchange { offers, arrival_rate, useful_bytes, .. } = &transfer.exchanges[slot];
        let base_gain = if !peer.is_reliable(now) && *useful_bytes == 0 { DEMOTED_GAIN } else { 0 };
        if table.is_root {
            let is_reliable = |other| self.peers.get(other).is_some_and(|p| p.is_reliable(now));
            return if table.is_dead_end(now, slot, is_reliable) { ENTRY_GAIN } else { base_gain };
        }
        if self.is_offer_overdue(now, table, transfer_index, slot) {
            return STALLED_GAIN;
        }
        let subscribed = expand_mask(table.neighbors[slot].subscribed);
        let due_times = offers.iter().flat_map(|offer| {
            let owed = offer.bits & subscribed & !transfer.held.get_word(offer.word_index);
            iterate_word(offer.word_index, owed).map(|index| {
                let subscribed_at = table.stripes[get_stripe(index)].subscribed_at;
                offer.offered_at.max(subscribed_at + peer.delay.get_rtt_us())
            })
        });
        let (owed_count, due_at) = (due_times.take(OWED_CHUNKS_MAX))
            .filter(|due_at| *due_at < now)
            .fold((0, now), |(count, earliest), due_at| (count + 1, due_at.min(earliest)));
        let due_at = due_at + peer.lateness.gap_us;
        if now > due_at + RATE_WINDOW_US
            && arrival_rate.estimate_duration_us(owed_count) > DRAIN_US_MAX
        {
            STALLED_GAIN
        } else if now > due_at + BEHIND_US {
            BEHIND_GAIN
        } else {
            base_gain
        }
    }
}
