//! `chain show` and `chain apply`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use witness_client::types::ChainView;
use witness_relay::files::{parse_json_object, read_text};

use super::connection::ConnectionArguments;
use super::output::{format_optional, format_table};
use super::schedule::{check_applied, format_turns};

#[derive(clap::Subcommand)]
pub enum ChainCommand {
    /// Print the epoch, the finalized height and the schedule
    Show(ConnectionArguments),
    /// Send a chain view to the relay, as a validator does, and print the relay's view. A higher
    /// epoch replaces the schedule and the finalized height
    Apply {
        /// The JSON body of PUT /v1/chain, as `chain show --json` prints it
        file: PathBuf,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run_chain_command(command: ChainCommand) -> Result<()> {
    match command {
        ChainCommand::Show(connection) => connection
            .print_result(&connection.create_client()?.get_chain().await?.view, format_view),
        ChainCommand::Apply { file, connection } => {
            let view: ChainView = parse_json_object(&read_text(&file)?)
                .with_context(|| format!("{} is not a chain view", file.display()))?;
            let body = connection.create_client()?.put_chain(&view).await?;
            connection.print_result(&body.view, format_view)?;
            check_lowered(&view, &body.view)?;
            check_applied(&body.not_applied)
        }
    }
}

/// Fails if the relay has kept a higher value. An archive's finality may lag behind the one sent.
fn check_lowered(view: &ChainView, kept_view: &ChainView) -> Result<()> {
    for (name, sent, kept) in [
        ("finalized_height", view.finalized_height, kept_view.finalized_height),
        ("roster_version", view.roster_version, kept_view.roster_version),
    ] {
        ensure!(
            sent.is_none() || kept <= sent,
            "{name} stays at {}: only an epoch above {} lowers it",
            format_optional(kept),
            view.epoch
        );
    }
    Ok(())
}

fn format_view(view: &ChainView) -> String {
    let rows = [
        ("epoch", view.epoch.to_string()),
        ("finalized height", format_optional(view.finalized_height)),
        ("stated roster version", format_optional(view.roster_version)),
    ];
    let summary = format_table(&[], rows.map(|(name, value)| [name.to_owned(), value]));
    format!("{summary}\n\n{}", format_turns(&view.turns))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_higher_finality_at_the_relay_is_an_error() {
        let build_view = |finalized_height: &str| -> ChainView {
            let text =
                format!(r#"{{"epoch": 1, "finalized_height": {finalized_height}, "turns": []}}"#);
            parse_json_object(&text).unwrap()
        };
        let results = ["null", "19", "20", "21"]
            .map(|kept| check_lowered(&build_view("20"), &build_view(kept)).is_ok());
        assert_eq!(results, [true, true, true, false]);
    }
}
