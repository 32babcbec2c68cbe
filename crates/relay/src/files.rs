//! File system operations: reading and creating small text files, and syncing a directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;

/// Reads `path` as UTF-8, or in the encoding that its byte order mark names.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!has_errors, "{} is not valid {}: save it as UTF-8", path.display(), encoding.name());
    Ok(text.into_owned())
}

/// Parses the TOML file at `path`. An error names the line, the column and the key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(path, &read_text(path)?)
}

/// Like [`read_toml`], for the `text` that was read from `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text)
        .map_err(|error| anyhow!("{}: {}", path.display(), error.to_string().trim_end()))
}

/// Durably creates `path` with the permissions `mode`. Fails if `path` exists.
///
/// The file appears under its name only when it is complete, so a crash cannot leave an empty key.
pub fn create_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let create = || {
        let mut file = tempfile::NamedTempFile::new_in(get_parent_directory(path))?;
        file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path).map_err(|error| error.error)?;
        sync_parent_directory(path)
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// Returns the directory that contains `path`, which is `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the creation or renaming of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path))?.sync_all()
}
