//! What the relay keeps on disk, beside the bodies of `witness-body-store`.
//! `docs/storage.md` describes the files.
//!
//! Three threads do the I/O, so that none waits behind another: one commits records, one writes
//! and removes bodies, and one reads chunks for peers.

mod body_host;
pub mod database;
mod migration;
mod record_queue;
mod record_store;
mod recovery;
mod retention;
mod signing;
mod startup;
mod store_space;

pub(crate) use body_host::RelayBodyHost;
pub(crate) use record_queue::{RecordQueue, SyncRequest};
pub(crate) use record_store::RecordStore;
pub use record_store::decode_rows;
pub use signing::{Interchange, KeyConfig, RecordSummary};
pub(crate) use signing::{SignError, SigningRecord, SigningRecords};
pub(crate) use startup::Storage;
pub(crate) use witness_os::files::DISK_ADVICE;

/// For queued writes at a stop.
pub(crate) const FLUSH_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);
