//! Downloads again the bodies that `retention_blocks` keeps, after a dropped or failed write, or a crash.
//!
//! They have a queue of their own, so that they never delay the repair of an own body.

use std::time::Duration;

use witness_commitment::CommitmentId;

use crate::{BodyQueue, Role};

/// The least time between two downloads.
pub(crate) const DOWNLOAD_INTERVAL: Duration = Duration::from_secs(2);
/// Replaces [`DOWNLOAD_INTERVAL`] while the latest write has failed.
const FAILED_DISK_INTERVAL: Duration = Duration::from_secs(60);
/// Each attempt for a body that no node holds causes a search.
pub(crate) const RETRY_DELAY_MAX: Duration = Duration::from_secs(3600);

impl BodyQueue {
    /// Queues the bodies that the previous run has left without a file. Returns false while the role is
    /// unknown, because the roster decides which bodies this node keeps.
    pub(crate) fn queue_missing_retained_bodies(&self) -> bool {
        let role = self.cache.index.lock().get_role();
        if self.cache.has_retention && role == Role::Cache {
            self.queue_retained_repairs(self.host.list_missing_retained_ids());
        }
        role != Role::Unknown
    }

    /// Returns the pause before the next download, or `None` if `id` needs no further attempt.
    pub(crate) fn repair_retained_body(&self, id: CommitmentId) -> Option<Duration> {
        self.update_finality();
        let commitment = self.host.find_announcement(&id)?.commitment;
        // An archive has its backfill.
        if self.cache.is_archive()
            || !self.host.is_retained(id.height)
            || !self.cache.needs_body(&commitment, false)
            || self.cache.would_evict_any_later_body(&commitment)
        {
            return None;
        }
        match self.host.list_chunks_to_store(&id) {
            Some(chunks) if self.write_body(&commitment, &chunks) => return None,
            Some(_) => {}
            None => self.host.demand_witness(&commitment),
        }
        Some(self.get_error().map_or(DOWNLOAD_INTERVAL, |_| FAILED_DISK_INTERVAL))
    }
}
