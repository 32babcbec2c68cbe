//! Paces all chunks at the uplink's rate.
//!
//! The queue then stays in the core, where it has priorities, a known length, and can drop what a
//! peer no longer needs. The configured rate is only a starting point: queueing delay corrects it,
//! and the throughput during a queue shows the rate of the link.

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
/// The first step above the link rate is held until its queue would have been reported.
const FIRST_PROBE_US: u64 = 90 * MILLISECOND_US;
/// If a probe falls back to the configured rate, that rate is right, and the next probe waits.
const PROBE_BACKOFF_US: u64 = 30 * SECOND_US;
/// A measured rate may be temporary, so the next probe above it waits less.
const MEASURED_PROBE_BACKOFF_US: u64 = SECOND_US;
/// Below the link's rate, each adjustment without a queue adds one part in this many.
const RECOVERY_DIVISOR: u64 = 32;
const DRAIN_US: u64 = 200 * MILLISECOND_US;
const RATE_MIN_BYTES_PER_S: u64 = 1_000_000;
const RATE_MAX_BYTES_PER_S: u64 = 12_000_000_000;
/// The queueing delays below which the rate rises and above which it falls. Scheduling noise on a
/// busy host must not push the rate below that of the link, so that range is wider.
const BAND_ABOVE_LINK_US: (u64, u64) = (2 * MILLISECOND_US, 5 * MILLISECOND_US);
const BAND_BELOW_LINK_US: (u64, u64) = (15 * MILLISECOND_US, 30 * MILLISECOND_US);
/// From this delay on the uplink has a queue. A full one blocks some sockets long before it delays
/// the heartbeats on the others.
pub(crate) const QUEUE_US: u64 = 10 * MILLISECOND_US;
/// The throughput is known after a queue has lasted this long.
const MEASUREMENT_US: u64 = 75 * MILLISECOND_US;
/// In percent of that throughput: the estimate of the link's rate, and the lowest rate during the
/// queue. Too high an estimate only moves chunks into the kernel, while too low a one idles the link.
const ESTIMATE_PERCENT: u64 = 110;
const FLOOR_PERCENT: u64 = 90;
/// An estimate that is clearly below the configured and the current rate applies for this long.
const MEASUREMENT_LIFETIME_US: u64 = 30 * SECOND_US;

/// One measurement of the queue that the uplink adds beyond the core's own.
#[derive(Clone, Copy, Debug)]
pub(crate) struct QueueSample {
    pub delay_us: u64,
    /// So many sockets are blocked that only the link can be what limits the throughput.
    pub is_link_full: bool,
}

/// When the pacer tries a higher rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Probing {
    Off,
    /// In small steps, once chunks have been sent back to back for `SATURATION_US`.
    Gradual,
    /// In large steps, whenever the pacer limits the node.
    Fast,
}

/// The start of the uplink's current queue.
#[derive(Clone, Copy, Debug)]
struct QueueStart {
    sampled_at: Timestamp,
    sent_bytes: u64,
    delay_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Pacer {
    configured_bytes_per_s: u64,
    /// The configured rate, or until `measurement_expires_at` a lower one that was measured.
    link_bytes_per_s: u64,
    measurement_expires_at: Timestamp,
    bytes_per_s: u64,
    sent_bytes: u64,
    queue_start: Option<QueueStart>,
    next_send_at: Timestamp,
    next_adjustment_at: Timestamp,
    /// Since when chunks have been sent back to back.
    busy_since: Timestamp,
    increase_count: u64,
    /// The rate does not rise above that of the link before this time.
    next_probe_at: Timestamp,
    /// Until then a delay may stem from a rate that has been corrected, and does not lower it further.
    drained_at: Timestamp,
    /// The delay that the uplink adds beyond the core's own queue.
    pub queue_delay_us: u64,
}

impl Pacer {
    pub fn new(uplink_mbit: u32) -> Self {
        let bytes_per_s = Self::convert_rate(uplink_mbit);
        Self {
            configured_bytes_per_s: bytes_per_s,
            link_bytes_per_s: bytes_per_s,
            bytes_per_s,
            ..Self::default()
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

    /// Returns the rate of the link: the configured one, or a lower one that was measured.
    pub fn get_link_bytes_per_s(&self) -> u64 {
        self.link_bytes_per_s
    }

    pub fn get_configured_bytes_per_s(&self) -> u64 {
        self.configured_bytes_per_s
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
        self.sent_bytes += len as u64;
        self.next_send_at = start + (len as u64 * SECOND_US).div_ceil(self.bytes_per_s);
    }

    /// Extends the interval after the chunk that was just sent to at least `chunk_us`.
    pub fn extend_interval(&mut self, chunk_us: u64) {
        self.next_send_at += chunk_us.saturating_sub(self.get_send_time_us(1));
    }

    /// Undoes a decrease below the configured rate.
    pub fn restore_rate(&mut self) {
        self.link_bytes_per_s = self.configured_bytes_per_s;
        self.bytes_per_s = self.bytes_per_s.max(self.configured_bytes_per_s);
    }

    pub fn allow_probe(&mut self) {
        self.next_probe_at = 0;
    }

    pub fn is_adjustment_due(&self, now: Timestamp) -> bool {
        now >= self.next_adjustment_at
    }

    /// `queue` is `None` if no peer has received a chunk recently.
    pub fn adjust_rate(&mut self, now: Timestamp, queue: Option<QueueSample>, probing: Probing) {
        self.next_adjustment_at = now + ADJUSTMENT_INTERVAL_US;
        self.queue_delay_us = queue.map_or(0, |queue| queue.delay_us);
        if now >= self.measurement_expires_at {
            self.link_bytes_per_s = self.configured_bytes_per_s;
        }
        let (rate, throughput) = (self.bytes_per_s, self.measure_throughput(now));
        let estimate_max = (self.configured_bytes_per_s * 3 / 4).min(rate * 95 / 100);
        let estimate =
            (throughput.map(|it| it * ESTIMATE_PERCENT / 100)).filter(|it| *it < estimate_max);
        self.bytes_per_s = match (queue, estimate) {
            // A node that delegates all its duties measures nothing, so it must recover while idle.
            (None, _) => rate.max((rate + rate / RECOVERY_DIVISOR).min(self.link_bytes_per_s)),
            (Some(QueueSample { is_link_full: true, .. }), Some(estimate)) => {
                self.link_bytes_per_s = estimate;
                self.measurement_expires_at = now + MEASUREMENT_LIFETIME_US;
                self.return_to_link_rate(now)
            }
            // Reports lag behind the queue, so steps alone would go far below the link's rate.
            _ => self
                .step_rate(now, probing)
                .max((throughput.unwrap_or(0) * FLOOR_PERCENT / 100).min(rate)),
        };
    }

    /// Returns the bytes per second that the link has carried since its queue began, which is what
    /// was sent less what the queue has gained.
    fn measure_throughput(&mut self, now: Timestamp) -> Option<u64> {
        let (sent_bytes, delay_us) = (self.sent_bytes, self.queue_delay_us);
        let start =
            self.queue_start.unwrap_or(QueueStart { sampled_at: now, sent_bytes, delay_us });
        self.queue_start = (delay_us >= QUEUE_US).then_some(start);
        let elapsed_us = now - self.queue_start?.sampled_at;
        let duration_us =
            (elapsed_us + delay_us).saturating_sub(start.delay_us).max(elapsed_us / 2);
        (elapsed_us >= MEASUREMENT_US).then(|| {
            let byte_count = sent_bytes - start.sent_bytes;
            (byte_count.saturating_mul(SECOND_US) / duration_us).max(RATE_MIN_BYTES_PER_S)
        })
    }

    /// Ends a period above the link's rate, and returns that rate.
    fn return_to_link_rate(&mut self, now: Timestamp) -> u64 {
        let is_measured = self.link_bytes_per_s < self.configured_bytes_per_s;
        self.next_probe_at =
            now + if is_measured { MEASURED_PROBE_BACKOFF_US } else { PROBE_BACKOFF_US };
        self.drained_at = now + DRAIN_US;
        // At the link's own rate, the queue that has built up would never drain.
        self.next_send_at =
            self.next_send_at.max(now) + self.queue_delay_us.min(ADJUSTMENT_INTERVAL_US);
        self.link_bytes_per_s
    }

    /// Returns the rate after one step of the control by queueing delay.
    fn step_rate(&mut self, now: Timestamp, probing: Probing) -> u64 {
        let (rate, link, delay_us) = (self.bytes_per_s, self.link_bytes_per_s, self.queue_delay_us);
        let was_limiting = now < self.next_send_at + BURST_US;
        let is_probe_due = match probing {
            Probing::Off => false,
            Probing::Gradual => now > self.busy_since + SATURATION_US,
            Probing::Fast => true,
        };
        let lower_rate = rate - rate / if delay_us > 2 * BAND_BELOW_LINK_US.1 { 4 } else { 16 };
        let increase_count = std::mem::take(&mut self.increase_count);
        if rate > link && delay_us > BAND_ABOVE_LINK_US.1 {
            if lower_rate <= link { self.return_to_link_rate(now) } else { lower_rate }
        } else if delay_us > BAND_BELOW_LINK_US.1 && now >= self.drained_at {
            lower_rate.max(RATE_MIN_BYTES_PER_S)
        } else if was_limiting
            && is_probe_due
            && delay_us < BAND_ABOVE_LINK_US.0
            && (rate < link || now >= self.next_probe_at)
        {
            self.increase_count = (increase_count + 1).min(16);
            let step_count = match probing {
                Probing::Fast if rate == link => {
                    self.next_probe_at = now + FIRST_PROBE_US;
                    16
                }
                Probing::Fast => 32,
                _ => self.increase_count,
            };
            (rate + rate * step_count / 128).min(RATE_MAX_BYTES_PER_S)
        } else if was_limiting && rate < link && delay_us < BAND_BELOW_LINK_US.0 {
            self.increase_count = increase_count;
            (rate + rate / RECOVERY_DIVISOR).min(link)
        } else {
            rate
        }
    }
}
