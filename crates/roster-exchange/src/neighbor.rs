//! What one peer has reported, and what was sent to it.

use witness_peers::{Roster, Rosters, WitnessLimitMap};
use witness_primitives::TokenBucket;
use witness_wire::{ReplacedLimit, RosterOffer, WitnessLimit};

use crate::authorities::build_digest;
use crate::limits::*;

#[derive(Debug, Default)]
pub(crate) struct Neighbor {
    /// The signatures of an offer are cleared once they have been refused or merged.
    pub offers: Vec<RosterOffer>,
    pub limits: Option<WitnessLimitMap>,
    pub sent_limits: Vec<WitnessLimit>,
    pub replaced_limit: Option<ReplacedLimit>,
    pub sent_replaced_limit: Option<ReplacedLimit>,
    /// This node's rosters have changed since its last status.
    pub needs_status: bool,
    pub sent_statuses: TokenBucket<STATUS_BURST_BYTES, STATUS_BYTES_PER_S>,
    /// The last revision of the address book that the peer has. `None` until its first status.
    pub address_revision: Option<u64>,
    pub sent_addresses: TokenBucket<ADDRESS_BURST_ITEMS, ADDRESS_ITEMS_PER_S>,
    /// Bounds signature checks, with room for frames that the network delayed. At zero,
    /// announcements are ignored.
    pub received_addresses: TokenBucket<{ 4 * ADDRESS_BURST_ITEMS }, { 2 * ADDRESS_ITEMS_PER_S }>,
}

impl Neighbor {
    pub fn has_status(&self) -> bool {
        self.address_revision.is_some()
    }

    pub fn has_roster(&self, roster: &Roster) -> bool {
        self.offers.iter().any(|offer| offer.digest.content_hash == roster.get_hash())
    }

    /// Returns one of `rosters` with the peer's offer of it, if that has a signature which it lacks.
    pub fn find_new_signatures<'a>(
        &mut self,
        rosters: &'a Rosters,
    ) -> Option<(&'a Roster, &mut RosterOffer)> {
        self.offers.iter_mut().filter(|offer| !offer.signatures.is_empty()).find_map(|offer| {
            let roster = rosters.iter_rosters().find(|it| build_digest(it) == offer.digest)?;
            let is_known = offer.signatures.iter().all(|it| roster.signatures.contains(it));
            if is_known {
                offer.signatures.clear();
            }
            (!is_known).then_some((&**roster, offer))
        })
    }
}
