//! A node that has lost a choice or a signature, while every peer that holds it is silent.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use base64ct::{Base64UrlUnpadded, Encoding};
use futures_util::future::join_all;
use rustix::process::Signal;
use witness_client::types::PostedHeader;

use crate::durability::run_command;
use crate::signer::{TestSigner, try_publish};
use crate::signing_records::{remove_records, replace_with_empty_record, sign_block};
use crate::support::peer::TestPeer;
use crate::support::*;

/// Publishes `blocks`, and then writes the earlier bytes into the same inodes, as the restore of a snapshot does.
async fn publish_and_restore_snapshot(blocks: &[Block]) -> TestNode {
    let mut node = Network::start_line(1).await.nodes.remove(0);
    let paths = [list_files(&node.directory), list_files(&node.get_data_directory())].concat();
    let snapshot =
        Vec::from_iter(paths.into_iter().filter_map(|it| Some((fs::read(&it).ok()?, it))));
    for block in blocks {
        node.publish_witness(block).await.unwrap();
    }
    node.kill().await;
    fs::remove_dir_all(node.get_data_directory().join("bodies")).unwrap();
    snapshot.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    node
}

/// Returns a block at height 1 whose witness no other test signs.
pub fn generate_unique_block() -> Block {
    Block { witness: rand::random::<[u8; 16]>().to_vec().into(), ..Block::generate(1, 0) }
}

/// Has the effect of a reboot on the key that has last signed `block`, from [`generate_unique_block`].
pub fn remove_boot_marker(block: &Block) {
    let root = block.sign(&get_producer_key()).0.commitment.witness_root.0;
    let mut paths = list_files(Path::new("/dev/shm"));
    let has_root = |target: PathBuf| {
        let content = Base64UrlUnpadded::decode_vec(&target.to_string_lossy());
        content.is_ok_and(|content| content.windows(root.len()).any(|it| it == root))
    };
    paths.retain(|path| {
        path.to_string_lossy().starts_with("/dev/shm/witness-relay-")
            && fs::read_link(path).is_ok_and(has_root)
    });
    assert_eq!(paths.len(), 1, "paths is {paths:?}");
    fs::remove_file(&paths[0]).unwrap();
}

#[tokio::test]
async fn restored_snapshot_signs_no_block_again_and_signs_the_next() {
    let blocks = [2, 3, 1].map(|height| Block::generate(height, 10));
    let mut node = publish_and_restore_snapshot(&blocks).await;
    for _ in 0..2 {
        node.start_ready().await;
        for (block, code) in
            blocks.iter().zip(["height_closed", "height_closed", "witness_conflict"])
        {
            assert_eq!(try_publish(&node, &block.with_other_witness()).await.1, code);
        }
        node.publish_witness(&Block::generate(4, 10)).await.unwrap();
        node.kill().await;
    }
}

/// An expected failure: the inputs equal those of a restart that precedes the first publish.
#[tokio::test]
#[should_panic(expected = "the key has signed a second witness")]
async fn restored_snapshot_signs_no_block_again_after_a_reboot() {
    let block = generate_unique_block();
    let mut node = publish_and_restore_snapshot(std::slice::from_ref(&block)).await;
    remove_boot_marker(&block);
    node.start_ready().await;
    let (status, ..) = try_publish(&node, &block.with_other_witness()).await;
    assert_ne!(status, 200, "the key has signed a second witness");
}

/// An expected failure: the inputs equal those of a key that has never signed.
#[tokio::test]
#[should_panic(expected = "the key has signed a second witness")]
async fn key_signs_no_block_again_after_an_import_with_too_low_a_height() {
    let (mut node, block) = sign_block(None).await;
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    replace_with_empty_record(&node);
    node.start_ready().await;
    let (status, ..) = try_publish(&node, &block.with_other_witness()).await;
    assert_ne!(status, 200, "the key has signed a second witness");
}

/// An expected failure: the inputs equal those of a pause. The paused process is the memory snapshot,
/// and the test signs what the machine had signed after it.
#[tokio::test]
#[should_panic(expected = "the key has signed a second witness")]
async fn resumed_memory_snapshot_signs_no_block_again() {
    let (mut network, block) = (Network::create(3), Block::generate(1, 10));
    (0..2).for_each(|node| network.link_nodes(node, node + 1));
    let successor = TestPeer::create_admitted(&mut network[2]);
    network.start_all().await;
    network[1].kill().await;
    network[0].send_signal(Signal::STOP);
    let (announcement, chunks) = block.sign(&get_producer_key());
    let mut connection = successor.join_node(&network[2]).await;
    connection.send_announcement(&announcement).await;
    connection.serve_chunks(&announcement, chunks.iter().map(|it| it.to_raw()).collect()).await;
    network[2].assert_delivers(&block).await;
    network[0].send_signal(Signal::CONT);
    let (status, ..) = try_publish(&network[0], &block.with_other_witness()).await;
    assert_ne!(status, 200, "the key has signed a second witness");
}

/// Node 1 delivers a block of node 0, and loses its store. Node 0 is then paused, and the producer
/// sends another witness. The `ready_count` other peers of node 1 have missed the first one.
async fn assert_no_second_witness(ready_count: usize) {
    let (mut network, block) = (Network::create(2 + ready_count), Block::generate(1, 10));
    (0..2 + ready_count).filter(|it| *it != 1).for_each(|peer| network.link_nodes(1, peer));
    let equivocator = TestPeer::create_admitted(&mut network[2]);
    network.start_all().await;
    network.nodes[2..].iter().for_each(|node| node.send_signal(Signal::STOP));
    network[1].kill().await;
    network[1].start_ready().await;
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    network[1].kill().await;
    network[0].send_signal(Signal::STOP);
    network.nodes[2..].iter().for_each(|node| node.send_signal(Signal::CONT));

    let other_side = block.with_other_witness();
    let (announcement, chunks) = other_side.sign(&get_producer_key());
    let mut connection = equivocator.join_node(&network[2]).await;
    connection.send_announcement(&announcement).await;
    connection.serve_chunks(&announcement, chunks.iter().map(|it| it.to_raw()).collect()).await;
    network[2].assert_delivers(&other_side).await;

    fs::remove_dir_all(network[1].get_data_directory()).unwrap();
    network[1].start().await;
    let headers = vec![PostedHeader::new(block.get_header(), None)];
    network[1].client.put_chain_with_headers(build_view(0, None), headers).await.unwrap();
    let result = network[1].read_witness(&block, Duration::from_secs(10)).await;
    network[0].send_signal(Signal::CONT);
    assert!(result.is_err(), "the node has delivered a second witness");
}

#[tokio::test]
async fn wiped_node_delivers_no_second_witness_while_half_of_its_peers_are_silent() {
    assert_no_second_witness(1).await;
}

/// An expected failure: the inputs equal those of a node that has missed the block.
#[tokio::test]
#[should_panic(expected = "the node has delivered a second witness")]
async fn wiped_node_delivers_no_second_witness_that_most_of_its_peers_have_missed() {
    assert_no_second_witness(2).await;
}

#[tokio::test]
async fn restored_network_continues_while_one_node_is_down() {
    join_all([None, Some(2)].map(async |min_height| {
        let (network, block) = (restore_network(min_height).await, Block::generate(2, 10));
        let is_ready = async || network[0].client.check_readiness().await.is_ok();
        wait_until("the key can sign", is_ready).await;
        network[0].publish_witness(&block).await.unwrap();
        join_all(network.nodes[..5].iter().map(|node| node.assert_delivers(&block))).await;
    }))
    .await;
}

#[tokio::test]
async fn restored_network_signs_nothing_after_an_import_that_closes_no_scheduled_height() {
    let first_height = build_schedule().turns[0].first_height;
    let network = restore_network(Some(first_height)).await;
    tokio::time::sleep(Duration::from_secs(20)).await;
    assert_eq!(try_publish(&network[0], &Block::generate(first_height.max(1), 10)).await.0, 503);
}

#[tokio::test]
async fn restored_network_signs_after_an_import_only_above_the_finality_of_the_first_view() {
    join_all([(2, 503), (11, 200)].map(async |(min_height, expected_status)| {
        let mut network = restore_network_with_view(Some(min_height), Some(10)).await;
        tokio::time::sleep(Duration::from_secs(20)).await;
        // Neither a later finality nor a restart changes the bound.
        for node in &network.nodes[..5] {
            node.client.put_chain_with_headers(build_view(0, Some(20)), Vec::new()).await.unwrap();
        }
        network[0].stop().await;
        network[0].start().await;
        network[0]
            .client
            .put_chain_with_headers(build_view(0, Some(20)), Vec::new())
            .await
            .unwrap();
        if expected_status == 200 {
            let is_ready = async || network[0].client.check_readiness().await.is_ok();
            wait_until("the key can sign", is_ready).await;
        } else {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        let (status, ..) = try_publish(&network[0], &Block::generate(21, 10)).await;
        assert_eq!(status, expected_status, "min_height is {min_height}");
    }))
    .await;
}

/// Five of six relays restart without their stores. With `min_height`, the operator replaces the
/// signing record while the relay runs.
async fn restore_network(min_height: Option<u64>) -> Network {
    restore_network_with_view(min_height, None).await
}

async fn restore_network_with_view(
    min_height: Option<u64>,
    finalized_height: Option<u64>,
) -> Network {
    let mut network = Network::create_managed(6, &["eu"]);
    network.start_all().await;
    for node in &mut network.nodes {
        node.stop().await;
        fs::remove_dir_all(node.get_data_directory()).unwrap();
    }
    let running = &mut network.nodes[..5];
    if min_height.is_some() {
        remove_records(&running[0].directory);
    }
    for node in running.iter_mut() {
        node.start().await;
        match finalized_height {
            None => node.client.put_schedule(&build_schedule()).await.unwrap(),
            Some(_) => {
                let view = build_view(0, finalized_height);
                node.client.put_chain_with_headers(view, Vec::new()).await.unwrap();
            }
        }
    }
    if let Some(min_height) = min_height {
        run_command(&running[0], &format!("key import --min-height {min_height}")).unwrap();
    }
    network
}

/// Five of six relays restart without their stores, and the signer with a record from `min_height`.
/// Returns whether the key signs within 20 s.
async fn signs_in_restored_network_with_signer(min_height: u64) -> bool {
    let (mut network, block) = (Network::create_managed(6, &["eu"]), Block::generate(2, 10));
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    network.start_all().await;
    signer.kill_process();
    remove_records(&signer.directory);
    signer.run_command(&format!("key import --min-height {min_height}")).unwrap();
    signer.restart().await;
    for node in &mut network.nodes {
        node.stop().await;
        fs::remove_dir_all(node.get_data_directory()).unwrap();
    }
    for node in &mut network.nodes[..5] {
        node.start().await;
        node.client.put_schedule(&build_schedule()).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(20)).await;
    try_publish(&network[0], &block).await.0 == 200
}

#[tokio::test]
async fn restored_network_signs_nothing_with_a_signer_whose_record_is_declared_unused() {
    assert!(!signs_in_restored_network_with_signer(0).await);
}

/// An expected failure: a signer does not report whether its records are credible.
#[tokio::test]
#[should_panic(expected = "the key signs nothing")]
async fn restored_network_continues_with_a_signer_while_one_node_is_down() {
    assert!(signs_in_restored_network_with_signer(2).await, "the key signs nothing");
}
