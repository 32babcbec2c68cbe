//! The core's durable records: commitments, proofs, schedule, roster, finality and evidence.
//!
//! The driver queues records without waiting. The store's thread commits all that are queued with
//! one fsync, and after a failure keeps the latest record of each key and retries.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use tracing::{error, info};
use witness_commitment::CommitmentId;
use witness_protocol::{CommitmentKey, Event, Record, StoredState};

use super::database::{Changes, Database, DatabaseError};
use crate::engine_handle::EngineHandle;
use crate::files::sync_parent_directory;
use crate::metrics::Metrics;

const FILE_NAME: &str = "state.redb";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Receives the result of the next commit.
pub(crate) type SyncRequest = oneshot::Sender<Result<(), String>>;

/// The latest record of each key, or `None` to remove it.
type Records = BTreeMap<String, Option<Record>>;

/// The records that the store's thread has not yet taken.
#[derive(Default)]
pub(crate) struct RecordQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
    last_error: Mutex<Option<String>>,
}

#[derive(Default)]
struct QueueState {
    records: Records,
    sync_requests: Vec<SyncRequest>,
    is_closed: bool,
}

impl RecordQueue {
    pub(crate) fn queue_record(&self, record: Record) {
        let format_key = |kind: &str, CommitmentKey { height, block_hash, producer }| {
            format!("{kind}/{height:020}/{block_hash}/{producer}")
        };
        let keys = match &record {
            Record::Commitment(announcement) => {
                vec![format_key("commitment", (&announcement.commitment).into())]
            }
            Record::Equivocation(proof) => vec![format_key("equivocation", proof.get_key())],
            &Record::Prune(key) => {
                vec![format_key("commitment", key), format_key("equivocation", key)]
            }
            Record::Schedule(_) => vec!["schedule".to_owned()],
            Record::Roster(_) => vec!["roster".to_owned()],
            Record::Finalized(_) => vec!["finalized".to_owned()],
            Record::Evidence(witness_protocol::Evidence { id, .. })
            | Record::RemoveEvidence(id) => {
                vec![format!("evidence/{id:020}")]
            }
        };
        let is_removal = matches!(record, Record::Prune(_) | Record::RemoveEvidence(_));
        let value = (!is_removal).then_some(record);
        self.update_state(|state| {
            merge_records(&mut state.records, keys.into_iter().map(|key| (key, value.clone())));
        });
    }

    /// Answers `request` when every record queued so far is on disk, or has failed to get there.
    pub(crate) fn request_sync(&self, request: SyncRequest) {
        self.update_state(|state| state.sync_requests.push(request));
    }

    /// Makes the store's thread commit what is queued and return.
    pub(crate) fn close(&self) {
        self.update_state(|state| state.is_closed = true);
    }

    /// Returns why the latest commit failed, if it did.
    pub(crate) fn get_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    fn update_state(&self, update: impl FnOnce(&mut QueueState)) {
        update(&mut self.state.lock());
        self.changed.notify_one();
    }

    fn take_batch(&self, is_retry: bool) -> QueueState {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| {
            !is_retry
                && state.records.is_empty()
                && state.sync_requests.is_empty()
                && !state.is_closed
        });
        std::mem::take(&mut state)
    }
}

pub(crate) struct RecordStore {
    database: Database,
    /// Where the damaged file is now, if one was found at the start.
    pub(crate) damaged_path: Option<PathBuf>,
}

impl RecordStore {
    /// Locks `data_directory` and loads the records. A damaged store is quarantined and replaced.
    pub(crate) fn open(data_directory: &Path) -> anyhow::Result<(Self, StoredState)> {
        let describe_directory =
            || format!("cannot use data_directory {}", data_directory.display());
        std::fs::create_dir_all(data_directory)
            .and_then(|()| sync_parent_directory(data_directory))
            .with_context(describe_directory)?;
        let mut database =
            Database::lock(data_directory.join(FILE_NAME)).with_context(describe_directory)?;
        let mut damaged_path = None;
        let mut stored = load_state(&mut database);
        if let Err(cause @ DatabaseError::Damaged(_)) = &stored {
            let new_path = database.quarantine_file().with_context(describe_directory)?;
            error!(%cause, path = %new_path.display(), "the commitment store was set aside");
            damaged_path = Some(new_path);
            stored = load_state(&mut database);
        }
        let stored =
            stored.with_context(|| format!("cannot open {}", database.get_path().display()))?;
        Ok((Self { database, damaged_path }, stored))
    }

    /// Commits batches until `queue` is closed. Fails only if the store is damaged while in use.
    pub(crate) fn run(
        mut self,
        queue: &RecordQueue,
        engine: &EngineHandle,
        metrics: &Metrics,
    ) -> anyhow::Result<()> {
        let mut records = BTreeMap::new();
        loop {
            let batch = queue.take_batch(!records.is_empty());
            merge_records(&mut records, batch.records);
            let result = match self.commit_records(&records, metrics) {
                Ok(ids) => {
                    records.clear();
                    ids.into_iter()
                        .for_each(|id| engine.submit_event(Event::CommitmentPersisted(id)));
                    Ok(())
                }
                Err(DatabaseError::Io(error)) => {
                    metrics.record_storage_error();
                    Err(format!("cannot write {}: {error}", self.database.get_path().display()))
                }
                Err(error) => return Err(error).context("cannot write the commitment store"),
            };
            let previous_error =
                std::mem::replace(&mut *queue.last_error.lock(), result.clone().err());
            match (&result, previous_error) {
                (Err(error), None) => error!("{error}; no commitment is accepted until it can"),
                (Ok(()), Some(_)) => info!("the commitment store is writable again"),
                _ => {}
            }
            for request in batch.sync_requests {
                // The client may have gone.
                let _ = request.send(result.clone());
            }
            if batch.is_closed {
                return Ok(());
            } else if result.is_err() {
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
    }

    /// Returns the IDs of the commitments among `records`.
    fn commit_records(
        &mut self,
        records: &Records,
        metrics: &Metrics,
    ) -> Result<Vec<CommitmentId>, DatabaseError> {
        if !records.is_empty() {
            let encode = |record: &Record| serde_json::to_string(record).expect("a record is JSON");
            let changes: Changes = records
                .iter()
                .map(|(key, record)| (key.clone(), record.as_ref().map(encode)))
                .collect();
            let started_at = Instant::now();
            self.database.commit_changes(&changes)?;
            metrics.record_fsync(started_at.elapsed());
        }
        let ids = records.values().filter_map(|record| match record {
            Some(Record::Commitment(announcement)) => Some(announcement.commitment.compute_id()),
            _ => None,
        });
        Ok(ids.collect())
    }
}

/// An evidence item is written once, so its removal cancels a write that has not happened. Peers could
/// otherwise make `records` grow for as long as the disk is full.
fn merge_records(records: &mut Records, newer: impl IntoIterator<Item = (String, Option<Record>)>) {
    for (key, record) in newer {
        if record.is_none() && matches!(records.get(&key), Some(Some(Record::Evidence(_)))) {
            records.remove(&key);
        } else {
            records.insert(key, record);
        }
    }
}

fn load_state(database: &mut Database) -> Result<StoredState, DatabaseError> {
    let mut stored = StoredState::default();
    for (key, value) in database.load_rows()? {
        let record = serde_json::from_str(&value)
            .map_err(|error| DatabaseError::Damaged(format!("record {key}: {error}")))?;
        stored.apply_record(record);
    }
    Ok(stored)
}

#[cfg(test)]
mod tests {
    use witness_commitment::PublicKey;
    use witness_protocol::{Evidence, Offense};

    use super::*;

    #[test]
    fn removal_cancels_only_evidence_that_is_not_written() {
        let queue = RecordQueue::default();
        let offense = Offense::MalformedFrame { reason: String::new() };
        let (chain_id, offender) = ("test".parse().unwrap(), PublicKey([1; 32]));
        let evidence = Evidence { id: 2, chain_id, offender, is_proof: false, offense };
        queue.queue_record(Record::Evidence(evidence));
        [1, 2].into_iter().for_each(|id| queue.queue_record(Record::RemoveEvidence(id)));
        let expected = Records::from([(format!("evidence/{:020}", 1), None)]);
        assert_eq!(queue.take_batch(false).records, expected);
    }
}
