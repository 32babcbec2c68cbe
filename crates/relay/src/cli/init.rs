//! `init`: a new node's directory.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use witness_commitment::{ChainId, PublicKey};
use witness_relay::config::{Address, PeerAddress};
use witness_relay::files::create_file;
use witness_relay::keys::{
    generate_identity_key_file, generate_key_file, read_key_file, read_or_create_token_file,
};

use super::connection::DEFAULT_CONFIG_FILE;
use super::output::{format_table, print_line};

/// Documents every key. `docs/configuration.md` is generated from it.
const TEMPLATE: &str = include_str!("config_template.toml");

#[derive(clap::Args)]
pub struct InitArguments {
    /// Receives config.toml, identity.key and api.token. Keys that are already there are kept
    #[arg(default_value = ".")]
    directory: PathBuf,
    /// The chain's name, the same on all nodes
    #[arg(long, value_name = "NAME")]
    chain_id: ChainId,
    /// Also create producer.key
    #[arg(long)]
    producer: bool,
    /// Where peers connect
    #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7400")]
    listen_address: Address,
    /// Do not listen for peers, as behind sentries
    #[arg(long, conflicts_with_all = ["listen_address", "private_peers"])]
    private: bool,
    /// Where the validator connects
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    api_address: Address,
    /// The roster of a managed topology
    #[arg(long, value_name = "FILE")]
    roster_file: Option<PathBuf>,
    /// A peer that is always connected. Repeat it for each peer
    #[arg(long = "peer", value_name = "IDENTITY@HOST:PORT")]
    peers: Vec<PeerAddress>,
    /// On a sentry, a node behind it. Repeat it for each node
    #[arg(long = "private-peer", value_name = "IDENTITY")]
    private_peers: Vec<PublicKey>,
    /// Take the schedule, headers, finality and pins from the private peers
    #[arg(long, requires = "private_peers")]
    trust_private_peers: bool,
}

pub fn create_node_directory(arguments: InitArguments) -> Result<()> {
    let directory = &arguments.directory;
    let config_file = directory.join(DEFAULT_CONFIG_FILE);
    ensure!(!config_file.exists(), "{} already exists", config_file.display());
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;

    let mut rows = vec![["configuration".to_owned(), config_file.display().to_string()]];
    for name in std::iter::once("identity").chain(arguments.producer.then_some("producer")) {
        let path = directory.join(format!("{name}.key"));
        let key = match name {
            _ if path.exists() => read_key_file(&path),
            "producer" => generate_key_file(&path),
            _ => generate_identity_key_file(&path),
        }?;
        rows.push([name.to_owned(), key.get_public_key().to_string()]);
    }
    read_or_create_token_file(&directory.join("api.token"))?;
    create_file(&config_file, &fill_template(&arguments)?, 0o644)?;
    print_line(format_table(&[], rows))
}

fn fill_template(arguments: &InitArguments) -> Result<String> {
    let mut text = TEMPLATE.to_owned();
    set_key(&mut text, "", "chain_id", &arguments.chain_id)?;
    set_key(&mut text, "[api]", "listen_address", &arguments.api_address)?;
    if arguments.producer {
        set_key(&mut text, "", "producer_key_files", ["producer.key"])?;
    }
    if !arguments.private {
        set_key(&mut text, "[network]", "listen_address", &arguments.listen_address)?;
    }
    if let Some(path) = &arguments.roster_file {
        // The argument is relative to the working directory, a key to the configuration's.
        set_key(&mut text, "[network]", "roster_file", std::path::absolute(path)?)?;
    }
    if !arguments.peers.is_empty() {
        set_key(&mut text, "[network]", "peers", &arguments.peers)?;
    }
    if !arguments.private_peers.is_empty() {
        set_key(&mut text, "[network]", "private_peers", &arguments.private_peers)?;
    }
    if arguments.trust_private_peers {
        set_key(&mut text, "[network]", "trusted_peers", &arguments.private_peers)?;
    }
    Ok(text)
}

/// Replaces the first line after the table header `table` that sets `key` or shows its example.
fn set_key(text: &mut String, table: &str, key: &str, value: impl Serialize) -> Result<()> {
    let assignment = format!("{key} = ");
    let line = (text.lines().skip_while(|line| !line.starts_with(table)))
        .find(|line| line.trim_start_matches("# ").starts_with(&assignment))
        .expect("the template has every key");
    let new_line = format!("\n{assignment}{}\n", toml::Value::try_from(value)?);
    *text = text.replacen(&format!("\n{line}\n"), &new_line, 1);
    Ok(())
}
