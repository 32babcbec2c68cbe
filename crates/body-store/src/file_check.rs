//! Finds the files that another program has removed or truncated, duplicates, and files without an
//! announcement.

use std::fs;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use tracing::debug;
use witness_commitment::{Announcement, CommitmentId};

use crate::body_file::{append_announcement, get_file_len};
use crate::body_index::Entry;
use crate::{BodyCache, BodyQueue};

/// One step of a pass over all files delays the writer this long.
const SCAN_STEP_DURATION: Duration = Duration::from_millis(20);
/// The pause after a step that has found every file intact.
const SCAN_STEP_INTERVAL: Duration = Duration::from_millis(500);
/// The pause after a pass.
const SCAN_PASS_INTERVAL: Duration = Duration::from_secs(5);

/// The progress of the passes over all files.
pub(crate) struct FileScan {
    last_id: Option<CommitmentId>,
    pub due_at: Instant,
}

impl Default for FileScan {
    fn default() -> Self {
        Self { last_id: None, due_at: Instant::now() + SCAN_PASS_INTERVAL }
    }
}

impl BodyCache {
    /// Takes those of `ids` whose files someone else has removed out of the index, and returns them.
    pub(crate) fn remove_missing_entries(&self, ids: &[CommitmentId]) -> Vec<CommitmentId> {
        let mut entries = Vec::from_iter(ids.iter().filter_map(|id| self.get_entry(*id)));
        entries.retain(|entry| matches!(self.get_path(entry).try_exists(), Ok(false)));
        let mut index = self.index.lock();
        entries.retain(|entry| index.get_entry(entry.id) == Some(*entry));
        entries.iter().filter_map(|entry| Some(index.remove_missing_entry(entry.id)?.id)).collect()
    }

    /// Durably rewrites the end of the file of `entry`.
    pub(crate) fn restore_announcement(
        &self,
        entry: &Entry,
        announcement: &Announcement,
    ) -> io::Result<()> {
        let file = fs::File::options().write(true).open(self.get_path(entry))?;
        append_announcement(&file, announcement)?;
        file.sync_data()
    }
}

impl BodyQueue {
    /// Starts the repair of a served file that is missing or too short, and then returns false. A file
    /// that lacks only bytes of its announcement is completed in place, and stays readable.
    pub(crate) fn check_file(&self, id: CommitmentId) -> bool {
        let Some(entry) = self.cache.get_entry(id).filter(|_| self.cache.has_body(id)) else {
            return true;
        };
        let len = match fs::metadata(self.cache.get_path(&entry)) {
            Ok(metadata) if metadata.is_file() => metadata.len(),
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            _ => return true,
        };
        let body_len = get_file_len(entry.witness_len);
        // A write may have replaced the file during the check.
        if len < body_len && self.cache.get_entry(id) == Some(entry) {
            self.suspend_body(id);
            return false;
        }
        if len < body_len + Announcement::ENCODED_LEN as u64
            && let Some(announcement) = self.host.find_announcement(&id)
            && let Err(error) = self.cache.restore_announcement(&entry, &announcement)
        {
            debug!(height = id.height, %error, "cannot append the announcement to a file");
        }
        true
    }

    /// Checks the next files. After a defect the next step is due at once, because defects come in numbers.
    pub(crate) fn advance_scan(&self, scan: &mut FileScan) {
        let (deadline, mut is_intact) = (Instant::now() + SCAN_STEP_DURATION, true);
        while Instant::now() < deadline {
            scan.last_id = self.cache.index.lock().find_next_id(scan.last_id);
            let Some(id) = scan.last_id else { return *scan = FileScan::default() };
            is_intact &= !self.resolve_duplicates(id) & self.check_file(id);
        }
        scan.due_at = Instant::now() + if is_intact { SCAN_STEP_INTERVAL } else { Duration::ZERO };
    }
}
