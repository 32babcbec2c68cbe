//! The recent progress of a witness at its origin and at the peers that should receive it indirectly.

use std::collections::VecDeque;

use crate::Timestamp;

/// Fewer expected chunks say nothing about a rate.
pub(crate) const SPREAD_SAMPLE_CHUNKS_MIN: u32 = 16;

#[derive(Clone, Copy, Debug)]
pub(crate) struct SpreadSample {
    pub sampled_at: Timestamp,
    pub sent_count: u32,
    /// The chunks that a typical observer offers.
    pub offered_count: u32,
}

/// One sample for each tick of the last two windows.
#[derive(Debug, Default)]
pub(crate) struct Spread(VecDeque<SpreadSample>);

impl Spread {
    /// Adds `sample`, and returns the one from `window_us` before.
    pub(crate) fn record_sample(
        &mut self,
        sample: SpreadSample,
        window_us: u64,
    ) -> Option<SpreadSample> {
        let get_age_us = |old: &SpreadSample| sample.sampled_at - old.sampled_at;
        self.0.push_back(sample);
        while self.0.pop_front_if(|old| get_age_us(old) > 2 * window_us).is_some() {}
        self.0.iter().rfind(|old| get_age_us(old) >= window_us).copied()
    }

    /// Adds `sample`. Returns true if in the last window the observers have gained less than `percent_min` of the
    /// chunks that were sent in the window before.
    pub(crate) fn detect_stop(
        &mut self,
        sample: SpreadSample,
        window_us: u64,
        percent_min: u32,
    ) -> bool {
        self.record_sample(sample, window_us).is_some_and(|middle| {
            let sent_count = middle.sent_count.saturating_sub(self.0[0].sent_count);
            let gained_count = sample.offered_count.saturating_sub(middle.offered_count);
            sent_count >= SPREAD_SAMPLE_CHUNKS_MIN
                && gained_count * 100 < sent_count * percent_min
                && sample.offered_count < middle.sent_count
        })
    }
}
