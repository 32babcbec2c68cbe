//! The tasks that dial and accept peers, and hand each established connection to the driver.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tracing::debug;
use witness_commitment::PublicKey;
use witness_protocol::Event;

use super::admission::HandshakeLimiter;
use super::dial_results::DialResults;
use super::{Connection, Endpoint, HandshakeError, Session};
use crate::driver::{Command, DriverHandle};
use crate::engine_handle::EngineHandle;
use crate::rate_limited_log::warn_about_peer;
use crate::sockets::{accept_stream, resolve_address};

/// How often the host names of the roster are resolved again, for the handshake limits.
const RESOLVE_INTERVAL: Duration = Duration::from_secs(600);

pub(crate) struct Connector {
    pub(crate) endpoint: Endpoint,
    pub(crate) dial_results: DialResults,
    engine: Arc<EngineHandle>,
    driver: DriverHandle,
    runtime: tokio::runtime::Handle,
    limiter: Mutex<HandshakeLimiter<AbortHandle>>,
    roster_changed: Notify,
}

impl Connector {
    /// Tasks run on the current async runtime.
    pub(crate) fn new(endpoint: Endpoint, engine: Arc<EngineHandle>, driver: DriverHandle) -> Self {
        Self {
            endpoint,
            dial_results: DialResults::default(),
            engine,
            driver,
            runtime: tokio::runtime::Handle::current(),
            limiter: Mutex::new(HandshakeLimiter::new(Instant::now())),
            roster_changed: Notify::new(),
        }
    }

    /// Starts a dial, which ends in `Event::Connected` or `Event::DialFailed`.
    pub(crate) fn start_dial(self: &Arc<Self>, identity: PublicKey, address: String) {
        let connector = self.clone();
        self.runtime.spawn(async move {
            let session = connector.endpoint.dial(&address, identity).await;
            connector.dial_results.record_dial(identity, &address, session.as_ref().err());
            if let Err(error) = connector.send_session_to_driver(session, true).await {
                log_handshake_error(&address, &error);
                connector.engine.submit_event(Event::DialFailed { identity });
            }
        });
    }

    /// Accepts peers for as long as the runtime runs.
    pub(crate) async fn accept_peers(self: Arc<Self>, listener: TcpListener) {
        tokio::spawn(self.clone().track_known_addresses());
        loop {
            let (stream, address) = accept_stream(&listener).await;
            let mut limiter = self.limiter.lock();
            if !limiter.try_admit(Instant::now(), address.ip()) {
                continue;
            }
            let connector = self.clone();
            let task = tokio::spawn(async move {
                let session = connector.endpoint.accept(stream).await;
                if let Err(error) = connector.send_session_to_driver(session, false).await {
                    // Without the ephemeral port, the log recognizes a repeat.
                    log_handshake_error(&address.ip().to_string(), &error);
                }
            });
            let oldest =
                limiter.insert_task(address.ip(), task.abort_handle(), AbortHandle::is_finished);
            oldest.inspect(AbortHandle::abort);
        }
    }

    /// Reserves handshake slots for the addresses of the core's current roster.
    pub(crate) fn reload_roster(&self) {
        self.roster_changed.notify_one();
    }

    async fn track_known_addresses(self: Arc<Self>) {
        loop {
            let addresses: Vec<String> = self.engine.query_node(|node| {
                let roster_nodes = node.get_roster().into_iter().flat_map(|roster| &roster.nodes);
                let peers = node.get_config().peers.iter().map(|peer| &peer.address);
                roster_nodes.map(|node| &node.address).chain(peers).cloned().collect()
            });
            let mut known_addresses: Vec<IpAddr> = Vec::new();
            for address in addresses {
                // A name that does not resolve shares the limits of unknown addresses.
                let resolved = resolve_address(&address).await.into_iter().flatten();
                known_addresses.extend(resolved.map(|address| address.ip()));
            }
            self.limiter.lock().set_known_addresses(&known_addresses);
            let _ = tokio::time::timeout(RESOLVE_INTERVAL, self.roster_changed.notified()).await;
        }
    }

    async fn send_session_to_driver(
        &self,
        session: Result<Session, HandshakeError>,
        is_outbound: bool,
    ) -> Result<(), HandshakeError> {
        let session = session?;
        let identity = session.identity;
        debug!(%identity, address = %session.address, rtt = ?session.rtt, is_outbound, "connected");
        let connection = Box::new(Connection::from_session(session)?);
        self.driver
            .send_command(Command::AddConnection { connection, identity, is_outbound })
            .await;
        Ok(())
    }
}

/// A peer that is down is routine. A configuration error needs an operator.
fn log_handshake_error(address: &str, error: &HandshakeError) {
    match error {
        HandshakeError::Io(_) | HandshakeError::Timeout(_) => {
            debug!(address, %error, "no connection");
        }
        _ => warn_about_peer(format_args!("no connection with {address}: {error}")),
    }
}
