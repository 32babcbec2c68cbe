//! The memory that a flood from a peer or from a client can occupy.

use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncWriteExt, copy, sink, split};
use tokio::net::TcpStream;
use witness_commitment::{CHUNK_LEN, RawChunk};
use witness_protocol::Message;
use witness_protocol::wire::encode_message;

use crate::support::peer::{PeerConnection, TestPeer, build_sync_request};
use crate::support::*;

const FLOOD_BYTES: usize = 64 << 20;
/// A write that takes longer shows that the node has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// Repeats `message`, and discards the replies, until the node stops reading or closes.
async fn send_flood(connection: PeerConnection, message: &Message<RawChunk>) {
    let mut frames = BytesMut::new();
    while frames.len() < 1 << 20 {
        encode_message(message, &mut frames);
    }
    let (mut reader, mut writer) = split(connection.0.stream);
    tokio::spawn(async move { copy(&mut reader, &mut sink()).await });
    for _ in 0..FLOOD_BYTES / frames.len() {
        let result = tokio::time::timeout(WRITE_TIMEOUT, writer.write_all(&frames)).await;
        if !matches!(result, Ok(Ok(()))) {
            break;
        }
    }
}

#[tokio::test]
async fn holds_no_replies_beyond_the_sync_budget() {
    let mut network = Network::create_line(2);
    network[0].config.storage.memory_cache_mib = 16;
    let peer = TestPeer::create_admitted(&mut network[0]);
    network.start_all().await;
    network[0].wait_for_log("the memory cache is allocated").await;
    let mut connection = peer.join_node(&network[0]).await;
    for height in 1..=100 {
        let (announcement, _) = Block::generate(height, 1).sign(&get_producer_key());
        connection.send_announcement(&announcement).await;
    }
    // The node doubles the size of its reads with each one.
    for _ in 0..16 {
        connection.send_message(build_sync_request(0)).await;
        let is_reply = |message| matches!(message, Message::SyncReply(_)).then_some(());
        connection.receive_until(is_reply).await.unwrap();
    }
    let initial_kib = network[0].read_memory_kib("VmHWM");
    send_flood(connection, &build_sync_request(100)).await;
    let growth_kib = network[0].read_memory_kib("VmHWM") - initial_kib;
    assert!(growth_kib < 48 << 10, "the peak resident memory grew by {growth_kib} KiB");
}

/// Sends `request` on each of 400 connections, which stay open.
async fn assert_little_buffered(request: &[u8]) {
    let mut network = Network::create(1);
    network[0].config.storage.memory_cache_mib = 16;
    network.start_all().await;
    network[0].wait_for_log("the memory cache is allocated").await;
    let (initial_kib, mut streams) = (network[0].read_memory_kib("VmHWM"), Vec::new());
    for _ in 0..400 {
        let address = network[0].config.api.listen_address.as_str();
        let mut stream = TcpStream::connect(address).await.unwrap();
        // The node may close the connection before the end.
        let _ = stream.write_all(request).await;
        streams.push(stream);
    }
    network[0].client.get_status().await.unwrap();
    let growth_kib = network[0].read_memory_kib("VmHWM") - initial_kib;
    assert!(growth_kib < 24 << 10, "the peak resident memory grew by {growth_kib} KiB");
}

#[tokio::test]
async fn buffers_no_long_request_head_for_a_client_without_a_token() {
    assert_little_buffered(&[b"GET /healthz HTTP/1.1\r\nX: ", &[b'x'; 200 << 10][..]].concat())
        .await;
}

#[tokio::test]
async fn drains_few_request_bodies_for_clients_without_a_token() {
    let head = b"PUT /v1/schedule HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n";
    assert_little_buffered(&[head, &vec![0; 1 << 20][..]].concat()).await;
}

#[tokio::test]
async fn holds_one_frame_and_one_record_for_each_of_430_connections() {
    let mut network = Network::create(1);
    network[0].config.storage.memory_cache_mib = 1;
    let peers: Vec<_> = (0..430).map(|_| TestPeer::create_admitted(&mut network[0])).collect();
    network[0].start().await;
    let (initial_kib, mut connections) = (network[0].read_memory_kib("VmHWM"), Vec::new());
    let mut unfinished_frame = (CHUNK_LEN as u32).to_be_bytes().to_vec();
    unfinished_frame.resize(CHUNK_LEN, 0);
    for peer in &peers {
        let mut connection = peer.dial_node(&network[0]).await;
        connection.0.stream.write_all(&unfinished_frame).await.unwrap();
        connections.push(connection);
    }
    wait_until("every peer is connected", async || {
        let infos = network[0].client.list_peers().await.unwrap();
        infos.iter().filter(|info| info.connected).count() == peers.len()
    })
    .await;
    let growth_kib = network[0].read_memory_kib("VmHWM") - initial_kib;
    assert!(growth_kib < 56 << 10, "the peak resident memory grew by {growth_kib} KiB");
}

#[tokio::test]
async fn charges_the_bytes_after_the_last_known_field() {
    let mut network = Network::create(1);
    let peer = TestPeer::create_admitted(&mut network[0]);
    network[0].start().await;
    let mut connection = peer.dial_node(&network[0]).await;
    // A `Withdraw` of an unknown ID, which ends after 32 of these bytes.
    let frame = [&(1 + CHUNK_LEN as u32).to_be_bytes()[..], &[10], &[0; CHUNK_LEN]].concat();
    connection.0.stream.write_all(&frame.repeat(4)).await.unwrap();
    connection.0.stream.flush().await.unwrap();
    wait_until("the bytes count as useless", async || {
        let infos = network[0].client.list_peers().await.unwrap();
        infos.iter().any(|info| info.useless_bytes_received >= 4 * (CHUNK_LEN as u64 - 32))
    })
    .await;
}

#[tokio::test]
async fn charges_the_frames_behind_one_that_ends_the_connection() {
    const TRAILING_LEN: usize = 8 << 10;
    let mut network = Network::create(1);
    let peer = TestPeer::create_admitted(&mut network[0]);
    network[0].start().await;
    let mut connection = peer.dial_node(&network[0]).await;
    // Truncated `Withdraw` frames lead to a ban. One TLS record carries them and the trailing frame.
    let mut frames = BytesMut::from(&[0, 0, 0, 1, 10].repeat(20)[..]);
    let payload = encode_message(&Message::Padding { len: TRAILING_LEN as u32 }, &mut frames);
    frames.extend(payload);
    connection.0.stream.write_all(&frames).await.unwrap();
    connection.0.stream.flush().await.unwrap();
    network[0].wait_for_log("exceeded its budget of invalid bytes").await;
    wait_until("the trailing frame counts as useless", async || {
        let counters = network[0].client.get_status().await.unwrap().counters;
        counters.useless_bytes_received >= TRAILING_LEN as u64
    })
    .await;
}
