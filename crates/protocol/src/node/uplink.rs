//! The one scheduler of everything large that a node sends.
//!
//! Transfers are served in priority order. Within one, chunks with a duty go first, because a whole
//! cell waits for each; then the other pushes. Requests get a guaranteed share beside them, and the
//! peer that was served least goes first, so a greedy one delays the others little.

use witness_commitment::{CHUNK_LEN, CommitmentId};

use super::blame::{Outcome, Usefulness, build_malformed};
use super::pull::WINDOW_CHUNKS_MAX;
use super::{Node, TransferIndex};
use crate::delay::get_quantile;
use crate::limits::{
    DISK_READS_MAX, FLOODER_UPLINK_PERCENT, LOADED_CHUNKS_MAX, MILLISECOND_US,
    REQUEST_ALLOWANCE_CHUNKS_MAX,
};
use crate::peer::Slot;
use crate::transfer::{Load, Push};
use crate::*;

/// Pushes per reply while both wait: for a private peer, for one that has requested at most
/// `1 / MODEST_SHARE` of the witness, and for any other.
const PUSHES_PER_REPLY: [u32; 3] = [0, 2, 9];
const MODEST_SHARE: u32 = 12;
/// Flooders wait this long after the last chunk of a live block, which other nodes still download.
const FLOODER_DELAY_US: u64 = 500 * MILLISECOND_US;
/// With this many members, they alone measure the uplink's queue: their reports are the freshest.
const SAMPLE_MEMBER_COUNT_MIN: usize = 4;
/// The uplink's queue is measured until this long after the last chunk.
const DELAY_SAMPLE_AGE_US: u64 = 60 * MILLISECOND_US;
/// A full uplink blocks some sockets long before it delays the heartbeats on the others. If it
/// blocks more than this share, the queue counts as at least that long.
const BLOCKED_PERCENT: usize = 30;
const BLOCKED_DELAY_US: u64 = 10 * MILLISECOND_US;
/// Without a cell, this many blocked sockets show the same. Idle peers see no queue, and a rate that
/// rose regardless would be advertised to subscribers as spare capacity.
const MESH_BLOCKED_COUNT_MIN: usize = 2;
/// Beyond these, the configured rate may be far too low, and the pacer probes in large steps.
const BEHIND_BACKLOG_US: u64 = 80 * MILLISECOND_US;
const ORIGIN_SEND_US_MAX: u64 = 700 * MILLISECOND_US;
/// Waking this much after the pacer allows it halves the number of timeouts.
const SEND_BATCH_US: u64 = MILLISECOND_US / 2;

/// The margins of `duty` and `pull` are sized for a duty that takes this long.
const TYPICAL_DUTY_COST_US: u64 = 20 * MILLISECOND_US;

/// What most reliable members have in common, so that a few slow or dishonest ones do not change it.
#[derive(Debug, Default)]
pub(super) struct CellLoad {
    /// Pushes that wait for a socket. If most members have them, they wait for the uplink.
    deferred_count: usize,
    /// How much longer than typical a duty takes. It is added to each margin.
    pub slack_us: u64,
}

impl<S: ChunkScheme> Node<S> {
    pub(super) fn receive_request(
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

    /// Returns how long the uplink needs for what a new duty would wait behind.
    pub(super) fn get_backlog_us(&self) -> u64 {
        let Some(first) = self.transfers.first() else { return 0 };
        let transfers = self.transfers.iter().take_while(|transfer| {
            transfer.is_live() && transfer.priority.tip_distance <= first.priority.tip_distance
        });
        let counts = transfers.map(|it| it.duty_pushes.len() + it.member_pushes.len());
        let chunk_count =
            counts.sum::<usize>() + self.cell_load.deferred_count + self.count_stripe_backlog();
        self.shares.scale_send_time_us(self.pacer.get_send_time_us(chunk_count))
            + self.pacer.queue_delay_us
    }

    fn measure_cell_load(&self, now: Timestamp) -> CellLoad {
        let members =
            self.peers.iter().filter(|(_, peer)| peer.is_cell_member() && peer.is_reliable(now));
        let count_deferred = |slot: Slot| {
            self.transfers
                .first()
                .filter(|_| self.peers[slot].is_blocked)
                .map_or(0, |first| first.exchanges[slot].deferred.len() as u64)
        };
        let (deferred_counts, duty_costs_us): (Vec<_>, Vec<_>) =
            members.map(|(slot, peer)| (count_deferred(slot), peer.duty_cost_us)).unzip();
        CellLoad {
            deferred_count: deferred_counts.len()
                * get_quantile(deferred_counts, 50).unwrap_or(0) as usize,
            slack_us: get_quantile(duty_costs_us, 50)
                .unwrap_or(0)
                .saturating_sub(TYPICAL_DUTY_COST_US),
        }
    }

    /// At the pacer's interval, measures the cell and the uplink, and adjusts the rate.
    pub(super) fn adjust_pacer(&mut self, now: Timestamp) {
        if !self.pacer.is_adjustment_due(now) {
            return;
        }
        self.update_cell_state(now);
        let delay_us = self.measure_uplink_queue_us(now);
        let unsent = self
            .transfers
            .iter()
            .filter_map(|t| Some(t.chunk_count - t.origin.as_ref()?.next_index));
        let is_origin_slow =
            self.pacer.get_send_time_us(unsent.sum::<u32>() as usize) > ORIGIN_SEND_US_MAX;
        if is_origin_slow {
            self.pacer.allow_probe();
        }
        let is_behind = is_origin_slow
            || self.get_backlog_us()
                > BEHIND_BACKLOG_US + self.get_planned_backlog_us() + 2 * self.cell_load.slack_us;
        self.pacer.adjust_rate(now, delay_us, is_behind);
    }

    fn update_cell_state(&mut self, now: Timestamp) {
        self.update_bypass(now);
        self.update_shares(now);
        self.topology.live_member_count = self.peers.iter_live_members(now).count();
        self.cell_load = self.measure_cell_load(now);
    }

    /// Returns the delay that most receivers share, which is the uplink's own, or `None` while idle.
    fn measure_uplink_queue_us(&self, now: Timestamp) -> Option<u64> {
        let live = self.peers.iter().map(|(_, peer)| peer).filter(|peer| peer.is_live(now));
        let is_sending = live
            .clone()
            .any(|peer| peer.chunk_sent_at > 0 && now < peer.chunk_sent_at + DELAY_SAMPLE_AGE_US);
        // Peers that get no chunks count too: the last receivers of a block are those with slow downlinks.

        let cell = if self.is_origin() {
            self.get_entry_cell()
        } else {
            self.topology.membership.as_ref().map(|own| own.cell)
        };
        let has_cell = cell.is_some()
            && live.clone().filter(|peer| peer.cell == cell).count() >= SAMPLE_MEMBER_COUNT_MIN;
        let samples = live.filter(|peer| is_sending && (peer.cell == cell || !has_cell));
        let blocked_count = samples.clone().filter(|peer| peer.is_blocked).count();
        let is_blocked = match (has_cell, &self.topology.membership) {
            (true, _) => blocked_count * 100 > samples.clone().count() * BLOCKED_PERCENT,
            (false, None) => blocked_count >= MESH_BLOCKED_COUNT_MIN,
            (false, Some(_)) => false,
        };
        let is_blocked = is_blocked || self.has_private_queue(now);
        let delays = samples
            .map(|peer| peer.loss.discount_holds(now, peer.delay.outbound_queue_us))
            .collect();
        // Among the few peers of a fixed mesh, retransmissions often delay the heartbeats of most.
        let percent = if !self.topology.has_cell() {
            20
        } else if has_cell {
            33
        } else {
            50
        };
        get_quantile(delays, percent)
            .map(|delay_us| delay_us.max(u64::from(is_blocked) * BLOCKED_DELAY_US))
    }

    /// Queues the actions for at most one chunk, if the pacer allows it.
    pub(super) fn send_next_chunk(&mut self, now: Timestamp) {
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
        if self.owes_padding {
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
            && requester.is_some_and(|(class, _)| push_count >= PUSHES_PER_REPLY[class]);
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
                self.watch_duty(now, transfer_index, &push);
            }
            self.send_chunk(now, transfer_index, push.slot, push.duty, chunk);
            return true;
        }
        requester.is_some_and(|(_, slot)| self.send_reply(now, transfer_index, slot))
    }

    pub(super) fn read_cached_chunk(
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
                    let push = transfer
                        .spare_pushes
                        .pop_front_if(|_| self.cell_load.deferred_count == 0)?;
                    self.pacer.end_saturation(now);
                    Some(push)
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

    /// Flooders share a fraction of the uplink, and wait while a live block passes this node.
    pub(super) fn can_serve_flooders(&self, now: Timestamp) -> bool {
        now >= self.next_flooder_send_at
            && !self.transfers.first().is_some_and(|first| {
                first.is_live()
                    && (first.origin.is_some() || now < first.progressed_at + FLOODER_DELAY_US)
            })
    }

    /// Returns the index into `PUSHES_PER_REPLY`, and the slot, of the next peer to answer.
    fn select_requester(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<(usize, Slot)> {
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
            let loads = transfer.loads.iter().filter(|load| load.slot == slot);
            let can_start = !exchange.servable.is_empty()
                && can_read
                && transfer.loads.len() < LOADED_CHUNKS_MAX
                && loads.clone().count() < LOADED_CHUNKS_MAX / 4;
            let can_send = can_start || loads.clone().any(|load| load.chunk.is_some());
            if peer.is_blocked || !peer.is_live(now) {
                // A peer that does not read must not hold loaded chunks that others could use.
                if transfer.loads.len() >= LOADED_CHUNKS_MAX {
                    for load in
                        transfer.loads.extract_if(.., |l| l.slot == slot && l.chunk.is_some())
                    {
                        exchange.servable.push_front(load.index);
                    }
                }
            } else if can_send && (can_serve_flooders || !peer.is_flooding(now)) {
                let is_greedy = exchange.is_unresponsive
                    || exchange.is_served_last
                    || exchange.request_count > transfer.chunk_count / MODEST_SHARE + 4;
                let class =
                    if peer.role == PeerRole::Private { 0 } else { 1 + usize::from(is_greedy) };
                let candidate = (class, exchange.served_count, slot);
                best = Some(best.map_or(candidate, |best| candidate.min(best)));
            }
        }
        best.map(|(class, _, slot)| (class, slot))
    }

    /// Sends the next chunk that the peer in `slot` has requested, or starts to read it from disk.
    /// Returns true if it queued an action.
    pub(super) fn send_reply(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> bool {
        let transfer = &mut self.transfers[transfer_index];
        transfer.pushes_since_reply = 0;
        let loaded =
            transfer.loads.iter().position(|load| load.slot == slot && load.chunk.is_some());
        let chunk = match loaded.and_then(|position| transfer.loads.remove(position).chunk) {
            Some(chunk) => S::to_raw(&chunk),
            None => {
                let Some(index) = transfer.exchanges[slot].servable.pop_front() else {
                    return false;
                };
                let Some(chunk) = self.read_cached_chunk(transfer_index, index) else {
                    let transfer = &mut self.transfers[transfer_index];
                    transfer.loads.push(Load { slot, index, chunk: None });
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

    pub(super) fn send_chunk(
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

    /// Verifies a chunk from the disk cache. A body with a damaged chunk is deleted.
    pub(super) fn finish_load(&mut self, id: CommitmentId, index: u32, chunk: Option<S::Raw>) {
        self.cache.disk_read_count = self.cache.disk_read_count.saturating_sub(1);
        let Some(transfer_index) = self.find_transfer(&id) else { return };
        let transfer = &mut self.transfers[transfer_index];
        let chunk = chunk.filter(|chunk| S::get_index(chunk) == index);
        match chunk.and_then(|chunk| S::verify_chunk(&transfer.announcement.commitment, chunk).ok())
        {
            Some(chunk) => {
                let mut loads = transfer.loads.iter_mut();
                if let Some(load) = loads.find(|load| load.index == index && load.chunk.is_none()) {
                    load.chunk = Some(chunk);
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
