//! The content of a gossipsub message: consecutive chunks of one witness, with their Merkle paths.
//!
//! Layout: block index (u32), index of the first chunk (u32), then the path and bytes of each chunk.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use witness_commitment::{
    CHUNK_LEN, Commitment, Hash, PATH_LEN_MAX, PublicKey, RawChunk, VerifiedChunk, verify_chunk,
};

/// The header identifies a message, so it serves as the message ID and no duplicate is hashed.
pub const HEADER_LEN: usize = 8;

/// Returns an upper bound on the length of a message of `chunk_count` chunks.
pub fn get_len_max(chunk_count: usize) -> usize {
    HEADER_LEN + chunk_count * (PATH_LEN_MAX + CHUNK_LEN)
}

/// Returns what a receiver knows ahead about a block. Nothing is signed or announced.
pub fn build_commitment(block_index: u32, witness: &[u8]) -> Commitment {
    Commitment {
        height: block_index.into(),
        block_hash: Hash([0; 32]),
        witness_len: witness.len() as u64,
        witness_root: Hash(blake3::hash(witness).into()),
        producer: PublicKey([0; 32]),
    }
}

/// Encodes consecutive `chunks`, of which there must be at least one.
pub fn encode_message(block_index: u32, chunks: &[VerifiedChunk]) -> Vec<u8> {
    let mut message = Vec::with_capacity(get_len_max(chunks.len()));
    message.put_u32(block_index);
    message.put_u32(chunks[0].get_index());
    for chunk in chunks {
        message.put_slice(chunk.get_path());
        message.put_slice(chunk.get_bytes());
    }
    message
}

/// Verifies every chunk of `message`. Returns the block index and the number of chunks.
pub fn verify_message(commitments: &[Commitment], mut message: Bytes) -> Result<(u32, u32)> {
    let (block_index, first_index) = (message.try_get_u32()?, message.try_get_u32()?);
    let commitment =
        commitments.get(block_index as usize).context("the block index is out of range")?;
    let mut index = first_index;
    while !message.is_empty() {
        let lens = commitment.get_path_len(index).zip(commitment.get_chunk_len(index));
        let (path_len, chunk_len) = lens.context("a chunk index is out of range")?;
        ensure!(message.len() >= path_len + chunk_len, "chunk {index} is truncated");
        let (path, bytes) = (message.split_to(path_len), message.split_to(chunk_len));
        verify_chunk(commitment, RawChunk::new(index, path, bytes))?;
        index += 1;
    }
    Ok((block_index, index - first_index))
}
