//! The frames by which peers reconcile commitments.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use witness_commitment::{Announcement, Hash};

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

/// A block by height and hash. Blocks are ordered by height first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub height: u64,
    pub block_hash: Hash,
}

impl_field!(BlockId { height, block_hash });

impl BlockId {
    /// Returns the lowest block at `height`.
    pub fn build_first(height: u64) -> Self {
        Self { height, block_hash: Hash([0; 32]) }
    }

    /// Returns the highest block at `height`.
    pub fn build_last(height: u64) -> Self {
        Self { height, block_hash: Hash([u8::MAX; 32]) }
    }
}

impl From<&witness_commitment::Commitment> for BlockId {
    fn from(commitment: &witness_commitment::Commitment) -> Self {
        Self { height: commitment.height, block_hash: commitment.block_hash }
    }
}

/// The number of consecutive heights that one [`BucketDigest`] covers.
pub const BUCKET_HEIGHT_COUNT: u64 = 64;

/// A hash of the sender's commitments that are in one bucket and in the requested range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BucketDigest {
    /// The heights divided by [`BUCKET_HEIGHT_COUNT`].
    pub index: u64,
    pub digest: [u8; 24],
}

impl_field!(BucketDigest { index, digest });

/// Asks for the commitments from `last_block` down to `first_height`, inclusive. The sender waits
/// for the reply before its next request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncRequest {
    pub first_height: u64,
    pub last_block: BlockId,
    /// By descending `index`. The reply omits each bucket whose digest is the same at the receiver.
    pub digests: Vec<BucketDigest>,
}

impl_field!(SyncRequest { first_height, last_block, digests });

/// How far the sender of a [`SyncReply`] has caught up since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncStage {
    #[default]
    CatchingUp = 0,
    /// It is not ready, and has the commitments of a majority of its peers.
    HeardMajority = 1,
    Ready = 2,
}

/// One page of the answer to a [`SyncRequest`], from the highest block down.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncReply {
    pub stage: SyncStage,
    /// The highest height to which `stage` applies. Above it, the sender is still catching up.
    pub last_stage_height: u64,
    /// The end of the sender's schedule. It has recorded no commitment above it.
    pub last_scheduled_height: u64,
    /// The sender has seen an announcement above its schedule that may be at a requested height.
    pub is_lagging: bool,
    pub equivocations: Vec<Equivocation>,
    pub announcements: Vec<Announcement>,
    /// The `last_block` with which to request the next page.
    pub next_block: Option<BlockId>,
}

impl SyncReply {
    /// Returns the reply of a ready peer that has every schedule and no commitment.
    pub fn build_empty() -> Self {
        let (last_stage_height, last_scheduled_height) = (u64::MAX, u64::MAX);
        Self {
            stage: SyncStage::Ready,
            last_stage_height,
            last_scheduled_height,
            ..Self::default()
        }
    }
}

/// The bit of the stage byte that holds `is_lagging`.
const LAGGING_FLAG: u8 = 0x80;

impl Field for SyncReply {
    fn encode_field(&self, output: &mut impl Output) {
        (self.stage as u8 | if self.is_lagging { LAGGING_FLAG } else { 0 }).encode_field(output);
        self.last_stage_height.encode_field(output);
        self.last_scheduled_height.encode_field(output);
        self.equivocations.encode_field(output);
        self.announcements.encode_field(output);
        self.next_block.encode_field(output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        let stage_byte = input.try_get_u8()?;
        Ok(Self {
            stage: match stage_byte & !LAGGING_FLAG {
                1 => SyncStage::HeardMajority,
                2 => SyncStage::Ready,
                _ => SyncStage::CatchingUp,
            },
            is_lagging: stage_byte & LAGGING_FLAG != 0,
            last_stage_height: Field::decode_field(input)?,
            last_scheduled_height: Field::decode_field(input)?,
            equivocations: Field::decode_field(input)?,
            announcements: Field::decode_field(input)?,
            next_block: Field::decode_field(input)?,
        })
    }
}
