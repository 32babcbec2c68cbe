//! `roster show` and `roster apply`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use witness_client::types::Roster;
use witness_relay::config::read_roster_file;

use super::connection::ConnectionArguments;
use super::output::format_table;

#[derive(clap::Subcommand)]
pub enum RosterCommand {
    /// Print the roster with the highest version
    Show(ConnectionArguments),
    /// Send a roster file to the relay, which stores and uses it without a restart
    Apply {
        /// A roster in TOML or JSON, with a higher version than the relay's
        file: PathBuf,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run_roster_command(command: RosterCommand) -> Result<()> {
    match command {
        RosterCommand::Show(connection) => {
            connection.print_result(&connection.create_client()?.get_roster().await?, format_roster)
        }
        RosterCommand::Apply { file, connection } => {
            let (roster, client) = (read_roster_file(&file)?, connection.create_client()?);
            client.put_roster(&roster).await?;
            let current_version = client.get_roster().await?.version;
            ensure!(
                current_version == roster.version,
                "roster version {} is ignored: the relay has version {current_version}",
                roster.version
            );
            connection.print_result(&roster, format_summary)
        }
    }
}

fn format_summary(roster: &Roster) -> String {
    let Roster { version, effective_height, nodes, .. } = roster;
    format!("Roster version {version} has {} nodes, from height {effective_height}.", nodes.len())
}

fn format_roster(roster: &Roster) -> String {
    let rows = roster.nodes.iter().map(|node| {
        let uplink = format!("{} Mbit/s", node.uplink_mbit);
        [node.identity.to_string(), node.address.clone(), node.region.clone(), uplink]
    });
    let table = format_table(&["IDENTITY", "ADDRESS", "REGION", "UPLINK"], rows);
    format!("{}\n{table}", format_summary(roster))
}
