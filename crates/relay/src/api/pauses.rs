//! Detects times at which this process did not run.
//!
//! A paused relay receives the announcement and the chunks together when it resumes, so without
//! this record its timeline shows a fast download of a late block.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::warn;
use witness_client::types::Pause;
use witness_protocol::Timestamp;

use super::Api;

const PROBE_INTERVAL_US: u64 = 100_000;
/// A timer that is this late counts as a pause: a sixth of the deadline.
const PAUSE_US_MIN: u64 = 250_000;
const PAUSES_MAX: usize = 256;

/// A longer gap between two readings of [`RunTimeClock`] is a pause, because each probe reads it.
const CLOCK_STEP_MAX: Duration = Duration::from_micros(2 * PROBE_INTERVAL_US);

/// The time for which this process has been running, and the instant of the latest reading.
pub(super) struct RunTimeClock(Mutex<(Duration, Instant)>);

impl Default for RunTimeClock {
    fn default() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }
}

impl RunTimeClock {
    /// Returns the current time, to which a pause has added at most `CLOCK_STEP_MAX`.
    pub(super) fn advance_time(&self) -> Duration {
        let (time, read_at) = &mut *self.0.lock();
        let now = Instant::now();
        *time += (now - std::mem::replace(read_at, now)).min(CLOCK_STEP_MAX);
        *time
    }
}

/// The latest pauses, oldest first.
#[derive(Default)]
pub(super) struct Pauses(Mutex<VecDeque<Pause>>);

impl Pauses {
    /// Returns the pauses that overlap `times`, to within the resolution of the probe.
    pub(super) fn list_overlapping(&self, times: RangeInclusive<Timestamp>) -> Vec<Pause> {
        let is_overlapping = |pause: &Pause| {
            pause.started_at <= *times.end()
                && pause.started_at + pause.duration_us + PROBE_INTERVAL_US >= *times.start()
        };
        self.0.lock().iter().copied().filter(is_overlapping).collect()
    }

    fn record_pause(&self, pause: Pause) {
        let mut pauses = self.0.lock();
        if pauses.len() == PAUSES_MAX {
            pauses.pop_front();
        }
        pauses.push_back(pause);
    }
}

/// Measures the lateness of a timer for as long as the runtime runs.
pub(super) async fn detect_pauses(api: Arc<Api>) {
    let clock = api.relay.engine.clock;
    loop {
        let due_at = clock.get_time() + PROBE_INTERVAL_US;
        tokio::time::sleep(Duration::from_micros(PROBE_INTERVAL_US)).await;
        api.response_slots.clock.advance_time();
        let duration_us = clock.get_time().saturating_sub(due_at);
        if duration_us >= PAUSE_US_MIN {
            api.pauses.record_pause(Pause { started_at: due_at, duration_us });
            api.relay.metrics.record_pause();
            let duration_ms = duration_us / 1000;
            warn!(duration_ms, "the relay did not run: check CPU load, CPU limits and swapping");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_overlapping_pauses_and_evicts_the_oldest() {
        let create_pause = |index| Pause { started_at: index * 10_000_000, duration_us: 2_000_000 };
        let pauses = Pauses::default();
        (0..=PAUSES_MAX as u64).for_each(|index| pauses.record_pause(create_pause(index)));
        assert_eq!(pauses.list_overlapping(0..=9_000_000), []);
        assert_eq!(pauses.list_overlapping(12_001_000..=12_300_000), [create_pause(1)]);
        assert_eq!(pauses.list_overlapping(13_000_000..=19_000_000), []);
    }
}
