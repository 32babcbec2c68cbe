//! The bodies of an archive, and imported ones. Either may be the only copy in the network.
//!
//! A marker file keeps a directory an archive, so that neither a later roster nor a lost commitment
//! store makes the default cap evict it.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering;

use witness_commitment::{Commitment, VerifiedChunk};
use witness_os::files::sync_parent_directory;

use crate::{BodyCache, BodyQueue};

pub(crate) const ARCHIVE_MARKER_NAME: &str = "archive";

/// Returns true if `directory` has the bodies of an archive.
pub fn is_archive_directory(directory: &std::path::Path) -> bool {
    directory.join(ARCHIVE_MARKER_NAME).exists()
}

impl BodyCache {
    pub fn is_archive(&self) -> bool {
        self.is_archive.load(Ordering::Relaxed)
    }

    /// From now on each write is durable, and only an own body or a record evicts others.
    pub(crate) fn enable_archive(&self) -> io::Result<()> {
        if !self.is_archive() {
            let path = self.directory.join(ARCHIVE_MARKER_NAME);
            File::create(&path)?;
            sync_parent_directory(&path)?;
            self.is_archive.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl BodyQueue {
    /// Stores a body durably on the calling thread, unless an intact copy is stored. The error is for the client.
    pub fn import_body(
        &self,
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
    ) -> Result<(), String> {
        let id = commitment.compute_id();
        let verify_file = || self.cache.open_body(id)?.verify_body(commitment);
        if self.cache.has_body(id)
            && verify_file().is_err_and(|error| !crate::is_transient_error(&error))
        {
            self.discard_body(id);
        }
        if !self.write_body(commitment, chunks) || !self.cache.has_body(id) {
            return Err(self.get_error().unwrap_or_else(|| {
                format!("storage.disk_cache_mib has no room for {} bytes", commitment.witness_len)
            }));
        }
        self.cache.sync_body(id).map_err(|error| format!("cannot store the witness: {error}"))
    }
}
