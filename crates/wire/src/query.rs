//! The frames of a query session: a short connection for one request, which never reaches the core.

use bytes::{Bytes, BytesMut};
use witness_commitment::{ChainId, DocumentKind, DocumentSignature, PublicKey, SecretKey};

use crate::field::{Field, Output, impl_field};
use crate::{BlockId, DecodeError};

/// The listener's only frame, in place of its `Hello`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryRefusal {
    #[error("its roster, peers and private_peers do not list this identity, or it has banned it")]
    NotAdmitted = 0,
    /// Also stands for the reasons of later releases.
    #[error("this identity has exceeded its rate limit for queries")]
    RateLimited = 1,
}

impl Field for QueryRefusal {
    fn encode_field(&self, output: &mut impl Output) {
        (*self as u8).encode_field(output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        Ok(if u8::decode_field(input)? == 0 { Self::NotAdmitted } else { Self::RateLimited })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SummaryRequest {
    /// Those beyond [`Self::BLOCKS_MAX`] are ignored.
    pub blocks: Vec<BlockId>,
}

impl SummaryRequest {
    pub const BLOCKS_MAX: usize = 64;
}

impl_field!(SummaryRequest { blocks });

/// An encoded [`Summary`]. The signature also covers the fields that later releases append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedSummary {
    pub content: Bytes,
    pub signature: DocumentSignature,
}

impl_field!(SignedSummary { content, signature });

impl SignedSummary {
    /// Returns the summary, if `signer` has signed it and it is well-formed.
    pub fn verify_summary(&self, chain_id: &ChainId, signer: PublicKey) -> Option<Summary> {
        let is_valid = self.signature.signer == signer
            && self.signature.is_valid(DocumentKind::Summary, chain_id, &self.content);
        is_valid.then(|| Summary::decode_field(&mut self.content.clone()).ok())?
    }
}

/// What a node claims about itself. Times are microseconds since the Unix epoch, on its wall clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub received_at: u64,
    pub replied_at: u64,
    pub started_at: u64,
    pub release: String,
    pub is_ready: bool,
    /// The lowest height of which the node still has a timeline.
    pub first_height: Option<u64>,
    /// One item for each requested block of which the node has a timeline.
    pub blocks: Vec<BlockSummary>,
    pub accusations: Vec<Accusation>,
}

impl_field!(Summary {
    received_at,
    replied_at,
    started_at,
    release,
    is_ready,
    first_height,
    blocks,
    accusations
});

impl Summary {
    pub fn sign(&self, chain_id: &ChainId, identity_key: &SecretKey) -> SignedSummary {
        let mut content = BytesMut::new();
        self.encode_field(&mut content);
        let signature =
            DocumentSignature::sign(DocumentKind::Summary, chain_id, &content, identity_key);
        SignedSummary { content: content.freeze(), signature }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockSummary {
    pub block: BlockId,
    pub announced_at: u64,
    /// When the node held the whole witness.
    pub completed_at: Option<u64>,
    pub is_published_here: bool,
    /// When the publisher had sent every chunk once.
    pub first_copy_sent_at: Option<u64>,
    /// The lowest estimate of the publisher's uplink, or of another node's downlink.
    pub estimate_mbit: u32,
    pub waits: Vec<Wait>,
}

impl_field!(BlockSummary {
    block,
    announced_at,
    completed_at,
    is_published_here,
    first_copy_sent_at,
    estimate_mbit,
    waits
});

/// Time that a transfer has lost to one cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    pub cause: String,
    pub duration_us: u64,
}

impl_field!(Wait { cause, duration_us });

/// The node blames `offender` for a kind of evidence, or for unanswered requests.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Accusation {
    pub offender: PublicKey,
    pub kind: String,
}

impl_field!(Accusation { offender, kind });
