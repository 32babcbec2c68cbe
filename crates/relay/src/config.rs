//! The configuration file, and the files that it names.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tracing_subscriber::filter::Targets;
use witness_commitment::{ChainId, PublicKey, SecretKey};
use witness_protocol::limits::{DEADLINE_MS_RANGE, WITNESS_MIB_MAX};
use witness_protocol::{Authorities, Roster, RosterError, StoredRosters, is_valid_address};

pub use crate::address::{Address, PeerAddress};
use crate::data_directory::check_chain_marker;
use crate::files::{get_parent_directory, parse_toml, read_text, read_toml};
use crate::followers::check_gateway;
use crate::keys::{
    ProducerKey, read_identity_key_file, read_password_file, read_producer_key_files,
};
use crate::tokens::TokenMode;

/// Each connection has buffers, and all of them must fit beside the memory cache.
const OBSERVER_SLOTS_MAX: usize = 256;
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

/// The content of the key and roster files that a [`Config`] names.
pub struct ConfigFiles {
    pub identity_key: SecretKey,
    /// In the order of [`Config::producer_key_files`].
    pub producer_keys: Vec<ProducerKey>,
    pub roster: Option<Roster>,
    pub roster_authorities: Authorities,
    /// Why `roster_authorities` reject the signatures of `roster`, which must then not be applied.
    pub(crate) roster_signature_error: Option<RosterError>,
    has_upstream_peers: bool,
}

impl ConfigFiles {
    /// Fails if the roster file cannot be applied to the `stored` rosters.
    pub(crate) fn check_roster(&self, stored: &StoredRosters) -> Result<()> {
        // A gateway that its group has since removed still starts, with a warning.
        if self.has_upstream_peers && !stored.get_latest().is_some_and(|it| it.is_follower_group())
        {
            check_gateway(&self.identity_key.get_public_key(), self.roster.as_ref())?;
        }
        let Some(roster) = self.roster.clone().map(Into::into) else { return Ok(()) };
        if let Some(error) = &self.roster_signature_error
            && !stored.is_outdated(&roster)
        {
            return Err(error.clone()).context(
                "network.roster_file (after a change of authorities, replace it with a roster that \
                 the new ones have signed)",
            );
        }
        let result = stored.check_roster(&roster);
        result.context("network.roster_file: restore the file, or give it a higher version")
    }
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

    /// Reads and validates the keys, the roster and the data directory's chain. Changes nothing on disk.
    pub fn read_files(&self) -> Result<ConfigFiles> {
        check_chain_marker(&self.data_directory, &self.chain_id)?;
        let password =
            read_password_file(self.key_password_file.as_deref()).context("key_password_file")?;
        let identity_key = read_identity_key_file(&self.identity_key_file, password.as_ref())?;
        let producer_keys = read_producer_key_files(&self.producer_key_files, password.as_ref())?;
        let local_producers = producer_keys.iter().map(ProducerKey::get_public_key);
        let remote_producers = self.signer.iter().flat_map(|signer| signer.producers.clone());
        // A local copy of the signer's key would have a signing record of its own.
        if let Some(key) = find_duplicate(local_producers.chain(remote_producers)) {
            bail!("producer {key} appears twice in producer_key_files and signer.producers");
        }
        let roster = self.network.roster_file.as_deref().map(read_roster_file);
        let roster = roster.transpose().context("network.roster_file")?;
        let NetworkConfig { roster_authorities, roster_threshold, .. } = &self.network;
        let roster_authorities = Authorities::new(roster_authorities, *roster_threshold)?;
        let roster_signature_error = (roster.as_ref())
            .and_then(|roster| roster_authorities.check_local_roster(&self.chain_id, roster).err());
        Ok(ConfigFiles {
            identity_key,
            producer_keys,
            roster,
            roster_authorities,
            roster_signature_error,
            has_upstream_peers: !self.network.upstream_peers.is_empty(),
        })
    }

    pub(crate) fn validate(&self) -> Result<()> {
        self.check_token_paths()?;
        let network = &self.network;
        for (key, value) in [
            ("network.uplink_mbit", network.uplink_mbit),
            ("storage.memory_cache_mib", Some(self.storage.memory_cache_mib)),
            ("storage.retention_blocks", self.storage.retention_blocks),
        ] {
            ensure!(value != Some(0), "{key} is 0: expected at least 1");
        }
        if let Some(limit_mib) = network.max_witness_mib {
            ensure!(
                (1..=WITNESS_MIB_MAX).contains(&limit_mib.into()),
                "network.max_witness_mib is {limit_mib}: expected 1 to {WITNESS_MIB_MAX}"
            );
        }
        ensure!(
            self.signer.as_ref().is_none_or(|signer| !signer.producers.is_empty()),
            "signer.producers is empty"
        );
        ensure!(
            network.congestion_control.as_deref() != Some(""),
            "network.congestion_control is empty: expected a name such as \"bbr\", or no key"
        );
        if let Some(deadline_ms) = network.deadline_ms {
            let (min, max) = DEADLINE_MS_RANGE.into_inner();
            ensure!(
                DEADLINE_MS_RANGE.contains(&deadline_ms),
                "network.deadline_ms is {deadline_ms}: expected {min} to {max}"
            );
        }
        let identities = network.peers.iter().map(|peer| &peer.identity);
        if let Some(identity) = find_duplicate(identities.chain(&network.private_peers)) {
            bail!("identity {identity} appears twice in network.peers and network.private_peers");
        }
        let identities = (network.peers.iter().chain(&network.upstream_peers))
            .map(|peer| &peer.identity)
            .chain(network.private_peers.iter().chain(&network.reserved_observers));
        if let Some(identity) = find_duplicate(identities) {
            bail!(
                "identity {identity} of network.upstream_peers or network.reserved_observers \
                 appears twice among those, network.peers and network.private_peers"
            );
        }
        ensure!(
            network.listen_address.is_some()
                || (network.upstream_peers.is_empty() && network.reserved_observers.is_empty()),
            "network.upstream_peers and network.reserved_observers need network.listen_address"
        );
        ensure!(
            network.private_peers.is_empty() || network.listen_address.is_some(),
            "network.private_peers needs network.listen_address: private peers are never dialed"
        );
        if let Some(identity) =
            network.trusted_peers.iter().find(|it| !network.private_peers.contains(it))
        {
            bail!(
                "identity {identity} is in network.trusted_peers, but not in network.private_peers"
            );
        }
        if let Some(count) = network.io_threads {
            ensure!(
                count <= IO_THREADS_MAX,
                "network.io_threads is {count}: expected 0 to {IO_THREADS_MAX}"
            );
        }
        ensure!(
            network.observer_slots <= OBSERVER_SLOTS_MAX,
            "network.observer_slots is {}: expected at most {OBSERVER_SLOTS_MAX}",
            network.observer_slots
        );
        ensure!(
            network.listen_address.is_some()
                || (network.observer_slots == 0 && network.advertised_address.is_none()),
            "network.observer_slots and network.advertised_address need network.listen_address"
        );
        if let Some(address) =
            network.advertised_address.as_ref().filter(|it| !is_valid_address(it.as_str()))
        {
            bail!(
                "network.advertised_address is {address}: expected one that other hosts can dial"
            );
        }
        if let Some(key) = network.roster_authorities.iter().find(|key| key.get_address().is_some())
        {
            bail!(
                "network.roster_authorities has the secp256k1 address {key}: expected Ed25519 keys"
            );
        }
        let listeners = [
            network.listen_address.as_ref(),
            Some(&self.api.listen_address),
            self.metrics.listen_address.as_ref(),
        ];
        // With port 0, the kernel picks a free port for each listener.
        let addresses = listeners.into_iter().flatten().map(Address::as_str);
        if let Some(address) = find_duplicate(addresses.filter(|text| !text.ends_with(":0"))) {
            bail!("two of network, api and metrics have the listen_address {address}");
        }
        let ApiConfig { read_token_file, read_token_mode, read_token_group, .. } = &self.api;
        ensure!(
            read_token_file.is_some() || (read_token_mode.is_none() && read_token_group.is_none()),
            "api.read_token_mode and api.read_token_group need api.read_token_file"
        );
        parse_log_filter(&self.log.filter)?;
        Ok(())
    }
}

/// Parses a level (`info`) or a list of directives (`warn,witness_relay=debug`).
pub(crate) fn parse_log_filter(filter: &str) -> Result<Targets> {
    // `Targets` reads an empty level as `error`, and an unknown word as a target. Either would hide
    // the warnings.
    let has_empty_level = filter.split(',').any(|it| it.is_empty() || it.ends_with('='));
    let targets = filter.parse::<Targets>().ok().filter(|_| !has_empty_level);
    targets.filter(|targets| targets.default_level().is_some()).with_context(|| {
        format!(
            "log filter {filter:?} is invalid: expected error, warn, info, debug or trace, \
             optionally followed by \",TARGET=LEVEL\""
        )
    })
}

/// Reads and validates the roster file at `path`: TOML, or the JSON of `GET /v1/roster`.
pub fn read_roster_file(path: &Path) -> Result<Roster> {
    let text = read_text(path)?;
    // No TOML document begins with a brace.
    let roster: Roster = if text.trim_start().starts_with('{') {
        crate::files::parse_json_object(&text).with_context(|| path.display().to_string())?
    } else {
        parse_toml(path, &text)?
    };
    roster.validate().with_context(|| path.display().to_string())?;
    Ok(roster)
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

fn find_duplicate<T: Ord + Copy>(mut items: impl Iterator<Item = T>) -> Option<T> {
    let mut seen_items = BTreeSet::new();
    items.find(|item| !seen_items.insert(*item))
}
