//! The witnesses that an archive has yet to store, and when it next tries each of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use witness_primitives::SECOND_US;

use crate::{BlockId, Timestamp};

/// An attempt ends after this time without progress. A live witness is normally stored within it.
const ATTEMPT_US: u64 = 5 * SECOND_US;
/// The delay before an attempt is this multiple of the previous delay, so that witnesses which nobody
/// holds cause ever fewer searches.
const DELAY_FACTOR: u64 = 4;
const DELAY_US_MAX: u64 = 3600 * SECOND_US;
/// Each search that succeeds permits one more at a time, up to this. After a failure there is only one.
const SEARCHES_MAX: usize = 8;
/// Each search that fails lengthens the pause before the next one by a second, up to this.
const SEARCH_PAUSE_US_MAX: u64 = 60 * SECOND_US;

#[derive(Debug)]
struct Entry {
    /// The delay before the present or the next attempt.
    delay_us: u64,
    due_at: Timestamp,
    /// Set once the attempt has begun.
    expires_at: Option<Timestamp>,
    /// The block at this height whose header has arrived since this one became known.
    replacement: Option<Replacement>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Replacement {
    pub block: BlockId,
    /// The height was final when that header arrived.
    pub is_final: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Backfill {
    entries: BTreeMap<BlockId, Entry>,
    /// Each entry is in one of these two.
    delayed: BTreeSet<(Timestamp, BlockId)>,
    due: BTreeSet<BlockId>,
    /// The blocks that are sought although no peer is known to hold them.
    searched: BTreeSet<BlockId>,
    /// The searches that have succeeded since the last failure.
    success_count: usize,
    /// The delayed blocks that wait to enter `searched`, each with its `delay_us`.
    search_queue: BTreeSet<(u64, Reverse<BlockId>)>,
    search_at: Timestamp,
    search_pause_us: u64,
    /// The delayed blocks whose bodies were complete, and were not stored.
    unwritten: BTreeSet<BlockId>,
    /// The entries that are not counted as missing.
    abandoned: BTreeSet<BlockId>,
}

impl Backfill {
    pub fn add_block(&mut self, now: Timestamp, block: BlockId) {
        self.entries.entry(block).or_insert_with(|| {
            let due_at = now + ATTEMPT_US;
            self.delayed.insert((due_at, block));
            Entry { delay_us: ATTEMPT_US, due_at, expires_at: None, replacement: None }
        });
    }

    pub fn remove_block(&mut self, block: BlockId) {
        if self.searched.contains(&block) {
            (self.search_pause_us, self.success_count) = (0, self.success_count + 1);
        }
        self.unschedule_block(block);
        self.abandoned.remove(&block);
        self.entries.remove(&block);
    }

    pub fn list_blocks_at(&self, height: u64) -> Vec<BlockId> {
        let blocks = BlockId::build_first(height)..=BlockId::build_last(height);
        self.entries.range(blocks).map(|(block, _)| *block).collect()
    }

    /// Makes the block of a header the replacement of all others at its height.
    pub fn record_header(&mut self, replacement: Replacement) {
        let height = replacement.block.height;
        let blocks = BlockId::build_first(height)..=BlockId::build_last(height);
        for (block, entry) in self.entries.range_mut(blocks) {
            entry.replacement = Some(replacement).filter(|it| it.block != *block);
        }
    }

    pub fn get_replacement(&self, block: BlockId) -> Option<Replacement> {
        self.entries.get(&block)?.replacement
    }

    pub fn is_abandoned(&self, block: BlockId) -> bool {
        self.abandoned.contains(&block)
    }

    /// Sets whether `block` is known not to be on the chain. Its attempts go on.
    pub fn set_abandoned(&mut self, block: BlockId, is_abandoned: bool) {
        match is_abandoned && self.entries.contains_key(&block) {
            true => self.abandoned.insert(block),
            false => self.abandoned.remove(&block),
        };
    }

    fn unschedule_block(&mut self, block: BlockId) {
        let Some(entry) = self.entries.get(&block) else { return };
        self.delayed.remove(&(entry.due_at, block));
        self.search_queue.remove(&(entry.delay_us, Reverse(block)));
        self.due.remove(&block);
        self.unwritten.remove(&block);
        self.searched.remove(&block);
    }

    /// Ends the attempt for `block`, and returns its entry.
    fn schedule_block(&mut self, block: BlockId, due_at: Timestamp) -> Option<&mut Entry> {
        self.unschedule_block(block);
        let entry = self.entries.get_mut(&block)?;
        (entry.due_at, entry.expires_at) = (due_at, None);
        self.delayed.insert((due_at, block));
        Some(entry)
    }

    /// Returns up to `count_max` blocks that are due. The searched ones are first, and then the highest:
    /// peers are most likely to hold those.
    pub fn list_due(&mut self, now: Timestamp, count_max: usize) -> Vec<BlockId> {
        while self.searched.len() < SEARCHES_MAX.min(1 + self.success_count)
            && now >= self.search_at
            && let Some((_, Reverse(block))) = self.search_queue.pop_first()
        {
            self.schedule_block(block, now);
            self.searched.insert(block);
        }
        while let Some(&(due_at, block)) = self.delayed.first()
            && due_at <= now
        {
            self.delayed.pop_first();
            self.due.insert(block);
        }
        let others = self.due.iter().rev().filter(|block| !self.searched.contains(block));
        self.searched.iter().chain(others).take(count_max).copied().collect()
    }

    /// Returns true if `block` is being sought without a known holder. Otherwise it waits for
    /// that, and becomes due meanwhile only so that a new holder is noticed.
    pub fn try_search(&mut self, now: Timestamp, block: BlockId) -> bool {
        let entry = self.entries.get(&block).filter(|_| !self.searched.contains(&block));
        let Some(&Entry { delay_us, .. }) = entry else { return true };
        self.schedule_block(block, now + delay_us.max(DELAY_FACTOR * ATTEMPT_US));
        self.search_queue.insert((delay_us, Reverse(block)));
        false
    }

    pub fn has_begun_attempt(&self, block: BlockId) -> bool {
        self.entries.get(&block).is_some_and(|entry| entry.expires_at.is_some())
    }

    /// Begins or continues the attempt for `block`, and ends it if it has expired. With `is_held`, its body
    /// is in memory.
    pub fn record_attempt(
        &mut self,
        now: Timestamp,
        block: BlockId,
        has_progress: bool,
        is_held: bool,
    ) {
        let Some(entry) = self.entries.get_mut(&block) else { return };
        entry.expires_at.take_if(|_| has_progress);
        if now < *entry.expires_at.get_or_insert(now + ATTEMPT_US) {
            return;
        }
        let delay_us = (entry.delay_us * DELAY_FACTOR).min(DELAY_US_MAX);
        if self.searched.contains(&block) {
            (self.search_at, self.success_count) = (now + self.search_pause_us, 0);
            self.search_pause_us = (self.search_pause_us + SECOND_US).min(SEARCH_PAUSE_US_MAX);
        }
        self.schedule_block(block, now + delay_us)
            .into_iter()
            .for_each(|it| it.delay_us = delay_us);
        self.unwritten.extend(is_held.then_some(block));
    }

    /// Makes the blocks due that the disk has refused. Call it when it has taken another.
    pub fn retry_unwritten(&mut self, now: Timestamp) {
        for block in std::mem::take(&mut self.unwritten) {
            self.schedule_block(block, now);
        }
    }

    /// Returns the number of missing witnesses. Those of `live_blocks` count once their first attempt is due.
    pub fn count_missing(&self, live_blocks: impl Iterator<Item = BlockId>) -> usize {
        let is_expected = |block: &BlockId| {
            self.entries.get(block).is_some_and(|entry| entry.delay_us == ATTEMPT_US)
                && !self.due.contains(block)
                && !self.search_queue.contains(&(ATTEMPT_US, Reverse(*block)))
                && !self.abandoned.contains(block)
        };
        let expected_blocks = BTreeSet::from_iter(live_blocks.filter(is_expected));
        self.entries.len() - self.abandoned.len() - expected_blocks.len()
    }
}
