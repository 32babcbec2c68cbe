//! The requests of this node: each peer's window, and their timeouts.

use witness_commitment::CommitmentId;

use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::{ChunkScheme, Message, Stall, Timestamp};

/// A request expires if the server answers none for this time, or not this one for the longer time,
/// each beyond the round trip and the queueing delay.
const PROGRESS_TIMEOUT_US: u64 = 90 * MILLISECOND_US;
const REQUEST_TIMEOUT_US: u64 = 250 * MILLISECOND_US;
/// In the background the two times are `REQUEST_TIMEOUT_US` and this one.
const BACKGROUND_TIMEOUT_US: u64 = 6 * REQUEST_TIMEOUT_US;
/// The request window grows while replies wait less than the first time, and shrinks beyond the
/// second.
const REPLY_WAIT_BAND_US: (u64, u64) = (30 * MILLISECOND_US, 60 * MILLISECOND_US);

const WINDOW_CHUNKS_MIN: usize = 2;
pub(crate) const WINDOW_CHUNKS_MAX: usize = 256;
const STALLS_PER_TIMELINE_MAX: usize = 16;

/// `Peer::request_window` counts chunks in this many parts.
const WINDOW_SCALE: u64 = 64;
const INITIAL_WINDOW_CHUNKS: u64 = 8;
/// A warm connection starts with one more chunk for each such part of its round trip. A larger
/// window than `padding` has opened would queue at the server, and later overflow the downlink.
const CELL_CHUNK_US: u64 = 8 * MILLISECOND_US;
const MESH_CHUNK_US: u64 = 4 * MILLISECOND_US;

fn get_scaled_window(now: Timestamp, peer: &Peer) -> u64 {
    let chunk_us = if peer.cell.is_some() { CELL_CHUNK_US } else { MESH_CHUNK_US };
    let path_chunks = if peer.is_cold(now) { 0 } else { peer.delay.get_rtt_us() / chunk_us };
    peer.request_window.unwrap_or((INITIAL_WINDOW_CHUNKS + path_chunks) * WINDOW_SCALE)
}

pub(crate) fn get_request_window(now: Timestamp, peer: &Peer) -> usize {
    (get_scaled_window(now, peer) / WINDOW_SCALE) as usize
}

/// Adapts the window to a reply that took `duration_us` while `open_count` requests were open.
fn adapt_window(now: Timestamp, peer: &mut Peer, duration_us: u64, open_count: usize) {
    let (rtt_us, window) = (peer.delay.get_rtt_us(), get_scaled_window(now, peer));
    let (low_us, high_us) = REPLY_WAIT_BAND_US;
    let window = if duration_us > rtt_us + high_us {
        // One window of such replies removes just the requests that cause the excess wait.
        window - WINDOW_SCALE * (duration_us - rtt_us - low_us) / duration_us
    } else if duration_us < rtt_us + low_us && open_count as u64 * 2 * WINDOW_SCALE > window {
        window + WINDOW_SCALE
    } else {
        return;
    };
    let (min, max) = (WINDOW_CHUNKS_MIN as u64, WINDOW_CHUNKS_MAX as u64);
    peer.request_window = Some(window.clamp(min * WINDOW_SCALE, max * WINDOW_SCALE));
}

impl<S: ChunkScheme> Node<S> {
    /// Splits `indexes` into frames of at most `WINDOW_CHUNKS_MAX`, because a longer one is a flood.
    pub(crate) fn send_request(&mut self, slot: Slot, id: CommitmentId, indexes: &[u32]) {
        self.counters.chunks_requested += indexes.len() as u64;
        for batch in indexes.chunks(WINDOW_CHUNKS_MAX) {
            self.send(slot, Message::Request { id, indexes: batch.to_vec() });
        }
    }

    /// Adapts the request window to a reply, and refills it.
    pub(crate) fn finish_request(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        index: u32,
    ) {
        let (peer, exchange) =
            (&mut self.peers[slot], &mut self.transfers[transfer_index].exchanges[slot]);
        (exchange.replied_at, exchange.is_unresponsive) = (now, false);
        let open_count = exchange.open_requests.len();
        let position = exchange.open_requests.iter().position(|request| request.index == index);
        let Some(request) = position.and_then(|position| exchange.open_requests.remove(position))
        else {
            return;
        };
        exchange.reply_count = exchange.reply_count.saturating_add(1);
        exchange.answered_until = exchange.answered_until.max(request.requested_at);
        let window = get_request_window(now, peer);
        adapt_window(now, peer, now - request.requested_at, open_count);
        if open_count <= window * 3 / 4 + 1 && !self.waits_for_pushes(transfer_index) {
            self.request_chunks(now, transfer_index);
        }
    }

    /// Lets other peers be asked for chunks whose requests are late.
    pub(crate) fn expire_requests(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        if self.transfers[transfer_index].is_complete() {
            return;
        }
        // Servers answer background requests only between live blocks.
        let is_live = self.transfers[transfer_index].is_live();
        let is_preempted = self.is_preempted(transfer_index);
        for slot in 0..self.peers.get_slot_count() {
            let transfer = &mut self.transfers[transfer_index];
            let exchange = &mut transfer.exchanges[slot];
            if exchange.open_requests.is_empty() {
                continue;
            }
            exchange.open_requests.retain(|request| !transfer.held.contains(request.index));
            if is_preempted {
                exchange.replied_at = now;
                continue;
            }
            let unanswered_since = self.expire_peer_requests(now, transfer_index, slot);
            if let Some(started_at) = unanswered_since.filter(|_| is_live) {
                self.record_stall(now, transfer_index, slot, started_at);
            }
        }
    }

    /// Returns since when the peer has answered nothing, if a request has expired for that reason.
    fn expire_peer_requests(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> Option<Timestamp> {
        let transfer = &mut self.transfers[transfer_index];
        let (is_live, exchange) = (transfer.is_live(), &mut transfer.exchanges[slot]);
        let peer = &self.peers[slot];
        let path_us = peer.get_reply_time_us(now)
            + peer.delay.inbound_queue_us
            + peer.delay.outbound_queue_us;
        let mut unanswered_since = None;
        let requests = (1..).zip(&mut exchange.open_requests);
        for (position, request) in requests.filter(|(_, request)| !request.is_expired) {
            let waiting_since = request.requested_at.max(exchange.replied_at);
            let timeout_us = if is_live { PROGRESS_TIMEOUT_US } else { REQUEST_TIMEOUT_US };
            let has_stopped = now > waiting_since + path_us + timeout_us;
            let age_us = now - request.requested_at;
            // A server answers in order, so its oldest requests are the next to be answered.
            let reply_count = exchange.reply_count - request.earlier_reply_count;
            let is_imminent = request.requested_at >= exchange.answered_until
                && position * age_us < u64::from(reply_count) * (path_us + REPLY_WAIT_BAND_US.1);
            let is_late = !is_imminent
                && age_us
                    > path_us + if is_live { REQUEST_TIMEOUT_US } else { BACKGROUND_TIMEOUT_US };
            if has_stopped || is_late || !peer.is_live(now) {
                request.is_expired = true;
                transfer.pending[request.server_kind as usize].remove(request.index);
                self.counters.requests_expired += 1;
                unanswered_since = unanswered_since.or(has_stopped.then_some(waiting_since));
            }
        }
        unanswered_since
    }

    /// Demotes a server that has answered nothing since `started_at`.
    fn record_stall(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        started_at: Timestamp,
    ) {
        let (peer, transfer) = (&self.peers[slot], &mut self.transfers[transfer_index]);
        transfer.exchanges[slot].is_unresponsive = peer.is_cell_member() && peer.is_live(now);
        if let Some(timeline) = self.timelines.get_mut(&transfer.id)
            && timeline.stalls.len() < STALLS_PER_TIMELINE_MAX
        {
            let duration_us = now - started_at;
            timeline.stalls.push(Stall { peer: peer.identity, started_at, duration_us });
        }
        self.demote_peer(now, slot);
    }
}

#[cfg(test)]
mod tests {
    use witness_commitment::PublicKey;

    use super::*;
    use crate::{Action, Blake3Chunks, ConnectionId, NodeConfig, StoredState};

    #[test]
    fn splits_a_request_that_a_peer_would_count_as_a_flood() {
        let peer = PublicKey([2; 32]);
        let config = NodeConfig {
            chain_id: "test".parse().unwrap(),
            identity: PublicKey([1; 32]),
            producers: Vec::new(),
            roster: None,
            peers: Vec::new(),
            private_peers: vec![peer],
            uplink_mbit: None,
            memory_cache_bytes: 0,
            max_witness_bytes: 0,
            seed: [0; 32],
        };
        let mut node = Node::<Blake3Chunks>::new(0, config, StoredState::default());
        node.add_connection(0, ConnectionId(1), peer, false);
        let indexes: Vec<u32> = (0..600).collect();
        node.send_request(0, CommitmentId { height: 1, digest: [0; 24] }, &indexes);

        let requests: Vec<_> = node
            .actions
            .into_iter()
            .filter_map(|action| match action {
                Action::Send { message: Message::Request { indexes, .. }, .. } => Some(indexes),
                _ => None,
            })
            .collect();
        assert_eq!(requests, [&indexes[..256], &indexes[256..512], &indexes[512..]]);
    }
}
