//! Downloading over a link of a few Mbit/s.
//!
//! Dozens of peers push independently, and their socket buffers hold many seconds of such a link.
//! Old blocks then delay new ones, heartbeats time out, and repair repeats what is already queued.
//! So a node that finds its downlink this slow unsubscribes, which also ends its duties, and requests
//! every chunk within one small window for all peers. Two fast replies end this mode.

use witness_commitment::{CHUNK_LEN, CommitmentId};

use super::pull::score_importer;
use super::requests::WINDOW_CHUNKS_MAX;
use super::{Node, TransferIndex};
use crate::chunk_set::iterate_word;
use crate::downlink::Downlink;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::peer::{Slot, Subscription};
use crate::{ChunkScheme, Timestamp};

/// A link is slow if one chunk takes longer: 40 Mbit/s.
const SLOW_CHUNK_US: u64 = 13 * MILLISECOND_US;
/// It is fast again if one takes less.
const FAST_CHUNK_US: u64 = 10 * MILLISECOND_US;
/// A heartbeat with a longer queueing delay has waited behind chunks.
const QUEUE_US: u64 = 25 * MILLISECOND_US;
/// A queue at a low rate for this long starts the mode. A pause this long ends a `Congestion`.
const DETECTION_US: u64 = 60 * MILLISECOND_US;
/// A peer that fell silent this long before the congestion has failed, and says nothing about it.
const FAILED_LEAD_US: u64 = 300 * MILLISECOND_US;
/// On a younger connection, heartbeats wait for the congestion window instead of the link.
const SLOW_START_RTT_COUNT: u64 = 16;
/// Caps the wait for pushes to drain, and the expected wait for a reply.
const WAIT_US_MAX: u64 = 5 * SECOND_US;
/// Pushes have drained once neither a push nor a queue has been seen for this long.
const DRAIN_US: u64 = 150 * MILLISECOND_US;
/// The window grows while replies wait less than the first time beyond the round trip, and shrinks
/// beyond the second.
const REPLY_WAIT_BAND_US: (u64, u64) = (120 * MILLISECOND_US, 200 * MILLISECOND_US);
const WINDOW_CHUNKS_MIN: usize = 1;
const INITIAL_WINDOW_CHUNKS: usize = 2;
/// The window after pushes have arrived in close succession.
const FAST_PUSH_WINDOW_CHUNKS: usize = 4;
/// A request expires after the round trip, twice the average wait, and this margin; on an idle
/// link after half of that.
const REQUEST_MARGIN_US: u64 = 200 * MILLISECOND_US;
/// Heartbeats show a queue at least this often while it lasts.
const QUEUE_MEMORY_US: u64 = 600 * MILLISECOND_US;
/// A request is for one of this many first chunks that a peer offers.
const CHOICE_CHUNKS_MAX: usize = 64;
/// The mode ends if the link has had no queue for this long.
const LIFETIME_US: u64 = 60 * SECOND_US;

/// The latest period during which the downlink had a queue.
#[derive(Debug, Default)]
pub(super) struct Congestion {
    started_at: Timestamp,
    sampled_at: Timestamp,
    /// The node's total at `started_at`.
    received_bytes: u64,
}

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
pub(super) struct SlowLink {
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
}

impl<S: ChunkScheme> Node<S> {
    /// Returns false if the peer in `slot` must not push to this node. A sentry keeps its private
    /// peers' pushes, because a producer among them hands its chunks over that way.
    pub(super) fn accepts_pushes(&self, slot: Slot) -> bool {
        self.slow_link.is_none() || (self.topology.has_cell() && self.peers[slot].cell.is_none())
    }

    /// Returns true if the downlink is slow, or has just begun to look so.
    pub(super) fn is_link_slow(&self, now: Timestamp) -> bool {
        self.slow_link.is_some()
            || (self.congestion.sampled_at > 0
                && now < self.congestion.sampled_at + DETECTION_US
                && self.is_rate_low(now))
    }

    pub(super) fn count_received_bytes(&self) -> u64 {
        self.counters.chunk_bytes_received + self.counters.padding_bytes_received
    }

    /// Judges the rate since the congestion began. Its first chunk was partly received before.
    fn is_rate_low(&self, now: Timestamp) -> bool {
        let byte_count = self.count_received_bytes() - self.congestion.received_bytes;
        (byte_count / CHUNK_LEN as u64).saturating_sub(1) * SLOW_CHUNK_US
            <= now - self.congestion.started_at
    }

    /// Returns true if the heartbeats of most peers are delayed, which only this node's downlink
    /// explains. A heartbeat behind a chunk may not have arrived at all.
    fn has_downlink_queue(&self, now: Timestamp) -> bool {
        let is_continued = now < self.congestion.sampled_at + DETECTION_US;
        let started_at = if is_continued { self.congestion.started_at } else { now };
        let (mut peer_count, mut delayed_count, mut silent_count) = (0, 0, 0);
        for (_, peer) in self.peers.iter() {
            let is_warm = now > peer.connected_at + SLOW_START_RTT_COUNT * peer.delay.get_rtt_us();
            if is_warm && peer.expected_by + FAILED_LEAD_US > started_at {
                peer_count += 1;
                let queue_us = peer.loss.discount_holds(now, peer.delay.inbound_queue_us);
                let is_silent =
                    peer.loss.discount_holds(now, now.saturating_sub(peer.expected_by)) > 0;
                delayed_count += u32::from(!is_silent && queue_us > QUEUE_US);
                silent_count += u32::from(is_silent);
            }
        }
        peer_count > 1 && delayed_count > 0 && (delayed_count + silent_count) * 3 >= peer_count * 2
    }

    pub(super) fn update_slow_link(&mut self, now: Timestamp) {
        let has_queue =
            self.transfers.iter().any(|it| !it.is_complete()) && self.has_downlink_queue(now);
        if has_queue {
            if now >= self.congestion.sampled_at + DETECTION_US {
                let received_bytes = self.count_received_bytes();
                self.congestion = Congestion { started_at: now, sampled_at: now, received_bytes };
            }
            self.congestion.sampled_at = now;
        }
        if self.slow_link.is_some() {
            if now > self.congestion.sampled_at + LIFETIME_US {
                self.end_slow_link(now);
            }
            self.fill_slow_window(now);
        } else if has_queue
            && now >= self.congestion.started_at + DETECTION_US
            && self.is_rate_low(now)
        {
            self.start_slow_link(now);
        }
    }

    fn start_slow_link(&mut self, now: Timestamp) {
        // If most peers have unsubscribed too, no member would be left to perform duties.
        let subscriber_count = self.peers.iter().filter(|(_, peer)| peer.is_subscriber).count();
        if self.topology.has_cell() && subscriber_count * 2 <= self.peers.len() {
            return;
        }
        // The uplink is probably as slow, and only chunks that wait in the core have priorities.
        self.pacer.minimize_rate();
        self.slow_link = Some(SlowLink {
            started_at: self.congestion.started_at,
            chunk_count: 0,
            pushed_at: now,
            replied_at: now,
            requests: Vec::new(),
            was_reply_fast: false,
            window: INITIAL_WINDOW_CHUNKS,
            wait_us: REPLY_WAIT_BAND_US.1,
        });
        self.peers.list_slots().into_iter().for_each(|slot| self.enforce_budgets(now, slot));
    }

    fn end_slow_link(&mut self, now: Timestamp) {
        (self.slow_link, self.congestion) = Default::default();
        self.downlink = Downlink::default();
        self.pacer.restore_rate();
        self.peers.list_slots().into_iter().for_each(|slot| self.enforce_budgets(now, slot));
    }

    /// Adapts the window to a chunk that has arrived, and refills it.
    pub(super) fn record_slow_chunk(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        index: u32,
    ) {
        let Some(link) = &mut self.slow_link else { return };
        let transfer = &self.transfers[transfer_index];
        link.chunk_count += u64::from(index + 1 < transfer.chunk_count);
        // Many pushes in parallel complete late, also on a link that is several times faster.
        if link.chunk_count.saturating_sub(1) * FAST_CHUNK_US > now - link.started_at {
            return self.end_slow_link(now);
        }
        let is_full = link.requests.len() >= link.window;
        let is_answered = |it: &Request| (it.id, it.index, it.slot) == (transfer.id, index, slot);
        let Some(position) = link.requests.iter().position(is_answered) else {
            if now < link.pushed_at + REPLY_WAIT_BAND_US.0 {
                link.window = link.window.max(FAST_PUSH_WINDOW_CHUNKS);
            }
            link.pushed_at = now;
            return self.fill_slow_window(now);
        };
        let request = link.requests.remove(position);
        let duration_us = now - request.requested_at;
        let wait_us = duration_us.saturating_sub(self.peers[slot].delay.get_rtt_us());
        link.wait_us = ((3 * link.wait_us + wait_us) / 4).max(wait_us / 2);
        link.replied_at = now;
        if wait_us > REPLY_WAIT_BAND_US.1 {
            link.window = (link.window - 1).max(WINDOW_CHUNKS_MIN);
        } else if wait_us < REPLY_WAIT_BAND_US.0 && is_full {
            link.window = (link.window + 1).min(WINDOW_CHUNKS_MAX);
        }
        // All chunks that arrived meanwhile, or at least this one, passed the link in that time.
        let chunk_count = link.chunk_count - request.chunk_count;
        let is_fast = chunk_count > 0
            && (wait_us < FAST_CHUNK_US || (chunk_count - 1) * FAST_CHUNK_US > duration_us);
        let was_fast = std::mem::replace(&mut link.was_reply_fast, is_fast);
        if is_fast && was_fast {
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
    fn fill_slow_window(&mut self, now: Timestamp) {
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
            }
            while room > 0 && self.request_slow_chunk(now, transfer_index) {
                room -= 1;
            }
        }
    }

    /// Requests one chunk from the best peer that offers one. Returns false if none does.
    fn request_slow_chunk(&mut self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let Some(link) = &mut self.slow_link else { return false };
        let transfer = &mut self.transfers[transfer_index];
        let id = transfer.id;
        let is_open = |index| link.requests.iter().any(|it| (it.id, it.index) == (id, index));
        let candidates = self.peers.iter().filter_map(|(slot, peer)| {
            let exchange = &transfer.exchanges[slot];
            let offered = exchange.offers.iter().flat_map(|offer| {
                let word = offer.word_index;
                let excluded = transfer.held.get_word(word) | exchange.requested.get_word(word);
                iterate_word(word, offer.bits & !excluded)
            });
            // Each node has its own order, or a sole holder would send the same chunks to all of them.
            let unopened = offered.filter(|index| !is_open(*index)).take(CHOICE_CHUNKS_MAX);
            let index =
                unopened.min_by_key(|index| score_importer(&self.config.identity, *index))?;
            // A server's heartbeats wait behind its replies, so its silence means nothing.
            let is_serving = link.requests.iter().any(|it| it.slot == slot);
            let is_silent = !is_serving && peer.get_silence_us(now) > link.wait_us;
            let is_demoted = peer.account.ranking.is_demoted(now);
            if is_demoted && is_serving && exchange.useful_bytes == 0 {
                return None;
            }
            let delay_us = peer.delay.get_rtt_us() + peer.queue_age_us;
            Some(((is_silent, is_demoted, !peer.is_subscriber, delay_us), slot, index))
        });
        let Some((_, slot, index)) = candidates.min() else { return false };
        transfer.exchanges[slot].requested.insert(index);
        link.requests.push(Request {
            id,
            index,
            slot,
            requested_at: now,
            chunk_count: link.chunk_count,
        });
        self.send_request(slot, id, &[index]);
        true
    }
}
