//! Which members of a cell do their share of the forwarding.
//!
//! Members take turns, so in one round, as many chunks as the cell has members, each of them pushes
//! one chunk to this node. A member that misses most of its turns is inactive, whatever load it
//! claims, and all members see that at about the same time. It keeps a turn in ever fewer rounds, at
//! last only in the first of each witness, where a lost chunk has the most time for repair.
//!
//! Peers outside the cell get no pushes from its members, and rely on the majority of their reports.

use witness_commitment::PublicKey;

use super::sentry::COPY_PERCENT;
use super::{Node, TransferIndex};
use crate::peer::Slot;
use crate::{ChunkScheme, Timestamp};

/// A member that has missed more turns is inactive. Each further one halves its share of turns.
const ACTIVE_MISS_COUNT_MAX: u32 = 3;
const MISS_COUNT_MAX: u32 = 8;
/// A round ends when the indexes have advanced, and one in this many of its chunks has arrived.
const ROUND_DIVISOR: u32 = 4;
/// A chunk makes up for this many missed turns, so a member stays active while it takes half of them.
const TURNS_PER_CHUNK: u32 = 2;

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
    missed_turn_count: u32,
    /// The members of its own cell that the peer reports as inactive.
    reported_mask: MemberMask,
    pub is_inactive: bool,
}

impl Activity {
    /// Records that the member has sent a new chunk.
    pub fn record_chunk(&mut self) {
        self.missed_turn_count = self.missed_turn_count.saturating_sub(TURNS_PER_CHUNK);
    }

    /// Returns true if the member gets its turn in `round` of a witness.
    pub fn has_turn_in(&self, round: u32) -> bool {
        round.is_multiple_of(1 << self.missed_turn_count.saturating_sub(ACTIVE_MISS_COUNT_MAX))
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Counts a pushed chunk towards the current round, and ends the round if it is complete.
    pub(super) fn advance_round(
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
        let ended_index =
            std::mem::replace(round, Round { index: index / round_len, chunk_count: 0 }).index;
        for peer in self.peers.iter_mut().filter(|peer| peer.is_cell_member() && peer.is_live(now))
        {
            let activity = &mut peer.activity;
            // A sentry with a smaller share of duties has no turn in some rounds.
            let weight = self.shares.get_weight(peer.private_percent);
            let had_turn =
                activity.has_turn_in(ended_index) && ended_index * weight % COPY_PERCENT < weight;
            let count = activity.missed_turn_count + u32::from(had_turn);
            activity.missed_turn_count = count.min(MISS_COUNT_MAX);
            activity.is_inactive = count > ACTIVE_MISS_COUNT_MAX;
        }
        // Members that are banned or disconnected count as inactive too.
        let members =
            self.peers.iter().filter(|(_, peer)| peer.is_cell_member() && !peer.is_flooding(now));
        let active = members.filter(|(_, peer)| !peer.activity.is_inactive);
        let identities = active.map(|(_, peer)| &peer.identity).chain([&self.config.identity]);
        self.inactive_members =
            !identities.fold(0, |mask, identity| mask | self.get_member_bit(identity));
    }

    /// Applies the report of the peer in `slot` about its own cell.
    pub(super) fn record_activity_report(&mut self, now: Timestamp, slot: Slot, mask: MemberMask) {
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
