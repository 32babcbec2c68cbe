//! More witness reads at once than the relay has response slots.

use futures_util::future::join_all;

use crate::support::http::read_head;
use crate::support::*;

/// Starts a relay whose first block is only on disk, and returns that block and the newest one.
async fn start_with_stored_block() -> (Network, [Block; 2]) {
    let mut network = Network::create(1);
    network[0].config.storage.memory_cache_mib = 16;
    network.start_all().await;
    let blocks = [1, 2].map(|height| Block::generate(height, 12 << 20));
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[0].assert_delivers(block).await;
    }
    (network, blocks)
}

#[tokio::test]
async fn completes_every_one_of_300_concurrent_reads_from_disk() {
    let (network, [block, _]) = start_with_stored_block().await;
    let read_witness = async || {
        let response = network[0].client.get_witness(block.height, block.hash, TIMEOUT);
        let (mut stream, mut expected) = (response.await.unwrap(), &block.witness[..]);
        while let Some(bytes) = stream.read_bytes().await.unwrap() {
            expected = expected.strip_prefix(&bytes[..]).expect("the bytes are the witness's");
        }
        assert!(expected.is_empty());
    };
    join_all((0..300).map(|_| read_witness())).await;
}

#[tokio::test]
async fn serves_the_newest_block_after_more_stalled_clients_than_slots() {
    let (network, [_, block]) = start_with_stored_block().await;
    let mut stalled_reads = Vec::new();
    for _ in 0..80 {
        let mut stream =
            network[0].send_head(&format!("GET {}", block.get_witness_path()), "").await;
        assert!(read_head(&mut stream).await.starts_with("http/1.1 200"));
        stalled_reads.push(stream);
    }
    network[0].assert_delivers(&block).await;
}

#[tokio::test]
async fn read_only_responses_of_an_evicted_witness_yield_their_slots() {
    let mut network = Network::create_line(2);
    let config = &mut network[1].config;
    (config.storage.memory_cache_mib, config.storage.disk_cache_mib) = (32, Some(0));
    config.api.read_token_file = Some("read.token".into());
    std::fs::write(network[1].directory.join("read.token"), "read-only-token").unwrap();
    network.start_all().await;
    let (node, blocks) = (&network[1], [1, 2, 3].map(|height| Block::generate(height, 24 << 20)));
    let start_read = async |block: &Block, timeout_ms: u64| {
        let request_line = format!("GET {}?timeout_ms={timeout_ms}", block.get_witness_path());
        let headers = "Authorization: Bearer read-only-token\r\n";
        let mut stream = node.send_head_without_token(&request_line, headers).await;
        let head = read_head(&mut stream).await;
        assert!(head.starts_with("http/1.1 200"), "{head}");
        stream
    };
    let mut streams = Vec::new();
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        node.assert_delivers(block).await;
        while streams.len() < 8 {
            streams.push(start_read(block, 300_000).await);
        }
    }
    // These responses no longer wait for their clients, but for bytes that never come.
    for mut stream in streams {
        tokio::spawn(async move { tokio::io::copy(&mut stream, &mut tokio::io::sink()).await });
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    start_read(&blocks[2], 0).await;
}
