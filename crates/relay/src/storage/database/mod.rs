//! An embedded table of records that commits a batch with one fsync and detects any damage.
//!
//! redb checks a tree of checksums when it opens a file, but it takes a damaged newest commit for
//! an interrupted one and silently uses the commit before. So each commit's sequence number is also
//! written, after the fsync, to a lock file beside the database. That copy can lag but never lead,
//! so a database with a lower number has lost a confirmed commit. A guarded database may be renamed
//! beside another one's lock file, so both files also have its random `database_id`.
//!
//! After a failed fsync Linux keeps the unwritten pages in its cache and marks them clean, also for
//! the next process. A commit that builds on them would be lost. So no file is ever reopened for
//! writing: at the start and after any error, the rows are copied into a new one.
//!
//! redb does not verify a page that it reads from an open file, and gives it a new checksum if it
//! writes it again. So each commit also stores a checksum of all rows, which is kept in memory.
//!
//! Each file stores a hash of its own inode number and birth time, which no copy of it has. A *start
//! marker* outside the directory has the sequence number of the latest start, which a former file lacks.

mod content;
mod error;
mod lock_file;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use witness_os::commit_priority::run_commit;

pub(crate) use self::content::{FORMAT_VERSION, FileContent};
use self::content::{
    compute_row_checksum, read_file, verify_row_checksum, write_changes, write_database,
};
pub use self::error::DatabaseError;
use self::lock_file::{
    Confirmation, create_lock_file, read_confirmation, read_confirmed_sequence, write_confirmation,
};
pub(crate) use self::lock_file::{check_lock_file, get_lock_path};
use crate::file_access::create_file_like;
use crate::files::{has_other_lock, sync_parent_directory};

/// A store that replaces a lost one skips more sequence numbers than that one can have used in one
/// run, so that the start marker excludes it: 1,000 commits a second for two years.
const LOSS_SEQUENCE_INCREMENT: u64 = 1 << 36;

pub type Rows = BTreeMap<String, String>;

/// The new value of each changed key. `None` removes the key.
pub type Changes = BTreeMap<String, Option<String>>;

pub struct Database {
    path: PathBuf,
    /// Locked for as long as it is open. It holds the sequence number and its complement.
    lock_file: File,
    /// The file with every confirmed commit. It stays readable if it is removed.
    source_file: Option<File>,
    /// Writes to `source_file`. `None` until the rows are loaded, and after an error.
    handle: Option<redb::Database>,
    /// Reverts the commit that failed, which `source_file` may contain.
    undo_changes: Changes,
    sequence: u64,
    /// Stays the same in each new file. It is 0 unless the database has been guarded.
    database_id: u64,
    /// The result of [`compute_row_checksum`] for the confirmed rows.
    row_checksum: u64,
    /// The stamp of `source_file` after this process last wrote to it.
    written_stamp: Option<FileStamp>,
    /// See [`Self::lock_guarded`].
    is_guarded: bool,
    /// A load adds this row if the file is a copy, or is missing although it `has_existed`.
    loss_row: Option<(String, String)>,
    has_existed: bool,
    /// The sequence number in the start marker or the lock file. A file with a lower one counts as a copy.
    start_sequence: u64,
}

/// Changes if a file is replaced or written.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct FileStamp {
    inode: (u64, u64),
    len: u64,
    modified_at: Option<SystemTime>,
}

impl FileStamp {
    pub(crate) fn read(path: &Path) -> Option<Self> {
        fs::metadata(path).ok().map(Self::from)
    }
}

impl From<fs::Metadata> for FileStamp {
    fn from(metadata: fs::Metadata) -> Self {
        let inode = (metadata.dev(), metadata.ino());
        Self { inode, len: metadata.len(), modified_at: metadata.modified().ok() }
    }
}

impl Database {
    /// Takes the exclusive lock for the database at `path`. Creates the directory if it is missing.
    pub fn lock(path: PathBuf) -> Result<Self, DatabaseError> {
        let lock_file = create_lock_file(&path)?;
        let undo_changes = Changes::new();
        Ok(Self {
            path,
            lock_file,
            source_file: None,
            handle: None,
            undo_changes,
            sequence: 0,
            database_id: 0,
            row_checksum: 0,
            written_stamp: None,
            is_guarded: false,
            loss_row: None,
            has_existed: false,
            start_sequence: 0,
        })
    }

    /// Like [`Self::lock`], but the database gets a `database_id`, and each new file empties the hard
    /// links of the former one, which would pass for the original.
    pub(crate) fn lock_guarded(path: PathBuf) -> Result<Self, DatabaseError> {
        Ok(Self { is_guarded: true, ..Self::lock(path)? })
    }

    /// Like [`Self::lock`], but a load that finds a copy or a removal adds `loss_row` to the new
    /// file. `has_existed` says that there is evidence of the database outside its directory.
    pub(crate) fn lock_with_loss_row(
        path: PathBuf,
        loss_row: (String, String),
        has_existed: bool,
        start_marker: &Path,
    ) -> Result<Self, DatabaseError> {
        let database = Self::lock(path)?;
        let has_existed = has_existed
            || database.path.exists()
            || read_confirmed_sequence(&database.lock_file) > 0;
        let start_sequence = File::open(start_marker).map_or(0, |it| read_confirmed_sequence(&it));
        Ok(Self { loss_row: Some(loss_row), has_existed, start_sequence, ..database })
    }

    /// Call it after a load.
    pub(crate) fn write_start_marker(&self, path: &Path) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        write_confirmation(&file, Confirmation { sequence: self.sequence, database_id: 0 })?;
        file.sync_data()?;
        sync_parent_directory(path)
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Verifies the file, or creates it, and returns every row. All of them are durable.
    pub fn load_rows(&mut self) -> Result<Rows, DatabaseError> {
        self.load_decoded(|rows, _| Ok(rows.clone()))
    }

    /// Like [`Self::load_rows`], but returns the result of `decode`, which gets the rows and their
    /// format version. Its changes to the rows become durable together with [`FORMAT_VERSION`]. If it
    /// fails, the file is unchanged.
    pub(crate) fn load_decoded<T>(
        &mut self,
        decode: impl FnOnce(&mut Rows, u64) -> Result<T, DatabaseError>,
    ) -> Result<T, DatabaseError> {
        // After an earlier load, the handle's lock would look like that of another process.
        self.handle = None;
        let confirmation = read_confirmation(&self.lock_file);
        let FileContent { format_version, sequence, database_id, mut rows, may_be_outdated } =
            match open_if_exists(&self.path)? {
                // redb's own lock reveals a process whose lock file was removed.
                Some(file) if has_other_lock(&file, 0, 0).unwrap_or(false) => {
                    return Err(DatabaseError::Locked);
                }
                Some(file) if self.loss_row.is_some() => {
                    self.start_sequence = self.start_sequence.max(confirmation.sequence);
                    read_restorable_file(&file, confirmation)?
                }
                Some(file) => read_file(&file, confirmation)?,
                None => {
                    // The sequence number of a removed database must not outlive it.
                    self.lock_file.set_len(0)?;
                    self.lock_file.sync_data()?;
                    FileContent { may_be_outdated: self.has_existed, ..FileContent::default() }
                }
            };
        let may_be_outdated = may_be_outdated || sequence < self.start_sequence;
        self.sequence = sequence.max(self.start_sequence);
        self.database_id = match database_id {
            0 if self.is_guarded => rand::random::<NonZeroU64>().get(),
            database_id => database_id,
        };
        if self.loss_row.is_some() && may_be_outdated {
            self.sequence += LOSS_SEQUENCE_INCREMENT;
        }
        rows.extend(self.loss_row.clone().filter(|_| may_be_outdated));
        let decoded = decode(&mut rows, format_version)?;
        self.write_new_file(&rows)?;
        Ok(decoded)
    }

    /// Returns true after a failed commit, or if the file was removed. Any commit repairs both.
    pub(crate) fn needs_rewrite(&self) -> bool {
        self.handle.is_none() || !self.is_linked().unwrap_or(false)
    }

    fn is_linked(&self) -> io::Result<bool> {
        self.source_file.as_ref().map_or(Ok(false), |file| is_file_at(file, &self.path))
    }

    /// Applies all of `changes` durably. After an error none is applied, unless the process ends
    /// before the next successful commit.
    pub fn commit_changes(&mut self, changes: &Changes) -> Result<(), DatabaseError> {
        if self.handle.is_none() {
            self.replace_file()?;
        }
        self.write_commit(changes, Self::replace_file)
    }

    /// Like [`Self::commit_changes`], but fails instead of replacing whatever is at the path.
    pub(crate) fn commit_in_place(&mut self, changes: &Changes) -> Result<(), DatabaseError> {
        let refuse = |_: &mut Self| Err(io::Error::other("it was removed or replaced").into());
        let result = self.write_commit(changes, refuse);
        self.update_stamp();
        result
    }

    /// Returns whether another program has removed, replaced or written the file or its lock file
    /// since the latest load, [`Self::commit_in_place`] or [`Self::replace_rows`].
    pub(crate) fn is_changed_externally(&self) -> bool {
        FileStamp::read(&self.path) != self.written_stamp
            || !is_file_at(&self.lock_file, &get_lock_path(&self.path)).unwrap_or(false)
            || read_confirmed_sequence(&self.lock_file) != self.sequence
    }

    /// Fails if a new file would destroy other rows, or leave an outdated original elsewhere.
    pub(crate) fn check_replaceable(&self) -> io::Result<()> {
        let link_count = self.source_file.as_ref().map(|file| file.metadata().map(|it| it.nlink()));
        if !self.is_linked()? && link_count.transpose()? > Some(0) {
            return Err(io::Error::other("it was moved while in use: move it back"));
        }
        let has_own_rows = |file| {
            read_file(&file, Confirmation::default())
                .is_ok_and(|content| compute_row_checksum(&content.rows) == self.row_checksum)
        };
        let is_unchanged = FileStamp::read(&self.path) == self.written_stamp;
        match is_unchanged || open_if_exists(&self.path)?.is_none_or(has_own_rows) {
            true => Ok(()),
            false => Err(io::Error::other(
                "another program has overwritten it: delete it, and it is rewritten from memory",
            )),
        }
    }

    /// Continues in a new file with exactly these `rows`.
    pub(crate) fn replace_rows(&mut self, rows: &Rows) -> Result<(), DatabaseError> {
        self.restore_lock_file()?;
        self.sequence = self.sequence.max(read_confirmed_sequence(&self.lock_file));
        self.write_new_file(rows)
    }

    fn update_stamp(&mut self) {
        let metadata = self.source_file.as_ref().and_then(|file| file.metadata().ok());
        self.written_stamp = metadata.map(FileStamp::from);
    }

    fn restore_lock_file(&mut self) -> Result<(), DatabaseError> {
        if !is_file_at(&self.lock_file, &get_lock_path(&self.path))? {
            self.lock_file = create_lock_file(&self.path)?;
        }
        Ok(())
    }

    fn write_commit(
        &mut self,
        changes: &Changes,
        handle_removal: impl FnOnce(&mut Self) -> Result<(), DatabaseError>,
    ) -> Result<(), DatabaseError> {
        let handle =
            self.handle.take().ok_or_else(|| io::Error::other("its latest commit failed"))?;
        let changes = changes.iter().map(|(key, value)| (key, value.as_ref()));
        let (metadata, previous_checksum) = ([("sequence", self.sequence + 1)], self.row_checksum);
        self.row_checksum = run_commit(|| {
            write_changes(&handle, &metadata, previous_checksum, changes, &mut self.undo_changes)
        })?;
        let undo_changes = std::mem::take(&mut self.undo_changes);
        let result = match self.is_linked().unwrap_or(false) {
            true => self.confirm_commit(handle),
            false => handle_removal(self),
        };
        result.inspect_err(|_| {
            (self.undo_changes, self.row_checksum) = (undo_changes, previous_checksum);
        })
    }

    /// Renames a damaged file, so that the next use creates an empty one. Returns the new path.
    pub(crate) fn quarantine_file(&mut self) -> io::Result<PathBuf> {
        let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let new_path = self.path.with_added_extension(format!("damaged-{unix_ms}"));
        fs::rename(&self.path, &new_path)?;
        Ok(new_path)
    }

    /// Copies the confirmed rows into a new file, also if the old one or its directory was removed.
    fn replace_file(&mut self) -> Result<(), DatabaseError> {
        self.restore_lock_file()?;
        let Some(source_file) = &self.source_file else { return self.load_rows().map(drop) };
        // While the disk is full, this fails before the whole file is read.
        fs::write(self.path.with_added_extension("partial"), [0])?;
        let confirmation = Confirmation { sequence: self.sequence, database_id: self.database_id };
        let mut rows = read_file(source_file, confirmation)?.rows;
        for (key, value) in &self.undo_changes {
            match value {
                Some(value) => rows.insert(key.clone(), value.clone()),
                None => rows.remove(key),
            };
        }
        // `undo_changes` was read from the open file.
        verify_row_checksum(&rows, self.row_checksum)?;
        self.write_new_file(&rows)
    }

    /// The file has another name until it is complete, so a crash leaves the old one or the new one.
    fn write_new_file(&mut self, rows: &Rows) -> Result<(), DatabaseError> {
        let partial_path = self.path.with_added_extension("partial");
        let mut write = || {
            // A file that a crash has left may belong to another user.
            let _ = fs::remove_file(&partial_path);
            let file = create_file_like(&partial_path, &self.path)?;
            let (handle, row_checksum) =
                write_database(file, self.sequence + 1, self.database_id, rows)?;
            let former_file = self.is_guarded.then(|| File::options().write(true).open(&self.path));
            let source_file = File::open(&partial_path)?;
            // The rename sets the change time, and `list_matching_identities` compares the two.
            _ = source_file.set_modified(SystemTime::now());
            fs::rename(&partial_path, &self.path)?;
            (self.source_file, self.handle) = (Some(source_file), None);
            self.row_checksum = row_checksum;
            self.update_stamp();
            self.undo_changes.clear();
            sync_parent_directory(&self.path)?;
            if let Some(Ok(file)) = former_file
                && file.metadata()?.nlink() > 0
            {
                file.set_len(0).and_then(|()| file.sync_all())?;
            }
            self.confirm_commit(handle)
        };
        // The space of an incomplete copy is freed. It is already gone if the rename succeeded.
        write().inspect_err(|_| drop(fs::remove_file(&partial_path)))
    }

    fn confirm_commit(&mut self, handle: redb::Database) -> Result<(), DatabaseError> {
        let sequence = self.sequence + 1;
        write_confirmation(
            &self.lock_file,
            Confirmation { sequence, database_id: self.database_id },
        )?;
        (self.sequence, self.handle) = (sequence, Some(handle));
        Ok(())
    }
}

/// Verifies the database at `path` and returns its content, empty if it is missing. It takes no lock
/// and writes nothing.
pub(crate) fn inspect_file(path: &Path) -> Result<FileContent, DatabaseError> {
    inspect_content(path, read_file)
}

/// Like [`inspect_file`], for a database of [`Database::lock_with_loss_row`].
pub(crate) fn inspect_restorable_file(path: &Path) -> Result<FileContent, DatabaseError> {
    inspect_content(path, read_restorable_file)
}

/// Like [`read_file`], but a copy, such as a restored backup, may lack confirmed commits.
fn read_restorable_file(
    file: &File,
    confirmation: Confirmation,
) -> Result<FileContent, DatabaseError> {
    let content = read_file(file, Confirmation::default())?;
    let (sequence, confirmed_sequence) = (content.sequence, confirmation.sequence);
    match sequence < confirmed_sequence && !content.may_be_outdated {
        true => Err(DatabaseError::MissingCommits { sequence, confirmed_sequence }),
        false => Ok(content),
    }
}

fn inspect_content(
    path: &Path,
    read: fn(&File, Confirmation) -> Result<FileContent, DatabaseError>,
) -> Result<FileContent, DatabaseError> {
    let read_sequence = || {
        let lock_file = open_if_exists(&get_lock_path(path));
        lock_file.map(|file| file.as_ref().map(read_confirmation).unwrap_or_default())
    };
    loop {
        let sequence = read_sequence()?;
        let Some(file) = open_if_exists(path)? else { return Ok(FileContent::default()) };
        match read(&file, sequence) {
            // Another process committed while the file was read.
            Err(DatabaseError::Damaged(_) | DatabaseError::MissingCommits { .. })
                if read_sequence()? != sequence => {}
            result => return result,
        }
    }
}

/// Fails unless a copy of the database at `path`, which each start writes, fits beside it. The trial
/// copy has no name.
pub(crate) fn check_space(path: &Path) -> Result<(), DatabaseError> {
    let directory = path.ancestors().find(|path| path.is_dir()).unwrap_or(Path::new("."));
    let rows = inspect_restorable_file(path).unwrap_or_default().rows;
    write_database(tempfile::tempfile_in(directory)?, 1, 0, &rows).map(drop)
}

fn open_if_exists(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns whether `path` still names the open `file`.
fn is_file_at(file: &File, path: &Path) -> io::Result<bool> {
    let get_inode = |metadata| FileStamp::from(metadata).inode;
    match fs::metadata(path).and_then(|named| Ok(get_inode(named) == get_inode(file.metadata()?))) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESTALE)) => {
            Ok(false)
        }
        result => result,
    }
}
