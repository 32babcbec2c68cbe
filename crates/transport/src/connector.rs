//! The tasks that dial and accept peers, and hand each established connection to the host.
//!
//! They have a thread of their own, so that hundreds of handshakes delay no API call.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tracing::debug;
use witness_commitment::PublicKey;
use witness_os::threads::watch_future;
use witness_primitives::Timestamp;

use crate::accept::{accept_stream, get_pool_capacity};
use crate::admission::{Allowance, HandshakeLimiter};
use crate::dial_hint::DialHint;
use crate::dial_results::DialResults;
use crate::endpoint::HANDSHAKE_TIMEOUT;
use crate::rate_limited_log::warn_about_peer;
use crate::socket_pool::{SocketPool, Source};
use crate::{Connection, Endpoint, HandshakeError, Session};

/// How often the peers' addresses are read from the core, which also learns of them from the network.
const PEER_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// How often every peer's host name is resolved ahead, so that a dial waits for no lookup.
const RESOLVE_INTERVAL: Duration = Duration::from_secs(600);
/// Between those lookups, so that a roster's names do not overflow the name server's queue.
const RESOLVE_SPACING: Duration = Duration::from_millis(5);

/// A relay's ClientHello has less than a quarter of this length, and arrives in one segment.
const CLIENT_HELLO_LEN_MAX: usize = 1536;
/// Concurrent handshakes that the allowances of sources have paid for.
const SOURCE_HANDSHAKES_MAX: usize = 128;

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
    limiter: Mutex<HandshakeLimiter>,
    /// Sockets that have sent nothing yet.
    silent_sockets: SocketPool<Source>,
    peer_handshakes: SocketPool<DialHint>,
    source_handshakes: SocketPool<Source>,
}

impl<Host: ConnectorHost> Connector<Host> {
    /// Tasks run on `runtime`.
    pub fn new(endpoint: Endpoint, host: Host, runtime: Handle) -> Self {
        Self {
            dial_results: DialResults::default(),
            endpoint,
            host,
            runtime,
            limiter: Mutex::default(),
            silent_sockets: SocketPool::new(get_pool_capacity),
            peer_handshakes: SocketPool::new(get_pool_capacity),
            source_handshakes: SocketPool::new(|| SOURCE_HANDSHAKES_MAX.min(get_pool_capacity())),
        }
    }

    /// Binds a listener for [`Self::start_tasks`], on the connector's runtime.
    pub fn bind_listener(&self, address: SocketAddr) -> io::Result<TcpListener> {
        let _context = self.runtime.enter();
        self.endpoint.bind_listener(address)
    }

    /// Accepts peers on `listener`, and resolves their names, for as long as the runtime runs.
    pub fn start_tasks(self: &Arc<Self>, listener: Option<TcpListener>) {
        if let Some(listener) = listener {
            self.runtime.spawn(watch_future(self.clone().accept_peers(listener)));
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

    /// Gives each known peer its own allowance. A hint costs 0.1 ms, which for a whole roster is
    /// more than the rest of a start, so this runs only after a shared limit has been reached.
    fn update_known_peers(&self, now: Timestamp) {
        let mut limiter = self.limiter.lock();
        if limiter.is_update_due(now) {
            let identities = self.host.list_known_peers().into_keys();
            limiter.set_known_peers(now, identities, |identity| {
                self.endpoint.hint_key.compute_inbound_hint(identity)
            });
        }
    }

    fn find_allowance(&self, source: Source, hint: Option<DialHint>) -> Option<Allowance> {
        let now = self.host.get_time();
        let try_admit = || self.limiter.lock().try_admit(now, source, hint);
        try_admit().or_else(|| {
            self.update_known_peers(now);
            try_admit()
        })
    }

    async fn accept_peers(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (stream, address) = accept_stream(&listener).await;
            tokio::spawn(watch_future(self.clone().accept_peer(stream, address)));
            // The new task takes its slot first, which closes a socket if the pool is full.
            tokio::task::yield_now().await;
        }
    }

    async fn accept_peer(self: Arc<Self>, stream: TcpStream, address: SocketAddr) {
        let source = Source::from(address.ip());
        let peek = timeout(HANDSHAKE_TIMEOUT, peek_hint(&stream));
        let Some(Ok(Ok(hint))) = self.silent_sockets.run_in_slot(source, peek).await else {
            return;
        };
        let allowance = self.find_allowance(source, hint);
        let handshake = Box::pin(self.endpoint.accept(stream));
        let session = match allowance {
            Some(Allowance::Peer(hint)) => self.peer_handshakes.run_in_slot(hint, handshake).await,
            Some(Allowance::Source(source)) => {
                let session = self.source_handshakes.run_in_slot(source, handshake).await;
                if session.is_none() {
                    self.update_known_peers(self.host.get_time());
                }
                session
            }
            None => None,
        };
        if let Some(session) = session
            && let Err(error) = self.hand_over_session(session, false).await
        {
            // Without the ephemeral port, the log recognizes a repeat.
            let identity = match error {
                HandshakeError::Mismatch { identity, .. } => Some(identity),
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

/// Waits for the first bytes on `stream`, and leaves them there for the handshake.
async fn peek_hint(stream: &TcpStream) -> io::Result<Option<DialHint>> {
    let mut bytes = [0; CLIENT_HELLO_LEN_MAX];
    match stream.peek(&mut bytes).await? {
        // A health check that only connects uses no allowance.
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        len => Ok(DialHint::parse_client_hello(&bytes[..len])),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use witness_commitment::SecretKey;

    use super::*;

    /// Knows one peer, and counts how often it is asked. Its clock stands still.
    struct Host(PublicKey, AtomicUsize);

    impl ConnectorHost for Host {
        fn get_time(&self) -> Timestamp {
            0
        }

        fn list_known_peers(&self) -> BTreeMap<PublicKey, Option<String>> {
            self.1.fetch_add(1, Ordering::Relaxed);
            [(self.0, None)].into()
        }

        async fn add_connection(&self, _: Box<Connection>, _: PublicKey, _: bool) {}

        fn report_failed_dial(&self, _: PublicKey) {}
    }

    #[tokio::test]
    async fn computes_hints_only_when_a_shared_allowance_is_exhausted() {
        let [key, peer_key] = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let endpoint = Endpoint::new(&key, 1, &"test".parse().unwrap(), None).unwrap();
        let hint = endpoint.hint_key.compute_inbound_hint(&peer_key.get_public_key());
        let host = Host(peer_key.get_public_key(), AtomicUsize::new(0));
        let connector = Connector::new(endpoint, host, Handle::current());
        let source = Source([192, 0, 2, 1].into());
        let dial = |hint| {
            (connector.find_allowance(source, hint), connector.host.1.load(Ordering::Relaxed))
        };
        (0..63).for_each(|_| assert_eq!(dial(hint), (Some(Allowance::Source(source)), 0)));
        assert_eq!(dial(hint), (hint.map(Allowance::Peer), 1));
        (0..64).for_each(|_| assert_eq!(dial(None), (None, 1)));
    }
}
