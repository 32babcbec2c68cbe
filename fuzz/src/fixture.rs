//! Valid keys, commitments and chunks, computed once.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use witness_commitment::{
    CHUNK_LEN, ChainId, Commitment, CommitmentId, Hash, PublicKey, SecretKey, VerifiedAnnouncement,
    VerifiedChunk, split_witness,
};
use witness_protocol::{Roster, RosterNode, sign_roster};

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

pub struct Fixture {
    pub chain_id: ChainId,
    pub producers: [PublicKey; 2],
    /// Siblings, conflicts, both signers and extreme heights.
    pub witnesses: Vec<Witness>,
    /// Two regions. Node `index` has the identity `[index; 32]`.
    pub roster: Arc<Roster>,
    /// The next version, signed by the first producer as the authority.
    pub signed_roster: Roster,
}

pub struct Witness {
    pub announcement: VerifiedAnnouncement,
    pub id: CommitmentId,
    pub bytes: Bytes,
    pub chunks: Vec<VerifiedChunk>,
}

/// A key that begins with zeros would be a secp256k1 address, which no roster may list.
pub fn build_identity(index: u8) -> PublicKey {
    PublicKey([index + 1; 32])
}

impl Fixture {
    fn new() -> Self {
        let chain_id: ChainId = "fuzz".parse().unwrap();
        let secret_keys = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let build_witness = |height, hash_byte, signer: usize, len: usize| {
            let bytes: Bytes = (0..len).map(|index| (index % 251) as u8).collect();
            let (witness_root, chunks) = split_witness(bytes.clone());
            let commitment = Commitment {
                height,
                block_hash: Hash([hash_byte; 32]),
                witness_len: len as u64,
                witness_root,
                producer: secret_keys[signer].get_public_key(),
            };
            let announcement = commitment.sign(&chain_id, &secret_keys[signer]);
            Witness { announcement, id: commitment.compute_id(), bytes, chunks }
        };
        let mut witnesses = vec![
            build_witness(1, 1, 0, 2 * CHUNK_LEN + 1),
            build_witness(1, 1, 0, 100),
            build_witness(1, 1, 1, CHUNK_LEN + 1),
            build_witness(2, 1, 0, 70 * CHUNK_LEN),
            build_witness(2, 1, 0, 1),
            build_witness(3, 1, 0, 0),
            build_witness(0, 1, 0, 1),
            build_witness(u64::MAX, 1, 0, 1),
        ];
        witnesses.extend((2..10).map(|hash_byte| build_witness(1, hash_byte, 0, 10)));
        witnesses.extend((3..11).map(|height| build_witness(height, 2, 0, CHUNK_LEN + 1)));
        let nodes = (0..16).map(|index| {
            RosterNode::new(
                build_identity(index),
                format!("node{index}:7400"),
                format!("region-{}", index % 2),
                1000,
            )
        });
        let roster = Arc::new(Roster { version: 1, nodes: nodes.collect(), ..Roster::default() });
        let mut signed_roster = Roster { version: 2, ..Roster::clone(&roster) };
        signed_roster.nodes.drain(2..4);
        sign_roster(&mut signed_roster, &chain_id, &secret_keys[0]);
        let producers = secret_keys.each_ref().map(SecretKey::get_public_key);
        Self { chain_id, producers, witnesses, roster, signed_roster }
    }

    pub fn get_witness(&self, selector: u8) -> &Witness {
        &self.witnesses[usize::from(selector) % self.witnesses.len()]
    }
}
