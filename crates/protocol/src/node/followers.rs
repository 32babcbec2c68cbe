//! A gateway's connections to its upstream peers, and the load of observers on those peers.
//!
//! A follower group is a roster with gateways. A gateway is an observer of its upstream peers, and an
//! origin in its group. It exchanges no roster and no address with an upstream peer.

use witness_primitives::{FrameClass, PeerKey};
use witness_wire::RosterMessage;

use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Returns true if this node's witnesses come through gateways.
    pub(super) fn is_follower(&self) -> bool {
        !self.config.upstream_peers.is_empty()
            || self.get_roster().is_some_and(|roster| roster.is_follower_group())
    }

    /// Keeps only the peer's limit for new witnesses, and only for a warning.
    pub(super) fn receive_upstream_roster_message(
        &mut self,
        peer: PeerKey,
        message: RosterMessage,
    ) -> FrameClass {
        if let RosterMessage::Limits(limits) = message
            && let Some(limit) = limits.iter().max_by_key(|limit| limit.first_height)
        {
            self.upstream_limits.insert(peer, limit.witness_len_max);
        }
        FrameClass::Control
    }

    pub(super) fn update_observer_load(&mut self, now: Timestamp) {
        if self.observer_load.is_period_over(now) {
            let observer_count = self.count_connected_peers(PeerRole::Observer);
            let uplink_mbit = self.transfers.get_uplink_mbit();
            self.observer_load.finish_period(now, self.counters, uplink_mbit, observer_count);
        }
    }

    fn count_connected_peers(&self, role: PeerRole) -> usize {
        self.peers.iter_peers().filter(|peer| self.peers.get_role(*peer) == role).count()
    }

    pub fn describe_followers(&self) -> FollowerReport {
        let mut limits = Vec::from_iter(self.upstream_limits.values().copied());
        limits.sort_unstable();
        let own_limit = self.get_max_witness_len(u64::MAX);
        // A connection that the peer refuses ends before its `Hello`.
        let is_admitted = |peer: &PeerKey| {
            self.peers.get_role(*peer) == PeerRole::Upstream
                && self.transfers.get_rtt_us(*peer).is_some()
        };
        FollowerReport {
            upstream_peer_count: self.peers.iter_peers().filter(is_admitted).count(),
            higher_upstream_limit: limits
                .get(limits.len() / 2)
                .copied()
                .filter(|it| *it > own_limit),
            observer_count: self.count_connected_peers(PeerRole::Observer),
            is_refusing_observers: self.peers.is_refusing_observers(),
            is_overloaded_by_observers: self.observer_load.is_overloaded(),
        }
    }
}

/// What [`Node::describe_followers`] returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FollowerReport {
    /// The upstream peers that have admitted this node.
    pub upstream_peer_count: usize,
    /// The median of their limits on `witness_len`, if it exceeds that of this node's latest roster.
    pub higher_upstream_limit: Option<u64>,
    pub observer_count: usize,
    /// An observer has recently found no free slot.
    pub is_refusing_observers: bool,
    /// Live witnesses for observers have recently filled the uplink.
    pub is_overloaded_by_observers: bool,
}
