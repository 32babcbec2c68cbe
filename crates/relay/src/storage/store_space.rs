//! Evicts bodies for the copy of a store that each start writes. No `BodyCache` is open then.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use rustix::fs::syncfs;
use tracing::warn;
use witness_body_store::{EvictableFile, compute_headroom_bytes, list_evictable_files};

use super::database::DatabaseError;
use super::record_store::RecordStore;
use crate::Config;
use crate::files::is_out_of_space;

pub(super) fn is_space_error(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| match cause.downcast_ref() {
        Some(DatabaseError::Io(error)) => is_out_of_space(error),
        _ => cause.downcast_ref::<io::Error>().is_some_and(is_out_of_space),
    })
}

impl Config {
    /// Calls `write`, which writes to the files or directories `paths`. While it finds no space, evicts
    /// bodies of the same file system and calls it again. `write` must fail if another process runs.
    pub(super) fn write_with_eviction<T>(
        &self,
        paths: &[impl AsRef<Path>],
        mut write: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let mut evicted_bytes = 0;
        loop {
            let error = match write() {
                Err(error) if is_space_error(&error) => error,
                result => return result,
            };
            let entries = self.list_evictable_entries(paths);
            let total_bytes = entries.iter().map(|file| file.disk_len).sum();
            // Each attempt reads the whole store, so the evicted amount doubles.
            let target_bytes =
                evicted_bytes + compute_headroom_bytes(total_bytes).max(evicted_bytes);
            let (directory, previous_bytes) = (self.get_body_directory(), evicted_bytes);
            for entry in entries {
                if evicted_bytes < target_bytes && fs::remove_file(&entry.path).is_ok() {
                    evicted_bytes += entry.disk_len;
                }
            }
            if evicted_bytes == previous_bytes {
                return Err(error);
            }
            warn!(evicted_bytes, "evicted witnesses, because a store found no space");
            // XFS and btrfs free a removed file's blocks in the background.
            _ = File::open(directory).and_then(|directory| Ok(syncfs(directory)?));
        }
    }

    /// Returns true if `error` is a lack of space for a copy of the store at `path`, and an eviction
    /// would free as much as that store occupies.
    pub(super) fn can_evict_for(&self, path: &Path, error: &anyhow::Error) -> bool {
        let store_bytes = fs::metadata(path).map_or(0, |metadata| metadata.len());
        is_space_error(error)
            && self.list_evictable_entries(&[path]).iter().map(|file| file.disk_len).sum::<u64>()
                > store_bytes
    }

    /// Returns the bodies that are not pinned, oldest first, if one of `paths` is on their file system.
    fn list_evictable_entries(&self, paths: &[impl AsRef<Path>]) -> Vec<EvictableFile> {
        let get_device =
            |path: &Path| Some(path.ancestors().find_map(|it| it.metadata().ok())?.dev());
        let directory = self.get_body_directory();
        if paths.iter().all(|path| get_device(path.as_ref()) != get_device(&directory)) {
            return Vec::new();
        }
        let stored = RecordStore::check(&self.data_directory);
        let finalized_height = stored.ok().and_then(|stored| stored.store.finalized_height);
        list_evictable_files(&directory, finalized_height)
    }
}
