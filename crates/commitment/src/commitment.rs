//! What a producer commits to, and its canonical encoding.

use std::fmt;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::{CHUNK_LEN, Hash, PublicKey};

/// The BLAKE3 key derivation context of [`CommitmentId::digest`].
const ID_CONTEXT: &str = "witness-relay commitment id v1";

/// A producer's statement that the witness of a block has this length and BLAKE3 hash.
///
/// Any field values are representable. Size limits and the schedule are the protocol's concern.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Commitment {
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub block_hash: Hash,
    /// The length of the witness in bytes.
    pub witness_len: u64,
    /// The plain BLAKE3 hash of the witness.
    pub witness_root: Hash,
    /// The signer.
    pub producer: PublicKey,
}

/// A short name for a [`Commitment`], independent of its signature bytes. Ordered by height first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommitmentId {
    /// The commitment's height.
    pub height: u64,
    /// A hash of all five fields. A producer needs about 2^96 operations to find a collision.
    pub digest: [u8; 24],
}

impl Commitment {
    pub(crate) const ENCODED_LEN: usize = 8 + 32 + 8 + 32 + 32;

    /// Returns the number of chunks, saturating at `u32::MAX` (a witness of 256 TiB).
    pub fn get_chunk_count(&self) -> u32 {
        u32::try_from(self.get_leaf_count()).unwrap_or(u32::MAX)
    }

    /// Returns the length of the chunk at `index`, which is never 0, or `None` if it is out of range.
    pub fn get_chunk_len(&self, index: u32) -> Option<usize> {
        (index < self.get_chunk_count()).then(|| {
            let remaining_len = self.witness_len - u64::from(index) * CHUNK_LEN as u64;
            remaining_len.min(CHUNK_LEN as u64) as usize
        })
    }

    /// Hashes the commitment into its ID.
    pub fn compute_id(&self) -> CommitmentId {
        let mut digest = [0; 24];
        blake3::Hasher::new_derive_key(ID_CONTEXT)
            .update(&self.encode())
            .finalize_xof()
            .fill(&mut digest);
        CommitmentId { height: self.height, digest }
    }

    /// Returns the chunk count without saturation, which determines the shape of the tree.
    pub(crate) fn get_leaf_count(&self) -> u64 {
        self.witness_len.div_ceil(CHUNK_LEN as u64)
    }

    /// Encodes the fields in declaration order, with big-endian integers.
    pub(crate) fn encode(&self) -> [u8; Self::ENCODED_LEN] {
        let mut encoded = [0; Self::ENCODED_LEN];
        let mut output = &mut encoded[..];
        output.put_u64(self.height);
        output.put_slice(&self.block_hash.0);
        output.put_u64(self.witness_len);
        output.put_slice(&self.witness_root.0);
        output.put_slice(&self.producer.0);
        encoded
    }

    /// Consumes [`Self::ENCODED_LEN`] bytes, which `input` must have.
    pub(crate) fn decode(input: &mut &[u8]) -> Self {
        Self {
            height: input.get_u64(),
            block_hash: Hash(read_array(input)),
            witness_len: input.get_u64(),
            witness_root: Hash(read_array(input)),
            producer: PublicKey(read_array(input)),
        }
    }
}

/// Consumes `N` bytes, which `input` must have.
pub(crate) fn read_array<const N: usize>(input: &mut &[u8]) -> [u8; N] {
    let mut array = [0; N];
    input.copy_to_slice(&mut array);
    array
}

/// Prints `HEIGHT-DIGEST`, which is also a valid file name.
impl fmt::Display for CommitmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, hex::encode(self.digest))
    }
}

impl fmt::Debug for CommitmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CommitmentId({self})")
    }
}
