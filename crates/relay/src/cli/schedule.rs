//! `schedule show` and `schedule apply`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use witness_client::types::{ScheduleBody, ScheduleUpdate};
use witness_relay::files::read_text;

use super::connection::ConnectionArguments;
use super::output::format_table;

#[derive(clap::Subcommand)]
pub enum ScheduleCommand {
    /// Print the producer of each range of heights
    Show(ConnectionArguments),
    /// Send a schedule file to the relay, as a validator does, and print the merged schedule
    Apply {
        /// The JSON body of PUT /v1/schedule
        file: PathBuf,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run_schedule_command(command: ScheduleCommand) -> Result<()> {
    let connection = match command {
        ScheduleCommand::Show(connection) => connection,
        ScheduleCommand::Apply { file, connection } => {
            let update: ScheduleUpdate = serde_json::from_str(&read_text(&file)?)
                .with_context(|| format!("{} is not a schedule", file.display()))?;
            connection.create_client()?.put_schedule(&update).await?;
            connection
        }
    };
    connection.print_result(&connection.create_client()?.get_schedule().await?, format_schedule)
}

fn format_schedule(schedule: &ScheduleBody) -> String {
    let rows = schedule.turns.iter().map(|turn| {
        let heights = format!("{} to {}", turn.first_height, turn.last_height);
        [heights, turn.producer.to_string(), turn.version.to_string()]
    });
    format_table(&["HEIGHTS", "PRODUCER", "VERSION"], rows)
}
