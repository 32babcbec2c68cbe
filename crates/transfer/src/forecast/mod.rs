//! Requests ahead of the data, for links on which a round trip per hop would take too long.
//!
//! A node tells its peers when it expects the chunks that it has requested. They may request those
//! at once, and their requests are parked until the chunks arrive. So requests cross the network
//! ahead of the chunks, and a hop costs a chunk one one-way delay instead of three.

mod planner;
mod probe;
mod source;
#[cfg(test)]
mod tests;

use witness_commitment::CHUNK_LEN;
use witness_primitives::{FrameClass, PeerKey, PeerMap, Timestamp};
use witness_wire::{ChunkScheme, ChunkSet, ExpectedChunk, Forecast, Message};

use self::planner::{Changes, Planner};
pub(crate) use self::source::Source;
use crate::availability::{Availability, Exchange};
use crate::link::Links;
use crate::outbox::Outbox;
use crate::scheduler::Scheduler;
use crate::transfer::Transfer;

/// How often a peer may report each chunk before its forecasts count as control traffic.
const REPORTS_PER_CHUNK_MAX: usize = 32;
/// Keeps a frame far below the limit of its length.
const FRAME_CHUNKS_MAX: usize = 2048;
/// The fixed part of a frame, in reports.
const FRAME_REPORT_COUNT: usize = 16;

/// The forecasts exchanged with one peer. Times are by chunk index, and infinite if unknown.
#[derive(Debug, Default)]
struct PeerForecast {
    /// When the chunk would arrive here if the peer sent it as soon as it had it.
    ready_at: Vec<f64>,
    /// What the peer was last told about the chunk's arrival here.
    told_at: Vec<f64>,
    /// The chunks that the peer has rejected. They are not requested again before `retry_at`.
    rejected: ChunkSet,
    retry_at: Timestamp,
    /// The queueing delay that the peer reports for its uplink, and when that report arrived.
    backlog: (f64, Timestamp),
    /// The reports received and sent.
    report_count: usize,
    sent_count: usize,
    /// When the peer claimed the whole witness, if it had not forecast most of the missing chunks.
    claimed_at: Option<f64>,
}

impl PeerForecast {
    fn new(chunk_count: u32) -> Self {
        let unknown = vec![f64::INFINITY; chunk_count as usize];
        Self { ready_at: unknown.clone(), told_at: unknown, ..Self::default() }
    }

    /// Replaces the forecasts of the chunks that the peer now offers. Any other forecast that
    /// precedes `expired_before` counts as retracted.
    fn add_offers(
        &mut self,
        now: Timestamp,
        exchange: &Exchange,
        availability: &Availability,
        expired_before: f64,
    ) {
        let mut unexpected_count = 0;
        if now > self.retry_at {
            self.rejected = ChunkSet::default();
        }
        for (index, ready_at) in (0..).zip(&mut self.ready_at) {
            if *ready_at < expired_before && !exchange.has_chunk(index) {
                *ready_at = (now + u64::from(u32::MAX)) as f64;
            }
            if *ready_at > now as f64 && exchange.has_chunk(index) {
                unexpected_count +=
                    u32::from(ready_at.is_infinite() && !availability.is_held(index));
                *ready_at = now as f64;
            }
        }
        if exchange.is_complete() && 2 * unexpected_count > availability.get_missing_count() {
            self.claimed_at = Some(now as f64);
        }
    }

    /// Returns those of `arrivals` that differ from what the peer was told by more than
    /// `tolerance_us` plus a fifth of the remaining time. An infinite time retracts a forecast.
    fn take_reports(
        &mut self,
        now: f64,
        tolerance_us: f64,
        arrivals: impl Iterator<Item = (u32, f64)>,
    ) -> Vec<ExpectedChunk> {
        // Corrections may use half of what the peer accepts.
        let can_correct = 2 * self.sent_count < REPORTS_PER_CHUNK_MAX * self.told_at.len();
        let take_report = |(index, arrives_at): (u32, f64)| {
            let told_at = &mut self.told_at[index as usize];
            let has_changed = match told_at.is_finite() {
                true => {
                    can_correct
                        && (arrives_at - *told_at).abs()
                            > tolerance_us + (arrives_at.min(*told_at) - now).max(0.0) / 5.0
                }
                false => arrives_at.is_finite(),
            };
            has_changed.then(|| {
                *told_at = arrives_at;
                ExpectedChunk { index, due_in_us: (arrives_at - now) as u32 }
            })
        };
        arrivals.filter_map(take_report).take(FRAME_CHUNKS_MAX).collect()
    }
}

/// The forecasts of one witness.
#[derive(Debug, Default)]
pub(crate) struct Forecasts {
    peers: PeerMap<PeerForecast>,
    /// For each chunk, the earliest arrival that any peer was told.
    promised_at: Vec<f64>,
    next_round_at: Timestamp,
    /// When the uplink would become idle if no request for this witness were parked.
    booked_until: f64,
    booked_count: u32,
}

impl Forecasts {
    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.peers.remove(peer);
    }

    /// Voids the forecasts in both directions. The limit on their number stays.
    pub fn reset_peer(&mut self, peer: PeerKey) {
        if let Some(state) = self.peers.get_mut(peer) {
            state.ready_at.fill(f64::INFINITY);
            state.told_at.fill(f64::INFINITY);
        }
    }

    fn get_peer(&mut self, peer: PeerKey, chunk_count: u32) -> &mut PeerForecast {
        self.peers
            .entry(peer)
            .expect("peer is connected")
            .or_insert_with(|| PeerForecast::new(chunk_count))
    }

    /// Stops requesting `index` from `peer`, which has rejected it, until `retry_at`.
    pub fn postpone_chunk(&mut self, peer: PeerKey, index: u32, retry_at: Timestamp) {
        if let Some(state) =
            self.peers.get_mut(peer).filter(|it| (index as usize) < it.ready_at.len())
        {
            state.rejected.insert(index);
            state.retry_at = retry_at;
        }
    }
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
        let state = self.forecasts.get_peer(peer, self.availability.get_chunk_count());
        state.backlog = (forecast.backlog_us.into(), now);
        for chunk in &forecast.chunks {
            if let Some(ready_at) = state.ready_at.get_mut(chunk.index as usize) {
                *ready_at = (link.get_heard_time() + u64::from(chunk.due_in_us)) as f64;
            }
        }
        state.report_count +=
            FRAME_REPORT_COUNT + forecast.chunks.len() + forecast.cancelled_indexes.len();
        match state.report_count <= REPORTS_PER_CHUNK_MAX * state.ready_at.len() {
            true => FrameClass::Useful,
            false => FrameClass::Control,
        }
    }

    /// Returns how long a chunk that is requested now will wait for the uplink.
    fn update_backlog_us(&mut self, now: f64, links: &Links) -> f64 {
        let chunk_us = CHUNK_LEN as f64 / links.get_uplink_bytes_per_us();
        let (state, booked_count) = (&mut self.forecasts, self.queue.count_booked(links));
        let added_count = f64::from(booked_count) - f64::from(state.booked_count);
        state.booked_count = booked_count;
        state.booked_until = (state.booked_until + added_count * chunk_us).max(now);
        let ready_us = self.queue.count_ready(&self.availability, links) as f64 * chunk_us;
        (state.booked_until - now).max(ready_us)
    }

    /// Requests chunks of a live witness from the peers that exchange forecasts, and sends them
    /// this node's forecast.
    pub fn exchange_forecasts<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        has_memory: bool,
        scheduler: &mut Scheduler,
        outbox: &mut Outbox<S>,
    ) {
        let Outbox { links, timing, .. } = &*outbox;
        if now < self.forecasts.next_round_at {
            return;
        }
        let (queue_us, chunk_count) = (timing.queue_us as f64, self.availability.get_chunk_count());
        let period_us = timing.queue_us * 2 / 5 + links.get_loop_delay_us();
        self.forecasts.next_round_at = now + period_us;
        let peers: Vec<_> = (self.availability.list_exchanges())
            .filter(|(peer, it)| links[*peer].exchanges_forecasts() && !it.is_excluded())
            .filter(|(_, it)| !it.is_origin() && self.lifecycle.is_live())
            .map(|(peer, _)| peer)
            .collect();
        for (peer, _) in self.forecasts.peers.iter().filter(|(peer, _)| !peers.contains(peer)) {
            scheduler.get_source(peer).abandon_requests(self.id);
        }
        if peers.is_empty() || (self.scatter.is_some() && self.is_complete()) {
            return self.probe_recipients(now, &peers, scheduler, outbox);
        }
        self.forecasts.promised_at.resize(chunk_count as usize, f64::INFINITY);
        for &peer in &peers {
            let exchange = self.availability.find_exchange(peer).expect("peer was listed");
            let expired_before = links[peer].get_heard_time() as f64 - 4.0 * queue_us;
            self.forecasts.get_peer(peer, chunk_count).add_offers(
                now,
                exchange,
                &self.availability,
                expired_before,
            );
        }
        let backlog_us = self.update_backlog_us(now as f64, links) as u32;
        let mut planner = Planner::new(now, period_us, self, &peers, scheduler, links, timing);
        if has_memory {
            planner.select_requests(scheduler);
        }
        let (due_at, changes) = planner.finish_round();
        for (promised_at, due) in self.forecasts.promised_at.iter_mut().zip(&due_at) {
            let due = due.filter(|it| it.is_credible);
            *promised_at = due.map_or(*promised_at, |it| promised_at.min(it.arrives_at));
        }
        // A download whose chunks are on their way within the deadline has not stalled.
        let deadline_at = self.lifecycle.get_publish_time().unwrap_or(0) + timing.deadline_us;
        if due_at.iter().flatten().any(|it| it.is_credible && it.arrives_at < deadline_at as f64)
            && self.has_forecast()
        {
            self.lifecycle.record_wait(now);
        }
        for (peer, Changes { requested_indexes, cancelled_indexes }) in changes {
            if !requested_indexes.is_empty() {
                self.send_request(now, peer, requested_indexes, outbox);
            }
            let exchange = self.availability.find_exchange(peer).expect("peer was listed");
            let state = self.forecasts.get_peer(peer, chunk_count);
            let is_needed = |index| !self.availability.is_held(index) && !exchange.has_chunk(index);
            let arrivals =
                (0..).zip(&due_at).filter(|(index, _)| is_needed(*index)).map(|(index, due)| {
                    let due = due
                        .filter(|it| it.peer != peer && it.is_credible && self.servable.is_some());
                    (index, due.map_or(f64::INFINITY, |it| it.arrives_at))
                });
            let chunks = state.take_reports(now as f64, 2.0 * queue_us, arrivals);
            let is_backlog_due = f64::from(backlog_us) > queue_us && !exchange.is_complete();
            if is_backlog_due || !chunks.is_empty() || !cancelled_indexes.is_empty() {
                state.sent_count += FRAME_REPORT_COUNT + chunks.len();
                let offer = self.build_offer(now, peer, false, outbox);
                let forecast = Forecast { offer, backlog_us, chunks, cancelled_indexes };
                outbox.send_message(now, peer, Message::Forecast(forecast));
            }
        }
    }

    /// Returns true if a peer expects a chunk of this witness.
    pub fn has_forecast(&self) -> bool {
        self.forecasts.peers.values().any(|it| it.report_count > 0)
    }
}
