//! The request scheduler: which chunk to request from which peer, and when to ask a second peer.
//!
//! It keeps one estimate for each peer, the time that one more open request adds to a reply. Requests
//! go to the holder with the earliest expected reply, within one window for the whole downlink.

use std::collections::VecDeque;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use witness_commitment::CommitmentId;
use witness_link::{INBOUND, Link, Links, REQUEST_RESERVE_COUNT, ServiceClass, Timing};
use witness_primitives::{PeerKey, PeerMap, Timestamp};
use witness_wire::{ChunkSet, Delivery};

use crate::availability::Availability;
use crate::deferred::NewChunk;
use crate::forecast::Source;
use crate::holders::{Holder, PendingChunks, select_holder};

/// The weight of a new sample in a peer's estimate.
const SAMPLE_WEIGHT: f64 = 0.4;
/// The part of a peer's estimate that is forgotten in one deadline.
const ESTIMATE_DECAY: f64 = 0.5;
/// The part of the window that background downloads get beside live ones.
const BACKGROUND_WINDOW_SHARE: f64 = 0.1;
/// The part of a very wide window that must be free before it is refilled.
const REFILL_SHARE: f64 = 0.2;
/// The last chunks of a witness are requested again after this part of the timeout.
const TIMEOUT_SHARE_MIN: f64 = 0.25;
/// At most this part of a witness counts as its last chunks, which bounds the duplicates of a small one.
const LAST_CHUNKS_SHARE_MAX: f64 = 0.125;

/// Each multiple of the usual queue requires this many missing chunks.
const MISSING_CHUNKS_PER_FACTOR: f64 = 200.0;
/// A peer's requests take at most this multiple of the part of the downlink that it has filled.
const PEER_RATE_MARGIN: f64 = 2.0;

/// After about this many replies, a slow downlink would have shown in the rate estimate.
const PROVING_REPLY_COUNT: usize = 16;

/// Duplicates that can be saved up, and how many useful chunks pay for one.
const DUPLICATE_CHUNKS_MAX: f64 = 128.0;
const USEFUL_CHUNKS_PER_DUPLICATE: f64 = 6.0;
/// The chunks of one peer that one round compares. It bounds the work of a round.
const CANDIDATES_MAX: usize = 256;
/// A peer with this many abandoned requests stays overdue, which bounds the credit that it can waste.
const ABANDONED_REQUESTS_MAX: usize = 64;

#[derive(Clone, Copy, Debug)]
struct OpenRequest {
    id: CommitmentId,
    index: u32,
    /// When its timer started. That of a background request restarts while live witnesses go first.
    sent_at: Timestamp,
    /// The open requests at this peer when it was sent, itself included.
    depth: u32,
    is_live: bool,
    is_expired: bool,
    /// A repeated request at an unproven peer. A proven peer is asked too, so that the chunk does
    /// not wait for one faulty peer after another.
    is_tentative: bool,
    /// Sent before the peer had the chunk, so the time until its reply says nothing about the peer.
    is_parked: bool,
}

/// How a request ended.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ending {
    Served,
    /// Rejected after another peer had supplied the chunk.
    Cancelled,
    /// Rejected although the chunk is still missing.
    Refused,
}

/// One peer as a server.
#[derive(Debug, Default)]
struct Server {
    /// In the order of sending. Each ends only by a chunk, a reject or the end of the connection.
    requests: VecDeque<OpenRequest>,
    /// Expired requests that keep their credit, and stop further requests only for their own witness.
    abandoned: Vec<OpenRequest>,
    /// The delay of a reply beyond the round trip, for each open request.
    service_us: Option<f64>,
    /// The oldest request is as good as lost.
    is_failing: bool,
    /// The peer has served a chunk, and has refused none since.
    is_proven: bool,
    /// When the peer last served a request.
    served_at: Timestamp,
    /// The `sent_at` of the request that ended last, or 0 if that was abandoned or planned.
    finished_request_sent_at: Timestamp,
    /// When the first and the latest request were sent that have expired since then.
    unserved_period: Option<(Timestamp, Timestamp)>,
    /// The requests for live chunks, if the peer exchanges forecasts.
    source: Source,
}

impl Server {
    fn find_unexpired_request(&self, id: CommitmentId, index: u32) -> Option<&OpenRequest> {
        self.requests.iter().find(|it| it.index == index && it.id == id && !it.is_expired)
    }
}

/// One witness for which chunks are requested.
pub(crate) struct Download<'a> {
    pub id: CommitmentId,
    pub availability: &'a Availability,
    pub is_live: bool,
}

#[derive(Debug)]
pub(crate) struct Scheduler {
    servers: PeerMap<Server>,
    random: ChaCha8Rng,
    /// Background downloads start at this fraction of a witness, so that nodes which share one
    /// holder take different chunks from it.
    background_offset: f64,
    /// The mean delay of replies beyond their round trips.
    reply_delay_us: f64,
    duplicate_balance: f64,
    /// The parts of the window that open live and background requests take.
    loads: [f64; 2],
    has_live_download: bool,
    /// The replies since the node last had nothing to download.
    reply_count: usize,
    /// A late request is repeated before it is as good as lost.
    can_hedge: bool,
    /// In this round, a live chunk that a near peer offers was not requested for lack of room.
    has_deferred_requests: bool,
}

impl Scheduler {
    pub fn new(mut random: ChaCha8Rng) -> Self {
        Self {
            servers: PeerMap::new(),
            background_offset: random.random(),
            random,
            reply_delay_us: 0.0,
            duplicate_balance: DUPLICATE_CHUNKS_MAX,
            loads: [0.0; 2],
            has_live_download: false,

            reply_count: 0,
            can_hedge: true,
            has_deferred_requests: false,
        }
    }

    pub fn add_peer(&mut self, peer: PeerKey) {
        self.servers.insert(peer, Server::default());
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.servers.remove(peer);
    }

    /// Returns true if the oldest open request at `peer` is overdue.
    pub fn is_overdue(&self, peer: PeerKey) -> bool {
        self.servers[peer].requests.front().is_some_and(|request| request.is_expired)
    }

    /// Returns true if `peer` has recently let requests expire, and has served none since.
    pub fn is_withholding(
        &self,
        now: Timestamp,
        peer: PeerKey,
        link: &Link,
        timing: &Timing,
    ) -> bool {
        self.servers[peer].unserved_period.is_some_and(|(first_at, latest_at)| {
            now > first_at + link.get_rtt_us() + timing.deadline_us / 8
                && now < latest_at + 2 * timing.deadline_us
        })
    }

    /// Lets overdue peers be asked for other witnesses. Otherwise a peer that withholds one witness
    /// could never supply another, of which it may be the only holder.
    pub fn abandon_expired_requests(&mut self) {
        for server in self.servers.values_mut() {
            if server.abandoned.len() < ABANDONED_REQUESTS_MAX {
                server.abandoned.extend(server.requests.iter().filter(|it| it.is_expired));
                server.requests.retain(|it| !it.is_expired);
            }
        }
    }

    /// Returns true if `peer` is not overdue, and one more parked request could be abandoned.
    pub fn can_park_request(&self, peer: PeerKey) -> bool {
        let server = &self.servers[peer];
        let parked_count = server.requests.iter().filter(|it| it.is_parked).count();
        !self.is_overdue(peer) && server.abandoned.len() + parked_count < ABANDONED_REQUESTS_MAX
    }

    /// Opens a live request for the first chunk, which `peer` does not offer yet.
    pub fn add_parked_request(&mut self, now: Timestamp, peer: PeerKey, id: CommitmentId) {
        let requests = &mut self.servers[peer].requests;
        let depth = requests.len() as u32 + 1;
        let request = OpenRequest {
            id,
            index: 0,
            sent_at: now,
            depth,
            is_live: true,
            is_expired: false,
            is_tentative: false,
            is_parked: true,
        };
        requests.push_back(request);
    }

    pub fn get_source(&mut self, peer: PeerKey) -> &mut Source {
        &mut self.servers[peer].source
    }

    pub fn list_sources(&self) -> impl Iterator<Item = (PeerKey, &Source)> {
        self.servers.iter().map(|(peer, server)| (peer, &server.source))
    }

    pub fn has_duplicate_budget(&self) -> bool {
        self.duplicate_balance >= 0.0
    }

    /// Returns the chunks of `id` that are expected from requests without a forecast.
    pub fn list_unplanned(&self, id: CommitmentId) -> ChunkSet {
        let requests = self.servers.values().flat_map(|server| &server.requests);
        requests.filter(|it| !it.is_expired && it.id == id).map(|it| it.index).collect()
    }

    pub fn has_open_request(&self, peer: PeerKey, id: CommitmentId) -> bool {
        self.servers[peer].requests.iter().any(|request| request.id == id)
            || self.servers[peer].abandoned.iter().any(|request| request.id == id)
            || self.servers[peer].source.list_indexes(id).next().is_some()
    }

    pub fn has_unexpired_request(&self, id: CommitmentId) -> bool {
        self.servers
            .values()
            .flat_map(|server| &server.requests)
            .any(|it| it.id == id && it.is_live && !it.is_expired)
    }

    /// Ends one request. Returns false if it was not open.
    pub fn finish_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        (id, index): (CommitmentId, u32),
        ending: Ending,
        link: &Link,
        timing: &Timing,
    ) -> bool {
        let server = &mut self.servers[peer];
        if matches!(ending, Ending::Served) {
            (server.served_at, server.unserved_period) = (now, None);
        }
        server.finished_request_sent_at = 0;
        if server.abandoned.extract_if(.., |it| it.index == index && it.id == id).next().is_some() {
            return true;
        }
        let position = server.requests.iter().position(|it| it.index == index && it.id == id);
        let Some(request) = position.and_then(|position| server.requests.remove(position)) else {
            let is_served = matches!(ending, Ending::Served);
            if is_served {
                server.source.record_delivery(now, link, timing);
            }
            return server.source.finish_request((id, index), is_served);
        };
        server.finished_request_sent_at = request.sent_at;
        let elapsed_us = (now - request.sent_at).saturating_sub(link.get_rtt_us());
        let delay_us = match ending {
            Ending::Served => Some(elapsed_us),
            // A cancel only shows that the reply would have taken longer.
            Ending::Cancelled => request.is_expired.then_some(elapsed_us),
            Ending::Refused => Some(elapsed_us + 4 * timing.queue_us),
        };
        if delay_us.is_some() {
            server.is_proven = matches!(ending, Ending::Served);
        }
        let is_sample = !request.is_parked && (request.is_live || !self.has_live_download);
        if let Some(delay_us) = delay_us.filter(|_| is_sample) {
            let delay_us = delay_us.min(timing.deadline_us / 2) as f64;
            // A refusal does not wait behind other requests.
            let depth = if matches!(ending, Ending::Refused) { 1 } else { request.depth };
            let sample_us = delay_us / f64::from(depth);
            let service_us = server.service_us.get_or_insert(sample_us);
            *service_us += (sample_us - *service_us) * SAMPLE_WEIGHT;
            // One late reply must not lengthen the timeouts of all others.
            let bounded_us = delay_us.min(4.0 * self.reply_delay_us + timing.queue_us as f64);
            self.reply_delay_us += (bounded_us - self.reply_delay_us) / 32.0;
        }
        true
    }

    /// Pays into the duplicate budget for a new chunk, and from it for one that was already held.
    pub fn record_chunk(&mut self, is_new: bool) {
        self.reply_count += 1;
        let change = if is_new { 1.0 / USEFUL_CHUNKS_PER_DUPLICATE } else { -1.0 };
        self.duplicate_balance =
            (self.duplicate_balance + change).clamp(-1.0, DUPLICATE_CHUNKS_MAX);
    }

    /// Iterates over the peers that have an open request for chunk `index` of `id`.
    pub fn list_servers(&self, id: CommitmentId, index: u32) -> impl Iterator<Item = PeerKey> {
        let is_open = move |request: &OpenRequest| request.index == index && request.id == id;
        self.servers
            .iter()
            .filter(move |(_, server)| server.requests.iter().chain(&server.abandoned).any(is_open))
            .map(|(peer, _)| peer)
    }

    /// Returns true if `server` has a request for chunk `index` of `id` that has not expired.
    pub fn is_reply_awaited(&self, server: PeerKey, id: CommitmentId, index: u32) -> bool {
        self.servers.get(server).is_some_and(|it| it.find_unexpired_request(id, index).is_some())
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
        let has_low_credit = |&(peer, server): &(PeerKey, &Server)| {
            let count_duplicates =
                || server.requests.iter().filter(|it| !is_needed(it.id, it.index)).count();
            let allowance_count = links[peer].get_allowance_count();
            let excess_count = allowance_count.saturating_sub(REQUEST_RESERVE_COUNT as usize);
            peer != chunk.sender
                && excess_count <= server.requests.len()
                && links[peer].is_in_good_standing()
                && (server.find_unexpired_request(chunk.id, chunk.index))
                    .is_some_and(|it| !it.is_parked && Some(it.sent_at) > requested_at)
                && excess_count <= count_duplicates()
        };
        let mut busy_servers = self.servers.iter().filter(|(_, it)| !it.requests.is_empty());
        busy_servers.find(has_low_credit).map(|(peer, _)| peer)
    }

    /// Moves every estimate toward that of an unknown peer, so that one which has recovered is tried again.
    pub fn decay_estimates(&mut self, elapsed_us: u64, links: &Links, timing: &Timing) {
        let weight = (elapsed_us as f64 / timing.deadline_us as f64 * ESTIMATE_DECAY).min(1.0);
        for (peer, server) in &mut self.servers {
            if let Some(service_us) = &mut server.service_us {
                *service_us +=
                    (get_service_us(&links[peer], None, links, timing) - *service_us) * weight;
            }
        }
    }

    /// Returns a reply's delay beyond its round trip at `delay_factor` times the mean, with a margin.
    fn compute_reply_bound_us(
        &self,
        delay_factor: f64,
        link: &Link,
        links: &Links,
        timing: &Timing,
    ) -> f64 {
        1.5 * timing.queue_us as f64
            + delay_factor * self.reply_delay_us
            + links.get_loop_delay_us() as f64
            + link.get_rtt_us() as f64 * 0.25
    }

    /// Returns how long a reply may take beyond its round trip before another peer is asked too.
    fn get_timeout_us(&self, link: &Link, links: &Links, timing: &Timing) -> f64 {
        let timeout_us = self.compute_reply_bound_us(3.0, link, links, timing);
        if !self.can_hedge {
            timeout_us.max(timing.deadline_us as f64 / 4.0)
        } else {
            timeout_us.min(timing.deadline_us as f64 * 0.25 + 2.0 * timing.queue_us as f64)
        }
    }

    /// Starts a round. Returns the peers whose oldest request has just become overdue.
    /// With `is_finishing`, the only live download lacks just a few chunks.
    pub fn expire_requests(
        &mut self,
        now: Timestamp,
        live_ids: &[CommitmentId],
        is_finishing: bool,
        links: &Links,
        timing: &Timing,
    ) -> Vec<(PeerKey, CommitmentId)> {
        let has_live_download = !live_ids.is_empty();
        self.has_deferred_requests = false;
        (self.loads, self.has_live_download) = ([0.0; 2], has_live_download);
        // While most requests are unanswered, the cause is more likely this node's link than its peers.
        let open_count: usize =
            self.servers.values().filter(|it| !it.is_failing).map(|it| it.requests.len()).sum();
        if open_count == 0 && !has_live_download {
            self.reply_count = 0;
        }
        // Duplicates of the last chunks delay nothing, and no useful chunks remain to pay for them.
        self.can_hedge = (self.has_duplicate_budget()
            || (is_finishing && !links.has_inbound_queue()))
            && open_count.min(PROVING_REPLY_COUNT) <= self.reply_count + 2
            && !links.is_downlink_congested();
        let mut overdue_peers = Vec::new();
        for (peer, link) in links.list_links() {
            if self.servers[peer].requests.is_empty() {
                continue;
            }

            let load = links.get_request_load(link, timing);
            let server = &self.servers[peer];
            let bound_us = get_service_bound_us(now, server.requests.front(), link);
            let load_max = get_load_max(
                get_service_us(link, server.service_us, links, timing).max(bound_us),
                links,
            );
            let mut peer_loads = [0.0_f64; 2];
            let lifetime_us = link.get_rtt_us() + self.get_timeout_us(link, links, timing) as u64;
            for request in
                self.servers[peer].requests.iter_mut().filter(|request| !request.is_expired)
            {
                // A download that was stalled is live again after its next chunk.
                request.is_live = request.is_live || live_ids.contains(&request.id);
                if has_live_download && !request.is_live {
                    request.sent_at = now;
                }
                request.is_expired = links.get_reply_clock() > request.sent_at + lifetime_us;
                let index = usize::from(!request.is_live);
                peer_loads[index] = (peer_loads[index] + load).min(load_max.max(0.0));
            }
            self.loads = [0, 1].map(|index| self.loads[index] + peer_loads[index]);
            let server = &mut self.servers[peer];
            // The peer may lack the chunk through no fault of its own. `can_park_request` bounds these.
            while let Some(request) =
                server.requests.pop_front_if(|it| it.is_parked && it.is_expired)
            {
                server.abandoned.push(request);
            }
            let Some(&oldest) = server.requests.front() else { continue };
            if oldest.is_expired && oldest.is_live && !links.has_inbound_queue() {
                let sent_at = oldest.sent_at.max(server.served_at);
                server.unserved_period.get_or_insert((sent_at, sent_at)).1 = sent_at;
            }
            let is_failing = oldest.is_expired
                && !links.is_downlink_congested()
                && links.get_reply_clock()
                    > oldest.sent_at + link.get_rtt_us() + timing.deadline_us / 4;
            overdue_peers.extend((is_failing && !server.is_failing).then_some((peer, oldest.id)));
            server.is_failing = is_failing;
        }
        overdue_peers
    }

    /// Returns the room in the window. Background downloads get a tenth beside live ones.
    fn get_room(&self, is_live: bool) -> f64 {
        let [live_load, background_load] = self.loads;
        match (is_live, self.has_live_download) {
            (true, _) => 1.0 - live_load,
            (false, true) => BACKGROUND_WINDOW_SHARE - background_load,
            (false, false) => 1.0 - live_load - background_load,
        }
    }

    pub fn has_deferred_requests(&self) -> bool {
        self.has_deferred_requests
    }

    pub fn is_window_full(&self) -> bool {
        self.loads.iter().sum::<f64>() >= 1.0
    }

    /// Returns the chunks of `download` that an open request still covers.
    fn list_pending(&self, download: &Download, links: &Links, timing: &Timing) -> PendingChunks {
        // For the last chunks the downlink is idle, and every delay adds to the witness's own.
        let window_count = (timing.queue_us as f64 / links.get_download_chunk_us())
            .min(f64::from(download.availability.get_chunk_count()) * LAST_CHUNKS_SHARE_MAX);
        let missing_count = f64::from(download.availability.get_missing_count());
        let urgency = if !self.can_hedge {
            1.0
        } else {
            (missing_count / (window_count * 1.33)).clamp(TIMEOUT_SHARE_MIN, 1.0)
        };
        // Only a peer without forecasts needs to know which chunks the planner expects.
        let is_mixed = links.list_links().any(|(_, link)| !link.exchanges_forecasts());
        let sources = self.servers.values().filter(|_| download.is_live && is_mixed);
        let overdue_at = links.get_reply_clock() as f64 - timing.deadline_us as f64 / 8.0;
        let reserved =
            sources.flat_map(|it| it.source.list_timely(download.id, overdue_at)).collect();
        let mut pending = PendingChunks { reserved, tentative: ChunkSet::default() };
        for (peer, server) in self.servers.iter().filter(|(_, server)| !server.requests.is_empty())
        {
            let link = &links[peer];
            // A peer can claim any round trip, and must not reserve a chunk for that long.
            let rtt_us = link.get_rtt_us().min(timing.deadline_us / 5) as f64
                * if link.get_policy().is_fallback { urgency } else { 1.0 };
            let lifetime_us = (rtt_us + self.get_timeout_us(link, links, timing) * urgency) as u64;
            // Clients are served in turns, so a first reply does not wait for the peer's whole queue.
            let first_reply_us = self.compute_reply_bound_us(urgency, link, links, timing)
                + link.get_slow_start_us(INBOUND, 1);
            let is_silent = self.can_hedge
                && !server.is_proven
                && links.get_reply_clock()
                    > server.requests[0].sent_at + link.get_rtt_us() + first_reply_us as u64;
            let is_excluded = is_silent
                || download.availability.find_exchange(peer).is_none_or(|it| it.is_excluded());
            for request in server
                .requests
                .iter()
                .filter(|it| !is_excluded && !it.is_expired && it.id == download.id)
            {
                if links.get_reply_clock() <= request.sent_at + lifetime_us {
                    pending.insert_chunk(request.index, request.is_tentative);
                }
            }
        }
        pending
    }

    fn list_holders<'a>(
        &mut self,
        now: Timestamp,
        download: &Download,
        pending: &ChunkSet,
        links: &'a Links,
        timing: &Timing,
    ) -> Vec<Holder<'a>> {
        let Download { id, availability, is_live } = *download;
        let chunk_count = availability.get_chunk_count();
        let first_word = if is_live {
            0
        } else {
            (self.background_offset * f64::from(chunk_count / 64)) as usize
        };
        let mut holders = Vec::new();
        for (peer, exchange) in availability.list_exchanges() {
            let (link, server) = (&links[peer], &self.servers[peer]);
            if !link.has_allowance()
                || (is_live && link.exchanges_forecasts())
                || self.is_overdue(peer)
                || server.abandoned.iter().any(|request| request.id == id)
            {
                continue;
            }
            let is_unrequested =
                |index: &u32| server.requests.iter().all(|it| it.index != *index || it.id != id);
            // An origin that does not scatter must get requests for other chunks from each peer.
            let may_be_origin = exchange.was_origin() || !link.supports_push();
            let first_index = match exchange.is_complete() && may_be_origin {
                true => (self.background_offset * f64::from(chunk_count)) as u32,
                false => first_word as u32 * 64,
            };
            let obtainable =
                availability.list_obtainable(exchange, pending, first_index as usize / 64);
            let mut candidates: Vec<_> =
                obtainable.take(CANDIDATES_MAX).filter(is_unrequested).collect();
            if candidates.is_empty() {
                continue;
            }
            // A private node can be the only source for all of its sentries.
            let is_private = link.get_policy().service_class == ServiceClass::Preferred;
            let is_shared_source = (is_live && !link.supports_push())
                || (is_private && (!is_live || exchange.was_origin()));
            if exchange.is_complete() && is_shared_source {
                // In index order, peers that reach the same index would repeat each other from there on.
                candidates.shuffle(&mut self.random);
                candidates.sort_by_key(|it| std::cmp::Reverse(availability.get_holder_count(*it)));
            } else {
                candidates.sort_unstable_by_key(|index| {
                    std::cmp::Reverse((index + chunk_count - first_index) % chunk_count)
                });
            }
            let competing = || server.requests.iter().filter(|request| request.is_live || !is_live);
            let bound_us = get_service_bound_us(now, competing().next(), link);
            let service_us = get_service_us(link, server.service_us, links, timing).max(bound_us);
            let open_count = competing().count() as u32;
            let used_count = server.requests.len()
                + if link.is_allowance_strict() { server.abandoned.len() } else { 0 };
            holders.push(Holder {
                peer,
                link,
                is_urgent: is_live || 4 * availability.get_missing_count() < chunk_count,
                is_proven: server.is_proven,
                // Another sentry can request the same chunk for as long as a request is queued.
                downlink_share: match is_private && !is_live {
                    true => 0.0,
                    false => link.get_policy().downlink_share,
                },
                service_us,
                open_count,
                credit_count: link.get_allowance_count().saturating_sub(used_count),
                candidates,
                selected: Vec::new(),
            });
        }
        holders.shuffle(&mut self.random);
        holders
    }

    /// Fills the window with requests for `download`, and returns them by peer.
    pub fn select_requests(
        &mut self,
        now: Timestamp,
        download: &Download,
        links: &Links,
        timing: &Timing,
    ) -> Vec<(PeerKey, Vec<u32>)> {
        // A wide window shows that frames wait for a core, so it is refilled with fewer and longer ones.
        // The last chunks must not wait in long queues, so the factor falls toward the end.
        let factor_max =
            f64::from(download.availability.get_missing_count()) / MISSING_CHUNKS_PER_FACTOR;
        let window_factor = links.get_window_factor().min(factor_max).max(1.0);
        let batch_len = window_factor as usize;
        let room_min = REFILL_SHARE * (1.0 - 1.0 / window_factor);
        if self.get_room(download.is_live) <= if download.is_live { room_min } else { 0.0 } {
            self.has_deferred_requests |= download.is_live;
            return Vec::new();
        }
        let mut pending = self.list_pending(download, links, timing);
        let mut holders = self.list_holders(now, download, &pending.reserved, links, timing);
        let queue_us_max = (timing.queue_us as f64 * 1.5)
            .max((self.reply_delay_us * 1.5).min(timing.deadline_us as f64 / 50.0))
            * window_factor;
        let remaining_us = f64::from(download.availability.get_missing_count())
            * links.get_download_chunk_us()
            + queue_us_max;
        while self.get_room(download.is_live) > 0.0 {
            let Some(holder) = select_holder(&mut holders, batch_len, queue_us_max, remaining_us)
            else {
                break;
            };
            let needs_second_peer = self.can_hedge && !holder.is_proven;
            let is_tentative =
                |index| needs_second_peer && download.availability.was_requested(index);
            let reserve_chunk = |index: &u32| pending.insert_chunk(*index, is_tentative(*index));
            let Some(index) = std::iter::from_fn(|| holder.candidates.pop()).find(reserve_chunk)
            else {
                continue;
            };
            holder.selected.push(index);
            holder.open_count += 1;
            let Download { id, is_live, .. } = *download;
            let request = OpenRequest {
                id,
                index,
                sent_at: now,
                depth: holder.open_count,
                is_live,
                is_expired: false,
                is_tentative: is_tentative(index),
                is_parked: false,
            };
            self.servers[holder.peer].requests.push_back(request);
            let load = links.get_request_load(holder.link, timing);
            let unused_load =
                get_load_max(holder.service_us, links) - load * f64::from(holder.open_count - 1);
            self.loads[usize::from(!is_live)] += unused_load.clamp(0.0, load);
        }
        let has_unrequested = |it: &Holder| {
            !it.link.get_policy().is_fallback
                && it.candidates.iter().any(|index| !pending.reserved.contains(*index))
        };
        self.has_deferred_requests |= download.is_live && holders.iter().any(has_unrequested);
        holders
            .into_iter()
            .filter(|it| !it.selected.is_empty())
            .map(|it| (it.peer, it.selected))
            .collect()
    }
}

/// Returns the estimate for `link`. Without a sample, the peer is expected to fill its share of the
/// downlink. It never fills more than all of it, and a recent offender is asked last.
fn get_service_us(link: &Link, measured_us: Option<f64>, links: &Links, timing: &Timing) -> f64 {
    let queue_us = timing.queue_us as f64;
    let full_rate_us =
        links.get_download_chunk_us() * queue_us / (queue_us + link.get_rtt_us() as f64);
    let default_us =
        (full_rate_us / link.get_policy().downlink_share.max(0.01)).min(queue_us * 0.4);
    let penalty_us = if link.is_in_good_standing() { 0.0 } else { timing.deadline_us as f64 / 4.0 };
    measured_us.unwrap_or(default_us).max(full_rate_us) + penalty_us
}

/// Returns the lower bound for a peer's next sample that its `oldest` unanswered request gives.
fn get_service_bound_us(now: Timestamp, oldest: Option<&OpenRequest>, link: &Link) -> f64 {
    oldest.map_or(0.0, |it| {
        (now - it.sent_at).saturating_sub(link.get_rtt_us()) as f64 / f64::from(it.depth)
    })
}

/// Returns the largest part of the window that the requests to one peer take. A slow peer fills
/// little of the downlink, and must leave room for others, unless the downlink is the cause.
fn get_load_max(service_us: f64, links: &Links) -> f64 {
    if links.has_inbound_queue() {
        return f64::INFINITY;
    }
    PEER_RATE_MARGIN * links.get_download_chunk_us() / service_us
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use witness_commitment::SecretKey;

    use super::*;

    #[test]
    fn only_the_last_chunks_keep_their_short_timeout_without_duplicate_budget() {
        let peer = slotmap::SlotMap::<PeerKey, ()>::with_key().insert(());
        let (mut links, timing) = (Links::new(), Timing::new(1_500_000, 1000));
        links.add_link(0, peer, SecretKey::from_bytes([1; 32]).get_public_key());
        let now = links[peer].get_rtt_us() + timing.deadline_us / 8;
        links.adjust_rates(now, true, &timing);
        let id = CommitmentId { height: 1, digest: Default::default() };
        for is_finishing in [false, true] {
            let mut scheduler = Scheduler::new(ChaCha8Rng::seed_from_u64(1));
            scheduler.add_peer(peer);
            while scheduler.has_duplicate_budget() {
                scheduler.record_chunk(false);
            }
            scheduler.add_parked_request(0, peer, id);
            scheduler.expire_requests(now, &[id], is_finishing, &links, &timing);
            assert_eq!(scheduler.has_unexpired_request(id), !is_finishing);
        }
    }
}
