//! Recomputes the test vectors that `docs/commitment.md` publishes.

use serde_json::Value;
use witness_commitment::{Commitment, Hash, SecretKey, split_witness};

#[test]
fn reproduces_published_ed25519_vectors() {
    check_vectors(include_str!("vectors.json"), 5);
}

#[test]
fn reproduces_published_secp256k1_vectors() {
    check_vectors(include_str!("vectors-secp256k1.json"), 6);
}

fn check_vectors(json: &str, expected_count: usize) {
    let vectors: Vec<Value> = serde_json::from_str(json).unwrap();
    assert_eq!(vectors.len(), expected_count);
    for vector in vectors {
        let get_text = |name: &str| vector[name].as_str().unwrap();
        let witness_len = vector["witness_len"].as_u64().unwrap();
        let (witness_root, chunks) =
            split_witness((0..witness_len).map(|offset| (offset % 251) as u8).collect());
        let secret_key: SecretKey = get_text("secret_key").parse().unwrap();
        let chain_id = get_text("chain_id").parse().unwrap();
        let commitment = Commitment {
            height: vector["height"].as_u64().unwrap(),
            block_hash: get_text("block_hash").parse::<Hash>().unwrap(),
            witness_len,
            witness_root,
            producer: secret_key.get_public_key(),
        };
        let announcement = commitment.sign(&chain_id, &secret_key);

        assert_eq!(*announcement, serde_json::from_value(vector.clone()).unwrap());
        assert_eq!(announcement.verify(&chain_id), Ok(announcement));
        assert_eq!(commitment.producer.to_string(), get_text("producer"));
        assert_eq!(secret_key.format_secret(), get_text("secret_key"));
        assert_eq!(
            hex::encode(commitment.encode_signed_message(&chain_id)),
            get_text("signed_message")
        );
        assert_eq!(hex::encode(announcement.encode()), get_text("announcement"));
        assert_eq!(commitment.compute_id().to_string(), get_text("commitment_id"));
        let paths: Value = chunks.iter().map(|chunk| hex::encode(chunk.get_path())).collect();
        assert_eq!(paths, vector["paths"]);
    }
}
