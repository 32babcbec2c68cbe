//! The configured producer keys, and the one path of each key's signing record.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use witness_commitment::{ChainId, PublicKey};

use crate::data_directory::format_chain_digest;
use crate::files::{has_other_lock, is_unsupported, lock_bytes_shared};
use crate::keys::ProducerKey;

/// The producer keys of a relay or a signer, and the settings that locate their signing records.
#[derive(Clone)]
pub struct KeyConfig {
    pub(crate) chain_id: ChainId,
    pub(crate) keys: Vec<ProducerKey>,
    pub(crate) record_directory: Option<PathBuf>,
    pub(crate) is_signer: bool,
}

#[derive(Clone)]
pub(super) struct RecordPaths {
    pub config: KeyConfig,
    pub producer: PublicKey,
    /// The value in `producer_key_files`.
    pub configured_key_file: PathBuf,
    /// The key file, with every symbolic link resolved.
    pub key_file: PathBuf,
    pub record: PathBuf,
}

impl KeyConfig {
    /// Each key's record is in `record_directory`, or else beside the resolved key file.
    pub(super) fn resolve_keys(&self) -> Result<Vec<(RecordPaths, ProducerKey)>> {
        let resolved = self.keys.iter().map(|key| {
            let (path, producer) = (&key.path, key.get_public_key());
            let key_file = fs::canonicalize(path)
                .with_context(|| format!("cannot resolve {}", path.display()))?;
            let record = (self.record_directory.as_ref())
                .map_or(key_file.clone(), |directory| directory.join(producer.to_string()))
                .with_added_extension(self.format_extension());
            // A new file is renamed over the record, which would replace a link to it.
            let record = fs::canonicalize(&record).unwrap_or(record);
            let (config, configured_key_file) = (self.clone(), path.clone());
            Ok((
                RecordPaths { config, producer, configured_key_file, key_file, record },
                key.clone(),
            ))
        });
        resolved.collect()
    }

    pub(super) fn format_extension(&self) -> String {
        format!("signed-{}.redb", format_chain_digest(&self.chain_id))
    }
}

impl RecordPaths {
    /// Excludes, until the result is dropped, other processes that use this key file for this chain,
    /// also through a hard link, a bind mount or with another record directory.
    ///
    /// A read-only file cannot take a write lock. So each process takes a read lock on the byte at
    /// its chain's offset, and then tests for the locks of others.
    pub fn lock_key_file(&self) -> Result<File> {
        let file = File::open(&self.key_file)?;
        let offset = i64::from_str_radix(&format_chain_digest(&self.config.chain_id), 16)?;
        let is_locked = match lock_bytes_shared(&file, offset, 1) {
            // The record has a lock of its own, which is mandatory.
            Err(error) if is_unsupported(&error) || error.raw_os_error() == Some(libc::ENOLCK) => {
                false
            }
            result => result.and_then(|()| has_other_lock(&file, offset, 1))?,
        };
        let path = self.key_file.display();
        ensure!(!is_locked, "the key {path} is in use by another process: stop that one first");
        Ok(file)
    }

    pub fn describe_failure(&self) -> String {
        format!("cannot open the signing record {}", self.record.display())
    }

    /// `cause` continues a sentence whose subject is the record's path.
    pub fn describe_missing_record(&self, cause: &str) -> String {
        let option = if self.config.is_signer { " --signer-config CONFIG" } else { "" };
        format!(
            "the key {} has no signing record and signs nothing, because {} {cause}: if the \
             key now signs elsewhere, remove it from producer_key_files. To sign here, stop every \
             other process that has the key, and run `witness-relay key import{option} FILE` with the \
             export of its latest record. Without such a record, run `witness-relay key \
             import{option} --min-height HEIGHT` with a HEIGHT above every block that the key may \
             have signed",
            self.producer,
            self.record.display()
        )
    }
}
