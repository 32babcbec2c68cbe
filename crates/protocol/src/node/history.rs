//! Old witnesses: how long they are kept, the prefetch of a range, an archive's backfill, and imports.

use std::collections::BTreeSet;

use witness_commitment::{Commitment, CommitmentId, VerifiedAnnouncement};
use witness_commitment_store::BodyState;
use witness_primitives::{FrameClass, PeerKey, SECOND_US};
use witness_strategy::Shortfall;
use witness_wire::{ChunkSet, HOLDINGS_PAGE_HEIGHT_COUNT, HoldingsReply, HoldingsRequest};

use crate::backfill::Backfill;
use crate::holdings::{Holders, Holdings};
use crate::*;

/// The most blocks that one call of [`Node::prefetch_witnesses`] considers: twice the small downloads
/// that may be open.
pub const PREFETCH_BLOCKS_MAX: usize = 128;
/// The prefetched bodies of one range take one part in this many of the memory cache.
const PREFETCH_MEMORY_DIVISOR: u64 = 2;
/// The blocks of one range whose commitments are looked up at a time: two seconds of lookups.
const PREFETCH_LOOKUPS_MAX: usize = 32;
/// With fewer holders, a prefetch dials the archives: one connection cannot fill a long path, and its
/// peer may be faulty.
const HOLDER_COUNT_MIN: usize = 3;
/// Beyond it, the lowest prefetched body is forgotten, and leaves memory like any other.
const PREFETCHED_BLOCKS_MAX: usize = 1024;
/// The bodies that one maintenance removes, so that a lowered retention delays no live block.
const EXPIRED_BODIES_MAX: usize = 64;
/// An archive catches up on this many final heights after a start: half of the commitment store.
const BACKFILL_HEIGHT_COUNT: u64 = limits::COMMITMENTS_MAX as u64 / 2;
/// An archive with peers defers finality this long at a height of which it knows no block.
const GAP_TIMEOUT_US: u64 = 60 * SECOND_US;

/// Runs while an archive's finality is at `finalized_height`, below a height without a known block.
#[derive(Clone, Copy, Debug)]
struct GapTimer {
    finalized_height: Option<u64>,
    /// The validator's finality when the timer started.
    target_height: u64,
    expires_at: Timestamp,
}

#[derive(Debug, Default)]
pub(super) struct History {
    pub holdings: Holdings,
    retention_blocks: Option<u64>,
    /// A roster lists another node as an archive.
    has_other_archives: bool,
    /// Present at an archive.
    backfill: Option<Backfill>,
    /// The epoch and the finalized height that an archive applies once it has caught up.
    deferred_finality: Option<(u64, u64)>,
    /// The peers have been asked for the blocks up to this height, so no gap there defers finality.
    reconciled_height: Option<u64>,
    gap_timer: Option<GapTimer>,
    /// The blocks whose downloads a prefetch has opened.
    prefetched_blocks: BTreeSet<BlockId>,
}

impl<S: ChunkScheme> Node<S> {
    /// Keeps the witnesses of `retention_blocks` final heights. With `is_archive`, the node is an archive
    /// whatever its rosters say. Call it once, after [`Self::new`].
    pub fn configure_history(
        &mut self,
        now: Timestamp,
        retention_blocks: Option<u64>,
        is_archive: bool,
    ) {
        self.history.retention_blocks = retention_blocks;
        if is_archive {
            self.enable_archive(now);
        }
        self.update_retained_count();
    }

    /// Notes the archives of the rosters. Once this node is one, no later roster reverts that.
    pub(super) fn apply_archive_entries(&mut self, now: Timestamp) {
        let nodes = self.peers.get_rosters().iter_rosters().flat_map(|roster| &roster.nodes);
        let (own, others): (Vec<_>, Vec<_>) =
            nodes.filter(|it| it.is_archive).partition(|it| it.identity == self.config.identity);
        self.history.has_other_archives = !others.is_empty();
        if !own.is_empty() {
            self.enable_archive(now);
        }
    }

    fn enable_archive(&mut self, now: Timestamp) {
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

    fn update_retained_count(&mut self) {
        if self.is_archive() || self.history.retention_blocks.is_some() {
            self.store.set_retained_bodies(self.transfers.count_stored(), self.is_archive());
        }
    }

    /// Returns the highest height whose witnesses are beyond the retention. That counts from finality,
    /// which no producer can raise, or from the highest stored witness, which a wrong finality cannot.
    pub fn find_expired_height(&self) -> Option<u64> {
        let retention_blocks = self.history.retention_blocks.filter(|_| !self.is_archive())?;
        let stored_height = self.transfers.list_stored_at(0..=u64::MAX).next_back()?.height;
        self.store.get_finalized_height()?.min(stored_height).checked_sub(retention_blocks)
    }

    /// Returns true if this node keeps the witnesses of `height` on disk.
    pub(super) fn is_holder(&self, height: u64) -> bool {
        self.is_archive()
            || (self.topology.is_holder(height) && Some(height) > self.find_expired_height())
    }

    pub fn describe_history(&self) -> HistoryReport {
        HistoryReport {
            oldest_height: self.find_oldest_height(),
            archive: self.is_archive(),
            missing_witness_count: self.count_missing_witnesses(),
        }
    }

    /// Returns `None` instead of 0 while an archive is still learning which blocks exist.
    fn count_missing_witnesses(&self) -> Option<usize> {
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

    fn find_oldest_height(&self) -> Option<u64> {
        let stored = self.transfers.list_stored_at(0..=u64::MAX).take(1);
        stored.chain(self.transfers.list_cached().take(1)).map(|id| id.height).min()
    }

    /// Returns the lowest height that the peers of the latest prefetches have claimed to hold.
    pub fn find_peer_oldest_height(&self) -> Option<u64> {
        self.history.holdings.find_oldest_height()
    }

    /// Like [`Self::get_state`] for a block that is being prefetched: a final commitment can still return.
    pub fn get_prefetch_state(&self, block: BlockId) -> WitnessState {
        match (self.get_state(block), self.get_schedule().get_producer(block.height)) {
            (WitnessState::Pruned, None) => WitnessState::AwaitingSchedule,
            (WitnessState::Pruned, _) if !self.store.has_header(block) => {
                WitnessState::AwaitingHeader
            }
            (WitnessState::Pruned, _) => {
                self.store.find_recall_obstacle(block).unwrap_or(WitnessState::AwaitingCommitment)
            }
            (state, _) => state,
        }
    }

    /// Fetches the first of `blocks`, and those after it that fit in the window, final or not. Repeat the
    /// call as the reader advances, and about every 20 ms while it waits.
    pub fn prefetch_witnesses(&mut self, now: Timestamp, blocks: &[BlockId]) {
        self.open_prefetches(now, blocks);
        self.route_outputs(now);
    }

    /// Returns the number of `blocks` that are in the window.
    fn open_prefetches(&mut self, now: Timestamp, blocks: &[BlockId]) -> usize {
        let mut window_bytes = self.config.memory_cache_bytes / PREFETCH_MEMORY_DIVISOR;
        let (mut block_count, mut lookup_count, mut has_opened) = (0, 0, false);
        for &block in blocks.iter().take(PREFETCH_BLOCKS_MAX) {
            self.store.demand_old_commitment(now, block);
            if let Some((id, witness_len)) =
                self.store.find_choice_id(block).zip(self.store.find_witness_len(block))
            {
                // A renewed copy in memory counts too, or such copies could leave none for the first block.
                let cost_bytes = if self.transfers.is_only_on_disk(&id) { 0 } else { witness_len };
                if cost_bytes > window_bytes && block_count > 0 {
                    break;
                }
                window_bytes = window_bytes.saturating_sub(cost_bytes);
                if !self.transfers.renew_prefetch(now, block, &id) {
                    if !self.open_prefetch(now, block) {
                        break;
                    }
                    has_opened = true;
                }
            } else {
                // The pages also tell a reader that fails what the peers have.
                self.find_holders(now, block.height);
                lookup_count += 1;
            }
            block_count += 1;
            if lookup_count == PREFETCH_LOOKUPS_MAX {
                break;
            }
        }
        if has_opened {
            self.transfers.update_priorities(now, &self.store);
        }
        block_count
    }

    fn open_prefetch(&mut self, now: Timestamp, block: BlockId) -> bool {
        let holders = match self.find_holders(now, block.height) {
            Holders::Known(holders) => holders,
            Holders::Pending => return false,
            Holders::Unknown => Vec::new(),
        };
        let is_open = self.transfers.open_prefetch(now, block, &holders, &self.store);
        self.history.prefetched_blocks.extend(is_open.then_some(block));
        if self.history.prefetched_blocks.len() > PREFETCHED_BLOCKS_MAX {
            self.history.prefetched_blocks.pop_first();
        }
        is_open
    }

    fn find_holders(&mut self, now: Timestamp, height: u64) -> Holders {
        let is_source = |peer| {
            self.peers.get_role(peer) != PeerRole::Observer
                && self.peers.is_in_good_standing(now, peer)
        };
        let holders = self.history.holdings.find_holders(now, height, is_source);
        for (peer, request) in self.history.holdings.take_requests() {
            self.send_message(peer, Message::HoldingsRequest(request));
        }
        let is_scarce = match &holders {
            Holders::Known(peers) => peers.len() < HOLDER_COUNT_MIN,
            Holders::Pending => false,
            Holders::Unknown => true,
        };
        if is_scarce && self.history.has_other_archives {
            self.topology.report_shortfall(now, Shortfall::Archive);
            // A download without a holder stalls, and then makes the neighbors fetch the witness too.
            if self.history.holdings.await_archives(now) && holders == Holders::Unknown {
                return Holders::Pending;
            }
        }
        holders
    }

    /// Frees the memory of a witness that a prefetch has fetched, once the reader has all of it.
    pub fn release_witness(&mut self, now: Timestamp, block: BlockId) {
        self.release_prefetch(now, block);
        self.route_outputs(now);
    }

    fn release_prefetch(&mut self, now: Timestamp, block: BlockId) {
        if self.history.prefetched_blocks.remove(&block)
            && let Some(id) = self.store.find_choice_id(block)
        {
            self.transfers.release_prefetch(now, block, &id);
        }
    }

    pub(super) fn receive_holdings_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        HoldingsRequest { page_index }: HoldingsRequest,
    ) -> FrameClass {
        let page_len = u64::from(HOLDINGS_PAGE_HEIGHT_COUNT);
        let first_height = page_index.checked_mul(page_len);
        let Some(first_height) =
            first_height.filter(|_| self.history.holdings.try_charge_reply(now, peer))
        else {
            return FrameClass::Useless;
        };
        let heights = first_height..=first_height + (page_len - 1);
        let cached = self.transfers.list_cached().filter(|id| heights.contains(&id.height));
        let ids = self.transfers.list_stored_at(heights.clone()).chain(cached);
        let offsets = ChunkSet::from_iter(ids.map(|id| (id.height - first_height) as u32));
        let (oldest_height, offsets) = (self.find_oldest_height(), offsets.summarize());
        let reply = HoldingsReply { page_index, oldest_height, offsets };
        self.send_message(peer, Message::HoldingsReply(reply));
        FrameClass::Control
    }

    /// Dials the archives if the stalled download of `commitment` is of an old witness. A live one that
    /// is withheld would make every node dial them.
    pub(super) fn report_old_stall(&mut self, now: Timestamp, commitment: &Commitment) {
        if !self.transfers.has_been_live(&commitment.compute_id()) {
            self.topology.report_shortfall(now, Shortfall::Archive);
        }
    }

    /// Makes an archive fetch the witness of `block`, unless it is stored now or by then.
    pub(super) fn queue_backfill(&mut self, now: Timestamp, block: BlockId) {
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
    pub(super) fn update_backfill(&mut self, now: Timestamp, id: &CommitmentId) {
        if let Some(announcement) = self.is_archive().then(|| self.find_announcement(id)).flatten()
        {
            self.queue_backfill(now, (&announcement.commitment).into());
        }
    }

    /// Returns `update` with a lower finality while an archive may lack commitments, because catch-up and
    /// reconciliation skip final heights.
    pub(super) fn lower_finality(&self, update: &ChainView) -> Option<ChainView> {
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
    pub(super) fn defer_finality(&mut self, update: &ChainView) {
        let finality = update.finalized_height.map(|height| (update.epoch, height));
        self.history.deferred_finality = self.history.deferred_finality.max(finality);
        if self.store.get_waiting_for().is_some() {
            self.history.reconciled_height = self.history.deferred_finality.map(|it| it.1);
        }
    }

    /// Applies the deferred finality up to the first gap that has not timed out.
    fn apply_deferred_finality(&mut self, now: Timestamp) {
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

    pub(super) fn maintain_history(&mut self, now: Timestamp) {
        let is_ready = self.store.get_waiting_for().is_none();
        if is_ready {
            self.apply_deferred_finality(now);
        }
        if let Some(height) = self.find_expired_height() {
            let ids = self.transfers.list_stored_at(0..=height).take(EXPIRED_BODIES_MAX);
            Vec::from_iter(ids).into_iter().for_each(|id| self.transfers.delete_stored(now, id));
        }
        self.update_retained_count();
        if is_ready && let Some(mut backfill) = self.history.backfill.take() {
            let blocks = self.select_backfill(now, &mut backfill);
            let block_count = self.open_prefetches(now, &blocks);
            for &block in &blocks[..block_count] {
                let id = self.store.find_choice_id(block);
                let has_progress = id.is_some_and(|id| self.transfers.is_downloading(&id));
                backfill.record_attempt(now, block, has_progress);
            }
            self.history.backfill = Some(backfill);
        }
    }

    /// Returns the blocks that an archive fetches now.
    fn select_backfill(&mut self, now: Timestamp, backfill: &mut Backfill) -> Vec<BlockId> {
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

    /// Returns the limit on an import's length. A known commitment may date from a higher limit.
    pub fn get_import_len_max(&self, block: BlockId) -> u64 {
        self.get_max_witness_len(block.height).max(self.store.find_witness_len(block).unwrap_or(0))
    }

    /// Returns the accepted commitment that imported bytes for `block` must match, or the state that keeps
    /// the node from having one. `supplied` came with the bytes. Repeat the call about every 20 ms.
    pub fn prepare_import(
        &mut self,
        now: Timestamp,
        block: BlockId,
        supplied: Option<VerifiedAnnouncement>,
    ) -> Result<VerifiedAnnouncement, WitnessState> {
        let producer = self.get_schedule().get_producer(block.height);
        let key = CommitmentKey::new(block, producer.ok_or(WitnessState::AwaitingSchedule)?);
        self.store.demand_old_commitment(now, block);
        if let Some(announcement) = supplied.or_else(|| self.store.find_removed_side(&key)) {
            self.store.add_imported_announcement(now, &announcement);
        }
        self.route_outputs(now);
        match self.store.find_choice_id(block).and_then(|id| self.store.get_servable(&id)) {
            Some(servable) => Ok(*servable.get_announcement()),
            None => Err(self
                .store
                .find_recall_obstacle(block)
                .unwrap_or(WitnessState::AwaitingCommitment)),
        }
    }
}
