//! The round trip and the queueing delays of one connection, from the timestamps in its frames.

use witness_primitives::{SECOND_US, Timestamp};
use witness_wire::LinkReport;

use crate::INBOUND;

/// The minimum covers one to two periods of this length, so it follows clock drift.
const WINDOW_US: u64 = 10 * SECOND_US;
/// Bounds what a peer's false reports can do to timeouts.
const RTT_US_MAX: i32 = 2_000_000;

/// The lowest recent one-way delay. Delays include the clock offset, and wrap at 2^32.
#[derive(Clone, Copy, Debug)]
struct BaseDelay {
    previous_us: u32,
    current_us: u32,
    rotates_at: Timestamp,
}

fn select_lower(first: u32, second: u32) -> u32 {
    if first.wrapping_sub(second).cast_signed() < 0 { first } else { second }
}

impl BaseDelay {
    /// Adds a sample to `base`. `reverse` is the base of the opposite direction.
    fn add_sample(
        base: &mut Option<Self>,
        reverse: &mut Option<Self>,
        now: Timestamp,
        delay_us: u32,
    ) {
        let rotates_at = now + WINDOW_US;
        let base =
            base.get_or_insert(Self { previous_us: delay_us, current_us: delay_us, rotates_at });
        // A negative round trip shows a step of a clock, which adds to one direction what it takes from the other.
        if let Some(reverse) = reverse
            && delay_us.wrapping_add(reverse.get_minimum_us()).cast_signed() < 0
        {
            let minimum_us = base.get_minimum_us();
            reverse.raise_minimum(minimum_us.wrapping_sub(select_lower(minimum_us, delay_us)));
        }
        if now >= base.rotates_at {
            *base = Self { previous_us: base.current_us, current_us: delay_us, rotates_at };
        }
        base.current_us = select_lower(base.current_us, delay_us);
    }

    fn raise_minimum(&mut self, step_us: u32) {
        let minimum_us = self.get_minimum_us().wrapping_add(step_us);
        (self.previous_us, self.current_us) = (minimum_us, minimum_us);
    }

    fn get_minimum_us(&self) -> u32 {
        select_lower(self.previous_us, self.current_us)
    }

    fn get_excess_us(&self, delay_us: u32) -> u64 {
        delay_us.wrapping_sub(self.get_minimum_us()).cast_signed().max(0) as u64
    }
}

/// How long frames waited beyond the path's own delay, in queues or for a core.
#[derive(Clone, Copy, Debug)]
pub(crate) struct QueueDelays {
    pub inbound_us: u64,
    /// `None` if the peer has received nothing since its previous report.
    pub outbound_us: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct DelayMeter {
    inbound: Option<BaseDelay>,
    outbound: Option<BaseDelay>,
    unreported_delay_us: Option<u32>,
}

impl DelayMeter {
    pub fn observe_report(&mut self, now: Timestamp, report: &LinkReport) -> QueueDelays {
        let delay_us = (now as u32).wrapping_sub(report.sent_at_us);
        self.unreported_delay_us = Some(delay_us);
        let Self { inbound, outbound, .. } = self;
        // The inbound sample is the newer one, so it is added last.
        if let Some(outbound_us) = report.delay_us {
            BaseDelay::add_sample(outbound, inbound, now, outbound_us);
        }
        BaseDelay::add_sample(inbound, outbound, now, delay_us);
        QueueDelays {
            inbound_us: self.get_wait_us(now, report.sent_at_us),
            outbound_us: self
                .outbound
                .zip(report.delay_us)
                .map(|(base, it)| base.get_excess_us(it)),
        }
    }

    /// Counts `step_us` more as the path's own delay in `direction`. A lower sample undoes that.
    pub fn raise_base_delay(&mut self, direction: usize, step_us: u64) {
        let base = if direction == INBOUND { &mut self.inbound } else { &mut self.outbound };
        base.iter_mut().for_each(|base| base.raise_minimum(step_us as u32));
    }

    /// Returns how long a frame with `sent_at_us` has waited.
    pub fn get_wait_us(&self, now: Timestamp, sent_at_us: u32) -> u64 {
        self.inbound.map_or(0, |base| base.get_excess_us((now as u32).wrapping_sub(sent_at_us)))
    }

    pub fn has_inbound_sample(&self) -> bool {
        self.inbound.is_some()
    }

    pub fn take_delay_us(&mut self) -> Option<u32> {
        self.unreported_delay_us.take()
    }

    pub fn get_rtt_us(&self) -> Option<u64> {
        let sum_us = self.inbound?.get_minimum_us().wrapping_add(self.outbound?.get_minimum_us());
        Some(sum_us.cast_signed().clamp(0, RTT_US_MAX) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measures_round_trip_and_queues_across_a_clock_offset_that_wraps() {
        let offset_us = u32::MAX - 5_000;
        let build_report = |sent_at: u32, outbound_us: u32| LinkReport {
            sent_at_us: sent_at.wrapping_add(offset_us),
            delay_us: Some(outbound_us.wrapping_add(offset_us)),
            push_limit: 0,
        };
        let mut meter = DelayMeter::default();
        meter.observe_report(10_000, &build_report(0, 30_000));
        let delays = meter.observe_report(37_000, &build_report(20_000, 34_000));

        assert_eq!((delays.inbound_us, delays.outbound_us), (7_000, Some(4_000)));
        assert_eq!(meter.get_rtt_us(), Some(40_000));
    }
}
