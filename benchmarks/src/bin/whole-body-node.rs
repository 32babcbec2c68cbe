//! Store, execute and forward: each node of a fixed tree receives the whole witness, verifies it,
//! executes the block and only then sends the witness to its children.
//!
//! Connections are persistent and unencrypted. Connection `i` to a child starts with the byte `i`,
//! and then carries the `i`-th segment of each witness.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Parser, value_parser};
use libp2p::futures::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until};
use witness_benchmarks::{Recorder, RunOptions, SocketOptions};

/// Distributes whole witnesses down a tree, with execution at each hop.
#[derive(Parser)]
struct Options {
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    socket: SocketOptions,
    /// Children per node; 3 is the smallest value that reaches 800 nodes in six hops
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    fan_out: u16,
    /// Parallel connections to each child, because one socket buffer cannot fill a long path
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(1..))]
    connection_count: u8,
    /// The time that a validator executes a block before it forwards the witness
    #[arg(long, default_value_t = 500)]
    execution_ms: u64,
}

impl Options {
    fn get_segment_len(&self) -> usize {
        self.run.get_witness_len().div_ceil(self.connection_count.into())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let run = &options.run;
    run.validate()?;
    let recorder = Recorder::new(run);
    let witnesses = (0..run.block_count).map(|block_index| run.generate_witness(block_index));
    // The queue has room for every block, so a slow child never delays the download.
    let (sender, receiver) = mpsc::channel(run.block_count as usize);
    if run.is_producer() {
        let witnesses = witnesses.collect();
        run.ensure_before_start()?;
        let node = async {
            tokio::try_join!(publish(run, witnesses, sender), forward(&options, receiver)).map(drop)
        };
        recorder.measure_run(node).await
    } else {
        let listener = options.socket.listen(run.get_listen_address())?;
        let roots = witnesses.map(|witness| blake3::hash(&witness)).collect();
        run.ensure_before_start()?;
        let download = download(&options, listener, roots, &recorder, sender);
        recorder
            .measure_run(async {
                tokio::try_join!(download, forward(&options, receiver)).map(drop)
            })
            .await
    }
}

async fn publish(
    run: &RunOptions,
    witnesses: Vec<Bytes>,
    sender: mpsc::Sender<Bytes>,
) -> Result<()> {
    for (block_index, witness) in (0..).zip(witnesses) {
        sleep_until(run.get_publish_instant(block_index)).await;
        sender.send(witness).await?;
    }
    Ok(())
}

/// Receives and verifies each witness, and queues it for the children once it is executed.
/// Execution overlaps the download of the next witness.
async fn download(
    options: &Options,
    listener: TcpListener,
    roots: Vec<blake3::Hash>,
    recorder: &Recorder,
    sender: mpsc::Sender<Bytes>,
) -> Result<()> {
    let mut streams = BTreeMap::new();
    for _ in 0..options.connection_count {
        let (mut stream, _) = listener.accept().await?;
        streams.insert(stream.read_u8().await?, stream);
    }
    for (block_index, root) in (0..).zip(roots) {
        let mut witness = vec![0; options.run.get_witness_len()];
        let segments = witness.chunks_mut(options.get_segment_len());
        if try_join_all(
            streams.values_mut().zip(segments).map(|(stream, segment)| stream.read_exact(segment)),
        )
        .await
        .is_err()
        {
            // The parent has exited: the remaining blocks are reported as undelivered.
            return Ok(());
        }
        recorder.record_download(witness.len());
        ensure!(
            blake3::hash(&witness) == root,
            "the witness of block {block_index} does not match its root"
        );
        recorder.record_delivery(block_index);
        let (sender, execution_time) =
            (sender.clone(), Duration::from_millis(options.execution_ms));
        tokio::spawn(async move {
            sleep(execution_time).await;
            sender.send(witness.into()).await
        });
    }
    Ok(())
}

/// Sends each queued witness to all children concurrently. A child never waits for a sibling.
async fn forward(options: &Options, mut receiver: mpsc::Receiver<Bytes>) -> Result<()> {
    let (run, fan_out) = (&options.run, usize::from(options.fan_out));
    let connections = (run.index * fan_out + 1..run.count).take(fan_out).flat_map(|child_index| {
        (0..options.connection_count)
            .map(move |segment_index| connect_child(options, child_index, segment_index))
    });
    let queues = try_join_all(connections).await?;
    while let Some(witness) = receiver.recv().await {
        for (queue, segment) in queues.iter().zip(witness.chunks(options.get_segment_len()).cycle())
        {
            queue.send(witness.slice_ref(segment)).await?;
        }
    }
    Ok(())
}

/// Dials until the child listens. Returns the send queue of the connection.
async fn connect_child(
    options: &Options,
    child_index: usize,
    segment_index: u8,
) -> Result<mpsc::Sender<Bytes>> {
    let address = options.run.resolve_address(child_index)?;
    let mut stream = options.socket.connect(address).await?;
    stream.write_u8(segment_index).await?;
    let (queue, mut receiver) = mpsc::channel::<Bytes>(options.run.block_count as usize);
    tokio::spawn(async move {
        while let Some(segment) = receiver.recv().await {
            if let Err(error) = stream.write_all(&segment).await {
                eprintln!("cannot send to node {child_index}: {error}");
            }
        }
    });
    Ok(queue)
}
