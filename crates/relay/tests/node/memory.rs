//! The relay's resident memory.

use std::time::Duration;

use serde_json::json;
use witness_client::types::Header;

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
