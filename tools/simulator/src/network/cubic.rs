//! CUBIC as Linux runs it: slow start with HyStart's delay exit, the cubic and Reno-friendly growth
//! of RFC 9438, and the window validation of RFC 2861. Windows are in segments.

use super::congestion::Acknowledgment;
use crate::calibration::{INITIAL_WINDOW_SEGMENTS, MSS_BYTES};
use crate::time::{MILLISECOND, Nanos, to_seconds};

const BETA: f64 = 0.7;
const CUBIC_SCALE: f64 = 0.4;
const RENO_SEGMENTS_PER_RTT: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);
const HYSTART_WINDOW_MIN: f64 = 16.0;

pub struct Cubic {
    window: f64,
    slow_start_threshold: f64,
    decays_when_idle: bool,
    last_send_at: Nanos,
    usage: WindowUsage,
    /// The window before the last reduction.
    window_max: f64,
    epoch: Option<Epoch>,
    /// Acknowledgments of bursts sent before this time do not change the window.
    recovery_start: Nanos,
    /// HyStart takes one RTT sample a round: from the first burst sent after this time.
    round_start: Nanos,
    has_hystart_exited: bool,
}

/// How much of the window the sender has used.
#[derive(Default)]
struct WindowUsage {
    /// `is_limited` and `peak` describe one round trip, which ends at this time.
    round_end: Nanos,
    is_limited: bool,
    peak: f64,
    /// When the window last limited the sender or decayed.
    validated_at: Nanos,
    peak_since_validation: f64,
}

/// A period of congestion avoidance.
struct Epoch {
    start: Nanos,
    plateau_window: f64,
    plateau_seconds: f64,
    reno_window: f64,
}

fn to_segments(byte_count: u64) -> f64 {
    byte_count as f64 / f64::from(MSS_BYTES)
}

impl Cubic {
    pub fn new(now: Nanos, decays_when_idle: bool) -> Self {
        Self {
            window: INITIAL_WINDOW_SEGMENTS,
            slow_start_threshold: f64::INFINITY,
            decays_when_idle,
            last_send_at: now,
            usage: WindowUsage { validated_at: now, ..WindowUsage::default() },
            window_max: 0.0,
            epoch: None,
            recovery_start: 0,
            round_start: 0,
            has_hystart_exited: false,
        }
    }

    pub fn get_window_bytes(&self) -> u64 {
        (self.window * f64::from(MSS_BYTES)) as u64
    }

    pub fn set_window_bytes(&mut self, window_bytes: u64) {
        self.window = to_segments(window_bytes);
    }

    /// Halves the window for each retransmission timeout that the connection was idle.
    pub fn restart_after_idle(&mut self, now: Nanos, retransmission_timeout: Nanos) {
        let idle_time = now - self.last_send_at;
        self.last_send_at = now;
        if let Some(epoch) = &mut self.epoch {
            epoch.start = (epoch.start + idle_time).min(now);
        }
        if self.decays_when_idle && idle_time > retransmission_timeout {
            let halving_count = (idle_time / retransmission_timeout).min(32);
            self.decay_window(now, self.window / (1u64 << halving_count) as f64);
        }
    }

    /// Records a transmission, and decays a window that was unused for a retransmission timeout.
    pub fn record_send(&mut self, now: Nanos, in_flight: u64, rtt: Nanos, timeout: Nanos) {
        self.last_send_at = now;
        let in_flight = to_segments(in_flight);
        let usage = &mut self.usage;
        if now >= usage.round_end || (!usage.is_limited && in_flight > usage.peak) {
            (usage.round_end, usage.is_limited, usage.peak) = (now + rtt, false, in_flight);
        }
        if self.is_window_limited() {
            (self.usage.validated_at, self.usage.peak_since_validation) = (now, 0.0);
            return;
        }
        self.usage.peak_since_validation = self.usage.peak_since_validation.max(in_flight);
        if self.decays_when_idle && now - self.usage.validated_at >= timeout {
            let used_window = self.usage.peak_since_validation.max(INITIAL_WINDOW_SEGMENTS);
            self.decay_window(now, (self.window + used_window) / 2.0);
        }
    }

    /// Records that data is waiting for the window.
    pub fn record_window_limit(&mut self, now: Nanos, rtt: Nanos) {
        let peak = self.window;
        self.usage = WindowUsage {
            round_end: now + rtt,
            is_limited: true,
            peak,
            validated_at: now,
            peak_since_validation: 0.0,
        };
    }

    pub fn handle_acknowledgment(&mut self, now: Nanos, acknowledgment: &Acknowledgment) {
        if acknowledgment.sent_at < self.recovery_start {
            return;
        }
        if acknowledgment.has_loss {
            self.reduce_threshold(now);
            self.window = self.slow_start_threshold;
            return;
        }
        self.update_hystart(now, acknowledgment);
        if !self.is_window_limited() {
            return;
        }
        let acknowledged = to_segments(acknowledgment.byte_count);
        if self.window < self.slow_start_threshold {
            self.window = (self.window + acknowledged).min(self.slow_start_threshold);
        } else {
            self.avoid_congestion(now, acknowledged, acknowledgment.base_rtt);
        }
    }

    pub fn handle_retransmission_timeout(&mut self, now: Nanos) {
        self.reduce_threshold(now);
        (self.window, self.window_max, self.has_hystart_exited) = (1.0, 0.0, false);
    }

    fn is_window_limited(&self) -> bool {
        self.usage.is_limited
            || (self.window < self.slow_start_threshold && self.window < 2.0 * self.usage.peak)
    }

    fn decay_window(&mut self, now: Nanos, window: f64) {
        self.slow_start_threshold = self.slow_start_threshold.max(0.75 * self.window);
        self.window = self.window.min(window.max(INITIAL_WINDOW_SEGMENTS));
        (self.usage.validated_at, self.usage.peak_since_validation) = (now, 0.0);
    }

    fn reduce_threshold(&mut self, now: Nanos) {
        // Fast convergence: a flow whose peak is falling releases more bandwidth.
        let factor = if self.window < self.window_max { (1.0 + BETA) / 2.0 } else { 1.0 };
        self.window_max = self.window * factor;
        self.slow_start_threshold = (self.window * BETA).max(2.0);
        (self.epoch, self.recovery_start) = (None, now);
    }

    fn update_hystart(&mut self, now: Nanos, acknowledgment: &Acknowledgment) {
        if acknowledgment.sent_at < self.round_start {
            return;
        }
        self.round_start = now;
        let margin = (acknowledgment.base_rtt / 8).clamp(4 * MILLISECOND, 16 * MILLISECOND);
        if !self.has_hystart_exited
            && (HYSTART_WINDOW_MIN..self.slow_start_threshold).contains(&self.window)
            && now - acknowledgment.sent_at > acknowledgment.base_rtt + margin
        {
            (self.slow_start_threshold, self.has_hystart_exited) = (self.window, true);
        }
    }

    fn avoid_congestion(&mut self, now: Nanos, acknowledged: f64, base_rtt: Nanos) {
        let (window, window_max) = (self.window, self.window_max);
        let epoch = self.epoch.get_or_insert_with(|| Epoch {
            start: now,
            plateau_window: window_max.max(window),
            plateau_seconds: ((window_max - window).max(0.0) / CUBIC_SCALE).cbrt(),
            reno_window: window,
        });
        epoch.reno_window += RENO_SEGMENTS_PER_RTT * acknowledged / window;
        let seconds = to_seconds(now - epoch.start + base_rtt) - epoch.plateau_seconds;
        let target = (epoch.plateau_window + CUBIC_SCALE * seconds.powi(3)).max(epoch.reno_window);
        // Before the first loss Linux grows the window by at least 5% a round trip.
        let growth_min = if window_max == 0.0 { 0.05 } else { 0.0 };
        self.window += acknowledged * ((target - window) / window).clamp(growth_min, 0.5);
    }
}
