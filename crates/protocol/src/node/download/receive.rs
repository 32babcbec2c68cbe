//! The path of a chunk into a node: credit, verification, cache, forwarding and delivery.

use witness_commitment::CommitmentId;

use super::search::PROBE_INDEX;
use crate::node::peers::blame::{Outcome, Usefulness};
use crate::node::{Node, TransferIndex};
use crate::peer::{Slot, Subscription};
use crate::route_table::get_stripe;
use crate::*;

/// One chunk from one peer, for a transfer that is open.
#[derive(Clone, Copy)]
struct Arrival {
    transfer_index: TransferIndex,
    slot: Slot,
    index: u32,
    /// Witness bytes, without the frame.
    len: u64,
    was_requested: bool,
    duty: Option<Duty>,
}

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn receive_chunk(
        &mut self,
        now: Timestamp,
        slot: Slot,
        id: CommitmentId,
        duty: Option<Duty>,
        chunk: S::Raw,
    ) -> Outcome {
        let (index, encoded_len) = (S::get_index(&chunk), S::get_encoded_len(&chunk) as u64);
        let Some(transfer_index) = self.find_transfer(&id) else {
            // The sender may have a newer schedule, or the other side of an equivocation.
            self.counters.chunk_bytes_received += encoded_len;
            self.send(slot, Message::Decline { id });
            return Ok(Usefulness::Useless);
        };
        let transfer = &mut self.transfers[transfer_index];
        let commitment = transfer.announcement.commitment;
        let len = commitment.get_chunk_len(index).map_or(encoded_len, |len| len as u64);
        self.peers[slot].account.chunk_bytes_received += len;
        self.counters.chunk_bytes_received += len;
        let was_requested = transfer.exchanges[slot].requested.remove(index);
        let arrival = Arrival { transfer_index, slot, index, len, was_requested, duty };

        if !self.has_credit(arrival) {
            return Ok(Usefulness::Useless);
        }
        let chunk =
            S::verify_chunk(&commitment, chunk).map_err(|_| self.reject_chunk(now, arrival))?;
        let is_repeated = self.record_arrival(arrival);
        if !self.transfers[transfer_index].held.contains(index) {
            self.accept_new_chunk(now, arrival, chunk);
        } else if !self.accept_duplicate(now, arrival, is_repeated) {
            return Ok(Usefulness::Useless);
        }
        if was_requested {
            self.finish_request(now, transfer_index, slot, index);
        }
        self.record_slow_chunk(now, transfer_index, slot, index);
        Ok(Usefulness::Useful)
    }

    /// A chunk without credit is discarded unverified. It is no offense, because a reply to a
    /// request that a `Decline` voided looks the same.
    fn has_credit(&self, arrival: Arrival) -> bool {
        let Arrival { transfer_index, slot, index, was_requested, .. } = arrival;
        !self.transfers[transfer_index].exchanges[slot].is_corrupt
            && (was_requested || self.peers[slot].subscription != Subscription::Withdrawn)
            && (index == PROBE_INDEX || !self.is_search(transfer_index))
    }

    /// Ends the exchange with the sender of a chunk that failed verification, and asks other peers.
    fn reject_chunk(&mut self, now: Timestamp, arrival: Arrival) -> Offense {
        let Arrival { transfer_index, slot, index, .. } = arrival;
        let transfer = &mut self.transfers[transfer_index];
        transfer.exchanges[slot].is_corrupt = true;
        transfer.cancel_exchange(slot);
        self.fetcher.add_corrupt_server(&transfer.get_key(), self.peers[slot].identity);
        let (id, commitment) = (transfer.id, *transfer.announcement);
        self.send(slot, Message::Decline { id });
        self.request_chunks(now, transfer_index);
        Offense::InvalidChunk { commitment, chunk_index: index }
    }

    /// Returns true if this verified chunk was exchanged with its sender before.
    fn record_arrival(&mut self, arrival: Arrival) -> bool {
        let exchange = &mut self.transfers[arrival.transfer_index].exchanges[arrival.slot];
        exchange.arrival_rate.record_chunk();
        // The sender holds the chunk, so its own request for it has ended.
        exchange.parked.remove(arrival.index);
        !exchange.exchanged.insert(arrival.index)
    }

    /// Returns false if a chunk that this node already holds is useless.
    fn accept_duplicate(&mut self, now: Timestamp, arrival: Arrival, is_repeated: bool) -> bool {
        let Arrival { transfer_index, slot, index, len, was_requested, duty } = arrival;
        self.counters.duplicate_bytes_received += len;
        let transfer = &mut self.transfers[transfer_index];
        if duty.is_some() && transfer.bypassed.remove(index) {
            // This node has the chunk from a private peer, and its cell still lacks it.
            let duty =
                duty.and_then(|duty| self.admit_duty(now, transfer_index, slot, index, duty));
            self.forward_chunk(now, transfer_index, slot, index, duty);
            return true;
        }
        let exchange = &transfer.exchanges[slot];
        let is_subscribed = exchange.credited_stripes >> get_stripe(index) & 1 == 1
            && !(is_repeated || exchange.was_reset);
        if was_requested || is_subscribed {
            return true;
        }
        if duty.is_none() {
            self.charge_shared_duty(now, transfer_index, index);
        }
        !is_repeated && self.peers[slot].account.try_spend_duplicate_allowance(len)
    }

    fn accept_new_chunk(&mut self, now: Timestamp, arrival: Arrival, chunk: S::Verified) {
        let Arrival { transfer_index, slot, index, duty, .. } = arrival;
        self.record_new_chunk(now, arrival);
        self.add_chunk(now, transfer_index, index, chunk);
        let duty = duty.and_then(|duty| self.admit_duty(now, transfer_index, slot, index, duty));
        // On a slow link the duty is overdue by now, and has been given to another member.
        if self.accepts_pushes(slot) {
            self.forward_chunk(now, transfer_index, slot, index, duty);
        }
    }

    /// Tells the rules that judge peers and imports that a peer has delivered a new chunk.
    fn record_new_chunk(&mut self, now: Timestamp, arrival: Arrival) {
        let Arrival { transfer_index, slot, index, len, was_requested, duty } = arrival;
        let (peer, transfer) = (&mut self.peers[slot], &mut self.transfers[transfer_index]);
        peer.account.add_duplicate_allowance(len);
        peer.account.padding.refund(len);
        peer.lateness.record_useful_chunk();
        transfer.exchanges[slot].useful_bytes += len;
        transfer.exchanges[slot].is_unresponsive = false;
        if peer.is_cell_member() && !(was_requested && transfer.is_source(slot)) {
            // The chunk is in the cell already, so an import of it carries no duty.
            transfer.importing.remove(index);
        }
        if was_requested {
            self.record_bypass_reply(now, transfer_index, slot, index);
            self.record_repair(transfer_index, slot, index);
        }
        if self.peers[slot].is_cell_member() && duty.is_none() {
            self.peers[slot].activity.record_chunk();
            if !was_requested {
                self.advance_round(now, transfer_index, index);
            }
        }
    }

    fn add_chunk(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        chunk: S::Verified,
    ) {
        let transfer = &mut self.transfers[transfer_index];
        let (id, block) = (transfer.id, transfer.get_key().get_block());
        let body = self.cache.get_mut(&id).expect("an incomplete transfer has a body in memory");
        if body.insert_chunk(index, chunk) {
            self.actions.push_back(Action::ChunksReadable(block));
        }
        transfer.held.insert(index);
        transfer.gaps.highest_index = transfer.gaps.highest_index.max(index);
        transfer.held_count += 1;
        transfer.summary = None;
        (transfer.progressed_at, transfer.used_at) = (now, now);
        for &slot in &transfer.requesters {
            let exchange = &mut transfer.exchanges[slot];
            if exchange.parked.contains(index) {
                exchange.servable.push_back(index);
            }
        }
        if transfer.held_count == 1
            && let Some(timeline) = self.timelines.get_mut(&id)
        {
            timeline.first_chunk_at.get_or_insert(now);
        }
        let was_stalled = std::mem::take(&mut transfer.is_stalled)
            || transfer.held_count == transfer.initial_held_count + 1;
        if transfer.is_complete() {
            self.complete_body(now, transfer_index);
        } else if was_stalled {
            self.report_state(block);
        }
    }

    pub(crate) fn complete_body(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        self.record_all_sources(transfer_index);
        let transfer = &mut self.transfers[transfer_index];
        for exchange in &mut transfer.exchanges {
            (exchange.offers, exchange.open_requests) = Default::default();
        }
        let (id, key) = (transfer.id, transfer.get_key());
        self.actions.push_back(Action::BodyCompleted(transfer.announcement.commitment));
        self.counters.bodies_completed += 1;
        if transfer.is_live() {
            self.ledger.observe_completion(now, key.height);
        } else {
            self.next_maintenance_at = now;
        }
        if let Some(timeline) = self.timelines.get_mut(&id) {
            timeline.completed_at.get_or_insert(now);
        }
        if let Some(entry) = self.ledger.entries.get_mut(&key) {
            entry.is_awaited_live = false;
        }
        self.fetcher.cancel_fetch(&key);
        self.report_state(key.get_block());
        self.store_body(id);
    }
}
