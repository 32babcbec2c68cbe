//! The messages and their fields. `R` is the type of a raw chunk.

use witness_commitment::{Announcement, CommitmentId};

use crate::field::impl_field;
use crate::{ChunkSummary, Equivocation, SyncReply, SyncRequest};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message<R> {
    /// The first frame on a connection.
    Hello(Box<Hello>),
    Heartbeat(LinkReport),
    Announce(Box<Announce>),
    Equivocation(Box<Equivocation>),
    SyncRequest(SyncRequest),
    SyncReply(Box<SyncReply>),
    Offer(Offer),
    Request(Request),
    Reject(Reject),
    /// The sender's offers for this commitment are void, and its open requests are to be rejected.
    Withdraw(CommitmentId),
    Chunk {
        progress: Progress,
        delivery: Delivery,
        chunk: R,
    },
    /// Of [`Extensions::PUSH`]: how the sender uses this connection.
    LinkUse(LinkUse),
    /// Of [`Extensions::STANDBY`].
    Standby(Standby),
    /// Requests the given number of bytes, which open the congestion window.
    PaddingRequest(u32),
    Padding {
        len: u32,
    },
    /// Of [`Extensions::FORECAST`].
    Forecast(Forecast),
    /// Of [`Extensions::ROSTER`].
    Roster(Box<crate::RosterMessage>),
    /// Of [`Extensions::CHAIN`].
    ChainRequest(crate::ChainRequest),
    ChainUpdate(Box<crate::ChainUpdate>),
    /// Of [`Extensions::LOOKUP`].
    LookupRequest(Box<crate::LookupRequest>),
    LookupReply(Box<crate::LookupReply>),
    /// Of a query session.
    QueryRefusal(crate::QueryRefusal),
    SummaryRequest(crate::SummaryRequest),
    Summary(Box<crate::SignedSummary>),
    /// Of [`Extensions::PROBE`].
    ProbeRequest(crate::ProbeRequest),
    ProbeReply(Box<crate::ProbeReply>),
    PaddingRefusal(crate::PaddingRefusal),
    /// Of [`Extensions::HISTORY`].
    HoldingsRequest(crate::HoldingsRequest),
    HoldingsReply(crate::HoldingsReply),
    /// A frame of a later release. `len` counts the bytes after `frame_type`.
    Unknown {
        frame_type: u8,
        len: u32,
    },
}

impl<R> Message<R> {
    /// Returns true if other messages may overtake this one.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Chunk { .. } | Self::Padding { .. })
    }
}

/// A set of optional protocol features, one bit each. A connection uses those that both ends list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extensions(pub u64);

impl_field!(Extensions { 0 });

impl Extensions {
    /// Chunks sent under [`LinkReport::push_limit`], without a request for each.
    pub const PUSH: Self = Self(1);
    /// Signed rosters and signed addresses.
    pub const ROSTER: Self = Self(1 << 1);
    /// The schedule, headers and finality, from a private peer to its sentry.
    pub const CHAIN: Self = Self(1 << 3);
    /// Expected arrivals of chunks, and requests that wait for them.
    pub const FORECAST: Self = Self(1 << 2);
    /// Requests for the commitment of one block, which the receiver may forward.
    pub const LOOKUP: Self = Self(1 << 4);
    /// Catch-up lists only the turns that it names, in full pages, and several requests may be open.
    /// A peer without it is refused.
    pub const SEGMENT: Self = Self(1 << 5);
    /// An origin can ask a peer to send it no offers.
    pub const STANDBY: Self = Self(1 << 6);
    /// The probes of `doctor`. Only the `Hello` of a query session lists it.
    pub const PROBE: Self = Self(1 << 9);
    /// Lists of the heights at which a peer holds witnesses.
    pub const HISTORY: Self = Self(1 << 10);
    const NAMES: &[(Self, &str)] = &[
        (Self::PUSH, "push"),
        (Self::ROSTER, "roster"),
        (Self::FORECAST, "forecast"),
        (Self::CHAIN, "chain"),
        (Self::LOOKUP, "lookup"),
        (Self::SEGMENT, "segment"),
        (Self::STANDBY, "standby"),
        (Self::HISTORY, "history"),
    ];
    /// Every extension of this release.
    pub const SUPPORTED: Self = {
        let (mut bits, mut index) = (0, 0);
        while index < Self::NAMES.len() {
            bits |= Self::NAMES[index].0.0;
            index += 1;
        }
        Self(bits)
    };

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Iterates over the names of the extensions that this release knows.
    pub fn list_names(self) -> impl Iterator<Item = &'static str> {
        Self::NAMES.iter().filter(move |(bit, _)| self.contains(*bit)).map(|(_, name)| *name)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hello {
    pub extensions: Extensions,
    /// The sender's release and commit, for display only.
    pub release: String,
}

impl_field!(Hello { extensions, release });

/// The state of one connection. It accompanies every offer, request and chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkReport {
    /// The low 32 bits of the sender's clock. Clocks need not agree.
    pub sent_at_us: u32,
    /// Arrival time minus `sent_at_us` of the receiver's latest report, modulo 2^32. It includes
    /// the clock offset, which cancels in the sum of both directions.
    pub delay_us: Option<u32>,
    /// How many chunks the receiver may push on this connection in total, modulo 2^32.
    pub push_limit: u32,
}

impl_field!(LinkReport { sent_at_us, delay_us, push_limit });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announce {
    pub announcement: Announcement,
    /// As in [`LinkReport`]. It shows how long the frame waited at a paused or partitioned receiver.
    pub sent_at_us: u32,
    /// How long the sender has known the commitment. It only affects priorities.
    pub age_us: u32,
}

impl_field!(Announce { announcement, sent_at_us, age_us });

/// The chunks of one witness that the sender offers. They add to its earlier offers, and cancel its
/// open requests for them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub link: LinkReport,
    pub id: CommitmentId,
    pub chunks: ChunkSummary,
    /// The sender scatters this witness to the receiver. It asks for offers instead of requests.
    pub is_origin: bool,
}

impl_field!(Progress { link, id, chunks, is_origin });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    pub progress: Progress,
    /// The sender has no record of the receiver's offers, and asks for them.
    pub is_query: bool,
    /// No peer supplies what the sender lacks, so it asks the receiver to fetch the body.
    pub is_stalled: bool,
}

impl_field!(Offer { progress, is_query, is_stalled });

/// From the origin of witness `id`: whether the receiver is one of its recipients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standby {
    pub id: CommitmentId,
    /// It is none, so it need not send offers while the sender's frames have `is_origin`.
    pub is_standby: bool,
}

impl_field!(Standby { id, is_standby });

/// Asks for chunks. Each index is answered exactly once, by a chunk or a [`Reject`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub progress: Progress,
    /// False if the sender is catching up, so that live witnesses may go first.
    pub is_live: bool,
    pub indexes: Vec<u32>,
}

impl_field!(Request { progress, is_live, indexes });

/// An offer, with the chunks that the sender expects. Requests for those stay pending until they arrive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forecast {
    pub offer: Offer,
    /// The longest queue that the sender expects in its uplink.
    pub backlog_us: u32,
    /// The least mean time between two replies to the sender's requests for this witness.
    pub reply_interval_us: u32,
    /// Each replaces the earlier forecast for its index. A wrong one is no offense.
    pub chunks: Vec<ExpectedChunk>,
    pub downstream_delays: Vec<DownstreamDelay>,
    /// The sender's open requests that are to be rejected, unless their chunks have been sent.
    pub cancelled_indexes: Vec<u32>,
}

impl_field!(Forecast {
    offer,
    backlog_us,
    reply_interval_us,
    chunks,
    downstream_delays,
    cancelled_indexes
});

/// How long a requested chunk will travel on from the sender. It is a hint for the order of replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DownstreamDelay {
    pub index: u32,
    pub delay_ms: u16,
}

impl_field!(DownstreamDelay { index, delay_ms });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExpectedChunk {
    pub index: u32,
    /// When the sender would answer a request, counted from the sending of the frame.
    pub due_in_us: u32,
    /// Grows when the chunk is planned anew from a node that holds it.
    pub generation: u8,
}

impl_field!(ExpectedChunk { index, due_in_us, generation });

/// Ends requests without a chunk. It also acknowledges a cancel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reject {
    pub id: CommitmentId,
    pub indexes: Vec<u32>,
}

impl_field!(Reject { id, indexes });

/// Why a chunk is sent. Every value but `Reply` uses one unit of [`LinkReport::push_limit`]. What it
/// asks of the receiver is a hint, and ignoring it is no offense.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Reply = 0,
    Push = 1,
    /// The receiver is asked to push the chunk on.
    Scatter = 2,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkUse {
    /// The sender expects to scatter witnesses soon.
    pub is_origin: bool,
    /// The sender needs the receiver as a neighbor. If neither does, the two exchange only the
    /// witnesses that one of them scatters. Until a dialer says otherwise, it does.
    pub is_neighbor: bool,
    /// The sender asks for [`Forecast`] frames. They are exchanged if both ends do.
    pub accepts_forecasts: bool,
}

impl_field!(LinkUse { is_origin, is_neighbor, accepts_forecasts });
