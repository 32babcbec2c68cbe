//! Adding and removing headers, and their records.

use witness_primitives::Timestamp;

use crate::table::Acceptance;
use crate::*;

impl CommitmentStore {
    /// Returns false for a repeat since the start, which can only add or replace the root.
    pub fn add_header(&mut self, now: Timestamp, header: impl Into<PostedHeader>) -> bool {
        let header = header.into();
        let key = CommitmentKey::from(header.get_header());
        // The record of an outdated root has been removed.
        let is_root_renewed = header.witness_root.is_some() && self.may_be_outdated_root(&key);
        let previous = self.chain.get_header(key.get_block()).filter(|_| !is_root_renewed);
        let is_new = self.chain.add_header(now, header);
        self.update_header_eviction(key);
        if let Some(block) = self.chain.find_header_to_evict() {
            self.remove_header(block);
        }
        let changed = self.chain.get_header(key.get_block()).filter(|it| Some(*it) != previous);
        self.outputs.extend(changed.map(|it| Output::Persist(StoreRecord::Header(it))));
        if is_new || changed.is_some() {
            self.query_block(now, key);
        }
        is_new
    }

    /// Returns true if the header that `header` replaces could release another witness. Its record must
    /// then be on disk before the call returns, because a crash would restore the replaced one.
    pub fn is_header_correction(&self, header: &PostedHeader) -> bool {
        let key = CommitmentKey::from(header.get_header());
        let Some(previous) = self.chain.get_header(key.get_block()) else { return false };
        let choice = self.table.get_choice(&key).filter(|it| it.acceptance == Acceptance::Accepted);
        let accepted_root = choice.map(|it| it.announcement.commitment.witness_root);
        let is_new_root = |root| ![previous.witness_root, accepted_root].contains(&Some(root));
        previous.producer != header.producer || header.witness_root.is_some_and(is_new_root)
    }

    /// Returns true if [`Self::add_header`] would write no record for `header`.
    pub fn has_header_record(&self, header: &PostedHeader) -> bool {
        let key = CommitmentKey::from(header.get_header());
        self.chain.has_header(&key)
            && (header.witness_root.is_none()
                || (header.witness_root == self.chain.get_header_root(&key)
                    && !self.may_be_outdated_root(&key)))
    }

    /// A header stays for as long as its body, which no read would get without it.
    pub(super) fn update_header_eviction(&mut self, key: CommitmentKey) {
        if self.chain.has_header(&key) {
            let is_held = self.table.get_entry(&key).is_some_and(|entry| entry.is_body_held());
            self.chain.set_header_evictable(key.get_block(), !is_held);
        }
    }

    pub(super) fn remove_header(&mut self, block: BlockId) {
        self.chain.remove_header(block);
        self.persist_record(StoreRecord::RemoveHeader(block));
    }
}
