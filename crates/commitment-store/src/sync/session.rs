//! The open requests on one connection, which the peer answers in order.
//!
//! A request for heights at which the peer is awaited is sent at once, because its timeout is running.
//! Every other request waits for the budget of that peer, so honest nodes never pause each other's reads.

use std::collections::VecDeque;

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};
use witness_wire::{SyncReply, SyncRequest};

use super::repair::Repair;
use super::segments::{self, find_needed_heights, list_live_segments};
use super::{ReadBudget, SyncState};
use crate::BlockId;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::{SEGMENT_OPEN_REQUESTS_MAX, SYNC_DIGESTS_MAX};

/// A peer that is not ready, or whose schedule lags, is asked again after a quarter of the
/// time since `backoff_started_at`, within these.
const POLL_US_MIN: u64 = 50 * MILLISECOND_US;
const POLL_US_MAX: u64 = SECOND_US;
/// The same for the live segments.
const LIVE_POLL_US: u64 = 100 * MILLISECOND_US;
/// The digests and turns in the request after a truncated page, which covers few of them. Each complete
/// reply quadruples the limit.
const ITEM_LIMIT_MIN: usize = 8;
/// Exceeds the signers whose announcements count as live.
const LIVE_PRODUCERS_MAX: usize = 32;

/// The kinds take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestKind {
    /// Catch-up for one live segment.
    Live,
    /// Catch-up for any heights.
    History,
    /// Repair of a few heights.
    Query,
    Repair,
    /// For an archive's final heights. It is sent only while no other request is open.
    Survey,
}

impl RequestKind {
    pub fn is_catch_up(self) -> bool {
        matches!(self, Self::Live | Self::History)
    }
}

#[derive(Debug)]
pub(super) struct OpenRequest {
    pub kind: RequestKind,
    pub request: SyncRequest,
    /// For catch-up, the heights for which the reply counts.
    pub heights: HeightSet,
    /// By the clock of catch-up.
    pub sent_at: Timestamp,
    /// The table's size when it was sent.
    pub entry_count: usize,
}

#[derive(Debug)]
pub(super) struct Session {
    pub identity: PublicKey,
    /// Until its `Hello`, the peer gets one request for all heights.
    pub has_sent_hello: bool,
    pub open_requests: VecDeque<OpenRequest>,
    pub repair: Repair,
    /// The least recently used one is first.
    kinds: [RequestKind; 4],
    item_limit: usize,
    /// The producers of the latest live requests, newest first. They take turns too.
    live_producers: VecDeque<PublicKey>,
    /// The heights that catch-up has requested, or is about to.
    pending_heights: HeightSet,
    /// The time of the connection, or of the last change of the schedule.
    backoff_started_at: Timestamp,
    poll_at: Timestamp,
    live_poll_at: Timestamp,
}

impl Session {
    /// Catch-up must know that `identity` is connected.
    pub fn new(now: Timestamp, identity: PublicKey, state: &SyncState) -> Self {
        use RequestKind::*;
        let mut kinds = [History, Live, Query, Repair];
        // The first reply normally covers all heights. A peer must not avoid the live ones by reconnecting.
        if state.catch_up.tallies.timer.has_start_ended() {
            kinds.swap(0, 1);
        }
        Self {
            identity,
            has_sent_hello: false,
            open_requests: VecDeque::new(),
            repair: Default::default(),
            kinds,
            item_limit: SYNC_DIGESTS_MAX,
            live_producers: VecDeque::new(),
            pending_heights: find_needed_heights(state, &identity, &HeightSet::default()),
            backoff_started_at: now,
            poll_at: now + POLL_US_MIN,
            live_poll_at: now + LIVE_POLL_US,
        }
    }

    /// Asks again for `heights`. The peers' schedules change at about the same time, so the backoff restarts.
    pub fn invalidate_heights(&mut self, now: Timestamp, heights: &HeightSet, state: &SyncState) {
        self.open_requests.iter_mut().for_each(|it| it.heights = it.heights.difference(heights));
        let needed = find_needed_heights(state, &self.identity, heights).intersection(heights);
        self.pending_heights = self.pending_heights.union(&needed);
        (self.backoff_started_at, self.poll_at) = (now, now);
    }

    /// Adds the heights that are due to `pending_heights`.
    pub fn poll_heights(&mut self, now: Timestamp, live_heights: &HeightSet, state: &SyncState) {
        if self.pending_heights.is_empty() && now >= self.poll_at {
            let next =
                list_live_segments(state.chain, state.catch_up.get_first_open_height(state.chain));
            let watched = live_heights.union(&next.iter().map(|it| it.first..=it.last).collect());
            self.pending_heights = find_needed_heights(state, &self.identity, &watched);
            self.delay_poll(now);
        } else if !live_heights.is_empty() && now >= self.live_poll_at {
            let needed = find_needed_heights(state, &self.identity, live_heights);
            self.pending_heights = self.pending_heights.union(&needed.intersection(live_heights));
            self.live_poll_at = now + LIVE_POLL_US;
        }
    }

    fn delay_poll(&mut self, now: Timestamp) {
        self.poll_at = now + ((now - self.backoff_started_at) / 4).clamp(POLL_US_MIN, POLL_US_MAX);
    }

    /// Opens the next request that is due.
    pub fn open_request(
        &mut self,
        now: Timestamp,
        live_segments: &[Heights],
        budget: ReadBudget,
        state: &mut SyncState,
    ) -> Option<&SyncRequest> {
        let count_max = if self.has_sent_hello { SEGMENT_OPEN_REQUESTS_MAX } else { 1 };
        if self.open_requests.len() >= count_max {
            return None;
        }
        if let Some(height) = state.chain.get_finalized_height() {
            self.pending_heights.remove(Heights::new(0, height));
        }
        let has_budget = budget.get_debt_end() <= now;
        let may_repair = has_budget && self.open_requests.iter().all(|it| it.kind.is_catch_up());
        let mut heights = HeightSet::default();
        let (index, request) = self.kinds.into_iter().enumerate().find_map(|(index, kind)| {
            let request = match kind {
                RequestKind::Live | RequestKind::History => {
                    heights = self.select_heights(kind, live_segments, has_budget, state)?;
                    let item_limit =
                        if kind == RequestKind::Live { ITEM_LIMIT_MIN } else { self.item_limit };
                    segments::build_request(&mut heights, &self.identity, item_limit, state)?
                }
                RequestKind::Survey => return None,
                _ if !may_repair => return None,
                RequestKind::Repair if !self.pending_heights.is_empty() => return None,
                RequestKind::Query | RequestKind::Repair => {
                    let blocks = self.repair.select_blocks(
                        now,
                        kind,
                        budget.get_used_percent(now),
                        state.chain,
                    )?;
                    state.table.build_request(state.chain, None, blocks, self.item_limit)
                }
            };
            Some((index, request))
        })?;
        let (kind, sent_at) = (self.kinds[index], state.catch_up.tallies.timer.clock);
        self.kinds[index..].rotate_left(1);
        if let Some(turn) = request.get_turns().first().filter(|_| kind == RequestKind::Live) {
            self.live_producers.push_front(turn.producer);
            self.live_producers.truncate(LIVE_PRODUCERS_MAX);
        }
        let entry_count = state.table.count_entries();
        self.open_requests.push_back(OpenRequest { kind, request, heights, sent_at, entry_count });
        state.catch_up.tallies.edit_timeouts(self.identity, |peer| {
            peer.requested_at.get_or_insert(sent_at);
            peer.silent_since.get_or_insert(sent_at);
        });
        self.open_requests.back().map(|open| &open.request)
    }

    /// Returns the pending heights of the first range that has no open request of `kind`. Polls come last.
    fn select_heights(
        &self,
        kind: RequestKind,
        live_segments: &[Heights],
        has_budget: bool,
        state: &SyncState,
    ) -> Option<HeightSet> {
        self.pending_heights.get_bounds()?;
        let mut ranges = live_segments.to_vec();
        if kind == RequestKind::Live {
            ranges.sort_by_cached_key(|range| {
                let producer = state.chain.get_schedule().get_producer(range.first);
                self.live_producers.iter().rev().rposition(|it| Some(*it) == producer)
            });
        } else {
            // A producer's commitments in its future turns do not delay the past ones.
            let header_height = state.chain.get_header_height().filter(|_| self.has_sent_hello);
            ranges = Heights::ALL.split_at(header_height.unwrap_or(0)).collect();
        }
        let peer = &state.catch_up.tallies.get_peers()[&self.identity];
        let is_free = |range: &&Heights| {
            self.pending_heights.overlaps(**range)
                && !self
                    .open_requests
                    .iter()
                    .any(|it| it.kind == kind && it.heights.overlaps(**range))
        };
        ranges.iter().filter(is_free).find_map(|range| {
            let heights = self.pending_heights.intersect_range(*range);
            let unheard = heights.intersection(&peer.find_heights(|vote| vote.stage.is_none()));
            match unheard.is_empty() {
                true => has_budget.then_some(heights),
                false => (has_budget || peer.waits.for_reply).then_some(unheard),
            }
        })
    }

    /// Applies the reply to `open`. If it is truncated, `truncation` has the next block and whether the page is full.
    pub fn record_reply(
        &mut self,
        now: Timestamp,
        open: &OpenRequest,
        reply: &SyncReply,
        truncation: Option<(BlockId, bool)>,
        state: &mut SyncState,
    ) {
        let next_sent_at = self.open_requests.front().map(|it| it.sent_at);
        state.catch_up.tallies.edit_timeouts(self.identity, |peer| {
            (peer.requested_at, peer.silent_since) = (next_sent_at, next_sent_at)
        });
        if matches!(open.kind, RequestKind::History | RequestKind::Repair) {
            self.item_limit =
                truncation.map_or(SYNC_DIGESTS_MAX.min(4 * self.item_limit), |_| ITEM_LIMIT_MIN);
        }
        if matches!(open.kind, RequestKind::Query | RequestKind::Repair) {
            let below_request = open.request.first_height.checked_sub(1).map(BlockId::build_last);
            let next_block = truncation.map(|(block, _)| block).or(below_request);
            self.repair.advance_cursor(now, open.kind, next_block, state.chain);
        } else if open.kind.is_catch_up() {
            let get_hop_limit =
                |state: &SyncState| state.catch_up.tallies.get_peers()[&self.identity].hop_limit;
            let previous_hop_limit = get_hop_limit(state);
            let heard = segments::record_reply(open, reply, truncation, self.identity, state);
            self.pending_heights = self.pending_heights.difference(&heard);
            // The end of a recovery's wait takes one poll for each hop.
            if state.catch_up.recovery.is_active && get_hop_limit(state) < previous_hop_limit {
                self.backoff_started_at = now;
            }
            if open.kind == RequestKind::History {
                self.delay_poll(now);
            }
        }
    }
}
