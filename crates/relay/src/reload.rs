//! SIGHUP: reads the configuration again, and applies the log filter, the API tokens and the roster.

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::signal::unix::Signal;
use tracing::{info, warn};

use crate::Config;
use crate::api::ApiHandle;
use crate::config::read_roster_file;
use crate::logging::set_log_filter;
use crate::panics::spawn_blocking;

/// Returns the current configuration, with the overrides of the command line.
pub(crate) type ConfigLoader = Arc<dyn Fn() -> Result<Config> + Send + Sync>;

const RELOADED_PREFIXES: [&str; 4] =
    ["api.token_", "api.read_token_", "log.filter", "network.roster_file"];

/// Reloads at each `hangup`, for as long as the runtime runs. No error stops the node.
pub(crate) async fn reload_on_signal(
    mut hangup: Signal,
    initial: Config,
    load_config: ConfigLoader,
    api: ApiHandle,
) {
    while hangup.recv().await.is_some() {
        match reload_config(&initial, load_config.clone(), &api).await {
            Ok(()) => info!("reloaded the configuration"),
            Err(error) => warn!("SIGHUP: {error:#}"),
        }
    }
}

async fn reload_config(initial: &Config, load_config: ConfigLoader, api: &ApiHandle) -> Result<()> {
    let read_files = move || -> Result<_> {
        let config = load_config()?;
        let roster = config.network.roster_file.as_deref().map(read_roster_file).transpose()?;
        config.api.check_tokens(&config.data_directory)?;
        Ok((roster, config))
    };
    let (roster, config) = spawn_blocking(read_files).await?.context("nothing was reloaded")?;
    // Only the core can tell whether a roster is acceptable, so it is applied first.
    if let Some(roster) = roster {
        let result = api.apply_roster(roster).context("network.roster_file was not applied");
        result.context("nothing was reloaded")?;
    }
    set_log_filter(&config.log.filter)?;
    let api_config = config.api.clone();
    let tokens = spawn_blocking(move || api_config.load_tokens()).await?;
    api.set_tokens(tokens.context("no token was replaced")?);
    let (old_value, new_value) = (serde_json::to_value(initial)?, serde_json::to_value(&config)?);
    for key in list_changed_keys("", &old_value, &new_value) {
        if !RELOADED_PREFIXES.iter().any(|prefix| key.starts_with(prefix)) {
            warn!("{key} has changed, which takes effect only after a restart");
        }
    }
    Ok(())
}

/// Returns the dotted names of the values that differ between two objects with the same fields.
fn list_changed_keys(
    prefix: &str,
    old: &serde_json::Value,
    new: &serde_json::Value,
) -> Vec<String> {
    let changed = new.as_object().into_iter().flatten().filter(|(key, value)| old[key] != **value);
    changed
        .flat_map(|(key, value)| match value.is_object() {
            true => list_changed_keys(&format!("{prefix}{key}."), &old[key], value),
            false => vec![format!("{prefix}{key}")],
        })
        .collect()
}
