//! The time of each way to publish and to read, beside the same work without a relay.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::block::Block;
use crate::interface::{Interface, write_durably};
use crate::network::{Network, Relay};
use crate::{Arguments, Samples, pause_after_block};

const PUBLISH_INTERFACES: [Interface; 5] = {
    use Interface::*;
    [Http, Client, Go, Python, Cli]
};
const READ_INTERFACES: [Interface; 6] = {
    use Interface::*;
    [Http, Client, ClientReadAll, Go, Python, Cli]
};

/// Publishes at one relay, and reads at its peer when that holds the witness.
pub async fn time_calls(arguments: &Arguments, size_kib: usize) -> Result<Samples> {
    let mut network = arguments.start_network(2).await?;
    let (mut samples, mut buffer) = (Samples::default(), vec![1; size_kib << 10]);
    let shared_interface = arguments.shared_memory.then_some(Interface::Shared);
    let mut last_block = None;
    for round_index in 0..=arguments.sample_count.get() {
        if round_index == 1 {
            samples = Samples::default();
        }
        for interface in PUBLISH_INTERFACES {
            let block = last_block.insert(network.create_block(buffer.len()).await?);
            time_publish(interface, &network.relays[0], block, &mut samples).await?;
            Interface::Client.time_read(&network.relays[1], block, &mut buffer).await?;
            pause_after_block(size_kib).await;
        }
        let (block, receiver) = (last_block.as_ref().context("no block")?, &network.relays[1]);
        for interface in READ_INTERFACES.into_iter().chain(shared_interface) {
            let read = interface.time_read(receiver, block, &mut buffer);
            let (time, cpu_time) = receiver.measure_cpu_time(read).await?;
            samples.add_sample("read", interface.get_name(), time?);
            if let Interface::Client | Interface::Shared = interface {
                samples.add_sample("relay CPU for a read", interface.get_name(), cpu_time);
            }
        }
        let witness = block.witness.clone();
        samples.add_sample("publish", "bare write", write_durably(&network.relays[0], &witness)?);
        samples.add_sample("read", "bare socket", time_socket_copy(witness, &mut buffer).await?);
    }
    let block = last_block.context("no block")?;
    time_disk_reads(arguments, &mut network, &block, &mut samples).await?;
    Ok(samples)
}

/// Also times the publish until its signature is announced, and until its chunks may be served.
async fn time_publish(
    interface: Interface,
    producer: &Relay,
    block: &Block,
    samples: &mut Samples,
) -> Result<()> {
    let (name, started_at) = (interface.get_name(), SystemTime::now().duration_since(UNIX_EPOCH)?);
    let (time, cpu_time) =
        producer.measure_cpu_time(interface.time_publish(producer, block)).await?;
    samples.add_sample("publish", name, time?);
    if let Interface::Client = interface {
        let timeline = producer.client.get_timelines(block.height).await?.remove(0).timeline;
        let persisted_at = timeline.persisted_at.context("the commitment is not on disk")?;
        for (operation, time_us) in [("sign", timeline.announced_at), ("serve", persisted_at)] {
            let time = Duration::from_micros(time_us).saturating_sub(started_at);
            samples.add_sample(operation, name, time);
        }
        samples.add_sample("relay CPU for a publish and one copy", name, cpu_time);
    }
    Ok(())
}

/// Restarts the receiver, so that it has `block` only on disk. Only the first read misses the page cache.
async fn time_disk_reads(
    arguments: &Arguments,
    network: &mut Network,
    block: &Block,
    samples: &mut Samples,
) -> Result<()> {
    network.relays[1].kill().await?;
    network.relays[1].start().await?;
    network.put_schedule(1).await?;
    network.post_header(1, block).await?;
    let (receiver, mut buffer) = (&network.relays[1], vec![1; block.witness.len()]);
    receiver.wait_until_ready().await?;
    pause_after_block(1 << 20).await;
    let time = Interface::Client.time_read(receiver, block, &mut buffer).await?;
    samples.add_sample("first read from disk", "client", time);
    for _ in 0..arguments.sample_count.get() {
        // `Http` does not stream, so the relay verifies the file before it responds.
        for interface in [Interface::Http, Interface::Client] {
            let time = interface.time_read(receiver, block, &mut buffer).await?;
            samples.add_sample("read from disk", interface.get_name(), time);
        }
    }
    Ok(())
}

/// Sends `bytes` from another task over a loopback connection, without any protocol.
async fn time_socket_copy(bytes: Bytes, buffer: &mut [u8]) -> Result<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    // As in the relay's API. A system default of BBR would pace the sender.
    socket2::SockRef::from(&listener).set_tcp_congestion(b"reno")?;
    let mut receiver = TcpStream::connect(listener.local_addr()?).await?;
    let (mut sender, _) = listener.accept().await?;
    let start = Instant::now();
    tokio::spawn(async move { sender.write_all(&bytes).await });
    receiver.read_exact(buffer).await?;
    Ok(start.elapsed())
}
