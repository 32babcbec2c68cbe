//! The final heights at which this node may never have heard of the chain's block.
//!
//! Catch-up ends at finality, and a quorum of it may consist of nodes that have all missed a reorg. So a node
//! gives an archive's survey no vote for a height unless it has seen that height while it was open: it has the
//! commitment of each header that its validator has posted there, or has been connected since an announcement at
//! or below it and has the commitment of the latest header, if there is one.

use std::ops::RangeInclusive;

use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::COMMITMENTS_MAX;
use crate::*;

#[derive(Debug)]
pub(super) struct MissedHeights {
    /// The last [`StoreRecord::MissedHeights`].
    heights: HeightSet,
    /// The lowest height that was announced since the node last had no peer.
    first_announced_height: Option<u64>,
}

impl MissedHeights {
    pub fn new(heights: Vec<RangeInclusive<u64>>) -> Self {
        Self { heights: HeightSet::from_iter(heights), first_announced_height: None }
    }

    pub fn record_announcement(&mut self, height: u64) {
        let first_height = self.first_announced_height.get_or_insert(height);
        *first_height = height.min(*first_height);
    }

    pub fn record_isolation(&mut self) {
        self.first_announced_height = None;
    }
}

impl CommitmentStore {
    /// Returns the missed ranges from the lowest to the highest of the ascending `ready_heights`. It reads no
    /// header, so none clears an open height.
    pub(super) fn list_missed_ranges(
        &self,
        ready_heights: &[RangeInclusive<u64>],
    ) -> Vec<RangeInclusive<u64>> {
        let Some((first, last)) = ready_heights.first().zip(ready_heights.last()) else {
            return Vec::new();
        };
        let missed = self
            .find_unannounced_heights(self.chain.get_open_heights())
            .union(&self.missed_heights.heights);
        missed.intersect_range(Heights::new(*first.start(), *last.end())).to_ranges()
    }

    /// Returns those of `heights` whose blocks may have been announced before this node connected.
    fn find_unannounced_heights(&self, heights: Heights) -> HeightSet {
        // Below its oldest commitment, the network may not have had relays.
        let oldest = self.table.list_entries(Heights::ALL.to_blocks()).next();
        let last_height = (self.missed_heights.first_announced_height)
            .map_or(Some(u64::MAX), |height| height.checked_sub(1));
        let range = oldest.zip(last_height).map(|((key, _), last)| key.height..=last);
        HeightSet::from_iter(range).intersect_range(heights)
    }

    /// Call it when `heights` have become final, after the removal of their tentative choices.
    pub(super) fn record_missed_heights(&mut self, heights: Heights) {
        let mut missed = self.find_unannounced_heights(heights);
        let (known_keys, unknown_keys): (Vec<_>, Vec<_>) = (self.chain.list_headers(heights))
            .filter(|key| self.chain.is_scheduled(key))
            .partition(|key| self.table.get_entry(key).is_some());
        // A node that was connected throughout has not missed a block that its validator has since replaced.
        let mut unknown_heights = Vec::from_iter(unknown_keys.iter().map(|key| key.height));
        unknown_heights.dedup();
        unknown_heights.retain(|&height| {
            let latest_key = self.chain.find_latest_header(height);
            missed.contains(height)
                || latest_key.is_none_or(|key| {
                    self.table.get_entry(&key).is_none() || !self.chain.is_scheduled(&key)
                })
        });
        for key in known_keys.iter().filter(|key| !self.chain.is_header_restored(key)) {
            missed.remove(Heights::from_height(key.height));
        }
        for height in unknown_heights {
            missed.insert(Heights::from_height(height));
        }
        // A rollback may have reopened some of `heights`.
        let mut all_missed = self.missed_heights.heights.difference(&heights.into());
        all_missed.insert_bounded(&missed);
        if all_missed != self.missed_heights.heights {
            // No node has tombstones below this height, so the oldest ranges need not stay.
            let first_height = heights.last.saturating_sub(COMMITMENTS_MAX as u64);
            all_missed = all_missed.intersect_range(Heights::new(first_height, u64::MAX));
            self.persist_record(StoreRecord::MissedHeights(all_missed.to_ranges()));
            self.missed_heights.heights = all_missed;
        }
    }
}
