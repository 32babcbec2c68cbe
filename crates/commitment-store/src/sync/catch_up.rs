//! When a node has heard enough peers to know the choices that it may have lost.
//!
//! A *round* covers a range of heights: all of them after a start, and later those for which an
//! earlier round had to drop an item. A height is confirmed when one of these holds:
//!
//! 1. Three ready peers have covered it, or all peers have and are ready.
//! 2. One ready peer has covered it, the timeout has passed, and no peer that is still sending
//!    pages has yet to reach it.
//! 3. A majority of the peers have completed a pass and have each heard a majority of theirs, and
//!    either all peers have replied, or one has covered it and the timeout has passed. A whole
//!    network starts this way.
//!
//! A peer covers no height above its schedule, because it has dropped those announcements. If only
//! such heights are left, the node is ready, and a further round confirms them.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};
use witness_wire::SyncStage;

use crate::chain::Chain;
use crate::heights::Heights;

const READY_PEER_COUNT: usize = 3;
/// A peer that sends no page for this long counts as unreachable.
const TIMEOUT_US: u64 = SECOND_US;
/// A longer gap between two calls means that this process was paused, and could read no reply.
const CLOCK_STEP_US_MAX: u64 = 200 * MILLISECOND_US;

/// How far one pass has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Page {
    pub stage: SyncStage,
    pub last_scheduled_height: u64,
    /// The lowest covered height, or `None` if the pass is complete.
    pub covered_from: Option<u64>,
    /// False for a page that any peer could repeat without end.
    pub is_progress: bool,
}

#[derive(Debug, Default)]
struct Vote {
    /// The heights that a pass of this peer has covered while the peer was ready.
    ready_heights: Option<Heights>,
    /// The highest stage of a complete pass.
    stage: Option<SyncStage>,
    /// The highest `last_scheduled_height` of a complete pass.
    last_height: Option<u64>,
    /// During a pass: the lowest covered height, and when a page last covered a known commitment.
    progress: Option<(u64, Timestamp)>,
}

#[derive(Debug)]
struct Round {
    /// The heights that are not confirmed yet. The range shrinks from the top.
    heights: Heights,
    votes: BTreeMap<PublicKey, Vote>,
    first_ready_reply_at: Option<Timestamp>,
    majority_at: Option<Timestamp>,
}

impl Round {
    fn new(heights: Heights) -> Self {
        Self { heights, votes: BTreeMap::new(), first_ready_reply_at: None, majority_at: None }
    }

    /// Returns the highest height of the round at which a commitment can be admitted.
    fn get_last_height(&self, chain: &Chain) -> u64 {
        self.heights.last.min(chain.get_last_scheduled_height())
    }

    /// Returns true if a peer has completed a pass that covers `height`.
    fn is_covered(&self, height: u64) -> bool {
        self.votes.values().any(|vote| vote.last_height >= Some(height))
    }
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    round: Option<Round>,
    round_number: u64,
    is_ready: bool,
    private_peers: BTreeSet<PublicKey>,
    /// Without private peers. `None` until the node has set it.
    known_peer_count: Option<usize>,
    /// Covers every item that a round dropped for the schedule, its length or the store's size.
    dropped_heights: Option<Heights>,
    /// The heights at which a round dropped a block for `BLOCKS_PER_HEIGHT_MAX`.
    overfull_heights: BTreeSet<u64>,
    /// The time for which this process has been running, and the last `now`.
    clock: (Timestamp, Timestamp),
}

impl CatchUp {
    pub fn new(now: Timestamp, private_peers: BTreeSet<PublicKey>) -> Self {
        Self {
            round: Some(Round::new(Heights::ALL)),
            round_number: 0,
            is_ready: false,
            private_peers,
            known_peer_count: None,
            dropped_heights: None,
            overfull_heights: BTreeSet::new(),
            clock: (0, now),
        }
    }

    pub fn set_known_peer_count(&mut self, count: usize) {
        self.known_peer_count = Some(count);
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn is_confirmed(&self, height: u64) -> bool {
        self.round.as_ref().is_none_or(|round| !round.heights.contains(height))
    }

    /// Returns the heights above those of the round.
    pub fn get_confirmed_heights(&self) -> Option<Heights> {
        Some(Heights::new(self.round.as_ref()?.heights.last.checked_add(1)?, u64::MAX))
    }

    pub fn get_stage(&self) -> SyncStage {
        match &self.round {
            Some(round) if !self.is_ready => {
                match self.has_majority(round, SyncStage::CatchingUp) {
                    true => SyncStage::HeardMajority,
                    false => SyncStage::CatchingUp,
                }
            }
            _ => SyncStage::Ready,
        }
    }

    /// Returns the number and the heights of the round, if it still needs a pass of `identity`.
    pub fn get_needed_pass(&self, identity: &PublicKey, chain: &Chain) -> Option<(u64, Heights)> {
        let round = self.round.as_ref()?;
        let is_complete = round.votes.get(identity).is_some_and(|vote| {
            vote.stage == Some(SyncStage::Ready)
                && vote.last_height >= Some(round.get_last_height(chain))
        });
        (!is_complete).then_some((self.round_number, round.heights))
    }

    /// Starts a round for `heights`, which absorbs the present one.
    pub fn start_round(&mut self, heights: Heights) {
        let unconfirmed = self.round.as_ref().map(|round| round.heights);
        self.round = Some(Round::new(heights.join(unconfirmed)));
        self.round_number += 1;
    }

    pub fn mark_dropped(&mut self, heights: Heights) {
        self.dropped_heights = Some(heights.join(self.dropped_heights));
    }

    /// Starts a round for the dropped items within `heights`, which may be admissible now.
    pub fn repeat_dropped(&mut self, heights: Heights) {
        if let Some(heights) = self.dropped_heights.and_then(|dropped| dropped.intersect(heights)) {
            self.start_round(heights);
        }
    }

    pub fn mark_overfull(&mut self, height: u64) {
        self.overfull_heights.insert(height);
    }

    pub fn is_overfull(&self, height: u64) -> bool {
        self.overfull_heights.contains(&height)
    }

    pub fn remove_marks_below(&mut self, open_heights: Heights) {
        self.overfull_heights = self.overfull_heights.split_off(&open_heights.first);
        self.dropped_heights = self.dropped_heights.and_then(|it| it.intersect(open_heights));
    }

    pub fn record_page(&mut self, round_number: u64, identity: PublicKey, page: Page) {
        let Some(round) = self.round.as_mut().filter(|_| round_number == self.round_number) else {
            return;
        };
        let Page { stage, last_scheduled_height, covered_from, is_progress } = page;
        let (vote, clock) = (round.votes.entry(identity).or_default(), self.clock.0);
        let last_height = last_scheduled_height.min(round.heights.last);
        if stage == SyncStage::Ready && covered_from <= Some(last_height) {
            let covered = Heights::new(covered_from.unwrap_or(0), last_height);
            let earlier =
                vote.ready_heights.filter(|it| it.last.saturating_add(1) >= covered.first);
            vote.ready_heights = Some(covered.join(earlier));
        }
        if stage == SyncStage::Ready && last_height >= round.heights.first {
            round.first_ready_reply_at.get_or_insert(clock);
        }
        match covered_from {
            None => {
                vote.stage = vote.stage.max(Some(stage));
                vote.last_height = vote.last_height.max(Some(last_height));
                vote.progress = None;
            }
            // A repeated pass must not extend the timeout again.
            Some(height) if is_progress && vote.progress.is_none_or(|(from, _)| height < from) => {
                vote.progress = Some((height, clock)).filter(|_| vote.stage.is_none());
            }
            Some(_) => {}
        }
    }

    /// Returns how many peers form the electorate, and how many of them completed a pass at `stage`.
    fn count_votes(&self, round: &Round, stage: SyncStage) -> (usize, usize) {
        let is_private = self.known_peer_count == Some(0);
        let votes = round.votes.iter().filter(|(identity, vote)| {
            self.private_peers.contains(identity) == is_private && vote.stage >= Some(stage)
        });
        let total = if is_private { Some(self.private_peers.len()) } else { self.known_peer_count };
        (total.unwrap_or(usize::MAX), votes.count())
    }

    fn has_majority(&self, round: &Round, stage: SyncStage) -> bool {
        let (total, count) = self.count_votes(round, stage);
        count > total / 2
    }

    /// Returns the lowest height from which the rules confirm every height up to `last_height`.
    fn find_confirmed_height(&self, round: &Round, last_height: u64) -> Option<u64> {
        let (total, reply_count) = self.count_votes(round, SyncStage::CatchingUp);
        let has_elapsed = |since: Timestamp| self.clock.0 >= since + TIMEOUT_US;
        if total == 0
            || (self.has_majority(round, SyncStage::HeardMajority) && reply_count >= total)
        {
            return Some(0);
        }
        let ready_heights = round.votes.values().filter_map(|vote| vote.ready_heights);
        let mut ready_from: Vec<u64> =
            ready_heights.filter(|it| it.last >= last_height).map(|it| it.first).collect();
        ready_from.sort_unstable();
        let peer_count = self.known_peer_count?.saturating_add(self.private_peers.len());
        let by_quorum = ready_from.get(peer_count.min(READY_PEER_COUNT) - 1).copied();
        let by_timeout =
            if round.majority_at.is_some_and(has_elapsed) && round.is_covered(last_height) {
                Some(0)
            } else {
                ready_from
                    .first()
                    .copied()
                    .filter(|_| round.first_ready_reply_at.is_some_and(has_elapsed))
            };
        let active = round.votes.values().filter_map(|vote| vote.progress);
        let active_from = active.filter(|(_, at)| !has_elapsed(*at)).map(|(from, _)| from).max();
        by_quorum.into_iter().chain(by_timeout.map(|from| from.max(active_from.unwrap_or(0)))).min()
    }

    pub fn advance_clock(&mut self, now: Timestamp) {
        self.clock = (self.clock.0 + (now - self.clock.1).min(CLOCK_STEP_US_MAX), now);
    }

    /// Applies the rules, and returns the heights that they newly confirm.
    pub fn confirm_heights(&mut self, chain: &Chain) -> Option<Heights> {
        let round = self.round.as_ref()?;
        if self.has_majority(round, SyncStage::HeardMajority)
            && round.is_covered(round.heights.first)
        {
            self.round.as_mut()?.majority_at.get_or_insert(self.clock.0);
        }
        let round = self.round.as_ref()?;
        let first_height = round.heights.first.max(chain.get_open_heights().first);
        let last_height = round.get_last_height(chain);
        let Some(height) = self.find_confirmed_height(round, last_height) else {
            return self.defer_uncovered_heights(first_height, last_height);
        };
        if height <= first_height {
            return self.end_round();
        }
        let heights = &mut self.round.as_mut()?.heights;
        let confirmed = heights.intersect(Heights::new(height, u64::MAX))?;
        heights.last = height - 1;
        Some(confirmed)
    }

    /// Ends the round if the rules confirm its heights up to the end of some peers' schedules, and
    /// starts one for the rest. Returns the confirmed heights.
    fn defer_uncovered_heights(&mut self, first_height: u64, last_height: u64) -> Option<Heights> {
        let round = self.round.as_ref()?;
        let ends: BTreeSet<u64> = round.votes.values().filter_map(|it| it.last_height).collect();
        let is_confirmed = |end: &&u64| {
            self.find_confirmed_height(round, **end).is_some_and(|height| height <= first_height)
        };
        let lower_ends = ends.range(..last_height).rev();
        let end = *lower_ends.take_while(|end| **end >= round.heights.first).find(is_confirmed)?;
        let confirmed = Heights::new(self.end_round()?.first, end);
        self.start_round(Heights::new(end + 1, last_height));
        Some(confirmed)
    }

    /// Returns the heights that were not confirmed yet.
    pub fn end_round(&mut self) -> Option<Heights> {
        self.is_ready = true;
        self.round.take().map(|round| round.heights)
    }
}
