//! Whom a node admits and dials.
//!
//! It dials its configured peers, its peers in the plan, and a few roster nodes chosen privately at
//! random. It adds more random nodes whenever the others fail it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use witness_commitment::PublicKey;

use super::Node;
use super::connection::REPLACEMENT_SILENCE_US;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::plan::Plan;
use crate::*;

const RANDOM_PEER_COUNT: usize = 2;
/// With fewer reliable peers, a node dials extra ones.
const RELIABLE_PEER_COUNT_MIN: usize = 6;
const EXTRA_PEERS_MAX: usize = 48;
const EXTRA_PEER_LIFETIME_US: u64 = 60 * SECOND_US;
/// How many nodes dial the producer's relay if the current block stalls everywhere.
const ENTRY_DIALER_COUNT: usize = 32;
const EXTRA_DIAL_INTERVAL_US: u64 = 50 * MILLISECOND_US;
/// The delay before a dial doubles with each failure. The cap keeps a peer that returns from
/// waiting long, if it cannot dial itself.
const REDIAL_US: u64 = 50 * MILLISECOND_US;
const REDIAL_US_MAX: u64 = 400 * MILLISECOND_US;
/// The silence after which a connection is replaced doubles with each replacement, this many times,
/// until a connection has lasted for `REPLACEMENT_RESET_US`.
const REPLACEMENT_DOUBLING_COUNT_MAX: u32 = 5;
const REPLACEMENT_RESET_US: u64 = 60 * SECOND_US;
/// It is this much longer while heartbeats wait behind chunks on this node's own downlink.
const CONGESTED_SILENCE_FACTOR: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Configured,
    Planned,
    Random,
    Extra { expires_at: Timestamp },
}

impl Purpose {
    fn build_extra(now: Timestamp) -> Self {
        Self::Extra { expires_at: now + EXTRA_PEER_LIFETIME_US }
    }
}

#[derive(Debug)]
struct Target {
    address: String,
    purpose: Purpose,
    is_dialing: bool,
    dial_at: Timestamp,
    /// Dials since a connection last proved to be stable.
    attempt_count: u32,
    /// Recent dials that reached the peer although its connection was silent. Such silence comes
    /// from a congested link, and a new connection only discards the bytes in flight.
    replacement_count: u32,
}

/// This node's position in the plan that is in effect.
#[derive(Debug)]
pub(super) struct Membership {
    pub plan: Arc<Plan>,
    pub cell: u16,
}

#[derive(Debug, Default)]
pub(super) struct Topology {
    /// The admitted rosters by ascending version: at most the previous, the active and the next.
    rosters: Vec<Arc<Roster>>,
    active: Option<Arc<Roster>>,
    pub membership: Option<Membership>,
    targets: BTreeMap<PublicKey, Target>,
    next_extra_dial_at: Timestamp,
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

    pub fn is_target(&self, identity: &PublicKey) -> bool {
        self.targets.contains_key(identity)
    }

    pub fn list_targets(&self) -> impl Iterator<Item = &PublicKey> {
        self.targets.keys()
    }

    pub fn is_first_dial_pending(&self) -> bool {
        self.targets.values().any(|target| target.is_dialing && target.attempt_count == 1)
    }

    pub fn finish_dial(&mut self, now: Timestamp, identity: &PublicKey, is_connected: bool) {
        let Some(target) = self.targets.get_mut(identity) else { return };
        target.is_dialing = false;
        target.dial_at = now + (REDIAL_US << target.attempt_count.min(8)).min(REDIAL_US_MAX);
        if !is_connected {
            target.replacement_count = 0;
        }
        if !is_connected && matches!(target.purpose, Purpose::Random | Purpose::Extra { .. }) {
            self.targets.remove(identity);
        }
    }

    fn add_target(&mut self, identity: PublicKey, address: &str, purpose: Purpose) {
        let target = self.targets.entry(identity).or_insert(Target {
            address: String::new(),
            purpose,
            is_dialing: false,
            dial_at: 0,
            attempt_count: 0,
            replacement_count: 0,
        });
        (target.address, target.purpose) = (address.to_owned(), purpose);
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

    pub(super) fn is_banned(&self, now: Timestamp, identity: &PublicKey) -> bool {
        self.accounts.get(identity).is_some_and(|account| now < account.banned_until)
    }

    pub(super) fn is_known(&self, identity: &PublicKey) -> bool {
        self.topology.rosters.iter().any(|roster| roster.find_node(identity).is_some())
            || self.config.private_peers.contains(identity)
            || self.config.peers.iter().any(|peer| peer.identity == *identity)
    }

    /// Counts the identities that this node could connect to, up to `count_max`.
    pub(super) fn count_known_peers(&self, count_max: usize) -> usize {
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
    pub(super) fn get_role(&self, identity: &PublicKey) -> (PeerRole, Option<u16>) {
        let membership = self.topology.membership.as_ref();
        let cell =
            membership.and_then(|own| Some(own.plan.get_cell(own.plan.find_node(identity)?)));
        let role = match self.topology.targets.get(identity).map(|target| target.purpose) {
            _ if cell.is_some() && cell == membership.map(|own| own.cell) => PeerRole::Cell,
            _ if self.config.private_peers.contains(identity) => PeerRole::Private,
            Some(Purpose::Configured) => PeerRole::Configured,
            Some(Purpose::Planned) => PeerRole::Link,
            _ => PeerRole::Random,
        };
        (role, cell)
    }

    /// Recomputes the plan, the dial targets and the roles after a roster arrives or takes effect.
    pub(super) fn apply_rosters(&mut self, now: Timestamp) {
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
        // Cell indexes belong to one plan.
        (self.feeder, self.entry, self.standby) = Default::default();
        // Former peers stay for a while, because other nodes may still follow the former plan.
        for target in topology.targets.values_mut() {
            target.purpose = Purpose::Extra { expires_at: now + EXTRA_PEER_LIFETIME_US / 4 };
        }
        let rosters = [topology.active.clone(), topology.rosters.last().cloned()];
        for roster in rosters.into_iter().flatten() {
            let Some(own_index) = roster.get_plan().find_node(&identity) else { continue };
            for node in
                roster.get_plan().list_peers(own_index).into_iter().map(|i| &roster.nodes[i])
            {
                topology.add_target(node.identity, &node.address, Purpose::Planned);
            }
            if self.config.uplink_mbit.is_none() {
                self.pacer.set_configured_rate(roster.nodes[own_index].uplink_mbit);
            }
        }
        for peer in self.config.peers.iter().filter(|peer| peer.identity != identity) {
            topology.add_target(peer.identity, &peer.address, Purpose::Configured);
        }
        for slot in self.peers.list_slots() {
            let identity = self.peers[slot].identity;
            if self.is_known(&identity) {
                (self.peers[slot].role, self.peers[slot].cell) = self.get_role(&identity);
            } else {
                self.topology.targets.remove(&identity);
                self.close_connection(slot, CloseReason::NotAdmitted);
            }
        }
        let mut accounts = std::mem::take(&mut self.accounts);
        accounts.retain(|identity, _| self.is_known(identity));
        self.accounts = accounts;
    }

    /// Dials up to `count` more roster nodes, half of them from this node's region.
    pub(super) fn add_extra_peers(&mut self, now: Timestamp, count: usize) {
        let targets = self.topology.targets.values();
        let extra_count = targets.filter(|t| matches!(t.purpose, Purpose::Extra { .. })).count();
        if now >= self.topology.next_extra_dial_at && extra_count < EXTRA_PEERS_MAX {
            self.topology.next_extra_dial_at = now + EXTRA_DIAL_INTERVAL_US;
            let purpose = Purpose::build_extra(now);
            (0..count).for_each(|index| self.add_random_target(purpose, index % 2 == 1));
            self.dial_targets(now);
        }
    }

    /// Dials these nodes of the active roster, given by index, and keeps them for `lifetime_us`.
    pub(super) fn add_extra_nodes(&mut self, now: Timestamp, indexes: &[usize], lifetime_us: u64) {
        let Some(roster) = self.topology.active.clone() else { return };
        let purpose = Purpose::Extra { expires_at: now + lifetime_us };
        for node in indexes.iter().map(|index| &roster.nodes[*index]) {
            let target = self.topology.targets.get(&node.identity);
            if target.is_none_or(|target| matches!(target.purpose, Purpose::Extra { .. })) {
                self.topology.add_target(node.identity, &node.address, purpose);
            }
        }
        self.dial_targets(now);
    }

    /// Sometimes dials a roster node that lists `producer`. That node cannot tell if all of its
    /// peers confirm each other's duties and then withhold.
    pub(super) fn add_entry_peer(&mut self, now: Timestamp, producer: &PublicKey) {
        let Some(roster) = self.topology.active.clone() else { return };
        let entries = roster.nodes.iter().filter(|node| node.producers.contains(producer));
        if self.random.random_range(0..roster.nodes.len()) < ENTRY_DIALER_COUNT
            && let Some(node) = entries.choose(&mut self.random)
            && node.identity != self.config.identity
            && !self.topology.is_target(&node.identity)
        {
            let purpose = Purpose::build_extra(now);
            self.topology.add_target(node.identity, &node.address, purpose);
            self.dial_targets(now);
        }
    }

    fn add_random_target(&mut self, purpose: Purpose, prefers_own_region: bool) {
        const DRAW_COUNT: usize = 32;
        let Some(roster) = self.topology.active.clone() else { return };
        let Some(own) = roster.find_node(&self.config.identity) else { return };
        let unconnected_count = (roster.nodes.len() - 1).saturating_sub(self.peers.len());
        for draw in 0..DRAW_COUNT.min(unconnected_count * 4) {
            let node = &roster.nodes[self.random.random_range(0..roster.nodes.len())];
            let is_near = node.region.eq_ignore_ascii_case(&own.region);
            if (is_near || !prefers_own_region || draw >= DRAW_COUNT * 3 / 4)
                && node.identity != own.identity
                && !self.topology.is_target(&node.identity)
                && self.peers.find_identity(&node.identity).is_none()
            {
                return self.topology.add_target(node.identity, &node.address, purpose);
            }
        }
    }

    pub(super) fn maintain_topology(&mut self, now: Timestamp) {
        let topology = &mut self.topology;
        let active_index = topology.find_active_roster(self.ledger.tip_height.saturating_add(1));
        let version = topology.rosters.get(active_index).map(|roster| roster.version);
        if version > topology.active.as_ref().map(|roster| roster.version) {
            self.apply_rosters(now);
        }
        let mut random_count = 0;
        let expired: Vec<_> = (self.topology.targets)
            .extract_if(.., |_, target| {
                random_count += usize::from(target.purpose == Purpose::Random);
                matches!(target.purpose, Purpose::Extra { expires_at } if now >= expires_at)
            })
            .collect();
        for (identity, _) in expired {
            if let Some(slot) = self.peers.find_identity(&identity) {
                (self.peers[slot].role, _) = self.get_role(&identity);
                if self.peers[slot].is_outbound && self.peers[slot].role == PeerRole::Random {
                    self.close_connection(slot, CloseReason::Unneeded);
                }
            }
        }
        if random_count < RANDOM_PEER_COUNT {
            self.add_random_target(Purpose::Random, false);
        }
        let reliable_count = self.peers.count_reliable(now);
        // A dial to a failed region stays pending for seconds, which a live block cannot wait.
        let can_dial = !self.topology.is_first_dial_pending() || self.has_live_download();
        if reliable_count < RELIABLE_PEER_COUNT_MIN && can_dial {
            self.add_extra_peers(now, 2);
        }
        self.topology.has_swarm_peers = self.peers.iter().any(|(_, peer)| peer.cell.is_none());
        self.dial_targets(now);
    }

    /// Dials each target that is not connected. A silent connection is dialed again in parallel:
    /// after a partition, TCP's retransmission backoff would keep it silent for seconds more.
    fn dial_targets(&mut self, now: Timestamp) {
        for (identity, target) in &mut self.topology.targets {
            if target.is_dialing || now < target.dial_at {
                continue;
            }
            let peer = self.peers.find_identity(identity).map(|slot| &self.peers[slot]);
            let doubling_count = target.replacement_count.min(REPLACEMENT_DOUBLING_COUNT_MAX);
            let congestion_factor = if self.downlink.is_congested(now) || self.slow_link.is_some() {
                CONGESTED_SILENCE_FACTOR
            } else {
                1
            };
            if let Some(peer) = peer
                && peer.get_outage_us(now)
                    < (REPLACEMENT_SILENCE_US * congestion_factor) << doubling_count
            {
                if now > peer.connected_at + SECOND_US {
                    target.attempt_count = 0;
                }
                if now > peer.connected_at + REPLACEMENT_RESET_US {
                    target.replacement_count = 0;
                }
                target.dial_at = now + 2 * REDIAL_US;
            } else if self.accounts.get(identity).is_none_or(|account| now >= account.banned_until)
            {
                target.is_dialing = true;
                target.replacement_count = doubling_count + u32::from(peer.is_some());
                target.attempt_count = target.attempt_count.saturating_add(1);
                let (identity, address) = (*identity, target.address.clone());
                self.actions.push_back(Action::Dial { identity, address });
            }
        }
    }
}
