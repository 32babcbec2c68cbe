//! Restarts, damaged files and full disks.

use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
use witness_client::types::{Roster, RosterNode, ScheduleUpdate, Turn, Verdict, WitnessState};
use witness_commitment::{CHUNK_LEN, RawChunk, SecretKey, verify_chunk};
use witness_protocol::Message;
use witness_protocol::wire::LinkReport;
use witness_relay::keys::write_key_file;

use crate::support::peer::{PeerConnection, TestPeer, build_request};
use crate::support::*;

const WITNESS_LEN: usize = 5 * CHUNK_LEN + 100;

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    edit(&mut content);
    fs::write(path, content).unwrap();
}

/// Publishes `count` blocks, and waits until `network[1]` has each on disk.
async fn store_blocks(network: &Network, count: u64) -> Vec<Block> {
    let blocks: Vec<_> = (1..=count).map(|height| Block::generate(height, WITNESS_LEN)).collect();
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    for block in &blocks {
        network[1].wait_for_body_file(block).await;
    }
    blocks
}

#[tokio::test]
async fn keeps_schedule_roster_finality_evidence_and_witness_after_sigkill() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(7, WITNESS_LEN));
    let nodes = vec![RosterNode::new(
        node.identity,
        node.get_peer_address().address.to_string(),
        "eu".to_owned(),
        1000,
    )];
    let roster = Roster { version: 4, nodes, ..Roster::default() };
    node.client.put_roster(&roster).await.unwrap();
    let announcement = node.publish_witness(&block).await.unwrap().announcement;
    node.assert_delivers(&block).await;
    node.client.post_verdict(7, block.hash, Verdict::Invalid).await.unwrap();
    node.client.put_finalized(3).await.unwrap();
    node.kill().await;

    node.start().await;
    node.wait_until_ready().await;
    let status = node.client.get_status().await.unwrap();
    assert_eq!((status.finalized_height, status.schedule_last_height), (Some(3), Some(10_000)));
    assert_eq!(node.client.get_roster().await.unwrap(), roster);
    assert_eq!(node.list_offenses().await, [("invalid_witness", announcement.commitment.producer)]);
    let commitment = node.client.get_commitment(7, block.hash).await.unwrap();
    assert_eq!(
        (commitment.announcement, commitment.state),
        (announcement, WitnessState::Available)
    );
    node.assert_delivers(&block).await;
}

#[tokio::test]
async fn producer_refuses_other_bytes_after_losing_its_data_directory() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, WITNESS_LEN));
    let announcement = node.publish_witness(&block).await.unwrap().announcement;
    for is_wiped in [false, true] {
        node.kill().await;
        if is_wiped {
            fs::remove_dir_all(node.get_data_directory()).unwrap();
        }
        node.start_ready().await;
        let request_line = format!("PUT {}", block.get_witness_path());
        let response = node.send_request(&request_line, block.with_other_witness().witness).await;
        assert_eq!((response.status, response.json["signed"].as_bool()), (409, Some(true)));
    }
    assert_eq!(node.publish_witness(&block).await.unwrap().announcement, announcement);
    node.assert_delivers(&block).await;
}

/// P4, toward the validator.
#[tokio::test]
async fn fetches_a_flipped_truncated_or_swapped_body_again() {
    let mut network = Network::start_line(2).await;
    let blocks = store_blocks(&network, 5).await;
    network[1].kill().await;
    let mut paths = Vec::new();
    for block in &blocks {
        paths.push(network[1].wait_for_body_file(block).await);
    }
    edit_file(&paths[0], |content| content[3 * CHUNK_LEN] ^= 1);
    edit_file(&paths[1], |content| content.truncate(2 * CHUNK_LEN));
    fs::copy(&paths[4], &paths[2]).unwrap();
    edit_file(&paths[3], |content| content[3 * CHUNK_LEN] ^= 1);

    network[1].start_ready().await;
    for block in &blocks[..3] {
        network[1].assert_delivers(block).await;
    }
    // A streamed response meets the damage after it has begun, and continues from the peer.
    network[1].post_header(&blocks[3]).await;
    let stream = network[1].client.stream_witness(4, blocks[3].hash, TIMEOUT).await.unwrap();
    assert!(stream.read_all().await.unwrap().bytes == blocks[3].witness);
    // The intact body needs no peer.
    network.assert_no_blame().await;
    network[0].kill().await;
    network[1].assert_delivers(&blocks[4]).await;
}

/// The response would end before the first renewal of its demand.
#[tokio::test]
async fn streamed_read_with_a_short_timeout_continues_after_a_damaged_chunk() {
    let mut network = Network::start_line(2).await;
    let block = &store_blocks(&network, 1).await[0];
    network[1].kill().await;
    edit_file(&network[1].wait_for_body_file(block).await, |content| content[4 * CHUNK_LEN] ^= 1);
    network[1].start_ready().await;
    network[1].post_header(block).await;
    let stream = network[1].client.stream_witness(1, block.hash, Duration::ZERO).await.unwrap();
    assert!(stream.read_all().await.unwrap().bytes == block.witness);
}

#[tokio::test]
async fn names_stalled_finality_when_own_witnesses_fill_the_disk_cache() {
    let mut network = Network::create_line(2);
    let other_key = SecretKey::from_bytes([0xbb; 32]);
    write_key_file(&network[1].directory.join("producer.key"), &other_key).unwrap();
    network[1].config.producer_key_files.push("producer.key".into());
    network[0].config.storage.disk_cache_mib = Some(2);
    network.start_all().await;
    let turn = Turn { first_height: 3, last_height: 3, producer: other_key.get_public_key() };
    for node in &network.nodes {
        node.client.put_schedule(&ScheduleUpdate { version: 2, turns: vec![turn] }).await.unwrap();
    }
    for (height, producer) in [(1, 0), (2, 0), (3, 1)] {
        network[producer].publish_witness(&Block::generate(height, 1 << 20)).await.unwrap();
    }
    network[0].wait_for_log("cannot store a witness").await;
    wait_until("the status reports the failed write", async || {
        let warnings = network[0].client.get_status().await.unwrap().warnings;
        assert!(warnings.iter().all(|it| !it.contains("free disk space")), "{warnings:?}");
        warnings.iter().any(|it| it.starts_with("cannot store") && it.contains("/v1/finalized"))
    })
    .await;
}

/// P4, toward peers.
#[tokio::test]
async fn never_serves_a_damaged_chunk_and_a_repeated_publish_restores_it() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, WITNESS_LEN));
    let commitment = node.publish_witness(&block).await.unwrap().announcement.commitment;
    node.kill().await;
    edit_file(&node.wait_for_body_file(&block).await, |content| content[2 * CHUNK_LEN] ^= 1);
    let peer = TestPeer::create_admitted(node);
    node.start().await;
    let mut connection = peer.dial_node(node).await;
    let id = commitment.compute_id();

    let mut received: Vec<RawChunk> = Vec::new();
    let request_chunks = async {
        loop {
            connection.send_message(build_request(id, (0..6).collect())).await;
            let receive = connection.receive_until(|message| match message {
                Message::Chunk { chunk, .. } => {
                    received.push(chunk);
                    None
                }
                message => {
                    matches!(message, Message::Heartbeat(_) | Message::Reject(_)).then_some(())
                }
            });
            receive.await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let wait_for_damage = async {
        node.wait_for_log("a published witness is damaged on disk").await;
        // The peer answers the node's catch-up only while it receives.
        node.wait_until_ready().await;
    };
    tokio::select! {
        () = wait_for_damage => {}
        () = request_chunks => {}
    }
    for chunk in received {
        verify_chunk(&commitment, chunk).unwrap();
    }
    node.post_header(&block).await;
    assert_eq!(node.read_witness(&block, Duration::ZERO).await.unwrap_err().status(), Some(404));
    node.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
}

#[tokio::test]
async fn quarantines_a_damaged_store_and_catches_up_before_it_is_ready() {
    let mut network = Network::start_line(2).await;
    let block = &store_blocks(&network, 1).await[0];
    network[1].kill().await;
    network[0].kill().await;
    let digits = block.hash.to_string();
    edit_file(&network[1].get_data_directory().join("state.redb"), |content| {
        let offset = content.windows(64).rposition(|window| window == digits.as_bytes()).unwrap();
        let offsets: Vec<_> =
            (0..=offset).filter(|&at| content[at..].starts_with(digits.as_bytes())).collect();
        offsets.into_iter().for_each(|at| content[at] ^= 1);
    });

    network[1].start().await;
    let status = network[1].client.get_status().await.unwrap();
    assert!(status.warnings.iter().any(|warning| warning.contains("state.redb.damaged-")));
    network[1].client.put_schedule(&build_schedule()).await.unwrap();
    assert_eq!(network[1].client.check_readiness().await.unwrap_err().status(), Some(503));
    network[0].start().await;
    network[1].wait_until_ready().await;
    network[1].assert_delivers(block).await;
}

#[tokio::test]
async fn accepts_nothing_on_a_full_disk_and_recovers_without_a_restart() {
    let network = Network::start_line(2).await;
    let (first, second) = (Block::generate(1, WITNESS_LEN), Block::generate(2, WITNESS_LEN));
    network[1].set_disk_full(true);
    network[1].post_header(&first).await;
    network[0].publish_witness(&first).await.unwrap();
    wait_until("the status reports the failed write", async || {
        let warnings = network[1].client.get_status().await.unwrap().warnings;
        warnings.iter().any(|warning| warning.contains("state.redb: File too large"))
    })
    .await;
    assert_eq!(
        network[1].client.get_commitment(1, first.hash).await.unwrap_err().status(),
        Some(404)
    );
    assert_eq!(
        network[1].read_witness(&first, Duration::ZERO).await.unwrap_err().status(),
        Some(404)
    );
    let error = network[1].client.put_finalized(0).await.unwrap_err();
    assert_eq!((error.status(), error.is_retryable()), (Some(507), true));
    network[1].set_disk_full(false);
    network[1].assert_delivers(&first).await;

    network[0].set_disk_full(true);
    let response =
        network[0].send_request(&format!("PUT {}", second.get_witness_path()), "other").await;
    assert_eq!((response.status, response.json["signed"].as_bool()), (507, Some(false)));
    network[0].set_disk_full(false);
    network[0].publish_witness(&second).await.unwrap();
    network[1].assert_delivers(&second).await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn second_process_refuses_the_data_directory() {
    let mut network = Network::create(2);
    network[1].config.data_directory = network[0].get_data_directory();
    network[0].start_ready().await;
    network[1].spawn_process();
    assert!(!network[1].wait_for_exit().await.success());
    assert!(network[1].read_log().contains("in use by another process"));
    network[0].publish_witness(&Block::generate(1, 10)).await.unwrap();
}

#[tokio::test]
async fn caps_both_caches_and_fetches_an_evicted_witness_on_demand() {
    let mut network = Network::create_line(2);
    network[0].config.storage.disk_cache_mib = Some(0);
    network[1].config.storage.disk_cache_mib = Some(3);
    network.nodes.iter_mut().for_each(|node| node.config.storage.memory_cache_mib = 2);
    network.start_all().await;
    let blocks: Vec<_> = (1..=6).map(|height| Block::generate(height, 1 << 20)).collect();
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    network[1].wait_for_body_file(&blocks[5]).await;
    let files = list_files(&network[1].get_data_directory().join("bodies"));
    assert!(files.iter().map(|path| path.metadata().unwrap().len()).sum::<u64>() <= 3 << 20);
    for block in &blocks {
        network[1].assert_delivers(block).await;
    }
}

/// Returns a restarted producer, whose only copy of `block` is on disk, and a peer's connection.
async fn restart_after_publish(block: &Block) -> (Network, PeerConnection) {
    let mut network = Network::start_line(1).await;
    network[0].publish_witness(block).await.unwrap();
    network[0].stop().await;
    let peer = TestPeer::create_admitted(&mut network[0]);
    network[0].config.log.filter = "debug".to_owned();
    network[0].start().await;
    let connection = peer.join_node(&network[0]).await;
    (network, connection)
}

#[tokio::test]
async fn keeps_a_body_that_a_peer_requests_while_no_descriptor_is_free() {
    let block = Block::generate(1, WITNESS_LEN);
    let (network, mut connection) = restart_after_publish(&block).await;
    let (pid, limit) = (Some(network[0].get_pid()), getrlimit(Resource::Nofile));
    let limit = prlimit(pid, Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let id = block.sign(&get_producer_key()).0.commitment.compute_id();
    connection.send_message(build_request(id, vec![0])).await;
    network[0].wait_for_log("cannot load a chunk").await;
    prlimit(pid, Resource::Nofile, limit).unwrap();

    let is_served = loop {
        connection.send_message(Message::Heartbeat(LinkReport::default())).await;
        match connection.0.receive_message().await.unwrap() {
            Message::Chunk { .. } => break true,
            Message::Reject(_) => break false,
            _ => {}
        }
    };
    assert!(is_served);
}

#[tokio::test]
async fn stops_in_time_while_a_read_for_a_peer_waits_for_a_descriptor() {
    let block = Block::generate(1, WITNESS_LEN);
    let (mut network, mut connection) = restart_after_publish(&block).await;
    let limit = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    prlimit(Some(network[0].get_pid()), Resource::Nofile, limit).unwrap();
    let id = block.sign(&get_producer_key()).0.commitment.compute_id();
    connection.send_message(build_request(id, vec![0])).await;
    network[0].wait_for_log("cannot load a chunk").await;
    network[0].stop().await;
    assert!(!network[0].read_log().contains("stopping with unfinished writes"));
}

#[tokio::test]
async fn keeps_a_stored_body_when_publishing_it_again_fails() {
    let mut network = Network::create(1);
    let (node, block) = (&mut network[0], Block::generate(1, 8 << 20));
    node.config.storage.memory_cache_mib = 16;
    node.start_ready().await;
    node.publish_witness(&block).await.unwrap();
    // The records fit this limit on file size, and a second copy of the body does not.
    let limit = Rlimit { current: Some(7 << 20), maximum: None };
    prlimit(Some(node.get_pid()), Resource::Fsize, limit).unwrap();
    node.publish_witness(&block).await.unwrap_err();
    node.set_disk_full(false);
    for height in 2..=4 {
        let evicting_block = Block::generate(height, 8 << 20);
        node.post_header(&evicting_block).await;
        node.publish_witness(&evicting_block).await.unwrap();
    }
    node.post_header(&block).await;
    assert_eq!(node.get_state(&block).await, Some(WitnessState::Available));
}
