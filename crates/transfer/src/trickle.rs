//! Detects a download whose sources send just enough that it never stalls.
//!
//! It then looks for other sources as a stalled one does, and keeps its priority and its requests.
//! An honest holder can be that slow, so peers fetch an old witness only for a severe trickle.

use witness_link::{Links, Timing};
use witness_primitives::Timestamp;

use crate::availability::Availability;

/// A download is no trickle if it gains one chunk in this many of its witness in a deadline,
const WITNESS_DIVISOR: f64 = 4.0;
/// or fills this part of the downlink.
const DOWNLINK_SHARE_MIN: f64 = 1.0 / 16.0;
/// A trickle is severe below this part of both limits.
const SEVERE_SHARE: f64 = 1.0 / 4.0;

/// Measures a download's rate over periods of one deadline, or longer ones while it trickles.
#[derive(Debug, Default)]
pub(crate) struct TrickleDetector {
    updated_at: Option<Timestamp>,
    /// The part of the current period in which only the sources limited the download.
    measured_us: u64,
    /// The held chunks at the start of that period.
    held_count: u32,
    /// The consecutive periods that were a trickle.
    trickle_count: u32,
    /// The latest period was a severe trickle.
    is_severe: bool,
}

impl TrickleDetector {
    pub fn is_trickling(&self) -> bool {
        self.trickle_count > 0
    }

    pub fn is_severe(&self) -> bool {
        self.is_severe
    }

    /// Returns true if a period has ended as a trickle. The time since the previous call counts only
    /// with `is_measured`. The periods double, up to the time after which peers forget a transfer.
    pub fn check_rate(
        &mut self,
        now: Timestamp,
        is_measured: bool,
        download: &Availability,
        links: &Links,
        timing: &Timing,
    ) -> bool {
        let elapsed_us = now - self.updated_at.replace(now).unwrap_or(now);
        // A long time between two rounds is a pause of this node.
        self.measured_us += if is_measured { elapsed_us.min(timing.queue_us) } else { 0 };
        let period_us = (timing.deadline_us << self.trickle_count.min(3)).min(timing.get_idle_us());
        let deadline_count = period_us as f64 / timing.deadline_us as f64;
        let gain_min = (f64::from(download.get_chunk_count()) / WITNESS_DIVISOR * deadline_count)
            .min(DOWNLINK_SHARE_MIN * period_us as f64 / links.get_download_chunk_us());
        let gain = f64::from(download.get_held_count() - self.held_count);
        let is_trickle = gain < gain_min;
        if is_trickle && self.measured_us < period_us {
            return false;
        }
        (self.measured_us, self.held_count) = (0, download.get_held_count());
        self.trickle_count = if is_trickle { self.trickle_count + 1 } else { 0 };
        self.is_severe = gain < SEVERE_SHARE * gain_min;
        is_trickle
    }
}
