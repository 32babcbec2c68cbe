//! [`Session`] through rollbacks, and with a standby that has another view.

use std::pin::pin;
use std::time::Duration;

use witness_client::Session;
use witness_client::types::{ChainView, Header, ScheduleUpdate, Turn};
use witness_commitment::PublicKey;
use witness_relay::keys::write_key_file;

use crate::session_faults::{get_successor_key, restart_with_empty_disk};
use crate::support::*;

/// What the standby has got before it replaces the primary.
#[derive(Clone, Copy, Debug)]
enum StandbyHistory {
    BaseSchedule,
    EmptiedDirectory,
    AbandonedBranch,
    /// The view of the rollback, from an operator.
    Rollback,
    RollbackAndRestart,
}

fn build_failover() -> ScheduleUpdate {
    let producer = get_successor_key().get_public_key();
    let turns = vec![Turn { first_height: 11, last_height: 100, producer }];
    ScheduleUpdate { version: 2, turns }
}

fn build_successor_header(block: &Block) -> Header {
    Header { producer: get_successor_key().get_public_key(), ..block.get_header() }
}

/// Sends a failover, a header and finality above height 10, and returns whether all succeeded.
async fn send_branch(session: &Session, header_height: u64) -> bool {
    let header = build_successor_header(&Block::generate(header_height, 1));
    session.put_schedule(&build_failover()).await.is_ok()
        & session.post_headers(&[header]).await.is_ok()
        & session.put_finalized(header_height - 1).await.is_ok()
}

/// Starts unconnected relays that have the base schedule, and the keys of both producers.
pub async fn start_with_both_keys(node_count: usize) -> Network {
    let mut network = Network::create(node_count);
    for node in &mut network.nodes {
        node.config.producer_key_files.clear();
        for (name, key) in [("first.key", get_producer_key()), ("second.key", get_successor_key())]
        {
            write_key_file(&node.directory.join(name), &key).unwrap();
            node.config.producer_key_files.push(name.into());
        }
    }
    network.start_all().await;
    network
}

/// Gives the standby the API address of the primary.
async fn switch_to_standby(network: &mut Network) {
    network[0].stop().await;
    network[1].stop().await;
    network[1].config.api.listen_address = network[0].config.api.listen_address.clone();
    network[1].start().await;
}

/// Returns the epoch, the highest schedule version, finality and the header height at the relay.
async fn get_delivered_state(session: &Session) -> (u64, u64, Option<u64>, Option<u64>) {
    session.synchronize_state().await.unwrap();
    let (client, status) = (session.client(), session.client().get_status().await.unwrap());
    let version = client.get_schedule().await.unwrap().version;
    (status.epoch, version, status.finalized_height, status.header_height)
}

/// Publishes and reads the block at `height`, and returns its signer.
async fn run_block(session: &Session, height: u64) -> PublicKey {
    let block = Block::generate(height, 1000);
    let publish = session.publish_witness(height, block.hash, block.witness.clone(), TIMEOUT);
    let producer = publish.await.unwrap().announcement.commitment.producer;
    session.post_headers(&[Header { producer, ..block.get_header() }]).await.unwrap();
    let witness = session.wait_for_witness(height, block.hash, TIMEOUT).await.unwrap();
    assert_eq!(witness.bytes, block.witness);
    producer
}

/// The chain fails over and is rolled back. Its new branch has a failover of its own, or none.
async fn check_both_branches(history: StandbyHistory) {
    for (has_new_failover, is_primary_down) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut network = start_with_both_keys(2).await;
        let session = Session::new(network[0].client.clone());
        session.put_schedule(&build_schedule()).await.unwrap();
        assert!(send_branch(&session, 21).await);
        let standby = &mut network[1];
        match history {
            StandbyHistory::BaseSchedule => {}
            StandbyHistory::EmptiedDirectory => restart_with_empty_disk(standby).await,
            StandbyHistory::AbandonedBranch => {
                assert!(send_branch(&Session::new(standby.client.clone()), 21).await);
            }
            StandbyHistory::Rollback => standby.roll_back(10).await,
            StandbyHistory::RollbackAndRestart => {
                standby.roll_back(10).await;
                standby.kill().await;
                standby.start().await;
            }
        }
        if is_primary_down {
            network[0].kill().await;
        }
        assert_eq!(session.put_chain(&build_view(1, Some(10))).await.is_err(), is_primary_down);
        if has_new_failover {
            assert_eq!(send_branch(&session, 12).await, !is_primary_down);
        }
        // A lower version says nothing about the failover.
        assert_eq!(session.put_schedule(&build_schedule()).await.is_err(), is_primary_down);
        if is_primary_down {
            network[0].start().await;
        }
        switch_to_standby(&mut network).await;

        let (expected, key) = match has_new_failover {
            true => ((1, 2, Some(11), Some(12)), get_successor_key()),
            false => ((1, 1, Some(10), None), get_producer_key()),
        };
        let case =
            format!("has_new_failover {has_new_failover}, is_primary_down {is_primary_down}");
        let block = Block::generate(13, 1000);
        let publish = session.publish_witness(13, block.hash, block.witness, TIMEOUT);
        let signer = publish.await.unwrap().announcement.commitment.producer;
        assert_eq!(signer, key.get_public_key(), "{case}");
        assert_eq!(get_delivered_state(&session).await, expected, "{case}");
        assert_eq!(run_block(&session, 13).await, signer, "{case}");
    }
}

#[tokio::test]
async fn gives_the_current_branch_to_a_standby_with_the_base_schedule() {
    check_both_branches(StandbyHistory::BaseSchedule).await;
}

#[tokio::test]
async fn gives_the_current_branch_to_an_emptied_standby() {
    check_both_branches(StandbyHistory::EmptiedDirectory).await;
}

#[tokio::test]
async fn gives_the_current_branch_to_a_standby_on_the_abandoned_one() {
    check_both_branches(StandbyHistory::AbandonedBranch).await;
}

#[tokio::test]
async fn gives_the_current_branch_to_a_standby_that_an_operator_has_rolled_back() {
    check_both_branches(StandbyHistory::Rollback).await;
    check_both_branches(StandbyHistory::RollbackAndRestart).await;
}

#[tokio::test]
async fn session_on_the_abandoned_branch_changes_and_signs_nothing() {
    for is_standby in [false, true] {
        let mut network = start_with_both_keys(2).await;
        let session = Session::new(network[0].client.clone());
        session.put_schedule(&build_schedule()).await.unwrap();
        assert!(send_branch(&session, 21).await);
        network[usize::from(is_standby)].roll_back(10).await;
        if is_standby {
            switch_to_standby(&mut network).await;
        }
        let block = Block::generate(22, 1000);
        for result in [
            session.publish_witness(22, block.hash, block.witness, TIMEOUT).await.map(drop),
            session.put_schedule(&build_failover()).await,
            session.put_finalized(21).await,
            session.post_headers(&[build_successor_header(&Block::generate(22, 1))]).await,
            session.wait_for_witness(22, block.hash, TIMEOUT).await.map(drop),
            session.synchronize_state().await,
        ] {
            let error = result.unwrap_err();
            assert_eq!((error.code(), error.is_retryable()), (Some("stale_epoch"), false));
        }
        assert_eq!(session.client().get_chain().await.unwrap().view, build_view(1, Some(10)));
        assert_eq!(session.client().get_status().await.unwrap().header_height, None);

        session.put_chain(&build_view(1, Some(10))).await.unwrap();
        assert_eq!(get_delivered_state(&session).await, (1, 1, Some(10), None));
        assert_eq!(run_block(&session, 22).await, get_producer_key().get_public_key());
    }
}

/// A publish is in progress while the standby takes over, and the validator sends its schedules again.
#[tokio::test]
async fn replaced_key_does_not_sign_between_the_base_schedule_and_the_failover() {
    let mut network = start_with_both_keys(2).await;
    let session = Session::new(network[0].client.clone());
    session.put_chain(&build_view(1, Some(10))).await.unwrap();
    assert!(send_branch(&session, 12).await);
    network[1].roll_back(10).await;
    switch_to_standby(&mut network).await;
    session.put_schedule(&build_schedule()).await.unwrap();
    let resend_schedules = async {
        session.put_schedule(&build_schedule()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        session.put_schedule(&build_failover()).await.unwrap();
    };
    let (signer, ()) = tokio::join!(run_block(&session, 13), resend_schedules);
    assert_eq!(signer, get_successor_key().get_public_key(), "the replaced key signed");
}

#[tokio::test]
async fn publish_is_not_signed_with_another_key_than_that_of_the_view() {
    let network = start_with_both_keys(1).await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(13, 10));
    session.put_schedule(&build_schedule()).await.unwrap();
    network[0].client.put_schedule(&build_failover()).await.unwrap();
    let timeout = Duration::from_millis(200);
    let error = session.publish_witness(13, block.hash, block.witness, timeout).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    assert!(network[0].client.get_commitment(13, block.hash).await.is_err());
}

#[tokio::test]
async fn one_view_after_a_rollback_replaces_an_undelivered_branch() {
    for (is_repeat, is_disk_emptied) in [(false, false), (true, false), (false, true)] {
        let mut network = start_with_both_keys(1).await;
        let node = &mut network[0];
        let session = Session::new(node.client.clone());
        session.put_schedule(&build_schedule()).await.unwrap();
        assert!(!is_repeat || send_branch(&session, 21).await);
        node.stop().await;
        assert!(!send_branch(&session, 21).await);
        if is_disk_emptied {
            std::fs::remove_dir_all(node.get_data_directory()).unwrap();
        }
        node.start().await;
        session.put_chain(&build_view(1, Some(10))).await.unwrap();
        assert_eq!(get_delivered_state(&session).await, (1, 1, Some(10), None));
        assert_eq!(run_block(&session, 13).await, get_producer_key().get_public_key());
        session.put_finalized(11).await.unwrap();
        restart_with_empty_disk(node).await;
        assert_eq!(get_delivered_state(&session).await, (1, 1, Some(11), Some(13)));
        assert_eq!(session.client().get_chain().await.unwrap().view, build_view(1, Some(11)));
    }
}

#[tokio::test]
async fn keeps_its_branch_at_a_returning_data_directory_of_an_earlier_epoch() {
    let mut network = start_with_both_keys(1).await;
    let node = &mut network[0];
    let session = Session::new(node.client.clone());
    session.put_chain(&build_view(1, Some(50))).await.unwrap();
    node.stop().await;
    let (directory, backup) = (node.get_data_directory(), node.directory.join("backup"));
    std::fs::rename(&directory, &backup).unwrap();
    node.start().await;
    session.put_chain(&build_view(2, Some(10))).await.unwrap();
    assert!(send_branch(&session, 21).await);
    node.kill().await;
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(backup, directory).unwrap();
    node.start().await;
    assert_eq!(get_delivered_state(&session).await, (2, 2, Some(20), Some(21)));
    let error = session.put_chain(&build_view(1, Some(50))).await.unwrap_err();
    assert_eq!(error.code(), Some("stale_epoch"));
}

#[tokio::test]
async fn two_rollbacks_in_an_outage_discard_the_headers_above_the_lower_one() {
    let mut network = start_with_both_keys(1).await;
    let node = &mut network[0];
    let session = Session::new(node.client.clone());
    session.put_schedule(&build_schedule()).await.unwrap();
    node.stop().await;
    session.post_headers(&[Block::generate(12, 1).get_header()]).await.unwrap_err();
    for (epoch, height) in [(1, 10), (2, 15)] {
        session.put_chain(&build_view(epoch, Some(height))).await.unwrap_err();
    }
    node.start().await;
    assert_eq!(get_delivered_state(&session).await, (2, 1, Some(15), None));
}

#[tokio::test]
async fn rollback_ends_a_read_and_a_publish_without_resending_their_block() {
    let network = start_with_both_keys(1).await;
    let (node, block) = (&network[0], Block::generate(21, 1));
    let session = Session::new(node.client.clone());
    let mut short_view = build_view(0, None);
    short_view.turns[0].last_height = 20;
    session.put_chain(&short_view).await.unwrap();
    session.post_headers(&[block.get_header()]).await.unwrap();
    let unscheduled = Block::generate(20_000, 1);
    let mut calls = pin!(futures_util::future::join(
        session.wait_for_witness(21, block.hash, 10 * TIMEOUT),
        session.publish_witness(20_000, unscheduled.hash, unscheduled.witness, 10 * TIMEOUT),
    ));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut calls).await.is_err());
    let mut view = ChainView { epoch: 1, finalized_height: Some(10), ..short_view };
    view.turns[0].last_height = 20_000;
    session.put_chain(&view).await.unwrap();
    let (read, publish) = tokio::time::timeout(TIMEOUT, calls).await.unwrap();
    for result in [read.map(drop), publish.map(drop)] {
        assert_eq!(result.unwrap_err().code(), Some("stale_epoch"));
    }
    assert_eq!(get_delivered_state(&session).await, (1, 1, Some(10), None));
    assert!(node.client.get_commitment(20_000, unscheduled.hash).await.is_err());
    run_block(&session, 21).await;
}
