//! Settings that are valid, but almost certainly mistakes. `config check`, the log and `status`
//! name them. None stops a relay, which can work in spite of each.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use witness_protocol::limits::UPLINK_MBIT_MAX;

use crate::Config;

/// Checks `config`, and the permissions of the secrets that it names.
pub fn list_config_warnings(config: &Config) -> Vec<String> {
    let secret_files = [&config.identity_key_file, &config.api.token_file];
    let mut warnings: Vec<_> = (secret_files.into_iter().chain(&config.producer_key_files))
        .filter(|path| path.metadata().is_ok_and(|file| file.permissions().mode() & 0o004 != 0))
        .map(|path| format!("{} is world-readable: run `chmod o-r` on it", path.display()))
        .collect();
    let mut identities_by_address = BTreeMap::new();
    for peer in &config.network.peers {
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
    warnings
}

fn is_undialable(address: SocketAddr) -> bool {
    let host = address.ip().to_canonical();
    host.is_unspecified() || host.is_multicast() || address.port() == 0
}
