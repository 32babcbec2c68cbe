//! The byte-capped directory of witness bodies, evicted in the order in which they were stored.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;
use tracing::warn;
use witness_commitment::{Commitment, CommitmentId, VerifiedChunk};

use super::body_file::{BodyReader, get_file_len, write_body};
use super::body_index::{Entry, Index};
use crate::files::sync_parent_directory;

/// A producer's witnesses cannot be regenerated, so the cap does not evict those that are not final.
/// This bounds them, so that stalled finality does not fill the disk: 68 blocks of 60 MiB.
const OWN_BYTES_MAX: u64 = 4 << 30;

/// Free space that cached bodies leave for commitments, or a tenth of a smaller file system.
const RESERVED_BYTES: u64 = 256 << 20;

/// For this long the write of a cached body pauses for commits. No client waits for it.
const YIELD_DURATION_MAX: Duration = Duration::from_secs(5);

pub(crate) struct BodyCache {
    directory: PathBuf,
    capacity_bytes: u64,
    index: Mutex<Index>,
}

impl BodyCache {
    /// Indexes `directory`, and removes what an interrupted write left there.
    pub(crate) fn open(directory: &Path, capacity_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        sync_parent_directory(directory)?;
        let cache = Self { directory: directory.into(), capacity_bytes, index: Mutex::default() };
        let mut entries = Vec::new();
        for file in fs::read_dir(directory)? {
            let path = file?.path();
            if path.extension().is_some_and(|extension| extension == "partial") {
                fs::remove_file(&path)?;
            }
            entries
                .extend(path.file_name().and_then(|name| Entry::parse_file_name(name.to_str()?)));
        }
        entries.sort_by_key(|entry| entry.sequence);
        let mut index = cache.index.lock();
        for entry in entries {
            let is_duplicate = entry.sequence < index.next_sequence;
            let surplus = if is_duplicate { Some(entry) } else { index.insert_entry(entry) };
            surplus.inspect(|entry| cache.remove_file(entry));
            index.next_sequence = entry.sequence + 1;
        }
        drop(index);
        Ok(cache)
    }

    pub(crate) fn list_ids(&self) -> BTreeSet<CommitmentId> {
        self.index.lock().sequences.keys().copied().collect()
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.index.lock().total_bytes
    }

    /// Returns the available bytes and the size of the file system.
    pub(crate) fn measure_file_system(&self) -> io::Result<(u64, u64)> {
        let stats = rustix::fs::statvfs(&self.directory)?;
        Ok((stats.f_bavail * stats.f_frsize, stats.f_blocks * stats.f_frsize))
    }

    /// Returns whether a body from peers is worth writing: it is not stored, and it fits the cap.
    pub(super) fn needs_body(&self, commitment: &Commitment) -> bool {
        get_file_len(commitment.witness_len) <= self.capacity_bytes
            && !self.has_body(commitment.compute_id())
    }

    pub(super) fn has_body(&self, id: CommitmentId) -> bool {
        self.index.lock().sequences.contains_key(&id)
    }

    pub(crate) fn open_body(&self, id: CommitmentId) -> io::Result<BodyReader> {
        let entry = {
            let index = self.index.lock();
            index.entries[index.sequences.get(&id).ok_or(io::ErrorKind::NotFound)?]
        };
        BodyReader::open(&self.get_path(&entry), entry.witness_len)
    }

    /// Stores a whole body. An own body is durable on return; any other may be lost in a crash.
    /// `handle_eviction` gets each body that is evicted for it.
    pub(super) fn store_body(
        &self,
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
        is_own: bool,
        finalized_height: Option<u64>,
        mut handle_eviction: impl FnMut(CommitmentId),
    ) -> io::Result<()> {
        let sequence = {
            let mut index = self.index.lock();
            index.next_sequence += 1;
            index.next_sequence - 1
        };
        let (id, witness_len) = (commitment.compute_id(), commitment.witness_len);
        let entry = Entry { sequence, id, witness_len, is_own };
        while let Some(evicted) = self.evict_for(&entry, finalized_height)? {
            handle_eviction(evicted.id);
            self.remove_file(&evicted);
        }
        let path = self.get_path(&entry);
        let partial_path = path.with_extension("partial");
        let yield_until = Instant::now() + if is_own { Duration::ZERO } else { YIELD_DURATION_MAX };
        let result = write_body(&partial_path, chunks, yield_until).and_then(|file| {
            if is_own {
                file.sync_data()?;
            }
            fs::rename(&partial_path, &path)?;
            if is_own { sync_parent_directory(&path) } else { Ok(()) }
        });
        if result.is_err() {
            // At most one of the two exists.
            let _ = fs::remove_file(&partial_path).or_else(|_| fs::remove_file(&path));
            return result;
        }
        let mut index = self.index.lock();
        // An own copy that was published during this write must not give way to a cached one.
        let is_superseded = !is_own && index.sequences.contains_key(&id);
        let surplus = if is_superseded { Some(entry) } else { index.insert_entry(entry) };
        drop(index);
        surplus.inspect(|entry| self.remove_file(entry));
        Ok(())
    }

    /// Takes the next body out of the index that must go before `new_entry` is written.
    fn evict_for(
        &self,
        new_entry: &Entry,
        finalized_height: Option<u64>,
    ) -> io::Result<Option<Entry>> {
        let (available_bytes, file_system_bytes) = self.measure_file_system()?;
        let new_bytes = new_entry.get_disk_len();
        let is_disk_low = available_bytes < new_bytes + RESERVED_BYTES.min(file_system_bytes / 10);
        // Without a disk cache, own bodies still stay for slower validators.
        let capacity_bytes =
            if self.capacity_bytes == 0 { OWN_BYTES_MAX } else { self.capacity_bytes };
        let mut index = self.index.lock();
        if !is_disk_low && index.total_bytes + new_bytes <= capacity_bytes {
            return Ok(None);
        }
        let has_too_many_own = new_entry.is_own && index.own_bytes + new_bytes > OWN_BYTES_MAX;
        let oldest = index.entries.values().find(|entry| {
            let is_pinned = entry.is_own && Some(entry.id.height) > finalized_height;
            entry.id != new_entry.id && (!is_pinned || has_too_many_own)
        });
        match oldest.map(|entry| entry.id) {
            Some(id) => Ok(index.remove_entry(id)),
            None if new_entry.is_own => Ok(None),
            None if is_disk_low => Err(io::ErrorKind::StorageFull.into()),
            None => Err(io::Error::other("own witnesses that are not final fill disk_cache_mib")),
        }
    }

    /// Takes a body out of the index. Its file stays until [`Self::remove_file`], which can be slow.
    pub(super) fn remove_from_index(&self, id: CommitmentId) -> Option<Entry> {
        self.index.lock().remove_entry(id)
    }

    pub(super) fn remove_file(&self, entry: &Entry) {
        let path = self.get_path(entry);
        if let Err(error) = fs::remove_file(&path) {
            warn!(path = %path.display(), %error, "cannot remove a stored witness");
        }
    }

    fn get_path(&self, entry: &Entry) -> PathBuf {
        self.directory.join(entry.format_file_name())
    }
}

#[cfg(test)]
mod tests {
    use witness_commitment::{Hash, PublicKey, split_witness};

    use super::*;
    use crate::storage::body_index::BLOCK_BYTES;

    /// Stores a body of one disk block, and returns the heights that this evicted.
    fn store_body(cache: &BodyCache, height: u64, is_own: bool, finalized_height: u64) -> Vec<u64> {
        let (witness_root, chunks) = split_witness(vec![1; 100].into());
        let (block_hash, producer) = (Hash([0; 32]), PublicKey([0; 32]));
        let commitment =
            Commitment { height, block_hash, witness_len: 100, witness_root, producer };
        let mut evicted = Vec::new();
        let record_eviction = |id: CommitmentId| evicted.push(id.height);
        cache
            .store_body(&commitment, &chunks, is_own, Some(finalized_height), record_eviction)
            .unwrap();
        evicted
    }

    #[test]
    fn evicts_in_order_of_storing_also_after_reopening() {
        let directory = tempfile::tempdir().unwrap();
        let cache = BodyCache::open(directory.path(), 2 * BLOCK_BYTES).unwrap();
        assert!(store_body(&cache, 9, false, 0).is_empty());
        assert!(store_body(&cache, 1, false, 0).is_empty());
        fs::write(directory.path().join("interrupted.partial"), "x").unwrap();
        let cache = BodyCache::open(directory.path(), 2 * BLOCK_BYTES).unwrap();
        assert_eq!(store_body(&cache, 2, false, 0), [9]);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    }

    #[test]
    fn keeps_own_bodies_beyond_the_cap_until_they_are_final() {
        let directory = tempfile::tempdir().unwrap();
        let cache = BodyCache::open(directory.path(), 2 * BLOCK_BYTES).unwrap();
        for height in [1, 2, 3, 3] {
            assert!(store_body(&cache, height, true, 0).is_empty());
        }
        assert_eq!(store_body(&cache, 4, false, 2), [1, 2]);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    }
}
