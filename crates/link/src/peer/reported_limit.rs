//! The highest push limit that an honest peer may still act on. Limits and counts are modulo 2^32.

use witness_primitives::Timestamp;

#[derive(Debug, Default)]
pub(crate) struct ReportedLimit {
    limit: u32,
    /// The highest of the lower limits that were reported since, and when the first one was.
    lowered: Option<(u32, Timestamp)>,
}

fn subtract_limits(first: u32, second: u32) -> u32 {
    first.wrapping_sub(second).cast_signed().max(0).cast_unsigned()
}

impl ReportedLimit {
    pub fn record_report(&mut self, now: Timestamp, limit: u32) {
        if subtract_limits(self.limit, limit) == 0 {
            *self = Self { limit, lowered: None };
        } else {
            let (lowered_limit, _) = self.lowered.get_or_insert((limit, now));
            *lowered_limit = lowered_limit.wrapping_add(subtract_limits(limit, *lowered_limit));
        }
    }

    /// The peer has sent a frame after it had the reports from before `time`.
    pub fn confirm_reports(&mut self, time: Timestamp) {
        if let Some((limit, _)) = self.lowered.take_if(|(_, reported_at)| *reported_at < time) {
            self.limit = limit;
        }
    }

    pub fn count_unused(&self, push_count: u32) -> u32 {
        subtract_limits(self.limit, push_count)
    }
}
