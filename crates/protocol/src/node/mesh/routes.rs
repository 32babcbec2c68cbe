//! Which producers have stripe trees, and the exchange of routes with peers.
//!
//! A node without a cell keeps a [`RouteTable`] for the current producer and the next ones, so the
//! trees are balanced before the first block of a turn. A stable table causes no traffic.

use rand::Rng;
use witness_commitment::PublicKey;

use crate::limits::{MIB, MILLISECOND_US, ROUTE_TABLES_MAX};
use crate::node::Node;
use crate::node::peers::blame::{Outcome, Usefulness, build_malformed};
use crate::node::peers::padding::is_padding_due;
use crate::peer::{Peer, Slot};
use crate::route_table::{Link, Neighbor, RouteTable, STRIPE_COUNT};
use crate::wire::get_frame_len;
use crate::*;

/// Loads are compared for a stripe of this length: that of a 64 MiB witness.
pub(crate) const REFERENCE_STRIPE_CHUNKS: usize = 32;
/// The bytes that a connection carries per round trip without delay: half of its socket buffers.
const WINDOW_BYTES: u64 = 4 * MIB;
/// Caps what a peer can claim, so that prices cannot overflow.
const STRIPE_MS_MAX: u16 = 200;
const SUBSCRIPTION_COUNT_MAX: u16 = 256;
/// The round trips for which a heartbeat can wait behind padding, on a connection in slow start.
const PADDING_RTT_COUNT: u64 = 2;
/// A silence that follows a longer queue is probably a drop, which takes a round trip to repair.
const OVERFLOW_QUEUE_US: u64 = 25 * MILLISECOND_US;
/// The root sees no downloads, so it assumes that a block is in flight for this long.
const ROOT_BUSY_US: u64 = 1300 * MILLISECOND_US;
/// A node withdraws its routes if it has chunks, and their commitment is not on disk after this time.
/// Where all disks are slow, chunks arrive no earlier than the write ends.
const PERSIST_TIMEOUT_US: u64 = 80 * MILLISECOND_US;
/// Changes that arrive within this time are forwarded together.
const BATCH_US: u64 = 3 * MILLISECOND_US;
/// Queueing at each hop. It also keeps trees shallow, and their loops within a `RoutePath`.
const HOP_MS: u32 = 15;
/// Scales the delay of a lossy path, where most chunks wait for a retransmission.
const LOSSY_DELAY_PERCENT: u64 = 200;
/// Added to the routes of a peer that floods or has committed an offense.
const FLOODER_MS: u32 = 500;
/// A smaller change of a delay waits for the next balancing step, unless it is a rise by a quarter.
const MAJOR_CHANGE_MS: u16 = 60;
/// Balancing steps are one to two times this far apart.
const BALANCE_INTERVAL_US: u64 = 50 * MILLISECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Router {
    pub tables: Vec<RouteTable>,
    /// The links with which the tables were last updated.
    links: Vec<Option<Link>>,
    /// The tables must be updated at the next tick.
    is_stale: bool,
}

impl Router {
    pub fn find_table(&self, producer: &PublicKey) -> Option<&RouteTable> {
        self.tables.iter().find(|table| table.producer == *producer)
    }

    pub fn get_links(&self) -> &[Option<Link>] {
        &self.links
    }

    /// Returns true if, at the last update, the peer was usable and had not stalled.
    pub fn is_forwarding(&self, slot: Slot) -> bool {
        self.links.get(slot).is_some_and(|link| link.is_some_and(|link| !link.is_stalled))
    }

    pub fn add_neighbor(&mut self, slot_count: usize) {
        self.tables.iter_mut().for_each(|t| t.neighbors.resize(slot_count, Neighbor::default()));
        self.is_stale = true;
    }

    pub fn remove_neighbor(&mut self, slot: Slot) {
        self.tables.iter_mut().for_each(|table| table.remove_neighbor(slot));
        self.is_stale = true;
    }
}

/// Returns true unless the peer has failed. Heartbeats also wait for retransmissions, and behind
/// padding while a connection is in slow start.
pub(crate) fn is_usable(now: Timestamp, peer: &Peer) -> bool {
    let is_overflowing = peer.delay.inbound_queue_us > OVERFLOW_QUEUE_US;
    let rtt_count =
        if is_padding_due(now, peer) { PADDING_RTT_COUNT } else { u64::from(is_overflowing) };
    now <= peer.expected_by + peer.loss.get_gap_us(now).max(rtt_count * peer.delay.get_rtt_us())
}

/// Returns true if the peer should learn of the change at once.
fn is_major_change(old: &Route, new: &Route) -> bool {
    match (old, new) {
        (Route::Offered { delay_ms: old_ms, .. }, Route::Offered { delay_ms: new_ms, .. }) => {
            old_ms.abs_diff(*new_ms) > MAJOR_CHANGE_MS
                || *new_ms > old_ms.saturating_add(old_ms / 4)
        }
        (Route::Subscribed { .. }, Route::Subscribed { .. }) => false,
        _ => true,
    }
}

/// The values are rounded, so that noise causes no messages.
fn measure_link(now: Timestamp, peer: &Peer) -> Option<Link> {
    // A peer that has unsubscribed has a slow link.
    let may_forward = is_usable(now, peer) && peer.may_push() && peer.is_subscriber;
    let rtt_us = peer.delay.measured_rtt_us.filter(|_| may_forward)?;
    let flooder_ms = if peer.is_flooding(now) { FLOODER_MS } else { 0 };
    let stripe_bytes = (REFERENCE_STRIPE_CHUNKS * witness_commitment::CHUNK_LEN) as u64;
    let penalty_ms = (peer.lateness.penalty_us / (32 * MILLISECOND_US)) as u32 * 32;
    let path_us =
        if peer.loss.get_gap_us(now) > 0 { rtt_us * LOSSY_DELAY_PERCENT / 100 } else { rtt_us };
    Some(Link {
        delay_ms: (path_us / (8 * MILLISECOND_US)) as u32 * 4 + HOP_MS + flooder_ms + penalty_ms,
        stripe_ms: (rtt_us * stripe_bytes / WINDOW_BYTES / (4 * MILLISECOND_US)) as u32 * 4,
        is_stalled: peer.lateness.is_stalled(),
    })
}

impl<S: ChunkScheme> Node<S> {
    /// Opens and closes tables as the chain advances.
    pub(crate) fn maintain_routes(&mut self, now: Timestamp) {
        let turns = self.ledger.schedule.list_turns_from(self.ledger.tip_height);
        let count = if !self.topology.has_cell() { ROUTE_TABLES_MAX } else { 0 };
        let producers: Vec<PublicKey> = turns.take(count).map(|turn| turn.producer).collect();
        let is_needed = |producer: PublicKey| {
            let mut live = self.transfers.iter().filter(|transfer| transfer.is_live());
            producers.contains(&producer)
                || live.any(|transfer| transfer.get_key().producer == producer)
        };
        let closed: Vec<RouteTable> =
            self.router.tables.extract_if(.., |table| !is_needed(table.producer)).collect();
        for RouteTable { producer, neighbors, .. } in closed {
            for slot in (0..neighbors.len()).filter(|slot| neighbors[*slot].is_open) {
                self.send(slot, Message::CloseRoutes { producer });
            }
        }
        for producer in producers {
            if self.router.find_table(&producer).is_none() {
                let is_root = self.config.producers.contains(&producer);
                self.router.tables.push(RouteTable::new(producer, is_root, &mut self.random));
                self.router.add_neighbor(self.peers.get_slot_count());
            }
        }
        self.decay_lateness(now);
    }

    pub(crate) fn receive_routes(
        &mut self,
        now: Timestamp,
        slot: Slot,
        routes: &Routes,
    ) -> Outcome {
        let mut stripes = routes.changes.iter().map(|(stripe, _)| usize::from(*stripe));
        if let Some(stripe) = stripes.find(|stripe| *stripe >= STRIPE_COUNT) {
            let reason = format!("stripe {stripe} is out of range: stripe_count is {STRIPE_COUNT}");
            return Err(build_malformed(reason));
        }
        let mut tables = self.router.tables.iter_mut();
        let Some(table) = tables.find(|table| table.producer == routes.producer) else {
            return Ok(Usefulness::Routine);
        };
        let neighbor = &mut table.neighbors[slot];
        if !std::mem::replace(&mut neighbor.is_open, true) {
            // The peer may have discarded this node's introduction.
            neighbor.is_introduced = false;
        }
        neighbor.stripe_ms = routes.stripe_ms.clamp(1, STRIPE_MS_MAX).into();
        neighbor.other_count = routes.other_count.min(SUBSCRIPTION_COUNT_MAX).into();
        for &(stripe, route) in &routes.changes {
            table.set_route(slot, stripe.into(), route);
        }
        self.router.is_stale = true;
        self.next_tick_at = self.next_tick_at.min(now + BATCH_US);
        Ok(Usefulness::Routine)
    }

    pub(crate) fn receive_close_routes(&mut self, slot: Slot, producer: &PublicKey) -> Usefulness {
        if let Some(table) = self.router.tables.iter_mut().find(|t| t.producer == *producer) {
            table.remove_neighbor(slot);
            table.neighbors[slot].is_introduced = true;
            self.router.is_stale = true;
        }
        Usefulness::Routine
    }

    /// Chooses parents, and tells each peer what has changed.
    pub(crate) fn update_routes(&mut self, now: Timestamp) {
        if self.router.tables.is_empty() {
            return;
        }
        let slots = 0..self.peers.get_slot_count();
        let links: Vec<_> = slots.map(|slot| measure_link(now, self.peers.get(slot)?)).collect();
        let is_stale = std::mem::take(&mut self.router.is_stale) || links != self.router.links;
        let is_suspended = self.transfers.iter().any(|it| {
            let is_blocked = it.is_live() && !it.is_accepted && it.held_count > 0;
            is_blocked && now > it.opened_at + PERSIST_TIMEOUT_US
        });
        for table_index in 0..self.router.tables.len() {
            let table = &mut self.router.tables[table_index];
            let is_balance_due = now >= table.next_balance_at;
            if !is_stale && !is_balance_due {
                continue;
            }
            if is_balance_due {
                table.next_balance_at =
                    now + self.random.random_range(BALANCE_INTERVAL_US..2 * BALANCE_INTERVAL_US);
            }
            let is_in_use = self.transfers.iter().any(|transfer| {
                let is_active = transfer.is_downloading()
                    || (table.is_root && now < transfer.opened_at + ROOT_BUSY_US);
                is_active && transfer.is_live() && transfer.get_key().producer == table.producer
            });
            let has_ended = std::mem::replace(&mut table.is_in_use, is_in_use) && !is_in_use;
            table.is_suspended = is_suspended;
            if table.is_root {
                table.select_entries(now, &links, !is_in_use);
                if has_ended {
                    self.readmit_entries(table_index);
                }
            } else {
                if is_balance_due && !is_in_use {
                    table.resolve_tag_collision(&mut self.random);
                }
                table.select_parents(now, &links, is_balance_due, &mut self.random);
            }
            self.send_routes(now, table_index, is_balance_due);
        }
        self.router.links = links;
    }

    /// Returns, by slot, how many stripes this node serves to each peer that forwards them.
    fn count_subscriptions(&self, now: Timestamp, table: &RouteTable) -> Vec<u32> {
        let count_served = |slot: Slot| match self.peers.get(slot) {
            Some(peer) if is_usable(now, peer) && !peer.lateness.is_stalled() => {
                table.neighbors[slot].served.count_ones()
            }
            _ => 0,
        };
        (0..self.peers.get_slot_count()).map(count_served).collect()
    }

    fn send_routes(&mut self, now: Timestamp, table_index: usize, includes_minor: bool) {
        let counts = self.count_subscriptions(now, &self.router.tables[table_index]);
        let total_count: u32 = counts.iter().sum();
        let stripe_us = self.pacer.get_send_time_us(REFERENCE_STRIPE_CHUNKS);
        for slot in self.peers.list_slots() {
            let (table, peer) = (&self.router.tables[table_index], &mut self.peers[slot]);
            let neighbor = &table.neighbors[slot];
            if (neighbor.is_introduced && !neighbor.is_open)
                || !is_usable(now, peer)
                || peer.account.routes.get_debt_end() > now
            {
                continue;
            }
            let changes: Vec<(u8, Route)> = (0..STRIPE_COUNT)
                .map(|stripe| (stripe as u8, table.build_route(slot, stripe)))
                .filter(|(stripe, route)| *route != neighbor.sent[usize::from(*stripe)])
                .filter(|_| neighbor.is_open)
                .collect();
            let other_count = total_count - counts[slot];
            let is_due = match includes_minor {
                true => !changes.is_empty() || other_count != neighbor.sent_other_count,
                false => changes.iter().any(|(stripe, new)| {
                    is_major_change(&neighbor.sent[usize::from(*stripe)], new)
                }),
            };
            if !is_due && neighbor.is_introduced {
                continue;
            }
            let table = &mut self.router.tables[table_index];
            let neighbor = &mut table.neighbors[slot];
            changes.iter().for_each(|(stripe, route)| neighbor.sent[usize::from(*stripe)] = *route);
            (neighbor.is_introduced, neighbor.sent_other_count) = (true, other_count);
            let message = Message::Routes(Box::new(Routes {
                producer: table.producer,
                stripe_ms: (stripe_us / MILLISECOND_US).min(STRIPE_MS_MAX.into()) as u16,
                other_count: other_count.min(SUBSCRIPTION_COUNT_MAX.into()) as u16,
                changes,
            }));
            peer.account.routes.charge(now, get_frame_len::<S>(&message) as u64);
            self.counters.route_messages_sent += 1;
            self.send(slot, message);
        }
    }
}
