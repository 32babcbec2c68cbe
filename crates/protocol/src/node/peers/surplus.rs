//! A producer that floods one height with commitments.
//!
//! Its next block is behind that backlog in one stream, which the useless budget lets this node read
//! only slowly. So just before the budget is empty, the node stops reading until that block is due, and
//! then ends the connection, which discards the backlog. Either end may dial again at once.

use crate::limits::{BLOCKS_PER_HEIGHT_MAX, SECOND_US};
use crate::node::Node;
use crate::peer::Slot;
use crate::{Action, ChunkScheme, CommitmentKey, Timestamp};

/// A relay announces a few commitments for one height, so no honest peer comes near this count.
const SURPLUS_COUNT_MIN: u32 = 1024;
/// The rest of the budget pays for the frames that are already read, and for the next handshake.
const USED_PERCENT_MIN: u64 = 92;
/// The next block is due this long after the flood began. An earlier connection would carry more of it.
const BLOCK_INTERVAL_US: u64 = 2 * SECOND_US;

/// The latest run of refused announcements for one height, on one connection.
#[derive(Debug, Default)]
pub(crate) struct Surplus {
    height: u64,
    count: u32,
    started_at: Timestamp,
    discard_at: Option<Timestamp>,
}

impl Surplus {
    pub fn is_discard_due(&self, now: Timestamp) -> bool {
        self.discard_at.is_some_and(|at| now >= at)
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Counts a refused announcement, if its signer has reached the limit for that height.
    pub(crate) fn count_surplus(&mut self, now: Timestamp, slot: Slot, key: &CommitmentKey) {
        if self.ledger.list_siblings(key).count() < BLOCKS_PER_HEIGHT_MAX {
            return;
        }
        let peer = &mut self.peers[slot];
        let surplus = &mut peer.surplus;
        if surplus.height != key.height || surplus.count == 0 {
            (surplus.height, surplus.count, surplus.started_at) = (key.height, 0, now);
        }
        surplus.count = surplus.count.saturating_add(1);
        if surplus.count >= SURPLUS_COUNT_MIN
            && surplus.discard_at.is_none()
            && peer.account.useless.get_used_percent(now) >= USED_PERCENT_MIN
        {
            let until = now.max(surplus.started_at + BLOCK_INTERVAL_US);
            surplus.discard_at = Some(until);
            // Reads must not resume before the next maintenance ends the connection.
            peer.reads_paused_until = peer.reads_paused_until.max(until + SECOND_US);
            let (connection, until) = (peer.connection, peer.reads_paused_until);
            self.actions.push_back(Action::PauseReads { connection, until });
        }
    }
}
