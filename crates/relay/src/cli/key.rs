//! `key generate` and `key show`.

use std::path::PathBuf;

use anyhow::Result;
use witness_relay::keys::{generate_key_file, generate_secp256k1_key_file, read_key_file};

use super::output::print_line;

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Write a new key and print its public key
    Generate {
        /// The file to create, with mode 0600. It is never overwritten
        file: PathBuf,
        /// Create a secp256k1 producer key instead of an Ed25519 key, and print its address
        #[arg(long)]
        secp256k1: bool,
    },
    /// Print a key's public key
    Show {
        /// An identity or producer key file
        file: PathBuf,
    },
}

pub fn run_key_command(command: KeyCommand) -> Result<()> {
    let key = match command {
        KeyCommand::Generate { file, secp256k1: false } => generate_key_file(&file)?,
        KeyCommand::Generate { file, secp256k1: true } => generate_secp256k1_key_file(&file)?,
        KeyCommand::Show { file } => read_key_file(&file)?,
    };
    print_line(key.get_public_key())
}
