//! Witnesses without bytes.
//!
//! A witness is a tag and a length, and its root is the tag repeated. A chunk verifies if it carries
//! the tag of the commitment's root and has the length that the commitment implies.

use witness_adversary::TamperScheme;
use witness_checker::Content;
use witness_commitment::{CHUNK_LEN, ChunkError, Commitment, Hash};
use witness_protocol::ChunkScheme;

/// Each alteration flips its own bit of the tag, so no altered chunk belongs to another witness.
const CORRUPTED_BIT: u32 = 1;
const CONFLICTING_BIT: u32 = 2;
const INVALID_TAG: u32 = u32::MAX;
const INVALID_PATH_LEN: u32 = 10 * 32;

#[derive(Clone, Copy, Debug)]
pub struct SymbolicChunks;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunk {
    tag: u32,
    index: u32,
    len: u32,
    path_len: u32,
}

/// Only this module constructs it.
#[derive(Clone, Copy, Debug)]
pub struct VerifiedChunk(Chunk);

impl Chunk {
    /// Returns the chunk at `index` of the committed witness, or `None` if `index` is out of range.
    pub fn from_commitment(commitment: &Commitment, index: u32) -> Option<Self> {
        let len = commitment.get_chunk_len(index)? as u32;
        let path_len = commitment.get_path_len(index)? as u32;
        Some(Self { tag: get_tag(&commitment.witness_root), index, len, path_len })
    }

    /// Returns true for a corrupted or a junk chunk, which matches no commitment.
    pub fn is_tampered(&self) -> bool {
        self.tag & CORRUPTED_BIT != 0
    }

    pub fn matches_commitment(&self, commitment: &Commitment) -> bool {
        self.tag == get_tag(&commitment.witness_root)
            && commitment.get_chunk_len(self.index) == Some(self.len as usize)
    }
}

fn get_tag(root: &Hash) -> u32 {
    u32::from_be_bytes(root.0.as_chunks().0[0])
}

fn build_root(tag: u32) -> Hash {
    Hash(std::array::from_fn(|index| tag.to_be_bytes()[index % 4]))
}

/// Returns the root of the witness that is generated from `seed`.
pub fn derive_root(seed: [u8; 32]) -> Hash {
    build_root(get_tag(&Hash(seed)) & !(CORRUPTED_BIT | CONFLICTING_BIT))
}

/// Returns the root of the second side of an equivocation.
pub fn derive_conflicting_root(root: &Hash) -> Hash {
    build_root(get_tag(root) ^ CONFLICTING_BIT)
}

/// Returns all chunks of the committed witness, as its producer has them.
pub fn build_chunks(commitment: &Commitment) -> Vec<VerifiedChunk> {
    (0..).map_while(|index| Chunk::from_commitment(commitment, index)).map(VerifiedChunk).collect()
}

/// Stands for hashing the bytes that a client receives.
#[derive(Default)]
pub struct ContentHasher {
    tag: Option<u32>,
    chunk_count: u32,
    len: u64,
}

impl ContentHasher {
    pub fn append_chunk(&mut self, VerifiedChunk(chunk): &VerifiedChunk) {
        let tag = self.tag.get_or_insert(chunk.tag);
        if chunk.tag != *tag || chunk.index != self.chunk_count {
            *tag = INVALID_TAG;
        }
        self.chunk_count += 1;
        self.len += u64::from(chunk.len);
    }

    pub fn get_chunk_count(&self) -> u32 {
        self.chunk_count
    }

    pub fn get_content(&self) -> Content {
        Content { len: self.len, root: build_root(self.tag.unwrap_or(INVALID_TAG)).0 }
    }
}

impl ChunkScheme for SymbolicChunks {
    type Raw = Chunk;
    type Verified = VerifiedChunk;

    fn verify_chunk(commitment: &Commitment, chunk: Chunk) -> Result<VerifiedChunk, ChunkError> {
        let (index, chunk_count) = (chunk.index, commitment.get_chunk_count());
        if index >= chunk_count {
            Err(ChunkError::IndexOutOfRange { index, chunk_count })
        } else if chunk.matches_commitment(commitment) {
            Ok(VerifiedChunk(chunk))
        } else {
            Err(ChunkError::RootMismatch { index })
        }
    }

    fn to_raw(chunk: &VerifiedChunk) -> Chunk {
        chunk.0
    }

    fn get_index(chunk: &Chunk) -> u32 {
        chunk.index
    }

    fn get_encoded_len(chunk: &Chunk) -> usize {
        (chunk.len + chunk.path_len) as usize
    }
}

impl TamperScheme for SymbolicChunks {
    fn corrupt_chunk(chunk: Chunk) -> Chunk {
        Chunk { tag: chunk.tag | CORRUPTED_BIT, ..chunk }
    }

    fn build_junk_chunk(index: u32) -> Chunk {
        Chunk { tag: INVALID_TAG, index, len: CHUNK_LEN as u32, path_len: INVALID_PATH_LEN }
    }

    fn build_conflicting_body(
        commitment: &Commitment,
        _: &[VerifiedChunk],
    ) -> (Hash, Vec<VerifiedChunk>) {
        let witness_root = derive_conflicting_root(&commitment.witness_root);
        (witness_root, build_chunks(&Commitment { witness_root, ..*commitment }))
    }
}
