//! The table of connections, with at most one open connection for each identity.

use std::collections::BTreeMap;

use slotmap::SlotMap;
use witness_commitment::PublicKey;
use witness_primitives::{ConnectionId, PeerKey};

use crate::connection::{Connection, Endpoint};

#[derive(Debug, Default)]
pub(crate) struct Connections {
    /// A closed connection keeps its slot until the other components have removed their state for
    /// it. Otherwise a new key with the same index would overwrite that state in a `PeerMap`.
    endpoints: SlotMap<PeerKey, Endpoint>,
    open: slotmap::SecondaryMap<PeerKey, Connection>,
    by_id: BTreeMap<ConnectionId, PeerKey>,
    by_identity: BTreeMap<PublicKey, PeerKey>,
}

impl Connections {
    pub fn insert_connection(&mut self, connection: Connection) -> PeerKey {
        let endpoint = *connection.get_endpoint();
        let peer = self.endpoints.insert(endpoint);
        self.open.insert(peer, connection);
        self.by_id.insert(endpoint.id, peer);
        self.by_identity.insert(endpoint.identity, peer);
        peer
    }

    pub fn close_connection(&mut self, peer: PeerKey) -> Option<Connection> {
        let connection = self.open.remove(peer)?;
        self.by_id.remove(&connection.get_endpoint().id);
        self.by_identity.remove(&connection.get_endpoint().identity);
        Some(connection)
    }

    pub fn free_key(&mut self, peer: PeerKey) {
        self.endpoints.remove(peer);
    }

    pub fn get_endpoint(&self, peer: PeerKey) -> Option<&Endpoint> {
        self.endpoints.get(peer)
    }

    pub fn get_open(&self, peer: PeerKey) -> Option<&Connection> {
        self.open.get(peer)
    }

    pub fn get_open_mut(&mut self, peer: PeerKey) -> Option<&mut Connection> {
        self.open.get_mut(peer)
    }

    pub fn find_id(&self, id: ConnectionId) -> Option<PeerKey> {
        self.by_id.get(&id).copied()
    }

    pub fn find_identity(&self, identity: &PublicKey) -> Option<PeerKey> {
        self.by_identity.get(identity).copied()
    }

    pub fn count_open(&self) -> usize {
        self.open.len()
    }

    pub fn iter_open(&self) -> impl Iterator<Item = (PeerKey, &Connection)> {
        self.open.iter()
    }

    pub fn iter_open_mut(&mut self) -> impl Iterator<Item = (PeerKey, &mut Connection)> {
        self.open.iter_mut()
    }
}
