//! The frames by which peers reconcile commitments.

use std::ops::RangeInclusive;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
pub use witness_api_types::Equivocation;
use witness_commitment::{Announcement, Hash};

use crate::field::{Field, Output, impl_field};
use crate::{DecodeError, VersionedTurn};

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

/// Asks for the commitments from `last_block` down to `first_height`, inclusive. Replies come in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncRequest {
    pub first_height: u64,
    pub last_block: BlockId,
    /// By descending `index`. The reply omits each bucket whose digest is the same at the receiver.
    pub digests: Vec<BucketDigest>,
    /// A trailing field. It asks for [`SyncReply::catch_up`].
    pub catch_up: Option<Box<CatchUpRequest>>,
}

impl SyncRequest {
    /// Returns a request without digests that is no part of catch-up.
    pub fn new(first_height: u64, last_block: BlockId) -> Self {
        Self { first_height, last_block, digests: Vec::new(), catch_up: None }
    }

    /// The range may be empty.
    pub fn get_blocks(&self) -> RangeInclusive<BlockId> {
        BlockId::build_first(self.first_height)..=self.last_block
    }

    /// Returns the turns that it names.
    pub fn get_turns(&self) -> &[VersionedTurn] {
        self.catch_up.as_ref().map_or(&[], |catch_up| &catch_up.turns)
    }
}

impl Field for SyncRequest {
    fn encode_field(&self, output: &mut impl Output) {
        self.first_height.encode_field(output);
        self.last_block.encode_field(output);
        self.digests.encode_field(output);
        self.catch_up.encode_field(output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        Ok(Self {
            first_height: Field::decode_field(input)?,
            last_block: Field::decode_field(input)?,
            digests: Field::decode_field(input)?,
            catch_up: decode_trailing_field(input)?,
        })
    }
}

/// Decodes an optional field that is also absent if the frame ends before it.
fn decode_trailing_field<T: Field>(input: &mut Bytes) -> Result<Option<T>, DecodeError> {
    if input.has_remaining() { Field::decode_field(input) } else { Ok(None) }
}

/// What a node that may have lost its choices adds to a [`SyncRequest`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatchUpRequest {
    /// Asks also for the commitments that match `turns` and that the receiver's schedule excludes.
    pub needs_unscheduled: bool,
    /// A part of the sender's schedule, in ascending order.
    pub turns: Vec<VersionedTurn>,
}

impl_field!(CatchUpRequest { needs_unscheduled, turns });

/// What the sender of a [`SyncReply`] knows about each requested height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatchUpReport {
    /// It has completed the catch-up after its start.
    pub is_ready: bool,
    /// Where its stage is [`SyncStage::Ready`].
    pub ready_heights: Vec<RangeInclusive<u64>>,
    /// Where its stage is [`SyncStage::HeardMajority`].
    pub majority_heights: Vec<RangeInclusive<u64>>,
    /// Where it knows of a commitment other than those that it has recorded under its schedule.
    pub unlisted_heights: Vec<RangeInclusive<u64>>,
    /// Where it cannot supply such a commitment until its schedule changes.
    pub lost_heights: Vec<RangeInclusive<u64>>,
    /// Above 0 while it, or a node near it, waits for a private peer, or after a loss of data for any
    /// peer. Each hop subtracts 1.
    pub private_wait_hop_limit: u8,
    /// A hash of the peers that it chose, other than the requester. `None` if its disk was empty.
    pub peers_digest: Option<Hash>,
    /// Where it accepts commitments only on an operator's command, or has lost its final choices.
    /// That permits no signature. Within `ready_heights` and `majority_heights`, it marks the final heights.
    pub forced_heights: Vec<RangeInclusive<u64>>,
    /// A trailing field. Where blocks may have been announced while it was down or cut off.
    pub missed_heights: Vec<RangeInclusive<u64>>,
}

impl CatchUpReport {
    pub fn count_ranges(&self) -> usize {
        let Self { ready_heights, majority_heights, unlisted_heights, lost_heights, .. } = self;
        let lists = [ready_heights, majority_heights, unlisted_heights, lost_heights];
        lists.map(Vec::len).iter().sum::<usize>()
            + self.forced_heights.len()
            + self.missed_heights.len()
    }
}

impl Field for CatchUpReport {
    fn encode_field(&self, output: &mut impl Output) {
        self.is_ready.encode_field(output);
        self.ready_heights.encode_field(output);
        self.majority_heights.encode_field(output);
        self.unlisted_heights.encode_field(output);
        self.lost_heights.encode_field(output);
        self.private_wait_hop_limit.encode_field(output);
        self.peers_digest.encode_field(output);
        self.forced_heights.encode_field(output);
        let missed_heights = Some(self.missed_heights.clone()).filter(|it| !it.is_empty());
        missed_heights.encode_field(output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        Ok(Self {
            is_ready: Field::decode_field(input)?,
            ready_heights: Field::decode_field(input)?,
            majority_heights: Field::decode_field(input)?,
            unlisted_heights: Field::decode_field(input)?,
            lost_heights: Field::decode_field(input)?,
            private_wait_hop_limit: Field::decode_field(input)?,
            peers_digest: Field::decode_field(input)?,
            forced_heights: Field::decode_field(input)?,
            missed_heights: decode_trailing_field(input)?.unwrap_or_default(),
        })
    }
}

/// The first and the last height. The range is empty if the first is higher.
impl Field for RangeInclusive<u64> {
    fn encode_field(&self, output: &mut impl Output) {
        self.start().encode_field(output);
        self.end().encode_field(output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        Ok(u64::decode_field(input)?..=u64::decode_field(input)?)
    }
}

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
    /// A trailing field, which takes precedence over `stage` and `last_stage_height`.
    pub catch_up: Option<CatchUpReport>,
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
        self.catch_up.encode_field(output);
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
            catch_up: decode_trailing_field(input)?,
        })
    }
}
