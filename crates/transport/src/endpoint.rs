//! Dialing and accepting authenticated connections.
//!
//! The hello, `witness-relay/VERSION/CHAIN_ID`, is the ALPN protocol name, so agreeing on it costs no
//! round trip. Sides that differ agree on [`MISMATCH_PROTOCOL`] instead, send each other their hello
//! for the log, and close. The dialer of a query session offers `witness-relay-query/VERSION/CHAIN_ID`
//! in place of its hello.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use witness_commitment::{ChainId, PublicKey, SecretKey};

use crate::dial_hint::{DialHint, HintKey};
use crate::limited_stream::{LimitedStream, limit_stream, remove_limit};
use crate::monitor::get_tcp_info;
use crate::resolver::{RETRY_INTERVAL, Resolver};
use crate::socket::{SMALL_SEGMENT_BYTES, SocketOptions};
use crate::takeover::{TlsAcceptor, TlsConnector};
use crate::{Session, tls};

/// Per resolved address. It equals the kernel's first SYN retransmission; the core dials again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// For name resolution, and again for the TLS handshake.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The head start of each address of a name over the next (RFC 8305, section 5), and of each SYN
/// over the next, so that the end of an outage is noticed within this time.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

const MISMATCH_PROTOCOL: &[u8] = b"witness-relay-mismatch";

/// The greatest length of an ALPN protocol name, and so of a hello.
const HELLO_LEN_MAX: u64 = 255;

/// Why no connection was established. No case is an offense.
#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    /// Name resolution, TCP or TLS failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The named step did not finish in time.
    #[error("{0} timed out")]
    Timeout(&'static str),
    /// The node at the dialed address has another identity.
    #[error("the node at this address has identity {actual}: expected {expected}")]
    #[allow(missing_docs, reason = "the message describes the fields")]
    UnexpectedIdentity { expected: PublicKey, actual: PublicKey },
    /// The other side has this node's identity.
    #[error(
        "the peer has this node's own identity: the node dialed itself, or two processes share \
         identity_key_file"
    )]
    OwnIdentity,
    /// The dialer's server name is not its hint for this node.
    #[error(
        "the dial of {identity} was not meant for this node: another node's address leads here, or \
         the dial was forwarded"
    )]
    #[allow(missing_docs, reason = "the message describes the field")]
    Misdirected { identity: PublicKey },
    /// The hellos differ.
    #[error(
        "peer {identity} has another protocol version or chain_id: its hello is {remote:?}, \
         this node's is {local:?}"
    )]
    #[allow(missing_docs, reason = "the message describes the fields")]
    Mismatch { identity: PublicKey, local: String, remote: String },
    /// The node has proved its identity, protocol version and chain ID, but has no query sessions.
    #[error("the node runs release 0.4.0 or an earlier one, which answers no queries")]
    QueriesUnsupported,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DialKind {
    Peer { uses_small_segments: bool },
    Query,
}

impl HandshakeError {
    /// Returns whether a relay answered, and so an operator must correct an address or a setting.
    pub(crate) fn is_configuration_error(&self) -> bool {
        !matches!(self, Self::Io(_) | Self::Timeout(_))
    }
}

/// One identity's TLS configuration and socket options.
pub struct Endpoint {
    identity: PublicKey,
    hello: String,
    query_protocol: Vec<u8>,
    connector: TlsConnector,
    query_connector: TlsConnector,
    acceptor: TlsAcceptor,
    socket_options: SocketOptions,
    pub(crate) hint_key: HintKey,
    pub(crate) resolver: Resolver,
}

impl Endpoint {
    /// Creates an endpoint. With no `congestion_control`, each path's round trip and loss select it.
    pub fn new(
        identity_key: &SecretKey,
        protocol_version: u16,
        chain_id: &ChainId,
        congestion_control: Option<String>,
    ) -> io::Result<Self> {
        let hello = format!("witness-relay/{protocol_version}/{chain_id}");
        let protocols = vec![hello.clone().into_bytes(), MISMATCH_PROTOCOL.to_vec()];
        let (client, mut server) =
            tls::build_configs(identity_key, protocols).map_err(io::Error::other)?;
        let query_protocol =
            Vec::from(format!("witness-relay-query/{protocol_version}/{chain_id}"));
        // rustls selects the server's first name that the client offers.
        server.alpn_protocols.insert(1, query_protocol.clone());
        let mut query_client = client.clone();
        query_client.alpn_protocols[0] = query_protocol.clone();
        Ok(Self {
            identity: identity_key.get_public_key(),
            hello,
            query_protocol,
            connector: TlsConnector(client),
            query_connector: TlsConnector(query_client),
            acceptor: TlsAcceptor(server),
            socket_options: SocketOptions::probe(congestion_control)?,
            hint_key: HintKey::new(identity_key),
            resolver: Resolver::default(),
        })
    }

    /// Adds a warning if the kernel caps the buffers that a node with few connections needs.
    pub fn check_large_buffers(&mut self) {
        self.socket_options.check_large_buffers();
    }

    /// Returns the kernel settings that cost latency, each with its fix.
    pub fn list_warnings(&self) -> &[String] {
        &self.socket_options.warnings
    }

    /// Listens for peers on `address`. Pass each accepted stream to [`Self::accept`].
    pub fn bind_listener(&self, address: SocketAddr) -> io::Result<TcpListener> {
        self.socket_options.bind_listener(address)
    }

    /// Dials `address` (`host:port`) and checks that the node there has the identity `expected`.
    pub async fn dial(
        &self,
        address: &str,
        expected: PublicKey,
    ) -> Result<Session, HandshakeError> {
        self.dial_with_segments(address, expected, false).await
    }

    /// Like [`Self::dial`], for a session that the node does not treat as a peer's connection.
    pub async fn dial_query(
        &self,
        address: &str,
        expected: PublicKey,
    ) -> Result<Session, HandshakeError> {
        self.dial_name(address, expected, DialKind::Query).await
    }

    /// With `uses_small_segments`, both ends send packets that fit any tunnel.
    pub(crate) async fn dial_with_segments(
        &self,
        address: &str,
        expected: PublicKey,
        uses_small_segments: bool,
    ) -> Result<Session, HandshakeError> {
        self.dial_name(address, expected, DialKind::Peer { uses_small_segments }).await
    }

    async fn dial_name(
        &self,
        address: &str,
        expected: PublicKey,
        kind: DialKind,
    ) -> Result<Session, HandshakeError> {
        let resolved = timeout(HANDSHAKE_TIMEOUT, self.resolver.resolve_name(address)).await;
        let resolved = resolved.map_err(|_| HandshakeError::Timeout("name resolution"))??;
        let result = self.dial_any_address(resolved, expected, kind).await;
        match &result {
            Ok(session) => self.resolver.prefer_address(address, session.address),
            Err(_) => _ = self.resolver.refresh_name(address, RETRY_INTERVAL),
        }
        result
    }

    /// Races whole handshakes, because a stale address may accept TCP or belong to another relay.
    async fn dial_any_address(
        &self,
        addresses: Vec<SocketAddr>,
        expected: PublicKey,
        kind: DialKind,
    ) -> Result<Session, HandshakeError> {
        let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
        let mut error: HandshakeError = io::Error::other("the host name has no address").into();
        loop {
            let address = addresses.next();
            attempts.extend(address.map(|it| self.dial_address(it, expected, kind)));
            match timeout(ATTEMPT_DELAY, attempts.next()).await {
                Ok(Some(Ok(session))) => return Ok(session),
                Ok(Some(Err(new_error))) if !error.is_configuration_error() => error = new_error,
                Ok(None) => return Err(error),
                Ok(Some(Err(_))) | Err(_) => {}
            }
        }
    }

    /// Races sockets, because the kernel repeats a SYN only after a second.
    async fn connect_socket(
        &self,
        address: SocketAddr,
        uses_small_segments: bool,
    ) -> io::Result<TcpStream> {
        let mut attempts = FuturesUnordered::new();
        loop {
            let socket = self.socket_options.create_socket(address)?;
            if uses_small_segments {
                // The SYN announces it, so it also limits what the peer sends (tcp(7)).
                SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
            }
            attempts.push(socket.connect(address));
            if let Ok(Some(result)) = timeout(ATTEMPT_DELAY, attempts.next()).await {
                return result;
            }
        }
    }

    async fn dial_address(
        &self,
        address: SocketAddr,
        expected: PublicKey,
        kind: DialKind,
    ) -> Result<Session, HandshakeError> {
        let (connector, uses_small_segments) = match kind {
            DialKind::Peer { uses_small_segments } => (&self.connector, uses_small_segments),
            DialKind::Query => (&self.query_connector, false),
        };
        let connect = self.connect_socket(address, uses_small_segments);
        let stream = timeout(CONNECT_TIMEOUT, connect).await;
        let stream = stream.map_err(|_| HandshakeError::Timeout("the TCP connect"))??;
        let server_name = self.hint_key.compute_server_name(&expected, address.ip());
        let handshake = connector.connect(server_name, expected, limit_stream(stream));
        let result = self.complete_handshake(handshake, kind == DialKind::Query).await;
        result.map_err(|error| match error {
            HandshakeError::Mismatch { local, remote, .. } if local == remote => {
                HandshakeError::QueriesUnsupported
            }
            HandshakeError::UnexpectedIdentity { actual, .. } if actual == self.identity => {
                HandshakeError::OwnIdentity
            }
            error => error,
        })
    }

    /// Performs the handshake on an accepted stream. The caller decides whether to admit the identity.
    pub async fn accept(&self, stream: TcpStream) -> Result<Session, HandshakeError> {
        self.complete_handshake(self.acceptor.accept(limit_stream(stream)), false).await
    }

    async fn complete_handshake<S: Into<TlsStream<LimitedStream>>>(
        &self,
        handshake: impl Future<Output = io::Result<S>>,
        is_query_dial: bool,
    ) -> Result<Session, HandshakeError> {
        let steps = async {
            let stream = handshake.await.map_err(tls::convert_error)?;
            self.check_peer(stream.into(), is_query_dial).await
        };
        let result = timeout(HANDSHAKE_TIMEOUT, steps).await;
        result.map_err(|_| HandshakeError::Timeout("the TLS handshake"))?
    }

    async fn check_peer(
        &self,
        mut stream: TlsStream<LimitedStream>,
        is_query_dial: bool,
    ) -> Result<Session, HandshakeError> {
        let tls_state = stream.get_ref().1;
        let identity = tls::get_peer_identity(tls_state).map_err(io::Error::other)?;
        if identity == self.identity {
            return Err(HandshakeError::OwnIdentity);
        }
        let is_query = tls_state.alpn_protocol() == Some(&self.query_protocol);
        if !is_query && tls_state.alpn_protocol() != Some(self.hello.as_bytes()) {
            // A release without query sessions would warn of a mismatch if it got a hello.
            if !is_query_dial {
                stream.write_all(self.hello.as_bytes()).await?;
                stream.shutdown().await?;
            }
            let mut remote = Vec::new();
            stream.take(HELLO_LEN_MAX).read_to_end(&mut remote).await?;
            let remote = String::from_utf8_lossy(&remote).into_owned();
            return Err(HandshakeError::Mismatch { identity, local: self.hello.clone(), remote });
        }
        if let TlsStream::Server(stream) = &stream {
            let hint = stream.get_ref().1.server_name().and_then(DialHint::parse_server_name);
            if hint.is_none() || hint != self.hint_key.compute_inbound_hint(&identity) {
                return Err(HandshakeError::Misdirected { identity });
            }
        }
        let excess_len = remove_limit(stream.get_mut().0);
        let socket: &TcpStream = stream.get_ref().0.writer().as_ref();
        // Unlike a timer around the handshake, it excludes the time that a process waits for a core.
        let rtt = Duration::from_micros(get_tcp_info(socket)?.tcpi_rtt.into());
        let address = socket.peer_addr()?;
        let monitor = self.socket_options.create_monitor(socket.into())?;
        Ok(Session { stream, identity, address, rtt, is_query, excess_len, monitor })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_endpoint(seed_byte: u8) -> Endpoint {
        let key = SecretKey::from_bytes([seed_byte; 32]);
        Endpoint::new(&key, 1, &"test".parse().unwrap(), None).unwrap()
    }

    #[tokio::test]
    async fn reaches_a_peer_whose_name_also_has_stale_addresses() {
        let (mut dialer, other, peer) =
            (create_endpoint(1), create_endpoint(2), create_endpoint(3));
        // A bound socket that does not listen refuses connections.
        let closed = tokio::net::TcpSocket::new_v4().unwrap();
        closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listeners = [(); 3].map(|()| peer.bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        let [_silent_listener, other_listener, peer_listener] = &listeners;
        let addresses = std::iter::once(closed.local_addr())
            .chain(listeners.iter().map(TcpListener::local_addr));
        let name = addresses.map(|address| format!("{} ", address.unwrap())).collect::<String>();
        dialer.resolver = Resolver::new(|name| {
            Ok(name.split_whitespace().map(|address| address.parse().unwrap()).collect())
        });

        let (session, _, accepted) = tokio::join!(
            dialer.dial(&name, peer.identity),
            async { other.accept(other_listener.accept().await.unwrap().0).await },
            async { peer.accept(peer_listener.accept().await.unwrap().0).await },
        );
        let expected = peer_listener.local_addr().unwrap();
        assert_eq!(session.unwrap().address, expected);
        assert_eq!(accepted.unwrap().identity, dialer.identity);
        assert_eq!(dialer.resolver.resolve_name(&name).await.unwrap()[0], expected);
    }
}
