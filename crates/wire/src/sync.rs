//! The frames by which peers reconcile commitments.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use witness_commitment::Announcement;

use crate::DecodeError;
use crate::field::{Field, Output, impl_field};

/// Two signed commitments for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivocation {
    pub first: Announcement,
    pub second: Announcement,
}

impl Field for Equivocation {
    fn encode_field(&self, output: &mut impl Output) {
        self.first.encode_field(output);
        self.second.encode_field(output);
    }

    /// Consumes both sides even if the first has an unknown version, so that a list can continue.
    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        let (first, second) = (Field::decode_field(input), Field::decode_field(input));
        Ok(Self { first: first?, second: second? })
    }
}

/// Asks for the commitments in an inclusive range of heights.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncRequest {
    pub first_height: u64,
    pub last_height: u64,
}

impl_field!(SyncRequest { first_height, last_height });

/// One page of the answer to a [`SyncRequest`], from the highest height down.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncReply {
    pub equivocations: Vec<Equivocation>,
    pub announcements: Vec<Announcement>,
    /// The `last_height` with which to request the next page.
    pub next_last_height: Option<u64>,
}

impl_field!(SyncReply { equivocations, announcements, next_last_height });
