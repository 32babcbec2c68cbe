//! The connections from which an origin draws the recipients of each witness.
//!
//! They are a private random subset of the nearest two fifths of the roster. So the faulty fifth is
//! about half of them at most, also if it is the origin's region, and no node can join them.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::PublicKey;
use witness_primitives::{SECOND_US, Timestamp, TokenBucket};
use witness_transfer::RECIPIENT_COUNT_MAX;

use crate::LinkView;
use crate::regions::Regions;

/// The pool is twice the part of the roster that may be faulty.
const POOL_PERCENT: usize = 40;
/// Half of it may fail, and leave enough recipients.
const SAMPLE_NODES_MAX: usize = 2 * RECIPIENT_COUNT_MAX;
/// A sample is chosen when the round trip to every region is known, or after this time.
const MEASUREMENT_US: u64 = SECOND_US;
/// The nodes that are added for failed recipients. The oldest gives way.
const EXTRA_NODES_MAX: usize = 2 * RECIPIENT_COUNT_MAX;
const EXTRA_NODE_LIFETIME_US: u64 = 60 * SECOND_US;

/// Returns the number of nodes from which a sample is drawn.
fn get_pool_len(regions: &Regions) -> usize {
    ((regions.get_roster().nodes.len() - 1) * POOL_PERCENT).div_ceil(100)
}

pub(crate) fn get_sample_len(regions: &Regions) -> usize {
    get_pool_len(regions).min(SAMPLE_NODES_MAX)
}

#[derive(Debug)]
pub(crate) struct Sample {
    started_at: Timestamp,
    /// No behavior of a member changes them, so faulty nodes cannot accumulate.
    members: BTreeSet<PublicKey>,
    /// The regions, the nearest first, each with the number of its candidates that have been used.
    cursors: Vec<(usize, usize)>,
    /// When each extra node was added.
    extra_nodes: BTreeMap<PublicKey, Timestamp>,
    extra_budget: TokenBucket<{ EXTRA_NODES_MAX as u64 }, { RECIPIENT_COUNT_MAX as u64 / 2 }>,
}

impl Sample {
    pub fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            members: BTreeSet::new(),
            cursors: Vec::new(),
            extra_nodes: BTreeMap::new(),
            extra_budget: TokenBucket::default(),
        }
    }

    pub fn contains_node(&self, identity: &PublicKey) -> bool {
        self.members.contains(identity) || self.extra_nodes.contains_key(identity)
    }

    pub fn is_extra_node(&self, identity: &PublicKey) -> bool {
        self.extra_nodes.contains_key(identity)
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = &PublicKey> {
        self.members.iter().chain(self.extra_nodes.keys())
    }

    pub fn remove_all_nodes(&mut self) {
        *self = Self {
            extra_budget: std::mem::take(&mut self.extra_budget),
            ..Self::new(self.started_at)
        };
    }

    /// Chooses the members once the distances are known, and lets extra nodes expire. `links` are
    /// only those that this node has chosen, because any number of nodes can dial it with false delays.
    pub fn update_nodes(&mut self, now: Timestamp, regions: &Regions, links: &[LinkView]) {
        self.extra_nodes.retain(|_, added_at| now < *added_at + EXTRA_NODE_LIFETIME_US);
        if !self.members.is_empty() {
            return;
        }
        let (pool_len, sample_len) = (get_pool_len(regions), get_sample_len(regions));
        let (mut cursors, mut pool_count) = (Vec::new(), 0);
        for (distance_us, region) in list_distances(regions, links) {
            if pool_count < pool_len
                && distance_us == u64::MAX
                && now <= self.started_at + MEASUREMENT_US
            {
                return;
            }
            let get_share = |pool_count: usize| (pool_count * sample_len).div_ceil(pool_len.max(1));
            let previous_count = pool_count;
            pool_count = pool_len.min(pool_count + regions.list_candidates(region).len());
            cursors.push((region, get_share(pool_count) - get_share(previous_count)));
        }
        let list_members =
            |&(region, count): &(usize, usize)| regions.list_candidates(region).take(count);
        (self.members, self.cursors) = (cursors.iter().flat_map(list_members).collect(), cursors);
    }

    /// Adds `RECIPIENT_COUNT_MAX` nodes that are not `is_connected`. Two thirds are from the nearest
    /// region, where a handshake and slow start are short, two thirds of the rest from the next, and so on.
    /// Returns false if the members are the whole pool, or the budget is exhausted.
    pub fn add_extra_nodes(
        &mut self,
        now: Timestamp,
        regions: &Regions,
        is_connected: impl Fn(&PublicKey) -> bool,
    ) -> bool {
        if self.members.is_empty()
            || self.members.len() == get_pool_len(regions)
            || !self.extra_budget.try_charge(now, RECIPIENT_COUNT_MAX as u64)
        {
            return false;
        }
        let mut missing_count = RECIPIENT_COUNT_MAX;
        for position in 0..self.cursors.len() {
            let (region, cursor) = self.cursors[position];
            let candidates = regions.list_candidates(region);
            let is_last = position + 1 == self.cursors.len();
            let count = if is_last { missing_count } else { (2 * missing_count).div_ceil(3) };
            let untried =
                candidates.clone().enumerate().cycle().skip(cursor).take(candidates.len());
            let is_new =
                |(_, it): &(usize, PublicKey)| !self.contains_node(it) && !is_connected(it);
            for (index, identity) in untried.filter(is_new).take(count).collect::<Vec<_>>() {
                self.extra_nodes.insert(identity, now);
                (self.cursors[position].1, missing_count) = (index + 1, missing_count - 1);
            }
        }
        let mut by_age: Vec<_> = self.extra_nodes.iter().map(|(it, time)| (*time, *it)).collect();
        by_age.sort_unstable();
        for (_, identity) in by_age.iter().rev().skip(EXTRA_NODES_MAX) {
            self.extra_nodes.remove(identity);
        }
        true
    }
}

/// Returns each region's median round trip and its index, the nearest first. An unknown one is `u64::MAX`.
fn list_distances(regions: &Regions, links: &[LinkView]) -> Vec<(u64, usize)> {
    let mut rtts_us = vec![Vec::new(); regions.count_regions()];
    for link in links {
        if let Some((region, rtt_us)) = regions.find_region(&link.identity).zip(link.rtt_us) {
            rtts_us[region].push(rtt_us);
        }
    }
    let get_distance = |(region, mut rtts_us): (usize, Vec<u64>)| {
        rtts_us.sort_unstable();
        let median_us = rtts_us.get(rtts_us.len() / 2).copied().unwrap_or(u64::MAX);
        (if region == regions.get_own_region() { 0 } else { median_us }, region)
    };
    let mut distances: Vec<_> = rtts_us.into_iter().enumerate().map(get_distance).collect();
    distances.sort_unstable();
    distances
}
