//! Shares the rate of forwarded lookups between the private and configured peers.
//!
//! All nodes have the same rate, and a lone peer gets all of it, so the next hop forwards whatever this
//! node sends. A limit for each peer would not do: the next hop cannot tell whose lookups they are.

use std::collections::VecDeque;

use witness_primitives::{MILLISECOND_US, PeerKey, PeerMap, Timestamp, TokenBucket};

use crate::CommitmentKey;
use crate::limits::FORWARDED_LOOKUPS_PER_S;

/// A request that has waited longer is dropped. Its echo must reach the requester within the half
/// second in which that forwards no second request for the block.
const WAIT_US_MAX: u64 = 250 * MILLISECOND_US;
/// A peer's share is a moving average over about this many forwarded requests.
const SHARE_SAMPLE_COUNT: f64 = 64.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct QueuedRequest {
    pub key: CommitmentKey,
    pub peer: PeerKey,
    /// The hop limit with which it is forwarded.
    pub hop_limit: u8,
    /// It is from a roster node, or was forwarded for one.
    pub skips_search: bool,
    /// This node's first reply has lacked the commitment.
    pub needs_second_reply: bool,
    pub received_at: Timestamp,
}

#[derive(Debug)]
struct PeerQueue {
    /// Oldest first. `LOOKUP_REPLIES_PER_S` bounds their number.
    requests: VecDeque<QueuedRequest>,
    /// The peer's part of the latest forwarded requests. It starts at 1, so a reconnect gains nothing.
    share: f64,
}

#[derive(Debug, Default)]
pub(super) struct LookupQueue {
    peers: PeerMap<PeerQueue>,
    budget: TokenBucket<{ 4 * FORWARDED_LOOKUPS_PER_S }, FORWARDED_LOOKUPS_PER_S>,
}

impl LookupQueue {
    pub fn add_peer(&mut self, peer: PeerKey) {
        self.peers.insert(peer, PeerQueue { requests: VecDeque::new(), share: 1.0 });
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.peers.remove(peer);
    }

    pub fn push_request(&mut self, request: QueuedRequest) {
        self.peers[request.peer].requests.push_back(request);
    }

    /// Counts a round that has a budget of its own, and takes the same rate at the next hop.
    pub fn charge_round(&mut self, now: Timestamp) {
        self.budget.charge(now, 1);
    }

    /// Removes and returns the oldest request of the peer with the lowest share, unless the rate is
    /// exhausted.
    pub fn pop_request(&mut self, now: Timestamp) -> Option<QueuedRequest> {
        for queue in self.peers.values_mut() {
            while queue.requests.pop_front_if(|it| now > it.received_at + WAIT_US_MAX).is_some() {}
        }
        let waiting = self.peers.values_mut().filter(|it| !it.requests.is_empty());
        let queue = waiting.min_by(|first, second| first.share.total_cmp(&second.share))?;
        queue.requests.pop_front_if(|_| self.budget.get_debt_end() <= now)
    }

    /// Counts a request of `peer` that has started a round.
    pub fn charge_peer(&mut self, now: Timestamp, peer: PeerKey) {
        self.charge_round(now);
        for (other, queue) in &mut self.peers {
            queue.share += (f64::from(other == peer) - queue.share) / SHARE_SAMPLE_COUNT;
        }
    }
}
