//! The frames of [`Extensions::CHAIN`](crate::Extensions::CHAIN), by which a sentry takes the
//! schedule, headers and finality from a private peer that it trusts.

use serde::{Deserialize, Serialize};
use witness_commitment::{Hash, PublicKey};

use crate::field::impl_field;

/// A header that a validator has authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
}

impl_field!(Header { height, block_hash, producer });

/// A range of heights with the highest schedule version that covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedTurn {
    pub first_height: u64,
    pub last_height: u64,
    pub producer: PublicKey,
    pub version: u64,
}

impl_field!(VersionedTurn { first_height, last_height, producer, version });

/// Asks for one [`ChainUpdate`], which is sent as soon as the receiver has anything new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainRequest {
    /// The most turns, and the most headers, that the update may have.
    pub item_count_max: u16,
}

impl_field!(ChainRequest { item_count_max });

/// What the sender's validator has said, and was not yet sent on this connection.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainUpdate {
    pub turns: Vec<VersionedTurn>,
    /// In order of arrival.
    pub headers: Vec<Header>,
    pub finalized_height: Option<u64>,
}

impl_field!(ChainUpdate { turns, headers, finalized_height });
