//! `run`, `config check` and `config show`, which share the overrides of the configuration.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use witness_relay::Config;
use witness_relay::config::{Address, LogFormat};
use witness_relay::doctor::{Doctor, list_problems};
use witness_relay::logging::initialize_logging;

use super::connection::DEFAULT_CONFIG_FILE;
use super::output::{format_table, print_line};

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Validate the configuration, the files that it names, the kernel's settings and the process's limits
    Check {
        #[command(flatten)]
        arguments: NodeArguments,
        /// Also fail if there is a warning
        #[arg(long)]
        strict: bool,
    },
    /// Print the configuration that `run` would use, with defaults and overrides
    Show(NodeArguments),
}

#[derive(Clone, clap::Args)]
pub struct NodeArguments {
    /// The configuration file
    #[arg(long, value_name = "FILE", env = "WITNESS_RELAY_CONFIG", default_value = DEFAULT_CONFIG_FILE)]
    config: PathBuf,
    /// Overrides data_directory
    #[arg(long, value_name = "DIRECTORY", env = "WITNESS_RELAY_DATA_DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// Overrides network.listen_address
    #[arg(long, value_name = "HOST:PORT", env = "WITNESS_RELAY_LISTEN_ADDRESS")]
    listen_address: Option<Address>,
    /// Overrides network.standalone
    #[arg(long, value_name = "BOOL", env = "WITNESS_RELAY_STANDALONE")]
    standalone: Option<bool>,
    /// Overrides api.listen_address
    #[arg(long, value_name = "HOST:PORT", env = "WITNESS_RELAY_API_ADDRESS")]
    api_address: Option<Address>,
    /// Overrides api.token_file
    #[arg(long, value_name = "FILE", env = "WITNESS_RELAY_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Overrides metrics.listen_address
    #[arg(long, value_name = "HOST:PORT", env = "WITNESS_RELAY_METRICS_ADDRESS")]
    metrics_address: Option<Address>,
    /// Overrides log.format
    #[arg(long, value_name = "FORMAT", env = "WITNESS_RELAY_LOG_FORMAT")]
    log_format: Option<LogFormat>,
    /// Overrides log.filter
    #[arg(long, value_name = "FILTER", env = "WITNESS_RELAY_LOG_FILTER")]
    log_filter: Option<String>,
}

impl NodeArguments {
    pub fn load_config(&self) -> Result<Config> {
        let overrides = self.clone();
        Config::load_with_overrides(&self.config, |config| {
            set_if_some(&mut config.data_directory, overrides.data_directory);
            set_if_some(&mut config.network.listen_address, overrides.listen_address.map(Some));
            set_if_some(&mut config.network.standalone, overrides.standalone);
            set_if_some(&mut config.api.listen_address, overrides.api_address);
            set_if_some(&mut config.api.token_file, overrides.token_file);
            set_if_some(&mut config.metrics.listen_address, overrides.metrics_address.map(Some));
            set_if_some(&mut config.log.format, overrides.log_format);
            set_if_some(&mut config.log.filter, overrides.log_filter);
        })
    }
}

fn set_if_some<T>(setting: &mut T, value: Option<T>) {
    if let Some(value) = value {
        *setting = value;
    }
}

pub fn run_node(arguments: NodeArguments) -> Result<()> {
    let config = arguments.load_config()?;
    initialize_logging(&config.log)?;
    witness_relay::run_with_loader(config, move || arguments.load_config(), None)
}

pub fn run_config_command(command: ConfigCommand) -> Result<()> {
    match command {
        ConfigCommand::Check { arguments, strict } => {
            check_config(&arguments.load_config()?, strict)
        }
        ConfigCommand::Show(arguments) => {
            print_line(toml::to_string(&arguments.load_config()?)?.trim_end())
        }
    }
}

fn check_config(config: &Config, is_strict: bool) -> Result<()> {
    let doctor = Doctor::new(config)?;
    let (files, roster) = (&doctor.files, doctor.latest_roster.as_deref());
    let identity = files.identity_key.get_public_key();
    let network = &config.network;
    let mut rows =
        vec![("chain_id", config.chain_id.to_string()), ("identity", identity.to_string())];
    rows.extend(
        files.producer_keys.iter().map(|key| ("producer", key.get_public_key().to_string())),
    );
    if let Some(signer) = &config.signer {
        rows.push(("signer", signer.address.clone().into()));
        rows.extend(signer.producers.iter().map(|key| ("producer", key.to_string())));
    }
    rows.extend(network.peers.iter().map(|peer| ("peer", peer.clone().into())));
    rows.extend(network.upstream_peers.iter().map(|peer| ("upstream peer", peer.clone().into())));
    rows.extend(network.private_peers.iter().map(|peer| ("private peer", peer.to_string())));
    rows.extend(
        roster.map(|it| ("roster", format!("version {}, {} nodes", it.version, it.nodes.len()))),
    );
    let report = config.describe_retention(&identity, roster)?;
    rows.extend([("retention", report.retention), ("disk space", report.disk_space)]);
    let warnings = list_problems(doctor.check_offline()?);
    let has_warnings = !warnings.is_empty();
    rows.extend(warnings.into_iter().map(|warning| ("warning", warning)));
    print_line(format_table(&[], rows.into_iter().map(|(name, value)| [name.to_owned(), value])))?;
    if !has_warnings {
        return print_line("The configuration is valid.");
    }
    ensure!(!is_strict, "the configuration has warnings, and --strict is set");
    print_line("The relay can start, but the configuration has warnings.")
}
