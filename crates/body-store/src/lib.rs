//! The witness bodies on a relay's disk: files, index, eviction and repair.
//!
//! Each body is one file, whose name has all of its metadata. Nothing that is read back is trusted:
//! the caller verifies each chunk against the commitment.
//!
//! A body is *own* if one of the relay's producer keys signed it, and *pinned* while it is own and
//! its height is not final.
//!
//! | | Pinned body | Body of an archive | Other body |
//! |---|---|---|---|
//! | After a write returns | durable | whole or absent after a crash | may be lost in a crash |
//! | When [`CacheLimits::disk_cache_mib`] or the disk is full | kept | kept | evicted, oldest write first |
//! | After a read error | kept, and verified again | the same | the same |
//! | When it is damaged | kept until it is replaced | the same | removed |
//! | Beyond [`CacheLimits::unfinalized_limit_mib`] | refused by [`BodyQueue::reserve_space`] | | |
//!
//! One function decides each deletion, from the [`Role`] and a [`DeletionReason`].
//!
//! # Use
//!
//! 1. Open a [`BodyCache`], and give it the finalized height.
//! 2. Pass it and a [`BodyHost`] to [`BodyQueue::new`]. Run [`BodyQueue::run_writer`] and
//!    [`BodyQueue::run_reader`] on one thread each.
//! 3. For a publish, call [`BodyQueue::reserve_space`] before signing, and hold the reservation until
//!    [`BodyQueue::store_body`] returns. Both block on the disk.
//! 4. For peers, call [`BodyQueue::queue_write`] and [`BodyQueue::queue_read`], which do no I/O. The
//!    host gets their results, and every eviction.
//! 5. [`BodyQueue::close`] makes both threads finish their queues and return.

#![forbid(unsafe_code)]

mod archive;
mod body_cache;
mod body_file;
mod body_index;
mod body_queue;
mod body_repair;
mod deletion;
mod disk_space;
mod duplicates;
mod eviction;
mod file_check;
mod final_marker;
mod host;
mod import;
mod listing;
mod own_space;
mod repair_queue;
mod reserve;
mod retained_repair;
mod rollback;
mod scrub;

pub use archive::{get_store_reserve_path, is_archive_directory, release_store_reserve};
pub use body_cache::{BodyCache, BodySource, CacheLimits};
pub use body_file::{
    BodyReader, READ_RETRY_DELAY, WITNESS_LEN_MAX, append_announcement, is_transient_error,
    write_body,
};
pub use body_index::get_disk_len;
pub use body_queue::{BodyQueue, QUEUED_BYTES_MAX};
pub use deletion::{DeletionReason, Role};
pub use disk_space::compute_headroom_bytes;
pub use eviction::DEFAULT_DISK_CACHE_MIB;
pub use host::BodyHost;
pub use listing::{EvictableFile, evict_files, list_evictable_files, measure_bodies};
pub use own_space::SpaceReservation;
