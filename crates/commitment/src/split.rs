//! The producer's side: from witness bytes to a root and chunks with their paths.

use std::fmt;

use bytes::Bytes;
use rayon::prelude::*;

use crate::tree::{self, Leaf, Tree};
use crate::{CHUNK_LEN, Hash, RawChunk, VerifiedChunk};

/// A chunk and its hash. It owns the bytes, so the hash cannot be paired with other bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct HashedChunk {
    index: u32,
    bytes: Bytes,
    leaf: Leaf,
}

impl HashedChunk {
    /// Returns the hash if it is that of `chunk`. Both hold the buffer, so equal addresses have equal bytes.
    pub(crate) fn find_leaf(&self, chunk: &RawChunk) -> Option<Leaf> {
        (self.index == chunk.index && std::ptr::eq::<[u8]>(&*self.bytes, &*chunk.bytes))
            .then_some(self.leaf)
    }
}

/// Why hashed chunks do not form a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum SplitError {
    #[error("expected chunk index {expected}, found {actual}: a chunk is missing or repeated")]
    UnexpectedIndex { expected: usize, actual: u32 },
    #[error("chunk {index} has {len} bytes but is not the last: expected {CHUNK_LEN}")]
    ShortChunk { index: u32, len: usize },
}

/// Hashes the chunk at `index`, on any thread and before the length of the witness is known.
///
/// # Panics
///
/// If `bytes` is empty or longer than [`CHUNK_LEN`].
pub fn hash_chunk(index: u32, bytes: Bytes) -> HashedChunk {
    assert!(
        (1..=CHUNK_LEN).contains(&bytes.len()),
        "chunk {index} has {} bytes: expected 1 to {CHUNK_LEN}",
        bytes.len()
    );
    HashedChunk { index, leaf: tree::hash_leaf(index, &bytes), bytes }
}

/// Returns the root of the witness that consists of `chunks`, and the chunks ordered by index.
///
/// `chunks` may be in any order. No witness byte is read. No chunks form the empty witness.
pub fn assemble_witness(
    mut chunks: Vec<HashedChunk>,
) -> Result<(Hash, Vec<VerifiedChunk>), SplitError> {
    chunks.sort_unstable_by_key(|chunk| chunk.index);
    for (expected, chunk) in chunks.iter().enumerate() {
        if chunk.index as usize != expected {
            return Err(SplitError::UnexpectedIndex { expected, actual: chunk.index });
        }
        if chunk.bytes.len() < CHUNK_LEN && expected + 1 < chunks.len() {
            return Err(SplitError::ShortChunk { index: chunk.index, len: chunk.bytes.len() });
        }
    }
    let Some(first_chunk) = chunks.first() else {
        return Ok((Hash(blake3::hash(&[]).into()), Vec::new()));
    };
    let tree = Tree::build(chunks.iter().map(|chunk| chunk.leaf.chaining_value).collect());
    let witness_root = tree
        .get_root()
        .or(first_chunk.leaf.single_chunk_root)
        .expect("the first chunk has index 0");
    let verified_chunks = chunks.into_iter().map(|HashedChunk { index, bytes, .. }| {
        VerifiedChunk::from_hashed(
            witness_root,
            RawChunk::new(index, tree.build_path(index).into(), bytes),
        )
    });
    Ok((witness_root, verified_chunks.collect()))
}

/// Hashes a complete witness on all cores. The chunks share the allocation of `witness`.
pub fn split_witness(witness: Bytes) -> (Hash, Vec<VerifiedChunk>) {
    let chunks = witness.par_chunks(CHUNK_LEN).enumerate().map(|(index, bytes)| {
        let index = u32::try_from(index).expect("a witness in memory is shorter than 256 TiB");
        hash_chunk(index, witness.slice_ref(bytes))
    });
    assemble_witness(chunks.collect())
        .expect("the chunks are consecutive and only the last is short")
}

impl fmt::Debug for HashedChunk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("HashedChunk")
            .field("index", &self.index)
            .field("len", &self.bytes.len())
            .finish_non_exhaustive()
    }
}
