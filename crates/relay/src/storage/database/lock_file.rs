//! The file beside a database that excludes a second process, and confirms the latest commit.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::DatabaseError;
use crate::file_access::{create_file_like, create_inheriting_directory};
use crate::files::get_parent_directory;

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
    create_inheriting_directory(get_parent_directory(path))?;
    let file = match create_file_like(&get_lock_path(path), path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => open_lock_file(path)?,
        result => result?,
    };
    file.try_lock()?;
    Ok(file)
}
