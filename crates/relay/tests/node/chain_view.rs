//! `PUT /v1/chain` within one epoch, and a publish that names its producer.

use serde_json::json;
use witness_client::types::{ChainView, VersionedTurn};
use witness_commitment::SecretKey;

use crate::chain::has_warning;
use crate::rollbacks::{build_failover, get_view};
use crate::support::*;

#[tokio::test]
async fn view_merges_overlapping_versions_and_survives_a_crash() {
    let node = &mut Network::create(1).nodes.remove(0);
    node.start().await;
    assert_eq!(get_view(node).await, ChainView::default());
    let base = build_schedule().list_versioned_turns()[0];
    let failover = VersionedTurn { first_height: 50, ..build_failover().list_versioned_turns()[0] };
    let view = ChainView {
        turns: vec![failover, base],
        roster_version: Some(0),
        ..build_view(0, Some(7))
    };
    let body = node.client.put_chain(&view).await.unwrap();
    let turns = vec![VersionedTurn { last_height: 49, ..base }, failover];
    let expected = ChainView { turns, ..view };
    assert_eq!((&body.view, &body.not_applied[..]), (&expected, &[][..]));

    let body = node.client.put_chain(&build_view(0, Some(6))).await.unwrap();
    assert_eq!((&body.view, &body.not_applied[..]), (&expected, &[failover][..]));
    node.kill().await;
    node.start().await;
    assert_eq!(get_view(node).await, expected);
}

#[tokio::test]
async fn refused_view_changes_nothing() {
    let network = Network::start_line(1).await;
    let node = &network[0];
    let other_turn = build_failover().list_versioned_turns()[0];
    let with_turn = |epoch, turn| ChainView { turns: vec![turn], ..build_view(epoch, Some(7)) };
    let mut with_unknown_field = json!(build_view(1, None));
    with_unknown_field["turns"][0]["weight"] = json!(1);
    let above_schedule = ChainView { finalized_height: Some(10_001), ..with_turn(0, other_turn) };
    for (call, body, expected_code) in [
        ("finalized", json!({ "height": 9_500_000 }), "finality_above_schedule"),
        ("chain", json!(above_schedule), "finality_above_schedule"),
        ("chain", json!(ChainView::from_finality(1, 7)), "finality_above_schedule"),
        (
            "chain",
            json!(with_turn(0, VersionedTurn { version: 1, ..other_turn })),
            "schedule_conflict",
        ),
        (
            "chain",
            json!(with_turn(1, VersionedTurn { last_height: 0, ..other_turn })),
            "invalid_request",
        ),
        ("chain", json!({ "turns": [] }), "invalid_request"),
        ("chain", json!(build_view(1 << 53, None)), "invalid_request"),
        ("chain", with_unknown_field, "invalid_request"),
    ] {
        let response = node.send_request(&format!("PUT /v1/{call}"), body.to_string()).await;
        assert_eq!(response.json["code"], expected_code, "{body}");
        assert_eq!(get_view(node).await, build_view(0, None), "{body}");
    }
    node.client.put_finalized(10_000).await.unwrap();
}

#[tokio::test]
async fn publish_is_signed_only_by_the_producer_that_it_names() {
    let node = &mut Network::create(1).nodes.remove(0);
    let successor = SecretKey::from_bytes([1; 32]);
    witness_relay::keys::write_key_file(&node.directory.join("successor.key"), &successor).unwrap();
    node.config.producer_key_files.push("successor.key".into());
    node.start_ready().await;
    let block = Block::generate(1, 10);
    let publish_as = async |producer| {
        let request_line = format!("PUT {}?producer={producer}", block.get_witness_path());
        node.send_request(&request_line, &block.witness).await
    };
    for (producer, is_retryable) in [(successor.get_public_key(), true), (node.identity, false)] {
        let error = publish_as(producer).await.json;
        let fields = ["code", "retryable", "signed"].map(|name| error[name].clone());
        assert_eq!(fields, [json!("not_scheduled"), json!(is_retryable), json!(false)]);
    }
    node.client.put_schedule(&build_failover()).await.unwrap();
    let commitment = publish_as(successor.get_public_key()).await.json;
    assert_eq!(commitment["producer"], json!(successor.get_public_key()));
}

#[tokio::test]
async fn response_has_the_roster_version_if_there_is_a_roster() {
    for (mut network, expected) in
        [(Network::create(1), None), (Network::create_managed(1, &["eu"]), Some("1"))]
    {
        network[0].start().await;
        let head = network[0].send_request("GET /v1/unknown", "").await.head;
        let version = head.lines().find_map(|line| line.strip_prefix("relay-roster-version: "));
        assert_eq!(version, expected);
    }
}

#[tokio::test]
async fn roster_version_above_the_roster_is_reported_until_a_new_epoch_corrects_it() {
    let mut network = Network::create_managed(1, &["eu"]);
    network.start_all().await;
    let node = &mut network[0];
    let warning = "roster_version 20 and the relay has version 1";
    node.client
        .put_chain(&ChainView { roster_version: Some(20), ..build_view(0, None) })
        .await
        .unwrap();
    assert!(has_warning(node, warning).await);
    node.kill().await;
    node.start().await;
    assert!(has_warning(node, warning).await);
    node.client
        .put_chain(&ChainView { roster_version: Some(1), ..build_view(1, None) })
        .await
        .unwrap();
    assert!(!has_warning(node, "roster_version").await);
    node.wait_until_ready().await;
}

#[tokio::test]
async fn view_has_its_own_limit_of_64_mib() {
    let network = Network::start_line(1).await;
    for (body_len, expected_status) in [(17 << 20, 200), ((64 << 20) + 1, 413)] {
        let mut body = json!(build_view(0, None)).to_string().into_bytes();
        body.resize(body_len, b' ');
        assert_eq!(network[0].send_request("PUT /v1/chain", body).await.status, expected_status);
    }
}

#[tokio::test]
async fn post_neither_waits_for_the_headers_of_a_view_nor_is_replaced_by_them() {
    use witness_client::types::{Header, PostedHeader, WitnessState};
    use witness_commitment::Hash;

    let network = Network::start_line(1).await;
    let (node, [block, last_block]) = (&network[0], [1, 2].map(|it| Block::generate(it, 10)));
    node.publish_witness(&block).await.unwrap();
    node.publish_witness(&last_block).await.unwrap();
    let build_header = |height| Header { height, ..block.get_header() }.into();
    let mut headers = Vec::from_iter((3..100_000).map(build_header));
    headers.push(PostedHeader::new(block.get_header(), Some(Hash([7; 32]))));
    headers.push(last_block.get_header().into());
    let put_view = node.client.put_chain_with_headers(build_view(0, None), headers);
    let post_header = async {
        let get_height = async || node.client.get_status().await.unwrap().header_height;
        wait_until("a header has applied", async || get_height().await.is_some()).await;
        let root = Hash(blake3::hash(&block.witness).into());
        let header = PostedHeader::new(block.get_header(), Some(root));
        node.client.post_headers_with_roots(&[header]).await.unwrap();
        assert_eq!(node.get_state(&last_block).await, Some(WitnessState::AwaitingHeader));
    };
    tokio::join!(put_view, post_header).0.unwrap();
    for block in [&block, &last_block] {
        assert_eq!(node.get_state(block).await, Some(WitnessState::Available));
    }
}
