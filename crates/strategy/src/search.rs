//! The search for a height that its expected holders do not supply.
//!
//! The real holders cannot be computed: an expired roster or another release may have assigned the
//! shares, and caches differ in size. So the search connects to all roster nodes in turn. All
//! heights share one order, because every open transfer and query asks each new neighbor.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_peers::Roster;
use witness_primitives::{SECOND_US, Timestamp};

use crate::LinkView;

/// The search starts when a height has been reported for this long.
const START_DELAY_US: u64 = 3 * SECOND_US;
/// Reports back off to at most this interval. A height without a report for longer is forgotten.
const REPORT_INTERVAL_US_MAX: u64 = 24 * SECOND_US;
/// Further heights are not recorded. They benefit from the search for the recorded ones.
const HEIGHTS_MAX: usize = 1024;
/// The nodes that are dialed together. A pass over 800 nodes takes 200 s.
const BATCH_LEN: usize = 8;
const BATCH_INTERVAL_US: u64 = 2 * SECOND_US;
/// Beyond it, the targets that were used least recently are dropped.
const TARGETS_MAX: usize = 3 * BATCH_LEN;
/// A target that has supplied no chunk for this long is dropped.
const TARGET_LIFETIME_US: u64 = 60 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Search {
    rosters: Vec<Arc<Roster>>,
    seed: [u8; 32],
    /// The first and the latest report of each height.
    reports: BTreeMap<u64, (Timestamp, Timestamp)>,
    active_until: Timestamp,
    next_batch_at: Timestamp,
    /// The rank, in the private order, of the last node that the current pass has added.
    last_rank: Option<[u8; 32]>,
    /// When each target was added, or last supplied a chunk.
    targets: BTreeMap<PublicKey, Timestamp>,
}

impl Search {
    pub fn new(rosters: Vec<Arc<Roster>>, seed: [u8; 32]) -> Self {
        Self { rosters, seed, ..Self::default() }
    }

    /// Continues `previous` over this search's rosters.
    pub fn resume_search(&mut self, previous: Self) {
        *self = Self { rosters: std::mem::take(&mut self.rosters), seed: self.seed, ..previous };
    }

    /// Notes that `height` is still missing. No call reports success, so the search lasts until the
    /// next report is due: reports come at doubling intervals.
    pub fn report_height(&mut self, now: Timestamp, height: u64) {
        self.reports.retain(|_, (_, latest_at)| now <= *latest_at + REPORT_INTERVAL_US_MAX);
        if self.reports.len() < HEIGHTS_MAX || self.reports.contains_key(&height) {
            let (first_at, latest_at) = self.reports.entry(height).or_insert((now, now));
            *latest_at = now;
            let missing_us = now - *first_at;
            if missing_us >= START_DELAY_US {
                let end = now + missing_us.min(REPORT_INTERVAL_US_MAX);
                self.active_until = self.active_until.max(end);
            }
        }
    }

    /// Adds the next batch of nodes that are `is_new`, if one is due, and drops unused targets.
    pub fn update_targets(
        &mut self,
        now: Timestamp,
        links: &[LinkView],
        is_new: impl Fn(&PublicKey) -> bool,
    ) {
        for link in links {
            if let Some((used_at, supplied_at)) =
                self.targets.get_mut(&link.identity).zip(link.supplied_at)
            {
                *used_at = supplied_at.max(*used_at);
            }
        }
        self.targets.retain(|_, used_at| now < *used_at + TARGET_LIFETIME_US);
        if !(self.next_batch_at..self.active_until).contains(&now) {
            return;
        }
        self.next_batch_at = now + BATCH_INTERVAL_US;
        let batch = self.select_batch(is_new);
        self.add_targets(now, &batch);
    }

    /// Adds `identities`, and drops the least recently used targets beyond `TARGETS_MAX`.
    pub fn add_targets(&mut self, now: Timestamp, identities: &[PublicKey]) {
        let mut targets = Vec::from_iter(std::mem::take(&mut self.targets));
        targets.sort_by_key(|(_, used_at)| Reverse(*used_at));
        targets.truncate(TARGETS_MAX.saturating_sub(identities.len()));
        self.targets = targets.into_iter().chain(identities.iter().map(|it| (*it, now))).collect();
    }

    /// Removes the peer of `link` and returns true, if it has supplied a chunk as a target.
    pub fn remove_supplier(&mut self, link: &LinkView) -> bool {
        let has_supplied = |added_at: &Timestamp| link.supplied_at >= Some(*added_at);
        self.targets.get(&link.identity).is_some_and(has_supplied)
            && self.targets.remove(&link.identity).is_some()
    }

    fn select_batch(&mut self, is_new: impl Fn(&PublicKey) -> bool) -> Vec<PublicKey> {
        let remaining: BTreeMap<_, _> = (self.rosters.iter())
            .flat_map(|roster| roster.nodes.iter().map(|node| node.identity))
            .filter(|identity| is_new(identity) && !self.is_target(identity))
            .map(|identity| (Some(crate::regions::compute_rank(&self.seed, &identity)), identity))
            .filter(|(rank, _)| *rank > self.last_rank)
            .collect();
        // After a partial batch, the next pass starts.
        self.last_rank = remaining.keys().nth(BATCH_LEN - 1).copied().flatten();
        remaining.into_values().take(BATCH_LEN).collect()
    }

    pub fn is_target(&self, identity: &PublicKey) -> bool {
        self.targets.contains_key(identity)
    }

    pub fn iter_targets(&self) -> impl Iterator<Item = &PublicKey> {
        self.targets.keys()
    }
}
