//! What a directory of bodies contains, for a caller that has no [`crate::BodyCache`] open.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::body_index::{Entry, read_entries};
use crate::deletion::{Permit, permit_deletion};
use crate::disk_space::{has_gained_space, measure_space, sync_file_system};
use crate::final_marker::find_marked_entry;
use crate::{DeletionReason, Role, is_archive_directory};

/// A file that may be deleted for a full disk.
pub struct EvictableFile {
    pub path: PathBuf,
    pub disk_len: u64,
    permit: Permit,
}

/// Returns the number of body files in `directory`, which may be missing, and the bytes that they occupy.
pub fn measure_bodies(directory: &Path) -> io::Result<(u64, u64)> {
    let entries = read_entries(directory)?;
    Ok((entries.len() as u64, entries.iter().map(Entry::get_disk_len).sum()))
}

/// Returns the files oldest first. Without a `finalized_height`, an own body counts as final if the last
/// writer had recorded that. An archive's marker overrides `role`.
pub fn list_evictable_files(
    directory: &Path,
    role: Role,
    finalized_height: Option<u64>,
) -> Vec<EvictableFile> {
    let role = if is_archive_directory(directory) { Role::Archive } else { role };
    let mut entries = read_entries(directory).unwrap_or_default();
    let marked = find_marked_entry(directory, &entries).filter(|_| finalized_height.is_none());
    let is_final = |entry: &Entry| match marked {
        Some(marked) => entry.sequence <= marked.sequence && entry.id.height <= marked.id.height,
        None => Some(entry.id.height) <= finalized_height,
    };
    entries.sort_by_key(|entry| entry.sequence);
    let describe_file = |entry: Entry| {
        let is_pinned = entry.is_own && !is_final(&entry);
        Some(EvictableFile {
            path: directory.join(entry.format_file_name()),
            disk_len: entry.get_disk_len(),
            permit: permit_deletion(role, entry, is_pinned, DeletionReason::DiskFull)?,
        })
    };
    entries.into_iter().filter_map(describe_file).collect()
}

/// Deletes `files` of `directory` until `target_bytes` are gone, and returns their size. Returns 0 after
/// the first file with blocks if its deletion has freed no space, as under a snapshot.
pub fn evict_files(directory: &Path, files: Vec<EvictableFile>, target_bytes: u64) -> u64 {
    let (mut space, mut evicted_bytes) = (measure_space(directory), 0);
    for file in files {
        // A power loss can leave an empty file.
        let is_empty = file.path.metadata().is_ok_and(|it| it.blocks() == 0);
        file.permit.delete_file(directory);
        if is_empty && !file.path.exists() {
            continue;
        }
        evicted_bytes += if file.path.exists() { 0 } else { file.disk_len };
        if has_gained_space(space.take(), 0, evicted_bytes, directory, measure_space) == Some(false)
        {
            return 0;
        } else if evicted_bytes >= target_bytes {
            break;
        }
    }
    sync_file_system(directory);
    evicted_bytes
}
