//! Times splitting and verifying a 60 MiB witness. Run with `--release`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use witness_commitment::{CHUNK_LEN, Commitment, Hash, SecretKey, split_witness, verify_chunk};

const WITNESS_LEN: usize = 60 << 20;
const RUN_COUNT: usize = 21;

fn print_duration<T>(name: &str, mut operation: impl FnMut() -> T) {
    let mut durations = [Duration::ZERO; RUN_COUNT].map(|_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    durations.sort();
    println!(
        "{name}: median {:.2?}, worst {:.2?}",
        durations[RUN_COUNT / 2],
        durations[RUN_COUNT - 1]
    );
}

fn main() {
    let mut witness = vec![0; WITNESS_LEN];
    blake3::Hasher::new().finalize_xof().fill(&mut witness);
    let witness = Bytes::from(witness);
    let (witness_root, chunks) = split_witness(witness.clone());
    let chain_id = "farrow-1".parse().expect("the chain ID is valid");
    let secret_key = SecretKey::from_bytes([1; 32]);
    let producer = secret_key.get_public_key();
    let commitment = Commitment {
        height: 1,
        block_hash: Hash([0; 32]),
        witness_len: WITNESS_LEN as u64,
        witness_root,
        producer,
    };
    let announcement = commitment.sign(&chain_id, &secret_key);

    let path_len_total: usize = chunks.iter().map(|chunk| chunk.get_path().len()).sum();
    println!("{} chunks of {CHUNK_LEN} bytes, {path_len_total} bytes of paths", chunks.len());
    print_duration("blake3::hash", || blake3::hash(&witness));
    print_duration("split_witness", || split_witness(witness.clone()));
    print_duration("verify_chunk, all chunks", || {
        for chunk in &chunks {
            black_box(verify_chunk(&commitment, chunk.to_raw()).expect("the chunk is valid"));
        }
    });
    print_duration("Announcement::verify", || announcement.verify(&chain_id));
}
