//! What a relay and a signer exchange over TLS: one JSON request, one JSON reply, and so on.
//!
//! Each message follows its length in two big-endian bytes.

use std::io;
use std::sync::Arc;

use rustls::ClientConfig;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use witness_commitment::{ChainId, Commitment, Hash, PublicKey, SecretKey, Signature};
use witness_protocol::BlockId;
use witness_transport::tls;

const ALPN_PROTOCOL: &[u8] = b"witness-signer/1";
/// A reply fits into one message if each of this many producers has an error of 900 bytes.
pub(super) const PRODUCERS_PER_REQUEST: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Request {
    pub chain_id: ChainId,
    pub call: Call,
    /// `ListProducers` may get `ClosedHeights`. A signer of an earlier release ignores this.
    #[serde(default)]
    pub accepts_closed_heights: bool,
    /// Unless it is empty, `ClosedHeights` has only these keys. A signer of an earlier release ignores this.
    #[serde(default)]
    pub producers: Vec<PublicKey>,
}

/// Every call can be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Call {
    ListProducers,
    Sign {
        commitment: Commitment,
        /// The record may prune entries up to this height.
        finalized_height: Option<u64>,
        /// The relay knows an earlier signature of `commitment`.
        #[serde(default)]
        is_repeat: bool,
    },
    /// A signer of an earlier release closes the connection instead.
    QuerySigned {
        producer: PublicKey,
        height: u64,
        block_hash: Hash,
    },
    /// Asks whether the record lacks one of `signed_blocks`, and so may lack `block`. A signer of an
    /// earlier release closes the connection instead.
    FindUnrecorded {
        producer: PublicKey,
        block: BlockId,
        signed_blocks: Vec<BlockId>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Reply {
    Producers(Vec<PublicKey>),
    /// Each producer, with the height up to which its record refuses new blocks, or why that record
    /// cannot be written.
    ClosedHeights(Vec<(PublicKey, Result<Option<u64>, String>)>),
    Signed(Signature),
    /// The block is signed with this `witness_root`.
    Conflict(Hash),
    /// The record refuses new blocks up to this height. In store format 2, that includes finality.
    Finalized(u64),
    /// False only if the key has signed nothing for the block.
    MayHaveSigned(bool),
    /// A block that the key signed with another record.
    Unrecorded(Option<BlockId>),
    /// No signature is returned, for this reason.
    Refused(String),
}

/// Both sides prove their identity key, as peers do.
pub(super) fn build_tls(identity_key: &SecretKey) -> anyhow::Result<(ClientConfig, TlsAcceptor)> {
    let (client, server) = tls::build_configs(identity_key, vec![ALPN_PROTOCOL.to_vec()])?;
    Ok((client, Arc::new(server).into()))
}

pub(super) async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let json = serde_json::to_vec(message)?;
    let len = u16::try_from(json.len()).map_err(io::Error::other)?;
    stream.write_all(&[&len.to_be_bytes()[..], &json].concat()).await?;
    stream.flush().await
}

pub(super) async fn read_message<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let mut json = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut json).await?;
    Ok(serde_json::from_slice(&json)?)
}
