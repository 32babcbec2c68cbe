//! Limits on the bodies that `statvfs` does not report, such as a user's quota.
//!
//! A probe allocates bytes in a temporary file. A probe or a write that finds no space lowers the
//! *observed limit*. Before that limit evicts or refuses a body, another probe tries to raise it.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatfs};
use tracing::warn;
use witness_commitment::{Commitment, CommitmentId};
use witness_os::files::{is_out_of_space, is_unsupported};

use crate::body_cache::RECLAIM_TIMEOUT;
use crate::body_index::{Entry, get_disk_len};
use crate::disk_space::compute_reserved_bytes;
use crate::{BodyCache, BodySource};

/// What a publish needs beside its body, for its commitment and its signing record.
const RECORD_BYTES: u64 = 1 << 20;

const PROBE_WRITE_LEN: usize = 1 << 20;

/// What a probe does on a file system that cannot allocate bytes without writing them.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ProbeFallback {
    WriteOneByte,
    WriteAllBytes,
}

/// Occupies and frees a number of bytes in a directory. Returns false if it occupied only one.
type QuotaProbe = Box<dyn Fn(&Path, u64, ProbeFallback) -> io::Result<bool> + Send + Sync>;

pub(crate) struct DiskQuota {
    pub probe: QuotaProbe,
    /// A probe that fails briefly occupies the rest of the quota, so probes must not overlap.
    pub probe_lock: Mutex<()>,
    /// The observed limit on all bodies, or `u64::MAX`.
    limit_bytes: AtomicU64,
    /// Up to this size of the pinned bodies, twice that size is known to fit.
    checked_pinned_bytes: AtomicU64,
}

impl Default for DiskQuota {
    fn default() -> Self {
        Self {
            probe: Box::new(probe_quota),
            probe_lock: Mutex::default(),
            limit_bytes: u64::MAX.into(),
            checked_pinned_bytes: 0.into(),
        }
    }
}

impl DiskQuota {
    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Ordering::Relaxed)
    }

    fn raise_limit(&self, limit_bytes: u64) {
        self.limit_bytes.fetch_max(limit_bytes, Ordering::Relaxed);
    }
}

fn probe_quota(directory: &Path, len: u64, fallback: ProbeFallback) -> io::Result<bool> {
    let file = tempfile::tempfile_in(directory)?;
    let result = occupy_bytes(&file, len, fallback);
    // XFS frees the blocks of a closed file in the background.
    _ = file.set_len(0);
    result
}

fn occupy_bytes(mut file: &File, len: u64, fallback: ProbeFallback) -> io::Result<bool> {
    if allocate_bytes(file, len)? {
        // Only a write reveals a limit on the size of a file.
        return file.write_all_at(&[0], len - 1).map(|()| true);
    } else if fallback == ProbeFallback::WriteOneByte {
        return file.write_all(&[0]).map(|()| false);
    }
    // The file system may compress, and may report a quota only in an fsync.
    let mut block = vec![0; PROBE_WRITE_LEN];
    for _ in 0..len.div_ceil(PROBE_WRITE_LEN as u64) {
        rand::fill(&mut block[..]);
        file.write_all(&block)?;
    }
    file.sync_data().map(|()| true)
}

/// Returns false if the file system cannot allocate `len` bytes without writing them.
fn allocate_bytes(file: &File, len: u64) -> io::Result<bool> {
    // There, an allocation takes as much memory as a write, and nearly as long.
    if fstatfs(file).is_ok_and(|stats| stats.f_type == libc::TMPFS_MAGIC) {
        return Ok(false);
    }
    match fallocate(file, FallocateFlags::KEEP_SIZE, 0, len).map_err(io::Error::from) {
        Err(error) if is_unsupported(&error) => Ok(false),
        Err(error) => Err(error),
        // A copy-on-write file system may report success and allocate nothing.
        Ok(()) => Ok(file.metadata()?.blocks() >= len / 512),
    }
}

impl BodyCache {
    /// Takes the present size of all bodies for a limit that a write has hit, and evicts bodies until
    /// `new_entry` and a reserve fit. Returns false if none can be evicted.
    pub(crate) fn lower_observed_limit(
        &self,
        new_entry: Option<&Entry>,
        mut handle_eviction: impl FnMut(CommitmentId),
    ) -> bool {
        // A shortage that `statvfs` reports is no quota, and ends when `statvfs` says so.
        let is_quota = self.has_free_space(new_entry.map_or(0, Entry::get_disk_len) + RECORD_BYTES);
        let mut index = self.index.lock();
        let limit_bytes = index.get_total_bytes() - compute_reserved_bytes(index.get_total_bytes());
        if is_quota {
            self.quota.limit_bytes.store(limit_bytes, Ordering::Relaxed);
            self.quota.checked_pinned_bytes.store(0, Ordering::Relaxed);
        }
        let mut evicted = Vec::new();
        while index.get_total_bytes() + new_entry.map_or(0, Entry::get_disk_len) > limit_bytes
            && let Some(entry) = index.evict_oldest(new_entry.map(|entry| entry.id))
        {
            evicted.push(entry);
        }
        drop(index);
        if evicted.is_empty() {
            return false;
        }
        warn!(
            limit_bytes,
            "evicting witnesses after a write found no space: check for a disk quota"
        );
        for entry in &evicted {
            handle_eviction(entry.id);
            self.remove_file(entry);
        }
        true
    }

    /// Calls `write`, and while that finds no space, evicts for `new_entry` and calls it again, up to
    /// three times.
    pub(crate) fn retry_with_eviction(
        &self,
        new_entry: &Entry,
        mut handle_eviction: impl FnMut(CommitmentId),
        mut write: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut retry_delay = Duration::ZERO;
        while let Err(error) = write() {
            if !is_out_of_space(&error)
                || (self.is_archive() && !new_entry.is_own)
                || retry_delay > RECLAIM_TIMEOUT
                || !self.lower_observed_limit(Some(new_entry), &mut handle_eviction)
            {
                return Err(error);
            }
            std::thread::sleep(retry_delay);
            retry_delay += RECLAIM_TIMEOUT / 2;
        }
        Ok(())
    }

    /// Fails if the file system rejects writes, or if a quota leaves no room for the own body of
    /// `commitment` and the reserved ones, even after evictions. The caller holds `probe_lock`.
    pub(crate) fn probe_write(
        &self,
        commitment: &Commitment,
        source: BodySource,
        handle_eviction: impl FnMut(CommitmentId),
    ) -> io::Result<()> {
        let (id, witness_len) = (commitment.compute_id(), commitment.witness_len);
        let entry = Entry { sequence: 0, id, witness_len, is_own: true, source: None };
        self.retry_with_eviction(&entry, handle_eviction, || {
            let index = self.index.lock();
            let is_counted = index.is_pinned(id) || index.is_reserved(id);
            let added_bytes = if is_counted { 0 } else { get_disk_len(witness_len) };
            let new_bytes = index.get_unwritten_bytes() + added_bytes;
            let exceeds_limit = !is_counted
                && index.get_pinned_bytes() + added_bytes > self.quota.get_limit_bytes();
            let evictable_bytes =
                index.get_total_bytes() + index.get_unwritten_bytes() - index.get_pinned_bytes();
            drop(index);
            if exceeds_limit {
                self.raise_observed_limit(new_bytes, ProbeFallback::WriteAllBytes)?;
            }
            let len = Some(new_bytes + RECORD_BYTES).filter(|len| self.has_free_space(*len));
            // A signature follows, so the write must not be the first to find a quota, unless it can
            // evict enough.
            let fallback = match len {
                Some(len) if source == BodySource::Publish && evictable_bytes < len => {
                    ProbeFallback::WriteAllBytes
                }
                _ => ProbeFallback::WriteOneByte,
            };
            match (self.quota.probe)(&self.directory, len.unwrap_or(1), fallback) {
                // `statvfs` reports this limit, and the write of the body evicts for it.
                Err(error)
                    if len.is_none()
                        && error.kind() == io::ErrorKind::StorageFull
                        && self.index.lock().can_evict() =>
                {
                    Ok(())
                }
                result => result.map(drop),
            }
        })
    }

    /// Raises the observed limit if it would cause an eviction for `new_bytes`, although they fit.
    pub(crate) fn recheck_observed_limit(&self, new_bytes: u64) {
        if self.get_used_bytes() + new_bytes > self.quota.get_limit_bytes() {
            let _probe_guard = self.quota.probe_lock.lock();
            _ = self.raise_observed_limit(new_bytes, ProbeFallback::WriteOneByte);
        }
    }

    /// Raises the observed limit if it would refuse an own body of `witness_len` bytes that fits.
    pub(crate) fn recheck_quota_for_publish(&self, witness_len: u64) {
        let _probe_guard = self.quota.probe_lock.lock();
        let index = self.index.lock();
        let new_bytes = get_disk_len(witness_len);
        let exceeds_limit = index.get_pinned_bytes() + new_bytes > self.quota.get_limit_bytes();
        // A probe that fails could fail a concurrent write.
        let is_writing = index.get_unwritten_bytes() > 0;
        drop(index);
        if exceeds_limit && !is_writing {
            _ = self.raise_observed_limit(new_bytes, ProbeFallback::WriteAllBytes);
        }
    }

    /// Returns false if a write of one byte fails with another error than a lack of space.
    pub(crate) fn is_writable(&self) -> bool {
        let _probe_guard = self.quota.probe_lock.lock();
        let result = (self.quota.probe)(&self.directory, 1, ProbeFallback::WriteOneByte);
        result.err().is_none_or(|error| is_out_of_space(&error))
    }

    /// Admits `new_bytes` more if they and a reserve fit. Removes the limit if no probe can tell: then
    /// `statvfs` reports a limit that is as low, or the next write that fails sets it again.
    fn raise_observed_limit(&self, new_bytes: u64, fallback: ProbeFallback) -> io::Result<()> {
        let used_bytes = self.get_used_bytes();
        let len = new_bytes + compute_reserved_bytes(used_bytes);
        let is_confirmed =
            self.has_free_space(len) && (self.quota.probe)(&self.directory, len, fallback)?;
        self.quota.raise_limit(if is_confirmed { used_bytes + new_bytes } else { u64::MAX });
        Ok(())
    }

    /// Checks that twice the pinned bodies fit, so that `status` warns of a quota as early as of a
    /// full disk. Call it after the write of an own body.
    pub(crate) fn probe_unfinalized_space(&self) {
        let _probe_guard = self.quota.probe_lock.lock();
        let index = self.index.lock();
        let pinned_bytes = index.get_pinned_bytes();
        let len = (2 * pinned_bytes).saturating_sub(index.get_total_bytes());
        // A probe that fails could fail a concurrent write.
        let is_writing = index.get_unwritten_bytes() > 0;
        drop(index);
        if is_writing
            || len == 0
            || pinned_bytes <= self.quota.checked_pinned_bytes.load(Ordering::Relaxed)
            || pinned_bytes > self.get_eviction_threshold()
            || !self.has_spare_space(len)
        {
            return;
        }
        match (self.quota.probe)(&self.directory, len, ProbeFallback::WriteOneByte) {
            Err(error) if is_out_of_space(&error) => {
                self.quota.limit_bytes.fetch_min(2 * pinned_bytes - 1, Ordering::Relaxed);
            }
            result => {
                let checked_bytes = pinned_bytes + pinned_bytes / 8;
                self.quota.checked_pinned_bytes.store(checked_bytes, Ordering::Relaxed);
                if result.is_ok_and(|is_confirmed| is_confirmed) {
                    self.quota.raise_limit(2 * checked_bytes);
                }
            }
        }
    }

    /// Returns false if `statvfs` already shows that a probe of `len` bytes leaves too little space.
    fn has_free_space(&self, len: u64) -> bool {
        (self.space_probe)(&self.directory)
            .is_none_or(|space| space.available_bytes >= len + space.reserved_bytes / 4)
    }

    /// Returns true if a probe of `len` bytes leaves so much space that a concurrent measurement of
    /// the file system causes no eviction.
    fn has_spare_space(&self, len: u64) -> bool {
        (self.space_probe)(&self.directory)
            .is_none_or(|space| space.available_bytes / 2 >= len + space.reserved_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tempfile::TempDir;
    use witness_commitment::{Announcement, Hash, PublicKey, Signature, split_witness};

    use super::*;
    use crate::CacheLimits;
    use crate::disk_space::DiskSpace;

    const WITNESS_LEN: u64 = 1 << 20;

    /// A cache on a large file system, whose probes fail beyond `quota_bytes`.
    struct QuotaCache {
        cache: BodyCache,
        quota_bytes: Arc<AtomicU64>,
        _directory: TempDir,
    }

    fn measure_directory(directory: &Path) -> u64 {
        directory.read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
    }

    fn build_commitment(height: u64) -> Commitment {
        let (witness_root, _) = split_witness(vec![1; WITNESS_LEN as usize].into());
        let (block_hash, producer) = (Hash([0; 32]), PublicKey([0; 32]));
        Commitment { height, block_hash, witness_len: WITNESS_LEN, witness_root, producer }
    }

    impl QuotaCache {
        fn new(body_count: u64) -> Self {
            let directory = tempfile::tempdir().unwrap();
            let mut cache = BodyCache::open(directory.path(), CacheLimits::TEST).unwrap();
            let quota_bytes = Arc::new(AtomicU64::new(body_count * get_disk_len(WITNESS_LEN)));
            let probed_quota_bytes = quota_bytes.clone();
            cache.quota.probe = Box::new(move |directory, len, _| {
                match measure_directory(directory) + len
                    > probed_quota_bytes.load(Ordering::Relaxed)
                {
                    true => Err(io::ErrorKind::QuotaExceeded.into()),
                    false => Ok(true),
                }
            });
            cache.space_probe = Box::new(|_| {
                Some(DiskSpace {
                    available_bytes: 1 << 40,
                    reserved_bytes: 0,
                    excess_file_count: 0,
                })
            });
            Self { cache, quota_bytes, _directory: directory }
        }

        /// Like a file system without `fallocate`. Returns the number of probes that wrote all bytes.
        fn disable_allocation(&mut self) -> Arc<AtomicU64> {
            let probe = std::mem::replace(&mut self.cache.quota.probe, Box::new(probe_quota));
            let write_count = Arc::new(AtomicU64::new(0));
            let probe_write_count = write_count.clone();
            self.cache.quota.probe = Box::new(move |directory, len, fallback| match fallback {
                ProbeFallback::WriteOneByte => probe(directory, 1, fallback).map(|_| false),
                ProbeFallback::WriteAllBytes => {
                    probe_write_count.fetch_add(1, Ordering::Relaxed);
                    probe(directory, len, fallback)
                }
            });
            write_count
        }

        /// Returns false if the publish is refused before its signature.
        fn publish_body(&self, height: u64) -> bool {
            let (cache, commitment) = (&self.cache, build_commitment(height));
            if cache.probe_write(&commitment, BodySource::Publish, drop).is_err() {
                return false;
            }
            let _reservation = cache.reserve_space(&commitment).unwrap();
            let (_, chunks) = split_witness(vec![1; WITNESS_LEN as usize].into());
            let announcement = Announcement { commitment, signature: Signature([0; 64]) };
            cache
                .store_body(&commitment, &chunks, Some(&announcement), BodySource::Publish, drop)
                .unwrap();
            let used_bytes = measure_directory(&cache.directory);
            assert!(used_bytes <= self.quota_bytes.load(Ordering::Relaxed), "height {height}");
            true
        }

        fn publish_final_body(&self, height: u64) -> bool {
            let is_published = self.publish_body(height);
            self.cache.advance_finality(Some(height));
            is_published
        }
    }

    #[test]
    fn warns_at_half_of_a_quota_and_refuses_at_its_end_until_finality() {
        let disk = QuotaCache::new(21);
        for height in 1..=20 {
            assert!(disk.publish_body(height));
            let has_warning = disk.cache.check_unfinalized_space().is_some();
            assert!(has_warning == (height > 10) || height == 11, "height {height}");
        }
        (21..=23).for_each(|height| assert!(!disk.publish_body(height)));
        assert_eq!(disk.cache.list_pinned_ids().len(), 20);
        disk.cache.advance_finality(Some(20));
        assert!(disk.publish_body(21));
        assert!(disk.cache.check_unfinalized_space().is_none());
    }

    #[test]
    fn notices_a_raised_quota_without_another_publish() {
        let disk = QuotaCache::new(4);
        assert_eq!([1, 2, 3, 4].map(|height| disk.publish_body(height)), [true, true, true, false]);
        disk.cache.recheck_quota_for_publish(WITNESS_LEN);
        assert!(!disk.cache.has_room(WITNESS_LEN));
        disk.quota_bytes.store(1 << 30, Ordering::Relaxed);
        assert!(!disk.cache.has_room(WITNESS_LEN));
        disk.cache.recheck_quota_for_publish(WITNESS_LEN);
        assert!(disk.cache.has_room(WITNESS_LEN));
    }

    #[test]
    fn accepts_publishes_and_ends_the_warning_when_a_quota_is_raised() {
        let disk = QuotaCache::new(4);
        assert_eq!([1, 2, 3, 4].map(|height| disk.publish_body(height)), [true, true, true, false]);
        disk.quota_bytes.store(1 << 30, Ordering::Relaxed);
        assert!(disk.publish_body(4));
        assert!(disk.cache.check_unfinalized_space().is_none());
    }

    #[test]
    fn ends_the_warning_when_a_full_file_system_has_space_again() {
        let mut disk = QuotaCache::new(100);
        (1..=10).for_each(|height| assert!(disk.publish_body(height)));
        for (available_bytes, has_warning) in [(0, true), (1 << 40, false)] {
            let space = DiskSpace { available_bytes, reserved_bytes: 0, excess_file_count: 0 };
            disk.cache.space_probe = Box::new(move |_| Some(space));
            if available_bytes == 0 {
                disk.cache.lower_observed_limit(None, drop);
            }
            disk.cache.measure_available_bytes();
            assert_eq!(disk.cache.check_unfinalized_space().is_some(), has_warning);
        }
    }

    #[test]
    fn probes_a_quota_on_a_file_system_with_little_free_space() {
        let mut disk = QuotaCache::new(3);
        disk.cache.space_probe = Box::new(|_| {
            let (available_bytes, reserved_bytes) = (4 * WITNESS_LEN, WITNESS_LEN);
            Some(DiskSpace { available_bytes, reserved_bytes, excess_file_count: 0 })
        });
        assert_eq!([1, 2, 3].map(|height| disk.publish_body(height)), [true, true, false]);
    }

    #[test]
    fn probes_for_the_bodies_of_concurrent_publishes() {
        let disk = QuotaCache::new(2);
        let _reservation = disk.cache.reserve_space(&build_commitment(1)).unwrap();
        assert!(!disk.publish_body(2));
    }

    #[test]
    fn fills_a_quota_again_after_another_file_has_exceeded_it() {
        let disk = QuotaCache::new(20);
        (1..=30).for_each(|height| assert!(disk.publish_final_body(height)));
        let quota_bytes = disk.quota_bytes.swap(0, Ordering::Relaxed);
        (31..=32).for_each(|height| assert!(!disk.publish_final_body(height)));
        disk.quota_bytes.store(quota_bytes, Ordering::Relaxed);
        (33..=62).for_each(|height| assert!(disk.publish_final_body(height)));
        assert!(disk.cache.list_ids().len() >= 17);
    }

    #[test]
    fn refuses_the_first_publish_beyond_a_quota_without_fallocate() {
        let mut disk = QuotaCache::new(3);
        disk.disable_allocation();
        assert_eq!(
            [1, 2, 3, 4].map(|height| disk.publish_body(height)),
            [true, true, false, false]
        );
    }

    #[test]
    fn writes_no_probe_without_fallocate_if_evictions_can_free_the_space() {
        let mut disk = QuotaCache::new(20);
        let write_count = disk.disable_allocation();
        (1..=10).for_each(|height| assert!(disk.publish_final_body(height)));
        assert_eq!(write_count.load(Ordering::Relaxed), 2);
    }

    #[test]
    #[should_panic(expected = "no warning precedes the quota")]
    fn warns_of_a_quota_without_fallocate() {
        let mut disk = QuotaCache::new(21);
        disk.disable_allocation();
        (1..=15).for_each(|height| assert!(disk.publish_body(height)));
        assert!(disk.cache.check_unfinalized_space().is_some(), "no warning precedes the quota");
    }

    #[test]
    fn probe_occupies_all_bytes_on_any_file_system() {
        // tmpfs takes the fallback.
        for directory in [std::env::temp_dir(), "/dev/shm".into()] {
            let file = tempfile::tempfile_in(directory).unwrap();
            assert!(occupy_bytes(&file, 3 << 20, ProbeFallback::WriteAllBytes).unwrap());
            assert!(file.metadata().unwrap().blocks() * 512 >= 3 << 20);
        }
    }
}
