//! One-way delay measurement without synchronized clocks.
//!
//! `arrival time - sent_at` is the path delay plus a constant clock offset. Its excess over a
//! recent minimum is queueing delay, and the offsets cancel in the sum of both directions.

use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::{Status, Timestamp};

/// A minimum is forgotten after two windows, which bounds the error from clock drift.
const WINDOW_US: u64 = 10 * SECOND_US;
/// Caps the delays that a peer can claim, and so the timeouts that are derived from them.
pub(crate) const DELAY_US_MAX: u64 = 500 * MILLISECOND_US;
/// Assumed until the first measurement.
const INITIAL_RTT_US: u64 = 100 * MILLISECOND_US;

#[derive(Debug, Default)]
pub(crate) struct DelayEstimator {
    window_minimums: [Option<i64>; 2],
    window_end: Timestamp,
    pub measured_rtt_us: Option<u64>,
    /// Heartbeats that met no queue in either direction, since the round trip last fell. The
    /// first samples on a busy host measure its scheduler, and these tell them from a long path.
    pub confirmation_count: u32,
    /// The queueing delay of the peer's latest heartbeat.
    pub inbound_queue_us: u64,
    /// The queueing delay of this node's heartbeats, as the peer reported it.
    pub outbound_queue_us: u64,
}

impl DelayEstimator {
    pub fn observe_status(&mut self, now: Timestamp, status: &Status) {
        if now >= self.window_end {
            self.window_minimums = [None, self.window_minimums[0]];
            self.window_end = now + WINDOW_US;
        }
        let sample = now.wrapping_sub(status.sent_at) as i64;
        self.window_minimums[0] = Some(self.window_minimums[0].map_or(sample, |m| m.min(sample)));
        let minimum = self.get_min_delay_us().unwrap_or(sample);
        self.inbound_queue_us = sample.abs_diff(minimum).min(DELAY_US_MAX);
        self.outbound_queue_us = u64::from(status.queue_delay_us).min(DELAY_US_MAX);
        if let Some(reverse) = status.min_delay_us {
            let rtt_us = minimum.wrapping_add(reverse).clamp(0, DELAY_US_MAX as i64);
            let (rtt_us, tolerance_us) = (rtt_us as u64, rtt_us as u64 / 8);
            if self.measured_rtt_us.is_none_or(|previous| previous > rtt_us + tolerance_us) {
                self.confirmation_count = 0;
            } else if self.inbound_queue_us + self.outbound_queue_us <= tolerance_us {
                self.confirmation_count = self.confirmation_count.saturating_add(1);
            }
            self.measured_rtt_us = Some(rtt_us);
        }
    }

    pub fn get_min_delay_us(&self) -> Option<i64> {
        self.window_minimums.into_iter().flatten().min()
    }

    pub fn get_rtt_us(&self) -> u64 {
        self.measured_rtt_us.unwrap_or(INITIAL_RTT_US)
    }
}

/// Returns the value that `percent` of the values do not exceed. `percent` must be below 100.
pub(crate) fn get_quantile(mut values: Vec<u64>, percent: usize) -> Option<u64> {
    let rank = values.len() * percent / 100;
    (!values.is_empty()).then(|| *values.select_nth_unstable(rank).1)
}
