//! The store's state that survives a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use witness_commitment::{Announcement, Commitment, Hash, PublicKey};

use crate::{
    BlockId, ChainView, Equivocation, Evidence, Header, Pin, PostedHeader, Schedule,
    TombstoneBatch, VersionedTurn,
};

/// Two commitments conflict if they have the same key and differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitmentKey {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
}

impl CommitmentKey {
    pub fn new(block: BlockId, producer: PublicKey) -> Self {
        Self { height: block.height, block_hash: block.block_hash, producer }
    }

    pub fn get_block(&self) -> BlockId {
        BlockId { height: self.height, block_hash: self.block_hash }
    }
}

impl From<&Commitment> for CommitmentKey {
    fn from(commitment: &Commitment) -> Self {
        Self::new(commitment.into(), commitment.producer)
    }
}

impl From<&Equivocation> for CommitmentKey {
    fn from(proof: &Equivocation) -> Self {
        Self::from(&proof.first.commitment)
    }
}

impl From<Header> for CommitmentKey {
    fn from(Header { height, block_hash, producer }: Header) -> Self {
        Self { height, block_hash, producer }
    }
}

impl From<CommitmentKey> for Header {
    fn from(CommitmentKey { height, block_hash, producer }: CommitmentKey) -> Self {
        Self { height, block_hash, producer }
    }
}

/// How far the recovery from one loss has come. A restart continues from there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryProgress {
    /// The validator has read no block from this height on before the loss. `None` until that is known.
    pub first_new_height: Option<u64>,
    /// It is above the headers and the finality of the validator's first view since the loss.
    /// `None` until that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_unreached_height: Option<u64>,
    /// The wait for every node has timed out.
    pub is_overdue: bool,
}

/// One durable write. [`Restored::apply_record`] defines its effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreRecord {
    /// This node's choice for the key. Answer with `CommitmentStore::handle_persisted`.
    Commitment(Announcement),
    Equivocation(Equivocation),
    /// Replaces `Equivocation` for a proof that arrived when its height was final.
    LateEquivocation(Equivocation),
    /// The validator's latest pin.
    Pin {
        key: CommitmentKey,
        pin: Pin,
    },
    /// Removes the commitment, the equivocation and the pin with this key.
    Prune(CommitmentKey),
    /// Also replaces `Finalized`.
    View(ChainView<Schedule>),
    /// Replaces the `finalized_height` of the latest `View`.
    Finalized(u64),
    /// Replaces the header of its block.
    Header(PostedHeader),
    RemoveHeader(BlockId),
    Evidence(Evidence),
    /// Removes the evidence with this ID.
    RemoveEvidence(u64),
    /// The highest evidence ID that was used. It precedes the removal of that item.
    LastEvidenceId(u64),
    Tombstones(TombstoneBatch),
    /// Removes the batch of tombstones with this `sequence`.
    RemoveTombstones(u64),
    /// No new commitment of `producer` at or below `height` is admitted. One record per `producer`.
    Expired {
        producer: PublicKey,
        height: u64,
    },
    /// Up to this height, which is final, choices were removed without tombstones. Only the conversion
    /// of an earlier store raises it.
    UntrackedHeight(Option<u64>),
    /// Covers the heights of all announcements that the node has seen, and its schedule excluded.
    UnscheduledHeights(Vec<RangeInclusive<u64>>),
    /// The node has completed a catch-up with this store.
    CaughtUp,
    /// Replaces `CaughtUp` for a store that began empty, without a sign of a loss.
    CaughtUpFromEmpty,
    /// The store is a copy, or replaces one that was lost. It and the two above replace each other.
    DataLost,
    /// Replaces `DataLost` once the copy's pins and roots are removed. It and those three replace each other.
    Recovering(RecoveryProgress),
    /// The heights at which the node may have signed before its disk was emptied, and for which its
    /// peers have yet to supply all that they have seen.
    UnrecoveredHeights(Vec<RangeInclusive<u64>>),
    /// The final heights for which an archive has its peers' commitments.
    SurveyedHeights(Vec<RangeInclusive<u64>>),
    /// Covers the final heights at which the node may never have heard of the chain's block.
    MissedHeights(Vec<RangeInclusive<u64>>),
    /// A final turn that has left the view. At each height, the highest `epoch` and version apply.
    FinalTurn {
        epoch: u64,
        turn: VersionedTurn,
    },
    RemoveFinalTurn {
        epoch: u64,
        turn: VersionedTurn,
    },
}

impl StoreRecord {
    /// Returns true if the record must start no write, whose fsync could delay that of a commitment.
    /// It is written with the next other record, or after [`crate::limits::DEFERRED_RECORD_DELAY_US`].
    pub fn is_deferred(&self) -> bool {
        matches!(self, Self::Header(_) | Self::RemoveHeader(_) | Self::SurveyedHeights(_))
    }
}

/// What the store starts from. It verifies each signature again before it uses it.
#[derive(Clone, Debug, Default)]
pub struct Restored {
    pub commitments: BTreeMap<CommitmentKey, Announcement>,
    /// Commitments that this node has signed, and may or may not have accepted before it lost its
    /// records. Each is accepted only if catch-up finds no other for its key.
    pub candidates: Vec<Announcement>,
    pub equivocations: BTreeMap<CommitmentKey, Equivocation>,
    pub late_equivocation_keys: BTreeSet<CommitmentKey>,
    pub pins: BTreeMap<CommitmentKey, Pin>,
    pub epoch: u64,
    pub schedule: Schedule,
    pub finalized_height: Option<u64>,
    pub roster_version: Option<u64>,
    pub headers: BTreeMap<BlockId, PostedHeader>,
    pub evidence: BTreeMap<u64, Evidence>,
    pub last_evidence_id: u64,
    pub tombstones: BTreeMap<u64, TombstoneBatch>,
    pub expired_heights: BTreeMap<PublicKey, u64>,
    pub untracked_height: Option<u64>,
    pub unscheduled_heights: Vec<RangeInclusive<u64>>,
    pub has_caught_up: bool,
    /// Applies only with `has_caught_up`.
    pub was_empty: bool,
    pub has_lost_data: bool,
    /// `None` unless an earlier start has handled the latest loss.
    pub recovery_progress: Option<RecoveryProgress>,
    pub unrecovered_heights: Vec<RangeInclusive<u64>>,
    pub surveyed_heights: Vec<RangeInclusive<u64>>,
    pub missed_heights: Vec<RangeInclusive<u64>>,
    /// Each with its epoch.
    pub final_turns: Vec<(u64, VersionedTurn)>,
}

impl Restored {
    /// Returns the records that remove from a copy of the store each pin and open root that has no
    /// choice. The validator may have corrected them since, and a later start no longer knows the copy
    /// as one. Also removes those pins from `self`. Only the first start after a loss removes any.
    pub(crate) fn remove_outdated_selections(&mut self) -> Vec<StoreRecord> {
        if !self.has_lost_data || self.recovery_progress.is_some() {
            return Vec::new();
        }
        let is_outdated = |key: &CommitmentKey| !self.commitments.contains_key(key);
        let mut records = Vec::new();
        for (key, _) in self.pins.extract_if(.., |key, _| is_outdated(key)) {
            let build_record = match self.late_equivocation_keys.contains(&key) {
                true => StoreRecord::LateEquivocation,
                false => StoreRecord::Equivocation,
            };
            records.push(StoreRecord::Prune(key));
            records.extend(self.equivocations.get(&key).copied().map(build_record));
        }
        let headers = self.headers.values().filter(|it| {
            it.witness_root.is_some()
                && Some(it.height) > self.finalized_height
                && is_outdated(&it.get_header().into())
        });
        records.extend(headers.map(|it| StoreRecord::Header(it.get_header().into())));
        records.push(StoreRecord::Recovering(*self.recovery_progress.insert(Default::default())));
        records
    }

    pub fn apply_record(&mut self, record: StoreRecord) {
        match record {
            StoreRecord::Commitment(announcement) => {
                self.commitments.insert((&announcement.commitment).into(), announcement);
            }
            StoreRecord::Equivocation(proof) => {
                self.equivocations.insert((&proof).into(), proof);
            }
            StoreRecord::LateEquivocation(proof) => {
                self.equivocations.insert((&proof).into(), proof);
                self.late_equivocation_keys.insert((&proof).into());
            }
            StoreRecord::Pin { key, pin } => {
                self.pins.insert(key, pin);
            }
            StoreRecord::Prune(key) => {
                self.pins.remove(&key);
                self.commitments.remove(&key);
                self.equivocations.remove(&key);
                self.late_equivocation_keys.remove(&key);
            }
            StoreRecord::UnscheduledHeights(heights) => self.unscheduled_heights = heights,
            StoreRecord::UnrecoveredHeights(heights) => self.unrecovered_heights = heights,
            StoreRecord::SurveyedHeights(heights) => self.surveyed_heights = heights,
            StoreRecord::MissedHeights(heights) => self.missed_heights = heights,
            StoreRecord::FinalTurn { epoch, turn } => self.final_turns.push((epoch, turn)),
            StoreRecord::RemoveFinalTurn { epoch, turn } => {
                self.final_turns.retain(|it| *it != (epoch, turn))
            }
            StoreRecord::CaughtUp | StoreRecord::CaughtUpFromEmpty => {
                (self.has_caught_up, self.has_lost_data, self.recovery_progress) =
                    (true, false, None);
                self.was_empty = record == StoreRecord::CaughtUpFromEmpty;
            }
            StoreRecord::DataLost => {
                (self.has_caught_up, self.has_lost_data, self.recovery_progress) =
                    (false, true, None);
            }
            StoreRecord::Recovering(progress) => {
                (self.has_caught_up, self.has_lost_data) = (false, true);
                self.recovery_progress = Some(progress);
            }
            StoreRecord::View(ChainView { epoch, turns, finalized_height, roster_version }) => {
                (self.epoch, self.schedule) = (epoch, turns);
                (self.finalized_height, self.roster_version) = (finalized_height, roster_version);
            }
            StoreRecord::Finalized(height) => self.finalized_height = Some(height),
            StoreRecord::Header(header) => {
                self.headers.insert(CommitmentKey::from(header.get_header()).get_block(), header);
            }
            StoreRecord::RemoveHeader(block) => {
                self.headers.remove(&block);
            }
            StoreRecord::Evidence(evidence) => {
                self.evidence.insert(evidence.id, evidence);
            }
            StoreRecord::RemoveEvidence(id) => {
                self.evidence.remove(&id);
            }
            StoreRecord::LastEvidenceId(id) => self.last_evidence_id = id,
            StoreRecord::Tombstones(batch) => {
                self.tombstones.insert(batch.sequence, batch);
            }
            StoreRecord::RemoveTombstones(sequence) => {
                self.tombstones.remove(&sequence);
            }
            StoreRecord::UntrackedHeight(height) => self.untracked_height = height,
            StoreRecord::Expired { producer, height } => {
                self.expired_heights.insert(producer, height);
            }
        }
    }
}
