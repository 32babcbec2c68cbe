//! The commitments of final heights that a range read, an import or an archive needs.
//!
//! They return by the same recall as for a peer: the node admits the commitment of its tombstone, or
//! without one the only commitment that its peers have or had.

use witness_commitment::VerifiedAnnouncement;
use witness_primitives::Timestamp;

use super::admission::Channel;
use crate::heights::Heights;
use crate::*;

impl CommitmentStore {
    /// Like [`Self::demand_commitment`], also at a final height, whose recalled commitment then becomes
    /// deliverable. Repeat the call at least every 2 s.
    pub fn demand_old_commitment(&mut self, now: Timestamp, block: BlockId) {
        let Some(key) = self.chain.get_scheduled_key(block) else { return };
        self.verify_choice(now, key);
        self.retention.renew_recall(now, &key);
        if self.table.get_entry(&key).is_none() && !self.has_lost_tombstone(&key) {
            let removed = self.tombstones.list_removed(&(block..=block));
            match removed.get(&key).and_then(|it| it.announcement.verify(&self.chain_id).ok()) {
                Some(announcement) => self.recall_commitment(now, key, &[announcement]),
                None => self.lookups.add_commitment_demand(now, key),
            }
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
        if self.table.get_entry(&key).is_some() {
            return;
        }
        // Only an invalid signature is an error.
        if self.chain.is_finalized(key.height) || self.is_collecting_sides(&key) {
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

    /// Returns true if `block` has a header, or a choice and no header has another block at its height.
    pub fn may_be_on_chain(&self, block: BlockId) -> bool {
        self.has_header(block)
            || (self.find_choice_id(block).is_some()
                && self.chain.list_headers(Heights::from_height(block.height)).next().is_none())
    }

    /// Returns true if a header or a commitment has `height`.
    pub fn has_block_at(&self, height: u64) -> bool {
        let heights = Heights::from_height(height);
        self.chain.list_headers(heights).next().is_some()
            || self.table.list_entries(heights.to_blocks()).next().is_some()
    }

    /// Iterates over the blocks that have a header, and then over those that have a choice.
    pub fn list_known_blocks(&self) -> impl Iterator<Item = BlockId> {
        let entries = self.table.list_entries(Heights::ALL.to_blocks());
        let commitments = entries.filter_map(|(_, it)| Some(it.choice?.announcement.commitment));
        (self.chain.list_headers(Heights::ALL).map(|key| key.get_block()))
            .chain(commitments.map(|commitment| BlockId::from(&commitment)))
    }
}
