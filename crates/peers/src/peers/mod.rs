//! Joins the rosters, the connections, the accounts and the dialer.

mod bans;
mod budgets;
mod connections;
mod dialing;
mod rosters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use witness_commitment::PublicKey;
use witness_primitives::{PeerKey, SECOND_US, Timestamp};

use crate::account::Account;
use crate::accounts::Accounts;
use crate::admission::Admission;
use crate::connection::RESUMPTION_READ_US;
use crate::connections::Connections;
use crate::dialer::Dialer;
use crate::*;

/// A longer time between two calls of `handle_timeout` means that this process was paused.
const PAUSE_US: u64 = SECOND_US / 2;

/// The peers of one node.
///
/// Call [`handle_timeout`](Self::handle_timeout) every 50 ms. After any call that takes `&mut self`,
/// call [`poll_output`](Self::poll_output) until it returns `None`. `now` must not decrease.
///
/// A [`PeerKey`] is valid from [`add_connection`](Self::add_connection) until the `poll_output`
/// after the one that returns its [`Output::Removed`]. `get_connection`, `get_identity`, `get_role`
/// and `is_outbound` panic on an invalid key; all other methods ignore it.
#[derive(Debug)]
pub struct Peers {
    identity: PublicKey,
    rosters: Rosters,
    admission: Admission,
    connections: Connections,
    accounts: Accounts,
    dialer: Dialer,
    bans: BTreeSet<PublicKey>,
    /// The addresses that roster nodes have announced in place of their entries' addresses.
    announced_addresses: BTreeMap<PublicKey, String>,
    outputs: VecDeque<Output>,
    /// The key of the last `Output::Removed`, which the next poll frees.
    removed_peer: Option<PeerKey>,
    timeout_at: Timestamp,
    resumed_at: Option<Timestamp>,
    observer_refused_at: Option<Timestamp>,
    /// When a sample may next close the connection of each identity.
    replacement_times: BTreeMap<PublicKey, Timestamp>,
}

impl Peers {
    pub fn new(now: Timestamp, config: PeersConfig, stored: StoredRosters) -> Self {
        let mut peers = Self {
            identity: config.identity,
            rosters: Rosters::new(stored, config.max_witness_bytes),
            admission: Admission::new(&config),
            connections: Connections::default(),
            accounts: Accounts::default(),
            dialer: Dialer::default(),
            bans: config.bans,
            announced_addresses: BTreeMap::new(),
            outputs: VecDeque::new(),
            removed_peer: None,
            timeout_at: now,
            resumed_at: None,
            observer_refused_at: None,
            replacement_times: BTreeMap::new(),
        };
        if config.roster.is_some_and(|file| peers.rosters.insert_roster_file(file)) {
            peers.outputs.push_back(Output::Persist(peers.rosters.get_stored().clone()));
        }
        for identity in peers.admission.iter_permanent_targets() {
            peers.dialer.add_target(identity, true, false);
        }
        peers.dial_targets(now);
        peers
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        if let Some(peer) = self.removed_peer.take() {
            self.connections.free_key(peer);
        }
        let output = self.outputs.pop_front()?;
        if let Output::Removed(peer) = output {
            self.removed_peer = Some(peer);
        }
        Some(output)
    }

    /// Closes idle connections, and dials the targets that are disconnected or broken.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self.advance_clock(now) >= RESUMPTION_READ_US {
            self.check_connections(now);
        }
        self.dial_targets(now);
    }

    fn check_connections(&mut self, now: Timestamp) {
        let mut idle_peers = Vec::new();
        for (peer, connection) in self.connections.iter_open_mut() {
            if connection.health.is_idle(now) {
                idle_peers.push(peer);
            } else if let Some(is_broken) = connection.update_liveness(now) {
                let identity = connection.get_endpoint().identity;
                self.dialer.set_connected(identity, !is_broken);
                let is_suspect = is_broken && connection.may_lose_large_packets(now);
                if !is_suspect || connection.has_proved_path() {
                    self.dialer.clear_stalls(&identity);
                }
                if is_suspect {
                    self.dialer.record_stall(identity);
                }
            }
        }
        for peer in idle_peers {
            self.close_connection(peer, CloseReason::IdleTimeout);
        }
    }

    /// Returns the time since the last pause of this process.
    fn advance_clock(&mut self, now: Timestamp) -> u64 {
        if now > std::mem::replace(&mut self.timeout_at, now) + PAUSE_US {
            self.resumed_at = Some(now);
        }
        self.resumed_at.map_or(u64::MAX, |resumed_at| now - resumed_at)
    }

    /// Returns the totals of all identities.
    pub fn sum_counters(&self) -> PeerCounters {
        self.accounts.sum_counters()
    }

    /// Returns the identities that are configured or in a roster, each with its address.
    pub fn list_admitted(&self) -> BTreeMap<PublicKey, Option<String>> {
        let nodes = self.rosters.iter_rosters().flat_map(|roster| &roster.nodes);
        let identities: BTreeSet<_> = (nodes.map(|node| node.identity))
            .chain(self.admission.iter_permanent_targets().chain(self.admission.iter_private()))
            .chain(self.admission.get_reserved_observers().iter().copied())
            .collect();
        identities.into_iter().map(|it| (it, self.find_address(&it).map(str::to_owned))).collect()
    }

    /// Lists the identities that are connected, targets, private peers or banned, and the admitted
    /// ones that were connected before.
    pub fn list_peers(&self) -> Vec<PeerSummary> {
        let mut identities: BTreeSet<_> = self.accounts.iter_identities().collect();
        identities.extend(self.dialer.iter_targets().chain(self.admission.iter_private()));
        identities.retain(|it| {
            self.find_identity(it).is_some() || self.find_role(it) != PeerRole::Observer
        });
        identities.union(&self.bans).map(|identity| self.describe_peer(*identity)).collect()
    }

    pub fn describe_peer(&self, identity: PublicKey) -> PeerSummary {
        let account = self.accounts.find_account(&identity);
        PeerSummary {
            identity,
            peer: self.find_identity(&identity),
            role: self.find_role(&identity),
            address: self.find_address(&identity).map(str::to_owned),
            counters: account.map(Account::get_counters).unwrap_or_default(),
            temporary_ban_us: self.get_temporary_ban_end(&identity).saturating_sub(self.timeout_at),
        }
    }
}
