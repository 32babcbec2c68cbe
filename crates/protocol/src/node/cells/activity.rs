//! Which members of a cell do their share of the forwarding.
//!
//! Members take turns, so in one round, as many chunks as the cell has members, each of them pushes
//! one chunk to this node. A member that misses most of its turns is inactive, whatever load it
//! claims, and all members see that at about the same time. It keeps a turn in ever fewer rounds, at
//! last only in the first of each witness, where a lost chunk has the most time for repair.
//!
//! Peers outside the cell get no pushes from its members, and rely on the majority of their reports.

use witness_commitment::{CHUNK_LEN, PublicKey};

use crate::node::sentries::sentry::COPY_PERCENT;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::transfer::{DEADLINE_US, Exchange};
use crate::{ChunkScheme, Timestamp};

/// A member that has missed more turns is inactive. Each further one halves its share of turns.
const ACTIVE_MISS_COUNT_MAX: u32 = 3;
const MISS_COUNT_MAX: u32 = 8;
/// A round ends when the indexes have advanced, and one in this many of its chunks has arrived.
const ROUND_DIVISOR: u32 = 4;
/// A chunk makes up for this many missed turns, so a member stays active while it takes half of them.
const TURNS_PER_CHUNK: u32 = 2;

/// In a round with less than this share of its chunks, a missed turn counts proportionally.
const FULL_ROUND_PERCENT: u32 = 80;
/// A member is idle if it has sent less than one part in this many of its share, and is inactive or has
/// had this many turns.
const IDLE_SHARE_DIVISOR: u64 = 4;
const EVIDENCE_ROUND_COUNT: usize = 2;
/// An uplink is weak if a duty takes this much of the time that it takes on this node.
const WEAK_COST_PERCENT: u64 = 140;
/// If more than one in this many members is idle, the others are served first.
const OVERLOAD_DIVISOR: usize = 5;
/// Missed turns are counted in this many parts.
const TURN_PARTS: u32 = 16;

/// One bit for each position in a cell.
pub(crate) type MemberMask = u64;

/// The current round of one transfer.
#[derive(Debug, Default)]
pub(crate) struct Round {
    pub index: u32,
    chunk_count: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Activity {
    missed_turn_parts: u32,
    /// The members of its own cell that the peer reports as inactive.
    reported_mask: MemberMask,
    pub is_inactive: bool,
}

impl Activity {
    /// Records that the member has sent a new chunk.
    pub fn record_chunk(&mut self) {
        self.missed_turn_parts =
            self.missed_turn_parts.saturating_sub(TURNS_PER_CHUNK * TURN_PARTS);
    }

    /// Returns true if the member gets its turn in `round` of a witness.
    pub fn has_turn_in(&self, round: u32) -> bool {
        let miss_count = self.missed_turn_parts.div_ceil(TURN_PARTS);
        round.is_multiple_of(1 << miss_count.saturating_sub(ACTIVE_MISS_COUNT_MAX))
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Counts a pushed chunk towards the current round, and ends the round if it is complete.
    pub(crate) fn advance_round(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
    ) {
        // Once the last chunk has entered the cell there are no more turns, and no more rounds.
        let round_len = self.topology.live_member_count as u32 + 1;
        let round = &mut self.transfers[transfer_index].round;
        round.chunk_count += 1;
        if round.chunk_count < round_len / ROUND_DIVISOR || index / round_len <= round.index {
            return;
        }
        let Round { index: ended_index, chunk_count } =
            std::mem::replace(round, Round { index: index / round_len, chunk_count: 0 });
        // If few chunks of the round have reached the cell, a member probably had none to push.
        let miss_parts =
            (chunk_count * TURN_PARTS * 100 / FULL_ROUND_PERCENT / round_len).min(TURN_PARTS);
        for peer in self.peers.iter_mut().filter(|peer| peer.is_cell_member() && peer.is_live(now))
        {
            let activity = &mut peer.activity;
            // A sentry with a smaller share of duties has no turn in some rounds.
            let weight = self.shares.get_weight(peer.private_percent);
            let had_turn =
                activity.has_turn_in(ended_index) && ended_index * weight % COPY_PERCENT < weight;
            let parts = activity.missed_turn_parts + if had_turn { miss_parts } else { 0 };
            activity.missed_turn_parts = parts.min(MISS_COUNT_MAX * TURN_PARTS);
            activity.is_inactive = parts > ACTIVE_MISS_COUNT_MAX * TURN_PARTS;
        }
        // Members that are banned or disconnected count as inactive too.
        let members =
            self.peers.iter().filter(|(_, peer)| peer.is_cell_member() && !peer.is_flooding(now));
        let active = members.filter(|(_, peer)| !peer.activity.is_inactive);
        let identities = active.map(|(_, peer)| &peer.identity).chain([&self.config.identity]);
        self.inactive_members =
            !identities.fold(0, |mask, identity| mask | self.get_member_bit(identity));
    }

    /// Decides which members are served last: idle or too slow ones, if they are many or leave requests unanswered.
    pub(crate) fn rank_members(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let own_cost_us = self.get_duty_cost_us();
        let transfer = &mut self.transfers[transfer_index];
        let member_count = self.topology.live_member_count;
        let share_bytes =
            u64::from(transfer.held_count) * CHUNK_LEN as u64 / (member_count as u64 + 1);
        let has_evidence = transfer.held_count as usize >= EVIDENCE_ROUND_COUNT * member_count;
        let (held_count, chunk_count) = (transfer.held_count, transfer.chunk_count);
        let is_idle = |peer: &Peer, exchange: &Exchange| {
            // A member with a slower link says so, gets few duties, and is due like the others.
            let is_excused = peer.duty_cost_us * 100 >= WEAK_COST_PERCENT * own_cost_us;
            // A sentry has a smaller share, or none.
            let weight = self.shares.get_weight(peer.private_percent).min(COPY_PERCENT);
            let expected_bytes = share_bytes * u64::from(weight) / u64::from(COPY_PERCENT);
            // Such a member cannot be on time, and its pushes would delay those that can.
            let is_too_slow = peer.duty_cost_us * u64::from(chunk_count)
                > DEADLINE_US * (member_count as u64 + 1)
                && exchange.is_far_behind(held_count);
            is_too_slow
                || (peer.activity.is_inactive || has_evidence)
                    && !is_excused
                    && exchange.useful_bytes * IDLE_SHARE_DIVISOR < expected_bytes
        };
        let members = self.peers.iter_live_members(now);
        let idle_count =
            members.filter(|(slot, peer)| is_idle(peer, &transfer.exchanges[*slot])).count();
        let is_overloaded = idle_count * OVERLOAD_DIVISOR > member_count;
        for (slot, peer) in self.peers.iter().filter(|(_, peer)| peer.is_cell_member()) {
            let exchange = &mut transfer.exchanges[slot];
            exchange.is_served_last =
                is_idle(peer, exchange) && (is_overloaded || exchange.is_unresponsive);
        }
    }

    /// Applies the report of the peer in `slot` about its own cell.
    pub(crate) fn record_activity_report(&mut self, now: Timestamp, slot: Slot, mask: MemberMask) {
        let is_origin = self.is_origin();
        let peer = &mut self.peers[slot];
        let (cell, is_member) = (peer.cell, peer.is_cell_member());
        if std::mem::replace(&mut peer.activity.reported_mask, mask) == mask
            || cell.is_none()
            || (is_member && !is_origin)
        {
            return;
        }
        let reporters =
            self.peers.iter().filter(|(_, peer)| peer.cell == cell && peer.is_live(now));
        let reports: Vec<_> = reporters
            .map(|(slot, peer)| {
                (slot, self.get_member_bit(&peer.identity), peer.activity.reported_mask)
            })
            .collect();
        for &(slot, bit, _) in &reports {
            let count = reports.iter().filter(|(_, _, mask)| mask & bit != 0).count();
            self.peers[slot].activity.is_inactive = count * 2 >= reports.len();
        }
    }

    fn get_member_bit(&self, identity: &PublicKey) -> MemberMask {
        let position = (self.topology.membership.as_ref())
            .and_then(|own| Some(own.plan.get_position(own.plan.find_node(identity)?)));
        position.map_or(0, |position| 1 << position)
    }
}
