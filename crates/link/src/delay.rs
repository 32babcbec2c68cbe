//! The round trip and the queueing delays of one connection, from the timestamps in its frames.
//!
//! The lowest delay of each direction is the path's own. A longer path must raise it at once, or every
//! request would look late. A queue treats the two directions differently, and a chunk differently
//! from a small frame. So a floor under the delays that two of those have in common is the path's.

use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};
use witness_wire::LinkReport;

/// The minimum covers one to two periods of this length, so it follows clock drift.
const WINDOW_US: u64 = 10 * SECOND_US;
/// Bounds what a peer's false reports can do to timeouts.
const RTT_US_MAX: i32 = 2_000_000;

/// A smaller step leaves the minimum within 20 s, and misleads no rule meanwhile.
const STEP_US_MIN: u64 = 20 * MILLISECOND_US;
/// How long a floor must last if both directions have it, if both kinds of inbound frame have it,
/// and if only the outbound direction has it. Requests do wait that long, whatever the cause.
const SYMMETRIC_FLOOR_US: u64 = 60 * MILLISECOND_US;
const INBOUND_FLOOR_US: u64 = 200 * MILLISECOND_US;
const OUTBOUND_FLOOR_US: u64 = 400 * MILLISECOND_US;
/// A downlink on which a chunk takes less delays it no more than a small frame, within the tolerance.
const MEASURABLE_CHUNK_US: f64 = 5000.0;

/// The lowest of consecutive queueing delays of at least `STEP_US_MIN`.
#[derive(Clone, Copy, Debug)]
struct DelayFloor {
    started_at: Timestamp,
    delay_us: u64,
    match_count: u32,
}

impl DelayFloor {
    fn add_sample(floor: &mut Option<Self>, now: Timestamp, delay_us: u64) {
        let it = floor.get_or_insert(Self { started_at: now, delay_us, match_count: 0 });
        if it.matches(delay_us) {
            it.match_count += 1;
        } else if delay_us < it.delay_us {
            it.match_count = 1;
        }
        it.delay_us = it.delay_us.min(delay_us);
        floor.take_if(|_| delay_us < STEP_US_MIN);
    }

    fn matches(&self, delay_us: u64) -> bool {
        self.delay_us.abs_diff(delay_us) < MILLISECOND_US + self.delay_us / 16
    }

    /// Returns true if both floors have recurred at the same delay, and are `duration_us` old.
    fn is_common(floors: [Option<Self>; 2], now: Timestamp, duration_us: u64) -> bool {
        let is_stable = |it: &Self| it.match_count >= 2 && now >= it.started_at + duration_us;
        let [first, second] = floors.map(|floor| floor.filter(is_stable));
        first.zip(second).is_some_and(|(first, second)| first.matches(second.delay_us))
    }
}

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
    /// Of inbound small frames, of inbound chunks, and of outbound frames.
    floors: [Option<DelayFloor>; 3],
}

impl DelayMeter {
    /// If `report` came with a full chunk, `chunk_us` is the time that one takes in the downlink.
    pub fn observe_report(
        &mut self,
        now: Timestamp,
        report: &LinkReport,
        chunk_us: Option<f64>,
    ) -> QueueDelays {
        let delay_us = (now as u32).wrapping_sub(report.sent_at_us);
        self.unreported_delay_us = Some(delay_us);
        let Self { inbound, outbound, .. } = self;
        // The inbound sample is the newer one, so it is added last.
        if let Some(outbound_us) = report.delay_us {
            BaseDelay::add_sample(outbound, inbound, now, outbound_us);
        }
        BaseDelay::add_sample(inbound, outbound, now, delay_us);
        let delays = QueueDelays {
            inbound_us: self.get_wait_us(now, report.sent_at_us),
            outbound_us: self
                .outbound
                .zip(report.delay_us)
                .map(|(base, it)| base.get_excess_us(it)),
        };
        self.follow_longer_path(now, delays, chunk_us);
        delays
    }

    /// Adds a floor to the base delay once it cannot be a queue. A lower sample undoes that.
    fn follow_longer_path(&mut self, now: Timestamp, delays: QueueDelays, chunk_us: Option<f64>) {
        let (Some(inbound), Some(outbound)) = (&mut self.inbound, &mut self.outbound) else {
            return;
        };
        let [small, chunk, reverse] = &mut self.floors;
        DelayFloor::add_sample(
            if chunk_us.is_some() { chunk } else { small },
            now,
            delays.inbound_us,
        );
        delays.outbound_us.into_iter().for_each(|it| DelayFloor::add_sample(reverse, now, it));
        if delays.inbound_us < STEP_US_MIN {
            (*small, *chunk) = (None, None);
        }
        let lowest = small.iter().chain(&*chunk).min_by_key(|it| it.delay_us).copied();
        let is_symmetric = DelayFloor::is_common([lowest, *reverse], now, SYMMETRIC_FLOOR_US);
        let is_size_independent = chunk_us > Some(MEASURABLE_CHUNK_US)
            && DelayFloor::is_common([*small, *chunk], now, INBOUND_FLOOR_US);
        if let Some(floor) = lowest.filter(|_| is_symmetric || is_size_independent) {
            inbound.raise_minimum(floor.delay_us as u32);
            (*small, *chunk) = (None, None);
        }
        let is_lasting =
            |it: &DelayFloor| it.match_count >= 3 && now >= it.started_at + OUTBOUND_FLOOR_US;
        if let Some(floor) = reverse.take_if(|it| is_symmetric || is_lasting(it)) {
            outbound.raise_minimum(floor.delay_us as u32);
        }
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

    const ONE_WAY_US: i64 = 5000;

    /// Receives a frame every 20 ms. Each has an inbound and an outbound delay beyond `ONE_WAY_US`,
    /// and `true` if it is a chunk that takes 10 ms in the downlink. Returns the round trip in ms.
    fn measure_rtt_ms(frames: impl IntoIterator<Item = (i64, i64, bool)>) -> u64 {
        measure_delays(frames).0
    }

    /// Also returns the queueing delays of the last frame.
    fn measure_delays(frames: impl IntoIterator<Item = (i64, i64, bool)>) -> (u64, QueueDelays) {
        let (mut meter, mut delays) = (DelayMeter::default(), None);
        for (index, (inbound_ms, outbound_ms, is_chunk)) in
            (50..).zip([(0, 0, false)].into_iter().chain(frames))
        {
            let report = LinkReport {
                sent_at_us: (index * 20_000 - ONE_WAY_US - inbound_ms * 1000) as u32,
                delay_us: Some((ONE_WAY_US + outbound_ms * 1000) as u32),
                push_limit: 0,
            };
            delays = Some(meter.observe_report(
                index as u64 * 20_000,
                &report,
                is_chunk.then_some(10_000.0),
            ));
        }
        (meter.get_rtt_us().unwrap() / 1000, delays.unwrap())
    }

    #[test]
    fn round_trip_follows_a_longer_path_in_either_direction() {
        assert_eq!(measure_rtt_ms([(45, 45, false); 4]), 100);
        assert_eq!(measure_rtt_ms((0..13).map(|index| (45, 0, index % 2 == 0))), 55);
        assert_eq!(measure_rtt_ms([(0, 45, false); 21]), 55);
    }

    #[test]
    fn round_trip_follows_a_path_that_is_short_again() {
        assert_eq!(measure_rtt_ms([(45, 45, false); 4].into_iter().chain([(0, 0, false)])), 10);
    }

    #[test]
    fn queue_is_no_longer_path() {
        // A full buffer, in which chunks take longer than small frames.
        let full_frames = (0..100).map(|index| (50 + index % 2 * 10, 0, index % 2 == 1));
        assert_eq!(measure_rtt_ms(full_frames), 10);
        // Queues that grow and drain in both directions.
        let delays_ms = [40, 70, 95, 115, 130, 140, 130, 115, 95, 70, 30, 10];
        assert_eq!(measure_rtt_ms(delays_ms.map(|it| (it, it, false))), 10);
    }

    #[test]
    fn clock_step_changes_neither_the_queues_nor_the_round_trip() {
        for step_ms in [300, -300] {
            // The first outbound sample was measured before the step.
            let frames = [(-step_ms, 0, false), (-step_ms, step_ms, false)];
            let (rtt_ms, delays) = measure_delays(frames);
            assert_eq!((rtt_ms, delays.inbound_us, delays.outbound_us), (10, 0, Some(0)));
        }
    }

    #[test]
    fn measures_round_trip_and_queues_across_a_clock_offset_that_wraps() {
        let offset_us = u32::MAX - 5_000;
        let build_report = |sent_at: u32, outbound_us: u32| LinkReport {
            sent_at_us: sent_at.wrapping_add(offset_us),
            delay_us: Some(outbound_us.wrapping_add(offset_us)),
            push_limit: 0,
        };
        let mut meter = DelayMeter::default();
        meter.observe_report(10_000, &build_report(0, 30_000), None);
        let delays = meter.observe_report(37_000, &build_report(20_000, 34_000), None);

        assert_eq!((delays.inbound_us, delays.outbound_us), (7_000, Some(4_000)));
        assert_eq!(meter.get_rtt_us(), Some(40_000));
    }
}
