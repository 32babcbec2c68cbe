//! The hidden `relay` subcommand: one relay process of a test network.
//!
//! The runner starts every relay through it, so that the runner never has to fork its own large
//! address space. An honest node is the unmodified relay. A faulty one is the same daemon around a
//! [`FaultyEngine`]: it turns into the [`Adversary`] that it reads from standard input, and writes
//! its flood counts to standard output, each as one line of JSON.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use witness_adversary::{FaultConfig, FaultHandle, FaultyEngine};
use witness_commitment::{PublicKey, SecretKey};
use witness_relay::Config;
use witness_scenario::{Adversary, Plan, Scenario};

use super::netns::enter_namespace;

const FLOOD_REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// A flooded identity, the bytes written to it, and the connections that carried them.
pub type FloodReport = (PublicKey, u64, u64);

#[derive(Args)]
pub struct ChildArguments {
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    runner_pid: i32,
    /// Lowers the process's scheduling priority.
    #[arg(long, default_value_t = 0)]
    nice_increment: i32,
    #[arg(long)]
    namespace: Option<PathBuf>,
    /// Execute this program instead of the built-in relay.
    #[arg(long, conflicts_with = "scenario")]
    binary: Option<PathBuf>,
    /// Be the faulty node with `node_index` of this scenario.
    #[arg(long)]
    scenario: Option<PathBuf>,
    #[arg(long, default_value_t = 0)]
    node_index: usize,
}

pub fn run_child(arguments: &ChildArguments) -> Result<()> {
    // A runner that is killed cannot stop its relays, so the kernel does.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid() == Pid::from_raw(arguments.runner_pid), "the runner has exited");
    rustix::process::nice(arguments.nice_increment)?;
    arguments.namespace.as_deref().map(enter_namespace).transpose()?;
    if let Some(binary) = &arguments.binary {
        let error = Command::new(binary).arg("run").arg("--config").arg(&arguments.config).exec();
        return Err(error).with_context(|| format!("cannot run {}", binary.display()));
    }
    rustix::thread::set_name(c"witness-relay")?;
    let config = Config::load(&arguments.config)?;
    witness_relay::logging::initialize_logging(&config.log)?;
    let Some(scenario_file) = &arguments.scenario else { return witness_relay::run(config, None) };

    let plan = Plan::resolve(Scenario::load(scenario_file)?)?;
    let node = plan.nodes.get(arguments.node_index).context("node_index is out of range")?;
    let producer_key = SecretKey::from_bytes(node.producer_secret);
    let fault_config = FaultConfig::from_plan(&plan, node.index, producer_key);
    let handle = FaultHandle::default();
    let control_handle = handle.clone();
    std::thread::spawn(move || serve_runner(&control_handle));
    let wrap_node = |node| Box::new(FaultyEngine::new(node, fault_config, handle)) as _;
    witness_relay::run(config, Some(Box::new(wrap_node)))
}

fn serve_runner(handle: &FaultHandle) -> Result<()> {
    let mut line = String::new();
    std::io::stdin().read_line(&mut line)?;
    handle.start(serde_json::from_str::<Adversary>(&line)?);
    loop {
        std::thread::sleep(FLOOD_REPORT_INTERVAL);
        for (target, count) in handle.list_flood_counts() {
            let report: FloodReport = (target, count.byte_count, count.connection_count);
            writeln!(std::io::stdout(), "{}", serde_json::to_string(&report)?)?;
        }
    }
}
