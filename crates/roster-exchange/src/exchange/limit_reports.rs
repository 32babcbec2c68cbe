//! The witness limits that this node sends to its peers, and those that it takes from their reports.

use std::ops::Range;

use witness_peers::{PeerRole, Peers, ReplacedLimit};
use witness_primitives::PeerKey;
use witness_wire::RosterMessage;

use super::RosterExchange;
use crate::neighbor::Neighbor;
use crate::witness_limits::*;

/// The number of peers that must report a limit, so that one faulty peer cannot raise it.
const LIMIT_QUORUM_MIN: usize = 2;

/// A stored limit is permanent and is reported to peers, so unconnected targets count too.
fn compute_storing_quorum_size(peers: &Peers) -> usize {
    (peers.count_targets() / 2 + 1).max(LIMIT_QUORUM_MIN)
}

impl RosterExchange {
    /// Sends the rosters' witness limits, if they are new, to a peer that may have no roster, or may
    /// have missed an expired one.
    pub(super) fn send_limits(&mut self, peers: &Peers, peer: PeerKey) {
        let rosters = peers.get_rosters();
        let Some(oldest) = rosters.iter_rosters().next() else { return };
        let is_needed = peers.get_role(peer) != PeerRole::Roster
            || oldest.version > 1
            || !self.neighbors[peer].sent_limits.is_empty();
        if is_needed {
            // Nodes that infer limits from each other would keep an outdated one forever.
            let limits = encode_limits(match peers.get_role(peer) {
                PeerRole::Private | PeerRole::Observer => rosters.list_own_limits(),
                _ => rosters.list_stored_limits(),
            });
            if std::mem::replace(&mut self.neighbors[peer].sent_limits, limits.clone()) != limits {
                self.messages.push_back((peer, RosterMessage::Limits(limits)));
            }
        }
        let limit = match peers.get_role(peer) {
            PeerRole::Private => rosters.get_replaced_limit(),
            PeerRole::Observer => None,
            _ => rosters.get_stored_replaced_limit(),
        };
        if let Some(limit) = limit.map(encode_replaced_limit)
            && self.neighbors[peer].sent_replaced_limit.replace(limit) != Some(limit)
        {
            self.messages.push_back((peer, RosterMessage::ReplacedLimit(limit)));
        }
    }

    /// Gives a private node the limits of its configured peers. One that reports none, or has no
    /// newer roster, counts with this node's own. Without any peer, the last result stays.
    /// A body is reserved whole, so a limit above the memory cache needs a second peer, if the
    /// configuration has one.
    pub(super) fn apply_reported_limits(&mut self, peers: &mut Peers) {
        if !self.config.is_private {
            return;
        }
        let rosters = peers.get_rosters();
        let (own_limits, own_version) =
            (rosters.list_own_limits(), rosters.get_latest().map(|it| it.version));
        let reports: Vec<_> = (self.neighbors.iter())
            .filter(|(peer, it)| it.has_status() && peers.get_role(*peer) == PeerRole::Configured)
            .map(|(peer, it)| {
                let is_newer = it.offers.last().map(|offer| offer.digest.version) > own_version;
                let report = it.limits.as_ref().filter(|_| is_newer).unwrap_or(&own_limits);
                self.last_reports.insert(peers.get_identity(peer), report.clone());
                report
            })
            .collect();
        let limits = cap_limits(
            &merge_limits(&reports),
            &merge_limits(&[&own_limits, &[(0, self.unconfirmed_len_max)].into()]),
            &Vec::from_iter(self.last_reports.values()),
            peers.count_configured_peers().clamp(1, LIMIT_QUORUM_MIN),
        );
        if !limits.is_empty() && limits != rosters.list_witness_limits() {
            peers.set_reported_limits(limits);
        }
    }

    /// Lists the connected peers that this node has chosen. Faulty nodes can be the majority of the others.
    fn list_chosen_neighbors(&self, peers: &Peers) -> Vec<&Neighbor> {
        (self.neighbors.iter())
            .filter(|(peer, it)| it.has_status() && peers.is_target(&peers.get_identity(*peer)))
            .map(|(_, it)| it)
            .collect()
    }

    /// Takes the limit that a roster has lowered from the chosen peers, with the quorums of
    /// [`Self::apply_reported_limits`] and [`Self::infer_missed_limits`].
    pub(super) fn infer_replaced_limit(&self, peers: &mut Peers) {
        let chosen = self.list_chosen_neighbors(peers);
        let reports = Vec::from_iter(chosen.iter().filter_map(|it| it.replaced_limit));
        let find_limit = |quorum_size| find_quorum_replaced_limit(&reports, quorum_size);
        let quorum_size_min = peers.count_targets().clamp(1, LIMIT_QUORUM_MIN);
        if self.config.is_private && !chosen.is_empty() {
            let len_max = find_limit(quorum_size_min).map_or(0, |it| it.witness_len_max);
            let len_max = len_max.max(self.unconfirmed_len_max);
            peers.set_inferred_replaced_limit(find_limit(1).map(|it| ReplacedLimit {
                witness_len_max: it.witness_len_max.min(len_max),
                ..it
            }));
        } else if chosen.len() >= quorum_size_min && peers.get_rosters().get_latest().is_some() {
            peers.set_inferred_replaced_limit(find_limit(chosen.len() / 2 + 1));
            // Without an end, a stored limit would be reopened after each live witness.
            let limit = find_limit(compute_storing_quorum_size(peers));
            if let Some(limit) = limit.filter(|it| it.last_height.is_some()) {
                peers.raise_replaced_limit(limit);
            }
        }
    }

    /// Takes the limits of rosters that this node may have missed from the peers that it has chosen.
    /// With too few peers, the last result stays.
    pub(super) fn infer_missed_limits(&self, peers: &mut Peers) {
        let rosters = peers.get_rosters();
        let uncertain_heights = rosters.list_uncertain_heights();
        let Some(latest) = rosters.get_latest().filter(|_| !uncertain_heights.is_empty()) else {
            return;
        };
        let chosen = self.list_chosen_neighbors(peers);
        // The first peer to connect does not decide alone, unless there is no second.
        if chosen.len() < latest.nodes.len().saturating_sub(1).clamp(1, LIMIT_QUORUM_MIN) {
            return;
        }
        let reports: Vec<_> = chosen.iter().map(|it| it.limits.as_ref()).collect();
        let majority_size = chosen.len() / 2 + 1;
        let find_limit = |heights: Range<u64>| {
            // Once the rosters of `heights` have expired, a lower report only shows that its sender
            // has missed one too. Until then, `heights` may include the next block.
            let next = rosters.iter_rosters().find(|it| it.effective_height == heights.end);
            let expired_count = (chosen.iter())
                .filter_map(|it| it.offers.first().zip(next))
                .filter(|(oldest, next)| oldest.digest.version >= next.version)
                .count();
            let is_expired = 2 * expired_count >= chosen.len();
            let quorum_size =
                if is_expired { majority_size.min(LIMIT_QUORUM_MIN) } else { majority_size };
            (heights.start, find_quorum_limit(&reports, heights, quorum_size))
        };
        let inferred_limits = uncertain_heights.into_iter().map(find_limit).collect();
        let quorum_size = compute_storing_quorum_size(peers);
        let expired_limit = (rosters.iter_rosters().next())
            .filter(|oldest| oldest.effective_height > 0)
            .map(|oldest| find_quorum_limit(&reports, 0..oldest.effective_height, quorum_size));
        peers.set_inferred_limits(inferred_limits);
        if let Some(limit) = expired_limit {
            peers.raise_expired_limit(limit);
        }
    }
}
