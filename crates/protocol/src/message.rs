//! The messages that peers exchange after the handshake. `R` is the type of a raw chunk.

use std::sync::Arc;

use witness_commitment::{Announcement, CommitmentId, PublicKey};

use crate::{ChunkSummary, Equivocation};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message<R> {
    /// A request sent ahead: the receiver may push each chunk of any announced witness once.
    Subscribe,
    /// Withdraws the subscription. It ends at `UnsubscribeAck`.
    Unsubscribe,
    UnsubscribeAck,
    /// `is_live` is false for a commitment that the sender recovered by reconciliation.
    Announce {
        announcement: Box<Announcement>,
        is_live: bool,
    },
    Equivocation(Box<Equivocation>),
    /// Asks for the commitments in an inclusive range of heights.
    SyncRequest {
        first_height: u64,
        last_height: u64,
    },
    SyncReply(Box<SyncReply>),
    Status(Status),
    /// Asks for chunks. The request stays parked until it is served, the requester's `Have` shows
    /// the chunk, or either side sends `Decline`.
    Request {
        id: CommitmentId,
        indexes: Vec<u32>,
    },
    Chunk {
        id: CommitmentId,
        duty: Option<Duty>,
        chunk: R,
    },
    /// The sender keeps no transfer state for this commitment and this peer: its offers, its
    /// requests and the requests parked at it are void, and it takes no pushed chunks.
    Decline {
        id: CommitmentId,
    },
    /// Asks for `len` bytes of padding, which open the sender's congestion window.
    PaddingRequest {
        len: u32,
    },
    Padding {
        len: u32,
    },
    Routes(Box<Routes>),
    /// The sender keeps no more routes for `producer`: those exchanged so far are void.
    CloseRoutes {
        producer: PublicKey,
    },
}

impl<R> Message<R> {
    /// Returns true if the message must stay in order with chunks.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Chunk { .. } | Self::Padding { .. } | Self::UnsubscribeAck)
    }
}

/// One page of the answer to a `SyncRequest`, from the highest height down.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncReply {
    pub equivocations: Vec<Equivocation>,
    /// Each with its `is_live` flag.
    pub announcements: Vec<(Announcement, bool)>,
    /// The `last_height` with which to request the next page.
    pub next_last_height: Option<u64>,
    /// The sender has not caught up itself, so it may have lost what it once knew.
    pub is_catching_up: bool,
}

/// The heartbeat: delay measurements, the sender's load, and optionally its progress.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The sender's clock.
    pub sent_at: u64,
    /// The sender promises its next heartbeat within this time.
    pub interval_us: u32,
    /// The lowest recent `arrival time - sent_at` of the receiver's heartbeats. It includes the
    /// clock offset, which cancels in the sum of both directions.
    pub min_delay_us: Option<i64>,
    /// How far the receiver's latest heartbeat exceeded `min_delay_us`.
    pub queue_delay_us: u32,
    /// How long the oldest chunk in the sender's queue for the receiver has waited.
    pub queue_age_us: u32,
    /// How long the sender's uplink needs for the chunks that it has queued.
    pub backlog_us: u32,
    /// How much one more duty adds to `backlog_us`.
    pub duty_cost_us: u32,
    /// The sender has a cell, and the receiver is its private peer.
    pub is_sentry: bool,
    /// In percent of a witness. To a sentry: the part that the sender expects from it. To a private
    /// peer: what the sender uploads as an origin, or `u16::MAX` if it is cut off from its cell.
    /// To others: what its private peers expect in all.
    pub private_percent: u16,
    /// To a sentry: the chunks that the sender can supply. To others: those that it needs no push of.
    pub bypass: Bypass,
    pub have: Option<Have>,
}

/// The chunks that a sentry gets from its private peers instead of its cell, in runs of 64.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Bypass {
    #[default]
    None = 0,
    EvenWords = 1,
    OddWords = 2,
}

impl Bypass {
    pub(crate) fn contains_word(self, word_index: usize) -> bool {
        self == [Self::EvenWords, Self::OddWords][word_index % 2]
    }

    pub(crate) fn contains(self, index: u32) -> bool {
        self.contains_word(index as usize / 64)
    }
}

/// Offers chunks, cancels the sender's requests for them, and shows interest in the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Have {
    pub id: CommitmentId,
    pub chunks: Arc<ChunkSummary>,
    /// The tree along which the sender gets this witness.
    pub tree: Option<TreeId>,
    /// No peer of the sender offers the remaining chunks.
    pub is_stalled: bool,
    /// The members of the sender's cell that push nothing to it, one bit for each position.
    pub inactive_members: u64,
}

/// Names one tree of cells in the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TreeId {
    pub root_cell: u16,
    /// This cell gets no children, unless it is the root.
    pub leaf_cell: u16,
}

/// Asks the receiver of a chunk to forward it to its cell and to the child cells. It is a hint:
/// ignoring it is no offense.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Duty {
    /// `None` makes the receiver's cell the root, and the sender's cell a leaf.
    pub tree: Option<TreeId>,
    /// How often the duty was handed on within the receiver's cell.
    pub delegation_count: u8,
    /// The child cells already have the chunk, so only the receiver's own cell remains.
    pub is_exported: bool,
    /// The receiver is the sender's sentry, gets every chunk that it lacks, and acts as the origin.
    pub is_handover: bool,
}

/// The sender's part in the stripe trees of one producer. All of it is a hint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Routes {
    pub producer: PublicKey,
    /// How long one stripe of a 64 MiB witness occupies the sender's uplink.
    pub stripe_ms: u16,
    /// The stripe subscriptions that the sender serves for peers other than the receiver.
    pub other_count: u16,
    /// The stripes whose route differs from the last message, each with its index.
    pub changes: Vec<(u8, Route)>,
}

/// Tags of the last nodes of a route, the sender first, then zeros.
pub type RoutePath = [u16; 8];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    #[default]
    Absent,
    /// The sender expects each chunk of the stripe `delay_ms` after the producer sends it.
    Offered { delay_ms: u16, path: RoutePath },
    /// The sender asks for every chunk of the stripe. The farthest node that depends on it is
    /// `height_ms` away from it.
    Subscribed { height_ms: u16 },
}
