//! The state of moving one witness between this node and its peers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use witness_commitment::{CommitmentId, PublicKey, VerifiedAnnouncement};

use crate::chunk_set::ChunkSet;
use crate::limits::{INITIAL_CREDIT_CHUNKS, MILLISECOND_US};
use crate::node::{ArrivalRate, Gaps, Handover, Origin, Round};
use crate::peer::{Peer, Slot};
use crate::route_table::StripeMask;
use crate::{ChunkSummary, CommitmentKey, Duty, PeerRole, Timestamp, TreeId};

/// A peer is far behind if it offers less than this share of what this node holds, less these chunks.
const BEHIND_PERCENT: u32 = 75;
const OFFER_LAG_CHUNKS: u32 = 32;

/// The time in which a witness is promised to reach every node.
pub(crate) const DEADLINE_US: u64 = 1500 * MILLISECOND_US;
/// A download without a new chunk for this long is stalled.
const STALL_US: u64 = 600 * MILLISECOND_US;

/// The order in which transfers get the uplink and memory. Lower is earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority {
    pub is_background: bool,
    pub tip_distance: u64,
    pub lacks_header: bool,
    pub height: Reverse<u64>,
}

/// Chunks in one word of a peer's `Have` that this node lacked when they were offered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub offered_at: Timestamp,
    pub word_index: usize,
    pub bits: u64,
}

/// How surely a request will be answered. A chunk may be requested at once from one server of each
/// kind, in descending order, so that a false offer never keeps a better server from being asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ServerKind {
    /// Answers long before a distant server would.
    Near,
    Proven,
    /// Outside the cell, and has sent no chunk of this witness.
    Unproven,
    /// Demoted, or its offers are not credible.
    LastResort,
}

/// A request of this node that is unanswered and still needed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenRequest {
    pub index: u32,
    pub requested_at: Timestamp,
    pub server_kind: ServerKind,
    /// `Exchange::reply_count` at `requested_at`.
    pub earlier_reply_count: u32,
    /// Another peer may be asked. The request stays parked at the server.
    pub is_expired: bool,
}

/// A chunk that waits to be sent under a subscription.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Push {
    pub slot: Slot,
    pub index: u32,
    pub duty: Option<Duty>,
    pub queued_at: Timestamp,
}

/// A duty that this node gave away and has not yet seen fulfilled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DutyCheck {
    pub slot: Slot,
    pub index: u32,
    /// The cell that the duty enters, if a request for repair would take long to come from there.
    pub distant_cell: Option<u16>,
    pub deadline: Timestamp,
}

/// A requested chunk on its way from the disk cache.
#[derive(Debug)]
pub(crate) struct DiskRead<V> {
    pub slot: Slot,
    pub index: u32,
    pub chunk: Option<V>,
}

/// The state of one transfer with one peer.
#[derive(Debug, Default)]
pub(crate) struct Exchange {
    /// The peer's latest `Have`.
    pub summary: Option<Arc<ChunkSummary>>,
    pub summary_count: u32,
    pub tree: Option<TreeId>,
    /// The offer is stalled at one chunk, as that of a search is. Such a peer imports nothing.
    pub is_searching: bool,
    /// Chunks that were sent to the peer or received from it.
    pub exchanged: ChunkSet,
    /// The `Transfer::get_have_version` that the peer last received.
    pub sent_version: Option<u32>,
    pub has_declined: bool,
    /// A `Decline` or a reconnect erased this state, so what looks new may be a repetition.
    pub was_reset: bool,
    /// The peer offered chunks that the producer's relay had not sent yet.
    pub has_false_offer: bool,
    /// The peer served an invalid chunk. Nothing more is exchanged with it.
    pub is_corrupt: bool,

    pub offers: VecDeque<Offer>,
    /// Every chunk requested from the peer and not yet received from it.
    pub requested: ChunkSet,
    pub open_requests: VecDeque<OpenRequest>,
    pub replied_at: Timestamp,
    pub reply_count: u32,
    /// The latest `requested_at` of an answered request.
    pub answered_until: Timestamp,
    /// The peer sends heartbeats but has stopped answering requests.
    pub is_unresponsive: bool,
    pub useful_bytes: u64,
    /// Chunks of the stripes subscribed at the peer that another peer delivered first, on request.
    pub repaired_bytes: u64,
    pub arrival_rate: ArrivalRate,
    /// The stripes that this node has subscribed to at the peer during the transfer.
    pub credited_stripes: StripeMask,
    /// When this node requested chunks only to see whether the peer serves valid ones.
    pub probed_at: Option<Timestamp>,

    /// Pushes that wait for the peer's socket, credit or heartbeat.
    pub deferred: VecDeque<Push>,
    pub push_count: u32,
    pub handover: Option<Handover>,
    /// In stripe trees: the earliest time of the next chunk for the peer.
    pub next_push_at: Timestamp,
    /// At the root of stripe trees: when the peer got the first copy of which chunk.
    pub first_copies: Vec<(Timestamp, u32)>,
    /// Pushes without a duty go to `Transfer::spare_pushes`.
    pub is_served_last: bool,
    /// The peer's unanswered requests, and those of them that can be served.
    pub parked: ChunkSet,
    pub servable: VecDeque<u32>,
    /// Every chunk that the peer has requested.
    pub ever_requested: ChunkSet,
    pub request_count: u32,
    pub served_count: u32,
}

impl Exchange {
    /// Returns true if the peer claims to hold the chunk.
    pub fn has_offered(&self, index: u32) -> bool {
        self.summary.as_ref().is_some_and(|summary| summary.contains(index))
    }

    /// Returns false if the peer has declined the transfer, or has served an invalid chunk of it.
    pub fn accepts_chunks(&self) -> bool {
        !self.has_declined && !self.is_corrupt
    }

    /// Returns true if the peer is far behind a node that holds `held_count` chunks.
    pub fn is_far_behind(&self, held_count: u32) -> bool {
        (self.summary_count + OFFER_LAG_CHUNKS) * 100 < held_count * BEHIND_PERCENT
    }

    pub fn needs_push(&self, index: u32) -> bool {
        self.accepts_chunks() && !self.exchanged.contains(index) && !self.has_offered(index)
    }

    /// A sentry may hold a bypassed chunk that its cell lacks, so its offer does not cancel a duty.
    pub fn needs_duty(&self, index: u32, peer: &Peer) -> bool {
        self.accepts_chunks()
            && !self.exchanged.contains(index)
            && (!self.has_offered(index) || peer.bypass.contains(index))
    }

    pub fn has_push_credit(&self) -> bool {
        self.summary_count > 0 || self.push_count < INITIAL_CREDIT_CHUNKS
    }
}

#[derive(Debug)]
pub(crate) struct Transfer<V> {
    pub id: CommitmentId,
    pub announcement: VerifiedAnnouncement,
    pub chunk_count: u32,
    pub priority: Priority,
    /// Until then the transfer has the priority of a live block.
    pub live_until: Timestamp,
    /// The commitment is on disk, so chunks may be offered and served.
    pub is_accepted: bool,
    /// The peer for whose sake alone this transfer exists.
    pub opened_for: Option<Slot>,
    pub tree: Option<TreeId>,
    /// When a chunk last arrived, or the download was last held back on purpose.
    pub progressed_at: Timestamp,
    /// When a peer last needed something.
    pub used_at: Timestamp,
    pub opened_at: Timestamp,
    /// When the parents of the stripes were last checked for lateness.
    pub checked_at: Timestamp,
    /// When the next round of hedged requests may begin.
    pub next_hedge_at: Timestamp,
    /// The earliest time at which offers are compared with the stripes' parents again.
    pub next_search_at: Timestamp,
    pub is_stalled: bool,

    pub held: ChunkSet,
    pub held_count: u32,
    /// What earlier attempts had fetched.
    pub initial_held_count: u32,
    /// A summary of `held`, if it is current.
    pub summary: Option<Arc<ChunkSummary>>,
    /// Chunks with an unexpired request, indexed by `ServerKind`.
    pub pending: [ChunkSet; 4],
    /// Chunks that this node requested on behalf of its cell.
    pub importing: ChunkSet,
    /// Chunks from a private peer whose duty may yet arrive.
    pub bypassed: ChunkSet,
    /// Bypassed chunks that had to be requested from the plan after all.
    pub bypass_repair_count: u32,
    pub round: Round,
    pub gaps: Gaps,
    /// This node and most members lack many chunks.
    pub is_cell_behind: bool,
    /// This node has given up on its cell, and requests every chunk for itself.
    pub is_detached: bool,

    /// Indexed by slot.
    pub exchanges: Vec<Exchange>,
    /// Pushes with a duty, for which a whole cell waits, and the other pushes.
    pub duty_pushes: VecDeque<Push>,
    pub member_pushes: VecDeque<Push>,
    /// Pushes to members that leave requests unanswered, or overload their cell. They use only an idle uplink.
    pub spare_pushes: VecDeque<Push>,
    /// The slots whose peers have sent a request.
    pub requesters: Vec<Slot>,
    pub pushes_since_reply: u32,
    /// When a chunk last went to a peer that is not private.
    pub public_sent_at: Timestamp,
    /// Chunks that this node gave to the child cells.
    pub export_count: u32,
    pub disk_reads: Vec<DiskRead<V>>,
    /// By chunk index: who gave this node the duty.
    pub duty_givers: BTreeMap<u32, PublicKey>,
    pub duty_checks: Vec<DutyCheck>,
    /// Duties whose recipients have failed, to be given again.
    pub failed_duties: Vec<DutyCheck>,
    /// While it is set, nothing is offered or served on request.
    pub origin: Option<Origin>,
}

impl<V> Transfer<V> {
    pub fn new(
        now: Timestamp,
        (id, announcement): (CommitmentId, VerifiedAnnouncement),
        priority: Priority,
        held: ChunkSet,
        slot_count: usize,
    ) -> Self {
        let summary = Arc::new(held.summarize());
        Self {
            id,
            announcement,
            chunk_count: announcement.commitment.get_chunk_count(),
            priority,
            live_until: 0,
            is_accepted: false,
            opened_for: None,
            tree: None,
            progressed_at: now,
            used_at: now,
            opened_at: now,
            checked_at: now,
            next_hedge_at: 0,
            next_search_at: now,
            is_stalled: false,
            held,
            held_count: summary.count_chunks() as u32,
            initial_held_count: summary.count_chunks() as u32,
            summary: Some(summary),
            pending: Default::default(),
            importing: ChunkSet::default(),
            bypassed: ChunkSet::default(),
            bypass_repair_count: 0,
            round: Round::default(),
            gaps: Gaps::default(),
            is_cell_behind: false,
            is_detached: false,
            exchanges: std::iter::repeat_with(Exchange::default).take(slot_count).collect(),
            duty_pushes: VecDeque::new(),
            member_pushes: VecDeque::new(),
            spare_pushes: VecDeque::new(),
            requesters: Vec::new(),
            pushes_since_reply: 0,
            public_sent_at: 0,
            export_count: 0,
            disk_reads: Vec::new(),
            duty_givers: BTreeMap::new(),
            duty_checks: Vec::new(),
            failed_duties: Vec::new(),
            origin: None,
        }
    }

    pub fn get_key(&self) -> CommitmentKey {
        (&self.announcement.commitment).into()
    }

    /// Returns the number of 64-bit words in a set of all chunks.
    pub fn get_word_count(&self) -> usize {
        self.chunk_count.div_ceil(64) as usize
    }

    pub fn is_live(&self) -> bool {
        !self.priority.is_background
    }

    /// Returns the `is_live` flag for a peer that may have missed the announcement. Past the deadline
    /// that peer only catches up, and must not compete with the next block.
    pub fn is_announced_live(&self, now: Timestamp) -> bool {
        self.is_live() && (now < self.opened_at + DEADLINE_US || self.is_downloading())
    }

    pub fn is_complete(&self) -> bool {
        self.held_count == self.chunk_count
    }

    /// Returns true if chunks are missing and have been arriving.
    pub fn is_downloading(&self) -> bool {
        !self.is_complete() && !self.is_stalled
    }

    pub fn has_timed_out(&self, now: Timestamp) -> bool {
        !self.is_complete() && now > self.progressed_at + STALL_US
    }

    /// Returns true if the peer in `slot` holds everything although its cell is far behind. If it is a
    /// member, it may be the only holder, so its chunks are imported like those from outside.
    pub fn is_source(&self, slot: Slot) -> bool {
        self.exchanges[slot].summary_count == self.chunk_count && self.is_cell_behind
    }

    pub fn is_offering(&self) -> bool {
        self.is_accepted && self.origin.is_none()
    }

    /// An origin offers its chunks to private peers, which have no other source if it is their last sentry.
    pub fn is_offering_to(&self, peer: &Peer) -> bool {
        self.is_offering() || (self.is_accepted && peer.role == PeerRole::Private)
    }

    /// Returns a value that changes whenever this node's `Have` for `peer` does.
    pub fn get_have_version(&self, peer: &Peer) -> u32 {
        let offered_count = if self.is_offering_to(peer) { self.held_count } else { 0 };
        offered_count * 2 + u32::from(self.is_stalled)
    }

    pub fn get_offered_chunks(&mut self, peer: &Peer) -> Arc<ChunkSummary> {
        if !self.is_offering_to(peer) {
            return Arc::default();
        }
        self.summary.get_or_insert_with(|| Arc::new(self.held.summarize())).clone()
    }

    pub fn queue_push(&mut self, push: Push) {
        self.get_push_queue(&push).push_back(push);
    }

    /// Returns the deferred pushes of `slot` to the heads of their queues.
    pub fn resume_pushes(&mut self, slot: Slot) {
        while let Some(push) = self.exchanges[slot].deferred.pop_back() {
            self.get_push_queue(&push).push_front(push);
        }
    }

    fn get_push_queue(&mut self, push: &Push) -> &mut VecDeque<Push> {
        match push.duty {
            Some(_) => &mut self.duty_pushes,

            None if self.exchanges[push.slot].is_served_last => &mut self.spare_pushes,
            None => &mut self.member_pushes,
        }
    }

    /// Voids all offers, requests and duties between this node and the peer in `slot`.
    pub fn cancel_exchange(&mut self, slot: Slot) {
        let old = std::mem::take(&mut self.exchanges[slot]);
        for request in old.open_requests.iter().filter(|request| !request.is_expired) {
            self.pending[request.server_kind as usize].remove(request.index);
        }
        self.duty_pushes.retain(|push| push.slot != slot);
        self.member_pushes.retain(|push| push.slot != slot);
        self.spare_pushes.retain(|push| push.slot != slot);
        self.requesters.retain(|requester| *requester != slot);
        self.disk_reads.retain(|read| read.slot != slot);
        self.failed_duties.extend(self.duty_checks.extract_if(.., |check| check.slot == slot));
        // What a peer has cost so far must not be reset by a message of its own.
        self.exchanges[slot] = Exchange {
            is_corrupt: old.is_corrupt,
            has_false_offer: old.has_false_offer,
            useful_bytes: old.useful_bytes,
            was_reset: true,
            ever_requested: old.ever_requested,
            request_count: old.request_count,
            served_count: old.served_count,
            ..Exchange::default()
        };
    }
}
