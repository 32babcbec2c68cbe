//! The tables in one redb file, and their verification.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use redb::backends::{FileBackend, InMemoryBackend};
use redb::{ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use super::error::classify_read_error;
use super::lock_file::Confirmation;
use super::{Changes, DatabaseError, Rows};
use crate::inode_identity::{
    InodeIdentity, list_matching_identities, read_inode_identity, read_subvolume_id,
};

/// Covers the tables, the encoding of records and the body files. Raise it for every new field of a
/// record, so that earlier releases refuse the store. They refuse an unknown kind of record anyway.
pub(crate) const FORMAT_VERSION: u64 = 3;

/// It has neither `row_checksum` nor `inode_hash`, and is converted when it is opened.
const FIRST_FORMAT_VERSION: u64 = 1;

/// redb's default cache of 1 GiB would count against the relay's memory.
const CACHE_BYTES: usize = 4 << 20;

const COPY_BUFFER_BYTES: usize = 256 << 10;

const RECORDS: TableDefinition<&str, &str> = TableDefinition::new("records");
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");

pub(crate) struct FileContent {
    pub format_version: u64,
    pub(super) sequence: u64,
    pub(super) database_id: u64,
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
pub(super) fn read_file(
    file: &File,
    confirmation: Confirmation,
) -> Result<FileContent, DatabaseError> {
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
    // Format 1 has no hash. Either kernel may report no subvolume.
    let mut matching_hashes = list_matching_identities(file)?.into_iter().map(hash_inode);
    let may_be_outdated = (inode_hash != 0 && !matching_hashes.any(|hash| hash == inode_hash))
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
pub(super) fn write_changes<'a>(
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

/// Writes `rows` to the empty `file`. Returns the database and the checksum of its rows.
pub(super) fn write_database(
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
pub(super) fn compute_row_checksum(rows: &Rows) -> u64 {
    rows.iter().map(|(key, value)| hash_row(key, value)).fold(0, u64::wrapping_add)
}

pub(super) fn verify_row_checksum(rows: &Rows, expected: u64) -> Result<(), DatabaseError> {
    match compute_row_checksum(rows) {
        actual if actual == expected => Ok(()),
        actual => Err(DatabaseError::Damaged(format!(
            "its row_checksum is {actual:016x}: expected {expected:016x}"
        ))),
    }
}

fn hash_inode((inode, created_at): InodeIdentity) -> u64 {
    hash_row(&inode.to_string(), &created_at.to_string())
}
