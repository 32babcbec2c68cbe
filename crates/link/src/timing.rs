//! Every duration of the transfer rules, derived from the deadline and the rate of the link.

use witness_commitment::CHUNK_LEN;
use witness_primitives::MILLISECOND_US;

/// The chunks that a link carries in `queue_us`.
const BATCH_CHUNK_COUNT: u64 = 36;
/// `offer_us` as a multiple of `queue_us`.
const OFFER_QUEUES: f64 = 0.75;

/// The resolution of a driver's timer.
const TICK_US_MIN: u64 = MILLISECOND_US;
/// Wire bytes for 100 frame bytes, with Ethernet, IP, TCP and TLS headers at an MTU of 1,500.
const FRAMING_PERCENT: f64 = 106.0;
/// A faster link shortens no duration, because its chunks then wait for the event loop.
const BATCH_MBIT_MAX: u32 = 1000;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The time within which the network must deliver a witness.
    pub deadline_us: u64,
    /// The queueing delay that keeps a link busy although requests and replies come in bursts.
    pub queue_us: u64,
    /// Its value at the configured rate.
    queue_us_min: u64,
    /// The shortest time between two offers to one near peer.
    pub offer_us: u64,
    /// The period of the request scheduler.
    pub tick_us: u64,
    /// The current round of the event loop, during which nothing is sent.
    pub round_us: u64,
    /// The time of one chunk at the configured rate.
    pub configured_chunk_us: f64,
}

/// Returns the frame bytes per microsecond that a link of `mbit` carries.
pub fn convert_rate(mbit: u32) -> f64 {
    f64::from(mbit) / 8.0 * 100.0 / FRAMING_PERCENT
}

impl Timing {
    /// Control traffic is a constant share of a fast link, and a slow link adds little delay.
    pub fn new(deadline_us: u64, uplink_mbit: u32) -> Self {
        let chunk_us = (CHUNK_LEN as f64 / convert_rate(uplink_mbit.min(BATCH_MBIT_MAX))) as u64;
        let batch_us = (BATCH_CHUNK_COUNT * chunk_us).min(deadline_us / 50).max(4 * TICK_US_MIN);
        Self {
            deadline_us,
            queue_us: batch_us.max(3 * chunk_us),
            queue_us_min: batch_us.max(3 * chunk_us),
            offer_us: (batch_us as f64 * OFFER_QUEUES) as u64,
            tick_us: (batch_us / 10).max(TICK_US_MIN),
            round_us: 0,
            configured_chunk_us: CHUNK_LEN as f64 / convert_rate(uplink_mbit),
        }
    }

    /// Follows a link that is slower than configured, where one chunk takes `chunk_us`.
    pub fn set_chunk_time(&mut self, chunk_us: f64) {
        self.queue_us = ((3.0 * chunk_us) as u64).min(self.deadline_us / 8).max(self.queue_us_min);
        self.offer_us = (self.queue_us as f64 * OFFER_QUEUES) as u64;
    }

    /// Returns the time between two adjustments of the rates.
    pub(crate) fn get_period_us(&self) -> u64 {
        (3 * self.queue_us).max(self.deadline_us / 25)
    }

    /// A download without a new chunk for this long has stalled.
    pub fn get_stall_us(&self) -> u64 {
        self.deadline_us / 3 + self.queue_us
    }

    /// A transfer that nobody has needed for this long is closed.
    pub fn get_idle_us(&self) -> u64 {
        5 * self.deadline_us
    }
}
