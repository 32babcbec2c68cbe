//! The signer process. It owns producer keys and their signing records, for several relays.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::net::{TcpListener, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tracing::{debug, info, warn};
use witness_commitment::{Commitment, PublicKey};
use witness_protocol::{BlockId, Timestamp};
use witness_transport::tls::get_peer_identity;
use witness_transport::{
    GateHost, HandshakeGate, HintKey, LimitedStream, accept_sockets, limit_stream, remove_limit,
    warn_about_peer,
};

use super::protocol::{Call, Reply, Request, build_tls, read_message, write_message};
use super::{Signer, SignerConfig, flush_records, start_record_refresh};
use crate::engine_handle::Clock;
use crate::logging::flush_log;
use crate::panics::spawn_blocking;
use crate::sockets::listen_on;
use crate::storage::{SignError, SigningRecords};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// A running relay uses each of its connections far more often.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// For a commit that is in progress at a stop. Its signature is not sent either way.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

struct Server {
    config: SignerConfig,
    records: SigningRecords,
    acceptor: TlsAcceptor,
    gate: HandshakeGate,
    clock: Clock,
}

impl GateHost for Server {
    fn get_time(&self) -> Timestamp {
        self.clock.get_time()
    }

    fn list_identities(&self) -> Vec<PublicKey> {
        self.config.relays.clone()
    }
}

/// Runs a signer on the calling thread until SIGTERM or SIGINT.
pub fn run_signer(config: SignerConfig) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(serve_relays(config));
    runtime.shutdown_timeout(STOP_TIMEOUT);
    flush_log();
    result
}

async fn serve_relays(config: SignerConfig) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    for ignored in [libc::SIGHUP, libc::SIGXFSZ, libc::SIGUSR1, libc::SIGUSR2] {
        drop(signal(SignalKind::from_raw(ignored))?);
    }
    let opened_config = config.clone();
    let opening = spawn_blocking(move || {
        let (identity_key, key_config) = opened_config.read_keys()?;
        key_config.check_records()?;
        anyhow::Ok((identity_key, key_config.open_records()?))
    });
    let (identity_key, records) = tokio::select! {
        opened = opening => opened??,
        _ = terminate.recv() => return Ok(()),
        _ = interrupt.recv() => return Ok(()),
    };
    crate::panics::exit_on_panic();
    start_record_refresh(&records);
    let identity = identity_key.get_public_key();
    info!(%identity, chain_id = %config.chain_id, release = crate::RELEASE, "starting the signer");
    let listener = listen_on("listen_address", &config.listen_address, |address| {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        TcpListener::from_std(listener)
    })?;
    let (acceptor, gate) = (
        build_tls(&identity_key)?.1,
        HandshakeGate::new(HintKey::new(&identity_key)).with_trusted_peers(),
    );
    let server = Arc::new(Server { config, records, acceptor, gate, clock: Clock::start() });
    tokio::select! {
        () = accept_sockets(listener, |accepted| server.clone().serve_socket(accepted)) => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    flush_records(&server.records).await;
    Ok(())
}

impl Server {
    async fn serve_socket(self: Arc<Self>, accepted: (TcpStream, SocketAddr)) {
        let address = accepted.1;
        let handshake = |stream| timeout(HANDSHAKE_TIMEOUT, self.admit_relay(stream));
        match self.gate.run_handshake(&*self, accepted, handshake).await {
            Some((Ok(Ok((stream, relay))), allowance)) => {
                self.gate.refund_handshake(allowance);
                let result = self.serve_requests(stream, relay).await;
                debug!(%relay, ?result, "connection ended");
            }
            Some((Ok(Err(error)), _)) => {
                warn_about_peer(format_args!("refused {address}: {error:#}"));
            }
            Some((Err(_), _)) | None => debug!(%address, "the handshake did not finish"),
        }
    }

    async fn admit_relay(
        &self,
        stream: TcpStream,
    ) -> Result<(TlsStream<LimitedStream>, PublicKey)> {
        stream.set_nodelay(true)?;
        let mut stream = self.acceptor.accept(limit_stream(stream)).await?;
        let relay = get_peer_identity(stream.get_ref().1)?;
        if !self.config.relays.contains(&relay) {
            let reason = format!("the identity {relay} is not in the signer's relays");
            // A close with unread bytes would reset the connection, and could discard the reply.
            read_message::<serde::de::IgnoredAny>(&mut stream).await.context(reason.clone())?;
            write_message(&mut stream, &Reply::Refused(reason.clone())).await?;
            bail!(reason);
        }
        remove_limit(stream.get_mut().0);
        Ok((stream, relay))
    }

    async fn serve_requests(
        &self,
        mut stream: TlsStream<LimitedStream>,
        relay: PublicKey,
    ) -> Result<()> {
        loop {
            let Request { chain_id, call, accepts_closed_heights, producers } =
                timeout(IDLE_TIMEOUT, read_message(&mut stream)).await??;
            let reply = match call {
                _ if chain_id != self.config.chain_id => Reply::Refused(format!(
                    "the signer's chain_id is {:?}, and the relay's is {:?}",
                    self.config.chain_id.as_str(),
                    chain_id.as_str()
                )),
                // Relays probe with this call, and show an error as a warning.
                Call::ListProducers if accepts_closed_heights => Reply::ClosedHeights(
                    (self.records.iter())
                        .filter(|(key, _)| producers.is_empty() || producers.contains(key))
                        .map(|(key, it)| (*key, it.get_closed_height()))
                        .collect(),
                ),
                Call::ListProducers => {
                    match self.records.values().find_map(|it| it.get_closed_height().err()) {
                        Some(error) => Reply::Refused(error),
                        None => Reply::Producers(self.records.keys().copied().collect()),
                    }
                }
                Call::QuerySigned { producer, height, block_hash } => {
                    let (record, block) =
                        (self.records.get(&producer), BlockId { height, block_hash });
                    Reply::MayHaveSigned(record.is_none_or(|record| record.may_have_signed(block)))
                }
                Call::FindUnrecorded { producer, block, signed_blocks } => {
                    match self.records.get(&producer) {
                        Some(record) => (Signer::Local(record.clone()))
                            .find_unrecorded_block(producer, block, signed_blocks)
                            .await
                            .map_or_else(|it| Reply::Refused(it.to_string()), Reply::Unrecorded),
                        None => describe_missing_key(producer),
                    }
                }
                Call::Sign { commitment, finalized_height, is_repeat } => {
                    self.sign_commitment(relay, commitment, finalized_height, is_repeat).await
                }
            };
            timeout(IDLE_TIMEOUT, write_message(&mut stream, &reply)).await??;
        }
    }

    async fn sign_commitment(
        &self,
        relay: PublicKey,
        commitment: Commitment,
        finalized_height: Option<u64>,
        is_repeat: bool,
    ) -> Reply {
        let Commitment { height, block_hash, witness_root, producer, .. } = commitment;
        let Some(record) = self.records.get(&producer) else {
            return describe_missing_key(producer);
        };
        let result = Signer::Local(record.clone())
            .sign_commitment(commitment, finalized_height, is_repeat)
            .await;
        match &result {
            Ok(_) => info!(%relay, height, %block_hash, %witness_root, "signed"),
            Err(error) => warn!(%relay, height, %block_hash, %error, "refused to sign"),
        }
        match result {
            Ok(announcement) => Reply::Signed(announcement.signature),
            Err(SignError::Conflict(signed_root)) => Reply::Conflict(signed_root),
            Err(SignError::Closed(closed_height)) => Reply::Finalized(closed_height),
            Err(error) => Reply::Refused(error.to_string()),
        }
    }
}

fn describe_missing_key(producer: PublicKey) -> Reply {
    Reply::Refused(format!("the signer has no key for producer {producer}"))
}
