//! Times publishing, reading, relaying and starting with real relay processes on loopback.
//!
//! It prints CSV, and fails on the first incorrect answer. `benchmarks/README.md` describes the rows.

mod block;
mod calls;
mod idle;
mod interface;
mod memory;
mod network;
mod throughput;

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use tokio::time::sleep;

use crate::interface::Interface;
use crate::network::{Network, NetworkOptions, Topology};

/// The pause after a block, plus a share for its size, lets the relays finish their disk writes.
const PAUSE: Duration = Duration::from_millis(400);
const PAUSE_PER_KIB: Duration = Duration::from_micros(2);
/// Six hops.
const LINE_NODE_COUNT: usize = 7;
const FIRST_WITNESS_KIB: usize = 60 << 10;
const SHARED_BUFFERS_MIB: u32 = 640;
const STORED_WITNESS_KIB: usize = 64;

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    Api,
    Line,
    Start,
    Throughput,
    Idle,
    Memory,
}

#[derive(Parser)]
struct Arguments {
    /// The witness-relay program.
    relay_binary: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "api,line,start")]
    parts: Vec<Part>,
    #[arg(long, value_delimiter = ',', default_value = "1,5120,61440,614400")]
    sizes_kib: Vec<NonZeroUsize>,
    /// The samples in each row. An API row has one more at first, which maps memory and is dropped.
    #[arg(long, default_value = "5")]
    sample_count: NonZeroUsize,
    /// The 64 KiB blocks in a full data directory.
    #[arg(long, default_value_t = 4096)]
    stored_block_count: usize,
    /// The relays' data is in a temporary directory under this one, which chooses the disk.
    #[arg(long, default_value = "/var/tmp")]
    data_directory: PathBuf,
    /// It does not apply to the parts `throughput` and `idle`.
    #[arg(long, default_value_t = 256)]
    memory_cache_mib: u32,
    /// Read through shared memory: in the part `api` as a further row, and in `throughput` instead.
    #[arg(long)]
    shared_memory: bool,
    /// The cores of the middle relay in the part `throughput`, as for `taskset --cpu-list`.
    #[arg(long)]
    relay_cores: Option<String>,
    /// The peers of the measured relay in the part `idle`.
    #[arg(long, default_value_t = 400)]
    peer_count: usize,
    /// The length of the chain in the part `memory`.
    #[arg(long, default_value_t = 50_000)]
    block_count: usize,
}

impl Arguments {
    fn build_options(&self, node_count: usize) -> Result<NetworkOptions> {
        let binary = (self.relay_binary.canonicalize())
            .with_context(|| format!("cannot find {}", self.relay_binary.display()))?;
        Ok(NetworkOptions {
            binary,
            parent_directory: self.data_directory.clone(),
            topology: Topology::Line,
            node_count,
            uplink_mbit: 10_000,
            memory_cache_mib: self.memory_cache_mib,
            shared_buffers_mib: self.shared_memory.then_some(SHARED_BUFFERS_MIB),
            affinity: None,
        })
    }

    async fn start_network(&self, node_count: usize) -> Result<Network> {
        Network::start(&self.build_options(node_count)?).await
    }
}

/// The samples of one witness size, by operation and variant, in the order of their first sample.
#[derive(Default)]
struct Samples(Vec<([&'static str; 2], Vec<Duration>)>);

impl Samples {
    fn add_sample(&mut self, operation: &'static str, variant: &'static str, time: Duration) {
        match self.0.iter_mut().find(|(key, _)| *key == [operation, variant]) {
            Some((_, times)) => times.push(time),
            None => self.0.push(([operation, variant], vec![time])),
        }
    }

    fn print_rows(self, size_kib: usize) {
        for ([operation, variant], mut times) in self.0 {
            times.sort();
            let [median, worst] =
                [times.len() / 2, times.len() - 1].map(|index| times[index].as_secs_f64() * 1e3);
            println!("{operation},{variant},{size_kib},{median:.2},{worst:.2}");
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if arguments.parts.iter().any(|part| matches!(part, Part::Api | Part::Line | Part::Start)) {
        println!("operation,variant,size_kib,median_ms,worst_ms");
    }
    for part in &arguments.parts {
        let sizes_kib = arguments.sizes_kib.iter().map(|size| size.get());
        match part {
            Part::Api => {
                for size_kib in sizes_kib {
                    calls::time_calls(&arguments, size_kib).await?.print_rows(size_kib);
                }
            }
            Part::Line => {
                for size_kib in sizes_kib {
                    time_line(&arguments, size_kib).await?.print_rows(size_kib);
                }
            }
            Part::Start => time_starts(&arguments).await?.print_rows(FIRST_WITNESS_KIB),
            Part::Throughput => throughput::measure_throughput(&arguments).await?,
            Part::Memory => {
                for size_kib in sizes_kib {
                    memory::measure_memory(&arguments, size_kib).await?;
                }
            }
            Part::Idle => idle::measure_idle_cpu(&arguments).await?,
        }
    }
    Ok(())
}

async fn pause_after_block(size_kib: usize) {
    sleep(PAUSE + PAUSE_PER_KIB * size_kib as u32).await;
}

/// Times from the start of the publish call until the last byte is read at the line's other end.
async fn time_line(arguments: &Arguments, size_kib: usize) -> Result<Samples> {
    let mut network = arguments.start_network(LINE_NODE_COUNT).await?;
    let (mut samples, mut buffer) = (Samples::default(), vec![1; size_kib << 10]);
    for _ in 0..arguments.sample_count.get() {
        pause_after_block(size_kib).await;
        let block = network.create_block(buffer.len()).await?;
        let (producer, receiver) = (&network.relays[0], &network.relays[LINE_NODE_COUNT - 1]);
        let (client, witness) = (producer.client.clone(), block.witness.clone());
        let publish = tokio::spawn(async move {
            client.publish_witness(block.height, block.block_hash, witness).await
        });
        let time = Interface::Client.time_read(receiver, &block, &mut buffer).await?;
        samples.add_sample("relay", "six hops", time);
        publish.await??;
        block.verify_commitment(&receiver.client).await?;
    }
    Ok(samples)
}

/// Times from the start of a process until it has read a witness that was published before.
async fn time_starts(arguments: &Arguments) -> Result<Samples> {
    let mut network = arguments.start_network(2).await?;
    let mut samples = Samples::default();
    let mut buffer = vec![1; FIRST_WITNESS_KIB << 10];
    for (variant, is_empty) in [("empty", true), ("full", false)] {
        if !is_empty {
            fill_data_directories(&mut network, arguments.stored_block_count).await?;
        }
        for _ in 0..arguments.sample_count.get() {
            network.relays[1].kill().await?;
            if is_empty {
                fs::remove_dir_all(network.relays[1].directory.join("data"))?;
            }
            let block = network.create_block(buffer.len()).await?;
            Interface::Client.time_publish(&network.relays[0], &block).await?;
            pause_after_block(FIRST_WITNESS_KIB).await;

            let start = Instant::now();
            network.relays[1].start().await?;
            samples.add_sample("start to API", variant, start.elapsed());
            network.put_schedule(1).await?;
            network.post_header(1, &block).await?;
            network.relays[1].wait_until_ready().await?;
            let ready_time = start.elapsed();
            samples.add_sample("start to ready", variant, ready_time);
            let time = Interface::Client.time_read(&network.relays[1], &block, &mut buffer).await?;
            samples.add_sample("start to witness", variant, ready_time + time);
            pause_after_block(FIRST_WITNESS_KIB).await;
        }
    }
    Ok(samples)
}

async fn fill_data_directories(network: &mut Network, block_count: usize) -> Result<()> {
    let mut buffer = vec![1; STORED_WITNESS_KIB << 10];
    for _ in 0..block_count {
        let block = network.create_block(buffer.len()).await?;
        Interface::Client.time_publish(&network.relays[0], &block).await?;
        Interface::Client.time_read(&network.relays[1], &block, &mut buffer).await?;
    }
    pause_after_block(block_count * STORED_WITNESS_KIB).await;
    Ok(())
}
