//! What the `witness_root` of a header decides.
//!
//! The validator is trusted, so a commitment with that root is final at once, without catch-up. Any
//! other is *rejected*: it gets no entry, and is kept beside the header as one side of a future proof.
//! Where a proof exists, the root is applied as a pin. A final choice is never replaced. If it has
//! another root, the validator gets no witness.

use witness_commitment::{Announcement, Commitment, Hash};
use witness_primitives::Timestamp;

use super::admission::Channel;
use crate::table::Acceptance;
use crate::*;

impl CommitmentStore {
    /// Returns the root that the header of `block` states, if it names the scheduled producer and is current.
    pub fn get_header_root(&self, block: BlockId) -> Option<Hash> {
        let key =
            self.chain.get_scheduled_key(block).filter(|it| !self.may_be_outdated_root(it))?;
        self.chain.get_header_root(&key)
    }

    /// Returns the difference between the header of `block` and the final choice.
    pub fn find_root_conflict(&self, block: BlockId) -> Option<RootConflict> {
        let key = self.chain.get_scheduled_key(block)?;
        let (header_root, choice) =
            (self.chain.get_header_root(&key)?, self.table.get_choice(&key)?);
        let accepted_root = choice.announcement.commitment.witness_root;
        (choice.acceptance != Acceptance::Tentative && accepted_root != header_root)
            .then_some(RootConflict { header_root, accepted_root })
    }

    /// Returns the root of the commitment that the header of `block` has rejected.
    pub fn find_rejected_root(&self, block: BlockId) -> Option<Hash> {
        let rejected = self.chain.get_rejected(&self.chain.get_scheduled_key(block)?)?;
        Some(rejected.commitment.witness_root)
    }

    /// Returns the root that a new choice for `key` must have. A tombstone is an earlier choice, and
    /// takes precedence.
    fn get_required_root(&self, key: &CommitmentKey) -> Option<Hash> {
        self.chain.get_header_root(key).filter(|_| !self.tombstones.contains_key(key))
    }

    /// Returns true if the root of `key` is from a copy of the store, and the validator may have corrected
    /// it since. Such a root rejects other commitments, and selects none.
    pub(super) fn may_be_outdated_root(&self, key: &CommitmentKey) -> bool {
        self.has_lost_data && self.chain.is_root_restored(key)
    }

    /// Returns whether `commitment` has the root that its header requires, or `None` if no root decides.
    pub(super) fn match_header_root(&self, commitment: &Commitment) -> Option<bool> {
        let key = commitment.into();
        let is_match = self.get_required_root(&key)? == commitment.witness_root;
        (!is_match || !self.may_be_outdated_root(&key)).then_some(is_match)
    }

    /// Returns the choice for `key`, or without an entry the commitment that its header has rejected.
    pub(super) fn get_known_announcement(&self, key: &CommitmentKey) -> Option<Announcement> {
        match self.table.get_entry(key) {
            Some(entry) => entry.choice.map(|choice| *choice.announcement),
            None => self.chain.get_rejected(key).map(|rejected| *rejected),
        }
    }

    /// Applies the root of the header to what is known of `key`. A repeated call has no effect.
    pub(super) fn apply_header_root(&mut self, now: Timestamp, key: CommitmentKey) {
        let root = (self.get_required_root(&key))
            .filter(|_| self.chain.is_scheduled(&key) && !self.may_be_outdated_root(&key));
        let Some(witness_root) = root else { return };
        let Some(entry) = self.table.get_entry(&key) else {
            // The validator may have corrected the root.
            let mut known =
                self.chain.get_rejected(&key).into_iter().chain(
                    self.candidates.iter().copied().filter(|it| key == (&it.commitment).into()),
                );
            if let Some(announcement) = known.find(|it| it.commitment.witness_root == witness_root)
            {
                self.chain.remove_rejected(&announcement);
                _ = self.receive_announcement(now, None, &announcement, Channel::Reconciliation);
            }
            return;
        };
        if let Some(conflict) = &entry.conflict {
            if conflict.pin.is_none_or(|pin| pin.witness_root != witness_root) {
                // If both sides have the root, the validator has to pin a length.
                let pin = Pin { witness_root, witness_len: None };
                let has_choice = entry.choice.is_some();
                if self.apply_pin(now, key.get_block(), pin, None).is_ok() && !has_choice {
                    self.retain_recalled(now, key);
                }
            }
        } else if let Some(choice) = entry.choice
            && choice.acceptance == Acceptance::Tentative
            && let Some(announcement) = choice.announcement.get_verified(&self.chain_id)
        {
            if announcement.commitment.witness_root != witness_root {
                self.discard_tentative(key);
                self.chain.set_rejected(announcement);
            } else {
                self.reserve_choice(key);
            }
        }
    }
}
