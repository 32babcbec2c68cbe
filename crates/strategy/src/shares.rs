//! Which nodes of a roster keep the witnesses of each height on disk.

use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_peers::Roster;

use crate::regions::group_by_region;

/// One node in this many stores a witness, in a network that leaves enough holders.
const HOLDER_PERIOD_MAX: usize = 10;
/// The holders of one witness at least. A random fifth includes them all with probability 0.2^16.
const HOLDER_COUNT_MIN: usize = 16;

/// The heights that leave `remainder` when they are divided by `period`.
#[derive(Clone, Copy, Debug, Default)]
struct Share {
    period: u8,
    remainder: u8,
}

#[derive(Debug)]
pub(crate) struct Shares {
    roster: Arc<Roster>,
    /// By roster index.
    shares: Vec<Share>,
}

/// Returns of how many heights `identity` stores one, or `None` unless `roster` lists it.
pub fn find_holder_period(roster: &Roster, identity: &PublicKey) -> Option<u64> {
    Some(Shares::new(&Arc::new(roster.clone())).shares[roster.find_index(identity)?].period.into())
}

impl Shares {
    /// The members of each region take turns, so every region has a holder. Each region continues
    /// the count of the preceding one, so that no two round down at the same heights. A region with
    /// fewer members than `period` has one holder of every height, which is more than its part.
    pub fn new(roster: &Arc<Roster>) -> Self {
        let period = (roster.nodes.len() / HOLDER_COUNT_MIN).clamp(1, HOLDER_PERIOD_MAX);
        let mut shares = vec![Share::default(); roster.nodes.len()];
        let mut first_position = 0;
        for members in group_by_region(roster) {
            let region_period = period.min(members.len());
            for (index, position) in members.iter().zip(first_position..) {
                // A gateway may feed another group, which cannot search for holders here.
                let period = if roster.nodes[*index].is_gateway { 1 } else { region_period };
                shares[*index] =
                    Share { period: period as u8, remainder: (position % period) as u8 };
            }
            if region_period == period {
                first_position += members.len();
            }
        }
        Self { roster: roster.clone(), shares }
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns `None` unless the roster lists `identity`.
    pub fn is_holder(&self, identity: &PublicKey, height: u64) -> Option<bool> {
        let Share { period, remainder } = self.shares[self.roster.find_index(identity)?];
        Some(height % u64::from(period) == u64::from(remainder))
    }
}
