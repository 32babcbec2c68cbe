//! Returns a body to the disk after a failed write, and an own body after damage or a removal.
//!
//! A body is *own* if one of this relay's producer keys signed it and its height is not final,
//! whoever supplied the bytes.

use std::time::Duration;

use tracing::{error, warn};
use witness_commitment::{Announcement, Commitment, CommitmentId};

use crate::{BodyQueue, BodySource};

/// A publish or a live download has normally stored an own body this long after its acceptance.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(5);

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

    /// Starts the repair of each pinned file that is missing or too short. A file that lacks only
    /// bytes of its announcement is completed in place, and stays readable.
    pub(crate) fn check_pinned_files(&self) {
        for (id, missing_len) in self.cache.list_incomplete_pinned_ids() {
            if missing_len > Announcement::ENCODED_LEN as u64 {
                self.discard_body(id);
            } else if let Some(announcement) = self.host.find_announcement(&id)
                && let Err(error) = self.cache.restore_announcement(&announcement)
            {
                warn!(height = id.height, %error, "cannot restore the announcement of an own file");
            }
        }
    }

    /// Tries the file, the memory cache, and for an own body the peers. Returns true if no further
    /// attempt is needed.
    pub(crate) fn repair_body(&self, id: CommitmentId) -> bool {
        self.update_finality();
        let Some(announcement) = self.host.find_announcement(&id) else {
            return !self.cache.is_pinned(id) || self.cache.has_body(id);
        };
        let commitment = announcement.commitment;
        let is_own = self.is_own(&commitment);
        if !self.cache.needs_body(&commitment, is_own) {
            return true;
        }
        // The read error may have been temporary.
        if self.cache.is_pinned(id) {
            let Err(error) = self.cache.reinstate_body(&commitment) else {
                self.host.report_stored_body(id);
                return true;
            };
            error!(height = id.height, %error, "a published witness is damaged on disk");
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
        }
        !is_own
    }
}
