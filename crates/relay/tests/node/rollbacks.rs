//! After `finality reset`, no state of the abandoned branch obstructs the new one.

use std::fs;

use witness_client::types::ScheduleUpdate;
use witness_commitment::{Hash, SecretKey};

use crate::chain::create_with_sentry;
use crate::durability::run_command;
use crate::signer::try_publish;
use crate::support::*;

async fn reset_node(node: &mut TestNode, height: u64) {
    node.stop().await;
    run_command(node, &format!("finality reset --height {height}")).unwrap();
    node.start().await;
}

/// Gives all heights of `build_schedule` to another producer.
fn build_failover() -> ScheduleUpdate {
    let mut update = ScheduleUpdate { version: 2, ..build_schedule() };
    update.turns[0].producer = SecretKey::from_bytes([1; 32]).get_public_key();
    update
}

/// Returns whether `node` has the producer of `update` at `height`.
async fn has_producer(node: &TestNode, update: &ScheduleUpdate, height: u64) -> bool {
    node.client.get_schedule().await.unwrap().turns.iter().any(|turn| {
        (turn.first_height..=turn.last_height).contains(&height)
            && turn.producer == update.turns[0].producer
    })
}

async fn wait_for_finality(node: &TestNode, height: u64) {
    wait_until("the sentry has the standby's finality", async || {
        node.client.get_status().await.unwrap().finalized_height == Some(height)
    })
    .await;
}

#[tokio::test]
async fn witnesses_of_a_stalled_branch_stay_and_leave_room_for_the_new_one() {
    let node = &mut Network::create(1).nodes.remove(0);
    node.config.storage.unfinalized_limit_mib = 1;
    node.config.storage.disk_cache_mib = 1;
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
        reset_node(node, 1).await;
        node.wait_until_ready().await;
    }
    for block in &blocks {
        node.assert_delivers(block).await;
    }
}

#[tokio::test]
async fn reset_lowers_the_signing_record_of_an_emptied_data_directory() {
    let node = &mut Network::create(1).nodes.remove(0);
    let block = Block::generate(6, 10);
    node.start_ready().await;
    node.client.put_finalized(5).await.unwrap();
    node.publish_witness(&block).await.unwrap();
    node.stop().await;
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    for _ in 0..2 {
        run_command(node, "finality reset --height 2").unwrap();
    }
    node.start_ready().await;
    node.publish_witness(&Block::generate(3, 10)).await.unwrap();
    assert_eq!(try_publish(node, &block.with_other_witness()).await.1, "witness_conflict");
}

#[tokio::test]
async fn any_schedule_version_replaces_the_turns_above_a_reset() {
    for version in 0..=2 {
        let node = &mut Network::create(1).nodes.remove(0);
        node.start_ready().await;
        node.client.put_schedule(&build_failover()).await.unwrap();
        reset_node(node, 5).await;
        assert!(has_producer(node, &build_failover(), 6).await);
        let mut update = ScheduleUpdate { version, ..build_schedule() };
        update.turns[0].first_height = 6;
        node.client.put_schedule(&update).await.unwrap();
        assert!(has_producer(node, &update, 6).await, "version {version}");
        node.client.put_schedule(&build_schedule()).await.unwrap();
        assert!(has_producer(node, &build_failover(), 5).await);
        node.publish_witness(&Block::generate(6, 10)).await.unwrap();
    }
}

#[tokio::test]
async fn sentry_that_is_reset_first_follows_the_schedule_of_the_new_branch() {
    let mut network = create_with_sentry();
    network[1].config.network.trusted_peers = vec![network[0].identity];
    network.start_all().await;
    network[0].client.put_finalized(10).await.unwrap();
    reset_node(&mut network[1], 5).await;
    for update in [build_failover(), build_schedule()] {
        network[0].client.put_schedule(&update).await.unwrap();
        wait_until("the sentry has the update", async || {
            has_producer(&network[1], &update, 11).await
        })
        .await;
        reset_node(&mut network[0], 5).await;
    }
}

#[tokio::test]
async fn standby_that_is_reset_last_does_not_restore_the_abandoned_schedule() {
    let mut network = create_with_sentry();
    network[1].config.network.trusted_peers = vec![network[0].identity];
    network.start_all().await;
    network[0].client.put_finalized(10).await.unwrap();
    wait_for_finality(&network[1], 10).await;
    reset_node(&mut network[1], 4).await;
    wait_until("the sentry has merged the abandoned turns", async || {
        network[1].client.get_schedule().await.unwrap().turns.iter().all(|turn| turn.version == 1)
    })
    .await;
    network[1].client.put_schedule(&build_failover()).await.unwrap();
    reset_node(&mut network[0], 5).await;
    wait_for_finality(&network[1], 5).await;
    assert!(has_producer(&network[1], &build_failover(), 11).await);
}

#[tokio::test]
async fn standby_that_missed_a_failover_does_not_undo_it_after_a_reset() {
    let mut network = create_with_sentry();
    network[1].config.network.trusted_peers = vec![network[0].identity];
    network.start_all().await;
    network[0].client.put_finalized(10).await.unwrap();
    wait_for_finality(&network[1], 10).await;
    network[0].stop().await;
    network[1].client.put_schedule(&build_failover()).await.unwrap();
    reset_node(&mut network[1], 4).await;
    run_command(&network[0], "finality reset --height 5").unwrap();
    network[0].start().await;
    wait_for_finality(&network[1], 5).await;
    let has_failover = has_producer(&network[1], &build_failover(), 11).await;
    assert!(has_failover, "the sentry has the replaced producer");
}
