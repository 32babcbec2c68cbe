//! `schedule show` and `schedule apply`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use witness_client::types::{ScheduleBody, ScheduleUpdate, VersionedTurn};
use witness_relay::files::{parse_json_object, read_text};

use super::connection::ConnectionArguments;
use super::output::format_table;

#[derive(clap::Subcommand)]
pub enum ScheduleCommand {
    /// Print the producer of each range of heights
    Show(ConnectionArguments),
    /// Send a schedule file to the relay, as a validator does, and print the merged schedule
    Apply {
        /// The JSON body of PUT /v1/schedule, or the output of `schedule show --json`
        file: PathBuf,
        /// The epoch of the chain view that the schedule belongs to
        #[arg(long, default_value_t = 0)]
        epoch: u64,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run_schedule_command(command: ScheduleCommand) -> Result<()> {
    let mut not_applied = Vec::new();
    let connection = match command {
        ScheduleCommand::Show(connection) => connection,
        ScheduleCommand::Apply { file, epoch, connection } => {
            let client = connection.create_client()?.with_epoch(epoch);
            for update in read_schedule_file(&file)? {
                not_applied.extend(client.apply_schedule(&update).await?.not_applied);
            }
            connection
        }
    };
    let schedule = connection.create_client()?.get_schedule().await?;
    connection.print_result(&schedule, |schedule| format_turns(&schedule.turns))?;
    check_applied(&not_applied)
}

/// Fails if the relay has kept the turns `not_applied`.
pub fn check_applied(not_applied: &[VersionedTurn]) -> Result<()> {
    let ranges: Vec<_> = not_applied.iter().map(describe_kept_turn).collect();
    ensure!(
        ranges.is_empty(),
        "not applied where the stored version is higher: {}",
        ranges.join("; ")
    );
    Ok(())
}

fn describe_kept_turn(turn: &VersionedTurn) -> String {
    let VersionedTurn { first_height, last_height, producer, version } = turn;
    format!("heights {first_height} to {last_height} keep producer {producer} of version {version}")
}

/// Returns the update in the file, or one update for each version of a merged schedule.
fn read_schedule_file(path: &Path) -> Result<Vec<ScheduleUpdate>> {
    let text = read_text(path)?;
    let merged = serde_json::from_str::<ScheduleBody>(&text).ok();
    let Some(merged) = merged.filter(|schedule| !schedule.turns.is_empty()) else {
        let describe_failure = || format!("{} is not a schedule", path.display());
        return Ok(vec![parse_json_object(&text).with_context(describe_failure)?]);
    };
    Ok(ScheduleUpdate::group_turns(merged.turns))
}

pub fn format_turns(turns: &[VersionedTurn]) -> String {
    let rows = turns.iter().map(|turn| {
        let heights = format!("{} to {}", turn.first_height, turn.last_height);
        [heights, turn.producer.to_string(), turn.version.to_string()]
    });
    format_table(&["HEIGHTS", "PRODUCER", "VERSION"], rows)
}
