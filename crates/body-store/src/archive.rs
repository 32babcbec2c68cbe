//! What an archive keeps beside its bodies: a marker, and a reserve for the commitment store.
//!
//! The marker keeps a directory an archive, whatever a later roster or a lost store says. An archive
//! evicts nothing, so the reserve holds the space for the copy of the store that a start or a failed
//! commit writes. It has a name, so that no other program takes its bytes while the relay is stopped.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use witness_os::files::{get_parent_directory, sync_parent_directory};

use crate::reserve::Reserve;
use crate::{BodyCache, Role};

const ARCHIVE_MARKER_NAME: &str = "archive";

/// Returns true if `directory` has the bodies of an archive.
pub fn is_archive_directory(directory: &Path) -> bool {
    directory.join(ARCHIVE_MARKER_NAME).exists()
}

/// Returns the file that holds space for a copy of the store at `store_path`.
pub fn get_store_reserve_path(store_path: &Path) -> PathBuf {
    store_path.with_added_extension("reserve")
}

impl BodyCache {
    pub fn is_archive(&self) -> bool {
        self.index.lock().get_role() == Role::Archive
    }

    /// Does no I/O. `write_archive_marker` makes [`Role::Archive`] durable.
    pub fn set_role(&self, role: Role) {
        self.index.lock().set_role(role);
    }

    /// Creates the marker of an archive, also if it was removed since the start.
    pub(crate) fn write_archive_marker(&self) -> io::Result<()> {
        if self.is_archive() && !is_archive_directory(&self.directory) {
            let path = self.directory.join(ARCHIVE_MARKER_NAME);
            File::create(&path)?;
            sync_parent_directory(&path)?;
        }
        Ok(())
    }

    /// Grows an archive's reserve to 1.25 times the size of the store, or else leaves it unchanged.
    pub(crate) fn grow_store_reserve(&self) -> io::Result<()> {
        let Some(store_path) = self.store_path.as_ref().filter(|_| self.is_archive()) else {
            return Ok(());
        };
        let store_len = fs::metadata(store_path).map_or(0, |metadata| metadata.len());
        let (directory, target_len) = (get_parent_directory(store_path), store_len + store_len / 4);
        let _guard = self.store_reserve_lock.lock();
        let mut reserve = Reserve::open_named(&get_store_reserve_path(store_path))?;
        let previous_len = reserve.get_len();
        let missing_bytes = target_len.saturating_sub(previous_len);
        if missing_bytes == 0 {
            return Ok(());
        }
        let space = (self.measure_space)(directory);
        if space.is_some_and(|it| it.available_bytes < missing_bytes + it.headroom_bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        reserve.grow(directory, target_len).inspect_err(|_| _ = reserve.shrink(previous_len))
    }

    /// Gives the reserve's bytes to a store. Returns false if it has none.
    pub(crate) fn release_store_reserve(&self) -> bool {
        let _guard = self.store_reserve_lock.lock();
        self.store_path.as_deref().is_some_and(release_store_reserve)
    }
}

/// Empties the reserve of the store at `store_path`, also for its hard links. Returns false if it has no bytes.
pub fn release_store_reserve(store_path: &Path) -> bool {
    let path = get_store_reserve_path(store_path);
    path.exists() && Reserve::open_named(&path).is_ok_and(|mut reserve| reserve.shrink(0))
}
