//! How long commitments stay on record.
//!
//! Only the validator's finality removes a commitment that has a header or a body.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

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

#[derive(Debug)]
pub(super) struct Retention {
    count_max: usize,
    /// Below it, only commitments with bodies are left.
    first_unpruned_height: u64,
    /// Set while the store is full and refuses commitments.
    next_scan_at: Option<Timestamp>,
}

impl Retention {
    pub fn new(count_max: usize) -> Self {
        Self { count_max, first_unpruned_height: 0, next_scan_at: None }
    }

    /// Returns true if the store was full when it last tried to make room.
    pub fn was_full(&self) -> bool {
        self.next_scan_at.is_some()
    }

    pub fn get_count_max(&self) -> usize {
        self.count_max
    }
}

impl CommitmentStore {
    /// Records whether the whole body is in memory or on disk. A finalized commitment is kept for as
    /// long as it is. An unknown `id` is ignored.
    pub fn set_body_held(&mut self, id: CommitmentId, is_held: bool) {
        let Some(key) = self.table.find_key(&id) else { return };
        let Some(choice) = self.table.get_choice_mut(&key) else { return };
        choice.was_complete |= is_held;
        choice.is_body_held = is_held;
        if !is_held && key.height < self.retention.first_unpruned_height {
            self.prune_entry(key);
        }
    }

    pub(super) fn get_first_retained_height(&self) -> u64 {
        self.chain.get_open_heights().first.saturating_sub(FINALIZED_HEIGHTS_RETAINED)
    }

    fn prune_entry(&mut self, key: CommitmentKey) {
        self.outputs.extend(self.table.remove_entry(key).map(Output::Discarded));
        if self.chain.has_header(&key) {
            self.chain.remove_header(key.get_block());
        }
        self.persist_record(StoreRecord::Prune(key));
    }

    /// Removes a tentative choice that catch-up will no longer confirm. Returns true if `key` had one.
    pub(super) fn discard_tentative(&mut self, key: CommitmentKey) -> bool {
        let choice = self.table.get_choice(&key);
        let is_tentative = choice.is_some_and(|choice| choice.acceptance == Acceptance::Tentative);
        if is_tentative {
            self.outputs.extend(self.table.remove_entry(key).map(Output::Discarded));
        }
        is_tentative
    }

    /// Removes what is well below finality and has no body.
    pub(super) fn prune_finalized(&mut self, now: Timestamp) {
        let end = self.get_first_retained_height();
        let first = std::mem::replace(&mut self.retention.first_unpruned_height, end);
        if first < end {
            let heights = Heights::new(first, end - 1);
            for key in self.table.list_keys(heights) {
                if self.table.get_entry(&key).is_some_and(|entry| !entry.is_body_held()) {
                    self.prune_entry(key);
                }
            }
            for key in self.chain.list_headers(heights).collect::<Vec<_>>() {
                if self.table.get_entry(&key).is_none() {
                    self.chain.remove_header(key.get_block());
                }
            }
        }
        self.retention.next_scan_at = self.retention.next_scan_at.and(Some(now));
        self.make_room(now);
    }

    /// Returns true if the store is below its limit, after freeing what it may.
    pub(super) fn make_room(&mut self, now: Timestamp) -> bool {
        let count_max = self.retention.count_max;
        if self.table.count_entries() >= count_max {
            if self.retention.next_scan_at.is_some_and(|at| now < at) {
                return false;
            }
            let batch_len = self.table.count_entries() + 1 - count_max + count_max / BATCH_DIVISOR;
            let keys = self.table.list_entries(Heights::ALL.to_blocks()).map(|(key, _)| key);
            let finalized = keys.take_while(|key| self.chain.is_finalized(key.height));
            finalized
                .take(batch_len)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|key| self.prune_entry(key));
            // Before readiness the validator may not have sent its headers again.
            if self.table.count_entries() >= count_max && self.catch_up.is_ready() {
                self.expire_entries(batch_len);
            }
        }
        let has_room = self.table.count_entries() < count_max;
        if !has_room {
            self.retention.next_scan_at = Some(now + SCAN_INTERVAL_US);
        } else if self.retention.next_scan_at.take().is_some() {
            self.reconcile_heights(now, Heights::ALL);
        }
        has_room
    }

    /// Keeps a node forwarding that has no validator, and so no finality. It removes the lowest
    /// entries of the signers with the most, and closes those heights to them, so that it can never
    /// choose differently. A signer that fills the store affects only its own blocks.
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
        let mut signers: BinaryHeap<_> =
            candidates.into_values().map(|keys| (keys.len(), keys)).collect();
        let mut expired = Vec::new();
        while expired.len() < count
            && let Some((_, mut keys)) = signers.pop().filter(|(len, _)| *len > kept_count)
        {
            expired.extend(keys.pop_front());
            signers.push((keys.len(), keys));
        }
        let heights: BTreeMap<_, _> =
            expired.iter().map(|key| (key.producer, key.height)).collect();
        for (producer, height) in heights {
            let height = self.quota.expire_heights(producer, height);
            self.persist_record(StoreRecord::Expired { producer, height });
        }
        expired.into_iter().for_each(|key| self.prune_entry(key));
    }
}
