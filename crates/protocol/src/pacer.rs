//! Paces all chunks at the uplink's rate.
//!
//! The queue then stays in the core, where it has priorities, a known length, and can drop what a
//! peer no longer needs. The configured rate is only a starting point: queueing delay corrects it.

use witness_commitment::CHUNK_LEN;

use crate::Timestamp;
use crate::limits::{MILLISECOND_US, SECOND_US};

/// The share of the link rate that remains after Ethernet, IP, TCP and TLS framing.
const PAYLOAD_PERCENT: u64 = 94;
/// Covers the lateness of the driver's timer.
const BURST_US: u64 = 4 * MILLISECOND_US;
const ADJUSTMENT_INTERVAL_US: u64 = 25 * MILLISECOND_US;
/// A shorter burst fits into buffers at any rate, so its low delay proves nothing.
const SATURATION_US: u64 = 150 * MILLISECOND_US;
/// The first step above the configured rate is held until its queue would have been reported.
const FIRST_PROBE_US: u64 = 90 * MILLISECOND_US;
/// If a probe falls back to the configured rate, that rate is right, and the next probe waits.
const PROBE_BACKOFF_US: u64 = 30 * SECOND_US;
const DRAIN_US: u64 = 200 * MILLISECOND_US;
const RATE_MIN_BYTES_PER_S: u64 = 1_000_000;
const RATE_MAX_BYTES_PER_S: u64 = 12_000_000_000;
/// The queueing delays below which the rate rises and above which it falls. Scheduling noise on a
/// busy host must not push the rate below the configured one, so that range is wider.
const BAND_ABOVE_CONFIGURED_US: (u64, u64) = (2 * MILLISECOND_US, 5 * MILLISECOND_US);
const BAND_BELOW_CONFIGURED_US: (u64, u64) = (15 * MILLISECOND_US, 30 * MILLISECOND_US);

#[derive(Debug)]
pub(crate) struct Pacer {
    configured_bytes_per_s: u64,
    bytes_per_s: u64,
    next_send_at: Timestamp,
    next_adjustment_at: Timestamp,
    /// Since when chunks have been sent back to back.
    busy_since: Timestamp,
    increase_count: u64,

    /// The rate does not rise above the configured one before this time.
    next_probe_at: Timestamp,
    /// Until then a delay may stem from the last probe, and does not lower the rate further.
    drained_at: Timestamp,
    /// The delay that the uplink adds beyond the core's own queue.
    pub queue_delay_us: u64,
}

impl Pacer {
    pub fn new(uplink_mbit: u32) -> Self {
        let bytes_per_s = Self::convert_rate(uplink_mbit);
        Self {
            configured_bytes_per_s: bytes_per_s,
            bytes_per_s,
            next_send_at: 0,
            next_adjustment_at: 0,
            busy_since: 0,
            increase_count: 0,
            next_probe_at: 0,
            drained_at: 0,
            queue_delay_us: 0,
        }
    }

    fn convert_rate(mbit: u32) -> u64 {
        (u64::from(mbit) * 1250 * PAYLOAD_PERCENT).clamp(RATE_MIN_BYTES_PER_S, RATE_MAX_BYTES_PER_S)
    }

    pub fn set_configured_rate(&mut self, uplink_mbit: u32) {
        if Self::convert_rate(uplink_mbit) != self.configured_bytes_per_s {
            *self = Self::new(uplink_mbit);
        }
    }

    pub fn get_rate_mbit(&self) -> u64 {
        self.bytes_per_s / (1250 * PAYLOAD_PERCENT)
    }

    pub fn get_next_send_at(&self) -> Timestamp {
        self.next_send_at
    }

    /// Returns the time that `chunk_count` chunks occupy the uplink.
    pub fn get_send_time_us(&self, chunk_count: usize) -> u64 {
        (chunk_count * CHUNK_LEN) as u64 * SECOND_US / self.bytes_per_s
    }

    pub fn record_send(&mut self, now: Timestamp, len: usize) {
        let start = self.next_send_at.max(now.saturating_sub(BURST_US));
        if start > self.next_send_at {
            self.busy_since = now;
        }
        self.next_send_at = start + (len as u64 * SECOND_US).div_ceil(self.bytes_per_s);
    }

    /// Starts again from the lowest rate.
    pub fn minimize_rate(&mut self) {
        self.bytes_per_s = RATE_MIN_BYTES_PER_S;
    }

    /// Undoes a decrease below the configured rate.
    pub fn restore_rate(&mut self) {
        self.bytes_per_s = self.bytes_per_s.max(self.configured_bytes_per_s);
    }

    /// Keeps the chunks that were sent back to back so far from raising the rate.
    pub fn end_saturation(&mut self, now: Timestamp) {
        self.busy_since = now;
    }

    pub fn allow_probe(&mut self) {
        self.next_probe_at = 0;
    }

    pub fn is_adjustment_due(&self, now: Timestamp) -> bool {
        now >= self.next_adjustment_at
    }

    /// `queue_delay_us` is `None` if no peer has received a chunk recently.
    pub fn adjust_rate(&mut self, now: Timestamp, queue_delay_us: Option<u64>, is_behind: bool) {
        self.next_adjustment_at = now + ADJUSTMENT_INTERVAL_US;
        self.queue_delay_us = queue_delay_us.unwrap_or(0);
        let was_limiting = now < self.next_send_at + BURST_US;
        let is_saturated = was_limiting && (is_behind || now > self.busy_since + SATURATION_US);
        let (rate, configured) = (self.bytes_per_s, self.configured_bytes_per_s);
        let Some(delay_us) = queue_delay_us else {
            // A node that delegates all its duties measures nothing, so it must recover while idle.
            self.bytes_per_s = rate.max((rate + rate / 256).min(configured));
            return;
        };
        let decrease = rate / if delay_us > 2 * BAND_BELOW_CONFIGURED_US.1 { 4 } else { 16 };
        self.bytes_per_s = if rate > configured && delay_us > BAND_ABOVE_CONFIGURED_US.1 {
            self.increase_count = 0;
            if rate - decrease <= configured {
                self.next_probe_at = now + PROBE_BACKOFF_US;
                self.drained_at = now + DRAIN_US;
                // At the link's own rate, the queue that the probe has built would never drain.
                self.next_send_at =
                    self.next_send_at.max(now) + delay_us.min(ADJUSTMENT_INTERVAL_US);
            }
            (rate - decrease).max(configured)
        } else if delay_us > BAND_BELOW_CONFIGURED_US.1 && now >= self.drained_at {
            self.increase_count = 0;
            (rate - decrease).max(RATE_MIN_BYTES_PER_S)
        } else if is_saturated
            && delay_us < BAND_ABOVE_CONFIGURED_US.0
            && (rate < configured || now >= self.next_probe_at)
        {
            self.increase_count = (self.increase_count + 1).min(16);
            let step_count = match is_behind {
                false => self.increase_count,
                true if rate == configured => {
                    self.next_probe_at = now + FIRST_PROBE_US;
                    16
                }
                true => 32,
            };
            (rate + rate * step_count / 128).min(RATE_MAX_BYTES_PER_S)
        } else if was_limiting && rate < configured && delay_us < BAND_BELOW_CONFIGURED_US.0 {
            (rate + rate / 32).min(configured)
        } else {
            self.increase_count = 0;
            rate
        };
    }
}
