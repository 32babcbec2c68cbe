//! Downloading over a slow link, which `slow_link` has detected.
//!
//! Every chunk is requested, within one small window for all peers. Two fast replies end this mode.

use witness_commitment::CommitmentId;

use super::pull::score_importer;
use super::requests::WINDOW_CHUNKS_MAX;
use super::slow_link::FAILED_LEAD_US;
use crate::chunk_set::{ChunkSet, iterate_word};
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::{Node, TransferIndex};
use crate::peer::{Slot, Subscription};
use crate::{ChunkScheme, Timestamp};

/// The link is fast again if a chunk takes this share of the time that made it slow.
const FAST_PERCENT: u64 = 77;
/// Caps the wait for pushes to drain, and the expected wait for a reply.
const WAIT_US_MAX: u64 = 5 * SECOND_US;
/// Pushes have drained once neither a push nor a queue has been seen for this long.
const DRAIN_US: u64 = 150 * MILLISECOND_US;
/// The window grows while replies wait less than the first time, and shrinks beyond the second. Both
/// are in addition to two round trips, of which a reply may spend one behind the congestion window.
const REPLY_WAIT_BAND_US: (u64, u64) = (120 * MILLISECOND_US, 200 * MILLISECOND_US);
const WINDOW_CHUNKS_MIN: usize = 1;
const INITIAL_WINDOW_CHUNKS: usize = 2;
/// A request expires after the round trip, twice the average wait, and this margin; on an idle
/// link after half of that.
const REQUEST_MARGIN_US: u64 = 200 * MILLISECOND_US;
/// Heartbeats show a queue at least this often while it lasts.
const QUEUE_MEMORY_US: u64 = 600 * MILLISECOND_US;
/// A request is for one of this many first chunks that a peer offers.
const CHOICE_CHUNKS_MAX: usize = 64;

#[derive(Debug)]
struct Request {
    id: CommitmentId,
    index: u32,
    slot: Slot,
    requested_at: Timestamp,
    /// `SlowLink::chunk_count` at that time.
    chunk_count: u64,
}

#[derive(Debug)]
pub(crate) struct SlowLink {
    started_at: Timestamp,
    /// The chunks that have arrived since the mode began.
    chunk_count: u64,
    /// When a chunk last arrived outside the window.
    pushed_at: Timestamp,
    replied_at: Timestamp,
    /// Unanswered and unexpired, of all transfers.
    requests: Vec<Request>,
    window: usize,
    /// One fast reply proves nothing, because it may be a push that crossed the request.
    was_reply_fast: bool,
    /// The moving average of the time that a reply takes beyond the round trip.
    wait_us: u64,
    /// A link that needs less for one chunk is fast.
    fast_chunk_us: u64,
}

impl SlowLink {
    /// `started_at` is when the downlink's queue began.
    pub fn new(now: Timestamp, started_at: Timestamp, slow_chunk_us: u64) -> Self {
        Self {
            started_at,
            chunk_count: 0,
            pushed_at: now,
            replied_at: now,
            requests: Vec::new(),
            window: INITIAL_WINDOW_CHUNKS,
            was_reply_fast: false,
            wait_us: REPLY_WAIT_BAND_US.1,
            fast_chunk_us: slow_chunk_us * FAST_PERCENT / 100,
        }
    }

    /// The lowest threshold stays, because this node is no longer behind once a witness is complete.
    pub fn record_threshold(&mut self, slow_chunk_us: u64) {
        self.fast_chunk_us = self.fast_chunk_us.min(slow_chunk_us * FAST_PERCENT / 100);
    }

    /// Returns true if `chunk_count` chunks in `duration_us` are too many for a slow link. The first
    /// one may have been partly received before.
    fn is_fast(&self, chunk_count: u64, duration_us: u64) -> bool {
        chunk_count.saturating_sub(1) * self.fast_chunk_us > duration_us
    }

    /// The last pushes show the link's rate, and so the window that the first requests need.
    fn record_push(&mut self, now: Timestamp, rtt_us: u64) {
        if self.replied_at <= self.pushed_at {
            let window =
                self.chunk_count * (rtt_us + REPLY_WAIT_BAND_US.0) / (now - self.started_at);
            self.window = self.window.max(window as usize).min(WINDOW_CHUNKS_MAX);
        }
        self.pushed_at = now;
    }

    /// Adapts the window to the reply to `requests[position]`. Returns true if the link is fast.
    fn record_reply(&mut self, now: Timestamp, position: usize, rtt_us: u64) -> bool {
        let is_full = self.requests.len() >= self.window;
        let request = self.requests.remove(position);
        let duration_us = now - request.requested_at;
        let wait_us = duration_us.saturating_sub(rtt_us);
        self.wait_us = ((3 * self.wait_us + wait_us) / 4).max(wait_us / 2);
        self.replied_at = now;
        if wait_us > REPLY_WAIT_BAND_US.1 + rtt_us {
            self.window = (self.window - 1).max(WINDOW_CHUNKS_MIN);
        } else if wait_us < REPLY_WAIT_BAND_US.0 + rtt_us && is_full {
            self.window = (self.window + 1).min(WINDOW_CHUNKS_MAX);
        }
        // All chunks that arrived meanwhile, or at least this one, passed the link in that time.
        let chunk_count = self.chunk_count - request.chunk_count;
        let is_fast = chunk_count > 0
            && (wait_us < self.fast_chunk_us || self.is_fast(chunk_count, duration_us));
        std::mem::replace(&mut self.was_reply_fast, is_fast) && is_fast
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Adapts the window to a chunk that has arrived, and refills it.
    pub(crate) fn record_slow_chunk(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        index: u32,
    ) {
        let Some(link) = &mut self.slow_link else { return };
        let transfer = &self.transfers[transfer_index];
        link.chunk_count += u64::from(index + 1 < transfer.chunk_count);
        let rtt_us = self.peers[slot].delay.get_rtt_us();
        let is_answered = |it: &Request| (it.index, it.slot, it.id) == (index, slot, transfer.id);
        let are_replies_fast = match link.requests.iter().position(is_answered) {
            Some(position) => link.record_reply(now, position, rtt_us),
            None => {
                link.record_push(now, rtt_us);
                false
            }
        };
        // Many pushes in parallel complete late, also on a link that is several times faster.
        if are_replies_fast || link.is_fast(link.chunk_count, now - link.started_at) {
            self.end_slow_link(now);
        }
        self.fill_slow_window(now);
    }

    fn expire_slow_requests(&mut self, now: Timestamp) {
        let Some(link) = &mut self.slow_link else { return };
        let mut late_slots = Vec::new();
        // A link that has a queue and completes no chunk is slower than any reply has shown yet.
        let is_queued = now < self.congestion.sampled_at + QUEUE_MEMORY_US;
        let replied_at = link.replied_at;
        link.requests.retain(|&Request { id, index, slot, requested_at, .. }| {
            let is_open = self.transfers.iter().any(|transfer| {
                transfer.id == id
                    && !transfer.held.contains(index)
                    && transfer.exchanges[slot].requested.contains(index)
            });
            let timeout_us = match (replied_at > requested_at, is_queued) {
                (true, _) => 2 * link.wait_us + REQUEST_MARGIN_US,
                (false, true) => WAIT_US_MAX,
                (false, false) => link.wait_us + REQUEST_MARGIN_US / 2,
            };
            let is_late =
                is_open && now > requested_at + self.peers[slot].delay.get_rtt_us() + timeout_us;
            late_slots.extend(is_late.then_some(slot));
            is_open && !is_late
        });
        late_slots.into_iter().for_each(|slot| self.demote_peer(now, slot));
    }

    /// Returns true while any missing chunk may still be on its way as a push.
    fn is_draining(&self, now: Timestamp, link: &SlowLink) -> bool {
        let is_unacknowledged = self.peers.iter().any(|(_, peer)| {
            peer.subscription == Subscription::Withdrawing
                && peer.expected_by + FAILED_LEAD_US > link.started_at
        });
        is_unacknowledged
            && now < link.pushed_at.max(self.congestion.sampled_at) + DRAIN_US
            && now < link.started_at + WAIT_US_MAX
    }

    /// Requests first for the blocks that can still be on time, then for the nearest to completion.
    pub(crate) fn fill_slow_window(&mut self, now: Timestamp) {
        self.expire_slow_requests(now);
        let Some(link) = &self.slow_link else { return };
        let window = if self.is_draining(now, link) { 0 } else { link.window };
        let mut room = window.saturating_sub(link.requests.len());
        // A low estimate: giving up on a block that is barely in time costs more than the reverse.
        let chunk_us = link.wait_us / link.window as u64 * 3 / 4;
        let mut order: Vec<_> = (self.transfers.iter().enumerate())
            .filter(|(_, transfer)| !transfer.is_complete())
            .map(|(transfer_index, transfer)| {
                let missing_count = u64::from(transfer.chunk_count - transfer.held_count);
                let is_late = now + missing_count * chunk_us > transfer.live_until;
                (is_late, if is_late { missing_count } else { transfer.live_until }, transfer_index)
            })
            .collect();
        order.sort_unstable();
        for (_, _, transfer_index) in order {
            if room == 0 {
                // Waiting for the link is no stall.
                self.transfers[transfer_index].progressed_at = now;
            } else {
                room -= self.request_slow_chunks(now, transfer_index, room);
            }
        }
    }

    /// Returns the peers that offer chunks of the transfer, the best first.
    fn rank_slow_servers(&self, now: Timestamp, transfer_index: TransferIndex) -> Vec<Slot> {
        let Some(link) = &self.slow_link else { return Vec::new() };
        let exchanges = &self.transfers[transfer_index].exchanges;
        let mut servers = self.peers.list_slots();
        servers.retain(|slot| !exchanges[*slot].offers.is_empty());
        servers.sort_by_cached_key(|&slot| {
            let peer = &self.peers[slot];
            // A server's heartbeats wait behind its replies, so its silence means nothing.
            let is_silent = peer.get_silence_us(now) > link.wait_us
                && link.requests.iter().all(|it| it.slot != slot);
            let delay_us = peer.delay.get_rtt_us() + peer.queue_age_us;
            (is_silent, peer.account.ranking.is_demoted(now), !peer.is_subscriber, delay_us)
        });
        servers
    }

    /// Requests up to `count_max` chunks from the best peers that offer them. Returns their number.
    fn request_slow_chunks(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        count_max: usize,
    ) -> usize {
        let mut room = count_max;
        for slot in self.rank_slow_servers(now, transfer_index) {
            let indexes = self.open_slow_requests(now, transfer_index, slot, room);
            self.send_request(slot, self.transfers[transfer_index].id, &indexes);
            room -= indexes.len();
            if room == 0 {
                break;
            }
        }
        count_max - room
    }

    /// Selects up to `count_max` chunks that the peer in `slot` offers, and enters them in the window.
    fn open_slow_requests(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        mut count_max: usize,
    ) -> Vec<u32> {
        let Some(link) = &mut self.slow_link else { return Vec::new() };
        let transfer = &mut self.transfers[transfer_index];
        let (id, held, exchange) = (transfer.id, &transfer.held, &mut transfer.exchanges[slot]);
        while exchange
            .offers
            .pop_front_if(|it| it.bits & !held.get_word(it.word_index) == 0)
            .is_some()
        {}
        if self.peers[slot].account.ranking.is_demoted(now) && exchange.useful_bytes == 0 {
            count_max = usize::from(link.requests.iter().all(|it| it.slot != slot));
        }
        let mut open = ChunkSet::default();
        for request in link.requests.iter().filter(|it| it.id == id) {
            open.insert(request.index);
        }
        let offered = exchange.offers.iter().flat_map(|offer| {
            let word = offer.word_index;
            let excluded =
                held.get_word(word) | open.get_word(word) | exchange.requested.get_word(word);
            iterate_word(word, offer.bits & !excluded)
        });
        // Each node has its own order, or a sole holder would send the same chunks to all of them.
        let mut indexes: Vec<u32> = offered.take(CHOICE_CHUNKS_MAX.max(count_max)).collect();
        indexes.sort_unstable_by_key(|index| score_importer(&self.config.identity, *index));
        indexes.truncate(count_max);
        indexes.retain(|index| exchange.requested.insert(*index));
        let chunk_count = link.chunk_count;
        let build_request = |&index| Request { id, index, slot, requested_at: now, chunk_count };
        link.requests.extend(indexes.iter().map(build_request));
        indexes
    }
}
