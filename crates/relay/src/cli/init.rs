//! `init`: a new node's directory.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use witness_commitment::{ChainId, PublicKey};
use witness_relay::config::{Address, PeerAddress, read_roster_file};
use witness_relay::files::create_file;
use witness_relay::followers::check_gateway;
use witness_relay::keys::{generate_identity_key_file, generate_key_file, read_public_key};
use witness_relay::tokens::read_or_create_token_file;

use super::connection::DEFAULT_CONFIG_FILE;
use super::init_group::{GroupArguments, create_group};
use super::output::{format_table, print_line};

/// Documents every key. `docs/configuration.md` is generated from it.
const TEMPLATE: &str = include_str!("config_template.toml");

#[derive(clap::Args)]
pub struct InitArguments {
    /// Receives config.toml, identity.key and api.token. Keys that are already there are kept
    #[arg(default_value = ".")]
    directory: PathBuf,
    #[command(flatten)]
    settings: NodeSettings,
    #[command(flatten)]
    group: GroupArguments,
}

#[derive(Clone, clap::Args)]
pub struct NodeSettings {
    /// The chain's name, the same on all nodes
    #[arg(long, value_name = "NAME")]
    pub chain_id: ChainId,
    /// Also create producer.key
    #[arg(long)]
    pub producer: bool,
    /// Where peers connect
    #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7400")]
    pub listen_address: Address,
    /// Do not listen for peers, as behind sentries
    #[arg(long, conflicts_with_all = ["listen_address", "private_peers"])]
    pub private: bool,
    /// Where the validator connects
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    pub api_address: Address,
    /// The roster of a managed topology
    #[arg(long, value_name = "FILE")]
    pub roster_file: Option<PathBuf>,
    /// A public key that signs the rosters. Repeat it for each key
    #[arg(long = "roster-authority", value_name = "KEY")]
    pub roster_authorities: Vec<PublicKey>,
    /// On a gateway, a relay that feeds the follower group, as for --peer. Repeat it for each relay
    #[arg(long = "upstream-peer", value_name = "PEER", conflicts_with = "private")]
    pub upstream_peers: Vec<PeerAddress>,
    /// A peer that is always connected. Repeat it for each peer
    #[arg(long = "peer", value_name = "IDENTITY@HOST:PORT")]
    pub peers: Vec<PeerAddress>,
    /// On a sentry, a node behind it. Repeat it for each node
    #[arg(long = "private-peer", value_name = "IDENTITY")]
    pub private_peers: Vec<PublicKey>,
    /// Take the schedule, headers, finality and pins from the private peers
    #[arg(long, requires = "private_peers")]
    pub trust_private_peers: bool,
}

pub fn create_node_directory(arguments: InitArguments) -> Result<()> {
    let InitArguments { directory, mut settings, group } = arguments;
    if !group.gateways.is_empty() {
        return create_group(&directory, group, settings);
    }
    let config_file = directory.join(DEFAULT_CONFIG_FILE);
    ensure!(!config_file.exists(), "{} already exists", config_file.display());
    let identity = create_key(&directory, "identity")?;
    if !settings.upstream_peers.is_empty() {
        let roster = settings.roster_file.as_deref().map(read_roster_file).transpose()?;
        check_gateway(&identity, roster.as_ref())?;
    }
    let mut rows = vec![
        ["configuration".to_owned(), config_file.display().to_string()],
        ["identity".to_owned(), identity.to_string()],
    ];
    if settings.producer {
        rows.push(["producer".to_owned(), create_key(&directory, "producer")?.to_string()]);
    }
    // The argument is relative to the working directory, a key to the configuration's.
    settings.roster_file = settings.roster_file.map(std::path::absolute).transpose()?;
    write_config(&directory, &settings)?;
    print_line(format_table(&[], rows))
}

/// Creates `directory` and its key file for `name`, unless they exist.
pub fn create_key(directory: &Path, name: &str) -> Result<PublicKey> {
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let path = directory.join(format!("{name}.key"));
    let key = match name {
        _ if path.exists() => return read_public_key(&path, None),
        "producer" => generate_key_file(&path),
        _ => generate_identity_key_file(&path),
    }?;
    Ok(key.get_public_key())
}

/// Creates the configuration and the API token in `directory`.
pub fn write_config(directory: &Path, settings: &NodeSettings) -> Result<()> {
    read_or_create_token_file(&directory.join("api.token"))?;
    create_file(&directory.join(DEFAULT_CONFIG_FILE), &fill_template(settings)?, 0o644)
}

fn fill_template(arguments: &NodeSettings) -> Result<String> {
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
        set_key(&mut text, "[network]", "roster_file", path)?;
    }
    if !arguments.roster_authorities.is_empty() {
        set_key(&mut text, "[network]", "roster_authorities", &arguments.roster_authorities)?;
    }
    if !arguments.upstream_peers.is_empty() {
        set_key(&mut text, "[network]", "upstream_peers", &arguments.upstream_peers)?;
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
