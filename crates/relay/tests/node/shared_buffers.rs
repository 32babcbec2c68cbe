//! Reads through shared memory. `tests/test_openapi.py` follows the protocol without the Rust client.

use bytes::Bytes;
use tokio::net::UnixListener;
use witness_client::types::{BufferRequest, Hash};
use witness_client::{Client, Session, WitnessStream};

use crate::support::http::read_head;
use crate::support::*;

async fn start_relay(shared_buffers_mib: u32) -> (Network, Client) {
    let mut network = Network::create(1);
    network[0].config.api.shared_buffers_mib = shared_buffers_mib;
    network.start_all().await;
    let client = network[0].client.with_shared_memory();
    (network, client)
}

async fn publish_block(node: &TestNode, height: u64, witness_len: usize) -> Block {
    let block = Block::generate(height, witness_len);
    node.publish_witness(&block).await.unwrap();
    node.post_header(&block).await;
    block
}

async fn start_read(client: &Client, block: &Block) -> WitnessStream {
    client.stream_witness(block.height, block.hash, TIMEOUT).await.unwrap()
}

async fn read_witness(client: &Client, block: &Block, is_shared: bool) -> Bytes {
    let stream = start_read(client, block).await;
    assert_eq!(stream.is_shared(), is_shared);
    let bytes = stream.read_all().await.unwrap().bytes;
    assert!(bytes == block.witness, "height {} has other bytes", block.height);
    bytes
}

/// Returns a socket that holds a new buffer, and its ticket.
async fn create_buffer(node: &TestNode) -> (UnixListener, String) {
    let request = BufferRequest { socket_id: Hash(rand::random()) };
    let listener = UnixListener::bind(request.format_address()).unwrap();
    let response = node.send_request("POST /v1/buffers", serde_json::to_vec(&request).unwrap());
    (listener, response.await.json["ticket"].as_str().unwrap().to_owned())
}

#[tokio::test]
async fn session_reads_witnesses_of_any_length_while_they_arrive() {
    let network = Network::start_line(2).await;
    let session = Session::new(network[1].client.with_shared_memory());
    session.put_chain(&build_view(0, None)).await.unwrap();
    for (height, witness_len) in (1..).zip([1, 65_536, (9 << 20) + 1, 65_535, 2 << 20]) {
        let block = Block::generate(height, witness_len);
        session.post_headers(&[block.get_header()]).await.unwrap();
        let read = session.wait_for_witness(height, block.hash, TIMEOUT);
        let (witness, published) = tokio::join!(read, network[0].publish_witness(&block));
        published.unwrap();
        assert!(witness.unwrap().bytes == block.witness, "height {height} has other bytes");
    }
}

#[tokio::test]
async fn buffer_is_reused_only_after_the_last_reference_to_its_witness() {
    let (network, client) = start_relay(2).await;
    let first = publish_block(&network[0], 1, 1 << 20).await;
    let second = publish_block(&network[0], 2, 1 << 20).await;
    let head = read_witness(&client, &first, true).await.slice(..100);
    let _second_witness = read_witness(&client, &second, true).await;
    read_witness(&client, &second, false).await;
    assert_eq!(head, first.witness[..100]);

    let address = head.as_ptr();
    drop(head);
    let missing = client.stream_witness(3, first.hash, std::time::Duration::ZERO).await;
    assert_eq!(missing.err().unwrap().status(), Some(404));
    assert_eq!(read_witness(&client, &second, true).await.as_ptr(), address);
}

#[tokio::test]
async fn witness_above_the_limit_comes_through_the_socket() {
    let (network, client) = start_relay(2).await;
    read_witness(&client, &publish_block(&network[0], 1, (2 << 20) + 1).await, false).await;
    let block = publish_block(&network[0], 2, 2 << 20).await;
    wait_until("the first buffer is freed", async || start_read(&client, &block).await.is_shared())
        .await;
}

#[tokio::test]
async fn abandoned_read_does_not_write_to_a_later_witness() {
    let (network, client) = start_relay(128).await;
    let large = publish_block(&network[0], 1, 30 << 20).await;
    let small = publish_block(&network[0], 2, 20 << 20).await;
    drop(start_read(&client, &large).await);
    let bytes = read_witness(&client, &small, true).await;
    read_witness(&client, &large, true).await;
    assert!(bytes == small.witness);
}

#[tokio::test]
async fn ticket_is_valid_once() {
    let (network, _) = start_relay(1).await;
    let block = publish_block(&network[0], 1, 1000).await;
    let (_listener, ticket) = create_buffer(&network[0]).await;
    let request_line = format!("GET {}?ticket={ticket}", block.get_witness_path());
    for content_type in ["application/x-witness-progress", "application/octet-stream"] {
        let head = read_head(&mut network[0].send_head(&request_line, "").await).await;
        assert!(head.contains(content_type), "{head}");
    }
}

#[tokio::test]
async fn stuck_reader_delays_no_other_and_its_end_frees_the_buffer() {
    let (network, client) = start_relay(1).await;
    let block = publish_block(&network[0], 1, 1 << 20).await;
    let (listener, ticket) = create_buffer(&network[0]).await;
    let request_line = format!("GET {}?ticket={ticket}", block.get_witness_path());
    let _unread_response = network[0].send_head(&request_line, "").await;
    read_witness(&client, &block, false).await;
    drop(listener);
    wait_until("the buffer is freed", async || start_read(&client, &block).await.is_shared()).await;
}

#[tokio::test]
async fn witness_outlives_the_relay_and_the_next_process_reads_it_from_disk() {
    let (mut network, client) = start_relay(128).await;
    let block = publish_block(&network[0], 1, (5 << 20) + 7).await;
    let bytes = read_witness(&client, &block, true).await;
    read_witness(&client, &block, true).await;
    network[0].kill().await;
    network[0].start_ready().await;
    network[0].post_header(&block).await;
    read_witness(&client, &block, true).await;
    assert!(bytes == block.witness);
}

#[tokio::test]
async fn lack_of_file_descriptors_is_retryable() {
    use rustix::process::{Resource, Rlimit, prlimit};
    use tokio::io::AsyncWriteExt;

    let (network, _) = start_relay(16).await;
    let request = BufferRequest { socket_id: Hash(rand::random()) };
    let _listener = UnixListener::bind(request.format_address()).unwrap();
    let body = serde_json::to_vec(&request).unwrap();
    let headers = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", body.len());
    let mut stream = network[0].send_head("POST /v1/buffers", &headers).await;
    assert!(read_head(&mut stream).await.starts_with("http/1.1 100"));
    let limit = Rlimit { current: Some(3), maximum: Some(3) };
    prlimit(Some(network[0].get_pid()), Resource::Nofile, limit).unwrap();
    stream.write_all(&body).await.unwrap();
    assert_eq!(
        crate::support::http::read_response(&mut stream).await.json["code"],
        "no_buffer_space"
    );
}
