//! The rate of one direction of this node's link, from the bytes that the link has delivered.
//!
//! As in BBR, the capacity is the highest recent delivery rate. Delay and loss only say when to use it.

use std::collections::VecDeque;

use witness_commitment::CHUNK_LEN;
use witness_primitives::{SECOND_US, Timestamp};

/// One chunk a second.
const BYTES_PER_US_MIN: f64 = CHUNK_LEN as f64 / SECOND_US as f64;
/// The capacity is the highest delivery rate of this many periods.
const FILTER_PERIOD_COUNT: usize = 8;
/// The periods that one chunk on a very slow link can span.
const HISTORY_PERIOD_COUNT: usize = 32;
/// Above the configured rate, the rate exceeds the delivery rate by at most this factor.
const PROBE_GAIN: f64 = 1.1;
/// A link is congested only with more than this many votes for each contrary one.
const CONGESTED_VOTE_RATIO: u32 = 9;

/// What one period has shown of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Signal {
    Idle,
    Clear,
    Undecided,
    Congested,
}

/// The peers' votes on one period. A bottleneck in this node's own link delays all of them.
#[derive(Default)]
pub(crate) struct Tally {
    voter_count: u32,
    clear_count: u32,
    congested_count: u32,
    /// The peers whose latest vote, of any period, was for congestion.
    latest_congested_count: u32,
}

impl Tally {
    /// `is_congested` is `None` without a sample in this period. `was_congested` is the latest vote.
    pub fn add_voter(&mut self, is_congested: Option<bool>, was_congested: bool) {
        self.voter_count += 1;
        self.clear_count += u32::from(is_congested == Some(false));
        self.congested_count += u32::from(is_congested == Some(true));
        self.latest_congested_count += u32::from(was_congested);
    }

    /// Congestion needs `quorum_min` peers and over a third of all, because a faulty fifth or the
    /// slow peers can be the only active ones.
    pub fn get_signal(&self, quorum_min: u32) -> Signal {
        let quorum = quorum_min.max(self.voter_count / 3 + 1);
        if self.latest_congested_count < quorum || self.clear_count > self.congested_count {
            Signal::Clear
        } else if self.congested_count > CONGESTED_VOTE_RATIO * self.clear_count {
            Signal::Congested
        } else {
            Signal::Undecided
        }
    }
}

/// The rate as a multiple of the delivery rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Gains {
    pub congested: f64,
    pub clear: f64,
}

#[derive(Debug)]
struct Period {
    ended_at: Timestamp,
    delivered_bytes: u64,
    delivered_bytes_per_us: f64,
}

#[derive(Debug)]
pub(crate) struct RateController {
    bytes_per_us: f64,
    configured_bytes_per_us: f64,
    gains: Gains,
    delivered_bytes: u64,
    /// The latest period first.
    history: VecDeque<Period>,
    was_limiting: bool,
}

impl RateController {
    pub fn new(configured_bytes_per_us: f64, gains: Gains) -> Self {
        Self {
            bytes_per_us: configured_bytes_per_us,
            configured_bytes_per_us,
            gains,
            delivered_bytes: 0,
            history: VecDeque::new(),
            was_limiting: false,
        }
    }

    pub fn get_bytes_per_us(&self) -> f64 {
        self.bytes_per_us
    }

    pub fn get_configured_bytes_per_us(&self) -> f64 {
        self.configured_bytes_per_us
    }

    pub fn get_capacity_bytes_per_us(&self) -> f64 {
        let periods = self.history.iter().take(FILTER_PERIOD_COUNT);
        periods.map(|it| it.delivered_bytes_per_us).fold(0.0, f64::max)
    }

    pub fn record_delivery(&mut self, len: u64) {
        self.delivered_bytes += len;
    }

    /// Notes that work has waited because of the rate, which may then exceed the configured one.
    pub fn record_limit(&mut self) {
        self.was_limiting = true;
    }

    /// Raises a lowered rate to `bytes_per_us`, or to the configured rate if that is lower.
    pub fn raise_rate(&mut self, bytes_per_us: f64) {
        self.bytes_per_us = self.bytes_per_us.max(bytes_per_us.min(self.configured_bytes_per_us));
    }

    /// Discards the delivery rates, because a pause in the traffic is no part of the next one.
    pub fn clear_history(&mut self) {
        self.history.clear();
    }

    /// Adjusts the rate, by a factor of 2 at most unless the link is idle. Bytes are counted in
    /// bursts, so the delivery rate is the mean of at least `span_us`.
    pub fn finish_period(&mut self, now: Timestamp, signal: Signal, span_us: u64) {
        let start = self.history.iter().find(|it| now - it.ended_at >= span_us);
        let delivered = start.or(self.history.back()).map_or(0.0, |it| {
            (self.delivered_bytes - it.delivered_bytes) as f64 / (now - it.ended_at).max(1) as f64
        });
        self.history.truncate(HISTORY_PERIOD_COUNT);
        self.history.push_front(Period {
            ended_at: now,
            delivered_bytes: self.delivered_bytes,
            delivered_bytes_per_us: delivered,
        });
        let (rate, configured) = (self.bytes_per_us, self.configured_bytes_per_us);
        let probed =
            if std::mem::take(&mut self.was_limiting) { PROBE_GAIN * delivered } else { 0.0 };
        let adjusted = match signal {
            Signal::Idle => rate.max(configured),
            Signal::Clear => {
                (self.gains.clear * delivered).min(configured).max(probed).clamp(rate, 2.0 * rate)
            }
            Signal::Undecided => rate.max((self.gains.congested * delivered).min(configured)),
            Signal::Congested => (self.gains.congested * self.get_capacity_bytes_per_us())
                .clamp(rate / 2.0, rate.max(configured)),
        };
        self.bytes_per_us = adjusted.max(BYTES_PER_US_MIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD_US: u64 = 60_000;

    /// Starts at 100 bytes per µs. Returns the rate after each of `periods`: a signal and a delivery rate.
    fn list_rates(periods: &[(Signal, u64)], span_us: u64, is_limiting: bool) -> Vec<u64> {
        let mut controller = RateController::new(100.0, Gains { congested: 1.0, clear: 1.5 });
        controller.finish_period(0, Signal::Idle, 0);
        let finish_period = |(&(signal, bytes_per_us), index): (&(Signal, u64), u64)| {
            controller.record_delivery(bytes_per_us * PERIOD_US);
            if is_limiting {
                controller.record_limit();
            }
            controller.finish_period(index * PERIOD_US, signal, span_us);
            controller.get_bytes_per_us().round() as u64
        };
        periods.iter().zip(1..).map(finish_period).collect()
    }

    #[test]
    fn congestion_halves_the_rate_down_to_the_delivery_rate() {
        assert_eq!(list_rates(&[(Signal::Congested, 10); 5], 0, true), [50, 25, 13, 10, 10]);
    }

    #[test]
    fn rate_stays_at_the_highest_delivery_rate_of_eight_periods() {
        let mut periods = [(Signal::Congested, 0); 9];
        periods[0].1 = 80;
        assert_eq!(list_rates(&periods, 0, true), [80, 80, 80, 80, 80, 80, 80, 80, 40]);
    }

    #[test]
    fn low_delivery_rate_without_congestion_lowers_nothing() {
        let periods = [(Signal::Clear, 1), (Signal::Undecided, 1)];
        assert_eq!(list_rates(&periods, 0, true), [100, 100]);
    }

    #[test]
    fn lowered_rate_rises_with_the_delivery_rate_and_returns_when_idle() {
        let mut periods = vec![(Signal::Congested, 20); 3];
        periods.extend([(Signal::Clear, 20), (Signal::Clear, 20), (Signal::Clear, 30)]);
        periods.push((Signal::Idle, 0));
        assert_eq!(list_rates(&periods, 0, false), [50, 25, 20, 30, 30, 45, 100]);
    }

    #[test]
    fn rate_exceeds_the_configured_one_only_while_it_is_the_limit() {
        assert_eq!(list_rates(&[(Signal::Clear, 300); 2], 0, true), [200, 330]);
        assert_eq!(list_rates(&[(Signal::Clear, 300); 2], 0, false), [100, 100]);
    }

    #[test]
    fn chunks_that_end_together_count_over_their_whole_transit() {
        let mut periods = [(Signal::Congested, 0); 6];
        periods[5].1 = 60;
        assert_eq!(list_rates(&periods, 6 * PERIOD_US, true)[5], 10);
    }

    #[test]
    fn congestion_needs_a_third_of_all_peers_and_nearly_all_active_ones() {
        for (congested_count, clear_count, silent_count, expected) in [
            (10, 0, 40, Signal::Clear),
            (17, 0, 33, Signal::Congested),
            (19, 2, 0, Signal::Congested),
            (18, 2, 0, Signal::Undecided),
            (9, 11, 0, Signal::Clear),
            (1, 0, 0, Signal::Clear),
        ] {
            let mut tally = Tally::default();
            (0..congested_count).for_each(|_| tally.add_voter(Some(true), true));
            (0..clear_count).for_each(|_| tally.add_voter(Some(false), false));
            (0..silent_count).for_each(|_| tally.add_voter(None, false));
            assert_eq!(tally.get_signal(2), expected, "{congested_count} and {clear_count}");
        }
    }
}
