//! Downloading without the cell, when its working members are too few for its uploads.
//!
//! Failed members and private peers can leave a cell with more uploads than its uplinks carry in time,
//! while other cells are idle. A member that falls far behind those then detaches for one witness: it
//! dials more peers, requests every chunk as soon as one offers it, and pushes nothing to its cell.
//! Its uplink goes to its private peers, which have no other source, and the other members detach too.
//!
//! A cell that is behind only because its parent has failed stays attached: `feeder` needs one copy.

use crate::limits::MILLISECOND_US;
use crate::node::sentries::sentry::COPY_PERCENT;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::{ChunkScheme, Timestamp};

/// This node is behind if this many peers in other cells have this many more chunks: 110 ms at 1 Gbit/s.
const LEADER_COUNT_MIN: usize = 2;
const LEAD_CHUNKS_MIN: u64 = 200;
/// A cell is overloaded if each reliable member must upload this much, or if members offer this many
/// chunks that have not reached this node, whose downlink carries at most this share of its capacity.
const UPLOAD_PERCENT_MAX: u32 = 2 * COPY_PERCENT;
const QUEUED_CHUNKS_MAX: u32 = 200;
const IDLE_PERCENT_MAX: u64 = 35;
/// With a higher load on the downlink, the pushes that go on would duplicate most replies.
const BUSY_PERCENT_MAX: u64 = 45;
/// Most links of an overloaded cell lead to cells of the same region, which may be overloaded too.
const EXTRA_PEER_COUNT: usize = 18;
/// Over a longer path, a repeated request is not answered before the first.
const NEAR_RTT_US_MAX: u64 = 40 * MILLISECOND_US;

impl<S: ChunkScheme> Node<S> {
    /// Detaches a live download if this node is far behind other cells, and its own is overloaded.
    pub(crate) fn check_detachment(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        if !self.waits_for_pushes(transfer_index)
            || transfer.is_complete()
            || !transfer.is_offering()
            || self.is_link_slow(now)
            || !self.can_afford_duplicates(now)
            || self.downlink.get_load_percent(self.pacer.get_link_bytes_per_s()) > BUSY_PERCENT_MAX
            || !self.is_behind_other_cells(now, transfer_index)
            || !(self.lacks_uplinks(now) || self.has_slow_pushes(now, transfer_index))
        {
            return;
        }
        let transfer = &mut self.transfers[transfer_index];
        transfer.is_detached = true;
        transfer.importing = Default::default();
        transfer.member_pushes.clear();
        transfer.spare_pushes.clear();
        for exchange in &mut transfer.exchanges {
            exchange.deferred.retain(|push| push.duty.is_some());
        }
        self.ensure_extra_peers(now, EXTRA_PEER_COUNT);
    }

    /// Returns true if reliable peers in other cells are `LEAD_CHUNKS_MIN` ahead of this node.
    pub(crate) fn is_behind_other_cells(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> bool {
        let transfer = &self.transfers[transfer_index];
        let chunk_us = self.pacer.get_send_time_us(1).max(1);
        let leaders = self.peers.iter().filter(|(slot, peer)| {
            let exchange = &transfer.exchanges[*slot];
            let Some(offer) = exchange.offers.back() else { return false };
            let offered_count = u64::from(exchange.summary_count);
            // A peer that has finished keeps gaining on this node.
            let is_complete = exchange.summary_count == transfer.chunk_count;
            let finished_us = if is_complete { now - offer.offered_at } else { 0 };
            offered_count + finished_us / chunk_us >= u64::from(transfer.held_count) + LEAD_CHUNKS_MIN
                // One that withholds offers everything at once.
                && 2 * (offer.offered_at - transfer.opened_at) >= offered_count * chunk_us
                && peer.cell.is_some()
                && !peer.is_cell_member()
                && peer.is_reliable(now)
        });
        leaders.count() >= LEADER_COUNT_MIN
    }

    /// Returns true if the reliable members are too few to serve all members and their private peers.
    fn lacks_uplinks(&self, now: Timestamp) -> bool {
        let (mut total_percent, mut uplink_count) = (COPY_PERCENT + self.shares.private_percent, 1);
        for (_, peer) in self.peers.iter_live_members(now) {
            total_percent += COPY_PERCENT;
            if peer.is_reliable(now) {
                total_percent += peer.private_percent.min(UPLOAD_PERCENT_MAX);
                uplink_count += 1;
            }
        }
        total_percent >= UPLOAD_PERCENT_MAX * uplink_count
    }

    /// Returns true if members hold many chunks that this node's idle downlink waits for. If most of
    /// them are slow, each keeps pace with the others, and none counts as inactive.
    fn has_slow_pushes(&self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let transfer = &self.transfers[transfer_index];
        // The root cell exports first, so its own pushes may well wait.
        let own_cell = self.topology.membership.as_ref().map(|own| own.cell);
        if transfer.tree.map(|tree| tree.root_cell) == own_cell
            || self.downlink.get_load_percent(self.pacer.get_link_bytes_per_s()) > IDLE_PERCENT_MAX
        {
            return false;
        }
        let mut queued = vec![0; transfer.get_word_count()];
        for (slot, _) in self.peers.iter_live_members(now) {
            // Members wait for each other, so one that claims a long lead probably lies.
            let exchange = &transfer.exchanges[slot];
            if exchange.summary_count < transfer.held_count + QUEUED_CHUNKS_MAX / 2 {
                for offer in &exchange.offers {
                    queued[offer.word_index] |=
                        offer.bits & !transfer.held.get_word(offer.word_index);
                }
            }
        }
        queued.into_iter().map(u64::count_ones).sum::<u32>() >= QUEUED_CHUNKS_MAX
    }

    /// Returns true if the peer in `slot` may be asked for the last chunks of a detached download
    /// although others have been. It has them all, so it is asked for the unrequested ones first.
    pub(crate) fn is_final_server(&self, transfer_index: TransferIndex, slot: Slot) -> bool {
        let transfer = &self.transfers[transfer_index];
        let exchange = &transfer.exchanges[slot];
        exchange.summary_count == transfer.chunk_count
            && exchange.useful_bytes > 0
            && self.peers[slot].delay.get_rtt_us() < NEAR_RTT_US_MAX
    }
}
