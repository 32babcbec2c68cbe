//! An archive's backfill, and the finality that it defers until it knows each block.

use witness_commitment::CommitmentId;
use witness_commitment_store::BodyState;
use witness_primitives::SECOND_US;

use super::PREFETCH_BLOCKS_MAX;
use crate::backfill::Backfill;
use crate::holdings::Holders;
use crate::*;

/// An archive catches up on this many final heights after a start: half of the commitment store.
const BACKFILL_HEIGHT_COUNT: u64 = limits::COMMITMENTS_MAX as u64 / 2;
/// An archive with peers defers finality this long at a height of which it knows no block.
const GAP_TIMEOUT_US: u64 = 60 * SECOND_US;

/// Runs while an archive's finality is at `finalized_height`, below a height without a known block.
#[derive(Clone, Copy, Debug)]
pub(super) struct GapTimer {
    finalized_height: Option<u64>,
    /// The validator's finality when the timer started.
    target_height: u64,
    expires_at: Timestamp,
}

impl<S: ChunkScheme> Node<S> {
    /// Notes the archives of the active and pending rosters. Once this node is one, no later roster reverts that.
    pub(in crate::node) fn apply_archive_entries(&mut self, now: Timestamp) {
        let rosters = self.peers.get_rosters();
        let nodes = (rosters.iter_rosters())
            .filter(|roster| rosters.is_active_or_pending(roster.version))
            .flat_map(|roster| &roster.nodes);
        let (own, others): (Vec<_>, Vec<_>) =
            nodes.filter(|it| it.is_archive).partition(|it| it.identity == self.config.identity);
        self.history.has_other_archives = !others.is_empty();
        if !own.is_empty() {
            self.enable_archive(now);
        }
    }

    pub(super) fn enable_archive(&mut self, now: Timestamp) {
        if !self.is_archive() {
            self.history.backfill = Some(Backfill::default());
            self.update_retained_count();
            for block in Vec::from_iter(self.store.list_known_blocks()) {
                self.queue_backfill(now, block);
            }
        }
    }

    pub fn is_archive(&self) -> bool {
        self.history.backfill.is_some()
    }

    /// Returns `None` instead of 0 while an archive is still learning which blocks exist.
    pub(super) fn count_missing_witnesses(&self) -> Option<usize> {
        let Some(backfill) = &self.history.backfill else { return Some(0) };
        // The latest header may precede its commitment.
        let latest_height = self.store.get_header_height();
        let headers = self.store.list_headers(latest_height.unwrap_or(u64::MAX));
        let awaited_blocks = (headers.take_while(|header| Some(header.height) == latest_height))
            .map(|header| BlockId { height: header.height, block_hash: header.block_hash })
            .filter(|block| self.store.find_choice_id(*block).is_none());
        let count = backfill.count_missing(self.transfers.list_live_blocks().chain(awaited_blocks));
        let knows_all_blocks =
            self.store.get_waiting_for().is_none() && self.history.deferred_finality.is_none();
        (count > 0 || knows_all_blocks).then_some(count)
    }

    /// Makes an archive fetch the witness of `block`, unless it is stored now or by then.
    pub(in crate::node) fn queue_backfill(&mut self, now: Timestamp, block: BlockId) {
        let Some(backfill) = &mut self.history.backfill else { return };
        // Reconciliation is still closing the gap.
        self.history.gap_timer.take_if(|timer| block.height <= timer.target_height);
        if !self.store.find_choice_id(block).is_some_and(|id| self.transfers.is_stored(&id)) {
            backfill.add_block(now, block);
        } else if backfill.remove_block(block) {
            self.release_prefetch(now, block);
        }
    }

    /// Call it when the body of `id` has changed, because the disk cache may have stored or lost it.
    pub(in crate::node) fn update_backfill(&mut self, now: Timestamp, id: &CommitmentId) {
        if let Some(announcement) = self.is_archive().then(|| self.find_announcement(id)).flatten()
        {
            self.queue_backfill(now, (&announcement.commitment).into());
        }
    }

    /// Returns the blocks that an archive fetches now.
    pub(super) fn select_backfill(
        &mut self,
        now: Timestamp,
        backfill: &mut Backfill,
    ) -> Vec<BlockId> {
        let mut blocks = backfill.list_due(now, PREFETCH_BLOCKS_MAX);
        blocks.retain(|&block| {
            let id = self.store.find_choice_id(block);
            if id.is_some_and(|id| self.transfers.is_stored(&id))
                || !self.store.may_be_on_chain(block)
            {
                self.release_prefetch(now, block);
                backfill.remove_block(block);
                return false;
            }
            let heights = block.height..=block.height;
            let has_stored_sibling = self.transfers.list_stored_at(heights).next().is_some();
            backfill.set_abandoned(block, id.is_none() && has_stored_sibling);
            let has_begun = id.is_some_and(|id| {
                self.transfers.is_downloading(&id)
                    || self.transfers.get_body_state(&id) == BodyState::Held
            });
            let is_selected = has_begun
                || self.find_holders(now, block.height) != Holders::Unknown
                || backfill.try_search(block);
            if !is_selected {
                backfill.postpone_block(now, block);
            }
            is_selected
        });
        blocks
    }

    /// Returns `update` with a lower finality while an archive may lack commitments, because catch-up and
    /// reconciliation skip final heights.
    pub(in crate::node) fn lower_finality(&self, update: &ChainView) -> Option<ChainView> {
        let height = update.finalized_height.filter(|_| self.is_archive())?;
        let view = self.get_chain_view();
        let known_last_height = view.turns.get_last_height().filter(|_| update.epoch == view.epoch);
        let last_height = update.turns.iter().map(|turn| turn.last_height).max();
        // The store refuses an invalid `update`, which must not become a valid one.
        if update.epoch < view.epoch || Some(height) > last_height.max(known_last_height) {
            return None;
        }
        let mut finalized_height = height.checked_sub(BACKFILL_HEIGHT_COUNT);
        // The finality of a new epoch may be far above the height of its rollback.
        if self.store.get_waiting_for().is_none() && update.epoch == view.epoch {
            if self.config.is_standalone {
                return None;
            }
            let skipped_height =
                finalized_height.max(view.finalized_height).max(self.history.reconciled_height)?;
            let mut heights = skipped_height.checked_add(1)?..=height;
            finalized_height = Some(heights.find(|it| !self.store.has_block_at(*it))? - 1);
        }
        Some(ChainView { finalized_height, ..update.clone() })
    }

    /// Call it once the result of [`Self::lower_finality`] for `update` is applied.
    pub(in crate::node) fn defer_finality(&mut self, update: &ChainView) {
        let finality = update.finalized_height.map(|height| (update.epoch, height));
        self.history.deferred_finality = self.history.deferred_finality.max(finality);
        if self.store.get_waiting_for().is_some() {
            self.history.reconciled_height = self.history.deferred_finality.map(|it| it.1);
        }
    }

    /// Applies the deferred finality up to the first gap that has not timed out.
    pub(super) fn apply_deferred_finality(&mut self, now: Timestamp) {
        let Some((epoch, target_height)) = self.history.deferred_finality.take() else { return };
        let finalized_height = self.store.get_finalized_height();
        let has_peers =
            self.peers.iter_peers().any(|it| self.peers.get_role(it) != PeerRole::Observer);
        let timer = (self.history.gap_timer)
            .filter(|timer| has_peers && timer.finalized_height == finalized_height)
            .unwrap_or(GapTimer {
                finalized_height,
                target_height,
                expires_at: now + GAP_TIMEOUT_US,
            });
        if now >= timer.expires_at {
            self.history.reconciled_height = Some(timer.target_height);
        }
        // A new epoch may have replaced it. What remains is deferred again.
        _ = self.update_chain(now, &ChainView::from_finality(epoch, target_height));
        self.history.gap_timer = self.history.deferred_finality.and(Some(timer));
        self.history.reconciled_height = None;
    }
}
