//! A producer key, and the durable record that keeps it from signing two witnesses for one block.
//!
//! The record is outside the data directory, so it survives an emptied or restored one. Entries at
//! or below finality are replaced by one height, at or below which nothing is signed.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use witness_commitment::{
    Announcement, ChainId, Commitment, Hash, PublicKey, SecretKey, VerifiedAnnouncement,
};
use witness_protocol::BlockId;

use super::RecordPaths;
use super::database::{Changes, Database, DatabaseError, FINALIZED_KEY, Rows, inspect_rows};
use crate::files::{check_writable_directory, get_parent_directory};

#[derive(Debug, thiserror::Error)]
pub(crate) enum SignError {
    #[error("this block is already signed with witness_root {0}")]
    Conflict(Hash),
    #[error(
        "the height is at or below finalized_height {0} of the signing record; after a rollback of \
         the chain, see `witness-relay finality reset`"
    )]
    Finalized(u64),
    #[error("cannot write the signing record: {0}")]
    Storage(#[from] DatabaseError),
    /// Only a separate signer process causes this.
    #[error("{0}")]
    Unavailable(String),
}

pub(crate) type SigningRecords = BTreeMap<PublicKey, Arc<SigningRecord>>;

pub(crate) struct SigningRecord {
    secret_key: SecretKey,
    chain_id: ChainId,
    /// Held from the check to the end of the commit.
    database: Mutex<Database>,
    /// Locked only briefly, so that a lookup does not wait for an fsync.
    state: Mutex<SignedState>,
    _locked_key_file: File,
}

#[derive(Default)]
struct SignedState {
    commitments: BTreeMap<BlockId, Commitment>,
    finalized_height: Option<u64>,
}

impl SignedState {
    /// Adds the entries of a record. Returns the changes that store the new ones.
    fn merge_rows(&mut self, rows: Rows) -> anyhow::Result<Changes> {
        let mut changes = Changes::new();
        for (key, value) in rows {
            let is_new = if key == FINALIZED_KEY {
                let previous_height = self.finalized_height;
                self.finalized_height = previous_height.max(Some(value.parse()?));
                self.finalized_height != previous_height
            } else {
                let commitment = serde_json::from_str(&value)?;
                let entry_count = self.commitments.len();
                self.commitments.entry(BlockId::from(&commitment)).or_insert(commitment);
                self.commitments.len() != entry_count
            };
            changes.extend(is_new.then_some((key, Some(value))));
        }
        Ok(changes)
    }

    fn merge_file(&mut self, path: &Path) -> anyhow::Result<Changes> {
        let rows = inspect_rows(path).map_err(anyhow::Error::from);
        rows.and_then(|rows| self.merge_rows(rows)).with_context(|| describe_file(path))
    }
}

impl SigningRecord {
    /// Opens or creates the record of `secret_key`. Each chain has its own.
    ///
    /// A damaged record is an error: an empty one could allow a second signature.
    fn open(
        paths: &RecordPaths,
        secret_key: SecretKey,
        chain_id: &ChainId,
    ) -> anyhow::Result<Self> {
        let describe_record = || describe_file(&paths.record);
        check_record_directory(paths)?;
        let locked_key_file = paths.lock_key_file().with_context(describe_record)?;
        let mut database = Database::lock(paths.record.clone()).with_context(describe_record)?;
        let mut state = SignedState::default();
        let rows = database.load_rows().with_context(describe_record)?;
        state.merge_rows(rows).with_context(describe_record)?;
        for path in &paths.other_records {
            let changes = state.merge_file(path)?;
            if !changes.is_empty() {
                database.commit_changes(&changes).with_context(describe_record)?;
            }
        }
        Ok(Self {
            secret_key,
            chain_id: chain_id.clone(),
            database: Mutex::new(database),
            state: Mutex::new(state),
            _locked_key_file: locked_key_file,
        })
    }

    /// Fails if [`Self::open`] would, unless only a lock is in its way. Changes nothing.
    pub(crate) fn check(paths: &RecordPaths) -> anyhow::Result<()> {
        check_record_directory(paths)?;
        let mut records = std::iter::once(&paths.record).chain(&paths.other_records);
        records.try_for_each(|path| SignedState::default().merge_file(path).map(drop))
    }

    /// Returns the recorded commitments. The iterator signs each one again.
    pub(crate) fn list_announcements(&self) -> impl Iterator<Item = Announcement> {
        let commitments = self.state.lock().commitments.clone();
        commitments.into_values().filter_map(|commitment| {
            // The key file may have held another key before.
            let is_own = commitment.producer == self.secret_key.get_public_key();
            is_own.then(|| *commitment.sign(&self.chain_id, &self.secret_key))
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
        while state.commitments.first_key_value().is_some_and(|(block, _)| is_final(block)) {
            state.commitments.pop_first();
        }
        state.commitments.insert(block, commitment);
        Ok(commitment.sign(&self.chain_id, &self.secret_key))
    }
}

/// Opens the record of each key. `record_directory` is the value of `signing_record_directory`.
pub(crate) fn open_signing_records<'a>(
    keys: impl Iterator<Item = (&'a PathBuf, &'a SecretKey)>,
    record_directory: Option<&Path>,
    chain_id: &ChainId,
) -> anyhow::Result<SigningRecords> {
    let records = keys.map(|(key_file, key)| {
        let producer = key.get_public_key();
        let paths = RecordPaths::resolve(key_file, producer, record_directory, chain_id)?;
        Ok((producer, Arc::new(SigningRecord::open(&paths, key.clone(), chain_id)?)))
    });
    records.collect()
}

fn check_record_directory(paths: &RecordPaths) -> anyhow::Result<()> {
    check_writable_directory(get_parent_directory(&paths.record))
        .context("set signing_record_directory to a writable directory for the signing record")
}

fn describe_file(path: &Path) -> String {
    format!("cannot open the signing record {}", path.display())
}

fn format_key(block: &BlockId) -> String {
    format!("signed/{:020}/{}", block.height, block.block_hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_signer(directory: &Path, chain_id: &str) -> SigningRecord {
        let (secret_key, chain_id) = (SecretKey::from_bytes([1; 32]), chain_id.parse().unwrap());
        let key_file = directory.join("producer.key");
        File::create(&key_file).unwrap();
        let paths = RecordPaths::resolve(&key_file, secret_key.get_public_key(), None, &chain_id);
        SigningRecord::open(&paths.unwrap(), secret_key, &chain_id).unwrap()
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
        let _other_chain = open_signer(directory.path(), "a");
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
