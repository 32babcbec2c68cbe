//! The boundary between the core and its drivers: events in, actions out.

use std::net::IpAddr;
use std::sync::Arc;

use witness_commitment::{
    ChainId, Commitment, CommitmentId, Hash, PublicKey, VerifiedAnnouncement,
};
use witness_wire::Extensions;

use crate::{
    BlockId, ChunkScheme, CloseReason, ConnectionId, Evidence, Message, Node, PeerAddress, Record,
    Roster, SocketSample, Timestamp, WitnessState,
};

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
    /// Returns the end of a round that began at `started_at` and has read `read_len` bytes. Until then
    /// the driver leaves its sockets unread, unless one has unread bytes or has refused a write.
    fn poll_round_end(&self, started_at: Timestamp, read_len: usize) -> Timestamp {
        let short_end = witness_transfer::compute_short_round_end(started_at, read_len);
        self.get_node().get_round_end().max(short_end).min(self.poll_timeout())
    }
    fn get_node(&self) -> &Node<S>;
    fn get_node_mut(&mut self) -> &mut Node<S>;
}

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub chain_id: ChainId,
    pub identity: PublicKey,
    /// The keys with which this node signs. It prepares its connections before their turns.
    pub producers: Vec<PublicKey>,
    /// The roster file. The stored roster replaces it if its version is higher.
    pub roster: Option<Arc<Roster>>,
    pub peers: Vec<PeerAddress>,
    pub private_peers: Vec<PublicKey>,
    /// The private peers whose schedule, headers and finality this node takes as its validator's.
    pub trusted_peers: Vec<PublicKey>,
    /// The node sends no faster. `None` takes the roster's value, or else measures the link.
    pub uplink_mbit: Option<u32>,
    pub memory_cache_bytes: u64,
    /// The limit on `witness_len` where the roster sets none.
    pub max_witness_bytes: u64,
    /// The network's delivery deadline where the roster sets none.
    pub deadline_ms: u32,
    /// How many identities that are neither configured nor in a roster may be connected.
    pub observer_slot_count: usize,
    /// Observers that are always admitted, and take no slot.
    pub reserved_observers: Vec<PublicKey>,
    /// On a gateway: the relays of another network from which it fetches witnesses for its group.
    pub upstream_peers: Vec<PeerAddress>,
    /// Without `peers` and a roster, the node and its private peers are the whole network.
    /// Otherwise such a node waits for a roster.
    pub is_standalone: bool,
    /// The wire extensions that this node uses.
    pub extensions: Extensions,
    /// The release and commit that peers display.
    pub release: String,
    /// Who may sign rosters, and the address that this node announces.
    pub roster_exchange: crate::ExchangeConfig,
    /// Seeds the private choice of peers. It must be unpredictable in production.
    pub seed: [u8; 32],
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
        /// The peer's address, or its /64 prefix. Sources get equal shares of the observer slots.
        source: Option<IpAddr>,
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
    /// The driver samples a socket before its first frame, then with sends at most every 100 ms, and
    /// before the `Connected` of another connection with the same identity.
    SocketSampled {
        connection: ConnectionId,
        sample: SocketSample,
    },
    /// The socket is full, and the driver has queued one more chunk. The core sends only
    /// control messages until [`Event::SendUnblocked`].
    SendBlocked {
        connection: ConnectionId,
    },
    SendUnblocked {
        connection: ConnectionId,
    },
    /// The [`StoreRecord::Commitment`](crate::StoreRecord::Commitment) with this ID is on disk.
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
    /// The disk cache has no file of this body: it evicted it, failed to write it, or found it missing.
    BodyLost(CommitmentId),
    /// The disk cache has a file of this body, and cannot serve it. The commitment stays on record.
    BodyUnreadable(CommitmentId),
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
        /// Limit TCP's segments in both directions, because the path seems to drop large packets.
        uses_small_segments: bool,
    },
    /// A dial with `uses_small_segments` has connected to this peer.
    SmallSegmentsUsed(PublicKey),
    Close {
        connection: ConnectionId,
        reason: CloseReason,
    },
    /// Read nothing more from this connection before `until`.
    PauseReads {
        connection: ConnectionId,
        until: Timestamp,
    },
    /// With `is_lengthened`, use the congestion control of long paths, and restart it. Otherwise
    /// return to the one that the connection began with.
    SelectCongestionControl {
        connection: ConnectionId,
        is_lengthened: bool,
    },
    /// Answer at once with `SocketSampled`. Without answers, the uplink's rate is never lowered.
    SampleSocket {
        connection: ConnectionId,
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
    /// The core no longer counts this body as stored. The disk cache decides whether to delete it. It
    /// reports `BodyStored` if it can still serve it, and `BodyLost` if an unreadable file is gone.
    ReleaseBody(CommitmentId, crate::ReleaseReason),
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
    /// No peer has reacted to this node's own witness at this height for several seconds.
    PublishUnreached(u64),
    /// The view has a new epoch, or a lower finality. It precedes the record of that view.
    RolledBack {
        previous_finalized_height: Option<u64>,
        /// The choices above the new finality, whose branch is probably abandoned.
        commitments: Vec<Commitment>,
    },
}

/// The result of [`Node::read_chunks`].
#[derive(Debug)]
pub enum ReadResult<V> {
    /// At least one consecutive chunk, from the requested index.
    Chunks(Vec<V>),
    /// The body is only in the disk cache. The driver reads and verifies it, and reports
    /// [`Event::BodyUnreadable`] if that fails.
    Stored,
    /// The chunk is not deliverable in this state. Wait for `ChunksReadable` or `StateChanged`.
    Pending(WitnessState),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RosterReport {
    /// The roster that applies to the next block. A higher version may be pending.
    pub active_version: Option<u64>,
    pub latest_hash: Option<Hash>,
    /// The chain view's `roster_version`, if catch-up has to wait for that roster.
    pub missing_version: Option<u64>,
    pub agreement: crate::RosterAgreement,
}
