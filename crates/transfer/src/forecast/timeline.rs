//! Counts chunks by the interval of the future in which a link is to carry them.

use witness_link::Timing;

/// The intervals that one deadline is divided into. Later chunks count in the last one.
pub(super) const INTERVAL_COUNT: usize = 48;

/// One value for each interval.
pub(super) type Series = [f64; INTERVAL_COUNT];

#[derive(Clone, Debug)]
pub(super) struct Timeline {
    now: f64,
    interval_us: f64,
    counts: Series,
}

impl Timeline {
    pub fn new(now: f64, timing: &Timing) -> Self {
        let interval_us =
            (timing.deadline_us as f64 / INTERVAL_COUNT as f64).max(timing.queue_us as f64);
        Self { now, interval_us, counts: [0.0; INTERVAL_COUNT] }
    }

    pub fn get_position(&self, time: f64) -> usize {
        (((time - self.now) / self.interval_us) as usize).min(INTERVAL_COUNT - 1)
    }

    /// Ignores a chunk whose time is unknown.
    pub fn add_chunk(&mut self, time: f64) {
        self.counts[self.get_position(time)] += f64::from(time.is_finite());
    }

    /// Returns the queue at the end of each interval, if one chunk takes `chunk_us`.
    pub fn compute_backlogs_us(&self, chunk_us: f64) -> Series {
        let mut backlog_us = 0.0;
        self.counts.map(|count| {
            backlog_us = (backlog_us + count * chunk_us - self.interval_us).max(0.0);
            backlog_us
        })
    }

    /// Returns the part of a link that the chunks around each interval fill.
    pub fn compute_shares(&self, chunk_us: f64) -> Series {
        std::array::from_fn(|position| {
            let window =
                &self.counts[position.saturating_sub(2)..(position + 2).min(INTERVAL_COUNT)];
            // The last interval of the window is only partly planned.
            window.iter().sum::<f64>() * chunk_us / (3.0 * self.interval_us)
        })
    }
}
