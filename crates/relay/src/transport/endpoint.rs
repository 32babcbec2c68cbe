//! Dialing and accepting authenticated connections.
//!
//! The hello, `witness-relay/VERSION/CHAIN_ID`, is the ALPN protocol name, so agreeing on it costs no
//! round trip. Sides that differ agree on [`MISMATCH_PROTOCOL`] instead, send each other their hello
//! for the log, and close.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use witness_commitment::{ChainId, PublicKey, SecretKey};

use super::limited_stream::{LimitedStream, limit_stream, remove_limit};
use super::socket::{SocketOptions, get_rtt};
use super::{Session, tls};
use crate::sockets::resolve_address;

/// Per resolved address. It equals the kernel's first SYN retransmission; the core dials again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// For name resolution, and again for the TLS handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// The hellos differ.
    #[error(
        "peer {identity} has another protocol version or chain_id: its hello is {remote:?}, \
         this node's is {local:?}"
    )]
    #[allow(missing_docs, reason = "the message describes the fields")]
    Mismatch { identity: PublicKey, local: String, remote: String },
}

/// One identity's TLS configuration and socket options.
pub struct Endpoint {
    identity: PublicKey,
    hello: String,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    socket_options: SocketOptions,
    private_peers: Vec<PublicKey>,
}

impl Endpoint {
    /// Creates an endpoint. With no `congestion_control`, each path's round-trip time selects it.
    pub fn new(
        identity_key: &SecretKey,
        protocol_version: u16,
        chain_id: &ChainId,
        congestion_control: Option<String>,
    ) -> io::Result<Self> {
        let hello = format!("witness-relay/{protocol_version}/{chain_id}");
        let protocols = vec![hello.clone().into_bytes(), MISMATCH_PROTOCOL.to_vec()];
        let (client, server) =
            tls::build_configs(identity_key, protocols).map_err(io::Error::other)?;
        Ok(Self {
            identity: identity_key.get_public_key(),
            hello,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            socket_options: SocketOptions::probe(congestion_control)?,
            private_peers: Vec::new(),
        })
    }

    /// Selects the socket options for a node whose few connections each carry a large share.
    pub fn configure_for_mesh(&mut self) -> io::Result<()> {
        self.socket_options.configure_for_mesh()
    }

    /// Names the peers behind this sentry, whose connections may each carry a whole link.
    pub fn set_private_peers(&mut self, identities: Vec<PublicKey>) {
        self.private_peers = identities;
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
        let stream = self.connect_tcp(address).await?;
        // An IP address as the server name omits the SNI extension.
        let server_name = stream.peer_addr()?.ip().into();
        let handshake = self.connector.connect(server_name, limit_stream(stream));
        let session = self.complete_handshake(handshake).await?;
        if session.identity != expected {
            return Err(HandshakeError::UnexpectedIdentity { expected, actual: session.identity });
        }
        Ok(session)
    }

    /// Performs the handshake on an accepted stream. The caller decides whether to admit the identity.
    pub async fn accept(&self, stream: TcpStream) -> Result<Session, HandshakeError> {
        self.complete_handshake(self.acceptor.accept(limit_stream(stream))).await
    }

    async fn connect_tcp(&self, address: &str) -> Result<TcpStream, HandshakeError> {
        let resolved = timeout(HANDSHAKE_TIMEOUT, resolve_address(address)).await;
        let mut last_error = io::Error::other("the host name has no address").into();
        for address in resolved.map_err(|_| HandshakeError::Timeout("name resolution"))?? {
            let connect =
                async { self.socket_options.create_socket(address)?.connect(address).await };
            last_error = match timeout(CONNECT_TIMEOUT, connect).await {
                Ok(Ok(stream)) => return Ok(stream),
                Ok(Err(error)) => error.into(),
                Err(_) => HandshakeError::Timeout("the TCP connect"),
            };
        }
        Err(last_error)
    }

    async fn complete_handshake<S: Into<TlsStream<LimitedStream>>>(
        &self,
        handshake: impl Future<Output = io::Result<S>>,
    ) -> Result<Session, HandshakeError> {
        let steps = async { self.check_peer(handshake.await?.into()).await };
        let result = timeout(HANDSHAKE_TIMEOUT, steps).await;
        result.map_err(|_| HandshakeError::Timeout("the TLS handshake"))?
    }

    async fn check_peer(
        &self,
        mut stream: TlsStream<LimitedStream>,
    ) -> Result<Session, HandshakeError> {
        let surplus_len = remove_limit(stream.get_mut().0);
        let (socket, tls_state) = stream.get_ref();
        let socket: &TcpStream = socket.writer().as_ref();
        let identity = tls::get_peer_identity(tls_state).map_err(io::Error::other)?;
        if identity == self.identity {
            return Err(HandshakeError::OwnIdentity);
        }
        if tls_state.alpn_protocol() != Some(self.hello.as_bytes()) {
            stream.write_all(self.hello.as_bytes()).await?;
            stream.shutdown().await?;
            let mut remote = Vec::new();
            stream.take(HELLO_LEN_MAX).read_to_end(&mut remote).await?;
            let remote = String::from_utf8_lossy(&remote).into_owned();
            return Err(HandshakeError::Mismatch { identity, local: self.hello.clone(), remote });
        }
        let (address, rtt) = (socket.peer_addr()?, get_rtt(socket)?);
        let mut options = self.socket_options.clone();
        if self.private_peers.contains(&identity) {
            options.use_mesh_bbr();
        }
        options.set_congestion_control(socket, rtt);
        let bbr_restart_interval = options.bbr_restart_interval;
        let receive_buffer = options.get_receive_buffer();
        Ok(Session {
            stream,
            identity,
            address,
            rtt,
            surplus_len,
            bbr_restart_interval,
            receive_buffer,
        })
    }
}
