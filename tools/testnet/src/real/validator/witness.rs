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
/// BLAKE3 uses all SIMD lanes only for aligned input of this length.
const HASH_BATCH_LEN: usize = 16 << 10;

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

/// Hashes a witness as it arrives, so a read needs no witness-sized buffer and takes no page fault.
pub struct WitnessChecker<'a> {
    block: &'a Block,
    payload_len: u64,
    hasher: blake3::Hasher,
    /// Hashes the other side of an equivocation. Both are valid: the offense is the second signature.
    other_side_hasher: Option<blake3::Hasher>,
    /// Payload that does not fill a batch yet.
    partial_batch: Vec<u8>,
    checksum: Vec<u8>,
}

impl<'a> WitnessChecker<'a> {
    /// `witness_len` is the length that the relay states.
    pub fn new(block: &'a Block, witness_len: u64) -> Self {
        let is_equivocated = block.fault == Some(ProducerFault::Equivocate);
        Self {
            block,
            payload_len: witness_len.saturating_sub(CHECKSUM_LEN as u64),
            hasher: blake3::Hasher::new(),
            other_side_hasher: is_equivocated.then(blake3::Hasher::new),
            partial_batch: Vec::new(),
            checksum: Vec::new(),
        }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        let missing_len = self.payload_len - self.hasher.count() - self.partial_batch.len() as u64;
        let (payload, checksum) = bytes.split_at(missing_len.min(bytes.len() as u64) as usize);
        self.checksum.extend_from_slice(checksum);
        let gap_len = (HASH_BATCH_LEN - self.partial_batch.len()) % HASH_BATCH_LEN;
        let (gap, payload) = payload.split_at(gap_len.min(payload.len()));
        self.partial_batch.extend_from_slice(gap);
        if self.partial_batch.len() == HASH_BATCH_LEN {
            self.hash_partial_batch();
        }
        let (batches, rest) = payload.split_at(payload.len() - payload.len() % HASH_BATCH_LEN);
        self.hash_payload(batches);
        self.partial_batch.extend_from_slice(rest);
    }

    /// Returns the length and BLAKE3 hash of all bytes, and whether they are valid.
    pub fn finish_witness(&mut self) -> (Content, bool) {
        self.hash_partial_batch();
        let mut hashers = std::iter::once(&self.hasher).chain(&self.other_side_hasher);
        let is_valid = hashers.any(|hasher| compute_checksum(self.block, hasher) == *self.checksum);
        let root = self.hasher.update(&self.checksum).finalize().into();
        (Content { root, len: self.hasher.count() }, is_valid)
    }

    fn hash_partial_batch(&mut self) {
        let mut batch = std::mem::take(&mut self.partial_batch);
        self.hash_payload(&batch);
        batch.clear();
        self.partial_batch = batch;
    }

    fn hash_payload(&mut self, payload: &[u8]) {
        match &mut self.other_side_hasher {
            Some(hasher) if hasher.count() == 0 => {
                let mut other_side = payload.to_vec();
                alter_witness(&mut other_side);
                hasher.update(&other_side);
            }
            Some(hasher) => _ = hasher.update(payload),
            None => {}
        }
        self.hasher.update(payload);
    }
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

    /// Expects the same result from pieces of any length.
    fn execute_witness(block: &Block, bytes: &[u8]) -> (Content, bool) {
        let results = [1, 31, 10_000, HASH_BATCH_LEN, 40_000, usize::MAX].map(|piece_len| {
            let mut checker = WitnessChecker::new(block, bytes.len() as u64);
            bytes.chunks(piece_len).for_each(|piece| checker.append_bytes(piece));
            checker.finish_witness()
        });
        assert_eq!(results, [results[0]; 6]);
        results[0]
    }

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
        let mut bytes = vec![0; 100_000];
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
