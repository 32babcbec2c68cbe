//! The forecasts of one witness that were exchanged with one peer.

use witness_primitives::Timestamp;
use witness_wire::{ChunkSet, ExpectedChunk, Forecast, iterate_word};

use super::timeline::INTERVAL_COUNT;
use super::{Arrival, FRAME_CHUNKS_MAX};
use crate::availability::{Availability, Exchange};
use crate::timing::Timing;

/// How often a peer may report each chunk before its forecasts count as control traffic.
pub(super) const REPORTS_PER_CHUNK_MAX: usize = 32;
/// The fixed part of a frame, in reports.
pub(super) const FRAME_REPORT_COUNT: usize = 16;
/// A forecast is corrected beyond this multiple of `queue_us`, plus this part of the remaining time.
const TOLERANCE_QUEUES: f64 = 1.5;
const TOLERANCE_SHARE: f64 = 0.1;
/// An offer that is this multiple of `queue_us` away from its forecast contradicts it.
const ERROR_QUEUES_MAX: f64 = 6.0;

#[derive(Debug, Default)]
pub(super) struct PeerForecast {
    /// By chunk index: when it would arrive here if the peer sent it as soon as it had it.
    received: Vec<Arrival>,
    /// By chunk index: what the peer was last told about its arrival here.
    sent: Vec<Arrival>,
    /// The offered chunks that may be requested.
    held: ChunkSet,
    /// An earlier forecast whose chunk is not offered counts as retracted.
    expired_before: f64,
    /// The peer is scattering. It offers every chunk, but only its forecasts count.
    pub is_origin: bool,
    pub was_origin: bool,
    /// When the peer claimed the whole witness, if it had not forecast most of the missing chunks.
    pub claimed_at: Option<f64>,
    /// The chunks that the peer has rejected. They are not requested again before `retry_at`.
    rejected: ChunkSet,
    retry_at: Timestamp,
    /// The queue that the peer expects in its uplink, by interval from `backlog_reported_at`.
    backlogs_us: Vec<f64>,
    backlog_interval_us: f64,
    backlog_reported_at: f64,
    /// The reports received and sent, and when the latest frame was sent.
    received_count: usize,
    sent_count: usize,
    sent_at: Timestamp,
}

impl PeerForecast {
    pub fn new(chunk_count: u32) -> Self {
        let unknown = vec![Arrival::UNKNOWN; chunk_count as usize];
        Self { received: unknown.clone(), sent: unknown, ..Self::default() }
    }

    /// Voids the forecasts in both directions. The limit on their number stays.
    pub fn reset(&mut self) {
        self.received.fill(Arrival::UNKNOWN);
        self.sent.fill(Arrival::UNKNOWN);
        self.held = ChunkSet::default();
    }

    pub fn is_held(&self, index: u32) -> bool {
        self.held.contains(index)
    }

    pub fn is_rejected(&self, index: u32) -> bool {
        self.rejected.contains(index)
    }

    pub fn has_forecast(&self) -> bool {
        self.received.iter().any(|it| it.time.is_finite())
    }

    /// Returns the forecast for chunk `index`, or the time of its offer.
    pub fn get_arrival(&self, index: u32) -> Arrival {
        let arrival = self.received[index as usize];
        let is_expired = arrival.time < self.expired_before && !self.is_held(index);
        if is_expired { Arrival { time: f64::INFINITY, ..arrival } } else { arrival }
    }

    /// Returns how long a chunk that is ready at `time` waits for the peer's uplink.
    pub fn get_backlog_us(&self, time: f64) -> f64 {
        let position = ((time - self.backlog_reported_at) / self.backlog_interval_us) as usize;
        self.backlogs_us.get(position).copied().unwrap_or(0.0)
    }

    pub fn get_peak_backlog_us(&self) -> f64 {
        self.backlogs_us.iter().copied().fold(0.0, f64::max)
    }

    pub fn postpone_chunk(&mut self, index: u32, retry_at: Timestamp) {
        if (index as usize) < self.received.len() {
            self.rejected.insert(index);
            self.retry_at = retry_at;
        }
    }

    /// Takes a frame that would have arrived at `heard_at` without any queue. Returns false if the
    /// peer has sent more reports than the witness needs.
    pub fn add_forecast(&mut self, heard_at: f64, forecast: &Forecast, timing: &Timing) -> bool {
        let backlog_us_max = timing.deadline_us as f64 / 3.0;
        let backlogs_us = forecast.backlogs_us.iter().take(INTERVAL_COUNT);
        self.backlogs_us = backlogs_us.map(|it| f64::from(*it).min(backlog_us_max)).collect();
        self.backlog_interval_us = forecast.backlog_interval_us.into();
        self.backlog_reported_at = heard_at;
        for &ExpectedChunk { index, due_in_us, generation } in &forecast.chunks {
            let time = match due_in_us {
                u32::MAX => f64::INFINITY,
                _ => heard_at + f64::from(due_in_us),
            };
            let arrival = self.received.get_mut(index as usize);
            if let Some(arrival) = arrival.filter(|_| !self.held.contains(index)) {
                *arrival = Arrival { time, generation };
            }
        }
        self.received_count += FRAME_REPORT_COUNT
            + forecast.backlogs_us.len().saturating_sub(INTERVAL_COUNT)
            + forecast.chunks.len()
            + forecast.cancelled_indexes.len();
        self.received_count <= REPORTS_PER_CHUNK_MAX * self.received.len()
    }

    /// Replaces the forecasts of the chunks that the peer has offered up to `heard_at`.
    pub fn add_offers(
        &mut self,
        now: Timestamp,
        heard_at: f64,
        exchange: &Exchange,
        availability: &Availability,
        timing: &Timing,
    ) {
        let error_us_max = ERROR_QUEUES_MAX * timing.queue_us as f64;
        if now > self.retry_at {
            self.rejected = ChunkSet::default();
        }
        self.expired_before = heard_at - error_us_max;
        self.is_origin = exchange.is_origin();
        self.was_origin |= self.is_origin;
        let word_count = if self.is_origin { 0 } else { self.received.len().div_ceil(64) };
        let mut unexpected_count = 0;
        for word_index in 0..word_count {
            let bits = self.held.insert_word(word_index, exchange.get_offered_word(word_index));
            for index in iterate_word(word_index, bits) {
                let time = std::mem::replace(&mut self.received[index as usize].time, heard_at);
                unexpected_count +=
                    u32::from(time > heard_at + error_us_max && !availability.is_held(index));
            }
        }
        if exchange.is_complete()
            && !self.was_origin
            && 2 * unexpected_count > availability.get_missing_count()
        {
            self.claimed_at = Some(now as f64);
        }
    }

    /// Returns those of `arrivals` that differ from what the peer was told. An infinite time
    /// retracts a forecast.
    pub fn take_reports(
        &mut self,
        now: f64,
        arrivals: impl Iterator<Item = (u32, Arrival)>,
        timing: &Timing,
    ) -> Vec<ExpectedChunk> {
        // Corrections may use half of what the peer accepts.
        let can_correct = 2 * self.sent_count < REPORTS_PER_CHUNK_MAX * self.sent.len();
        let take_report = |(index, arrival): (u32, Arrival)| {
            let (sent, Arrival { time, generation }) = (&mut self.sent[index as usize], arrival);
            let tolerance_us = TOLERANCE_QUEUES * timing.queue_us as f64
                + TOLERANCE_SHARE * (time.min(sent.time) - now).max(0.0);
            let has_changed = match (sent.time.is_finite(), time.is_finite()) {
                (true, true) => {
                    can_correct
                        && (generation > sent.generation || (time - sent.time).abs() > tolerance_us)
                }
                (true, false) => can_correct,
                (false, is_expected) => is_expected,
            };
            has_changed.then(|| {
                *sent = arrival;
                ExpectedChunk { index, due_in_us: (time - now) as u32, generation }
            })
        };
        arrivals.filter_map(take_report).take(FRAME_CHUNKS_MAX).collect()
    }

    /// Returns true if the peer would count a further frame without reports as useful.
    pub fn has_frame_allowance(&self) -> bool {
        self.sent_count + FRAME_REPORT_COUNT <= REPORTS_PER_CHUNK_MAX * self.sent.len()
    }

    pub fn get_send_time(&self) -> Timestamp {
        self.sent_at
    }

    pub fn record_send(&mut self, now: Timestamp, report_count: usize) {
        self.sent_count += FRAME_REPORT_COUNT + report_count;
        self.sent_at = now;
    }
}
