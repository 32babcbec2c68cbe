//! Log output on standard error, as text or as one JSON object per line.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogFormat};

/// Installs the process's log subscriber. Fails if one is installed.
pub fn initialize_logging(config: &LogConfig) -> Result<()> {
    // Reporting a failed write would panic when standard error is a file on a full disk.
    let layer = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
    let layer = match config.format {
        LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    let filter = parse_filter(&config.filter)?;
    Ok(tracing_subscriber::registry().with(filter).with(layer).try_init()?)
}

/// Parses a level (`info`) or a list of directives (`warn,witness_relay=debug`).
pub(crate) fn parse_filter(filter: &str) -> Result<Targets> {
    // `Targets` reads an unknown word as a target, so a misspelled level would turn logging off.
    let targets = filter.parse::<Targets>().ok();
    targets.filter(|targets| targets.default_level().is_some()).with_context(|| {
        format!(
            "log filter {filter:?} is invalid: expected error, warn, info, debug or trace, \
             optionally followed by \",TARGET=LEVEL\""
        )
    })
}
