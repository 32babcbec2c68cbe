//! This host's share of a network, before and apart from any traffic.

use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};
use witness_adversary::mark_faulty_nodes;
use witness_checker::Event;
use witness_client::Client;
use witness_client::types::Roster;
use witness_scenario::{Plan, PublicKeys};

use super::layout::Layout;
use super::netns::Namespaces;
use super::node_files::ConfigInputs;
use super::recorder::Recorder;
use super::relay::{LaunchOptions, Relay};
use crate::cli::RunArguments;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// With more relays than cores, the runner would get the CPU share of one relay for each of its
/// threads, although it does the work of every validator.
const OVERSUBSCRIBED_NICE_INCREMENT: i32 = 15;

pub struct Testnet {
    pub plan: Plan,
    pub layout: Layout,
    pub namespaces: Option<Namespaces>,
    pub keys: Arc<PublicKeys>,
    pub recorder: Recorder,
    /// The relays of this host, in the order of their indexes.
    pub relays: Vec<Relay>,
    pub has_shared_memory: bool,
}

impl Testnet {
    /// Writes every file that the relays need, and starts nothing.
    pub fn prepare(
        plan: Plan,
        layout: Layout,
        namespaces: Option<Namespaces>,
        work_directory: &Path,
        arguments: &RunArguments,
    ) -> Result<Self> {
        let log_directory = arguments.output.join("logs");
        fs::create_dir_all(&log_directory)
            .with_context(|| format!("cannot create {}", log_directory.display()))?;
        let keys = Arc::new(PublicKeys::derive(&plan));
        let overrides = &arguments.processes.relay_config;
        let inputs =
            ConfigInputs { plan: &plan, layout: &layout, keys: &keys, overrides, work_directory };
        let node_files = inputs.write_files()?;
        let scenario_file = work_directory.join("scenario.toml");
        fs::write(&scenario_file, plan.scenario.to_toml()?)?;

        let is_faulty = mark_faulty_nodes(&plan);
        let is_oversubscribed = node_files.len() > std::thread::available_parallelism()?.get();
        let nice_increment = if is_oversubscribed { OVERSUBSCRIBED_NICE_INCREMENT } else { 0 };
        let recorder = Recorder::default();
        let mut relays = Vec::new();
        for (index, files) in layout.get_local_nodes().zip(node_files) {
            let mut options: Vec<(&str, OsString)> = vec![
                ("--node-index", index.to_string().into()),
                ("--nice-increment", nice_increment.to_string().into()),
                ("--config", files.config_file.into()),
                ("--runner-pid", std::process::id().to_string().into()),
            ];
            if let Some(namespaces) = &namespaces {
                options.push(("--namespace", namespaces.get_path(index).into()));
            }
            if is_faulty[index] {
                options.push(("--scenario", scenario_file.clone().into()));
            } else if let Some(binary) = &arguments.processes.relay_binary {
                options.push(("--binary", binary.into()));
            }
            let log_file = log_directory.join(format!("node-{index}.log"));
            // A node that has data belongs to a resumed run, and continues its log.
            if !files.data_directory.exists() {
                fs::write(&log_file, "").with_context(|| log_file.display().to_string())?;
            }
            let launch_options = LaunchOptions {
                arguments: options
                    .into_iter()
                    .flat_map(|(key, value)| [key.into(), value])
                    .collect(),
                is_faulty: is_faulty[index],
                data_directory: files.data_directory,
                log_file,
            };
            recorder.record_event(index, Event::CacheConfigured { capacity_mib: files.cache_mib });
            let api_address = layout.endpoints[index].api_address.to_string();
            let client = Client::new(&api_address, &files.api_token)?;
            relays.push(Relay::new(index, client, launch_options, recorder.clone(), keys.clone()));
        }
        let has_shared_memory = arguments.processes.shared_memory;
        Ok(Self { plan, layout, namespaces, keys, recorder, relays, has_shared_memory })
    }

    pub fn build_roster(&self, node: usize, roster_index: usize) -> Roster {
        let get_address = |index: usize| self.layout.endpoints[index].peer_address.to_string();
        self.plan.build_roster(
            self.plan.nodes[node].follower_group,
            roster_index,
            &self.keys,
            get_address,
        )
    }

    pub fn find_relay(&self, node: usize) -> Option<&Relay> {
        self.relays.get(node.checked_sub(self.layout.get_local_nodes().start)?)
    }

    pub async fn start_relays(&self) -> Result<()> {
        for relay in &self.relays {
            relay.start_process().await?;
        }
        Ok(())
    }

    /// Gives each relay the first schedule, which it needs to catch up, and waits until all have.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let start = Instant::now();
        let members = self.relays.iter().filter(|relay| !self.plan.is_omitted(relay.index, 0));
        try_join_all(members.map(|relay| self.wait_for_relay(relay))).await?;
        print_progress!("{} relays are ready after {:.1?}", self.relays.len(), start.elapsed());
        Ok(())
    }

    async fn wait_for_relay(&self, relay: &Relay) -> Result<()> {
        let schedule = self.keys.build_schedule_update(&self.plan.schedule_updates[0]);
        let mut last_error = None;
        let poll_readiness = async {
            let mut has_schedule = false;
            loop {
                if let Some(status) = relay.poll_exit().await {
                    bail!("node {} exited at startup: {status}", relay.index);
                }
                let result = match has_schedule {
                    true => relay.client.check_readiness().await,
                    false => relay.client.put_schedule(&schedule).await,
                };
                match result {
                    Ok(()) if has_schedule => return Ok(()),
                    Ok(()) => has_schedule = true,
                    Err(error) => last_error = Some(error),
                }
                sleep(READY_POLL_INTERVAL).await;
            }
        };
        timeout(READY_TIMEOUT, poll_readiness).await.unwrap_or_else(|_| {
            let cause = last_error.map_or("no response".to_owned(), |error| error.to_string());
            bail!("node {} is not ready after {READY_TIMEOUT:?}: {cause}", relay.index)
        })
    }
}
