//! `roster show`, `roster sign` and `roster apply`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use witness_client::types::Roster;
use witness_commitment::ChainId;
use witness_protocol::sign_roster;
use witness_relay::config::read_roster_file;
use witness_relay::files::create_file;
use witness_relay::keys::read_key_file;

use super::connection::ConnectionArguments;
use super::output::{format_table, print_line};

#[derive(clap::Subcommand)]
pub enum RosterCommand {
    /// Print the roster with the highest version
    Show(ConnectionArguments),
    /// Add an authority's signature to a roster, so that relays take it from their peers
    Sign {
        /// A roster in TOML or JSON, which other authorities may have signed
        file: PathBuf,
        /// The key file of one of network.roster_authorities
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The chain_id of the relays that are to accept the roster
        #[arg(long, value_name = "ID")]
        chain_id: ChainId,
        /// The TOML file to create. It is never overwritten
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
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
        RosterCommand::Sign { file, key: key_file, chain_id, output } => {
            let (mut roster, key) = (read_roster_file(&file)?, read_key_file(&key_file)?);
            ensure!(
                key.get_public_key().get_address().is_none(),
                "{} is a secp256k1 key: expected an Ed25519 key",
                key_file.display()
            );
            sign_roster(&mut roster, &chain_id, &key);
            roster.validate()?;
            create_file(&output, &toml::to_string(&roster)?, 0o644)?;
            print_line(format_summary(&roster))
        }
        RosterCommand::Apply { file, connection } => {
            let (roster, client) = (read_roster_file(&file)?, connection.create_client()?);
            let result = client.apply_roster(&roster).await?;
            ensure!(
                !result.is_superseded(roster.version),
                "roster version {} is ignored: the relay has version {}",
                roster.version,
                result.version
            );
            connection.print_result(&roster, format_summary)
        }
    }
}

fn format_summary(roster: &Roster) -> String {
    let Roster { version, effective_height, nodes, signatures, .. } = roster;
    format!(
        "Roster version {version} has {} nodes, from height {effective_height}.\n\
         Hash: {}. Signatures: {}.",
        nodes.len(),
        roster.get_hash(),
        signatures.len()
    )
}

fn format_roster(roster: &Roster) -> String {
    let rows = roster.nodes.iter().map(|node| {
        let uplink = format!("{} Mbit/s", node.uplink_mbit);
        [node.identity.to_string(), node.address.clone(), node.region.clone(), uplink]
    });
    let table = format_table(&["IDENTITY", "ADDRESS", "REGION", "UPLINK"], rows);
    format!("{}\n{table}", format_summary(roster))
}
