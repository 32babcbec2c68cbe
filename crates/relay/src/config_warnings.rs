//! Settings that are valid, but almost certainly mistakes. `config check`, the log and `status`
//! name them. None stops a relay: one operator's roster entry must not stop the other nodes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use witness_protocol::Roster;

use crate::Config;

/// 400 Gbit/s. A higher value is usually a rate in bit/s or kbit/s.
const PLAUSIBLE_UPLINK_MBIT_MAX: u32 = 400_000;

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
        warnings.extend(check_address(&format!("peer {identity}"), address));
        if let Some(other) = identities_by_address.insert(address.to_ascii_lowercase(), identity) {
            warnings.push(format!("peers {other} and {identity} have the same address {address}"));
        }
    }
    warnings.extend(config.network.uplink_mbit.and_then(|mbit| check_uplink("this node", mbit)));
    warnings
}

/// Checks every entry of `roster`.
pub fn list_roster_warnings(roster: &Roster) -> Vec<String> {
    let warnings = roster.nodes.iter().flat_map(|node| {
        let subject = format!("roster node {}", node.identity);
        [check_address(&subject, &node.address), check_uplink(&subject, node.uplink_mbit)]
    });
    warnings.flatten().collect()
}

fn check_address(subject: &str, text: &str) -> Option<String> {
    let address: SocketAddr = text.parse().ok()?;
    let host = address.ip().to_canonical();
    (host.is_unspecified() || host.is_multicast() || address.port() == 0).then(|| {
        format!("{subject} has the address {text}: expected one that other hosts can dial")
    })
}

fn check_uplink(subject: &str, uplink_mbit: u32) -> Option<String> {
    (uplink_mbit > PLAUSIBLE_UPLINK_MBIT_MAX).then(|| {
        format!("uplink_mbit of {subject} is {uplink_mbit}: expected Mbit/s, 1000 for 1 Gbit/s")
    })
}
