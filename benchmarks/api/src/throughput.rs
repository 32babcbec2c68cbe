//! The rate through the middle relay of a line of three, whose ends publish in turn.
//!
//! A block counts when the middle relay's validator and the other end's have read it. Closed loops
//! find the capacity, and an open loop then offers more than that.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};
use witness_client::Client;
use witness_client::types::{Hash, Header, PublicKey, ScheduleUpdate, Turn};

use crate::Arguments;
use crate::block::Block;
use crate::network::{Network, NetworkOptions, Relay, TIMEOUT};

const WITNESS_MIB: usize = 60;
const HEIGHT_MAX: u64 = 2000;
/// Each witness is a slice of one buffer, and starts this many bytes after the previous one.
const WITNESS_STRIDE: usize = 64;
/// The blocks that a closed loop keeps in flight. The capacity is the best rate of these.
const WINDOW_BLOCK_COUNTS: [usize; 3] = [2, 4, 6];
/// Lets the relays map their memory caches.
const WARM_UP_TIME: Duration = Duration::from_millis(2500);
const MEASURED_TIME: Duration = Duration::from_millis(2500);
/// The offered load of the open loop, in multiples of the capacity.
const OVERLOAD_FACTOR: f64 = 1.5;
const RETRY_DELAY: Duration = Duration::from_millis(5);

struct Chain {
    clients: Vec<Client>,
    /// The keys of the first relay and the last one.
    producers: [PublicKey; 2],
    source: Bytes,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    last_height: u64,
    unfinished_heights: BTreeSet<u64>,
}

/// Prints one JSON object.
pub async fn measure_throughput(arguments: &Arguments) -> Result<()> {
    let options = NetworkOptions {
        uplink_mbit: 100_000,
        memory_cache_mib: 512,
        affinity: arguments.relay_cores.clone().map(|cores| (1, cores)),
        ..arguments.build_options(3)?
    };
    let network = Network::start(&options).await?;
    let chain = Arc::new(Chain::create(&network, arguments.shared_memory).await?);
    run_closed_loop(&chain, WINDOW_BLOCK_COUNTS[0], WARM_UP_TIME).await?;

    let (mut block_time, mut cpu_time) = (Duration::MAX, Duration::ZERO);
    for window_block_count in WINDOW_BLOCK_COUNTS {
        let blocks = run_closed_loop(&chain, window_block_count, MEASURED_TIME);
        let blocks = network.relays[1].measure_threads(blocks);
        let (result, end_times) = network.relays[0].measure_threads(blocks).await?;
        let (result, middle_times) = result?;
        let (block_count, elapsed) = result?;
        let times = (elapsed / block_count, middle_times.values().sum::<Duration>() / block_count);
        let [middle, end] = [middle_times, end_times].map(|mut times| {
            times.values_mut().for_each(|time| *time /= block_count);
            times.retain(|_, time| time.as_millis() > 0);
            times
        });
        eprintln!(
            "{window_block_count} in flight: {:.0?}, middle {middle:.0?}, end {end:.0?}",
            times.0
        );
        (block_time, cpu_time) = times.min((block_time, cpu_time));
    }
    let overload_block_time = run_open_loop(&chain, block_time.div_f64(OVERLOAD_FACTOR)).await?;
    println!(
        r#"{{"mib_per_s": {:.0}, "forwarder_cpu_ms": {:.1}, "goodput_percent": {:.0}}}"#,
        WITNESS_MIB as f64 / block_time.as_secs_f64(),
        cpu_time.as_secs_f64() * 1e3,
        100.0 * block_time.div_duration_f64(overload_block_time),
    );
    Ok(())
}

/// Starts a block whenever one ends, for `duration`. Returns their count, and the time until the last has ended.
async fn run_closed_loop(
    chain: &Arc<Chain>,
    window_block_count: usize,
    duration: Duration,
) -> Result<(u32, Duration)> {
    let (start, mut tasks, mut block_count) = (Instant::now(), JoinSet::new(), 0);
    loop {
        while tasks.len() < window_block_count && start.elapsed() < duration {
            tasks.spawn(chain.clone().relay_block());
        }
        match tasks.join_next().await {
            Some(result) => result??,
            None => return Ok((block_count, start.elapsed())),
        }
        block_count += 1;
    }
}

/// Starts a block at every `interval`. Returns the time per block until the last has ended.
async fn run_open_loop(chain: &Arc<Chain>, interval: Duration) -> Result<Duration> {
    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    let block_count = MEASURED_TIME.div_duration_f64(interval).ceil() as u32;
    for index in 0..block_count {
        sleep_until((start + interval * index).into()).await;
        tasks.spawn(chain.clone().relay_block());
    }
    tasks.join_all().await.into_iter().collect::<Result<()>>()?;
    Ok(start.elapsed() / block_count)
}

impl Chain {
    async fn create(network: &Network, is_shared: bool) -> Result<Self> {
        let [first, _, last] = &network.relays[..] else { unreachable!("the line has 3 relays") };
        let producers = [first.read_producer_key().await?, last.read_producer_key().await?];
        let turns = (1..=HEIGHT_MAX).map(|height| Turn {
            first_height: height,
            last_height: height,
            producer: producers[height as usize % 2],
        });
        let schedule = ScheduleUpdate { version: 2, turns: turns.collect() };
        for relay in &network.relays {
            relay.client.put_schedule(&schedule).await?;
        }
        let source_len = (WITNESS_MIB << 20) + HEIGHT_MAX as usize * WITNESS_STRIDE;
        let get_client =
            |it: &Relay| if is_shared { &it.shared_client } else { &it.client }.clone();
        Ok(Self {
            clients: network.relays.iter().map(get_client).collect(),
            producers,
            source: Block::generate(0, source_len).witness,
            progress: Mutex::default(),
        })
    }

    fn create_block(&self) -> Result<Block> {
        let mut progress = self.progress.lock().expect("no holder panics");
        progress.last_height += 1;
        let height = progress.last_height;
        ensure!(height <= HEIGHT_MAX, "the schedule ends at height {HEIGHT_MAX}");
        progress.unfinished_heights.insert(height);
        let offset = height as usize * WITNESS_STRIDE;
        let witness = self.source.slice(offset..offset + (WITNESS_MIB << 20));
        Ok(Block { height, block_hash: Hash(blake3::hash(&height.to_le_bytes()).into()), witness })
    }

    /// Returns the height up to which every block is finished.
    fn finish_block(&self, height: u64) -> u64 {
        let mut progress = self.progress.lock().expect("no holder panics");
        progress.unfinished_heights.remove(&height);
        progress.unfinished_heights.first().map_or(progress.last_height, |first| first - 1)
    }

    async fn relay_block(self: Arc<Self>) -> Result<()> {
        let block = Arc::new(self.create_block()?);
        let Block { height, block_hash, .. } = *block;
        let end_index = height as usize % 2;
        let header = Header { height, block_hash, producer: self.producers[end_index] };
        for client in &self.clients {
            client.post_headers(&[header]).await?;
        }
        let mut reads = JoinSet::new();
        for index in [1, 2 - 2 * end_index] {
            let (client, block) = (self.clients[index].clone(), block.clone());
            reads.spawn(async move { retry_call(|| is_witness_correct(&client, &block)).await });
        }
        let producer = &self.clients[2 * end_index];
        retry_call(|| producer.publish_witness(height, block_hash, block.witness.clone())).await?;
        for result in reads.join_all().await {
            ensure!(result?, "the witness read at height {height} is incorrect");
        }
        let finalized_height = self.finish_block(height);
        for client in &self.clients {
            client.put_finalized(finalized_height).await?;
        }
        Ok(())
    }
}

async fn is_witness_correct(client: &Client, block: &Block) -> witness_client::Result<bool> {
    let mut stream = client.stream_witness(block.height, block.block_hash, TIMEOUT).await?;
    let mut expected = &block.witness[..];
    while let Some(bytes) = stream.read_bytes().await? {
        let Some(rest) = expected.strip_prefix(&bytes[..]) else { return Ok(false) };
        expected = rest;
    }
    Ok(expected.is_empty())
}

/// An overloaded relay may refuse a publish or abort a read, and a validator then repeats it.
async fn retry_call<T, F>(call: impl Fn() -> F) -> witness_client::Result<T>
where
    F: Future<Output = witness_client::Result<T>>,
{
    let start = Instant::now();
    loop {
        match call().await {
            Err(error) if error.is_retryable() && start.elapsed() < TIMEOUT => {}
            result => return result,
        }
        sleep(RETRY_DELAY).await;
    }
}
