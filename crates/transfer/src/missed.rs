//! The witnesses that this node must hold and has never completed. The record outlives their
//! transfers, so that a witness gets more than one attempt.

use std::collections::BTreeMap;

use witness_commitment::{CommitmentId, PublicKey};
use witness_link::Timing;
use witness_primitives::{Timestamp, TokenBucket};

/// Of the witnesses that were not announced as live, this many with the highest heights are fetched.
pub(crate) const LATEST_COUNT: usize = 4;
/// Beyond it, the oldest entry is forgotten, and its witness is fetched only when it is read.
const ENTRIES_MAX: usize = 1024;
/// The downloads of one witness that one identity's offers start. An offer may be false.
const ATTEMPTS_MAX: u8 = 3;
/// Each query goes to all neighbors. This rate is a seventh of their budgets for control frames.
type QueryBudget = TokenBucket<64, 40>;

#[derive(Debug, Default)]
struct Entry {
    known_at: Timestamp,
    /// When the neighbors are next asked whether they hold the witness.
    query_at: Timestamp,
    /// The entry stays when its witness is no longer among the latest.
    is_required: bool,
    /// The download has been charged to its signer's share.
    is_admitted: bool,
    attempt_counts: BTreeMap<PublicKey, u8>,
}

#[derive(Debug, Default)]
pub(crate) struct MissedWitnesses {
    entries: BTreeMap<CommitmentId, Entry>,
    /// The highest commitments that have become known, complete or not, and since when.
    latest: BTreeMap<CommitmentId, Timestamp>,
    query_budget: QueryBudget,
}

impl MissedWitnesses {
    fn insert_entry(&mut self, now: Timestamp, id: CommitmentId) -> &mut Entry {
        if self.entries.len() >= ENTRIES_MAX
            && !self.entries.contains_key(&id)
            && let Some((&oldest_id, _)) = self.entries.iter().min_by_key(|(_, it)| it.known_at)
        {
            self.entries.remove(&oldest_id);
        }
        let entry = Entry { known_at: now, query_at: now, ..Entry::default() };
        self.entries.entry(id).or_insert(entry)
    }

    /// Records a new commitment for as long as it is among the latest.
    pub fn add_commitment(&mut self, now: Timestamp, id: CommitmentId) {
        self.latest.insert(id, now);
        if self.latest.len() > LATEST_COUNT
            && let Some((lowest_id, _)) = self.latest.pop_first()
            && self.entries.get(&lowest_id).is_some_and(|it| !it.is_required)
        {
            self.entries.remove(&lowest_id);
        }
        if self.latest.contains_key(&id) {
            self.insert_entry(now, id);
        }
    }

    /// Records a witness until it is complete, whatever its height.
    pub fn require_witness(&mut self, now: Timestamp, id: CommitmentId) {
        self.insert_entry(now, id).is_required = true;
    }

    pub fn mark_admitted(&mut self, id: CommitmentId) {
        self.entries.entry(id).and_modify(|entry| entry.is_admitted = true);
    }

    pub fn remove_witness(&mut self, id: &CommitmentId) {
        self.entries.remove(id);
    }

    pub fn contains_witness(&self, id: &CommitmentId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn is_admitted(&self, id: &CommitmentId) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.is_admitted)
    }

    /// Returns true if an offer of `identity` may start a download of the missed witness `id`.
    pub fn has_attempt(&self, id: &CommitmentId, identity: &PublicKey) -> bool {
        let entry = self.entries.get(id);
        entry.is_some_and(|it| it.attempt_counts.get(identity) != Some(&ATTEMPTS_MAX))
    }

    pub fn record_attempt(&mut self, id: CommitmentId, identity: PublicKey) {
        self.entries
            .entry(id)
            .and_modify(|it| *it.attempt_counts.entry(identity).or_default() += 1);
    }

    /// Ignores the offers of an identity that has sent an invalid chunk of `id`.
    pub fn exclude_identity(&mut self, id: &CommitmentId, identity: PublicKey) {
        self.entries.get_mut(id).map(|it| it.attempt_counts.insert(identity, ATTEMPTS_MAX));
    }

    /// Returns the witnesses whose query is due, the most overdue first.
    pub fn list_due(&self, now: Timestamp) -> Vec<CommitmentId> {
        let due = self.entries.iter().filter(|(_, entry)| entry.query_at <= now);
        let mut ids: Vec<_> = due.map(|(id, entry)| (entry.query_at, *id)).collect();
        ids.sort_unstable();
        ids.into_iter().map(|(_, id)| id).collect()
    }

    pub fn try_charge_query(&mut self, now: Timestamp) -> bool {
        self.query_budget.try_charge(now, 1)
    }

    /// Sets the time of the next query. The interval grows with the age of the entry.
    pub fn postpone_query(&mut self, now: Timestamp, id: CommitmentId, timing: &Timing) {
        self.entries.entry(id).and_modify(|entry| {
            let interval_us = ((now - entry.known_at) / 8).min(8 * timing.get_idle_us());
            entry.query_at = now + interval_us.max(timing.get_stall_us());
        });
    }

    /// Makes the query for `id` due, because an offer of it could not be used.
    pub fn repeat_query(&mut self, now: Timestamp, id: CommitmentId) {
        self.entries.entry(id).and_modify(|entry| entry.query_at = entry.query_at.min(now));
    }

    /// Makes every query due, because a new neighbor may hold the witnesses.
    pub fn repeat_all_queries(&mut self, now: Timestamp) {
        self.entries.values_mut().for_each(|entry| entry.query_at = entry.query_at.min(now));
    }

    /// After a reorg, the latest witnesses are lower than those before it.
    pub fn expire_latest(&mut self, now: Timestamp, timing: &Timing) {
        self.latest.retain(|_, known_at| now < *known_at + 8 * timing.get_idle_us());
    }
}
