//! Reads of a stored witness whose file cannot be opened.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::support::http::read_response;
use crate::support::*;

/// Returns a relay, a block that it has only on disk, and the path of that body.
async fn restart_with_stored_block() -> (Network, Block, PathBuf) {
    let (mut network, block) = (Network::start_line(1).await, Block::generate(1, 100_000));
    network[0].publish_witness(&block).await.unwrap();
    let path = network[0].wait_for_body_file(&block).await;
    network[0].stop().await;
    network[0].start_ready().await;
    network[0].post_header(&block).await;
    (network, block, path)
}

#[tokio::test]
async fn abandoned_reads_of_a_blocked_file_do_not_delay_a_publish() {
    let (network, block, path) = restart_with_stored_block().await;
    // Opening a FIFO blocks, as a read from a stalled disk does.
    fs::remove_file(&path).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    for _ in 0..100 {
        let read = timeout(Duration::from_millis(20), network[0].read_witness(&block, TIMEOUT));
        assert!(read.await.is_err(), "the read was not blocked");
    }
    network[0].publish_witness(&Block::generate(2, 1000)).await.unwrap();
}

#[tokio::test]
async fn read_without_a_free_file_descriptor_ends_at_its_timeout() {
    let (network, block, _) = restart_with_stored_block().await;
    let mut streams = Vec::new();
    for _ in 0..2 {
        let mut stream = network[0].send_head("GET /v1/schedule", "").await;
        read_response(&mut stream).await;
        streams.push(stream);
    }
    let limit = Rlimit { current: Some(3), maximum: Some(3) };
    prlimit(Some(network[0].get_pid()), Resource::Nofile, limit).unwrap();
    for (stream, is_streamed) in streams.iter_mut().zip([false, true]) {
        let request = format!(
            "GET {}?timeout_ms=100&stream={is_streamed} HTTP/1.1\r\nHost: relay\r\n\
             Authorization: Bearer {TOKEN}\r\n\r\n",
            block.get_witness_path()
        );
        stream.write_all(request.as_bytes()).await.unwrap();
    }
    let error = read_response(&mut streams[0]).await.json;
    assert!(error["message"].as_str().unwrap().contains("Too many open files"), "{error}");
    assert_eq!(error["retryable"], true);
    let _ = timeout(TIMEOUT, streams[1].read_to_end(&mut Vec::new())).await.expect("it is aborted");
    network[0].wait_for_log("Too many open files").await;
}
