//! Forwarding along stripe trees, for nodes without a cell.
//!
//! A node pushes each chunk to the peers that subscribe to its stripe. Replies to requests share
//! the same queue.

use super::routes::{REFERENCE_STRIPE_CHUNKS, is_usable};
use crate::chunk_set::iterate_word;
use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::route_table::{
    RouteTable, STRIPE_COUNT, STRIPE_MS, StripeMask, expand_mask, get_stripe,
};
use crate::transfer::Transfer;
use crate::*;

/// From this round trip on, a peer's parents together use `SHARE_PERCENT` of its link, and each at
/// least `SHARE_PERCENT_MIN`.
const LIMITED_RTT_US_MIN: u64 = 100 * MILLISECOND_US;
const SHARE_PERCENT: u64 = 97;
const SHARE_PERCENT_MIN: u64 = 20;
/// While the peer reports a longer queue, these two apply instead.
const CONGESTED_QUEUE_US: u64 = 8 * MILLISECOND_US;
const CONGESTED_SHARE_PERCENT: u64 = 85;
const CONGESTED_SHARE_PERCENT_MIN: u64 = 3;
/// Fewer missing chunks fit the buffer of a downlink, which is assumed to hold 50 ms.
const LIMITED_CHUNKS_MIN: u64 = 96;
/// How much of its share a parent can save up.
const PUSH_BURST_US: u64 = 20 * MILLISECOND_US;
/// A peer that is owed chunks gets one at least this often.
const SERVICE_INTERVAL_US: u64 = 6 * MILLISECOND_US;
/// A subtree's height counts this many times, because a higher one also has more nodes and queues.
const HEIGHT_WEIGHT: u64 = 2;
/// A peer with more stripes here has few other parents, so its one connection cannot make up for a
/// delay. Each further stripe advances its deadlines by `DEPENDENCE_US`.
const INDEPENDENT_STRIPES_MAX: u32 = 14;
const DEPENDENCE_US: u64 = 40 * MILLISECOND_US;

/// The order in which peers are served.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ServiceClass {
    /// The peer has had no chunk for `SERVICE_INTERVAL_US`, and would soon take this node for stalled.
    Overdue,
    Regular,
    /// The peer forwards nothing, so it gets the time that the others leave.
    Stalled,
}

/// A chunk that is owed to a peer. The least is sent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OwedChunk {
    class: ServiceClass,
    /// When the producer sends the chunk, less the delay that it has yet to cover.
    deadline_us: i64,
    index: u32,
    slot: Slot,
}

/// Iterates over the words of the set of chunks that are held and owed to the peer in `slot`.
fn list_owed_words<V>(
    table: &RouteTable,
    transfer: &Transfer<V>,
    slot: Slot,
    peer: &Peer,
) -> impl Iterator<Item = (usize, u64)> {
    let exchange = &transfer.exchanges[slot];
    // An empty offer shows that the peer has accepted the commitment, which these chunks match.
    let may_push = peer.is_subscriber
        && (exchange.has_push_credit() || exchange.summary.is_some())
        && exchange.accepts_chunks();
    let pushed = if may_push { expand_mask(table.get_pushed_stripes(slot)) } else { 0 };
    let summary = exchange.summary.as_deref();
    let first_word = summary.map_or(0, |summary| summary.full_word_count as usize);
    (first_word..transfer.get_word_count()).map(move |word| {
        let requested = if transfer.is_offering() { exchange.parked.get_word(word) } else { 0 };
        let offered = summary.map_or(0, |summary| summary.get_word(word));
        let owed = (pushed & !exchange.exchanged.get_word(word)) | requested;
        (word, owed & !offered & transfer.held.get_word(word))
    })
}

/// Returns how long before a block's deadline the peer in `slot` needs the last chunk of the stripe.
fn get_lead_us(table: &RouteTable, slot: Slot, peer: &Peer, stripe: usize) -> u64 {
    let height_ms = table.get_height_ms(slot, stripe).unwrap_or(0);
    let stripe_count = table.neighbors[slot].served.count_ones();
    HEIGHT_WEIGHT * u64::from(height_ms) * MILLISECOND_US
        + u64::from(stripe_count.saturating_sub(INDEPENDENT_STRIPES_MAX)) * DEPENDENCE_US
        + peer.delay.get_rtt_us() / 2
}

impl<S: ChunkScheme> Node<S> {
    /// Returns the trees along which the transfer moves, if it does.
    pub(crate) fn find_stripe_table(&self, transfer_index: TransferIndex) -> Option<&RouteTable> {
        let transfer = &self.transfers[transfer_index];
        let table = self.router.find_table(&transfer.get_key().producer)?;
        let open_count = table.neighbors.iter().filter(|neighbor| neighbor.is_open).count();
        // A producer whose peers mostly have cells must hand its chunks to those.
        let is_used =
            open_count > 0 && (transfer.origin.is_none() || open_count * 2 >= self.peers.len());
        // The trees do not follow the two sides of an equivocation.
        let entry = self.ledger.entries.get(&transfer.get_key());
        let is_used = is_used && entry.is_some_and(|entry| entry.equivocation.is_none());
        (is_used && transfer.is_live() && self.cache.get(&transfer.id).is_some()).then_some(table)
    }

    /// Sends the most urgent chunk that a peer has subscribed to or requested. Returns true if
    /// there was one.
    pub(crate) fn serve_stripes(&mut self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let Some(table) = self.find_stripe_table(transfer_index) else { return false };
        let candidates = (self.peers.iter())
            .filter(|(_, peer)| is_usable(now, peer) && !peer.is_blocked)
            .filter(|(slot, _)| now >= self.transfers[transfer_index].exchanges[*slot].next_push_at)
            .filter(|(_, peer)| !peer.is_flooding(now) || self.can_serve_flooders(now))
            .filter_map(|(slot, _)| self.select_chunk(now, table, transfer_index, slot));
        let Some(OwedChunk { index, slot, .. }) = candidates.min() else { return false };
        let interval_us = self.get_push_interval_us(now, table, transfer_index, slot);
        let is_entry = table.is_root && !table.is_second_copy(slot, get_stripe(index));
        let Some(chunk) = self.read_cached_chunk(transfer_index, index) else { return false };
        let transfer = &mut self.transfers[transfer_index];
        if let Some(origin) = &mut transfer.origin {
            (origin.next_index, origin.sent_at) = (origin.next_index.max(index + 1), now);
        }
        let next_push_at = &mut transfer.exchanges[slot].next_push_at;
        *next_push_at = now.saturating_sub(PUSH_BURST_US).max(*next_push_at) + interval_us;
        if is_entry {
            transfer.exchanges[slot].first_copies.push((now, index));
        }
        transfer.exchanges[slot].push_count += 1;
        self.send_chunk(now, transfer_index, slot, None, chunk);
        true
    }

    /// Returns the least time between two chunks for the peer. Parents that all catch up at once
    /// would overflow its downlink, and on a long path each drop costs a round trip. So each uses a
    /// share of that link, in proportion to its part of the missing chunks.
    fn get_push_interval_us(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> u64 {
        let (peer, transfer) = (&self.peers[slot], &self.transfers[transfer_index]);
        let exchange = &transfer.exchanges[slot];
        let missing_count = u64::from(transfer.chunk_count - exchange.summary_count);
        let is_limited = !table.is_root
            && peer.delay.get_rtt_us() >= LIMITED_RTT_US_MIN
            && missing_count >= LIMITED_CHUNKS_MIN;
        let Some(summary) = exchange.summary.as_deref().filter(|_| is_limited) else { return 0 };
        let pushed = expand_mask(table.get_pushed_stripes(slot));
        let words = summary.full_word_count as usize..transfer.get_word_count();
        let owed =
            words.map(|word| (pushed | exchange.parked.get_word(word)) & !summary.get_word(word));
        let own_count: u64 = owed.map(|bits| u64::from(bits.count_ones())).sum();
        let queue_us = peer.loss.discount_holds(now, peer.delay.outbound_queue_us);
        let percent = if queue_us > CONGESTED_QUEUE_US {
            (own_count * CONGESTED_SHARE_PERCENT / missing_count).max(CONGESTED_SHARE_PERCENT_MIN)
        } else {
            (own_count * SHARE_PERCENT / missing_count).max(SHARE_PERCENT_MIN)
        };
        // The downlink's rate is unknown. It is assumed to be at least the uplink's, and 1 Gbit/s.
        let stripe_us = u64::from(table.neighbors[slot].stripe_ms.min(STRIPE_MS)) * MILLISECOND_US;
        stripe_us / REFERENCE_STRIPE_CHUNKS as u64 * 100 / percent
    }

    /// Returns the most urgent chunk that is owed to the peer.
    fn select_chunk(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> Option<OwedChunk> {
        let (peer, transfer) = (&self.peers[slot], &self.transfers[transfer_index]);
        let exchange = &transfer.exchanges[slot];
        let class = if peer.lateness.is_stalled() {
            ServiceClass::Stalled
        } else if !table.is_root && now > peer.chunk_sent_at + SERVICE_INTERVAL_US {
            ServiceClass::Overdue
        } else {
            ServiceClass::Regular
        };
        let indexes = list_owed_words(table, transfer, slot, peer)
            .flat_map(|(word, bits)| iterate_word(word, bits));
        let mut seen: StripeMask = 0;
        let firsts = indexes.take(4 * STRIPE_COUNT).filter(|index| {
            let bit = 1 << get_stripe(*index);
            let is_first = seen & bit == 0;
            seen |= bit;
            is_first
        });
        let chunk_us = self.pacer.get_send_time_us(1) as i64;
        // When the root repeats a failed entry's stripes, some of their chunks are already in the mesh.
        let has_returned = |index: u32| {
            let mut exchanges = transfer.exchanges.iter().enumerate();
            exchanges.any(|(slot, it)| self.router.is_forwarding(slot) && it.has_offered(index))
        };
        let chunks = firsts.map(|index| {
            let stripe = get_stripe(index);
            let is_last =
                table.is_second_copy(slot, stripe) || (table.is_root && has_returned(index));
            let position = if is_last { index + transfer.chunk_count } else { index };
            let lead_us =
                if is_last || table.is_root { 0 } else { get_lead_us(table, slot, peer, stripe) };
            let deadline_us = i64::from(position) * chunk_us - lead_us as i64;
            OwedChunk { class, deadline_us, index, slot }
        });
        let mut chunk = chunks.min()?;
        if !table.is_root && exchange.parked.contains(chunk.index) {
            // The peer's parent sends the stripe from its start, so replies begin at its end.
            let stripe = expand_mask(1 << get_stripe(chunk.index));
            let words = list_owed_words(table, transfer, slot, peer);
            chunk.index =
                words.flat_map(|(word, bits)| iterate_word(word, bits & stripe)).last()?;
        }
        Some(chunk)
    }

    /// Counts the chunks that a new subscription or request may wait behind.
    pub(crate) fn count_stripe_backlog(&self) -> usize {
        let count_owed = |(transfer_index, transfer)| {
            let table = self.find_stripe_table(transfer_index)?;
            let peers = self.peers.iter().filter(|(slot, _)| self.router.is_forwarding(*slot));
            let words = peers.flat_map(|(slot, peer)| list_owed_words(table, transfer, slot, peer));
            Some(words.map(|(_, bits)| bits.count_ones() as usize).sum::<usize>())
        };
        self.transfers.iter().enumerate().filter_map(count_owed).sum()
    }
}
