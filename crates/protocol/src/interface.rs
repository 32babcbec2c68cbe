//! The boundary between the core and its drivers: events in, actions out.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use witness_commitment::{
    ChainId, ChunkError, Commitment, CommitmentId, Hash, PublicKey, RawChunk, VerifiedAnnouncement,
    VerifiedChunk, verify_chunk,
};

use crate::{Evidence, Message, Node, Record, Roster, WitnessState};

/// Microseconds on the driver's monotonic clock. The origin is arbitrary.
pub type Timestamp = u64;

/// Names one connection. The driver never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The representation of chunks: real bytes in the daemon, symbols in the simulator.
pub trait ChunkScheme: Send + 'static {
    /// A chunk as received from a peer or read from disk.
    type Raw: Clone + Send + std::fmt::Debug;
    /// A chunk that matches its commitment. Only these are cached, served and delivered.
    type Verified: Clone + Send + std::fmt::Debug;

    fn verify_chunk(
        commitment: &Commitment,
        chunk: Self::Raw,
    ) -> Result<Self::Verified, ChunkError>;
    fn to_raw(chunk: &Self::Verified) -> Self::Raw;
    fn get_index(chunk: &Self::Raw) -> u32;
    /// Returns the length of the witness bytes plus the length of the Merkle path.
    fn get_encoded_len(chunk: &Self::Raw) -> usize;
}

/// Real bytes, verified with BLAKE3 Merkle paths.
#[derive(Clone, Copy, Debug)]
pub struct Blake3Chunks;

impl ChunkScheme for Blake3Chunks {
    type Raw = RawChunk;
    type Verified = VerifiedChunk;

    fn verify_chunk(commitment: &Commitment, chunk: RawChunk) -> Result<VerifiedChunk, ChunkError> {
        verify_chunk(commitment, chunk)
    }

    fn to_raw(chunk: &VerifiedChunk) -> RawChunk {
        chunk.to_raw()
    }

    fn get_index(chunk: &RawChunk) -> u32 {
        chunk.index
    }

    fn get_encoded_len(chunk: &RawChunk) -> usize {
        chunk.bytes.len() + chunk.path.len()
    }
}

/// What a driver runs. [`Node`] implements it; a test can wrap a `Node` to alter its behavior.
///
/// After `handle_event`, or any call through `get_node_mut`, call `poll_action` until it returns
/// `None`, then set the timer from `poll_timeout`. Several events may be handled before polling.
/// `now` must not decrease.
pub trait Engine<S: ChunkScheme>: Send {
    fn handle_event(&mut self, now: Timestamp, event: Event<S>);
    /// Chunks are chosen one call at a time, so an [`Event::SendBlocked`] between two calls takes
    /// effect at once.
    fn poll_action(&mut self, now: Timestamp) -> Option<Action<S>>;
    /// Returns the time at which [`Event::Timeout`] is due. An early timeout is harmless.
    fn poll_timeout(&self) -> Timestamp;
    fn get_node(&self) -> &Node<S>;
    fn get_node_mut(&mut self) -> &mut Node<S>;
}

/// A peer that is always connected and admitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerAddress {
    pub identity: PublicKey,
    /// `host:port`. The core does not interpret it.
    pub address: String,
}

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub chain_id: ChainId,
    pub identity: PublicKey,
    /// The keys with which this node signs. It is the root of their stripe trees.
    pub producers: Vec<PublicKey>,
    /// The roster file. The stored roster replaces it if its version is higher.
    pub roster: Option<Arc<Roster>>,
    pub peers: Vec<PeerAddress>,
    pub private_peers: Vec<PublicKey>,
    /// The initial pacing rate. `None` takes the roster's value, or 1,000.
    pub uplink_mbit: Option<u32>,
    pub memory_cache_bytes: u64,
    /// The limit on `witness_len` where the roster sets none.
    pub max_witness_bytes: u64,
    /// Seeds the private choice of peers. It must be unpredictable in production.
    pub seed: [u8; 32],
}

/// The `{block}` of the validator API.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub height: u64,
    pub block_hash: Hash,
}

/// A header that the validator has authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
}

/// The result of the validator's execution of a block with its witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Valid,
    Invalid,
    Error,
}

#[derive(Debug)]
pub enum Event<S: ChunkScheme> {
    Timeout,
    /// Authentication and the version handshake succeeded. The core answers with
    /// [`Action::Close`] if the identity is not admitted, banned or already connected. An outbound
    /// connection completes its [`Action::Dial`].
    Connected {
        connection: ConnectionId,
        identity: PublicKey,
        is_outbound: bool,
    },
    DialFailed {
        identity: PublicKey,
    },
    /// Optional after [`Action::Close`]. Events for an unknown connection are ignored.
    Disconnected {
        connection: ConnectionId,
    },
    Message {
        connection: ConnectionId,
        message: Message<S::Raw>,
    },
    /// A complete frame did not decode, or a length prefix was out of range. `len` is the number
    /// of bytes read. After a bad length prefix the driver also closes the connection.
    MalformedFrame {
        connection: ConnectionId,
        len: usize,
        reason: String,
    },
    /// The driver read `len` bytes that became no frame, for instance one that a close cut short.
    /// They are useless, and no offense.
    BytesDiscarded {
        identity: PublicKey,
        len: usize,
    },
    /// The socket is full, and the driver has queued one more chunk. The core sends only
    /// control messages until [`Event::SendUnblocked`].
    SendBlocked {
        connection: ConnectionId,
    },
    SendUnblocked {
        connection: ConnectionId,
    },
    /// The [`Record::Commitment`] with this ID is on disk.
    CommitmentPersisted(CommitmentId),
    /// This node's producer signed `announcement`, after [`Node::check_publish`]. `chunks` is the
    /// whole body in order. Repeating it restores a lost body. The driver stores this body itself;
    /// the core keeps it in memory until `BodyStored` or `BodyLost`.
    Publish {
        announcement: VerifiedAnnouncement,
        chunks: Vec<S::Verified>,
    },
    /// The disk cache can now serve this body.
    BodyStored(CommitmentId),
    /// The disk cache evicted this body, failed to write it, or found it damaged.
    BodyLost(CommitmentId),
    /// Completes [`Action::LoadChunk`]; `None` if the read failed. The core verifies the chunk.
    ChunkLoaded {
        id: CommitmentId,
        index: u32,
        chunk: Option<S::Raw>,
    },
}

#[derive(Debug)]
pub enum Action<S: ChunkScheme> {
    /// A message for which [`Message::is_bulk`] is false should overtake queued bulk messages.
    /// Within each of the two classes the order must be kept.
    Send {
        connection: ConnectionId,
        message: Message<S::Raw>,
    },
    /// Must be answered by `Connected` or `DialFailed`.
    Dial {
        identity: PublicKey,
        address: String,
    },
    Close {
        connection: ConnectionId,
        reason: CloseReason,
    },
    /// Read nothing more from this connection before `until`.
    PauseReads {
        connection: ConnectionId,
        until: Timestamp,
    },
    /// Write this record durably, in order. After a failure the driver keeps the latest record of
    /// each key and retries.
    Persist(Record),
    /// Offers a complete body to the disk cache, which may ignore it.
    StoreBody {
        commitment: Commitment,
        chunks: Vec<S::Verified>,
    },
    /// Must be answered by `ChunkLoaded`.
    LoadChunk {
        id: CommitmentId,
        index: u32,
    },
    /// The stored body failed verification or its commitment was pruned.
    DeleteBody(CommitmentId),
    /// The node has caught up. Emitted once.
    Ready,
    /// A commitment was accepted.
    CommitmentAccepted(VerifiedAnnouncement),
    /// The result of [`Node::get_state`] changed for a block with a commitment or a header. After
    /// a schedule or finality update, waiters for other blocks must query again.
    StateChanged {
        block: BlockId,
        state: WitnessState,
    },
    /// [`Node::read_chunks`] can return more of this block.
    ChunksReadable(BlockId),
    /// Every chunk is verified and in memory, with or without a header.
    BodyCompleted(Commitment),
    EvidenceRecorded(Evidence),
}

/// Why the core closes a connection. Only `Banned` is a penalty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    #[error("the identity is not in the roster, peers or private_peers")]
    NotAdmitted,
    #[error("the remote identity is this node's own")]
    OwnIdentity,
    #[error("this identity already has a working connection; two processes may share its key")]
    Duplicate,
    #[error("a newer connection replaces it")]
    Replaced,
    #[error("the connection limit is reached")]
    ConnectionLimit,
    #[error("nothing was received within the idle timeout")]
    IdleTimeout,
    #[error("a backlog of surplus commitments would delay the producer's next block")]
    SurplusBacklog,
    #[error("the topology no longer needs it")]
    Unneeded,
    #[error("the peer exceeded its budget of invalid bytes")]
    Banned,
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
}

/// The result of [`Node::check_publish`].
#[derive(Clone, Copy, Debug)]
pub struct PublishTarget {
    /// The key that must sign.
    pub producer: PublicKey,
    /// The commitment on record. If present, no other root may be signed.
    pub existing: Option<VerifiedAnnouncement>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PinError {
    #[error("the commitment with witness_root {accepted_root} is already accepted")]
    OtherAccepted { accepted_root: Hash },
    #[error("the state is {state}, not equivocated")]
    NotEquivocated { state: WitnessState },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the witness was not available: the state is {state}")]
pub struct VerdictError {
    pub state: WitnessState,
}

/// The result of [`Node::read_chunks`].
#[derive(Debug)]
pub enum ReadResult<V> {
    /// At least one consecutive chunk, from the requested index.
    Chunks(Vec<V>),
    /// The body is only in the disk cache. The driver reads and verifies it, and reports
    /// [`Event::BodyLost`] if that fails.
    Stored,
    /// The chunk is not deliverable in this state. Wait for `ChunksReadable` or `StateChanged`.
    Pending(WitnessState),
}
