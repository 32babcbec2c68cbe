//! Forwarding through cells.
//!
//! Each chunk enters each cell once, with a duty: to push it to every other member, and to one
//! member of each child cell with the same duty. A member whose uplink is behind delegates the duty
//! to the least loaded one. That costs no bytes, because the delegate needs the chunk anyway, and
//! it balances the cell around failed members and uneven links without any agreement.

use rand::Rng;

use crate::delay::get_quantile;
use crate::limits::MILLISECOND_US;
use crate::node::download::pull::is_credible;
use crate::node::sentries::sentry::get_load_penalty_us;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::transfer::Push;
use crate::{ChunkScheme, Duty, Timestamp, TreeId};

const DELEGATION_COUNT_MAX: u8 = 2;
/// An announcement that is read this soon after a pause has waited in a socket.
const RESUMPTION_US: u64 = 150 * MILLISECOND_US;
/// In a cell with less lag, a second distribution of a chunk costs less than believing a false offer.
const LOADED_LAG_US_MIN: u64 = 50 * MILLISECOND_US;
const ASSIGNED_US_MAX: u64 = 200 * MILLISECOND_US;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Readiness {
    Ready,
    /// The connection is new, or the peer has just returned.
    Cold,
    Blocked,
    Unreliable,
}

pub(crate) fn get_readiness(now: Timestamp, peer: &Peer) -> Readiness {
    if !peer.is_reliable(now) {
        Readiness::Unreliable
    } else if peer.is_blocked {
        Readiness::Blocked
    } else if peer.is_cold(now) || peer.is_recovering(now) {
        Readiness::Cold
    } else {
        Readiness::Ready
    }
}

/// Returns the best recipient of a duty. Ties go to the one that was chosen least recently. No
/// claimed load counts as lower than the median, or a falsely idle peer would get every duty.
pub(crate) fn select_recipient<'a>(
    now: Timestamp,
    peers: impl Iterator<Item = (Slot, &'a Peer)> + Clone,
) -> Option<Slot> {
    let get_load_us = |peer: &Peer| peer.busy_until.saturating_sub(now);
    let median_us = get_quantile(peers.clone().map(|(_, peer)| get_load_us(peer)).collect(), 50)?;
    let best = peers.min_by_key(|(_, peer)| {
        let delay_us = if peer.cell.is_some() { peer.delay.get_rtt_us() / 2 } else { 0 };
        let load_us = get_load_us(peer).max(median_us)
            + peer.delay.outbound_queue_us
            + delay_us
            + get_load_penalty_us(peer.private_percent);
        (get_readiness(now, peer), peer.assigned_until + load_us)
    });
    best.map(|(slot, _)| slot)
}

impl<S: ChunkScheme> Node<S> {
    /// Returns true if a peer in `cell` is in the parent or a child of this node's cell. A peer
    /// outside the plan, or an unknown root, counts as true.
    pub(crate) fn is_tree_neighbor(&self, tree: Option<TreeId>, cell: Option<u16>) -> bool {
        let (Some(own), Some(tree), Some(cell)) = (&self.topology.membership, tree, cell) else {
            return true;
        };
        own.plan.get_tree(tree).is_none_or(|parents| {
            parents[usize::from(cell)] == own.cell || parents[usize::from(own.cell)] == cell
        })
    }

    pub(crate) fn get_duty_cost_us(&self) -> u64 {
        let member_count = self.topology.live_member_count + 1;
        let push_count = member_count.saturating_sub(self.shares.bypass_count as usize / 2);
        self.shares.scale_send_time_us(self.pacer.get_send_time_us(push_count))
    }

    /// Iterates over the peers to which the chunk can be pushed.
    pub(crate) fn list_recipients(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
    ) -> impl Iterator<Item = (Slot, &Peer)> + Clone {
        let exchanges = &self.transfers[transfer_index].exchanges;
        self.peers.iter().filter(move |(slot, peer)| {
            peer.is_subscriber
                && peer.is_live(now)
                && !peer.is_flooding(now)
                && exchanges[*slot].needs_duty(index, peer)
        })
    }

    /// Performs or delegates the duty of a chunk that has just arrived.
    pub(crate) fn forward_chunk(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        source: Slot,
        index: u32,
        duty: Option<Duty>,
    ) {
        let Some(own_cell) = self.topology.membership.as_ref().map(|own| own.cell) else { return };
        let Some(duty) = self.resolve_duty(now, transfer_index, source, index, duty) else {
            return;
        };
        // The producer's relay gives duties outside its own cell only if that one cannot forward.
        let leaf_cell = self.peers[source].cell.unwrap_or(own_cell);
        let tree = duty.tree.unwrap_or(TreeId { root_cell: own_cell, leaf_cell });
        self.transfers[transfer_index].tree = Some(tree);
        // Members that have passed this duty on offer the chunk. Any other one has a duty of its own.
        let is_redundant = self.count_offers_in_cell(now, transfer_index, index, source)
            > usize::from(duty.delegation_count.saturating_sub(1))
            && self.get_cell_lag_us(now, transfer_index) >= LOADED_LAG_US_MIN;
        let needs_distribution = !self.transfers[transfer_index].is_detached && !is_redundant;
        let can_delegate = duty.delegation_count < DELEGATION_COUNT_MAX && needs_distribution;
        let mut duty = Duty { tree: Some(tree), ..duty };
        let delegate =
            can_delegate.then(|| self.select_delegate(now, transfer_index, index, duty)).flatten();
        if !duty.is_exported {
            duty.is_exported = self.export_chunk(now, transfer_index, index, tree, delegate);
        }
        if let Some(slot) = delegate {
            self.counters.duties_delegated += 1;
            duty.delegation_count += 1;
            self.queue_duty(now, transfer_index, slot, index, duty);
        } else if needs_distribution {
            self.distribute_chunk(now, transfer_index, index);
        }
    }

    /// Returns the duty that this node has for the chunk: the one that came with it, or that of an importer.
    fn resolve_duty(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        source: Slot,
        index: u32,
        duty: Option<Duty>,
    ) -> Option<Duty> {
        let was_imported = self.transfers[transfer_index].importing.remove(index);
        // What this node does for a block that it has missed, the other members no longer need.
        let transfer = &self.transfers[transfer_index];
        if !transfer.is_live()
            || (duty.is_none() && transfer.opened_at < self.resumed_at + RESUMPTION_US)
        {
            return None;
        }
        match duty {
            Some(Duty { is_handover: true, .. }) if self.is_sentry_of(&self.peers[source]) => {
                self.accept_handover(now, transfer_index);
                None
            }
            Some(duty) => {
                if duty.delegation_count == 0 {
                    self.feeder.record_duty();
                }
                if duty.tree.is_none() {
                    self.peers[source].depended_at = Some(now);
                }
                Some(duty)
            }
            None if was_imported
                && self.count_offers_in_cell(now, transfer_index, index, source) == 0 =>
            {
                if !self.transfers[transfer_index].gaps.requested.contains(index) {
                    self.record_import(transfer_index, source);
                }
                Some(Duty { tree: self.transfers[transfer_index].tree, ..Duty::default() })
            }
            None => None,
        }
    }

    /// Counts the credible members other than `source` that offer the chunk.
    fn count_offers_in_cell(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        source: Slot,
    ) -> usize {
        let transfer = &self.transfers[transfer_index];
        let holders = self.peers.iter().filter(|&(slot, peer)| {
            peer.is_cell_member()
                && slot != source
                && transfer.exchanges[slot].has_offered(index)
                && !transfer.is_source(slot)
                && !peer.bypass.contains(index)
                && is_credible(now, peer, &transfer.exchanges[slot])
        });
        holders.count()
    }

    /// Pushes a chunk to every member. The random start spreads the arrivals at each downlink.
    fn distribute_chunk(&mut self, now: Timestamp, transfer_index: TransferIndex, index: u32) {
        self.counters.duties_performed += 1;
        self.rank_members(now, transfer_index);
        let slot_count = self.peers.get_slot_count();
        let first_slot = self.random.random_range(0..slot_count);
        for slot in (first_slot..slot_count).chain(0..first_slot) {
            let member = self.peers.get(slot).filter(|peer| peer.is_cell_member());
            if member.is_some_and(|peer| !peer.is_flooding(now) && !peer.bypass.contains(index)) {
                self.transfers[transfer_index].queue_push(Push {
                    slot,
                    index,
                    duty: None,
                    queued_at: now,
                });
            }
        }
    }

    pub(crate) fn queue_duty(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        index: u32,
        duty: Duty,
    ) {
        let push = self.assign_duty(now, slot, index, duty);
        self.transfers[transfer_index].queue_push(push);
    }

    pub(crate) fn assign_duty(
        &mut self,
        now: Timestamp,
        slot: Slot,
        index: u32,
        duty: Duty,
    ) -> Push {
        let peer = &mut self.peers[slot];
        let finish_at = peer.assigned_until.max(now) + peer.duty_cost_us.max(MILLISECOND_US);
        peer.assigned_until = finish_at.min(now + ASSIGNED_US_MAX);
        Push { slot, index, duty: Some(duty), queued_at: now }
    }
}
