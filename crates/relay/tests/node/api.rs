//! The validator API.

use std::fs;
use std::process::Command;
use std::time::Duration;

use futures_util::StreamExt;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use witness_client::types::{Header, RelayEvent, Verdict, WitnessState};
use witness_commitment::{CHUNK_LEN, Hash, PublicKey};

use crate::support::http::{read_head, read_response};
use crate::support::peer::TestPeer;
use crate::support::*;

#[tokio::test]
async fn relays_a_witness_with_curl_and_its_root_is_the_blake3_hash() {
    let mut network = Network::create_line(2);
    for node in &mut network.nodes {
        node.start().await;
    }
    let (block, directory) = (Block::generate(1, 3_000_001), &network[0].directory);
    fs::write(directory.join("sent.bin"), &block.witness).unwrap();
    let script = r#"
        call() { curl --fail --silent --show-error --noproxy '*' -H "Authorization: Bearer $TOKEN" "$@"; }
        for api in $PRODUCER $VALIDATOR; do call -X PUT -d "$SCHEDULE" $api/v1/schedule > /dev/null; done
        call -T sent.bin "$PRODUCER$WITNESS?timeout_ms=60000" > commitment.json
        call -d "$HEADER" $VALIDATOR/v1/headers > /dev/null
        call -D headers.txt -o received.bin "$VALIDATOR$WITNESS?timeout_ms=60000""#;
    let output = Command::new("sh")
        .args(["-ec", script])
        .current_dir(directory)
        .env("TOKEN", TOKEN)
        .env("PRODUCER", network[0].config.api.listen_address.as_str())
        .env("VALIDATOR", network[1].config.api.listen_address.as_str())
        .env("SCHEDULE", json!(build_schedule()).to_string())
        .env("HEADER", json!(block.get_header()).to_string())
        .env("WITNESS", block.get_witness_path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let root = blake3::hash(&block.witness);
    let read_text = |name| fs::read_to_string(directory.join(name)).unwrap();
    assert!(read_text("commitment.json").contains(&format!(r#""witness_root":"{root}""#)));
    assert!(read_text("headers.txt").to_lowercase().contains(&format!("witness-root: {root}")));
    assert!(fs::read(directory.join("received.bin")).unwrap() == block.witness);
}

#[tokio::test]
async fn delivers_lengths_around_chunk_and_job_boundaries() {
    let network = Network::start_line(2).await;
    let lengths = [1, CHUNK_LEN - 1, CHUNK_LEN, CHUNK_LEN + 1, 16 * CHUNK_LEN, 33 * CHUNK_LEN - 1];
    for (height, witness_len) in (1..).zip(lengths) {
        let block = Block::generate(height, witness_len);
        let commitment = network[0].publish_witness(&block).await.unwrap().announcement.commitment;
        assert_eq!(commitment.witness_root, Hash(blake3::hash(&block.witness).into()));
        network[1].assert_delivers(&block).await;
    }
    let timeline = &network[1].client.get_timelines(6).await.unwrap()[0];
    assert_eq!(timeline.timeline.announced_by, Some(network[0].identity));
    assert!(timeline.timeline.completed_at.unwrap() <= timeline.read_completed_at.unwrap());
}

#[tokio::test]
async fn requires_the_token_only_under_v1() {
    let network = Network::start_line(1).await;
    for (request_line, headers, expected) in [
        ("GET /v1/status", "", 401),
        ("GET /v1/status", "Authorization: Bearer test-toke\r\n", 401),
        ("GET /v1/unknown", "", 401),
        ("GET /v1/status", "authorization: bearer test-token\r\n", 200),
        ("GET /healthz", "", 200),
        ("GET /readyz", "", 200),
    ] {
        let mut stream = network[0].send_head_without_token(request_line, headers).await;
        let response = read_response(&mut stream).await;
        assert_eq!(response.status, expected, "{request_line} {headers}");
        assert!(response.head.contains("relay-instance: "));
    }
}

#[tokio::test]
async fn answers_bad_requests_with_a_json_error_that_names_the_cause() {
    let network = Network::start_line(1).await;
    let path = Block::generate(1, 1).get_witness_path();
    let mut other_schedule = build_schedule();
    other_schedule.turns[0].producer = PublicKey([1; 32]);
    let other_schedule = json!(other_schedule).to_string();
    for (request_line, body, status, cause) in [
        ("GET /v1/unknown", "", 404, "path"),
        ("DELETE /v1/schedule", "", 405, "method"),
        ("GET /v1/witnesses/1/abc", "", 400, "64 hexadecimal digits"),
        ("GET /v1/timeline/-1", "", 400, "-1"),
        (&format!("GET {path}?timeout=5"), "", 400, "timeout"),
        (&format!("GET {path}"), "", 404, "awaiting_commitment"),
        (&format!("PUT {path}"), "", 400, "no bytes"),
        (&format!("POST {path}/verdict"), r#"{"result":"maybe"}"#, 400, "maybe"),
        (&format!("POST {path}/verdict"), r#"{"result":"valid"}"#, 409, "not available"),
        ("PUT /v1/finalized", "{", 400, "EOF"),
        ("POST /v1/headers", r#"[{"height":1}]"#, 400, "block_hash"),
        ("PUT /v1/roster", r#"{"version":1,"nodes":[]}"#, 400, "0 nodes"),
        ("PUT /v1/schedule", &other_schedule, 409, "height 1"),
    ] {
        let response = network[0].send_request(request_line, body).await;
        let error = &response.json;
        assert_eq!(response.status, status, "{request_line}: {error}");
        assert!(error["message"].as_str().unwrap().contains(cause), "{request_line}: {error}");
        assert!(error["code"].is_string() && error["retryable"].is_boolean());
    }
    let with_bom =
        network[0].send_request("PUT /v1/finalized", "\u{feff}{\"height\": 3}\r\n").await;
    assert_eq!(with_bom.json, json!({ "height": 3 }));
}

#[tokio::test]
async fn refuses_a_publish_and_says_whether_the_block_is_signed() {
    let mut network = Network::create_line(2);
    network[0].config.network.max_witness_mib = Some(8);
    network.start_all().await;
    let block = Block::generate(1, 8 << 20);
    let request_line = format!("PUT {}", block.get_witness_path());
    let send_witness = async |index: usize, witness: &[u8]| {
        let response = network[index].send_request(&request_line, witness).await;
        (response.status, response.json["signed"].as_bool())
    };
    assert_eq!(send_witness(1, &block.witness).await, (403, Some(false)));
    assert_eq!(send_witness(0, &vec![0; (8 << 20) + 1]).await, (413, Some(false)));
    let huge_len = format!("Content-Length: {}\r\n", 1u64 << 62);
    assert_eq!(
        read_response(&mut network[0].send_head(&request_line, &huge_len).await).await.status,
        413
    );
    let mut chunked = network[0].send_head(&request_line, "Transfer-Encoding: chunked\r\n").await;
    chunked
        .write_all(&[b"800001\r\n", &block.witness[..], b"x\r\n0\r\n\r\n"].concat())
        .await
        .unwrap();
    assert_eq!(read_response(&mut chunked).await.status, 413);
    // An upload that is cut short signs nothing.
    let mut truncated = network[0].send_head(&request_line, "Content-Length: 100\r\n").await;
    truncated.write_all(b"partial").await.unwrap();
    drop(truncated);

    assert_eq!(send_witness(0, &block.witness).await, (200, None));
    assert_eq!(send_witness(0, &block.witness).await, (200, None));
    assert_eq!(send_witness(0, b"other").await, (409, Some(true)));
    network[0].client.put_finalized(2).await.unwrap();
    assert_eq!(
        network[0].publish_witness(&Block::generate(2, 10)).await.unwrap_err().status(),
        Some(409)
    );
}

#[tokio::test]
async fn signs_one_of_several_concurrent_witnesses_for_a_block() {
    let network = Network::start_line(1).await;
    let blocks: Vec<_> = (1..=8).map(|witness_len| Block::generate(1, witness_len)).collect();
    let results = futures_util::future::join_all(
        blocks.iter().map(|block| network[0].publish_witness(block)),
    )
    .await;
    let conflicts = results
        .iter()
        .filter(|result| result.as_ref().is_err_and(|error| error.status() == Some(409)));
    assert_eq!(conflicts.count(), 7);
    network[0].assert_delivers(&blocks[results.iter().position(Result::is_ok).unwrap()]).await;
}

#[tokio::test]
async fn takes_chain_state_before_it_is_ready_and_holds_witness_calls() {
    let mut network = Network::create_line(2);
    network[1].start().await;
    let (node, block) = (&network[1], Block::generate(5, 1000));
    assert_eq!(node.send_request("GET /readyz", "").await.json["waiting_for"], "schedule");
    node.client.put_schedule(&build_schedule()).await.unwrap();
    node.client.put_finalized(2).await.unwrap();
    node.post_header(&block).await;
    assert_eq!(node.send_request("GET /readyz", "").await.json["waiting_for"], "peers");
    assert_eq!(
        node.read_witness(&block, Duration::from_millis(50)).await.unwrap_err().status(),
        Some(503)
    );

    let (producer, validator) = network.nodes.split_at_mut(1);
    let publish = async {
        producer[0].start_ready().await;
        producer[0].publish_witness(&block).await.unwrap();
    };
    let (bytes, ()) = tokio::join!(validator[0].read_witness(&block, TIMEOUT), publish);
    assert_eq!(bytes.unwrap(), block.witness);
}

#[tokio::test]
async fn ends_a_wait_when_the_header_names_another_producer() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 1000));
    node.publish_witness(&block).await.unwrap();
    let headers = [Header { producer: PublicKey([1; 32]), ..block.get_header() }];
    let read = tokio::time::timeout(TIMEOUT, node.read_witness(&block, 10 * TIMEOUT));
    let (result, _) = tokio::join!(read, node.client.post_headers(&headers));
    let error = result.unwrap().unwrap_err();
    assert_eq!((error.state(), error.is_retryable()), (Some(WitnessState::HeaderMismatch), true));
}

#[tokio::test]
async fn streams_verified_bytes_early_and_aborts_if_the_rest_never_comes() {
    let mut network = Network::create_line(2);
    let peer = TestPeer::create_admitted(&mut network[1]);
    network.start_all().await;
    let (node, block) = (&network[1], Block::generate(1, 3 * CHUNK_LEN));
    let (announcement, chunks) = block.sign(&get_producer_key());
    node.post_header(&block).await;
    let mut connection = peer.join_node(node).await;
    connection.send_announcement(&announcement).await;
    connection.serve_chunks(&announcement, vec![chunks[2].to_raw(), chunks[0].to_raw()]).await;
    let request_line = format!("GET {}?stream=true&timeout_ms=100", block.get_witness_path());
    let mut received = Vec::new();
    wait_until("a streamed response starts", async || {
        let mut stream = node.send_head(&request_line, "").await;
        read_head(&mut stream).await.starts_with("http/1.1 200")
            && stream.read_to_end(&mut received).await.is_ok()
    })
    .await;
    assert!(received == block.witness[..CHUNK_LEN], "{} bytes were received", received.len());
    assert_eq!(node.read_witness(&block, Duration::ZERO).await.unwrap_err().status(), Some(404));
}

#[tokio::test]
async fn serves_others_while_clients_stall_and_completes_their_evicted_witness() {
    let mut network = Network::create_line(2);
    network[1].config.storage.memory_cache_mib = 16;
    network.start_all().await;
    let first = Block::generate(1, 12 << 20);
    network[0].publish_witness(&first).await.unwrap();
    network[1].assert_delivers(&first).await;
    let mut stalled_reads = Vec::new();
    for _ in 0..8 {
        let mut stream =
            network[1].send_head(&format!("GET {}", first.get_witness_path()), "").await;
        assert!(read_head(&mut stream).await.starts_with("http/1.1 200"));
        stalled_reads.push(stream);
    }
    let _stalled_events = network[1].send_head("GET /v1/events", "").await;
    let upload_line = format!("PUT {}", Block::generate(99, 1).get_witness_path());
    let _stalled_upload = network[0].send_head(&upload_line, "Content-Length: 1000000\r\n").await;

    for height in 2..=4 {
        let block = Block::generate(height, 12 << 20);
        network[0].publish_witness(&block).await.unwrap();
        network[1].assert_delivers(&block).await;
    }
    let is_evicted =
        async || network[1].client.get_status().await.unwrap().counters.bodies_evicted > 0;
    wait_until("the first witness is evicted", is_evicted).await;
    let mut received = vec![0; first.witness.len()];
    stalled_reads[0].read_exact(&mut received).await.unwrap();
    assert!(received == first.witness);
}

#[tokio::test]
async fn ends_a_stalled_upload_that_holds_the_memory_budget() {
    let network = Network::start_line(1).await;
    let request_line = format!("PUT {}", Block::generate(1, 1).get_witness_path());
    let headers = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", 128 << 20);
    let mut stalled = network[0].send_head(&request_line, &headers).await;
    assert!(read_head(&mut stalled).await.starts_with("http/1.1 100"));
    network[0].publish_witness(&Block::generate(2, 1000)).await.unwrap();
    let response = read_response(&mut stalled).await;
    assert_eq!((response.status, response.json["signed"].as_bool()), (408, Some(false)));
}

#[tokio::test]
async fn keeps_the_memory_cap_when_future_heights_are_published_in_a_burst() {
    let mut network = Network::create_line(2);
    network[0].config.storage.memory_cache_mib = 4;
    network.start_all().await;
    let blocks: Vec<_> = (100..112).map(|height| Block::generate(height, 1 << 20)).collect();
    network[0].post_header(&Block::generate(1, 1)).await;
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        let metrics = network[0].client.get_metrics().await.unwrap();
        let used =
            metrics.lines().find_map(|line| line.strip_prefix("witness_relay_memory_cache_bytes "));
        assert!(
            used.unwrap().parse::<u64>().unwrap() <= 4 << 20,
            "{used:?} at height {}",
            block.height
        );
    }
    network[1].assert_delivers(&blocks[11]).await;
}

#[tokio::test]
async fn resumes_events_and_reports_a_gap_after_a_restart() {
    let mut network = Network::start_line(1).await;
    let block = Block::generate(1, 1000);
    let mut events = network[0].client.open_events(None).await.unwrap();
    network[0].publish_witness(&block).await.unwrap();
    network[0].assert_delivers(&block).await;
    network[0].client.post_verdict(1, block.hash, Verdict::Invalid).await.unwrap();
    let mut history = Vec::new();
    while !matches!(history.last(), Some((_, RelayEvent::Evidence(_)))) {
        history.push(events.next().await.unwrap().unwrap());
    }
    assert!(history.iter().any(|(_, event)| matches!(event, RelayEvent::Commitment(_))));
    assert!(history.iter().any(|(_, event)| matches!(event, RelayEvent::State(_))));
    let resumed = network[0].client.open_events(Some(&history[0].0)).await.unwrap();
    let resumed: Vec<_> = resumed.take(history.len() - 1).map(Result::unwrap).collect().await;
    assert_eq!(resumed, history[1..]);

    // The open event stream does not hold up the stop.
    let instance = network[0].client.get_instance();
    network[0].stop().await;
    network[0].start().await;
    assert_ne!(network[0].client.get_instance(), instance);
    let mut events = network[0].client.open_events(Some(&history[0].0)).await.unwrap();
    assert_eq!(events.next().await.unwrap().unwrap().1, RelayEvent::Gap {});
}
