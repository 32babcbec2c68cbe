//! When a node has heard enough peers to know the choices that it may have lost.
//!
//! A *round* covers a range of heights: all of them after a start, and later those for which an
//! earlier round had to drop an item. A height is confirmed when one of these holds:
//!
//! 1. Three ready known peers have covered it, or all known peers have and are ready.
//! 2. One ready peer has covered it, the timeout has passed, and no peer that is still sending
//!    pages has yet to reach it.
//! 3. A majority of the known peers have covered it and have each heard a majority of theirs, and
//!    either all known peers have replied or the timeout has passed. A whole network starts this way.
//!
//! The *known* peers are those that this node chose. Any other roster node can dial it.
//!
//! A peer covers no height above its schedule, because it has not recorded those announcements, and
//! none above its `last_stage_height`. Rules 1 to 3 confirm no height above this node's own schedule
//! either. If only such heights are left, the node is ready. Two further rules confirm them, unless
//! a peer is *lagging*: it has seen an announcement there that its schedule does not cover.
//!
//! 4. All known peers have replied, and a majority of them report a stage for all heights.
//! 5. No scheduled height is left, the timeout has passed, and a ready peer or a majority of the
//!    known peers report a stage for all heights.
//!
//! While a peer is lagging, rules 1 to 3 confirm those heights as the schedules grow.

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
    pub last_stage_height: u64,
    pub last_scheduled_height: u64,
    pub is_lagging: bool,
    /// The lowest covered height, or `None` if the pass is complete.
    pub covered_from: Option<u64>,
    /// False for a page that any peer could repeat without end.
    pub is_progress: bool,
}

#[derive(Debug, Default)]
struct Vote {
    /// The heights that a pass of this peer has covered while the peer was ready.
    ready_heights: Option<Heights>,
    /// The highest `last_scheduled_height` of a complete pass. `None` until the peer has replied.
    last_height: Option<u64>,
    /// The highest height that a complete pass has covered at `HeardMajority` or above.
    last_majority_height: Option<u64>,
    /// The highest stage of a complete pass that applied to all heights of the round.
    round_stage: Option<SyncStage>,
    /// Only a complete pass without the flag clears it.
    is_lagging: bool,
    /// During a pass: the lowest covered height, and when a page last covered a known commitment.
    progress: Option<(u64, Timestamp)>,
}

impl Vote {
    /// Returns the lowest height from which the peer has covered all up to `last_height` while ready.
    fn get_first_ready_height(&self, last_height: u64) -> Option<u64> {
        self.ready_heights.filter(|it| it.last >= last_height).map(|it| it.first)
    }
}

#[derive(Debug)]
struct Round {
    /// The heights that are not confirmed yet. The range shrinks from the top.
    heights: Heights,
    votes: BTreeMap<PublicKey, Vote>,
    first_ready_reply_at: Option<Timestamp>,
    majority_at: Option<Timestamp>,
    /// When a ready peer or a majority had first replied. It never restarts.
    first_quorum_at: Option<Timestamp>,
}

impl Round {
    fn new(heights: Heights) -> Self {
        Self {
            heights,
            votes: BTreeMap::new(),
            first_ready_reply_at: None,
            majority_at: None,
            first_quorum_at: None,
        }
    }

    /// Returns the highest height of the round at which a commitment can be admitted.
    fn get_last_height(&self, chain: &Chain) -> u64 {
        self.heights.last.min(chain.get_last_scheduled_height())
    }

    /// Removes and returns the heights up to `last_height`. The votes and the open passes also
    /// cover the remaining heights, so only the timeouts restart.
    fn remove_heights_through(&mut self, last_height: u64, clock: Timestamp) -> Heights {
        let removed = Heights::new(self.heights.first, last_height);
        self.heights = Heights::new(last_height + 1, self.heights.last);
        let mut ready_heights = self.votes.values().filter_map(|vote| vote.ready_heights);
        self.first_ready_reply_at = ready_heights.any(|it| it.last > last_height).then_some(clock);
        self.majority_at = None;
        removed
    }
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    round: Option<Round>,
    round_number: u64,
    /// Unconfirmed heights outside the round. The next round covers them.
    deferred_heights: Option<Heights>,
    is_ready: bool,
    private_peers: BTreeSet<PublicKey>,
    /// Without private peers. `None` until the node has set it.
    known_peers: Option<BTreeSet<PublicKey>>,
    /// Covers every item that a round dropped for the schedule, its length or the store's size.
    dropped_heights: Option<Heights>,
    /// The heights at which a round dropped a block for `BLOCKS_PER_HEIGHT_MAX`.
    overflow_heights: BTreeSet<u64>,
    /// The time for which this process has been running, and the last `now`.
    clock: (Timestamp, Timestamp),
}

impl CatchUp {
    pub fn new(now: Timestamp, private_peers: BTreeSet<PublicKey>) -> Self {
        Self {
            round: Some(Round::new(Heights::ALL)),
            round_number: 0,
            deferred_heights: None,
            is_ready: false,
            private_peers,
            known_peers: None,
            dropped_heights: None,
            overflow_heights: BTreeSet::new(),
            clock: (0, now),
        }
    }

    /// A node without peers has confirmed every height by itself, so its first peers restart catch-up.
    pub fn set_known_peers(&mut self, identities: &BTreeSet<PublicKey>) {
        let previous = self.known_peers.replace(identities - &self.private_peers);
        let had_no_peers =
            previous.is_some_and(|it| it.is_empty()) && self.private_peers.is_empty();
        if had_no_peers && !identities.is_empty() {
            self.is_ready = false;
            self.start_round(Heights::ALL);
        }
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn is_confirmed(&self, height: u64) -> bool {
        !self.list_unconfirmed_heights().any(|heights| heights.contains(height))
    }

    fn list_unconfirmed_heights(&self) -> impl Iterator<Item = Heights> {
        self.round.iter().map(|round| round.heights).chain(self.deferred_heights)
    }

    /// Returns the heights above those of the round.
    pub fn get_confirmed_heights(&self) -> Option<Heights> {
        Some(Heights::new(self.round.as_ref()?.heights.last.checked_add(1)?, u64::MAX))
    }

    /// Returns this node's stage at `first_height`, and the highest height to which it applies.
    pub fn get_stage(&self, chain: &Chain, first_height: u64) -> (SyncStage, u64) {
        let unconfirmed = self.list_unconfirmed_heights().filter(|it| it.last >= first_height);
        let round = match (&self.round, unconfirmed.map(|it| it.first).min()) {
            (Some(round), _) if !self.is_ready => round,
            (Some(round), Some(height)) if height <= first_height => round,
            (_, height) => return (SyncStage::Ready, height.map_or(u64::MAX, |it| it - 1)),
        };
        let applies_to_all_heights =
            self.deferred_heights.is_none() && self.may_confirm_uncovered_heights(round, chain);
        match self.find_majority_value(round, |vote| vote.last_height) {
            None => (SyncStage::CatchingUp, u64::MAX),
            Some(_) if applies_to_all_heights => (SyncStage::HeardMajority, u64::MAX),
            Some(height) => (SyncStage::HeardMajority, height),
        }
    }

    /// Returns the number and the heights of the round, if it still needs a pass of `identity`.
    pub fn get_needed_pass(&self, identity: &PublicKey, chain: &Chain) -> Option<(u64, Heights)> {
        let round = self.round.as_ref()?;
        let is_complete = round.votes.get(identity).is_some_and(|vote| {
            vote.round_stage == Some(SyncStage::Ready)
                && !vote.is_lagging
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

    pub fn get_last_dropped_height(&self) -> Option<u64> {
        self.dropped_heights.map(|heights| heights.last)
    }

    /// Starts a round for the dropped items within `heights`, which may be admissible now.
    pub fn repeat_dropped(&mut self, heights: Heights) {
        if let Some(heights) = self.dropped_heights.and_then(|dropped| dropped.intersect(heights)) {
            self.start_round(heights);
        }
    }

    pub fn mark_overflow(&mut self, height: u64) {
        self.overflow_heights.insert(height);
    }

    pub fn has_overflow(&self, height: u64) -> bool {
        self.overflow_heights.contains(&height)
    }

    pub fn remove_marks_below(&mut self, open_heights: Heights) {
        self.overflow_heights = self.overflow_heights.split_off(&open_heights.first);
        self.dropped_heights = self.dropped_heights.and_then(|it| it.intersect(open_heights));
    }

    pub fn record_page(&mut self, round_number: u64, identity: PublicKey, page: Page) {
        let Some(round) = self.round.as_mut().filter(|_| round_number == self.round_number) else {
            return;
        };
        let Page {
            stage,
            last_stage_height,
            last_scheduled_height,
            is_lagging,
            covered_from,
            is_progress,
        } = page;
        let (vote, clock) = (round.votes.entry(identity).or_default(), self.clock.0);
        let last_height = last_scheduled_height.min(last_stage_height).min(round.heights.last);
        if stage == SyncStage::Ready && covered_from <= Some(last_height) {
            let covered = Heights::new(covered_from.unwrap_or(0), last_height);
            let earlier =
                vote.ready_heights.filter(|it| it.last.saturating_add(1) >= covered.first);
            vote.ready_heights = Some(covered.join(earlier));
        }
        if stage == SyncStage::Ready && last_height >= round.heights.first {
            round.first_ready_reply_at.get_or_insert(clock);
        }
        vote.is_lagging = is_lagging || (vote.is_lagging && covered_from.is_some());
        match covered_from {
            None => {
                vote.last_height = vote.last_height.max(Some(last_scheduled_height));
                if stage >= SyncStage::HeardMajority {
                    vote.last_majority_height = vote.last_majority_height.max(Some(last_height));
                }
                if last_stage_height >= round.heights.last {
                    vote.round_stage = vote.round_stage.max(Some(stage));
                }
                vote.progress = None;
            }
            // A repeated pass must not extend the timeout again.
            Some(height) if is_progress && vote.progress.is_none_or(|(from, _)| height < from) => {
                vote.progress = Some((height, clock)).filter(|_| vote.last_height.is_none());
            }
            Some(_) => {}
        }
    }

    /// Returns how many peers may vote, and their votes. Private peers vote only if
    /// the node has no others.
    fn list_votes<'a>(&'a self, round: &'a Round) -> (usize, impl Iterator<Item = &'a Vote>) {
        let voters = self
            .known_peers
            .as_ref()
            .map(|it| if it.is_empty() { &self.private_peers } else { it });
        let votes = voters.into_iter().flatten().filter_map(|it| round.votes.get(it));
        (voters.map_or(usize::MAX, BTreeSet::len), votes)
    }

    fn has_timed_out(&self, since: Timestamp) -> bool {
        self.clock.0 >= since + TIMEOUT_US
    }

    fn has_all_replies(&self, round: &Round) -> bool {
        let (total, votes) = self.list_votes(round);
        votes.filter(|vote| vote.last_height.is_some()).count() >= total
    }

    /// Returns the highest result of `get_value` that a majority of the voters have reached.
    fn find_majority_value<T: Ord>(
        &self,
        round: &Round,
        get_value: impl Fn(&Vote) -> Option<T>,
    ) -> Option<T> {
        let (total, votes) = self.list_votes(round);
        let mut values: Vec<T> = votes.filter_map(get_value).collect();
        values.sort_unstable();
        values.into_iter().nth_back(total / 2)
    }

    /// Returns true if only unscheduled heights are left, and the timeout of rule 5 has passed.
    fn has_timed_out_above_schedule(&self, round: &Round, chain: &Chain) -> bool {
        round.heights.first > chain.get_last_scheduled_height()
            && round.first_quorum_at.is_some_and(|since| self.has_timed_out(since))
    }

    /// Returns true if rule 4 or 5 lacks nothing but the stages of the peers.
    fn may_confirm_uncovered_heights(&self, round: &Round, chain: &Chain) -> bool {
        !round.votes.values().any(|vote| vote.is_lagging)
            && (self.has_all_replies(round) || self.has_timed_out_above_schedule(round, chain))
    }

    /// Returns true if rule 4 or 5 holds, or if the node has no peers.
    fn is_round_complete(&self, round: &Round, chain: &Chain) -> bool {
        let stage = self.find_majority_value(round, |vote| vote.round_stage);
        let has_stage = stage >= Some(SyncStage::HeardMajority)
            || (self.has_timed_out_above_schedule(round, chain)
                && round.votes.values().any(|vote| vote.round_stage == Some(SyncStage::Ready)));
        self.list_votes(round).0 == 0
            || (has_stage && self.may_confirm_uncovered_heights(round, chain))
    }

    /// Returns the lowest height from which rule 1 confirms every height up to `last_height`.
    fn find_quorum_height(&self, round: &Round, last_height: u64) -> Option<u64> {
        let peers = self.known_peers.as_ref()?.iter().chain(&self.private_peers);
        let quorum_size = peers.clone().take(READY_PEER_COUNT).count();
        let mut heights: Vec<u64> = peers
            .filter_map(|it| round.votes.get(it)?.get_first_ready_height(last_height))
            .collect();
        heights.sort_unstable();
        heights.get(quorum_size - 1).copied()
    }

    /// Returns the lowest height from which rules 1 to 3 confirm every height up to `last_height`.
    fn find_confirmed_height(&self, round: &Round, last_height: u64) -> Option<u64> {
        let has_elapsed = |since| self.has_timed_out(since);
        let has_majority =
            self.find_majority_value(round, |vote| vote.last_majority_height) >= Some(last_height);
        if has_majority && self.has_all_replies(round) {
            return Some(0);
        }
        let by_quorum = self.find_quorum_height(round, last_height);
        let by_timeout = if round.majority_at.is_some_and(has_elapsed) && has_majority {
            Some(0)
        } else {
            (round.votes.values().filter_map(|vote| vote.get_first_ready_height(last_height)).min())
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
        if self.is_round_complete(round, chain) {
            return self.end_round(u64::MAX);
        }
        let has_quorum = round.votes.values().any(|vote| vote.ready_heights.is_some())
            || self.find_majority_value(round, |vote| vote.last_height).is_some();
        let majority_height = self.find_majority_value(round, |vote| vote.last_majority_height);
        if majority_height >= Some(round.heights.first) {
            self.round.as_mut()?.majority_at.get_or_insert(self.clock.0);
        }
        if has_quorum {
            self.round.as_mut()?.first_quorum_at.get_or_insert(self.clock.0);
        }
        let round = self.round.as_ref()?;
        let first_height = round.heights.first.max(chain.get_open_heights().first);
        let last_height =
            Some(round.get_last_height(chain)).filter(|it| *it >= round.heights.first)?;
        let Some(height) = self.find_confirmed_height(round, last_height) else {
            return self.end_round(self.find_covered_end(round, first_height, last_height)?);
        };
        if height <= first_height {
            return self.end_round(last_height);
        }
        let confirmed = (height <= last_height).then(|| Heights::new(height, last_height))?;
        self.defer_heights_above(last_height);
        self.round.as_mut()?.heights.last = height - 1;
        Some(confirmed)
    }

    /// Returns the highest end of a peer's coverage below `last_height` up to which the rules
    /// confirm all heights from `first_height`.
    fn find_covered_end(&self, round: &Round, first_height: u64, last_height: u64) -> Option<u64> {
        let ends: BTreeSet<u64> =
            round.votes.values().filter_map(|it| it.last_majority_height).collect();
        ends.range(round.heights.first..last_height).rev().copied().find(|end| {
            self.find_confirmed_height(round, *end).is_some_and(|height| height <= first_height)
        })
    }

    /// Moves the heights of the round above `last_height` to `deferred_heights`.
    fn defer_heights_above(&mut self, last_height: u64) {
        if let Some(round) = self.round.as_mut().filter(|it| it.heights.last > last_height) {
            let heights = Heights::new(last_height + 1, round.heights.last);
            self.deferred_heights = Some(heights.join(self.deferred_heights));
            round.heights.last = last_height;
        }
    }

    /// Confirms and returns the heights of the round up to `last_height`. Heights that remain
    /// unconfirmed form the next round.
    fn end_round(&mut self, last_height: u64) -> Option<Heights> {
        self.is_ready = true;
        let round = self.round.as_mut()?;
        if round.heights.last > last_height && self.deferred_heights.is_none() {
            return Some(round.remove_heights_through(last_height, self.clock.0));
        }
        self.defer_heights_above(last_height);
        let confirmed = self.round.take()?.heights;
        if let Some(heights) = self.deferred_heights.take() {
            self.start_round(heights);
        }
        Some(confirmed)
    }

    /// Confirms all heights, and returns a range that contains those that were unconfirmed.
    pub fn force_confirmation(&mut self) -> Option<Heights> {
        self.is_ready = true;
        Some(self.round.take()?.heights.join(self.deferred_heights.take()))
    }
}
