//! Detects that this node lacks the CPU time to keep up with its neighbors.
//!
//! A starved node spends that time on its own download. It grants no push credit for forwarded
//! chunks. Its peers then also scatter nothing to it, send it fewer offers, and request from it only
//! what no other peer offers in time. It answers every request, so no peer waits for it.
//!
//! Two signals must agree. Late timers alone are also true of a whole network on shared cores, where
//! every node must go on uploading. A lag alone can be a slow link, or neighbors that lie.

use witness_link::{Link, Links, Timing};
use witness_primitives::Timestamp;
use witness_wire::ChunkScheme;

use crate::availability::Availability;
use crate::outbox::{Outbox, Output};
use crate::transfer::Transfer;

/// A node lags if all but one part in this many of its near neighbors are ahead. So a third at
/// most is starved, and a node with fewer neighbors never is.
const QUANTILE_DIVISOR: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct StarvationDetector {
    /// The state outlasts a block, because the next one's pushes arrive before any lag shows.
    starved_until: Timestamp,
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
        let is_starved = now < self.starved_until;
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

    fn add_sample(
        &mut self,
        now: Timestamp,
        [held_count, neighbor_count, chunk_count]: [u32; 3],
        links: &Links,
        timing: &Timing,
    ) {
        let lag_count = neighbor_count.saturating_sub(held_count);
        let lag_us = f64::from(lag_count) * links.get_download_chunk_us();
        if lag_us > timing.offer_us as f64 && links.get_loop_delay_us() > timing.tick_us / 2 {
            self.starved_until = now + 2 * timing.deadline_us;
        } else if lag_count == 0 && 2 * held_count > chunk_count {
            self.starved_until = 0;
        }
    }
}

#[cfg(test)]
mod tests {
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
}
