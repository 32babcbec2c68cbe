//! The backends of real processes: `local`, `netns` and `hosts`.
//!
//! One runner process starts the relays of its host, runs their mock validators, applies their faults
//! and records the history. The backends differ only in the [`Layout`] of addresses, in who
//! applies link conditions, and in how the time of the first publish is chosen.

mod child;
mod clock;
mod clock_offset;
mod disk;
mod disruptions;
mod layout;
mod netns;
mod node_files;
mod prober;
mod recorder;
mod relay;
mod run;
mod sampler;
mod support;
mod testnet;
mod validator;
mod work_directory;

use std::sync::Arc;

use anyhow::Result;
use futures_util::future::{join_all, select_all};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use witness_checker::{History, Manifest};
use witness_scenario::Plan;

pub use self::child::{ChildArguments, run_child};
use self::layout::Layout;
use self::netns::Namespaces;
pub use self::node_files::ConfigOverride;
use self::testnet::Testnet;
use self::work_directory::WorkDirectory;
use crate::cli::{Backend, RunArguments};

pub enum Outcome {
    /// This host's history.
    Finished(History),
    Interrupted,
}

/// Runs this host's share of `plan`. However it returns, no relay and no temporary file remains.
pub fn run_processes(plan: Plan, backend: Backend, arguments: &RunArguments) -> Result<Outcome> {
    support::check_support(&plan, backend, arguments.hosts.external_links)?;
    // Each node costs the runner several descriptors, and the usual soft limit is 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

    let node_count = plan.nodes.len();
    let (layout, namespaces) = match backend {
        Backend::Hosts => (Layout::on_hosts(node_count, &arguments.hosts)?, None),
        Backend::Netns => (Layout::in_namespaces(node_count), Some(Namespaces::create(&plan)?)),
        Backend::Local | Backend::Sim => (Layout::on_loopback(node_count)?, None),
    };

    let runtime = tokio::runtime::Runtime::new()?;
    // The handlers are installed before anything exists that would have to be removed.
    let mut signals = {
        let _context = runtime.enter();
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?
    };
    let work_directory = WorkDirectory::create(arguments, layout.host_index)?;
    let testnet = Testnet::prepare(plan, layout, namespaces, work_directory.get_path(), arguments)?;
    let testnet = Arc::new(testnet);

    let result: Result<Option<Manifest>> = runtime.block_on(async {
        let result = tokio::select! {
            result = run::run_testnet(&testnet, backend, arguments) => result.map(Some),
            _ = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))) => Ok(None),
        };
        join_all(testnet.relays.iter().map(|relay| relay.stop_process())).await;
        result
    });
    // Waits for blocking tasks, which may still be writing to the work directory.
    drop(runtime);
    let records = testnet.recorder.finish();
    let Some(manifest) = result? else {
        print_progress!("interrupted: all relays are stopped");
        return Ok(Outcome::Interrupted);
    };
    Ok(Outcome::Finished(History::new(manifest, records?)))
}
