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

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use redb::backends::{FileBackend, InMemoryBackend};
use redb::{ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use witness_os::commit_priority::run_commit;

use crate::files::{
    create_directory, get_parent_directory, has_other_lock, read_inode_identity, read_subvolume_id,
    sync_parent_directory,
};

/// Covers the tables, the encoding of records and the body files. Raise it for every new kind or
/// field of a record, so that earlier releases refuse the store.
pub(super) const FORMAT_VERSION: u64 = 3;

/// It has neither `row_checksum` nor `inode_hash`, and is converted when it is opened.
const FIRST_FORMAT_VERSION: u64 = 1;

/// redb's default cache of 1 GiB would count against the relay's memory.
const CACHE_BYTES: usize = 4 << 20;

/// A store that replaces a lost one skips more sequence numbers than that one can have used in one
/// run, so that the start marker excludes it: 1,000 commits a second for two years.
const LOSS_SEQUENCE_INCREMENT: u64 = 1 << 36;

const COPY_BUFFER_BYTES: usize = 256 << 10;

/// The position of `database_id` in a lock file, after the sequence number and its complement.
const DATABASE_ID_OFFSET: u64 = 16;

const RECORDS: TableDefinition<&str, &str> = TableDefinition::new("records");
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");

pub(crate) type Rows = BTreeMap<String, String>;

/// The new value of each changed key. `None` removes the key.
pub(crate) type Changes = BTreeMap<String, Option<String>>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum DatabaseError {
    #[error("it is in use by another process")]
    Locked,
    #[error("it has format version {0}: this release reads versions up to {FORMAT_VERSION}")]
    UnsupportedVersion(u64),
    /// A row is intact, but cannot be decoded.
    #[error("this release cannot read its record {key:?}: use the release that wrote it")]
    UnsupportedRecord { key: String, source: serde_json::Error },
    /// The device or the file system reports that the file's content is lost.
    #[error("its content is unreadable: {0}")]
    Unreadable(io::Error),
    #[error("it is damaged: {0}")]
    Damaged(String),
    /// The two causes leave the same files.
    #[error(
        "it is damaged, or a copy has replaced the file that its .lock file belongs to: its last \
         commit is {sequence}, but {confirmed_sequence} was confirmed"
    )]
    MissingCommits { sequence: u64, confirmed_sequence: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl DatabaseError {
    /// Returns true if the file lacks confirmed content.
    pub(super) fn is_content_lost(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::MissingCommits { .. } | Self::Unreadable(_))
    }
}

impl From<redb::Error> for DatabaseError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::DatabaseAlreadyOpen => Self::Locked,
            redb::Error::Io(error) if !is_damage_error(&error) => Self::Io(error),
            error => Self::Damaged(error.to_string()),
        }
    }
}

fn is_damage_error(error: &io::Error) -> bool {
    match error.kind() {
        ErrorKind::InvalidData | ErrorKind::UnexpectedEof => true,
        // The in-memory copy reports an offset beyond its end this way. EINVAL is no damage.
        ErrorKind::InvalidInput => error.raw_os_error().is_none(),
        _ => false,
    }
}

fn classify_read_error(error: io::Error) -> DatabaseError {
    match error.raw_os_error() {
        // ext4 and XFS report a wrong checksum as EBADMSG, and inconsistent metadata as EUCLEAN.
        Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN) => DatabaseError::Unreadable(error),
        _ => error.into(),
    }
}

impl From<TryLockError> for DatabaseError {
    fn from(error: TryLockError) -> Self {
        match error {
            TryLockError::WouldBlock => Self::Locked,
            TryLockError::Error(error) => {
                io::Error::new(error.kind(), format!("cannot lock a file: {error}")).into()
            }
        }
    }
}

pub(crate) struct Database {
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
    /// The sequence number in the start marker. A file with a lower one counts as a copy.
    start_sequence: u64,
}

/// Changes if a file is replaced or written.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct FileStamp {
    inode: (u64, u64),
    len: u64,
    modified_at: Option<SystemTime>,
}

impl FileStamp {
    pub(super) fn read(path: &Path) -> Option<Self> {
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
    pub(crate) fn lock(path: PathBuf) -> Result<Self, DatabaseError> {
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
    pub(super) fn lock_guarded(path: PathBuf) -> Result<Self, DatabaseError> {
        Ok(Self { is_guarded: true, ..Self::lock(path)? })
    }

    /// Like [`Self::lock`], but a load that finds a copy or a removal adds `loss_row` to the new
    /// file. `has_existed` says that there is evidence of the database outside its directory.
    pub(super) fn lock_with_loss_row(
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
    pub(super) fn write_start_marker(&self, path: &Path) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        write_confirmation(&file, Confirmation { sequence: self.sequence, database_id: 0 })?;
        file.sync_data()?;
        sync_parent_directory(path)
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Verifies the file, or creates it, and returns every row. All of them are durable.
    pub(crate) fn load_rows(&mut self) -> Result<Rows, DatabaseError> {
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
        let FileContent { format_version, sequence, database_id, mut rows, may_be_outdated } =
            match open_if_exists(&self.path)? {
                // redb's own lock reveals a process whose lock file was removed.
                Some(file) if has_other_lock(&file, 0, 0).unwrap_or(false) => {
                    return Err(DatabaseError::Locked);
                }
                Some(file) => read_file(&file, read_confirmation(&self.lock_file))?,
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
    pub(crate) fn commit_changes(&mut self, changes: &Changes) -> Result<(), DatabaseError> {
        if self.handle.is_none() {
            self.replace_file()?;
        }
        self.write_commit(changes, Self::replace_file)
    }

    /// Like [`Self::commit_changes`], but fails instead of replacing whatever is at the path.
    pub(super) fn commit_in_place(&mut self, changes: &Changes) -> Result<(), DatabaseError> {
        let refuse = |_: &mut Self| Err(io::Error::other("it was removed or replaced").into());
        let result = self.write_commit(changes, refuse);
        self.update_stamp();
        result
    }

    /// Returns whether another program has removed, replaced or written the file or its lock file
    /// since the latest load, [`Self::commit_in_place`] or [`Self::replace_rows`].
    pub(super) fn is_changed_externally(&self) -> bool {
        FileStamp::read(&self.path) != self.written_stamp
            || !is_file_at(&self.lock_file, &get_lock_path(&self.path)).unwrap_or(false)
            || read_confirmed_sequence(&self.lock_file) != self.sequence
    }

    /// Fails if a new file would destroy other rows, or leave an outdated original elsewhere.
    pub(super) fn check_replaceable(&self) -> io::Result<()> {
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
    pub(super) fn replace_rows(&mut self, rows: &Rows) -> Result<(), DatabaseError> {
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

/// Verifies the database at `path` and returns its rows, or none if it is missing. It takes no lock
/// and writes nothing.
pub(super) fn inspect_rows(path: &Path) -> Result<Rows, DatabaseError> {
    inspect_file(path).map(|content| content.rows)
}

/// Like [`inspect_rows`], with the format version of the rows.
pub(super) fn inspect_file(path: &Path) -> Result<FileContent, DatabaseError> {
    let read_sequence = || {
        let lock_file = open_if_exists(&get_lock_path(path));
        lock_file.map(|file| file.as_ref().map(read_confirmation).unwrap_or_default())
    };
    loop {
        let sequence = read_sequence()?;
        let Some(file) = open_if_exists(path)? else { return Ok(FileContent::default()) };
        match read_file(&file, sequence) {
            // Another process committed while the file was read.
            Err(DatabaseError::Damaged(_) | DatabaseError::MissingCommits { .. })
                if read_sequence()? != sequence => {}
            result => return result,
        }
    }
}

/// Fails unless a copy of the database at `path`, which each start writes, fits beside it. The trial
/// copy has no name.
pub(super) fn check_space(path: &Path) -> Result<(), DatabaseError> {
    let directory = path.ancestors().find(|path| path.is_dir()).unwrap_or(Path::new("."));
    let rows = inspect_rows(path).unwrap_or_default();
    write_database(tempfile::tempfile_in(directory)?, 1, 0, &rows).map(drop)
}

/// Writes `rows` to the empty `file`. Returns the database and the checksum of its rows.
fn write_database(
    file: File,
    sequence: u64,
    database_id: u64,
    rows: &Rows,
) -> Result<(redb::Database, u64), DatabaseError> {
    let inode_hash = hash_inode(read_inode_identity(&file)?);
    let metadata = [
        ("sequence", sequence),
        ("database_id", database_id),
        ("inode_hash", inode_hash),
        ("subvolume_id", read_subvolume_id(&file)),
    ];
    let handle = (redb::Builder::new().set_cache_size(CACHE_BYTES))
        .create_with_backend(FileBackend::new(file))
        .map_err(redb::Error::from)?;
    let changes = rows.iter().map(|(key, value)| (key, Some(value)));
    let row_checksum = write_changes(&handle, &metadata, 0, changes, &mut Changes::new())?;
    Ok((handle, row_checksum))
}

pub(super) fn get_lock_path(path: &Path) -> PathBuf {
    path.with_added_extension("lock")
}

/// Fails if the database at `path` has a lock file that this process cannot write.
pub(super) fn check_lock_file(path: &Path) -> io::Result<()> {
    match open_lock_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.map(drop),
    }
}

fn open_lock_file(path: &Path) -> io::Result<File> {
    let lock_path = get_lock_path(path);
    File::options().read(true).write(true).open(&lock_path).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot open {}: {error}", lock_path.display()))
    })
}

fn create_lock_file(path: &Path) -> Result<File, DatabaseError> {
    let directory = get_parent_directory(path);
    create_directory(directory)?;
    let file = match create_file_like(&get_lock_path(path), path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => open_lock_file(path)?,
        result => result?,
    };
    // Without a database, only the directory shows the service's user. Only root may do this.
    if !path.exists()
        && let Ok(metadata) = fs::metadata(directory)
        && file.metadata()?.uid() != metadata.uid()
    {
        _ = fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
    }
    file.try_lock()?;
    Ok(file)
}

/// Creates `path` with the owner and the mode of `database_path`, if that exists. A command that
/// runs as root must leave files that the service's user can open.
fn create_file_like(path: &Path, database_path: &Path) -> io::Result<File> {
    let file = File::create_new(path)?;
    if let Ok(metadata) = fs::metadata(database_path)
        && file.metadata()?.uid() != metadata.uid()
        // Only root may do this. Any other user keeps the file.
        && fchown(&file, Some(metadata.uid()), Some(metadata.gid())).is_ok()
    {
        file.set_permissions(metadata.permissions())?;
    }
    Ok(file)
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

fn hash_row(key: &str, value: &str) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(&(key.len() as u64).to_be_bytes())
        .update(key.as_bytes())
        .update(value.as_bytes());
    let mut prefix = [0; 8];
    hasher.finalize_xof().fill(&mut prefix);
    u64::from_be_bytes(prefix)
}

/// Returns the sum of the rows' hashes, which a commit updates without reading the other rows.
fn compute_row_checksum(rows: &Rows) -> u64 {
    rows.iter().map(|(key, value)| hash_row(key, value)).fold(0, u64::wrapping_add)
}

fn verify_row_checksum(rows: &Rows, expected: u64) -> Result<(), DatabaseError> {
    match compute_row_checksum(rows) {
        actual if actual == expected => Ok(()),
        actual => Err(DatabaseError::Damaged(format!(
            "its row_checksum is {actual:016x}: expected {expected:016x}"
        ))),
    }
}

/// The latest commit according to a lock file or a start marker.
#[derive(Clone, Copy, Default, PartialEq)]
struct Confirmation {
    sequence: u64,
    database_id: u64,
}

fn write_confirmation(file: &File, confirmation: Confirmation) -> io::Result<()> {
    let Confirmation { sequence, database_id } = confirmation;
    let values = [sequence, !sequence, database_id, !database_id];
    file.write_all_at(values.map(u64::to_be_bytes).as_flattened(), 0)
}

fn read_confirmation(lock_file: &File) -> Confirmation {
    let database_id = read_checked_value(lock_file, DATABASE_ID_OFFSET);
    Confirmation { sequence: read_confirmed_sequence(lock_file), database_id }
}

fn read_confirmed_sequence(lock_file: &File) -> u64 {
    read_checked_value(lock_file, 0)
}

/// Returns 0 if the copy is missing or damaged: it is never synced, so a power loss can do that.
fn read_checked_value(file: &File, offset: u64) -> u64 {
    let mut copy = [[0; 8]; 2];
    let is_read = file.read_exact_at(copy.as_flattened_mut(), offset).is_ok();
    let [value, complement] = copy.map(u64::from_be_bytes);
    if is_read && value == !complement { value } else { 0 }
}

fn hash_inode((inode, created_at_ns): (u64, u128)) -> u64 {
    hash_row(&inode.to_string(), &created_at_ns.to_string())
}

pub(super) struct FileContent {
    pub format_version: u64,
    sequence: u64,
    database_id: u64,
    pub rows: Rows,
    /// The rows were not read from the inode that they were written to, which may have had more.
    pub may_be_outdated: bool,
}

impl Default for FileContent {
    fn default() -> Self {
        let (sequence, database_id, rows, may_be_outdated) = Default::default();
        Self { format_version: FORMAT_VERSION, sequence, database_id, rows, may_be_outdated }
    }
}

/// Verifies `file`, which must have reached a `confirmation` of its own, and returns its content. redb
/// writes to a file that it opens, so it gets a copy in memory.
fn read_file(file: &File, confirmation: Confirmation) -> Result<FileContent, DatabaseError> {
    let (backend, file_len) = (InMemoryBackend::new(), file.metadata()?.len());
    if file_len == 0 {
        return Err(DatabaseError::Damaged("it is empty".to_owned()));
    }
    backend.set_len(file_len).map_err(io::Error::other)?;
    let mut buffer = vec![0; COPY_BUFFER_BYTES];
    for offset in (0..file_len).step_by(COPY_BUFFER_BYTES) {
        let buffer = &mut buffer[..COPY_BUFFER_BYTES.min((file_len - offset) as usize)];
        // A single error may be temporary.
        let result = file.read_exact_at(buffer, offset);
        result.or_else(|_| file.read_exact_at(buffer, offset)).map_err(classify_read_error)?;
        backend.write(offset, buffer).map_err(io::Error::other)?;
    }
    let handle = redb::Builder::new()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(backend)
        .map_err(redb::Error::from)?;
    let [format_version, sequence, row_checksum, inode_hash, subvolume_id, database_id] =
        read_metadata(&handle)?;
    if !(FIRST_FORMAT_VERSION..=FORMAT_VERSION).contains(&format_version) {
        return Err(DatabaseError::UnsupportedVersion(format_version));
    }
    let confirmed_sequence = confirmation.sequence;
    // A file that has lost its first commit has no `database_id`.
    if sequence < confirmed_sequence && [0, confirmation.database_id].contains(&database_id) {
        return Err(DatabaseError::MissingCommits { sequence, confirmed_sequence });
    }
    let rows = if sequence == 0 { Rows::new() } else { read_rows(&handle)? };
    if format_version != FIRST_FORMAT_VERSION {
        verify_row_checksum(&rows, row_checksum)?;
    }
    // Format 1 has no hash. The kernel that wrote the file may have reported no birth time, and
    // either kernel no subvolume.
    let identity = read_inode_identity(file)?;
    let may_be_outdated = ![0, hash_inode(identity), hash_inode((identity.0, 0))]
        .contains(&inode_hash)
        || (subvolume_id != 0 && ![0, subvolume_id].contains(&read_subvolume_id(file)));
    Ok(FileContent { format_version, sequence, database_id, rows, may_be_outdated })
}

/// Returns `format_version`, `sequence`, `row_checksum`, `inode_hash`, `subvolume_id` and
/// `database_id`. A missing value is 0.
fn read_metadata(handle: &redb::Database) -> Result<[u64; 6], redb::Error> {
    let metadata = match handle.begin_read()?.open_table(METADATA) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok([FORMAT_VERSION, 0, 0, 0, 0, 0]),
        metadata => metadata?,
    };
    let get_value = |key| metadata.get(key).map(|value| value.map_or(0, |value| value.value()));
    Ok([
        get_value("format_version")?,
        get_value("sequence")?,
        get_value("row_checksum")?,
        get_value("inode_hash")?,
        get_value("subvolume_id")?,
        get_value("database_id")?,
    ])
}

fn read_rows(handle: &redb::Database) -> Result<Rows, redb::Error> {
    let records = handle.begin_read()?.open_table(RECORDS)?;
    let rows = records.iter()?.map(|entry| {
        let (key, value) = entry?;
        Ok((key.value().to_owned(), value.value().to_owned()))
    });
    rows.collect()
}

/// Commits `changes`, and adds the previous value of each key to `undo_changes`. Returns the new
/// `row_checksum`. If a previous value was damaged, it no longer matches the rows.
fn write_changes<'a>(
    handle: &redb::Database,
    metadata_values: &[(&str, u64)],
    mut row_checksum: u64,
    changes: impl Iterator<Item = (&'a String, Option<&'a String>)>,
    undo_changes: &mut Changes,
) -> Result<u64, redb::Error> {
    let transaction = handle.begin_write()?;
    {
        let mut metadata = transaction.open_table(METADATA)?;
        metadata.insert("format_version", FORMAT_VERSION)?;
        for (key, value) in metadata_values {
            metadata.insert(key, value)?;
        }
        let mut records = transaction.open_table(RECORDS)?;
        for (key, value) in changes {
            let previous = match value {
                Some(value) => records.insert(key.as_str(), value.as_str())?,
                None => records.remove(key.as_str())?,
            };
            let previous = previous.map(|value| value.value().to_owned());
            let hash_value = |value: Option<&String>| value.map_or(0, |value| hash_row(key, value));
            row_checksum = row_checksum
                .wrapping_add(hash_value(value))
                .wrapping_sub(hash_value(previous.as_ref()));
            undo_changes.insert(key.clone(), previous);
        }
        metadata.insert("row_checksum", row_checksum)?;
    }
    transaction.commit()?;
    Ok(row_checksum)
}

#[cfg(test)]
mod tests {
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
                Err(DatabaseError::Damaged(_) | DatabaseError::MissingCommits { .. }) => {
                    damaged_count += 1
                }
                result => assert_eq!(result.unwrap(), expected, "round {round}"),
            }
        }
        assert!(damaged_count > 20, "only {damaged_count} flips hit live data");
    }

    #[test]
    fn compares_a_guarded_file_only_with_its_own_lock_file() {
        let directory = tempfile::tempdir().unwrap();
        let [path, earlier, other] =
            ["own", "earlier", "other"].map(|it| directory.path().join(it));
        let commit_range = |path: &Path, indexes| {
            commit_rows(
                &mut Database::lock_guarded(path.to_owned()).unwrap(),
                &build_rows(indexes),
            );
        };
        commit_range(&other, 0..1);
        commit_range(&path, 0..1);
        fs::copy(&path, &earlier).unwrap();
        commit_range(&path, 1..5);
        load_rows(&path).unwrap();
        fs::rename(earlier, &path).unwrap();
        let error = inspect_rows(&path).unwrap_err();
        assert!(error.is_content_lost());
        assert!(error.to_string().contains("a copy has replaced the file"), "{error}");
        fs::rename(other, &path).unwrap();
        assert_eq!(inspect_rows(&path).unwrap(), build_rows(0..1));
        assert_eq!(load_rows(&path).unwrap(), build_rows(0..1));
    }

    #[test]
    fn reports_damage_that_a_later_commit_has_rewritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.redb");
        let mut database = Database::lock(path.clone()).unwrap();
        let format_row = |index| (format!("key-{index:05}"), Some(format!("value-{index:0<400}.")));
        // These rows exceed `CACHE_BYTES`, so the first page is read from the file again.
        database.commit_changes(&(10_000..40_000).map(format_row).collect()).unwrap();
        let content = fs::read(&path).unwrap();
        let file = File::options().write(true).open(&path).unwrap();
        for offset in (0..content.len()).filter(|&at| content[at..].starts_with(b"value-10001")) {
            file.write_all_at(b"w", offset as u64).unwrap();
        }
        database.commit_changes(&[(format_row(10_000).0, None)].into()).unwrap();
        drop(database);
        let error = load_rows(&path).map(|rows| rows.len()).unwrap_err();
        assert!(error.to_string().contains("row_checksum"), "{error}");
    }

    #[test]
    fn a_commit_after_a_copy_over_the_file_leaves_every_row_or_damage() {
        let directory = tempfile::tempdir().unwrap();
        let (source, target) = (directory.path().join("source"), directory.path().join("target"));
        commit_rows(&mut Database::lock(source.clone()).unwrap(), &build_rows(0..3));
        let mut database = Database::lock_guarded(target.clone()).unwrap();
        commit_rows(&mut database, &build_rows(3..60));
        fs::copy(source, &target).unwrap();
        assert!(database.is_changed_externally() && database.check_replaceable().is_err());
        // The copy may also fall between that check and the commit.
        let result = database.commit_in_place(&[("3".to_owned(), None)].into());
        match inspect_file(&target) {
            Ok(content) if content.may_be_outdated => {}
            Ok(content) => assert!(result.is_ok() && content.rows == build_rows(4..60)),
            Err(error) => assert!(error.is_content_lost(), "{error}"),
        }
    }

    #[test]
    fn does_not_take_a_failed_lookup_for_a_removal() {
        let directory = tempfile::tempdir().unwrap();
        let (file, path) = (tempfile::tempfile().unwrap(), directory.path().join("link"));
        assert!(!is_file_at(&file, &path).unwrap());
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert_eq!(is_file_at(&file, &path).unwrap_err().raw_os_error(), Some(libc::ELOOP));
    }

    #[test]
    fn classifies_an_offset_beyond_the_copy_as_damage_and_einval_as_io() {
        let classify_error = |error| DatabaseError::from(redb::Error::Io(error));
        let range_error = InMemoryBackend::new().read(1, &mut [0]).unwrap_err();
        assert!(matches!(classify_error(range_error.into()), DatabaseError::Damaged(_)));
        let os_error = io::Error::from_raw_os_error(libc::EINVAL);
        assert!(matches!(classify_error(os_error), DatabaseError::Io(_)));
    }

    #[test]
    fn continues_in_a_new_file_without_the_failed_commit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.redb");
        let mut database = Database::lock(path.clone()).unwrap();
        commit_rows(&mut database, &build_rows(0..3));
        let old_file = File::open(&path).unwrap();
        // A read-only lock file fails the commit after its pages have reached the file.
        let read_only_file = File::open(get_lock_path(&path)).unwrap();
        let lock_file = std::mem::replace(&mut database.lock_file, read_only_file);
        let changes = [("0".to_owned(), None), ("9".to_owned(), Some("failed".to_owned()))];
        database.commit_changes(&changes.into()).unwrap_err();
        database.lock_file = lock_file;
        commit_rows(&mut database, &build_rows(3..4));
        assert!(!is_file_at(&old_file, &path).unwrap());
        assert_eq!(inspect_rows(&path).unwrap(), build_rows(0..4));
    }

    #[test]
    fn excludes_a_second_user_after_the_lock_file_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.redb");
        let mut database = Database::lock(path.clone()).unwrap();
        database.load_rows().unwrap();
        fs::remove_file(get_lock_path(&path)).unwrap();
        assert!(matches!(load_rows(&path), Err(DatabaseError::Locked)));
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
