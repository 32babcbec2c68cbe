//! Producer keys, and the durable records that keep each from signing two witnesses for one block.
//!
//! A key signs only with its *active* record: the file at one configured path, in the inode to which
//! it was written. Only three things activate a record: `key import`, the first start of a key that
//! has an `UnusedMarker`, and the conversion of an earlier release's record.

mod boot_marker;
mod file;
mod interchange;
mod migration;
mod paths;
mod record;
mod state;
mod transfer;

pub use interchange::Interchange;
pub use paths::KeyConfig;
pub(crate) use record::{SignError, SigningRecord, SigningRecords};
pub use transfer::RecordSummary;
