//! The admission, the end and the lookup of connections.

use std::collections::btree_map::Entry;
use std::net::{IpAddr, SocketAddr};

use witness_commitment::PublicKey;
use witness_primitives::{ConnectionId, PeerKey, SECOND_US, SocketSample, Timestamp, get_source};

use crate::connection::{Connection, Endpoint, Liveness};
use crate::*;

/// A queue that never drains looks like a longer path, and a new connection does not remove it.
const REPLACEMENT_INTERVAL_US: u64 = 60 * SECOND_US;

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
        if self.bans.contains(identity) {
            return Err(CloseReason::BannedByOperator);
        }
        if role == PeerRole::Observer && (is_outbound || !self.admission.admits_observer(identity))
        {
            return Err(CloseReason::NotAdmitted);
        }
        if now < self.get_temporary_ban_end(identity) {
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

    /// Closes the connection of `peer` without a penalty, if it is open.
    pub fn close_connection(&mut self, peer: PeerKey, reason: CloseReason) {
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

    /// Closes the connection if `sample` asks for a new one, which the dialing end then opens.
    pub fn record_sample(&mut self, now: Timestamp, peer: PeerKey, sample: &SocketSample) {
        let Some(connection) = self.connections.get_open_mut(peer) else { return };
        connection.health.record_sample(now, sample);
        if sample.needs_replacement {
            let identity = connection.get_endpoint().identity;
            self.replacement_times.retain(|_, time| now < *time);
            if let Entry::Vacant(entry) = self.replacement_times.entry(identity) {
                entry.insert(now + REPLACEMENT_INTERVAL_US);
                self.close_connection(peer, CloseReason::Replaced);
            }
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

    /// Closes the connection of `identity` if it has small segments, so that the next dial uses full ones.
    pub fn end_small_segments(&mut self, identity: &PublicKey) {
        let uses_small_segments = self.find_open(identity).is_some_and(|it| it.uses_small_segments);
        if let Some(peer) = self.find_identity(identity).filter(|_| uses_small_segments) {
            self.dialer.clear_stalls(identity);
            self.close_connection(peer, CloseReason::Replaced);
        }
    }

    pub(super) fn find_open(&self, identity: &PublicKey) -> Option<&Connection> {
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
