//! `key generate`, `key encrypt`, `key show`, `key import` and `key export`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use witness_commitment::PublicKey;
use witness_relay::Config;
use witness_relay::files::is_same_file;
use witness_relay::keys::{
    Password, create_key_file, encrypt_key_file, generate_key, read_password_file, read_public_key,
};
use witness_relay::signer::{KeyConfig, RecordSummary, SignerConfig};

use super::connection::DEFAULT_CONFIG_FILE;
use super::output::{format_table, print_line};

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Write a new key and print its public key
    Generate {
        /// The file to create, with mode 0600. It is never overwritten. FILE.unused lets a producer
        /// key's first start create its signing record
        file: PathBuf,
        /// Create a secp256k1 producer key instead of an Ed25519 key, and print its address
        #[arg(long)]
        secp256k1: bool,
        /// Encrypt the key with the password in this file
        #[arg(long, value_name = "FILE")]
        password_file: Option<PathBuf>,
    },
    /// Replace a key file with its encryption, in the Web3 Secret Storage format. It keeps its signing record
    Encrypt {
        /// A key file that no relay or signer is using
        file: PathBuf,
        /// The file with the new password, on one line
        #[arg(long, value_name = "FILE")]
        password_file: PathBuf,
        /// The file with the present password, if the key is already encrypted
        #[arg(long, value_name = "FILE")]
        old_password_file: Option<PathBuf>,
    },
    /// Print a key's public key
    Show {
        /// An identity or producer key file
        file: PathBuf,
        /// Decrypt the key with the password in this file, which verifies both
        #[arg(long, value_name = "FILE")]
        password_file: Option<PathBuf>,
    },
    /// Create or update a producer key's signing record. The key must not be in use anywhere else
    Import {
        /// The file from `key export`. It is marked as imported
        #[arg(required_unless_present = "min_height")]
        file: Option<PathBuf>,
        /// The lowest height at which the key may sign a new block. It must be above every block
        /// that the key may have signed
        #[arg(long, value_name = "HEIGHT")]
        min_height: Option<u64>,
        #[command(flatten)]
        key: KeyArguments,
    },
    /// Move the signing record of a stopped relay or signer into a file. The key then signs nothing here
    Export {
        /// The file to create. It contains no secret
        file: PathBuf,
        #[command(flatten)]
        key: KeyArguments,
    },
}

#[derive(clap::Args)]
pub struct KeyArguments {
    /// The public key, if producer_key_files has several
    #[arg(long, value_name = "PUBLIC_KEY")]
    producer: Option<PublicKey>,
    /// The relay's configuration file
    #[arg(long, value_name = "FILE", env = "WITNESS_RELAY_CONFIG", default_value = DEFAULT_CONFIG_FILE)]
    config: PathBuf,
    /// Use the signer with this configuration file, instead of a relay
    #[arg(long, value_name = "FILE")]
    signer_config: Option<PathBuf>,
}

impl KeyArguments {
    fn load_config(&self) -> Result<KeyConfig> {
        Ok(match &self.signer_config {
            Some(path) => SignerConfig::load(path)?.read_keys()?.1,
            None => Config::load(&self.config)?.read_key_config()?,
        })
    }
}

pub fn run_key_command(command: KeyCommand) -> Result<()> {
    let public_key = match command {
        KeyCommand::Generate { file, secp256k1, password_file } => {
            let key = generate_key(secp256k1)?;
            create_key_file(&file, &key, read_password_file(password_file.as_deref())?.as_ref())?;
            key.get_public_key()
        }
        KeyCommand::Encrypt { file, password_file, old_password_file } => {
            ensure!(
                !is_same_file(&file, &password_file),
                "{} and --password-file {} are the same file: the encryption would replace its password",
                file.display(),
                password_file.display()
            );
            let old_password = read_password_file(old_password_file.as_deref())?;
            encrypt_key_file(&file, old_password.as_ref(), &Password::read(&password_file)?)?
                .get_public_key()
        }
        KeyCommand::Show { file, password_file } => {
            read_public_key(&file, read_password_file(password_file.as_deref())?.as_ref())?
        }
        KeyCommand::Import { file, min_height, key } => {
            let config = key.load_config()?;
            return print_summary(config.import_record(
                key.producer,
                file.as_deref(),
                min_height,
            )?);
        }
        KeyCommand::Export { file, key } => {
            print_summary(key.load_config()?.export_record(key.producer, &file)?)?;
            let file = file.display();
            return print_line(format!(
                "The key signs nothing here. Move {file} to its new host, and import it there."
            ));
        }
    };
    print_line(public_key)
}

fn print_summary(summary: RecordSummary) -> Result<()> {
    let heights = match summary.closed_height {
        Some(closed_height) => format!("above height {closed_height}"),
        None => "at any height".to_owned(),
    };
    let rows = [
        ("producer", summary.producer.to_string()),
        ("signing record", summary.path.display().to_string()),
        ("signed blocks", summary.block_count.to_string()),
        ("new blocks", heights),
    ];
    print_line(format_table(&[], rows.map(|(name, value)| [name.to_owned(), value])))
}
