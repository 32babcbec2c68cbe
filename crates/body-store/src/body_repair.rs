//! Returns a body to the disk after a failed write, a read error, damage or a removal.
//!
//! A body is *own* if one of this relay's producer keys signed it and its height is not final,
//! whoever supplied the bytes. A *suspect* is not served until its file has been verified or replaced.

use std::io::{self, ErrorKind};
use std::time::Duration;

use tracing::{debug, error};
use witness_commitment::{Commitment, CommitmentId, VerifiedChunk};

use crate::{BodyQueue, BodySource, DeletionReason, Role};

/// A publish or a live download has normally stored an own body this long after its acceptance.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(5);

/// The state of a suspect's file that can be read, and is not known to lack the witness.
enum Verdict {
    Intact,
    /// Only the Merkle paths are damaged. These chunks have recomputed ones.
    Restorable(Vec<VerifiedChunk>),
    /// The host has no commitment for the file.
    Unverifiable,
}

fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}

impl BodyQueue {
    pub(crate) fn is_own(&self, commitment: &Commitment) -> bool {
        let id = commitment.compute_id();
        let is_open = self.host.is_own_unfinalized(commitment);
        let index = self.cache.index.lock();
        (is_open && !index.was_final(id)) || index.is_pinned(id)
    }

    /// Call it when `commitment` is accepted, and when its body is complete in memory. The core
    /// offers only its share to the disk, and no body that it fetched for a peer.
    pub fn ensure_own_body(&self, commitment: Commitment) {
        let id = commitment.compute_id();
        if self.is_own(&commitment) {
            match self.host.list_chunks_to_store(&id) {
                Some(chunks) => self.queue_write(commitment, chunks),
                None => self.queue_repairs([id], FIRST_CHECK_DELAY),
            }
        }
    }

    /// Stops serving a body after a failed read, notifies the core, and has the file verified.
    pub fn suspend_body(&self, id: CommitmentId) {
        let has_file = self.cache.index.lock().add_suspect(id);
        self.report_state(id);
        self.queue_repairs(has_file.then_some(id), Duration::ZERO);
    }

    /// Returns a warning while files are not served.
    pub fn get_read_warning(&self) -> Option<String> {
        let index = self.cache.index.lock();
        let (suspect_count, lowest_id) =
            (index.get_suspects().len(), index.get_suspects().first()?);
        Some(format!(
            "stored witnesses are damaged or unreadable ({suspect_count}, from height {}): check the \
             disk and the owner of the files, or import them",
            lowest_id.height
        ))
    }

    fn verify_file(
        &self,
        id: CommitmentId,
        commitment: Option<&Commitment>,
    ) -> io::Result<Verdict> {
        let reader = self.cache.open_body(id)?;
        reader.check_len()?;
        let Some(commitment) = commitment else { return Ok(Verdict::Unverifiable) };
        match reader.verify_body(commitment) {
            Err(error) if is_damage(&error) => {
                reader.recompute_chunks(commitment).map(Verdict::Restorable)
            }
            result => result.map(|()| Verdict::Intact),
        }
    }

    /// Serves a suspect again if its file has the witness, and otherwise deletes the file if that is
    /// permitted. Returns false if another verification could have another result.
    fn resolve_suspect(&self, id: CommitmentId, commitment: Option<&Commitment>) -> bool {
        let entry = self.cache.get_entry(id);
        if entry.is_none() || self.cache.has_body(id) {
            return true;
        }
        let error = match self.verify_file(id, commitment) {
            Ok(Verdict::Intact) => {
                self.cache.index.lock().clear_suspect(id);
                self.report_state(id);
                return true;
            }
            Ok(Verdict::Restorable(chunks)) => {
                return commitment.is_some_and(|commitment| self.write_body(commitment, &chunks));
            }
            Ok(Verdict::Unverifiable) => return false,
            Err(error) => error,
        };
        let mut index = self.cache.index.lock();
        let (is_pinned, role) = (index.is_pinned(id), index.get_role());
        // An import may have replaced the file during the verification.
        if index.get_entry(id) != entry {
            return false;
        } else if is_damage(&error)
            && let Some(permit) = index.take_entry(id, DeletionReason::Damaged)
        {
            drop(index);
            permit.delete_file(&self.cache.directory);
        } else if error.kind() == ErrorKind::NotFound && !is_pinned {
            index.remove_missing_entry(id);
            drop(index);
        } else {
            drop(index);
            match is_pinned {
                true => {
                    error!(height = id.height, %error, "a published witness is damaged on disk")
                }
                false => debug!(height = id.height, %error, "cannot verify a stored witness"),
            }
            // Each such result costs a read of the whole file, and an archive's backfill replaces it.
            return error.kind() == ErrorKind::InvalidData && role == Role::Archive;
        }
        self.report_state(id);
        true
    }

    /// Tries the file, the memory cache, and for an own or a retained body the peers. Returns true if no
    /// further attempt is needed.
    pub(crate) fn repair_body(&self, id: CommitmentId) -> bool {
        self.update_finality();
        self.resolve_duplicates(id);
        let commitment = self.host.find_announcement(&id).map(|it| it.commitment);
        let is_resolved = self.resolve_suspect(id, commitment.as_ref());
        let Some(commitment) = commitment else { return is_resolved };
        let is_own = self.is_own(&commitment);
        if !self.cache.needs_body(&commitment, is_own) {
            return is_resolved;
        }
        if let Some(chunks) = self.host.list_chunks_to_store(&id) {
            return self.write_body(&commitment, &chunks);
        }
        if is_own {
            let has_space = self.reserve_space(&commitment, BodySource::Peers).is_ok();
            // An evictable file may date from before this relay had the key, or the space.
            if has_space
                && let Ok(reader) = self.cache.open_body(id)
                && let Ok(chunks) =
                    reader.read_verified_chunks(&commitment).collect::<Result<Vec<_>, _>>()
            {
                return self.write_body(&commitment, &chunks);
            }
            self.pause_repairs();
            if has_space {
                self.host.demand_witness(&commitment);
            }
        } else if self.cache.has_retention && !self.cache.is_archive() {
            self.queue_retained_repairs([id]);
        }
        !is_own && is_resolved
    }
}
