//! A producer key in use. Each commitment is durable in the key's record before it is signed.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tracing::{error, info, warn};
use witness_commitment::{Announcement, Commitment, Hash, PublicKey, VerifiedAnnouncement};
use witness_protocol::BlockId;

use super::boot_marker::Content;
use super::file::{Plan, RecordFile};
use super::paths::{KeyConfig, RecordPaths};
use super::state::{Entry, SignedState};
use crate::keys::{KeySource, ProducerKey};
use crate::storage::DISK_ADVICE;
use crate::storage::database::FileStamp;
use crate::storage::store_space::is_space_error;

/// An access to the file that takes longer than this is reported as a stalled disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub(crate) enum SignError {
    #[error("this block is already signed with witness_root {0}")]
    Conflict(Hash),
    #[error(
        "the signing record refuses new blocks up to height {0}: schedule another key, or if the key \
         has not signed there, run `witness-relay key import` with a lower --min-height"
    )]
    Closed(u64),
    /// `path_without_space` is the record's, if its file system or a disk quota is full.
    #[error("cannot write the signing record: {cause}")]
    Storage { cause: String, path_without_space: Option<PathBuf> },
    /// The key has no record, or its signer process or Web3Signer returns no signature.
    #[error("{0}")]
    Unavailable(String),
}

pub(crate) type SigningRecords = BTreeMap<PublicKey, Arc<SigningRecord>>;

impl KeyConfig {
    /// Returns each record's path, and why its key would not sign. Fails if a start would.
    pub(crate) fn check_records(&self) -> Result<Vec<(PathBuf, Option<String>)>> {
        let check_record = |(paths, _): (RecordPaths, _)| match paths.plan_start()? {
            Plan::Refuse(reason) => Ok((paths.record, Some(reason))),
            _ => Ok((paths.record, None)),
        };
        self.resolve_keys()?.into_iter().map(check_record).collect()
    }

    /// Call [`Self::check_records`] first, so that an error does not follow the conversion of a record.
    pub(crate) fn open_records(&self) -> Result<SigningRecords> {
        let open_record = |(paths, key)| {
            let (file, health) = (Mutex::new(Err(None)), Mutex::default());
            let state = Mutex::new(Err(String::new()));
            let record = SigningRecord { key, paths, file, state, health };
            record.open_file(&mut record.file.lock())?;
            Ok((record.paths.producer, Arc::new(record)))
        };
        self.resolve_keys()?.into_iter().map(open_record).collect()
    }
}

/// The active record, or else the stamp of whatever was at its path. No lock is held without a
/// record, so that `key import` needs no restart.
type FileState = Result<RecordFile, Option<FileStamp>>;

/// A commitment that is durable in its key's record. No other can be signed.
#[derive(Debug, PartialEq)]
pub(crate) struct RecordedCommitment(Commitment);

pub(crate) struct SigningRecord {
    key: ProducerKey,
    paths: RecordPaths,
    /// Held from the check to the end of the commit.
    file: Mutex<FileState>,
    /// Or why the key has no record. Locked only briefly, so that a lookup does not wait for an fsync.
    state: Mutex<Result<SignedState, String>>,
    health: Mutex<WriteHealth>,
}

#[derive(Default)]
struct WriteHealth {
    /// The blocks whose entries are being committed, or wait for `file`.
    pending_blocks: Vec<BlockId>,
    /// Since when `file` is locked.
    locked_at: Option<Instant>,
    last_error: Option<String>,
    boot_marker_error: Option<String>,
}

impl SigningRecord {
    fn open_file(&self, file: &mut FileState) -> Result<()> {
        let stamp = FileStamp::read(&self.paths.record);
        match RecordFile::open(&self.paths)? {
            Ok((opened, state)) => {
                let (producer, closed_height) = (state.producer, state.header.get_closed_height());
                info!(%producer, closed_height, "opened the signing record");
                self.set_boot_marker_error(self.paths.initialize_boot_marker(&state));
                (*file, *self.state.lock()) = (Ok(opened), Ok(state));
            }
            Err(reason) => {
                error!("{reason}");
                (*file, *self.state.lock()) = (Err(stamp), Err(reason));
            }
        }
        Ok(())
    }

    fn set_boot_marker_error(&self, error: Option<String>) {
        let previous = std::mem::replace(&mut self.health.lock().boot_marker_error, error.clone());
        if let (Some(error), None) = (error, previous) {
            warn!("{error}");
        }
    }

    /// Returns why the latest write of the boot marker failed. The key still signs.
    pub(crate) fn get_boot_marker_error(&self) -> Option<String> {
        self.health.lock().boot_marker_error.clone()
    }

    /// Runs `access` under the lock of `file`. Any call can hang with its file system, also a `statx`.
    fn access_file<T>(&self, access: impl FnOnce(&mut FileState) -> T) -> T {
        let mut file = self.file.lock();
        self.health.lock().locked_at = Some(Instant::now());
        let result = access(&mut file);
        self.health.lock().locked_at = None;
        result
    }

    fn read_state<T>(&self, read: impl FnOnce(&SignedState) -> T) -> Result<T, SignError> {
        self.state.lock().as_ref().map(read).map_err(|it| SignError::Unavailable(it.clone()))
    }

    /// Returns the recorded commitments for which `is_selected` holds, each signed again.
    /// A start does not wait for Web3Signer, so such a key returns none.
    pub(crate) fn list_announcements(
        &self,
        is_selected: impl Fn(&Commitment) -> bool,
    ) -> Vec<Announcement> {
        let KeySource::Local(key) = &self.key.source else { return Vec::new() };
        let announcements = self.read_state(|state| {
            let selected = state.entries.values().filter(|entry| is_selected(&entry.commitment));
            selected.map(|entry| *entry.commitment.sign(&self.paths.config.chain_id, key)).collect()
        });
        announcements.unwrap_or_default()
    }

    /// Returns false only if the key has signed nothing for `block`, and is not about to.
    pub(crate) fn may_have_signed(&self, block: BlockId) -> bool {
        let is_pending = || self.health.lock().pending_blocks.contains(&block);
        self.read_state(|state| state.may_have_signed(block) || is_pending()).unwrap_or(true)
    }

    /// Returns false without a record, or if it rests on a `min_height` of at most `start_height`. The
    /// chain had reached that height, so such a statement is the likeliest wrong one after a loss.
    pub(crate) fn is_credible(&self, start_height: u64) -> bool {
        self.read_state(|state| !state.header.is_declared || state.is_closed(start_height))
            .unwrap_or(false)
    }

    /// See [`SignedState::find_unrecorded_block`].
    pub(crate) fn find_unrecorded_block(
        &self,
        block: BlockId,
        signed_blocks: &[BlockId],
    ) -> Result<Option<BlockId>, SignError> {
        self.read_state(|state| state.find_unrecorded_block(block, signed_blocks))
    }

    /// Returns the height up to which the record refuses new blocks, or why the key cannot sign.
    pub(crate) fn get_closed_height(&self) -> Result<Option<u64>, String> {
        let closed_height = self.read_state(|state| state.header.get_closed_height());
        let health = self.health.lock();
        let cause = match (health.locked_at, &health.last_error) {
            (Some(at), _) if at.elapsed() > STALL_TIMEOUT => "the disk has stalled",
            (_, Some(error)) => error,
            _ => {
                let closed_height = closed_height.map_err(|error| error.to_string())?;
                return self.key.get_error().map_or(Ok(closed_height), Err);
            }
        };
        let path = self.paths.record.display();
        Err(format!("cannot write the signing record {path}: {cause}: {DISK_ADVICE}"))
    }

    /// Opens a record that was imported, and clears the error of a failed write if it can.
    pub(crate) fn refresh_state(&self) {
        _ = self.access_file(|file| self.refresh_file(file));
    }

    fn refresh_file(&self, file: &mut FileState) -> Result<(), SignError> {
        let read_rows = || self.read_state(|it| it.encode_rows().collect()).expect("it is open");
        self.record_result(match file {
            Ok(file) => file.repair_file(read_rows),
            Err(stamp) if *stamp == FileStamp::read(&self.paths.record) => Ok(()),
            Err(_) => self.open_file(file),
        })
    }

    fn record_result(&self, result: Result<()>) -> Result<(), SignError> {
        let path_without_space =
            result.as_ref().is_err_and(is_space_error).then(|| self.paths.record.clone());
        let result = result.map_err(|error| format!("{error:#}"));
        let last_error = result.clone().err();
        let previous_error = std::mem::replace(&mut self.health.lock().last_error, last_error);
        let path = self.paths.record.display();
        match (&result, previous_error) {
            (Err(error), None) => error!(%path, %error, "cannot write the signing record"),
            (Ok(()), Some(_)) => info!(%path, "the signing record is writable again"),
            _ => {}
        }
        result.map_err(|cause| SignError::Storage { cause, path_without_space })
    }

    /// Returns a task that keeps the state of a remote key current.
    pub(crate) fn probe_key(self: &Arc<Self>) -> Option<impl Future<Output = ()> + use<>> {
        let KeySource::Web3Signer(client) = &self.key.source else { return None };
        let record = self.clone();
        Some(client.clone().probe_server(move || record.state.lock().is_ok()))
    }

    /// Records `commitment` durably, and so permits its signature. Recording the same one again is allowed.
    /// `finalized_height` only permits pruning. `is_repeat` says that the caller knows an earlier
    /// signature of `commitment`.
    pub(crate) fn record_commitment(
        &self,
        commitment: Commitment,
        finalized_height: Option<u64>,
        is_repeat: bool,
    ) -> Result<RecordedCommitment, SignError> {
        let block = BlockId::from(&commitment);
        self.health.lock().pending_blocks.push(block);
        let result = self.access_file(|file| {
            self.commit_entry(file, Entry { commitment, is_repeat }, finalized_height)
        });
        let blocks = &mut self.health.lock().pending_blocks;
        blocks.swap_remove(blocks.iter().position(|it| *it == block).expect("it was added"));
        result.map(|()| RecordedCommitment(commitment))
    }

    fn commit_entry(
        &self,
        file: &mut FileState,
        Entry { commitment, is_repeat }: Entry,
        finalized_height: Option<u64>,
    ) -> Result<(), SignError> {
        let block = BlockId::from(&commitment);
        self.refresh_file(file)?;
        let planned = self.read_state(|state| match state.entries.get(&block) {
            // A repeat needs no commit, so a retry succeeds however slow the disk is.
            Some(entry) if entry.commitment == commitment => Ok(None),
            Some(entry) => Err(SignError::Conflict(entry.commitment.witness_root)),
            None => match state.header.get_closed_height().filter(|it| block.height <= *it) {
                Some(closed_height) => Err(SignError::Closed(closed_height)),
                None => {
                    let update =
                        state.plan_update(Entry { commitment, is_repeat }, finalized_height);
                    Ok(Some((state.encode_update(&update), update)))
                }
            },
        });
        if let Some((changes, update)) = planned?? {
            let Ok(file) = &mut *file else { unreachable!("a state has a file") };
            self.record_result(file.database.commit_in_place(&changes).map_err(Into::into))?;
            let content = {
                let mut state = self.state.lock();
                let state = state.as_mut().expect("a record stays open");
                state.apply_update(update);
                Content::new(Entry { commitment, is_repeat }, state)
            };
            self.set_boot_marker_error(self.paths.write_boot_marker(Some(&content)));
        }
        Ok(())
    }

    /// After an error the commitment stays on record, because the key may have signed it.
    pub(crate) async fn sign_commitment(
        &self,
        RecordedCommitment(commitment): RecordedCommitment,
    ) -> Result<VerifiedAnnouncement, SignError> {
        let result = self.key.sign_commitment(commitment, &self.paths.config.chain_id).await;
        result.map_err(SignError::Unavailable)
    }
}

#[cfg(test)]
#[path = "record_tests.rs"]
mod tests;
