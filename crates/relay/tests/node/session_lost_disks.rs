//! What [`Session`] adds to catch-up, where no peer can tell a relay what it has lost.

use std::fs;
use std::time::Duration;

use serde_json::json;
use witness_client::types::{PostedHeader, Roster, WitnessState};
use witness_client::{Client, Session};
use witness_commitment::Hash;

use crate::session_faults::build_roster;
use crate::silent_holders::{generate_unique_block, remove_boot_marker};
use crate::support::peer::{PeerConnection, TestPeer};
use crate::support::*;

/// Kills `node`, and removes every sign that it has ever run.
async fn replace_disk(node: &mut TestNode) {
    node.kill().await;
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    let markers = list_files(&node.directory).into_iter();
    for path in markers.filter(|path| path.to_string_lossy().contains(".started-")) {
        fs::remove_file(path).unwrap();
    }
}

async fn serve_block(connection: &mut PeerConnection, block: &Block) {
    let (announcement, chunks) = block.sign(&get_producer_key());
    connection.send_announcement(&announcement).await;
    connection.serve_chunks(&announcement, vec![chunks[0].to_raw()]).await;
}

/// Returns a session that has read the block from node 1. Both nodes have since got new disks, and have
/// caught up from each other. The peer, which has a witness of either side, is disconnected.
async fn lose_all_disks_after_a_read() -> (Network, TestPeer, Session, Block) {
    let (mut network, block) = (Network::create_line(2), Block::generate(1, 10));
    let peer = TestPeer::create_admitted(&mut network[1]);
    network.start_all().await;
    let session = Session::new(network[1].client.clone());
    session.put_schedule(&build_schedule()).await.unwrap();
    session.post_headers(&[block.get_header()]).await.unwrap();
    let mut connection = peer.join_node(&network[1]).await;
    let read = session.wait_for_witness(1, block.hash, TIMEOUT);
    assert_eq!(
        tokio::join!(read, serve_block(&mut connection, &block)).0.unwrap().bytes,
        block.witness
    );
    for node in &mut network.nodes {
        replace_disk(node).await;
    }
    network.start_all().await;
    (network, peer, session, block)
}

#[tokio::test]
async fn resent_root_keeps_a_relay_on_the_side_that_was_read() {
    for is_validator_restarted in [false, true] {
        let (network, peer, mut session, block) = lose_all_disks_after_a_read().await;
        if is_validator_restarted {
            session = Session::new(network[1].client.clone());
            let headers = [PostedHeader::new(block.get_header(), Some(compute_root(&block)))];
            session.post_headers_with_roots(&headers).await.unwrap();
        }
        session.synchronize_state().await.unwrap();
        let mut connection = peer.join_node(&network[1]).await;
        connection.send_announcement(&block.with_other_witness().sign(&get_producer_key()).0).await;
        let read = session.wait_for_witness(1, block.hash, TIMEOUT);
        let (witness, ()) = tokio::join!(read, serve_block(&mut connection, &block));
        assert_eq!(witness.unwrap().bytes, block.witness);
    }
}

/// The relay's only peer is ready, and has the other side. One round trip after the turns, that is final.
#[tokio::test]
async fn emptied_relay_has_the_root_before_it_catches_up() {
    for (epoch, is_validator_restarted, later_count) in
        [(0, false, 0), (1, true, 0), (0, false, 5000), (1, false, 5000)]
    {
        let (mut network, block) = (Network::create(2), Block::generate(1, 10));
        network[0].config.network.observer_slots = 1;
        network[1].config.network.peers = vec![network[0].get_peer_address()];
        network[1].start().await;
        let (view, session) = (build_view(epoch, None), Session::new(network[1].client.clone()));
        let first = PostedHeader::new(block.get_header(), Some(compute_root(&block)));
        // `first` is neither among the newest 1,024 headers nor in the first requests that post the others.
        let mut headers =
            Vec::from_iter((0..later_count).map(|it| PostedHeader { height: 2 + it, ..first }));
        headers.insert(headers.len() * 3 / 4, first);
        session.put_chain_with_headers(&view, &headers).await.unwrap();
        replace_disk(&mut network[1]).await;
        network[0].start_ready().await;
        network[0].publish_witness(&block.with_other_witness()).await.unwrap();

        let node = &mut network[1];
        node.start().await;
        let is_connected =
            async || node.client.get_status().await.unwrap().connected_peer_count > 0;
        wait_until("the peer is connected", is_connected).await;
        if is_validator_restarted {
            let session = Session::new(node.client.clone());
            session.put_chain_with_headers(&view, &headers).await.unwrap();
        } else {
            wait_until("the state is sent", async || session.synchronize_state().await.is_ok())
                .await;
        }
        node.wait_until_ready().await;
        assert_eq!(
            node.get_state(&block).await,
            Some(WitnessState::AwaitingCommitment),
            "epoch is {epoch}, later_count is {later_count}"
        );
    }
}

#[tokio::test]
async fn returns_no_second_root_that_the_relay_has_accepted_before_the_replay() {
    for is_final in [false, true] {
        let (network, peer, session, block) = lose_all_disks_after_a_read().await;
        let (node, other_side) = (&network[1], block.with_other_witness());
        let mut connection = peer.join_node(node).await;
        tokio::join!(node.assert_delivers(&other_side), serve_block(&mut connection, &other_side));
        if is_final {
            // The session then has no header to send, and the relay gets one with the other root.
            session.put_finalized(1).await.unwrap();
            let header = PostedHeader::new(block.get_header(), Some(compute_root(&other_side)));
            node.client.post_headers_with_roots(&[header]).await.unwrap();
            node.assert_delivers(&other_side).await;
        }
        let error = session.wait_for_witness(1, block.hash, TIMEOUT).await.map(drop).unwrap_err();
        assert_eq!((error.code(), error.is_retryable()), (Some("witness_conflict"), false));
    }
}

fn compute_root(block: &Block) -> Hash {
    Hash(blake3::hash(&block.witness).into())
}

/// Roster 2 has replaced node 2 by node 0. Node 1 loses its disk, starts with the file of roster 1, and
/// reaches only node 2, which knows no other roster. Its validator has never sent a roster.
#[tokio::test]
async fn relay_with_an_old_roster_file_does_not_catch_up_from_a_removed_node() {
    let (mut network, block) = (Network::create(3), Block::generate(5, 10));
    let [old, current] = [(1, 2), (2, 0)].map(|(version, member)| {
        let rosters = [1, member].map(|index| build_roster(&network[index], version, 1000));
        Roster {
            nodes: rosters.iter().flat_map(|it| it.nodes.clone()).collect(),
            ..rosters[0].clone()
        }
    });
    for (node, roster) in network.nodes.iter_mut().zip([&current, &old, &old]) {
        fs::write(node.directory.join("roster.toml"), toml::to_string(roster).unwrap()).unwrap();
        node.config.network.roster_file = Some("roster.toml".into());
    }
    let [producer, node, removed] = &mut network.nodes[..] else { unreachable!() };
    tokio::join!(node.start_ready(), removed.start_ready());
    removed.kill().await;
    node.client.put_roster(&current).await.unwrap();
    producer.start_ready().await;
    let client = Client::new(node.config.api.listen_address.as_str(), TOKEN).unwrap();
    let session = Session::new(client);
    session.put_schedule(&build_schedule()).await.unwrap();
    producer.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
    producer.kill().await;
    removed.start().await;

    // Without `roster_version`, the removed node confirms that the block has no commitment.
    replace_disk(node).await;
    node.start_ready().await;

    replace_disk(node).await;
    node.start().await;
    session.post_headers(&[block.get_header()]).await.unwrap();
    wait_until("the removed node is connected", async || {
        node.client.get_status().await.unwrap().connected_peer_count == 1
    })
    .await;
    // This is longer than every timeout of catch-up with a connected peer.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let status = node.client.get_status().await.unwrap();
    assert_eq!((status.ready, json!(status.waiting_for)), (false, json!("roster")));

    node.client.put_roster(&current).await.unwrap();
    producer.start().await;
    assert_eq!(
        session.wait_for_witness(5, block.hash, TIMEOUT).await.unwrap().bytes,
        block.witness
    );
}

/// Writing the earlier bytes into the same inodes equals the restore of a disk snapshot. No peer has the block.
#[tokio::test]
async fn root_of_a_publish_keeps_a_restored_signing_record_from_signing_again() {
    for has_header in [false, true] {
        let (mut network, block) = (Network::start_line(1).await, generate_unique_block());
        let (node, other_side) = (&mut network[0], block.with_other_witness());
        let session = Session::new(node.client.clone());
        session.put_schedule(&build_schedule()).await.unwrap();
        let paths = [list_files(&node.directory), list_files(&node.get_data_directory())].concat();
        let files = paths.into_iter().filter_map(|path| Some((fs::read(&path).ok()?, path)));
        let snapshot = Vec::from_iter(files);
        session.publish_witness(1, block.hash, block.witness.clone(), TIMEOUT).await.unwrap();
        if has_header {
            session.post_headers(&[block.get_header()]).await.unwrap();
        }
        node.kill().await;
        fs::remove_dir_all(node.get_data_directory().join("bodies")).unwrap();
        snapshot.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        remove_boot_marker(&block);
        node.start().await;
        wait_until("the state is sent", async || session.synchronize_state().await.is_ok()).await;
        node.wait_until_ready().await;

        let result = match has_header {
            true => node.publish_witness(&other_side).await,
            false => session.publish_witness(1, block.hash, other_side.witness, TIMEOUT).await,
        };
        let Err(witness_client::Error::Api { body, .. }) = result else {
            panic!("a second witness is signed: has_header is {has_header}")
        };
        assert_eq!((body.code.as_str(), body.signed), ("witness_conflict", Some(true)));
        session.publish_witness(1, block.hash, block.witness.clone(), TIMEOUT).await.unwrap();
    }
}
