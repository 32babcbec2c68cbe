//! Verifying one chunk against a commitment.

use std::fmt;

use bytes::Bytes;

use crate::tree::{self, NODE_LEN};
use crate::{Commitment, Hash, HashedChunk, hash_chunk};

/// The length in bytes of every chunk but the last, which may be shorter (`journal/commitment.md`).
pub const CHUNK_LEN: usize = 65_536;

/// The greatest length in bytes of a path, for any witness of at most `u32::MAX` chunks.
pub const PATH_LEN_MAX: usize = u32::BITS as usize * NODE_LEN;

/// A chunk from a peer or from disk, not yet verified.
#[derive(Clone, PartialEq, Eq)]
pub struct RawChunk {
    /// The chunk starts at byte `index * CHUNK_LEN` of the witness.
    pub index: u32,
    /// The Merkle path: 32 bytes for each level at which the chunk has a sibling, lowest first.
    pub path: Bytes,
    /// The witness bytes.
    pub bytes: Bytes,
    /// The result of [`Self::hash_bytes`]. It is ignored unless it is that of `index` and `bytes`.
    pub hashed: Option<Box<HashedChunk>>,
}

impl RawChunk {
    /// Returns a chunk that is not hashed yet.
    pub fn new(index: u32, path: Bytes, bytes: Bytes) -> Self {
        Self { index, path, bytes, hashed: None }
    }

    /// Does nearly all work of [`verify_chunk`] in advance, on any thread and without the commitment.
    pub fn hash_bytes(&mut self) {
        self.hashed = (1..=CHUNK_LEN)
            .contains(&self.bytes.len())
            .then(|| Box::new(hash_chunk(self.index, self.bytes.clone())));
    }
}

/// Bytes that are at their index in the witness with a given root. Cloning does not copy them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedChunk {
    witness_root: Hash,
    chunk: RawChunk,
}

/// Why a chunk does not belong to a commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum ChunkError {
    #[error("chunk index {index} is out of range: chunk_count is {chunk_count}")]
    IndexOutOfRange { index: u32, chunk_count: u32 },
    #[error("chunk {index} has {actual} bytes: expected {expected}")]
    InvalidLength { index: u32, expected: usize, actual: usize },
    #[error("the path of chunk {index} has {actual} bytes: expected {expected}")]
    InvalidPathLength { index: u32, expected: usize, actual: usize },
    #[error("chunk {index} and its path do not hash to witness_root")]
    RootMismatch { index: u32 },
}

impl Commitment {
    /// Returns the length in bytes of the path of the chunk at `index`, or `None` if it is out of range.
    pub fn get_path_len(&self, index: u32) -> Option<usize> {
        (index < self.get_chunk_count())
            .then(|| tree::list_siblings(index, self.get_leaf_count()).count() * NODE_LEN)
    }
}

/// Checks that `chunk` is part of the witness of `commitment`. No input causes a panic or an allocation.
pub fn verify_chunk(
    commitment: &Commitment,
    mut chunk: RawChunk,
) -> Result<VerifiedChunk, ChunkError> {
    let index = chunk.index;
    let Some((chunk_len, path_len)) =
        commitment.get_chunk_len(index).zip(commitment.get_path_len(index))
    else {
        return Err(ChunkError::IndexOutOfRange {
            index,
            chunk_count: commitment.get_chunk_count(),
        });
    };
    if chunk.bytes.len() != chunk_len {
        return Err(ChunkError::InvalidLength {
            index,
            expected: chunk_len,
            actual: chunk.bytes.len(),
        });
    }
    if chunk.path.len() != path_len {
        return Err(ChunkError::InvalidPathLength {
            index,
            expected: path_len,
            actual: chunk.path.len(),
        });
    }
    let leaf = chunk.hashed.take().and_then(|hashed| hashed.find_leaf(&chunk));
    let leaf = leaf.unwrap_or_else(|| tree::hash_leaf(index, &chunk.bytes));
    let witness_root =
        tree::compute_root(index, commitment.get_leaf_count(), leaf, chunk.path.as_chunks().0);
    if witness_root != commitment.witness_root {
        return Err(ChunkError::RootMismatch { index });
    }
    Ok(VerifiedChunk { witness_root, chunk })
}

impl VerifiedChunk {
    /// Wraps a chunk from which this crate has itself computed `witness_root`.
    pub(crate) fn from_hashed(witness_root: Hash, chunk: RawChunk) -> Self {
        Self { witness_root, chunk }
    }

    /// Returns the root that the chunk was verified against.
    pub fn get_witness_root(&self) -> Hash {
        self.witness_root
    }

    /// Returns the chunk's index in the witness.
    pub fn get_index(&self) -> u32 {
        self.chunk.index
    }

    /// Returns the witness bytes.
    pub fn get_bytes(&self) -> &Bytes {
        &self.chunk.bytes
    }

    /// Returns the Merkle path, as in [`RawChunk::path`].
    pub fn get_path(&self) -> &Bytes {
        &self.chunk.path
    }

    /// Returns the chunk as it is sent to a peer, without copying its bytes.
    pub fn to_raw(&self) -> RawChunk {
        self.chunk.clone()
    }
}

/// Prints lengths instead of 64 KiB of content.
impl fmt::Debug for RawChunk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("RawChunk")
            .field("index", &self.index)
            .field("path_len", &self.path.len())
            .field("len", &self.bytes.len())
            .finish()
    }
}
