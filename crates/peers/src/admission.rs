//! Which identities are admitted, and which connection gives way when a limit is reached.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use witness_commitment::PublicKey;
use witness_primitives::{PeerKey, Timestamp, TokenBucket};

use crate::accounts::Accounts;
use crate::connection::Connection;
use crate::connections::Connections;
use crate::dialer::Dialer;
use crate::limits::*;
use crate::{CloseReason, PeerRole, PeersConfig, Rosters};

/// Of this many random connections, the one that has been of no use for longest is evicted.
const EVICTION_SAMPLE_COUNT: usize = 8;

#[derive(Debug)]
pub(crate) struct Admission {
    configured: BTreeMap<PublicKey, String>,
    private: BTreeSet<PublicKey>,
    observer_slot_count: usize,
    observer_budget: TokenBucket<OBSERVER_BURST_CONNECTIONS, OBSERVER_CONNECTIONS_PER_S>,
    random: ChaCha8Rng,
}

impl Admission {
    pub fn new(config: &PeersConfig) -> Self {
        let others = config.peers.iter().filter(|peer| peer.identity != config.identity);
        Self {
            configured: others.map(|peer| (peer.identity, peer.address.clone())).collect(),
            private: config.private_peers.iter().copied().collect(),
            observer_slot_count: config.observer_slot_count,
            observer_budget: TokenBucket::default(),
            random: ChaCha8Rng::from_seed(config.seed),
        }
    }

    /// Returns the role of `identity`. Only a free slot admits an observer.
    pub fn get_role(&self, rosters: &Rosters, identity: &PublicKey) -> PeerRole {
        if self.private.contains(identity) {
            PeerRole::Private
        } else if self.configured.contains_key(identity) {
            PeerRole::Configured
        } else if rosters.find_node(identity).is_some() {
            PeerRole::Roster
        } else {
            PeerRole::Observer
        }
    }

    pub fn find_configured_address(&self, identity: &PublicKey) -> Option<&str> {
        self.configured.get(identity).map(String::as_str)
    }

    pub fn iter_configured(&self) -> impl Iterator<Item = PublicKey> {
        self.configured.keys().copied()
    }

    pub fn iter_private(&self) -> impl Iterator<Item = PublicKey> {
        self.private.iter().copied()
    }

    pub fn admits_observers(&self) -> bool {
        self.observer_slot_count > 0
    }

    /// Returns the connection to evict for a new inbound one of a roster node, if the limit is
    /// reached. The new one is never refused: it may come from the scheduled producer.
    pub fn select_roster_eviction(
        &mut self,
        connections: &Connections,
        dialer: &Dialer,
    ) -> Option<PeerKey> {
        let is_evictable = |(_, connection): &(PeerKey, &Connection)| {
            let endpoint = connection.get_endpoint();
            endpoint.role == PeerRole::Roster
                && !endpoint.is_outbound
                && !dialer.is_target(&endpoint.identity)
        };
        let iter_evictable = || connections.iter_open().filter(is_evictable);
        if connections.count_open() < INBOUND_CONNECTIONS_MAX
            || iter_evictable().count() < INBOUND_CONNECTIONS_MAX
        {
            return None;
        }
        let sample = iter_evictable().choose_multiple(&mut self.random, EVICTION_SAMPLE_COUNT);
        sample.into_iter().min_by_key(|(_, it)| it.get_useful_time()).map(|(peer, _)| peer)
    }

    /// Takes a slot for a new observer. If none is free, returns an observer to evict: one in bad
    /// standing, or else the one that has been idle for longest, at least for `OBSERVER_IDLE_US`.
    pub fn reserve_observer_slot(
        &mut self,
        now: Timestamp,
        connections: &Connections,
        accounts: &Accounts,
    ) -> Result<Option<PeerKey>, CloseReason> {
        let iter_observers = || {
            connections.iter_open().filter(|(_, it)| it.get_endpoint().role == PeerRole::Observer)
        };
        let mut evicted = None;
        if iter_observers().count() >= self.observer_slot_count {
            let is_good = |connection: &Connection| {
                let account = accounts.get_account(connection.get_endpoint().account);
                account.is_some_and(|it| it.is_in_good_standing(now))
            };
            let candidate = iter_observers()
                .filter(|(_, it)| !is_good(it) || now >= it.get_served_time() + OBSERVER_IDLE_US)
                .min_by_key(|(_, it)| (is_good(it), it.get_served_time()));
            evicted = Some(candidate.ok_or(CloseReason::ConnectionLimit)?.0);
        }
        let is_allowed = self.observer_budget.try_charge(now, 1);
        is_allowed.then_some(evicted).ok_or(CloseReason::ConnectionLimit)
    }
}
