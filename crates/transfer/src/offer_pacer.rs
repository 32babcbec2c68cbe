//! Limits the rate of one witness's offers to roster neighbors, while this node is short of CPU time.
//!
//! Each neighbor has many other sources, so it matters that some neighbor hears of a new chunk soon,
//! and not that all do. They take turns, which also spreads their requests over time.

use witness_link::{Links, Timing};
use witness_primitives::{PeerKey, Timestamp};

/// The ticks between two offers to near neighbors, and between two to fallback ones.
const INTERVAL_TICKS: [u64; 2] = [1, 4];
/// The time that a late round makes up for. So a node that waits for a core sends fewer offers.
const CREDIT_TICKS: u64 = 3;
/// A node whose timers are this late is short of CPU time, so frames cost more time than they save.
const LATE_TICKS: u64 = 2;

/// A roster neighbor to which an offer is due. The order is that of the turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DueOffer {
    pub advertised_at: Option<Timestamp>,
    pub peer: PeerKey,
    pub is_fallback: bool,
}

#[derive(Debug, Default)]
pub(crate) struct OfferPacer {
    /// When the next offer may be sent, by `is_fallback`.
    next_offer_times: [Timestamp; 2],
}

impl OfferPacer {
    /// Returns true if offers wait for their turns.
    pub fn is_needed(links: &Links, timing: &Timing) -> bool {
        links.get_loop_delay_us() > LATE_TICKS * timing.tick_us
    }

    /// Returns the peers that get their offers in the round at `now`.
    pub fn select_peers(
        &mut self,
        now: Timestamp,
        mut offers: Vec<DueOffer>,
        timing: &Timing,
    ) -> Vec<PeerKey> {
        offers.sort_unstable();
        offers.retain(|offer| {
            let class = usize::from(offer.is_fallback);
            let send_at =
                self.next_offer_times[class].max(now.saturating_sub(CREDIT_TICKS * timing.tick_us));
            if send_at <= now {
                self.next_offer_times[class] = send_at + INTERVAL_TICKS[class] * timing.tick_us;
            }
            send_at <= now
        });
        offers.into_iter().map(|offer| offer.peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `round_count` rounds in which an offer is due to every peer. Returns each one's offers.
    fn count_offers(is_fallback: &[bool], round_ticks: u64, round_count: u64) -> Vec<u32> {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let build_offer =
            |&is_fallback| DueOffer { advertised_at: None, peer: keys.insert(()), is_fallback };
        let mut offers = Vec::from_iter(is_fallback.iter().map(build_offer));
        let (mut pacer, timing) = (OfferPacer::default(), Timing::new(1_500_000, 1000));
        let mut counts = vec![0; offers.len()];
        for now in (0..round_count).map(|round| round * round_ticks * timing.tick_us) {
            for peer in pacer.select_peers(now, offers.clone(), &timing) {
                let position = offers.iter().position(|offer| offer.peer == peer).unwrap();
                offers[position].advertised_at = Some(now);
                counts[position] += 1;
            }
        }
        counts
    }

    #[test]
    fn peers_of_one_class_share_its_rate_equally() {
        assert_eq!(count_offers(&[false, true, false, true], 1, 80), [40, 10, 40, 10]);
        assert_eq!(count_offers(&[false; 40], 1, 80), [2; 40]);
    }

    #[test]
    fn offers_are_paced_only_while_timers_are_late() {
        let (mut links, timing) = (Links::new(), Timing::new(1_500_000, 1000));
        assert!(!OfferPacer::is_needed(&links, &timing));
        links.record_timer_lateness(100_000, &timing);
        assert!(OfferPacer::is_needed(&links, &timing));
    }

    #[test]
    fn a_late_round_sends_a_bounded_count() {
        assert_eq!(count_offers(&[false; 40], 100, 3).iter().sum::<u32>(), 1 + 2 * 4);
    }
}
