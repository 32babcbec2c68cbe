//! Atomic replacement of a small file.

use std::fs::Permissions;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::files::{get_parent_directory, sync_parent_directory};

/// Durably gives `path` this `content`. Every user can read it, whichever user has written it.
pub(super) fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(get_parent_directory(path))?;
    // A file system without modes refuses this.
    _ = file.as_file().set_permissions(Permissions::from_mode(0o644));
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_parent_directory(path)
}
