//! The checks that need neither the network nor a measurement. `doctor`, `config check`, `status`
//! and the start all take them from here. None stops a relay, which can work in spite of each.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use witness_commitment::PublicKey;
use witness_protocol::limits::{DEFAULT_DEADLINE_MS, DEFAULT_UPLINK_MBIT, UPLINK_MBIT_MAX};
use witness_protocol::{AdvertisedAddress, Roster};
use witness_transport::{Endpoint, check_file_limit};

use super::Outcome::*;
use super::resources::check_resources;
use super::workload::{FRAMING_FACTOR, LARGEST_WITNESS_MIB};
use super::{Check, Finding};
use crate::config::{Config, NetworkConfig};
use crate::followers::list_roster_warnings;
use crate::keys::KeyFile;
use crate::sockets::{is_covering, probe_address};

/// The share of the deadline in which a producer must send its first copy. The rest is for the
/// hashing before it, and for the last chunk's way through the network.
const FIRST_COPY_DEADLINE_SHARE: f64 = 0.75;

/// The settings whose effect changes with the roster.
pub(crate) struct NodeSettings<'a> {
    pub(crate) network: &'a NetworkConfig,
    pub(crate) identity: PublicKey,
    pub(crate) has_producer_key: bool,
    pub(crate) latest_roster: Option<&'a Roster>,
    /// `latest_roster` may still be pending.
    pub(crate) active_roster: Option<&'a Roster>,
    /// The stored state of `network.advertised_address`.
    pub(crate) advertised: Option<&'a AdvertisedAddress>,
}

impl<'a> NodeSettings<'a> {
    pub(crate) fn check_settings(&self) -> Vec<Finding> {
        let warnings = [self.check_membership(), self.check_listener(), self.check_own_blocks()];
        let Self { network, identity, has_producer_key, latest_roster, .. } = self;
        let group_warnings =
            list_roster_warnings(network, identity, *has_producer_key, *latest_roster);
        let warnings = warnings.into_iter().flatten().chain(group_warnings);
        warnings.map(|it| Check::Configuration.build_finding(Warning, it)).collect()
    }

    pub(super) fn get_uplink_mbit(&self) -> u32 {
        let listed_mbit = || Some(self.latest_roster?.find_node(&self.identity)?.uplink_mbit);
        self.network.uplink_mbit.or_else(listed_mbit).unwrap_or(DEFAULT_UPLINK_MBIT)
    }

    /// Returns the active roster if it lists this node.
    pub(super) fn find_listing_active_roster(&self) -> Option<&'a Roster> {
        self.active_roster.filter(|roster| roster.find_node(&self.identity).is_some())
    }

    /// Checks that the node can have peers.
    fn check_membership(&self) -> Option<String> {
        let network = self.network;
        let warning = match self.latest_roster.map(|it| it.find_node(&self.identity).is_some()) {
            Some(true) if network.listen_address.is_none() => {
                "the roster lists this node, but it has no listen_address: set network.listen_address"
            }
            Some(false)
                if network.peers.is_empty() && self.find_listing_active_roster().is_some() =>
            {
                let Roster { version, effective_height, .. } = self.latest_roster?;
                return Some(format!(
                    "roster {version} removes this node: keep it running until height {effective_height} is final"
                ));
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

    /// Checks that the listener takes the address that peers dial, unless NAT can explain the difference.
    fn check_listener(&self) -> Option<String> {
        let listed = &self.latest_roster?.find_node(&self.identity)?.address;
        let setting = self.network.advertised_address.as_ref().map(|it| it.as_str());
        let is_effective =
            |it: &&str| self.advertised.is_none_or(|own| !own.is_overridden(it, listed));
        let dialed: SocketAddr = setting.filter(is_effective).unwrap_or(listed).parse().ok()?;
        let listener: SocketAddr = self.network.listen_address.as_ref()?.as_str().parse().ok()?;
        let wildcard = if dialed.is_ipv4() { "0.0.0.0" } else { "[::]" };
        let has_other_family = listener.is_ipv4() != dialed.is_ipv4();
        let is_missed = !is_covering(listener, dialed)
            && (probe_address(dialed).is_ok()
                || (has_other_family && !(listener.is_ipv6() && listener.ip().is_unspecified())));
        is_missed.then(|| {
            format!(
                "peers dial {dialed}, which network.listen_address {listener} does not take: set it \
                 to {wildcard}:{}, or correct the listed address",
                dialed.port()
            )
        })
    }

    /// Checks that a producer, or its sentry, sends one copy of a large witness well within the deadline.
    fn check_own_blocks(&self) -> Option<String> {
        let (network, roster) = (self.network, self.latest_roster);
        let entry = roster.and_then(|roster| roster.find_node(&self.identity));
        let is_origin = self.has_producer_key || entry.is_some_and(|it| !it.producers.is_empty());
        let limit_mib = roster.and_then(|it| it.max_witness_mib);
        let limit_mib = limit_mib.or(network.max_witness_mib.map(u64::from));
        let witness_mib = limit_mib.unwrap_or(u64::MAX).min(LARGEST_WITNESS_MIB.into());
        let deadline_ms = roster.and_then(|it| it.deadline_ms).or(network.deadline_ms);
        let deadline_ms = deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS);
        let copy_kbit = (witness_mib << 23) as f64 * FRAMING_FACTOR / 1000.0;
        let required_mbit = (copy_kbit / (FIRST_COPY_DEADLINE_SHARE * deadline_ms as f64)).ceil();
        let uplink_mbit = f64::from(self.get_uplink_mbit());
        (is_origin && uplink_mbit < required_mbit).then(|| {
            format!(
                "at uplink_mbit = {uplink_mbit}, an own witness of {witness_mib} MiB takes {:.0} ms to \
                 leave this node, and the deadline is {deadline_ms} ms: provide and declare at least \
                 {required_mbit} Mbit/s",
                copy_kbit / uplink_mbit
            )
        })
    }
}

/// Checks `config`, the permissions of the secrets that it names, the kernel and the process's limits.
pub(crate) fn check_host(config: &Config, endpoint: &Endpoint) -> Vec<Finding> {
    let secret_files = [&config.identity_key_file, &config.api.token_file];
    let key_files = (config.producer_key_files.iter())
        .filter(|path| !matches!(KeyFile::read(path), Ok(KeyFile::Web3Signer(_))));
    let mut warnings: Vec<_> =
        (secret_files.into_iter().chain(key_files).chain(&config.key_password_file))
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
            warnings.push(format!(
                "peers {other} and {identity} have the same address {address}: correct one"
            ));
        }
    }
    if let Some(mbit) = config.network.uplink_mbit.filter(|mbit| *mbit > UPLINK_MBIT_MAX) {
        warnings.push(format!("network.uplink_mbit is {mbit}: expected Mbit/s, 1000 for 1 Gbit/s"));
    }
    let findings =
        warnings.iter().map(|warning| Check::Configuration.build_finding(Warning, warning));
    findings.chain(check_kernel(endpoint)).chain(check_resources(config)).collect()
}

fn check_kernel(endpoint: &Endpoint) -> Vec<Finding> {
    let warnings = endpoint.list_warnings().iter().cloned().chain(check_file_limit());
    let mut findings: Vec<_> =
        warnings.map(|it| Check::Kernel.build_finding(Warning, it)).collect();
    if !Path::new("/proc/sys/net/ipv4/tcp_slow_start_after_idle").exists() {
        let message = "cannot read net.ipv4.tcp_slow_start_after_idle: mount /proc/sys";
        findings.push(Check::Kernel.build_finding(Skipped, message));
    } else if findings.is_empty() {
        let message = "socket buffers, congestion control, slow start and open files";
        findings.push(Check::Kernel.build_finding(Passed, message));
    }
    findings
}

fn is_undialable(address: SocketAddr) -> bool {
    let host = address.ip().to_canonical();
    host.is_unspecified() || host.is_multicast() || address.port() == 0
}

pub(super) const LARGE_PACKETS_ADVICE: &str = "a tunnel or firewall probably drops large ones, so \
    lower the MTU, or run `sysctl -w net.ipv4.tcp_mtu_probing=1`";

/// Describes the connections with `peers` that were dialed with small segments.
pub(crate) fn describe_small_segments(peers: &[witness_protocol::PeerLabel]) -> String {
    format!(
        "connections stalled twice although their handshakes passed, and now use small packets \
         ({} in all, with {}): {LARGE_PACKETS_ADVICE}",
        peers.len(),
        crate::peer_selector::format_labels(peers)
    )
}
