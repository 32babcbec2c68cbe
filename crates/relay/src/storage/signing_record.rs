//! A producer key, and the durable record that keeps it from signing two witnesses for one block.
//!
//! The record is beside the key file, so it survives an emptied or restored data directory. Entries
//! at or below finality are replaced by one height, at or below which nothing is signed.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use parking_lot::Mutex;
use witness_commitment::{ChainId, Commitment, Hash, SecretKey, VerifiedAnnouncement};
use witness_protocol::BlockId;

use super::database::{Changes, Database, DatabaseError};
use crate::data_directory::format_chain_digest;

const FINALIZED_KEY: &str = "finalized";

#[derive(Debug, thiserror::Error)]
pub(crate) enum SignError {
    #[error("this block is already signed with witness_root {0}")]
    Conflict(Hash),
    #[error("the height is at or below finalized_height {0} of the signing record")]
    Finalized(u64),
    #[error("cannot write the signing record: {0}")]
    Storage(#[from] DatabaseError),
}

pub(crate) struct Signer {
    secret_key: SecretKey,
    chain_id: ChainId,
    /// Held from the check to the end of the commit.
    database: Mutex<Database>,
    /// Locked only briefly, so that a lookup does not wait for an fsync.
    state: Mutex<SignedState>,
}

#[derive(Default)]
struct SignedState {
    commitments: BTreeMap<BlockId, Commitment>,
    finalized_height: Option<u64>,
}

impl Signer {
    /// Opens or creates the record for the key in `key_file`. Each chain has its own.
    ///
    /// A damaged record is an error: an empty one could allow a second signature.
    pub(crate) fn open(
        key_file: &Path,
        secret_key: SecretKey,
        chain_id: &ChainId,
    ) -> anyhow::Result<Self> {
        let path =
            key_file.with_added_extension(format!("signed-{}.redb", format_chain_digest(chain_id)));
        let describe_file = || format!("cannot open the signing record {}", path.display());
        let mut database = Database::lock(path.clone()).with_context(describe_file)?;
        let mut state = SignedState::default();
        for (key, value) in database.load_rows().with_context(describe_file)? {
            if key == FINALIZED_KEY {
                state.finalized_height = Some(value.parse().with_context(describe_file)?);
            } else {
                let commitment = serde_json::from_str(&value).with_context(describe_file)?;
                state.commitments.insert(BlockId::from(&commitment), commitment);
            }
        }
        Ok(Self {
            secret_key,
            chain_id: chain_id.clone(),
            database: Mutex::new(database),
            state: Mutex::new(state),
        })
    }

    pub(crate) fn has_signed(&self, block: BlockId) -> bool {
        self.state.lock().commitments.contains_key(&block)
    }

    /// Records `commitment` durably and then signs it. Signing the same one again is allowed.
    pub(crate) fn sign_commitment(
        &self,
        commitment: Commitment,
        finalized_height: Option<u64>,
    ) -> Result<VerifiedAnnouncement, SignError> {
        let block = BlockId::from(&commitment);
        let mut database = self.database.lock();
        let state = self.state.lock();
        let finalized_height = finalized_height.max(state.finalized_height);
        let is_final = |block: &BlockId| Some(block.height) <= finalized_height;
        if let Some(finalized_height) = finalized_height.filter(|_| is_final(&block)) {
            return Err(SignError::Finalized(finalized_height));
        }
        if let Some(signed) = state.commitments.get(&block).filter(|signed| **signed != commitment)
        {
            return Err(SignError::Conflict(signed.witness_root));
        }
        let final_blocks = state.commitments.keys().take_while(|block| is_final(block));
        let mut changes: Changes = final_blocks.map(|block| (format_key(block), None)).collect();
        drop(state);

        let value = serde_json::to_string(&commitment).expect("a commitment is JSON");
        changes.insert(format_key(&block), Some(value));
        changes.insert(FINALIZED_KEY.to_owned(), finalized_height.map(|height| height.to_string()));
        database.commit_changes(&changes)?;

        let mut state = self.state.lock();
        state.finalized_height = finalized_height;
        state.commitments.retain(|block, _| !is_final(block));
        state.commitments.insert(block, commitment);
        Ok(commitment.sign(&self.chain_id, &self.secret_key))
    }
}

fn format_key(block: &BlockId) -> String {
    format!("signed/{:020}/{}", block.height, block.block_hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_signer(directory: &Path, chain_id: &str) -> Signer {
        let secret_key = SecretKey::from_bytes([1; 32]);
        Signer::open(&directory.join("producer.key"), secret_key, &chain_id.parse().unwrap())
            .unwrap()
    }

    fn build_commitment(height: u64, root_byte: u8) -> Commitment {
        Commitment {
            height,
            block_hash: Hash([2; 32]),
            witness_len: 1,
            witness_root: Hash([root_byte; 32]),
            producer: SecretKey::from_bytes([1; 32]).get_public_key(),
        }
    }

    #[test]
    fn refuses_a_second_root_after_reopening() {
        let directory = tempfile::tempdir().unwrap();
        let sign = |chain_id, root_byte| {
            open_signer(directory.path(), chain_id)
                .sign_commitment(build_commitment(5, root_byte), None)
        };
        let first = sign("a", 1).unwrap();
        assert!(matches!(sign("a", 2), Err(SignError::Conflict(Hash([1, ..])))));
        assert_eq!(sign("a", 1).unwrap(), first);
        assert!(sign("b", 2).is_ok());
    }

    #[test]
    fn refuses_a_pruned_height_although_the_node_has_lost_its_finality() {
        let directory = tempfile::tempdir().unwrap();
        let signer = open_signer(directory.path(), "a");
        signer.sign_commitment(build_commitment(5, 1), None).unwrap();
        signer.sign_commitment(build_commitment(6, 1), Some(5)).unwrap();
        drop(signer);
        let signer = open_signer(directory.path(), "a");
        assert_eq!(signer.state.lock().commitments.len(), 1);
        let result = signer.sign_commitment(build_commitment(5, 2), None);
        assert!(matches!(result, Err(SignError::Finalized(5))));
    }
}
