//! Witness bytes that can be checked without a copy of the original.
//!
//! A witness is pseudorandom bytes followed by a checksum: the hash of those bytes and the block's
//! hash. "Executing" it verifies the checksum, so every byte counts, and a witness of another block
//! fails too.

use witness_adversary::alter_witness;
use witness_checker::Content;
use witness_commitment::{CHUNK_LEN, RawChunk};
use witness_scenario::{Block, ProducerFault};

const CHECKSUM_LEN: usize = blake3::OUT_LEN;

/// Fills `bytes` with the block's witness. That of an `invalid_witness` block has a wrong checksum.
pub fn generate_witness(block: &Block, bytes: &mut [u8]) -> Content {
    let (payload, checksum) = bytes.split_at_mut(bytes.len() - CHECKSUM_LEN);
    blake3::Hasher::new_keyed(&block.witness_seed).finalize_xof().fill(payload);
    let mut hasher = blake3::Hasher::new();
    checksum.copy_from_slice(&compute_checksum(block, hasher.update(payload)));
    if block.fault == Some(ProducerFault::InvalidWitness) {
        checksum[0] ^= 1;
    }
    Content { root: hasher.update(checksum).finalize().into(), len: bytes.len() as u64 }
}

/// Returns the length and BLAKE3 hash of `bytes`, and whether they are valid. Both sides of an
/// equivocation are: its only offense is the second signature.
pub fn execute_witness(block: &Block, bytes: &[u8]) -> (Content, bool) {
    let (content, is_valid) = hash_and_verify_checksum(block, bytes);
    if is_valid || block.fault != Some(ProducerFault::Equivocate) {
        return (content, is_valid);
    }
    let mut other_side = bytes.to_vec();
    alter_witness(&mut other_side);
    (content, hash_and_verify_checksum(block, &other_side).1)
}

/// Reads `bytes` once for both results.
fn hash_and_verify_checksum(block: &Block, bytes: &[u8]) -> (Content, bool) {
    let (payload, checksum) = bytes.split_at(bytes.len().saturating_sub(CHECKSUM_LEN));
    let mut hasher = blake3::Hasher::new();
    let is_valid = compute_checksum(block, hasher.update(payload)) == checksum;
    (Content { root: hasher.update(checksum).finalize().into(), len: bytes.len() as u64 }, is_valid)
}

/// Whether the chunk's bytes are those of [`generate_witness`]. The checksum is not compared, nor is
/// the first byte, in which the two sides of an equivocation differ.
pub fn is_published_chunk(block: &Block, chunk: &RawChunk) -> bool {
    let offset = u64::from(chunk.index) * CHUNK_LEN as u64;
    let payload_len =
        block.witness_len.saturating_sub(offset + CHECKSUM_LEN as u64).min(CHUNK_LEN as u64);
    let mut expected = vec![0; payload_len as usize];
    let mut generator = blake3::Hasher::new_keyed(&block.witness_seed).finalize_xof();
    generator.set_position(offset);
    generator.fill(&mut expected);
    let start = usize::from(offset == 0 && block.fault == Some(ProducerFault::Equivocate));
    chunk.bytes.get(start..expected.len()) == expected.get(start..)
}

fn compute_checksum(block: &Block, payload_hasher: &blake3::Hasher) -> [u8; CHECKSUM_LEN] {
    blake3::keyed_hash(&block.block_hash, payload_hasher.finalize().as_bytes()).into()
}

#[cfg(test)]
mod tests {
    use witness_scenario::Plan;

    use super::*;

    #[test]
    fn recognizes_the_chunks_of_a_generated_witness() {
        let scenario = "chain.witness_kib = [100]\n[[groups]]\nregion = 'eu'\nnode_count = 2";
        let blocks = Plan::parse(scenario).unwrap().blocks;
        let mut bytes = vec![0; 100 << 10];
        generate_witness(&blocks[0], &mut bytes);
        for chunk in witness_commitment::split_witness(bytes.into()).1 {
            assert!(is_published_chunk(&blocks[0], &chunk.to_raw()));
            assert!(!is_published_chunk(&blocks[1], &chunk.to_raw()));
        }
    }

    #[test]
    fn rejects_altered_truncated_and_foreign_bytes() {
        let plan = Plan::parse(
            "[chain]\n[[groups]]\nregion = 'eu'\nnode_count = 2\n\
             [[producer_faults]]\nkind = 'invalid_witness'\nblock_index = 1\n\
             [[producer_faults]]\nkind = 'equivocate'\nblock_index = 3",
        )
        .unwrap();
        let mut bytes = vec![0; 5000];
        let content = generate_witness(&plan.blocks[0], &mut bytes);
        assert_eq!(content.root, *blake3::hash(&bytes).as_bytes());
        assert_eq!(execute_witness(&plan.blocks[0], &bytes), (content, true));
        assert!(!execute_witness(&plan.blocks[2], &bytes).1);
        assert!(!execute_witness(&plan.blocks[0], &bytes[..10]).1);
        bytes[2500] ^= 1;
        assert!(!execute_witness(&plan.blocks[0], &bytes).1);

        let content = generate_witness(&plan.blocks[1], &mut bytes);
        assert_eq!(execute_witness(&plan.blocks[1], &bytes), (content, false));

        generate_witness(&plan.blocks[3], &mut bytes);
        alter_witness(&mut bytes);
        assert!(execute_witness(&plan.blocks[3], &bytes).1);
        bytes[2500] ^= 1;
        assert!(!execute_witness(&plan.blocks[3], &bytes).1);
    }
}
