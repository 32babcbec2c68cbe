//! Bringing a cell the few chunks that the tree has lost on their way.
//!
//! Repair by offer and request costs a wait and three one-way delays in each cell on the detour. But chunks
//! arrive nearly in order, so a cell sees a gap before anyone offers the chunk. For each adjacent cell one member
//! then parks a request there, and the chunk follows the fastest path that works. A duplicate costs the cell one
//! or two sends, where the chunk itself costs 32.

use std::collections::{BTreeMap, VecDeque};

use super::feeder::MEMBER_COUNT_MIN;
use crate::chunk_set::ChunkSet;
use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::{ChunkScheme, PeerRole, Timestamp};

/// A missing chunk is a gap this long after a later one has arrived, plus twice the cell's slack.
const REORDERING_US: u64 = 80 * MILLISECOND_US;
/// With more gaps, their duplicates would delay the cell more than the ordinary repair does.
const GAP_COUNT_MAX: usize = 128;
const SEARCH_INTERVAL_US: u64 = 20 * MILLISECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Gaps {
    /// The highest index that has arrived, and its value at recent searches.
    pub highest_index: u32,
    history: VecDeque<(Timestamp, u32)>,
    /// Their replies say nothing about which cell would be a good feeder.
    pub requested: ChunkSet,
}

impl Gaps {
    /// Returns the index below which all chunks should have arrived, if a search is due.
    fn advance_history(&mut self, now: Timestamp, delay_us: u64, chunk_count: u32) -> Option<u32> {
        if self.history.back().is_some_and(|(at, _)| now < at + SEARCH_INTERVAL_US) {
            return None;
        }
        self.history.push_back((now, self.highest_index));
        let old_count = self.history.iter().take_while(|(at, _)| now >= at + delay_us).count();
        self.history.drain(..old_count.checked_sub(1)?);
        let (_, index) = self.history[0];
        // No later chunk reveals the loss of the last ones.
        let has_ended =
            index == self.highest_index && (chunk_count - index) as usize <= GAP_COUNT_MAX;
        Some(if has_ended { chunk_count } else { index })
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Requests the gaps of this cell from each adjacent cell in which it is this node's turn.
    pub(crate) fn request_gaps(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        if !self.waits_for_pushes(transfer_index)
            || !(1..transfer.chunk_count).contains(&transfer.held_count)
            || !transfer.is_offering()
            || self.is_link_slow(now)
        {
            return;
        }
        let delay_us = REORDERING_US + 2 * self.cell_load.slack_us;
        let transfer = &mut self.transfers[transfer_index];
        let end = transfer.gaps.advance_history(now, delay_us, transfer.chunk_count).unwrap_or(0);
        let mut gaps: Vec<u32> = (0..end).filter(|index| !transfer.held.contains(*index)).collect();
        if gaps.is_empty() || !self.can_afford_duplicates(now) {
            return;
        }
        let scan = self.scan_offers(now, transfer_index, None, true);
        gaps.retain(|index| !scan.is_offered_in_cell(*index));
        if gaps.len() > GAP_COUNT_MAX || scan.reliable_members.len() < MEMBER_COUNT_MIN {
            return;
        }
        let transfer = &mut self.transfers[transfer_index];
        let mut links: BTreeMap<u16, Vec<Slot>> = BTreeMap::new();
        for (slot, peer) in self.peers.iter().filter(|(_, peer)| peer.role == PeerRole::Link) {
            if peer.is_reliable(now) && transfer.exchanges[slot].summary.is_some() {
                links.entry(peer.cell.unwrap_or_default()).or_default().push(slot);
            }
        }
        let mut requests: BTreeMap<Slot, Vec<u32>> = BTreeMap::new();
        for (cell, slots) in links {
            for &index in &gaps {
                let mut exchanges = slots.iter().map(|slot| &transfer.exchanges[*slot]);
                // Each adjacent cell has its own order of importers.
                let order = index ^ (u32::from(cell) + 1) << 16;
                if scan.rank_importer(&self.config.identity, order) > 0
                    || exchanges.clone().any(|it| it.requested.contains(index))
                {
                    continue;
                }
                let holder = exchanges.position(|it| it.has_offered(index));
                let slot = slots[holder.unwrap_or(index as usize % slots.len())];
                transfer.importing.insert(index);
                transfer.gaps.requested.insert(index);
                requests.entry(slot).or_default().push(index);
            }
        }
        for (slot, indexes) in requests {
            self.counters.chunks_imported += indexes.len() as u64;
            self.send_hedge(transfer_index, slot, &indexes);
        }
    }
}
