//! Relay processes on loopback. The first one is the producer.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::{Process, Task};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use witness_client::Client;
use witness_client::types::{Header, PublicKey, ScheduleUpdate, Turn};

use crate::block::Block;

/// Only a failing run waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const DISK_CACHE_MIB: u32 = 1024;
const MAX_WITNESS_MIB: u32 = 4096;

#[derive(Clone, Copy)]
pub enum Topology {
    Line,
    /// The first relay is the only peer of all others.
    Star,
}

#[derive(Clone)]
pub struct NetworkOptions {
    pub binary: PathBuf,
    /// The relays' data is in a temporary directory under this one.
    pub parent_directory: PathBuf,
    pub topology: Topology,
    pub node_count: usize,
    /// The rate to which the relays pace their uploads.
    pub uplink_mbit: u32,
    pub memory_cache_mib: u32,
    /// `None` leaves the key out, which a relay of 0.4.0 requires.
    pub shared_buffers_mib: Option<u32>,
    /// The index of a relay, and its cores in the syntax of `taskset --cpu-list`.
    pub affinity: Option<(usize, String)>,
}

impl NetworkOptions {
    fn is_neighbor(&self, index: usize, other_index: usize) -> bool {
        match self.topology {
            Topology::Line => index.abs_diff(other_index) == 1,
            Topology::Star => (index == 0) != (other_index == 0),
        }
    }
}

pub struct Relay {
    pub client: Client,
    pub shared_client: Client,
    pub api_address: SocketAddr,
    pub token: String,
    pub directory: PathBuf,
    binary: PathBuf,
    cores: Option<String>,
    process: Option<Child>,
}

impl Relay {
    /// Writes the configuration into a `directory` that `init` has filled.
    fn configure(
        options: &NetworkOptions,
        directory: PathBuf,
        peer_address: SocketAddr,
        api_address: SocketAddr,
        neighbors: &[&String],
    ) -> Result<Self> {
        let NetworkOptions { uplink_mbit, memory_cache_mib, .. } = options;
        let mut config = format!(
            "chain_id = 'benchmark'
             data_directory = 'data'
             identity_key_file = 'identity.key'
             producer_key_files = ['producer.key']
             network.listen_address = '{peer_address}'
             network.peers = {neighbors:?}
             network.uplink_mbit = {uplink_mbit}
             network.max_witness_mib = {MAX_WITNESS_MIB}
             storage.memory_cache_mib = {memory_cache_mib}
             storage.disk_cache_mib = {DISK_CACHE_MIB}
             api.listen_address = '{api_address}'"
        );
        if let Some(size_mib) = options.shared_buffers_mib {
            config += &format!("\napi.shared_buffers_mib = {size_mib}");
        }
        fs::write(directory.join("config.toml"), config)?;
        let token = fs::read_to_string(directory.join("api.token"))?.trim().to_owned();
        let client = Client::new(&format!("http://{api_address}"), &token)?;
        let binary = options.binary.clone();
        let shared_client = client.with_shared_memory();
        Ok(Self {
            client,
            shared_client,
            api_address,
            token,
            directory,
            binary,
            cores: None,
            process: None,
        })
    }

    pub fn build_command(&self) -> Command {
        build_command(&self.binary, &self.directory)
    }

    /// Starts the process, and returns when its API responds.
    pub async fn start(&mut self) -> Result<()> {
        let log_path = self.directory.join("relay.log");
        let log = File::create(&log_path)?;
        let mut command = self.build_command();
        if let Some(cores) = &self.cores {
            command = build_command(Path::new("taskset"), &self.directory);
            command.args(["--cpu-list", cores]).arg(&self.binary);
        }
        self.process = Some(command.arg("run").stderr(log).spawn()?);
        wait_until(async || self.client.check_health().await)
            .await
            .with_context(|| fs::read_to_string(&log_path).unwrap_or_default())
    }

    pub async fn kill(&mut self) -> Result<()> {
        Ok(self.process.take().context("the relay is not running")?.kill().await?)
    }

    pub async fn read_producer_key(&self) -> Result<PublicKey> {
        Ok(run_command(self.build_command().args(["key", "show", "producer.key"]))
            .await?
            .parse()?)
    }

    fn open_process(&self) -> Result<Process> {
        let pid = self.process.as_ref().and_then(Child::id).context("the relay is not running")?;
        Ok(Process::new(pid.try_into()?)?)
    }

    /// Awaits `work`, and also returns the CPU time that the relay's live threads used meanwhile.
    pub async fn measure_cpu_time<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<(T, Duration)> {
        let (result, times) = self.measure_threads(work).await?;
        Ok((result, times.values().sum()))
    }

    /// Like [`Self::measure_cpu_time`], by thread name.
    pub async fn measure_threads<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<(T, BTreeMap<String, Duration>)> {
        let read_times_ns = || -> Result<BTreeMap<(String, i32), u64>> {
            let tasks = self.open_process()?.tasks()?.flatten();
            let read_task = |task: Task| {
                Some(((task.stat().ok()?.comm, task.tid), task.schedstat().ok()?.sum_exec_runtime))
            };
            Ok(tasks.filter_map(read_task).collect())
        };
        let start_times_ns = read_times_ns()?;
        let (result, mut times) = (work.await, BTreeMap::new());
        for (key, time_ns) in read_times_ns()? {
            let time = Duration::from_nanos(time_ns - start_times_ns.get(&key).unwrap_or(&0));
            *times.entry(key.0).or_default() += time;
        }
        Ok((result, times))
    }

    pub fn read_resident_mib(&self) -> Result<u64> {
        Ok(self.open_process()?.status()?.vmrss.context("the process has no VmRSS")? >> 10)
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        wait_until(async || self.client.check_readiness().await).await
    }
}

pub struct Network {
    pub relays: Vec<Relay>,
    producer: PublicKey,
    last_height: u64,
    /// Declared last, so that it is removed after the relays are killed.
    _directory: TempDir,
}

impl Network {
    /// Returns when all relays are ready.
    pub async fn start(options: &NetworkOptions) -> Result<Self> {
        let NetworkOptions { binary, parent_directory: parent, .. } = options;
        let node_count = options.node_count;
        let root = tempfile::tempdir_in(parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let directories: Vec<_> =
            (0..node_count).map(|index| root.path().join(format!("node-{index}"))).collect();
        let run_in = async |directory: &Path, arguments: &[&str]| {
            run_command(build_command(binary, directory).args(arguments)).await
        };
        // Outgoing connections take their ports from 127.0.0.1, so they cannot take these.
        let listeners = (0..2 * node_count).map(|_| TcpListener::bind("127.0.0.2:0"));
        let addresses = (listeners.collect::<Result<Vec<_>, _>>()?.iter())
            .map(TcpListener::local_addr)
            .collect::<Result<Vec<_>, _>>()?;
        let (peer_addresses, api_addresses) = addresses.split_at(node_count);

        let mut peers = Vec::new();
        for (directory, address) in directories.iter().zip(peer_addresses) {
            fs::create_dir(directory)?;
            run_in(directory, &["init", "--chain-id", "benchmark", "--producer"]).await?;
            let identity = run_in(directory, &["key", "show", "identity.key"]).await?;
            peers.push(format!("{identity}@{address}"));
        }

        let mut relays = Vec::new();
        for (index, directory) in directories.into_iter().enumerate() {
            let neighbors = (0..node_count).filter(|&other| options.is_neighbor(index, other));
            let neighbors: Vec<_> = neighbors.map(|other| &peers[other]).collect();
            let (peer_address, api_address) = (peer_addresses[index], api_addresses[index]);
            let relay = Relay::configure(options, directory, peer_address, api_address, &neighbors);
            relays.push(relay?);
        }
        if let Some((index, cores)) = &options.affinity {
            relays[*index].cores = Some(cores.clone());
        }
        let producer = relays[0].read_producer_key().await?;
        let mut network = Self { relays, producer, last_height: 0, _directory: root };
        for index in 0..node_count {
            network.relays[index].start().await?;
            network.put_schedule(index).await?;
        }
        for relay in &network.relays {
            relay.wait_until_ready().await?;
        }
        Ok(network)
    }

    pub async fn put_schedule(&self, index: usize) -> Result<()> {
        let turn = Turn { first_height: 1, last_height: u32::MAX.into(), producer: self.producer };
        let schedule = ScheduleUpdate { version: 1, turns: vec![turn] };
        Ok(self.relays[index].client.put_schedule(&schedule).await?)
    }

    pub async fn post_header(&self, index: usize, block: &Block) -> Result<()> {
        let Block { height, block_hash, .. } = *block;
        let header = Header { height, block_hash, producer: self.producer };
        Ok(self.relays[index].client.post_headers(&[header]).await?)
    }

    /// Generates the next block. Each running relay gets its header, and finality for all before it.
    pub async fn create_block(&mut self, witness_len: usize) -> Result<Block> {
        let block = Block::generate(self.last_height + 1, witness_len);
        for (index, relay) in self.relays.iter().enumerate() {
            if relay.process.is_some() {
                relay.client.put_finalized(self.last_height).await?;
                self.post_header(index, &block).await?;
            }
        }
        self.last_height = block.height;
        Ok(block)
    }
}

fn build_command(binary: &Path, directory: &Path) -> Command {
    let mut command = Command::new(binary);
    // A variable of the caller could name another relay's address.
    command.env_clear().current_dir(directory).stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Returns the standard output of a command that must succeed.
pub async fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().await.with_context(|| format!("cannot run {command:?}"))?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {errors}");
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

async fn wait_until(check: impl AsyncFn() -> witness_client::Result<()>) -> Result<()> {
    let start = Instant::now();
    loop {
        match check().await {
            Err(_) if start.elapsed() < TIMEOUT => tokio::time::sleep(POLL_INTERVAL).await,
            result => return Ok(result?),
        }
    }
}
