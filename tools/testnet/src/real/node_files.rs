//! Writes the keys, the roster and each relay's configuration.

use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use procfs::{Current, Meminfo};
use witness_checker::derive_probe_key;
use witness_commitment::SecretKey;
use witness_relay::Config;
use witness_relay::config::{NetworkConfig, PeerAddress, StorageConfig};
use witness_relay::keys::write_key_file;
use witness_relay::tokens::read_or_create_token_file;
use witness_scenario::{CHAIN_ID, CongestionControl, Node, Plan, PublicKeys};

use super::layout::Layout;

/// Unless the scenario sets `disk_cache_mib`, the relays of one host share this much disk.
const HOST_DISK_CACHE_MIB: u64 = 4096;
const DISK_CACHE_MIB_MAX: u64 = 512;
/// Unless it sets `memory_cache_mib`, their memory caches share this fraction of the host's memory.
const HOST_MEMORY_DIVISOR: u64 = 4;

/// One `--relay-config` argument.
#[derive(Clone, Debug, PartialEq)]
pub struct ConfigOverride {
    path: Vec<String>,
    value: toml::Value,
}

impl FromStr for ConfigOverride {
    type Err = Error;

    /// A value that is not valid TOML is a string, so that it needs no quotes in a shell.
    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
        // Faults empty and damage the data directory, so it must stay inside the run's own.
        ensure!(key.trim() != "data_directory", "use --data-directory instead");
        Ok(Self {
            path: key.split('.').map(|name| name.trim().to_owned()).collect(),
            value: value.trim().parse().unwrap_or_else(|_| value.trim().into()),
        })
    }
}

impl ConfigOverride {
    fn apply_to(&self, mut target: &mut toml::Value) -> Result<()> {
        for name in &self.path {
            let table = target.as_table_mut().with_context(|| {
                format!("--relay-config {}: the parent of {name} is no table", self.path.join("."))
            })?;
            target = table.entry(name).or_insert_with(|| toml::Table::new().into());
        }
        *target = self.value.clone();
        Ok(())
    }
}

pub struct NodeFiles {
    pub config_file: PathBuf,
    pub data_directory: PathBuf,
    pub api_token: String,
    /// The larger of the two caches.
    pub cache_mib: u64,
}

/// Everything that a relay's configuration depends on.
pub struct ConfigInputs<'a> {
    pub plan: &'a Plan,
    pub layout: &'a Layout,
    pub keys: &'a PublicKeys,
    pub overrides: &'a [ConfigOverride],
    pub work_directory: &'a Path,
}

impl ConfigInputs<'_> {
    /// Writes the files of this host's nodes. Keys, tokens and data that exist are kept, so a
    /// runner can continue on the same `work_directory` after a power loss.
    pub fn write_files(&self) -> Result<Vec<NodeFiles>> {
        if self.plan.is_managed() {
            let get_address = |index: usize| self.layout.endpoints[index].peer_address.to_string();
            for network in self.plan.list_networks() {
                let roster = self.plan.build_roster(network, 0, self.keys, get_address);
                fs::write(self.get_roster_path(network), toml::to_string(&roster)?)?;
            }
        }
        let local_nodes = &self.plan.nodes[self.layout.get_local_nodes()];
        local_nodes.iter().map(|node| self.write_node_files(node)).collect()
    }

    fn get_roster_path(&self, follower_group: Option<usize>) -> PathBuf {
        let suffix = follower_group.map_or(String::new(), |index| format!("-{index}"));
        self.work_directory.join(format!("roster{suffix}.toml"))
    }

    fn write_node_files(&self, node: &Node) -> Result<NodeFiles> {
        let directory = self.work_directory.join(format!("node-{}", node.index));
        fs::create_dir_all(&directory)?;
        let config = self.build_config(node)?;
        let producer_keys =
            config.producer_key_files.iter().map(|file| (file, node.producer_secret));
        for (file, secret) in
            producer_keys.chain([(&config.identity_key_file, node.identity_secret)])
        {
            if !directory.join(file).exists() {
                write_key_file(&directory.join(file), &SecretKey::from_bytes(secret))?;
            }
        }
        let mut document = toml::Value::try_from(&config)?;
        self.overrides.iter().try_for_each(|item| item.apply_to(&mut document))?;
        let config_file = directory.join("config.toml");
        fs::write(&config_file, toml::to_string(&document)?)?;
        // An override may have changed any key, or named one that only `--relay-binary` knows.
        let config: Config = document.try_into().unwrap_or(config);
        Ok(NodeFiles {
            config_file,
            data_directory: directory.join(&config.data_directory),
            api_token: read_or_create_token_file(&directory.join(&config.api.token_file))?,
            cache_mib: config
                .storage
                .memory_cache_mib
                .max(config.storage.disk_cache_mib.unwrap_or(u32::MAX))
                .into(),
        })
    }

    fn build_config(&self, node: &Node) -> Result<Config> {
        let Self { plan, layout, .. } = self;
        let mut config = Config::new(CHAIN_ID.parse()?);
        if plan.is_producer(node.index) {
            config.producer_key_files.push("producer.key".into());
        }
        config.api.listen_address = layout.endpoints[node.index].api_address.into();
        if layout.host_count > 1 {
            // The logs of hundreds of hosts are collected along with their histories.
            config.log.filter = "warn".to_owned();
        }
        self.configure_network(node, &mut config.network)?;
        self.configure_storage(node, &mut config.storage)?;
        Ok(config)
    }

    fn configure_network(&self, node: &Node, network: &mut NetworkConfig) -> Result<()> {
        let Self { plan, layout, keys, .. } = self;
        let (settings, endpoints) = (&plan.scenario.relay, &layout.endpoints[node.index]);
        network.listen_address = (!node.is_private).then(|| endpoints.listen_address.into());
        if plan.is_managed() && !node.is_private {
            network.roster_file = Some(self.get_roster_path(node.follower_group));
        } else {
            network.deadline_ms = plan.scenario.deadline_ms;
            network.uplink_mbit = Some(node.roster_uplink_mbit);
            network.max_witness_mib = settings.max_witness_mib.map(u32::try_from).transpose()?;
        }
        network.standalone = !plan.is_managed();
        network.observer_slots = settings.observer_slots.filter(|_| !node.is_private).unwrap_or(0);
        let get_peer = |&index: &usize| PeerAddress {
            identity: keys.identities[index],
            address: layout.endpoints[index].peer_address.clone(),
        };
        network.peers = node.peers.iter().map(get_peer).collect();
        network.upstream_peers = node.upstream_peers.iter().map(get_peer).collect();
        network.reserved_observers =
            node.reserved_observers.iter().map(|&peer| keys.identities[peer]).collect();
        network.private_peers =
            node.private_peers.iter().map(|&peer| keys.identities[peer]).collect();
        network
            .private_peers
            .extend((!node.is_private).then(|| derive_probe_key(plan).get_public_key()));
        network.congestion_control = match plan.scenario.transport.congestion_control {
            CongestionControl::Auto => None,
            CongestionControl::Cubic => Some("cubic".to_owned()),
            CongestionControl::Bbr => Some("bbr".to_owned()),
        };
        Ok(())
    }

    fn configure_storage(&self, node: &Node, storage: &mut StorageConfig) -> Result<()> {
        let Self { plan, layout, .. } = self;
        let settings = &plan.scenario.relay;
        let local_count = layout.get_local_nodes().len() as u64;
        let memory_mib = Meminfo::current()?.mem_total >> 20;
        let memory_share_mib = memory_mib / HOST_MEMORY_DIVISOR / local_count;
        let memory_cache_mib = memory_share_mib.clamp(1, storage.memory_cache_mib.into());
        // A producer's own witnesses stay on disk until they are final.
        let own_blocks = plan.blocks.iter().filter(|block| block.producer == node.index);
        let own_sizes_mib = own_blocks.map(|block| block.witness_len.div_ceil(1 << 20) + 1);
        let unfinalized_count = plan.scenario.chain.finality_lag_block_count.saturating_add(2);
        let own_mib = (own_sizes_mib.clone().max().unwrap_or(0).saturating_mul(unfinalized_count))
            .min(own_sizes_mib.sum());
        let disk_cache_mib =
            (HOST_DISK_CACHE_MIB / local_count).min(DISK_CACHE_MIB_MAX).max(own_mib);
        storage.memory_cache_mib =
            settings.memory_cache_mib.unwrap_or(memory_cache_mib).try_into()?;
        storage.disk_cache_mib =
            Some(settings.disk_cache_mib.unwrap_or(disk_cache_mib).try_into()?);
        storage.disk_cache_mib.take_if(|_| plan.is_archive(node.index));
        storage.retention_blocks = plan.scenario.history.retention_blocks;
        Ok(())
    }
}
