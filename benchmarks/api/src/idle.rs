//! The CPU time of a relay that has many peers and no witness to relay.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::Arguments;
use crate::interface::Interface;
use crate::network::{Network, NetworkOptions, Topology};

const WITNESS_LEN: usize = 64 << 10;
/// Lets the block's last frames and disk writes end.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const MEASURED_TIME: Duration = Duration::from_secs(5);

/// Prints one JSON object. Every peer first reads a witness, which proves that it is connected.
pub async fn measure_idle_cpu(arguments: &Arguments) -> Result<()> {
    let options = arguments.build_options(arguments.peer_count + 1)?;
    let options = NetworkOptions { topology: Topology::Star, memory_cache_mib: 1, ..options };
    let mut network = Network::start(&options).await?;
    let (block, mut buffer) = (network.create_block(WITNESS_LEN).await?, Vec::new());
    let hub = &network.relays[0];
    Interface::Client.time_publish(hub, &block).await?;
    for relay in &network.relays {
        Interface::Client.time_read(relay, &block, &mut buffer).await?;
    }
    sleep(SETTLING_TIME).await;

    let start = Instant::now();
    let ((), cpu_time) = hub.measure_cpu_time(sleep(MEASURED_TIME)).await?;
    let cpu_share = cpu_time.div_duration_f64(start.elapsed());
    let peers = hub.client.list_peers().await?;
    let connected_count = peers.iter().filter(|peer| peer.connected).count();
    ensure!(connected_count == arguments.peer_count, "only {connected_count} peers are connected");
    println!(r#"{{"idle_cpu_ms": {:.1}}}"#, cpu_share * 1e3);
    Ok(())
}
