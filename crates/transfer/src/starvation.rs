//! Detects that this node lacks the CPU time to keep up with its neighbors.
//!
//! A starved node spends that time on its own download. It grants no push credit for forwarded
//! chunks. Its peers then also scatter nothing to it, send it fewer offers, and request from it only
//! what no other peer offers in time. It answers every request, so no peer waits for it.
//!
//! Two signals must agree. Late timers alone are also true of a whole network on shared cores, where
//! every node must go on uploading. A lag alone can be a slow link, or neighbors that lie.
//!
//! A lag shows only after a quarter of a block, and may end because the node has shed its uploads. So
//! a node whose timers stay late remains starved for several blocks, if few of its neighbors are.

use witness_link::{Link, Links, Timing};
use witness_primitives::Timestamp;
use witness_wire::ChunkScheme;

use crate::availability::Availability;
use crate::outbox::{Outbox, Output};
use crate::transfer::Transfer;

/// A node lags if all but one part in this many of its near neighbors are ahead. So a third at
/// most is starved, and a node with fewer neighbors never is.
const QUANTILE_DIVISOR: usize = 3;
/// How many deadlines a lag counts for while the timers stay late.
const LAG_LIFETIME_DEADLINES: u64 = 8;
/// The weight of a sample in `late_share`. A block of 60 MiB has about as many samples.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// Timers stay late from this `late_share` on. One pause of the process does not reach it.
const LATE_SHARE_MIN: f64 = 0.4;
/// An earlier lag counts only while less than one neighbor in this many is starved.
const STARVED_NEIGHBOR_DIVISOR: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct StarvationDetector {
    /// The state outlasts a block, because the next one's pushes arrive before any lag shows.
    starved_until: Timestamp,
    /// Until then, the latest lag counts.
    lag_expires_at: Timestamp,
    /// The part of the recent samples in which timers were a tick late.
    late_share: f64,
}

/// Returns the count of chunks that two thirds of the near neighbors offer that this node chose.
fn compute_neighbor_count(download: &Availability, links: &Links) -> Option<u32> {
    let is_near = |link: &Link| {
        link.is_roster_neighbor() && !link.get_policy().is_fallback && link.has_vote()
    };
    let mut counts: Vec<_> = (download.list_exchanges())
        .filter(|(peer, exchange)| is_near(&links[*peer]) && !exchange.was_origin())
        .map(|(_, exchange)| exchange.get_offered_count())
        .collect();
    counts.sort_unstable();
    (counts.len() >= QUANTILE_DIVISOR).then(|| counts[(counts.len() - 1) / QUANTILE_DIVISOR])
}

/// Returns true if nearly all neighbors that this node chose can take over its uploads. None can
/// in a fixed mesh.
fn has_few_starved_neighbors(links: &Links) -> bool {
    let neighbors = (links.list_links())
        .filter(|(_, it)| it.is_roster_neighbor() && it.has_vote() && !it.exchanges_forecasts());
    let states = Vec::from_iter(neighbors.map(|(_, link)| link.is_starved()));
    STARVED_NEIGHBOR_DIVISOR * states.iter().filter(|it| **it).count() < states.len()
}

impl StarvationDetector {
    /// Compares the first live download with the neighbors', and applies the result to the links.
    pub fn update_links<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        transfers: &[Transfer],
        outbox: &mut Outbox<S>,
    ) {
        let download = transfers.iter().find(|it| it.is_downloading() && it.lifecycle.is_live());
        if let Some(download) = download.map(|it| &it.availability)
            && let Some(neighbor_count) = compute_neighbor_count(download, &outbox.links)
        {
            let counts = [download.get_held_count(), neighbor_count, download.get_chunk_count()];
            self.add_sample(now, counts, &outbox.links, &outbox.timing);
        }
        let is_starved = self.is_starved(now, &outbox.links);
        if is_starved == outbox.links.is_starved() {
            return;
        }
        outbox.links.set_starved(is_starved);
        if is_starved {
            outbox.push_output(Output::Starved);
        }
        // Distant neighbors send most pushes, and would learn the new credit late.
        let neighbors = outbox.links.list_links().filter(|(_, link)| link.is_roster_neighbor());
        for peer in Vec::from_iter(neighbors.map(|(peer, _)| peer)) {
            outbox.send_heartbeat(now, peer);
        }
    }

    fn is_starved(&self, now: Timestamp, links: &Links) -> bool {
        now < self.starved_until
            || (now < self.lag_expires_at
                && self.late_share >= LATE_SHARE_MIN
                && has_few_starved_neighbors(links))
    }

    fn add_sample(
        &mut self,
        now: Timestamp,
        [held_count, neighbor_count, chunk_count]: [u32; 3],
        links: &Links,
        timing: &Timing,
    ) {
        let is_late = links.get_loop_delay_us() > timing.tick_us;
        self.late_share += (f64::from(is_late) - self.late_share) * SAMPLE_WEIGHT;
        let lag_count = neighbor_count.saturating_sub(held_count);
        let lag_us = f64::from(lag_count) * links.get_download_chunk_us();
        if lag_us > timing.offer_us as f64 && links.get_loop_delay_us() > timing.tick_us / 2 {
            self.starved_until = now + 2 * timing.deadline_us;
            self.lag_expires_at = now + LAG_LIFETIME_DEADLINES * timing.deadline_us;
        } else if lag_count == 0 && 2 * held_count > chunk_count {
            self.starved_until = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use witness_commitment::PublicKey;
    use witness_link::{LinkPolicy, PushGroup};
    use witness_primitives::PeerKey;
    use witness_wire::LinkReport;

    use super::*;

    /// Returns the end of the starvation after each sample of lateness, held and neighbor counts.
    fn list_end_times<const N: usize>(samples: [(u64, u32, u32); N]) -> [Timestamp; N] {
        let (mut detector, timing) = (StarvationDetector::default(), Timing::new(1_500_000, 1000));
        samples.map(|(lateness_us, held_count, neighbor_count)| {
            let mut links = Links::new();
            (0..32).for_each(|_| links.record_timer_lateness(lateness_us, &timing));
            detector.add_sample(0, [held_count, neighbor_count, 960], &links, &timing);
            detector.starved_until
        })
    }

    #[test]
    fn starvation_needs_late_timers_and_a_lag() {
        let samples = [(20_000, 100, 110), (500, 100, 900), (5000, 100, 200)];
        assert_eq!(list_end_times(samples), [0, 0, 3_000_000]);
    }

    #[test]
    fn starvation_ends_early_only_without_a_lag_in_the_second_half() {
        let samples = [(5000, 100, 200), (0, 0, 0), (0, 600, 610), (5000, 600, 600)];
        assert_eq!(list_end_times(samples), [3_000_000, 3_000_000, 3_000_000, 0]);
    }

    /// Returns whether a node is starved three blocks after a lag. `lateness_us` has its timers'
    /// lateness in each later sample, and `starved_count` of its eight neighbors are starved.
    fn is_starved_later(lateness_us: [u64; 32], starved_count: usize) -> bool {
        let (mut detector, timing) = (StarvationDetector::default(), Timing::new(1_500_000, 1000));
        let (mut keys, mut links) = (slotmap::SlotMap::<PeerKey, ()>::with_key(), Links::new());
        for index in 0..8 {
            let peer = keys.insert(());
            links.add_link(0, peer, PublicKey([index as u8; 32]));
            let push_group = Some(PushGroup { index: 0, push_count: 2 });
            links[peer].set_policy(LinkPolicy { push_group, ..LinkPolicy::default() });
            let push_limit = if index < starved_count { 40 } else { 96 };
            links.receive_report(
                0,
                peer,
                &LinkReport { push_limit, ..Default::default() },
                &timing,
            );
        }
        let samples = lateness_us.map(|lateness_us| (lateness_us, 600));
        for (lateness_us, held_count) in [(150_000, 100)].into_iter().chain(samples) {
            (0..64).for_each(|_| links.record_timer_lateness(lateness_us, &timing));
            detector.add_sample(0, [held_count, 600, 960], &links, &timing);
        }
        assert!(!detector.is_starved(LAG_LIFETIME_DEADLINES * timing.deadline_us, &links));
        detector.is_starved(6_000_000, &links)
    }

    #[test]
    fn earlier_lag_counts_while_timers_stay_late_and_few_neighbors_are_starved() {
        assert!(is_starved_later([5000; 32], 1));
        assert!(!is_starved_later([5000; 32], 2));
        assert!(!is_starved_later([0; 32], 0));
        assert!(!is_starved_later(std::array::from_fn(|it| if it < 16 { 5000 } else { 0 }), 0));
    }
}
