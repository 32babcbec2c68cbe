//! Hedged requests, for a live download that is slow and lacks few chunks.
//!
//! If a stripe tree is cut, repair by offer and request costs a wait and a round trip at every hop of
//! the detour. All nodes behind the cut are idle meanwhile. So each of them parks its requests at its
//! other peers, ahead of their offers, and the chunks then follow the fastest path that works.
//!
//! A chunk that is on offer is requested from one more peer in each round, without the waits and
//! turns of `pull`, which rest on what other nodes report. A cell member does only this.

use std::cmp::Reverse;

use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::transfer::Transfer;
use crate::{ChunkScheme, Timestamp};

/// With more missing chunks, the duplicates would cost more time than they save.
const MISSING_CHUNKS_MAX: u64 = 64;
/// A healthy tree delivers a small witness within this time after its announcement.
const AGE_US_MIN: u64 = 300 * MILLISECOND_US;
/// A download is slow if it has had no chunk for the first time, or if at its average rate the
/// missing chunks need more than the second.
const IDLE_US_MAX: u64 = 150 * MILLISECOND_US;
const REMAINING_US_MAX: u64 = 300 * MILLISECOND_US;
/// A cell's own repair comes first, and has this time.
const CELL_AGE_US_MIN: u64 = 400 * MILLISECOND_US;
/// The next round follows after this time, plus half the round trip to the farthest server.
const ROUND_US: u64 = 120 * MILLISECOND_US;
/// The servers at which requests are parked in one round. All of them may answer.
const PARKED_SERVER_COUNT: usize = 2;
/// Requests to one server in one round.
const BATCH_CHUNKS: usize = 16;
/// While chunks arrive, a round requests one for every this many of them.
const RATE_DIVISOR: u64 = 3;

/// Returns the missing chunks to request in one round. While chunks keep arriving, the downlink may
/// be full, and each reply would delay them. A round then adds only a fraction of the average rate.
pub(crate) fn list_hedged_chunks<V>(now: Timestamp, transfer: &Transfer<V>) -> Vec<u32> {
    let mut missing: Vec<u32> =
        (0..transfer.chunk_count).filter(|index| !transfer.held.contains(*index)).collect();
    if now <= transfer.progressed_at + IDLE_US_MAX {
        let count_requests =
            |index| transfer.exchanges.iter().filter(|it| it.requested.contains(index)).count();
        // Pushes arrive in the order of their indexes, so the highest are the last to be repeated.
        missing.sort_by_cached_key(|index| (count_requests(*index), Reverse(*index)));
        let round_chunk_count =
            u64::from(transfer.held_count) * ROUND_US / (now - transfer.opened_at);
        missing.truncate(1 + (round_chunk_count / RATE_DIVISOR) as usize);
    }
    missing
}

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn hedge_requests(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        if !self.needs_hedging(now, transfer_index) {
            return;
        }
        let transfer = &self.transfers[transfer_index];
        let missing = list_hedged_chunks(now, transfer);
        // A peer without a transfer would decline.
        let mut servers = self.peers.list_slots();
        servers.retain(|slot| transfer.exchanges[*slot].summary.is_some());
        if !self.topology.has_cell() {
            self.hedge_unoffered(now, transfer_index, &servers, &missing);
        }
        self.hedge_offered(now, transfer_index, servers, missing);
    }

    /// Parks requests at servers that lack the chunks and have not been asked. The farthest come
    /// first, because near ones probably wait behind the same cut.
    fn hedge_unoffered(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        servers: &[Slot],
        missing: &[u32],
    ) {
        let transfer = &mut self.transfers[transfer_index];
        let mut candidates = Vec::new();
        for &slot in servers {
            let (peer, exchange) = (&self.peers[slot], &transfer.exchanges[slot]);
            // The producer's relay pushes without offers, and is already doing what it can.
            let is_origin = exchange.summary_count == 0 && exchange.useful_bytes > 0;
            let mut indexes = missing.to_vec();
            indexes.retain(|it| !exchange.has_offered(*it) && !exchange.requested.contains(*it));
            if !is_origin && !indexes.is_empty() {
                candidates.push((
                    !peer.is_live(now),
                    Reverse(peer.delay.get_rtt_us()),
                    slot,
                    indexes,
                ));
            }
        }
        candidates.sort_unstable();
        if !candidates.is_empty() {
            transfer.next_hedge_at = now + ROUND_US;
        }
        for (_, _, slot, indexes) in candidates.into_iter().take(PARKED_SERVER_COUNT) {
            self.send_hedge(transfer_index, slot, &indexes);
        }
    }

    fn needs_hedging(&self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let transfer = &self.transfers[transfer_index];
        let held_count = u64::from(transfer.held_count);
        let missing_count = u64::from(transfer.chunk_count) - held_count;
        let age_us = now - transfer.opened_at;
        let is_idle = now > transfer.progressed_at + IDLE_US_MAX;
        let is_behind = missing_count * age_us > held_count * REMAINING_US_MAX;
        let is_slow = match self.topology.membership {
            Some(_) if !transfer.is_detached => age_us >= CELL_AGE_US_MIN && is_idle,
            _ => age_us >= AGE_US_MIN && (is_idle || is_behind),
        };
        transfer.is_live()
            && now >= transfer.next_hedge_at
            && (1..=MISSING_CHUNKS_MAX).contains(&missing_count)
            && (is_slow || self.is_behind_other_cells(now, transfer_index))
            && !self.is_link_slow(now)
            && self.can_afford_duplicates(now)
            && !self.is_preempted(transfer_index)
    }

    /// Requests each missing chunk from the best server that offers it and has not been asked.
    fn hedge_offered(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        mut servers: Vec<Slot>,
        mut missing: Vec<u32>,
    ) {
        let has_cell = self.topology.has_cell();
        servers.retain(|slot| !has_cell || self.peers[*slot].is_live(now));
        let is_behind = self.is_behind_other_cells(now, transfer_index);
        let transfer = &self.transfers[transfer_index];
        servers.sort_by_key(|&slot| {
            let peer = &self.peers[slot];
            let exchange = &transfer.exchanges[slot];
            let is_slow = exchange.is_unresponsive || !peer.is_subscriber || !peer.is_live(now);
            // A member that has pushed is proven. Without a cell, such a peer is the slow parent.
            let is_idle = exchange.useful_bytes == 0;
            let delay_us = peer.delay.get_rtt_us() + peer.delay.inbound_queue_us;
            if is_behind {
                // The members are what has kept this node behind, so a peer that has finished is better.
                let is_incomplete = exchange.summary_count < transfer.chunk_count;
                return (
                    is_slow,
                    is_incomplete,
                    !peer.is_reliable(now),
                    delay_us + peer.queue_age_us + peer.duty_cost_us,
                );
            }
            (is_slow, is_idle == has_cell, !peer.is_reliable(now), delay_us)
        });
        for slot in servers {
            let transfer = &mut self.transfers[transfer_index];
            let exchange = &transfer.exchanges[slot];
            let is_available = |index: &mut u32| {
                exchange.has_offered(*index) && !exchange.requested.contains(*index)
            };
            let indexes: Vec<_> = missing.extract_if(.., is_available).take(BATCH_CHUNKS).collect();
            if !indexes.is_empty() {
                let round_end = now + ROUND_US + self.peers[slot].delay.get_rtt_us() / 2;
                transfer.next_hedge_at = transfer.next_hedge_at.max(round_end);
                self.send_hedge(transfer_index, slot, &indexes);
            }
        }
    }

    /// Requests those of `indexes` that the peer has not been asked for. The requests never expire.
    pub(crate) fn send_hedge(
        &mut self,
        transfer_index: TransferIndex,
        slot: Slot,
        indexes: &[u32],
    ) {
        let transfer = &mut self.transfers[transfer_index];
        let (id, requested) = (transfer.id, &mut transfer.exchanges[slot].requested);
        let indexes: Vec<u32> =
            indexes.iter().copied().filter(|it| requested.insert(*it)).collect();
        self.send_request(slot, id, &indexes);
    }
}
