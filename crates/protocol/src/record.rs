//! The state that survives a restart.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use witness_commitment::{Commitment, CommitmentId};
use witness_commitment_store::Restored;

use crate::{Roster, StoreRecord, StoredRosters};

/// One durable write. [`StoredState::apply_record`] defines its effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "nearly every record is the large variant")]
pub enum Record {
    /// The single roster of an older data directory. It is read, and never written.
    Roster(Arc<Roster>),
    Rosters(StoredRosters),
    /// This node has accepted a publish of the commitment. The host writes it, and removes it with
    /// the commitment.
    Published(Commitment),
    /// Answer a `StoreRecord::Commitment` with `Event::CommitmentPersisted`.
    #[serde(untagged)]
    Store(StoreRecord),
}

/// What a node starts from. The core verifies every signature again.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    pub store: Restored,
    pub rosters: StoredRosters,
    /// The commitments with a [`Record::Published`]. Only the host reads this field.
    pub published_ids: BTreeSet<CommitmentId>,
    /// The bodies in the disk cache. No record changes this field.
    pub bodies: BTreeSet<CommitmentId>,
}

impl StoredState {
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Roster(roster) => self.rosters = roster.into(),
            Record::Rosters(rosters) => self.rosters = rosters,
            Record::Published(commitment) => _ = self.published_ids.insert(commitment.compute_id()),
            Record::Store(record) => self.store.apply_record(record),
        }
    }
}
