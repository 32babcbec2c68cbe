//! Where a producer key's signing record is, whatever name the key file is reached by.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use witness_commitment::{ChainId, PublicKey, SecretKey};

use crate::data_directory::format_chain_digest;
use crate::files::{get_parent_directory, has_other_lock, is_unsupported, lock_bytes_shared};
use crate::keys::read_key_file;

#[derive(Clone)]
pub(crate) struct RecordPaths {
    /// The key file, with every symbolic link resolved.
    pub(super) key_file: PathBuf,
    pub(super) producer: PublicKey,
    pub(super) chain_digest: String,
    /// The record that is written.
    pub(super) record: PathBuf,
    /// The record's name in each directory where a configuration may have kept it.
    pub(super) candidates: Vec<PathBuf>,
    /// The chain's other records in the record's and the key's directories, whatever their names.
    /// The key's entries are copied from them.
    pub(super) other_records: BTreeSet<PathBuf>,
}

impl RecordPaths {
    /// The record is in `record_directory`, or else beside the file that `key_file` resolves to.
    pub(crate) fn resolve(
        key_file: &Path,
        producer: PublicKey,
        record_directory: Option<&Path>,
        chain_id: &ChainId,
    ) -> Result<Self> {
        let real_key_file = fs::canonicalize(key_file)
            .with_context(|| format!("cannot resolve {}", key_file.display()))?;
        let chain_digest = format_chain_digest(chain_id);
        let extension = format_extension(&chain_digest);
        let in_directory = record_directory.map(|directory| directory.join(producer.to_string()));
        let beside_link = key_file.is_symlink().then(|| key_file.to_owned());
        let candidates: Vec<_> = [in_directory, Some(real_key_file.clone()), beside_link]
            .into_iter()
            .flatten()
            .map(|path| path.with_added_extension(&extension))
            .collect();
        // A new file is renamed over the record, which would replace a link to it.
        let (record, other_records) = (resolve_links(candidates[0].clone()), BTreeSet::new());
        let mut paths = Self {
            key_file: real_key_file,
            producer,
            chain_digest,
            record,
            candidates,
            other_records,
        };
        paths.update_other_records()?;
        Ok(paths)
    }

    pub(super) fn update_other_records(&mut self) -> Result<()> {
        let mut paths = self.candidates.clone();
        for candidate in &self.candidates {
            paths.extend(list_records(
                get_parent_directory(candidate),
                &format_extension(&self.chain_digest),
            )?);
        }
        self.other_records = paths.into_iter().map(resolve_links).collect();
        self.other_records.remove(&resolve_links(self.record.clone()));
        Ok(())
    }

    pub(super) fn is_record(&self, path: &Path) -> bool {
        path == resolve_links(self.record.clone())
    }

    /// Returns whether `record` is named after this public key, or after its key file.
    pub(super) fn is_named_for_own_key(&self, record: &Path) -> bool {
        record.with_extension("").with_extension("").ends_with(self.producer.to_string())
            || self.candidates.iter().any(|candidate| candidate.file_name() == record.file_name())
    }

    /// Returns whether `record` is named after another public key, or after the file of another key.
    pub(super) fn is_named_for_other_key(&self, record: &Path) -> bool {
        let key_file = record.with_extension("").with_extension("");
        match key_file.file_name().and_then(|name| name.to_str()?.parse::<PublicKey>().ok()) {
            Some(producer) => producer != self.producer,
            None => {
                let is_own = |key: SecretKey| key.get_public_key() == self.producer;
                key_file.is_file() && !read_key_file(&key_file).is_ok_and(is_own)
            }
        }
    }

    /// Excludes, until the result is dropped, other processes that use this key file for this chain,
    /// also through a hard link, a bind mount or with another record directory.
    ///
    /// A read-only file cannot take a write lock. So each process takes a read lock on the byte at
    /// its chain's offset, and then tests for the locks of others.
    pub(super) fn lock_key_file(&self) -> Result<File> {
        let file = File::open(&self.key_file)?;
        let offset = i64::from_str_radix(&self.chain_digest, 16)?;
        let is_locked = match lock_bytes_shared(&file, offset, 1) {
            // The record has a lock of its own, which is mandatory.
            Err(error) if is_unsupported(&error) || error.raw_os_error() == Some(libc::ENOLCK) => {
                false
            }
            result => result.and_then(|()| has_other_lock(&file, offset, 1))?,
        };
        ensure!(!is_locked, "the key {} is in use by another process", self.key_file.display());
        Ok(file)
    }
}

/// Returns the files in `directory` whose names end with `extension`. A directory that is missing,
/// or that this user may not list, has none.
fn list_records(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    let paths =
        fs::read_dir(directory).and_then(|entries| entries.map(|it| Ok(it?.path())).collect());
    let mut paths: Vec<PathBuf> = match paths {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => {
            Vec::new()
        }
        result => result.with_context(|| format!("cannot list {}", directory.display()))?,
    };
    paths.retain(|path| path.as_os_str().as_encoded_bytes().ends_with(extension.as_bytes()));
    Ok(paths)
}

fn format_extension(chain_digest: &str) -> String {
    format!("signed-{chain_digest}.redb")
}

fn resolve_links(path: PathBuf) -> PathBuf {
    fs::canonicalize(&path).unwrap_or(path)
}
