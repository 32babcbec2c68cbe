//! Durable changes to files and directories, and the classification of their errors.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::syncfs;

/// Ends a warning about a failed write.
pub const DISK_ADVICE: &str = "free disk space or repair the disk; no restart is needed";

/// Returns the directory that contains `path`, which is `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the creation or renaming of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    match File::open(get_parent_directory(path)).and_then(|directory| directory.sync_all()) {
        // A directory that is writable but not readable cannot be opened.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(syncfs(File::open(path)?)?),
        // Some network and FUSE file systems have no fsync for directories.
        Err(error) if is_unsupported(&error) => Ok(()),
        result => result,
    }
}

/// Returns whether `error` says that the file system lacks the operation.
pub fn is_unsupported(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EINVAL | libc::EOPNOTSUPP | libc::ENOSYS))
}

/// Returns whether `error` says that the file system or a disk quota is full.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Durably creates the directory `path` and its missing ancestors. If `path` exists, its parent is
/// not accessed, and so may be unreadable or immutable.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path
        .ancestors()
        .take_while(|path| !path.as_os_str().is_empty() && !path.exists())
        .collect();
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(sync_parent_directory)
}

/// Durably gives `path` this `content`. Every user can read it, whichever user has written it.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(get_parent_directory(path))?;
    // A file system without modes refuses this.
    _ = file.as_file().set_permissions(Permissions::from_mode(0o644));
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_parent_directory(path)
}
