//! Which identities are admitted, and which connection is evicted when a limit is reached.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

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
use crate::observer_queue::ObserverQueue;
use crate::{CloseReason, PeerAddress, PeerRole, PeersConfig, Rosters};

/// Of `EVICTION_SAMPLE_COUNT` random connections, the one that has been of no use for longest is evicted.
const EVICTION_SAMPLE_COUNT: usize = 8;
/// The length of `recent_sources`.
const RECENT_ADMISSIONS_MAX: usize = 1024;
/// The occurrences in `recent_sources` from which a source cannot use `reserve_budget`.
const RESERVE_ADMISSIONS_PER_SOURCE: usize = 4;

type ObserverBudget = TokenBucket<OBSERVER_BURST_CONNECTIONS, OBSERVER_CONNECTIONS_PER_S>;

#[derive(Debug)]
pub(crate) struct Admission {
    configured: BTreeMap<PublicKey, String>,
    private: BTreeSet<PublicKey>,
    upstream: BTreeMap<PublicKey, String>,
    reserved_observers: BTreeSet<PublicKey>,
    observer_slot_count: usize,
    observer_budget: ObserverBudget,
    /// A source that keeps reconnecting can exhaust `observer_budget`, but not this one.
    reserve_budget: ObserverBudget,
    /// The source of each admitted observer, newest first.
    recent_sources: VecDeque<Option<IpAddr>>,
    observer_queue: ObserverQueue,
    random: ChaCha8Rng,
}

impl Admission {
    pub fn new(config: &PeersConfig) -> Self {
        let collect_addresses = |peers: &[PeerAddress]| {
            let others = peers.iter().filter(|peer| peer.identity != config.identity);
            others.map(|peer| (peer.identity, peer.address.clone())).collect()
        };
        Self {
            configured: collect_addresses(&config.peers),
            upstream: collect_addresses(&config.upstream_peers),
            reserved_observers: config.reserved_observers.iter().copied().collect(),
            private: config.private_peers.iter().copied().collect(),
            observer_slot_count: config.observer_slot_count,
            observer_budget: TokenBucket::default(),
            reserve_budget: TokenBucket::default(),
            recent_sources: VecDeque::new(),
            observer_queue: ObserverQueue::default(),
            random: ChaCha8Rng::from_seed(config.seed),
        }
    }

    /// Returns the role of `identity`. Only a free slot admits an observer.
    pub fn get_role(&self, rosters: &Rosters, identity: &PublicKey) -> PeerRole {
        if self.private.contains(identity) {
            PeerRole::Private
        } else if self.configured.contains_key(identity) {
            PeerRole::Configured
        } else if self.upstream.contains_key(identity) {
            PeerRole::Upstream
        } else if rosters.is_admitted(identity) {
            PeerRole::Roster
        } else {
            PeerRole::Observer
        }
    }

    pub fn find_configured_address(&self, identity: &PublicKey) -> Option<&str> {
        self.configured.get(identity).or(self.upstream.get(identity)).map(String::as_str)
    }

    pub fn iter_configured(&self) -> impl Iterator<Item = PublicKey> {
        self.configured.keys().copied()
    }

    pub fn iter_private(&self) -> impl Iterator<Item = PublicKey> {
        self.private.iter().copied()
    }

    /// Iterates over the configured and the upstream peers, which are always dialed.
    pub fn iter_permanent_targets(&self) -> impl Iterator<Item = PublicKey> {
        self.configured.keys().chain(self.upstream.keys()).copied()
    }

    pub fn get_reserved_observers(&self) -> &BTreeSet<PublicKey> {
        &self.reserved_observers
    }

    pub fn admits_observer(&self, identity: &PublicKey) -> bool {
        self.observer_slot_count > 0 || self.reserved_observers.contains(identity)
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

    /// Takes a slot for a new observer from `source`. If none is free, returns an observer to evict.
    pub fn reserve_observer_slot(
        &mut self,
        now: Timestamp,
        source: Option<IpAddr>,
        connections: &Connections,
        accounts: &Accounts,
    ) -> Result<Option<PeerKey>, CloseReason> {
        let observers: Vec<_> = connections
            .iter_open()
            .filter(|(_, it)| it.get_endpoint().role == PeerRole::Observer)
            .filter(|(_, it)| !self.reserved_observers.contains(&it.get_endpoint().identity))
            .collect();
        let has_slot = observers.iter().any(|(_, it)| it.get_endpoint().source == source);
        let free_count = self.observer_slot_count.saturating_sub(observers.len());
        if self.observer_queue.record_dial(now, source, has_slot) >= free_count.max(1) {
            return Err(CloseReason::ConnectionLimit);
        }
        let mut evicted = None;
        if observers.len() >= self.observer_slot_count {
            let candidate = find_faulty_or_idle_observer(now, &observers, accounts)
                .or_else(|| find_observer_above_share(now, &observers, source));
            evicted = Some(candidate.ok_or(CloseReason::ConnectionLimit)?);
        }
        self.try_charge_admission(now, source)
            .then_some(evicted)
            .ok_or(CloseReason::ConnectionLimit)
    }

    fn try_charge_admission(&mut self, now: Timestamp, source: Option<IpAddr>) -> bool {
        let recent_count = self.recent_sources.iter().filter(|it| **it == source).count();
        let is_allowed = self.observer_budget.try_charge(now, 1)
            || (recent_count < RESERVE_ADMISSIONS_PER_SOURCE
                && self.reserve_budget.try_charge(now, 1));
        if is_allowed {
            self.observer_queue.remove_source(source);
            self.recent_sources.push_front(source);
            self.recent_sources.truncate(RECENT_ADMISSIONS_MAX);
        }
        is_allowed
    }
}

/// Returns an observer in bad standing, or else the one that has been idle for longest, at least for
/// `OBSERVER_IDLE_US`.
fn find_faulty_or_idle_observer(
    now: Timestamp,
    observers: &[(PeerKey, &Connection)],
    accounts: &Accounts,
) -> Option<PeerKey> {
    let is_good = |connection: &Connection| {
        let account = accounts.get_account(connection.get_endpoint().account);
        account.is_some_and(|it| it.is_in_good_standing(now))
    };
    (observers.iter())
        .filter(|(_, it)| !is_good(it) || now >= it.get_served_time() + OBSERVER_IDLE_US)
        .min_by_key(|(_, it)| (is_good(it), it.get_served_time()))
        .map(|(peer, _)| *peer)
}

/// Returns the oldest observer of the source with the most slots, if that has two more than
/// `new_source`, or one more and the observer's lease has expired.
fn find_observer_above_share(
    now: Timestamp,
    observers: &[(PeerKey, &Connection)],
    new_source: Option<IpAddr>,
) -> Option<PeerKey> {
    let mut slot_counts = BTreeMap::from([(new_source, 0)]);
    for (_, connection) in observers {
        *slot_counts.entry(connection.get_endpoint().source).or_default() += 1;
    }
    let (slot_count, Reverse(connected_at), peer) = (observers.iter())
        .map(|(peer, it)| {
            (slot_counts[&it.get_endpoint().source], Reverse(it.get_connection_time()), *peer)
        })
        .max()?;
    let excess_count_min = if now >= connected_at + OBSERVER_LEASE_US { 1 } else { 2 };
    (slot_count >= slot_counts[&new_source] + excess_count_min).then_some(peer)
}
