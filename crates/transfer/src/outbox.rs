//! What the transfer rules ask of the node around them.

use std::collections::VecDeque;

use witness_commitment::{Commitment, CommitmentId};
use witness_link::{Links, Timing};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{ChunkScheme, Message, Reject, get_frame_len};

/// The most indexes in one `Reject`, which keeps it far below the frame limit.
const REJECT_INDEXES_MAX: usize = 4096;

/// Why the core no longer serves a stored body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleaseReason {
    /// A chunk could not be read, or failed its verification.
    ReadFailed,
    /// Its height is beyond the configured retention.
    Expired,
    /// Its accepted commitment was pruned, or a pin has replaced it.
    CommitmentRemoved,
}

#[derive(Debug)]
pub enum Output<S: ChunkScheme> {
    Send(PeerKey, Message<S::Raw>),
    /// Offers a complete body to the disk cache.
    StoreBody {
        commitment: Commitment,
        chunks: Vec<S::Verified>,
    },
    /// Must be answered by `Transfers::finish_disk_read`.
    LoadChunk {
        id: CommitmentId,
        index: u32,
    },
    ReleaseBody(CommitmentId, ReleaseReason),
    /// The verified prefix of the body has grown.
    ChunksReadable(Commitment),
    BodyCompleted(Commitment),
    /// A client reads a body that was fetched for a peer, so a holder must now store it.
    BodyDemanded(CommitmentId),
    BodyEvicted,
    /// This node has begun to leave uploads to its neighbors, for lack of CPU time.
    Starved,
    /// A chunk of `len` bytes from `peer`, which was reported as wasted, has been used after all.
    DeferredChunkUsed {
        peer: PeerKey,
        len: u64,
    },
    /// The result of `Transfers::get_body_state` may have changed.
    BodyChanged(CommitmentId),
    /// The peer has let a request for this witness become overdue. That is no offense.
    PeerOverdue(PeerKey, CommitmentId),
    /// The path to the peer has become much longer than it once was, or is short again.
    PathChanged {
        peer: PeerKey,
        is_lengthened: bool,
    },
    /// A scatter needs recipients that are not connected yet.
    RecipientsFailed,
    /// Asks for a call of `Transfers::record_sample`.
    SampleSocket(PeerKey),
    /// No connected peer supplies the witness.
    DownloadStalled(Commitment),
    /// A download that had stalled is complete.
    DownloadRecovered,
    /// Follows `DownloadStalled` for an old witness that a client waits for.
    DemandStalled(Commitment),
}

/// The node's side of its connections: the links, their timing, and the queue of outputs.
pub(crate) struct Outbox<S: ChunkScheme> {
    pub links: Links,
    pub timing: Timing,
    /// The size of this node's memory cache, which it takes for its peers' too.
    pub memory_cache_bytes: u64,
    /// Until this time, this node's producer is expected to be uploading a witness.
    pub upload_ends_at: Option<Timestamp>,
    /// When this node's producer last began to pause the downloads of old witnesses.
    pub catch_up_paused_at: Option<Timestamp>,
    outputs: VecDeque<Output<S>>,
}

impl<S: ChunkScheme> Outbox<S> {
    pub fn new(links: Links, timing: Timing, memory_cache_bytes: u64) -> Self {
        Self {
            links,
            timing,
            memory_cache_bytes,
            upload_ends_at: None,
            catch_up_paused_at: None,
            outputs: VecDeque::new(),
        }
    }

    pub fn push_output(&mut self, output: Output<S>) {
        self.outputs.push_back(output);
    }

    pub fn pop_output(&mut self) -> Option<Output<S>> {
        self.outputs.pop_front()
    }

    /// Sends at once. Every frame counts against the pacer, but only chunks and padding wait for it.
    pub fn send_message(&mut self, now: Timestamp, peer: PeerKey, message: Message<S::Raw>) {
        self.links.record_send(now, peer, get_frame_len::<S>(&message), &self.timing);
        self.outputs.push_back(Output::Send(peer, message));
    }

    pub fn send_heartbeat(&mut self, now: Timestamp, peer: PeerKey) {
        let report = self.links[peer].build_report(now);
        self.send_message(now, peer, Message::Heartbeat(report));
    }

    pub fn reject_requests(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        id: CommitmentId,
        indexes: &[u32],
    ) {
        for indexes in indexes.chunks(REJECT_INDEXES_MAX) {
            self.send_message(now, peer, Message::Reject(Reject { id, indexes: indexes.into() }));
        }
    }
}
