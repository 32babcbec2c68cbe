//! Requests ahead of the data, for links on which a round trip per hop would take too long.
//!
//! A node tells its peers when it expects the chunks that it has requested. They may request those
//! at once, and their requests are parked until the chunks arrive. So requests cross the network
//! ahead of the chunks, and a hop costs a chunk one one-way delay instead of three.

mod planner;
mod source;

use witness_commitment::CHUNK_LEN;
use witness_primitives::{FrameClass, PeerKey, PeerMap, Timestamp};
use witness_wire::{ChunkScheme, ExpectedChunk, Forecast, Message};

use self::planner::Planner;
pub(crate) use self::source::Source;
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
#[derive(Debug)]
struct PeerForecast {
    /// When the chunk would arrive here if the peer sent it as soon as it had it.
    ready_at: Vec<f64>,
    /// What the peer was last told about the chunk's arrival here.
    told_at: Vec<f64>,
    /// The queueing delay that the peer reports for its uplink, and when that report arrived.
    backlog: (f64, Timestamp),
    /// The reports received and sent.
    report_count: usize,
    sent_count: usize,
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
        self.peers.entry(peer).expect("peer is connected").or_insert_with(|| PeerForecast {
            ready_at: vec![f64::INFINITY; chunk_count as usize],
            told_at: vec![f64::INFINITY; chunk_count as usize],
            backlog: (0.0, 0),
            report_count: 0,
            sent_count: 0,
        })
    }

    /// Stops requesting `index` from `peer`, which has rejected it, until `retry_at`.
    pub fn postpone_chunk(&mut self, peer: PeerKey, index: u32, retry_at: Timestamp) {
        let ready_at = self.peers.get_mut(peer).and_then(|it| it.ready_at.get_mut(index as usize));
        ready_at.into_iter().for_each(|ready_at| *ready_at = -(retry_at as f64));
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
        let (state, booked_count) = (&mut self.forecasts, self.queue.count_booked());
        let added_count = f64::from(booked_count) - f64::from(state.booked_count);
        state.booked_count = booked_count;
        state.booked_until = (state.booked_until + added_count * chunk_us).max(now);
        let ready_us = self.queue.count_ready(&self.availability, links) as f64 * chunk_us;
        ((state.booked_until - now) * tune!("F_BOOK", 1)).max(ready_us * tune!("F_READY", 1))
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
        let period_us = (queue_us * tune!("F_PERIOD", 0.4)) as u64 + links.get_loop_delay_us();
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
            return;
        }
        self.forecasts.promised_at.resize(chunk_count as usize, f64::INFINITY);
        for &peer in &peers {
            let exchange = self.availability.find_exchange(peer).expect("peer was listed");
            let state = self.forecasts.get_peer(peer, chunk_count);
            for (index, ready_at) in (0..).zip(&mut state.ready_at) {
                if (*ready_at > now as f64 || (*ready_at < 0.0 && -*ready_at < now as f64))
                    && exchange.has_chunk(index)
                {
                    *ready_at = now as f64;
                }
            }
        }
        let backlog_us = self.update_backlog_us(now as f64, links) as u32;
        let mut planner = Planner::new(now, period_us, self, &peers, scheduler, links, timing);
        if has_memory {
            planner.select_requests(scheduler);
        }
        let (due_at, changes) = planner.finish();
        for (promised_at, due) in self.forecasts.promised_at.iter_mut().zip(&due_at) {
            *promised_at = due.map_or(*promised_at, |it| promised_at.min(it.arrives_at));
        }
        for (peer, requested_indexes, cancelled_indexes) in changes {
            if !requested_indexes.is_empty() {
                self.send_request(now, peer, requested_indexes, outbox);
            }
            let exchange = self.availability.find_exchange(peer).expect("peer was listed");
            let state = self.forecasts.get_peer(peer, chunk_count);
            let mut chunks = Vec::new();
            // Corrections may use half of what the peer accepts.
            let can_correct = 2 * state.sent_count < REPORTS_PER_CHUNK_MAX * state.told_at.len();
            for ((index, told_at), due) in (0..).zip(&mut state.told_at).zip(&due_at) {
                let due = due.filter(|it| it.peer != peer && self.servable.is_some());
                let arrives_at = due.map_or(f64::INFINITY, |it| it.arrives_at);
                if chunks.len() < FRAME_CHUNKS_MAX
                    && !self.availability.is_held(index)
                    && (arrives_at - *told_at).abs()
                        > queue_us * tune!("F_UPDATE", 2)
                            + (arrives_at.min(*told_at) - now as f64).clamp(0.0, 1e9)
                                * tune!("F_UPDR", 0.2)
                    && (can_correct || told_at.is_infinite())
                    && !exchange.has_chunk(index)
                {
                    *told_at = arrives_at;
                    chunks.push(ExpectedChunk { index, due_in_us: (*told_at - now as f64) as u32 });
                }
            }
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
