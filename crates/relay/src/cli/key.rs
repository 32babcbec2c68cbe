//! `key generate` and `key show`.

use std::path::PathBuf;

use anyhow::Result;
use witness_relay::keys::{generate_key_file, read_key_file};

use super::output::print_line;

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Write a new key and print its public key
    Generate {
        /// The file to create, with mode 0600. It is never overwritten
        file: PathBuf,
    },
    /// Print a key's public key
    Show {
        /// An identity or producer key file
        file: PathBuf,
    },
}

pub fn run_key_command(command: KeyCommand) -> Result<()> {
    let key = match command {
        KeyCommand::Generate { file } => generate_key_file(&file)?,
        KeyCommand::Show { file } => read_key_file(&file)?,
    };
    print_line(key.get_public_key())
}
