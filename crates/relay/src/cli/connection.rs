//! The options of every command that calls a running relay.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use witness_client::Client;
use witness_relay::Config;
use witness_relay::tokens::read_token_file;

use super::output::{format_json, print_line};

pub const DEFAULT_CONFIG_FILE: &str = "config.toml";
const ADVICE: &str =
    "no API token (--token-file selects another file, such as api.read_token_file)";

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// The relay's configuration, which names its API address and token file
    #[arg(long, value_name = "FILE", env = "WITNESS_RELAY_CONFIG", default_value = DEFAULT_CONFIG_FILE)]
    config: PathBuf,
    /// Overrides api.listen_address
    #[arg(long, value_name = "HOST:PORT", env = "WITNESS_RELAY_API_ADDRESS")]
    api_address: Option<String>,
    /// Overrides api.token_file, for example with the file of the read-only token
    #[arg(long, value_name = "FILE", env = "WITNESS_RELAY_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl ConnectionArguments {
    /// Reads the configuration only if a flag or an environment variable leaves something open.
    pub fn create_client(&self) -> Result<Client> {
        let (address, token_file) = match (self.api_address.clone(), self.token_file.clone()) {
            (Some(address), Some(token_file)) => (address, token_file),
            (address, token_file) => {
                let api = match Config::load(&self.config) {
                    Err(error) if !self.config.is_file() => Err(error)
                        .context("pass --config FILE, or both --api-address and --token-file"),
                    result => result,
                }?
                .api;
                let address = address.unwrap_or_else(|| api.listen_address.to_string());
                (address, token_file.unwrap_or(api.token_file))
            }
        };
        Ok(Client::new(&address, &read_token_file(&token_file).context(ADVICE)?)?)
    }

    /// Prints `value` as JSON under `--json`, and otherwise the result of `format_text`.
    pub fn print_result<T: Serialize>(
        &self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        print_line(if self.json { format_json(value)? } else { format_text(value) })
    }
}

pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
