//! What this node does with its peers' roster offers: downloads, further signatures and confirmation.

use std::sync::Arc;

use rand::seq::{IndexedRandom, IteratorRandom};
use witness_commitment::PublicKey;
use witness_peers::{PeerRole, Peers, Roster, RosterError};
use witness_primitives::{FrameClass, PeerKey, SECOND_US, Timestamp};
use witness_wire::{RosterMessage, RosterOffer, RosterPage};

use super::{RosterExchange, RosterOffense};
use crate::download::Download;

/// A peer that failed to supply a roster is asked again after this time, if no other peer offers one.
const RETRY_DELAY_US: u64 = SECOND_US;
/// How long other peers then have priority, and how long a peer is not asked after a false page.
const FAILURE_LIFETIME_US: u64 = 30 * SECOND_US;
/// A node that no roster lists dials another roster node after this time.
const BOOTSTRAP_INTERVAL_US: u64 = 2 * SECOND_US;

impl RosterExchange {
    /// Charges the pages that yielded no roster, also if their connection has ended.
    pub(super) fn charge_failed_downloads(&mut self, now: Timestamp, peers: &mut Peers) {
        self.retry_times.retain(|_, retry_at| now < *retry_at + FAILURE_LIFETIME_US);
        for download in self.failed_downloads.drain(..) {
            let (identity, len) = (download.get_identity(), download.get_received_len());
            peers.charge_identity(now, &identity, len, FrameClass::Wasted);
            let retry_at = self.retry_times.entry(identity).or_default();
            *retry_at = (*retry_at).max(now + RETRY_DELAY_US);
        }
    }

    /// A lower rank is asked first: members, then observers, then peers by their latest failure.
    fn get_source_rank(&self, peers: &Peers, peer: PeerKey) -> (Option<Timestamp>, bool) {
        let retry_at = self.retry_times.get(&peers.get_identity(peer)).copied();
        (retry_at, peers.get_role(peer) == PeerRole::Observer)
    }

    /// Verifies one offer of a random peer of the lowest rank, and requests its first page. The oldest missing roster
    /// comes first, so that a node that was offline ends up with the same rosters as its peers.
    /// An observer, which a new roster may list, is asked only while no other peer has an offer, and
    /// only for a version above that of the members: a lower one may list it and have expired.
    pub(super) fn start_download(&mut self, now: Timestamp, peers: &Peers) {
        let current_rank =
            self.download.as_ref().map(|it| self.get_source_rank(peers, it.get_peer()));
        let may_start = |peer: PeerKey| match self.get_source_rank(peers, peer) {
            rank @ (None, _) => current_rank.is_none_or(|current| rank < current),
            (Some(retry_at), _) => {
                current_rank.is_none()
                    && now >= retry_at
                    && !peers.is_wasted_budget_exhausted(now, peer)
            }
        };
        let rosters = peers.get_rosters();
        let is_missing = |offer: &&RosterOffer| {
            let version = offer.digest.version;
            !offer.signatures.is_empty()
                && rosters.lacks_version(version)
                && !self.downloaded_versions.contains(&version)
                && !self.deferred_versions.contains(&version)
        };
        let may_supply = |peer, offer: &RosterOffer| {
            peers.get_role(peer) != PeerRole::Observer
                || (rosters.get_latest().is_some_and(|it| it.version < offer.digest.version)
                    && self.is_latest_roster_confirmed(peers))
        };
        let mut candidates: Vec<_> = (self.neighbors.iter())
            .filter_map(|(peer, it)| {
                Some((peer, it.offers.iter().filter(is_missing).find(|it| may_supply(peer, it))?))
            })
            .filter(|(peer, _)| may_start(*peer))
            .collect();
        let rank_min = candidates.iter().map(|(peer, _)| self.get_source_rank(peers, *peer)).min();
        candidates.retain(|(peer, _)| Some(self.get_source_rank(peers, *peer)) == rank_min);
        let Some(&(peer, offer)) = candidates.choose(&mut self.random) else { return };
        let (digest, result) =
            (offer.digest, self.config.authorities.verify_offer(&self.chain_id, offer, &[]));
        match result {
            Ok(signatures) => {
                self.failed_downloads.extend(self.download.take());
                let identity = peers.get_identity(peer);
                self.request_page(Download::new(now, peer, identity, digest, signatures));
            }
            // The peer may have other authorities, so this is no offense.
            Err(_) => {
                let offers = self.neighbors[peer].offers.iter_mut();
                offers.filter(|it| it.digest == digest).for_each(|it| it.signatures.clear());
            }
        }
    }

    fn request_page(&mut self, download: Download) {
        let message = RosterMessage::Request(download.get_request());
        self.messages.push_back((download.get_peer(), message));
        self.download = Some(download);
    }

    pub(super) fn handle_page(
        &mut self,
        now: Timestamp,
        peers: &mut Peers,
        peer: PeerKey,
        page: &RosterPage,
    ) -> Result<FrameClass, RosterOffense> {
        let is_requested =
            |it: &mut Download| it.get_peer() == peer && it.get_request() == page.request;
        let Some(mut download) = self.download.take_if(is_requested) else {
            return Ok(FrameClass::Useless);
        };
        let result = (download.append_page(now, page))
            .and_then(|is_complete| is_complete.then(|| download.decode_roster()).transpose());
        match result {
            Ok(None) => self.request_page(download),
            Ok(Some(roster)) => {
                // If the roster does not apply, `compare_rosters` keeps reporting the peers as newer.
                let result = roster.map(|roster| peers.update_roster(Arc::new(roster)));
                if result == Some(Err(RosterError::TooManyPending)) {
                    self.deferred_versions.insert(page.request.version);
                    peers.charge_frame(now, peer, download.get_received_len(), FrameClass::Wasted);
                } else {
                    self.downloaded_versions.insert(page.request.version);
                    self.retry_times.remove(&download.get_identity());
                }
            }
            Err(offense) => {
                self.retry_times.insert(download.get_identity(), now + FAILURE_LIFETIME_US);
                self.failed_downloads.push(download);
                return Err(offense);
            }
        }
        Ok(FrameClass::Useful)
    }

    pub(super) fn is_downloading_from_member(&self, peers: &Peers) -> bool {
        self.download.as_ref().is_some_and(|it| peers.get_role(it.get_peer()) != PeerRole::Observer)
    }

    /// Verifies one offer that has further signatures for a known roster, and adds those.
    pub(super) fn merge_signatures(&mut self, peers: &mut Peers) {
        let rosters = peers.get_rosters();
        let candidates = (self.neighbors.iter_mut())
            .filter_map(|(peer, it)| Some((peer, it.find_new_signatures(rosters)?)))
            .filter(|(peer, _)| peers.get_role(*peer) != PeerRole::Observer);
        let Some((_, (roster, offer))) = candidates.choose(&mut self.random) else { return };
        let result =
            self.config.authorities.verify_offer(&self.chain_id, offer, &roster.signatures);
        offer.signatures.clear();
        if let Ok(signatures) = result
            && !signatures.iter().all(|it| roster.signatures.contains(it))
        {
            let roster = Roster { signatures, ..Roster::clone(roster) };
            // Only a stored roster that this release finds invalid is refused. It stays as it is.
            let _ = peers.update_roster(Arc::new(roster));
        }
    }

    /// Returns true if the latest roster is also that of a node which it lists, or lists no other,
    /// and only observers offer a higher signed version. Until then it may have expired long ago.
    pub(super) fn is_latest_roster_confirmed(&self, peers: &Peers) -> bool {
        let Some(latest) = peers.get_rosters().get_latest() else { return false };
        let mut is_confirmed = latest.nodes.len() == 1 && !peers.is_omitted_from_rosters();
        for (peer, neighbor) in &self.neighbors {
            let is_newer =
                |it: &RosterOffer| it.digest.version > latest.version && !it.signatures.is_empty();
            if peers.get_role(peer) != PeerRole::Observer && neighbor.offers.iter().any(is_newer) {
                return false;
            }
            is_confirmed = is_confirmed
                || (neighbor.offers.iter().any(|it| it.digest.version == latest.version)
                    && latest.find_node(&peers.get_identity(peer)).is_some());
        }
        is_confirmed
    }

    /// Ends a previous roster that this node cannot confirm itself, if most of the members that
    /// have the active one lack it. Peers can thereby only end an admission, never grant one.
    /// A member that has joined with the active roster, and has no older one, outvotes nobody.
    pub(super) fn check_previous_roster(&self, peers: &mut Peers) {
        let rosters = peers.get_rosters();
        let Some((previous, active)) =
            rosters.find_unconfirmed_previous().zip(rosters.get_active())
        else {
            return;
        };
        let (mut confirming_count, mut lacking_count, mut joiner_count) = (0, 0, 0);
        for (peer, neighbor) in &self.neighbors {
            let identity = peers.get_identity(peer);
            if neighbor.has_roster(active) && active.find_node(&identity).is_some() {
                let is_joiner = previous.find_node(&identity).is_none()
                    && neighbor.offers.iter().all(|it| it.digest.version >= active.version);
                match neighbor.has_roster(previous) {
                    true => confirming_count += 1,
                    false if is_joiner => joiner_count += 1,
                    false => lacking_count += 1,
                }
            }
        }
        // The first peer to connect does not decide alone, unless there is no second.
        let lacking_count_min = active.nodes.len().saturating_sub(1).min(2);
        if lacking_count > confirming_count && lacking_count + joiner_count >= lacking_count_min {
            peers.remove_unconfirmed_previous();
        }
    }

    /// A joining node may have only a roster that omits it. It dials that roster's nodes in turn,
    /// until one that has the newer roster admits it.
    pub(super) fn rotate_bootstrap_target(&mut self, now: Timestamp, peers: &mut Peers) {
        let is_needed = peers.is_omitted_from_rosters() && !peers.has_configured_peers();
        let is_over = |(_, since): &mut (PublicKey, Timestamp)| {
            !is_needed || now >= *since + BOOTSTRAP_INTERVAL_US
        };
        if let Some((identity, _)) = self.bootstrap_target.take_if(is_over)
            // Once this node is listed, its strategy may have chosen the same target.
            && (is_needed || peers.find_identity(&identity).is_none())
        {
            peers.remove_target(&identity);
        }
        if is_needed
            && self.bootstrap_target.is_none()
            && self.download.is_none()
            && let Some(roster) = peers.get_rosters().get_latest()
            && let Some(identity) = roster.nodes.choose(&mut self.random).map(|node| node.identity)
        {
            peers.add_target(now, identity);
            self.bootstrap_target = Some((identity, now));
        }
    }
}
