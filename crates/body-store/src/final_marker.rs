//! The file name of the newest own body that is final, for a start without the commitment store.
//!
//! An own body is final too if it was stored earlier, and its height is not above that body's.

use std::path::{Path, PathBuf};
use std::{fs, io};

use witness_os::files::{replace_file, sync_parent_directory};

use crate::BodyCache;
use crate::body_index::Entry;

fn get_marker_path(body_directory: &Path) -> PathBuf {
    body_directory.with_file_name("last-final")
}

fn read_marker(body_directory: &Path) -> Option<Entry> {
    Entry::parse_file_name(&fs::read_to_string(get_marker_path(body_directory)).ok()?)
}

/// Returns the marked entry if it is among `entries`. Otherwise its sequence number may have been reused.
pub(crate) fn find_marked_entry(body_directory: &Path, entries: &[Entry]) -> Option<Entry> {
    read_marker(body_directory).filter(|marked| entries.contains(marked))
}

impl BodyCache {
    /// After a failure the previous marker stays. It covers only bodies that have been final.
    pub(crate) fn update_final_marker(&self) -> io::Result<()> {
        let index = self.index.lock();
        let (newest, rollback_count) =
            (index.find_newest_final_entry(), index.get_rollback_count());
        drop(index);
        let path = get_marker_path(&self.directory);
        match newest {
            _ if newest == read_marker(&self.directory) => Ok(()),
            Some(entry) => replace_file(&path, entry.format_file_name().as_bytes()),
            // A relay that has lost its store knows no finality, and the marker is still true.
            None if rollback_count == 0 => Ok(()),
            None => fs::remove_file(&path).and_then(|()| sync_parent_directory(&path)),
        }
    }
}
