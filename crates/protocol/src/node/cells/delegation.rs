//! Which member of a cell distributes a chunk.
//!
//! Members take turns by chunk index, so that duties reach each at regular intervals and no uplink
//! idles. The turns of members that cannot forward go to the others, again in turn. Only if the
//! chosen one is far behind does the duty go to the least loaded member: reports of load are old, so
//! all members would choose the same one.

use rand::Rng;
use witness_commitment::PublicKey;

use crate::delay::get_quantile;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::sentries::sentry::{get_load_penalty_us, select_weighted_turn};
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::{ChunkScheme, Duty, Timestamp};

/// A delegate must be expected to finish this much earlier. Reports of load are up to 40 ms old.
const DELEGATION_MARGIN_US: u64 = 55 * MILLISECOND_US;
/// A member whose duties take that much longer than those of the member at this percentile has no turns.
const FAST_PERCENTILE: usize = 20;
/// Added at random to each candidate, so that members do not all choose the same delegate.
const DELEGATION_JITTER_US: u64 = 8 * MILLISECOND_US;

/// A trusted member of the cell, or this node.
#[derive(Clone, Copy)]
struct Member {
    identity: PublicKey,
    /// `None` for this node.
    slot: Option<Slot>,
    /// When it would finish this duty, or `None` if it cannot take it.
    finish_at: Option<Timestamp>,
    is_active: bool,
    duty_cost_us: u64,
    private_percent: u32,
}

/// Returns when `peer` would finish one more duty.
fn estimate_finish(now: Timestamp, peer: &Peer) -> Timestamp {
    let arrives_at = now + peer.delay.outbound_queue_us;
    arrives_at.max(peer.busy_until).max(peer.assigned_until)
        + get_load_penalty_us(peer.private_percent)
        + peer.duty_cost_us.max(MILLISECOND_US)
        + peer.delay.get_rtt_us() / 2
}

/// Returns the member whose turn `index` is, if all have equal shares. This node is the last.
fn select_turn(members: &mut [Member], index: u32) -> Option<Member> {
    let costs_us = members.iter().map(|member| member.duty_cost_us).collect();
    // Members that claim a low cost cannot exclude those that are as fast as this node.
    let cost_us_max = get_quantile(costs_us, FAST_PERCENTILE)?.max(members.last()?.duty_cost_us)
        + DELEGATION_MARGIN_US;
    let can_forward = |member: &Member| member.is_active && member.duty_cost_us <= cost_us_max;
    let (round, turn) = (index as usize / members.len(), index as usize % members.len());
    let holder = *members.select_nth_unstable_by_key(turn, |member| member.identity).1;
    // An inactive member is available for the turns that probe it.
    if can_forward(&holder) || (!holder.is_active && holder.finish_at.is_some()) {
        return Some(holder);
    }
    members.sort_unstable_by_key(|member| member.identity);
    let substitutes: Vec<_> = members.iter().copied().filter(can_forward).collect();
    let earlier_count = members[..turn].iter().filter(|member| !can_forward(member)).count();
    let position = round * (members.len() - substitutes.len()) + earlier_count;
    Some(substitutes[position.checked_rem(substitutes.len())?])
}

impl<S: ChunkScheme> Node<S> {
    /// Returns the member that should distribute a chunk, or `None` if this node should.
    pub(crate) fn select_delegate(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        duty: Duty,
    ) -> Option<Slot> {
        let mut members = self.list_members(now, transfer_index, index);
        let (finish_at, least_loaded) = (members.iter())
            .filter(|member| member.is_active)
            .filter_map(|member| {
                Some((
                    member.finish_at? + self.random.random_range(0..DELEGATION_JITTER_US),
                    member.slot,
                ))
            })
            .min()?;
        let finish_at_max =
            finish_at + DELEGATION_MARGIN_US + self.cell_load.slack_us + self.cell_load.backlog_us;
        let is_ready = |member: &Member| member.finish_at.is_some_and(|at| at <= finish_at_max);
        let holder = match duty.delegation_count {
            0 if self.shares.is_equal => select_turn(&mut members, index),
            0 => Some(self.select_weighted_holder(&mut members, index)),
            _ => members.last().copied(),
        };
        holder.filter(is_ready).map_or(least_loaded, |member| member.slot)
    }

    /// Returns the member whose turn `index` is, if sentries have smaller shares.
    fn select_weighted_holder(&self, members: &mut [Member], index: u32) -> Member {
        members.sort_unstable_by_key(|member| member.identity);
        let weights: Vec<u32> =
            members.iter().map(|member| self.shares.get_weight(member.private_percent)).collect();
        members[select_weighted_turn(&weights, index)]
    }

    /// Returns the members that take turns, with this node last.
    fn list_members(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
    ) -> Vec<Member> {
        let (duty_cost_us, private_percent) =
            (self.get_duty_cost_us(), self.shares.private_percent);
        let slow_link_us = if self.is_link_slow(now) { SECOND_US } else { 0 };
        let own_finish_at = now
            + self.get_backlog_us()
            + duty_cost_us
            + slow_link_us
            + self.cell_load.inbound_wait_us
            + get_load_penalty_us(private_percent);
        let transfer = &self.transfers[transfer_index];
        let has_turn_passed = transfer.held_count as usize > 2 * self.topology.live_member_count;
        let round = index / (self.topology.live_member_count as u32 + 1);
        // A chunk that comes late has no time left for a probe.
        let is_on_time = round >= transfer.round.index;
        let trusted = self.peers.iter().filter(|(slot, peer)| {
            peer.is_cell_member() && peer.is_trusted(now) && !transfer.exchanges[*slot].has_declined
        });
        let others = trusted.map(|(slot, peer)| {
            let (exchange, is_active) = (&transfer.exchanges[slot], !peer.activity.is_inactive);
            let is_available = peer.is_subscriber
                && !peer.is_blocked
                && exchange.needs_duty(index, peer)
                && (is_active || (is_on_time && peer.activity.has_turn_in(round)));
            let mut finish_at = estimate_finish(now, peer);
            // A member that has pushed nothing although it has had turns may report idleness falsely.
            if has_turn_passed && exchange.useful_bytes == 0 {
                finish_at = finish_at.max(own_finish_at + DELEGATION_JITTER_US);
            }
            Member {
                identity: peer.identity,
                slot: Some(slot),
                finish_at: is_available.then_some(finish_at),
                is_active,
                duty_cost_us: peer.duty_cost_us,
                private_percent: peer.private_percent,
            }
        });
        let own = Member {
            identity: self.config.identity,
            slot: None,
            finish_at: Some(own_finish_at),
            is_active: true,
            duty_cost_us,
            private_percent,
        };
        others.chain([own]).collect()
    }
}
