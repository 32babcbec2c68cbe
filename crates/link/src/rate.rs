//! The rate of one direction of this node's link, estimated from queueing delay.
//!
//! A queue in the node's own link or event loop delays the frames of all peers. So the estimate falls
//! only if most peers see a standing queue: neither one slow path nor a faulty fifth can lower it.

use witness_commitment::CHUNK_LEN;
use witness_primitives::{SECOND_US, Timestamp};

use crate::plateau::Load;

/// A link that carries less than this part of its rate is underused.
const USED_SHARE_MIN: f64 = 0.88;
/// The estimate falls if a larger part of the peers sees a queue.
const QUEUED_PEER_SHARE: f64 = 0.9;

/// Above the configured rate, the estimate exceeds the measured throughput by at most this factor.
const PROBE_FACTOR: f64 = 1.1;

/// One chunk a second.
const BYTES_PER_US_MIN: f64 = CHUNK_LEN as f64 / SECOND_US as f64;

/// What one period has shown.
#[derive(Debug, Default)]
struct Period {
    started_at: Timestamp,
    queued_peer_count: u32,
    peer_count: u32,
    byte_count: u64,
    was_limiting: bool,
    had_backlog: bool,
}

impl Period {
    fn get_bytes_per_us(&self, now: Timestamp) -> f64 {
        self.byte_count as f64 / (now - self.started_at).max(1) as f64
    }
}

#[derive(Debug)]
pub(crate) struct RateEstimate {
    bytes_per_us: f64,
    configured_bytes_per_us: f64,
    bytes_per_us_max: f64,
    /// The estimate after the latest period in which most peers saw no queue.
    unqueued_bytes_per_us: f64,
    period: Period,
}

impl RateEstimate {
    /// The estimate starts at `configured_bytes_per_us`, and returns there while the link is idle.
    pub fn new(configured_bytes_per_us: f64, bytes_per_us_max: f64) -> Self {
        let (bytes_per_us, period) = (configured_bytes_per_us, Period::default());
        Self {
            bytes_per_us,
            configured_bytes_per_us,
            bytes_per_us_max,
            unqueued_bytes_per_us: bytes_per_us,
            period,
        }
    }

    pub fn get_bytes_per_us(&self) -> f64 {
        self.bytes_per_us
    }

    pub fn restore_rate(&mut self) {
        self.bytes_per_us = self.bytes_per_us.max(self.configured_bytes_per_us);
    }

    /// Raises a lowered estimate to `bytes_per_us`, or to the configured rate if that is lower.
    pub fn raise_rate(&mut self, bytes_per_us: f64) {
        self.bytes_per_us = self.bytes_per_us.max(bytes_per_us.min(self.configured_bytes_per_us));
    }

    /// Undoes the reductions since most peers last saw no queue.
    pub fn undo_reductions(&mut self) {
        self.bytes_per_us = self.bytes_per_us.max(self.unqueued_bytes_per_us);
    }

    pub(crate) fn measure_load(&self, now: Timestamp, is_idle: bool) -> Load {
        let measured_bytes_per_us = self.period.get_bytes_per_us(now);
        Load { is_idle, measured_bytes_per_us, estimated_bytes_per_us: self.bytes_per_us }
    }

    pub fn limit_rate(&mut self, bytes_per_us: f64) {
        self.bytes_per_us = self.bytes_per_us.min(bytes_per_us);
    }

    pub fn has_carried_chunk(&self) -> bool {
        self.period.byte_count >= CHUNK_LEN as u64
    }

    /// Returns true if work has waited in this period, and yet the link was not full.
    pub fn is_underused(&self, now: Timestamp) -> bool {
        let capacity_bytes = self.bytes_per_us.min(self.configured_bytes_per_us)
            * (now - self.period.started_at) as f64;
        (self.period.was_limiting || self.period.had_backlog)
            && (self.period.byte_count as f64) < USED_SHARE_MIN * capacity_bytes
    }

    pub fn record_bytes(&mut self, len: usize) {
        self.period.byte_count += len as u64;
    }

    /// Notes that work has waited for another reason than the estimate.
    pub fn record_backlog(&mut self) {
        self.period.had_backlog = true;
    }

    /// Notes that work has waited because of the estimate.
    pub fn record_limit(&mut self) {
        self.period.was_limiting = true;
    }

    /// Ends the period. `votes` has one item for each peer with a sample in it: whether even the
    /// lowest of that peer's samples showed a queue. The estimate falls only with `can_lower`.
    pub fn adjust_rate(
        &mut self,
        now: Timestamp,
        is_slow: bool,
        can_lower: bool,
        votes: impl Iterator<Item = bool>,
    ) {
        let mut period =
            std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        for is_queued in votes {
            period.peer_count += 1;
            period.queued_peer_count += u32::from(is_queued);
        }
        let throughput = period.get_bytes_per_us(now);
        let rate = self.bytes_per_us;
        let adjusted = if can_lower
            && f64::from(period.queued_peer_count)
                > QUEUED_PEER_SHARE * f64::from(period.peer_count)
        {
            // A queue that this node's traffic cannot explain, as after a pause, halves the rate at most.
            (rate.min(throughput) * 0.9).max(rate / 2.0)
        } else if 2 * period.queued_peer_count >= period.peer_count
            && (period.peer_count > 0 || period.was_limiting)
        {
            rate
        } else if period.was_limiting {
            let limit = self.configured_bytes_per_us.max(throughput * PROBE_FACTOR);
            // A link that is far faster than configured has shown so by its throughput.
            let is_probing = rate >= self.configured_bytes_per_us;
            let measured = if is_probing { throughput.min(2.0 * rate) } else { 0.0 };
            (rate * 1.25).min(limit).max(rate).max(measured)
        } else if is_slow {
            rate
        } else {
            (rate * 1.125).min(self.configured_bytes_per_us).max(rate)
        };
        self.bytes_per_us = adjusted.min(self.bytes_per_us_max).max(BYTES_PER_US_MIN);
        if 2 * period.queued_peer_count < period.peer_count {
            self.unqueued_bytes_per_us = self.bytes_per_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_periods(estimate: &mut RateEstimate, periods: std::ops::Range<u64>, queued_count: u32) {
        for period in periods {
            estimate.record_bytes(600_000);
            estimate.record_limit();
            estimate.adjust_rate(
                period * 60_000,
                false,
                true,
                (0..10).map(|peer| peer < queued_count),
            );
        }
    }

    #[test]
    fn falls_to_the_throughput_only_if_most_peers_see_a_queue() {
        let mut estimate = RateEstimate::new(100.0, 100.0);
        run_periods(&mut estimate, 1..10, 4);
        assert_eq!(estimate.get_bytes_per_us(), 100.0);
        run_periods(&mut estimate, 10..14, 10);
        assert_eq!(estimate.get_bytes_per_us(), 9.0);
        run_periods(&mut estimate, 14..30, 0);
        assert_eq!(estimate.get_bytes_per_us(), 100.0);
    }
}
