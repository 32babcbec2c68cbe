//! The file name of the newest own body that is final, for a start without the commitment store.
//!
//! An own body is final too if it was stored earlier, and its height is not above that body's.

use std::path::{Path, PathBuf};
use std::{fs, io};

use witness_os::files::replace_file;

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

/// Call it for a `finality reset`, after which those bodies must be kept again.
pub(crate) fn remove_final_marker(body_directory: &Path) -> io::Result<()> {
    match read_marker(body_directory) {
        Some(_) => {
            let path = get_marker_path(body_directory);
            fs::remove_file(&path).and_then(|()| witness_os::files::sync_parent_directory(&path))
        }
        None => Ok(()),
    }
}

impl BodyCache {
    /// After a failure the previous marker stays, which is still true.
    pub(crate) fn update_final_marker(&self) -> io::Result<()> {
        let newest = self.index.lock().find_newest_final_entry();
        match newest.filter(|entry| read_marker(&self.directory) != Some(*entry)) {
            Some(entry) => {
                replace_file(&get_marker_path(&self.directory), entry.format_file_name().as_bytes())
            }
            None => Ok(()),
        }
    }
}
