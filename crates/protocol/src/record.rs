//! The state that survives a restart.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use witness_commitment::{Commitment, CommitmentId, PublicKey};
use witness_commitment_store::Restored;

use crate::{StoreRecord, StoredRosters};

/// One durable write. [`StoredState::apply_record`] defines its effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "nearly every record is the large variant")]
pub enum Record {
    Rosters(StoredRosters),
    /// All identities that the operator has banned.
    Bans(BTreeSet<PublicKey>),
    /// This node has accepted a publish of the commitment. The host writes it, and removes it with
    /// the commitment.
    Published(Commitment),
    /// An own commitment of an [`Action::RolledBack`](crate::Action::RolledBack). The host writes it, and
    /// removes it with the commitment or for a publish.
    EarlierEpoch {
        commitment: Commitment,
        was_final: bool,
    },
    /// Answer a `StoreRecord::Commitment` with `Event::CommitmentPersisted`.
    #[serde(untagged)]
    Store(StoreRecord),
}

impl Record {
    /// See [`StoreRecord::is_deferred`].
    pub fn is_deferred(&self) -> bool {
        match self {
            Self::Store(record) => record.is_deferred(),
            record => matches!(record, Self::Published(_)),
        }
    }
}

/// What a node starts from. The core verifies every signature again.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    pub store: Restored,
    pub rosters: StoredRosters,
    pub bans: BTreeSet<PublicKey>,
    /// The commitments with a [`Record::Published`]. Only the host reads this field.
    pub published_ids: BTreeSet<CommitmentId>,
    /// The same for [`Record::EarlierEpoch`], with `was_final`.
    pub earlier_ids: BTreeMap<CommitmentId, bool>,
    /// The bodies in the disk cache. No record changes this field.
    pub bodies: BTreeSet<CommitmentId>,
}

impl StoredState {
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Rosters(rosters) => self.rosters = rosters,
            Record::Bans(bans) => self.bans = bans,
            Record::Published(commitment) => _ = self.published_ids.insert(commitment.compute_id()),
            Record::EarlierEpoch { commitment, was_final } => {
                self.earlier_ids.insert(commitment.compute_id(), was_final);
            }
            Record::Store(record) => self.store.apply_record(record),
        }
    }
}
