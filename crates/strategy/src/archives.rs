//! The archives that a node is connected to while it lacks an old witness.
//!
//! They are queried like the targets of a search. They never become neighbors, so a sync through an
//! archive changes no route of live witnesses.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::PublicKey;
use witness_primitives::{SECOND_US, Timestamp};

use crate::LinkView;
use crate::regions::Regions;

/// The archives that are added together, so that one which is down causes no delay.
const BATCH_LEN: usize = 2;
/// While witnesses are missing, the next archives are added at this interval.
const BATCH_INTERVAL_US: u64 = SECOND_US;
/// Beyond it, the target that was used least recently is dropped.
const TARGETS_MAX: usize = 8;
/// A target that has supplied no chunk for this long is dropped.
const TARGET_LIFETIME_US: u64 = 60 * SECOND_US;

#[derive(Debug)]
pub(crate) struct Archives {
    /// The other archives of the roster, the next to be tried first.
    candidates: VecDeque<PublicKey>,
    /// When each target was added, or last supplied a chunk.
    targets: BTreeMap<PublicKey, Timestamp>,
    next_batch_at: Timestamp,
}

impl Archives {
    /// The archives of the node's own region go first, in its private order.
    pub fn new(regions: &Regions) -> Self {
        let (roster, region_count) = (regions.get_roster(), regions.count_regions());
        // A gateway keeps every height too, and can fetch those that its group has never had.
        let archives = roster.nodes.iter().filter(|node| node.is_archive || node.is_gateway);
        let identities = Vec::from_iter(archives.map(|node| node.identity));
        let candidates = ((0..region_count).cycle().skip(regions.get_own_region()))
            .take(region_count)
            .flat_map(|region| regions.list_candidates(region))
            .filter(|identity| identities.contains(identity))
            .collect();
        Self { candidates, targets: BTreeMap::new(), next_batch_at: 0 }
    }

    /// Adds the next archives, if that is due. Returns true if it has done so.
    pub fn add_targets(&mut self, now: Timestamp) -> bool {
        if now < self.next_batch_at || self.candidates.is_empty() {
            return false;
        }
        self.next_batch_at = now + BATCH_INTERVAL_US;
        for _ in 0..BATCH_LEN {
            self.targets.insert(self.candidates[0], now);
            self.candidates.rotate_left(1);
        }
        while self.targets.len() > TARGETS_MAX {
            let oldest = self.targets.iter().min_by_key(|(_, used_at)| **used_at).map(|it| *it.0);
            self.targets.retain(|identity, _| Some(*identity) != oldest);
        }
        true
    }

    pub fn remove_unused_targets(&mut self, now: Timestamp, links: &[LinkView]) {
        self.targets.retain(|identity, used_at| {
            let link = links.iter().find(|link| link.identity == *identity);
            *used_at = link.and_then(|link| link.supplied_at).unwrap_or(0).max(*used_at);
            now < *used_at + TARGET_LIFETIME_US
        });
    }

    pub fn is_target(&self, identity: &PublicKey) -> bool {
        self.targets.contains_key(identity)
    }

    pub fn iter_targets(&self) -> impl Iterator<Item = &PublicKey> {
        self.targets.keys()
    }
}
