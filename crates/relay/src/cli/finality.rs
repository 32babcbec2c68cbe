//! `finality reset`.

use std::path::PathBuf;

use anyhow::Result;
use witness_relay::Config;
use witness_relay::signer::SignerConfig;

use super::connection::DEFAULT_CONFIG_FILE;
use super::output::print_line;

#[derive(clap::Subcommand)]
pub enum FinalityCommand {
    /// Lower the finalized height of a stopped relay or signer, after a rollback of the chain
    Reset {
        /// The new finalized height
        #[arg(long)]
        height: u64,
        /// The relay's configuration file
        #[arg(long, value_name = "FILE", env = "WITNESS_RELAY_CONFIG", default_value = DEFAULT_CONFIG_FILE)]
        config: PathBuf,
        /// Overrides data_directory
        #[arg(long, value_name = "DIRECTORY", env = "WITNESS_RELAY_DATA_DIRECTORY")]
        data_directory: Option<PathBuf>,
        /// Reset the signer with this configuration file, instead of a relay
        #[arg(long, value_name = "FILE")]
        signer_config: Option<PathBuf>,
    },
}

pub fn run_finality_command(command: FinalityCommand) -> Result<()> {
    let FinalityCommand::Reset { height, config, data_directory, signer_config } = command;
    let report = match signer_config {
        Some(path) => SignerConfig::load(&path)?.reset_finality(height)?,
        None => {
            let mut config = Config::load(&config)?;
            config.data_directory = data_directory.unwrap_or(config.data_directory);
            let report = config.reset_finality(height)?;
            config.write_reset_marker(height, report.changed_paths.last().map(AsRef::as_ref))?;
            report
        }
    };
    report.warnings.iter().try_for_each(|warning| print_line(format!("Warning: {warning}")))?;
    if report.changed_paths.is_empty() {
        return print_line(format!("No finalized height was above {height}."));
    }
    report.changed_paths.iter().try_for_each(|path| {
        print_line(format!("Recorded the reset to height {height} in {}", path.display()))
    })
}
