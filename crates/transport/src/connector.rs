//! The tasks that dial and accept peers, and hand each established connection to the host.
//!
//! They have a thread of their own, so that hundreds of handshakes delay no API call.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tracing::debug;
use witness_commitment::PublicKey;
use witness_os::threads::watch_future;
use witness_primitives::Timestamp;

use crate::dial_results::DialResults;
use crate::handshake_gate::{GateHost, HandshakeGate, accept_sockets};
use crate::rate_limited_log::warn_about_peer;
use crate::{Connection, Endpoint, HandshakeError, Session};

/// How often the peers' addresses are read from the core, which also learns of them from the network.
const PEER_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// How often every peer's host name is resolved ahead, so that a dial waits for no lookup.
const RESOLVE_INTERVAL: Duration = Duration::from_secs(600);
/// Between those lookups, so that a roster's names do not overflow the name server's queue.
const RESOLVE_SPACING: Duration = Duration::from_millis(5);

/// What a [`Connector`] needs from the process that runs it.
pub trait ConnectorHost: Send + Sync + 'static {
    fn get_time(&self) -> Timestamp;

    /// Returns the identities that the core admits, with the addresses at which it may dial them.
    fn list_known_peers(&self) -> BTreeMap<PublicKey, Option<String>>;

    /// Takes a connection whose peer has proved `identity`. The host decides whether to admit it.
    fn add_connection(
        &self,
        connection: Box<Connection>,
        identity: PublicKey,
        is_outbound: bool,
    ) -> impl Future<Output = ()> + Send;

    fn report_failed_dial(&self, identity: PublicKey);

    /// Returns the text by which the log names `identity`.
    fn format_peer(&self, identity: PublicKey) -> String {
        identity.to_string()
    }

    /// Takes an inbound query session of any identity. By default, it is closed.
    fn add_query_session(&self, _session: Session) {}
}

/// Dials and accepts peers for a [`ConnectorHost`].
pub struct Connector<Host> {
    dial_results: DialResults,
    endpoint: Endpoint,
    host: Host,
    runtime: Handle,
    gate: HandshakeGate,
}

impl<Host: ConnectorHost> GateHost for Connector<Host> {
    fn get_time(&self) -> Timestamp {
        self.host.get_time()
    }

    fn list_identities(&self) -> Vec<PublicKey> {
        self.host.list_known_peers().into_keys().collect()
    }
}

impl<Host: ConnectorHost> Connector<Host> {
    /// Tasks run on `runtime`.
    pub fn new(endpoint: Endpoint, host: Host, runtime: Handle) -> Self {
        let gate = HandshakeGate::new(endpoint.hint_key.clone());
        Self { dial_results: DialResults::default(), endpoint, host, runtime, gate }
    }

    /// Binds a listener for [`Self::start_tasks`], on the connector's runtime.
    pub fn bind_listener(&self, address: SocketAddr) -> io::Result<TcpListener> {
        let _context = self.runtime.enter();
        self.endpoint.bind_listener(address)
    }

    /// Accepts peers on `listener`, and resolves their names, for as long as the runtime runs.
    pub fn start_tasks(self: &Arc<Self>, listener: Option<TcpListener>) {
        if let Some(listener) = listener {
            let connector = self.clone();
            let accept_peer = move |accepted| connector.clone().accept_peer(accepted);
            self.runtime.spawn(watch_future(accept_sockets(listener, accept_peer)));
        }
        self.runtime.spawn(watch_future(self.clone().refresh_names()));
    }

    /// Returns the endpoint, for dials that the host does not get.
    pub fn get_endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Returns the runtime of the connector's tasks.
    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    /// The host adds what happens to a connection after its handshake.
    pub fn get_dial_results(&self) -> &DialResults {
        &self.dial_results
    }

    /// Starts a dial, which ends in the host's `add_connection` or `report_failed_dial`.
    pub fn start_dial(
        self: &Arc<Self>,
        identity: PublicKey,
        address: String,
        uses_small_segments: bool,
    ) {
        let connector = self.clone();
        self.runtime.spawn(watch_future(async move {
            let session = connector
                .endpoint
                .dial_with_segments(&address, identity, uses_small_segments)
                .await;
            connector.dial_results.record_dial(identity, &address, session.as_ref().err());
            if let Err(error) = connector.hand_over_session(session, true).await {
                connector.log_handshake_error(Some(identity), &address, &error);
                connector.host.report_failed_dial(identity);
            }
        }));
    }

    async fn refresh_names(self: Arc<Self>) {
        let resolver = &self.endpoint.resolver;
        loop {
            let peers = self.host.list_known_peers();
            let names = peers.values().flatten().map(String::as_str).collect();
            resolver.retain_names(&names);
            for name in names {
                if resolver.refresh_name(name, RESOLVE_INTERVAL) {
                    tokio::time::sleep(RESOLVE_SPACING).await;
                }
            }
            tokio::time::sleep(PEER_POLL_INTERVAL).await;
        }
    }

    async fn accept_peer(self: Arc<Self>, accepted: (TcpStream, SocketAddr)) {
        let (address, handshake) = (accepted.1, |stream| self.endpoint.accept(stream));
        if let Some((session, _)) = self.gate.run_handshake(&*self, accepted, handshake).await
            && let Err(error) = self.hand_over_session(session, false).await
        {
            // Without the ephemeral port, the log recognizes a repeat.
            let identity = match error {
                HandshakeError::Mismatch { identity, .. }
                | HandshakeError::Misdirected { identity } => Some(identity),
                _ => None,
            };
            self.log_handshake_error(identity, &address.ip().to_string(), &error);
        }
    }

    async fn hand_over_session(
        &self,
        session: Result<Session, HandshakeError>,
        is_outbound: bool,
    ) -> Result<(), HandshakeError> {
        let session = session?;
        if session.is_query {
            self.host.add_query_session(session);
            return Ok(());
        }
        let identity = session.identity;
        debug!(peer = self.host.format_peer(identity), address = %session.address, rtt = ?session.rtt, is_outbound, "connected");
        let connection = Box::new(Connection::from_session(session)?);
        self.host.add_connection(connection, identity, is_outbound).await;
        Ok(())
    }

    /// A peer that is down is routine. A configuration error needs an operator.
    fn log_handshake_error(&self, peer: Option<PublicKey>, address: &str, error: &HandshakeError) {
        let format_remote = || match peer {
            Some(identity) => format!("{} at {address}", self.host.format_peer(identity)),
            None => address.to_owned(),
        };
        if error.is_configuration_error() {
            warn_about_peer(format_args!("no connection with {}: {error}", format_remote()));
        } else {
            debug!(peer = format_remote(), %error, "no connection");
        }
    }
}
