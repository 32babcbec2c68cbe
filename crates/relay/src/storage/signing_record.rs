//! A producer key, and the durable record that keeps it from signing two witnesses for one block.
//!
//! The record is outside the data directory, so it survives an emptied or restored one.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use tracing::{error, info};
use witness_commitment::{
    Announcement, ChainId, Commitment, Hash, PublicKey, SecretKey, VerifiedAnnouncement,
};
use witness_protocol::BlockId;

use super::RecordPaths;
use super::database::{Changes, Database, DatabaseError, inspect_rows};
use super::signed_state::{SignedState, Summary};
use crate::files::{check_writable_directory, get_parent_directory};

/// A commit that takes longer than this is reported as a stalled disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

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
    health: Mutex<WriteHealth>,
    path: PathBuf,
    _locked_key_file: File,
}

#[derive(Default)]
struct WriteHealth {
    /// The block whose entry is being committed, and since when.
    pending: Option<(BlockId, Instant)>,
    last_error: Option<String>,
}

impl SignedState {
    /// Adds the key's rows from every file other than `paths.record` that may have some. Returns the
    /// file with the highest generation. Fails if that is not the record that the key used last.
    fn merge_other_files(&mut self, paths: &RecordPaths) -> anyhow::Result<PathBuf> {
        let mut latest_path = paths.record.clone();
        let mut merge_file = |state: &mut Self, path: &Path| {
            let generation = state.summary.generation;
            let result = inspect_rows(path).and_then(|rows| state.merge_rows(&rows, false));
            if state.summary.generation > generation {
                latest_path = path.to_owned();
            }
            result.with_context(|| describe_file(path))
        };
        for path in &paths.other_records {
            if let Err(error) = merge_file(self, path)
                && !paths.is_named_for_other_key(path)
            {
                return Err(error);
            }
        }
        let location = paths.read_location_file()?;
        for location in location.iter().chain(&paths.read_location_attribute()) {
            // After a move the former path may be inaccessible.
            if location.record != paths.record
                && let Err(error) = merge_file(self, &location.record)
                && self.summary.generation < location.generation
            {
                return Err(error);
            }
        }
        if let Some(location) = location {
            ensure!(
                self.summary.generation >= location.generation,
                "the signing record of the key {} was last at {}, and is now missing or an earlier \
                 copy: move it to {}; if it is lost, wait until every height that the key signed is \
                 final, and delete {}",
                self.producer,
                location.record.display(),
                paths.record.display(),
                paths.get_location_file().display()
            );
        }
        Ok(latest_path)
    }

    /// Returns the state that a start would load, and the file with its summary. Changes nothing.
    pub(super) fn inspect_files(paths: &RecordPaths) -> anyhow::Result<(Self, PathBuf)> {
        let mut state = Self::new(paths.producer);
        (inspect_rows(&paths.record).and_then(|rows| state.merge_rows(&rows, true)))
            .with_context(|| describe_file(&paths.record))?;
        let latest_path = state.merge_other_files(paths)?;
        Ok((state, latest_path))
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
        if !paths.record.exists() {
            // A refusal must not leave an empty record where the operator will put the missing one.
            SignedState::inspect_files(paths)?;
        }
        let mut database = Database::lock(paths.record.clone()).with_context(describe_record)?;
        let mut state = SignedState::new(paths.producer);
        let mut changes = database
            .load_decoded(|rows| state.merge_rows(rows, true))
            .with_context(describe_record)?;
        state.merge_other_files(paths)?;
        state.summary.generation += 1;
        changes.extend(state.encode_rows());
        database.commit_changes(&changes).with_context(describe_record)?;
        paths.write_location(state.summary.generation);
        Ok(Self {
            secret_key,
            chain_id: chain_id.clone(),
            database: Mutex::new(database),
            state: Mutex::new(state),
            health: Mutex::default(),
            path: paths.record.clone(),
            _locked_key_file: locked_key_file,
        })
    }

    /// Fails if [`Self::open`] would, unless only a lock is in its way. Changes nothing.
    pub(crate) fn check(paths: &RecordPaths) -> anyhow::Result<()> {
        check_record_directory(paths)?;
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

    /// Writes the record again if the latest commit failed, which clears the error if it succeeds.
    pub(crate) fn retry_write(&self) {
        if let Some(mut database) = self.database.try_lock()
            && self.get_error().is_some()
        {
            _ = self.commit_changes(&mut database, &Changes::new());
        }
    }

    fn commit_changes(
        &self,
        database: &mut Database,
        changes: &Changes,
    ) -> Result<(), DatabaseError> {
        let result = database.commit_changes(changes);
        let last_error = result.as_ref().err().map(ToString::to_string);
        let previous_error = std::mem::replace(&mut self.health.lock().last_error, last_error);
        let path = self.path.display();
        match (&result, previous_error) {
            (Err(error), None) => error!(%path, %error, "cannot write the signing record"),
            (Ok(()), Some(_)) => info!(%path, "the signing record is writable again"),
            _ => {}
        }
        result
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
        let Summary { finalized_height: recorded_height, pruned_height, .. } = state.summary;
        let closed_height = finalized_height.max(recorded_height).max(pruned_height);
        if let Some(closed_height) = closed_height.filter(|height| block.height <= *height) {
            return Err(SignError::Finalized(closed_height));
        }
        if let Some(signed) = state.commitments.get(&block).filter(|signed| **signed != commitment)
        {
            return Err(SignError::Conflict(signed.witness_root));
        }
        let update = state.plan_update(commitment, finalized_height);
        drop(state);

        self.health.lock().pending = Some((block, Instant::now()));
        let result = self.commit_changes(&mut database, &update.encode_rows());
        let mut state = self.state.lock();
        self.health.lock().pending = None;
        result?;
        state.apply_update(update);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::signed_state::RETAINED_ENTRY_COUNT;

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
    fn refuses_a_final_height_although_the_node_has_lost_its_finality() {
        let directory = tempfile::tempdir().unwrap();
        let signer = open_signer(directory.path(), "a");
        signer.sign_commitment(build_commitment(5, 1), None).unwrap();
        signer.sign_commitment(build_commitment(6, 1), Some(5)).unwrap();
        drop(signer);
        let signer = open_signer(directory.path(), "a");
        let result = signer.sign_commitment(build_commitment(5, 2), None);
        assert!(matches!(result, Err(SignError::Finalized(5))));
    }

    #[test]
    fn bounds_final_entries_and_refuses_their_heights_also_after_a_reset() {
        let directory = tempfile::tempdir().unwrap();
        let signer = open_signer(directory.path(), "a");
        let last_height = RETAINED_ENTRY_COUNT as u64 + 10;
        let commitments = (1..last_height).map(|height| build_commitment(height, 1));
        signer.state.lock().commitments.extend(commitments.map(|it| (BlockId::from(&it), it)));
        let changes = signer.state.lock().encode_rows().collect();
        signer.database.lock().commit_changes(&changes).unwrap();
        signer.sign_commitment(build_commitment(last_height, 1), Some(last_height - 1)).unwrap();
        drop(signer);

        let signer = open_signer(directory.path(), "a");
        assert_eq!(signer.state.lock().commitments.len(), RETAINED_ENTRY_COUNT);
        signer.state.lock().summary.finalized_height = Some(0);
        let sign_other_root = |height| signer.sign_commitment(build_commitment(height, 2), None);
        assert!(matches!(sign_other_root(10), Err(SignError::Finalized(10))));
        assert!(matches!(sign_other_root(11), Err(SignError::Conflict(_))));
        assert!(signer.may_have_signed((&build_commitment(10, 1)).into()));
    }
}
