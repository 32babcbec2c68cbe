//! Distinguishes a queue from a step in the path's delay or in the offset between two clocks.
//!
//! A queue grows or drains when its load changes. A lowest delay that recurs meanwhile is no queue.

use witness_commitment::CHUNK_LEN;
use witness_primitives::Timestamp;

use crate::timing::Timing;

/// A queue drains measurably once its load has fallen to this part.
const REDUCED_LOAD_SHARE: f64 = 0.7;
/// A link with a standing queue delivers at a constant rate, which never varies down to this part.
const VARIED_THROUGHPUT_SHARE: f64 = 0.5;
/// Two delays are equal within this part of the deadline, plus this part of the first one.
const TOLERANCE_DEADLINE_SHARE: f64 = 1.0 / 300.0;
const TOLERANCE_DELAY_SHARE: f64 = 1.0 / 16.0;
/// A step below this part of the deadline lowers no rate, and leaves the minimum within 20 s.
const STEP_DEADLINE_SHARE_MIN: f64 = 1.0 / 75.0;
/// A queue that grows and drains passes each delay twice.
const MATCH_COUNT_MIN: u32 = 3;

/// This node's traffic in one direction during one period.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub is_idle: bool,
    pub measured_bytes_per_us: f64,
    pub estimated_bytes_per_us: f64,
}

/// The lowest queueing delays of one period.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DelaySample {
    pub is_inbound: bool,
    pub frame_us: u64,
    /// Of a full chunk. Only the receiver measures it.
    pub chunk_us: Option<u64>,
}

/// A queueing delay that recurs, with no lower one in between, in one direction of a connection.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DelayPlateau {
    delay_us: u64,
    started_at: Timestamp,
    matched_at: Timestamp,
    match_count: u32,
    was_idle: bool,
    /// The kinds of frame that have had this delay.
    matches_small_frame: bool,
    matches_chunk: bool,
    peak_bytes_per_us: f64,
    /// The lowest and the highest throughput of the periods that had this delay.
    throughput_range: Option<(f64, f64)>,
    /// The latest step in the opposite direction, and when it stops counting.
    reverse_step: Option<(u64, Timestamp)>,
}

impl DelayPlateau {
    fn get_tolerance_us(&self, timing: &Timing) -> u64 {
        (TOLERANCE_DEADLINE_SHARE * timing.deadline_us as f64
            + TOLERANCE_DELAY_SHARE * self.delay_us as f64) as u64
    }

    /// Notes a step of `step_us` in the opposite direction. A new route often lengthens both equally.
    pub fn record_reverse_step(&mut self, now: Timestamp, step_us: u64, timing: &Timing) {
        self.reverse_step = Some((step_us, now + timing.deadline_us));
    }

    pub fn matches_reverse_step(&self, now: Timestamp, timing: &Timing) -> bool {
        self.reverse_step.is_some_and(|(step_us, expires_at)| {
            now < expires_at && step_us.abs_diff(self.delay_us) <= self.get_tolerance_us(timing)
        })
    }

    /// Returns true if a delay has recurred, and `delay_us` equals it.
    pub fn has_recurring_delay(&self, delay_us: u64, timing: &Timing) -> bool {
        self.match_count > 1 && delay_us.abs_diff(self.delay_us) <= self.get_tolerance_us(timing)
    }

    /// Ends the plateau, and returns its delay if that is large enough for a step.
    pub fn take_delay_us(&mut self) -> Option<u64> {
        let plateau = std::mem::take(self);
        (plateau.match_count > 0).then_some(plateau.delay_us)
    }

    /// Returns true if `sample` has a delay that has been independent of `load`
    /// for `duration_us_min`.
    pub fn add_sample(
        &mut self,
        now: Timestamp,
        sample: DelaySample,
        load: Load,
        duration_us_min: u64,
        timing: &Timing,
    ) -> bool {
        let tolerance_us = self.get_tolerance_us(timing);
        let is_recent = self.match_count > 0 && now < self.matched_at + timing.deadline_us / 2;
        if is_recent && sample.frame_us > self.delay_us + tolerance_us {
            return false;
        }
        if self.match_count == 0 || sample.frame_us.abs_diff(self.delay_us) > tolerance_us {
            let (delay_us, reverse_step) = (sample.frame_us, self.reverse_step);
            *self = Self { delay_us, started_at: now, reverse_step, ..Self::default() };
        }
        if (self.delay_us as f64) < STEP_DEADLINE_SHARE_MIN * timing.deadline_us as f64 {
            return false;
        }
        let Load { is_idle, measured_bytes_per_us, estimated_bytes_per_us } = load;
        (self.matched_at, self.match_count) = (now, self.match_count + 1);
        self.was_idle |= is_idle;
        // Both rates must fall: a backlog keeps a link full after a reduction, and bursts vary the throughput.
        self.peak_bytes_per_us =
            self.peak_bytes_per_us.max(measured_bytes_per_us.min(estimated_bytes_per_us));
        let is_reduced = measured_bytes_per_us.max(estimated_bytes_per_us)
            <= REDUCED_LOAD_SHARE * self.peak_bytes_per_us;
        // At the estimated rate, a chunk would take measurably longer than a small frame.
        let is_underestimated = sample.chunk_us.is_some_and(|chunk_us| {
            let transfer_us = chunk_us.abs_diff(self.delay_us) + tolerance_us;
            (2 * transfer_us) as f64 * estimated_bytes_per_us < CHUNK_LEN as f64
        });
        // In a full downlink, chunks wait much longer than small frames.
        self.matches_small_frame |= sample.chunk_us != Some(sample.frame_us);
        self.matches_chunk |= sample.chunk_us.is_some_and(|it| it <= self.delay_us + tolerance_us);
        let is_size_independent =
            !sample.is_inbound || (self.matches_small_frame && self.matches_chunk);
        if is_size_independent && self.matches_reverse_step(now, timing) {
            return true;
        }
        // Only the receiver measures what the link has delivered.
        let (lowest, highest) = self.throughput_range.get_or_insert((f64::INFINITY, 0.0));
        (*lowest, *highest) =
            (lowest.min(measured_bytes_per_us), highest.max(measured_bytes_per_us));
        let is_varied = sample.is_inbound && *lowest < VARIED_THROUGHPUT_SHARE * *highest;
        let is_load_independent = is_reduced || is_underestimated || is_varied;
        self.match_count >= MATCH_COUNT_MIN
            && now >= self.started_at + duration_us_min
            && (self.was_idle || (is_size_independent && is_load_independent))
    }
}
