//! Blocks with pseudorandom witnesses, and the checks of a relay's answers.

use anyhow::{Result, ensure};
use bytes::Bytes;
use witness_client::Client;
use witness_client::types::Hash;

pub struct Block {
    pub height: u64,
    pub block_hash: Hash,
    pub witness: Bytes,
}

impl Block {
    /// No two heights have the same bytes.
    pub fn generate(height: u64, witness_len: usize) -> Self {
        let block_hash = Hash(blake3::hash(&height.to_le_bytes()).into());
        let mut witness = vec![0; witness_len];
        blake3::Hasher::new_keyed(&block_hash.0).finalize_xof().fill(&mut witness);
        Self { height, block_hash, witness: witness.into() }
    }

    pub fn verify_witness(&self, bytes: &[u8]) -> Result<()> {
        ensure!(bytes == self.witness, "the witness read at height {} is incorrect", self.height);
        Ok(())
    }

    pub async fn verify_commitment(&self, client: &Client) -> Result<()> {
        let body = client.get_commitment(self.height, self.block_hash).await?;
        let root = body.announcement.commitment.witness_root;
        ensure!(
            blake3::hash(&self.witness) == root.0,
            "witness_root {root} at height {} is not the witness's hash",
            self.height
        );
        Ok(())
    }
}
