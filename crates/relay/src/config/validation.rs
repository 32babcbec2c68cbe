//! The bounds on a configuration's values, and the rules between them.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use tracing_subscriber::filter::Targets;
use witness_protocol::is_valid_address;
use witness_protocol::limits::{DEADLINE_MS_RANGE, WITNESS_MIB_MAX};

use super::{ApiConfig, Config, IO_THREADS_MAX};
use crate::address::Address;

/// Each connection has buffers, and all of them must fit beside the memory cache.
const OBSERVER_SLOTS_MAX: usize = 256;

impl Config {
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

pub(super) fn find_duplicate<T: Ord + Copy>(mut items: impl Iterator<Item = T>) -> Option<T> {
    let mut seen_items = BTreeSet::new();
    items.find(|item| !seen_items.insert(*item))
}
