//! The producer keys of a relay: in its own files, or in a signer process on another host.

mod client;
mod config;
mod protocol;
mod server;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use witness_commitment::{Commitment, PublicKey, SecretKey, VerifiedAnnouncement};
use witness_protocol::BlockId;

use self::client::SignerClient;
pub use self::config::SignerConfig;
pub use self::server::run_signer;
use crate::Config;
use crate::storage::{SignError, SigningRecords};

/// Signs with one producer key, and never two witnesses for one block.
#[derive(Clone)]
pub(crate) enum Signer {
    Local(Arc<crate::storage::SigningRecord>),
    Remote(Arc<SignerClient>),
}

impl Signer {
    /// Returns the signature once `commitment` is durable in the key's signing record.
    pub(crate) async fn sign_commitment(
        self,
        commitment: Commitment,
        finalized_height: Option<u64>,
    ) -> Result<VerifiedAnnouncement, SignError> {
        match self {
            Self::Local(record) => {
                let sign = move || record.sign_commitment(commitment, finalized_height);
                tokio::task::spawn_blocking(sign).await.expect("signing panicked")
            }
            Self::Remote(client) => client.sign_commitment(commitment, finalized_height).await,
        }
    }
}

pub(crate) struct Signers {
    by_producer: BTreeMap<PublicKey, Signer>,
    client: Option<Arc<SignerClient>>,
}

impl Signers {
    /// Starts a task on the current runtime that stays connected to `config.signer`, if it is set.
    pub(crate) fn start(
        config: &Config,
        identity_key: &SecretKey,
        records: SigningRecords,
    ) -> Result<Self> {
        let mut by_producer: BTreeMap<_, _> =
            records.into_iter().map(|(key, record)| (key, Signer::Local(record))).collect();
        let Some(remote) = &config.signer else { return Ok(Self { by_producer, client: None }) };
        let client = Arc::new(SignerClient::new(remote, identity_key, &config.chain_id)?);
        by_producer
            .extend(remote.producers.iter().map(|key| (*key, Signer::Remote(client.clone()))));
        tokio::spawn(client.clone().maintain_connections());
        Ok(Self { by_producer, client: Some(client) })
    }

    pub(crate) fn list_producers(&self) -> Vec<PublicKey> {
        self.by_producer.keys().copied().collect()
    }

    pub(crate) fn get_signer(&self, producer: PublicKey) -> Option<Signer> {
        self.by_producer.get(&producer).cloned()
    }

    /// Returns whether a key has signed `block`. A request that got no reply counts as signed.
    pub(crate) fn has_signed(&self, block: BlockId) -> bool {
        self.by_producer.values().any(|signer| match signer {
            Signer::Local(record) => record.has_signed(block),
            Signer::Remote(client) => client.may_have_signed(block),
        })
    }

    /// Returns why the signer process cannot be used, if it cannot.
    pub(crate) fn get_warning(&self) -> Option<String> {
        self.client.as_ref()?.get_error()
    }
}
