//! A relay that has the process to itself: its signals, its limits and its panic hook.

use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::panics::{exit_on_panic, spawn_task};
use crate::reload::{ConfigLoader, reload_on_signal};
use crate::{Config, EngineWrapper, Error, Relay};

/// Runs a relay with its HTTP API until SIGTERM or SIGINT, or until an error that it cannot survive.
/// A program that does anything else uses [`Relay::start`].
///
/// It must not be called from an async runtime. It raises the process's soft limit on open files
/// and catches SIGXFSZ, so that a file size limit acts like a full disk. A panic on any thread
/// ends the process.
///
/// SIGHUP makes it read the token and roster files again.
pub fn run(config: Config, wrapper: Option<EngineWrapper>) -> Result<()> {
    let reloaded = config.clone();
    run_with_loader(config, move || Ok(reloaded.clone()), wrapper)
}

/// Like [`run`], but SIGHUP calls `load_config` first.
pub fn run_with_loader(
    config: Config,
    load_config: impl Fn() -> Result<Config> + Send + Sync + 'static,
    wrapper: Option<EngineWrapper>,
) -> Result<()> {
    let file_limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: file_limit, maximum: file_limit })
        .context("cannot raise the limit on open files")?;
    exit_on_panic();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let result = runtime.block_on(run_until_signal(config, Arc::new(load_config), wrapper));
    crate::logging::flush_log();
    result
}

async fn run_until_signal(
    config: Config,
    load_config: ConfigLoader,
    wrapper: Option<EngineWrapper>,
) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let hangup = signal(SignalKind::hangup())?;
    // Log rotation also sends the user-defined signals. A handler stays for the life of the process.
    for ignored in [libc::SIGXFSZ, libc::SIGUSR1, libc::SIGUSR2] {
        drop(signal(SignalKind::from_raw(ignored))?);
    }

    let relay = Relay::spawn(config.clone(), wrapper)?;
    let serve = async {
        relay.serve_http_api().await?;
        relay
            .call_api(async move |api| {
                let result = api.start_memory_budget(config.storage.memory_cache_mib);
                spawn_task(reload_on_signal(hangup, config, load_config, api));
                result.map_err(|error| Error::from_failure(error.into()))
            })
            .await??;
        relay.wait_for_stop().await
    };
    tokio::select! {
        result = serve => return Ok(result?),
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    match relay.shutdown().await {
        // The exit of the process ends them.
        Err(Error::StopTimeout) => {
            tracing::warn!("stopping with unfinished writes, none of which was confirmed");
            Ok(())
        }
        result => Ok(result?),
    }
}
