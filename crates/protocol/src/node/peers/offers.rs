//! The offers of peers, which arrive in their heartbeats.

use super::blame::{Outcome, Usefulness, build_malformed};
use crate::node::download::search::PROBE_INDEX;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::transfer::{Offer, Transfer};
use crate::*;

/// Queues the missing chunks that the peer in `slot` offers beyond `previous`. A search needs only one.
pub(crate) fn queue_offers<V>(
    now: Timestamp,
    transfer: &mut Transfer<V>,
    slot: Slot,
    previous: Option<&ChunkSummary>,
    is_search: bool,
) {
    let (is_complete, exchange) = (transfer.is_complete(), &mut transfer.exchanges[slot]);
    let Some(summary) = exchange.summary.as_deref().filter(|_| !is_complete) else { return };
    let (word_count, mask) =
        if is_search { (1, 1 << PROBE_INDEX) } else { (summary.get_word_count(), u64::MAX) };
    for word_index in previous.map_or(0, |previous| previous.full_word_count as usize)..word_count {
        let known = previous.map_or(0, |previous| previous.get_word(word_index));
        let bits =
            summary.get_word(word_index) & mask & !known & !transfer.held.get_word(word_index);
        if bits != 0 && exchange.offers.len() < transfer.chunk_count as usize {
            exchange.offers.push_back(Offer { offered_at: now, word_index, bits });
        }
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn receive_have(&mut self, now: Timestamp, slot: Slot, have: Have) -> Outcome {
        self.record_activity_report(now, slot, have.inactive_members);
        let transfer_index = self.find_transfer(&have.id).or_else(|| {
            let (_, announcement) = self.ledger.get_choice(self.ledger.keys.get(&have.id)?)?;
            let chunk_count = announcement.commitment.get_chunk_count();
            let is_needed = have.chunks.count_chunks() < u64::from(chunk_count);
            is_needed.then(|| self.open_upload(now, slot, have.id))?
        });
        let Some(transfer_index) = transfer_index else {
            self.reconsider_fetch(now, slot, &have);
            return Ok(Usefulness::Routine);
        };
        let transfer = &mut self.transfers[transfer_index];
        let chunk_count = transfer.chunk_count;
        if !have.chunks.is_within(chunk_count) {
            return Err(build_malformed(format!("an offer exceeds chunk_count {chunk_count}")));
        }
        let is_first = transfer.exchanges[slot].summary.is_none();
        // A peer can make its offers new again by a reset, or by reopening stored bodies.
        let is_live_exchange = transfer.is_live() && !transfer.exchanges[slot].was_reset;
        let has_new_chunks = self.record_offers(now, transfer_index, slot, have);
        let transfer = &mut self.transfers[transfer_index];
        if is_first && (transfer.held_count > 0 || !transfer.is_live()) {
            // The peer may have discarded this node's offer before it opened its own transfer.
            transfer.exchanges[slot].sent_version = None;
            self.next_tick_at = self.next_tick_at.min(now + crate::node::SWARM_TICK_US);
        }
        if has_new_chunks && !self.waits_for_pushes(transfer_index) {
            self.request_chunks(now, transfer_index);
        }
        Ok(if has_new_chunks && is_live_exchange {
            Usefulness::Useful
        } else {
            Usefulness::Routine
        })
    }

    /// Returns true if the peer holds more chunks than before.
    fn record_offers(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        have: Have,
    ) -> bool {
        let is_search = self.is_search(transfer_index);
        let transfer = &mut self.transfers[transfer_index];
        let summary_count = have.chunks.count_chunks() as u32;
        if summary_count < transfer.chunk_count && !have.is_stalled {
            transfer.used_at = now;
        }
        if self.peers[slot].is_cell_member() || transfer.tree.is_none() {
            transfer.tree = transfer.tree.or(have.tree);
        }
        let exchange = &mut transfer.exchanges[slot];
        exchange.has_declined = false;
        exchange.tree = have.tree;
        exchange.is_searching = have.is_stalled && summary_count == 1;
        // Offers only grow until a `Decline`, which bounds the queue of offers by the chunk count.
        if exchange.is_corrupt
            || (exchange.summary.is_some() && summary_count <= exchange.summary_count)
        {
            return false;
        }
        let previous = exchange.summary.replace(have.chunks);
        exchange.summary_count = summary_count;
        queue_offers(now, transfer, slot, previous.as_deref(), is_search);
        // An honest peer answers the announcement with an empty offer, before it gets any chunk.
        let is_first_offer =
            previous.is_none() && self.peers[slot].connected_at < transfer.progressed_at;
        self.check_offer(now, transfer_index, slot, is_first_offer);
        true
    }
}
