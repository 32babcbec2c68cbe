//! Hedged requests, for a node without a cell whose download is slow and lacks few chunks.
//!
//! If a stripe tree is cut, repair by offer and request costs a wait and a round trip at every hop of
//! the detour. All nodes behind the cut are idle meanwhile. So each of them parks its requests at its
//! other peers, ahead of their offers, and the chunks then follow the fastest path that works.

use super::{Node, TransferIndex};
use crate::limits::MILLISECOND_US;
use crate::{ChunkScheme, Message, Timestamp};

/// With more missing chunks, the duplicates would cost more time than they save.
const MISSING_CHUNKS_MAX: u64 = 64;
/// A healthy tree delivers a small witness within this time after its announcement.
const AGE_US_MIN: u64 = 300 * MILLISECOND_US;
/// A download is slow if it has had no chunk for the first time, or if at its average rate the
/// missing chunks need more than the second.
const IDLE_US_MAX: u64 = 150 * MILLISECOND_US;
const REMAINING_US_MAX: u64 = 300 * MILLISECOND_US;

impl<S: ChunkScheme> Node<S> {
    pub(super) fn hedge_requests(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        let missing_count = u64::from(transfer.chunk_count - transfer.held_count);
        let age_us = now - transfer.opened_at;
        let is_slow = now > transfer.progressed_at + IDLE_US_MAX
            || missing_count * age_us > u64::from(transfer.held_count) * REMAINING_US_MAX;
        if self.topology.membership.is_some()
            || !transfer.is_live()
            || !(1..=MISSING_CHUNKS_MAX).contains(&missing_count)
            || age_us < AGE_US_MIN
            || !is_slow
            || self.is_link_slow(now)
            || self.is_preempted(transfer_index)
        {
            return;
        }
        let missing: Vec<u32> =
            (0..transfer.chunk_count).filter(|index| !transfer.held.contains(*index)).collect();
        for slot in self.peers.list_slots() {
            let transfer = &mut self.transfers[transfer_index];
            let exchange = &mut transfer.exchanges[slot];
            if exchange.summary.is_none() || exchange.is_corrupt {
                continue;
            }
            let indexes: Vec<u32> =
                missing.iter().copied().filter(|index| exchange.requested.insert(*index)).collect();
            if !indexes.is_empty() {
                self.counters.chunks_requested += indexes.len() as u64;
                let id = transfer.id;
                self.send(slot, Message::Request { id, indexes });
            }
        }
    }
}
