//! Where a producer key's signing record is, whatever name the key file is reached by.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use witness_commitment::{ChainId, PublicKey};

use crate::data_directory::format_chain_digest;
use crate::files::{has_other_lock, is_unsupported, lock_bytes_shared};

pub(crate) struct RecordPaths {
    /// The key file, with every symbolic link resolved.
    key_file: PathBuf,
    chain_digest: String,
    /// The record that is written.
    pub(super) record: PathBuf,
    /// Where another configuration may have kept the record. Their entries are copied into it.
    pub(super) other_records: Vec<PathBuf>,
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
        let extension = format!("signed-{chain_digest}.redb");
        let in_directory = record_directory.map(|directory| directory.join(producer.to_string()));
        let beside_link = key_file.is_symlink().then(|| key_file.to_owned());
        let mut paths = [in_directory, Some(real_key_file.clone()), beside_link]
            .into_iter()
            .flatten()
            .map(|path| path.with_added_extension(&extension));
        let record = paths.next().expect("the path beside the key file is always listed");
        // A new file is renamed over the record, which would replace a link to it.
        let record = fs::canonicalize(&record).unwrap_or(record);
        Ok(Self { key_file: real_key_file, chain_digest, record, other_records: paths.collect() })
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
