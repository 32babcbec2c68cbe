//! BBR version 1 as Linux runs it: a bandwidth estimate from delivery rate samples, which sets the
//! pacing rate and the window. Application-limited samples never lower the estimate, and loss does
//! not change it. Rates are in bytes per nanosecond.

use std::collections::VecDeque;

use super::congestion::Acknowledgment;
use crate::calibration::{BURST_BYTES_MAX, INITIAL_WINDOW_SEGMENTS, MSS_BYTES};
use crate::time::{MILLISECOND, Nanos};

const STARTUP_GAIN: f64 = 2.885;
const WINDOW_GAIN: f64 = 2.0;
const PACING_GAIN_CYCLE: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
/// Startup ends after `PLATEAU_ROUND_COUNT` rounds in which the estimate grew by less than 25%.
const PLATEAU_ROUND_COUNT: u32 = 3;
/// The estimate is the maximum over two periods of `FILTER_PERIOD_ROUNDS` rounds.
const FILTER_PERIOD_ROUNDS: u32 = 5;

const INITIAL_WINDOW_BYTES: f64 = INITIAL_WINDOW_SEGMENTS * MSS_BYTES as f64;

pub struct Bbr {
    window_bytes: u64,
    base_rtt: Nanos,
    /// A restart has discarded `base_rtt`, so the next acknowledgment may raise it.
    is_rtt_expired: bool,
    /// The highest delivery rate of the current and of the previous filter period.
    rate_maxima: [f64; 2],
    filter_period: u32,
    round_count: u32,
    round_end_offset: u64,
    plateau_rate: f64,
    plateau_round_count: u32,
    /// When PROBE_BW began, or `None` during startup.
    cycle_start: Option<Nanos>,
    /// The window at the last restart, which sets the lowest pacing rate during startup.
    restart_window_bytes: f64,
    delivery: DeliveryState,
    /// Bursts are application-limited until this offset has been acknowledged.
    application_limited_offset: u64,
    /// For each burst in flight, its end offset and the delivery state when it was sent.
    in_flight: VecDeque<(u64, DeliveryState)>,
}

#[derive(Clone, Copy, Default)]
struct DeliveryState {
    acknowledged_offset: u64,
    acknowledged_at: Nanos,
    /// When the last acknowledged burst was sent.
    sent_at: Nanos,
    is_application_limited: bool,
}

impl Bbr {
    pub fn new(base_rtt: Nanos) -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES as u64,
            base_rtt,
            is_rtt_expired: false,
            rate_maxima: [0.0; 2],
            filter_period: 0,
            round_count: 0,
            round_end_offset: 0,
            plateau_rate: 0.0,
            plateau_round_count: 0,
            cycle_start: None,
            restart_window_bytes: INITIAL_WINDOW_BYTES,
            delivery: DeliveryState::default(),
            application_limited_offset: 0,
            in_flight: VecDeque::new(),
        }
    }

    /// Continues a stream that another instance or algorithm has begun.
    pub fn resume_stream(&mut self, now: Nanos, window_bytes: u64, acknowledged_offset: u64) {
        (self.window_bytes, self.restart_window_bytes) = (window_bytes, window_bytes as f64);
        self.delivery = DeliveryState {
            acknowledged_offset,
            acknowledged_at: now,
            sent_at: now,
            is_application_limited: false,
        };
    }

    /// Keeps the window and resets the estimate.
    pub fn restart_estimate(&mut self) {
        self.is_rtt_expired = true;
        self.restart_window_bytes = self.window_bytes as f64;
        (self.rate_maxima, self.cycle_start) = ([0.0; 2], None);
        (self.plateau_rate, self.plateau_round_count) = (0.0, 0);
    }

    pub fn get_window_bytes(&self) -> u64 {
        self.window_bytes
    }

    pub fn get_pacing_rate(&self, now: Nanos) -> f64 {
        match self.cycle_start {
            None => {
                STARTUP_GAIN * self.get_rate().max(self.restart_window_bytes / self.base_rtt as f64)
            }
            Some(start) => {
                // The cycle is entered at its draining phase, which stands in for the DRAIN state.
                let phase = ((now - start) / self.base_rtt + 1) as usize % PACING_GAIN_CYCLE.len();
                PACING_GAIN_CYCLE[phase] * self.get_rate()
            }
        }
    }

    /// Returns the size of the packet trains that the pacer releases: one millisecond of data.
    pub fn get_quantum_bytes(pacing_rate: f64) -> u32 {
        ((pacing_rate * MILLISECOND as f64) as u32).clamp(2 * MSS_BYTES, BURST_BYTES_MAX)
    }

    /// Records that the sender had nothing to send at `sent_offset` although the window had room.
    pub fn record_application_limit(&mut self, sent_offset: u64) {
        self.application_limited_offset = sent_offset + 1;
    }

    /// Records a burst that will be acknowledged on its own.
    pub fn record_send(&mut self, now: Nanos, end_offset: u64) {
        if self.in_flight.is_empty() {
            (self.delivery.acknowledged_at, self.delivery.sent_at) = (now, now);
        }
        let is_application_limited =
            self.delivery.acknowledged_offset <= self.application_limited_offset;
        let state = DeliveryState { is_application_limited, ..self.delivery };
        self.in_flight.push_back((end_offset, state));
    }

    pub fn handle_acknowledgment(&mut self, now: Nanos, acknowledgment: &Acknowledgment) {
        if std::mem::take(&mut self.is_rtt_expired) || acknowledgment.base_rtt < self.base_rtt {
            self.base_rtt = acknowledgment.base_rtt;
        }
        let offset = self.delivery.acknowledged_offset + acknowledgment.byte_count;
        self.delivery.acknowledged_offset = offset;
        (self.delivery.acknowledged_at, self.delivery.sent_at) = (now, acknowledgment.sent_at);
        let mut prior = None;
        while let Some((_, state)) = self.in_flight.pop_front_if(|burst| burst.0 <= offset) {
            prior = Some(state);
        }
        let Some(prior) = prior else { return };

        let is_round_start = prior.acknowledged_offset >= self.round_end_offset;
        if is_round_start {
            (self.round_end_offset, self.round_count) = (offset, self.round_count + 1);
        }
        let send_interval = acknowledgment.sent_at.saturating_sub(prior.sent_at);
        let interval = send_interval.max(now - prior.acknowledged_at).max(self.base_rtt);
        let rate = (offset - prior.acknowledged_offset) as f64 / interval as f64;
        if !prior.is_application_limited || rate >= self.get_rate() {
            self.record_rate(rate);
        }
        if is_round_start && !prior.is_application_limited && self.cycle_start.is_none() {
            self.detect_plateau(now);
        }
        self.update_window(now, acknowledgment.byte_count);
    }

    /// Keeps the estimate, as Linux does, and restores the window within a round trip.
    pub fn handle_retransmission_timeout(&mut self) {
        self.in_flight.clear();
    }

    fn get_rate(&self) -> f64 {
        self.rate_maxima[0].max(self.rate_maxima[1])
    }

    fn record_rate(&mut self, rate: f64) {
        let period = self.round_count / FILTER_PERIOD_ROUNDS;
        self.rate_maxima = match period - self.filter_period {
            0 => [self.rate_maxima[0].max(rate), self.rate_maxima[1]],
            1 | 2 => [rate, self.rate_maxima[0]],
            _ => [rate, 0.0],
        };
        self.filter_period = period;
    }

    fn detect_plateau(&mut self, now: Nanos) {
        if self.get_rate() >= 1.25 * self.plateau_rate {
            (self.plateau_rate, self.plateau_round_count) = (self.get_rate(), 0);
        } else {
            self.plateau_round_count += 1;
            self.cycle_start = (self.plateau_round_count >= PLATEAU_ROUND_COUNT).then_some(now);
        }
    }

    fn update_window(&mut self, now: Nanos, acknowledged_bytes: u64) {
        let gain = if self.cycle_start.is_some() { WINDOW_GAIN } else { STARTUP_GAIN };
        let quantum_bytes = u64::from(Self::get_quantum_bytes(self.get_pacing_rate(now)));
        let target = (gain * self.get_rate() * self.base_rtt as f64) as u64 + 3 * quantum_bytes;
        if self.cycle_start.is_some() {
            self.window_bytes = (self.window_bytes + acknowledged_bytes).min(target);
        } else if self.window_bytes < target {
            self.window_bytes += acknowledged_bytes;
        }
    }
}
