//! Frees space for the copy of a store that each start writes. No `BodyCache` is open then.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use tracing::warn;
use witness_body_store::{
    EvictableFile, compute_headroom_bytes, evict_files, get_store_reserve_path,
    list_evictable_files, release_store_reserve,
};

use super::database::DatabaseError;
use super::record_store::{FILE_NAME, RecordStore};
use crate::Config;
use crate::config::ConfigFiles;
use crate::files::is_out_of_space;

pub(super) fn is_space_error(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| match cause.downcast_ref() {
        Some(DatabaseError::Io(error)) => is_out_of_space(error),
        _ => cause.downcast_ref::<io::Error>().is_some_and(is_out_of_space),
    })
}

impl Config {
    /// Calls `write`, which writes to the files or directories `paths`. While it finds no space, releases
    /// an archive's reserve or evicts bodies of the same file system, and calls it again.
    /// `write` must fail if another process runs.
    pub(super) fn write_with_eviction<T>(
        &self,
        files: &ConfigFiles,
        paths: &[impl AsRef<Path>],
        mut write: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let mut evicted_bytes = 0;
        loop {
            let error = match write() {
                Err(error) if is_space_error(&error) => error,
                result => return result,
            };
            if release_store_reserve(&self.data_directory.join(FILE_NAME)) {
                continue;
            }
            let entries = self.list_evictable_entries(files, paths);
            let total_bytes = entries.iter().map(|file| file.disk_len).sum();
            // Each attempt reads the whole store, so the evicted amount doubles.
            let target_bytes = compute_headroom_bytes(total_bytes).max(evicted_bytes);
            match evict_files(&self.get_body_directory(), entries, target_bytes) {
                0 => return Err(error),
                freed_bytes => evicted_bytes += freed_bytes,
            }
            warn!(evicted_bytes, "evicted witnesses, because a store found no space");
        }
    }

    /// Returns true if `error` is a lack of space for a copy of the store at `path`, and the start
    /// would free as much as that store occupies.
    pub(super) fn can_evict_for(
        &self,
        files: &ConfigFiles,
        path: &Path,
        error: &anyhow::Error,
    ) -> bool {
        let store_bytes = fs::metadata(path).map_or(0, |metadata| metadata.len());
        let reserve_bytes = fs::metadata(get_store_reserve_path(path)).map_or(0, |it| it.len());
        let list_entries = || self.list_evictable_entries(files, &[path]);
        is_space_error(error)
            && list_entries().iter().map(|file| file.disk_len).sum::<u64>() + reserve_bytes
                > store_bytes
    }

    /// Returns the evictable bodies, oldest first, if one of `paths` is on their file system.
    fn list_evictable_entries(
        &self,
        files: &ConfigFiles,
        paths: &[impl AsRef<Path>],
    ) -> Vec<EvictableFile> {
        let get_device =
            |path: &Path| Some(path.ancestors().find_map(|it| it.metadata().ok())?.dev());
        let directory = self.get_body_directory();
        if paths.iter().all(|path| get_device(path.as_ref()) != get_device(&directory)) {
            return Vec::new();
        }
        let stored = RecordStore::check(&self.data_directory).ok().flatten().unwrap_or_default();
        let role = files.find_role(&stored.rosters);
        list_evictable_files(&directory, role, stored.store.finalized_height)
    }
}
