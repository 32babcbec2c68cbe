//! A relay recognizes a restored or removed commitment store, and then waits for the last holder.

use std::fs;
use std::process::Command;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::Signal;

use crate::signer::try_publish;
use crate::signing_records::replace_with_empty_record;
use crate::support::*;

const LOSS_WARNING: &str = "the commitment store is a copy or was lost";

fn create_backup(node: &TestNode) {
    let paths = [node.get_data_directory(), node.directory.join("backup")];
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

fn restore_backup(node: &TestNode) {
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    fs::rename(node.directory.join("backup"), node.get_data_directory()).unwrap();
}

/// Runs `node` until it has caught up, and returns whether its start has reported a loss.
async fn is_loss_reported(node: &mut TestNode) -> bool {
    let previous_count = node.read_log().matches(LOSS_WARNING).count();
    node.start_ready().await;
    node.stop().await;
    node.read_log().matches(LOSS_WARNING).count() > previous_count
}

#[tokio::test]
async fn recognizes_a_copied_removed_or_damaged_store_and_no_other() {
    let node = &mut Network::create(1).nodes.remove(0);
    assert!(!is_loss_reported(node).await, "at the first start");
    fs::rename(node.get_data_directory(), node.directory.join("renamed")).unwrap();
    node.config.data_directory = "renamed".into();
    create_backup(node);
    assert!(!is_loss_reported(node).await, "after a rename");

    restore_backup(node);
    assert!(is_loss_reported(node).await, "after a restore");
    assert!(!is_loss_reported(node).await, "after catch-up");
    fs::write(node.get_data_directory().join("state.redb"), "damaged").unwrap();
    assert!(is_loss_reported(node).await, "after damage");
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    assert!(is_loss_reported(node).await, "after a removal");
}

#[tokio::test]
async fn stop_during_publishes_is_not_taken_for_a_loss() {
    let node = &mut Network::create(1).nodes.remove(0);
    for stop_index in 0..10 {
        node.start_ready().await;
        let publish = async |index: u64| {
            let block = Block::generate(1 + stop_index * 8 + index, 100);
            let is_published = node.publish_witness(&block).await.is_ok();
            if index == 0 {
                assert!(is_published, "stop_index {stop_index}");
                node.send_signal(Signal::TERM);
            }
        };
        join_all((0..8).map(publish)).await;
        assert!(node.wait_for_exit().await.success());
    }
    node.start_ready().await;
    assert!(!node.read_log().contains(LOSS_WARNING));
}

#[tokio::test]
async fn recognizes_a_former_directory_after_a_start_with_another() {
    let node = &mut Network::create(1).nodes.remove(0);
    let paths = [
        node.get_data_directory(),
        node.directory.join("backup"),
        node.directory.join("temporary"),
    ];
    let swap_directories = || {
        for (source, target) in [(0, 2), (1, 0), (2, 1)] {
            fs::rename(&paths[source], &paths[target]).unwrap();
        }
    };
    node.start_ready().await;
    node.client.put_finalized(5).await.unwrap();
    node.stop().await;
    create_backup(node);
    for _ in 0..2 {
        swap_directories();
        assert!(is_loss_reported(node).await, "after the migration");
        swap_directories();
        assert!(is_loss_reported(node).await, "in the former directory");
        assert!(!is_loss_reported(node).await, "after catch-up");
    }
}

#[tokio::test]
async fn restored_public_nodes_sign_nothing_until_their_private_peer_returns() {
    let (mut network, block) = (Network::create(3), Block::generate(1, 10));
    network.link_nodes(0, 1);
    let (sentry, holder) = (network[1].get_peer_address(), network[2].identity);
    network[2].config.network.listen_address = None;
    network[2].config.network.peers.push(sentry);
    network[1].config.network.private_peers.push(holder);
    network.start_all().await;
    for node in &mut network.nodes[..2] {
        node.stop().await;
        create_backup(node);
        node.start_ready().await;
    }
    network[0].publish_witness(&block).await.unwrap();
    network[2].assert_delivers(&block).await;
    for node in &mut network.nodes {
        node.kill().await;
    }
    // A missing record would refuse the publish whether or not catch-up waits.
    replace_with_empty_record(&network[0]);
    for node in &mut network.nodes[..2] {
        restore_backup(node);
        node.start().await;
        node.client.put_schedule(&build_schedule()).await.unwrap();
    }
    // Nodes with intact disks wait 3 s for a private peer.
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(try_publish(&network[0], &block.with_other_witness()).await.1, "not_ready");
    network[2].start().await;
    network[0].wait_until_ready().await;
    assert_eq!(try_publish(&network[0], &block.with_other_witness()).await.1, "witness_conflict");
}

#[tokio::test]
async fn witness_files_reveal_a_lost_store_without_a_start_marker() {
    let node = &mut Network::create(1).nodes.remove(0);
    node.start_ready().await;
    node.publish_witness(&Block::generate(1, 10)).await.unwrap();
    node.stop().await;
    let (body_directory, backup) =
        (node.get_data_directory().join("bodies"), node.directory.join("backup"));
    for has_new_store in [false, true] {
        fs::rename(&body_directory, &backup).unwrap();
        fs::remove_dir_all(node.get_data_directory()).unwrap();
        let mut paths = list_files(&node.directory).into_iter();
        fs::remove_file(paths.find(|it| it.to_string_lossy().contains(".started-")).unwrap())
            .unwrap();
        if has_new_store {
            assert!(!is_loss_reported(node).await);
        }
        fs::create_dir_all(node.get_data_directory()).unwrap();
        fs::rename(&backup, &body_directory).unwrap();
        assert!(is_loss_reported(node).await, "has_new_store: {has_new_store}");
        assert!(!is_loss_reported(node).await, "after catch-up");
    }
}
