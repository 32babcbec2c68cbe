//! Limits requests to what a slow downlink can carry.
//!
//! Each peer has its own request window, and dozens of them together hold seconds of a slow link.
//! Those requests expire in the link's queue and are repeated elsewhere, until duplicates fill the
//! link. So after its downlink has been saturated, a node requests no faster than it received then,
//! less what peers push to it. Otherwise there is no limit.

use witness_commitment::CHUNK_LEN;

use crate::Timestamp;
use crate::limits::{MILLISECOND_US, SECOND_US};

/// The period over which the receive rate is measured.
const PERIOD_US: u64 = 400 * MILLISECOND_US;
/// A period with fewer bytes says nothing about the link: its delay has another cause.
const PERIOD_BYTES_MIN: u64 = 3 * CHUNK_LEN as u64;
/// Requests may run this far ahead of the link.
const REQUEST_LEAD_US: u64 = 150 * MILLISECOND_US;
/// Pushes that fill the link keep requests stopped until this long after the last one.
const PUSH_HOLD_US: u64 = 100 * MILLISECOND_US;
/// The limit ends this long after the last saturated period.
const LIMIT_LIFETIME_US: u64 = 20 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Downlink {
    /// `None` while requests are not limited.
    bytes_per_s: Option<u64>,
    expires_at: Timestamp,
    /// When the link would have carried the chunks that were requested or pushed so far.
    busy_until: Timestamp,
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
        let period = &mut self.period;
        let interval_us = now - std::mem::replace(&mut period.sampled_at, now);
        period.saturated_us += if is_saturated { interval_us } else { 0 };
        let duration_us = now - period.started_at;
        if duration_us < PERIOD_US {
            return;
        }
        let byte_count = received_bytes - period.received_bytes;
        let rate = byte_count.saturating_mul(SECOND_US) / duration_us;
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

    /// A push counts for a quarter more than its length, so that a full link leaves no allowance.
    pub fn record_push(&mut self, now: Timestamp) {
        if let Some(chunk_us) = self.get_chunk_us() {
            let busy_until = self.busy_until.max(now) + chunk_us + chunk_us / 4;
            self.busy_until = busy_until.min(now + REQUEST_LEAD_US + PUSH_HOLD_US + chunk_us);
        }
    }

    fn get_chunk_us(&self) -> Option<u64> {
        self.bytes_per_s.map(|rate| (CHUNK_LEN as u64 * SECOND_US).div_ceil(rate))
    }
}
