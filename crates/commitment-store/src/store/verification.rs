//! Verifying the restored commitments, which takes too long for a start.
//!
//! Until it is verified, a restored choice excludes others for its key and counts in the digests.
//! Each use that shows it to a peer or to the validator verifies it first.

use witness_commitment::Announcement;
use witness_primitives::Timestamp;

use crate::heights::Heights;
use crate::*;

impl CommitmentStore {
    /// Verifies the highest restored choices that are left, as far as the rate permits.
    pub(super) fn verify_restored_choices(&mut self, now: Timestamp) {
        while let Some(key) = self.table.find_unverified_key()
            && self.verification_budget.try_charge(now, 1)
        {
            self.verify_choice(now, key);
        }
    }

    /// Returns true if the key of `announcement` had another choice, which is removed or damaged.
    pub(super) fn is_excluded(&self, announcement: &Announcement) -> bool {
        self.tombstones.excludes_announcement(announcement, &self.chain_id)
    }

    /// Returns false if `announcement` contradicts a damaged choice, whose entry has kept its proof, or a
    /// header that was posted after the pin.
    pub(super) fn may_be_pinned(&self, announcement: &Announcement) -> bool {
        let is_damaged = self.tombstones.is_damaged(&(&announcement.commitment).into());
        !(is_damaged && self.is_excluded(announcement))
            && self.match_header_root(&announcement.commitment) != Some(false)
    }

    /// Removes the choice of `key` if its signature is invalid. Catch-up has to return the original,
    /// and no other commitment is admitted.
    pub(super) fn verify_choice(&mut self, now: Timestamp, key: CommitmentKey) {
        let Some(choice) = self.table.get_choice_mut(&key) else { return };
        if choice.announcement.verify_once(&self.chain_id).is_some() {
            return;
        }
        self.tombstones.add_damaged(*choice.announcement);
        match self.table.get_entry(&key).is_some_and(|entry| entry.conflict.is_some()) {
            true => self.table.remove_choice(key),
            false => self.table.remove_entry(key),
        };
        self.outputs.push_back(Output::BlockChanged(key.get_block()));
        if !self.chain.is_finalized(key.height) {
            self.catch_up.mark_dropped(Heights::from_height(key.height));
            self.reconcile_heights(now, Heights::from_height(key.height));
        }
    }
}
