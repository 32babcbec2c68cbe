//! The state that survives a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use witness_commitment::{Announcement, Commitment, CommitmentId, Hash, PublicKey};

use crate::{BlockId, Equivocation, Evidence, Roster, Schedule};

/// Two commitments conflict if they have the same key and differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitmentKey {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
}

impl CommitmentKey {
    pub fn get_block(&self) -> BlockId {
        BlockId { height: self.height, block_hash: self.block_hash }
    }
}

impl From<&Commitment> for CommitmentKey {
    fn from(commitment: &Commitment) -> Self {
        let Commitment { height, block_hash, producer, .. } = *commitment;
        Self { height, block_hash, producer }
    }
}

impl From<&Commitment> for BlockId {
    fn from(commitment: &Commitment) -> Self {
        Self { height: commitment.height, block_hash: commitment.block_hash }
    }
}

/// One durable write. [`StoredState::apply_record`] defines its effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// This node's choice for the key. Answer with `Event::CommitmentPersisted`.
    Commitment(Announcement),
    Equivocation(Equivocation),
    /// Removes the commitment and the equivocation with this key.
    Prune(CommitmentKey),
    Schedule(Schedule),
    Roster(Arc<Roster>),
    Finalized(u64),
    Evidence(Evidence),
    /// Removes the evidence with this ID.
    RemoveEvidence(u64),
}

/// What a node starts from. The core verifies every signature again.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    pub commitments: BTreeMap<CommitmentKey, Announcement>,
    pub equivocations: BTreeMap<CommitmentKey, Equivocation>,
    pub schedule: Schedule,
    pub roster: Option<Arc<Roster>>,
    pub finalized_height: Option<u64>,
    pub evidence: BTreeMap<u64, Evidence>,
    /// The bodies in the disk cache. No record changes this field.
    pub bodies: BTreeSet<CommitmentId>,
}

impl StoredState {
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Commitment(announcement) => {
                self.commitments.insert((&announcement.commitment).into(), announcement);
            }
            Record::Equivocation(equivocation) => {
                self.equivocations.insert(equivocation.get_key(), equivocation);
            }
            Record::Prune(key) => {
                self.commitments.remove(&key);
                self.equivocations.remove(&key);
            }
            Record::Schedule(schedule) => self.schedule = schedule,
            Record::Roster(roster) => self.roster = Some(roster),
            Record::Finalized(height) => self.finalized_height = Some(height),
            Record::Evidence(evidence) => {
                self.evidence.insert(evidence.id, evidence);
            }
            Record::RemoveEvidence(id) => {
                self.evidence.remove(&id);
            }
        }
    }
}
