//! The stripe trees of one producer, as one node sees them: a path-vector protocol.
//!
//! Chunk `i` belongs to stripe `i % STRIPE_COUNT`. For each stripe a node subscribes at one peer,
//! its parent, and offers its own route to the others. It chooses the parent by the delay of the
//! route plus a price for the parent's load, so that every node uploads about one copy. The cost of
//! delay is convex, so the stripes with slack take the detours that this needs.

mod entries;

use rand::Rng;
use witness_commitment::PublicKey;

use crate::delay::get_quantile;
use crate::peer::Slot;
use crate::{Route, RoutePath, Timestamp};

pub const STRIPE_COUNT: usize = 32;
/// A set of stripes, one bit each.
pub(crate) type StripeMask = u32;

/// A longer route is treated as none, which ends a loop that is too long for [`RoutePath`].
const DELAY_MS_MAX: u32 = 5000;
/// A longer route already contains a penalty for a stall, and each further hop adds at most the second
/// time. Behind a cut every node penalizes its parent, and the sum would leave them without a route.
const STALLED_ROUTE_MS: u32 = 2500;
const STALLED_HOP_MS_MAX: u32 = 200;
/// Caps the height that a subscriber can claim, and the part of it that raises the cost of a route.
const HEIGHT_MS_MAX: u32 = 640;
const COSTED_HEIGHT_MS_MAX: u32 = 400;
/// Heights are rounded up to a multiple of this, so that small changes cause no message.
const HEIGHT_STEP_MS: u32 = 16;
/// How long one stripe occupies an uplink of 1 Gbit/s.
pub(crate) const STRIPE_MS: u32 = 17;
/// The price of an uplink is its busy time squared, over this.
const UPLINK_SCALE_MS: u32 = 600;
/// The price of a connection is half of its busy time beyond this.
const LINK_FREE_MS: u32 = 600;
/// Together below the highest penalty for lateness.
const UPLINK_PRICE_MAX: u32 = 2000;
const LINK_PRICE_MAX: u32 = 800;
/// During a block, an uplink's busy time beyond the first time also counts as delay, up to the second.
const OVERLOAD_MS: u32 = 680;
const QUEUE_MS_MAX: u32 = 600;
/// A lower load is no advantage, because chunks arrive no faster than the producer sends them.
const UPLINK_MS_MIN: u32 = 400;
/// If the farthest node of the subtree gets a stripe later than the first time, the excess costs its
/// square over the second.
const SHORT_ROUTE_MS: u32 = 250;
const EXCESS_SCALE_MS: u32 = 300;
/// A parent is replaced at once if its delay exceeds the best by the first time (between blocks, by
/// the second), and that gains the third.
const DETOUR_MS: u32 = 120;
const IDLE_DETOUR_MS: u32 = 350;
const REPAIR_GAIN_MS: u32 = 200;
/// The least gain for which balancing moves a stripe.
const BALANCE_GAIN_MS: u32 = 60;
/// During a block, a move adds this time to the new route, and the delays of both links up to the second.
const MOVE_MS: u32 = 20;
const MOVE_LINK_MS_MAX: u32 = 130;
/// Balancing moves a stripe with a probability of its gain, capped, over one of these two.
const MOVE_SCALE_MS: u32 = 600;
const IDLE_MOVE_SCALE_MS: u32 = 1600;
const MOVE_GAIN_MS_MAX: u32 = 400;
/// A second copy is sent only after all first ones, and offered with this further delay.
const SECOND_COPY_MS: u16 = 700;
/// The price of the root's second copy, because every repair of a first one waits for the same uplink.
const SECOND_COPY_PRICE: u32 = 1500;

/// What a node has measured of one peer, or was told by it. Times are for a reference witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    /// The one-way delay, plus the cost of a hop and the penalty for late chunks.
    pub delay_ms: u32,
    /// How long one stripe occupies the connection.
    pub stripe_ms: u32,
    /// The peer has stopped forwarding.
    pub is_stalled: bool,
}

/// The routes exchanged with one peer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Neighbor {
    /// The peer keeps a table for this producer.
    pub is_open: bool,
    /// The peer has been sent a message since either side opened its table.
    pub is_introduced: bool,
    pub received: [Route; STRIPE_COUNT],
    pub sent: [Route; STRIPE_COUNT],
    /// The stripes that the peer subscribes to, and those that this node subscribes to at the peer.
    pub served: StripeMask,
    pub subscribed: StripeMask,
    /// How long one stripe occupies the peer's uplink.
    pub stripe_ms: u32,
    /// The subscriptions of other nodes at the peer.
    pub other_count: u32,
    pub sent_other_count: u32,
    /// At an entry: the stripes that the peer should get elsewhere.
    second_copies: StripeMask,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stripe {
    /// At the root: the one peer that gets the first copy.
    pub parent: Option<Slot>,
    /// The delay of the route through `parent`.
    pub delay_ms: u32,
    pub subscribed_at: Timestamp,
    /// The delay to the farthest node that gets the stripe through this one.
    pub height_ms: u32,
    /// At the root: how long after a first copy two other peers should have offered the chunk.
    pub return_ms: Option<u32>,
}

#[derive(Debug)]
pub(crate) struct RouteTable {
    pub producer: PublicKey,
    /// This node holds the producer's key.
    pub is_root: bool,
    /// A block of the producer was in flight at the last update.
    pub is_in_use: bool,
    /// This node cannot serve, because a commitment waits for its disk. It offers no routes.
    pub is_suspended: bool,
    /// Stands for this node in a [`RoutePath`].
    tag: u16,
    pub stripes: [Stripe; STRIPE_COUNT],
    /// Indexed by slot.
    pub neighbors: Vec<Neighbor>,
    pub next_balance_at: Timestamp,
    /// Where most uplinks are below 1 Gbit/s, loads are scaled to that rate, to keep prices in range.
    typical_stripe_ms: u32,
}

pub(crate) fn get_stripe(chunk_index: u32) -> usize {
    chunk_index as usize % STRIPE_COUNT
}

/// Returns the chunks of `stripes` in any word of a chunk set.
pub(crate) fn expand_mask(stripes: StripeMask) -> u64 {
    u64::from(stripes) << STRIPE_COUNT | u64::from(stripes)
}

impl RouteTable {
    pub fn new(producer: PublicKey, is_root: bool, random: &mut impl Rng) -> Self {
        Self {
            producer,
            is_root,
            is_in_use: false,
            is_suspended: false,
            tag: random.random_range(1..=u16::MAX),
            stripes: Default::default(),
            neighbors: Vec::new(),
            next_balance_at: 0,
            typical_stripe_ms: STRIPE_MS,
        }
    }

    pub fn remove_neighbor(&mut self, slot: Slot) {
        self.neighbors[slot] = Neighbor::default();
        for stripe in self.stripes.iter_mut().filter(|stripe| stripe.parent == Some(slot)) {
            stripe.parent = None;
        }
    }

    pub fn set_route(&mut self, slot: Slot, stripe: usize, route: Route) {
        let neighbor = &mut self.neighbors[slot];
        neighbor.received[stripe] = route;
        neighbor.served &= !(1 << stripe);
        neighbor.served |= StripeMask::from(matches!(route, Route::Subscribed { .. })) << stripe;
    }

    /// Returns the stripes that are pushed to the peer. The root does not wait for a subscription
    /// to a first copy.
    pub fn get_pushed_stripes(&self, slot: Slot) -> StripeMask {
        let neighbor = &self.neighbors[slot];
        neighbor.served | if self.is_root { neighbor.subscribed } else { 0 }
    }

    /// Returns the delay of the peer's route, unless it has none or it passes through this node.
    pub fn get_offered_delay_ms(&self, slot: Slot, stripe: usize) -> Option<u32> {
        match self.neighbors[slot].received[stripe] {
            Route::Offered { delay_ms, path } if !path.contains(&self.tag) => Some(delay_ms.into()),
            _ => None,
        }
    }

    /// Returns the delay from the peer to the farthest node that gets the stripe through it.
    pub fn get_height_ms(&self, slot: Slot, stripe: usize) -> Option<u32> {
        match self.neighbors[slot].received[stripe] {
            Route::Subscribed { height_ms } => Some(HEIGHT_MS_MAX.min(height_ms.into())),
            _ => None,
        }
    }

    /// Returns the height of this node's own subtree. Stalled subscribers do not count: their
    /// penalty would give nearly every subtree the greatest height.
    fn compute_height_ms(&self, links: &[Option<Link>], stripe: usize) -> u32 {
        let heights = links.iter().enumerate().filter_map(|(slot, link)| {
            let link = link.filter(|link| !link.is_stalled)?;
            Some(self.get_height_ms(slot, stripe)? + link.delay_ms)
        });
        heights.max().unwrap_or(0).next_multiple_of(HEIGHT_STEP_MS).min(HEIGHT_MS_MAX)
    }

    /// Returns the time that moving the stripe to `slot` loses during a block. The new parent starts
    /// late, and repeats the chunks that are in flight from the old one.
    fn get_move_delay_ms(&self, links: &[Option<Link>], slot: Slot, stripe: usize) -> u32 {
        let get_link_ms =
            |slot: Slot| links[slot].map_or(0, |it| it.delay_ms.min(MOVE_LINK_MS_MAX));
        match self.stripes[stripe].parent {
            parent if parent == Some(slot) => 0,
            parent => MOVE_MS + get_link_ms(slot) + parent.map_or(0, get_link_ms),
        }
    }

    /// Returns the delay of the stripe through the peer, and its cost plus the price of the load.
    fn score_parent(
        &self,
        links: &[Option<Link>],
        slot: Slot,
        stripe: usize,
        height_ms: u32,
    ) -> Option<(u32, u32)> {
        let (link, neighbor) = (links[slot]?, &self.neighbors[slot]);
        let stripe_ms = neighbor.stripe_ms * STRIPE_MS / self.typical_stripe_ms;
        let offered_ms = self.get_offered_delay_ms(slot, stripe)?;
        let link_ms_max = if offered_ms < STALLED_ROUTE_MS { u32::MAX } else { STALLED_HOP_MS_MAX };
        let delay_ms =
            Some(offered_ms + link.delay_ms.min(link_ms_max)).filter(|ms| *ms <= DELAY_MS_MAX)?;
        let own_count = (neighbor.subscribed | 1 << stripe).count_ones();
        let uplink_ms = ((neighbor.other_count + own_count) * stripe_ms).max(UPLINK_MS_MIN);
        let link_excess_ms = (own_count * link.stripe_ms).saturating_sub(LINK_FREE_MS);
        let is_second_copy = matches!(
            neighbor.received[stripe],
            Route::Offered { delay_ms: SECOND_COPY_MS, path: [_, 0, ..] }
        );
        let price = (uplink_ms.pow(2) / UPLINK_SCALE_MS).min(UPLINK_PRICE_MAX)
            + (link_excess_ms / 2).min(LINK_PRICE_MAX)
            + if is_second_copy { SECOND_COPY_PRICE } else { 0 };
        let queue_ms = uplink_ms.saturating_sub(OVERLOAD_MS).min(QUEUE_MS_MAX);
        let block_ms = queue_ms + self.get_move_delay_ms(links, slot, stripe);
        let costed_ms = delay_ms + if self.is_in_use { block_ms } else { 0 };
        let excess_ms =
            (costed_ms + height_ms.min(COSTED_HEIGHT_MS_MAX)).saturating_sub(SHORT_ROUTE_MS);
        Some((delay_ms, costed_ms + excess_ms.pow(2) / EXCESS_SCALE_MS + price))
    }

    /// Draws a new tag if a stripe has only routes that list the current one. Another node near the
    /// root may have the same tag, and then every route looks like a loop.
    pub fn resolve_tag_collision(&mut self, random: &mut impl Rng) {
        let has_tag =
            |route: Route| matches!(route, Route::Offered { path, .. } if path.contains(&self.tag));
        let is_cut_off = |index: usize| {
            self.stripes[index].parent.is_none()
                && self.neighbors.iter().any(|neighbor| has_tag(neighbor.received[index]))
        };
        if (0..STRIPE_COUNT).any(is_cut_off) {
            self.tag = random.random_range(1..=u16::MAX);
        }
    }

    /// Replaces parents that have failed or slowed. If `is_balance_due`, it also moves a few stripes
    /// to peers with a lower score. `links` is indexed by slot, and has `None` for an unusable peer.
    pub fn select_parents(
        &mut self,
        now: Timestamp,
        links: &[Option<Link>],
        is_balance_due: bool,
        random: &mut impl Rng,
    ) {
        let open = self.neighbors.iter().filter(|neighbor| neighbor.is_open);
        let stripe_times = open.map(|neighbor| neighbor.stripe_ms.into()).collect();
        self.typical_stripe_ms = STRIPE_MS.max(get_quantile(stripe_times, 33).unwrap_or(0) as u32);
        let (detour_ms, move_scale_ms) = match self.is_in_use {
            true => (DETOUR_MS, MOVE_SCALE_MS),
            false => (IDLE_DETOUR_MS, IDLE_MOVE_SCALE_MS),
        };
        for index in 0..STRIPE_COUNT {
            let height_ms = self.compute_height_ms(links, index);
            self.stripes[index].height_ms = height_ms;
            let score = |slot| self.score_parent(links, slot, index, height_ms);
            let current = self.stripes[index].parent.and_then(score);
            let best = (0..links.len())
                .filter_map(|slot| Some((slot, score(slot)?)))
                .min_by_key(|(_, (_, score))| *score);
            let Some((best_slot, (best_delay_ms, best_score))) = best else {
                self.set_parent(now, index, None);
                continue;
            };
            let (delay_ms, score) = current.unwrap_or((u32::MAX, u32::MAX));
            let gain = score - best_score;
            // Peers that see the same load must not all react to it.
            let is_moved = (delay_ms > best_delay_ms + detour_ms && gain > REPAIR_GAIN_MS)
                || (is_balance_due
                    && gain > BALANCE_GAIN_MS
                    && random.random_range(0..move_scale_ms) < gain.min(MOVE_GAIN_MS_MAX));
            if is_moved {
                self.set_parent(now, index, Some(best_slot));
            }
            self.stripes[index].delay_ms = if is_moved { best_delay_ms } else { delay_ms };
        }
        self.limit_fan_out(links);
    }

    fn set_parent(&mut self, now: Timestamp, index: usize, parent: Option<Slot>) {
        let stripe = &mut self.stripes[index];
        if let Some(slot) = std::mem::replace(&mut stripe.parent, parent) {
            self.neighbors[slot].subscribed &= !(1 << index);
        }
        if let Some(slot) = parent {
            self.neighbors[slot].subscribed |= 1 << index;
            stripe.subscribed_at = now;
        }
    }

    /// Returns what the peer in `slot` should be told about the stripe.
    pub fn build_route(&self, slot: Slot, index: usize) -> Route {
        let Stripe { parent, delay_ms, height_ms, .. } = self.stripes[index];
        let mut path = RoutePath::default();
        path[0] = self.tag;
        let copy_ms = if self.is_second_copy(slot, index) { SECOND_COPY_MS } else { 0 };
        match parent {
            _ if self.is_root => Route::Offered { delay_ms: copy_ms, path },
            None => Route::Absent,
            Some(parent) if parent == slot => Route::Subscribed { height_ms: height_ms as u16 },
            Some(_) if self.is_suspended => Route::Absent,
            Some(parent) => {
                if let Route::Offered { path: upstream, .. } =
                    self.neighbors[parent].received[index]
                {
                    path[1..].copy_from_slice(&upstream[..upstream.len() - 1]);
                }
                Route::Offered { delay_ms: delay_ms as u16 + copy_ms, path }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn stalled_subscriber_does_not_raise_the_height() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut table = RouteTable::new(PublicKey([1; 32]), false, &mut random);
        table.neighbors.resize(2, Neighbor::default());
        (0..2).for_each(|slot| table.set_route(slot, 0, Route::Subscribed { height_ms: 16 }));
        let links = [(32, false), (3000, true)]
            .map(|(delay_ms, is_stalled)| Some(Link { delay_ms, stripe_ms: 0, is_stalled }));
        assert_eq!(table.compute_height_ms(&links, 0), 48);
    }

    #[test]
    fn stripe_leaves_a_distant_parent_for_a_small_gain_only_between_blocks() {
        for (is_in_use, expected_parent) in [(true, 0), (false, 1)] {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
            let mut table = RouteTable::new(PublicKey([1; 32]), false, &mut random);
            table.neighbors.resize(2, Neighbor::default());
            for (slot, delay_ms) in [(0, 400), (1, 250)] {
                table.set_route(slot, 0, Route::Offered { delay_ms, path: [0; 8] });
            }
            table.set_parent(0, 0, Some(0));
            table.is_in_use = is_in_use;
            let links = [Some(Link { delay_ms: 128, stripe_ms: 0, is_stalled: false }); 2];
            (0..100).for_each(|_| table.select_parents(0, &links, true, &mut random));
            assert_eq!(table.stripes[0].parent, Some(expected_parent));
        }
    }
}
