//! Old witnesses: how long they are kept, which of them this node reports to hold, and imports.

mod archive;
mod prefetch;

use std::collections::BTreeSet;

use witness_commitment::{CommitmentId, VerifiedAnnouncement};
use witness_primitives::{FrameClass, PeerKey};
use witness_wire::{ChunkSet, HOLDINGS_PAGE_HEIGHT_COUNT, HoldingsReply, HoldingsRequest};

use self::archive::Archive;
pub use self::prefetch::PREFETCH_BLOCKS_MAX;
use crate::holdings::Holdings;
use crate::*;

/// The bodies that one maintenance removes, so that a lowered retention delays no live block.
const EXPIRED_BODIES_MAX: usize = 64;

#[derive(Debug, Default)]
pub(super) struct History {
    pub holdings: Holdings,
    retention_blocks: Option<u64>,
    /// A roster lists another node as an archive.
    has_other_archives: bool,
    archive: Option<Archive>,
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

    fn update_retained_count(&mut self) {
        if self.is_archive() || self.history.retention_blocks.is_some() {
            self.store.set_retained_bodies(self.transfers.count_stored(), self.is_archive());
        }
    }

    /// Returns whether this node is an archive, or `None` while its peers may yet supply such a roster.
    pub fn find_archive_status(&self) -> Option<bool> {
        (self.is_archive() || self.store.get_waiting_for().is_none()).then(|| self.is_archive())
    }

    /// Returns the highest height at which an import would expire, once the node has the chain's latest blocks.
    pub fn find_expired_import_height(&self) -> Option<u64> {
        let retention_blocks = self.history.retention_blocks.filter(|_| !self.is_archive())?;
        self.store.get_finalized_height()?.checked_sub(retention_blocks)
    }

    /// Returns the highest height whose witnesses are beyond the retention. That counts from finality,
    /// which no producer can raise, or from the highest stored witness, which a wrong finality cannot.
    pub fn find_expired_height(&self) -> Option<u64> {
        let stored_height = self.transfers.list_stored_at(0..=u64::MAX).next_back()?.height;
        let height = stored_height.checked_sub(self.history.retention_blocks?);
        self.find_expired_import_height().min(height)
    }

    /// Returns true if this node keeps the witnesses of `height` on disk.
    pub fn is_holder(&self, height: u64) -> bool {
        self.is_archive()
            || (self.topology.is_holder(height) && Some(height) > self.find_expired_height())
    }

    /// Lists the heights with a known block and no lower than the oldest stored witness.
    pub fn list_heights_from_oldest_body(&self) -> BTreeSet<u64> {
        let oldest_height = self.transfers.list_stored_at(0..=u64::MAX).next().map(|id| id.height);
        self.store.list_known_heights().filter(|height| Some(*height) >= oldest_height).collect()
    }

    /// Lists the accepted commitments at `height` whose witnesses this node should have on disk, and has not.
    pub fn list_unstored_ids(&self, height: u64) -> Vec<CommitmentId> {
        let blocks = self.store.list_candidate_blocks(height).into_iter();
        let ids = blocks.filter_map(|block| self.store.find_accepted_id(block));
        ids.filter(|id| !self.transfers.is_stored(id) && self.is_holder(height)).collect()
    }

    pub fn describe_history(&self) -> HistoryReport {
        HistoryReport {
            oldest_height: self.find_oldest_height(),
            archive: self.is_archive(),
            missing_witness_count: self.count_missing_witnesses(),
        }
    }

    fn find_oldest_height(&self) -> Option<u64> {
        let stored = self.transfers.list_stored_at(0..=u64::MAX).take(1);
        stored.chain(self.transfers.list_cached().take(1)).map(|id| id.height).min()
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

    pub(super) fn maintain_history(&mut self, now: Timestamp) {
        let is_ready = self.store.get_waiting_for().is_none();
        // Until then, the peers may have a roster that makes this node an archive.
        if is_ready && let Some(height) = self.find_expired_height() {
            let ids = self.transfers.list_stored_at(0..=height).take(EXPIRED_BODIES_MAX);
            Vec::from_iter(ids).into_iter().for_each(|id| self.transfers.delete_stored(now, id));
        }
        self.update_retained_count();
        if is_ready {
            self.run_backfill(now);
        }
    }

    /// Returns the limit on an import's length. A known commitment may date from a higher limit.
    pub fn get_import_len_max(&self, block: BlockId) -> u64 {
        self.peers
            .get_rosters()
            .get_max_received_len(block.height)
            .max(self.store.find_witness_len(block).unwrap_or(0))
    }

    /// Returns the accepted commitment that imported bytes for `block` must match, or the state that keeps
    /// the node from having one. `supplied` came with the bytes. Repeat the call about every 20 ms.
    pub fn prepare_import(
        &mut self,
        now: Timestamp,
        block: BlockId,
        supplied: Option<VerifiedAnnouncement>,
    ) -> Result<VerifiedAnnouncement, WitnessState> {
        let producer = self.get_producer(block.height);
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
