//! The space of pinned bodies: the reservation before a signature, the refusal, and the early warning.
//!
//! The [`Reserve`] holds the bytes of each body between its reservation and its write, and normally
//! those of one more, so that a publish allocates nothing before it signs. While the pinned bodies
//! exceed the evictable ones, it also holds the difference. If it cannot, they fill over half of their
//! space, whatever limits that.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use witness_commitment::{Commitment, CommitmentId};
use witness_os::files::is_out_of_space;

use crate::body_index::{Index, get_disk_len};
use crate::disk_space::measure_space;
use crate::reserve::{EXTENT_BYTES, Reserve};
use crate::{BodyCache, BodyQueue, BodySource};

/// The reserve holds no more than this for the warning.
const WARNING_BYTES_MAX: u64 = 16 << 30;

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

impl UnfinalizedSpace {
    pub fn has_room(&self, witness_len: u64) -> bool {
        self.used_bytes + get_disk_len(witness_len) <= self.limit_bytes
    }
}

/// Claims an own body's bytes of the reserve and of `unfinalized_limit_mib`, until it is dropped.
pub struct SpaceReservation {
    index: Arc<Mutex<Index>>,
    id: CommitmentId,
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.index.lock().remove_reservation(self.id);
    }
}

/// The result of the latest [`BodyCache::update_reserve`], for callers that must not wait for the disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskStatus {
    /// What the pinned bodies may occupy.
    limit_bytes: u64,
    /// The reserve cannot grow for another reason than a lack of space.
    has_write_error: bool,
}

impl BodyCache {
    /// Claims the space of an own body. If the reserve has too little, it grows, and evicts for that.
    pub(crate) fn reserve_space(
        &self,
        commitment: &Commitment,
        handle_eviction: impl FnMut(CommitmentId),
    ) -> io::Result<SpaceReservation> {
        let _admission_guard = self.admission_lock.lock();
        let (id, witness_len) = (commitment.compute_id(), commitment.witness_len);
        let mut reserve = self.reserve.lock();
        let disk_limit_bytes = self.measure_disk_limit(&reserve);
        let cap_bytes = self.get_eviction_threshold();
        let mut index = self.index.lock();
        Self::check_own_cap(&index, cap_bytes, commitment).map_err(io::Error::other)?;
        let space = self.get_unfinalized_space(&index, disk_limit_bytes);
        if !index.is_pinned(id) && !index.is_reserved(id) && !space.has_room(witness_len) {
            return Err(io::Error::new(ErrorKind::StorageFull, space));
        }
        index.add_reservation(id, witness_len);
        reserve.largest_body_bytes = reserve.largest_body_bytes.max(get_disk_len(witness_len));
        let claimed_bytes = index.sum_unwritten_bytes(None);
        let missing_bytes = claimed_bytes.saturating_sub(reserve.get_len());
        let other_file_count = index.list_unwritten_bodies().len().saturating_sub(1);
        drop((index, reserve));
        let reservation = SpaceReservation { index: self.index.clone(), id };
        let grow_reserve = || {
            let mut reserve = self.reserve.lock();
            // Each other unwritten body needs an inode too.
            let files = (0..other_file_count).map(|_| tempfile::tempfile_in(&self.directory));
            let _files = files.collect::<io::Result<Vec<_>>>()?;
            reserve.grow(&self.directory, claimed_bytes)
        };
        self.write_with_eviction(id, missing_bytes, true, handle_eviction, grow_reserve)?;
        Ok(reservation)
    }

    /// Allocates the holes of the commitment store's file, and one extent beyond its end. The commit of a
    /// commitment then needs no free block, unless the file system copies on write.
    fn preallocate_store(&self) -> io::Result<()> {
        let Some(path) = &self.store_path else { return Ok(()) };
        let metadata = fs::metadata(path)?;
        let len = metadata.len() + EXTENT_BYTES;
        let missing_bytes = len.saturating_sub(metadata.blocks() * 512);
        if missing_bytes > 0
            && measure_space(path)
                .is_none_or(|it| it.available_bytes >= missing_bytes + it.headroom_bytes)
        {
            fallocate(File::options().write(true).open(path)?, FallocateFlags::KEEP_SIZE, 0, len)?;
        }
        Ok(())
    }

    /// Calls `write` with the blocks of the reserve at `partial_path`, where no other program can take them.
    /// If another body than `id` has a claim, it releases the rest instead, which no other body can take.
    pub(crate) fn write_from_reserve(
        &self,
        id: CommitmentId,
        partial_path: &Path,
        write: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let _guards = (self.admission_lock.lock(), self.write_lock.write());
        let mut reserve = self.reserve.lock();
        let claimed_bytes = self.index.lock().sum_unwritten_bytes(Some(id));
        if claimed_bytes > 0 || reserve.move_to(partial_path).is_err() {
            reserve.shrink(claimed_bytes);
            self.sync_file_system();
        }
        write()
    }

    /// Moves the reserve toward its target size without an eviction, and updates the [`DiskStatus`].
    pub(crate) fn update_reserve(&self) {
        let mut reserve = self.reserve.lock();
        let mut limit_bytes = self.measure_disk_limit(&reserve);
        let index = self.index.lock();
        let (used_bytes, claimed_bytes) =
            (index.get_claimable_bytes(), index.sum_unwritten_bytes(None));
        let pinned_bytes = index.get_pinned_bytes() - claimed_bytes;
        drop(index);
        let unused_bytes = limit_bytes.saturating_sub(used_bytes);
        // Beyond the cap the warning needs no reserve. Other programs keep half of the free space.
        let warning_bytes = match pinned_bytes > self.get_eviction_threshold() {
            true => 0,
            false => (2 * pinned_bytes).saturating_sub(used_bytes),
        };
        let target_bytes = (warning_bytes.min(WARNING_BYTES_MAX).min(unused_bytes / 2))
            .max(reserve.largest_body_bytes.min(unused_bytes.max(reserve.get_len())))
            .max(claimed_bytes);
        let error = reserve.resize(&self.directory, target_bytes).err();
        if error.as_ref().is_some_and(is_out_of_space) {
            // A reservation also needs one extent outside the reserve.
            limit_bytes =
                limit_bytes.min((used_bytes + reserve.get_len()).saturating_sub(EXTENT_BYTES));
        }
        let has_write_error = error.is_some_and(|error| !is_out_of_space(&error));
        *self.disk_status.lock() = DiskStatus { limit_bytes, has_write_error };
    }

    /// Returns what `statvfs` leaves for pinned bodies.
    fn measure_disk_limit(&self, reserve: &Reserve) -> u64 {
        let claimable_bytes = self.index.lock().get_claimable_bytes();
        self.measure_space().map_or(u64::MAX, |space| {
            (space.available_bytes.saturating_add(claimable_bytes + reserve.get_len()))
                .saturating_sub(space.headroom_bytes)
        })
    }

    /// The bodies of earlier epochs do not count toward `unfinalized_limit_bytes`.
    pub(crate) fn get_unfinalized_space(
        &self,
        index: &Index,
        disk_limit_bytes: u64,
    ) -> UnfinalizedSpace {
        let limit_bytes = self.unfinalized_limit_bytes.saturating_add(index.sum_earlier_bytes());
        let limit_bytes = limit_bytes.min(disk_limit_bytes);
        UnfinalizedSpace { used_bytes: index.get_pinned_bytes(), limit_bytes }
    }

    /// Does no I/O.
    fn get_last_unfinalized_space(&self) -> UnfinalizedSpace {
        let disk_limit_bytes = self.disk_status.lock().limit_bytes;
        self.get_unfinalized_space(&self.index.lock(), disk_limit_bytes)
    }

    /// Returns the space of the pinned bodies if they fill half of it, or the whole disk cache.
    pub(crate) fn check_unfinalized_space(&self) -> Option<UnfinalizedSpace> {
        let space = self.get_last_unfinalized_space();
        (space.used_bytes > self.get_eviction_threshold().min(space.limit_bytes / 2))
            .then_some(space)
    }
}

impl BodyQueue {
    /// Fails if an own body could not be written, or not be kept until it is final.
    pub fn reserve_space(
        &self,
        commitment: &Commitment,
        source: BodySource,
    ) -> Result<SpaceReservation, String> {
        self.update_finality();
        let restore_result = self.restore_directory();
        if source == BodySource::Publish {
            // It is a precaution: the reservation finds out whether the disk has space.
            _ = self.cache.preallocate_store();
        }
        let reserve = || self.cache.reserve_space(commitment, |id| self.report_state(id));
        let is_full = |result: &io::Result<_>| result.as_ref().is_err_and(is_out_of_space);
        let mut result = restore_result.and(reserve());
        if is_full(&result) && self.report_missing_files(&self.cache.list_pinned_ids()) {
            result = reserve();
        }
        // Only the publish of a new block shows which branch the chain follows.
        if is_full(&result)
            && source == BodySource::Publish
            && self.host.find_announcement(&commitment.compute_id()).is_none()
        {
            let mut abandoned_ids = self.cache.list_abandoned_ids(commitment.height);
            while is_full(&result)
                && self.cache.unpin_last_body(&mut abandoned_ids, commitment.witness_len)
            {
                result = reserve();
            }
        }
        if source == BodySource::Publish {
            *self.refused_publish.lock() = result.is_err().then_some(*commitment);
        }
        result.map_err(|error| {
            self.cache.update_reserve();
            if !error.get_ref().is_some_and(|cause| cause.is::<UnfinalizedSpace>()) {
                return self.record_write_error(commitment, &error);
            } else if source == BodySource::Publish {
                self.host.record_storage_error();
            }
            format!("no space for the witness: {error}")
        })
    }

    /// Returns true if the latest publish was refused, and its witness still does not fit. It must be
    /// for `next_height` or the chain's tip, because a later witness may be smaller.
    pub fn lacks_space_for_publish(&self, next_height: u64) -> bool {
        let Some(refused) = *self.refused_publish.lock() else { return false };
        self.update_finality();
        let (cache, cap_bytes) = (&self.cache, self.cache.get_eviction_threshold());
        let exceeds_cap =
            BodyCache::check_own_cap(&cache.index.lock(), cap_bytes, &refused).is_err();
        refused.height.saturating_add(1) >= next_height
            && (exceeds_cap || !cache.get_last_unfinalized_space().has_room(refused.witness_len))
    }

    /// Returns true if the latest publish was refused, and the directory still rejects writes.
    pub fn has_publish_write_error(&self) -> bool {
        self.refused_publish.lock().is_some() && self.cache.disk_status.lock().has_write_error
    }

    /// Returns a warning long before own bodies that are not final fill their space.
    pub fn get_space_warning(&self) -> Option<String> {
        self.update_finality();
        let space = self.cache.check_unfinalized_space();
        space.map(|space| format!("{space}; publishing is refused at the limit"))
    }
}
