//! Lowers the stored finalized height after a rollback of the chain. The stores must not be in use.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use witness_commitment::ChainId;
use witness_protocol::{Record, StoreRecord};

use super::database::{Database, FINALIZED_KEY, inspect_rows};
use super::{RecordPaths, record_store};
use crate::Config;
use crate::keys::read_producer_key_files;
use crate::signer::SignerConfig;

impl Config {
    /// Lowers the finalized height of the commitment store and of each local signing record to
    /// `height`. Returns the files that changed. After an error the call can be repeated.
    pub fn reset_finality(&self, height: u64) -> Result<Vec<PathBuf>> {
        self.read_files()?;
        let path = self.data_directory.join(record_store::FILE_NAME);
        let is_above = |value: &str| match serde_json::from_str(value)? {
            Record::Store(StoreRecord::Finalized(stored_height)) => Ok(stored_height > height),
            _ => Ok(false),
        };
        let new_value = serde_json::to_string(&Record::Store(StoreRecord::Finalized(height)))?;
        let mut changed_paths = Vec::from_iter(lower_finality(path, is_above, new_value)?);
        let directory = self.signing_record_directory.as_deref();
        changed_paths.extend(reset_keys(
            &self.producer_key_files,
            directory,
            &self.chain_id,
            height,
        )?);
        Ok(changed_paths)
    }
}

impl SignerConfig {
    /// Like [`Config::reset_finality`], for the signing records of a signer.
    pub fn reset_finality(&self, height: u64) -> Result<Vec<PathBuf>> {
        let directory = self.signing_record_directory.as_deref();
        reset_keys(&self.producer_key_files, directory, &self.chain_id, height)
    }
}

fn reset_keys(
    key_files: &[PathBuf],
    record_directory: Option<&Path>,
    chain_id: &ChainId,
    height: u64,
) -> Result<Vec<PathBuf>> {
    let mut changed_paths = Vec::new();
    for (key_file, key) in key_files.iter().zip(read_producer_key_files(key_files)?) {
        let paths =
            RecordPaths::resolve(key_file, key.get_public_key(), record_directory, chain_id)?;
        // The next start would copy a higher height from one of the other records.
        for path in std::iter::once(paths.record).chain(paths.other_records) {
            let is_above = |value: &str| Ok(value.parse::<u64>()? > height);
            changed_paths.extend(lower_finality(path, is_above, height.to_string())?);
        }
    }
    Ok(changed_paths)
}

/// Writes `new_value` if `is_above` holds for the stored one, and then returns `path`.
fn lower_finality(
    path: PathBuf,
    is_above: impl Fn(&str) -> Result<bool>,
    new_value: String,
) -> Result<Option<PathBuf>> {
    let lower = || -> Result<bool> {
        if !inspect_rows(&path)?.get(FINALIZED_KEY).map_or(Ok(false), |value| is_above(value))? {
            return Ok(false);
        }
        let changes = [(FINALIZED_KEY.to_owned(), Some(new_value))];
        Database::lock(path.clone())?.commit_changes(&changes.into())?;
        Ok(true)
    };
    let is_changed = lower().with_context(|| format!("cannot change {}", path.display()))?;
    Ok(is_changed.then_some(path))
}
