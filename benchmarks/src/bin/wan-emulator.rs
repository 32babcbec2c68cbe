//! Routes IPv4 packets between TUN devices, with wide-area delays and a downlink rate per node.
//!
//! Node `i` has the device `wan{i}` and the address `10.0.{i}.1`. The `emulate` script moves each
//! device into a network namespace and caps its uplink. This needs no `netem` in the kernel.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, value_parser};
use tun_rs::{DeviceBuilder, SyncDevice};

/// Between Europe, North America and Asia.
const ROUND_TRIP_MS: [[u64; 3]; 3] = [[16, 90, 220], [90, 16, 150], [220, 150, 16]];

/// A packet that would wait longer for the downlink is dropped.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(200);

/// The offset in an IPv4 header of the third byte of the destination address.
const DESTINATION_INDEX_OFFSET: usize = 18;

/// Emulates a wide-area network. Prints "ready", then runs until standard input closes.
#[derive(Clone, Copy, Parser)]
struct Options {
    /// The number of nodes: node 0 and half of the others in Europe, then a quarter each in North America and Asia
    #[arg(long, value_parser = value_parser!(u8).range(2..))]
    count: u8,
    /// The downlink rate of every node
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    link_mbit: u32,
    /// Multiplies every delay and divides the rate, which keeps the bytes in flight and needs less CPU
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    slowdown: u32,
}

/// A packet and the time at which it reaches the destination's downlink.
type Arrival = (Instant, Vec<u8>);

fn main() -> Result<()> {
    let options = Options::parse();
    let count = usize::from(options.count);
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..count).map(|_| mpsc::channel()).unzip();
    for (index, receiver) in receivers.into_iter().enumerate() {
        let device = DeviceBuilder::new().name(format!("wan{index}")).build_sync();
        let device = Arc::new(device.context("cannot create a TUN device")?);
        let (uplink_device, senders) = (device.clone(), senders.clone());
        thread::spawn(move || run_uplink(&uplink_device, index, &senders, options.slowdown));
        thread::spawn(move || run_downlink(&device, &receiver, options));
    }
    println!("ready");
    io::stdin().read_to_end(&mut Vec::new())?;
    Ok(())
}

fn get_region(index: usize, count: usize) -> usize {
    (index.saturating_sub(1) * 4 / (count - 1)).saturating_sub(1)
}

/// Passes each packet that the node at `index` sends to the downlink of its destination.
fn run_uplink(
    device: &SyncDevice,
    index: usize,
    downlinks: &[mpsc::Sender<Arrival>],
    slowdown: u32,
) {
    let round_trips_ms = ROUND_TRIP_MS[get_region(index, downlinks.len())];
    let mut buffer = vec![0; 1 << 16];
    while let Ok(len) = device.recv(&mut buffer) {
        let destination = usize::from(buffer[DESTINATION_INDEX_OFFSET]);
        let is_ipv4 = buffer[0] >> 4 == 4;
        if is_ipv4 && let Some(downlink) = downlinks.get(destination) {
            let delay =
                Duration::from_millis(round_trips_ms[get_region(destination, downlinks.len())]) / 2;
            downlink
                .send((Instant::now() + delay * slowdown, buffer[..len].to_vec()))
                .expect("downlinks run until exit");
        }
    }
}

/// Delivers packets in the order of their arrival times, no faster than `link_mbit`.
fn run_downlink(
    device: &SyncDevice,
    receiver: &mpsc::Receiver<Arrival>,
    Options { link_mbit, slowdown, .. }: Options,
) {
    // The sequence number keeps packets with equal arrival times distinct and in order.
    let mut queue = BTreeMap::<(Instant, u64), Vec<u8>>::new();
    let mut sequence_number = 0;
    let mut idle_time = Instant::now();
    loop {
        let next_time =
            queue.first_key_value().map(|((arrival_time, _), _)| idle_time.max(*arrival_time));
        let timeout =
            next_time.map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
        if let Ok((arrival_time, packet)) = receiver.recv_timeout(timeout) {
            queue.insert((arrival_time, sequence_number), packet);
            sequence_number += 1;
        } else if let Some(((arrival_time, _), packet)) = queue.pop_first()
            && idle_time < arrival_time + QUEUE_DELAY_MAX * slowdown
        {
            let transmission_time =
                Duration::from_nanos(packet.len() as u64 * 8000 / u64::from(link_mbit));
            idle_time = idle_time.max(arrival_time) + transmission_time * slowdown;
            // A device that is down refuses the packet, which is then lost as on a real link.
            let _ = device.send(&packet);
        }
    }
}
