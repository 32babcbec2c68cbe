//! The representation of chunks.

use witness_commitment::{ChunkError, Commitment, RawChunk, VerifiedChunk, verify_chunk};

/// The representation of chunks: real bytes in the daemon, symbols in the simulator.
pub trait ChunkScheme: Send + 'static {
    /// A chunk as received from a peer or read from disk.
    type Raw: Clone + Send + std::fmt::Debug;
    /// A chunk that matches its commitment. Only these are cached, served and delivered.
    type Verified: Clone + Send + std::fmt::Debug;

    fn verify_chunk(
        commitment: &Commitment,
        chunk: Self::Raw,
    ) -> Result<Self::Verified, ChunkError>;
    fn to_raw(chunk: &Self::Verified) -> Self::Raw;
    fn get_index(chunk: &Self::Raw) -> u32;
    /// Returns the length of the witness bytes plus the length of the Merkle path.
    fn get_encoded_len(chunk: &Self::Raw) -> usize;
}

/// Real bytes, verified with BLAKE3 Merkle paths.
#[derive(Clone, Copy, Debug)]
pub struct Blake3Chunks;

impl ChunkScheme for Blake3Chunks {
    type Raw = RawChunk;
    type Verified = VerifiedChunk;

    fn verify_chunk(commitment: &Commitment, chunk: RawChunk) -> Result<VerifiedChunk, ChunkError> {
        verify_chunk(commitment, chunk)
    }

    fn to_raw(chunk: &VerifiedChunk) -> RawChunk {
        chunk.to_raw()
    }

    fn get_index(chunk: &RawChunk) -> u32 {
        chunk.index
    }

    fn get_encoded_len(chunk: &RawChunk) -> usize {
        chunk.bytes.len() + chunk.path.len()
    }
}
