//! The further files of a body that an archive's start has found, as after the restore of a backup.

use std::io;

use witness_commitment::{Commitment, CommitmentId, VerifiedChunk};

use crate::body_index::Entry;
use crate::deletion::permit_deletion;
use crate::{BodyQueue, BodyReader, DeletionReason, Role};

impl BodyQueue {
    /// Replaces the indexed file of `id` from a duplicate unless it is intact, and then deletes the
    /// duplicates. Returns true if it has deleted them.
    pub(crate) fn resolve_duplicates(&self, id: CommitmentId) -> bool {
        let duplicates = self.cache.duplicates.lock().get(&id).cloned();
        let Some(duplicates) = duplicates else { return false };
        let Some(commitment) = self.host.find_announcement(&id).map(|it| it.commitment) else {
            return false;
        };
        let is_intact =
            || self.cache.open_body(id).and_then(|it| it.verify_body(&commitment)).is_ok();
        if !is_intact() {
            let chunks = duplicates.iter().find_map(|it| self.read_duplicate(it, &commitment).ok());
            let Some(chunks) = chunks else { return false };
            self.cache.index.lock().add_suspect(id);
            if !self.write_body(&commitment, &chunks) || !is_intact() {
                self.report_state(id);
                return false;
            }
        }
        if self.cache.sync_body(id).is_err() {
            return false;
        }
        self.cache.duplicates.lock().remove(&id);
        (duplicates.into_iter())
            .filter_map(|it| permit_deletion(Role::Archive, it, false, DeletionReason::Replaced))
            .for_each(|permit| permit.delete_file(&self.cache.directory));
        true
    }

    fn read_duplicate(
        &self,
        entry: &Entry,
        commitment: &Commitment,
    ) -> io::Result<Vec<VerifiedChunk>> {
        BodyReader::open(&self.cache.get_path(entry), entry.witness_len)?
            .recompute_chunks(commitment)
    }
}
