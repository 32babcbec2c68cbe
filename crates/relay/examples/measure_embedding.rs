//! Times a publish and a read through the handle, and through the HTTP API of the same relay.
//!
//! Usage: `measure_embedding`. It prints CSV, and keeps the relay's files in `TMPDIR`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::RngCore;
use witness_client::Client;
use witness_commitment::SecretKey;
use witness_relay::keys::write_key_file;
use witness_relay::types::{Hash, PostedHeader, ScheduleUpdate, Turn};
use witness_relay::{Bytes, Config, Relay};

const SIZES_KIB: [usize; 5] = [1, 777, 19_000, 60 << 10, 600 << 10];
/// One more round precedes these, and is not counted.
const ROUND_COUNT: usize = 5;
/// Witnesses without this pause would form a backlog, which delays a publish.
const BLOCK_INTERVAL: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(60);
const TOKEN: &str = "token";

#[tokio::main]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    std::env::set_current_dir(&directory)?;
    let mut config = Config::new("benchmark".parse()?);
    let producer_key = SecretKey::from_bytes(rand::random());
    config.producer_key_files.push("producer.key".into());
    write_key_file(&config.producer_key_files[0], &producer_key)?;
    write_key_file(&config.identity_key_file, &SecretKey::from_bytes(rand::random()))?;
    std::fs::write(&config.api.token_file, TOKEN)?;
    config.api.listen_address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.into();
    (config.network.standalone, config.network.max_witness_mib) = (true, Some(600));
    (config.storage.memory_cache_mib, config.storage.disk_cache_mib) = (1280, Some(0));
    let client = Client::new(config.api.listen_address.as_str(), TOKEN)?;
    let relay = Relay::start(config).await?;
    relay.serve_http_api().await?;
    let producer = producer_key.get_public_key();
    let turns = vec![Turn { first_height: 1, last_height: 1000, producer }];
    relay.put_schedule(0, ScheduleUpdate { version: 1, turns }).await?;
    // The relay allocates its memory cache.
    tokio::time::sleep(Duration::from_secs(5)).await;

    println!("size_kib,interface,call,median_ms,worst_ms");
    let (block_hash, mut height) = (Hash([1; 32]), 0);
    for size_kib in SIZES_KIB {
        let mut bytes = vec![0; size_kib << 10];
        rand::rng().fill_bytes(&mut bytes);
        let bytes = Bytes::from(bytes);
        let mut samples = [("handle", vec![], vec![]), ("http", vec![], vec![])];
        for _ in 0..=ROUND_COUNT {
            for (interface, publish_durations, read_durations) in &mut samples {
                tokio::time::sleep(BLOCK_INTERVAL).await;
                height += 1;
                let header = PostedHeader { height, block_hash, producer, witness_root: None };
                relay.post_headers(0, vec![header]).await?;
                let started_at = Instant::now();
                if *interface == "handle" {
                    relay.publish_witness(0, header, bytes.clone(), TIMEOUT).await?;
                } else {
                    client.publish_witness(height, block_hash, bytes.clone()).await?;
                }
                publish_durations.push(started_at.elapsed());

                let started_at = Instant::now();
                let chunks = if *interface == "handle" {
                    relay.read_witness(height, block_hash, TIMEOUT).await?.chunks
                } else {
                    let stream = client.get_witness(height, block_hash, TIMEOUT).await?;
                    vec![stream.read_all().await?.bytes]
                };
                read_durations.push(started_at.elapsed());
                ensure!(chunks.concat() == bytes, "height {height} has other bytes");
                relay.put_finalized(0, height).await?;
            }
        }
        for (interface, publish_durations, read_durations) in samples {
            for (call, mut durations) in [("publish", publish_durations), ("read", read_durations)]
            {
                durations[1..].sort();
                let [median_ms, worst_ms] =
                    [1 + ROUND_COUNT / 2, ROUND_COUNT].map(|it| durations[it].as_secs_f64() * 1e3);
                println!("{size_kib},{interface},{call},{median_ms:.3},{worst_ms:.3}");
            }
        }
    }
    Ok(relay.shutdown().await?)
}
