//! Using the uplinks of adjacent cells while those of the own cell are overloaded.
//!
//! Failed members and private peers can leave a cell with more uploads than its uplinks carry in time,
//! while other cells are idle. So if pushes wait much longer than a request to another cell takes, a
//! member requests its own copies there. Its offers cancel the queued pushes, and the wait falls.

use super::pull::is_credible;
use super::sentry::COPY_PERCENT;
use super::{Node, TransferIndex};
use crate::chunk_set::iterate_word;
use crate::limits::MILLISECOND_US;
use crate::peer::Slot;
use crate::{ChunkScheme, Timestamp};

/// A reply must be expected this much and one round trip before the push, or both would arrive.
const MARGIN_US: u64 = 100 * MILLISECOND_US;
/// Open requests at one peer. They never expire, because the pushes still come.
const OPEN_REQUESTS_MAX: u32 = 16;

impl<S: ChunkScheme> Node<S> {
    /// Requests chunks that wait in the queues of members from faster peers in other cells.
    pub(super) fn offload_cell(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        if !self.waits_for_pushes(transfer_index)
            || transfer.is_complete()
            || !transfer.is_offering()
            || self.is_link_slow(now)
            || self.is_preempted(transfer_index)
            || self.downlink.is_congested(now)
        {
            return;
        }
        let peers = self.rank_faster_peers(now, transfer_index);
        let Some(&(gain_us, _)) = peers.first() else { return };
        let mut indexes = self.list_queued_chunks(now, transfer_index, gain_us);
        for (_, slot) in peers {
            let transfer = &mut self.transfers[transfer_index];
            let (id, word_count) = (transfer.id, transfer.get_word_count());
            let exchange = &mut transfer.exchanges[slot];
            let open_count: u32 = (0..word_count)
                .map(|word| exchange.requested.get_word(word) & !transfer.held.get_word(word))
                .map(u64::count_ones)
                .sum();
            let offered = indexes.extract_if(.., |index| exchange.has_offered(*index));
            let batch: Vec<u32> =
                offered.take(OPEN_REQUESTS_MAX.saturating_sub(open_count) as usize).collect();
            for &index in &batch {
                exchange.requested.insert(index);
            }
            self.send_request(slot, id, &batch);
        }
    }

    /// Returns the peers in other cells that would answer before the members push, the fastest first,
    /// each with the time that it gains.
    fn rank_faster_peers(&self, now: Timestamp, transfer_index: TransferIndex) -> Vec<(u64, Slot)> {
        let push_delay_us = self.get_cell_lag_us(now, transfer_index);
        let exchanges = &self.transfers[transfer_index].exchanges;
        let mut peers: Vec<(u64, Slot)> = (self.peers.iter())
            .filter(|(_, peer)| peer.cell.is_some() && !peer.is_cell_member())
            // The backlog of a sentry does not show that its private peers need its uplink.
            .filter(|(_, peer)| peer.private_percent < COPY_PERCENT)
            .filter(|(slot, peer)| is_credible(now, peer, &exchanges[*slot]))
            .filter_map(|(slot, peer)| {
                let delay_us = 2 * peer.delay.get_rtt_us() + peer.get_lag_us() + MARGIN_US;
                Some((push_delay_us.checked_sub(delay_us + self.cell_load.slack_us)?, slot))
            })
            .collect();
        peers.sort_unstable_by_key(|peer| std::cmp::Reverse(*peer));
        peers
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
