//! The top of the trees: which of the root's peers, the entries, get the first copy of each stripe,
//! and to which peers an entry passes it on.
//!
//! A first copy *returns* when another peer of the root offers it.

use super::{Link, RouteTable, SECOND_COPY_MS, STRIPE_COUNT};
use crate::limits::MILLISECOND_US;
use crate::peer::Slot;
use crate::{Route, Timestamp};

/// The copies that a peer of the root is expected to forward.
const ENTRY_FAN_OUT: u32 = 5;
/// An entry offers its first copies to so few peers that they cause at most this many subscriptions.
const ENTRY_SUBSCRIPTIONS_MAX: usize = 3 * STRIPE_COUNT / 2;
/// The least gain for which the root moves a first copy: between blocks, and during one.
const ENTRY_MARGINS_MS: (u32, u32) = (20, 300);
/// The gain must also be one part in this many. A move rebuilds a whole tree, so noise in the reported
/// rates must not cause one, but an entry with twice its share overloads the top of its trees.
const ENTRY_GAIN_DIVISOR: u32 = 16;
/// A return is expected from this many peers, because the nearest often depends on a failed node.
const RETURN_PEER_COUNT: usize = 2;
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
            let is_better =
                |(current, (best, _))| best + best / ENTRY_GAIN_DIVISOR + margin_ms < current;
            if current_ms.zip(best).is_none_or(is_better) {
                self.set_parent(now, index, best.map(|(_, slot)| slot));
            }
            if may_balance {
                let mut delays_ms: Vec<u32> = self.list_return_delays_ms(links, index).collect();
                delays_ms.sort_unstable();
                self.stripes[index].return_ms = delays_ms.into_iter().take(RETURN_PEER_COUNT).max();
            }
        }
    }

    /// At an entry with many first copies, divides them among its peers as the root does. Prices
    /// cannot do this, because a subscriber near the root sees no route but those of its own subtree.
    pub(super) fn limit_fan_out(&mut self, links: &[Option<Link>]) {
        self.neighbors.iter_mut().for_each(|neighbor| neighbor.second_copies = 0);
        let find_root = |index: usize| {
            self.stripes[index].parent.filter(|slot| {
                matches!(self.neighbors[*slot].received[index], Route::Offered { delay_ms: 0, .. })
            })
        };
        let Some(root) = (0..STRIPE_COUNT).find_map(find_root) else { return };
        let indexes: Vec<usize> = (0..STRIPE_COUNT).filter(|it| find_root(*it).is_some()).collect();
        let is_forwarding = |slot: usize| links[slot].is_some_and(|link| !link.is_stalled);
        let slots: Vec<Slot> = (0..links.len())
            .filter(|&slot| slot != root && self.neighbors[slot].is_open && is_forwarding(slot))
            .collect();
        let fan_out = ENTRY_SUBSCRIPTIONS_MAX / indexes.len();
        for (position, index) in indexes.into_iter().enumerate() {
            for rank in fan_out..slots.len() {
                self.neighbors[slots[(position + rank) % slots.len()]].second_copies |= 1 << index;
            }
        }
    }

    /// Returns true if the peer gets the stripe here only if it has no other route, and then last.
    pub fn is_second_copy(&self, slot: Slot, index: usize) -> bool {
        match self.is_root {
            true => self.stripes[index].parent != Some(slot),
            false => self.neighbors[slot].second_copies >> index & 1 == 1,
        }
    }

    /// Iterates over the delays after which the offers of the other peers arrive here. A second copy
    /// does not count as a route.
    fn list_return_delays_ms(
        &self,
        links: &[Option<Link>],
        index: usize,
    ) -> impl Iterator<Item = u32> {
        let others = (0..links.len()).filter(move |slot| self.stripes[index].parent != Some(*slot));
        others.filter_map(move |slot| match self.neighbors[slot].received[index] {
            Route::Offered { delay_ms: delay_ms @ ..SECOND_COPY_MS, .. } => {
                Some(u32::from(delay_ms) + links[slot]?.delay_ms)
            }
            _ => None,
        })
    }

    /// Returns true if the root has other peers, and most stripes of the entry have no route to any.
    pub fn is_disconnected(&self, now: Timestamp, links: &[Option<Link>], slot: Slot) -> bool {
        let peers = self.neighbors.iter().zip(links);
        let peer_count = peers.filter(|(peer, link)| peer.is_open && link.is_some()).count();
        let indexes = (0..STRIPE_COUNT).filter(|index| self.stripes[*index].parent == Some(slot));
        let lost = indexes.clone().filter(|&index| {
            now > self.stripes[index].subscribed_at + SETTLING_US
                && self.list_return_delays_ms(links, index).next().is_none()
        });
        peer_count > 1 && lost.count() * 2 > indexes.count()
    }
}
