//! When a node has heard enough peers to know the choices that it may have lost.
//!
//! A *round* covers a range of heights: all of them after a start, and later those for which an
//! earlier round had to drop an item. A height is confirmed when one of these holds:
//!
//! 1. Three ready peers have covered it, or all peers have and are ready.
//! 2. One ready peer has covered it, the timeout has passed, and no peer that is still sending
//!    pages has yet to reach it.
//! 3. A majority of the peers have covered every height and have each heard a majority of theirs,
//!    and the timeout has passed or all peers have replied. A whole network starts this way.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};
use witness_wire::SyncStage;

use crate::heights::Heights;

const READY_PEER_COUNT: usize = 3;
/// A peer that sends no page for this long counts as unreachable.
const TIMEOUT_US: u64 = SECOND_US;
/// A longer gap between two calls means that this process was paused, and could read no reply.
const CLOCK_STEP_US_MAX: u64 = 200 * MILLISECOND_US;

#[derive(Debug, Default)]
struct Vote {
    /// The lowest height that a pass of this peer has covered while the peer was ready.
    ready_from: Option<u64>,
    /// The highest stage of a complete pass.
    stage: Option<SyncStage>,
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
    pub fn get_needed_pass(&self, identity: &PublicKey) -> Option<(u64, Heights)> {
        let round = self.round.as_ref()?;
        let stage = round.votes.get(identity).and_then(|vote| vote.stage);
        (stage != Some(SyncStage::Ready)).then_some((self.round_number, round.heights))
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

    /// Records that a pass of `identity` has covered the heights from `covered_from`, or all of them.
    /// `is_progress` is false for a page that any peer could repeat without end.
    pub fn record_page(
        &mut self,
        round_number: u64,
        identity: PublicKey,
        stage: SyncStage,
        covered_from: Option<u64>,
        is_progress: bool,
    ) {
        let Some(round) = self.round.as_mut().filter(|_| round_number == self.round_number) else {
            return;
        };
        let (vote, clock) = (round.votes.entry(identity).or_default(), self.clock.0);
        if stage == SyncStage::Ready {
            let height = covered_from.unwrap_or(0);
            vote.ready_from = Some(vote.ready_from.unwrap_or(height).min(height));
            round.first_ready_reply_at.get_or_insert(clock);
        }
        match covered_from {
            None => (vote.stage, vote.progress) = (vote.stage.max(Some(stage)), None),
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

    /// Returns the lowest height that the rules confirm.
    fn find_confirmed_height(&self, round: &Round) -> Option<u64> {
        let (total, reply_count) = self.count_votes(round, SyncStage::CatchingUp);
        let has_elapsed = |since: Timestamp| self.clock.0 >= since + TIMEOUT_US;
        if total == 0 || (round.majority_at.is_some() && reply_count >= total) {
            return Some(0);
        }
        let mut ready_from: Vec<u64> =
            round.votes.values().filter_map(|it| it.ready_from).collect();
        ready_from.sort_unstable();
        let peer_count = self.known_peer_count?.saturating_add(self.private_peers.len());
        let by_quorum = ready_from.get(peer_count.min(READY_PEER_COUNT) - 1).copied();
        let by_timeout = if round.majority_at.is_some_and(has_elapsed) {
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
    pub fn confirm_heights(&mut self, first_open_height: u64) -> Option<Heights> {
        if self.has_majority(self.round.as_ref()?, SyncStage::HeardMajority) {
            self.round.as_mut()?.majority_at.get_or_insert(self.clock.0);
        }
        let height = self.find_confirmed_height(self.round.as_ref()?)?;
        let heights = &mut self.round.as_mut()?.heights;
        if height <= heights.first.max(first_open_height) {
            return self.end_round();
        }
        let confirmed = heights.intersect(Heights::new(height, u64::MAX))?;
        heights.last = height - 1;
        Some(confirmed)
    }

    /// Returns the heights that were not confirmed yet.
    pub fn end_round(&mut self) -> Option<Heights> {
        self.is_ready = true;
        self.round.take().map(|round| round.heights)
    }
}
