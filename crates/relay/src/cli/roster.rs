//! The `roster` commands.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use witness_client::types::Roster;
use witness_commitment::ChainId;
use witness_protocol::sign_roster;
use witness_relay::config::read_roster_file;
use witness_relay::files::create_file;
use witness_relay::keys::{read_password_file, read_secret_key};

use super::connection::ConnectionArguments;
use super::output::print_line;
use super::roster_diff::{check_successor, format_diff};
use super::roster_edit::{AddArguments, RemoveArguments, add_node, remove_node};

#[derive(clap::Subcommand)]
pub enum RosterCommand {
    /// Print the roster with the highest version, as a roster file
    Show(ConnectionArguments),
    /// Add a node to the draft of the next roster, or replace its entry
    Add(AddArguments),
    /// Remove a node from the draft of the next roster
    Remove(RemoveArguments),
    /// Print what a roster changes
    Diff {
        /// The earlier roster, in TOML or JSON
        previous: PathBuf,
        /// The later roster
        next: PathBuf,
    },
    /// Add an authority's signature to a roster, so that relays take it from their peers
    Sign {
        /// A roster in TOML or JSON, which other authorities may have signed
        file: PathBuf,
        /// The roster against which the changes are printed. Without it, every entry is printed
        #[arg(long, value_name = "FILE")]
        previous: Option<PathBuf>,
        /// The key file of one of network.roster_authorities
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The file with the password of an encrypted key
        #[arg(long, value_name = "FILE")]
        password_file: Option<PathBuf>,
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
            let roster = connection.create_client()?.get_roster().await?;
            let (summary, text) = (format_summary(&roster), toml::to_string(&roster)?);
            let comment = summary.replace('\n', "\n# ");
            connection.print_result(&roster, |_| format!("# {comment}\n{}", text.trim_end()))
        }
        RosterCommand::Add(arguments) => add_node(arguments),
        RosterCommand::Remove(arguments) => remove_node(arguments),
        RosterCommand::Diff { previous, next } => {
            print_line(format_diff(&read_roster_file(&previous)?, &read_roster_file(&next)?))
        }
        RosterCommand::Sign { file, previous, key: key_file, password_file, chain_id, output } => {
            let mut roster = read_roster_file(&file)?;
            let password = read_password_file(password_file.as_deref())?;
            let key = read_secret_key(&key_file, password.as_ref())?;
            ensure!(
                key.get_public_key().get_address().is_none(),
                "{} is a secp256k1 key: expected an Ed25519 key",
                key_file.display()
            );
            let previous = previous.as_deref().map(read_roster_file).transpose()?;
            if let Some(previous) =
                previous.as_ref().filter(|it| it.get_hash() != roster.get_hash())
            {
                check_successor(previous, &roster)?;
            }
            let mut lines = vec![format_diff(&previous.unwrap_or_default(), &roster)];
            let signers = Vec::from_iter(roster.signatures.iter().map(|it| it.signer));
            sign_roster(&mut roster, &chain_id, &key);
            for signer in signers {
                if roster.signatures.iter().all(|it| it.signer != signer) {
                    lines.push(format!(
                        "The signature of {signer} is removed: it is for other content or another chain_id."
                    ));
                }
            }
            roster.validate()?;
            create_file(&output, &toml::to_string(&roster)?, 0o644)?;
            lines.push(format_summary(&roster));
            print_line(lines.join("\n"))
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
