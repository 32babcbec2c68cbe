//! Settings of the relay and its host that are valid, but almost certainly mistakes. `config check`
//! and `status` both take them from here. None stops a relay, which can work in spite of each.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use witness_commitment::PublicKey;
use witness_protocol::Roster;
use witness_protocol::limits::UPLINK_MBIT_MAX;
use witness_transport::{Endpoint, check_file_limit};

use crate::config::{Config, ConfigFiles, NetworkConfig};
use crate::connector_host::create_endpoint;
use crate::followers;

/// Returns the warnings that need no network of a relay that this process would start.
pub fn list_config_warnings(
    config: &Config,
    files: &ConfigFiles,
    latest_roster: Option<&Roster>,
) -> std::io::Result<Vec<String>> {
    let mut warnings = list_start_warnings(config, &create_endpoint(config, files, latest_roster)?);
    let identity = files.identity_key.get_public_key();
    warnings.extend(check_membership(&config.network, &identity, latest_roster));
    let has_producer = !config.producer_key_files.is_empty() || config.signer.is_some();
    warnings.extend(followers::list_roster_warnings(
        &config.network,
        &identity,
        has_producer,
        latest_roster,
    ));
    Ok(warnings)
}

/// Checks that the node can have peers. The result changes with `latest_roster`.
pub(crate) fn check_membership(
    network: &NetworkConfig,
    identity: &PublicKey,
    latest_roster: Option<&Roster>,
) -> Option<String> {
    let warning = match latest_roster.map(|roster| roster.find_node(identity).is_some()) {
        Some(true) if network.listen_address.is_none() => {
            "the roster lists this node, but it has no listen_address"
        }
        Some(false) if network.peers.is_empty() => {
            "the roster does not list this identity, so no peer admits it: apply one that does"
        }
        None if network.peers.is_empty() && !network.standalone => {
            "no peer is known: set network.roster_file, network.peers or network.standalone"
        }
        _ => return None,
    };
    Some(warning.to_owned())
}

/// Checks `config`, the permissions of the secrets that it names, the kernel and the process's limits.
pub(crate) fn list_start_warnings(config: &Config, endpoint: &Endpoint) -> Vec<String> {
    let secret_files = [&config.identity_key_file, &config.api.token_file];
    let mut warnings: Vec<_> = (secret_files.into_iter().chain(&config.producer_key_files))
        .filter(|path| path.metadata().is_ok_and(|file| file.permissions().mode() & 0o004 != 0))
        .map(|path| format!("{} is world-readable: run `chmod o-r` on it", path.display()))
        .collect();
    let mut identities_by_address = BTreeMap::new();
    for peer in config.network.peers.iter().chain(&config.network.upstream_peers) {
        let (identity, address) = (peer.identity, peer.address.as_str());
        if address.parse().is_ok_and(is_undialable) {
            warnings
                .push(format!("peer {identity} has the address {address}: expected one host's"));
        }
        if let Some(other) = identities_by_address.insert(address.to_ascii_lowercase(), identity) {
            warnings.push(format!("peers {other} and {identity} have the same address {address}"));
        }
    }
    if let Some(mbit) = config.network.uplink_mbit.filter(|mbit| *mbit > UPLINK_MBIT_MAX) {
        warnings.push(format!("network.uplink_mbit is {mbit}: expected Mbit/s, 1000 for 1 Gbit/s"));
    }
    warnings.extend(endpoint.list_warnings().iter().cloned().chain(check_file_limit()));
    warnings
}

fn is_undialable(address: SocketAddr) -> bool {
    let host = address.ip().to_canonical();
    host.is_unspecified() || host.is_multicast() || address.port() == 0
}

/// Describes the connections with `identities` that were dialed with small segments.
pub(crate) fn describe_small_segments(identities: &[PublicKey]) -> String {
    let names: Vec<_> = identities.iter().take(3).map(ToString::to_string).collect();
    format!(
        "connections stalled twice although their handshakes passed, and now use small packets \
         ({} in all, with {}): a tunnel or firewall probably drops large ones, so lower the MTU, or run \
         `sysctl -w net.ipv4.tcp_mtu_probing=1`",
        identities.len(),
        names.join(", ")
    )
}
