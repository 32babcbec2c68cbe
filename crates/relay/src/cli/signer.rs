//! `signer run`.

use std::path::PathBuf;

use anyhow::Result;
use witness_relay::logging::initialize_logging;
use witness_relay::signer::{SignerConfig, run_signer};

#[derive(clap::Subcommand)]
pub enum SignerCommand {
    /// Sign for the configured relays until SIGTERM or SIGINT
    Run {
        /// The signer's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run_signer_command(SignerCommand::Run { config }: SignerCommand) -> Result<()> {
    let config = SignerConfig::load(&config)?;
    initialize_logging(&config.log)?;
    run_signer(config)
}
