//! The producer keys of a relay: with its own signing records, or in a signer process on another host.

mod client;
mod config;
mod protocol;
mod server;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use witness_commitment::{Commitment, PublicKey, SecretKey, VerifiedAnnouncement};
use witness_protocol::BlockId;

use self::client::SignerClient;
pub use self::config::SignerConfig;
pub use self::server::run_signer;
use crate::Config;
use crate::panics::{spawn_blocking, spawn_task};
use crate::storage::FLUSH_TIMEOUT;
pub use crate::storage::{Interchange, KeyConfig, RecordSummary};
use crate::storage::{SignError, SigningRecords};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Starts tasks on the current runtime that refresh each record, also outside its key's turns.
fn start_record_refresh(records: &SigningRecords) {
    for record in records.clone().into_values() {
        record.probe_key().map(spawn_task);
        spawn_task(async move {
            loop {
                tokio::time::sleep(REFRESH_INTERVAL).await;
                let record = record.clone();
                _ = spawn_blocking(move || record.refresh_state()).await;
            }
        });
    }
}

/// Tells catch-up whether it may rely on the signing records, which `key import` replaces without a restart.
pub(crate) async fn track_record_credibility(relay: Arc<crate::state::RelayState>) {
    loop {
        let start_height = relay.engine.query_node(|node| node.get_start_height());
        let is_credible = relay.signers.has_credible_records_at(start_height.unwrap_or(u64::MAX));
        if relay.engine.query_node(|node| node.has_credible_records()) != is_credible {
            (relay.engine).call_engine(|engine, _| {
                engine.get_node_mut().set_has_credible_records(is_credible)
            });
        }
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

/// Call it at a stop: if a record was just removed, only memory has its entries.
async fn flush_records(records: &SigningRecords) {
    let flushes =
        (records.values().cloned()).map(|record| spawn_blocking(move || record.refresh_state()));
    if tokio::time::timeout(FLUSH_TIMEOUT, join_all(flushes)).await.is_err() {
        tracing::warn!("a signing record was not flushed within {FLUSH_TIMEOUT:?}");
    }
}

/// Signs with one producer key, and never two witnesses for one block.
#[derive(Clone)]
pub(crate) enum Signer {
    Local(Arc<crate::storage::SigningRecord>),
    Remote(Arc<SignerClient>),
}

impl Signer {
    /// Returns the signature once `commitment` is durable in the key's signing record.
    /// `is_repeat` says that the caller knows an earlier signature of `commitment`.
    pub(crate) async fn sign_commitment(
        self,
        commitment: Commitment,
        finalized_height: Option<u64>,
        is_repeat: bool,
    ) -> Result<VerifiedAnnouncement, SignError> {
        match self {
            Self::Local(record) => {
                let writer = record.clone();
                let write =
                    move || writer.record_commitment(commitment, finalized_height, is_repeat);
                let recorded = spawn_blocking(write).await.expect("recording panicked");
                record.sign_commitment(recorded?).await
            }
            Self::Remote(client) => {
                client.sign_commitment(commitment, finalized_height, is_repeat).await
            }
        }
    }

    /// Returns one of `signed_blocks` that `producer` signed with another record, unless its present
    /// record decides on `block` anyway. Fails without a record, which an import may supply at any time.
    pub(crate) async fn find_unrecorded_block(
        self,
        producer: PublicKey,
        block: BlockId,
        signed_blocks: Vec<BlockId>,
    ) -> Result<Option<BlockId>, SignError> {
        match self {
            _ if signed_blocks.is_empty() => Ok(None),
            Self::Local(record) => record.find_unrecorded_block(block, &signed_blocks),
            Self::Remote(client) => {
                client.find_unrecorded_block(producer, block, signed_blocks).await
            }
        }
    }
}

pub(crate) struct Signers {
    by_producer: BTreeMap<PublicKey, Signer>,
    records: SigningRecords,
    client: Option<Arc<SignerClient>>,
}

impl Signers {
    /// Starts a task on the current runtime that stays connected to `config.signer`, if it is set.
    pub(crate) fn start(
        config: &Config,
        identity_key: &SecretKey,
        records: SigningRecords,
    ) -> Result<Self> {
        start_record_refresh(&records);
        let mut by_producer: BTreeMap<_, _> =
            records.iter().map(|(key, record)| (*key, Signer::Local(record.clone()))).collect();
        let Some(remote) = &config.signer else {
            return Ok(Self { by_producer, records, client: None });
        };
        let client = Arc::new(SignerClient::new(remote, identity_key, &config.chain_id)?);
        by_producer
            .extend(remote.producers.iter().map(|key| (*key, Signer::Remote(client.clone()))));
        spawn_task(client.clone().maintain_connections());
        Ok(Self { by_producer, records, client: Some(client) })
    }

    pub(crate) async fn flush_records(&self) {
        flush_records(&self.records).await;
    }

    /// Returns true if the records are credible whatever the chain's height.
    pub(crate) fn has_credible_records(&self) -> bool {
        self.has_credible_records_at(u64::MAX)
    }

    /// A signer process does not report how its records were imported, so they are not credible.
    fn has_credible_records_at(&self, start_height: u64) -> bool {
        self.client.is_none() && self.records.values().all(|it| it.is_credible(start_height))
    }

    pub(crate) fn list_producers(&self) -> Vec<PublicKey> {
        self.by_producer.keys().copied().collect()
    }

    pub(crate) fn get_signer(&self, producer: PublicKey) -> Option<Signer> {
        self.by_producer.get(&producer).cloned()
    }

    /// Returns false only if none of `producers` has signed `block`. Each must be a key of this relay.
    pub(crate) async fn may_have_signed(
        &self,
        producers: &[PublicKey],
        block: BlockId,
    ) -> Result<bool, SignError> {
        let queries = producers.iter().map(|&producer| async move {
            match &self.by_producer[&producer] {
                Signer::Local(record) => Ok(record.may_have_signed(block)),
                Signer::Remote(client) => client.may_have_signed(producer, block).await,
            }
        });
        Ok(try_join_all(queries).await?.contains(&true))
    }

    /// Like [`Signer::find_unrecorded_block`], but a signer process's reply may be a second old.
    pub(crate) async fn sample_unrecorded_block(
        &self,
        producer: PublicKey,
        block: BlockId,
        signed_blocks: Vec<BlockId>,
    ) -> Result<Option<BlockId>, String> {
        match self.by_producer[&producer].clone() {
            Signer::Remote(client) if !signed_blocks.is_empty() => {
                client.sample_unrecorded_block(producer, block, signed_blocks).await
            }
            signer => (signer.find_unrecorded_block(producer, block, signed_blocks).await)
                .map_err(|error| error.to_string()),
        }
    }

    /// Returns the height up to which the record of `producer` refuses new blocks, or `None` if that
    /// key cannot sign at all. For a signer process, that is the result of the latest probe.
    pub(crate) fn get_closed_height(&self, producer: PublicKey) -> Option<Option<u64>> {
        match self.by_producer.get(&producer)? {
            Signer::Local(record) => record.get_closed_height().ok(),
            Signer::Remote(client) => client.get_closed_height(producer),
        }
    }

    /// Returns why each signing record, its boot marker or the signer process cannot be used.
    pub(crate) fn list_warnings(&self) -> Vec<String> {
        let local_errors = self.records.values().filter_map(|it| it.get_closed_height().err());
        let marker_errors = self.records.values().filter_map(|it| it.get_boot_marker_error());
        local_errors
            .chain(marker_errors)
            .chain(self.client.as_ref().and_then(|client| client.get_error()))
            .collect()
    }
}
