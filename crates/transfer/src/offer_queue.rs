//! When the offers to each peer are next examined, so that a round visits only the peers that are due.

use std::collections::BTreeSet;

use witness_primitives::{PeerKey, PeerMap, Timestamp, record_visits};

/// A peer is either scheduled, or waits for a new chunk, or is absent until an event schedules it.
#[derive(Debug, Default)]
pub(crate) struct OfferQueue {
    deadlines: BTreeSet<(Timestamp, PeerKey)>,
    times: PeerMap<Timestamp>,
    waiting_peers: BTreeSet<PeerKey>,
    has_new_chunk: bool,
}

impl OfferQueue {
    /// Replaces the time at which `peer` is examined.
    pub fn schedule_peer(&mut self, peer: PeerKey, time: Timestamp) {
        self.remove_peer(peer);
        self.times.insert(peer, time);
        self.deadlines.insert((time, peer));
    }

    /// Lets `peer` be examined after the next call of [`Self::record_new_chunk`].
    pub fn await_chunk(&mut self, peer: PeerKey) {
        self.waiting_peers.insert(peer);
    }

    pub fn record_new_chunk(&mut self) {
        self.has_new_chunk = true;
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.times.remove(peer).map(|time| self.deadlines.remove(&(time, peer)));
        self.waiting_peers.remove(&peer);
    }

    /// Removes and returns the peers to examine at `now`, in ascending order.
    pub fn take_due_peers(&mut self, now: Timestamp) -> Vec<PeerKey> {
        let mut peers = Vec::new();
        if std::mem::take(&mut self.has_new_chunk) {
            peers.extend(std::mem::take(&mut self.waiting_peers));
        }
        while let Some(&(_, peer)) = self.deadlines.first().filter(|(time, _)| *time <= now) {
            self.deadlines.pop_first();
            self.times.remove(peer);
            peers.push(peer);
        }
        record_visits(peers.len());
        peers.sort_unstable();
        peers
    }
}
