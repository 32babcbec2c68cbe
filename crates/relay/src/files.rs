//! File system operations: reading and creating small text files, directories and locks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::fs::{Access, access};
use serde::de::DeserializeOwned;
pub use witness_os::files::*;

/// Reads `path` as UTF-8, or in the encoding that its byte order mark names.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!has_errors, "{} is not valid {}: save it as UTF-8", path.display(), encoding.name());
    Ok(text.into_owned())
}

/// Parses the TOML file at `path`. An error names the line, the column and the key. It does
/// not quote the line, because `path` may be a key file that was passed by mistake.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(path, &read_text(path)?)
}

/// Like [`read_toml`], for the `text` that was read from `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text).map_err(|mut error| {
        let prefix = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let line = prefix.split('\n').count();
        let column = prefix.chars().rev().take_while(|character| *character != '\n').count() + 1;
        error.set_input(None);
        let cause = error.to_string().trim_end().replace(char::is_control, " ");
        anyhow!("{}: line {line}, column {column}: {cause}", path.display())
    })
}

/// Parses a JSON object. The error for any other `text`, which may be a secret, does not quote it.
pub fn parse_json_object<T: DeserializeOwned>(text: &str) -> Result<T> {
    ensure!(text.trim_start().starts_with('{'), "expected a JSON object");
    // The error can quote a field name.
    serde_json::from_str(text)
        .map_err(|error| anyhow::anyhow!(error.to_string().replace(char::is_control, " ")))
}

/// Durably creates `path` with the permissions `mode`. Fails if `path` exists.
///
/// The file appears under its name only when it is complete, so a crash cannot leave an empty key.
pub fn create_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let create = || {
        // A file system without modes refuses `chmod`, but ignores the mode of `open`.
        let mut file = tempfile::Builder::new()
            .permissions(fs::Permissions::from_mode(mode))
            .tempfile_in(get_parent_directory(path))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path).map_err(|error| error.error)?;
        sync_parent_directory(path)
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// Fails unless this process could create the directory `path`, and files in it. Changes nothing.
pub fn check_writable_directory(path: &Path) -> Result<()> {
    let existing = path.ancestors().find(|path| path.symlink_metadata().is_ok());
    let existing = existing.unwrap_or(Path::new("."));
    ensure!(existing.is_dir(), "{} is not a directory", existing.display());
    access(existing, Access::WRITE_OK | Access::EXEC_OK)
        .with_context(|| format!("the directory {} is not writable", existing.display()))
}

/// Returns true if both paths lead to one existing file, through any links.
pub fn is_same_file(first: &Path, second: &Path) -> bool {
    let read_id = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    read_id(first).is_some_and(|id| read_id(second) == Some(id))
}

/// Takes a read lock on `len` bytes of `file` from `offset`, until the file is closed.
pub fn lock_bytes_shared(file: &File, offset: i64, len: i64) -> io::Result<()> {
    control_lock(file, libc::F_OFD_SETLK, libc::F_RDLCK, offset, len).map(drop)
}

/// Returns whether another open file has a lock on these bytes. A `len` of 0 means all from `offset`.
pub fn has_other_lock(file: &File, offset: i64, len: i64) -> io::Result<bool> {
    Ok(control_lock(file, libc::F_OFD_GETLK, libc::F_WRLCK, offset, len)? != libc::F_UNLCK)
}

/// Calls `fcntl`, and returns the lock type that the kernel wrote back.
fn control_lock(file: &File, command: i32, kind: i32, offset: i64, len: i64) -> io::Result<i32> {
    let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
    let mut lock = libc::flock { l_type, l_whence, l_start: offset, l_len: len, l_pid: 0 };
    // SAFETY: `file` is open, and both commands take a pointer to a `flock` that outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(lock.l_type.into()),
    }
}
