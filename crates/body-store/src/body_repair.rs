//! Returns a body to the disk after a failed write, and an own body after damage or a removal.
//!
//! A body is *own* if one of this relay's producer keys signed it and its height is not final,
//! whoever supplied the bytes.

use std::fs;
use std::io::{self, ErrorKind};
use std::time::Duration;

use tracing::{error, warn};
use witness_commitment::{Announcement, Commitment, CommitmentId};

use crate::body_file::{append_announcement, get_file_len};
use crate::body_index::Entry;
use crate::{BodyCache, BodyQueue, BodySource};

/// A publish or a live download has normally stored an own body this long after its acceptance.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(5);

impl BodyCache {
    /// Takes the bodies whose files someone else has removed out of the index, and returns them.
    pub(crate) fn remove_missing_entries(&self) -> Vec<CommitmentId> {
        let mut entries = self.index.lock().list_entries();
        entries.retain(|entry| matches!(self.get_path(entry).try_exists(), Ok(false)));
        let mut index = self.index.lock();
        entries.retain(|entry| index.get_entry(entry.id) == Some(*entry));
        entries.iter().filter_map(|entry| Some(index.remove_missing_entry(entry.id)?.id)).collect()
    }

    /// Returns the pinned bodies that are served, although their files are missing or too short,
    /// each with the number of bytes that it lacks.
    fn list_incomplete_pinned_ids(&self) -> Vec<(CommitmentId, u64)> {
        let get_entry = |id| self.index.lock().get_entry(id);
        let count_missing_bytes = |entry: &Entry| {
            let expected_len = get_file_len(entry.witness_len) + Announcement::ENCODED_LEN as u64;
            match fs::metadata(self.get_path(entry)) {
                Ok(metadata) => expected_len.saturating_sub(metadata.len()),
                Err(error) if error.kind() == ErrorKind::NotFound => expected_len,
                Err(_) => 0,
            }
        };
        (self.list_pinned_ids().into_iter().filter_map(get_entry))
            .filter(|entry| self.has_body(entry.id))
            .map(|entry| (entry, count_missing_bytes(&entry)))
            // A publish may have replaced the file during the check.
            .filter(|(entry, missing_len)| *missing_len > 0 && get_entry(entry.id) == Some(*entry))
            .map(|(entry, missing_len)| (entry.id, missing_len))
            .collect()
    }

    /// Durably rewrites the end of the own file of `announcement`.
    fn restore_announcement(&self, announcement: &Announcement) -> io::Result<()> {
        let entry = self.index.lock().get_entry(announcement.commitment.compute_id());
        let path = self.get_path(&entry.ok_or(ErrorKind::NotFound)?);
        let file = fs::File::options().write(true).open(path)?;
        append_announcement(&file, announcement)?;
        file.sync_data()
    }

    /// Stops serving a body. Returns its entry for [`Self::remove_file`], which can be slow, unless
    /// the body is pinned.
    pub(crate) fn discard_body(&self, id: CommitmentId) -> Option<Entry> {
        self.index.lock().discard_entry(id)
    }

    /// Verifies a pinned body after [`Self::discard_body`]. If it is intact, it is served again.
    pub(crate) fn reinstate_body(&self, commitment: &Commitment) -> io::Result<()> {
        let id = commitment.compute_id();
        self.open_body(id)?.verify_body(commitment)?;
        self.index.lock().clear_suspect(id);
        Ok(())
    }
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
