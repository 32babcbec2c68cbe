//! A header's `witness_root`, through the API.

use std::fs;
use std::time::Duration;

use witness_client::types::{PostedHeader, WitnessState};
use witness_commitment::{CHUNK_LEN, Hash};

use crate::signer::try_publish;
use crate::support::peer::TestPeer;
use crate::support::*;

async fn post_root(node: &TestNode, block: &Block) {
    let witness_root = Hash(blake3::hash(&block.witness).into());
    let header = PostedHeader::new(block.get_header(), Some(witness_root));
    node.client.post_headers_with_roots(&[header]).await.unwrap();
}

async fn assert_read_conflicts(node: &TestNode, block: &Block) {
    let error = node.read_witness(block, TIMEOUT).await.unwrap_err();
    let witness_client::Error::Api { status: 409, body } = error else { panic!("{error}") };
    assert_eq!((body.code.as_str(), body.retryable), ("witness_conflict", false));
    assert_eq!(node.get_state(block).await, Some(WitnessState::HeaderMismatch));
}

#[tokio::test]
async fn another_root_aborts_a_stream_and_refuses_every_read() {
    let mut network = Network::create_line(2);
    let peer = TestPeer::admitted_by(&mut network[1]);
    network.start_all().await;
    let (node, block) = (&network[1], Block::generate(1, 3 * CHUNK_LEN));
    let (announcement, chunks) = block.sign(&get_producer_key());
    node.post_header(&block).await;
    let mut connection = peer.join_node(node).await;
    connection.send_announcement(&announcement).await;
    connection.serve_chunks(&announcement, vec![chunks[0].to_raw()]).await;
    let mut stream = node.client.stream_witness(block.height, block.hash, TIMEOUT).await.unwrap();
    assert!(stream.read_bytes().await.unwrap().is_some());

    post_root(node, &block.with_other_witness()).await;
    let abort = tokio::time::timeout(TIMEOUT / 2, stream.read_all()).await;
    assert!(abort.expect("the stream waits for its timeout_ms").is_err());
    assert_read_conflicts(node, &block).await;
    node.post_header(&block).await;
    assert_read_conflicts(node, &block).await;
}

/// The relay loses its disk, and its only reachable peer offers the other side of an equivocation.
#[tokio::test]
async fn relay_with_a_lost_disk_delivers_only_the_root_that_was_read_and_needs_no_catch_up() {
    let (mut network, block) = (Network::create_line(2), Block::generate(1, 10));
    let peer = TestPeer::admitted_by(&mut network[1]);
    network.start_all().await;
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    for node in &mut network.nodes {
        node.kill().await;
    }
    let node = &mut network[1];
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    node.start().await;
    node.client.put_schedule(&build_schedule()).await.unwrap();
    post_root(node, &block).await;

    let mut connection = peer.join_node(node).await;
    connection.send_announcement(&block.with_other_witness().sign(&get_producer_key()).0).await;
    let error = node.read_witness(&block, Duration::from_millis(200)).await.unwrap_err();
    assert_eq!(error.state(), Some(WitnessState::AwaitingCommitment));
    let (announcement, chunks) = block.sign(&get_producer_key());
    connection.send_announcement(&announcement).await;
    let serve = connection.serve_chunks(&announcement, vec![chunks[0].to_raw()]);
    let (bytes, ()) = tokio::join!(node.read_witness(&block, TIMEOUT), serve);
    assert_eq!(bytes.unwrap(), block.witness);
    assert!(!node.client.get_status().await.unwrap().ready);
    assert_eq!(node.list_offenses().await, [("equivocation", announcement.commitment.producer)]);
}

#[tokio::test]
async fn producer_signs_only_the_root_of_the_header() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    post_root(&network[0], &block).await;
    let refusal = try_publish(&network[0], &block.with_other_witness()).await;
    assert_eq!(refusal, (409, "witness_conflict".into(), Some(true)));
    network[0].publish_witness(&block).await.unwrap();
    network[0].assert_delivers(&block).await;
}
