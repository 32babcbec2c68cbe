//! The least that a relay can do, which shows what a test network allows: push chunks down fixed
//! trees, with one BLAKE3 pass and the cost of TLS. It has no signatures, requests, repair, cache,
//! disk or API, and a failed node leaves its subtrees without the witness.

mod layout;
mod link;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Parser, value_parser};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use witness_benchmarks::{Recorder, RunOptions, SocketOptions};

use crate::layout::Layout;
use crate::link::{CHUNK_LEN, ChunkReader, Position, send_chunks};

/// Distributes witnesses down fixed stripe trees.
#[derive(Parser)]
#[command(mut_arg("unsent_limit_kib", |argument| argument.default_value("0")))]
struct Options {
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    socket: SocketOptions,
    /// The number of stripes, and of nodes in a cell
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    stripe_count: u16,
    /// The number of cells that each cell sends to
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    fan_out: u16,
    /// The rate at which the producer releases chunks
    #[arg(long, default_value_t = 880, value_parser = value_parser!(u32).range(1..))]
    source_mbit: u32,
    /// The idle time after which a connection sends a heartbeat, to keep its congestion window
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u64).range(1..))]
    heartbeat_ms: u64,
}

/// Holds at most the witnesses of one run.
type SendQueue = mpsc::UnboundedSender<(Position, Bytes)>;

struct Relay {
    /// For each stripe, the queues of this node's children.
    routes: Vec<Vec<SendQueue>>,
    /// Every block has the same witness.
    chunk_hashes: Vec<blake3::Hash>,
    /// For each block, the number of verified chunks.
    chunk_counts: Vec<AtomicUsize>,
    recorder: Recorder,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let run = &options.run;
    run.validate()?;
    let listener = options.socket.listen(run.get_listen_address())?;
    let witness = run.generate_witness(0);
    let relay = Arc::new(Relay {
        routes: connect_children(&options)?,
        chunk_hashes: witness.chunks(CHUNK_LEN).map(blake3::hash).collect(),
        chunk_counts: (0..run.block_count).map(|_| AtomicUsize::new(0)).collect(),
        recorder: Recorder::new(run),
    });
    run.ensure_before_start()?;
    if run.is_producer() {
        relay.recorder.measure_run(relay.publish_witnesses(&options, witness)).await
    } else {
        relay.recorder.measure_run(relay.accept_parents(listener)).await
    }
}

/// Opens one connection to each child in the background. Returns the queues of each stripe.
fn connect_children(options: &Options) -> Result<Vec<Vec<SendQueue>>> {
    let layout = Layout {
        node_count: options.run.count,
        stripe_count: options.stripe_count.into(),
        fan_out: options.fan_out.into(),
    };
    let mut queues = BTreeMap::new();
    let mut routes = vec![Vec::new(); layout.stripe_count];
    for (stripe_index, route) in routes.iter_mut().enumerate() {
        for child_index in layout.list_children(options.run.index, stripe_index) {
            route.push(match queues.entry(child_index) {
                Entry::Vacant(entry) => entry.insert(connect_child(options, child_index)?).clone(),
                Entry::Occupied(entry) => entry.get().clone(),
            });
        }
    }
    Ok(routes)
}

fn connect_child(options: &Options, child_index: usize) -> Result<SendQueue> {
    let address = options.run.resolve_address(child_index)?;
    let (socket, heartbeat_interval) =
        (options.socket.clone(), Duration::from_millis(options.heartbeat_ms));
    let (queue, receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let send = async {
            send_chunks(socket.connect(address).await?, receiver, heartbeat_interval).await
        };
        if let Err(error) = send.await {
            eprintln!("cannot send to node {child_index}: {error}");
        }
    });
    Ok(queue)
}

impl Relay {
    async fn publish_witnesses(&self, options: &Options, witness: Bytes) -> Result<()> {
        let chunk_interval = Duration::from_micros(8 * CHUNK_LEN as u64) / options.source_mbit;
        for block_index in 0..options.run.block_count {
            let publish_instant = options.run.get_publish_instant(block_index);
            for (chunk_index, chunk) in (0..).zip(witness.chunks(CHUNK_LEN)) {
                let release_instant = publish_instant + chunk_interval * chunk_index;
                if release_instant > Instant::now() {
                    sleep_until(release_instant).await;
                }
                let position = Position { block_index, chunk_index };
                self.forward_chunk(position, || witness.slice_ref(chunk));
            }
        }
        Ok(())
    }

    async fn accept_parents(self: &Arc<Self>, listener: TcpListener) -> Result<()> {
        let mut tasks = JoinSet::new();
        loop {
            tokio::select! {
                accepted = listener.accept() => {
                    tasks.spawn(self.clone().receive_chunks(ChunkReader::new(accepted?.0)));
                }
                Some(result) = tasks.join_next() => result??,
            }
        }
    }

    /// Returns when the parent exits. Blocks that are incomplete then are reported as undelivered.
    async fn receive_chunks(self: Arc<Self>, mut reader: ChunkReader) -> Result<()> {
        while let Ok((position, chunk)) = reader.read_chunk().await {
            let Position { block_index, chunk_index } = position;
            ensure!(
                (block_index as usize) < self.chunk_counts.len()
                    && self.chunk_hashes.get(chunk_index as usize) == Some(&blake3::hash(chunk)),
                "chunk {chunk_index} of block {block_index} is not part of this run"
            );
            self.forward_chunk(position, || Bytes::copy_from_slice(chunk));
            self.recorder.record_download(chunk.len());
            let previous_count =
                self.chunk_counts[block_index as usize].fetch_add(1, Ordering::Relaxed);
            if previous_count + 1 == self.chunk_hashes.len() {
                self.recorder.record_delivery(block_index);
            }
        }
        Ok(())
    }

    /// Calls `get_chunk` only if the chunk's stripe has children here.
    fn forward_chunk(&self, position: Position, get_chunk: impl FnOnce() -> Bytes) {
        let queues = &self.routes[position.chunk_index as usize % self.routes.len()];
        if !queues.is_empty() {
            let chunk = get_chunk();
            for queue in queues {
                // A closed queue belongs to a failed connection, which was logged.
                let _ = queue.send((position, chunk.clone()));
            }
        }
    }
}
