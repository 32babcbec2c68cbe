//! The commitments of final heights that a range read, an import or an archive needs.
//!
//! They return by the same recall as for a peer: the node admits the commitment of its tombstone, or
//! without one the only commitment that its peers have or had.

use witness_commitment::{CommitmentId, VerifiedAnnouncement};
use witness_primitives::Timestamp;

use super::admission::Channel;
use crate::heights::Heights;
use crate::table::Acceptance;
use crate::*;

/// Beyond this many blocks without a header at one height, an archive fetches none of those, so that a
/// producer cannot fill its disk.
const ARCHIVED_SIBLINGS_MAX: usize = 16;

impl CommitmentStore {
    /// Like [`Self::demand_commitment`], also at a final height, whose recalled commitment then becomes
    /// deliverable. Repeat the call at least every 2 s.
    pub fn demand_old_commitment(&mut self, now: Timestamp, block: BlockId) {
        let Some(key) = self.chain.get_scheduled_key(block) else { return };
        self.verify_choice(now, key);
        self.retention.renew_recall(now, &key);
        self.apply_header_root(now, key);
        if self.table.get_entry(&key).is_none() && !self.has_lost_tombstone(&key) {
            let removed = self.tombstones.list_removed(&(block..=block));
            match removed.get(&key).and_then(|it| it.announcement.verify(&self.chain_id).ok()) {
                Some(announcement) => self.recall_commitment(now, key, &[announcement]),
                None => self.lookups.add_commitment_demand(now, key),
            }
        } else if self.table.get_entry(&key).is_some_and(|entry| entry.get_pin().is_some()) {
            self.lookups.add_commitment_demand(now, key);
        }
        if self.table.get_choice(&key).is_some() && self.is_pruned(&key) {
            self.retention.requested_keys.insert(key);
            self.outputs.push_back(Output::BlockChanged(block));
        }
    }

    /// Takes the `announcement` of an import like a peer's. Call it after [`Self::demand_old_commitment`].
    pub fn add_imported_announcement(
        &mut self,
        now: Timestamp,
        announcement: &VerifiedAnnouncement,
    ) {
        let key = CommitmentKey::from(&announcement.commitment);
        let entry = self.table.get_entry(&key);
        if entry.is_some_and(|entry| entry.get_pin().is_none()) {
            return;
        }
        // Only an invalid signature is an error.
        if entry.is_none()
            && (self.chain.is_finalized(key.height) || self.is_collecting_sides(&key))
        {
            _ = self.add_side(key, announcement);
        } else {
            _ = self.receive_announcement(now, None, announcement, Channel::Reconciliation);
        }
    }

    /// Returns a commitment for `key` that a lookup has found in a peer's tombstone. No peer offers its body.
    pub fn find_removed_side(&mut self, key: &CommitmentKey) -> Option<VerifiedAnnouncement> {
        self.lookups.get_lookup_mut(key)?.disputing_sides.first().copied()
    }

    /// Returns why `block` gets no choice without a call of the validator, or can never get one.
    pub fn find_recall_obstacle(&self, block: BlockId) -> Option<WitnessState> {
        let key = self.chain.get_scheduled_key(block)?;
        match self.table.get_entry(&key) {
            Some(entry) => entry.needs_pin().then_some(WitnessState::Equivocated),
            None => self.has_lost_tombstone(&key).then_some(WitnessState::Pruned),
        }
    }

    /// Like [`Self::find_choice`], without the check of the signature.
    pub fn find_witness_len(&self, block: BlockId) -> Option<u64> {
        let choice = self.table.get_choice(&self.chain.get_scheduled_key(block)?)?;
        Some(choice.announcement.commitment.witness_len)
    }

    /// Lists the blocks of the scheduled producer at `height` that have a header or a commitment. Any of them
    /// may be the chain's: a header may be that of an abandoned branch.
    pub fn list_candidate_blocks(&self, height: u64) -> Vec<BlockId> {
        let keys = self.list_known_keys(Heights::from_height(height)).into_iter();
        let candidates =
            keys.filter(|key| self.chain.is_scheduled(key) && !self.is_excess_sibling(key));
        candidates.map(|key| key.get_block()).collect()
    }

    /// Returns true if the scheduled producer is known to have signed a block at `height`.
    pub fn has_signed_block(&self, height: u64) -> bool {
        let keys = self.list_known_keys(Heights::from_height(height));
        keys.iter().any(|key| self.chain.is_scheduled(key) && self.has_signature(key))
    }

    /// Returns true if [`Self::list_candidate_blocks`] omits blocks at `height`.
    pub fn has_excess_siblings(&self, height: u64) -> bool {
        let keys = self.list_known_keys(Heights::from_height(height));
        keys.iter().any(|key| self.chain.is_scheduled(key) && self.is_excess_sibling(key))
    }

    /// Returns true if `block` has a proof of equivocation, and no pin or root names a side.
    pub fn has_undecided_proof(&self, block: BlockId) -> bool {
        let entry = self.chain.get_scheduled_key(block).and_then(|key| self.table.get_entry(&key));
        entry.and_then(|it| it.conflict.as_ref()).is_some_and(|it| it.pin.is_none())
            && self.get_header_root(block).is_none()
    }

    pub(super) fn is_excess_sibling(&self, key: &CommitmentKey) -> bool {
        self.has_unconfirmed_siblings(key, ARCHIVED_SIBLINGS_MAX + 1)
    }

    /// Returns the ID of the accepted choice for `block`, unless its header has another root. It verifies
    /// no signature.
    pub fn find_accepted_id(&self, block: BlockId) -> Option<CommitmentId> {
        let choice = self.table.get_choice(&self.chain.get_scheduled_key(block)?)?;
        (choice.acceptance == Acceptance::Accepted && self.find_root_conflict(block).is_none())
            .then_some(choice.id)
    }

    /// Removes the header of `block` unless a commitment for it is known.
    pub fn remove_unsigned_header(&mut self, block: BlockId) {
        if self.chain.get_scheduled_key(block).is_some_and(|key| !self.has_signature(&key)) {
            self.remove_header(block);
        }
    }

    /// Iterates over the heights that have a header, and then over those that have an entry.
    pub fn list_known_heights(&self) -> impl Iterator<Item = u64> {
        let keys = self.table.list_entries(Heights::ALL.to_blocks()).map(|(key, _)| key);
        let headers = self.chain.list_headers(Heights::ALL);
        headers.filter(|key| self.table.get_entry(key).is_none()).chain(keys).map(|key| key.height)
    }
}
