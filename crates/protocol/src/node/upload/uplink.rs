//! The one scheduler of everything large that a node sends.
//!
//! Transfers are served in priority order. Within one, chunks with a duty go first, because a whole
//! cell waits for each; then the other pushes. Requests get a guaranteed share beside them.

use crate::limits::{FLOODER_UPLINK_PERCENT, MILLISECOND_US, REQUEST_ALLOWANCE_CHUNKS_MAX};
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::transfer::Push;
use crate::*;

/// Waking this much after the pacer allows it halves the number of timeouts.
const SEND_BATCH_US: u64 = MILLISECOND_US / 2;
/// Slow members stretch the sending of a witness by its origin to at most this time.
const ORIGIN_LIMIT_US_MAX: u64 = 500 * MILLISECOND_US;

impl<S: ChunkScheme> Node<S> {
    /// Queues the actions for at most one chunk, if the pacer allows it.
    pub(crate) fn send_next_chunk(&mut self, now: Timestamp) {
        let send_at = self.pacer.get_next_send_at();
        self.next_send_at = (send_at > now).then_some(send_at + SEND_BATCH_US);
        if send_at > now {
            return;
        }
        for transfer_index in 0..self.transfers.len() {
            // The gaps of a live block are not spare: a reply would queue in front of its chunks.
            if self.is_preempted(transfer_index) {
                continue;
            }
            if self.transfers[transfer_index].is_accepted
                && self.serve_transfer(now, transfer_index)
            {
                return;
            }
        }
        // The kernel serves connections in turns, so padding for many peers would starve a private one.
        if self.owes_padding && !self.has_waiting_private_peer() {
            self.send_padding(now);
        }
    }

    /// Returns true if it queued an action.
    fn serve_transfer(&mut self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        if self.find_stripe_table(transfer_index).is_some() {
            return self.serve_stripes(now, transfer_index);
        }
        let requester = self.select_requester(now, transfer_index);
        let push_count = self.transfers[transfer_index].pushes_since_reply;
        // The whole network waits for the pushes of an origin.
        let is_reply_due = self.transfers[transfer_index].origin.is_none()
            && requester.is_some_and(|(class, _)| push_count >= class.get_pushes_per_reply());
        let is_private_next =
            requester.is_some_and(|(_, slot)| self.is_sentry_of(&self.peers[slot]));
        if !is_private_next && let Some(pause_end) = self.find_public_pause_end(now, transfer_index)
        {
            self.next_send_at = Some(pause_end);
            return false;
        }
        if (!is_reply_due || !self.transfers[transfer_index].duty_pushes.is_empty())
            && let Some((push, chunk)) = self.select_push(now, transfer_index)
        {
            let transfer = &mut self.transfers[transfer_index];
            transfer.pushes_since_reply = push_count.saturating_add(1);
            transfer.exchanges[push.slot].push_count += 1;
            if push.duty.is_some() {
                self.start_duty_check(now, transfer_index, &push);
            }
            self.send_chunk(now, transfer_index, push.slot, push.duty, chunk);
            self.limit_origin_rate(transfer_index);
            return true;
        }
        requester.is_some_and(|(_, slot)| self.send_reply(now, transfer_index, slot))
    }

    /// Keeps an origin from sending faster than most members can forward. Their downlinks would
    /// queue duties and heartbeats, which repair takes for losses.
    fn limit_origin_rate(&mut self, transfer_index: TransferIndex) {
        let transfer = &self.transfers[transfer_index];
        if transfer.origin.is_some() {
            let chunk_us_max = ORIGIN_LIMIT_US_MAX / u64::from(transfer.chunk_count);
            self.pacer.extend_interval(self.cell_load.chunk_us.min(chunk_us_max));
        }
    }

    pub(crate) fn read_cached_chunk(
        &self,
        transfer_index: TransferIndex,
        index: u32,
    ) -> Option<S::Raw> {
        let body = self.cache.get(&self.transfers[transfer_index].id)?;
        body.chunks[index as usize].as_ref().map(S::to_raw)
    }

    fn select_push(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<(Push, S::Raw)> {
        loop {
            let transfer = &mut self.transfers[transfer_index];
            let queued = transfer
                .duty_pushes
                .pop_front()
                .or_else(|| transfer.member_pushes.pop_front())
                .or_else(|| {
                    // The kernel shares the uplink evenly, so these must not fill it.
                    transfer.spare_pushes.pop_front_if(|_| self.cell_load.deferred_count == 0)
                });
            let push = queued.or_else(|| self.select_origin_push(now, transfer_index))?;
            let peer = &self.peers[push.slot];
            let exchange = &mut self.transfers[transfer_index].exchanges[push.slot];
            let is_needed = match push.duty {
                Some(_) => exchange.needs_duty(push.index, peer),
                None => exchange.needs_push(push.index),
            };
            if !peer.is_subscriber || peer.is_flooding(now) || !is_needed {
                continue;
            }
            if peer.is_blocked || !peer.is_live(now) || !exchange.has_push_credit() {
                exchange.deferred.push_back(push);
            } else if let Some(chunk) = self.read_cached_chunk(transfer_index, push.index) {
                return Some((push, chunk));
            }
        }
    }

    pub(crate) fn send_chunk(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        duty: Option<Duty>,
        chunk: S::Raw,
    ) {
        self.piggyback_status(now, slot);
        let (peer, transfer) = (&mut self.peers[slot], &mut self.transfers[transfer_index]);
        let index = S::get_index(&chunk);
        transfer.used_at = now;
        if peer.role != PeerRole::Private {
            transfer.public_sent_at = now;
        }
        transfer.exchanges[slot].exchanged.insert(index);
        if transfer.exchanges[slot].parked.remove(index) {
            let allowance = &mut peer.account.request_allowance_chunks;
            *allowance = (*allowance + 1).min(REQUEST_ALLOWANCE_CHUNKS_MAX);
        }
        let len = transfer.announcement.commitment.get_chunk_len(index).unwrap_or(0) as u64;
        if peer.is_flooding(now) {
            let send_time_us = self.pacer.get_send_time_us(1);
            self.next_flooder_send_at = now + send_time_us * 100 / FLOODER_UPLINK_PERCENT;
        }
        peer.chunk_sent_at = now;
        peer.account.chunk_bytes_sent += len;
        self.counters.chunk_bytes_sent += len;
        let message = Message::Chunk { id: transfer.id, duty, chunk };
        self.pacer.record_send(now, wire::get_frame_len::<S>(&message));
        self.actions.push_back(Action::Send { connection: peer.connection, message });
    }
}
