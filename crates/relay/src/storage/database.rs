//! An embedded table of records that commits a batch with one fsync and detects any damage.
//!
//! redb checks a tree of checksums when it opens a file, but it takes a damaged newest commit for
//! an interrupted one and silently uses the commit before. So each commit's sequence number is also
//! written, after the fsync, to a lock file beside the database. That copy can lag but never lead,
//! so a database with a lower number has lost a confirmed commit.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use super::commit_priority::run_commit;
use crate::files::sync_parent_directory;

/// Covers the tables, the encoding of records and the body files.
const FORMAT_VERSION: u64 = 1;

/// redb's default cache of 1 GiB would count against the relay's memory.
const CACHE_BYTES: usize = 4 << 20;

const RECORDS: TableDefinition<&str, &str> = TableDefinition::new("records");
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");

pub(crate) type Rows = BTreeMap<String, String>;

/// The new value of each changed key. `None` removes the key.
pub(crate) type Changes = BTreeMap<String, Option<String>>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum DatabaseError {
    #[error("it is in use by another process")]
    Locked,
    #[error("it has format version {0}: this release reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u64),
    #[error("it is damaged: {0}")]
    Damaged(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<redb::Error> for DatabaseError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::DatabaseAlreadyOpen => Self::Locked,
            redb::Error::Io(error)
                if !matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) =>
            {
                Self::Io(error)
            }
            error => Self::Damaged(error.to_string()),
        }
    }
}

pub(crate) struct Database {
    path: PathBuf,
    /// Locked for as long as it is open. It holds the sequence number and its complement.
    lock_file: File,
    /// `None` until the first use and after an error, when redb requires the file to be reopened.
    handle: Option<redb::Database>,
    sequence: u64,
}

impl Database {
    /// Takes the exclusive lock for the database at `path`, which need not exist.
    pub(crate) fn lock(path: PathBuf) -> Result<Self, DatabaseError> {
        let lock_file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path.with_added_extension("lock"))?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DatabaseError::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        Ok(Self { path, lock_file, handle: None, sequence: 0 })
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Verifies the file, or creates it, and returns every row.
    pub(crate) fn load_rows(&mut self) -> Result<Rows, DatabaseError> {
        let handle = self.take_handle()?;
        let rows = if self.sequence == 0 { Rows::new() } else { read_rows(&handle)? };
        self.handle = Some(handle);
        if self.sequence == 0 {
            self.commit_changes(&Changes::new())?;
            sync_parent_directory(&self.path)?;
        }
        Ok(rows)
    }

    /// Applies all of `changes` durably. After an error, either all or none may be applied, and the
    /// call may be repeated.
    pub(crate) fn commit_changes(&mut self, changes: &Changes) -> Result<(), DatabaseError> {
        let handle = self.take_handle()?;
        run_commit(|| write_changes(&handle, self.sequence + 1, changes))?;
        self.handle = Some(handle);
        self.sequence += 1;
        let copy = [self.sequence.to_be_bytes(), (!self.sequence).to_be_bytes()];
        Ok(self.lock_file.write_all_at(copy.as_flattened(), 0)?)
    }

    /// Renames a damaged file, so that the next use creates an empty one. Returns the new path.
    pub(crate) fn quarantine_file(&mut self) -> io::Result<PathBuf> {
        self.handle = None;
        let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let new_path = self.path.with_added_extension(format!("damaged-{unix_ms}"));
        std::fs::rename(&self.path, &new_path)?;
        Ok(new_path)
    }

    fn take_handle(&mut self) -> Result<redb::Database, DatabaseError> {
        if let Some(handle) = self.handle.take() {
            return Ok(handle);
        }
        if !self.path.try_exists()? {
            self.create_file()?;
        }
        let handle = redb::Builder::new()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create(&self.path)
            .map_err(redb::Error::from)?;
        let (format_version, sequence) = read_metadata(&handle)?;
        if format_version != FORMAT_VERSION {
            return Err(DatabaseError::UnsupportedVersion(format_version));
        }
        let confirmed = self.read_confirmed_sequence();
        if sequence < confirmed {
            let detail = format!("its last commit is {sequence}, but {confirmed} was confirmed");
            return Err(DatabaseError::Damaged(detail));
        }
        self.sequence = sequence;
        Ok(handle)
    }

    /// Creates an empty database under another name first. redb writes its magic number last, so
    /// an interrupted creation at `path` would look like damage at every later start.
    fn create_file(&self) -> Result<(), DatabaseError> {
        // The sequence number of a removed database must not outlive it.
        self.lock_file.set_len(0)?;
        self.lock_file.sync_data()?;
        let partial_path = self.path.with_added_extension("partial");
        File::create(&partial_path)?;
        redb::Database::create(&partial_path).map_err(redb::Error::from)?;
        Ok(std::fs::rename(&partial_path, &self.path)?)
    }

    /// Returns 0 if the copy is missing or damaged: it is never synced, so a power loss can do that.
    fn read_confirmed_sequence(&self) -> u64 {
        let mut copy = [[0; 8]; 2];
        let is_read = self.lock_file.read_exact_at(copy.as_flattened_mut(), 0).is_ok();
        let [sequence, complement] = copy.map(u64::from_be_bytes);
        if is_read && sequence == !complement { sequence } else { 0 }
    }
}

/// Returns the format version and the sequence number, which is 0 before the first commit.
fn read_metadata(handle: &redb::Database) -> Result<(u64, u64), redb::Error> {
    let metadata = match handle.begin_read()?.open_table(METADATA) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok((FORMAT_VERSION, 0)),
        metadata => metadata?,
    };
    let get_value = |key| metadata.get(key).map(|value| value.map_or(0, |value| value.value()));
    Ok((get_value("format_version")?, get_value("sequence")?))
}

fn read_rows(handle: &redb::Database) -> Result<Rows, redb::Error> {
    let records = handle.begin_read()?.open_table(RECORDS)?;
    let rows = records.iter()?.map(|entry| {
        let (key, value) = entry?;
        Ok((key.value().to_owned(), value.value().to_owned()))
    });
    rows.collect()
}

fn write_changes(
    handle: &redb::Database,
    sequence: u64,
    changes: &Changes,
) -> Result<(), redb::Error> {
    let transaction = handle.begin_write()?;
    {
        let mut metadata = transaction.open_table(METADATA)?;
        metadata.insert("format_version", FORMAT_VERSION)?;
        metadata.insert("sequence", sequence)?;
        let mut records = transaction.open_table(RECORDS)?;
        for (key, value) in changes {
            match value {
                Some(value) => records.insert(key.as_str(), value.as_str())?,
                None => records.remove(key.as_str())?,
            };
        }
    }
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rand::{Rng, SeedableRng};

    use super::*;

    fn build_rows(indexes: std::ops::Range<u32>) -> Rows {
        indexes.map(|index| (index.to_string(), format!("{index:0200}"))).collect()
    }

    fn commit_rows(database: &mut Database, rows: &Rows) {
        for (key, value) in rows.clone() {
            database.commit_changes(&[(key, Some(value))].into()).unwrap();
        }
    }

    fn load_rows(path: &Path) -> Result<Rows, DatabaseError> {
        Database::lock(path.to_owned())?.load_rows()
    }

    #[test]
    fn keeps_changes_and_excludes_a_second_user() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.redb");
        let mut database = Database::lock(path.clone()).unwrap();
        commit_rows(&mut database, &build_rows(0..3));
        database.commit_changes(&[("0".to_owned(), None)].into()).unwrap();
        assert!(matches!(load_rows(&path), Err(DatabaseError::Locked)));
        drop(database);
        assert_eq!(load_rows(&path).unwrap(), build_rows(1..3));
    }

    #[test]
    fn returns_every_row_or_reports_damage_after_a_bit_flip() {
        let directory = tempfile::tempdir().unwrap();
        let (original, copy) = (directory.path().join("original"), directory.path().join("copy"));
        let mut database = Database::lock(original.clone()).unwrap();
        let expected = build_rows(0..40);
        commit_rows(&mut database, &expected);
        // Copying an open database gives the files that a SIGKILL leaves.
        let content = fs::read(&original).unwrap();
        let used_offsets: Vec<_> =
            (0..content.len()).filter(|&index| content[index] != 0).collect();
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut damaged_count = 0;
        for round in 0..120 {
            // Every other flip hits the file header.
            let offset_count = if round % 2 == 0 { 128 } else { used_offsets.len() };
            let mut flipped = content.clone();
            flipped[used_offsets[rng.random_range(..offset_count)]] ^= 1 << rng.random_range(0..8);
            fs::write(&copy, flipped).unwrap();
            fs::copy(original.with_extension("lock"), copy.with_extension("lock")).unwrap();
            match load_rows(&copy) {
                Err(DatabaseError::Damaged(_)) => damaged_count += 1,
                result => assert_eq!(result.unwrap(), expected, "round {round}"),
            }
        }
        assert!(damaged_count > 20, "only {damaged_count} flips hit live data");
    }

    #[test]
    fn repeats_an_interrupted_creation() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.redb");
        let partial_path = path.with_added_extension("partial");
        fs::write(&partial_path, vec![0; 1 << 20]).unwrap();
        assert_eq!(load_rows(&path).unwrap(), Rows::new());
        assert!(path.exists() && !partial_path.exists());
    }

    #[test]
    fn starts_empty_after_quarantining_a_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.redb");
        commit_rows(&mut Database::lock(path.clone()).unwrap(), &build_rows(0..1));
        fs::write(&path, []).unwrap();
        let mut database = Database::lock(path).unwrap();
        assert!(matches!(database.load_rows(), Err(DatabaseError::Damaged(_))));
        assert!(database.quarantine_file().unwrap().exists());
        assert_eq!(database.load_rows().unwrap(), Rows::new());
    }
}
