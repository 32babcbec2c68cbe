//! The nodes of a roster by region, in a public order and in this node's private one.

use std::collections::BTreeMap;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_peers::Roster;

/// One node in this many stores a witness, in a network that leaves enough holders.
const HOLDER_PERIOD_MAX: usize = 10;
/// The holders of one witness at least. A random fifth includes them all with probability 0.2^16.
const HOLDER_COUNT_MIN: usize = 16;

#[derive(Debug)]
struct Region {
    /// Roster indexes in ascending order.
    members: Vec<usize>,
    /// The same without this node, in an order that no other node can predict.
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
        let mut members_by_name = BTreeMap::<_, Vec<_>>::new();
        for (index, node) in roster.nodes.iter().enumerate() {
            members_by_name.entry(node.region.to_ascii_lowercase()).or_default().push(index);
        }
        let mut region_indexes = vec![0; roster.nodes.len()];
        let build_region = |(region_index, members): (usize, Vec<usize>)| {
            members.iter().for_each(|index| region_indexes[*index] = region_index);
            let mut candidates: Vec<_> =
                members.iter().copied().filter(|index| *index != own_index).collect();
            candidates.sort_by_cached_key(|index| {
                *blake3::keyed_hash(seed, &roster.nodes[*index].identity.0).as_bytes()
            });
            Region { members, candidates }
        };
        let regions = members_by_name.into_values().enumerate().map(build_region).collect();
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

    /// Iterates over the other nodes of a region in the private order.
    pub fn list_candidates(
        &self,
        region: usize,
    ) -> impl ExactSizeIterator<Item = PublicKey> + Clone {
        self.regions[region].candidates.iter().map(|index| self.roster.nodes[*index].identity)
    }

    /// Returns true if the node `identity`, or this node, stores the witnesses of `height`. The
    /// members of each region take turns, so every region has a holder.
    pub fn is_holder(&self, identity: Option<&PublicKey>, height: u64) -> bool {
        let Some(index) =
            identity.map_or(Some(self.own_index), |identity| self.roster.find_index(identity))
        else {
            return false;
        };
        let members = &self.regions[self.region_indexes[index]].members;
        let period = (self.roster.nodes.len() / HOLDER_COUNT_MIN)
            .clamp(1, HOLDER_PERIOD_MAX)
            .min(members.len());
        let position = members.partition_point(|member| *member < index);
        height % period as u64 == (position % period) as u64
    }
}
