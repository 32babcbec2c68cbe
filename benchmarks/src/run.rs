//! The options that all nodes of a run must agree on, and what follows from them.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::value_parser;
use tokio::time::Instant;

/// The command line common to all benchmarks. `python/run_options.py` has the same flags.
#[derive(Clone, clap::Args)]
pub struct RunOptions {
    /// This node's index; node 0 is the producer
    #[arg(long)]
    pub index: usize,
    /// The number of nodes
    #[arg(long)]
    pub count: usize,
    /// The host name of every node, with {} for its index
    #[arg(long)]
    host_pattern: String,
    /// The TCP port of every node
    #[arg(long, default_value_t = 9000)]
    port: u16,
    /// The address to listen on
    #[arg(long, default_value = "0.0.0.0")]
    listen_ip: IpAddr,
    /// The Unix time in seconds at which block 0 is published
    #[arg(long)]
    start_time: u32,
    /// The number of blocks
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    pub block_count: u32,
    /// The time between blocks
    #[arg(long, default_value_t = 2000)]
    interval_ms: u32,
    /// The length of each witness
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u16).range(1..))]
    size_mib: u16,
    /// The time from the last publish until the node reports and exits
    #[arg(long, default_value_t = 10_000)]
    timeout_ms: u32,
}

impl RunOptions {
    /// Checks the relations between options.
    pub fn validate(&self) -> Result<()> {
        ensure!(self.count >= 2, "--count is {}: expected at least 2", self.count);
        ensure!(
            self.index < self.count,
            "--index {} is out of range: --count is {}",
            self.index,
            self.count
        );
        ensure!(
            self.host_pattern.contains("{}"),
            "--host-pattern {:?} does not contain {{}}",
            self.host_pattern
        );
        Ok(())
    }

    /// Fails if setup has overrun the start time, which would be charged to the first block.
    pub fn ensure_before_start(&self) -> Result<()> {
        ensure!(
            SystemTime::now() < self.get_publish_time(0),
            "setup ended after --start-time {}",
            self.start_time
        );
        Ok(())
    }

    pub fn is_producer(&self) -> bool {
        self.index == 0
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        SocketAddr::new(self.listen_ip, self.port)
    }

    /// Resolves the address of the node at `index`, in the address family of `--listen-ip`.
    pub fn resolve_address(&self, index: usize) -> Result<SocketAddr> {
        let host = self.host_pattern.replace("{}", &index.to_string());
        (host.as_str(), self.port)
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve host {host:?}"))?
            .find(|address| address.is_ipv4() == self.listen_ip.is_ipv4())
            .with_context(|| format!("host {host:?} has no address in the family of --listen-ip"))
    }

    pub fn get_witness_len(&self) -> usize {
        usize::from(self.size_mib) << 20
    }

    /// Generates the incompressible witness of a block, identically on every node.
    pub fn generate_witness(&self, block_index: u32) -> Bytes {
        let mut witness = vec![0; self.get_witness_len()];
        blake3::Hasher::new().update(&block_index.to_be_bytes()).finalize_xof().fill(&mut witness);
        witness.into()
    }

    pub fn get_publish_time(&self, block_index: u32) -> SystemTime {
        UNIX_EPOCH
            + Duration::from_secs(self.start_time.into())
            + Duration::from_millis(self.interval_ms.into()) * block_index
    }

    /// Returns the publish time of a block on the monotonic clock.
    pub fn get_publish_instant(&self, block_index: u32) -> Instant {
        convert_to_instant(self.get_publish_time(block_index))
    }

    /// Returns the time at which the node stops serving and reports.
    pub fn get_end_instant(&self) -> Instant {
        convert_to_instant(
            self.get_publish_time(self.block_count - 1)
                + Duration::from_millis(self.timeout_ms.into()),
        )
    }
}

/// A time in the past becomes the present.
fn convert_to_instant(time: SystemTime) -> Instant {
    Instant::now() + time.duration_since(SystemTime::now()).unwrap_or_default()
}
