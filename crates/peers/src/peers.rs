//! Joins the rosters, the connections, the accounts and the dialer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_primitives::{
    ConnectionId, FrameClass, PeerKey, SECOND_US, SocketSample, Timestamp, get_source,
};

use crate::account::Account;
use crate::accounts::Accounts;
use crate::admission::Admission;
use crate::connection::{Connection, Endpoint, Liveness, RESUMPTION_READ_US};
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
    /// The addresses that roster nodes have announced in place of their entries' addresses.
    announced_addresses: BTreeMap<PublicKey, String>,
    outputs: VecDeque<Output>,
    /// The key of the last `Output::Removed`, which the next poll frees.
    removed_peer: Option<PeerKey>,
    timeout_at: Timestamp,
    resumed_at: Option<Timestamp>,
    observer_refused_at: Option<Timestamp>,
}

/// Timers, outputs and rosters.
impl Peers {
    pub fn new(now: Timestamp, config: PeersConfig, stored: StoredRosters) -> Self {
        let mut peers = Self {
            identity: config.identity,
            rosters: Rosters::new(stored, config.max_witness_bytes),
            admission: Admission::new(&config),
            connections: Connections::default(),
            accounts: Accounts::default(),
            dialer: Dialer::default(),
            announced_addresses: BTreeMap::new(),
            outputs: VecDeque::new(),
            removed_peer: None,
            timeout_at: now,
            resumed_at: None,
            observer_refused_at: None,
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

    pub fn get_rosters(&self) -> &Rosters {
        &self.rosters
    }

    /// Returns true if this node has rosters and none lists it, so that roster nodes refuse it.
    pub fn is_omitted_from_rosters(&self) -> bool {
        self.rosters.get_latest().is_some() && self.rosters.find_node(&self.identity).is_none()
    }

    /// Applies a roster. One that a roster with a higher version supersedes is ignored.
    pub fn update_roster(&mut self, roster: Arc<Roster>) -> Result<(), RosterError> {
        roster.validate()?;
        if self.rosters.insert_roster(roster)? {
            self.apply_rosters();
        }
        Ok(())
    }

    /// Reports the height of a header, or the finalized height. A lower height is ignored.
    pub fn set_height(&mut self, now: Timestamp, height: u64) {
        if self.rosters.set_height(now, height) {
            self.apply_rosters();
        }
    }

    /// Reports a rollback to `height`, which makes the later rosters pending again.
    pub fn lower_height(&mut self, now: Timestamp, height: u64) {
        if self.rosters.lower_height(now, height) {
            self.apply_rosters();
        }
    }

    /// Stops admitting the result of [`Rosters::find_unconfirmed_previous`].
    pub fn remove_unconfirmed_previous(&mut self) {
        if self.rosters.remove_unconfirmed_previous() {
            self.apply_rosters();
        }
    }

    /// Applies the limits that a private node's peers report, until the next call.
    pub fn set_reported_limits(&mut self, limits: WitnessLimitMap) {
        if self.rosters.set_reported_limits(limits) {
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    /// Raises the limit at each of [`Rosters::list_uncertain_heights`] to the value of its first
    /// height in `limits`, until the next call.
    pub fn set_inferred_limits(&mut self, limits: WitnessLimitMap) {
        if self.rosters.set_inferred_limits(limits) {
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    /// Stores `witness_len_max` as the limit of an expired roster, if it raises the limit below the
    /// oldest roster.
    pub fn raise_expired_limit(&mut self, witness_len_max: u64) {
        if self.rosters.raise_expired_limit(witness_len_max) {
            self.outputs.push_back(Output::Persist(self.rosters.get_stored().clone()));
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    pub fn store_addresses(&mut self, addresses: StoredAddresses) {
        if self.rosters.set_stored_addresses(addresses) {
            self.outputs.push_back(Output::Persist(self.rosters.get_stored().clone()));
        }
    }

    /// Reports the height of a new, live witness of a scheduled producer. A node without headers
    /// follows roster changes by these heights.
    pub fn record_witness_height(&mut self, now: Timestamp, height: u64) {
        if self.rosters.record_witness_height(now, height) {
            self.apply_rosters();
        }
    }

    /// Reports the height of a witness that was published after all known rosters were issued. Above
    /// it, the limits that those rosters have lowered no longer apply.
    pub fn end_replaced_limit(&mut self, height: u64) {
        if self.rosters.end_replaced_limit(height) {
            self.apply_rosters();
        }
    }

    fn apply_rosters(&mut self) {
        self.outputs.push_back(Output::Persist(self.rosters.get_stored().clone()));
        let targets = self.dialer.iter_targets();
        for identity in targets.filter(|it| !self.may_dial(it)).collect::<Vec<_>>() {
            self.dialer.remove_target(&identity);
        }
        for peer in self.iter_peers().collect::<Vec<_>>() {
            match (self.get_role(peer), self.find_role(&self.get_identity(peer))) {
                (old, new) if old == new => {}
                (PeerRole::Observer, _) => self.close_connection(peer, CloseReason::Replaced),
                _ => self.close_connection(peer, CloseReason::NotAdmitted),
            }
        }
        let is_unlisted = |it: &PublicKey| {
            self.find_role(it) == PeerRole::Observer && self.find_identity(it).is_none()
        };
        for identity in self.accounts.iter_identities().filter(is_unlisted).collect::<Vec<_>>() {
            self.accounts.release_account(identity);
        }
        self.outputs.push_back(Output::RosterChanged);
    }

    fn find_role(&self, identity: &PublicKey) -> PeerRole {
        self.admission.get_role(&self.rosters, identity)
    }
}

/// Dialing.
impl Peers {
    /// Keeps this node connected to a roster node, until `remove_target`. Its connection is never
    /// evicted. A private node, which has configured peers and is in no roster, has no such targets.
    pub fn add_target(&mut self, now: Timestamp, identity: PublicKey) {
        if self.may_dial(&identity) {
            let connection = self.find_open(&identity);
            let is_connected = connection.is_some_and(|it| it.get_liveness() != Liveness::Broken);
            self.dialer.add_target(identity, false, is_connected);
            self.dial_target(now, identity);
        }
    }

    /// Stops dialing a roster node. Its connection stays open until `release_connection`.
    pub fn remove_target(&mut self, identity: &PublicKey) {
        self.dialer.remove_target(identity);
    }

    pub fn is_target(&self, identity: &PublicKey) -> bool {
        self.dialer.is_target(identity)
    }

    pub fn count_targets(&self) -> usize {
        self.dialer.iter_targets().count()
    }

    pub fn handle_dial_failure(&mut self, now: Timestamp, identity: PublicKey) {
        self.dialer.finish_dial(now, &identity);
        self.dialer.clear_stalls(&identity);
        let connection = self.find_open(&identity);
        if connection.is_none_or(|it| it.get_liveness() == Liveness::Broken) {
            self.report_unreachable(identity);
        }
    }

    fn report_unreachable(&mut self, identity: PublicKey) {
        self.dialer.record_failure(&identity);
        if self.dialer.is_target(&identity) {
            self.outputs.push_back(Output::TargetUnreachable(identity));
        }
    }

    fn may_dial(&self, identity: &PublicKey) -> bool {
        *identity != self.identity
            && self.find_role(identity) == PeerRole::Roster
            && !(self.is_omitted_from_rosters() && self.has_configured_peers())
    }

    pub fn count_configured_peers(&self) -> usize {
        self.admission.iter_configured().count()
    }

    pub fn has_configured_peers(&self) -> bool {
        self.admission.iter_configured().next().is_some()
    }

    /// Dials a roster node at `address` from now on, or with `None` at its entry's address.
    pub fn set_announced_address(&mut self, identity: PublicKey, address: Option<&str>) {
        let previous = match address {
            Some(address) => self.announced_addresses.insert(identity, address.to_owned()),
            None => self.announced_addresses.remove(&identity),
        };
        if previous.as_deref() != address {
            self.dialer.clear_attempts(&identity);
        }
    }

    /// Returns the address at which this node would dial `identity`.
    pub fn find_address(&self, identity: &PublicKey) -> Option<&str> {
        (self.admission.find_configured_address(identity))
            .or_else(|| self.announced_addresses.get(identity).map(String::as_str))
            .or_else(|| Some(&self.rosters.find_node(identity)?.address))
    }

    fn dial_targets(&mut self, now: Timestamp) {
        for identity in self.dialer.list_unconnected() {
            self.dial_target(now, identity);
        }
    }

    fn dial_target(&mut self, now: Timestamp, identity: PublicKey) {
        if !self.is_banned(now, &identity) && self.dialer.try_start_dial(now, identity) {
            let address = self.find_address(&identity).expect("every target has an address");
            let uses_small_segments = self.dialer.needs_small_segments(&identity);
            self.outputs.push_back(Output::Dial {
                identity,
                address: address.to_owned(),
                uses_small_segments,
            });
        }
    }
}

/// Connections.
impl Peers {
    /// Admits an authenticated connection, or emits its `Close` and returns `None`. An outbound
    /// connection completes its `Dial`. Each `source` gets an equal share of the observer slots.
    pub fn add_connection(
        &mut self,
        now: Timestamp,
        id: ConnectionId,
        identity: PublicKey,
        is_outbound: bool,
        source: Option<IpAddr>,
    ) -> Option<PeerKey> {
        if is_outbound {
            self.dialer.finish_dial(now, &identity);
        }
        let role = self.find_role(&identity);
        if let Err(reason) = self.admit_connection(now, &identity, role, is_outbound, source) {
            self.outputs.push_back(Output::Close { connection: id, reason });
            return None;
        }
        if let Some(old_peer) = self.find_identity(&identity) {
            self.close_connection(old_peer, CloseReason::Replaced);
        }
        let account = self.accounts.open_account(identity);
        let endpoint = Endpoint { id, identity, role, is_outbound, source, account };
        let mut connection = Connection::new(now, endpoint);
        connection.uses_small_segments = is_outbound && self.dialer.needs_small_segments(&identity);
        if connection.uses_small_segments {
            self.outputs.push_back(Output::SmallSegmentsUsed(identity));
        }
        let peer = self.connections.insert_connection(connection);
        self.dialer.set_connected(identity, true);
        self.charge_account(now, peer, |account| account.charge_handshake(now));
        Some(peer)
    }

    /// Decides on a new connection, and evicts another if a limit requires it.
    fn admit_connection(
        &mut self,
        now: Timestamp,
        identity: &PublicKey,
        role: PeerRole,
        is_outbound: bool,
        source: Option<IpAddr>,
    ) -> Result<(), CloseReason> {
        if *identity == self.identity {
            return Err(CloseReason::OwnIdentity);
        }
        if role == PeerRole::Observer && (is_outbound || !self.admission.admits_observer(identity))
        {
            return Err(CloseReason::NotAdmitted);
        }
        if self.is_banned(now, identity) {
            return Err(CloseReason::Banned);
        }
        let resumed_us = self.advance_clock(now);
        if let Some(old) = self.find_open(identity) {
            // Of two processes that share a key, the one at the identity's address is the original.
            let Endpoint { source: old_source, is_outbound: was_outbound, .. } =
                *old.get_endpoint();
            let is_original = !is_outbound
                && !was_outbound
                && self.is_own_source(identity, source)
                && !self.is_own_source(identity, old_source);
            return match is_original {
                true => Ok(()),
                false => old.check_replacement(now, &self.identity, is_outbound, resumed_us),
            };
        }
        let evicted = match role {
            PeerRole::Observer if self.admission.get_reserved_observers().contains(identity) => {
                None
            }
            PeerRole::Observer => (self.admission)
                .reserve_observer_slot(now, source, &self.connections, &self.accounts)
                .inspect_err(|_| self.observer_refused_at = Some(now))?,
            PeerRole::Roster if !is_outbound && !self.is_target(identity) => {
                self.admission.select_roster_eviction(&self.connections, &self.dialer)
            }
            PeerRole::Roster | PeerRole::Configured | PeerRole::Private | PeerRole::Upstream => {
                None
            }
        };
        if let Some(peer) = evicted {
            self.close_connection(peer, CloseReason::ConnectionLimit);
        }
        Ok(())
    }

    /// Returns true while an observer that was refused a slot may still be dialing.
    pub fn is_refusing_observers(&self) -> bool {
        let redial_us_max = limits::OBSERVER_REDIAL_US_MAX;
        self.observer_refused_at.is_some_and(|at| self.timeout_at < at + redial_us_max)
    }

    /// Returns true if `source` is the IP address, or its /64 prefix, at which `identity` is dialed.
    fn is_own_source(&self, identity: &PublicKey, source: Option<IpAddr>) -> bool {
        let address = self.find_address(identity).and_then(|it| it.parse::<SocketAddr>().ok());
        address.is_some_and(|address| Some(get_source(address.ip())) == source)
    }

    /// Reports that the peer or the driver closed a connection. An unknown `id` is ignored.
    pub fn remove_connection(&mut self, id: ConnectionId) {
        let connection = self.find_connection(id).and_then(|peer| self.end_connection(peer, None));
        if let Some(connection) = connection
            && connection.get_endpoint().is_outbound
            && connection.get_liveness() == Liveness::Unconfirmed
        {
            self.report_unreachable(connection.get_endpoint().identity);
        }
    }

    /// Closes the connection of a roster node that is no target. Any other connection stays.
    pub fn release_connection(&mut self, peer: PeerKey) {
        let endpoint = self.connections.get_endpoint(peer);
        if endpoint.is_some_and(|it| it.role == PeerRole::Roster && !self.is_target(&it.identity)) {
            self.close_connection(peer, CloseReason::Unneeded);
        }
    }

    fn close_connection(&mut self, peer: PeerKey, reason: CloseReason) {
        self.end_connection(peer, Some(reason));
    }

    fn end_connection(&mut self, peer: PeerKey, reason: Option<CloseReason>) -> Option<Connection> {
        let connection = self.connections.close_connection(peer)?;
        let Endpoint { id, identity, role, .. } = *connection.get_endpoint();
        self.outputs.extend(reason.map(|reason| Output::Close { connection: id, reason }));
        self.outputs.push_back(Output::Removed(peer));
        self.dialer.set_connected(identity, false);
        if connection.has_proved_path() && connection.get_liveness() != Liveness::Broken {
            self.dialer.clear_stalls(&identity);
        }
        if role == PeerRole::Observer {
            self.accounts.release_account(identity);
        }
        Some(connection)
    }

    /// Notes that a frame arrived. Each end must send one at least every second.
    pub fn record_frame(&mut self, now: Timestamp, peer: PeerKey) {
        let Some(connection) = self.connections.get_open_mut(peer) else { return };
        let Some(liveness) = connection.record_frame(now) else { return };
        let identity = connection.get_endpoint().identity;
        self.dialer.record_success(&identity);
        if liveness == Liveness::Stable {
            self.dialer.clear_attempts(&identity);
        }
    }

    pub fn record_sample(&mut self, now: Timestamp, peer: PeerKey, sample: &SocketSample) {
        if let Some(connection) = self.connections.get_open_mut(peer) {
            connection.health.record_sample(now, sample);
        }
    }

    /// Notes a chunk or padding that has arrived, or else was sent.
    pub fn record_bulk_frame(&mut self, peer: PeerKey, is_received: bool) {
        if let Some(connection) = self.connections.get_open_mut(peer) {
            connection.has_received_bulk |= is_received;
            connection.has_sent_bulk |= !is_received;
        }
    }

    /// Lists the peers whose connections this node has dialed with small segments.
    pub fn list_small_segment_peers(&self) -> Vec<PublicKey> {
        let connections = self.connections.iter_open().filter(|(_, it)| it.uses_small_segments);
        connections.map(|(_, it)| it.get_endpoint().identity).collect()
    }

    fn find_open(&self, identity: &PublicKey) -> Option<&Connection> {
        self.connections.get_open(self.find_identity(identity)?)
    }

    /// Returns the key of an open connection.
    pub fn find_connection(&self, id: ConnectionId) -> Option<PeerKey> {
        self.connections.find_id(id)
    }

    /// Returns the key of the open connection of `identity`.
    pub fn find_identity(&self, identity: &PublicKey) -> Option<PeerKey> {
        self.connections.find_identity(identity)
    }

    /// Iterates over the open connections.
    pub fn iter_peers(&self) -> impl Iterator<Item = PeerKey> {
        self.connections.iter_open().map(|(peer, _)| peer)
    }

    pub fn count_connections(&self) -> usize {
        self.connections.count_open()
    }

    fn get_endpoint(&self, peer: PeerKey) -> &Endpoint {
        self.connections.get_endpoint(peer).expect("a PeerKey is not used after its Removed output")
    }

    pub fn get_connection(&self, peer: PeerKey) -> ConnectionId {
        self.get_endpoint(peer).id
    }

    pub fn get_identity(&self, peer: PeerKey) -> PublicKey {
        self.get_endpoint(peer).identity
    }

    pub fn get_role(&self, peer: PeerKey) -> PeerRole {
        self.get_endpoint(peer).role
    }

    /// Returns when the open connection `peer` last supplied a chunk that this node lacked.
    pub fn get_useful_time(&self, peer: PeerKey) -> Option<Timestamp> {
        self.connections.get_open(peer)?.get_useful_time()
    }

    pub fn is_outbound(&self, peer: PeerKey) -> bool {
        self.get_endpoint(peer).is_outbound
    }
}

/// Budgets, offenses and reports.
impl Peers {
    /// Charges a frame that is no offense. `len` is its length on the wire, with its TLS record.
    pub fn charge_frame(&mut self, now: Timestamp, peer: PeerKey, len: u64, class: FrameClass) {
        if class != FrameClass::Useful {
            self.charge_account(now, peer, |account| account.charge_frame(now, len, class));
        }
    }

    /// Charges bytes that became no frame, such as one that a close cut short, as useless.
    pub fn charge_discarded(&mut self, now: Timestamp, identity: &PublicKey, len: u64) {
        if let Some(peer) = self.find_identity(identity) {
            self.charge_frame(now, peer, len, FrameClass::Useless);
        } else if let Some(key) = self.accounts.find_key(identity) {
            self.accounts
                .charge_account(now, key, |it| it.charge_frame(now, len, FrameClass::Useless));
        }
    }

    /// Charges the `len` bytes of forecasts that `identity` has sent for a witness which is now
    /// complete. Returns true if that suspends its forecasts.
    pub fn charge_forecasts(&mut self, now: Timestamp, identity: &PublicKey, len: u64) -> bool {
        let account =
            self.accounts.find_key(identity).and_then(|it| self.accounts.get_account_mut(it));
        account.is_some_and(|account| account.charge_forecasts(now, len))
    }

    /// Returns true while the link must use offers and requests only. That is no penalty.
    pub fn are_forecasts_suspended(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.are_forecasts_suspended(now))
    }

    /// Returns the credit of a chunk of `len` bytes that was charged as wasted, and then used.
    pub fn refund_wasted(&mut self, now: Timestamp, peer: PeerKey, len: u64) {
        self.charge_account(now, peer, |account| account.refund_wasted(now, len));
    }

    /// Applies `charge` to the peer's account, and pauses reads while that is in debt.
    fn charge_account(&mut self, now: Timestamp, peer: PeerKey, charge: impl FnOnce(&mut Account)) {
        let Some(endpoint) = self.connections.get_endpoint(peer) else { return };
        let debt_end = self.accounts.charge_account(now, endpoint.account, charge);
        if let Some(connection) = self.connections.get_open_mut(peer)
            && let Some(until) = connection.extend_pause(now, debt_end)
        {
            let connection = connection.get_endpoint().id;
            self.outputs.push_back(Output::PauseReads { connection, until });
        }
    }

    /// Notes a verified chunk of `len` bytes that this node lacked. It raises the peer's credit.
    pub fn record_useful_chunk(&mut self, now: Timestamp, peer: PeerKey, len: u64) {
        if let Some(connection) = self.connections.get_open_mut(peer) {
            connection.record_useful_chunk(now);
        }
        self.charge_account(now, peer, |account| account.record_useful_chunk(now, len));
    }

    /// Counts a chunk of `len` bytes that was sent to the peer.
    pub fn record_sent_chunk(&mut self, peer: PeerKey, len: u64) {
        if let Some(connection) = self.connections.get_open_mut(peer) {
            connection.record_sent_chunk(self.timeout_at);
        }
        if let Some(account) = self.get_account_mut(peer) {
            account.record_sent_chunk(len);
        }
    }

    /// Counts `len` bytes of padding that were sent to the peer or received from it.
    pub fn charge_padding(&mut self, now: Timestamp, peer: PeerKey, len: u64) {
        self.charge_account(now, peer, |account| account.charge_padding(now, len));
    }

    /// Returns false if the earlier connections of this identity have carried too much padding.
    pub fn has_padding_budget(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.has_padding_budget(now))
    }

    /// Notes an announcement for `height` that a cap refused. A flood of them ends the connection
    /// without a penalty, so that the sender's next block does not wait behind the rest.
    pub fn record_surplus_announcement(&mut self, peer: PeerKey, height: u64) {
        if self.get_account_mut(peer).is_some_and(|account| account.count_excess(height)) {
            self.close_connection(peer, CloseReason::SurplusBacklog);
        }
    }

    /// Penalizes the sender of a frame of `len` bytes that no honest node sends, and disconnects it
    /// once its invalid budget is exhausted. No other function penalizes.
    ///
    /// Report one invalid chunk per peer and commitment, and the rest of that credit as
    /// [`FrameClass::Wasted`]. A producer's relay then keeps its connection after a bad block.
    pub fn record_offense(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        len: u64,
        is_invalid_chunk: bool,
    ) {
        self.charge_account(now, peer, |account| {
            account.charge_offense(now, len, is_invalid_chunk)
        });
        if self.get_account(peer).is_some_and(|account| now < account.get_ban_end()) {
            self.close_connection(peer, CloseReason::Banned);
        }
    }

    /// Returns how many chunk bytes this node may have outstanding as credit at the peer.
    pub fn get_credit_bytes(&self, now: Timestamp, peer: PeerKey) -> u64 {
        match self.get_account(peer) {
            Some(it) if self.get_role(peer) != PeerRole::Observer => it.get_credit_bytes(now),
            _ => 0,
        }
    }

    /// Returns how many bytes of the peer may be read and hashed before any of them is charged.
    pub fn get_read_ahead_bytes(&self, now: Timestamp, peer: PeerKey) -> u64 {
        self.get_account(peer).map_or(0, |account| account.get_read_ahead_bytes(now))
    }

    /// Returns true while the peer's only credit is a probe, or what its useful chunks have earned.
    pub fn is_wasted_budget_exhausted(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.is_wasted_budget_exhausted(now))
    }

    /// Returns false while the peer floods, and for a while after an offense.
    pub fn is_in_good_standing(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.is_in_good_standing(now))
    }

    fn is_banned(&self, now: Timestamp, identity: &PublicKey) -> bool {
        self.accounts.find_account(identity).is_some_and(|account| now < account.get_ban_end())
    }

    fn get_account(&self, peer: PeerKey) -> Option<&Account> {
        self.accounts.get_account(self.connections.get_endpoint(peer)?.account)
    }

    fn get_account_mut(&mut self, peer: PeerKey) -> Option<&mut Account> {
        self.accounts.get_account_mut(self.connections.get_endpoint(peer)?.account)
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

    /// Lists the identities that are connected, targets or private peers, and the admitted ones
    /// that were connected before.
    pub fn list_peers(&self) -> Vec<PeerSummary> {
        let mut identities: BTreeSet<_> = self.accounts.iter_identities().collect();
        identities.extend(self.dialer.iter_targets().chain(self.admission.iter_private()));
        let build_summary = |identity| PeerSummary {
            identity,
            peer: self.find_identity(&identity),
            role: self.find_role(&identity),
            address: self.find_address(&identity).map(str::to_owned),
            counters: self
                .accounts
                .find_account(&identity)
                .map(Account::get_counters)
                .unwrap_or_default(),
        };
        let summaries = identities.into_iter().map(build_summary);
        summaries.filter(|it| it.peer.is_some() || it.role != PeerRole::Observer).collect()
    }
}
