//! Removes the oldest bodies that are not pinned: for the configured cap, for the headroom of the file
//! system, and after a write that has found no space.

use std::cell::Cell;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use tracing::warn;
use witness_commitment::{Commitment, CommitmentId};
use witness_os::files::is_out_of_space;

use crate::body_index::{Entry, Index, get_disk_len};
use crate::deletion::Permit;
use crate::disk_space::{compute_headroom_bytes, has_gained_space, sync_file_system};
use crate::{BodyCache, BodyQueue, DeletionReason, Role};

/// The cap of a cache that has no other limit, and is no archive.
pub const DEFAULT_DISK_CACHE_MIB: u32 = 16384;

/// Without a disk cache, this much of the own bodies that are final stays for slower validators.
const FINAL_OWN_BYTES_MAX: u64 = 4 << 30;

/// A write evicts at most this many bodies for `body_count_limit`, so that a large excess delays no
/// publish.
const COUNT_EVICTIONS_MAX: usize = 2;

/// A write frees space at most this often. As many evictions in a row without an effect are futile.
const EVICTION_ROUNDS_MAX: u32 = 4;

/// While evictions are futile, the pause before the next one doubles within these bounds.
const FUTILE_PAUSE_MIN: Duration = Duration::from_secs(1);
const FUTILE_PAUSE_MAX: Duration = Duration::from_secs(60);

/// The evictions for a full disk since one has freed space, or a body was written. Under a snapshot, none
/// frees any. Each then takes only the size of its write, to find out whether that has changed.
#[derive(Default)]
pub(crate) struct FutileRounds {
    round_count: u32,
    paused_until: Option<Instant>,
}

impl FutileRounds {
    /// `has_gained` is `None` if `statvfs` does not show the limit that the write has met.
    fn record_round(&mut self, has_gained: Option<bool>) {
        self.round_count = match has_gained {
            Some(true) => 0,
            Some(false) => EVICTION_ROUNDS_MAX.max(self.round_count + 1),
            None => self.round_count + 1,
        };
        self.paused_until = self.round_count.checked_sub(EVICTION_ROUNDS_MAX).map(|count| {
            let pause = FUTILE_PAUSE_MIN.saturating_mul(2u32.saturating_pow(count));
            Instant::now() + pause.min(FUTILE_PAUSE_MAX)
        });
    }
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
    #[error("the disk cache is full, and evicts nothing until the relay has caught up")]
    UnknownRole,
}

impl BodyCache {
    /// Applies a lowered `disk_cache_mib`, once the role permits that.
    pub(crate) fn remove_excess_bodies(&self, mut handle_eviction: impl FnMut(CommitmentId)) {
        if self.get_capacity_bytes() == 0 {
            let entries = self.index.lock().list_entries();
            let ids = entries.iter().filter(|it| !it.is_own).map(|it| it.id);
            ids.filter(|id| self.delete_body(*id, DeletionReason::OverCap))
                .for_each(&mut handle_eviction);
        }
        let cap_bytes = self.get_eviction_threshold();
        self.evict_while(None, DeletionReason::OverCap, &mut handle_eviction, |index, _| {
            index.get_total_bytes() > cap_bytes
        });
        self.remove_unpinned_excess(handle_eviction);
    }

    /// While the cap is exceeded, removes the [`Index::excess_ids`] that have become final, lowest first.
    fn remove_unpinned_excess(&self, mut handle_eviction: impl FnMut(CommitmentId)) {
        let cap_bytes = self.get_eviction_threshold();
        let index = self.index.lock();
        let is_final = |id: &CommitmentId| !index.is_pinned(*id) && !index.is_reserved(*id);
        let ids = Vec::from_iter(index.excess_ids.iter().copied().filter(is_final));
        drop(index);
        for id in ids {
            self.index.lock().excess_ids.remove(&id);
            if self.get_used_bytes() > cap_bytes && self.delete_body(id, DeletionReason::Unpinned) {
                handle_eviction(id);
            }
        }
    }

    pub(crate) fn get_capacity_bytes(&self) -> u64 {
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

    /// Returns true if the cache is full, and would evict a later final height for `commitment`. A read of
    /// old blocks must not replace newer ones.
    pub(crate) fn would_evict_later_body(&self, commitment: &Commitment) -> bool {
        self.would_evict_above(commitment, Index::find_oldest_final_height)
    }

    /// Like [`Self::would_evict_later_body`], but also if the later height is not final.
    pub(crate) fn would_evict_any_later_body(&self, commitment: &Commitment) -> bool {
        self.would_evict_above(commitment, Index::find_oldest_height)
    }

    fn would_evict_above(
        &self,
        commitment: &Commitment,
        find_height: fn(&Index) -> Option<u64>,
    ) -> bool {
        let (len, cap_bytes) =
            (get_disk_len(commitment.witness_len), self.get_eviction_threshold());
        let index = self.index.lock();
        let is_later_next = index.get_role() != Role::Archive
            && index.get_entry(commitment.compute_id()).is_none()
            && find_height(&index) > Some(commitment.height);
        let exceeds_cap = index.get_total_bytes() + len > cap_bytes
            || index.count_evictable() >= self.body_count_limit;
        drop(index);
        let lacks_space =
            || self.measure_space().is_some_and(|it| it.available_bytes < len + it.headroom_bytes);
        is_later_next && (exceeds_cap || lacks_space())
    }

    /// Evicts for `disk_cache_mib` and `body_count_limit`. An own body is admitted beyond both:
    /// [`Self::check_own_cap`] has preceded its reservation.
    pub(crate) fn evict_for_cap(
        &self,
        new_entry: &Entry,
        mut handle_eviction: impl FnMut(CommitmentId),
    ) -> io::Result<()> {
        self.remove_unpinned_excess(&mut handle_eviction);
        let (id, cap_bytes) = (new_entry.id, self.get_eviction_threshold());
        let exceeds_cap = |index: &Index| {
            let replaced_bytes = index.get_entry(id).map_or(0, |entry| entry.get_disk_len());
            index.get_total_bytes() - replaced_bytes + new_entry.get_disk_len() > cap_bytes
        };
        // A concurrent write may take the room after the eviction. The next one then evicts for both.
        let has_room = Cell::new(false);
        self.evict_while(Some(id), DeletionReason::OverCap, handle_eviction, |index, evicted| {
            has_room.set(!exceeds_cap(index));
            !has_room.get()
                || (index.count_evictable() >= self.body_count_limit
                    && evicted.len() < COUNT_EVICTIONS_MAX)
        });
        let mut index = self.index.lock();
        let exceeds_count = index.count_evictable() >= self.body_count_limit;
        match index.get_role() {
            // A replacement adds no byte.
            _ if index.get_entry(id).is_some() => Ok(()),
            Role::Unknown if new_entry.is_own => {
                index.excess_ids.extend((!has_room.get()).then_some(id));
                Ok(())
            }
            _ if new_entry.is_own => Ok(()),
            Role::Unknown if !has_room.get() || exceeds_count => {
                Err(io::Error::other(CacheError::UnknownRole))
            }
            Role::Cache if !has_room.get() => Err(io::Error::other(CacheError::PinnedBodies)),
            Role::Archive if !has_room.get() => Err(io::Error::other(CacheError::FullArchive)),
            _ => Ok(()),
        }
    }

    /// Fails if a new own body would keep exceeding `cap_bytes` once it is final, because an archive
    /// evicts nothing. A relay whose role is unknown admits it, since it may be the only copy.
    pub(crate) fn check_own_cap(
        index: &Index,
        cap_bytes: u64,
        commitment: &Commitment,
    ) -> Result<(), CacheError> {
        let id = commitment.compute_id();
        let used_bytes = index.get_total_bytes() + index.sum_unwritten_bytes(None);
        match index.get_role() {
            _ if index.get_entry(id).is_some() || index.is_reserved(id) => Ok(()),
            Role::Archive if used_bytes + get_disk_len(commitment.witness_len) > cap_bytes => {
                Err(CacheError::FullArchive)
            }
            _ => Ok(()),
        }
    }

    /// Calls `write`, which allocates `len` bytes for the body `id`. While that finds no space, or would
    /// take half of the headroom, frees space and tries again. An archive leaves the
    /// headroom to own bodies.
    pub(crate) fn write_with_eviction(
        &self,
        id: CommitmentId,
        len: u64,
        is_own: bool,
        mut handle_eviction: impl FnMut(CommitmentId),
        mut write: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        // At most `len`, because the measurement may not yet show the previous write's evictions.
        let measure_missing_bytes = |headroom_divisor: u64| {
            self.measure_space().map_or(0, |space| {
                let needed_bytes = len + space.headroom_bytes / headroom_divisor;
                needed_bytes.saturating_sub(space.available_bytes).min(len)
            })
        };
        let shared_guard = self.write_lock.read();
        let missing_bytes = measure_missing_bytes(1);
        if self.is_archive() && !is_own {
            return match missing_bytes {
                0 => write(),
                _ => Err(io::Error::other(CacheError::FullArchive)),
            };
        }
        let is_futile = self.futile_rounds.lock().paused_until.is_some();
        let mut needs_sync = missing_bytes > 0
            && !is_futile
            && self.free_space(Some(id), missing_bytes, &mut handle_eviction);
        let mut try_write = || match measure_missing_bytes(2) {
            0 => write(),
            _ => Err(ErrorKind::StorageFull.into()),
        };
        let (mut result, mut round_count) = (try_write(), 0);
        // No other body may take the space that is freed for an own one.
        let _exclusive_guard;
        if is_own && result.as_ref().is_err_and(is_out_of_space) {
            drop(shared_guard);
            _exclusive_guard = self.write_lock.write();
        }
        while result.as_ref().is_err_and(is_out_of_space) {
            if needs_sync {
                self.sync_file_system();
            } else {
                let reserve_bytes = self.reserve.lock().get_len();
                if round_count == EVICTION_ROUNDS_MAX
                    || !self.free_space_after_failure(Some(id), len, &mut handle_eviction)
                {
                    break;
                }
                // A release of the reserve frees no inode, so it must not use up the evictions.
                round_count += u32::from(self.reserve.lock().get_len() >= reserve_bytes);
            }
            (needs_sync, result) = (!needs_sync, try_write());
        }
        result.inspect(|()| *self.futile_rounds.lock() = FutileRounds::default())
    }

    /// Frees `len` bytes and a headroom, so that the following writes do not fail too.
    fn free_space_after_failure(
        &self,
        kept_id: Option<CommitmentId>,
        len: u64,
        handle_eviction: impl FnMut(CommitmentId),
    ) -> bool {
        let (used_bytes, space) = (self.get_used_bytes(), self.measure_space());
        let is_futile = self.futile_rounds.lock().paused_until.is_some();
        let extra_bytes = if is_futile { 0 } else { compute_headroom_bytes(used_bytes) };
        let is_freed = self.free_space(kept_id, len + extra_bytes.max(1), handle_eviction);
        let evicted_bytes = used_bytes.saturating_sub(self.get_used_bytes());
        if evicted_bytes > 0 {
            let has_gained =
                has_gained_space(space, len, evicted_bytes, &self.directory, &self.measure_space);
            self.futile_rounds.lock().record_round(has_gained);
            warn!(
                used_bytes,
                has_freed_space = has_gained,
                "evicted witnesses after a write found the disk or a disk quota full"
            );
        }
        is_freed
    }

    /// Frees about `len` bytes from the first source that has any: the part of the reserve that only
    /// serves the warning, the evictable bodies, and the unclaimed rest of the reserve.
    fn free_space(
        &self,
        kept_id: Option<CommitmentId>,
        len: u64,
        handle_eviction: impl FnMut(CommitmentId),
    ) -> bool {
        // It counts bytes instead of measuring, because a removed file's blocks may not be free yet.
        let target_bytes = self.get_used_bytes().saturating_sub(len);
        let release_reserve = |keeps_one_body: bool| {
            let mut reserve = self.reserve.lock();
            let kept_bytes = if keeps_one_body { reserve.largest_body_bytes } else { 0 };
            let claimed_bytes = self.index.lock().sum_unwritten_bytes(None);
            reserve.release(len, kept_bytes.max(claimed_bytes))
        };
        let is_paused = self.futile_rounds.lock().paused_until > Some(Instant::now());
        release_reserve(true)
            || self.evict_while(kept_id, DeletionReason::DiskFull, handle_eviction, |index, _| {
                !is_paused && index.get_total_bytes() > target_bytes
            })
            || release_reserve(false)
    }

    /// Evicts bodies other than `kept_id` while `needs_eviction`, which gets those evicted so far.
    /// Returns false if it has evicted none.
    fn evict_while(
        &self,
        kept_id: Option<CommitmentId>,
        reason: DeletionReason,
        mut handle_eviction: impl FnMut(CommitmentId),
        needs_eviction: impl Fn(&Index, &[Permit]) -> bool,
    ) -> bool {
        let (mut index, mut evicted) = (self.index.lock(), Vec::new());
        while needs_eviction(&index, &evicted)
            && let Some(permit) = index.take_oldest_entry(kept_id, reason)
        {
            evicted.push(permit);
        }
        drop(index);
        let has_evicted = !evicted.is_empty();
        for permit in evicted {
            handle_eviction(permit.get_entry().id);
            permit.delete_file(&self.directory);
        }
        has_evicted
    }

    pub(crate) fn sync_file_system(&self) {
        sync_file_system(&self.directory);
    }
}

impl BodyQueue {
    /// Frees space after a write to the store at `store_path` has found none. Returns false if it cannot.
    pub fn release_space(&self, store_path: &Path) -> bool {
        let cache = &self.cache;
        let get_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
        let is_on_store_device =
            |path: &Path| get_device(path) == store_path.parent().and_then(get_device);
        if cache.store_path.as_deref().and_then(Path::parent).is_some_and(is_on_store_device)
            && cache.release_store_reserve()
        {
            return true;
        } else if !is_on_store_device(&cache.directory) {
            return false;
        }
        self.update_finality();
        let free_space = || cache.free_space_after_failure(None, 0, |id| self.report_state(id));
        // Without the store, not even the rollback that has pinned them becomes durable.
        let unpin_body = || cache.index.lock().unpin_formerly_final_entry();
        let is_freed = free_space() || (unpin_body() && free_space());
        if is_freed {
            cache.sync_file_system();
        }
        is_freed
    }
}
