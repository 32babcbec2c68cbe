//! What a roster changes in the other components, and what the node reports about its rosters.

use std::collections::BTreeMap;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_commitment_store::WitnessLimits;
use witness_primitives::{FrameClass, PeerKey};
use witness_wire::RosterMessage;

use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Applies a roster of the operator or the validator. A superseded version is ignored.
    pub fn update_roster(
        &mut self,
        now: Timestamp,
        roster: Arc<Roster>,
    ) -> Result<(), RosterError> {
        let authorities = &self.config.roster_exchange.authorities;
        if let Err(error) = authorities.check_local_roster(&self.config.chain_id, &roster) {
            let is_outdated = self.peers.get_rosters().get_stored().is_outdated(&roster);
            return if is_outdated { Ok(()) } else { Err(error) };
        }
        let result = self.peers.update_roster(roster);
        self.route_outputs(now);
        result
    }

    /// Returns the roster with the highest version.
    pub fn get_roster(&self) -> Option<&Arc<Roster>> {
        self.peers.get_rosters().get_latest()
    }

    /// Returns the highest roster version, or for a private node the lowest of those of all its sentries. One
    /// sentry thus cannot make the others wait for a version that does not exist.
    pub fn find_reported_roster_version(&self) -> Option<u64> {
        if !self.config.roster_exchange.is_private {
            return Some(self.get_roster()?.version);
        }
        let find_version = |identity: PublicKey| {
            let peer =
                self.peers.iter_peers().find(|it| self.peers.get_identity(*it) == identity)?;
            Some(self.roster_exchange.find_latest_offer(peer)?.digest.version)
        };
        let sentry_version = self.config.peers.iter().map(|it| find_version(it.identity)).min()?;
        sentry_version.max(self.get_roster().map(|roster| roster.version))
    }

    /// Returns true if the roster with `version` is neither active nor pending.
    pub fn is_roster_superseded(&self, version: u64) -> bool {
        !self.peers.get_rosters().is_active_or_pending(version)
    }

    /// Returns the delivery deadline of the active roster, or else the configured one.
    pub fn get_deadline_ms(&self) -> u32 {
        let roster = self.peers.get_rosters().get_active();
        roster.and_then(|roster| roster.deadline_ms).unwrap_or(self.config.deadline_ms)
    }

    pub fn describe_rosters(&self) -> RosterReport {
        let latest = self.get_roster();
        RosterReport {
            active_version: self.peers.get_rosters().get_active().map(|roster| roster.version),
            latest_hash: latest.map(|roster| roster.get_hash()),
            missing_version: (self.get_chain_view().roster_version)
                .filter(|version| self.get_catch_up_roster_version() < *version),
            agreement: self.roster_exchange.compare_rosters(&self.peers),
        }
    }

    /// Returns the identities that are configured or in a roster, each with the address at which
    /// this node would dial it.
    pub fn list_admitted_peers(&self) -> BTreeMap<PublicKey, Option<String>> {
        self.peers.list_admitted()
    }

    pub(super) fn receive_roster_message(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        message: RosterMessage,
    ) -> Result<FrameClass, Box<Offense>> {
        if self.peers.get_role(peer) == PeerRole::Upstream {
            return Ok(self.receive_upstream_roster_message(peer, message));
        }
        let result = self.roster_exchange.handle_message(now, &mut self.peers, peer, message);
        result.map_err(|offense| Box::new(Offense::MalformedFrame { reason: offense.to_string() }))
    }

    pub(super) fn route_roster_messages(&mut self) {
        while let Some((peer, message)) = self.roster_exchange.poll_message() {
            self.send_message(peer, Message::Roster(Box::new(message)));
        }
    }

    /// Returns the height at which a network of this node alone gets another, or else 0.
    fn find_first_shared_height(&self) -> u64 {
        let (own, shared): (Vec<_>, Vec<_>) = (self.peers.get_rosters().iter_rosters())
            .partition(|it| it.nodes.iter().all(|node| node.identity == self.config.identity));
        let heights = shared.iter().map(|roster| roster.effective_height);
        let is_alone = !own.is_empty() && self.config.peers.is_empty() && !self.is_follower();
        heights.min().filter(|_| is_alone).unwrap_or(0)
    }

    /// No roster removes a configured or an upstream peer.
    pub(super) fn apply_removal_heights(&mut self, now: Timestamp) {
        let own_height = self.peers.get_rosters().find_removal_height(&self.config.identity);
        self.store.set_own_removal_height(own_height.filter(|_| self.config.peers.is_empty()));
        self.store.set_removal_heights(now, |identity| {
            let height = self.peers.get_rosters().find_removal_height(identity);
            let mut permanent_peers = self.config.peers.iter().chain(&self.config.upstream_peers);
            height.filter(|_| permanent_peers.all(|peer| peer.identity != *identity))
        });
    }

    /// Returns 0 without a roster, and `u64::MAX` for a private node, whose peers no roster chooses.
    fn get_catch_up_roster_version(&self) -> u64 {
        let version = self.get_roster().map_or(0, |roster| roster.version);
        if self.config.roster_exchange.is_private { u64::MAX } else { version }
    }

    pub(super) fn apply_rosters(&mut self, now: Timestamp) {
        let received_limits = self.peers.get_rosters().list_received_limits();
        let mut limits = WitnessLimits::new(received_limits[&0]);
        for (first_height, witness_len_max) in received_limits {
            limits.set_limit_from(first_height, witness_len_max);
        }
        self.store.set_needs_ready_peer(self.is_follower());
        self.store.set_witness_limits(now, limits);
        self.apply_archive_entries(now);
        let is_starting = self.store.get_waiting_for().is_some();
        self.transfers.set_config(self.topology.apply_rosters(
            now,
            &self.config,
            &self.peers,
            is_starting,
        ));
        self.store.set_pending_peers(self.topology.get_pending_neighbors());
        self.store.set_first_shared_height(self.find_first_shared_height());
        self.apply_removal_heights(now);
        self.store.set_roster_version(self.get_catch_up_roster_version());
        let mut known_peers = self.topology.list_neighbors(&self.config);
        // A node that its roster omits has no neighbors, but must not count as a network of its own.
        if let Some(roster) = self.get_roster().filter(|_| known_peers.is_empty()) {
            let identities = roster.nodes.iter().map(|node| node.identity);
            known_peers.extend(identities.filter(|identity| *identity != self.config.identity));
        }
        // An empty disk has also lost the roster, whose nodes know what this one has signed.
        if !known_peers.is_empty() || self.get_roster().is_some() || self.config.is_standalone {
            self.store.set_known_peers(now, &known_peers);
        }
    }
}
