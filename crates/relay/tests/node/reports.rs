//! What the API reports about evidence, readiness, peers and signatures after faults.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::StreamExt;
use tokio::time::timeout;
use witness_client::types::{RelayEvent, ScheduleUpdate, Turn, Verdict, WitnessState};
use witness_commitment::SecretKey;

use crate::signer::{TestSigner, try_publish};
use crate::support::*;

async fn record_invalid_witness(node: &TestNode, height: u64) -> Block {
    let block = Block::generate(height, 100);
    node.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
    node.client.post_verdict(height, block.hash, Verdict::Invalid).await.unwrap();
    block
}

#[tokio::test]
async fn evidence_cursor_skips_nothing_after_a_lost_store() {
    let node = &mut Network::start_line(1).await.nodes.remove(0);
    record_invalid_witness(node, 1).await;
    let cursor = node.client.list_evidence(0, 10).await.unwrap()[0].id;
    node.kill().await;
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    node.start_ready().await;
    for height in [2, 3] {
        record_invalid_witness(node, height).await;
    }
    assert_eq!(node.client.list_evidence(cursor, 10).await.unwrap().len(), 2);
}

#[tokio::test]
async fn withdrawn_verdict_sends_one_gap_event() {
    let node = &Network::start_line(1).await.nodes.remove(0);
    let events = node.client.open_events(None).await.unwrap();
    let block = record_invalid_witness(node, 1).await;
    for verdict in [Verdict::Invalid, Verdict::Valid, Verdict::Error, Verdict::Invalid] {
        node.client.post_verdict(1, block.hash, verdict).await.unwrap();
    }
    record_invalid_witness(node, 2).await;
    let names = events.filter_map(async |event| match event.unwrap().1 {
        RelayEvent::Evidence(_) => Some("evidence"),
        RelayEvent::Gap {} => Some("gap"),
        _ => None,
    });
    let names: Vec<_> = timeout(TIMEOUT, names.take(3).collect()).await.unwrap();
    assert_eq!(names, ["evidence", "gap", "evidence"]);
}

#[tokio::test]
async fn observer_does_not_hide_that_no_peer_is_connected() {
    let mut network = Network::create(2);
    network[0].config.network.observer_slots = 1;
    network[1].config.network.peers = vec![network[0].get_peer_address()];
    network[0].start().await;
    assert!(!crate::chain::has_warning(&network[0], "no peer is connected").await, "standalone");
    network[0].stop().await;
    network[0].config.network.standalone = false;
    for node in &mut network.nodes {
        node.start().await;
    }
    let client = &network[0].client;
    let has_observer = async || client.list_peers().await.unwrap().iter().any(|it| it.connected);
    wait_until("the observer is connected", has_observer).await;
    let status = client.get_status().await.unwrap();
    assert_eq!(status.connected_peer_count, 0);
    assert!(status.warnings.iter().any(|it| it.contains("no peer is connected")));
}

#[tokio::test]
async fn missing_commitment_of_a_successor_is_retryable() {
    let node = &Network::start_line(1).await.nodes.remove(0);
    let block = Block::generate(1, 100);
    node.publish_witness(&block).await.unwrap();
    let mut failover = build_schedule();
    failover.version = 2;
    failover.turns[0].producer = SecretKey::from_bytes([0xbb; 32]).get_public_key();
    node.client.put_schedule(&failover).await.unwrap();
    let error = node.client.get_commitment(1, block.hash).await.unwrap_err();
    assert_eq!((error.state(), error.is_retryable()), (Some(WitnessState::Descheduled), true));

    let block = Block::generate(2, 100);
    node.post_header(&block).await;
    let error = node.client.get_commitment(2, block.hash).await.unwrap_err();
    assert_eq!((error.state(), error.is_retryable()), (Some(WitnessState::HeaderMismatch), true));
}

#[tokio::test]
async fn signed_is_true_without_the_key_and_before_catch_up() {
    let (mut network, block) = (Network::start_line(2).await, Block::generate(1, 100));
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    let without_key = try_publish(&network[1], &block).await;
    for node in &mut network.nodes {
        node.kill().await;
    }
    // The key moves to a new volume, without its signing record.
    let node = &mut network[0];
    fs::create_dir(node.directory.join("new")).unwrap();
    fs::copy(node.directory.join("producer.key"), node.directory.join("new/producer.key")).unwrap();
    node.config.producer_key_files = vec!["new/producer.key".into()];
    node.config.data_directory = "new/data".into();
    // Without a record, `signed` would be true whatever catch-up has done.
    crate::durability::run_command(node, "key import --min-height 0").unwrap();
    node.start().await;
    let without_schedule = try_publish(node, &block).await;
    node.client.put_schedule(&build_schedule()).await.unwrap();
    let results = [without_key, without_schedule, try_publish(node, &block).await];
    let expected = [403, 503, 503].map(|status| (status, Some(true)));
    assert_eq!(results.map(|(status, _, signed)| (status, signed)), expected);
}

#[tokio::test]
async fn producer_that_cannot_sign_its_next_block_is_not_ready() {
    let mut network = Network::create(5);
    (1..5).for_each(|index| network.link_nodes(0, index));
    (2..5).for_each(|index| network.link_nodes(1, index));
    network.start_all().await;
    for node in &mut network.nodes {
        node.client.put_finalized(0).await.unwrap();
        node.kill().await;
    }
    for node in &mut network.nodes[..2] {
        node.start().await;
    }
    // The peer of a forced relay accepts blocks, but does not sign.
    network[1].client.force_readiness().await.unwrap();
    let node = &network[0];
    let block = Block::generate(1, 100);
    wait_until("the relay accepts blocks", async || node.get_state(&block).await.is_some()).await;
    assert_eq!(try_publish(node, &block).await.1, "not_ready");
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);

    node.client.force_readiness().await.unwrap();
    let status = node.client.get_status().await.unwrap();
    assert!(
        status.ready && status.warnings.iter().any(|it| it.contains("cannot sign at height 1"))
    );
}

#[tokio::test]
async fn commitment_that_only_serves_a_peer_sends_no_event() {
    let network = Network::start_line(3).await;
    network[1].client.put_finalized(10).await.unwrap();
    let events = network[1].client.open_events(None).await.unwrap();
    for block in [1, 11].map(|height| Block::generate(height, 100)) {
        network[0].publish_witness(&block).await.unwrap();
        network[2].assert_delivers(&block).await;
    }
    let heights = events.filter_map(async |event| match event.unwrap().1 {
        RelayEvent::Commitment(body) => Some(body.announcement.commitment.height),
        _ => None,
    });
    let heights: Vec<_> = timeout(TIMEOUT, heights.take(1).collect()).await.unwrap();
    assert_eq!(heights, [11]);
}

#[tokio::test]
async fn producer_is_not_ready_while_its_signer_is_down() {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    network.start_all().await;
    let node = &network[0];
    let is_ready = async || node.client.check_readiness().await.is_ok();
    wait_until("/readyz succeeds", is_ready).await;
    signer.kill_process();
    let is_unready = async || node.send_request("GET /readyz", b"").await.status == 503;
    wait_until("/readyz fails", is_unready).await;
    assert!(!node.client.get_status().await.unwrap().ready);
    assert!(node.client.get_metrics().await.unwrap().contains("\nwitness_relay_ready 0\n"));
    signer.restart().await;
    wait_until("/readyz succeeds again", is_ready).await;
    node.publish_witness(&Block::generate(1, 100)).await.unwrap();
}

#[tokio::test]
async fn readiness_depends_only_on_the_next_key_of_a_signer() {
    for has_failed_record in [false, true] {
        let mut network = Network::create(1);
        let mut signer = TestSigner::create(&mut network, 1);
        let other_key = SecretKey::from_bytes([0xbb; 32]);
        let producer = other_key.get_public_key();
        network[0].config.signer.as_mut().unwrap().producers.push(producer);
        if has_failed_record {
            signer.add_key("other.key", &other_key);
        }
        signer.restart().await;
        network.start_all().await;
        let node = &network[0];
        let turns = vec![Turn { first_height: 2, last_height: 100, producer }];
        node.client.put_schedule(&ScheduleUpdate { version: 2, turns }).await.unwrap();
        if has_failed_record {
            let is_record = |path: &PathBuf| {
                path.to_string_lossy().contains("other.key.signed-")
                    && path.extension() == Some("redb".as_ref())
            };
            let path = list_files(&signer.directory).into_iter().find(is_record).unwrap();
            fs::write(path, "partial copy").unwrap();
            let block = Block::generate(2, 100);
            wait_until("the record fails", async || {
                try_publish(node, &block).await.1 == "signer_unavailable"
            })
            .await;
        }
        let expected = if has_failed_record { "signing record" } else { "has no key" };
        wait_until("the status warns", async || {
            node.client.get_status().await.unwrap().warnings.iter().any(|it| it.contains(expected))
        })
        .await;
        node.wait_until_ready().await;
        node.client.check_readiness().await.unwrap();
        let block = Block::generate(1, 100);
        node.publish_witness(&block).await.unwrap();
        node.post_header(&block).await;
        assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
    }
}

#[tokio::test]
async fn producer_is_not_ready_while_it_refuses_its_block_for_lack_of_space() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    node.config.storage.unfinalized_limit_mib = 1;
    node.start_ready().await;
    let (first, second) = (Block::generate(1, 400 << 10), Block::generate(2, 800 << 10));
    node.publish_witness(&first).await.unwrap();
    node.post_header(&first).await;
    assert_eq!(try_publish(node, &second).await.0, 507);
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
    let warnings = node.client.get_status().await.unwrap().warnings;
    assert!(warnings.iter().any(|it| it.contains("publish was refused")), "{warnings:?}");
    let metrics = node.client.get_metrics().await.unwrap();
    assert!(metrics.contains("\nwitness_relay_storage_errors_total 1\n"), "{metrics}");
    node.client.put_finalized(1).await.unwrap();
    node.client.check_readiness().await.unwrap();

    node.set_disk_full(true);
    assert_eq!(
        node.client
            .put_schedule(&ScheduleUpdate { version: 2, ..build_schedule() })
            .await
            .unwrap_err()
            .status(),
        Some(507)
    );
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
    node.set_disk_full(false);
    wait_until("/readyz succeeds", async || node.client.check_readiness().await.is_ok()).await;
    node.publish_witness(&second).await.unwrap();
}

#[tokio::test]
async fn producer_is_not_ready_while_its_body_directory_rejects_writes() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 100));
    let path = node.get_data_directory().join("bodies");
    fs::remove_dir_all(&path).unwrap();
    fs::write(&path, "no directory").unwrap();
    assert_eq!(try_publish(node, &block).await.0, 507);
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
    fs::remove_file(&path).unwrap();
    wait_until("/readyz succeeds", async || node.client.check_readiness().await.is_ok()).await;
    node.publish_witness(&block).await.unwrap();
}

#[tokio::test]
async fn metrics_include_reads_during_catch_up_and_of_blocks_from_before_a_restart() {
    let mut network = Network::start_line(2).await;
    let block = Block::generate(1, 100);
    network[0].publish_witness(&block).await.unwrap();
    for node in &mut network.nodes {
        node.stop().await;
    }
    network[0].start().await;
    let error = network[0].read_witness(&block, Duration::from_millis(1)).await.unwrap_err();
    assert_eq!(error.status(), Some(503));
    network[1].start().await;
    network[0].assert_delivers(&block).await;
    let metrics = network[0].client.get_metrics().await.unwrap();
    for name in ["witness_timeouts_total", "witness_read_seconds_count"] {
        assert!(metrics.contains(&format!("\nwitness_relay_{name} 1\n")), "{name} is not 1");
    }
}
