//! The configuration file: its keys, their defaults, and how it is loaded.

mod files;
mod validation;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use witness_commitment::{ChainId, PublicKey};

pub use self::files::{ConfigFiles, read_roster_file};
pub(crate) use self::validation::parse_log_filter;
pub use crate::address::{Address, PeerAddress};
use crate::files::{get_parent_directory, read_toml};
use crate::tokens::TokenMode;

/// The driver has no more jobs pending.
pub(crate) const IO_THREADS_MAX: usize = 64;

/// The content of the configuration file. [`Config::load`] makes every path absolute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Part of every signature and handshake.
    pub chain_id: ChainId,
    pub data_directory: PathBuf,
    pub identity_key_file: PathBuf,
    /// Only on a producer.
    #[serde(default)]
    pub producer_key_files: Vec<PathBuf>,
    /// Has the password of every key file that is encrypted.
    pub key_password_file: Option<PathBuf>,
    /// `None`: the signing record of each producer key is beside its file.
    pub signing_record_directory: Option<PathBuf>,
    pub signer: Option<RemoteSignerConfig>,
    #[serde(default)]
    pub network: NetworkConfig,
    #[serde(default)]
    pub api: ApiConfig,
    #[serde(default)]
    pub storage: StorageConfig,
    #[serde(default)]
    pub metrics: MetricsConfig,
    #[serde(default)]
    pub log: LogConfig,
}

/// A `witness-relay signer run` process that holds producer keys for this relay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteSignerConfig {
    pub address: PeerAddress,
    /// Known before the signer replies, so that the relay starts without it.
    pub producers: Vec<PublicKey>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct NetworkConfig {
    /// `None` on a private node, which only dials.
    pub listen_address: Option<Address>,
    pub roster_file: Option<PathBuf>,
    /// The keys whose signatures make a roster from a peer valid.
    pub roster_authorities: Vec<PublicKey>,
    /// How many of `roster_authorities` must sign. `None`: more than half.
    pub roster_threshold: Option<usize>,
    /// Announced to all nodes if it differs from the address in this node's roster entry.
    pub advertised_address: Option<Address>,
    /// How many unknown identities may be connected, and fetch witnesses from spare capacity.
    pub observer_slots: usize,
    /// Observers that are always admitted and take no slot, such as the gateways of follower groups.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reserved_observers: Vec<PublicKey>,
    /// On a gateway: the relays of another network from which it fetches witnesses for its group.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub upstream_peers: Vec<PeerAddress>,
    /// Without `peers` and a roster, this relay and its private peers are the whole network.
    pub standalone: bool,
    /// Always connected and admitted.
    pub peers: Vec<PeerAddress>,
    /// Admitted and served first; never dialed or disclosed.
    pub private_peers: Vec<PublicKey>,
    /// The private peers from which this sentry takes the schedule, headers and finality.
    pub trusted_peers: Vec<PublicKey>,
    /// The rate to which uploads are paced. `None`: the roster's value, or the default.
    pub uplink_mbit: Option<u32>,
    /// The TCP congestion control algorithm of peer connections. `None`: the relay's choice.
    pub congestion_control: Option<String>,
    /// The threads that do all work on peer sockets. `None`: by the core count and the load.
    pub io_threads: Option<usize>,
    /// The witness size limit of a network without a roster. `None`: 128.
    pub max_witness_mib: Option<u32>,
    /// The delivery deadline, unless the roster sets one. `None`: 1500.
    pub deadline_ms: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ApiConfig {
    pub listen_address: Address,
    /// Created with mode 0600 if it is missing.
    pub token_file: PathBuf,
    /// `None`: 0640 with `token_group`, and otherwise the file keeps its mode.
    pub token_mode: Option<TokenMode>,
    /// A group ID. `None`: the file keeps its group.
    pub token_group: Option<u32>,
    /// A second token, which permits only reads. The next two are like those of `token_file`.
    pub read_token_file: Option<PathBuf>,
    pub read_token_mode: Option<TokenMode>,
    pub read_token_group: Option<u32>,
    /// The memory of all shared buffers.
    pub shared_buffers_mib: u32,
}

impl Default for ApiConfig {
    fn default() -> Self {
        let listen_address = std::net::SocketAddr::from(([127, 0, 0, 1], 7401)).into();
        Self {
            listen_address,
            token_file: "api.token".into(),
            token_mode: None,
            token_group: None,
            read_token_file: None,
            read_token_mode: None,
            read_token_group: None,
            shared_buffers_mib: 128,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StorageConfig {
    pub memory_cache_mib: u32,
    /// The final heights whose witnesses stay on disk. `None`: as many as `disk_cache_mib` holds.
    pub retention_blocks: Option<u32>,
    /// At 0, only a producer's own witnesses are stored. `None`: 16,384, or no cap with
    /// `retention_blocks` and at an archive.
    pub disk_cache_mib: Option<u32>,
    /// The space for own witnesses that are not final. At 0, all that the disk has.
    pub unfinalized_limit_mib: u32,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            memory_cache_mib: 256,
            retention_blocks: None,
            disk_cache_mib: None,
            unfinalized_limit_mib: 0,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct MetricsConfig {
    /// A second listener, which serves only `/metrics`, `/healthz` and `/readyz`.
    pub listen_address: Option<Address>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LogConfig {
    pub format: LogFormat,
    /// A level, or a list of `target=level` directives.
    pub filter: String,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self { format: LogFormat::Text, filter: "info".to_owned() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

impl Config {
    /// Returns the defaults for `chain_id`: no peer, no listener, and paths relative to the file.
    pub fn new(chain_id: ChainId) -> Self {
        Self {
            chain_id,
            data_directory: "data".into(),
            identity_key_file: "identity.key".into(),
            producer_key_files: Vec::new(),
            key_password_file: None,
            signing_record_directory: None,
            signer: None,
            network: NetworkConfig::default(),
            api: ApiConfig::default(),
            storage: StorageConfig::default(),
            metrics: MetricsConfig::default(),
            log: LogConfig::default(),
        }
    }

    /// Reads and validates the file at `path`, and resolves relative paths from its directory.
    pub fn load(path: &Path) -> Result<Self> {
        Self::load_with_overrides(path, |_| {})
    }

    /// Like [`Config::load`], but validates the result of `apply_overrides`. A path that it sets
    /// stays relative to the working directory.
    pub fn load_with_overrides(
        path: &Path,
        apply_overrides: impl FnOnce(&mut Self),
    ) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        let named_paths = [
            ("data_directory", &mut config.data_directory),
            ("identity_key_file", &mut config.identity_key_file),
            ("api.token_file", &mut config.api.token_file),
        ];
        let named_paths = (named_paths.into_iter())
            .chain(config.producer_key_files.iter_mut().map(|path| ("producer_key_files", path)))
            .chain(
                config
                    .signing_record_directory
                    .as_mut()
                    .map(|path| ("signing_record_directory", path)),
            )
            .chain(config.key_password_file.as_mut().map(|path| ("key_password_file", path)))
            .chain(config.api.read_token_file.as_mut().map(|path| ("api.read_token_file", path)))
            .chain(config.network.roster_file.as_mut().map(|path| ("network.roster_file", path)));
        resolve_paths(path, named_paths)?;
        apply_overrides(&mut config);
        config.validate().with_context(|| path.display().to_string())?;
        Ok(config)
    }
}

/// Makes each path absolute, starting at the directory of `config_file`. The names are for errors.
pub(crate) fn resolve_paths<'a>(
    config_file: &Path,
    named_paths: impl Iterator<Item = (&'static str, &'a mut PathBuf)>,
) -> Result<()> {
    let directory = std::path::absolute(get_parent_directory(config_file))?;
    for (key, path) in named_paths {
        ensure!(!path.as_os_str().is_empty(), "{}: {key} is an empty path", config_file.display());
        *path = directory.join(&*path);
    }
    Ok(())
}
