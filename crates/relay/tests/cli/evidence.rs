//! `evidence verify`.

use std::process::Command;

use tempfile::TempDir;
use witness_commitment::{Announcement, Commitment, Hash, SecretKey};
use witness_protocol::{Equivocation, Evidence, Offense};

use crate::{build_command, expect_failure, expect_success};

fn sign_commitment(witness_root: u8) -> Announcement {
    let key = SecretKey::from_bytes([1; 32]);
    let commitment = Commitment {
        height: 7,
        block_hash: Hash([2; 32]),
        witness_len: 100,
        witness_root: Hash([witness_root; 32]),
        producer: key.get_public_key(),
    };
    *commitment.sign(&"farrow-1".parse().unwrap(), &key)
}

fn build_verification(directory: &TempDir, evidence: &Evidence) -> Command {
    let text = serde_json::to_string(evidence).unwrap();
    std::fs::write(directory.path().join("item.json"), text).unwrap();
    build_command(directory, "evidence verify item.json")
}

#[test]
fn verifies_only_a_signed_conflict_of_the_named_offender() {
    let directory = tempfile::tempdir().unwrap();
    let (first, second) = (sign_commitment(3), sign_commitment(4));
    let proof = Evidence {
        id: 1,
        chain_id: "farrow-1".parse().unwrap(),
        offender: first.commitment.producer,
        is_proof: true,
        offense: Offense::Equivocation(Equivocation { first, second }),
    };
    assert!(expect_success(&mut build_verification(&directory, &proof)).contains("height 7"));

    let pair_with = |second| Offense::Equivocation(Equivocation { first, second });
    let forged = Announcement { signature: first.signature, ..second };
    let other_key = SecretKey::from_bytes([9; 32]).get_public_key();
    for (item, expected_message) in [
        (Evidence { offense: pair_with(first), ..proof.clone() }, "the same witness_len"),
        (Evidence { offense: pair_with(forged), ..proof.clone() }, "signature is not valid"),
        (
            Evidence { chain_id: "other".parse().unwrap(), ..proof.clone() },
            "signature is not valid",
        ),
        (Evidence { offender: other_key, ..proof.clone() }, "is not the signer"),
        (
            Evidence { offense: Offense::InvalidWitness { commitment: first }, ..proof.clone() },
            "proves nothing to a third party",
        ),
    ] {
        expect_failure(&mut build_verification(&directory, &item), 1, expected_message);
    }
}
