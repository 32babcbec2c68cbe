//! Limits requests to what a slow downlink can carry.
//!
//! Each peer has its own request window, and dozens of them together hold seconds of a slow link.
//! Those requests expire in the link's queue and are repeated elsewhere, until duplicates fill the
//! link. So after its downlink has been saturated, a node requests no faster than it received then.
//!
//! A request for a chunk that may still be pushed risks a duplicate. That costs nothing while the link
//! has room, and delays the whole witness while it is full.

use std::collections::VecDeque;

use witness_commitment::CHUNK_LEN;

use crate::Timestamp;
use crate::limits::{MILLISECOND_US, SECOND_US};

/// The period over which the capacity is measured.
const PERIOD_US: u64 = 400 * MILLISECOND_US;
/// A period with fewer bytes says nothing about the link: its delay has another cause.
const PERIOD_BYTES_MIN: u64 = 3 * CHUNK_LEN as u64;
/// Requests may run this far ahead of the link.
const REQUEST_LEAD_US: u64 = 150 * MILLISECOND_US;
/// The link is full while it carries this share of its capacity.
const FULL_PERCENT: u64 = 85;
/// The period over which the current receive rate is averaged.
const RATE_WINDOW_US: u64 = 60 * MILLISECOND_US;
/// The limit ends this long after the last saturated period.
const LIMIT_LIFETIME_US: u64 = 20 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Downlink {
    /// `None` while requests are not limited.
    bytes_per_s: Option<u64>,
    expires_at: Timestamp,
    /// When the link would have carried the chunks that were requested so far.
    busy_until: Timestamp,
    /// The highest rate of any period.
    peak_bytes_per_s: u64,
    /// The node's running total at each sample of the last `RATE_WINDOW_US`.
    samples: VecDeque<(Timestamp, u64)>,
    period: Period,
    saturated_at: Option<Timestamp>,
}

#[derive(Debug, Default)]
struct Period {
    started_at: Timestamp,
    /// The node's total at `started_at`.
    received_bytes: u64,
    sampled_at: Timestamp,
    saturated_us: u64,
    was_limiting: bool,
}

impl Downlink {
    /// Records whether the link has a queue. `received_bytes` is the node's running total.
    pub fn record_sample(&mut self, now: Timestamp, is_saturated: bool, received_bytes: u64) {
        if is_saturated {
            self.saturated_at = Some(now);
        }
        self.samples.push_back((now, received_bytes));
        while self.samples.get(1).is_some_and(|(at, _)| at + RATE_WINDOW_US <= now) {
            self.samples.pop_front();
        }
        let period = &mut self.period;
        let interval_us = now - std::mem::replace(&mut period.sampled_at, now);
        period.saturated_us += if is_saturated { interval_us } else { 0 };
        let duration_us = now - period.started_at;
        if duration_us < PERIOD_US {
            return;
        }
        let byte_count = received_bytes - period.received_bytes;
        let rate = byte_count.saturating_mul(SECOND_US) / duration_us;
        self.peak_bytes_per_s = self.peak_bytes_per_s.max(rate);
        // A much longer period contains a pause of this process.
        let is_measurement = period.saturated_us * 3 > duration_us * 2
            && byte_count >= PERIOD_BYTES_MIN
            && duration_us < 2 * PERIOD_US;
        if is_measurement {
            self.bytes_per_s = Some(self.bytes_per_s.unwrap_or(rate).midpoint(rate));
            self.expires_at = now + LIMIT_LIFETIME_US;
        } else if let Some(limit) = self.bytes_per_s {
            let is_probing = period.was_limiting && period.saturated_us == 0;
            let limit = rate.max(if is_probing { limit.saturating_mul(2) } else { limit });
            self.bytes_per_s = (now < self.expires_at).then_some(limit);
        }
        *period = Period { started_at: now, received_bytes, sampled_at: now, ..Period::default() };
    }

    /// Returns true if the link had a queue a moment ago, which explains why a peer is silent.
    pub fn is_congested(&self, now: Timestamp) -> bool {
        self.saturated_at.is_some_and(|saturated_at| now < saturated_at + PERIOD_US)
    }

    /// Returns how many chunks may be requested now.
    pub fn get_request_allowance(&self, now: Timestamp) -> usize {
        let Some(chunk_us) = self.get_chunk_us() else { return usize::MAX };
        (now + REQUEST_LEAD_US).saturating_sub(self.busy_until.max(now)).div_ceil(chunk_us) as usize
    }

    pub fn record_requests(&mut self, now: Timestamp, chunk_count: usize) {
        if let Some(chunk_us) = self.get_chunk_us() {
            self.busy_until = self.busy_until.max(now) + chunk_us * chunk_count as u64;
            self.period.was_limiting |= self.get_request_allowance(now) == 0;
        }
    }

    /// Returns true if the link has no room for duplicates.
    pub fn is_full(&self, uplink_bytes_per_s: u64) -> bool {
        self.get_load_percent(uplink_bytes_per_s) >= FULL_PERCENT
    }

    /// Returns the share of its capacity that the link carries. Until a queue has shown the capacity,
    /// that is assumed to be at least `uplink_bytes_per_s`.
    pub fn get_load_percent(&self, uplink_bytes_per_s: u64) -> u64 {
        let capacity = self.bytes_per_s.unwrap_or(self.peak_bytes_per_s.max(uplink_bytes_per_s));
        self.get_receive_rate() * 100 / capacity.max(1)
    }

    /// Returns the bytes per second of the last `RATE_WINDOW_US`.
    pub fn get_receive_rate(&self) -> u64 {
        self.samples.front().zip(self.samples.back()).map_or(0, |(first, last)| {
            (last.1 - first.1) * SECOND_US / (last.0 - first.0).max(RATE_WINDOW_US)
        })
    }

    fn get_chunk_us(&self) -> Option<u64> {
        self.bytes_per_s.map(|rate| (CHUNK_LEN as u64 * SECOND_US).div_ceil(rate))
    }
}
