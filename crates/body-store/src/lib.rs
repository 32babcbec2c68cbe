//! The witness bodies on a relay's disk: files, index, eviction and repair.

#![forbid(unsafe_code)]

mod body_cache;
mod body_file;
mod body_index;
mod body_queue;
mod body_repair;
mod disk_quota;
mod disk_space;
mod final_marker;
mod host;
mod listing;
mod repair_queue;
mod rollback;

pub use body_cache::{BodyCache, BodySource, CacheLimits, SpaceReservation};
pub use body_file::{
    BodyReader, READ_RETRY_DELAY, WITNESS_LEN_MAX, append_announcement, is_transient_error,
    write_body,
};
pub use body_queue::BodyQueue;
pub use disk_space::compute_reserved_bytes;
pub use host::BodyHost;
pub use listing::{EvictableFile, count_bodies, list_evictable_files};
