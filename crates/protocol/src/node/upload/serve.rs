//! The requests of peers: parking them, choosing the next requester, and reading chunks from disk.
//!
//! The peer that was served least goes first, so a greedy one delays the others little.

use witness_commitment::{CHUNK_LEN, CommitmentId};

use crate::limits::{DISK_READS_MAX, LOADED_CHUNKS_MAX, MILLISECOND_US};
use crate::node::download::requests::WINDOW_CHUNKS_MAX;
use crate::node::peers::blame::{Outcome, Usefulness, build_malformed};
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::transfer::DiskRead;
use crate::*;

/// A peer that has requested more than one part in this many of a witness is answered less often.
const GREEDY_DIVISOR: u32 = 12;
/// Flooders wait this long after the last chunk of a live block, which other nodes still download.
const FLOODER_DELAY_US: u64 = 500 * MILLISECOND_US;

/// Requesters are answered in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RequesterClass {
    Private,
    /// Has requested little of the witness.
    Ordinary,
    Greedy,
}

impl RequesterClass {
    /// Returns how many pushes precede each reply while both wait.
    pub fn get_pushes_per_reply(self) -> u32 {
        match self {
            Self::Private => 0,
            Self::Ordinary => 2,
            Self::Greedy => 9,
        }
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn receive_request(
        &mut self,
        now: Timestamp,
        slot: Slot,
        id: CommitmentId,
        indexes: &[u32],
    ) -> Outcome {
        let Some(transfer_index) = self.open_upload(now, slot, id) else {
            self.send(slot, Message::Decline { id });
            return Ok(Usefulness::Useless);
        };
        let transfer = &mut self.transfers[transfer_index];
        let chunk_count = transfer.chunk_count;
        if let Some(index) = indexes.iter().find(|index| **index >= chunk_count) {
            let reason =
                format!("chunk_index {index} is out of range: chunk_count is {chunk_count}");
            return Err(build_malformed(reason));
        }
        if !transfer.requesters.contains(&slot) {
            transfer.requesters.push(slot);
        }
        transfer.used_at = now;
        if transfer.is_live() {
            self.peers[slot].depended_at = Some(now);
        }
        let exchange = &mut transfer.exchanges[slot];
        exchange.has_declined = false;
        // A relay keeps a window of requests, and repeats a parked one only after a `Decline`.
        let is_flood = indexes.len() > WINDOW_CHUNKS_MAX
            || (indexes.iter().any(|index| exchange.parked.contains(*index))
                && !self.peers[slot].account.parked_repeats.try_charge(now, 1));
        let is_all_new = self.park_requests(now, transfer_index, slot, indexes);
        let allowance = &mut self.peers[slot].account.request_allowance_chunks;
        Ok(match allowance.checked_sub(indexes.len()) {
            _ if is_flood => Usefulness::Flood,
            _ if !is_all_new => Usefulness::Useless,
            None => Usefulness::Routine,
            Some(rest) => {
                *allowance = rest;
                Usefulness::Useful
            }
        })
    }

    /// Parks `indexes` until they are served. Returns true if the peer had requested none of them before.
    fn park_requests(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        indexes: &[u32],
    ) -> bool {
        let transfer = &mut self.transfers[transfer_index];
        let (id, exchange) = (transfer.id, &mut transfer.exchanges[slot]);
        let mut is_all_new = !indexes.is_empty();
        for &index in indexes {
            let is_new = exchange.ever_requested.insert(index);
            is_all_new &= is_new;
            // A request that crosses a push of the same chunk is already answered.
            if exchange.parked.contains(index) || (is_new && exchange.exchanged.contains(index)) {
                continue;
            }
            if !is_new && !self.peers[slot].account.repeats.try_charge(now, CHUNK_LEN as u64) {
                transfer.cancel_exchange(slot);
                self.send(slot, Message::Decline { id });
                break;
            }
            exchange.request_count = exchange.request_count.saturating_add(1);
            exchange.parked.insert(index);
            if transfer.held.contains(index) {
                exchange.servable.push_back(index);
            }
        }
        is_all_new
    }

    /// Flooders share a fraction of the uplink, and wait while a live block passes this node.
    pub(crate) fn can_serve_flooders(&self, now: Timestamp) -> bool {
        now >= self.next_flooder_send_at
            && !self.transfers.first().is_some_and(|first| {
                first.is_live()
                    && (first.origin.is_some() || now < first.progressed_at + FLOODER_DELAY_US)
            })
    }

    /// Returns the next peer to answer.
    pub(crate) fn select_requester(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<(RequesterClass, Slot)> {
        let can_serve_flooders = self.can_serve_flooders(now);
        let transfer = &mut self.transfers[transfer_index];
        if transfer.requesters.is_empty() {
            return None;
        }
        let can_read =
            self.cache.disk_read_count < DISK_READS_MAX || self.cache.get(&transfer.id).is_some();
        let mut best = None;
        for &slot in &transfer.requesters {
            if !transfer.is_offering_to(&self.peers[slot]) {
                continue;
            }
            let (peer, exchange) = (&self.peers[slot], &mut transfer.exchanges[slot]);
            while let Some(&index) = exchange.servable.front()
                && (!exchange.parked.contains(index) || exchange.has_offered(index))
            {
                exchange.servable.pop_front();
                exchange.parked.remove(index);
            }
            let reads = transfer.disk_reads.iter().filter(|read| read.slot == slot);
            let can_start = !exchange.servable.is_empty()
                && can_read
                && transfer.disk_reads.len() < LOADED_CHUNKS_MAX
                && reads.clone().count() < LOADED_CHUNKS_MAX / 4;
            let can_send = can_start || reads.clone().any(|read| read.chunk.is_some());
            if peer.is_blocked || !peer.is_live(now) {
                // A peer that does not read must not hold loaded chunks that others could use.
                if transfer.disk_reads.len() >= LOADED_CHUNKS_MAX {
                    for read in transfer
                        .disk_reads
                        .extract_if(.., |read| read.slot == slot && read.chunk.is_some())
                    {
                        exchange.servable.push_front(read.index);
                    }
                }
            } else if can_send && (can_serve_flooders || !peer.is_flooding(now)) {
                let is_greedy = exchange.is_unresponsive
                    || exchange.is_served_last
                    || exchange.request_count > transfer.chunk_count / GREEDY_DIVISOR + 4;
                let class = if peer.role == PeerRole::Private {
                    RequesterClass::Private
                } else if is_greedy {
                    RequesterClass::Greedy
                } else {
                    RequesterClass::Ordinary
                };
                let candidate = (class, exchange.served_count, slot);
                best = Some(best.map_or(candidate, |best| candidate.min(best)));
            }
        }
        best.map(|(class, _, slot)| (class, slot))
    }

    /// Sends the next chunk that the peer in `slot` has requested, or starts to read it from disk.
    /// Returns true if it queued an action.
    pub(crate) fn send_reply(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> bool {
        let transfer = &mut self.transfers[transfer_index];
        transfer.pushes_since_reply = 0;
        let loaded =
            transfer.disk_reads.iter().position(|read| read.slot == slot && read.chunk.is_some());
        let chunk = match loaded.and_then(|position| transfer.disk_reads.remove(position).chunk) {
            Some(chunk) => S::to_raw(&chunk),
            None => {
                let Some(index) = transfer.exchanges[slot].servable.pop_front() else {
                    return false;
                };
                let Some(chunk) = self.read_cached_chunk(transfer_index, index) else {
                    let transfer = &mut self.transfers[transfer_index];
                    transfer.disk_reads.push(DiskRead { slot, index, chunk: None });
                    self.cache.disk_read_count += 1;
                    self.actions.push_back(Action::LoadChunk { id: transfer.id, index });
                    return true;
                };
                chunk
            }
        };
        let exchange = &mut self.transfers[transfer_index].exchanges[slot];
        exchange.served_count = exchange.served_count.saturating_add(1);
        self.send_chunk(now, transfer_index, slot, None, chunk);
        true
    }

    /// Verifies a chunk from the disk cache. A body with a damaged chunk is deleted.
    pub(crate) fn finish_disk_read(&mut self, id: CommitmentId, index: u32, chunk: Option<S::Raw>) {
        self.cache.disk_read_count = self.cache.disk_read_count.saturating_sub(1);
        let Some(transfer_index) = self.find_transfer(&id) else { return };
        let transfer = &mut self.transfers[transfer_index];
        let chunk = chunk.filter(|chunk| S::get_index(chunk) == index);
        match chunk.and_then(|chunk| S::verify_chunk(&transfer.announcement.commitment, chunk).ok())
        {
            Some(chunk) => {
                let mut reads = transfer.disk_reads.iter_mut();
                if let Some(read) = reads.find(|read| read.index == index && read.chunk.is_none()) {
                    read.chunk = Some(chunk);
                }
            }
            None => {
                self.close_transfer(transfer_index, true);
                self.actions.push_back(Action::DeleteBody(id));
                self.set_body_stored(id, false);
            }
        }
    }
}
