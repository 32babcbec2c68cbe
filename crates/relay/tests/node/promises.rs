//! Promises P1, P2, P3 and P5 against a scripted peer. The storage tests cover P4.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use witness_client::types::WitnessState;
use witness_commitment::{CHUNK_LEN, CommitmentId, RawChunk, SecretKey};
use witness_protocol::wire::encode_message;

use crate::support::peer::{TestPeer, build_chunk_reply, build_request};
use crate::support::*;

const WITNESS_LEN: usize = 20 * CHUNK_LEN;

/// Starts a line of two nodes, of which node 1 also admits the returned peer.
async fn start_with_peer() -> (Network, TestPeer) {
    let mut network = Network::create_line(2);
    let peer = TestPeer::create_admitted(&mut network[1]);
    network.start_all().await;
    (network, peer)
}

#[tokio::test]
async fn p1_ignores_an_unscheduled_signer() {
    let (network, peer) = start_with_peer().await;
    let block = Block::generate(1, WITNESS_LEN);
    let (forged, chunks) = block.with_other_witness().sign(&SecretKey::from_bytes([5; 32]));
    let mut connection = peer.join_node(&network[1]).await;
    connection.send_announcement(&forged).await;
    connection.send_chunk(&forged, chunks[0].to_raw()).await;
    wait_until("the node has read the forgery", async || {
        network[1].client.get_status().await.unwrap().counters.useless_bytes_received > 0
    })
    .await;
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
}

#[tokio::test]
async fn p1_rejects_a_conflicting_commitment_after_a_restart() {
    let (mut network, peer) = start_with_peer().await;
    let block = Block::generate(1, WITNESS_LEN);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    network[1].kill().await;
    network[1].start_ready().await;

    let (conflicting, _) = block.with_other_witness().sign(&get_producer_key());
    let mut connection = peer.join_node(&network[1]).await;
    connection.send_announcement(&conflicting).await;
    for node in &network.nodes {
        wait_until("the proof is recorded", async || !node.list_offenses().await.is_empty()).await;
        assert_eq!(node.list_offenses().await, [("equivocation", conflicting.commitment.producer)]);
        node.client.list_evidence(0, 1).await.unwrap()[0].verify().unwrap();
        node.assert_delivers(&block).await;
    }
}

#[tokio::test]
async fn p1_accepts_neither_side_without_a_record_until_a_root_is_pinned() {
    let (mut network, peer) = start_with_peer().await;
    let block = Block::generate(1, WITNESS_LEN);
    let root =
        network[0].publish_witness(&block).await.unwrap().announcement.commitment.witness_root;
    network[1].assert_delivers(&block).await;
    let (conflicting, _) = block.with_other_witness().sign(&get_producer_key());
    let mut connection = peer.join_node(&network[1]).await;
    connection.send_announcement(&conflicting).await;
    wait_until("the proof has spread", async || !network[0].list_offenses().await.is_empty()).await;
    network[1].kill().await;
    std::fs::remove_dir_all(network[1].get_data_directory()).unwrap();
    network[1].start_ready().await;

    let node = &network[1];
    node.post_header(&block).await;
    assert_eq!(
        node.read_witness(&block, TIMEOUT).await.unwrap_err().state(),
        Some(WitnessState::Equivocated)
    );
    node.client.pin_commitment(1, block.hash, root).await.unwrap();
    node.assert_delivers(&block).await;
    let other_pin = node.client.pin_commitment(1, block.hash, conflicting.commitment.witness_root);
    assert_eq!(other_pin.await.unwrap_err().status(), Some(409));
}

#[tokio::test]
async fn p2_blames_exactly_the_server_of_a_corrupt_chunk() {
    let (network, peer) = start_with_peer().await;
    let block = Block::generate(1, WITNESS_LEN);
    let (announcement, chunks) = block.sign(&get_producer_key());
    let mut connection = peer.join_node(&network[1]).await;
    connection.send_announcement(&announcement).await;
    let corrupt = RawChunk { bytes: vec![0; CHUNK_LEN].into(), ..chunks[3].to_raw() };
    connection.serve_chunks(&announcement, vec![corrupt]).await;
    wait_until("the peer is blamed", async || !network[1].list_offenses().await.is_empty()).await;

    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    assert_eq!(network[1].list_offenses().await, [("invalid_chunk", peer.identity)]);
    assert_eq!(network[0].list_offenses().await, []);
}

#[tokio::test]
async fn p2_blames_a_malformed_frame_but_not_one_that_is_cut_by_a_close() {
    let (network, peer) = start_with_peer().await;
    let mut connection = peer.join_node(&network[1]).await;
    connection.0.stream.write_all(&[0, 0, 1, 0, 10]).await.unwrap();
    connection.0.stream.shutdown().await.unwrap();
    connection.wait_until_closed().await;
    network.assert_no_blame().await;

    let mut connection = peer.join_node(&network[1]).await;
    connection.0.stream.write_all(&[0xff; 4]).await.unwrap();
    connection.wait_until_closed().await;
    assert_eq!(network[1].list_offenses().await, [("malformed_frame", peer.identity)]);
}

#[tokio::test]
async fn p3_relays_without_a_header_and_delivers_when_it_comes() {
    let network = Network::start_line(3).await;
    let block = Block::generate(1, WITNESS_LEN);
    network[0].publish_witness(&block).await.unwrap();
    network[2].assert_delivers(&block).await;
    let error = network[1].read_witness(&block, Duration::ZERO).await.unwrap_err();
    assert_eq!(error.state(), Some(WitnessState::AwaitingHeader));
    network[1].assert_delivers(&block).await;
}

#[tokio::test]
async fn p3_routes_around_a_paused_and_a_crashed_node_and_both_catch_up() {
    let mut network = Network::create(5);
    for middle in 1..=3 {
        network.link_nodes(0, middle);
        network.link_nodes(middle, 4);
    }
    network.start_all().await;
    network[1].send_signal(Signal::STOP);
    network[2].kill().await;
    let block = Block::generate(1, WITNESS_LEN);
    network[0].publish_witness(&block).await.unwrap();
    network[4].assert_delivers(&block).await;

    network[1].send_signal(Signal::CONT);
    network[2].start().await;
    for index in [1, 2] {
        network[index].assert_delivers(&block).await;
    }
    network.assert_no_blame().await;
}

#[tokio::test]
async fn p5_caps_a_flooder_across_reconnects_from_other_ports_and_addresses() {
    let (network, peer) = start_with_peer().await;
    let block = Block::generate(1, WITNESS_LEN);
    let (announcement, chunks) = block.sign(&get_producer_key());
    let chunk = RawChunk { bytes: vec![0; CHUNK_LEN].into(), ..chunks[0].to_raw() };
    let message = build_chunk_reply(announcement.commitment.compute_id(), chunk);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;

    let started_at = Instant::now();
    for attempt in 0..12 {
        let source = Ipv4Addr::new(127, 0, 0, 1 + attempt / 2);
        let mut connection = peer.dial_node_from(&network[1], source).await;
        let flood = async { while connection.0.send_message(&message).await.is_ok() {} };
        // A flood that is paused instead of disconnected would never end.
        let _ = tokio::time::timeout(Duration::from_millis(300), flood).await;
    }
    let next_block = Block::generate(2, WITNESS_LEN);
    network[0].publish_witness(&next_block).await.unwrap();
    network[1].assert_delivers(&next_block).await;

    let peers = network[1].client.list_peers().await.unwrap();
    let flooder = peers.iter().find(|info| info.identity == peer.identity).unwrap();
    let read_len = flooder.invalid_bytes_received + flooder.useless_bytes_received;
    let allowed_len = (16 << 20) + (64 << 10) * started_at.elapsed().as_secs().saturating_sub(60);
    assert!((1..=allowed_len).contains(&read_len), "the node read {read_len} bytes");
    assert!(peers.iter().all(|info| info.identity == peer.identity || info.penalty_count == 0));
}

#[tokio::test]
async fn p5_charges_a_frame_that_a_close_cuts_short_without_blame() {
    let (network, peer) = start_with_peer().await;
    let mut connection = peer.dial_node(&network[1]).await;
    let mut bytes = (CHUNK_LEN as u32).to_be_bytes().to_vec();
    bytes.resize(CHUNK_LEN, 0);
    connection.0.stream.write_all(&bytes).await.unwrap();
    connection.0.stream.shutdown().await.unwrap();

    wait_until("the unfinished frame is charged", async || {
        let peers = network[1].client.list_peers().await.unwrap();
        let mut senders = peers.iter().filter(|info| info.identity == peer.identity);
        // The handshake may have read 4 KiB of an unfinished record, which its own charge covers.
        senders.any(|info| info.useless_bytes_received >= CHUNK_LEN as u64 - 4096)
    })
    .await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn p5_caps_tiny_requests_that_each_get_a_reply() {
    let (network, peer) = start_with_peer().await;
    let id = CommitmentId { height: 1, digest: [7; 24] };
    let mut frames = BytesMut::new();
    for _ in 0..10_000 {
        encode_message(&build_request(id, vec![0]), &mut frames);
    }
    // After `receive_message`, the stream would end within one message, and so end the flood.
    let (mut reader, mut writer) = tokio::io::split(peer.dial_node(&network[1]).await.0.stream);
    let flood = async {
        // Twice the cap. A write that stalls shows that the node has stopped reading.
        for _ in 0..(32 << 20) / frames.len() {
            let write = tokio::time::timeout(Duration::from_secs(2), writer.write_all(&frames));
            if !matches!(write.await, Ok(Ok(()))) {
                break;
            }
        }
    };
    let mut sink = tokio::io::sink();
    tokio::select! {
        () = flood => {}
        _ = tokio::io::copy(&mut reader, &mut sink) => {}
    }

    let peers = network[1].client.list_peers().await.unwrap();
    let flooder = peers.iter().find(|info| info.identity == peer.identity).unwrap();
    let read_len = flooder.useless_bytes_received;
    assert!((1..=16 << 20).contains(&read_len), "the node read {read_len} bytes");
}
