//! The configuration file of `witness-relay signer run`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use witness_commitment::{ChainId, PublicKey, SecretKey};

use crate::config::{Address, LogConfig, resolve_paths};
use crate::files::read_toml;
use crate::keys::{read_identity_key_file, read_password_file, read_producer_key_files};
use crate::storage::KeyConfig;

/// The keys that a relay's configuration also has mean the same there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerConfig {
    pub chain_id: ChainId,
    pub listen_address: Address,
    pub identity_key_file: PathBuf,
    pub producer_key_files: Vec<PathBuf>,
    pub key_password_file: Option<PathBuf>,
    pub signing_record_directory: Option<PathBuf>,
    /// The identities of the relays that may request signatures.
    pub relays: Vec<PublicKey>,
    #[serde(default)]
    pub log: LogConfig,
}

impl SignerConfig {
    /// Reads and validates the file at `path`, and resolves relative paths from its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        for (key, len) in [
            ("producer_key_files", config.producer_key_files.len()),
            ("relays", config.relays.len()),
        ] {
            ensure!(len > 0, "{}: {key} is empty", path.display());
        }
        let key_files = config.producer_key_files.iter_mut();
        let record_directory = config.signing_record_directory.as_mut();
        let named_paths = std::iter::once(("identity_key_file", &mut config.identity_key_file))
            .chain(key_files.map(|path| ("producer_key_files", path)))
            .chain(config.key_password_file.as_mut().map(|path| ("key_password_file", path)))
            .chain(record_directory.map(|path| ("signing_record_directory", path)));
        resolve_paths(path, named_paths)?;
        Ok(config)
    }

    /// Reads the identity key and the producer keys.
    pub fn read_keys(&self) -> Result<(SecretKey, KeyConfig)> {
        let password =
            read_password_file(self.key_password_file.as_deref()).context("key_password_file")?;
        let identity_key = read_identity_key_file(&self.identity_key_file, password.as_ref())?;
        let key_config = KeyConfig {
            chain_id: self.chain_id.clone(),
            keys: read_producer_key_files(&self.producer_key_files, password.as_ref())?,
            record_directory: self.signing_record_directory.clone(),
            is_signer: true,
        };
        Ok((identity_key, key_config))
    }
}
