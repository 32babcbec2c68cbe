//! Headers and reads while no commit of `state.redb` finishes.

use std::fs;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;
use witness_client::types::{Header, PostedHeader, WitnessState};
use witness_commitment::{Hash, SecretKey};

use crate::support::http::read_response;
use crate::support::*;

/// Holds the thread that commits a relay's records in a ptrace stop.
struct CommitStall(libc::pid_t);

impl CommitStall {
    /// Returns `None` if this process may not trace its child.
    fn begin(node: &TestNode) -> Option<Self> {
        let tasks = fs::read_dir(format!("/proc/{}/task", node.get_pid().as_raw_nonzero()));
        let task = (tasks.unwrap().flatten()).find(|task| {
            fs::read_to_string(task.path().join("comm")).is_ok_and(|name| name == "records\n")
        });
        let thread_id: libc::pid_t = task.unwrap().file_name().to_str().unwrap().parse().unwrap();
        // SAFETY: these calls access no memory of this process.
        let is_stopped = unsafe {
            libc::ptrace(libc::PTRACE_SEIZE, thread_id, 0usize, 0usize) == 0
                && libc::ptrace(libc::PTRACE_INTERRUPT, thread_id, 0usize, 0usize) == 0
                && libc::waitpid(thread_id, null_mut(), libc::__WALL) == thread_id
        };
        if !is_stopped {
            report_skip("ptrace is not permitted");
        }
        is_stopped.then(|| Self(thread_id))
    }
}

impl Drop for CommitStall {
    fn drop(&mut self) {
        // SAFETY: this call accesses no memory of this process.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, 0usize, 0usize) };
    }
}

#[tokio::test]
async fn post_of_any_length_returns_during_a_stall_and_is_not_reported_as_durable() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    let node = &network[0];
    node.publish_witness(&block).await.unwrap();
    let Some(_stall) = CommitStall::begin(node) else { return };
    for header_count in [1, 2100] {
        let headers = (1..=header_count).map(|height| Header { height, ..block.get_header() });
        let (body, started_at) = (serde_json::to_vec(&Vec::from_iter(headers)), Instant::now());
        let response = node.send_request("POST /v1/headers", body.unwrap()).await;
        assert_eq!((response.status, response.json["durable"].as_bool()), (200, Some(false)));
        assert!(started_at.elapsed() < Duration::from_secs(4), "the post has waited for the disk");
    }
    assert_eq!(node.get_state(&block).await, Some(WitnessState::Available));
}

#[tokio::test]
async fn post_of_a_session_waits_for_no_commit() {
    let network = Network::start_line(1).await;
    let head = network[0].send_request("GET /v1/status", "").await.head;
    let instance = head.lines().find_map(|line| line.strip_prefix("relay-instance: ")).unwrap();
    let body = serde_json::to_vec(&Block::generate(1, 10).get_header()).unwrap();
    let head = format!("If-Relay-Instance: {instance}\r\nContent-Length: {}\r\n", body.len());
    let mut stream = network[0].send_head("POST /v1/headers", &head).await;
    stream.write_all(&body).await.unwrap();
    assert_eq!(read_response(&mut stream).await.json["durable"], false);
}

#[tokio::test]
async fn long_view_keeps_the_headers_that_are_posted_while_it_is_staged() {
    let network = Network::start_line(1).await;
    let (node, blocks) = (&network[0], [1, 2].map(|height| Block::generate(height, 10)));
    for block in &blocks {
        node.publish_witness(block).await.unwrap();
    }
    let other_producer = SecretKey::from_bytes([9; 32]).get_public_key();
    let mut headers = vec![
        PostedHeader::new(Header { producer: other_producer, ..blocks[0].get_header() }, None),
        PostedHeader::new(blocks[1].get_header(), Some(Hash([7; 32]))),
    ];
    let build_header = |height| PostedHeader::from(Header { height, ..blocks[0].get_header() });
    headers.extend((3..=2100).map(build_header));
    let Some(stall) = CommitStall::begin(node) else { return };
    let post_headers = async {
        // Staging waits 5 s for the commit of its first row.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let headers = blocks.each_ref().map(Block::get_header);
        let post = node.client.post_headers(&headers);
        let end_stall = async {
            let has_header =
                async || node.client.get_status().await.unwrap().header_height.is_some();
            wait_until("the post has applied", has_header).await;
            drop(stall);
        };
        tokio::join!(post, end_stall).0.unwrap();
    };
    let put_view = node.client.put_chain_with_headers(build_view(0, None), headers);
    tokio::join!(put_view, post_headers).0.unwrap();
    assert_eq!(node.get_state(&blocks[0]).await, Some(WitnessState::Available));
    // A later post without a root keeps the root of the view.
    assert_eq!(node.get_state(&blocks[1]).await, Some(WitnessState::HeaderMismatch));
}

#[tokio::test]
async fn rollback_replaces_the_headers_of_the_old_epoch_that_are_posted_while_it_is_parsed() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 10));
    node.publish_witness(&block).await.unwrap();
    let other_producer = SecretKey::from_bytes([9; 32]).get_public_key();
    let old_headers = [Header { producer: other_producer, ..block.get_header() }];
    let build_header = |height| PostedHeader::from(Header { height, ..block.get_header() });
    let headers = Vec::from_iter((1..=20_000).map(build_header));
    let old_client = node.client.with_epoch(0);
    // The loop ends with `stale_epoch`.
    let post_headers = async { while old_client.post_headers(&old_headers).await.is_ok() {} };
    let put_view = node.client.put_chain_with_headers(build_view(1, None), headers);
    tokio::join!(put_view, post_headers).0.unwrap();
    assert_eq!(node.get_state(&block).await, Some(WitnessState::Available));
}
