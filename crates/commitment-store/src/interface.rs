//! The types that cross the store's boundary.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{
    ChainId, Commitment, CommitmentId, Hash, PublicKey, VerifiedAnnouncement,
};
use witness_primitives::PeerKey;
use witness_wire::{LookupReply, LookupRequest, Message, SyncReply, SyncRequest};

use crate::{BlockId, CommitmentKey, Equivocation, Evidence, StoreRecord, WitnessState};

#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub chain_id: ChainId,
    pub witness_limits: WitnessLimits,
    /// The identities behind this sentry. They may have been restored together with it, so they
    /// form a majority for catch-up only if the node has no other peers.
    pub private_peers: BTreeSet<PublicKey>,
    /// Normally [`crate::limits::COMMITMENTS_MAX`]. At the limit, finalized commitments are removed
    /// first. Then those with neither a header nor a body expire. If none is left, new commitments
    /// are refused. As many removed choices keep a tombstone.
    pub commitment_count_max: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the header has witness_root {header_root}, but the commitment with witness_root \
     {accepted_root} is already accepted"
)]
pub struct RootConflict {
    pub header_root: Hash,
    pub accepted_root: Hash,
}

/// The highest valid `witness_len` at each height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WitnessLimits(BTreeMap<u64, u64>);

impl WitnessLimits {
    /// Applies `witness_len_max` to every height.
    pub fn new(witness_len_max: u64) -> Self {
        Self([(0, witness_len_max)].into())
    }

    /// Applies `witness_len_max` to every height from `first_height`.
    pub fn set_limit_from(&mut self, first_height: u64, witness_len_max: u64) {
        self.0.split_off(&first_height);
        self.0.insert(first_height, witness_len_max);
    }

    pub fn get_limit(&self, height: u64) -> u64 {
        *self.0.range(..=height).next_back().expect("height 0 has a limit").1
    }

    pub(crate) fn exceeds_at_any_height(&self, other: &Self) -> bool {
        let mut heights = self.0.keys().chain(other.0.keys());
        heights.any(|height| self.get_limit(*height) > other.get_limit(*height))
    }
}

#[derive(Clone, Debug)]
pub enum Output {
    Send(PeerKey, StoreMessage),
    /// Write this record durably, in order.
    Persist(StoreRecord),
    /// A new choice, which is tentative during catch-up. Its body may be fetched, and not yet served.
    Reserved {
        id: CommitmentId,
        announcement: VerifiedAnnouncement,
        /// `None` for this node's own announcement and for a pin.
        source: Option<PeerKey>,
        /// Send an `Announce` to every peer but `source`.
        should_forward: bool,
    },
    /// The choice is on disk. Not emitted while its signer is descheduled.
    Accepted(Servable),
    /// No longer this node's choice: stop holding and serving its body.
    Discarded(CommitmentId),
    /// A tentative choice was dropped. That says nothing about a stored body, which is from an earlier run.
    Withdrawn(CommitmentId),
    /// The schedule names another signer. Stop fetching and serving; the body may be kept.
    Descheduled(CommitmentId),
    /// The schedule names the signer again. [`Output::Accepted`] follows if the choice is on disk.
    Rescheduled(CommitmentId),
    /// The state of this block, or whether it is deliverable, may have changed.
    BlockChanged(BlockId),
    /// Catch-up after the start is complete. Emitted once.
    Ready,
    EvidenceRecorded(Evidence),
    /// The latest header has no commitment although every peer was asked. Other peers may have it.
    CommitmentOverdue,
    /// No peer has this commitment, and its height is final at some. The holders of its body keep it.
    CommitmentPruned(CommitmentKey),
}

/// What this node does for the lookups of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LookupService {
    /// It replies with what it has. For a final height, it also asks the peers that only it can reach.
    Reply,
    /// It also asks its own peers unless it has the body.
    Forward,
    /// It also applies the peer's pin.
    Follow,
}

/// The frames that the store sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreMessage {
    Equivocation(Box<Equivocation>),
    SyncRequest(SyncRequest),
    SyncReply(Box<SyncReply>),
    LookupRequest(Box<LookupRequest>),
    LookupReply(Box<LookupReply>),
}

impl<R> From<StoreMessage> for Message<R> {
    fn from(message: StoreMessage) -> Self {
        match message {
            StoreMessage::Equivocation(proof) => Self::Equivocation(proof),
            StoreMessage::SyncRequest(request) => Self::SyncRequest(request),
            StoreMessage::SyncReply(reply) => Self::SyncReply(reply),
            StoreMessage::LookupRequest(request) => Self::LookupRequest(request),
            StoreMessage::LookupReply(reply) => Self::LookupReply(reply),
        }
    }
}

/// Shows that a commitment is this node's choice, is on disk, and is by the scheduled producer. It
/// is void after [`Output::Discarded`] or [`Output::Descheduled`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Servable {
    pub(crate) id: CommitmentId,
    pub(crate) announcement: VerifiedAnnouncement,
}

impl Servable {
    pub fn get_id(&self) -> CommitmentId {
        self.id
    }

    pub fn get_announcement(&self) -> &VerifiedAnnouncement {
        &self.announcement
    }

    pub fn get_commitment(&self) -> &Commitment {
        &self.announcement.commitment
    }
}

/// A [`Servable`] that a header matches: by its root, or else at a height for which the node has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deliverable(pub(crate) Servable);

impl std::ops::Deref for Deliverable {
    type Target = Servable;

    fn deref(&self) -> &Servable {
        &self.0
    }
}

/// What the node knows about the body of a block's commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyState {
    /// Complete, in memory or on disk.
    Held,
    Downloading,
    /// No peer has supplied it so far.
    Stalled,
}

/// What headers and finality say about a commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relevance {
    /// One of the latest headers names it, or it has the height after the latest header.
    Current,
    /// Headers say nothing about it, or are stale or absent.
    Unconfirmed,
    /// A header names another block of its signer and height, or it is well below the latest header.
    /// Only a reorg can make it current.
    Superseded,
    /// Finalized, descheduled, or one of too many siblings without a header.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    #[error("the node has not caught up")]
    NotReady,
    #[error("the schedule does not cover height {height}")]
    Unscheduled { height: u64 },
    #[error("height {height} is at or below finalized_height {finalized_height}")]
    Finalized { height: u64, finalized_height: u64 },
    #[error("the producer has signed two commitments for this block")]
    Equivocated,
    #[error("height {height} already has {limit} commitments without a header")]
    TooManyBlocks { height: u64, limit: usize },
    #[error("the node has reached its limit of {limit} commitments that are not final")]
    StoreFull { limit: usize },
}

/// The result of `CommitmentStore::check_publish`.
#[derive(Clone, Copy, Debug)]
pub struct PublishTarget {
    /// The key that must sign.
    pub producer: PublicKey,
    /// The commitment on record. If present, no other root may be signed.
    pub existing: Option<VerifiedAnnouncement>,
    /// The ID digest of a choice that was removed. If present, no other commitment may be signed.
    pub tombstone_digest: Option<[u8; 24]>,
    /// The root that the block's header states. If present, no other root may be signed.
    pub header_root: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PinError {
    #[error("the commitment with witness_root {accepted_root} is already accepted")]
    OtherAccepted { accepted_root: Hash },
    #[error("the header has witness_root {header_root}")]
    OtherHeaderRoot { header_root: Hash },
    #[error("the state is {state}, not equivocated")]
    NotEquivocated { state: WitnessState },
    #[error("both sides have this witness_root: add witness_len, {first_len} or {second_len}")]
    AmbiguousLength { first_len: u64, second_len: u64 },
    #[error("the node has not caught up at this height")]
    NotReady,
    #[error("height {height} is at or below finalized_height {finalized_height}")]
    Finalized { height: u64, finalized_height: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerdictError {
    #[error(
        "the witness was not available in a read on record, and the state is {state}: add the \
         witness_root of the executed bytes"
    )]
    NotRead { state: WitnessState },
    #[error("no commitment of the block has witness_root {witness_root}: the state is {state}")]
    UnknownRoot { witness_root: Hash, state: WitnessState },
    #[error(
        "two producers' witnesses may have been read: add witness_root, {first_root} or {second_root}"
    )]
    AmbiguousRoot { first_root: Hash, second_root: Hash },
}
