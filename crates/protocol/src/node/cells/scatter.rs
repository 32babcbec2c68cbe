//! Which peers get the chunks that the producer's relay scatters.
//!
//! The relay does not know which peers have failed or are hostile, and has no time to test them one by one. So
//! every group of peers gets chunks in proportion to those that it has passed on. One that passes on nothing
//! costs a few chunks, and near ones that work soon get most of them, because their success shows first.

use std::collections::BTreeMap;

use super::duty::select_recipient;
use super::origin::Origin;
use crate::limits::MILLISECOND_US;
use crate::node::Node;
use crate::peer::{Peer, Slot};
use crate::{ChunkScheme, Timestamp};

/// A group starts as if it had passed on this many chunks.
const INITIAL_SUCCESS_COUNT: u32 = 2;
/// The time until a chunk shows in offers, beyond the round trip to its recipient.
const PASSING_US: u64 = 100 * MILLISECOND_US;
const DELAY_UNIT_US: u64 = 10 * MILLISECOND_US;

/// Peers that are likely to fail together. An attack on the relay's peers spares those that it dials later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Group {
    cell: Option<u16>,
    is_new: bool,
}

/// The chunks that a group has passed on, and the others that it was given.
#[derive(Clone, Copy, Debug, Default)]
struct Outcomes {
    success_count: u32,
    open_count: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Scoreboard(BTreeMap<Group, Outcomes>);

impl Scoreboard {
    pub fn record_attempt(&mut self, group: Group, is_successful: bool) {
        let outcomes = self.0.entry(group).or_default();
        outcomes.success_count += u32::from(is_successful);
        outcomes.open_count += u32::from(!is_successful);
    }

    /// Returns the open chunks per success, with one more chunk, in 1/256.
    fn get_risk(&self, group: Group) -> u32 {
        let outcomes = self.0.get(&group).copied().unwrap_or_default();
        (outcomes.open_count + 1) * 256 / (outcomes.success_count + INITIAL_SUCCESS_COUNT)
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn get_group(&self, peer: &Peer) -> Group {
        Group { cell: peer.cell, is_new: peer.connected_at >= self.entry.started_at }
    }

    /// Chooses one of `candidates` for a chunk: if possible outside the relay's cell, in a group that has not had it.
    pub(crate) fn select_scatter_recipient<'a>(
        &self,
        now: Timestamp,
        origin: &Origin,
        index: u32,
        candidates: impl Iterator<Item = (Slot, &'a Peer)> + Clone,
    ) -> Option<Slot> {
        let get_rank = |peer: &Peer| {
            let group = self.get_group(peer);
            let is_repeated = origin.attempts[index as usize].groups.contains(&group);
            // Peers at about the same distance tie, so that `select_recipient` balances them.
            let delay = (PASSING_US + peer.get_reply_time_us(now)) / DELAY_UNIT_US;
            (
                peer.is_cell_member(),
                is_repeated,
                u64::from(origin.scoreboard.get_risk(group)) * delay,
            )
        };
        let best = candidates.clone().map(|(_, peer)| get_rank(peer)).min()?;
        select_recipient(now, candidates.filter(|(_, peer)| get_rank(peer) == best))
    }
}
