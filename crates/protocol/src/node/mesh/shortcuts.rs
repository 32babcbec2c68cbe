//! Which chunks a subscriber requests although their stripe has a parent.
//!
//! Balanced trees take detours on purpose, so some peer always has a chunk earlier than the parent.
//! Requesting every such chunk would undo the balance. A node takes this shortcut only for a chunk
//! that would otherwise make its subtree late, and only from a peer whose uplink has room. The
//! parent's push is not cancelled, so a false offer cannot hold a chunk back.

use crate::chunk_set::{ChunkSet, iterate_word};
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::route_table::{RouteTable, STRIPE_COUNT, expand_mask, get_stripe};
use crate::*;

/// A subtree is late this long after the announcement, plus the time that one copy takes.
const SLACK_US: u64 = 350 * MILLISECOND_US;
/// Once it is later by this time, duplicates are accepted and the parent's estimate is distrusted.
const URGENT_US: u64 = 100 * MILLISECOND_US;
/// The least gain of a shortcut.
const GAIN_US: u64 = 15 * MILLISECOND_US;
/// The parent skips a chunk only if it hears of the shortcut in time, so the gain must also cover
/// this share of the round trip to it.
const PARENT_RTT_PERCENT: u64 = 70;
/// A server's backlog counts this many times, because its other peers see the same spare capacity.
const BACKLOG_WEIGHT: u64 = 2;
/// A parent needs at most its weighted backlog plus this time for the chunks that it holds.
const QUEUE_MARGIN_US: u64 = 20 * MILLISECOND_US;
/// A downlink with a longer queue is the bottleneck, and a duplicate only delays other chunks.
const DOWNLINK_QUEUE_US_MAX: u64 = 10 * MILLISECOND_US;
/// Beyond this share of the link, only peers within this round trip are asked.
const DOWNLINK_PERCENT_MAX: u64 = 55;
const NEAR_RTT_US_MAX: u64 = 60 * MILLISECOND_US;
/// An older offer is requested whatever the parent claims, also from the parent itself.
const OVERDUE_US: u64 = 600 * MILLISECOND_US;
/// Caps what a server's penalty adds to `OVERDUE_US`.
const PENALTY_WAIT_US_MAX: u64 = 300 * MILLISECOND_US;
/// Offers arrive far more often, and each search visits every missing chunk.
const SEARCH_INTERVAL_US: u64 = 8 * MILLISECOND_US;

/// For each chunk, how much longer its parent is expected to need.
pub(crate) struct ParentWaits(Vec<u64>);

impl<S: ChunkScheme> Node<S> {
    /// Returns false if the transfer has parents, and its offers were searched a moment ago.
    pub(crate) fn begin_offer_search(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> bool {
        let table = self.find_subscriber_table(transfer_index);
        if table.is_none_or(|table| table.stripes.iter().all(|stripe| stripe.parent.is_none())) {
            return true;
        }
        let next_search_at = &mut self.transfers[transfer_index].next_search_at;
        let is_due = now >= *next_search_at;
        if is_due {
            *next_search_at = now + SEARCH_INTERVAL_US;
        }
        is_due
    }

    pub(crate) fn find_subscriber_table(
        &self,
        transfer_index: TransferIndex,
    ) -> Option<&RouteTable> {
        self.find_stripe_table(transfer_index).filter(|table| !table.is_root)
    }

    /// Returns the time after which a download along trees is late.
    pub(crate) fn get_late_at(&self, transfer_index: TransferIndex) -> Timestamp {
        let transfer = &self.transfers[transfer_index];
        transfer.opened_at + self.pacer.get_send_time_us(transfer.chunk_count as usize) + SLACK_US
    }

    /// Estimates each wait from the parent's progress in the stripe and from its recent rate.
    /// Returns `None` if the transfer does not move along trees.
    pub(crate) fn estimate_parent_waits(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<ParentWaits> {
        let table = self.find_subscriber_table(transfer_index)?;
        let transfer = &self.transfers[transfer_index];
        let stripe_interval_us = self.pacer.get_send_time_us(STRIPE_COUNT);
        let mut waits_us = vec![0; transfer.chunk_count as usize];
        for (slot, peer) in self.peers.iter() {
            let exchange = &transfer.exchanges[slot];
            let subscribed = expand_mask(table.neighbors[slot].subscribed);
            let backlog_us = peer.busy_until.saturating_sub(now);
            let summary = exchange.summary.as_deref();
            let list_unsettled = |word: usize| {
                let offered = summary.map_or(0, |summary| summary.get_word(word));
                iterate_word(word, subscribed & !(transfer.held.get_word(word) & offered))
            };
            let unsettled = (0..transfer.get_word_count()).flat_map(list_unsettled);
            let (mut owed_count, mut upstream_waits_us) = (0, [0; STRIPE_COUNT]);
            for index in unsettled.take_while(|index| *index < transfer.chunk_count) {
                let stripe = get_stripe(index);
                let upstream_us = if exchange.has_offered(index) {
                    owed_count += 1;
                    0
                } else {
                    upstream_waits_us[stripe] += stripe_interval_us;
                    upstream_waits_us[stripe]
                };
                let starts_at = table.stripes[stripe].subscribed_at + peer.delay.get_rtt_us();
                let queue_us = if now < starts_at {
                    starts_at - now + backlog_us
                } else {
                    let drain_us = exchange.arrival_rate.estimate_duration_us(owed_count);
                    drain_us.min(BACKLOG_WEIGHT * backlog_us + QUEUE_MARGIN_US)
                };
                waits_us[index as usize] = queue_us.max(upstream_us);
            }
        }
        Some(ParentWaits(waits_us))
    }

    /// Returns false if a duplicate from the peer would only delay other chunks. A distant peer's
    /// replies arrive long after the decision, so they need more room.
    fn has_downlink_room(&self, now: Timestamp, transfer_index: TransferIndex, slot: Slot) -> bool {
        let exchanges = self.transfers[transfer_index].exchanges.iter();
        let chunks_per_s: u64 = exchanges.map(|it| it.arrival_rate.get_chunks_per_s()).sum();
        let load_percent = chunks_per_s * self.pacer.get_send_time_us(1) * 100 / SECOND_US;
        self.get_downlink_queue_us(now) <= DOWNLINK_QUEUE_US_MAX
            && (load_percent <= DOWNLINK_PERCENT_MAX
                || self.peers[slot].delay.get_rtt_us() <= NEAR_RTT_US_MAX)
    }

    /// Returns the chunks that the peer in `slot` offers and that are left to their parents.
    pub(crate) fn find_expected_chunks(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        waits: &ParentWaits,
    ) -> ChunkSet {
        let mut expected = ChunkSet::default();
        let Some(table) = self.find_subscriber_table(transfer_index) else { return expected };
        let (peer, transfer) = (&self.peers[slot], &self.transfers[transfer_index]);
        let exchange = &transfer.exchanges[slot];
        let chunk_us = self.pacer.get_send_time_us(1);
        let late_at = self.get_late_at(transfer_index);
        let overdue_us =
            OVERDUE_US + peer.get_lag_us() + peer.lateness.penalty_us.min(PENALTY_WAIT_US_MAX);
        let mut reply_us = peer.delay.get_rtt_us()
            + peer.delay.inbound_queue_us
            + BACKLOG_WEIGHT * peer.busy_until.saturating_sub(now)
            + exchange.open_requests.len() as u64 * chunk_us
            + peer.lateness.penalty_us;
        let has_room = self.has_downlink_room(now, transfer_index, slot);
        for offer in &exchange.offers {
            let (word, age_us) = (offer.word_index, now - offer.offered_at);
            let settled = transfer.held.get_word(word) | exchange.requested.get_word(word);
            for index in iterate_word(word, offer.bits & !settled) {
                let stripe = &table.stripes[get_stripe(index)];
                let Some(parent) = stripe.parent else { continue };
                let reaches_leaves_at = now + u64::from(stripe.height_ms) * MILLISECOND_US;
                // A chunk that has been late for long will probably take long yet.
                let wait_us = waits.0[index as usize].max(age_us / 2);
                let is_gain = if reaches_leaves_at > late_at + URGENT_US {
                    wait_us.max(2 * age_us) > reply_us + GAIN_US
                } else {
                    let margin_us =
                        self.peers[parent].delay.get_rtt_us() * PARENT_RTT_PERCENT / 100;
                    reaches_leaves_at + wait_us > late_at
                        && wait_us > reply_us + GAIN_US + margin_us
                };
                if !has_room || (age_us <= overdue_us && (parent == slot || !is_gain)) {
                    expected.insert(index);
                } else if !transfer.pending.iter().any(|pending| pending.contains(index)) {
                    reply_us += chunk_us;
                }
            }
        }
        expected
    }
}
