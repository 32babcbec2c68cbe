//! What a validator states about one block or one turn.

use serde::{Deserialize, Serialize};
use witness_commitment::{Commitment, Hash, PublicKey};

/// A header that a validator has authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
}

/// One item of `POST /v1/headers`: a [`Header`], and the root of its witness if the validator knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostedHeader {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
    /// From the chain, or from an earlier read. `None` keeps the root of an earlier post.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness_root: Option<Hash>,
}

impl PostedHeader {
    pub fn new(
        Header { height, block_hash, producer }: Header,
        witness_root: Option<Hash>,
    ) -> Self {
        Self { height, block_hash, producer, witness_root }
    }

    pub fn get_header(&self) -> Header {
        Header { height: self.height, block_hash: self.block_hash, producer: self.producer }
    }
}

impl From<Header> for PostedHeader {
    fn from(header: Header) -> Self {
        Self::new(header, None)
    }
}

/// A range of heights with the highest schedule version that covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VersionedTurn {
    pub first_height: u64,
    pub last_height: u64,
    pub producer: PublicKey,
    pub version: u64,
}

/// The result of the validator's execution of a block with its witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Valid,
    Invalid,
    Error,
}

/// The side of an equivocation that the validator selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    pub witness_root: Hash,
    /// Required where both sides have `witness_root`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness_len: Option<u64>,
}

impl Pin {
    pub fn matches_commitment(&self, commitment: &Commitment) -> bool {
        self.witness_root == commitment.witness_root
            && self.witness_len.is_none_or(|len| len == commitment.witness_len)
    }
}
