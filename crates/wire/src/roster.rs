//! The frames of [`Extensions::ROSTER`](crate::Extensions::ROSTER), which spread signed rosters and
//! signed addresses.

use bytes::{Buf, Bytes};
use witness_commitment::{DocumentSignature, Hash};

use crate::DecodeError;
use crate::field::{Field, Output, impl_field};

impl_field!(DocumentSignature { signer, signature });

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RosterMessage {
    /// Sent on a new connection, and after each change of the sender's rosters.
    Status(RosterStatus),
    Request(RosterRequest),
    Page(RosterPage),
    Addresses(Vec<AddressAnnouncement>),
    /// The witness limits of the sender's rosters, for a peer that may have no roster.
    Limits(Vec<WitnessLimit>),
    /// For a peer that may never have had the roster with that limit.
    ReplacedLimit(ReplacedLimit),
}

impl Field for RosterMessage {
    fn encode_field(&self, output: &mut impl Output) {
        fn encode_tagged(tag: u8, field: &impl Field, output: &mut impl Output) {
            tag.encode_field(output);
            field.encode_field(output);
        }
        match self {
            Self::Status(status) => encode_tagged(0, status, output),
            Self::Request(request) => encode_tagged(1, request, output),
            Self::Page(page) => encode_tagged(2, page, output),
            Self::Addresses(announcements) => encode_tagged(3, announcements, output),
            Self::Limits(limits) => encode_tagged(4, limits, output),
            Self::ReplacedLimit(limit) => encode_tagged(5, limit, output),
        }
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        match input.try_get_u8()? {
            0 => Field::decode_field(input).map(Self::Status),
            1 => Field::decode_field(input).map(Self::Request),
            2 => Field::decode_field(input).map(Self::Page),
            3 => Field::decode_field(input).map(Self::Addresses),
            4 => Field::decode_field(input).map(Self::Limits),
            5 => Field::decode_field(input).map(Self::ReplacedLimit),
            _ => Err(DecodeError::UnknownVersion),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterStatus {
    /// The sender's rosters by ascending version.
    pub offers: Vec<RosterOffer>,
    /// The XOR of the first halves of the signatures of the sender's address announcements.
    pub address_digest: Hash,
}

impl_field!(RosterStatus { offers, address_digest });

/// A roster that the sender has. The receiver checks the signatures before it requests a page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterOffer {
    pub digest: RosterDigest,
    pub signatures: Vec<DocumentSignature>,
}

impl_field!(RosterOffer { digest, signatures });

/// What an authority signs. The content is the roster without its signatures, as compact JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RosterDigest {
    pub version: u64,
    pub content_len: u32,
    /// The BLAKE3 hash of the content.
    pub content_hash: Hash,
}

impl_field!(RosterDigest { version, content_len, content_hash });

impl RosterDigest {
    /// Returns the signed payload.
    pub fn encode(&self) -> Bytes {
        encode_payload(self)
    }
}

/// Asks for the page of a roster's content that starts at `offset`. It replaces an earlier request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RosterRequest {
    pub version: u64,
    pub offset: u32,
}

impl_field!(RosterRequest { version, offset });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterPage {
    pub request: RosterRequest,
    pub bytes: Bytes,
}

impl_field!(RosterPage { request, bytes });

/// A node's statement that it listens at another address than its roster entry has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressChange {
    /// Of two announcements by one node, the one with the higher number applies.
    pub sequence_number: u64,
    /// The change applies only while the roster has this address for the node.
    pub listed_address: String,
    pub address: String,
}

impl_field!(AddressChange { sequence_number, listed_address, address });

impl AddressChange {
    /// Returns the signed payload.
    pub fn encode(&self) -> Bytes {
        encode_payload(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressAnnouncement {
    pub change: AddressChange,
    /// By the identity of the node whose address changes.
    pub signature: DocumentSignature,
}

impl_field!(AddressAnnouncement { change, signature });

/// The limit on `witness_len` from `first_height` until the next limit's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WitnessLimit {
    pub first_height: u64,
    pub witness_len_max: u64,
}

impl_field!(WitnessLimit { first_height, witness_len_max });

/// A limit on `witness_len` that a roster has lowered, and which earlier witnesses may reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacedLimit {
    /// `u64::MAX` until the sender has seen a witness that is newer than that roster.
    pub last_height: u64,
    pub witness_len_max: u64,
}

impl_field!(ReplacedLimit { last_height, witness_len_max });

fn encode_payload(field: &impl Field) -> Bytes {
    let mut output = bytes::BytesMut::new();
    field.encode_field(&mut output);
    output.freeze()
}
