//! How long commitments stay on record.
//!
//! Only the validator's finality removes a commitment that has a header or a body.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use witness_commitment::{CommitmentId, PublicKey};
use witness_primitives::{SECOND_US, Timestamp};

use crate::heights::Heights;
use crate::limits::FINALIZED_HEIGHTS_RETAINED;
use crate::table::Acceptance;
use crate::*;

/// A full store frees this fraction of its limit at once, because that takes a scan of all entries.
const BATCH_DIVISOR: usize = 64;
/// The time between two scans that free nothing.
const SCAN_INTERVAL_US: u64 = 5 * SECOND_US;
/// A recalled commitment stays this long without a body.
const RECALL_US: u64 = 60 * SECOND_US;

#[derive(Debug)]
pub(super) struct Retention {
    /// The limit on entries, other than those of `retained_body_count`.
    count_max: usize,
    /// The stored bodies that a configured retention or an archive keeps.
    retained_body_count: usize,
    /// Finality removes nothing of the scheduled producer, and a full store nothing that has a body.
    pub is_archive: bool,
    /// Below it, only commitments with bodies and those in `recalled_until` are left.
    first_unpruned_height: u64,
    recalled_until: BTreeMap<CommitmentKey, Timestamp>,
    /// The recalled choices that a range read or an import has asked for since the start.
    pub requested_keys: BTreeSet<CommitmentKey>,
    /// Set while the store is full and refuses commitments.
    next_scan_at: Option<Timestamp>,
    /// See [`StoreRecord::UntrackedHeight`].
    untracked_height: Option<u64>,
}

impl Retention {
    pub fn new(count_max: usize, untracked_height: Option<u64>) -> Self {
        Self {
            count_max,
            retained_body_count: 0,
            is_archive: false,
            first_unpruned_height: 0,
            recalled_until: BTreeMap::new(),
            requested_keys: BTreeSet::new(),
            next_scan_at: None,
            untracked_height,
        }
    }

    /// Returns true if the store was full when it last tried to make room.
    pub fn was_full(&self) -> bool {
        self.next_scan_at.is_some()
    }

    /// Only a commitment at a final height can be recalled. `height` is the first open one.
    pub fn end_recalls_from(&mut self, height: u64) {
        self.recalled_until.retain(|key, _| key.height < height);
    }

    pub fn get_count_max(&self) -> usize {
        self.count_max + self.retained_body_count
    }

    /// Returns true if at least a quarter of the entries without a retained body are unused.
    pub fn has_spare_room(&self, entry_count: usize) -> bool {
        entry_count + self.count_max / 4 <= self.get_count_max()
    }

    /// Extends the recall of `key`, if it has one.
    pub fn renew_recall(&mut self, now: Timestamp, key: &CommitmentKey) {
        self.recalled_until.entry(*key).and_modify(|until| *until = now + RECALL_US);
    }
}

impl CommitmentStore {
    /// Records whether the whole body is in memory or on disk. A finalized commitment is kept for as
    /// long as it is. An unknown `id` is ignored.
    pub fn set_body_held(&mut self, id: CommitmentId, is_held: bool) {
        let Some(key) = self.table.find_key(&id) else { return };
        let Some(choice) = self.table.get_choice_mut(&key) else { return };
        choice.was_complete |= is_held;
        if std::mem::replace(&mut choice.is_body_held, is_held) != is_held {
            self.update_header_eviction(key);
        }
        self.prune_unused([key]);
    }

    /// Raises the limit on entries by `body_count`, and with `is_archive` keeps the final ones.
    pub fn set_retained_bodies(&mut self, body_count: usize, is_archive: bool) {
        (self.retention.retained_body_count, self.retention.is_archive) = (body_count, is_archive);
    }

    /// Returns true if the validator can no longer get the witness of `key`. While a final commitment
    /// is on record its body can be fetched, but a recalled one serves only peers until it is requested.
    pub(super) fn is_pruned(&self, key: &CommitmentKey) -> bool {
        if !self.chain.is_finalized(key.height) {
            return self.table.get_entry(key).is_none() && self.has_lost_tombstone(key);
        }
        match self.table.get_choice(key) {
            None if self.retention.is_archive => {
                !self.chain.has_header(key) && !self.is_survey_pending(key.height)
            }
            None => true,
            // A body that is fetched for a peer is not stored, so one on disk at the start was requested.
            Some(choice)
                if self.retention.is_archive || (choice.is_restored && choice.was_complete) =>
            {
                false
            }
            Some(_) => {
                self.tombstones.contains_key(key) && !self.retention.requested_keys.contains(key)
            }
        }
    }

    /// Returns true if `key` may have had a choice of which no tombstone is left, and so gets no other.
    /// An archive has removed no final choice whose body it had, and must take those of any age.
    pub(super) fn has_lost_tombstone(&self, key: &CommitmentKey) -> bool {
        (self.quota.is_expired(key) || Some(key.height) <= self.retention.untracked_height)
            && !self.tombstones.contains_key(key)
            && !(self.retention.is_archive && self.chain.is_finalized(key.height))
    }

    /// Call it when the view has replaced one with `previous_turns`. If that reopens untracked heights,
    /// they stay closed to the producers of those turns, so that only another key can sign them. No
    /// block was accepted far above the highest header, whatever the finality was.
    pub(super) fn close_untracked_heights(&mut self, previous_turns: &Schedule) {
        let finalized_height = self.get_finalized_height();
        let untracked_height = self.retention.untracked_height;
        let Some(height) = untracked_height.filter(|it| Some(*it) > finalized_height) else {
            return;
        };
        let highest_header = self.chain.list_headers(Heights::ALL).next_back();
        let height = highest_header.map_or(height, |header| header.height.min(height));
        for producer in BTreeSet::from_iter(previous_turns.get_turns().iter().map(|it| it.producer))
        {
            let height = self.quota.expire_heights(producer, height);
            self.persist_record(StoreRecord::Expired { producer, height });
        }
        self.retention.untracked_height = finalized_height;
        self.persist_record(StoreRecord::UntrackedHeight(finalized_height));
    }

    /// Returns true if the unfinalized `key` can get no new entry. While the store is over half full,
    /// a removed choice returns only on demand, because reconciliation would otherwise fill it again.
    pub(super) fn is_closed(&self, key: &CommitmentKey) -> bool {
        let is_demanded = self.chain.has_header(key) || self.lookups.is_open(key);
        let has_room = self.table.count_entries() < self.retention.get_count_max() / 2;
        self.has_lost_tombstone(key)
            || (self.tombstones.contains_key(key) && !is_demanded && !has_room)
    }

    /// Returns true if `key` has no choice, and a proof that was recorded when its height was final.
    pub(super) fn is_late_conflict(&self, key: &CommitmentKey) -> bool {
        let entry = self.table.get_entry(key).filter(|entry| entry.choice.is_none());
        entry.and_then(|entry| entry.conflict.as_ref()).is_some_and(|conflict| {
            conflict.is_late
                || self.retention.recalled_until.contains_key(key)
                || self.catch_up.recovery.skipped_heights.contains(key.height)
        })
    }

    /// Marks the entry of `key` as recalled, if its height is final. An archive keeps it like any other.
    pub(super) fn retain_recalled(&mut self, now: Timestamp, key: CommitmentKey) {
        if self.chain.is_finalized(key.height) && !self.retention.is_archive {
            self.retention.recalled_until.insert(key, now + RECALL_US);
            self.add_tombstones(&[key]);
        }
    }

    pub(super) fn prune_recalled(&mut self, now: Timestamp) {
        let ended = self.retention.recalled_until.extract_if(.., |_, until| now >= *until);
        let keys: Vec<_> = ended.map(|(key, _)| key).collect();
        self.prune_unused(keys);
    }

    /// Removes those of `keys` that are well below finality, have no body, and are not recalled.
    fn prune_unused(&mut self, keys: impl IntoIterator<Item = CommitmentKey>) {
        let is_unused = |key: &CommitmentKey| {
            key.height < self.retention.first_unpruned_height
                && !self.retention.recalled_until.contains_key(key)
                && self.table.get_entry(key).is_some_and(|entry| !entry.is_body_held())
                && !(self.retention.is_archive && self.chain.is_scheduled(key))
        };
        self.prune_entries(keys.into_iter().filter(is_unused).collect());
    }

    /// A final entry without a choice needs no tombstone, because a recall asks every peer.
    fn add_tombstones(&mut self, keys: &[CommitmentKey]) {
        for key in keys {
            let choice =
                self.table.get_choice(key).filter(|it| it.acceptance != Acceptance::Tentative);
            let is_final = self.chain.is_finalized(key.height);
            if choice.is_some() || !is_final {
                let proof =
                    self.table.get_entry(key).and_then(|it| Some(it.conflict.as_ref()?.proof));
                self.tombstones.add_tombstone(
                    key,
                    choice.map(|it| it.announcement),
                    proof,
                    is_final,
                );
            }
        }
        self.persist_tombstones();
    }

    fn persist_tombstones(&mut self) {
        for mut record in self.tombstones.take_records() {
            if let StoreRecord::Expired { producer, height } = &mut record {
                *height = self.quota.expire_heights(*producer, *height);
            } else if let StoreRecord::RemoveTombstones(_) = record {
                self.table.clear_removed_digests();
            }
            self.persist_record(record);
        }
    }

    pub(super) fn get_first_retained_height(&self) -> u64 {
        self.chain.get_open_heights().first.saturating_sub(FINALIZED_HEIGHTS_RETAINED)
    }

    fn prune_entries(&mut self, keys: Vec<CommitmentKey>) {
        self.add_tombstones(&keys);
        for key in keys {
            self.retention.requested_keys.remove(&key);
            self.outputs.extend(self.table.remove_entry(key).map(Output::Discarded));
            if self.chain.has_header(&key) {
                self.remove_header(key.get_block());
            }
            self.persist_record(StoreRecord::Prune(key));
        }
    }

    /// Removes a tentative choice that catch-up will no longer confirm. Returns true if `key` had one.
    pub(super) fn discard_tentative(&mut self, key: CommitmentKey) -> bool {
        let is_tentative = self.table.has_tentative_choice(&key);
        if is_tentative {
            self.outputs.extend(self.table.remove_entry(key).map(Output::Withdrawn));
        }
        is_tentative
    }

    /// Removes what is well below finality and has no body.
    pub(super) fn prune_finalized(&mut self, now: Timestamp) {
        let end = self.get_first_retained_height();
        let first = std::mem::replace(&mut self.retention.first_unpruned_height, end);
        if first < end {
            let heights = Heights::new(first, end - 1);
            self.prune_unused(self.table.list_keys(heights));
            for key in self.chain.list_headers(heights).collect::<Vec<_>>() {
                if self.table.get_entry(&key).is_none() && !self.retention.is_archive {
                    self.remove_header(key.get_block());
                }
            }
        }
        self.retention.next_scan_at = self.retention.next_scan_at.and(Some(now));
        self.make_room(now);
    }

    /// Returns true if the live `key` may exceed the limit, because old commitments from catch-up fill
    /// the store and cannot expire yet.
    pub(super) fn has_reserve(&self, key: &CommitmentKey) -> bool {
        let count_max = self.retention.get_count_max();
        !self.catch_up.is_ready()
            && self.table.count_entries() < count_max + count_max / BATCH_DIVISOR
            && !self.catch_up.get_dropped_heights().contains(key.height)
    }

    /// Returns true if [`Self::make_room`] would remove a final entry at once.
    pub(super) fn can_prune_final_entry(&self) -> bool {
        let lowest = self.table.list_entries(Heights::ALL.to_blocks()).next();
        !self.retention.was_full() && lowest.is_some_and(|it| self.chain.is_finalized(it.0.height))
    }

    /// Returns true if the store is below its limit, after freeing what it may.
    pub(super) fn make_room(&mut self, now: Timestamp) -> bool {
        let count_max = self.retention.get_count_max();
        if self.table.count_entries() >= count_max {
            if self.retention.next_scan_at.is_some_and(|at| now < at) {
                return false;
            }
            let batch_len = self.table.count_entries() + 1 - count_max + count_max / BATCH_DIVISOR;
            let keys = (self.table.list_entries(Heights::ALL.to_blocks()))
                .filter(|(_, entry)| !(self.retention.is_archive && entry.is_body_held()))
                .map(|(key, _)| key);
            let finalized = keys.take_while(|key| self.chain.is_finalized(key.height));
            let keys = Vec::from_iter(finalized.take(batch_len));
            if let Some((first, last)) = keys.first().zip(keys.last()) {
                self.repeat_survey(&Heights::new(first.height, last.height).into());
            }
            self.prune_entries(keys);
            // Before readiness the validator may not have sent its headers again.
            if self.table.count_entries() >= count_max && self.catch_up.is_ready() {
                self.expire_entries(batch_len);
            }
        }
        let has_room = self.table.count_entries() < count_max;
        if !has_room {
            let interval_us = if self.catch_up.is_ready() { SCAN_INTERVAL_US } else { 0 };
            self.retention.next_scan_at = Some(now + interval_us);
        } else if self.retention.next_scan_at.take().is_some() {
            self.reconcile_heights(now, Heights::ALL);
        }
        has_room
    }

    /// Keeps a node forwarding that has no validator, and so no finality. It removes the lowest
    /// entries of the signers with the most. Their tombstones, and after those the closing of the
    /// heights to the signer, keep it from choosing differently. A signer that fills the store affects
    /// only its own blocks.
    fn expire_entries(&mut self, count: usize) {
        let mut candidates: BTreeMap<PublicKey, VecDeque<CommitmentKey>> = BTreeMap::new();
        let mut is_used = false;
        for (key, entry) in self.table.list_entries(Heights::ALL.to_blocks()) {
            is_used |= self.chain.has_header(&key);
            if !self.chain.has_header(&key) && !entry.is_body_held() {
                candidates.entry(key.producer).or_default().push_back(key);
            }
        }
        // Where headers fill the store, a few commitments that precede theirs are not the cause.
        let kept_count = if is_used { count } else { 0 };
        let candidate_count: usize = candidates.values().map(VecDeque::len).sum();
        let count = count.min(candidate_count.saturating_sub(kept_count));
        let mut signers: BinaryHeap<_> =
            candidates.into_values().map(|keys| (keys.len(), keys)).collect();
        let mut expired = Vec::new();
        while expired.len() < count
            && let Some((_, mut keys)) = signers.pop()
        {
            expired.extend(keys.pop_front());
            signers.push((keys.len(), keys));
        }
        self.prune_entries(expired);
    }
}
