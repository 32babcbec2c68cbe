//! Which witnesses an archive lacks, and its attempts to fetch them.
//!
//! The store's survey supplies every commitment that the scheduled producer has signed at a final height.
//! The archive cannot tell which of them is the chain's, so it stores all. A height is complete once it is
//! surveyed, has a block, and each of its blocks has a file.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;
use witness_commitment::CommitmentId;
use witness_commitment_store::BodyState;

use super::PREFETCH_BLOCKS_MAX;
use crate::backfill::{Backfill, Replacement};
use crate::holdings::Holders;
use crate::*;

#[derive(Debug, Default)]
pub(super) struct Archive {
    backfill: Backfill,
    /// The heights with a block that is stored, or is in `backfill`.
    known_heights: RangeInclusiveSet<u64>,
    /// The heights with a signed block. Any range read can add a header, which shows no block.
    signed_heights: RangeInclusiveSet<u64>,
    /// The heights whose files may lack the chain's witness although `backfill` cannot fetch it: they have
    /// too many blocks, or a stored side of an equivocation. A final header, with its epoch, can exclude that.
    ambiguous_heights: BTreeMap<u64, Option<(u64, BlockId)>>,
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
            self.history.archive = Some(Archive::default());
            self.update_retained_count();
            for height in Vec::from_iter(self.store.list_known_heights()) {
                self.update_backfill(now, height);
            }
            self.store.set_oldest_height(self.find_first_archived_height());
        }
    }

    pub fn is_archive(&self) -> bool {
        self.history.archive.is_some()
    }

    /// Returns true while a witness that is or was live is arriving.
    pub fn has_live_download(&self) -> bool {
        let mut ids =
            self.transfers.list_live_blocks().filter_map(|it| self.store.find_choice_id(it));
        ids.any(|id| self.transfers.is_downloading(&id))
    }

    /// Returns the lowest height at which an archive knows a block or has a file.
    fn find_first_archived_height(&self) -> Option<u64> {
        self.find_first_height(&self.history.archive.as_ref()?.known_heights)
    }

    /// Returns the lowest height that is in `heights` or has a file.
    fn find_first_height(&self, heights: &RangeInclusiveSet<u64>) -> Option<u64> {
        let stored = self.transfers.list_stored_at(0..=u64::MAX).take(1);
        stored.map(|id| id.height).chain(heights.first().map(|it| *it.start())).min()
    }

    /// Counts the known blocks without a file, the final heights above the oldest signed block that have none,
    /// and the ambiguous final heights.
    /// Returns `None` instead of 0 while the peers may know further blocks.
    pub(super) fn count_missing_witnesses(&self) -> Option<usize> {
        let Some(archive) = &self.history.archive else { return Some(0) };
        let finalized_height = self.store.get_finalized_height();
        // The latest header may precede its commitment.
        let latest_height = self.store.get_header_height();
        let headers = self.store.list_headers(latest_height.unwrap_or(u64::MAX));
        let awaited_blocks = (headers.take_while(|header| Some(header.height) == latest_height))
            .map(|header| BlockId { height: header.height, block_hash: header.block_hash })
            .filter(|block| self.store.find_choice_id(*block).is_none());
        let live_blocks = (self.transfers.list_live_blocks().chain(awaited_blocks))
            .filter(|block| Some(block.height) > finalized_height);
        let mut count = archive.backfill.count_missing(live_blocks);
        if let Some((first, last)) =
            self.find_first_height(&archive.signed_heights).zip(finalized_height)
            && first <= last
        {
            for gap in archive.known_heights.gaps(&(first..=last)) {
                count = count.saturating_add((gap.end() - gap.start()) as usize).saturating_add(1);
            }
        }
        let epoch = self.get_chain_view().epoch;
        let ambiguous = (archive.ambiguous_heights.iter()).filter(|(height, header)| {
            Some(**height) <= finalized_height && header.is_none_or(|it| it.0 != epoch)
        });
        count = count.saturating_add(ambiguous.count());
        (count > 0 || self.store.is_survey_complete()).then_some(count)
    }

    fn is_block_stored(&self, block: BlockId) -> bool {
        self.store.find_accepted_id(block).is_some_and(|id| self.transfers.is_stored(&id))
    }

    /// Makes an archive fetch exactly those blocks at `height` that may be on the chain and have no file.
    pub(in crate::node) fn update_backfill(&mut self, now: Timestamp, height: u64) {
        let Some(mut archive) = self.history.archive.take() else { return };
        let mut blocks = self.store.list_candidate_blocks(height);
        let has_excess_siblings = self.store.has_excess_siblings(height);
        let is_disputed =
            |block| self.store.has_undecided_proof(block) && self.is_block_stored(block);
        if has_excess_siblings || blocks.iter().copied().any(is_disputed) {
            archive.ambiguous_heights.entry(height).or_default().take_if(|it| is_disputed(it.1));
        } else {
            archive.ambiguous_heights.remove(&height);
        }
        match blocks.is_empty() && !has_excess_siblings {
            true => archive.known_heights.remove(height..=height),
            false => archive.known_heights.insert(height..=height),
        }
        match self.store.has_signed_block(height) {
            true => archive.signed_heights.insert(height..=height),
            false => archive.signed_heights.remove(height..=height),
        }
        blocks.retain(|block| !self.is_block_stored(*block));
        for block in archive.backfill.list_blocks_at(height) {
            if !blocks.contains(&block) {
                archive.backfill.remove_block(block);
                self.release_prefetch(now, block);
            }
        }
        for block in blocks {
            archive.backfill.add_block(now, block);
            let replacement = archive.backfill.get_replacement(block);
            // A later header above finality does not show that no reorg has brought a signed block back.
            let is_abandoned = replacement.is_some_and(|it| {
                self.is_block_stored(it.block)
                    && (it.is_final || self.store.find_choice_id(block).is_none())
            });
            archive.backfill.set_abandoned(block, is_abandoned);
        }
        self.history.archive = Some(archive);
    }

    /// Call it for each posted header, also for a repeated one.
    pub(in crate::node) fn record_archive_header(&mut self, now: Timestamp, header: &PostedHeader) {
        let block = BlockId { height: header.height, block_hash: header.block_hash };
        // An earlier header of the same call may not be in the backfill yet.
        self.update_backfill(now, block.height);
        let epoch = self.get_chain_view().epoch;
        if let Some(archive) = &mut self.history.archive {
            let is_final = Some(block.height) <= self.store.get_finalized_height();
            archive.backfill.record_header(Replacement { block, is_final });
            if let Some(final_header) = archive.ambiguous_heights.get_mut(&block.height) {
                *final_header = is_final.then_some((epoch, block));
            }
            self.update_backfill(now, block.height);
        }
    }

    /// Call it when the body of `id` has changed, because the disk cache may have stored or lost it.
    pub(in crate::node) fn handle_archived_body_change(
        &mut self,
        now: Timestamp,
        id: &CommitmentId,
    ) {
        if let Some(archive) = &mut self.history.archive
            && self.transfers.is_stored(id)
            && !archive.backfill.list_blocks_at(id.height).is_empty()
        {
            archive.backfill.retry_unwritten(now);
        }
        self.update_backfill(now, id.height);
    }

    /// Starts and continues the attempts that are due.
    pub(super) fn run_backfill(&mut self, now: Timestamp) {
        let Some(archive) = &mut self.history.archive else { return };
        for block in archive.backfill.list_due(now, PREFETCH_BLOCKS_MAX) {
            self.remove_abandoned_header(block);
            // The store reports no eviction of a header or a commitment.
            self.update_backfill(now, block.height);
        }
        self.store.set_oldest_height(self.find_first_archived_height());
        let Some(mut archive) = self.history.archive.take() else { return };
        let backfill = &mut archive.backfill;
        let mut blocks = backfill.list_due(now, PREFETCH_BLOCKS_MAX);
        blocks.retain(|&block| {
            let has_begun = self.store.find_choice_id(block).is_some_and(|id| {
                self.transfers.is_downloading(&id)
                    || self.transfers.get_body_state(&id) == BodyState::Held
            });
            has_begun
                || self.find_holders(now, block.height) != Holders::Unknown
                || backfill.try_search(now, block)
        });
        let block_count = self.open_prefetches(now, &blocks);
        for &block in &blocks[..block_count] {
            let id = self.store.find_choice_id(block);
            // A body that the disk has lost or refused may still be in memory, and is then not downloaded.
            if let Some(id) = id.filter(|_| !backfill.has_begun_attempt(block)) {
                self.transfers.store_body(&id, &self.store);
            }
            let has_progress = id.is_some_and(|id| self.transfers.is_downloading(&id));
            let is_held =
                id.is_some_and(|id| self.transfers.get_body_state(&id) == BodyState::Held);
            backfill.record_attempt(now, block, has_progress, is_held);
        }
        self.history.archive = Some(archive);
    }

    /// Removes the header of an abandoned `block` that nobody has seen signed, which would count as missing
    /// again after a restart.
    fn remove_abandoned_header(&mut self, block: BlockId) {
        if self.history.archive.as_ref().is_some_and(|it| it.backfill.is_abandoned(block))
            && Some(block.height) <= self.store.get_finalized_height()
            && !self.store.is_survey_pending(block.height)
        {
            self.store.remove_unsigned_header(block);
        }
    }
}
