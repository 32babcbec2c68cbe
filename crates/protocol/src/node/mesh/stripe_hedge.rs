//! Requests that duplicate a parent's pushes on purpose: the last chunks of a late download.

use super::routes::is_usable;
use crate::limits::MILLISECOND_US;
use crate::node::download::hedge::list_hedged_chunks;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::route_table::{RouteTable, get_stripe};
use crate::*;

/// With more missing chunks, the duplicates gain nothing further.
const MISSING_CHUNKS_MAX: u32 = 48;
/// Each round asks one more peer for each chunk.
const ROUND_US: u64 = 160 * MILLISECOND_US;
/// A parent with a shorter backlog has already sent the chunks that it offers.
const IDLE_BACKLOG_US: u64 = 20 * MILLISECOND_US;

impl<S: ChunkScheme> Node<S> {
    /// Once the download is late, requests each of its last chunks from one more peer. The request
    /// may precede the offer, which saves a round trip.
    pub(crate) fn hedge_stripes(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let Some(table) = self.find_subscriber_table(transfer_index) else { return };
        let transfer = &self.transfers[transfer_index];
        if !(1..=MISSING_CHUNKS_MAX).contains(&(transfer.chunk_count - transfer.held_count))
            || now < self.get_late_at(transfer_index).max(transfer.next_hedge_at)
            || self.is_link_slow(now)
            || self.downlink.is_congested(now)
            || self.is_preempted(transfer_index)
        {
            return;
        }
        let mut requests = vec![Vec::new(); self.peers.get_slot_count()];
        let missing = list_hedged_chunks(now, transfer).into_iter();
        for index in missing.filter(|it| !self.is_in_flight(now, table, transfer_index, *it)) {
            let replies = self.peers.iter().filter_map(|(slot, _)| {
                let reply_us = self.estimate_reply_us(now, table, transfer_index, slot, index)?;
                Some((reply_us + 2 * self.pacer.get_send_time_us(requests[slot].len()), slot))
            });
            if let Some((_, slot)) = replies.min() {
                requests[slot].push(index);
            }
        }
        for (slot, indexes) in requests.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            self.transfers[transfer_index].next_hedge_at = now + ROUND_US;
            self.send_hedge(transfer_index, slot, indexes);
        }
    }

    /// Returns true if the chunk's parent has probably sent it.
    fn is_in_flight(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        index: u32,
    ) -> bool {
        table.stripes[get_stripe(index)].parent.is_some_and(|slot| {
            self.transfers[transfer_index].exchanges[slot].has_offered(index)
                && self.peers[slot].busy_until < now + IDLE_BACKLOG_US
                && !self.peers[slot].lateness.is_stalled()
        })
    }

    /// Returns `None` if the peer is the parent, has been asked, or is unlikely to answer.
    fn estimate_reply_us(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
        index: u32,
    ) -> Option<u64> {
        let (peer, exchange) = (&self.peers[slot], &self.transfers[transfer_index].exchanges[slot]);
        let stripe = get_stripe(index);
        if table.stripes[stripe].parent == Some(slot)
            || exchange.requested.contains(index)
            || exchange.summary_count == 0
            || !is_usable(now, peer)
            || peer.lateness.is_stalled()
        {
            return None;
        }
        // A chunk that the peer lacks is assumed to be halfway along its route.
        let upstream_ms = match exchange.has_offered(index) {
            true => 0,
            false => table.get_offered_delay_ms(slot, stripe)? / 2,
        };
        let server_us = peer.delay.get_rtt_us() + peer.busy_until.saturating_sub(now);
        Some(u64::from(upstream_ms) * MILLISECOND_US + server_us)
    }
}
