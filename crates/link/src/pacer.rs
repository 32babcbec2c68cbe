//! Paces frames at a link's rate, so that the queue stays in the core, where it has priorities.

use witness_primitives::Timestamp;

#[derive(Debug, Default)]
pub struct Pacer {
    /// When the link has sent everything recorded so far.
    idle_at: f64,
    /// The rate of the latest charge.
    bytes_per_us: f64,
    /// The time before `idle_at` for which nothing was charged.
    unused_us: f64,
}

impl Pacer {
    /// Idle time of up to `credit_us` is made up for, so that a late event loop keeps the link full.
    pub fn record_send(&mut self, now: Timestamp, len: usize, bytes_per_us: f64, credit_us: u64) {
        let started_at = self.idle_at.max(now.saturating_sub(credit_us) as f64);
        self.unused_us += started_at - self.idle_at;
        self.idle_at = started_at + len as f64 / bytes_per_us;
        self.bytes_per_us = bytes_per_us;
    }

    /// Charges the bytes that are unsent at `now` at `bytes_per_us`, if that rate is higher.
    pub fn raise_rate(&mut self, now: Timestamp, bytes_per_us: f64) {
        let remaining_us = self.idle_at - now as f64;
        if bytes_per_us > self.bytes_per_us && remaining_us > 0.0 {
            self.idle_at = now as f64 + remaining_us * self.bytes_per_us / bytes_per_us;
            self.bytes_per_us = bytes_per_us;
        }
    }

    /// Returns the total time up to `now` that the recorded frames have taken.
    pub fn get_busy_us(&self, now: Timestamp) -> u64 {
        (self.idle_at.min(now as f64) - self.unused_us) as u64
    }

    pub fn get_idle_time(&self) -> Timestamp {
        self.idle_at as Timestamp
    }
}
