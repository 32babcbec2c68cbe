//! Stores a body from a backup, which may be the only copy in the network.

use witness_commitment::{Commitment, VerifiedChunk};

use crate::{BodyCache, BodyQueue, get_disk_len};

impl BodyCache {
    /// Returns false if `disk_cache_mib` can never hold a body of `witness_len` bytes.
    pub fn fits_capacity(&self, witness_len: u64) -> bool {
        get_disk_len(witness_len) <= self.get_capacity_bytes()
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
        if self.cache.has_body(id) && verify_file().is_err() {
            // A repair could delete the file, and with it the commitment, before the write.
            self.cache.index.lock().add_suspect(id);
        }
        if !self.write_body(commitment, chunks) || !self.cache.has_body(id) {
            self.queue_repairs([id], std::time::Duration::ZERO);
            return Err(self.get_error().unwrap_or_else(|| {
                format!("storage.disk_cache_mib has no room for {} bytes", commitment.witness_len)
            }));
        }
        self.cache.sync_body(id).map_err(|error| format!("cannot store the witness: {error}"))
    }
}
