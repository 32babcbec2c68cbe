//! Requests that are partial, encoded, revoked or interrupted, and what their errors promise.

use std::fs;

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy, sink};
use tokio::net::TcpListener;
use tokio::time::timeout;
use witness_client::Client;
use witness_client::types::RelayEvent;

use crate::support::http::{read_head, read_response};
use crate::support::*;

#[tokio::test]
async fn signs_no_fragment_and_no_encoded_body() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 1000));
    let send_upload = async |headers: &str| {
        let request_line = format!("PUT {}", block.get_witness_path());
        let mut stream = node.send_head(&request_line, &format!("{headers}\r\n")).await;
        stream.write_all(b"1\r\nx\r\n0\r\n\r\n").await.unwrap();
        let response = read_response(&mut stream).await;
        (response.status, response.json["signed"].as_bool())
    };
    for (headers, expected_status) in [
        ("Content-Length: 11\r\nContent-Range: bytes 9-19/20", 400),
        ("Content-Length: 11\r\nContent-Encoding: gzip", 415),
        ("Content-Length: 11\r\nContent-Encoding: identity\r\nContent-Encoding: br", 415),
        ("Content-Length: 11\r\nContent-Type: Multipart/form-data; boundary=x", 415),
        ("Transfer-Encoding: gzip, chunked", 415),
    ] {
        assert_eq!(send_upload(headers).await, (expected_status, Some(false)), "{headers}");
    }
    let plain_headers = "Transfer-Encoding: chunked\r\nContent-Encoding: Identity";
    assert_eq!(send_upload(plain_headers).await, (200, None));
}

#[tokio::test]
async fn client_signs_no_stream_of_another_length_than_witness_len() {
    let network = Network::start_line(1).await;
    let block = Block::generate(1, 1000);
    for witness_len in [400, 500, 999, 1001] {
        let pieces = [block.witness.slice(..500), block.witness.slice(500..)];
        let body = futures_util::stream::iter(pieces.map(Ok));
        let publish = network[0].client.publish_witness_stream(1, block.hash, witness_len, body);
        let error = publish.await.unwrap_err();
        assert!(!error.is_retryable() && error.to_string().contains("witness_len"), "{error}");
    }
    network[0].publish_witness(&block).await.unwrap();
}

#[tokio::test]
async fn token_rotation_ends_open_requests_and_a_plain_reload_does_not() {
    let network = Network::start_line(1).await;
    let node = &network[0];
    let open_write = async || {
        let headers = "Content-Length: 12\r\nExpect: 100-continue\r\n";
        let mut stream = node.send_head("PUT /v1/finalized", headers).await;
        assert!(read_head(&mut stream).await.starts_with("http/1.1 100"));
        stream
    };
    let (mut first_write, mut second_write) = (open_write().await, open_write().await);
    let mut events = node.send_head("GET /v1/events", "").await;
    read_head(&mut events).await;
    node.send_signal(Signal::HUP);
    node.wait_for_log("reloaded the configuration").await;
    first_write.write_all(br#"{"height":1}"#).await.unwrap();
    assert_eq!(read_response(&mut first_write).await.status, 200);

    fs::write(node.directory.join(&node.config.api.token_file), "new-token").unwrap();
    node.send_signal(Signal::HUP);
    let client = Client::new(node.config.api.listen_address.as_str(), "new-token").unwrap();
    wait_until("the new token is valid", async || client.get_status().await.is_ok()).await;
    let _ = second_write.write_all(br#"{"height":9}"#).await;
    assert!(timeout(TIMEOUT, second_write.read_u8()).await.unwrap().is_err());
    let _ = timeout(TIMEOUT, events.read_to_end(&mut Vec::new())).await.expect("the stream ends");
    assert_eq!(client.get_status().await.unwrap().finalized_height, Some(1));
}

#[tokio::test]
async fn incomplete_json_body_gets_a_retryable_error() {
    let network = Network::start_line(1).await;
    for (is_closed, expected_status) in [(true, 400), (false, 408)] {
        let mut stream = network[0].send_head("PUT /v1/finalized", "Content-Length: 12\r\n").await;
        stream.write_all(b"{").await.unwrap();
        if is_closed {
            stream.shutdown().await.unwrap();
        }
        let response = read_response(&mut stream).await;
        assert_eq!((response.status, &response.json["retryable"]), (expected_status, &json!(true)));
    }
    let oversize = network[0].send_request("PUT /v1/finalized", vec![b' '; (16 << 20) + 1]).await;
    assert_eq!((oversize.status, &oversize.json["retryable"]), (413, &json!(false)));
}

#[tokio::test]
async fn every_call_refuses_a_parameter_that_it_does_not_have() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 1));
    let (witness_path, hash) = (block.get_witness_path(), block.hash);
    for (request_line, body) in [
        ("PUT /v1/finalized", json!({ "height": 5 })),
        ("PUT /v1/schedule", json!(build_schedule())),
        ("PUT /v1/roster", json!({})),
        ("POST /v1/headers", json!([])),
        ("POST /v1/ready", json!(null)),
        ("GET /v1/schedule", json!(null)),
        ("GET /v1/roster", json!(null)),
        ("GET /v1/status", json!(null)),
        ("GET /v1/peers", json!(null)),
        ("GET /v1/timeline/1", json!(null)),
        ("GET /v1/events", json!(null)),
        ("GET /v1/evidence", json!(null)),
        ("GET /v1/chain", json!(null)),
        ("PUT /v1/chain", json!(build_view(0, Some(5)))),
        (&format!("PUT {witness_path}"), json!("witness")),
        (&format!("POST {witness_path}/verdict"), json!({ "result": "valid" })),
        (&format!("GET /v1/commitments/1/{hash}"), json!(null)),
        (&format!("PUT /v1/commitments/1/{hash}"), json!({ "witness_root": hash })),
    ] {
        for name in ["dry_run", "stream"] {
            let request_line = format!("{request_line}?{name}=true");
            let response = node.send_request(&request_line, body.to_string()).await;
            assert_eq!(response.status, 400, "{request_line}");
            assert!(response.json["message"].as_str().unwrap().contains(name), "{request_line}");
        }
    }
    assert_eq!(node.send_request("POST /v1/ready", r#"{"dry_run":true}"#).await.status, 400);
    assert_eq!(node.client.get_status().await.unwrap().finalized_height, None);
}

#[tokio::test]
async fn error_that_a_peer_can_resolve_is_retryable() {
    let network = Network::start_line(2).await;
    let block = Block::generate(1, 1);
    let (witness_path, hash) = (block.get_witness_path(), block.hash);
    for (request_line, body) in [
        ("GET /v1/roster", json!(null)),
        (&format!("POST {witness_path}/verdict"), json!({ "result": "valid" })),
        (
            &format!("POST {witness_path}/verdict"),
            json!({ "result": "invalid", "witness_root": hash }),
        ),
        (&format!("PUT /v1/commitments/1/{hash}"), json!({ "witness_root": hash })),
    ] {
        let error = network[1].send_request(request_line, body.to_string()).await.json;
        assert_eq!(error["retryable"], true, "{request_line}: {error}");
    }
}

#[tokio::test]
async fn publish_is_retryable_without_the_turn_but_not_without_the_key() {
    let network = Network::start_line(2).await;
    let (scheduled, unscheduled) = (Block::generate(1, 1), Block::generate(0, 1));
    for (index, block, expected) in
        [(0, &unscheduled, true), (1, &unscheduled, false), (1, &scheduled, false)]
    {
        let error = network[index].publish_witness(block).await.unwrap_err();
        assert_eq!((error.status(), error.is_retryable()), (Some(403), expected), "{error}");
    }
}

#[tokio::test]
async fn read_whose_failover_header_precedes_its_schedule_is_retryable() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 100));
    let mut schedule = build_schedule();
    schedule.version = 2;
    schedule.turns[0].producer = node.identity;
    node.client.put_schedule(&schedule).await.unwrap();
    node.post_header(&block).await;
    assert!(node.read_witness(&block, TIMEOUT).await.unwrap_err().is_retryable());
    schedule.version = 3;
    schedule.turns = build_schedule().turns;
    node.client.put_schedule(&schedule).await.unwrap();
    node.publish_witness(&block).await.unwrap();
    assert_eq!(node.read_witness(&block, TIMEOUT).await.unwrap(), block.witness);
}

#[tokio::test]
async fn request_for_another_instance_is_refused_without_effect_or_wait() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, 100));
    let instance = node.client.get_instance().unwrap();
    node.client.with_instance(instance.clone()).put_finalized(0).await.unwrap();
    node.stop().await;
    node.start_ready().await;
    let client = node.client.with_instance(instance);
    let read = tokio::time::timeout(TIMEOUT, client.get_witness(1, block.hash, 10 * TIMEOUT));
    for error in [
        read.await.unwrap().map(drop).unwrap_err(),
        client.publish_witness(1, block.hash, block.witness.clone()).await.unwrap_err(),
        client.put_finalized(5).await.unwrap_err(),
    ] {
        assert_eq!((error.status(), error.is_retryable()), (Some(412), true), "{error}");
    }
    assert_eq!(node.client.get_status().await.unwrap().finalized_height, Some(0));
    node.publish_witness(&block.with_other_witness()).await.unwrap();
}

#[tokio::test]
async fn event_stream_starts_with_an_id_from_which_it_can_resume() {
    let network = Network::start_line(1).await;
    let mut lines = BufReader::new(network[0].send_head("GET /v1/events", "").await).lines();
    let read_id = async {
        loop {
            if let Some(id) = lines.next_line().await.unwrap().unwrap().strip_prefix("id: ") {
                return id.to_owned();
            }
        }
    };
    let id = timeout(TIMEOUT, read_id).await.expect("an ID precedes the first event");
    network[0].publish_witness(&Block::generate(1, 1)).await.unwrap();
    let mut events = network[0].client.open_events(Some(&id)).await.unwrap();
    let event = timeout(TIMEOUT, futures_util::StreamExt::next(&mut events)).await.unwrap();
    assert!(matches!(event, Some(Ok((_, RelayEvent::Commitment(_) | RelayEvent::State(_))))));
}

#[tokio::test]
async fn stopping_relay_reports_no_storage_failure() {
    let mut network = Network::create(1);
    for _ in 0..10 {
        network[0].start_ready().await;
        let node = &network[0];
        let send_until_failure = async |client_index| {
            for height in 1.. {
                if (client_index, height) == (0, 10) {
                    node.send_signal(Signal::TERM);
                }
                if let Err(error) = node.client.put_finalized(height).await {
                    assert!(error.is_retryable() && error.status() != Some(507), "{error}");
                    return;
                }
            }
        };
        join_all((0..8).map(send_until_failure)).await;
        assert!(network[0].wait_for_exit().await.success());
    }
}

#[tokio::test]
async fn chunked_upload_reserves_only_the_bytes_that_it_has_sent() {
    let network = Network::start_line(1).await;
    let request_line = format!("PUT {}", Block::generate(1, 1).get_witness_path());
    let headers = "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n";
    let mut chunked = network[0].send_head(&request_line, headers).await;
    assert!(read_head(&mut chunked).await.starts_with("http/1.1 100"));
    chunked.write_all(b"1\r\nx\r\n").await.unwrap();
    network[0].publish_witness(&Block::generate(2, 1000)).await.unwrap();
    chunked.write_all(b"0\r\n\r\n").await.unwrap();
    assert_eq!(read_response(&mut chunked).await.status, 200);
}

#[tokio::test]
async fn client_stops_an_upload_that_is_refused() {
    let (listener, block) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Block::generate(1, 60 << 20));
    let client = Client::new(&listener.local_addr().unwrap().to_string(), TOKEN).unwrap();
    // A proxy sends the interim response before the relay has seen the request.
    for interim_response in ["", "HTTP/1.1 100 Continue\r\n\r\n"] {
        let refuse_upload = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            read_head(&mut stream).await;
            let response = format!("{interim_response}HTTP/1.1 503 \r\nContent-Length: 0\r\n\r\n");
            stream.write_all(response.as_bytes()).await.unwrap();
            stream
        };
        let publish = client.publish_witness(1, block.hash, block.witness.clone());
        let (result, stream) = tokio::join!(publish, refuse_upload);
        assert!(result.unwrap_err().is_retryable());
        let witness_len = block.witness.len() as u64;
        let received_len = copy(&mut stream.take(witness_len), &mut sink()).await;
        assert_ne!(received_len.ok(), Some(witness_len));
    }
}

#[tokio::test]
async fn answers_a_client_that_half_closes_after_its_request() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 8 << 20));
    let (path, witness_len) = (block.get_witness_path(), block.witness.len());
    let headers = format!("Content-Length: {witness_len}\r\n");
    let mut stream = node.send_head(&format!("PUT {path}"), &headers).await;
    stream.write_all(&block.witness).await.unwrap();
    stream.shutdown().await.unwrap();
    assert_eq!(read_response(&mut stream).await.status, 200);

    node.assert_delivers(&block).await;
    let mut stream = node.send_head(&format!("GET {path}"), "").await;
    stream.shutdown().await.unwrap();
    read_head(&mut stream).await;
    let mut body = Vec::new();
    timeout(TIMEOUT, stream.read_to_end(&mut body)).await.unwrap().unwrap();
    assert!(body == block.witness, "the body has {} of {witness_len} bytes", body.len());
}

#[tokio::test]
async fn closed_connection_cancels_a_waiting_read() {
    let network = Network::start_line(1).await;
    let request_line = format!("GET {}?timeout_ms=20000", Block::generate(1, 1).get_witness_path());
    let mut stream = network[0].send_head(&request_line, "").await;
    stream.shutdown().await.unwrap();
    assert_eq!(timeout(TIMEOUT, copy(&mut stream, &mut sink())).await.unwrap().unwrap(), 0);
}
