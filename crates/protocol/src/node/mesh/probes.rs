//! Requests whose only purpose is to see whether a peer serves valid chunks.
//!
//! A corrupting peer is then known before a repair subscribes there, and before it takes a whole
//! copy. The root has no other way to observe an entry directly.

use crate::chunk_set::iterate_word;
use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::Peer;
use crate::transfer::Exchange;
use crate::*;

/// A smaller witness has enough slack, and probes would be a large part of its download.
const WITNESS_CHUNKS_MIN: u32 = 256;
/// The root requests this many first copies back, once it has sent as many more. An earlier request
/// would overtake its chunk.
const ENTRY_PROBE_CHUNKS: usize = 4;
/// The time for an entry's replies, beyond the round trip.
const ENTRY_TIMEOUT_US: u64 = 120 * MILLISECOND_US;

fn list_entry_probes(exchange: &Exchange) -> impl Iterator<Item = u32> + Clone {
    exchange.first_copies.iter().take(ENTRY_PROBE_CHUNKS).map(|(_, index)| *index)
}

/// Returns true if an entry has left several probes unanswered. One may have overtaken its chunk.
pub(super) fn has_probe_timed_out(now: Timestamp, peer: &Peer, exchange: &Exchange) -> bool {
    let timeout_us = peer.get_reply_time_us(now) + peer.loss.get_gap_us(now) + ENTRY_TIMEOUT_US;
    exchange.probed_at.is_some_and(|at| now > at + timeout_us)
        && list_entry_probes(exchange).filter(|it| exchange.requested.contains(*it)).count() > 1
}

impl<S: ChunkScheme> Node<S> {
    /// Probes one peer that has sent no chunk of the transfer.
    pub(crate) fn probe_peer(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let Some(table) = self.find_stripe_table(transfer_index) else { return };
        let transfer = &self.transfers[transfer_index];
        if transfer.chunk_count < WITNESS_CHUNKS_MIN {
            return;
        }
        let select_chunks = |exchange: &Exchange| {
            if table.is_root {
                // A server ignores the first request for a chunk that the two have exchanged.
                let indexes = list_entry_probes(exchange).cycle().take(2 * ENTRY_PROBE_CHUNKS);
                let is_due = exchange.first_copies.len() >= 2 * ENTRY_PROBE_CHUNKS;
                return is_due.then(|| indexes.collect());
            }
            let offer = exchange.offers.back()?;
            let missing = offer.bits & !transfer.held.get_word(offer.word_index);
            Some(vec![iterate_word(offer.word_index, missing).last()?])
        };
        let probe = (transfer.exchanges.iter().enumerate())
            .filter(|(_, exchange)| exchange.useful_bytes == 0 && exchange.probed_at.is_none())
            .filter(|(slot, _)| self.peers.get(*slot).is_some() && self.router.is_forwarding(*slot))
            .find_map(|(slot, exchange)| Some((slot, select_chunks(exchange)?)));
        if let Some((slot, indexes)) = probe {
            self.send_request(slot, transfer.id, &indexes);
            let exchange = &mut self.transfers[transfer_index].exchanges[slot];
            exchange.probed_at = Some(now);
            indexes.into_iter().for_each(|index| _ = exchange.requested.insert(index));
        }
    }
}
