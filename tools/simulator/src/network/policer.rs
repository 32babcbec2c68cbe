//! A token bucket behind a node's uplink, which drops bursts instead of queueing them.

use crate::calibration::POLICER_BURST_DURATION;
use crate::time::Nanos;

#[derive(Default)]
pub struct Policer {
    /// When the bucket is full again.
    full_at: Nanos,
}

impl Policer {
    /// Returns how often a burst of `wire_len` bytes at `now` is dropped, if it is sent again every
    /// `rtt`. Retransmissions get tokens before later bursts, so none of the rate is wasted.
    pub fn count_drops(&mut self, now: Nanos, wire_len: u32, mbit: f64, rtt: Nanos) -> u32 {
        let wait = self.full_at.saturating_sub(now + POLICER_BURST_DURATION);
        self.full_at = self.full_at.max(now) + (f64::from(wire_len) * 8_000.0 / mbit) as Nanos;
        wait.div_ceil(rtt) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::MILLISECOND;

    #[test]
    fn drops_only_above_its_rate_and_its_burst() {
        // 62,500 bytes take 1 ms at 500 Mbit/s.
        for (interval, expected_drop_count) in [(MILLISECOND, 0), (MILLISECOND / 2, 2)] {
            let mut policer = Policer::default();
            let count_drops =
                |index| policer.count_drops(index * interval, 62_500, 500.0, 100 * MILLISECOND);
            let drop_counts: Vec<_> = (0..300).map(count_drops).collect();
            assert_eq!((drop_counts[10], drop_counts[299]), (0, expected_drop_count));
        }
    }
}
