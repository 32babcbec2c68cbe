//! The decision to delete a body's file. [`permit_deletion`] alone makes it.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use tracing::warn;

use crate::body_index::Entry;

/// What the relay knows about its duty to keep bodies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// Nothing on disk calls the relay an archive, but its peers may have a newer roster.
    #[default]
    Unknown,
    Cache,
    /// No later role replaces it while the process runs.
    Archive,
}

/// Why a file could go. A read error and an unknown commitment are no reasons.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeletionReason {
    /// A verified copy of the same body is durable.
    Replaced,
    /// The start has found another file of the same body, and has verified neither.
    Duplicate,
    /// The start has found an own file that conflicts with the accepted commitment.
    Conflicting,
    /// The file system has no space for a write.
    DiskFull,
    /// The bodies exceed `disk_cache_mib`, or the limit on their number.
    OverCap,
    /// It was admitted beyond `disk_cache_mib` only because it was pinned, and the bodies still exceed that.
    /// Any other would have been refused, and an archive fetches it again like those.
    Unpinned,
    /// Its height is beyond `retention_blocks`.
    Expired,
    /// Its accepted commitment was pruned, or a pin has replaced it.
    CommitmentRemoved,
    /// It was read without an error, and does not have the committed bytes.
    Damaged,
}

/// The permission to delete one file.
#[must_use]
pub(crate) struct Permit(Entry);

/// Returns `None` if the file of `entry` must stay.
pub(crate) fn permit_deletion(
    role: Role,
    entry: Entry,
    is_pinned: bool,
    reason: DeletionReason,
) -> Option<Permit> {
    use DeletionReason::*;
    let is_permitted = match reason {
        Replaced => true,
        Duplicate | Conflicting => role != Role::Archive,
        // A relay that cannot write its store, or stays unready, may never learn its role.
        DiskFull | Unpinned => role != Role::Archive && !is_pinned,
        OverCap | Expired | CommitmentRemoved | Damaged => role == Role::Cache && !is_pinned,
    };
    is_permitted.then_some(Permit(entry))
}

impl Permit {
    pub fn get_entry(&self) -> &Entry {
        &self.0
    }

    /// Can be slow. A failure is logged.
    pub fn delete_file(self, directory: &Path) {
        let path = directory.join(self.0.format_file_name());
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            warn!(path = %path.display(), %error, "cannot remove a stored witness");
        }
    }
}
