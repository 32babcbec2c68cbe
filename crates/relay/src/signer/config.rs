//! The configuration file of `witness-relay signer run`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use witness_commitment::{ChainId, PublicKey};

use crate::config::{Address, LogConfig, resolve_paths};
use crate::files::read_toml;
use crate::keys::KeyConfig;

/// The keys that a relay's configuration also has mean the same there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerConfig {
    pub chain_id: ChainId,
    pub listen_address: Address,
    pub identity_key_file: PathBuf,
    pub producer_key_files: Vec<PathBuf>,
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
            .chain(record_directory.map(|path| ("signing_record_directory", path)));
        resolve_paths(path, named_paths)?;
        Ok(config)
    }

    /// Like [`crate::Config::get_key_config`].
    pub fn get_key_config(&self) -> KeyConfig {
        KeyConfig {
            chain_id: self.chain_id.clone(),
            key_files: self.producer_key_files.clone(),
            record_directory: self.signing_record_directory.clone(),
            is_signer: true,
        }
    }
}
