//! A producer key, and the durable record that keeps it from signing two witnesses for one block.
//!
//! The record is outside the data directory, so it survives an emptied or restored one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use tracing::{error, info};
use witness_commitment::{
    Announcement, ChainId, Commitment, Hash, PublicKey, SecretKey, VerifiedAnnouncement,
};
use witness_protocol::BlockId;

use super::RecordPaths;
use super::database::check_lock_file;
use super::signed_state::SignedState;
use super::signing_record_file::RecordFile;
use crate::files::{check_writable_directory, get_parent_directory};

/// A commit that takes longer than this is reported as a stalled disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub(crate) enum SignError {
    #[error("this block is already signed with witness_root {0}")]
    Conflict(Hash),
    #[error("the signing record refuses new blocks at or below height {0}: schedule another key")]
    Finalized(u64),
    #[error("cannot write the signing record: {0}")]
    Storage(String),
    /// Only a separate signer process causes this.
    #[error("{0}")]
    Unavailable(String),
}

pub(crate) type SigningRecords = BTreeMap<PublicKey, Arc<SigningRecord>>;

pub(crate) struct SigningRecord {
    secret_key: SecretKey,
    chain_id: ChainId,
    /// Held from the check to the end of the commit.
    file: Mutex<RecordFile>,
    /// Locked only briefly, so that a lookup does not wait for an fsync.
    state: Mutex<SignedState>,
    health: Mutex<WriteHealth>,
    path: PathBuf,
}

#[derive(Default)]
struct WriteHealth {
    /// The block whose entry is being committed, and since when.
    pending: Option<(BlockId, Instant)>,
    last_error: Option<String>,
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
        let (file, state) = RecordFile::open(paths.clone())?;
        Ok(Self {
            secret_key,
            chain_id: chain_id.clone(),
            file: Mutex::new(file),
            state: Mutex::new(state),
            health: Mutex::default(),
            path: paths.record.clone(),
        })
    }

    /// Fails if [`Self::open`] would, unless only a lock is in its way. Changes nothing.
    fn check(paths: &RecordPaths) -> anyhow::Result<()> {
        check_record_directory(paths)?;
        check_lock_file(&paths.record)?;
        SignedState::inspect_files(paths).map(drop)
    }

    /// Returns the recorded commitments for which `is_selected` holds, each signed again.
    pub(crate) fn list_announcements(
        &self,
        is_selected: impl Fn(&Commitment) -> bool,
    ) -> Vec<Announcement> {
        let state = self.state.lock();
        let selected = state.commitments.values().filter(|commitment| is_selected(commitment));
        selected.map(|commitment| *commitment.sign(&self.chain_id, &self.secret_key)).collect()
    }

    /// Returns false only if the key has signed nothing for `block`, and is not about to.
    pub(crate) fn may_have_signed(&self, block: BlockId) -> bool {
        let state = self.state.lock();
        state.may_have_signed(block)
            || self.health.lock().pending.is_some_and(|(pending, _)| pending == block)
    }

    /// See [`SignedState::find_unrecorded_block`].
    pub(crate) fn find_unrecorded_block(
        &self,
        block: BlockId,
        signed_blocks: &[BlockId],
    ) -> Option<BlockId> {
        self.state.lock().find_unrecorded_block(block, signed_blocks)
    }

    /// Returns the height up to which the record refuses new blocks.
    pub(crate) fn get_closed_height(&self) -> Option<u64> {
        self.state.lock().summary.pruned_height
    }

    /// Returns why the record cannot be written, if it cannot.
    pub(crate) fn get_error(&self) -> Option<String> {
        let health = self.health.lock();
        let cause = match health.pending {
            Some((_, started_at)) if started_at.elapsed() > STALL_TIMEOUT => "the disk has stalled",
            _ => health.last_error.as_ref()?,
        };
        let path = self.path.display();
        Some(format!("cannot write the signing record {path}: {cause}: {}", super::DISK_ADVICE))
    }

    /// Merges a record that was moved here, and clears the error of a failed write if it can.
    pub(crate) fn refresh_state(&self) {
        if let Some(mut file) = self.file.try_lock() {
            _ = self.record_result(file.refresh_state(&self.state, None));
        }
    }

    /// Like [`Self::refresh_state`], but waits for a commit or a refresh that is in progress.
    pub(crate) fn flush_state(&self) {
        _ = self.record_result(self.file.lock().refresh_state(&self.state, None));
    }

    fn record_result(&self, result: anyhow::Result<()>) -> Result<(), SignError> {
        let result = result.map_err(|error| format!("{error:#}"));
        let last_error = result.clone().err();
        let previous_error = std::mem::replace(&mut self.health.lock().last_error, last_error);
        let path = self.path.display();
        match (&result, previous_error) {
            (Err(error), None) => error!(%path, %error, "cannot write the signing record"),
            (Ok(()), Some(_)) => info!(%path, "the signing record is writable again"),
            _ => {}
        }
        result.map_err(SignError::Storage)
    }

    /// Records `commitment` durably and then signs it. Signing the same one again is allowed.
    /// `is_repeat` says that the caller knows an earlier signature of `commitment`.
    pub(crate) fn sign_commitment(
        &self,
        commitment: Commitment,
        finalized_height: Option<u64>,
        is_repeat: bool,
    ) -> Result<VerifiedAnnouncement, SignError> {
        let block = BlockId::from(&commitment);
        let mut file = self.file.lock();
        self.record_result(file.refresh_state(&self.state, Some(block.height)))?;
        let state = self.state.lock();
        // A repeat needs no commit, so a retry succeeds however slow the disk is.
        if state.commitments.get(&block) == Some(&commitment) {
            return Ok(commitment.sign(&self.chain_id, &self.secret_key));
        }
        let closed_height = state.summary.pruned_height;
        if let Some(closed_height) = closed_height.filter(|height| block.height <= *height) {
            return Err(SignError::Finalized(closed_height));
        }
        if let Some(signed) = state.commitments.get(&block) {
            return Err(SignError::Conflict(signed.witness_root));
        }
        let update = state.plan_update(commitment, finalized_height, is_repeat);
        drop(state);

        self.health.lock().pending = Some((block, Instant::now()));
        let result = self.record_result(file.commit_changes(&update.encode_rows()));
        let mut state = self.state.lock();
        self.health.lock().pending = None;
        result?;
        state.apply_update(update);
        file.last_signed_height = file.last_signed_height.max(Some(block.height));
        Ok(commitment.sign(&self.chain_id, &self.secret_key))
    }
}

/// Returns the paths of each key's record, or fails if one would not open. Changes nothing.
pub(super) fn check_signing_records<'a>(
    keys: impl Iterator<Item = (&'a PathBuf, &'a SecretKey)>,
    record_directory: Option<&Path>,
    chain_id: &ChainId,
) -> anyhow::Result<Vec<(RecordPaths, &'a SecretKey)>> {
    let checked = keys.map(|(key_file, key)| {
        let paths =
            RecordPaths::resolve(key_file, key.get_public_key(), record_directory, chain_id)?;
        SigningRecord::check(&paths)?;
        Ok((paths, key))
    });
    checked.collect()
}

/// Opens the record of each key. `record_directory` is the value of `signing_record_directory`.
/// No record is created or converted unless all of them pass the check.
pub(crate) fn open_signing_records<'a>(
    keys: impl Iterator<Item = (&'a PathBuf, &'a SecretKey)>,
    record_directory: Option<&Path>,
    chain_id: &ChainId,
) -> anyhow::Result<SigningRecords> {
    let checked = check_signing_records(keys, record_directory, chain_id)?;
    let records = checked.into_iter().map(|(mut paths, key)| {
        paths.update_other_records()?;
        Ok((paths.producer, Arc::new(SigningRecord::open(&paths, key.clone(), chain_id)?)))
    });
    records.collect()
}

fn check_record_directory(paths: &RecordPaths) -> anyhow::Result<()> {
    check_writable_directory(get_parent_directory(&paths.record))
        .context("set signing_record_directory to a writable directory for the signing record")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::signed_state::RETAINED_ENTRY_COUNT;

    fn open_signer(directory: &Path, chain_id: &str) -> SigningRecord {
        let (secret_key, chain_id) = (SecretKey::from_bytes([1; 32]), chain_id.parse().unwrap());
        let key_file = directory.join("producer.key");
        std::fs::File::create(&key_file).unwrap();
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
            open_signer(directory.path(), chain_id).sign_commitment(
                build_commitment(5, root_byte),
                None,
                false,
            )
        };
        let first = sign("a", 1).unwrap();
        assert!(matches!(sign("a", 2), Err(SignError::Conflict(Hash([1, ..])))));
        assert_eq!(sign("a", 1).unwrap(), first);
        let _other_chain = open_signer(directory.path(), "a");
        assert!(sign("b", 2).is_ok());
    }

    #[test]
    fn refuses_a_second_root_at_a_final_height_although_the_node_has_lost_its_finality() {
        let directory = tempfile::tempdir().unwrap();
        let signer = open_signer(directory.path(), "a");
        signer.sign_commitment(build_commitment(5, 1), None, false).unwrap();
        signer.sign_commitment(build_commitment(6, 1), Some(5), false).unwrap();
        drop(signer);
        let signer = open_signer(directory.path(), "a");
        let result = signer.sign_commitment(build_commitment(5, 2), None, false);
        assert!(matches!(result, Err(SignError::Conflict(_))));
        signer.sign_commitment(build_commitment(4, 2), None, false).unwrap();
    }

    #[test]
    fn bounds_final_entries_and_refuses_their_heights_also_after_a_reset() {
        let directory = tempfile::tempdir().unwrap();
        let signer = open_signer(directory.path(), "a");
        let last_height = RETAINED_ENTRY_COUNT as u64 + 10;
        let commitments = (1..last_height).map(|height| build_commitment(height, 1));
        signer.state.lock().commitments.extend(commitments.map(|it| (BlockId::from(&it), it)));
        let changes = signer.state.lock().encode_rows().collect();
        signer.file.lock().commit_changes(&changes).unwrap();
        signer
            .sign_commitment(build_commitment(last_height, 1), Some(last_height - 1), false)
            .unwrap();
        drop(signer);

        let signer = open_signer(directory.path(), "a");
        assert_eq!(signer.state.lock().commitments.len(), RETAINED_ENTRY_COUNT);
        let sign_other_root =
            |height| signer.sign_commitment(build_commitment(height, 2), None, false);
        assert!(matches!(sign_other_root(10), Err(SignError::Finalized(10))));
        assert!(matches!(sign_other_root(11), Err(SignError::Conflict(_))));
        assert!(signer.may_have_signed((&build_commitment(10, 1)).into()));
    }
}
