//! Using the uplinks of adjacent cells while those of the own cell are overloaded.
//!
//! Failed members and private peers can leave a cell with more uploads than its uplinks carry in time,
//! while other cells are idle. So if pushes wait much longer than a request to another cell takes, a
//! member requests its own copies there. Its offers cancel the queued pushes, and the wait falls.
//! It does the same for a chunk that another cell has long offered, whatever the members report.

use crate::chunk_set::iterate_word;
use crate::limits::MILLISECOND_US;
use crate::node::sentries::sentry::COPY_PERCENT;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::{ChunkScheme, Timestamp};

/// A reply must be expected this much before the push, or both would arrive.
const MARGIN_US: u64 = 100 * MILLISECOND_US;
/// An offer from another cell is overdue after this time, which no healthy tree needs. In a slow cell
/// it grows by a multiple of the slack.
const OVERDUE_US: u64 = 300 * MILLISECOND_US;
const OVERDUE_SLACK_FACTOR: u64 = 4;
/// Open requests at one peer. They never expire, because the pushes still come.
const OPEN_REQUESTS_MAX: u32 = 16;

impl<S: ChunkScheme> Node<S> {
    /// Requests from other cells the chunks that are overdue, or wait in the queues of members.
    pub(crate) fn offload_cell(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        if !self.waits_for_pushes(transfer_index)
            || transfer.is_complete()
            || !transfer.is_offering()
            || self.is_link_slow(now)
            || self.is_preempted(transfer_index)
            || !self.can_afford_duplicates(now)
        {
            return;
        }
        let push_delay_us = self.get_cell_lag_us(now, transfer_index);
        let slack_us = self.cell_load.slack_us;
        let mut queued = None;
        for (delay_us, slot) in self.rank_outside_peers(now) {
            let age_us_min = delay_us + OVERDUE_US + OVERDUE_SLACK_FACTOR * slack_us;
            let overdue = self.list_overdue_offers(now, transfer_index, slot, age_us_min);
            self.request_own_copies(now, transfer_index, slot, &overdue);
            if let Some(gain_us) = push_delay_us.checked_sub(delay_us + MARGIN_US + slack_us) {
                let queued = queued
                    .get_or_insert_with(|| self.list_queued_chunks(now, transfer_index, gain_us));
                self.request_own_copies(now, transfer_index, slot, queued);
            }
        }
    }

    /// Returns the reliable peers in other cells, the fastest first. Each has the time of a reply, plus
    /// one more round trip for the age of its reports.
    fn rank_outside_peers(&self, now: Timestamp) -> Vec<(u64, Slot)> {
        let mut peers: Vec<(u64, Slot)> = (self.peers.iter())
            .filter(|(_, peer)| peer.cell.is_some() && !peer.is_cell_member())
            // The backlog of a sentry does not show that its private peers need its uplink.
            .filter(|(_, peer)| peer.is_reliable(now) && peer.private_percent < COPY_PERCENT)
            .map(|(slot, peer)| (2 * peer.delay.get_rtt_us() + peer.get_lag_us(), slot))
            .collect();
        peers.sort_unstable();
        peers
    }

    /// Requests the first of `indexes` that the peer in `slot` offers and no reliable peer outside the
    /// cell has been asked for. The replies carry no duty.
    fn request_own_copies(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        indexes: &[u32],
    ) {
        if indexes.is_empty() {
            return;
        }
        let transfer = &mut self.transfers[transfer_index];
        let exchange = &transfer.exchanges[slot];
        let open_count: u32 = (0..transfer.get_word_count())
            .map(|word| exchange.requested.get_word(word) & !transfer.held.get_word(word))
            .map(u64::count_ones)
            .sum();
        let servers =
            self.peers.iter().filter(|(_, it)| !it.is_cell_member() && it.is_reliable(now));
        let requests: Vec<_> =
            servers.map(|(slot, _)| &transfer.exchanges[slot].requested).collect();
        let mut batch: Vec<u32> = (indexes.iter().copied())
            .filter(|index| exchange.has_offered(*index))
            .filter(|index| !requests.iter().any(|requested| requested.contains(*index)))
            .take(OPEN_REQUESTS_MAX.saturating_sub(open_count) as usize)
            .collect();
        batch.retain(|index| transfer.exchanges[slot].requested.insert(*index));
        let id = transfer.id;
        self.send_request(slot, id, &batch);
    }

    /// Lists the missing chunks that the peer in `slot` offered `age_us_min` ago or earlier, the newest
    /// first. Ordinary repair begins at the other end.
    fn list_overdue_offers(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        age_us_min: u64,
    ) -> Vec<u32> {
        let transfer = &self.transfers[transfer_index];
        let mut indexes: Vec<u32> = (transfer.exchanges[slot].offers.iter())
            .take_while(|offer| now > offer.offered_at + age_us_min)
            .flat_map(|offer| {
                iterate_word(
                    offer.word_index,
                    offer.bits & !transfer.held.get_word(offer.word_index),
                )
            })
            .collect();
        indexes.reverse();
        indexes
    }

    /// Lists the missing, unrequested chunks that members have offered within `age_us_max`, the newest
    /// first. An older one is about to be pushed, and one that no member offers must come with a duty.
    fn list_queued_chunks(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        age_us_max: u64,
    ) -> Vec<u32> {
        let transfer = &self.transfers[transfer_index];
        let mut words = self.scan_offers(now, transfer_index, None, true).offered_in_cell;
        for (slot, _) in self.peers.iter_live_members(now) {
            let offers = transfer.exchanges[slot].offers.iter();
            for offer in offers.take_while(|offer| now > offer.offered_at + age_us_max) {
                words[offer.word_index] &= !offer.bits;
            }
        }
        let mut indexes = Vec::new();
        for (word, offered) in words.into_iter().enumerate() {
            let requests = transfer.exchanges.iter().map(|it| it.requested.get_word(word));
            let excluded = requests.fold(transfer.held.get_word(word), |all, bits| all | bits);
            indexes.extend(iterate_word(word, offered & !excluded));
        }
        indexes.reverse();
        indexes
    }
}
