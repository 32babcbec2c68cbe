//! The rosters in effect: whom a node admits, its cell, and the role of each peer.

use std::collections::BTreeSet;
use std::sync::Arc;

use witness_commitment::PublicKey;

use super::dialer::Purpose;
use crate::node::Node;
use crate::plan::Plan;
use crate::*;

/// This node's position in the plan that is in effect.
#[derive(Debug)]
pub(crate) struct Membership {
    pub plan: Arc<Plan>,
    pub cell: u16,
}

#[derive(Debug, Default)]
pub(crate) struct Topology {
    /// The admitted rosters by ascending version: at most the previous, the active and the next.
    rosters: Vec<Arc<Roster>>,
    pub active: Option<Arc<Roster>>,
    pub membership: Option<Membership>,
    /// When the latest pause of this process ended.
    pub resumed_at: Option<Timestamp>,
    /// Some connected peer is outside the plan.
    pub has_swarm_peers: bool,
    pub live_member_count: usize,
}

impl Topology {
    pub fn new(file: Option<Arc<Roster>>, stored: Option<Arc<Roster>>) -> Self {
        let stored = stored.filter(|roster| roster.validate().is_ok());
        let mut rosters: Vec<_> = file.into_iter().chain(stored).collect();
        rosters.sort_by_key(|roster| roster.version);
        rosters.dedup_by_key(|roster| roster.version);
        Self { rosters, ..Self::default() }
    }

    pub fn get_latest_roster(&self) -> Option<&Arc<Roster>> {
        self.rosters.last()
    }

    /// Returns true if this node is in the plan. A private node or a member of a fixed mesh is not.
    pub fn has_cell(&self) -> bool {
        self.membership.is_some()
    }

    /// Returns the producers that the active roster lists for `identity`.
    pub fn list_own_producers(&self, identity: &PublicKey) -> &[PublicKey] {
        let node = self.active.as_ref().and_then(|roster| roster.find_node(identity));
        node.map_or(&[], |node| &node.producers)
    }

    /// Returns the index of the newest roster that is in effect at `height`.
    fn find_active_roster(&self, height: u64) -> usize {
        self.rosters.iter().rposition(|roster| roster.effective_height <= height).unwrap_or(0)
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Applies a roster. A lower version is ignored.
    pub fn update_roster(
        &mut self,
        now: Timestamp,
        roster: Arc<Roster>,
    ) -> Result<(), RosterError> {
        roster.validate()?;
        match self.topology.get_latest_roster() {
            Some(latest) if latest.version > roster.version || *latest == roster => {}
            Some(latest) if latest.version == roster.version => {
                return Err(RosterError::Conflict(roster.version));
            }
            _ => {
                self.topology.rosters.push(roster.clone());
                self.persist_record(Record::Roster(roster));
                self.apply_rosters(now);
                // A raised witness limit can admit announcements that were refused.
                self.peers.list_slots().into_iter().for_each(|slot| self.start_sync(slot));
            }
        }
        Ok(())
    }

    pub(crate) fn is_banned(&self, now: Timestamp, identity: &PublicKey) -> bool {
        self.accounts.get(identity).is_some_and(|account| now < account.banned_until)
    }

    pub(crate) fn is_known(&self, identity: &PublicKey) -> bool {
        self.topology.rosters.iter().any(|roster| roster.find_node(identity).is_some())
            || self.config.private_peers.contains(identity)
            || self.config.peers.iter().any(|peer| peer.identity == *identity)
    }

    /// Counts the identities that this node could connect to, up to `count_max`.
    pub(crate) fn count_known_peers(&self, count_max: usize) -> usize {
        let roster = self.topology.get_latest_roster();
        let listed = roster.iter().flat_map(|roster| roster.nodes.iter().take(count_max + 1));
        let mut identities: BTreeSet<_> = (listed.map(|node| node.identity))
            .chain(self.config.peers.iter().map(|peer| peer.identity))
            .chain(self.config.private_peers.iter().copied())
            .collect();
        identities.remove(&self.config.identity);
        identities.len().min(count_max)
    }

    /// Returns the role of `identity`, and its cell if both it and this node are in the plan.
    pub(crate) fn get_role(&self, identity: &PublicKey) -> (PeerRole, Option<u16>) {
        let membership = self.topology.membership.as_ref();
        let cell =
            membership.and_then(|own| Some(own.plan.get_cell(own.plan.find_node(identity)?)));
        let role = match self.dialer.get_purpose(identity) {
            _ if cell.is_some() && cell == membership.map(|own| own.cell) => PeerRole::Cell,
            _ if self.config.private_peers.contains(identity) => PeerRole::Private,
            Some(Purpose::Configured) => PeerRole::Configured,
            Some(Purpose::Planned) => PeerRole::Link,
            _ => PeerRole::Random,
        };
        (role, cell)
    }

    /// Recomputes the plan, the dial targets and the roles after a roster arrives or takes effect.
    pub(crate) fn apply_rosters(&mut self, now: Timestamp) {
        let (topology, identity) = (&mut self.topology, self.config.identity);
        let active_index = topology.find_active_roster(self.ledger.tip_height.saturating_add(1));
        topology.active = topology.rosters.get(active_index).cloned();
        let latest_index = topology.rosters.len().saturating_sub(1);
        let mut indexes = 0..;
        topology.rosters.retain(|_| {
            let index = indexes.next().unwrap_or(0);
            index + 1 == active_index || index == active_index || index == latest_index
        });
        topology.membership = topology.active.as_ref().and_then(|roster| {
            let plan = roster.get_plan().clone();
            Some(Membership { cell: plan.get_cell(plan.find_node(&identity)?), plan })
        });
        // Cell and roster indexes belong to one plan.
        (self.feeder, self.entry, self.sample) = Default::default();
        self.dialer.expire_targets(now);
        let rosters = [topology.active.clone(), topology.rosters.last().cloned()];
        for roster in rosters.into_iter().flatten() {
            let Some(own_index) = roster.get_plan().find_node(&identity) else { continue };
            for node in
                roster.get_plan().list_peers(own_index).into_iter().map(|i| &roster.nodes[i])
            {
                self.dialer.add_target(node.identity, &node.address, Purpose::Planned);
            }
            if self.config.uplink_mbit.is_none() {
                self.pacer.set_configured_rate(roster.nodes[own_index].uplink_mbit);
            }
        }
        for peer in self.config.peers.iter().filter(|peer| peer.identity != identity) {
            self.dialer.add_target(peer.identity, &peer.address, Purpose::Configured);
        }
        for slot in self.peers.list_slots() {
            let identity = self.peers[slot].identity;
            if self.is_known(&identity) {
                (self.peers[slot].role, self.peers[slot].cell) = self.get_role(&identity);
            } else {
                self.dialer.remove_target(&identity);
                self.close_connection(slot, CloseReason::NotAdmitted);
            }
        }
        let mut accounts = std::mem::take(&mut self.accounts);
        accounts.retain(|identity, _| self.is_known(identity));
        self.accounts = accounts;
    }

    /// Applies a roster whose height has come, and then dials.
    pub(crate) fn maintain_topology(&mut self, now: Timestamp) {
        let topology = &self.topology;
        let active_index = topology.find_active_roster(self.ledger.tip_height.saturating_add(1));
        let version = topology.rosters.get(active_index).map(|roster| roster.version);
        if version > topology.active.as_ref().map(|roster| roster.version) {
            self.apply_rosters(now);
        }
        self.maintain_targets(now);
        self.topology.has_swarm_peers = self.peers.iter().any(|(_, peer)| peer.cell.is_none());
    }
}
