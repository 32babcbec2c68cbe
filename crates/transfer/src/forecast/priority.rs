//! The order and the rate of the replies to one peer that exchanges forecasts.
//!
//! A full uplink first sends the chunk with the most work after it. That is Jackson's rule, which
//! minimizes the time of the last delivery. All priorities are in microseconds.

use witness_link::{Link, Pacer, Timing};
use witness_primitives::Timestamp;
use witness_wire::Forecast;

/// The weight of the round trip to the peer.
const PEER_RTT_WEIGHT: f64 = 0.48;
/// The weight of the time that the peer needs for its missing chunks.
const MISSING_WEIGHT: f64 = 1.0;
/// The weight of the time by which the origin has sent a chunk before the last one.
const AGE_WEIGHT: f64 = 0.15;
/// A downstream delay counts up to this part of the deadline.
const DOWNSTREAM_DEADLINE_SHARE: f64 = 0.38;
/// A peer's share of the uplink is a mean over this many replies.
const SHARE_REPLY_COUNT: f64 = 32.0;
/// Beyond this share a peer loses priority, so that false claims cannot starve the others.
const FAIR_SHARE: f64 = 0.4;
/// That loss, in deadlines for each unit of the share.
const EXCESS_SHARE_DEADLINES: f64 = 4.0;
/// The replies of this multiple of `queue_us` may leave together.
const BURST_QUEUES: f64 = 0.5;

#[derive(Debug, Default)]
pub(crate) struct ReplyPriority {
    /// By chunk index: how long the chunk travels on from the peer.
    downstream_delays_us: Vec<f64>,
    /// The part of the priority that all chunks share, and what each further index takes from it.
    base_us: f64,
    index_us: f64,
    share: f64,
    /// The loss of priority for each unit of `share` beyond the fair one.
    excess_share_us: f64,
    pacer: Pacer,
    /// The least mean time between two replies, which the peer sets.
    interval_us: u32,
    burst_us: u64,
}

impl ReplyPriority {
    pub fn apply_forecast(
        &mut self,
        now: Timestamp,
        forecast: &Forecast,
        chunk_count: u32,
        timing: &Timing,
    ) {
        // The interval of a peer with a slow downlink can be longer than a minute.
        if self.pacer.get_idle_time() > now + timing.deadline_us / 10 {
            self.pacer.raise_rate(now, f64::from(forecast.reply_interval_us).recip());
        }
        self.interval_us = forecast.reply_interval_us;
        self.downstream_delays_us.resize(chunk_count as usize, 0.0);
        for report in &forecast.downstream_delays {
            if let Some(delay_us) = self.downstream_delays_us.get_mut(report.index as usize) {
                *delay_us = (f64::from(report.delay_ms) * 1e3)
                    .min(DOWNSTREAM_DEADLINE_SHARE * timing.deadline_us as f64);
            }
        }
    }

    /// Takes how many chunks the peer lacks. The uplink sends one in `chunk_us`.
    pub fn update_base(&mut self, missing_count: u32, chunk_us: f64, link: &Link, timing: &Timing) {
        let deadline_us = timing.deadline_us as f64;
        self.base_us = (MISSING_WEIGHT * f64::from(missing_count) * chunk_us
            + PEER_RTT_WEIGHT * link.get_rtt_us() as f64)
            .min(deadline_us);
        self.index_us = AGE_WEIGHT * chunk_us;
        self.excess_share_us = EXCESS_SHARE_DEADLINES * deadline_us;
        self.burst_us = (BURST_QUEUES * timing.queue_us as f64) as u64;
    }

    pub fn get_downstream_delay_us(&self, index: u32) -> f64 {
        self.downstream_delays_us.get(index as usize).copied().unwrap_or(0.0)
    }

    pub fn get_base_us(&self, index: u32) -> f64 {
        self.base_us - self.index_us * f64::from(index)
    }

    /// Returns the priority of chunk `index`. The higher one is sent first.
    pub fn get_priority_us(&self, index: u32) -> f64 {
        self.get_base_us(index) + self.get_downstream_delay_us(index)
    }

    /// Returns what the peer's recent share of the uplink takes from its priorities.
    pub fn get_penalty_us(&self) -> f64 {
        self.excess_share_us * (self.share - FAIR_SHARE).max(0.0)
    }

    pub fn is_paced(&self, now: Timestamp) -> bool {
        self.pacer.get_idle_time() > now
    }

    /// Notes a reply of this node to any peer. Its event loop runs `loop_delay_us` late.
    pub fn record_reply(&mut self, now: Timestamp, is_recipient: bool, loop_delay_us: u64) {
        self.share += (f64::from(is_recipient) - self.share) / SHARE_REPLY_COUNT;
        if is_recipient {
            let replies_per_us = f64::from(self.interval_us).recip();
            self.pacer.record_send(now, 1, replies_per_us, self.burst_us + 2 * loop_delay_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_possible_claim_does_not_starve_another_peer() {
        let deadline_us = 1.5e6;
        let claim_us = (1.0 + DOWNSTREAM_DEADLINE_SHARE) * deadline_us;
        let excess_share_us = EXCESS_SHARE_DEADLINES * deadline_us;
        let mut peers = [claim_us, 0.0].map(|base_us| ReplyPriority {
            base_us,
            excess_share_us,
            ..Default::default()
        });
        let mut reply_counts = [0; 2];
        for _ in 0..1000 {
            let [first_us, second_us] =
                peers.each_ref().map(|it| it.get_priority_us(0) - it.get_penalty_us());
            let recipient = usize::from(second_us > first_us);
            reply_counts[recipient] += 1;
            (0..2).for_each(|index| peers[index].record_reply(0, index == recipient, 0));
        }
        assert!((250..500).contains(&reply_counts[1]), "{reply_counts:?}");
    }

    #[test]
    fn replies_keep_the_interval_after_one_burst() {
        let mut priority =
            ReplyPriority { interval_us: 4096, burst_us: 8192, ..Default::default() };
        let paced = [(); 3].map(|()| {
            priority.record_reply(100_000, true, 0);
            priority.is_paced(100_000)
        });
        assert_eq!(paced, [false, false, true]);
        assert!(priority.is_paced(104_095) && !priority.is_paced(104_096));
    }
}
