//! The operations on chunks that no honest node needs.

use bytes::Bytes;
use witness_commitment::{CHUNK_LEN, Commitment, Hash, RawChunk, VerifiedChunk, split_witness};
use witness_protocol::{Blake3Chunks, ChunkScheme};

static INVALID_BYTES: [u8; CHUNK_LEN] = [0xa5; CHUNK_LEN];

pub trait TamperScheme: ChunkScheme {
    /// Returns a chunk with the same index and length that fails verification.
    fn corrupt_chunk(chunk: Self::Raw) -> Self::Raw;
    /// Returns a chunk of full length that belongs to no witness.
    fn build_junk_chunk(index: u32) -> Self::Raw;
    /// Returns the root and the chunks of another witness of the same length.
    fn build_conflicting_body(
        commitment: &Commitment,
        chunks: &[Self::Verified],
    ) -> (Hash, Vec<Self::Verified>);
}

/// Turns a witness into the second side of its equivocation, by inverting the first byte.
pub fn alter_witness(witness: &mut [u8]) {
    if let Some(first_byte) = witness.first_mut() {
        *first_byte = !*first_byte;
    }
}

impl TamperScheme for Blake3Chunks {
    fn corrupt_chunk(chunk: RawChunk) -> RawChunk {
        let mut bytes = chunk.bytes.to_vec();
        // Another byte than in `alter_witness`, unless the chunk has only one.
        let middle = bytes.len() / 2;
        alter_witness(&mut bytes[middle..]);
        RawChunk { bytes: bytes.into(), ..chunk }
    }

    fn build_junk_chunk(index: u32) -> RawChunk {
        // A witness of 513 to 1,024 chunks has paths of 10 nodes, so this one reaches the hashing.
        let path = Bytes::from_static(&INVALID_BYTES[..10 * 32]);
        RawChunk::new(index, path, Bytes::from_static(&INVALID_BYTES))
    }

    fn build_conflicting_body(
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
    ) -> (Hash, Vec<VerifiedChunk>) {
        let mut witness = Vec::with_capacity(commitment.witness_len as usize);
        chunks.iter().for_each(|chunk| witness.extend_from_slice(chunk.get_bytes()));
        alter_witness(&mut witness);
        split_witness(witness.into())
    }
}
