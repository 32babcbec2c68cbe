//! The state that survives a restart.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use witness_commitment::{Commitment, CommitmentId, PublicKey};
use witness_commitment_store::Restored;

use crate::{BlockId, PostedHeader, StoreRecord, StoredRosters};

/// What remains of a chain update that takes several commits. It is written with the first one, so that a
/// start completes an update that a crash has interrupted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingUpdate {
    pub id: u64,
    pub epoch: u64,
    pub finalized_height: Option<u64>,
    /// Its [`Record::StagedHeaders`]. The first commit has each of those that corrects a header, so a stored
    /// header of the same block is equal or later.
    pub staged_ids: Vec<u64>,
}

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
    PendingUpdate(PendingUpdate),
    /// A part of the headers of a chain update that may follow. Only a [`PendingUpdate`] gives it an effect.
    StagedHeaders {
        id: u64,
        headers: Vec<PostedHeader>,
    },
    /// Removes the `PendingUpdate` or the `StagedHeaders` with this ID.
    RemovePendingUpdate(u64),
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
    /// By ID. The host passes them to [`Node::resume_update`](crate::Node::resume_update).
    pub pending_updates: BTreeMap<u64, PendingUpdate>,
    pub staged_headers: BTreeMap<u64, Vec<PostedHeader>>,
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
            Record::PendingUpdate(update) => _ = self.pending_updates.insert(update.id, update),
            Record::StagedHeaders { id, headers } => _ = self.staged_headers.insert(id, headers),
            Record::RemovePendingUpdate(id) => {
                self.pending_updates.remove(&id);
                self.staged_headers.remove(&id);
            }
            Record::Store(record) => self.store.apply_record(record),
        }
    }

    /// Moves the `staged_headers` of the `pending_updates` into the store, and discards the others. Returns
    /// those that have changed the store.
    pub fn restore_pending_headers(&mut self) -> Vec<PostedHeader> {
        let (mut staged_headers, mut changed_headers) =
            (std::mem::take(&mut self.staged_headers), Vec::new());
        for update in self.pending_updates.values().filter(|it| it.epoch == self.store.epoch) {
            for header in
                update.staged_ids.iter().filter_map(|id| staged_headers.remove(id)).flatten()
            {
                let block = BlockId { height: header.height, block_hash: header.block_hash };
                let stored = self.store.headers.get(&block);
                if stored.is_none_or(|it| *it == header.get_header().into()) {
                    self.store.headers.insert(block, header);
                    changed_headers.push(header);
                }
            }
        }
        changed_headers
    }
}
