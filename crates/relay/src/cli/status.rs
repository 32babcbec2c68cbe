//! `status` and `peers`.

use std::time::Duration;

use anyhow::Result;
use witness_client::types::{PeerInfo, Status};
use witness_relay::delay_cause::format_microseconds;

use super::connection::ConnectionArguments;
use super::output::*;

pub async fn show_status(arguments: ConnectionArguments) -> Result<()> {
    arguments.print_result(&arguments.create_client()?.get_status().await?, format_status)
}

pub async fn force_readiness(arguments: ConnectionArguments) -> Result<()> {
    arguments.create_client()?.force_readiness().await?;
    show_status(arguments).await
}

pub async fn show_peers(arguments: ConnectionArguments) -> Result<()> {
    let client = arguments.create_client()?;
    let (peers, status) = (client.list_peers().await?, client.get_status().await?);
    arguments.print_result(&peers, |peers| format_peers(peers, &status))
}

fn format_peers(peers: &[PeerInfo], status: &Status) -> String {
    let header = [
        "IDENTITY",
        "ADDRESS",
        "ROLE",
        "STATE",
        "RTT",
        "RECEIVED",
        "SENT",
        "PENALTIES",
        "ROSTER",
        "RELEASE",
        "EXTENSIONS",
    ];
    let table = format_table(&header, peers.iter().map(|peer| format_peer(peer, status)));
    let errors: Vec<_> = (peers.iter())
        .filter_map(|peer| Some([format!("{:.16}", peer.identity), peer.dial_error.clone()?]))
        .collect();
    if errors.is_empty() {
        return table;
    }
    format!("{table}\n\n{}", format_table(&["IDENTITY", "LAST DIAL"], errors))
}

fn format_status(status: &Status) -> String {
    let readiness = match status.waiting_for {
        None if status.ready => "yes".to_owned(),
        None => "no, it cannot sign".to_owned(),
        Some(waiting_for) => format!("no, waiting for {}", format_variant(waiting_for)),
    };
    let mut rows = vec![
        ("version", status.version.clone()),
        ("commit", status.commit.clone()),
        ("chain_id", status.chain_id.to_string()),
        ("identity", status.identity.to_string()),
    ];
    rows.extend(status.producers.iter().map(|producer| ("producer", producer.to_string())));
    rows.extend([
        ("ready", readiness),
        ("uptime", humantime::format_duration(Duration::from_secs(status.uptime_s)).to_string()),
        ("connected peers", status.connected_peer_count.to_string()),
        ("epoch", status.epoch.to_string()),
        ("chain height", format_optional(status.tip_height)),
        ("header height", format_optional(status.header_height)),
        ("finalized height", format_optional(status.finalized_height)),
        ("oldest witness", format_optional(status.history.oldest_height)),
        ("schedule ends at", format_optional(status.schedule_last_height)),
        ("roster version", format_optional(status.roster_version)),
        ("roster hash", format_optional(status.roster_hash)),
        ("active roster", format_optional(status.active_roster_version)),
    ]);
    if status.history.archive {
        rows.push((
            "archive",
            format!("{} witnesses missing", status.history.missing_witness_count),
        ));
    }
    rows.extend(status.warnings.iter().map(|warning| ("warning", warning.clone())));
    format_table(&[], rows.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

/// Returns the version and hash of the peer's latest roster, and how it differs from the relay's.
fn format_peer_roster(peer: &PeerInfo, status: &Status) -> Option<String> {
    let (version, hash) = peer.roster_version.zip(peer.roster_hash)?;
    let warning = match status.roster_version {
        Some(own) if own < version => " (newer)",
        Some(own) if own == version && status.roster_hash != Some(hash) => " (conflict)",
        _ => "",
    };
    Some(format!("{version}:{hash:.8}{warning}"))
}

fn format_peer(peer: &PeerInfo, status: &Status) -> [String; 11] {
    let state = match (peer.connected, peer.demoted) {
        (false, _) => "disconnected",
        (true, true) => "slow",
        (true, false) => "connected",
    };
    [
        format!("{:.16}", peer.identity),
        format_optional(peer.address),
        format_variant(peer.role),
        state.to_owned(),
        format_optional(peer.rtt_us.map(format_microseconds)),
        format_bytes(peer.chunk_bytes_received),
        format_bytes(peer.chunk_bytes_sent),
        peer.penalty_count.to_string(),
        format_optional(format_peer_roster(peer, status)),
        // The peer chooses this text, and must not widen the table at will.
        format_optional(peer.release.as_ref().map(|release| format!("{release:.32}"))),
        format_optional((!peer.extensions.is_empty()).then(|| peer.extensions.join(","))),
    ]
}
