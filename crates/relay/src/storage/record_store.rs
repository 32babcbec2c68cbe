//! The core's durable records: commitments, proofs, the chain view, rosters and evidence.
//!
//! The driver queues records without waiting. The store's thread commits all that are queued with
//! one fsync, and after a failure keeps the latest record of each key and retries.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use tracing::{error, info};
use witness_commitment::ChainId;
use witness_protocol::{Record, StoreRecord, StoredState};

use super::database::{
    Changes, Database, DatabaseError, Rows, check_lock_file, inspect_restorable_file,
};
use super::migration::{migrate_rows, migrate_untracked_height};
use super::record_queue::{
    CATCH_UP_KEY, RecordQueue, Records, format_header_key, format_update_key, merge_records,
};
use crate::data_directory::write_chain_marker;
use crate::files::{check_writable_directory, get_parent_directory, is_out_of_space};
use crate::metrics::Metrics;

pub(super) const FILE_NAME: &str = "state.redb";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct RecordStore {
    database: Database,
    chain_id: ChainId,
    /// Where the damaged file is now, if one was found at the start.
    pub(crate) damaged_path: Option<PathBuf>,
}

impl RecordStore {
    /// Locks `data_directory` and loads the records. A damaged store is quarantined and replaced.
    /// One that this release cannot decode is an error, and stays unchanged. `has_existed` says that
    /// this node has had a store, so that a missing one was lost.
    pub(crate) fn open(
        data_directory: &Path,
        chain_id: &ChainId,
        has_existed: bool,
        start_marker: &Path,
    ) -> anyhow::Result<(Self, StoredState)> {
        let describe_directory =
            || format!("cannot use data_directory {}", data_directory.display());
        let mut database = lock_database(data_directory.join(FILE_NAME), has_existed, start_marker)
            .with_context(describe_directory)?;
        let mut damaged_path = None;
        let mut stored = load_state(&mut database);
        if let Err(cause) = &stored
            && cause.is_content_lost()
        {
            let new_path = database.quarantine_file().with_context(describe_directory)?;
            error!(%cause, path = %new_path.display(), "the commitment store was set aside");
            damaged_path = Some(new_path);
            stored = load_state(&mut database);
        }
        let stored =
            stored.with_context(|| format!("cannot open {}", database.get_path().display()))?;
        // The key's directory may be read-only.
        _ = database.write_start_marker(start_marker);
        Ok((Self { database, chain_id: chain_id.clone(), damaged_path }, stored))
    }

    /// Fails if [`Self::open`] would, unless only a lock is in its way. Changes nothing. Returns `None`
    /// for a store that it would quarantine.
    pub(crate) fn check(data_directory: &Path) -> anyhow::Result<Option<StoredState>> {
        check_writable_directory(data_directory)?;
        let path = data_directory.join(FILE_NAME);
        check_lock_file(&path)?;
        match inspect_restorable_file(&path)
            .and_then(|mut it| decode_rows(&mut it.rows, it.format_version))
        {
            Err(error) if error.is_content_lost() => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot open {}", path.display())),
        }
    }

    /// Commits batches until `queue` is closed. Fails only if the store is damaged while in use.
    /// `handle_durable` gets each record when it is on disk. A commit that finds no space is repeated
    /// at once if `release_space` returns true.
    pub(crate) fn run(
        &mut self,
        queue: &RecordQueue,
        metrics: &Metrics,
        handle_durable: impl Fn(Record),
        release_space: impl Fn(&Path) -> bool,
    ) -> anyhow::Result<()> {
        let mut records = Records::new();
        loop {
            let batch = queue.take_batch(queue.get_error().is_some());
            merge_records(&mut records, batch.records);
            let result = match self.commit_records(&records, metrics) {
                Err(DatabaseError::Io(error))
                    if is_out_of_space(&error) && release_space(self.database.get_path()) =>
                {
                    self.commit_records(&records, metrics)
                }
                result => result,
            };
            let result = match result {
                Ok(()) => {
                    for record in std::mem::take(&mut records).into_values().flatten() {
                        queue.mark_durable(&record);
                        handle_durable(record);
                    }
                    Ok(())
                }
                Err(DatabaseError::Io(error)) => {
                    metrics.record_storage_error();
                    Err(format!("cannot write {}: {error}", self.database.get_path().display()))
                }
                Err(DatabaseError::Unreadable(error)) => {
                    metrics.record_storage_error();
                    let path = self.database.get_path().display();
                    Err(format!(
                        "cannot read {path}: {error} (if this persists, a restart rebuilds it)"
                    ))
                }
                Err(error) => return Err(error).context("cannot write the commitment store"),
            };
            let previous_error = queue.replace_error(result.clone().err());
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

    pub(super) fn write_records(&mut self, records: &Records) -> Result<(), DatabaseError> {
        let changes: Changes = (records.iter())
            .map(|(key, record)| (key.clone(), record.as_ref().map(encode_record)))
            .collect();
        self.database.commit_changes(&changes)
    }

    fn commit_records(
        &mut self,
        records: &Records,
        metrics: &Metrics,
    ) -> Result<(), DatabaseError> {
        let needs_rewrite = self.database.needs_rewrite();
        if !records.is_empty() || needs_rewrite {
            let started_at = Instant::now();
            self.write_records(records)?;
            metrics.record_fsync(started_at.elapsed());
        }
        if needs_rewrite {
            // The records are durable, so this must not fail the commit. Each start repeats it.
            let directory = get_parent_directory(self.database.get_path());
            _ = write_chain_marker(directory, &self.chain_id)
                .inspect_err(|error| error!("{error:#}"));
        }
        Ok(())
    }
}

/// Locks the commitment store at `path`. A load replaces a copied file, and only
/// [`StoreRecord::DataLost`] then shows that it was one.
fn lock_database(
    path: PathBuf,
    has_existed: bool,
    start_marker: &Path,
) -> Result<Database, DatabaseError> {
    let loss_row = (CATCH_UP_KEY.to_owned(), encode_record(&Record::Store(StoreRecord::DataLost)));
    Database::lock_with_loss_row(path, loss_row, has_existed, start_marker)
}

pub(super) fn encode_record(record: &Record) -> String {
    serde_json::to_string(record).expect("a record is JSON")
}

fn load_state(database: &mut Database) -> Result<StoredState, DatabaseError> {
    database.load_decoded(decode_rows)
}

/// Parses the JSON `value` of the row `key`.
pub(super) fn decode_row<T: serde::de::DeserializeOwned>(
    key: &str,
    value: &str,
) -> Result<T, DatabaseError> {
    serde_json::from_str(value)
        .map_err(|source| DatabaseError::UnsupportedRecord { key: key.to_owned(), source })
}

/// Converts the `rows` of an earlier format in place, and decodes them.
pub fn decode_rows(rows: &mut Rows, format_version: u64) -> Result<StoredState, DatabaseError> {
    migrate_rows(rows)?;
    let mut stored = StoredState::default();
    for (key, value) in rows.iter() {
        stored.apply_record(decode_row(key, value)?);
    }
    stored.staged_headers.keys().for_each(|id| _ = rows.remove(&format_update_key(*id)));
    for header in stored.restore_pending_headers() {
        let record = Record::Store(StoreRecord::Header(header));
        rows.insert(format_header_key(header.height, header.block_hash), encode_record(&record));
    }
    if format_version < 3 {
        migrate_untracked_height(rows, &mut stored)?;
    }
    Ok(stored)
}
