//! The mistakes in the configuration of a follower group, and the warnings about gateways and observers.

use anyhow::{Result, bail, ensure};
use witness_commitment::PublicKey;
use witness_protocol::{FollowerReport, Roster};

use crate::config::NetworkConfig;
use crate::engine_handle::RelayNode;

const MANUAL: &str = "docs/followers.md";

/// Fails unless `roster` names a node with `network.upstream_peers` a gateway.
pub fn check_gateway(identity: &PublicKey, roster: Option<&Roster>) -> Result<()> {
    let Some(roster) = roster else {
        bail!("network.upstream_peers needs the follower group's network.roster_file: see {MANUAL}")
    };
    ensure!(
        roster.find_node(identity).is_some_and(|node| node.is_gateway),
        "network.upstream_peers is set, but roster version {} has no entry for identity \
         {identity} with gateway = true: see {MANUAL}",
        roster.version
    );
    Ok(())
}

/// Compares the node's settings with its `latest_roster`.
pub(crate) fn list_roster_warnings(
    network: &NetworkConfig,
    identity: &PublicKey,
    has_producer: bool,
    latest_roster: Option<&Roster>,
) -> Vec<String> {
    let Some(roster) = latest_roster else { return Vec::new() };
    let mut warnings = Vec::new();
    if !network.upstream_peers.is_empty() {
        warnings.extend(check_gateway(identity, Some(roster)).err().map(|it| it.to_string()));
    } else if roster.find_node(identity).is_some_and(|node| node.is_gateway) {
        warnings.push(format!(
            "the roster names this node a gateway, but network.upstream_peers is empty: see {MANUAL}"
        ));
    }
    let mut upstream_identities = network.upstream_peers.iter().map(|peer| peer.identity);
    warnings.extend(upstream_identities.find(|it| roster.find_node(it).is_some()).map(|it| {
        format!(
            "upstream peer {it} is in this node's own roster: remove it from network.upstream_peers"
        )
    }));
    if roster.nodes.len() > 1 && roster.nodes.iter().filter(|it| it.is_gateway).count() == 1 {
        warnings.push(format!("the roster has one gateway, without which the group gets no witness: add a second, see {MANUAL}"));
    }
    if has_producer && roster.is_follower_group() {
        warnings.push(
            "a follower cannot publish to validators: remove producer_key_files and [signer]"
                .into(),
        );
    }
    warnings
}

/// Returns the warnings that only a running relay has.
pub(crate) fn list_warnings(network: &NetworkConfig, node: &RelayNode) -> Vec<String> {
    let (report, mut warnings) = (node.describe_followers(), Vec::new());
    if !network.upstream_peers.is_empty() && report.upstream_peer_count == 0 {
        warnings.push(
            "no upstream peer has admitted this gateway: each needs its identity in \
             network.reserved_observers, and its own current identity and address in this relay's \
             network.upstream_peers; `witness-relay peers` shows the failed dials"
                .to_owned(),
        );
    }
    warnings.extend(report.higher_upstream_limit.map(|limit| {
        format!(
            "the upstream network permits witnesses of {} MiB, which this group would refuse: \
             raise max_witness_mib in its roster",
            limit >> 20
        )
    }));
    let cause = match report {
        FollowerReport { is_overloaded_by_observers: true, .. } => "they fill the uplink",
        FollowerReport { is_refusing_observers: true, .. } => "further ones find no slot",
        _ => return warnings,
    };
    warnings.push(format!(
        "this relay has more observers than it can serve ({} are connected, and {cause}): their \
         operators should form a follower group, see {MANUAL}",
        report.observer_count
    ));
    warnings
}
