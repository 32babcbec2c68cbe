//! `status` and `force-ready`.

use std::time::Duration;

use anyhow::Result;
use witness_client::types::Status;

use super::connection::ConnectionArguments;
use super::output::*;

pub async fn show_status(arguments: ConnectionArguments) -> Result<()> {
    arguments.print_result(&arguments.create_client()?.get_status().await?, format_status)
}

pub async fn force_readiness(arguments: ConnectionArguments) -> Result<()> {
    arguments.create_client()?.force_readiness().await?;
    show_status(arguments).await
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
        let description = match status.history.missing_witness_count {
            Some(count) => format!("{} missing", format_witness_count(count as u64)),
            None => "catching up, so the number of missing witnesses is unknown".to_owned(),
        };
        rows.push(("archive", description));
    }
    rows.extend(status.warnings.iter().map(|warning| ("warning", warning.clone())));
    format_table(&[], rows.into_iter().map(|(name, value)| [name.to_owned(), value]))
}
