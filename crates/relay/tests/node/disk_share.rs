//! Which bodies a member of a roster writes to its disk.

use std::collections::BTreeSet;

use rustix::process::Signal;

use crate::support::*;

/// The smallest roster whose members take turns: each stores every second height.
const RELAY_COUNT: usize = 32;
const WITNESS_LEN: usize = 256 << 10;
/// A memory cache of 1 MiB holds `CACHED_BLOCK_COUNT` witnesses.
const CACHED_BLOCK_COUNT: usize = 4;
/// This node's validator reads nothing until the end.
const LAGGING_INDEX: usize = 1;
/// This node is down while the blocks are published.
const STOPPED_INDEX: usize = 2;

fn list_stored_heights(node: &TestNode) -> BTreeSet<u64> {
    let paths = list_files(&node.get_data_directory().join("bodies"));
    let names = paths.iter().filter_map(|path| path.file_name()?.to_str());
    names.filter_map(|name| name.split_once('-')?.0.parse().ok()).collect()
}

#[tokio::test]
async fn stores_its_share_and_unread_bodies_and_catches_up_from_the_holders() {
    let mut network = Network::create_managed(RELAY_COUNT, &["eu", "us"]);
    network.nodes.iter_mut().for_each(|node| node.config.storage.memory_cache_mib = 1);
    network.start_all().await;
    network[STOPPED_INDEX].kill().await;
    let blocks: Vec<_> = (1..=12).map(|height| Block::generate(height, WITNESS_LEN)).collect();
    let readers = &network.nodes[STOPPED_INDEX + 1..];
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        for node in readers {
            node.assert_delivers(block).await;
        }
        wait_until("the lagging node holds the witness", async || {
            let status = network[LAGGING_INDEX].client.get_status().await.unwrap();
            status.counters.bodies_completed >= block.height
        })
        .await;
    }

    for node in readers {
        let has_share = async || list_stored_heights(node).len() >= blocks.len() / 2;
        wait_until("the node has stored its share", has_share).await;
        let heights = list_stored_heights(node);
        let expected = (*heights.first().unwrap()..=12).step_by(2).collect();
        assert_eq!(heights, expected, "directory is {}", node.directory.display());
    }
    // A stored body is evicted before an unread one, so timing decides which bodies are in memory.
    // The node must have all the others on disk, and so deliver every block without a peer.
    let lagging = &network[LAGGING_INDEX];
    wait_until("the lagging node has stored its evicted bodies", async || {
        list_stored_heights(lagging).len() >= blocks.len() - CACHED_BLOCK_COUNT
    })
    .await;
    let signal_peers =
        |signal| readers.iter().chain([&network[0]]).for_each(|node| node.send_signal(signal));
    signal_peers(Signal::STOP);
    for block in &blocks {
        lagging.assert_delivers(block).await;
    }
    signal_peers(Signal::CONT);

    // Without the producer and region "us", no running node has every body.
    for index in (1..RELAY_COUNT).step_by(2).chain([0]) {
        network[index].kill().await;
    }
    network[STOPPED_INDEX].start_ready().await;
    for block in &blocks {
        network[STOPPED_INDEX].assert_delivers(block).await;
    }
    network.assert_no_blame().await;
}
