//! Chunks and paths, checked against `blake3::hash`.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use witness_commitment::{
    CHUNK_LEN, ChunkError, Commitment, Hash, PATH_LEN_MAX, PublicKey, RawChunk, SplitError,
    assemble_witness, hash_chunk, split_witness, verify_chunk,
};

fn generate_witness(seed: u64, len: usize) -> Bytes {
    let mut witness = vec![0; len];
    blake3::Hasher::new().update(&seed.to_be_bytes()).finalize_xof().fill(&mut witness);
    witness.into()
}

/// The root comes from the reference, not from the code under test.
fn build_commitment(witness: &[u8]) -> Commitment {
    Commitment {
        height: 1,
        block_hash: Hash([1; 32]),
        witness_len: witness.len() as u64,
        witness_root: Hash(blake3::hash(witness).into()),
        producer: PublicKey([2; 32]),
    }
}

fn select_chunk(seed: u64, len: usize, selector: Index) -> (Commitment, RawChunk) {
    let witness = generate_witness(seed, len);
    (build_commitment(&witness), selector.get(&split_witness(witness).1).to_raw())
}

fn flip_bit(bytes: &Bytes, selector: Index) -> Bytes {
    let bit_index = selector.index(8 * bytes.len());
    let mut bytes = bytes.to_vec();
    bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    bytes.into()
}

fn assert_round_trip(witness: Bytes) {
    let commitment = build_commitment(&witness);
    let (root, chunks) = split_witness(witness.clone());
    assert_eq!(root, commitment.witness_root, "witness_len is {}", witness.len());
    assert_eq!(chunks.len(), commitment.get_chunk_count() as usize);
    for (chunk, expected_bytes) in chunks.iter().zip(witness.chunks(CHUNK_LEN)) {
        assert!(chunk.get_bytes() == expected_bytes);
        assert_eq!(
            verify_chunk(&commitment, chunk.to_raw()).as_ref(),
            Ok(chunk),
            "witness_len is {}",
            witness.len()
        );
    }
}

#[test]
fn matches_blake3_around_every_chunk_and_tree_boundary() {
    let witness = generate_witness(0, 1026 * CHUNK_LEN);
    let subtree_boundaries =
        (6..=10).flat_map(|level| [(1 << level) - 1, 1 << level, (1 << level) + 1]);
    for chunk_count in (0..=40).chain(subtree_boundaries).chain([960]) {
        // 64 and 1,024 bytes are BLAKE3's own block and chunk lengths.
        let offsets: &[isize] = if chunk_count <= 4 {
            &[-1025, -1024, -1, 0, 1, 63, 64, 65, 1023, 1024, 1025]
        } else {
            &[-1, 0, 1]
        };
        for len in offsets
            .iter()
            .filter_map(|offset| (chunk_count * CHUNK_LEN).checked_add_signed(*offset))
        {
            assert_round_trip(witness.slice(..len));
        }
    }
}

#[test]
fn rejects_missing_repeated_and_short_chunks() {
    let assemble = |layout: &[(u32, usize)]| {
        assemble_witness(
            layout.iter().map(|&(index, len)| hash_chunk(index, vec![0; len].into())).collect(),
        )
    };
    assert_eq!(assemble(&[(1, 1)]), Err(SplitError::UnexpectedIndex { expected: 0, actual: 1 }));
    assert_eq!(
        assemble(&[(0, CHUNK_LEN), (2, 1)]),
        Err(SplitError::UnexpectedIndex { expected: 1, actual: 2 })
    );
    assert_eq!(
        assemble(&[(0, CHUNK_LEN); 2]),
        Err(SplitError::UnexpectedIndex { expected: 1, actual: 0 })
    );
    assert_eq!(assemble(&[(0, 1024), (1, 1)]), Err(SplitError::ShortChunk { index: 0, len: 1024 }));
}

#[test]
fn rejects_interior_nodes_as_witness_bytes() {
    let witness = generate_witness(0, 2 * CHUNK_LEN);
    let (_, chunks) = split_witness(witness.clone());
    let bytes = Bytes::from([&chunks[1].get_path()[..], &chunks[0].get_path()[..]].concat());
    let commitment = Commitment { witness_len: 64, ..build_commitment(&witness) };
    let result = verify_chunk(&commitment, RawChunk::new(0, Bytes::new(), bytes));
    assert_eq!(result, Err(ChunkError::RootMismatch { index: 0 }));
}

#[test]
fn rejects_extreme_lengths_and_indexes_without_panicking() {
    let len_at_count_max = u64::from(u32::MAX) * CHUNK_LEN as u64;
    for witness_len in
        [0, 1, len_at_count_max - 1, len_at_count_max, len_at_count_max + 1, 1 << 63, u64::MAX]
    {
        let commitment = Commitment { witness_len, ..build_commitment(&[]) };
        let chunk_count = commitment.get_chunk_count();
        assert_eq!(chunk_count == u32::MAX, witness_len > 1);
        for index in [0, 1, 1 << 31, u32::MAX - 1, u32::MAX] {
            let path = Bytes::from(vec![0; commitment.get_path_len(index).unwrap_or(0)]);
            let bytes = vec![0; commitment.get_chunk_len(index).unwrap_or(0)].into();
            assert!(path.len() <= PATH_LEN_MAX || witness_len > len_at_count_max);
            let expected = if index < chunk_count {
                ChunkError::RootMismatch { index }
            } else {
                ChunkError::IndexOutOfRange { index, chunk_count }
            };
            assert_eq!(verify_chunk(&commitment, RawChunk::new(index, path, bytes)), Err(expected));
        }
    }
}

const LEN_MAX: usize = 20 * CHUNK_LEN;

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 128,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn matches_blake3_for_any_length(seed: u64, len in 1..LEN_MAX) {
        assert_round_trip(generate_witness(seed, len));
    }

    #[test]
    fn assembles_chunks_in_any_order(seed: u64, len in 1..LEN_MAX) {
        let witness = generate_witness(seed, len);
        let mut pieces: Vec<_> = (0..).zip(witness.chunks(CHUNK_LEN)).collect();
        pieces.sort_by_key(|(_, bytes)| bytes[0]);
        let chunks = pieces.iter().map(|&(index, bytes)| hash_chunk(index, witness.slice_ref(bytes))).collect();
        prop_assert_eq!(assemble_witness(chunks), Ok(split_witness(witness)));
    }

    #[test]
    fn rejects_flipped_bit(seed: u64, len in 1..LEN_MAX, chunk_selector: Index, bit_selector: Index) {
        let (commitment, chunk) = select_chunk(seed, len, chunk_selector);
        let expected = Err(ChunkError::RootMismatch { index: chunk.index });
        let bytes = flip_bit(&chunk.bytes, bit_selector);
        prop_assert_eq!(&verify_chunk(&commitment, RawChunk { bytes, ..chunk.clone() }), &expected);
        if !chunk.path.is_empty() {
            let path = flip_bit(&chunk.path, bit_selector);
            prop_assert_eq!(&verify_chunk(&commitment, RawChunk { path, ..chunk }), &expected);
        }
    }

    #[test]
    fn uses_an_earlier_hash_only_for_its_own_index_and_bytes(seed: u64, len in 1..LEN_MAX, selector: Index, bit_selector: Index) {
        let (commitment, chunk) = select_chunk(seed, len, selector);
        let hash_bytes = |mut chunk: RawChunk| { chunk.hash_bytes(); chunk };
        let (hashed, expected) = (hash_bytes(chunk.clone()), verify_chunk(&commitment, chunk.clone()));
        prop_assert!(expected.is_ok() && hashed.hashed.is_some());
        prop_assert_eq!(&verify_chunk(&commitment, hashed.clone()), &expected);

        let altered = RawChunk { bytes: flip_bit(&chunk.bytes, bit_selector), ..hashed };
        prop_assert!(verify_chunk(&commitment, altered.clone()).is_err());
        prop_assert!(verify_chunk(&commitment, hash_bytes(altered)).is_err());
        let moved = hash_bytes(RawChunk { index: u32::MAX, ..chunk.clone() });
        prop_assert_eq!(&verify_chunk(&commitment, RawChunk { index: chunk.index, ..moved }), &expected);
        for bytes in [Bytes::new(), vec![0; CHUNK_LEN + 1].into()] {
            prop_assert_eq!(hash_bytes(RawChunk { bytes, ..chunk.clone() }).hashed, None);
        }
    }

    #[test]
    fn rejects_other_index(seed: u64, len in 1..LEN_MAX, selector: Index) {
        let (commitment, chunk) = select_chunk(seed, len, selector);
        for index in (0..=commitment.get_chunk_count()).filter(|index| *index != chunk.index) {
            let result = verify_chunk(&commitment, RawChunk { index, ..chunk.clone() });
            prop_assert!(result.is_err());
        }
    }

    #[test]
    fn rejects_other_chunk_or_path_length(seed: u64, len in 1..LEN_MAX, selector: Index) {
        let (commitment, chunk) = select_chunk(seed, len, selector);
        let index = chunk.index;
        let resize = |bytes: &Bytes, len| bytes.iter().copied().chain(std::iter::repeat(0)).take(len).collect();
        for change in [-32, -1, 1, 32] {
            let expected = chunk.bytes.len();
            if let Some(actual) = expected.checked_add_signed(change) {
                let result = verify_chunk(&commitment, RawChunk { bytes: resize(&chunk.bytes, actual), ..chunk.clone() });
                prop_assert_eq!(result, Err(ChunkError::InvalidLength { index, expected, actual }));
            }
            let expected = chunk.path.len();
            if let Some(actual) = expected.checked_add_signed(change) {
                let result = verify_chunk(&commitment, RawChunk { path: resize(&chunk.path, actual), ..chunk.clone() });
                prop_assert_eq!(result, Err(ChunkError::InvalidPathLength { index, expected, actual }));
            }
        }
    }

    #[test]
    fn never_completes_witness_with_wrong_length(seed: u64, len in 1..LEN_MAX, signed_len in 1..LEN_MAX) {
        prop_assume!(len != signed_len);
        let witness = generate_witness(seed, len);
        let commitment = Commitment { witness_len: signed_len as u64, ..build_commitment(&witness) };
        let last_index = commitment.get_chunk_count() - 1;
        for chunk in split_witness(witness).1 {
            let result = verify_chunk(&commitment, RawChunk { index: last_index, ..chunk.to_raw() });
            prop_assert!(result.is_err());
        }
    }
}
