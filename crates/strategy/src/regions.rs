//! The nodes of a roster by region, in a public order and in this node's private one.

use std::collections::BTreeMap;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_peers::Roster;

/// Returns the roster indexes of each region in ascending order. The regions are sorted by name.
pub(crate) fn group_by_region(roster: &Roster) -> impl Iterator<Item = Vec<usize>> + use<> {
    let mut members_by_name = BTreeMap::<_, Vec<_>>::new();
    for (index, node) in roster.nodes.iter().enumerate() {
        members_by_name.entry(node.region.to_ascii_lowercase()).or_default().push(index);
    }
    members_by_name.into_values()
}

/// Returns the sort key of `identity` in the private order of `seed`.
pub(crate) fn compute_rank(seed: &[u8; 32], identity: &PublicKey) -> [u8; 32] {
    blake3::keyed_hash(seed, &identity.0).into()
}

#[derive(Debug)]
struct Region {
    /// The roster indexes of the other members, in an order that no other node can predict.
    candidates: Vec<usize>,
}

#[derive(Debug)]
pub(crate) struct Regions {
    roster: Arc<Roster>,
    own_index: usize,
    regions: Vec<Region>,
    /// The index of each roster node's region.
    region_indexes: Vec<usize>,
}

impl Regions {
    /// The private order depends only on `seed` and the identities, so a new roster changes few links.
    pub fn new(roster: Arc<Roster>, own_index: usize, seed: &[u8; 32]) -> Self {
        let mut region_indexes = vec![0; roster.nodes.len()];
        let build_region = |(region_index, members): (usize, Vec<usize>)| {
            members.iter().for_each(|index| region_indexes[*index] = region_index);
            let mut candidates: Vec<_> =
                members.iter().copied().filter(|index| *index != own_index).collect();
            candidates
                .sort_by_cached_key(|index| compute_rank(seed, &roster.nodes[*index].identity));
            Region { candidates }
        };
        let regions = group_by_region(&roster).enumerate().map(build_region).collect();
        Self { roster, own_index, regions, region_indexes }
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    pub fn count_regions(&self) -> usize {
        self.regions.len()
    }

    pub fn get_own_region(&self) -> usize {
        self.region_indexes[self.own_index]
    }

    pub fn find_region(&self, identity: &PublicKey) -> Option<usize> {
        self.roster.find_index(identity).map(|index| self.region_indexes[index])
    }

    pub fn find_uplink_mbit(&self, identity: &PublicKey) -> Option<u32> {
        self.roster.find_index(identity).map(|index| self.roster.nodes[index].uplink_mbit)
    }

    /// Iterates over the other nodes of a region in the private order.
    pub fn list_candidates(
        &self,
        region: usize,
    ) -> impl ExactSizeIterator<Item = PublicKey> + Clone {
        self.regions[region].candidates.iter().map(|index| self.roster.nodes[*index].identity)
    }

    pub fn get_own_identity(&self) -> PublicKey {
        self.roster.nodes[self.own_index].identity
    }
}
