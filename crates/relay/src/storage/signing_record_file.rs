//! The file of a signing record, and the merging of every other file that has entries of its key.
//!
//! An operator may move a record into place while the key is in use, so this repeats before each
//! signature.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use tracing::warn;
use witness_commitment::PublicKey;

use super::RecordPaths;
use super::database::{Changes, Database, DatabaseError, FileStamp, Rows, inspect_rows};
use super::signed_state::{SignedState, list_producers};
use crate::files::{get_parent_directory, has_other_lock};

type Stamps = BTreeMap<PathBuf, FileStamp>;

/// Two changes within this time may leave the same modification time.
const TIMESTAMP_GRANULARITY: Duration = Duration::from_secs(2);

/// The keys that have rows in each record that this process has read. Without it, each of a relay's
/// keys would read the records of all others.
static RECORD_PRODUCERS: Mutex<BTreeMap<PathBuf, (FileStamp, BTreeSet<PublicKey>)>> =
    Mutex::new(BTreeMap::new());

pub(super) struct RecordFile {
    database: Database,
    paths: RecordPaths,
    /// The file's rows that do not belong to the key alone.
    other_rows: Rows,
    /// The stamps of `paths.other_records` before they were last merged.
    merged_stamps: Stamps,
    /// The directories, and the other records that no key has open. While these stamps hold, the
    /// directories are not listed again.
    watched_stamps: Option<Stamps>,
    /// A merge has reached memory, but not the file.
    is_behind: bool,
    /// The generation that the location gets with the first entry. Any file may replace an empty record.
    deferred_generation: Option<u64>,
    /// The highest height for which this process has made a new signature.
    pub last_signed_height: Option<u64>,
    /// The unreadable files that the latest merge has skipped.
    skipped_paths: BTreeSet<PathBuf>,
    _locked_key_file: File,
}

impl RecordFile {
    /// Locks the key and its record, and returns everything that the key has signed.
    ///
    /// Call [`SignedState::inspect_files`] first: a refusal here leaves a created or converted record.
    pub fn open(paths: RecordPaths) -> anyhow::Result<(Self, SignedState)> {
        let describe_record = || describe_file(&paths.record);
        let _locked_key_file = paths.lock_key_file().with_context(describe_record)?;
        let mut database =
            Database::lock_guarded(paths.record.clone()).with_context(describe_record)?;
        let mut state = SignedState::new(paths.producer);
        let other_rows = database
            .load_decoded(|rows, _| state.merge_rows(rows, true))
            .with_context(describe_record)?;
        let merged_stamps = read_stamps(&paths.other_records);
        state.merge_other_files(&paths, None)?;
        let mut file = Self {
            database,
            paths: paths.clone(),
            other_rows,
            merged_stamps,
            watched_stamps: None,
            is_behind: false,
            deferred_generation: None,
            last_signed_height: None,
            skipped_paths: BTreeSet::new(),
            _locked_key_file,
        };
        file.write_state(&mut state).with_context(describe_record)?;
        Ok((file, state))
    }

    /// Merges the files that have changed into `state`, and writes a new file if one has, or after
    /// a failed commit. A file that cannot be read, as during a copy, is an error and stays unchanged.
    ///
    /// `height` is about to be signed. From `last_signed_height`, an unreadable file with another name
    /// is skipped: the key was already signing there without that file.
    pub fn refresh_state(
        &mut self,
        state: &Mutex<SignedState>,
        height: Option<u64>,
    ) -> anyhow::Result<()> {
        let may_skip =
            self.last_signed_height.is_some_and(|last| height.is_none_or(|it| it >= last));
        let is_changed = self.database.is_changed_externally();
        let needs_write = is_changed || self.is_behind || self.database.needs_rewrite();
        let is_unchanged = |stamps: &Stamps| *stamps == read_stamps(stamps.keys());
        if !needs_write && self.watched_stamps.as_ref().is_some_and(is_unchanged) {
            return Ok(());
        }
        self.watched_stamps = None;
        let directories = self.paths.candidates.iter().map(|path| get_parent_directory(path));
        let mut watched_stamps = read_stamps(directories);
        let is_stable = watched_stamps.values().all(|stamp| {
            let age = stamp.modified_at.and_then(|time| time.elapsed().ok());
            age.is_some_and(|age| age > TIMESTAMP_GRANULARITY)
        });
        self.paths.update_other_records()?;
        let stamps = read_stamps(&self.paths.other_records);
        if needs_write || !stamps.iter().all(|(path, stamp)| self.is_merged(path, stamp)) {
            self.merge_files(state, is_changed, needs_write, may_skip)?;
            if !self.skipped_paths.is_empty() {
                return Ok(());
            }
            self.merged_stamps = stamps.clone();
        }
        watched_stamps.extend(stamps.into_iter().filter(|(path, _)| !is_open(path)));
        self.watched_stamps = (is_stable && !needs_write).then_some(watched_stamps);
        Ok(())
    }

    /// Reads the own path too if `is_changed`. Writes a new file if `needs_write` or for new entries.
    fn merge_files(
        &mut self,
        state: &Mutex<SignedState>,
        is_changed: bool,
        needs_write: bool,
        may_skip: bool,
    ) -> anyhow::Result<()> {
        let mut merged = state.lock().clone();
        if is_changed {
            self.other_rows.extend(merged.merge_rows(&self.database.read_external_rows()?, true)?);
        }
        let mut skipped_paths = BTreeSet::new();
        merged.merge_other_files(&self.paths, may_skip.then_some(&mut skipped_paths))?;
        for path in skipped_paths.difference(&self.skipped_paths) {
            warn!(
                path = %path.display(),
                "an unreadable signing record will prevent the next start: make it readable, or move \
                 it to another directory if it belongs to another key"
            );
        }
        self.skipped_paths = skipped_paths;
        // Without this condition, two keys in one directory would cause each other's rewrites.
        let is_current = !needs_write && merged == *state.lock();
        // The write can fail after it has replaced the merged file, so memory keeps the entries.
        let result = if is_current { Ok(()) } else { self.write_state(&mut merged) };
        self.is_behind = result.is_err();
        *state.lock() = merged;
        Ok(result?)
    }

    /// Call it after [`Self::refresh_state`].
    pub fn commit_changes(&mut self, changes: &Changes) -> anyhow::Result<()> {
        self.database.commit_in_place(changes)?;
        if let Some(generation) = self.deferred_generation.take() {
            self.paths.write_location(generation);
        }
        Ok(())
    }

    /// The open record of another key changes with each of its signatures, but gains no entry of this key.
    fn is_merged(&self, path: &Path, stamp: &FileStamp) -> bool {
        (self.merged_stamps.get(path))
            .is_some_and(|merged| merged == stamp || (merged.inode == stamp.inode && is_open(path)))
    }

    fn write_state(&mut self, state: &mut SignedState) -> Result<(), DatabaseError> {
        state.summary.generation += 1;
        let mut rows = self.other_rows.clone();
        rows.extend(state.encode_rows().filter_map(|(key, value)| Some((key, value?))));
        self.database.replace_rows(&rows)?;
        let is_empty = state.commitments.is_empty() && state.summary.pruned_height.is_none();
        self.deferred_generation = is_empty.then_some(state.summary.generation);
        self.paths.write_location(if is_empty { 0 } else { state.summary.generation });
        Ok(())
    }
}

fn read_stamps(paths: impl IntoIterator<Item: AsRef<Path>>) -> Stamps {
    let read_stamp = |path: &Path| Some((path.to_owned(), fs::metadata(path).ok()?.into()));
    paths.into_iter().filter_map(|path| read_stamp(path.as_ref())).collect()
}

fn is_open(path: &Path) -> bool {
    File::open(path).and_then(|file| has_other_lock(&file, 0, 0)).unwrap_or(false)
}

/// Like [`inspect_rows`], but returns no rows if the file is known to have none of `producer`.
fn inspect_rows_for(path: &Path, producer: PublicKey) -> Result<Rows, DatabaseError> {
    let Ok(stamp) = fs::metadata(path).map(FileStamp::from) else { return inspect_rows(path) };
    if let Some((known_stamp, producers)) = RECORD_PRODUCERS.lock().get(path)
        && *known_stamp == stamp
        && !producers.contains(&producer)
    {
        return Ok(Rows::new());
    }
    let rows = inspect_rows(path)?;
    let producers = list_producers(&rows);
    RECORD_PRODUCERS.lock().insert(path.to_owned(), (stamp, producers));
    Ok(rows)
}

impl SignedState {
    /// Adds the key's rows from every file other than `paths.record` that may have some. Returns the
    /// file with the highest generation. Fails if that is not the record that the key used last.
    /// With `skipped_paths`, an unreadable file that is not named after this key is added to it.
    fn merge_other_files(
        &mut self,
        paths: &RecordPaths,
        mut skipped_paths: Option<&mut BTreeSet<PathBuf>>,
    ) -> anyhow::Result<PathBuf> {
        let mut latest_path = paths.record.clone();
        let mut merge_file = |state: &mut Self, path: &Path| {
            let generation = state.summary.generation;
            let result = inspect_rows_for(path, state.producer)
                .and_then(|rows| state.merge_rows(&rows, false));
            if state.summary.generation > generation {
                latest_path = path.to_owned();
            }
            result.with_context(|| describe_file(path))
        };
        for path in &paths.other_records {
            if let Err(error) = merge_file(self, path)
                && !paths.is_named_for_other_key(path)
            {
                if let Some(skipped_paths) =
                    skipped_paths.as_mut().filter(|_| !paths.is_named_for_own_key(path))
                {
                    skipped_paths.insert(path.clone());
                    continue;
                }
                return Err(error.context(format!(
                    "a file may have entries of the key {}: make it readable, or move it to \
                     another directory if it belongs to another key",
                    self.producer
                )));
            }
        }
        let location = paths.read_location_file()?;
        for location in location.iter().chain(&paths.read_location_attribute()) {
            // After a move the former path may be inaccessible.
            if !paths.is_record(&location.record)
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
        let latest_path = state.merge_other_files(paths, None)?;
        Ok((state, latest_path))
    }
}

fn describe_file(path: &Path) -> String {
    format!("cannot open the signing record {}", path.display())
}
