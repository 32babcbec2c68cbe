//! The frames of [`Extensions::LOOKUP`](crate::Extensions::LOOKUP), by which a node finds the
//! commitment of one block beyond its neighbors.

use bytes::Bytes;
use witness_commitment::{Announcement, Hash};

use crate::field::{Field, Output, impl_field};
use crate::{DecodeError, Equivocation, Header};

/// `skips_search` shares a byte with `hop_limit`.
const SKIPS_SEARCH_BIT: u8 = 0x80;

/// The sender needs the witness of `header`, and so needs the receiver to have its commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupRequest {
    pub header: Header,
    /// How many more times the request may be forwarded. At most 127 is encoded.
    pub hop_limit: u8,
    /// Only a roster node needs the witness. It dials the holders itself, so the receiver does not.
    pub skips_search: bool,
    /// The side of an equivocation that the sender's validator has pinned.
    pub pinned_root: Option<Hash>,
    pub pinned_len: Option<u64>,
}

impl Field for LookupRequest {
    fn encode_field(&self, output: &mut impl Output) {
        let flag = if self.skips_search { SKIPS_SEARCH_BIT } else { 0 };
        self.header.encode_field(output);
        (self.hop_limit.min(!SKIPS_SEARCH_BIT) | flag).encode_field(output);
        self.pinned_root.encode_field(output);
        self.pinned_len.encode_field(output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        let (header, byte) = (Header::decode_field(input)?, u8::decode_field(input)?);
        Ok(Self {
            header,
            hop_limit: byte & !SKIPS_SEARCH_BIT,
            skips_search: byte & SKIPS_SEARCH_BIT != 0,
            pinned_root: Field::decode_field(input)?,
            pinned_len: Field::decode_field(input)?,
        })
    }
}

/// What the sender has for `header`. A second reply follows if it finds more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LookupReply {
    pub header: Header,
    /// The height is final at the sender, which may have removed the commitment.
    pub is_final: bool,
    /// The sender, or a configured or private peer on its way to the body, has both sides and no choice.
    pub needs_pin: bool,
    pub equivocation: Option<Equivocation>,
    pub announcement: Option<Announcement>,
    /// The choice that the sender has removed, and both sides of its proof. It serves none of them.
    pub removed_announcements: Vec<Announcement>,
}

impl_field!(LookupReply {
    header,
    is_final,
    needs_pin,
    equivocation,
    announcement,
    removed_announcements
});
