//! Where a node that may have lost its choices must not sign, although it has caught up.

use witness_primitives::{SECOND_US, Timestamp};

use super::tally::{Count, Tally, find_heights};
use crate::RecoveryProgress;
use crate::height_set::HeightSet;
use crate::heights::Heights;

/// What a node knows about its store when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskState {
    /// It has completed a catch-up. A snapshot of the block device also has this state.
    Intact,
    /// The same, and the store was `Empty` before that catch-up.
    IntactSinceEmpty,
    /// A first start, or a loss that has left no trace.
    Empty,
    /// It is a copy, or replaces a store that was removed or damaged.
    Lost,
}

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    /// The node has started with [`DiskState::Intact`] or [`DiskState::IntactSinceEmpty`].
    pub has_history: bool,
    /// The store's first start was with [`DiskState::Empty`], and it knows of no loss since.
    pub is_first_start: bool,
    /// It has started with [`DiskState::Lost`], and has yet to confirm all scheduled heights.
    pub is_active: bool,
    /// The signing records of its keys prevent a second signature, whatever the store has lost.
    pub has_credible_records: bool,
    /// The last [`crate::StoreRecord::Recovering`].
    pub progress: RecoveryProgress,
    /// The highest header in the first second of the first catch-up since the loss. The
    /// validator had read no block above it.
    pub start_height: Option<u64>,
    /// See [`RecoveryProgress::first_unreached_height`]. A rollback lowers it.
    pub first_unreached_height: Option<u64>,
    /// Until when the validator's calls count as its first view. `None` before the first one.
    pub first_view_deadline: Option<Timestamp>,
    /// The unconfirmed heights of [`Tally::is_recovery_overdue`] at which no peer is awaited.
    pub overdue_heights: HeightSet,
    /// The heights that the node had yet to recover from an empty disk when it started.
    pub unrecovered_heights: HeightSet,
    /// The heights that were final during a recovery, so that the lost choices were not fetched.
    pub skipped_heights: HeightSet,
    /// The unrecovered heights that are final at a peer, and open at no ready one. A node fetches no
    /// final commitment, so no reply shows that these heights are unsigned.
    pub peer_final_heights: HeightSet,
    /// Those, and the unrecovered heights of [`Tally::is_announcement_lost`].
    pub refused_heights: HeightSet,
    /// The heights whose lost choices this node could not fetch, because they were final here or at
    /// its peers. It is no ready peer there.
    pub unfetched_heights: HeightSet,
    /// The heights that the next start must treat as unrecovered, even if they are confirmed.
    pub doubtful_heights: HeightSet,
}

impl Recovery {
    pub fn new(
        disk_state: DiskState,
        stored_heights: HeightSet,
        finalized_height: Option<u64>,
    ) -> Self {
        let final_heights = HeightSet::from_last_height(finalized_height);
        let (unrecovered_heights, skipped_heights) = match disk_state {
            DiskState::Empty => (Heights::ALL.into(), HeightSet::default()),
            DiskState::Lost => (Heights::ALL.into(), final_heights),
            _ => (stored_heights.clone(), stored_heights.intersection(&final_heights)),
        };
        Self {
            has_history: matches!(disk_state, DiskState::Intact | DiskState::IntactSinceEmpty),
            is_first_start: matches!(disk_state, DiskState::Empty | DiskState::IntactSinceEmpty),
            is_active: disk_state == DiskState::Lost,
            unrecovered_heights,
            skipped_heights,
            ..Self::default()
        }
    }

    /// Call it at each change of the chain from the validator's first turns on. `chain_height` is the
    /// highest header or finality. After one second it no longer raises `first_unreached_height`.
    pub(super) fn apply_chain_height(&mut self, now: Timestamp, chain_height: Option<u64>) {
        let height = Some(chain_height.map_or(0, |it| it.saturating_add(1)));
        let is_first_view = now < *self.first_view_deadline.get_or_insert(now + SECOND_US);
        let stored_height = self.progress.first_unreached_height;
        self.first_unreached_height = match stored_height {
            None if is_first_view => height,
            _ => self.first_unreached_height.or(stored_height).min(height),
        };
    }

    /// Returns `first_unreached_height` once it can no longer rise, or else the stored value.
    pub(super) fn get_final_unreached_height(&self, now: Timestamp) -> Option<u64> {
        let is_final = self.first_view_deadline.is_some_and(|deadline| now >= deadline);
        self.first_unreached_height.filter(|_| is_final).or(self.progress.first_unreached_height)
    }

    pub(super) fn apply_tallies(
        &mut self,
        tallies: &[Tally],
        open_heights: Heights,
        has_validator_view: bool,
    ) {
        let unrecovered = self.unrecovered_heights.intersect_range(open_heights);
        let find = |predicate: &dyn Fn(&Tally) -> bool| {
            find_heights(tallies, predicate).intersection(&unrecovered)
        };
        let is_peer_final = |it: &Tally| it.has_any(Count::Final) && !it.has_any(Count::ReadyOpen);
        // One false finality must not keep a new network from signing.
        let is_outvoted = |it: &Tally| {
            self.is_first_start && it.get_count(Count::OpenVoter) > it.get_count(Count::Final)
        };
        let unfetched =
            find(&|it| is_peer_final(it) && it.has_any(Count::ReadyFinal) && !is_outvoted(it));
        let doubtful = find(&|it| is_peer_final(it) || it.get_count(Count::Lost) > 1);
        let may_outvote = has_validator_view && self.has_credible_records;
        let is_refused =
            |it: &Tally| is_peer_final(it) && !(may_outvote && it.is_finality_outvoted());
        self.peer_final_heights = find(&is_refused);
        self.refused_heights = find(&|it| is_refused(it) || it.is_announcement_lost());
        self.unfetched_heights = unfetched.union(&self.skipped_heights);
        self.doubtful_heights = doubtful.union(&self.skipped_heights);
    }
}
