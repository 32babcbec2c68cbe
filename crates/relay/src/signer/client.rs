//! A relay's connections to its signer. They are opened ahead, so a signature takes one round trip.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{Either, select, select_ok};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tracing::{info, warn};
use witness_commitment::{
    Announcement, ChainId, Commitment, PublicKey, SecretKey, VerifiedAnnouncement,
};
use witness_protocol::{BlockId, CommitmentKey};
use witness_transport::{HandshakeError, HintKey, tls};

use super::protocol::{
    Call, PRODUCERS_PER_REQUEST, Reply, Request, build_tls, read_message, write_message,
};
use crate::address::resolve_name;
use crate::config::RemoteSignerConfig;
use crate::panics::spawn_task;
use crate::storage::SignError;

/// One is free for a signature while the other is being probed.
const IDLE_CONNECTION_COUNT: usize = 2;
/// Within the allowance of handshakes that a signer gives each of its relays.
const CONCURRENT_DIALS_MAX: usize = 48;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// After this, an open connection counts as broken, and the call is repeated on a new one.
const REUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// For the dial, and again for the call on the new connection.
const NEW_CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);

type Connection = TlsStream<TcpStream>;

pub(crate) struct SignerClient {
    config: RemoteSignerConfig,
    chain_id: ChainId,
    connector: TlsConnector,
    hint_key: HintKey,
    dial_slots: Semaphore,
    /// The result of the latest lookup of the signer's host name.
    addresses: Arc<Mutex<Vec<SocketAddr>>>,
    /// The one that has been idle longest comes first.
    idle_connections: Mutex<VecDeque<Connection>>,
    /// The blocks above finality for which the signer has, or may have, made a signature.
    signed_blocks: Mutex<BTreeSet<CommitmentKey>>,
    /// The keys with which the signer could sign at the latest probe, each with its closed height.
    closed_heights: Mutex<BTreeMap<PublicKey, Option<u64>>>,
    last_error: Mutex<Option<String>>,
    /// Held during the call, so that requests without a token cannot multiply the signer's load.
    sample: tokio::sync::Mutex<Option<Sample>>,
}

struct Sample {
    query: (PublicKey, BlockId, Vec<BlockId>),
    result: Result<Option<BlockId>, String>,
    received_at: Instant,
}

impl SignerClient {
    pub(super) fn new(
        config: &RemoteSignerConfig,
        identity_key: &SecretKey,
        chain_id: &ChainId,
    ) -> Result<Self> {
        let mut tls_config = build_tls(identity_key)?.0;
        tls::require_identity(&mut tls_config, config.address.identity);
        Ok(Self {
            config: config.clone(),
            chain_id: chain_id.clone(),
            connector: Arc::new(tls_config).into(),
            hint_key: HintKey::new(identity_key),
            dial_slots: Semaphore::new(CONCURRENT_DIALS_MAX),
            addresses: Arc::default(),
            idle_connections: Mutex::default(),
            signed_blocks: Mutex::default(),
            closed_heights: Mutex::default(),
            last_error: Mutex::new(Some("the signer has not replied yet".to_owned())),
            sample: Default::default(),
        })
    }

    /// Returns why the latest probe failed, or why it found a key of `config.producers` unusable.
    pub(super) fn get_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    /// Returns `None` if the signer could not sign with `producer` at the latest probe.
    pub(super) fn get_closed_height(&self, producer: PublicKey) -> Option<Option<u64>> {
        self.closed_heights.lock().get(&producer).copied()
    }

    /// Returns false only if the signer confirms that `producer` has signed nothing for `block`.
    /// Another relay, or this one before a restart, may have requested a signature.
    pub(super) async fn may_have_signed(
        &self,
        producer: PublicKey,
        block: BlockId,
    ) -> Result<bool, SignError> {
        if self.signed_blocks.lock().contains(&CommitmentKey::new(block, producer)) {
            return Ok(true);
        }
        let connection = self.idle_connections.lock().pop_front();
        let call =
            Call::QuerySigned { producer, height: block.height, block_hash: block.block_hash };
        let result = match self.call_signer(connection, call, &[], &mut false).await {
            Ok(Reply::MayHaveSigned(may_have_signed)) => Ok(may_have_signed),
            reply => reply.and_then(|reply| Err(anyhow!("unexpected reply {reply:?}"))),
        };
        result.map_err(|error| SignError::Unavailable(self.describe_error(&error)))
    }

    /// Always asks the signer, whose record may have been replaced since any earlier reply.
    pub(super) async fn find_unrecorded_block(
        &self,
        producer: PublicKey,
        block: BlockId,
        signed_blocks: Vec<BlockId>,
    ) -> Result<Option<BlockId>, SignError> {
        let connection = self.idle_connections.lock().pop_front();
        let call = Call::FindUnrecorded { producer, block, signed_blocks };
        let result = match self.call_signer(connection, call, &[], &mut false).await {
            Ok(Reply::Unrecorded(unrecorded_block)) => Ok(unrecorded_block),
            reply => reply.and_then(|reply| Err(anyhow!("unexpected reply {reply:?}"))),
        };
        result.map_err(|error| SignError::Unavailable(self.describe_error(&error)))
    }

    /// Like [`Self::find_unrecorded_block`], but repeats an equal call only after [`PROBE_INTERVAL`].
    pub(super) async fn sample_unrecorded_block(
        &self,
        producer: PublicKey,
        block: BlockId,
        signed_blocks: Vec<BlockId>,
    ) -> Result<Option<BlockId>, String> {
        let (mut sample, query) = (self.sample.lock().await, (producer, block, signed_blocks));
        if let Some(sample) = &*sample
            && sample.query == query
            && sample.received_at.elapsed() < PROBE_INTERVAL
        {
            return sample.result.clone();
        }
        let result = self.find_unrecorded_block(producer, block, query.2.clone()).await;
        let result = result.map_err(|error| error.to_string());
        sample.insert(Sample { query, result, received_at: Instant::now() }).result.clone()
    }

    pub(super) async fn sign_commitment(
        &self,
        commitment: Commitment,
        finalized_height: Option<u64>,
        is_repeat: bool,
    ) -> Result<VerifiedAnnouncement, SignError> {
        let mut is_unanswered = false;
        let connection = self.idle_connections.lock().pop_back();
        let call = Call::Sign { commitment, finalized_height, is_repeat };
        let reply = self.call_signer(connection, call, &[], &mut is_unanswered).await;
        let mut blocks = self.signed_blocks.lock();
        while blocks.first().is_some_and(|block| Some(block.height) <= finalized_height) {
            blocks.pop_first();
        }
        if is_unanswered || matches!(reply, Ok(Reply::Signed(_) | Reply::Conflict(_))) {
            blocks.insert(CommitmentKey::from(&commitment));
        }
        drop(blocks);
        let result = match reply {
            Ok(Reply::Signed(signature)) => {
                Announcement { commitment, signature }.verify(&self.chain_id).map_err(Into::into)
            }
            Ok(Reply::Conflict(signed_root)) => return Err(SignError::Conflict(signed_root)),
            Ok(Reply::Finalized(height)) => return Err(SignError::Closed(height)),
            reply => reply.and_then(|reply| Err(anyhow!("unexpected reply {reply:?}"))),
        };
        result.map_err(|error| SignError::Unavailable(self.describe_error(&error)))
    }

    /// Opens the idle connections and probes them in turn, for as long as the runtime runs.
    pub(super) async fn maintain_connections(self: Arc<Self>) {
        loop {
            let error = self.probe_signer().await.err().map(|error| self.describe_error(&error));
            if std::mem::replace(&mut *self.last_error.lock(), error.clone()) != error {
                match error {
                    Some(error) => warn!("{error}"),
                    None => info!(address = %self.config.address.address, "the signer is ready"),
                }
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    /// Returns the closed height or the error of each of `config.producers` that the signer has.
    async fn fetch_closed_heights(
        &self,
    ) -> Result<BTreeMap<PublicKey, Result<Option<u64>, String>>> {
        let mut closed_heights = BTreeMap::new();
        for producers in self.config.producers.chunks(PRODUCERS_PER_REQUEST) {
            let connection = {
                let mut connections = self.idle_connections.lock();
                (connections.len() >= IDLE_CONNECTION_COUNT)
                    .then(|| connections.pop_front())
                    .flatten()
            };
            match self.call_signer(connection, Call::ListProducers, producers, &mut false).await? {
                Reply::ClosedHeights(keys) => closed_heights.extend(keys),
                Reply::Producers(keys) => {
                    closed_heights.extend(keys.into_iter().map(|it| (it, Ok(None))))
                }
                reply => bail!("unexpected reply {reply:?}"),
            }
        }
        Ok(closed_heights)
    }

    async fn probe_signer(&self) -> Result<()> {
        let keys = self.fetch_closed_heights().await;
        *self.closed_heights.lock() = (keys.iter().flatten())
            .filter_map(|(producer, result)| Some((*producer, *result.as_ref().ok()?)))
            .collect();
        let keys = keys?;
        for producer in &self.config.producers {
            match keys.get(producer) {
                Some(Ok(_)) => {}
                Some(Err(reason)) => return Err(describe_refusal(reason)),
                None => bail!("it has no key for producer {producer}"),
            }
        }
        Ok(())
    }

    /// Makes `call` on `connection`, and if that fails or is `None`, on a new one. Sets
    /// `is_unanswered` if a request may have reached the signer and got no reply.
    async fn call_signer(
        &self,
        connection: Option<Connection>,
        call: Call,
        producers: &[PublicKey],
        is_unanswered: &mut bool,
    ) -> Result<Reply> {
        let mut exchange = async |mut connection: Connection, reply_timeout| {
            let request = Request {
                chain_id: self.chain_id.clone(),
                call: call.clone(),
                accepts_closed_heights: true,
                producers: producers.to_vec(),
            };
            let steps = async {
                write_message(&mut connection, &request).await?;
                read_message::<Reply>(&mut connection).await
            };
            let reply = timeout(reply_timeout, steps).await.context("the reply timed out");
            let reply =
                reply.and_then(|reply| Ok(reply?)).inspect_err(|_| *is_unanswered = true)?;
            anyhow::Ok((connection, reply))
        };
        let mut exchanged = None;
        if let Some(connection) = connection {
            exchanged = exchange(connection, REUSED_CONNECTION_TIMEOUT).await.ok();
            if exchanged.is_none() {
                // The others are as old, and would delay the next call.
                self.idle_connections.lock().clear();
            }
        }
        let (connection, reply) = match exchanged {
            Some(exchanged) => exchanged,
            None => {
                let dial = timeout(NEW_CONNECTION_TIMEOUT, self.dial_signer());
                exchange(dial.await.context("the dial timed out")??, NEW_CONNECTION_TIMEOUT).await?
            }
        };
        if let Reply::Refused(reason) = reply {
            return Err(describe_refusal(&reason));
        }
        let mut connections = self.idle_connections.lock();
        connections.push_back(connection);
        if connections.len() > IDLE_CONNECTION_COUNT {
            connections.pop_front();
        }
        Ok(reply)
    }

    /// Dials the known addresses while the name is resolved again.
    async fn dial_signer(&self) -> Result<Connection> {
        let _slot = self.dial_slots.acquire().await?;
        let known = self.addresses.lock().clone();
        let (host, addresses) = (self.config.address.address.clone(), self.addresses.clone());
        // A task of its own: a lookup that outlasts this dial still serves the next one.
        let lookup = spawn_task(async move {
            let resolved = resolve_name(host.to_string()).await;
            resolved.map(|resolved| *addresses.lock() = resolved.collect())
        });
        let dial_new = async {
            lookup.await??;
            let mut addresses = self.addresses.lock().clone();
            addresses.retain(|address| !known.contains(address));
            self.dial_addresses(&addresses).await
        };
        if known.is_empty() {
            return dial_new.await;
        }
        match select(pin!(self.dial_addresses(&known)), pin!(dial_new)).await {
            Either::Left((Ok(connection), _)) | Either::Right((Ok(connection), _)) => {
                Ok(connection)
            }
            Either::Left((Err(error), dial_new)) => dial_new.await.or(Err(error)),
            Either::Right((Err(_), dial_known)) => dial_known.await,
        }
    }

    /// Races whole handshakes, because a stale address may accept the connection.
    async fn dial_addresses(&self, addresses: &[SocketAddr]) -> Result<Connection> {
        ensure!(!addresses.is_empty(), "the host name has no address");
        Ok(select_ok(addresses.iter().map(|address| Box::pin(self.dial_address(*address))))
            .await?
            .0)
    }

    async fn dial_address(&self, address: SocketAddr) -> Result<Connection> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let server_name =
            self.hint_key.compute_server_name(&self.config.address.identity, address.ip());
        let result = self.connector.connect(server_name, stream).await;
        result.map_err(|error| match tls::convert_error(error) {
            HandshakeError::UnexpectedIdentity { expected, actual } => {
                anyhow!("it has the identity {actual}: expected {expected}")
            }
            error => error.into(),
        })
    }

    fn describe_error(&self, error: &anyhow::Error) -> String {
        format!("cannot use the signer at {}: {error:#}", self.config.address.address)
    }
}

fn describe_refusal(reason: &str) -> anyhow::Error {
    anyhow!("it refuses: {}", reason.replace(char::is_control, " "))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::config::PeerAddress;

    #[tokio::test]
    async fn dials_of_concurrent_publishes_do_not_wait_for_each_other() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let key = SecretKey::from_bytes([1; 32]);
        let address = PeerAddress {
            identity: key.get_public_key(),
            address: listener.local_addr().unwrap().into(),
        };
        let config = RemoteSignerConfig { address, producers: Vec::new() };
        let client = SignerClient::new(&config, &key, &"a".parse().unwrap()).unwrap();
        let dials = futures_util::future::join_all((0..48).map(|_| client.dial_signer()));
        let accept_sockets = async {
            let mut sockets = Vec::new();
            while sockets.len() < 48 {
                sockets.push(listener.accept().await.unwrap());
            }
        };
        tokio::select! {
            _ = dials => panic!("no handshake was answered"),
            result = timeout(Duration::from_secs(20), accept_sockets) => result.unwrap(),
        }
    }

    #[tokio::test]
    async fn reaches_a_known_address_although_a_stale_one_accepts_first() {
        let signer_key = SecretKey::from_bytes([1; 32]);
        let bind_listener = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (stale, signer) = (bind_listener().await, bind_listener().await);
        let addresses = [&stale, &signer].map(|listener| listener.local_addr().unwrap());
        // A new lookup returns only the stale address.
        let address =
            PeerAddress { identity: signer_key.get_public_key(), address: addresses[0].into() };
        let config = RemoteSignerConfig { address, producers: Vec::new() };
        let client =
            SignerClient::new(&config, &SecretKey::from_bytes([2; 32]), &"a".parse().unwrap())
                .unwrap();
        *client.addresses.lock() = addresses.to_vec();
        let _server = spawn_task(async move {
            drop(stale.accept().await);
            build_tls(&signer_key).unwrap().1.accept(signer.accept().await.unwrap().0).await
        });
        let connection = client.dial_signer().await.unwrap();
        assert_eq!(connection.get_ref().0.peer_addr().unwrap(), addresses[1]);
    }
}
