//! Whom a node dials.
//!
//! It dials its configured peers, its peers in the plan, and a few roster nodes chosen privately at
//! random. It adds more random nodes whenever the others fail it.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use witness_commitment::PublicKey;

use super::connection::REPLACEMENT_SILENCE_US;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::Node;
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
pub(crate) enum Purpose {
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

#[derive(Debug, Default)]
pub(crate) struct Dialer {
    targets: BTreeMap<PublicKey, Target>,
    next_extra_dial_at: Timestamp,
}

impl Dialer {
    fn is_target(&self, identity: &PublicKey) -> bool {
        self.targets.contains_key(identity)
    }

    pub fn list_targets(&self) -> impl Iterator<Item = &PublicKey> {
        self.targets.keys()
    }

    fn count_extras(&self) -> usize {
        self.targets.values().filter(|it| matches!(it.purpose, Purpose::Extra { .. })).count()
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

    pub fn add_target(&mut self, identity: PublicKey, address: &str, purpose: Purpose) {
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

    pub fn get_purpose(&self, identity: &PublicKey) -> Option<Purpose> {
        self.targets.get(identity).map(|target| target.purpose)
    }

    pub fn remove_target(&mut self, identity: &PublicKey) {
        self.targets.remove(identity);
    }

    /// Gives every target a lifetime, until it is added again. Former peers stay for that long,
    /// because other nodes may still follow the former plan.
    pub fn expire_targets(&mut self, now: Timestamp) {
        for target in self.targets.values_mut() {
            target.purpose = Purpose::Extra { expires_at: now + EXTRA_PEER_LIFETIME_US / 4 };
        }
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Dials up to `count` more roster nodes, half of them from this node's region.
    pub(crate) fn add_extra_peers(&mut self, now: Timestamp, count: usize) {
        if now >= self.dialer.next_extra_dial_at && self.dialer.count_extras() < EXTRA_PEERS_MAX {
            self.dialer.next_extra_dial_at = now + EXTRA_DIAL_INTERVAL_US;
            let purpose = Purpose::build_extra(now);
            let own_region =
                self.topology.membership.as_ref().map(|own| own.plan.get_region(own.cell));
            for index in 0..count {
                self.add_random_target(purpose, own_region.filter(|_| index % 2 == 1));
            }
            self.dial_targets(now);
        }
    }

    /// Dials roster nodes of each region in turn, until `count` extra ones are targets.
    pub(crate) fn ensure_extra_peers(&mut self, now: Timestamp, count: usize) {
        let Some(own) = &self.topology.membership else { return };
        let region_count = own.plan.get_region(own.plan.get_cell_count() - 1) + 1;
        for index in self.dialer.count_extras()..count {
            self.add_random_target(Purpose::build_extra(now), Some(index % region_count));
        }
        self.dial_targets(now);
    }

    /// Dials these nodes of the active roster, given by index, and keeps them for `lifetime_us`.
    pub(crate) fn add_extra_nodes(&mut self, now: Timestamp, indexes: &[usize], lifetime_us: u64) {
        let Some(roster) = self.topology.active.clone() else { return };
        let purpose = Purpose::Extra { expires_at: now + lifetime_us };
        for node in indexes.iter().map(|index| &roster.nodes[*index]) {
            let target = self.dialer.targets.get(&node.identity);
            if target.is_none_or(|target| matches!(target.purpose, Purpose::Extra { .. })) {
                self.dialer.add_target(node.identity, &node.address, purpose);
            }
        }
        self.dial_targets(now);
    }

    /// Sometimes dials a roster node that lists `producer`. That node cannot tell if all of its
    /// peers confirm each other's duties and then withhold.
    pub(crate) fn add_entry_peer(&mut self, now: Timestamp, producer: &PublicKey) {
        let Some(roster) = self.topology.active.clone() else { return };
        let entries = roster.nodes.iter().filter(|node| node.producers.contains(producer));
        if self.random.random_range(0..roster.nodes.len()) < ENTRY_DIALER_COUNT
            && let Some(node) = entries.choose(&mut self.random)
            && node.identity != self.config.identity
            && !self.dialer.is_target(&node.identity)
        {
            let purpose = Purpose::build_extra(now);
            self.dialer.add_target(node.identity, &node.address, purpose);
            self.dial_targets(now);
        }
    }

    fn add_random_target(&mut self, purpose: Purpose, preferred_region: Option<usize>) {
        const DRAW_COUNT: usize = 32;
        let Some(roster) = self.topology.active.clone() else { return };
        let Some(own) = roster.find_node(&self.config.identity) else { return };
        let unconnected_count = (roster.nodes.len() - 1).saturating_sub(self.peers.len());
        for draw in 0..DRAW_COUNT.min(unconnected_count * 4) {
            let index = self.random.random_range(0..roster.nodes.len());
            let (node, plan) = (&roster.nodes[index], roster.get_plan());
            let region = plan.get_region(plan.get_cell(index));
            if (preferred_region.is_none_or(|it| it == region) || draw >= DRAW_COUNT * 3 / 4)
                && node.identity != own.identity
                && !self.dialer.is_target(&node.identity)
                && self.peers.find_identity(&node.identity).is_none()
            {
                return self.dialer.add_target(node.identity, &node.address, purpose);
            }
        }
    }

    /// Drops the expired targets, adds random ones as needed, and dials.
    pub(crate) fn maintain_targets(&mut self, now: Timestamp) {
        let mut random_count = 0;
        let expired: Vec<_> = (self.dialer.targets)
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
            self.add_random_target(Purpose::Random, None);
        }
        let reliable_count = self.peers.count_reliable(now);
        // A dial to a failed region stays pending for seconds, which a live block cannot wait.
        let can_dial = !self.dialer.is_first_dial_pending() || self.has_live_download();
        if reliable_count < RELIABLE_PEER_COUNT_MIN && can_dial {
            self.add_extra_peers(now, 2);
        }
        self.dial_targets(now);
    }

    /// Dials each target that is not connected. A silent connection is dialed again in parallel:
    /// after a partition, TCP's retransmission backoff would keep it silent for seconds more.
    fn dial_targets(&mut self, now: Timestamp) {
        for (identity, target) in &mut self.dialer.targets {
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
