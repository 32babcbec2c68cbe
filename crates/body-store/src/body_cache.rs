//! The byte-capped directory of witness bodies, evicted in the order in which they were stored.
//!
//! A producer's witness cannot be regenerated, so nothing removes an own body before it is final.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::warn;
use witness_commitment::{Announcement, Commitment, CommitmentId, VerifiedChunk};
use witness_os::files::{create_directory, sync_parent_directory};

use crate::body_file::{BodyReader, append_announcement, get_file_len, write_body};
use crate::body_index::{Entry, Index, get_disk_len};
use crate::disk_quota::DiskQuota;
use crate::disk_space::{DiskSpace, SpaceProbe, probe_space};

/// The cap of a cache that has no other limit, and is no archive.
pub const DEFAULT_DISK_CACHE_MIB: u32 = 16384;

/// Without a disk cache, this much of the own bodies that are final stays for slower validators.
const FINAL_OWN_BYTES_MAX: u64 = 4 << 30;

/// The cache holds this many evictable bodies, one for each MiB of `disk_cache_mib`, or twice
/// `retention_blocks`, whichever is most. Each keeps its commitment in memory, about 1.6 KiB, so small
/// witnesses must not fill the disk cache.
const BODY_COUNT_LIMIT_MIN: usize = 16_384;
/// A write evicts at most this many bodies for that limit, so that a large excess delays no publish.
const COUNT_EVICTIONS_MAX: usize = 2;

/// XFS and btrfs free a removed file's blocks in the background. A write waits this long for them.
pub(crate) const RECLAIM_TIMEOUT: Duration = Duration::from_millis(500);
const RECLAIM_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// For this long the write of a body from peers pauses for commits. No client waits for it.
const YIELD_DURATION_MAX: Duration = Duration::from_secs(5);

/// What the own bodies above the finalized height occupy, and what they may occupy.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "published witnesses that are not final occupy {} MiB of the {} MiB that the disk and \
     storage.unfinalized_limit_mib allow: send PUT /v1/finalized, or add space",
    used_bytes >> 20,
    limit_bytes >> 20
)]
pub(crate) struct UnfinalizedSpace {
    used_bytes: u64,
    limit_bytes: u64,
}

/// Why a body from peers has no room, although the disk works.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum CacheError {
    #[error(
        "published witnesses that are not final fill storage.disk_cache_mib: send PUT /v1/finalized, \
         or raise that limit"
    )]
    PinnedBodies,
    #[error("the archive fills the disk or storage.disk_cache_mib, and evicts nothing: add space")]
    FullArchive,
}

impl UnfinalizedSpace {
    fn has_room(&self, witness_len: u64) -> bool {
        self.used_bytes + get_disk_len(witness_len) <= self.limit_bytes
    }
}

/// Counts an own body toward the limit on those that are not final, until it is dropped.
pub struct SpaceReservation {
    index: Arc<Mutex<Index>>,
    id: CommitmentId,
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.index.lock().remove_reservation(self.id);
    }
}

/// Where the bytes of a write come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodySource {
    Publish,
    Peers,
}

/// The configured sizes of a [`BodyCache`].
#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    /// The cap on all bodies, which only pinned ones may exceed. At 0, only own bodies are stored.
    pub disk_cache_mib: Option<u32>,
    /// The host removes the bodies beyond this many heights, so the default cap does not apply.
    pub retention_blocks: Option<u32>,
    /// The cap on the pinned bodies. At 0, all that the disk has.
    pub unfinalized_limit_mib: u32,
}

#[cfg(test)]
impl CacheLimits {
    pub(crate) const TEST: Self =
        Self { disk_cache_mib: None, retention_blocks: None, unfinalized_limit_mib: 0 };
}

/// The directory of bodies and its index.
pub struct BodyCache {
    pub(crate) directory: PathBuf,
    configured_capacity_bytes: Option<u64>,
    pub(crate) is_archive: AtomicBool,
    body_count_limit: usize,
    unfinalized_limit_bytes: u64,
    pub(crate) index: Arc<Mutex<Index>>,
    pub(crate) space_probe: SpaceProbe,
    /// What all bodies together may occupy of the file system, as last measured.
    disk_limit_bytes: AtomicU64,
    pub(crate) quota: DiskQuota,
    /// So many bodies are queued behind the current write that it must not pause for commits.
    pub(crate) has_write_backlog: AtomicBool,
    /// The own bodies that had no file at the start. The queue takes and repairs them.
    pub missing_own_ids: Vec<CommitmentId>,
}

impl BodyCache {
    /// Indexes `directory`, and removes what an interrupted write left there.
    pub fn open(directory: &Path, limits: CacheLimits) -> io::Result<Self> {
        create_directory(directory)?;
        let to_bytes = |mib| u64::from(mib) << 20;
        let cache = Self {
            directory: directory.into(),
            configured_capacity_bytes: (limits.disk_cache_mib.map(to_bytes))
                .or(limits.retention_blocks.map(|_| u64::MAX)),
            is_archive: crate::is_archive_directory(directory).into(),
            body_count_limit: BODY_COUNT_LIMIT_MIN
                .max(limits.disk_cache_mib.unwrap_or(0) as usize)
                .max(2 * limits.retention_blocks.unwrap_or(0) as usize),
            unfinalized_limit_bytes: match limits.unfinalized_limit_mib {
                0 => u64::MAX,
                limit_mib => to_bytes(limit_mib),
            },
            index: Arc::default(),
            space_probe: Box::new(probe_space),
            disk_limit_bytes: 0.into(),
            quota: DiskQuota::default(),
            has_write_backlog: false.into(),
            missing_own_ids: Vec::new(),
        };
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
        for entry in entries {
            cache.insert_entry(entry);
        }
        cache.measure_file_system();
        Ok(cache)
    }

    /// Applies a lowered `disk_cache_mib`. Call it at the start, once finality is known.
    pub fn remove_excess_bodies(&self) {
        if self.is_archive() {
            return;
        }
        let mut index = self.index.lock();
        let mut removed = index.list_entries();
        removed.retain(|entry| self.get_capacity_bytes() == 0 && !entry.is_own);
        removed.iter().for_each(|entry| _ = index.remove_entry(entry.id));
        while index.get_total_bytes() > self.get_eviction_threshold()
            && let Some(entry) = index.evict_oldest(None)
        {
            removed.push(entry);
        }
        removed.iter().for_each(|entry| self.remove_file(entry));
    }

    /// Removes a body, even a pinned one.
    pub fn remove_body(&self, id: CommitmentId) {
        let entry = self.index.lock().remove_entry(id);
        entry.inspect(|entry| self.remove_file(entry));
    }

    /// Takes the bodies whose files someone else has removed out of the index, and returns them.
    pub(crate) fn remove_missing_entries(&self) -> Vec<CommitmentId> {
        let mut entries = self.index.lock().list_entries();
        entries.retain(|entry| matches!(self.get_path(entry).try_exists(), Ok(false)));
        let mut index = self.index.lock();
        entries.retain(|entry| index.get_entry(entry.id) == Some(*entry));
        entries.iter().filter_map(|entry| Some(index.remove_missing_entry(entry.id)?.id)).collect()
    }

    /// Returns the pinned bodies that are served, although their files are missing or too short,
    /// each with the number of bytes that it lacks.
    pub(crate) fn list_incomplete_pinned_ids(&self) -> Vec<(CommitmentId, u64)> {
        let get_entry = |id| self.index.lock().get_entry(id);
        let count_missing_bytes = |entry: &Entry| {
            let expected_len = get_file_len(entry.witness_len) + Announcement::ENCODED_LEN as u64;
            match fs::metadata(self.get_path(entry)) {
                Ok(metadata) => expected_len.saturating_sub(metadata.len()),
                Err(error) if error.kind() == ErrorKind::NotFound => expected_len,
                Err(_) => 0,
            }
        };
        (self.list_pinned_ids().into_iter().filter_map(get_entry))
            .filter(|entry| self.has_body(entry.id))
            .map(|entry| (entry, count_missing_bytes(&entry)))
            // A publish may have replaced the file during the check.
            .filter(|(entry, missing_len)| *missing_len > 0 && get_entry(entry.id) == Some(*entry))
            .map(|(entry, missing_len)| (entry.id, missing_len))
            .collect()
    }

    /// Durably rewrites the end of the own file of `announcement`.
    pub(crate) fn restore_announcement(&self, announcement: &Announcement) -> io::Result<()> {
        let entry = self.index.lock().get_entry(announcement.commitment.compute_id());
        let path = self.get_path(&entry.ok_or(ErrorKind::NotFound)?);
        let file = fs::File::options().write(true).open(path)?;
        append_announcement(&file, announcement)?;
        file.sync_data()
    }

    /// Returns true if the bodies share a file system with the commitment store.
    pub(crate) fn is_on_parent_device(&self) -> bool {
        let get_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
        get_device(&self.directory) == self.directory.parent().and_then(get_device)
    }

    /// Creates the directory if it was removed since the start, and then returns true.
    pub(crate) fn restore_directory(&self) -> io::Result<bool> {
        match self.directory.try_exists()? {
            true => Ok(false),
            false => create_directory(&self.directory).map(|()| true),
        }
    }

    pub fn list_ids(&self) -> BTreeSet<CommitmentId> {
        self.index.lock().list_ids()
    }

    /// Returns the own bodies above the finalized height.
    pub fn list_pinned_ids(&self) -> Vec<CommitmentId> {
        self.index.lock().list_pinned_ids()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().get_total_bytes()
    }

    /// Lets the own bodies up to `finalized_height` be evicted.
    pub fn advance_finality(&self, finalized_height: Option<u64>) {
        self.index.lock().advance_finality(finalized_height);
    }

    /// Returns `None` if the file system reports no size.
    pub fn measure_available_bytes(&self) -> Option<u64> {
        self.measure_file_system().map(|space| space.available_bytes)
    }

    /// Updates `disk_limit_bytes`.
    fn measure_file_system(&self) -> Option<DiskSpace> {
        let Some(space @ DiskSpace { available_bytes, reserved_bytes, .. }) =
            (self.space_probe)(&self.directory)
        else {
            self.disk_limit_bytes.store(u64::MAX, Ordering::Relaxed);
            return None;
        };
        let usable_bytes = available_bytes.saturating_add(self.get_used_bytes());
        // Unfinished writes and removals make the measurement too low. Half of the reserve absorbs
        // that, so that the next write does not evict for the same bytes again.
        let limit_bytes = (self.disk_limit_bytes.load(Ordering::Relaxed)).clamp(
            usable_bytes.saturating_sub(reserved_bytes),
            usable_bytes.saturating_sub(reserved_bytes / 2),
        );
        self.disk_limit_bytes.store(limit_bytes, Ordering::Relaxed);
        Some(space)
    }

    /// Reserves the space of an own body, or returns what is left if that does not suffice.
    pub(crate) fn reserve_space(
        &self,
        commitment: &Commitment,
    ) -> Result<SpaceReservation, UnfinalizedSpace> {
        self.measure_file_system();
        let (mut index, id) = (self.index.lock(), commitment.compute_id());
        let space = self.get_unfinalized_space(&index);
        if !index.is_pinned(id) && !index.is_reserved(id) && !space.has_room(commitment.witness_len)
        {
            return Err(space);
        }
        index.add_reservation(id, commitment.witness_len);
        Ok(SpaceReservation { index: self.index.clone(), id })
    }

    /// Returns the pinned bodies of the branch that a new block at `height` abandons, in ascending
    /// order: those from `height` up, and those whose height has another published block. Only
    /// replicas and bodies that were final before a rollback qualify, never a confirmed publish.
    pub(crate) fn list_abandoned_ids(&self, height: u64) -> Vec<CommitmentId> {
        let index = self.index.lock();
        let (mut ids, published_ids): (Vec<_>, Vec<_>) =
            index.list_pinned_ids().into_iter().partition(|id| {
                index.was_final(*id) || index.get_entry(*id).is_some_and(|it| it.is_replica())
            });
        let published_heights = BTreeSet::from_iter(published_ids.iter().map(|id| id.height));
        ids.retain(|id| id.height >= height || published_heights.contains(&id.height));
        ids
    }

    /// Unpins the last of `ids` whose space would help a new body of `witness_len` bytes, and removes
    /// it from `ids`. Returns false if there is none.
    pub(crate) fn unpin_last_body(&self, ids: &mut Vec<CommitmentId>, witness_len: u64) -> bool {
        let mut index = self.index.lock();
        let is_within_configured_limit = index.get_pinned_bytes() + get_disk_len(witness_len)
            <= self.get_configured_limit(&index);
        let position = (ids.iter()).rposition(|id| {
            index.is_pinned(*id) && (is_within_configured_limit || !index.is_earlier(*id))
        });
        position.map(|position| index.unpin_entry(ids.remove(position))).is_some()
    }

    /// Returns `unfinalized_limit_bytes`, plus the bodies that do not count toward it.
    fn get_configured_limit(&self, index: &Index) -> u64 {
        self.unfinalized_limit_bytes.saturating_add(index.sum_earlier_bytes())
    }

    /// Does no I/O. Every body that is not pinned can be evicted for one that is.
    fn get_unfinalized_space(&self, index: &Index) -> UnfinalizedSpace {
        let limit_bytes = (self.disk_limit_bytes.load(Ordering::Relaxed))
            .min(self.quota.get_limit_bytes())
            .min(self.get_configured_limit(index));
        UnfinalizedSpace { used_bytes: index.get_pinned_bytes(), limit_bytes }
    }

    /// Does no I/O. Returns true if another own body of `witness_len` bytes can be pinned.
    pub(crate) fn has_room(&self, witness_len: u64) -> bool {
        self.get_unfinalized_space(&self.index.lock()).has_room(witness_len)
    }

    /// Returns the space of the pinned bodies if they fill half of it, or the whole disk cache.
    pub(crate) fn check_unfinalized_space(&self) -> Option<UnfinalizedSpace> {
        let space = self.get_unfinalized_space(&self.index.lock());
        (space.used_bytes > self.get_eviction_threshold().min(space.limit_bytes / 2))
            .then_some(space)
    }

    fn get_capacity_bytes(&self) -> u64 {
        let default_bytes = u64::from(DEFAULT_DISK_CACHE_MIB) << 20;
        self.configured_capacity_bytes.unwrap_or(if self.is_archive() {
            u64::MAX
        } else {
            default_bytes
        })
    }

    pub(crate) fn get_eviction_threshold(&self) -> u64 {
        match self.get_capacity_bytes() {
            0 => FINAL_OWN_BYTES_MAX,
            capacity_bytes => capacity_bytes,
        }
    }

    /// Returns whether a body from peers is worth writing: it `is_own` and has no intact own file, or it
    /// is not stored and fits the cap.
    pub(crate) fn needs_body(&self, commitment: &Commitment, is_own: bool) -> bool {
        let (index, id) = (self.index.lock(), commitment.compute_id());
        match index.get_entry(id).filter(|_| !index.is_suspect(id)) {
            Some(entry) => is_own && !entry.is_own,
            None => is_own || get_disk_len(commitment.witness_len) <= self.get_capacity_bytes(),
        }
    }

    pub(crate) fn has_body(&self, id: CommitmentId) -> bool {
        let index = self.index.lock();
        index.get_entry(id).is_some() && !index.is_suspect(id)
    }

    /// Returns whether the file is known to be that of an accepted publish.
    pub fn is_published(&self, id: CommitmentId) -> bool {
        self.index.lock().get_entry(id).is_some_and(|it| it.source == Some(BodySource::Publish))
    }

    pub fn is_replica(&self, id: CommitmentId) -> bool {
        self.index.lock().get_entry(id).is_some_and(|entry| entry.is_replica())
    }

    /// Marks the body as published if a repair writes it.
    pub fn expect_published_body(&self, id: CommitmentId) {
        self.index.lock().add_missing_source(id, Some(BodySource::Publish));
    }

    pub fn is_pinned(&self, id: CommitmentId) -> bool {
        self.index.lock().is_pinned(id)
    }

    pub fn open_body(&self, id: CommitmentId) -> io::Result<BodyReader> {
        let entry = self.index.lock().get_entry(id).ok_or(ErrorKind::NotFound)?;
        BodyReader::open(&self.get_path(&entry), entry.witness_len)
    }

    pub(crate) fn sync_body(&self, id: CommitmentId) -> io::Result<()> {
        let path = self.get_path(&self.index.lock().get_entry(id).ok_or(ErrorKind::NotFound)?);
        fs::File::open(&path)?.sync_data()?;
        sync_parent_directory(&path)
    }

    /// Stores a whole body. An own body, which comes with its `announcement`, is durable on return;
    /// any other may be lost in a crash. `handle_eviction` gets each body that is evicted for it.
    pub(crate) fn store_body(
        &self,
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
        announcement: Option<&Announcement>,
        source: BodySource,
        mut handle_eviction: impl FnMut(CommitmentId),
    ) -> io::Result<()> {
        let (id, witness_len) = (commitment.compute_id(), commitment.witness_len);
        let is_own = announcement.is_some();
        let sequence = self.index.lock().allocate_sequence();
        // The repair of a damaged file keeps its source.
        let own_source = match self.index.lock().get_previous_source(id) {
            Some(previous_source) if source == BodySource::Peers => previous_source,
            _ => Some(source),
        };
        let entry =
            Entry { sequence, id, witness_len, is_own, source: own_source.filter(|_| is_own) };
        self.recheck_observed_limit(entry.get_disk_len());
        for _ in 0..COUNT_EVICTIONS_MAX {
            let Some(evicted) = self.evict_for_count(id) else { break };
            handle_eviction(evicted.id);
            self.remove_file(&evicted);
        }
        let mut excess_file_count = self.measure_file_system().map_or(0, |it| it.excess_file_count);
        while let Some(evicted) = self.evict_for(&entry, excess_file_count > 0)? {
            excess_file_count = excess_file_count.saturating_sub(1);
            handle_eviction(evicted.id);
            self.remove_file(&evicted);
        }
        if !self.wait_for_space(entry.get_disk_len()) && !is_own {
            return Err(ErrorKind::StorageFull.into());
        }
        let path = self.get_path(&entry);
        let partial_path = path.with_extension("partial");
        let yield_until = Instant::now() + YIELD_DURATION_MAX;
        let can_wait = || {
            source == BodySource::Peers
                && Instant::now() < yield_until
                && !self.has_write_backlog.load(Ordering::Relaxed)
        };
        if source == BodySource::Publish {
            self.index.lock().remove_earlier_id(id);
        }
        let write_file = || {
            let file = write_body(&partial_path, chunks, &can_wait)?;
            if let Some(announcement) = announcement {
                append_announcement(&file, announcement)?;
            }
            // An archive fetches a body again that a crash has removed, but not one that it has damaged.
            if is_own || self.is_archive() {
                file.sync_data()?;
            }
            fs::rename(&partial_path, &path)?;
            if is_own { sync_parent_directory(&path) } else { Ok(()) }
        };
        self.retry_with_eviction(&entry, handle_eviction, || {
            write_file().inspect_err(|_| {
                // At most one of the two exists.
                let _ = fs::remove_file(&partial_path).or_else(|_| fs::remove_file(&path));
            })
        })?;
        self.insert_entry(entry);
        if is_own {
            self.probe_unfinalized_space();
        }
        Ok(())
    }

    fn insert_entry(&self, entry: Entry) {
        let excess = self.index.lock().insert_entry(entry);
        excess.inspect(|entry| self.remove_file(entry));
    }

    /// Returns true once a write of `new_bytes` leaves a quarter of the reserve, or false after
    /// [`RECLAIM_TIMEOUT`].
    fn wait_for_space(&self, new_bytes: u64) -> bool {
        let deadline = Instant::now() + RECLAIM_TIMEOUT;
        let is_low =
            |space: DiskSpace| space.available_bytes < new_bytes + space.reserved_bytes / 4;
        while (self.space_probe)(&self.directory).is_some_and(is_low) {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(RECLAIM_POLL_INTERVAL);
        }
        true
    }

    fn evict_for_count(&self, new_id: CommitmentId) -> Option<Entry> {
        let mut index = self.index.lock();
        let is_full = index.count_evictable() >= self.body_count_limit && !self.is_archive();
        is_full.then(|| index.evict_oldest(Some(new_id)))?
    }

    /// Takes the next body out of the index that must go before `new_entry` is written. It counts
    /// bytes instead of measuring, because the space of a removed file may not be free yet.
    fn evict_for(&self, new_entry: &Entry, lacks_inodes: bool) -> io::Result<Option<Entry>> {
        let new_bytes = new_entry.get_disk_len();
        let mut index = self.index.lock();
        let is_disk_low = lacks_inodes
            || index.get_total_bytes() + new_bytes > self.disk_limit_bytes.load(Ordering::Relaxed);
        let is_cache_full = index.get_total_bytes() + new_bytes > self.get_eviction_threshold();
        let exceeds_observed_limit =
            index.get_total_bytes() + new_bytes > self.quota.get_limit_bytes();
        if !is_disk_low && !is_cache_full && !exceeds_observed_limit {
            return Ok(None);
        }
        if self.is_archive() && !new_entry.is_own {
            return Err(io::Error::other(CacheError::FullArchive));
        } else if self.is_archive() && !is_disk_low && !exceeds_observed_limit {
            return Ok(None);
        }
        match index.evict_oldest(Some(new_entry.id)) {
            None if new_entry.is_own => Ok(None),
            None if is_disk_low => Err(ErrorKind::StorageFull.into()),
            None if is_cache_full => Err(io::Error::other(CacheError::PinnedBodies)),
            evicted => Ok(evicted),
        }
    }

    /// Stops serving a body. Returns its entry for [`Self::remove_file`], which can be slow, unless
    /// the body is pinned.
    pub(crate) fn discard_body(&self, id: CommitmentId) -> Option<Entry> {
        self.index.lock().discard_entry(id)
    }

    /// Verifies a pinned body after [`Self::discard_body`]. If it is intact, it is served again.
    pub(crate) fn reinstate_body(&self, commitment: &Commitment) -> io::Result<()> {
        let id = commitment.compute_id();
        self.open_body(id)?.verify_body(commitment)?;
        self.index.lock().clear_suspect(id);
        Ok(())
    }

    pub(crate) fn remove_file(&self, entry: &Entry) {
        let path = self.get_path(entry);
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            warn!(path = %path.display(), %error, "cannot remove a stored witness");
        }
    }

    fn get_path(&self, entry: &Entry) -> PathBuf {
        self.directory.join(entry.format_file_name())
    }
}

#[cfg(test)]
mod tests {
    use witness_commitment::{Hash, PublicKey, Signature, split_witness};

    use super::*;
    use crate::body_index::BLOCK_BYTES;

    fn open_cache(directory: &Path) -> BodyCache {
        let cache = BodyCache::open(directory, CacheLimits::TEST).unwrap();
        BodyCache { configured_capacity_bytes: Some(2 * BLOCK_BYTES), ..cache }
    }

    fn build_body(height: u64) -> (Commitment, Vec<VerifiedChunk>) {
        let (witness_root, chunks) = split_witness(vec![1; 100].into());
        let (block_hash, producer) = (Hash([0; 32]), PublicKey([0; 32]));
        (Commitment { height, block_hash, witness_len: 100, witness_root, producer }, chunks)
    }

    /// Stores a body of one disk block, and returns the heights that this evicted.
    fn store_body(cache: &BodyCache, height: u64, is_own: bool) -> Vec<u64> {
        let (commitment, chunks) = build_body(height);
        let announcement = Announcement { commitment, signature: Signature([0; 64]) };
        let mut evicted = Vec::new();
        let record_eviction = |id: CommitmentId| evicted.push(id.height);
        cache
            .store_body(
                &commitment,
                &chunks,
                is_own.then_some(&announcement),
                BodySource::Publish,
                record_eviction,
            )
            .unwrap();
        evicted
    }

    #[test]
    fn evicts_in_order_of_storing_also_after_reopening() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        assert!(store_body(&cache, 9, false).is_empty());
        assert!(store_body(&cache, 1, false).is_empty());
        fs::write(directory.path().join("interrupted.partial"), "x").unwrap();
        let cache = open_cache(directory.path());
        assert_eq!(store_body(&cache, 2, false), [9]);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    }

    #[test]
    fn keeps_own_bodies_beyond_the_cap_until_they_are_final() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        for height in [1, 2, 3, 3] {
            assert!(store_body(&cache, height, true).is_empty());
        }
        cache.advance_finality(Some(2));
        assert_eq!(store_body(&cache, 4, false), [1, 2]);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    }

    #[test]
    fn never_evicts_an_own_body_however_many_are_not_final() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        for height in 1..=40_000 {
            let id = build_body(height).0.compute_id();
            cache.insert_entry(Entry {
                sequence: height,
                id,
                witness_len: 60 << 20,
                is_own: true,
                source: None,
            });
        }
        assert!(store_body(&cache, 40_001, true).is_empty());
        assert_eq!(cache.list_pinned_ids().len(), 40_001);
        assert!(cache.check_unfinalized_space().is_some());
    }

    #[test]
    fn prefers_an_own_copy_to_a_newer_cached_one_after_a_crash() {
        let directory = tempfile::tempdir().unwrap();
        let (cache, id) = (open_cache(directory.path()), build_body(1).0.compute_id());
        store_body(&cache, 1, true);
        let own = cache.index.lock().get_entry(id).unwrap();
        fs::write(cache.get_path(&Entry { sequence: 7, is_own: false, ..own }), "").unwrap();
        assert!(open_cache(directory.path()).is_pinned(id));
        assert!(cache.get_path(&own).exists());
    }

    #[test]
    fn keeps_a_discarded_own_body_and_serves_it_again_if_it_is_intact() {
        let directory = tempfile::tempdir().unwrap();
        let (cache, commitment) = (open_cache(directory.path()), build_body(1).0);
        store_body(&cache, 1, true);
        assert_eq!(cache.discard_body(commitment.compute_id()), None);
        assert!(cache.needs_body(&commitment, true));
        cache.reinstate_body(&commitment).unwrap();
        assert!(cache.has_body(commitment.compute_id()));
    }

    #[test]
    fn repair_of_a_missing_file_keeps_its_published_mark() {
        let directory = tempfile::tempdir().unwrap();
        let (cache, (commitment, chunks)) = (open_cache(directory.path()), build_body(1));
        store_body(&cache, 1, true);
        fs::remove_dir_all(&directory).unwrap();
        cache.restore_directory().unwrap();
        assert_eq!(cache.remove_missing_entries(), [commitment.compute_id()]);
        let announcement = Announcement { commitment, signature: Signature([0; 64]) };
        cache
            .store_body(&commitment, &chunks, Some(&announcement), BodySource::Peers, drop)
            .unwrap();
        assert!(cache.is_published(commitment.compute_id()));
    }

    #[test]
    fn reserves_no_space_after_pinned_bodies_have_filled_a_quota() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        store_body(&cache, 1, true);
        assert!(!cache.lower_observed_limit(None, drop));
        assert!(
            cache.reserve_space(&build_body(2).0).is_err(),
            "space was reserved beyond the quota"
        );
    }

    #[test]
    fn regains_its_size_after_a_brief_excess_of_a_quota() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        (1..=2).for_each(|height| _ = store_body(&cache, height, false));
        assert!(cache.lower_observed_limit(None, drop));
        (3..=22).for_each(|height| _ = store_body(&cache, height, false));
        assert_eq!(cache.list_ids().len(), 2, "the cache did not regain its size");
    }

    #[test]
    fn assumes_room_on_a_file_system_that_reports_no_size() {
        let directory = tempfile::tempdir().unwrap();
        // Like some FUSE and network file systems, procfs reports 0 blocks.
        let cache = BodyCache { directory: "/proc".into(), ..open_cache(directory.path()) };
        let id = build_body(1).0.compute_id();
        let entry = Entry { sequence: 0, id, witness_len: 100, is_own: false, source: None };
        assert!(
            cache.reserve_space(&Commitment { witness_len: 60 << 20, ..build_body(2).0 }).is_ok()
        );
        assert_eq!(cache.evict_for(&entry, false).unwrap(), None);
    }

    #[test]
    fn evicts_small_bodies_by_count_gradually_and_counts_no_pinned_one() {
        let directory = tempfile::tempdir().unwrap();
        let cache =
            BodyCache { configured_capacity_bytes: Some(u64::MAX), ..open_cache(directory.path()) };
        (1..=6).for_each(|height| assert!(store_body(&cache, height, height == 1).is_empty()));
        let cache = BodyCache { body_count_limit: 3, ..cache };
        assert_eq!(store_body(&cache, 7, false), [2, 3]);
        assert_eq!(store_body(&cache, 8, false), [4, 5]);
        assert_eq!(store_body(&cache, 9, false), [6]);
    }

    #[test]
    fn evicts_for_inodes_as_for_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let space_probe = Box::new(|directory: &Path| {
            let excess_file_count =
                (fs::read_dir(directory).unwrap().count() as u64).saturating_sub(2);
            Some(DiskSpace { available_bytes: 1 << 30, reserved_bytes: 0, excess_file_count })
        });
        let cache = BodyCache {
            configured_capacity_bytes: Some(u64::MAX),
            space_probe,
            ..open_cache(directory.path())
        };
        (1..=3).for_each(|height| assert!(store_body(&cache, height, false).is_empty()));
        assert_eq!(store_body(&cache, 4, false), [1]);
        assert_eq!(store_body(&cache, 5, true), [2]);
    }

    #[test]
    fn evicts_one_body_per_write_if_removed_files_are_freed_late() {
        const TOTAL_BLOCK_COUNT: u64 = 100;
        let directory = tempfile::tempdir().unwrap();
        let allocated_count = Arc::new(AtomicU64::new(0));
        let probed_count = allocated_count.clone();
        let cache = BodyCache {
            configured_capacity_bytes: Some(u64::MAX),
            disk_limit_bytes: 0.into(),
            space_probe: Box::new(move |_| {
                let free_count = TOTAL_BLOCK_COUNT - probed_count.load(Ordering::Relaxed);
                Some(DiskSpace {
                    available_bytes: free_count * BLOCK_BYTES,
                    reserved_bytes: 10 * BLOCK_BYTES,
                    excess_file_count: 0,
                })
            }),
            ..open_cache(directory.path())
        };
        // A tenth is reserved, so 90 bodies fit. Removals take effect after every fourth write.
        for height in 1..=120 {
            let expected = Vec::from_iter((height > 90).then(|| height - 90));
            assert_eq!(store_body(&cache, height, false), expected);
            allocated_count.fetch_add(1, Ordering::Relaxed);
            if height % 4 == 0 {
                allocated_count.store(cache.get_used_bytes() / BLOCK_BYTES, Ordering::Relaxed);
            }
        }
    }
}
