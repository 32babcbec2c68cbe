//! This node's downlink: its queue and its rate, from the delays of the received frames.

use witness_commitment::CHUNK_LEN;
use witness_primitives::{PeerMap, Timestamp};

use crate::controller::{Gains, RateController, Signal, Tally};
use crate::peer::Link;
use crate::timing::Timing;
use crate::{BULK_LEN_MIN, INBOUND};

/// The request window drains the queue, so the rate need not.
const GAINS: Gains = Gains { congested: 1.0, clear: 1.25 };
/// A downlink below this part of the configured rate is slow, and not merely busy.
const SLOW_RATE_SHARE: f64 = 0.4;
/// Chunks share a queue packet by packet, so they wait this many times as long as a small frame.
const REPLY_DELAY_FACTOR: u64 = 4;
/// A lowered rate expires this many deadlines after the latest chunk: 2 s by default. A slow link
/// has no room for the duplicates that measuring it anew for each block would cause.
const RATE_LIFETIME_DEADLINES: f64 = 4.0 / 3.0;

#[derive(Debug)]
pub(crate) struct Downlink {
    pub controller: RateController,
    /// The median queueing delay of the peers' latest frames, beyond the usual one.
    delay_us: u64,
    measure_at: Timestamp,
    /// When the latest frame would have arrived without any queue, and how long it waited.
    latest_frame: (Timestamp, u64),
    /// The downlink has delivered what reached it up to this time.
    drained_at: Timestamp,
    /// When `delay_us` was last 0, but at most one deadline ago.
    queue_started_at: Timestamp,
    /// When a bulk frame last arrived, or was held up by congestion.
    loaded_at: Timestamp,
    /// The longest transit of a chunk in this period.
    transit_us_max: u64,
}

impl Downlink {
    pub fn new(configured_bytes_per_us: f64) -> Self {
        Self {
            controller: RateController::new(configured_bytes_per_us, GAINS),
            delay_us: 0,
            measure_at: 0,
            latest_frame: (0, 0),
            drained_at: 0,
            queue_started_at: 0,
            loaded_at: 0,
            transit_us_max: 0,
        }
    }

    pub fn get_chunk_us(&self) -> f64 {
        CHUNK_LEN as f64 / self.controller.get_bytes_per_us()
    }

    /// Returns true if the rate is below `share` of the configured one.
    pub fn is_below(&self, share: f64) -> bool {
        self.controller.get_bytes_per_us() < share * self.controller.get_configured_bytes_per_us()
    }

    pub fn is_slow(&self) -> bool {
        self.is_below(SLOW_RATE_SHARE)
    }

    pub fn has_queue(&self) -> bool {
        self.delay_us > 0 || self.is_slow()
    }

    pub fn get_reply_clock(&self) -> Timestamp {
        let reply_clock = self.drained_at.saturating_sub(REPLY_DELAY_FACTOR * self.delay_us);
        // All replies share a slow link, so any of them may be incomplete until its queue has drained.
        if self.is_slow() { reply_clock.min(self.queue_started_at) } else { reply_clock }
    }

    pub fn record_frame(&mut self, now: Timestamp, len: usize) {
        self.controller.record_delivery(len as u64);
        if len >= BULK_LEN_MIN {
            self.loaded_at = now;
        }
    }

    /// `link` has just received a report, with `is_chunk` in a full chunk.
    pub fn record_transit(&mut self, link: &Link, is_chunk: bool, timing: &Timing) {
        if !link.has_vote() {
            return;
        }
        let transit_us = link.get_queue_delay_us(INBOUND);
        if link.get_heard_time() >= self.latest_frame.0 {
            self.latest_frame = (link.get_heard_time(), transit_us);
        }
        if is_chunk {
            self.transit_us_max = self.transit_us_max.max(transit_us).min(timing.deadline_us);
            // The link is at least as fast as one chunk's transit shows.
            if self.delay_us < timing.queue_us && (transit_us as f64) < self.get_chunk_us() / 2.0 {
                self.controller.raise_rate(CHUNK_LEN as f64 / transit_us.max(1) as f64);
            }
        }
    }

    pub fn measure_queue(
        &mut self,
        now: Timestamp,
        is_downloading: bool,
        links: &PeerMap<Link>,
        timing: &Timing,
    ) {
        let (heard_at, latest_delay_us) = self.latest_frame;
        self.drained_at = heard_at.max(now.saturating_sub(timing.queue_us));
        // At the end of a download most peers fall silent, so their samples outlive the queue.
        let has_drained =
            now > self.loaded_at + timing.queue_us && latest_delay_us <= timing.queue_us / 2;
        if !self.is_slow() && (has_drained || !is_downloading) {
            self.delay_us = 0;
        } else if now >= self.measure_at {
            self.measure_at = now + timing.queue_us / 4;
            // On a slow link, every connection can be silent while its chunk is incomplete.
            let age_us_max = timing.deadline_us / if self.is_slow() { 1 } else { 4 };
            let mut delays_us: Vec<_> = (links.values().filter(|link| link.has_vote()))
                .map(|link| (link.get_heard_time(), link.get_queue_delay_us(INBOUND)))
                .filter(|(heard_at, delay_us)| now < heard_at + delay_us + age_us_max)
                .map(|(_, delay_us)| delay_us)
                .collect();
            delays_us.sort_unstable();
            let median_us = delays_us.get(delays_us.len().saturating_sub(1) / 2).unwrap_or(&0);
            self.delay_us =
                median_us.saturating_sub(timing.queue_us / 2).min(timing.deadline_us / 4);
        }
        self.queue_started_at = match self.delay_us {
            0 => now,
            _ => self.queue_started_at.max(now.saturating_sub(timing.deadline_us)),
        };
    }

    pub fn finish_period(&mut self, now: Timestamp, tally: &Tally, timing: &Timing) {
        let mut signal = tally.get_signal(1);
        if signal == Signal::Congested {
            self.loaded_at = now;
        }
        let idle_us = now - self.loaded_at;
        if signal == Signal::Clear && idle_us > timing.get_period_us() {
            self.controller.clear_history();
        }
        if idle_us as f64 > RATE_LIFETIME_DEADLINES * timing.deadline_us as f64 {
            signal = Signal::Idle;
        }
        self.controller.finish_period(now, signal, std::mem::take(&mut self.transit_us_max));
    }
}
