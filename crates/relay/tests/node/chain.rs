//! Catch-up, pins and schedule versions, and a sentry that follows its validator.

use std::fs;

use witness_client::types::{Commitment, PinBody, ScheduleUpdate, WaitingFor, WitnessState};
use witness_relay::keys::write_key_file;

use crate::diagnosis::{run_command, wait_for_metric};
use crate::signer::try_publish;
use crate::support::peer::TestPeer;
use crate::support::*;

/// Node 0 is a private producer, node 1 its sentry, and node 2 a public node.
pub fn create_with_sentry() -> Network {
    let mut network = Network::create(3);
    network.link_nodes(1, 2);
    let (sentry, producer) = (network[1].get_peer_address(), network[0].identity);
    network[0].config.network.listen_address = None;
    network[0].config.network.peers.push(sentry);
    network[1].config.network.private_peers.push(producer);
    network
}

pub async fn has_warning(node: &TestNode, expected: &str) -> bool {
    node.client
        .get_status()
        .await
        .unwrap()
        .warnings
        .iter()
        .any(|warning| warning.contains(expected))
}

#[tokio::test]
async fn sentry_takes_the_schedule_headers_and_finality_from_its_trusted_peer() {
    let mut network = create_with_sentry();
    network[1].config.network.trusted_peers = vec![network[0].identity];
    network[1].start().await;
    let [producer, _, public] = &mut network.nodes[..] else { unreachable!() };
    tokio::join!(producer.start_ready(), public.start_ready());
    for height in 1..=2 {
        let block = Block::generate(height, 200_000);
        network[0].post_header(&block).await;
        network[0].publish_witness(&block).await.unwrap();
        network[0].client.put_finalized(height - 1).await.unwrap();
        network[2].assert_delivers(&block).await;
        wait_until("the sentry has the header and finality", async || {
            let status = network[1].client.get_status().await.unwrap();
            (status.header_height, status.finalized_height) == (Some(height), Some(height - 1))
        })
        .await;
        network[1].kill().await;
        fs::remove_dir_all(network[1].get_data_directory()).unwrap();
        network[1].start().await;
    }

    let mut conflicting = ScheduleUpdate { version: 2, ..build_schedule() };
    network[1].client.put_schedule(&conflicting).await.unwrap();
    conflicting.turns[0].producer = network[2].identity;
    network[0].client.put_schedule(&conflicting).await.unwrap();
    wait_until("the sentry warns", async || has_warning(&network[1], "names two producers").await)
        .await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn publish_behind_a_sentry_without_the_schedule_is_reported_until_it_arrives() {
    let mut network = create_with_sentry();
    for node in &mut network.nodes {
        node.start().await;
    }
    assert_eq!(run_command(&network[0], "force-ready").0, 4, "it needs a schedule");
    network[0].client.put_schedule(&build_schedule()).await.unwrap();
    assert_eq!(network[0].client.get_status().await.unwrap().waiting_for, Some(WaitingFor::Peers));
    assert_eq!(run_command(&network[0], "force-ready").0, 0);

    let block = Block::generate(1, 200_000);
    assert_eq!(
        try_publish(&network[0], &block).await.1,
        "not_ready",
        "the command permits no signature"
    );
    // With an earlier turn, the other nodes become ready and can confirm that they have seen no block.
    let mut earlier = build_schedule();
    (earlier.turns[0].first_height, earlier.turns[0].last_height) = (0, 0);
    for index in [1, 2] {
        network[index].client.put_schedule(&earlier).await.unwrap();
    }
    wait_until("the reply of the sentry", async || {
        let (status, code, _) = try_publish(&network[0], &block).await;
        assert!(status == 200 || code == "not_ready", "status is {status}, code is {code}");
        status == 200
    })
    .await;
    wait_for_metric(&network[0], "publishes_unreached_total 1").await;
    network[0].wait_for_log("the published witness has reached no peer").await;
    assert!(has_warning(&network[0], "height 1 has reached no peer").await);
    assert_eq!(
        network[1].client.get_schedule().await.unwrap().turns,
        earlier.list_versioned_turns(),
        "the peer is not trusted"
    );

    for index in [1, 2] {
        network[index].client.put_schedule(&build_schedule()).await.unwrap();
    }
    network[2].assert_delivers(&block).await;
    assert!(!has_warning(&network[0], "reached no peer").await);
}

#[tokio::test]
async fn lone_relay_signs_only_if_it_is_standalone() {
    let (mut node, block) = (Network::create(1).nodes.remove(0), Block::generate(1, 10));
    node.config.network.standalone = false;
    node.start().await;
    node.client.put_schedule(&build_schedule()).await.unwrap();
    assert_eq!(try_publish(&node, &block).await, (503, "not_ready".to_owned(), Some(true)));
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);

    node.stop().await;
    node.config.network.standalone = true;
    node.start_ready().await;
    node.publish_witness(&block.with_other_witness()).await.unwrap();
}

#[tokio::test]
async fn standby_signs_only_the_commitment_that_it_has_pruned() {
    let (mut network, block) = (Network::start_line(2).await, Block::generate(1, 10));
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    let body_path = network[1].wait_for_body_file(&block).await;
    let [producer, standby] = &mut network.nodes[..] else { unreachable!() };
    tokio::join!(producer.stop(), standby.stop());
    fs::remove_file(body_path).unwrap();
    write_key_file(&standby.directory.join("producer.key"), &get_producer_key()).unwrap();
    standby.config.network.peers.clear();
    standby.start_ready().await;
    standby.client.put_finalized(2000).await.unwrap();
    standby.roll_back(0).await;
    standby.stop().await;

    standby.config.producer_key_files.push("producer.key".into());
    standby.start_ready().await;
    let response = try_publish(standby, &block.with_other_witness()).await;
    assert_eq!(response, (409, "witness_conflict".to_owned(), Some(true)));
    standby.publish_witness(&block).await.unwrap();
    standby.assert_delivers(&block).await;
}

#[tokio::test]
async fn schedule_apply_fails_and_names_the_heights_that_keep_a_higher_version() {
    let mut network = Network::start_line(1).await;
    let mut failover = ScheduleUpdate { version: 7, ..build_schedule() };
    (failover.turns[0].first_height, failover.turns[0].last_height) = (50, 60);
    failover.turns[0].producer = network[0].identity;
    let node = &mut network[0];
    node.client.put_schedule(&failover).await.unwrap();
    let older = ScheduleUpdate { version: 6, ..build_schedule() };
    fs::write(node.directory.join("schedule.json"), serde_json::to_string(&older).unwrap())
        .unwrap();
    let (exit_code, output) = run_command(node, "schedule apply schedule.json");
    assert_eq!(exit_code, 1);
    assert!(
        output.contains("heights 50 to 60 keep producer") && output.contains("version 7"),
        "{output}"
    );
    let turns = node.client.get_schedule().await.unwrap().turns;
    assert_eq!(turns.iter().map(|turn| turn.version).collect::<Vec<_>>(), [6, 7, 6]);
}

#[tokio::test]
async fn pin_needs_the_length_where_both_sides_have_its_root() {
    let mut network = Network::create_line(2);
    let peer = TestPeer::create_admitted(&mut network[0]);
    network.start_all().await;
    let block = Block::generate(1, 200_000);
    let real = network[0].publish_witness(&block).await.unwrap().announcement.commitment;
    let false_length = Commitment { witness_len: real.witness_len + 1, ..real };
    let mut connection = peer.join_node(&network[0]).await;
    connection.send_announcement(&false_length.sign(&get_chain_id(), &get_producer_key())).await;
    wait_until("the proof is known", async || !network[0].list_offenses().await.is_empty()).await;
    network[1].kill().await;
    fs::remove_dir_all(network[1].get_data_directory()).unwrap();
    network[1].start_ready().await;

    let node = &network[1];
    let error = node.client.pin_commitment(1, block.hash, real.witness_root).await.unwrap_err();
    assert!(error.to_string().contains("add witness_len, 200000 or 200001"), "{error}");
    assert_eq!(node.get_state(&block).await, Some(WitnessState::Equivocated));
    let pin = PinBody { witness_root: real.witness_root, witness_len: Some(real.witness_len) };
    node.client.put_pin(1, block.hash, pin).await.unwrap();
    node.assert_delivers(&block).await;
}

#[tokio::test]
async fn producer_needs_no_header_at_a_height_whose_siblings_catch_up_has_dropped() {
    let mut network = Network::start_line(2).await;
    let blocks = [1, 2, 3, 4, 5, 6, 7]
        .map(|it| Block { hash: witness_commitment::Hash([it; 32]), ..Block::generate(1, 100) });
    for block in &blocks[..6] {
        network[1].post_header(block).await;
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    let node = &mut network[0];
    node.stop().await;
    std::fs::remove_dir_all(node.get_data_directory()).unwrap();
    node.start_ready().await;
    for block in blocks.iter().rev() {
        let request_line = format!("PUT {}?timeout_ms=30000", block.get_witness_path());
        let response = node.send_request(&request_line, &block.witness).await;
        assert_eq!(response.status, 200, "{}", response.json);
        let response = node.send_request(&request_line, block.with_other_witness().witness).await;
        assert_eq!(response.json["code"], "witness_conflict");
    }
    network[1].assert_delivers(&blocks[6]).await;
    network.assert_no_blame().await;
}
