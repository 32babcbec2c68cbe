//! The forecasts of one witness that were exchanged with one peer.

use witness_link::Timing;
use witness_primitives::Timestamp;
use witness_wire::{ChunkSet, DownstreamDelay, ExpectedChunk, Forecast, iterate_word};

use super::{Arrival, FRAME_CHUNKS_MAX};
use crate::availability::{Availability, Exchange};

/// How often a peer may report each chunk before its forecasts count as control traffic.
pub(super) const REPORTS_PER_CHUNK_MAX: usize = 48;
/// The fixed part of a frame, in reports.
pub(super) const FRAME_REPORT_COUNT: usize = 16;
/// A forecast is corrected beyond this multiple of `queue_us`, plus this part of the remaining time.
const TOLERANCE_QUEUES: f64 = 1.3;
const TOLERANCE_SHARE: f64 = 0.29;
/// A downstream delay is corrected beyond this multiple of `queue_us`.
const DOWNSTREAM_TOLERANCE_QUEUES: f64 = 1.8;
/// A change of the reply interval by this part is worth a frame.
const INTERVAL_TOLERANCE_SHARE: f64 = 0.13;
/// An offer that is this multiple of `queue_us` away from its forecast contradicts it.
pub(super) const ERROR_QUEUES_MAX: f64 = 3.2;

#[derive(Debug, Default)]
pub(super) struct PeerForecast {
    /// By chunk index: when the peer's reply would arrive here.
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
    /// The longest queue that the peer expects in its uplink.
    pub backlog_us: f64,
    /// What was last sent to the peer as a server: the delays by chunk index, and the reply interval.
    sent_delays_us: Vec<f64>,
    sent_interval_us: f64,
    /// The reports sent, and when the latest frame was sent.
    sent_count: usize,
    sent_at: Timestamp,
}

impl PeerForecast {
    pub fn new(chunk_count: u32) -> Self {
        let unknown = vec![Arrival::UNKNOWN; chunk_count as usize];
        let sent_delays_us = vec![0.0; unknown.len()];
        Self { received: unknown.clone(), sent: unknown, sent_delays_us, ..Self::default() }
    }

    /// Voids the forecasts in both directions. The limit on their number stays.
    pub fn reset(&mut self) {
        self.received.fill(Arrival::UNKNOWN);
        self.sent.fill(Arrival::UNKNOWN);
        self.sent_delays_us.fill(0.0);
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

    /// Returns the forecast for chunk `index`, which is no earlier than its offer.
    pub fn get_arrival(&self, index: u32) -> Arrival {
        let arrival = self.received[index as usize];
        let is_expired = arrival.time < self.expired_before && !self.is_held(index);
        if is_expired { Arrival { time: f64::INFINITY, ..arrival } } else { arrival }
    }

    pub fn postpone_chunk(&mut self, index: u32, retry_at: Timestamp) {
        if (index as usize) < self.received.len() {
            self.rejected.insert(index);
            self.retry_at = retry_at;
        }
    }

    /// Takes a frame that would have arrived at `heard_at` without any queue.
    pub fn add_forecast(&mut self, heard_at: f64, forecast: &Forecast, timing: &Timing) {
        self.backlog_us = f64::from(forecast.backlog_us).min(timing.deadline_us as f64 / 3.0);
        for &ExpectedChunk { index, due_in_us, generation } in &forecast.chunks {
            let time = match due_in_us {
                u32::MAX => f64::INFINITY,
                _ => heard_at + f64::from(due_in_us),
            };
            let arrival = self.received.get_mut(index as usize);
            if let Some(arrival) =
                arrival.filter(|_| time.is_finite() || !self.held.contains(index))
            {
                *arrival = Arrival { time, generation };
            }
        }
    }

    /// Takes the chunks that the peer has offered up to `heard_at`.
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
                let arrival = &mut self.received[index as usize];
                let time = arrival.time;
                arrival.time = if time.is_finite() { time.max(heard_at) } else { heard_at };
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

    /// Corrections may use half of what the peer accepts.
    fn can_correct(&self) -> bool {
        2 * self.sent_count < REPORTS_PER_CHUNK_MAX * self.sent.len()
    }

    /// Returns those of `arrivals` that differ from what the peer was sent. An infinite time
    /// retracts a forecast. The flag marks a held chunk, whose offer counts as a forecast for `now`.
    pub fn take_reports(
        &mut self,
        now: f64,
        arrivals: impl Iterator<Item = (u32, Arrival, bool)>,
        timing: &Timing,
    ) -> Vec<ExpectedChunk> {
        let can_correct = self.can_correct();
        let take_report = |(index, arrival, is_held): (u32, Arrival, bool)| {
            let (sent, Arrival { time, generation }) = (&mut self.sent[index as usize], arrival);
            if is_held && !(now..f64::INFINITY).contains(&sent.time) {
                sent.time = now;
            }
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

    /// Returns those of `delays_us`, each with its chunk index, that differ from what the peer was sent.
    pub fn take_downstream_delays(
        &mut self,
        delays_us: impl Iterator<Item = (u32, f64)>,
        timing: &Timing,
    ) -> Vec<DownstreamDelay> {
        let count_max = if self.can_correct() { FRAME_CHUNKS_MAX } else { 0 };
        let take_delay = |(index, delay_us): (u32, f64)| {
            let sent_us = &mut self.sent_delays_us[index as usize];
            ((delay_us - *sent_us).abs() > DOWNSTREAM_TOLERANCE_QUEUES * timing.queue_us as f64)
                .then(|| {
                    *sent_us = delay_us;
                    DownstreamDelay { index, delay_ms: (delay_us / 1e3) as u16 }
                })
        };
        delays_us.filter_map(take_delay).take(count_max).collect()
    }

    pub fn has_interval_changed(&self, interval_us: f64) -> bool {
        (interval_us - self.sent_interval_us).abs() > INTERVAL_TOLERANCE_SHARE * interval_us
    }

    /// Returns true if the peer would count a further frame without reports as useful.
    pub fn has_frame_allowance(&self) -> bool {
        self.sent_count + FRAME_REPORT_COUNT <= REPORTS_PER_CHUNK_MAX * self.sent.len()
    }

    pub fn get_send_time(&self) -> Timestamp {
        self.sent_at
    }

    pub fn record_send(&mut self, now: Timestamp, report_count: usize, interval_us: f64) {
        self.sent_interval_us = interval_us;
        self.sent_count += FRAME_REPORT_COUNT + report_count;
        self.sent_at = now;
    }
}
