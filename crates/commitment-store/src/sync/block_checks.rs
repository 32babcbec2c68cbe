//! The requests for single blocks that precede a first choice where a peer's pages have ended early.
//!
//! A peer without the extension `segment` lists other signers too, so an honest one can need any number of
//! short pages, and catch-up ends without them. But its page always starts with the requested block.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::PublicKey;
use witness_primitives::Timestamp;

use super::tally::Tallies;
use super::vote::TIMEOUT_US;
use crate::CommitmentKey;

#[derive(Debug, Default)]
struct Queue {
    /// Each has had a tentative choice, so the table bounds them.
    keys: BTreeSet<CommitmentKey>,
    /// By the clock of catch-up. Each reply postpones it.
    expires_at: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct BlockChecks {
    /// The highest header at the end of the start. A block above it is live, and must not wait.
    pub start_height: Option<u64>,
    /// The latest key that a read waits for. The requests continue upward from it.
    pub demanded_key: Option<CommitmentKey>,
    /// The keys that a queue has released, and that the store has yet to take.
    pub released_keys: Vec<CommitmentKey>,
    /// One for each identity that has sent a short page.
    queues: BTreeMap<PublicKey, Queue>,
}

impl BlockChecks {
    pub(super) fn add_peer(&mut self, identity: PublicKey) {
        self.queues.entry(identity).or_default();
    }

    /// Queues `key` for each connected peer that has not covered its height.
    pub(super) fn add_key(&mut self, key: CommitmentKey, tallies: &Tallies) {
        for (identity, queue) in &mut self.queues {
            let peer = &tallies.get_peers()[identity];
            if peer.is_connected && peer.votes.get(&key.height).is_some_and(|it| it.stage.is_none())
            {
                if queue.keys.is_empty() {
                    queue.expires_at = tallies.timer.clock + TIMEOUT_US;
                }
                queue.keys.insert(key);
            }
        }
    }

    pub fn contains_key(&self, key: &CommitmentKey) -> bool {
        self.queues.values().any(|queue| queue.keys.contains(key))
    }

    /// Returns the next key for `identity`, and removes those before it that are not `is_undecided`.
    pub(super) fn select_key(
        &mut self,
        identity: &PublicKey,
        is_undecided: impl Fn(&CommitmentKey) -> bool,
    ) -> Option<CommitmentKey> {
        let keys = &mut self.queues.get_mut(identity)?.keys;
        loop {
            let next = self.demanded_key.and_then(|key| keys.range(key..).next());
            let key = *next.or(keys.first())?;
            if is_undecided(&key) {
                return Some(key);
            }
            keys.remove(&key);
        }
    }

    /// Records any reply of `identity`. `key` is the block that its request has checked.
    pub(super) fn record_reply(
        &mut self,
        clock: Timestamp,
        identity: &PublicKey,
        key: Option<CommitmentKey>,
    ) {
        if let Some(queue) = self.queues.get_mut(identity) {
            queue.expires_at = clock + TIMEOUT_US;
            self.released_keys.extend(key.filter(|key| queue.keys.remove(key)));
        }
    }

    /// Releases the keys of each peer that has been silent for the timeout at `clock`.
    pub(super) fn expire_queues(&mut self, clock: Timestamp) {
        for queue in self.queues.values_mut().filter(|queue| clock >= queue.expires_at) {
            self.released_keys.extend(std::mem::take(&mut queue.keys));
        }
    }
}
