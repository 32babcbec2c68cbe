//! The relay's resident memory.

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
