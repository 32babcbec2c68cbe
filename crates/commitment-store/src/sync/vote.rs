//! What one peer has told this node's catch-up, and for how long it is awaited.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveMap;
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};
use witness_wire::{CatchUpReport, SyncReply, SyncStage};

use super::tally::RECOVERY_TIMEOUT_US;
use crate::height_set::{HEIGHT_RANGES_MAX, HeightSet};
use crate::heights::Heights;
use crate::{BlockId, Schedule};

/// A peer that leaves a request unanswered for this long counts as unreachable.
pub(super) const TIMEOUT_US: u64 = SECOND_US;
/// A running private peer has dialed this node within this time of its start: it retries every 0.4 s.
const PRIVATE_DIAL_US: u64 = 600 * MILLISECOND_US;
/// The ranges of one peer's votes: in total, and those that start where no turn starts or ends. Only the
/// latter add up over peers.
const VOTE_RANGES_MAX: usize = 4096;
const UNALIGNED_VOTE_RANGES_MAX: usize = 64;

/// The running time of this process, and its value at the first quorum. No timeout starts before that.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timer {
    pub clock: Timestamp,
    pub quorum_at: Option<Timestamp>,
    /// When the votes were first enough for a node that has lost nothing.
    pub votes_at: Option<Timestamp>,
    /// An earlier process has waited for `RECOVERY_TIMEOUT_US` since the same loss.
    pub was_recovery_overdue: bool,
}

impl Timer {
    pub fn is_running(self, started_at: Timestamp, timeout_us: u64) -> bool {
        self.quorum_at.is_none_or(|quorum_at| self.clock < started_at.max(quorum_at) + timeout_us)
    }

    /// Returns true from `duration_us` after `votes_at`.
    pub fn has_had_votes_for(self, duration_us: u64) -> bool {
        self.votes_at.is_some_and(|votes_at| self.clock >= votes_at + duration_us)
    }

    pub fn is_recovery_overdue(self) -> bool {
        self.has_had_votes_for(if self.was_recovery_overdue { 0 } else { RECOVERY_TIMEOUT_US })
    }

    /// Returns true once the time for the peers' first replies is over.
    pub fn has_start_ended(self) -> bool {
        !self.is_running(0, TIMEOUT_US)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Role {
    /// This node dials it permanently.
    Known,
    Private,
    /// It has dialed this node, which any roster node can do.
    #[default]
    Unsolicited,
}

/// A peer's latest reply for one height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Vote {
    /// `None` until it has sent all that it holds of the producer in this node's schedule.
    pub stage: Option<SyncStage>,
    /// It accepts only on an operator's command, or could not fetch its lost choices.
    pub is_forced: bool,
    /// It may never have fetched the commitment, because the height is final there.
    pub is_final: bool,
    /// It knows of a commitment that it has not listed.
    pub is_fenced: bool,
    /// It has seen an announcement that it cannot supply.
    pub is_lost: bool,
    pub is_above_schedule: bool,
    /// It has seen an announcement, and the height is above its schedule.
    pub is_lagging: bool,
    /// It is not ready here, although it has completed the catch-up after its own start.
    pub is_deferred: bool,
}

impl Vote {
    /// Returns true if the peer is ready, and would have recorded an announcement.
    pub fn is_complete(&self) -> bool {
        self.stage == Some(SyncStage::Ready) && !self.is_above_schedule && !self.is_lost
    }
}

/// It outlives the connection. Its times are those of [`Timer::clock`].
#[derive(Debug, Default)]
pub(super) struct Peer {
    pub role: Role,
    /// This node dials it for a pending roster. It is awaited even before it connects.
    pub is_pending: bool,
    /// This node has dialed its connection.
    pub is_dialed: bool,
    /// From this height on, the peer is no member of the network, and may have missed any block.
    pub removal_height: Option<u64>,
    /// Has every height.
    pub votes: RangeInclusiveMap<u64, Vote>,
    /// Its latest report would have exceeded the limits on `votes`, so one range of each list was recorded.
    pub is_fragmented: bool,
    /// See [`CatchUpReport::private_wait_hop_limit`].
    pub hop_limit: u8,
    /// Both nodes have chosen the same other peers, and neither has started with an empty disk.
    pub has_same_peers: bool,
    pub is_connected: bool,
    pub was_connected: bool,
    /// The last time at which catch-up began to need it.
    pub round_started_at: Timestamp,
    /// The time of its oldest open request on the current connection.
    pub requested_at: Option<Timestamp>,
    /// The time of its oldest unanswered request on any connection, or of its disconnect.
    pub silent_since: Option<Timestamp>,
    /// Its replies restart no timeout: it has truncated a page that was not full, or has dialed too late.
    pub is_stalling: bool,
    /// The block with which to continue at each height that a page has covered in part.
    pub next_blocks: BTreeMap<u64, BlockId>,
    /// The result of [`Self::compute_waits`] with which it is counted.
    pub waits: Waits,
}

/// The timeouts of a peer that are running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Waits {
    pub for_reply: bool,
    pub for_readiness: bool,
}

impl Peer {
    pub fn new(role: Role) -> Self {
        let votes = [(0..=u64::MAX, Vote::default())].into();
        Self { role, votes, silent_since: Some(0), ..Self::default() }
    }

    pub fn compute_waits(&self, timer: Timer) -> Waits {
        let may_connect = self.role == Role::Known
            || self.is_pending
            || (self.role == Role::Private && timer.clock < PRIVATE_DIAL_US);
        let is_present = self.is_connected || may_connect;
        let is_in_round = timer.is_running(self.round_started_at, TIMEOUT_US);
        let is_timely = self.silent_since.is_none_or(|since| timer.is_running(since, TIMEOUT_US));
        Waits {
            for_reply: is_present && (is_in_round || (is_timely && !self.is_stalling)),
            for_readiness: is_present && is_in_round && self.role != Role::Unsolicited,
        }
    }

    /// Returns false if the peer has only dialed this node, which any roster node can do.
    pub fn is_selected(&self) -> bool {
        self.role != Role::Unsolicited || self.is_pending || self.is_dialed
    }

    pub fn has_too_many_ranges(&self, schedule: &Schedule) -> bool {
        let is_aligned = |height: u64| {
            schedule.find_turn(height).is_some_and(|turn| turn.first_height == height)
                || height.checked_sub(1).is_none_or(|previous| {
                    schedule.find_turn(previous).is_some_and(|turn| turn.last_height == previous)
                })
        };
        let unaligned = self.votes.iter().filter(|(range, _)| !is_aligned(*range.start()));
        self.votes.len()
            > if self.is_selected() { VOTE_RANGES_MAX } else { UNALIGNED_VOTE_RANGES_MAX }
            || unaligned.count() > UNALIGNED_VOTE_RANGES_MAX
    }

    /// Removes the votes of a peer that has left and that this node does not dial permanently. Its fence
    /// stays, because it may return with a lost choice. So do the heights that it has covered, because peers
    /// that reconnect in turn would otherwise be awaited without end.
    pub fn remove_claims(&mut self) {
        let mut fenced = self.find_heights(|vote| vote.is_fenced);
        let mut unheard = self.find_heights(|vote| vote.stage.is_none());
        [&mut fenced, &mut unheard].into_iter().for_each(|it| it.merge_ranges(HEIGHT_RANGES_MAX));
        let vote = Vote { stage: Some(SyncStage::CatchingUp), ..Vote::default() };
        self.votes = [(0..=u64::MAX, vote)].into();
        self.edit_votes(&unheard, |vote| vote.stage = None);
        self.edit_votes(&fenced, |vote| vote.is_fenced = true);
    }

    pub fn find_heights(&self, predicate: impl Fn(&Vote) -> bool) -> HeightSet {
        self.votes.iter().filter(|(_, vote)| predicate(vote)).map(|it| it.0.clone()).collect()
    }

    pub fn edit_votes(&mut self, heights: &HeightSet, edit: impl Fn(&mut Vote)) {
        for Heights { first, last } in heights.list_ranges() {
            let parts = self
                .votes
                .overlapping(first..=last)
                .map(|(range, vote)| (first.max(*range.start())..=last.min(*range.end()), *vote));
            for (range, mut vote) in Vec::from_iter(parts) {
                edit(&mut vote);
                self.votes.insert(range, vote);
            }
        }
    }

    /// Records the votes of `reply` for `heights`, except where its fence overlaps `unnamed_heights`.
    /// Returns the heights that it has recorded.
    pub fn record_votes(
        &mut self,
        reply: &SyncReply,
        report: &CatchUpReport,
        heights: &HeightSet,
        unnamed_heights: &HeightSet,
    ) -> HeightSet {
        let select = |ranges: &[RangeInclusive<u64>]| {
            heights.intersection(&ranges.iter().cloned().collect())
        };
        let (fenced, mut lost) = (select(&report.unlisted_heights), select(&report.lost_heights));
        let withheld = fenced.intersection(unnamed_heights);
        let heard = heights.difference(&withheld);
        let ready = select(&report.ready_heights).difference(&withheld);
        let majority = select(&report.majority_heights).difference(&withheld).union(&ready);
        let forced = select(&report.forced_heights).difference(&withheld);
        let above = heard.difference(&Heights::new(0, reply.last_scheduled_height).into());
        let mut lagging = HeightSet::default();
        if reply.is_lagging && report.unlisted_heights.is_empty() {
            // A peer without a report neither locates nor supplies what it has seen.
            (lagging, lost) = (above.clone(), above.clone());
        } else if reply.is_lagging {
            lagging = above.intersection(&fenced);
        }

        let (stage, is_deferred) = (Some(SyncStage::CatchingUp), report.is_ready);
        // A report shows finality only together with a stage.
        self.edit_votes(&heard, |vote| {
            *vote = Vote { stage, is_deferred, is_final: vote.is_final, ..Vote::default() }
        });
        self.edit_votes(&majority, |it| {
            (it.stage, it.is_final) = (Some(SyncStage::HeardMajority), false)
        });
        self.edit_votes(&ready, |it| (it.stage, it.is_deferred) = (Some(SyncStage::Ready), false));
        self.edit_votes(&forced.intersection(&majority), |vote| vote.is_final = true);
        self.edit_votes(&forced.difference(&majority), |vote| vote.is_forced = true);
        self.edit_votes(&fenced, |vote| vote.is_fenced = true);
        self.edit_votes(&lost.difference(&withheld), |vote| vote.is_lost = true);
        self.edit_votes(&above, |vote| vote.is_above_schedule = true);
        self.edit_votes(&lagging, |vote| vote.is_lagging = true);
        self.hop_limit = report.private_wait_hop_limit;
        self.next_blocks.retain(|height, _| !heard.contains(*height));
        heard
    }

    /// Requires a new reply for `heights`. A peer whose request has timed out is skipped until it replies.
    pub fn reset_votes(&mut self, heights: &HeightSet, timer: Timer) {
        self.edit_votes(heights, |vote| (vote.stage, vote.is_forced) = (None, false));
        self.next_blocks.retain(|height, _| !heights.contains(*height));
        let is_timely = self.requested_at.is_none_or(|at| timer.is_running(at, TIMEOUT_US));
        if self.is_connected && is_timely && !heights.is_empty() {
            (self.round_started_at, self.is_stalling) = (timer.clock, false);
        }
    }
}
