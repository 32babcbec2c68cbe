//! The root's part: which of its peers, the entries, get the first copy of each stripe.

use super::{Link, RouteTable, SECOND_COPY_MS, STRIPE_COUNT};
use crate::limits::MILLISECOND_US;
use crate::peer::Slot;
use crate::{Route, Timestamp};

/// The copies that a peer of the root is expected to forward.
const ENTRY_FAN_OUT: u32 = 5;
/// A first copy is lost if it reaches the root's other peers this much later than before.
const DEAD_END_MS: u32 = 200;
/// The least gain for which the root moves a first copy: between blocks, and during one.
const ENTRY_MARGINS_MS: (u32, u32) = (20, 300);
const ECHO_RANK: usize = 2;
/// The time for a new first copy to show in the routes of the root's other peers.
const SETTLING_US: u64 = 1000 * MILLISECOND_US;

impl RouteTable {
    /// Gives each stripe to one peer, in proportion to what the peers can forward.
    pub fn select_entries(&mut self, now: Timestamp, links: &[Option<Link>], may_balance: bool) {
        for index in 0..STRIPE_COUNT {
            let estimate_finish_ms = |slot: Slot| {
                let neighbor = &self.neighbors[slot];
                let link = links[slot].filter(|_| neighbor.is_open)?;
                let stripe_ms = link.stripe_ms.max(neighbor.stripe_ms * ENTRY_FAN_OUT);
                Some((neighbor.subscribed | 1 << index).count_ones() * stripe_ms + link.delay_ms)
            };
            let current_ms = self.stripes[index].parent.and_then(estimate_finish_ms);
            let best =
                (0..links.len()).filter_map(|slot| Some((estimate_finish_ms(slot)?, slot))).min();
            let margin_ms = if may_balance { ENTRY_MARGINS_MS.0 } else { ENTRY_MARGINS_MS.1 };
            // A move rebuilds a whole tree, so noise in the reported rates must not cause one.
            let is_better = |(current, (best, _))| best + best / 4 + margin_ms < current;
            if current_ms.zip(best).is_none_or(is_better) {
                self.set_parent(now, index, best.map(|(_, slot)| slot));
            }
            let delay_ms = self.find_return_delay_ms(links, index).unwrap_or(0);
            if may_balance {
                self.stripes[index].echo_ms = self.estimate_echo_ms(links, index);
            }
            let stripe = &mut self.stripes[index];
            stripe.delay_ms = delay_ms;
            if may_balance || now <= stripe.subscribed_at + SETTLING_US {
                stripe.compared_delay_ms = delay_ms;
            }
        }
    }

    /// Returns the second lowest delay after which another peer's offer of a chunk arrives here. The
    /// lowest alone would often pass through a failed node.
    fn estimate_echo_ms(&self, links: &[Option<Link>], index: usize) -> Option<u32> {
        let others = (0..links.len()).filter(|slot| self.stripes[index].parent != Some(*slot));
        let echoes = others.filter_map(|slot| match self.neighbors[slot].received[index] {
            Route::Offered { delay_ms: delay_ms @ ..SECOND_COPY_MS, .. } => {
                Some(u32::from(delay_ms) + links[slot]?.delay_ms)
            }
            _ => None,
        });
        let mut echoes_ms: Vec<u32> = echoes.collect();
        echoes_ms.sort_unstable();
        echoes_ms.into_iter().take(ECHO_RANK).max()
    }

    /// Returns the least delay with which a peer other than the parent gets the stripe,
    /// or `None` if there is no such peer. A second copy does not count as a route.
    fn find_return_delay_ms(&self, links: &[Option<Link>], index: usize) -> Option<u32> {
        let others =
            self.neighbors.iter().zip(links).enumerate().filter(|(slot, (other, link))| {
                self.stripes[index].parent != Some(*slot) && other.is_open && link.is_some()
            });
        let delays = others.map(|(_, (other, _))| match other.received[index] {
            Route::Offered { delay_ms, .. } => delay_ms.min(SECOND_COPY_MS),
            Route::Absent | Route::Subscribed { .. } => SECOND_COPY_MS,
        });
        delays.min().map(u32::from)
    }

    /// Returns true if most first copies of the peer have stopped reaching the other
    /// peers, or do so much later than before the block.
    pub fn is_dead_end(&self, now: Timestamp, slot: Slot) -> bool {
        let stripes = self.stripes.iter().filter(|stripe| stripe.parent == Some(slot));
        let lost = stripes.clone().filter(|stripe| {
            let limit_ms = (stripe.compared_delay_ms + DEAD_END_MS).min(SECOND_COPY_MS.into());
            now > stripe.subscribed_at + SETTLING_US && stripe.delay_ms >= limit_ms
        });
        lost.count() * 2 > stripes.count()
    }
}
