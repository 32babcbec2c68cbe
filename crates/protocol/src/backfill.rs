//! The witnesses that an archive has yet to store, and when it next tries each of them.

use std::collections::{BTreeMap, BTreeSet};

use witness_primitives::SECOND_US;

use crate::{BlockId, Timestamp};

/// An attempt ends after this time without progress. A live witness is normally stored within it.
const ATTEMPT_US: u64 = 5 * SECOND_US;
/// The delay before an attempt is this multiple of the previous delay, so that witnesses which nobody
/// holds cause ever fewer searches.
const DELAY_FACTOR: u64 = 4;

#[derive(Debug)]
struct Entry {
    /// The delay before the present or the next attempt.
    delay_us: u64,
    due_at: Timestamp,
    /// Set once the attempt has begun.
    expires_at: Option<Timestamp>,
}

#[derive(Debug, Default)]
pub(crate) struct Backfill {
    entries: BTreeMap<BlockId, Entry>,
    /// Each entry is in one of these two.
    delayed: BTreeSet<(Timestamp, BlockId)>,
    due: BTreeSet<BlockId>,
    /// The one block that is sought although no peer is known to hold it.
    searched: Option<BlockId>,
    /// The entries that are not counted as missing. Each is due, or has had a failed attempt.
    abandoned: BTreeSet<BlockId>,
}

impl Backfill {
    pub fn add_block(&mut self, now: Timestamp, block: BlockId) {
        if !self.entries.contains_key(&block) {
            self.insert_entry(now, block, ATTEMPT_US);
        }
    }

    fn insert_entry(&mut self, now: Timestamp, block: BlockId, delay_us: u64) {
        let due_at = now.saturating_add(delay_us);
        self.entries.insert(block, Entry { delay_us, due_at, expires_at: None });
        self.delayed.insert((due_at, block));
    }

    /// Returns false if `block` had no entry.
    pub fn remove_block(&mut self, block: BlockId) -> bool {
        self.abandoned.remove(&block);
        self.remove_entry(block).is_some()
    }

    /// Sets whether the due `block` appears to have been replaced before it was published. Its attempts go on.
    pub fn set_abandoned(&mut self, block: BlockId, is_abandoned: bool) {
        match is_abandoned && self.due.contains(&block) {
            true => self.abandoned.insert(block),
            false => self.abandoned.remove(&block),
        };
    }

    /// Returns the delay before the latest attempt.
    fn remove_entry(&mut self, block: BlockId) -> Option<u64> {
        let entry = self.entries.remove(&block)?;
        self.delayed.remove(&(entry.due_at, block));
        self.due.remove(&block);
        self.searched.take_if(|searched| *searched == block);
        Some(entry.delay_us)
    }

    /// Ends the attempt for `block`.
    pub fn postpone_block(&mut self, now: Timestamp, block: BlockId) {
        if let Some(delay_us) = self.remove_entry(block) {
            self.insert_entry(now, block, delay_us.saturating_mul(DELAY_FACTOR));
        }
    }

    /// Returns up to `count_max` blocks that are due, the highest first: peers are most likely to hold those.
    pub fn list_due(&mut self, now: Timestamp, count_max: usize) -> Vec<BlockId> {
        while let Some(&(due_at, block)) = self.delayed.first()
            && due_at <= now
        {
            self.delayed.pop_first();
            self.due.insert(block);
        }
        self.due.iter().rev().take(count_max).copied().collect()
    }

    /// Returns true if `block` is, or now becomes, the one that is sought without a known holder.
    pub fn try_search(&mut self, block: BlockId) -> bool {
        *self.searched.get_or_insert(block) == block
    }

    pub fn has_begun_attempt(&self, block: BlockId) -> bool {
        self.entries.get(&block).is_some_and(|entry| entry.expires_at.is_some())
    }

    /// Begins or continues the attempt for `block`, and ends it if it has expired.
    pub fn record_attempt(&mut self, now: Timestamp, block: BlockId, has_progress: bool) {
        let Some(entry) = self.entries.get_mut(&block) else { return };
        entry.expires_at.take_if(|_| has_progress);
        if now >= *entry.expires_at.get_or_insert(now + ATTEMPT_US) {
            self.postpone_block(now, block);
        }
    }

    /// Returns the number of missing witnesses. Those of `live_blocks` count once their first attempt is due.
    pub fn count_missing(&self, live_blocks: impl Iterator<Item = BlockId>) -> usize {
        let is_expected = |block: &BlockId| {
            self.entries.get(block).is_some_and(|entry| entry.delay_us == ATTEMPT_US)
                && !self.due.contains(block)
        };
        let expected_blocks = BTreeSet::from_iter(live_blocks.filter(is_expected));
        self.entries.len() - self.abandoned.len() - expected_blocks.len()
    }
}
