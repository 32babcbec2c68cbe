//! Real relay processes on loopback, for the integration tests.
//!
//! Timeouts here only end a test that would hang. No test asserts a speed.

pub mod http;
pub mod peer;

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::{Index, IndexMut};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{RngCore, SeedableRng};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, kill_process, prlimit, waitid,
};
use tempfile::TempDir;
use witness_client::Client;
use witness_client::types::{
    ChainView, CommitmentBody, Header, ScheduleUpdate, Turn, WitnessState,
};
use witness_commitment::{
    ChainId, Commitment, Hash, PublicKey, SecretKey, VerifiedAnnouncement, VerifiedChunk,
    split_witness,
};
use witness_relay::Config;
use witness_relay::config::PeerAddress;
use witness_relay::keys::write_key_file;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const TOKEN: &str = "test-token";

/// Writes to the standard error directly, because the test harness captures `eprintln!`.
pub fn report_skip(reason: &str) {
    let thread = std::thread::current();
    let line = format!("SKIPPED in {}: {reason}\n", thread.name().unwrap_or("a test"));
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

pub fn get_chain_id() -> ChainId {
    "test-1".parse().unwrap()
}

/// The scheduled producer of every height. Node 0 has this key.
pub fn get_producer_key() -> SecretKey {
    SecretKey::from_bytes([0xaa; 32])
}

pub fn build_schedule() -> ScheduleUpdate {
    let producer = get_producer_key().get_public_key();
    ScheduleUpdate {
        version: 1,
        turns: vec![Turn { first_height: 1, last_height: 10_000, producer }],
    }
}

pub fn build_view(epoch: u64, finalized_height: Option<u64>) -> ChainView {
    ChainView { finalized_height, ..ChainView::from_schedule(epoch, &build_schedule()) }
}

/// Polls `condition` until it holds, and panics with `description` after [`TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[derive(Clone)]
pub struct Block {
    pub height: u64,
    pub hash: Hash,
    pub witness: Bytes,
}

impl Block {
    pub fn generate(height: u64, witness_len: usize) -> Self {
        let mut witness = vec![0; witness_len];
        rand_chacha::ChaCha8Rng::seed_from_u64(height).fill_bytes(&mut witness);
        Self {
            height,
            hash: Hash(blake3::hash(&height.to_be_bytes()).into()),
            witness: witness.into(),
        }
    }

    /// Returns the same block with another witness.
    pub fn with_other_witness(&self) -> Self {
        Self { witness: self.witness.iter().map(|byte| !byte).collect(), ..*self }
    }

    pub fn get_header(&self) -> Header {
        Header {
            height: self.height,
            block_hash: self.hash,
            producer: get_producer_key().get_public_key(),
        }
    }

    pub fn get_witness_path(&self) -> String {
        format!("/v1/witnesses/{}/{}", self.height, self.hash)
    }

    /// Signs the witness outside any relay.
    pub fn sign(&self, key: &SecretKey) -> (VerifiedAnnouncement, Vec<VerifiedChunk>) {
        let (witness_root, chunks) = split_witness(self.witness.clone());
        let commitment = Commitment {
            height: self.height,
            block_hash: self.hash,
            witness_len: self.witness.len() as u64,
            witness_root,
            producer: key.get_public_key(),
        };
        (commitment.sign(&get_chain_id(), key), chunks)
    }
}

/// One relay's files and, while it runs, its process. Edit `config` before [`Self::start`].
pub struct TestNode {
    pub config: Config,
    pub identity: PublicKey,
    pub client: Client,
    pub directory: PathBuf,
    /// Replaces the log file as the standard error of the next process.
    pub stderr: Option<Stdio>,
    /// The epoch of `client`, also after a restart.
    epoch: u64,
    /// The directory of the cgroup in which processes start.
    pub cgroup: Option<PathBuf>,
    process: Option<Child>,
    _root: Arc<TempDir>,
}

impl TestNode {
    pub fn get_peer_address(&self) -> PeerAddress {
        PeerAddress {
            identity: self.identity,
            address: self.config.network.listen_address.clone().unwrap(),
        }
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join(&self.config.data_directory)
    }

    /// Writes the configuration and starts the process, without waiting for it.
    pub fn spawn_process(&mut self) {
        let config_path = self.directory.join("relay.toml");
        fs::write(&config_path, toml::to_string(&self.config).unwrap()).unwrap();
        let log =
            File::options().create(true).append(true).open(self.directory.join("log")).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
        if let Some(cgroup) = &self.cgroup {
            let program = std::mem::replace(&mut command, Command::new("sh"));
            command.args(["-c", "echo $$ >\"$0/cgroup.procs\" && exec \"$@\""]);
            command.arg(cgroup).arg(program.get_program());
        }
        command.arg("run").arg("--config").arg(config_path);
        command.stdout(log.try_clone().unwrap()).stderr(self.stderr.take().unwrap_or(log.into()));
        assert!(self.process.replace(command.spawn().unwrap()).is_none(), "the node is running");
    }

    /// Starts the process and waits for its API.
    pub async fn start(&mut self) {
        self.spawn_process();
        self.client = Client::new(self.config.api.listen_address.as_str(), TOKEN).unwrap();
        if self.epoch > 0 {
            self.client = self.client.with_epoch(self.epoch);
        }
        wait_until("the API answers", async || {
            assert_eq!(self.process.as_mut().unwrap().try_wait().unwrap(), None, "the node exited");
            self.client.check_health().await.is_ok()
        })
        .await;
    }

    /// Starts the process, supplies the schedule, and waits until the node has caught up.
    pub async fn start_ready(&mut self) {
        self.start().await;
        if self.epoch > 0 {
            self.client.put_chain(&build_view(self.epoch, None)).await.unwrap();
        }
        self.client.put_schedule(&build_schedule()).await.unwrap();
        self.wait_until_ready().await;
    }

    /// Starts the next epoch with the schedule of [`build_schedule`], and the finality `height`.
    pub async fn roll_back(&mut self, height: u64) {
        self.epoch += 1;
        self.client = self.client.with_epoch(self.epoch);
        self.client.put_chain(&build_view(self.epoch, Some(height))).await.unwrap();
    }

    /// Waits until the node has caught up. Its signer may be unavailable.
    pub async fn wait_until_ready(&self) {
        wait_until("the node is ready", async || match self.client.check_readiness().await {
            Err(witness_client::Error::Api { body, .. }) => body.code == "signer_unavailable",
            result => result.is_ok(),
        })
        .await;
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(self.process.as_ref().expect("the node is not running"))
    }

    /// Returns a `field` of `/proc/PID/status`, such as `VmRSS`.
    pub fn read_memory_kib(&self, field: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.get_pid())).unwrap();
        let value = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
        value.trim_matches([':', 'k', 'B']).trim().parse().unwrap()
    }

    pub fn send_signal(&self, signal: Signal) {
        signal_child(self.get_pid(), signal);
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        let process = self.process.as_mut().unwrap();
        wait_until("the process exits", async || process.try_wait().unwrap().is_some()).await;
        self.process.take().unwrap().wait().unwrap()
    }

    /// Sends SIGTERM and expects a clean exit.
    pub async fn stop(&mut self) {
        self.send_signal(Signal::TERM);
        assert!(self.wait_for_exit().await.success());
    }

    pub async fn kill(&mut self) {
        self.send_signal(Signal::KILL);
        self.wait_for_exit().await;
    }

    /// Makes every write to a file fail, or succeed again.
    pub fn set_disk_full(&self, is_full: bool) {
        let limit = Rlimit { current: is_full.then_some(0), maximum: None };
        prlimit(Some(self.get_pid()), Resource::Fsize, limit).unwrap();
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("log")).unwrap_or_default()
    }

    pub async fn wait_for_log(&self, expected: &str) {
        wait_until(&format!("the log has {expected:?}"), async || {
            self.read_log().contains(expected)
        })
        .await;
    }

    /// Waits for the stored body of `block`, and returns its path.
    pub async fn wait_for_body_file(&self, block: &Block) -> PathBuf {
        let find_file = || {
            list_files(&self.get_data_directory().join("bodies")).into_iter().find(|path| {
                let name = path.file_name().unwrap().to_string_lossy();
                name.starts_with(&format!("{}-", block.height)) && !name.ends_with(".partial")
            })
        };
        wait_until("the body is stored", async || find_file().is_some()).await;
        find_file().unwrap()
    }

    pub async fn publish_witness(&self, block: &Block) -> witness_client::Result<CommitmentBody> {
        self.client.publish_witness(block.height, block.hash, block.witness.clone()).await
    }

    pub async fn post_header(&self, block: &Block) {
        self.client.post_headers(&[block.get_header()]).await.unwrap();
    }

    pub async fn read_witness(
        &self,
        block: &Block,
        timeout: Duration,
    ) -> witness_client::Result<Bytes> {
        Ok(self
            .client
            .get_witness(block.height, block.hash, timeout)
            .await?
            .read_all()
            .await?
            .bytes)
    }

    /// Posts the header, and expects the relay to deliver exactly the block's witness.
    pub async fn assert_delivers(&self, block: &Block) {
        self.post_header(block).await;
        let bytes = self.read_witness(block, TIMEOUT).await.unwrap();
        assert!(bytes == block.witness, "height {} has other bytes", block.height);
    }

    pub async fn get_state(&self, block: &Block) -> Option<WitnessState> {
        let result = self.client.get_commitment(block.height, block.hash).await;
        result.map_or_else(|error| error.state(), |commitment| Some(commitment.state))
    }

    /// Returns the kind and the offender of each evidence item.
    pub async fn list_offenses(&self) -> Vec<(&'static str, PublicKey)> {
        let evidence = self.client.list_evidence(0, 1000).await.unwrap();
        evidence.iter().map(|item| (item.offense.get_kind(), item.offender)).collect()
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() {
            eprintln!("log of {}:\n{}", self.directory.display(), self.read_log());
        }
    }
}

/// Sends `signal` to a child process. After SIGSTOP, returns when all of its threads have stopped.
pub fn signal_child(pid: Pid, signal: Signal) {
    kill_process(pid, signal).unwrap();
    if signal == Signal::STOP {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(pid), options).unwrap();
    }
}

/// Removes a directory of a running relay, which would otherwise restore files during the removal.
pub fn remove_directory_atomically(directory: &Path) {
    let removed_directory = directory.with_added_extension("removed");
    fs::rename(directory, &removed_directory).unwrap();
    fs::remove_dir_all(removed_directory).unwrap();
}

/// Moves `producer.key`, which no process has used, and its marker to another directory.
pub fn move_unused_key(source: &Path, target: &Path) {
    for name in ["producer.key", "producer.key.unused"] {
        fs::rename(source.join(name), target.join(name)).unwrap();
    }
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Returns a loopback address that no other network of this process has. The random first one
/// separates concurrent processes.
fn allocate_host() -> Ipv4Addr {
    static NEXT_HOST: LazyLock<AtomicU32> = LazyLock::new(|| {
        let host = Ipv4Addr::new(127, rand::random_range(1..254), rand::random(), rand::random());
        host.to_bits().into()
    });
    NEXT_HOST.fetch_add(1, Ordering::Relaxed).into()
}

/// The default would use no I/O thread at the load of a test, so every second node gets some.
/// `WITNESS_TEST_IO_THREADS` sets the count of all nodes.
fn get_io_thread_count(node_index: usize) -> usize {
    std::env::var("WITNESS_TEST_IO_THREADS")
        .map_or(node_index % 2 * 3, |count| count.parse().unwrap())
}

pub struct Network {
    pub nodes: Vec<TestNode>,
}

impl Network {
    /// Creates the files of `node_count` nodes without links. Node 0 is the producer.
    pub fn create(node_count: usize) -> Self {
        let root = Arc::new(tempfile::tempdir().unwrap());
        // A loopback address of its own lets each network keep fixed ports across restarts.
        let host = allocate_host();
        let create_node = |index: usize| {
            let directory = root.path().join(format!("node{index}"));
            fs::create_dir(&directory).unwrap();
            let mut config = Config::new(get_chain_id());
            let get_address = |base: u16| SocketAddr::from((host, base + index as u16)).into();
            config.network.listen_address = Some(get_address(1400));
            config.network.standalone = true;
            config.network.io_threads = Some(get_io_thread_count(index));
            config.api.listen_address = get_address(1500);
            let identity_key = SecretKey::from_bytes(rand::random());
            write_key_file(&directory.join(&config.identity_key_file), &identity_key).unwrap();
            fs::write(directory.join(&config.api.token_file), TOKEN).unwrap();
            if index == 0 {
                write_key_file(&directory.join("producer.key"), &get_producer_key()).unwrap();
                config.producer_key_files.push("producer.key".into());
            }
            let client = Client::new(config.api.listen_address.as_str(), TOKEN).unwrap();
            let identity = identity_key.get_public_key();
            TestNode {
                config,
                identity,
                client,
                directory,
                stderr: None,
                epoch: 0,
                cgroup: None,
                process: None,
                _root: root.clone(),
            }
        };
        Self { nodes: (0..node_count).map(create_node).collect() }
    }

    /// Creates nodes that are each linked to the next.
    pub fn create_line(node_count: usize) -> Self {
        let mut network = Self::create(node_count);
        (1..node_count).for_each(|index| network.link_nodes(index - 1, index));
        network
    }

    /// Creates nodes with one roster file. Node `index` is in `regions[index % regions.len()]`.
    pub fn create_managed(node_count: usize, regions: &[&str]) -> Self {
        let mut network = Self::create(node_count);
        let mut roster = "version = 1\n".to_owned();
        for (node, region) in network.nodes.iter().zip(regions.iter().cycle()) {
            let PeerAddress { identity, address } = node.get_peer_address();
            roster += &format!(
                "[[nodes]]\nidentity = '{identity}'\naddress = '{address}'\nregion = '{region}'\nuplink_mbit = 1000\n"
            );
        }
        for node in &mut network.nodes {
            fs::write(node.directory.join("roster.toml"), &roster).unwrap();
            node.config.network.roster_file = Some("roster.toml".into());
        }
        network
    }

    pub async fn start_line(node_count: usize) -> Self {
        let mut network = Self::create_line(node_count);
        network.start_all().await;
        network
    }

    /// Makes two nodes each other's configured peer.
    pub fn link_nodes(&mut self, first: usize, second: usize) {
        for (index, other) in [(first, second), (second, first)] {
            let address = self[other].get_peer_address();
            self[index].config.network.peers.push(address);
        }
    }

    /// Starts every node, supplies the schedule, and waits until all have caught up.
    pub async fn start_all(&mut self) {
        futures_util::future::join_all(self.nodes.iter_mut().map(TestNode::start_ready)).await;
    }

    /// Expects that no running node has recorded an offense or a penalty.
    pub async fn assert_no_blame(&self) {
        for node in self.nodes.iter().filter(|node| node.process.is_some()) {
            assert_eq!(node.list_offenses().await, []);
            assert_eq!(node.client.get_status().await.unwrap().counters.penalties, 0);
        }
    }
}

impl Index<usize> for Network {
    type Output = TestNode;

    fn index(&self, index: usize) -> &TestNode {
        &self.nodes[index]
    }
}

impl IndexMut<usize> for Network {
    fn index_mut(&mut self, index: usize) -> &mut TestNode {
        &mut self.nodes[index]
    }
}
