//! After a new epoch, no state of the abandoned branch obstructs the new one, and none returns.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use witness_client::types::{ChainView, ScheduleUpdate, WaitingFor, WitnessState};
use witness_commitment::{Hash, SecretKey};

use crate::chain::{create_with_sentry, has_warning};
use crate::diagnosis::run_command;
use crate::signer::try_publish;
use crate::support::http::{read_head, read_response};
use crate::support::*;

/// Gives all heights of `build_schedule` to another producer.
pub fn build_failover() -> ScheduleUpdate {
    let mut update = ScheduleUpdate { version: 2, ..build_schedule() };
    update.turns[0].producer = SecretKey::from_bytes([1; 32]).get_public_key();
    update
}

pub async fn get_view(node: &TestNode) -> ChainView {
    node.client.get_chain().await.unwrap().view
}

async fn wait_for_view(node: &TestNode, expected: &ChainView) {
    wait_until(&format!("the view is {expected:?}"), async || get_view(node).await == *expected)
        .await;
}

async fn start_with_trusting_sentry() -> Network {
    let mut network = create_with_sentry();
    network[1].config.network.trusted_peers = vec![network[0].identity];
    network.start_all().await;
    network
}

#[tokio::test]
async fn witnesses_of_a_stalled_branch_stay_and_leave_room_for_the_new_one() {
    let node = &mut Network::create(1).nodes.remove(0);
    node.config.storage.unfinalized_limit_mib = 1;
    node.config.storage.disk_cache_mib = Some(1);
    node.start_ready().await;
    let generate_block =
        |height, branch| Block { hash: Hash([branch; 32]), ..Block::generate(height, 400 << 10) };
    let mut blocks = Vec::new();
    node.client.put_finalized(1).await.unwrap();
    for branch in 1..=3 {
        for block in [2, 3].map(|height| generate_block(height, branch)) {
            node.publish_witness(&block).await.unwrap();
            blocks.push(block);
        }
        assert_eq!(try_publish(node, &generate_block(4, branch)).await.0, 507);
        node.roll_back(1).await;
        if branch == 2 {
            node.kill().await;
            node.start_ready().await;
        }
        node.client.check_readiness().await.unwrap();
    }
    node.kill().await;
    node.start_ready().await;
    for block in &blocks {
        node.assert_delivers(block).await;
    }
}

/// Without the rollback, each of these publishes would be final, and the next one would evict it.
#[tokio::test]
async fn running_relay_keeps_own_witnesses_below_its_former_finality() {
    let node = &mut Network::create(1).nodes.remove(0);
    node.config.storage.disk_cache_mib = Some(1);
    node.start_ready().await;
    let blocks = [1, 2, 3, 4].map(|height| Block::generate(height, 600 << 10));
    node.publish_witness(&blocks[0]).await.unwrap();
    node.client.put_finalized(100).await.unwrap();
    node.client.get_status().await.unwrap();
    node.roll_back(0).await;
    for block in &blocks[1..] {
        node.publish_witness(block).await.unwrap();
    }
    node.kill().await;
    node.start_ready().await;
    for block in &blocks {
        node.assert_delivers(block).await;
    }
}

/// Repairs go by ascending height, so that of `formerly_final` would come first.
#[tokio::test]
async fn missing_witness_of_an_earlier_epoch_is_fetched_only_if_it_was_never_final() {
    let mut network = Network::start_line(2).await;
    let [formerly_final, never_final] = [1, 2].map(|height| Block::generate(height, 1000));
    for block in [&formerly_final, &never_final] {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    let node = &mut network[0];
    node.client.put_finalized(1).await.unwrap();
    // The second rollback finds neither of them final.
    node.roll_back(0).await;
    node.roll_back(0).await;
    node.kill().await;
    let directory = node.get_data_directory().join("bodies");
    fs::remove_dir_all(&directory).unwrap();
    node.start_ready().await;
    node.wait_for_body_file(&never_final).await;
    let mut paths = list_files(&directory);
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "own"));
    assert_eq!(paths.len(), 1, "{paths:?}");
}

#[tokio::test]
async fn emptied_relay_signs_below_its_former_finality_but_no_second_witness() {
    let node = &mut Network::create(1).nodes.remove(0);
    let block = Block::generate(6, 10);
    node.start_ready().await;
    node.client.put_finalized(5).await.unwrap();
    node.publish_witness(&block).await.unwrap();
    node.stop().await;
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    node.start().await;
    node.roll_back(2).await;
    node.wait_until_ready().await;
    node.publish_witness(&Block::generate(3, 10)).await.unwrap();
    assert_eq!(try_publish(node, &block.with_other_witness()).await.1, "witness_conflict");
}

#[tokio::test]
async fn new_epoch_replaces_a_failover_with_any_version_durably() {
    let node = &mut Network::create(1).nodes.remove(0);
    node.start_ready().await;
    for version in 0..=2 {
        let failover = ScheduleUpdate { version: 2, ..build_failover() };
        let abandoned = ChainView::from_schedule(2 * version + 1, &failover);
        node.client.put_chain(&abandoned).await.unwrap();
        node.client.with_epoch(abandoned.epoch).put_finalized(100).await.unwrap();
        let mut view = build_view(abandoned.epoch + 1, Some(5));
        view.turns[0].version = version;
        assert_eq!(node.client.put_chain(&view).await.unwrap().view, view);
        node.publish_witness(&Block::generate(6 + version, 10)).await.unwrap();
        node.kill().await;
        node.start().await;
        assert_eq!(get_view(node).await, view);
    }
}

#[tokio::test]
async fn call_with_another_epoch_is_refused_and_changes_nothing() {
    let (mut network, block) = (Network::start_line(1).await, Block::generate(7, 10));
    let node = &mut network[0];
    node.roll_back(1).await;
    let publish = format!("PUT {}", block.get_witness_path());
    let calls = [
        ("PUT /v1/schedule", json!(build_failover())),
        ("PUT /v1/finalized", json!({ "height": 9 })),
        ("POST /v1/headers", json!(block.get_header())),
        ("POST /v1/headers", json!([])),
        (&publish, json!("witness")),
    ];
    for (query, code) in
        [("", "stale_epoch"), ("?epoch=0", "stale_epoch"), ("?epoch=2", "unknown_epoch")]
    {
        // A publish has no default epoch.
        for (call, body) in &calls[..calls.len() - usize::from(query.is_empty())] {
            let response = node.send_request(&format!("{call}{query}"), body.to_string()).await;
            let Value::Object(error) = response.json else { panic!("{call}{query}") };
            assert_eq!(response.status, 409, "{call}{query}");
            assert_eq!((&error["code"], &error["epoch"]), (&json!(code), &json!(1)));
        }
    }
    let error = node.client.put_chain(&build_view(0, Some(9))).await.unwrap_err();
    assert!(error.status() == Some(409) && !error.is_retryable(), "{error}");
    assert_eq!(get_view(node).await, build_view(1, Some(1)));
    assert_eq!(node.client.get_status().await.unwrap().header_height, None);
    assert_eq!(node.get_state(&block).await, Some(WitnessState::AwaitingCommitment));
}

#[tokio::test]
async fn upload_that_a_rollback_overtakes_is_not_signed() {
    let (mut network, block) = (Network::start_line(1).await, Block::generate(7, 10));
    let node = &mut network[0];
    let request_line = format!("PUT {}?epoch=0", block.get_witness_path());
    let headers = "Content-Length: 10\r\nExpect: 100-continue\r\n";
    let mut stream = node.send_head(&request_line, headers).await;
    assert!(read_head(&mut stream).await.contains("100 continue"));
    node.roll_back(1).await;
    stream.write_all(&block.witness).await.unwrap();
    let error = read_response(&mut stream).await.json;
    assert_eq!((&error["code"], &error["signed"]), (&json!("stale_epoch"), &json!(false)));
    node.publish_witness(&block.with_other_witness()).await.unwrap();
}

#[tokio::test]
async fn rollback_withdraws_the_headers_above_finality_and_keeps_the_choices() {
    let mut network = Network::start_line(2).await;
    let [kept, abandoned] = [1, 2].map(|height| Block::generate(height, 1000));
    for block in [&kept, &abandoned] {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    for node in &mut network.nodes {
        node.client.put_finalized(2).await.unwrap();
        node.roll_back(1).await;
    }
    let node = &network[1];
    assert_eq!(node.read_witness(&kept, Duration::ZERO).await.unwrap(), kept.witness);
    assert_eq!(node.get_state(&abandoned).await, Some(WitnessState::AwaitingHeader));
    assert_eq!(node.client.get_status().await.unwrap().tip_height, Some(1));
    node.assert_delivers(&abandoned).await;
    network[0].wait_until_ready().await;
    let response = try_publish(&network[0], &abandoned.with_other_witness()).await;
    assert_eq!(response, (409, "witness_conflict".to_owned(), Some(true)));
    let sibling = Block { hash: Hash([7; 32]), ..Block::generate(2, 2000) };
    network[0].publish_witness(&sibling).await.unwrap();
    node.assert_delivers(&sibling).await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn sentry_follows_the_new_epoch_of_its_trusted_peer() {
    let mut network = start_with_trusting_sentry().await;
    network[0].client.put_schedule(&build_failover()).await.unwrap();
    network[0].client.put_finalized(10).await.unwrap();
    wait_for_view(&network[1], &get_view(&network[0]).await).await;
    network[0].roll_back(5).await;
    wait_for_view(&network[1], &build_view(1, Some(5))).await;
    let block = Block::generate(6, 200_000);
    network[0].wait_until_ready().await;
    network[0].publish_witness(&block).await.unwrap();
    network[2].assert_delivers(&block).await;
}

#[tokio::test]
async fn trusted_peer_in_an_earlier_epoch_changes_nothing_at_its_sentry() {
    let mut network = start_with_trusting_sentry().await;
    network[0].stop().await;
    network[1].roll_back(50).await;
    network[1].kill().await;
    network[0].start().await;
    network[0].client.put_schedule(&build_failover()).await.unwrap();
    network[0].client.put_finalized(100).await.unwrap();
    network[0].post_header(&Block::generate(101, 1)).await;
    network[1].start().await;
    let warning = "epoch 0 is below the relay's epoch 1";
    wait_until("the sentry warns", async || has_warning(&network[1], warning).await).await;
    assert_eq!(get_view(&network[1]).await, build_view(1, Some(50)));
    assert_eq!(network[1].client.get_status().await.unwrap().header_height, None);

    // The peer has missed this failover of the new branch, and must not undo it.
    network[1].client.put_schedule(&build_failover()).await.unwrap();
    network[0].roll_back(55).await;
    let expected = ChainView::from_schedule(1, &build_failover());
    wait_for_view(&network[1], &ChainView { finalized_height: Some(55), ..expected }).await;
    assert!(!has_warning(&network[1], warning).await);
}

#[tokio::test]
async fn operator_undoes_a_wrong_finality_within_the_schedule() {
    let (mut network, block) = (Network::start_line(1).await, Block::generate(96, 10));
    let node = &mut network[0];
    node.post_header(&Block::generate(95, 1)).await;
    node.client.put_finalized(97).await.unwrap();
    // A read of an older block shows no mistake.
    node.post_header(&Block::generate(50, 1)).await;
    assert!(!has_warning(node, "finalized_height").await);
    node.post_header(&block).await;
    assert!(has_warning(node, "finalized_height 97 is above the highest header").await);

    let (exit_code, output) = run_command(node, "chain show --json");
    assert_eq!(exit_code, 0);
    let shown: ChainView = serde_json::from_str(&output).unwrap();
    let view = ChainView { epoch: 1, finalized_height: Some(95), ..shown };
    let misspelled = json!(view).to_string().replace("finalized", r"\u001b[1m");
    let with_same_epoch = json!(ChainView { epoch: 0, ..view.clone() }).to_string();
    for (text, expected_code, expected) in [
        (misspelled, 1, "unknown field ` [1m_height`"),
        (with_same_epoch, 1, "finalized_height stays at 97: only an epoch above 0"),
        (json!(view).to_string(), 0, "95"),
    ] {
        fs::write(node.directory.join("view.json"), text).unwrap();
        let (exit_code, output) = run_command(node, "chain apply view.json");
        assert!(exit_code == expected_code && output.contains(expected), "{output}");
    }
    assert_eq!(get_view(node).await, build_view(1, Some(95)));
    assert!(!has_warning(node, "finalized_height").await);
    node.publish_witness(&block).await.unwrap();

    fs::write(node.directory.join("schedule.json"), json!(build_failover()).to_string()).unwrap();
    assert_eq!(run_command(node, "schedule apply schedule.json").0, 5);
    assert_eq!(run_command(node, "schedule apply schedule.json --epoch 1").0, 0);
}

#[tokio::test]
async fn relay_is_not_ready_while_a_new_epoch_has_no_turns() {
    let network = Network::start_line(1).await;
    let client = network[0].client.with_epoch(1);
    client.put_chain(&ChainView { epoch: 1, ..ChainView::default() }).await.unwrap();
    let status = client.get_status().await.unwrap();
    assert_eq!((status.ready, status.waiting_for), (false, Some(WaitingFor::Schedule)));
    client.put_schedule(&build_schedule()).await.unwrap();
    network[0].wait_until_ready().await;
}
