//! The relay's resident memory.

use std::time::Duration;

use serde_json::json;
use tokio::io::AsyncWriteExt;
use witness_client::types::Header;
use witness_commitment::Commitment;
use witness_protocol::{Record, StoreRecord};
use witness_relay::database::{Changes, Database};

use crate::support::*;

#[tokio::test]
async fn releases_the_memory_of_a_witness_that_exceeded_the_cache() {
    let mut network = Network::create(1);
    network[0].config.storage.memory_cache_mib = 4;
    network.start_all().await;
    network[0].wait_for_log("the memory cache is allocated").await;
    let initial_kib = network[0].read_memory_kib("VmRSS");
    network[0].publish_witness(&Block::generate(1, 96 << 20)).await.unwrap();
    assert!(network[0].read_memory_kib("VmRSS") > initial_kib + (80 << 10));
    for height in 2..5 {
        network[0].publish_witness(&Block::generate(height, 1 << 20)).await.unwrap();
    }
    wait_until("the large witness's memory is released", async || {
        network[0].read_memory_kib("VmRSS") < initial_kib + (32 << 10)
    })
    .await;
}

/// The link carries 1 MB a second. Two witnesses are in transfer, and two fill the upload budget.
#[tokio::test]
async fn backlog_delays_a_publish_only_while_a_peer_takes_the_earlier_witnesses() {
    let mut network = Network::create_managed(2, &["eu"]);
    network[0].config.network.uplink_mbit = Some(8);
    network.start_all().await;
    let blocks = Vec::from_iter((1..=5).map(|height| Block::generate(height, 45 << 20)));
    for block in &blocks[..4] {
        network[1].post_header(block).await;
        network[0].publish_witness(block).await.unwrap();
    }
    let mut publish = Box::pin(network[0].publish_witness(&blocks[4]));
    assert!(tokio::time::timeout(Duration::from_secs(2), &mut publish).await.is_err());
    network[1].send_signal(rustix::process::Signal::KILL);
    publish.await.unwrap();
    for block in &blocks {
        network[0].assert_delivers(block).await;
    }
}

/// A scatter waits for its first peer for one deadline, which is longer than the test's timeout.
#[tokio::test]
async fn relay_without_peers_has_no_backlog() {
    let mut network = Network::create(1);
    network[0].config.network.deadline_ms = Some(60_000);
    network.start_all().await;
    for height in 1..=5 {
        let block = Block::generate(height, 45 << 20);
        let publish = network[0].publish_witness(&block);
        tokio::time::timeout(Duration::from_secs(30), publish).await.unwrap().unwrap();
    }
}

/// The request and its headers take about 50 MiB. In one commit, their records would take 100 MiB more.
#[tokio::test]
async fn headers_of_the_longest_range_are_stored_in_bounded_batches() {
    let mut network = Network::create(1);
    network[0].config.storage.memory_cache_mib = 4;
    network.start_all().await;
    network[0].wait_for_log("the memory cache is allocated").await;
    let (initial_kib, header) =
        (network[0].read_memory_kib("VmHWM"), Block::generate(1, 1).get_header());
    let headers = Vec::from_iter((1..=65_536).map(|height| Header { height, ..header }));
    let body = json!({"first_height": 1, "last_height": 65_536, "headers": headers}).to_string();
    assert_eq!(network[0].send_request("POST /v1/sync?timeout_ms=0", body).await.status, 404);
    // This commits the deferred records.
    network[0].client.put_finalized(0).await.unwrap();
    let added_mib = (network[0].read_memory_kib("VmHWM") - initial_kib) >> 10;
    assert!(added_mib < 90, "added_mib is {added_mib}");
}

/// Returns the peak memory of an empty relay that gets `block_count` unfinalized headers and commitments.
async fn measure_catch_up_kib(block_count: u64) -> u64 {
    let (mut network, block) = (Network::create_line(2), Block::generate(1, 10));
    let (key, chain_id, mut changes) = (get_producer_key(), get_chain_id(), Changes::new());
    let base = block.sign(&key).0.commitment;
    for height in 1..=block_count {
        let record = StoreRecord::Commitment(*Commitment { height, ..base }.sign(&chain_id, &key));
        let record = serde_json::to_string(&Record::Store(record)).unwrap();
        let record_key = format!("commitment/{height:020}/{}/{}", block.hash, base.producer);
        changes.insert(record_key, Some(record));
    }
    let directory = network[0].get_data_directory();
    std::fs::create_dir_all(&directory).unwrap();
    Database::lock(directory.join("state.redb")).unwrap().commit_changes(&changes).unwrap();
    network[0].config.producer_key_files.clear();
    for node in &mut network.nodes {
        node.config.storage.memory_cache_mib = 1;
        node.start().await;
    }
    network[0].client.put_schedule(&build_schedule()).await.unwrap();
    let node = &network[1];
    node.wait_for_log("the memory cache is allocated").await;
    let headers = (1..=block_count).map(|height| Header { height, ..block.get_header() }.into());
    node.client.put_chain_with_headers(build_view(0, None), headers.collect()).await.unwrap();
    node.wait_until_ready().await;
    for height in [1, block_count] {
        let path = format!("GET /v1/commitments/{height}/{}", block.hash);
        let has_commitment = async || node.send_request(&path, b"").await.status == 200;
        wait_until("the commitment is accepted", has_commitment).await;
    }
    node.read_memory_kib("VmHWM")
}

/// The memory cache yields to this growth, but only down to half of its size.
#[tokio::test]
async fn catch_up_on_unfinalized_blocks_takes_bounded_memory_for_each() {
    let (base_kib, peak_kib) = (measure_catch_up_kib(1024).await, measure_catch_up_kib(9216).await);
    let added_mib = peak_kib.saturating_sub(base_kib) >> 10;
    assert!(added_mib <= 96, "added_mib is {added_mib}");
}

/// Unfinished JSON bodies stand for any growth of the heap.
#[tokio::test]
async fn full_memory_cache_shrinks_while_the_heap_is_large() {
    let mut network = Network::create(1);
    network[0].config.storage.memory_cache_mib = 256;
    network.start_all().await;
    let node = &network[0];
    let blocks = Vec::from_iter((1..=16).map(|height| Block::generate(height, 16 << 20)));
    for block in &blocks {
        node.publish_witness(block).await.unwrap();
    }
    let get_cached_mib = async || {
        let metrics = node.client.get_metrics().await.unwrap();
        let value =
            metrics.lines().find_map(|it| it.strip_prefix("witness_relay_memory_cache_bytes "));
        value.unwrap().parse::<u64>().unwrap() >> 20
    };
    assert_eq!(get_cached_mib().await, 256);
    let mut streams = Vec::new();
    for _ in 0..16 {
        let mut stream = node.send_head("PUT /v1/chain", "Content-Length: 16000000\r\n").await;
        stream.write_all(&vec![b' '; 15 << 20]).await.unwrap();
        streams.push(stream);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    wait_until("the relay is within its limit", async || {
        for stream in &mut streams {
            stream.write_all(b" ").await.unwrap();
        }
        node.read_memory_kib("VmRSS") >> 10 <= 512
    })
    .await;
    let cached_mib = get_cached_mib().await;
    assert!((128..256).contains(&cached_mib), "cached_mib is {cached_mib}");
    drop(streams);
    let mut height = 16;
    wait_until("the cache has its size again", async || {
        height += 1;
        node.publish_witness(&Block::generate(height, 16 << 20)).await.unwrap();
        get_cached_mib().await == 256
    })
    .await;
    node.assert_delivers(&blocks[0]).await;
}
