//! Finding a body that no peer of its reader holds.
//!
//! A stalled offer makes a node that lacks the body *search*: it fetches only the first chunk, and is
//! stalled itself, so the search spreads to every node. That chunk comes back from the holders and
//! marks the paths to them. A node that needs the body then requests an unoffered chunk from the peer
//! that sent it the first one. Such a request turns a search into a download on the requester's
//! behalf, so only the nodes on one path relay the body.

use rand::seq::IndexedRandom;

use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::{Node, TransferIndex};
use crate::{ChunkScheme, CommitmentKey, Timestamp};

/// The only chunk that a search fetches.
pub(crate) const PROBE_INDEX: u32 = 0;
/// A search stays open for this long, which covers a path of dozens of hops and a reader's retry.
pub(super) const SEARCH_US: u64 = 8 * SECOND_US;
/// The time between two searches for one body. The gap keeps searches from restarting each other.
const SEARCH_INTERVAL_US: u64 = SEARCH_US + 4 * SECOND_US;
/// A new download waits this long for the offer of a holder, before it asks for a relay.
pub(super) const HOLDER_WAIT_US: u64 = 300 * MILLISECOND_US;
/// One more peer is asked to relay after this time without an offer.
const RELAY_WAIT_US: u64 = SECOND_US;

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn is_search(&self, transfer_index: TransferIndex) -> bool {
        self.cache.get(&self.transfers[transfer_index].id).is_some_and(|body| body.is_search())
    }

    /// Starts a search for a body that has no transfer, unless one is too recent.
    pub(super) fn start_search(&mut self, now: Timestamp, key: CommitmentKey) {
        let Some(entry) = self.ledger.entries.get_mut(&key) else { return };
        let Some((id, announcement)) = entry.choice else { return };
        if entry.searched_at.is_some_and(|at| now < at + SEARCH_INTERVAL_US)
            || !self.fetcher.search_budget.try_charge(now, 1)
        {
            return;
        }
        entry.searched_at = Some(now);
        if self.cache.get(&id).is_some() {
            // The chunks of an earlier attempt may be the only copies, and a download offers them.
            self.fetcher.queue_relay(key);
        } else if self.reserve_transfer(self.get_priority(&key, false)) {
            self.cache.insert_unreserved(now, id, &announcement.commitment);
            self.open_background_transfer(now, key, id);
            self.send_due_statuses(now);
        }
    }

    /// Queues the download of a searched body that a peer awaits, or asks for a relay of a needed one.
    pub(super) fn maintain_search(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        if transfer.is_live() || transfer.is_complete() {
            return;
        }
        if !self.is_search(transfer_index) {
            return self.request_relay(now, transfer_index);
        }
        let is_awaited = transfer.requesters.iter().any(|&slot| {
            let parked = &transfer.exchanges[slot].parked;
            let has_other_request = parked.get_word(0) & !(1 << PROBE_INDEX) != 0
                || (1..transfer.get_word_count())
                    .any(|word_index| parked.get_word(word_index) != 0);
            has_other_request && !self.peers[slot].is_flooding(now)
        });
        if is_awaited {
            self.fetcher.queue_relay(transfer.get_key());
        }
    }

    /// If no missing chunk is on offer, requests one from a peer that holds only a part of the body.
    fn request_relay(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let is_preempted = self.is_preempted(transfer_index);
        let transfer = &mut self.transfers[transfer_index];
        if is_preempted || now < transfer.next_hedge_at {
            return;
        }
        let missing = (0..transfer.chunk_count).rfind(|index| !transfer.held.contains(*index));
        let Some(missing_index) = missing else { return };
        let mut candidates = Vec::new();
        for (slot, peer) in self.peers.iter().filter(|(_, peer)| peer.is_live(now)) {
            let exchange = &transfer.exchanges[slot];
            // A false offer must not prevent the request, so offers count only until the stall.
            if exchange.summary_count > transfer.held_count.max(1) && !transfer.is_stalled {
                transfer.next_hedge_at = now + HOLDER_WAIT_US;
                return;
            }
            let is_partial = (1..transfer.chunk_count).contains(&exchange.summary_count);
            if is_partial && !exchange.requested.contains(missing_index) && !peer.is_flooding(now) {
                candidates.push(slot);
            }
        }
        // The sender of the first chunk is nearer to a holder. Any other peer may have it from this node.
        let sender = candidates.iter().find(|slot| transfer.exchanges[**slot].useful_bytes > 0);
        if transfer.held_count > 0
            && let Some(&slot) = sender.or_else(|| candidates.choose(&mut self.random))
        {
            transfer.next_hedge_at = now + RELAY_WAIT_US;
            self.send_hedge(transfer_index, slot, &[missing_index]);
        }
    }
}
