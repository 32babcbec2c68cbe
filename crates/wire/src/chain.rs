//! The frames of [`Extensions::CHAIN`](crate::Extensions::CHAIN), by which a sentry takes the
//! chain view and headers from a private peer that it trusts.

use bytes::{Buf, Bytes};
pub use witness_api_types::{Header, VersionedTurn};

use crate::DecodeError;
use crate::field::{Field, Output, impl_field};

impl_field!(Header { height, block_hash, producer });

impl_field!(VersionedTurn { first_height, last_height, producer, version });

/// Asks for one [`ChainUpdate`], which is sent as soon as the receiver has anything new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainRequest {
    /// The most items that each list of the update may have.
    pub item_count_max: u16,
}

impl_field!(ChainRequest { item_count_max });

/// What the sender's validator has said in `epoch`, and was not yet sent on this connection.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainUpdate {
    pub turns: Vec<VersionedTurn>,
    /// In order of arrival.
    pub headers: Vec<Header>,
    pub finalized_height: Option<u64>,
    /// This and the following are trailing fields. With each new value, all turns are sent again.
    pub epoch: u64,
    pub roster_version: Option<u64>,
    /// The next update continues `turns`, and the receiver must apply them together.
    pub has_more_turns: bool,
}

impl Field for ChainUpdate {
    fn encode_field(&self, output: &mut impl Output) {
        self.turns.encode_field(output);
        self.headers.encode_field(output);
        self.finalized_height.encode_field(output);
        if self.epoch > 0 || self.roster_version.is_some() || self.has_more_turns {
            Vec::<VersionedTurn>::new().encode_field(output);
            self.epoch.encode_field(output);
            self.roster_version.encode_field(output);
            self.has_more_turns.encode_field(output);
        }
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        let mut update = Self {
            turns: Field::decode_field(input)?,
            headers: Field::decode_field(input)?,
            finalized_height: Field::decode_field(input)?,
            ..Self::default()
        };
        if input.has_remaining() {
            // Release 0.4.0 has a list of revoked turns here.
            Vec::<VersionedTurn>::decode_field(input)?;
        }
        if input.has_remaining() {
            update.epoch = Field::decode_field(input)?;
            update.roster_version = Field::decode_field(input)?;
            update.has_more_turns = Field::decode_field(input)?;
        }
        Ok(update)
    }
}
