//! Detects packet loss on the paths of a node with stripe trees.
//!
//! A retransmission holds a whole connection back for a round trip, heartbeats included. That must
//! not count as a failure, because each new parent sends again what is still in flight. The first
//! hold on a long path shows only after the peer has been given up, so holds on half of the long paths make
//! the node expect them on all.

use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::Node;
use crate::node::peers::padding::has_left_slow_start;
use crate::peer::{Peer, Slot};
use crate::{ChunkScheme, Timestamp};

/// A hold lasts at least this share of a round trip, and at least this time. A wait for the
/// congestion window in slow start lasts about two thirds of one.
const HOLD_RTT_PERCENT: u64 = 80;
const HOLD_US_MIN: u64 = 10 * MILLISECOND_US;
/// A full window or downlink causes a hold now and then. Loss is assumed after this many, from at
/// least two peers. A peer's holds are forgotten this long after its last one.
const HOLD_COUNT_MIN: u32 = 4;
const HOLD_MEMORY_US: u64 = 2500 * MILLISECOND_US;
/// How long loss is assumed after that.
const LOSSY_US: u64 = 8 * SECOND_US;
/// A lossy path may be silent for this share of its round trip, plus the margin.
const GAP_RTT_PERCENT: u64 = 130;
const GAP_MARGIN_US: u64 = 130 * MILLISECOND_US;

/// What a node has seen of packet loss on the path from one peer.
#[derive(Debug, Default)]
pub(crate) struct Loss {
    hold_count: u32,
    held_at: Timestamp,
    /// When the last frame arrived, while a step of padding is incomplete.
    padding_at: Option<Timestamp>,
    gap_us: u64,
    lossy_until: Timestamp,
}

impl Loss {
    /// Returns how much longer than promised the peer may be silent: 0 unless the path is lossy.
    pub fn get_gap_us(&self, now: Timestamp) -> u64 {
        if now < self.lossy_until { self.gap_us } else { 0 }
    }

    /// Returns the part of a heartbeat's delay that retransmissions do not explain.
    pub fn discount_holds(&self, now: Timestamp, delay_us: u64) -> u64 {
        delay_us.saturating_sub(self.get_gap_us(now).saturating_sub(GAP_MARGIN_US))
    }

    fn count_holds(&self, now: Timestamp) -> u32 {
        if now < self.held_at + HOLD_MEMORY_US { self.hold_count } else { 0 }
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Compares the queueing delay of the peer's latest heartbeat with that of the one before.
    /// Outside a transfer, a heartbeat also waits behind padding, and in slow start behind chunks.
    pub(crate) fn detect_heartbeat_hold(
        &mut self,
        now: Timestamp,
        slot: Slot,
        previous_queue_us: u64,
    ) {
        if !self.transfers.is_empty() && has_left_slow_start(now, &self.peers[slot]) {
            let queue_us = self.peers[slot].delay.inbound_queue_us;
            self.record_delay(now, slot, queue_us.saturating_sub(previous_queue_us));
        }
    }

    /// Within a step of padding, only loss causes a gap of a round trip. This shows loss before the
    /// first block. During a transfer, padding also waits for chunks.
    pub(crate) fn detect_padding_hold(&mut self, now: Timestamp, slot: Slot) {
        let peer = &mut self.peers[slot];
        let padding_at =
            (peer.padding_credit_bytes > 0 && self.transfers.is_empty()).then_some(now);
        if let Some(previous_at) = std::mem::replace(&mut peer.loss.padding_at, padding_at)
            && self.transfers.is_empty()
        {
            self.record_delay(now, slot, now - previous_at);
        }
    }

    fn record_delay(&mut self, now: Timestamp, slot: Slot, delay_us: u64) {
        let Peer { loss, delay, .. } = &mut self.peers[slot];
        let hold_us = HOLD_US_MIN.max(delay.get_rtt_us() * HOLD_RTT_PERCENT / 100);
        if delay_us < hold_us || self.router.tables.is_empty() {
            return;
        }
        loss.hold_count = (loss.count_holds(now) + 1).min(HOLD_COUNT_MIN - 1);
        loss.held_at = now;
        let hold_count: u32 = self.peers.iter().map(|(_, peer)| peer.loss.count_holds(now)).sum();
        if hold_count < HOLD_COUNT_MIN {
            return;
        }
        // A peer can fake holds, so a minority must not slow the detection of failures on other paths.
        let long = self.peers.iter().filter(|(_, peer)| peer.delay.get_rtt_us() >= HOLD_US_MIN);
        let held_count = long.clone().filter(|(_, peer)| peer.loss.count_holds(now) > 0).count();
        let is_common = held_count * 2 >= long.count();
        for Peer { loss, delay, .. } in self.peers.iter_mut() {
            if is_common || loss.count_holds(now) > 0 {
                loss.gap_us = delay.get_rtt_us() * GAP_RTT_PERCENT / 100 + GAP_MARGIN_US;
                loss.lossy_until = now + LOSSY_US;
            }
        }
    }
}
