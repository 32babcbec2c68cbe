//! Requests ahead of the data, for links on which a round trip per hop would take too long.
//!
//! An origin tells each peer which chunks it will send, and when. Every other node tells its peers
//! when it expects the chunks that it has requested. They may request those at once, and their
//! requests are parked until the chunks arrive. So requests cross the network ahead of the chunks,
//! and a hop costs a chunk one one-way delay instead of three.
//!
//! The rest of the crate reaches it through [`Sources`] for each peer, [`Forecasts`] and
//! [`Transfer::exchange_forecasts`] for each witness, and [`ReplyPriority`] for each client.

mod early_push;
mod origin;
mod peer;
mod planner;
mod priority;
mod report;
mod schedule;
mod source;
mod sources;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;

use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_primitives::{FrameClass, PeerKey, PeerMap, Timestamp};
use witness_wire::{ChunkScheme, ChunkSet, Forecast};

use self::origin::OriginPlan;
use self::peer::{FRAME_REPORT_COUNT, PeerForecast, REPORTS_PER_CHUNK_MAX};
use self::planner::{Changes, Due, Planner};
pub(crate) use self::priority::ReplyPriority;
use self::report::{Outlook, compute_reply_interval_us};
use self::source::Source;
pub(crate) use self::sources::Sources;
use self::timeline::Timeline;
use crate::outbox::Outbox;
use crate::transfer::Transfer;
use witness_link::{INBOUND, Link, Links, Timing};

/// Keeps a frame far below the limit of its length.
const FRAME_CHUNKS_MAX: usize = 2048;
/// The lead time starts at this multiple of `queue_us`, grows at this rate, and ends at this part
/// of the deadline.
const FIRST_LEAD_QUEUES: f64 = 9.1;
const LEAD_GROWTH: f64 = 3.4;
const LEAD_DEADLINE_SHARE: f64 = 0.3;
/// A peer is served last if its own replies take this multiple of `queue_us` each.
const SLOW_SERVICE_QUEUES: f64 = 1.8;
/// In slow start, a peer's keepalives can wait behind this many chunks.
const KEEPALIVE_BACKLOG_CHUNK_COUNT: u32 = 32;

/// When a chunk is expected, in microseconds. The time is infinite if it is unknown.
#[derive(Clone, Copy, Debug)]
struct Arrival {
    time: f64,
    generation: u8,
}

impl Arrival {
    const UNKNOWN: Self = Self { time: f64::INFINITY, generation: 0 };

    /// Returns true if this forecast cannot depend on `other`. Along a chain of requests the
    /// generation never falls, and within one generation the time grows.
    fn precedes(self, other: Self) -> bool {
        (other.generation, self.time) < (self.generation, other.time)
    }
}

/// What one round needs to know of the node's other requests and its memory.
pub(crate) struct RoundInput {
    pub has_memory: bool,
    pub has_duplicate_budget: bool,
    /// The chunks that are expected from requests without a forecast.
    pub unplanned: ChunkSet,
}

/// The forecasts of one witness.
#[derive(Debug, Default)]
pub(crate) struct Forecasts {
    peers: PeerMap<PeerForecast>,
    /// The reports from each identity, which could otherwise reconnect for a new allowance.
    received_counts: BTreeMap<PublicKey, usize>,
    /// By chunk index, the arrival that precedes all others that this node has forecast.
    advertised_arrivals: Vec<Arrival>,
    next_round_at: Timestamp,
    /// The time of the first round.
    opened_at: f64,
    /// The time of the latest round in which the peers had to send keepalives.
    keepalives_due_until: f64,
    /// The chunks that are requested from a scattering origin, with that origin, while early pushes last.
    expected_first_copies: Vec<(PeerKey, u32)>,
    origin: OriginPlan,
}

impl Forecasts {
    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.peers.remove(peer);
        self.origin.remove_peer(peer);
    }

    pub fn reset_peer(&mut self, peer: PeerKey) {
        self.peers.get_mut(peer).into_iter().for_each(PeerForecast::reset);
    }

    /// Iterates over the peers that exchange forecasts and have scattered the witness.
    pub fn list_origins(&self) -> impl Iterator<Item = PeerKey> {
        self.peers.iter().filter(|(_, it)| it.was_origin).map(|(peer, _)| peer)
    }

    /// Stops requesting `index` from `peer`, which has rejected it, until `retry_at`.
    pub fn postpone_chunk(&mut self, peer: PeerKey, index: u32, retry_at: Timestamp) {
        self.peers.get_mut(peer).into_iter().for_each(|it| it.postpone_chunk(index, retry_at));
    }

    fn get_peer(&mut self, peer: PeerKey, chunk_count: u32) -> &mut PeerForecast {
        let entry = self.peers.entry(peer).expect("peer is connected");
        entry.or_insert_with(|| PeerForecast::new(chunk_count))
    }

    /// Returns true if the peer's keepalives have stopped. A paused peer leaves hundreds of parked
    /// requests, and as it lacks the most chunks, they would have the highest priority.
    fn is_silent(&self, source: &Source, link: &Link, links: &Links, timing: &Timing) -> bool {
        let asked_at = self.opened_at + link.get_rtt_us() as f64;
        source.get_silence_us(self.keepalives_due_until, asked_at, link, links, timing)
            > link.get_slow_start_us(INBOUND, KEEPALIVE_BACKLOG_CHUNK_COUNT)
    }

    /// Returns how long before their arrival chunks are planned. It starts low, because the first
    /// forecasts come over the shortest paths, and the peers on those would get every request.
    fn get_lead_us(&self, now: f64, timing: &Timing) -> f64 {
        (FIRST_LEAD_QUEUES * timing.queue_us as f64 + LEAD_GROWTH * (now - self.opened_at))
            .min(LEAD_DEADLINE_SHARE * timing.deadline_us as f64)
    }
}

/// Returns false if `forecast` names an index beyond `chunk_count`, or reports a chunk twice.
fn has_valid_indexes(forecast: &Forecast, chunk_count: u32) -> bool {
    let [mut expected, mut delayed] = [ChunkSet::default(), ChunkSet::default()];
    forecast.chunks.iter().all(|it| it.index < chunk_count && expected.insert(it.index))
        && forecast
            .downstream_delays
            .iter()
            .all(|it| it.index < chunk_count && delayed.insert(it.index))
        && forecast.cancelled_indexes.iter().all(|index| *index < chunk_count)
        && forecast.offer.progress.chunks.words.len() <= chunk_count.div_ceil(64) as usize
}

impl Transfer {
    pub fn receive_forecast<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        forecast: &Forecast,
        outbox: &mut Outbox<S>,
    ) -> FrameClass {
        let cancelled = self.queue.remove_requests(peer, &forecast.cancelled_indexes);
        outbox.reject_requests(now, peer, self.id, &cancelled);
        let link = &outbox.links[peer];
        if !link.exchanges_forecasts() || !self.lifecycle.is_live() {
            return FrameClass::Control;
        }
        let chunk_count = self.availability.get_chunk_count();
        if !has_valid_indexes(forecast, chunk_count) {
            return FrameClass::Useless;
        }
        self.queue.get_priority_mut(peer).apply_forecast(
            now,
            forecast,
            chunk_count,
            &outbox.timing,
        );
        let wait_us = link.get_wait_us(now, forecast.offer.progress.link.sent_at_us);
        let state = self.forecasts.get_peer(peer, chunk_count);
        state.add_forecast(now.saturating_sub(wait_us) as f64, forecast, &outbox.timing);
        let received_count = self.forecasts.received_counts.entry(link.get_identity()).or_default();
        *received_count += FRAME_REPORT_COUNT
            + forecast.downstream_delays.len()
            + forecast.chunks.len()
            + forecast.cancelled_indexes.len();
        match *received_count <= REPORTS_PER_CHUNK_MAX * chunk_count as usize {
            true => FrameClass::Useful,
            false => FrameClass::Control,
        }
    }

    /// Returns true if a peer expects a chunk of this witness.
    pub fn has_forecast(&self) -> bool {
        self.forecasts.peers.values().any(PeerForecast::has_forecast)
    }

    /// Returns true if this node is an origin that has first copies left to send.
    pub fn is_scattering(&self) -> bool {
        self.scatter.is_some() && (self.has_unsent_chunks() || !self.is_complete())
    }

    /// Requests chunks of a live witness from the peers that exchange forecasts, and sends them
    /// this node's forecast.
    pub fn exchange_forecasts<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        input: &RoundInput,
        sources: &mut Sources,
        outbox: &mut Outbox<S>,
    ) {
        if now < self.forecasts.next_round_at {
            return;
        }
        let peers = self.start_round(now, sources, &outbox.links, &outbox.timing);
        let former = self.forecasts.peers.iter().map(|(peer, _)| peer);
        for peer in former.filter(|peer| peers.binary_search(peer).is_err()).collect::<Vec<_>>() {
            self.cancel_planned_requests(now, peer, sources, outbox);
        }
        if peers.is_empty() {
            self.forecasts.origin = OriginPlan::default();
            return;
        }
        if self.is_complete_at(&peers) {
            return;
        }
        if self.has_unsent_chunks() && self.servable.is_some() {
            self.plan_first_copies(now, sources, outbox);
        }
        let Outbox { links, timing, .. } = &*outbox;
        let mut planner = Planner::new(now, self, &peers, input, sources, links, timing);
        if input.has_memory && !self.is_complete() {
            planner.select_requests(&input.unplanned, sources);
        }
        let (dues, changes) = planner.finish_round();
        self.record_advertised_arrivals(now, &dues, timing);
        for (index, due) in (0..).zip(&dues).filter_map(|(index, due)| Some((index, (*due)?))) {
            self.queue.set_first_copy(index, self.forecasts.peers[due.peer].was_origin);
        }
        self.push_early_chunks(now, &peers, &dues, links, timing);
        if (self.is_scattering() || !self.is_complete()) && now < self.get_deadline_time(timing) {
            self.forecasts.keepalives_due_until = now as f64;
        }
        let chunk_us = CHUNK_LEN as f64 / links.get_uplink_bytes_per_us();
        for &peer in &peers {
            let source = sources.get_source(peer);
            let is_slow = source.get_service_us() > SLOW_SERVICE_QUEUES * timing.queue_us as f64
                || (source.has_failed_probe && self.scatter.is_some());
            let is_silent = self.forecasts.is_silent(source, &links[peer], links, timing);
            self.queue.set_deferred(peer, is_slow || is_silent);
            let exchange = self.availability.find_exchange(peer).expect("peer was listed");
            // An origin that has every chunk requests only probes, which must not wait in a queue.
            let missing_count = match exchange.is_origin() && exchange.is_complete() {
                true => u32::MAX,
                false => dues.len() as u32 - exchange.get_offered_count(),
            };
            self.queue.get_priority_mut(peer).update_base(
                missing_count,
                chunk_us,
                &links[peer],
                timing,
            );
        }
        let outlook = Outlook::compute(now as f64, self, dues, links, timing);
        for (peer, Changes { requested_indexes, cancelled_indexes }) in changes {
            if !requested_indexes.is_empty() {
                self.send_request(now, peer, requested_indexes, outbox);
            }
            let Outbox { links, timing, .. } = &*outbox;
            let download = (self.id, self.availability.get_missing_count());
            let interval_us =
                compute_reply_interval_us(now as f64, peer, download, sources, links, timing);
            self.send_report(now, peer, (cancelled_indexes, interval_us), &outlook, outbox);
        }
    }

    /// Returns true if neither this node nor one of `peers` lacks a chunk or scatters. The witness
    /// stays live for a deadline after that, with nothing to plan.
    fn is_complete_at(&self, peers: &[PeerKey]) -> bool {
        let mut exchanges = peers.iter().filter_map(|peer| self.availability.find_exchange(*peer));
        self.is_complete()
            && !self.is_scattering()
            && exchanges.all(|exchange| exchange.is_complete() && !exchange.is_origin())
    }

    /// Returns the peers that exchange forecasts of this witness in ascending order, and takes their offers.
    fn start_round(
        &mut self,
        now: Timestamp,
        sources: &mut Sources,
        links: &Links,
        timing: &Timing,
    ) -> Vec<PeerKey> {
        let Self { forecasts, availability, lifecycle, .. } = self;
        forecasts.next_round_at = now + timing.queue_us * 2 / 5 + links.get_loop_delay_us();
        let (chunk_count, mut peers) = (availability.get_chunk_count(), Vec::new());
        for peer in Vec::from_iter(sources.list_peers().filter(|_| lifecycle.is_live())) {
            let exchange = availability.find_exchange(peer).filter(|it| !it.is_excluded());
            let (link, Some(exchange)) = (&links[peer], exchange) else { continue };
            if forecasts.advertised_arrivals.is_empty() {
                sources.get_source(peer).reset_estimate(link, links, timing);
            }
            let state = forecasts.get_peer(peer, chunk_count);
            state.add_offers(now, link.get_heard_time() as f64, exchange, availability, timing);
            peers.push(peer);
        }
        if forecasts.advertised_arrivals.is_empty() && !peers.is_empty() {
            forecasts.advertised_arrivals.resize(chunk_count as usize, Arrival::UNKNOWN);
            forecasts.opened_at = now as f64;
        }
        peers
    }

    fn record_advertised_arrivals(
        &mut self,
        now: Timestamp,
        dues: &[Option<Due>],
        timing: &Timing,
    ) {
        let mut earliest_at = f64::INFINITY;
        for (advertised, due) in self.forecasts.advertised_arrivals.iter_mut().zip(dues) {
            if let Some(Due { arrival, is_credible: true, .. }) = *due {
                *advertised = if arrival.precedes(*advertised) { arrival } else { *advertised };
                earliest_at = earliest_at.min(arrival.time);
            } else if due.is_some_and(|it| it.is_suspect) {
                // This round retracts the forecast, which no honest one could precede.
                *advertised = Arrival::UNKNOWN;
            }
        }
        // A download whose chunks are on their way within the deadline has not stalled.
        if earliest_at < self.get_deadline_time(timing) as f64 {
            self.lifecycle.record_wait(now);
        }
    }

    fn get_deadline_time(&self, timing: &Timing) -> Timestamp {
        self.lifecycle.get_publish_time().unwrap_or(0) + timing.deadline_us
    }
}
