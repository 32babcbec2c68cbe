//! How the root of stripe trees finds an entry that does not forward its first copies.
//!
//! The root receives no chunks, so beyond its probes it relies on its other peers' offers and routes.
//! A failure further down delays those too, and replacing a good entry costs more than keeping a bad one for a
//! moment: the root sends the stripes again, into trees that are not balanced yet. So it acts early
//! only if the entry itself reports that its subscribers have left.

use super::probes::has_probe_timed_out;
use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::route_table::{Neighbor, RouteTable, STRIPE_COUNT, get_stripe};
use crate::*;

/// A peer that forwards serves about `STRIPE_COUNT` subscriptions, and at least this many.
const SUBSCRIPTION_COUNT_MIN: u32 = STRIPE_COUNT as u32 / 2;
/// How long a return may be overdue. The longer time covers a repair further down, and applies
/// while the entry claims subscribers.
const RETURN_TIMEOUT_US: u64 = 30 * MILLISECOND_US;
const LONG_RETURN_TIMEOUT_US: u64 = 300 * MILLISECOND_US;
/// The entry has failed if this many first copies have timed out, and less than this share returned.
const RETURN_COUNT_MIN: usize = 4;
const RETURN_PERCENT_MIN: usize = 20;
/// Only the latest first copies count, because an entry can fail after a good start.
const RETURN_COUNT_MAX: usize = 32;
/// This long after the announcement, routes show the graph and no longer a repair in progress.
const REPAIRED_US: u64 = 1000 * MILLISECOND_US;

fn claims_subscribers(entry: &Neighbor) -> bool {
    entry.other_count >= SUBSCRIPTION_COUNT_MIN
}

impl<S: ChunkScheme> Node<S> {
    /// Returns true if the first copies for the peer in `slot` should go to others.
    pub(crate) fn has_entry_failed(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> bool {
        let transfer = &self.transfers[transfer_index];
        let trusts_routes =
            !claims_subscribers(&table.neighbors[slot]) || now > transfer.opened_at + REPAIRED_US;
        let exchange = &transfer.exchanges[slot];
        exchange.has_false_offer
            || exchange.is_corrupt
            || has_probe_timed_out(now, &self.peers[slot], exchange)
            || self.lacks_returns(now, table, transfer_index, slot)
            || (trusts_routes && table.is_disconnected(now, self.router.get_links(), slot))
    }

    /// Returns true if the root's other peers do not offer the entry's first copies. That shows
    /// sooner than in their routes, which in a large mesh have stale alternatives for half a second.
    fn lacks_returns(
        &self,
        now: Timestamp,
        table: &RouteTable,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> bool {
        let transfer = &self.transfers[transfer_index];
        let is_claimed = claims_subscribers(&table.neighbors[slot]);
        let timeout_us = self.peers[slot].loss.get_gap_us(now)
            + if is_claimed { LONG_RETURN_TIMEOUT_US } else { RETURN_TIMEOUT_US };
        let due = transfer.exchanges[slot].first_copies.iter().filter(|(sent_at, index)| {
            let stripe = &table.stripes[get_stripe(*index)];
            let due_at = stripe.return_ms.map(|ms| sent_at + u64::from(ms) * MILLISECOND_US);
            // The delays of a tree that was rebuilt during this block are unknown.
            stripe.subscribed_at <= transfer.opened_at
                && due_at.is_some_and(|at| now > at + timeout_us)
        });
        let has_returned = |index: u32| {
            let mut others = transfer.exchanges.iter().enumerate().filter(|(it, _)| *it != slot);
            others.any(|(_, other)| !other.has_false_offer && other.has_offered(index))
        };
        let due = due.rev().take(RETURN_COUNT_MAX);
        let due_count = due.clone().count();
        let return_count = due.filter(|(_, index)| has_returned(*index)).count();
        due_count >= RETURN_COUNT_MIN && return_count * 100 < due_count * RETURN_PERCENT_MIN
    }

    /// Between blocks, lifts the penalty of each peer that others still subscribe at, because the
    /// root receives no chunks by which it could recover. The claim is believed once.
    pub(crate) fn readmit_entries(&mut self, table_index: usize) {
        for (slot, neighbor) in self.router.tables[table_index].neighbors.iter().enumerate() {
            if claims_subscribers(neighbor) && self.peers.get(slot).is_some() {
                self.peers[slot].lateness.readmit_once();
            }
        }
    }
}
