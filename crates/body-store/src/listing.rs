//! What a directory of bodies contains, for a caller that has no [`crate::BodyCache`] open.

use std::io;
use std::path::{Path, PathBuf};

use crate::body_index::{Entry, read_entries};
use crate::final_marker::find_marked_entry;

/// The file of a body that is not pinned.
#[derive(Debug)]
pub struct EvictableFile {
    pub path: PathBuf,
    pub disk_len: u64,
}

/// Returns the number of body files in `directory`, which may be missing, and the bytes that they occupy.
pub fn measure_bodies(directory: &Path) -> io::Result<(u64, u64)> {
    let entries = read_entries(directory)?;
    Ok((entries.len() as u64, entries.iter().map(Entry::get_disk_len).sum()))
}

/// Returns the bodies that are not pinned, oldest first. Without a `finalized_height`, an own body
/// counts as final if the last writer had recorded that.
pub fn list_evictable_files(directory: &Path, finalized_height: Option<u64>) -> Vec<EvictableFile> {
    let mut entries = read_entries(directory).unwrap_or_default();
    let marked = find_marked_entry(directory, &entries).filter(|_| finalized_height.is_none());
    let is_final = |entry: &Entry| match marked {
        Some(marked) => entry.sequence <= marked.sequence && entry.id.height <= marked.id.height,
        None => Some(entry.id.height) <= finalized_height,
    };
    entries.retain(|entry| !entry.is_own || is_final(entry));
    entries.sort_by_key(|entry| entry.sequence);
    let describe_file = |entry: &Entry| EvictableFile {
        path: directory.join(entry.format_file_name()),
        disk_len: entry.get_disk_len(),
    };
    entries.iter().map(describe_file).collect()
}
