//! The request scheduler: which chunk to request from which peer, and when to ask a second peer.
//!
//! It keeps one estimate for each peer, the time that one more open request adds to a reply. Requests
//! go to the holder with the earliest expected reply, within one window for the whole downlink.
//!
//! A round is `expiry`, then `selection` for each download. It visits only the peers that have open
//! requests or offer a missing chunk, and a chunk visits only those that were asked for it.

mod batch;
mod expiry;
mod holders;
mod selection;
mod server;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use witness_commitment::CommitmentId;
use witness_link::{Links, REQUEST_RESERVE_COUNT, Timing};
use witness_primitives::{PeerKey, PeerMap, PeerSet, Timestamp};
use witness_wire::{ChunkSet, Delivery};

pub(crate) use self::expiry::get_core_wait_us;
pub(crate) use self::selection::Download;
use self::server::{OpenRequest, RequestClass, RequestKind, RequestState, Server};
use crate::deferred::NewChunk;
use crate::forecast::{RoundInput, Sources};

/// Duplicates that can be saved up or owed, and how many useful chunks pay for one.
const DUPLICATE_CHUNKS_MAX: f64 = 128.0;
const USEFUL_CHUNKS_PER_DUPLICATE: f64 = 6.0;

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    Served,
    /// Rejected after another peer had supplied the chunk.
    Cancelled,
    /// Rejected although the chunk is still missing.
    Refused,
}

#[derive(Debug)]
pub(crate) struct Scheduler {
    servers: PeerMap<Server>,
    /// The peers that have had an awaited or expired request since the previous round.
    busy_peers: PeerSet,
    /// The requests for live chunks at the peers that exchange forecasts.
    pub sources: Sources,
    /// Each request of `servers`, by chunk. `None` only starts a range.
    requests_by_chunk: BTreeSet<(u32, CommitmentId, Option<PeerKey>)>,
    random: ChaCha8Rng,
    /// Background downloads start at this fraction of a witness, so that nodes which share one
    /// holder take different chunks from it.
    background_offset: f64,
    /// The mean delay of replies beyond their round trips.
    reply_delay_us: f64,
    duplicate_balance: f64,
    /// By class, the part of the window that open requests take.
    loads: [f64; 2],
    has_live_download: bool,
    /// Live downloads have overlapped and not all ended since, so the peers' uplinks are full.
    has_backlog: bool,
    /// The replies since the node last had nothing to download.
    reply_count: usize,
    /// A late request is repeated before it is as good as lost.
    can_hedge: bool,
}

impl Scheduler {
    pub fn new(mut random: ChaCha8Rng) -> Self {
        Self {
            servers: PeerMap::new(),
            busy_peers: PeerSet::default(),
            sources: Sources::default(),
            requests_by_chunk: BTreeSet::new(),
            background_offset: random.random(),
            random,
            reply_delay_us: 0.0,
            duplicate_balance: DUPLICATE_CHUNKS_MAX,
            loads: [0.0; 2],
            has_live_download: false,
            has_backlog: false,
            reply_count: 0,
            can_hedge: true,
        }
    }

    pub fn add_peer(&mut self, peer: PeerKey) {
        self.servers.insert(peer, Server::default());
        self.sources.add_peer(peer);
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.busy_peers.remove(peer);
        self.sources.remove_peer(peer);
        for request in self.servers.remove(peer).iter().flat_map(Server::list_open) {
            self.requests_by_chunk.remove(&(request.index, request.id, Some(peer)));
        }
    }

    fn list_busy_servers(&self) -> impl Iterator<Item = (PeerKey, &Server)> {
        self.busy_peers.iter().map(|peer| (peer, &self.servers[peer]))
    }

    fn add_request(&mut self, peer: PeerKey, request: OpenRequest) {
        self.servers[peer].add_request(request);
        self.busy_peers.insert(peer);
        self.requests_by_chunk.insert((request.index, request.id, Some(peer)));
    }

    /// Counts the open requests at `peer` that are not those of `sources`.
    pub fn count_unplanned_requests(&self, peer: PeerKey) -> usize {
        self.servers[peer].count_active() + self.servers[peer].count_abandoned()
    }

    pub fn can_park_request(&self, peer: PeerKey) -> bool {
        self.servers[peer].can_park_request()
    }

    /// Opens a live request for the first chunk, which `peer` does not offer yet.
    pub fn add_parked_request(&mut self, now: Timestamp, peer: PeerKey, id: CommitmentId) {
        let (kind, class) = (RequestKind::Parked, RequestClass::Live);
        let depth = self.servers[peer].count_active() as u32 + 1;
        self.add_request(peer, OpenRequest { id, index: 0, sent_at: now, depth, kind, class });
    }

    fn list_awaited(&self, id: CommitmentId) -> impl Iterator<Item = &OpenRequest> {
        let requests = self.list_busy_servers().flat_map(|(_, server)| server.list_awaited());
        requests.filter(move |request| request.id == id)
    }

    pub fn build_forecast_input(&self, id: CommitmentId, has_memory: bool) -> RoundInput {
        let unplanned = match self.sources.list_peers().next() {
            Some(_) => self.list_awaited(id).map(|request| request.index).collect(),
            None => ChunkSet::default(),
        };
        RoundInput { has_memory, has_duplicate_budget: self.has_duplicate_budget(), unplanned }
    }

    pub fn has_unexpired_request(&self, id: CommitmentId) -> bool {
        self.list_awaited(id).any(|request| request.class == RequestClass::Live)
    }

    pub fn has_open_request(&self, peer: PeerKey, id: CommitmentId) -> bool {
        self.servers[peer].list_open().any(|request| request.id == id)
            || self.sources.has_open_request(peer, id)
    }

    /// Iterates over the peers that have an open request for chunk `index` of `id`.
    pub fn list_servers(&self, id: CommitmentId, index: u32) -> impl Iterator<Item = PeerKey> {
        let entries = self.requests_by_chunk.range((index, id, None)..);
        entries.map_while(move |entry| entry.2.filter(|_| (entry.0, entry.1) == (index, id)))
    }

    /// Returns true if `server` has a request for chunk `index` of `id` that has not expired.
    pub fn is_reply_awaited(&self, server: PeerKey, id: CommitmentId, index: u32) -> bool {
        self.servers.get(server).is_some_and(|it| it.list_awaited().any(|it| it.is_for(id, index)))
    }

    /// Ends one request. Returns false if it was not open.
    pub fn finish_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        (id, index): (CommitmentId, u32),
        ending: Ending,
        links: &Links,
        timing: &Timing,
    ) -> bool {
        let (server, link) = (&mut self.servers[peer], &links[peer]);
        let is_served = ending == Ending::Served;
        if is_served {
            (server.served_at, server.unserved_period) = (now, None);
        }
        server.finished_request_sent_at = 0;
        let Some((request, state)) = server.remove_request(id, index) else {
            return self.sources.finish_request(now, peer, (id, index), is_served, link, timing);
        };
        self.requests_by_chunk.remove(&(index, id, Some(peer)));
        if state == RequestState::Abandoned {
            return true;
        }
        server.finished_request_sent_at = request.sent_at;
        // A reject has no timestamp, so only a chunk shows its wait in this host.
        let host_wait_us = if is_served { links.get_host_wait_us(link, timing) } else { 0 };
        let elapsed_us = (now - request.sent_at).saturating_sub(link.get_rtt_us() + host_wait_us);
        // A refusal does not wait behind other requests.
        let (delay_us, depth) = match (ending, state) {
            // A cancel only shows that the reply would have taken longer.
            (Ending::Cancelled, RequestState::Awaited) => return true,
            (Ending::Served | Ending::Cancelled, _) => (elapsed_us, request.depth),
            (Ending::Refused, _) => (elapsed_us + 4 * timing.queue_us, 1),
        };
        server.is_proven = is_served;
        if request.kind != RequestKind::Parked
            && (request.class == RequestClass::Live || !self.has_live_download)
        {
            let delay_us = delay_us.min(timing.deadline_us / 2) as f64;
            server.add_service_sample(delay_us / f64::from(depth));
            // One late reply must not lengthen the timeouts of all others.
            let bounded_us = delay_us.min(4.0 * self.reply_delay_us + timing.queue_us as f64);
            self.reply_delay_us += (bounded_us - self.reply_delay_us) / 32.0;
        }
        true
    }

    pub fn decay_estimates(&mut self, elapsed_us: u64, links: &Links, timing: &Timing) {
        for (peer, server) in &mut self.servers {
            server.decay_estimate(elapsed_us, &links[peer], links, timing);
        }
    }

    pub fn has_duplicate_budget(&self) -> bool {
        self.duplicate_balance >= 0.0
    }

    /// Pays into the duplicate budget for a new chunk, and from it for one that was already held.
    pub fn record_chunk(&mut self, is_new: bool) {
        self.reply_count += 1;
        let change = if is_new { 1.0 / USEFUL_CHUNKS_PER_DUPLICATE } else { -1.0 };
        self.duplicate_balance =
            (self.duplicate_balance + change).clamp(-DUPLICATE_CHUNKS_MAX, DUPLICATE_CHUNKS_MAX);
    }

    /// Returns a server whose awaited reply `chunk` would make a duplicate, if it has at most
    /// `REQUEST_RESERVE_COUNT` of credit beside its requests for chunks that fail `is_needed`.
    /// If `chunk` is a reply, only servers that were asked later count.
    pub fn find_low_credit_server<V>(
        &self,
        chunk: &NewChunk<V>,
        links: &Links,
        is_needed: impl Fn(CommitmentId, u32) -> bool,
    ) -> Option<PeerKey> {
        let requested_at = (chunk.delivery == Delivery::Reply)
            .then(|| self.servers[chunk.sender].finished_request_sent_at);
        let is_overtaken = |request: &OpenRequest| {
            request.is_for(chunk.id, chunk.index)
                && request.kind != RequestKind::Parked
                && Some(request.sent_at) > requested_at
        };
        self.list_servers(chunk.id, chunk.index).find(|&peer| {
            let (server, link) = (&self.servers[peer], &links[peer]);
            let duplicates = server.list_active().filter(|it| !is_needed(it.id, it.index));
            peer != chunk.sender
                && link.is_in_good_standing()
                && server.list_awaited().any(is_overtaken)
                && link.get_credit_count() <= REQUEST_RESERVE_COUNT as usize + duplicates.count()
        })
    }
}
