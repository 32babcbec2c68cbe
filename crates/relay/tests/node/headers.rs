//! A header's `witness_root`, and its storage, through the API.

use std::fs;
use std::time::Duration;

use witness_client::types::{Header, PostedHeader, WitnessState};
use witness_commitment::{CHUNK_LEN, Hash};

use crate::signer::try_publish;
use crate::support::http::read_head;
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
    let peer = TestPeer::create_admitted(&mut network[1]);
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

#[tokio::test]
async fn read_names_the_signed_root_that_an_earlier_header_has_rejected() {
    let (mut network, block) = (Network::create_line(2), Block::generate(1, 10));
    network.start_all().await;
    post_root(&network[1], &block.with_other_witness()).await;
    network[0].publish_witness(&block).await.unwrap();
    let expected = format!("the producer has signed witness_root {}", blake3::hash(&block.witness));
    wait_until("the error names the signed root", async || {
        let error = network[1].read_witness(&block, Duration::from_millis(50)).await.unwrap_err();
        assert_eq!(error.state(), Some(WitnessState::AwaitingCommitment));
        error.to_string().contains(&expected)
    })
    .await;
}

/// The relay loses its disk, and its only reachable peer offers the other side of an equivocation.
#[tokio::test]
async fn relay_with_a_lost_disk_delivers_only_the_root_that_was_read_and_needs_no_catch_up() {
    let (mut network, block) = (Network::create_line(2), Block::generate(1, 10));
    let peer = TestPeer::create_admitted(&mut network[1]);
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

#[tokio::test]
async fn read_needs_no_header_again_after_a_stop_or_after_a_later_write_and_a_crash() {
    let mut network = Network::start_line(2).await;
    for (height, is_crash) in [(2, false), (3, true)] {
        let block = Block::generate(height, 10);
        network[0].publish_witness(&block).await.unwrap();
        let node = &mut network[1];
        node.assert_delivers(&block).await;
        if is_crash {
            node.client.put_finalized(1).await.unwrap();
            node.kill().await;
        } else {
            node.stop().await;
        }
        node.start().await;
        assert_eq!(node.read_witness(&block, TIMEOUT).await.unwrap(), block.witness);
        assert_eq!(node.client.get_status().await.unwrap().header_height, None);
    }
}

#[tokio::test]
async fn header_releases_a_witness_while_nothing_can_be_written_and_is_stored_later() {
    let (mut network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    let node = &mut network[0];
    node.publish_witness(&block).await.unwrap();
    node.set_disk_full(true);
    node.assert_delivers(&block).await;
    // No other record follows, so only the header's own timeout starts this write.
    let has_warning = async || {
        let warnings = node.client.get_status().await.unwrap().warnings;
        warnings.iter().any(|warning| warning.contains("cannot write"))
    };
    wait_until("the header's write has failed", has_warning).await;
    node.set_disk_full(false);
    wait_until("the header is written", async || !has_warning().await).await;
    node.kill().await;
    node.start().await;
    assert_eq!(node.read_witness(&block, TIMEOUT).await.unwrap(), block.witness);
}

#[tokio::test]
async fn crash_does_not_restore_a_header_whose_root_was_corrected() {
    let (mut network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    let node = &mut network[0];
    node.post_header(&block).await;
    node.publish_witness(&block).await.unwrap();
    post_root(node, &block.with_other_witness()).await;
    node.kill().await;
    node.start().await;
    assert_read_conflicts(node, &block).await;
}

#[tokio::test]
async fn backlog_of_headers_is_finalized_whole_or_not_at_all() {
    let network = Network::start_line(1).await;
    let (client, first) = (&network[0].client, Block::generate(1, 10).get_header());
    client
        .post_headers(&Vec::from_iter((1..=5000).map(|height| Header { height, ..first })))
        .await
        .unwrap();
    let get_finalized_height = async || client.get_chain().await.unwrap().view.finalized_height;
    let error = client.put_finalized(u64::MAX).await.unwrap_err();
    assert_eq!(
        (error.code(), get_finalized_height().await),
        (Some("finality_above_schedule"), None)
    );
    client.put_finalized(4000).await.unwrap();
    assert_eq!(get_finalized_height().await, Some(4000));
}

/// Returns headers for the heights 1 to `count`, of which the first is that of `block`.
fn build_headers(block: &Block, count: u64) -> Vec<PostedHeader> {
    (1..=count).map(|height| Header { height, ..block.get_header() }.into()).collect()
}

#[tokio::test]
async fn refused_view_applies_none_of_its_many_headers() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    network[0].publish_witness(&block).await.unwrap();
    let view = build_view(0, Some(u64::MAX));
    let result = network[0].client.put_chain_with_headers(view, build_headers(&block, 3000)).await;
    assert_eq!(result.unwrap_err().code(), Some("finality_above_schedule"));
    assert_eq!(network[0].get_state(&block).await, Some(WitnessState::AwaitingHeader));
}

#[tokio::test]
async fn view_applies_wholly_although_its_handler_is_cancelled() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    let (node, mut body) = (&network[0], serde_json::json!(build_view(0, Some(5000))));
    body["headers"] = serde_json::json!(build_headers(&block, 30_000));
    let body = body.to_string();
    let head = format!(
        "Request-Sequence: 1/1\r\nContent-Type: application/json\r\nContent-Length: {}\r\n",
        body.len()
    );
    let mut stream = node.send_head("PUT /v1/chain", &head).await;
    tokio::io::AsyncWriteExt::write_all(&mut stream, body.as_bytes()).await.unwrap();
    let get_status = async || node.client.get_status().await.unwrap();
    wait_until("a header has applied", async || get_status().await.header_height.is_some()).await;
    read_head(&mut node.send_head("GET /v1/status", "Request-Sequence: 1/2\r\n").await).await;
    drop(stream);
    let has_last_header = async || get_status().await.header_height == Some(30_000);
    wait_until("the last header has applied", has_last_header).await;
    assert_eq!(get_status().await.finalized_height, Some(5000));
}

#[tokio::test]
async fn repeat_of_a_failed_correction_succeeds_only_when_it_is_durable() {
    let mut network = Network::start_line(1).await;
    let node = &mut network[0];
    let blocks = [1, 2].map(|height| Block::generate(height, 100));
    for block in &blocks {
        node.publish_witness(block).await.unwrap();
        node.assert_delivers(block).await;
    }
    node.client.put_finalized(0).await.unwrap();
    node.set_disk_full(true);
    let corrections =
        blocks.each_ref().map(|it| PostedHeader::new(it.get_header(), Some(Hash([7; 32]))));
    let error = node.client.post_headers_with_roots(&corrections[..1]).await.unwrap_err();
    assert_eq!(error.status(), Some(507));
    let mut view = serde_json::to_value(build_view(0, None)).unwrap();
    view["headers"] = serde_json::to_value(&corrections[1..]).unwrap();
    assert_eq!(node.send_request("PUT /v1/chain", view.to_string().as_bytes()).await.status, 507);
    for correction in corrections {
        let result = node.client.post_headers_with_roots(&[correction]).await;
        assert_eq!(result.map_err(|error| error.status()), Err(Some(507)));
    }
    // Any other header needs no disk.
    node.post_header(&Block::generate(3, 1)).await;

    node.set_disk_full(false);
    let post_corrections = async || node.client.post_headers_with_roots(&corrections).await.is_ok();
    wait_until("the corrections are stored", post_corrections).await;
    node.kill().await;
    node.start_ready().await;
    for block in &blocks {
        assert_read_conflicts(node, block).await;
    }
}

#[tokio::test]
async fn last_event_of_a_block_without_a_commitment_follows_finality() {
    use futures_util::StreamExt;
    use witness_client::types::RelayEvent;

    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(5, 1));
    let mut events = node.client.open_events(None).await.unwrap();
    let mut wait_for_state = async |expected| {
        let find_event = async {
            while !matches!(events.next().await.unwrap().unwrap().1,
                RelayEvent::State(change) if change.state == expected)
            {}
        };
        assert!(tokio::time::timeout(TIMEOUT, find_event).await.is_ok(), "no event has {expected}");
    };
    node.post_header(&block).await;
    // The first rollback removes the header, and the second one finds no trace of the block.
    node.roll_back(1).await;
    wait_for_state(WitnessState::AwaitingCommitment).await;
    node.roll_back(1).await;
    node.client.put_finalized(5).await.unwrap();
    wait_for_state(WitnessState::Pruned).await;
    node.roll_back(1).await;
    wait_for_state(WitnessState::AwaitingCommitment).await;
}

#[tokio::test]
async fn no_header_of_a_view_precedes_its_turns() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    let (node, mut view) = (&network[0], build_view(0, None));
    view.turns[0].version = 2;
    let (client, headers) = (&node.client, build_headers(&block, 30_000));
    let has_header = async || client.get_status().await.unwrap().header_height.is_some();
    tokio::select! {
        result = client.put_chain_with_headers(view.clone(), headers) => drop(result.unwrap()),
        () = wait_until("a header has applied", has_header) => {}
    }
    assert_eq!(client.get_chain().await.unwrap().view, view);
}

/// On a busy disk, a commit can take longer than a post waits.
async fn post_until_durable(node: &TestNode, block: &Block) {
    let header = serde_json::to_vec(&block.get_header()).unwrap();
    let is_durable =
        async || node.send_request("POST /v1/headers", &header).await.json["durable"] == true;
    wait_until("the header is durable", is_durable).await;
}

#[tokio::test]
async fn confirmed_header_survives_an_immediate_crash() {
    let mut network = Network::start_line(1).await;
    let node = &mut network[0];
    // On a busy machine, another write can precede the kill.
    for block in (1..=10).map(|height| Block::generate(height, 10)) {
        node.publish_witness(&block).await.unwrap();
        post_until_durable(node, &block).await;
        node.kill().await;
        node.start_ready().await;
        let is_lost = node.get_state(&block).await == Some(WitnessState::AwaitingHeader);
        node.assert_delivers(&block).await;
        assert!(!is_lost, "the crash has lost a confirmed header");
    }
}

#[tokio::test]
async fn view_applies_wholly_or_not_at_all_across_a_crash() {
    const HEIGHT: u64 = 10_000;
    let get_finalized_height =
        async |node: &TestNode| node.client.get_chain().await.unwrap().view.finalized_height;
    // On a busy machine, the last step can precede the kill.
    for _ in 0..20 {
        let mut network = Network::start_line(1).await;
        let (node, headers) = (&mut network[0], build_headers(&Block::generate(1, 10), HEIGHT));
        node.client.post_headers_with_roots(&headers).await.unwrap();
        let (client, view) = (node.client.clone(), build_view(0, Some(HEIGHT)));
        let request = tokio::spawn(async move { client.put_chain(&view).await });
        // The first step is durable once the second is visible.
        while get_finalized_height(node).await < Some(2000) {
            assert!(!request.is_finished() || get_finalized_height(node).await == Some(HEIGHT));
        }
        node.kill().await;
        let is_confirmed = request.await.unwrap().is_ok();
        node.start().await;
        let height = get_finalized_height(node).await;
        assert!(height <= Some(HEIGHT) && (!is_confirmed || height == Some(HEIGHT)), "{height:?}");
        node.client.put_chain(&build_view(0, Some(HEIGHT))).await.unwrap();
        assert_eq!(get_finalized_height(node).await, Some(HEIGHT));
        assert!(height.is_none_or(|it| it == HEIGHT), "the crash has left a part of the view");
    }
}

#[tokio::test]
async fn post_of_a_header_reports_whether_it_is_durable() {
    let network = Network::start_line(1).await;
    post_until_durable(&network[0], &Block::generate(1, 10)).await;
    network[0].set_disk_full(true);
    for height in [2, 3] {
        let header = serde_json::to_vec(&Block::generate(height, 10).get_header()).unwrap();
        let response = network[0].send_request("POST /v1/headers", &header).await;
        assert_eq!((response.status, response.json["durable"].as_bool()), (200, Some(false)));
    }
}

#[tokio::test]
async fn start_completes_the_headers_of_an_interrupted_view_and_keeps_a_later_correction() {
    assert_start_completes_view(true).await;
}

#[tokio::test]
async fn start_completes_the_headers_of_a_view_that_a_stop_has_interrupted() {
    assert_start_completes_view(false).await;
}

async fn assert_start_completes_view(is_crash: bool) {
    const HEIGHT: u64 = 60_000;
    let mut network = Network::start_line(1).await;
    let blocks = [1, 2, 3].map(|height| Block::generate(height, 10));
    let (node, mut headers) = (&mut network[0], build_headers(&blocks[0], HEIGHT));
    headers.drain(1..3);
    for block in &blocks {
        node.publish_witness(block).await.unwrap();
    }
    headers.extend(blocks[1..].iter().map(|block| PostedHeader::from(block.get_header())));
    let client = node.client.clone();
    let request =
        tokio::spawn(
            async move { client.put_chain_with_headers(build_view(0, None), headers).await },
        );
    let has_header = async || node.get_state(&blocks[0]).await == Some(WitnessState::Available);
    wait_until("the first header has applied", has_header).await;
    post_root(node, &blocks[1].with_other_witness()).await;
    if is_crash {
        node.kill().await;
    } else {
        node.stop().await;
    }
    drop(request.await);
    // The second start finds what the first one has written.
    for _ in 0..2 {
        node.start_ready().await;
        assert_eq!(node.get_state(&blocks[2]).await, Some(WitnessState::Available));
        assert_read_conflicts(node, &blocks[1]).await;
        node.kill().await;
    }
}

#[tokio::test]
async fn rollback_does_not_interrupt_a_long_view() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    let (client, headers) = (&network[0].client, build_headers(&block, 30_000));
    let roll_back = async {
        let has_header = async || client.get_status().await.unwrap().header_height.is_some();
        wait_until("a header has applied", has_header).await;
        client.put_chain(&build_view(1, Some(0))).await.unwrap();
    };
    let (result, ()) =
        tokio::join!(client.put_chain_with_headers(build_view(0, None), headers), roll_back);
    assert_eq!(result.unwrap().view.epoch, 0);
    assert_eq!(client.get_chain().await.unwrap().view.epoch, 1);
}

#[tokio::test]
async fn rollback_waits_for_no_steps_of_a_long_view() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 10));
    let (client, headers) = (&network[0].client, build_headers(&block, 60_000));
    let mut view = build_view(0, None);
    (view.turns[0].last_height, view.turns[0].version) = (60_000, 2);
    client.put_chain_with_headers(view, headers).await.unwrap();
    let count_commits = async || {
        let metrics = client.get_metrics().await.unwrap();
        let mut lines = metrics.lines();
        let count = lines.find_map(|it| it.strip_prefix("witness_relay_fsync_seconds_count "));
        count.unwrap().parse::<u64>().unwrap()
    };
    let roll_back = async {
        let has_finality = async || client.get_status().await.unwrap().finalized_height.is_some();
        wait_until("the first step has applied", has_finality).await;
        let previous_count = count_commits().await;
        client.put_chain(&build_view(1, Some(0))).await.unwrap();
        count_commits().await - previous_count
    };
    let (result, commit_count) = tokio::join!(client.put_finalized(60_000), roll_back);
    result.unwrap();
    // The finality has 58 steps.
    assert!(commit_count < 30, "the rollback has waited for {commit_count} commits");
}
