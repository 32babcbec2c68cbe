//! Detects that live witnesses for observers fill the uplink.

use witness_primitives::{SECOND_US, Timestamp};

use crate::Counters;

/// The length of one measurement, and the time for which its result applies.
const PERIOD_US: u64 = 10 * SECOND_US;
/// The uplink is saturated at this part of its nominal rate. Framing and pauses take the rest.
const SATURATION_SHARE: f64 = 0.75;

#[derive(Debug, Default)]
pub(crate) struct ObserverLoad {
    started_at: Timestamp,
    /// The node's counters at `started_at`.
    start: Counters,
    /// The length of the witnesses that this node has completed since `started_at`.
    witness_bytes: u64,
    /// The result of the previous period.
    is_overloaded: bool,
}

impl ObserverLoad {
    pub fn record_witness(&mut self, witness_len: u64) {
        self.witness_bytes += witness_len;
    }

    pub fn is_period_over(&self, now: Timestamp) -> bool {
        now >= self.started_at + PERIOD_US
    }

    /// Ends the period. Observers that took more than one copy each were reading old witnesses,
    /// which fills any uplink.
    pub fn finish_period(
        &mut self,
        now: Timestamp,
        counters: Counters,
        uplink_mbit: u64,
        observer_count: usize,
    ) {
        let capacity_bytes = uplink_mbit * (now - self.started_at) / 8;
        let sent_bytes = counters.chunk_bytes_sent - self.start.chunk_bytes_sent;
        let observer_bytes = counters.observer_bytes_sent - self.start.observer_bytes_sent;
        let is_overloaded = sent_bytes as f64 >= SATURATION_SHARE * capacity_bytes as f64
            && 2 * observer_bytes > sent_bytes
            && observer_bytes < self.witness_bytes * observer_count as u64;
        *self = Self { started_at: now, start: counters, witness_bytes: 0, is_overloaded };
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 100 Mbit/s carry 125 MB in one period, in which the chain has 20 MB of witnesses.
    #[test]
    fn only_live_demand_on_a_full_uplink_is_an_overload() {
        for (sent_mb, observer_mb, observer_count, is_expected) in
            [(110, 90, 50, true), (80, 60, 4, false), (110, 90, 1, false), (110, 10, 50, false)]
        {
            let counters = Counters {
                chunk_bytes_sent: sent_mb * 1_000_000,
                observer_bytes_sent: observer_mb * 1_000_000,
                ..Counters::default()
            };
            let mut load = ObserverLoad::default();
            load.record_witness(20_000_000);
            load.finish_period(PERIOD_US, counters, 100, observer_count);
            assert_eq!(load.is_overloaded(), is_expected, "{observer_mb} MB, {observer_count}");
            load.finish_period(2 * PERIOD_US, counters, 100, observer_count);
            assert!(!load.is_overloaded());
        }
    }
}
