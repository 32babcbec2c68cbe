//! The file beside a database that excludes a second process, and confirms the latest commit.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use super::DatabaseError;
use crate::files::{create_directory, get_parent_directory};

/// The position of `database_id` in a lock file, after the sequence number and its complement.
const DATABASE_ID_OFFSET: u64 = 16;

/// The latest commit according to a lock file or a start marker.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Confirmation {
    pub sequence: u64,
    pub database_id: u64,
}

pub(super) fn write_confirmation(file: &File, confirmation: Confirmation) -> io::Result<()> {
    let Confirmation { sequence, database_id } = confirmation;
    let values = [sequence, !sequence, database_id, !database_id];
    file.write_all_at(values.map(u64::to_be_bytes).as_flattened(), 0)
}

pub(super) fn read_confirmation(lock_file: &File) -> Confirmation {
    let database_id = read_checked_value(lock_file, DATABASE_ID_OFFSET);
    Confirmation { sequence: read_confirmed_sequence(lock_file), database_id }
}

pub(super) fn read_confirmed_sequence(lock_file: &File) -> u64 {
    read_checked_value(lock_file, 0)
}

/// Returns 0 if the copy is missing or damaged: it is never synced, so a power loss can do that.
fn read_checked_value(file: &File, offset: u64) -> u64 {
    let mut copy = [[0; 8]; 2];
    let is_read = file.read_exact_at(copy.as_flattened_mut(), offset).is_ok();
    let [value, complement] = copy.map(u64::from_be_bytes);
    if is_read && value == !complement { value } else { 0 }
}

pub(crate) fn get_lock_path(path: &Path) -> PathBuf {
    path.with_added_extension("lock")
}

/// Fails if the database at `path` has a lock file that this process cannot write.
pub(crate) fn check_lock_file(path: &Path) -> io::Result<()> {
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

pub(super) fn create_lock_file(path: &Path) -> Result<File, DatabaseError> {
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
pub(super) fn create_file_like(path: &Path, database_path: &Path) -> io::Result<File> {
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
