//! Everything that the relay keeps on disk. `docs/storage.md` describes the files.
//!
//! Three threads do the I/O, so that none waits behind another: one commits records, one writes
//! and removes bodies, and one reads chunks for peers.

mod body_cache;
mod body_file;
mod body_index;
mod body_queue;
mod body_repair;
mod commit_priority;
mod database;
mod disk_quota;
mod disk_space;
mod final_marker;
mod finality_reset;
mod overwrite_guard;
mod record_queue;
mod record_store;
mod recovery;
mod reopened_bodies;
mod repair_queue;
mod replace_file;
mod reset_marker;
mod signed_state;
mod signing_record;
mod signing_record_file;
mod signing_record_location;
mod signing_record_paths;
mod startup;
mod store_space;

pub(crate) use body_cache::{BodyCache, BodySource};
pub(crate) use body_file::{READ_RETRY_DELAY, is_transient_error};
pub(crate) use body_queue::BodyQueue;
pub(crate) use record_queue::{RecordQueue, SyncRequest};
pub(crate) use record_store::RecordStore;
pub(crate) use signing_record::{SignError, SigningRecord, SigningRecords, open_signing_records};
pub(crate) use signing_record_paths::RecordPaths;
pub(crate) use startup::Storage;

/// Ends a warning about a failed write.
pub(crate) const DISK_ADVICE: &str = "free disk space or repair the disk; no restart is needed";
