//! Bringing a witness into a cell whose parent in the tree has failed.
//!
//! An import by offer and request costs a wait and two more one-way delays than a push. So a member
//! whose imports keep coming first from one adjacent cell makes it the feeder, and requests its own
//! share of the remaining chunks there ahead of their offers. Members need not agree on a feeder,
//! and a wrong one costs nothing: a parked request ends when the requester offers the chunk.

use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::{ChunkScheme, Timestamp};

/// Imports that came first, less the duties that came from the tree. From the first value on, the
/// feeder is used.
const ACTIVE_SCORE_MIN: u8 = 2;
const SCORE_MAX: u8 = 4;
/// With fewer members, each one's share would be too much for four links.
pub(super) const MEMBER_COUNT_MIN: usize = 7;
/// The shares follow changes of the members at this interval.
const REQUEST_INTERVAL_US: u64 = 30 * MILLISECOND_US;
/// Requests run this far ahead of the feeder's offers: 300 ms at 1 Gbit/s.
const LEAD_CHUNKS: u32 = 512;

#[derive(Debug, Default)]
pub(crate) struct Feeder {
    cell: Option<u16>,
    score: u8,
    next_request_at: Timestamp,
}

impl Feeder {
    pub fn is_feeding(&self, peer: &Peer) -> bool {
        self.score >= ACTIVE_SCORE_MIN && peer.cell == self.cell
    }

    /// Records a duty that came from outside the cell.
    pub fn record_duty(&mut self) {
        self.score = self.score.saturating_sub(1);
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Returns true if two thirds of the cell are gone. Few duties reach the rest, which has few
    /// links into any one cell.
    pub(crate) fn has_few_members(&self) -> bool {
        let own = self.topology.membership.as_ref();
        own.is_some_and(|own| !own.plan.is_quorum(own.cell, self.topology.live_member_count + 1))
    }

    /// Returns true if the offers of `peer` are imported at once. A cell with few members needs all its links.
    pub(crate) fn is_feeder(&self, peer: &Peer) -> bool {
        self.feeder.is_feeding(peer) || (self.has_few_members() && !peer.is_cell_member())
    }

    /// Records that the first copy of a chunk in this cell was imported from the peer in `slot`.
    pub(crate) fn record_import(&mut self, transfer_index: TransferIndex, slot: Slot) {
        let transfer = &mut self.transfers[transfer_index];
        // The producer may have moved the root to another cell.
        transfer.tree = transfer.exchanges[slot].tree.or(transfer.tree);
        let (cell, feeder) = (self.peers[slot].cell, &mut self.feeder);
        if cell.is_none() || self.peers[slot].is_cell_member() {
            return;
        }
        if cell == feeder.cell || feeder.score <= ACTIVE_SCORE_MIN {
            (feeder.cell, feeder.score) = (cell, (feeder.score + 1).min(SCORE_MAX));
        } else {
            feeder.score -= 1;
        }
    }

    /// If no link into the parent cell works, returns the link that is furthest ahead.
    fn find_parent_replacement(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<Slot> {
        let (transfer, own) = (&self.transfers[transfer_index], self.topology.membership.as_ref()?);
        let parent = own.plan.get_tree(transfer.tree?)?[usize::from(own.cell)];
        let reliable = self.peers.iter().filter(|(_, peer)| peer.is_reliable(now));
        if reliable
            .clone()
            .any(|(_, peer)| peer.cell == Some(parent) || self.feeder.is_feeding(peer))
        {
            return None;
        }
        let links = reliable.filter(|(_, peer)| peer.role == crate::PeerRole::Link);
        let (count, _, slot) = links
            .map(|(slot, peer)| (transfer.exchanges[slot].summary_count, peer.cell, slot))
            .max()?;
        (count > transfer.held_count).then_some(slot)
    }

    /// Requests from the feeder the chunks of which this node is the first importer.
    pub(crate) fn request_ahead(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        if !self.waits_for_pushes(transfer_index) || transfer.is_complete() || !transfer.is_accepted
        {
            return;
        }
        if let Some(slot) = self.find_parent_replacement(now, transfer_index) {
            (self.feeder.cell, self.feeder.score) = (self.peers[slot].cell, ACTIVE_SCORE_MIN);
        }
        if self.feeder.score < ACTIVE_SCORE_MIN || now < self.feeder.next_request_at {
            return;
        }
        self.feeder.next_request_at = now + REQUEST_INTERVAL_US;
        let scan = self.scan_offers(now, transfer_index, None, true);
        let transfer = &mut self.transfers[transfer_index];
        let mut requests: Vec<(Slot, Vec<u32>)> = (self.peers.iter())
            .filter(|(slot, peer)| {
                let exchange = &transfer.exchanges[*slot];
                self.feeder.is_feeding(peer) && peer.is_reliable(now) && exchange.summary.is_some()
            })
            .map(|(slot, _)| (slot, Vec::new()))
            .collect();
        let offered_count =
            requests.iter().map(|(slot, _)| transfer.exchanges[*slot].summary_count).min();
        let Some(offered_count) =
            offered_count.filter(|_| scan.reliable_members.len() >= MEMBER_COUNT_MIN)
        else {
            return;
        };
        for index in 0..transfer.chunk_count.min(offered_count + LEAD_CHUNKS) {
            if scan.is_offered_in_cell(index)
                || transfer.held.contains(index)
                || transfer.importing.contains(index)
            {
                continue;
            }
            let link_index = index as usize % requests.len();
            let (slot, indexes) = &mut requests[link_index];
            if scan.rank_importer(&self.config.identity, index) == 0
                && transfer.exchanges[*slot].requested.insert(index)
            {
                transfer.importing.insert(index);
                indexes.push(index);
            }
        }
        let id = transfer.id;
        for (slot, indexes) in requests {
            self.counters.chunks_imported += indexes.len() as u64;
            self.send_request(slot, id, &indexes);
        }
    }
}
