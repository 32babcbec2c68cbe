//! [`Session`] with a reset that may or may not have abandoned its state.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use witness_client::types::{Header, ScheduleUpdate, Turn};
use witness_client::{Client, Error, Session};
use witness_relay::keys::write_key_file;

use crate::durability::run_command;
use crate::session_faults::{get_delivered_state, get_successor_key};
use crate::support::*;

/// What distinguishes the primary when the standby, which is reset to height 10, replaces it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum PrimaryHistory {
    NoReset,
    EarlierResetTo(u64),
    EmptiedDirectory,
    RestartAfterStandbyReset,
    NewStateAfterStandbyReset,
    RepeatedCallsAfterStandbyReset,
    NewScheduleAfterStandbyReset,
    NewFinalityAfterStandbyReset,
    /// Like release `9b6254a`.
    NoStartTime,
}

fn build_failover() -> ScheduleUpdate {
    let producer = get_successor_key().get_public_key();
    ScheduleUpdate {
        version: 2,
        turns: vec![Turn { first_height: 11, last_height: 100, producer }],
    }
}

fn build_successor_header(block: &Block) -> Header {
    Header { producer: get_successor_key().get_public_key(), ..block.get_header() }
}

/// Sends a failover, a header and finality above height 10.
async fn send_state(session: &Session) {
    session.put_schedule(&build_failover()).await.unwrap();
    session.post_headers(&[build_successor_header(&Block::generate(12, 1))]).await.unwrap();
    session.put_finalized(11).await.unwrap();
}

/// Starts a primary, and a standby that has the keys of the producer and of its successor.
async fn start_with_standby() -> Network {
    let mut network = Network::create(2);
    network[0].config.producer_key_files.clear();
    for (name, key) in [("first.key", get_producer_key()), ("successor.key", get_successor_key())] {
        write_key_file(&network[1].directory.join(name), &key).unwrap();
        network[1].config.producer_key_files.push(name.into());
    }
    network.start_all().await;
    network
}

async fn reset_node(node: &mut TestNode, height: u64) {
    node.stop().await;
    run_command(node, &format!("finality reset --height {height}")).unwrap();
}

/// Gives the stopped standby the API address of the primary.
async fn switch_to_standby(network: &mut Network) {
    network[0].stop().await;
    network[1].config.api.listen_address = network[0].config.api.listen_address.clone();
    network[1].start().await;
}

/// Forwards one connection, and renames the field `started_at` in its responses.
async fn hide_start_time(mut client: TcpStream, relay_address: String) -> std::io::Result<()> {
    let mut relay = TcpStream::connect(relay_address).await?;
    let ((mut client_reader, mut client_writer), (mut relay_reader, mut relay_writer)) =
        (client.split(), relay.split());
    let forward_responses = async {
        let mut bytes = Vec::with_capacity(1 << 16);
        while relay_reader.read_buf(&mut bytes).await? > 0 {
            if let Some(index) = bytes.windows(10).position(|name| name == b"started_at") {
                bytes[index] = b'_';
            }
            client_writer.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    };
    tokio::select! {
        result = copy(&mut client_reader, &mut relay_writer) => result.map(drop),
        result = forward_responses => result,
    }
}

async fn connect_without_start_time(node: &TestNode) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), TOKEN).unwrap();
    let relay_address = node.config.api.listen_address.to_string();
    tokio::spawn(async move {
        while let Ok((downstream, _)) = listener.accept().await {
            tokio::spawn(hide_start_time(downstream, relay_address.clone()));
        }
    });
    client
}

/// Returns a session that has sent the primary a failover and a header, which the standby lacks, before
/// the standby was reset and took over.
async fn take_over_after_reset(history: PrimaryHistory) -> (Network, Session) {
    let mut network = start_with_standby().await;
    let primary = &mut network[0];
    if let PrimaryHistory::EarlierResetTo(height) = history {
        reset_node(primary, height).await;
        primary.start().await;
    } else if history == PrimaryHistory::EmptiedDirectory {
        primary.stop().await;
        std::fs::remove_dir_all(primary.get_data_directory()).unwrap();
        primary.start().await;
    }
    let session = Session::new(match history {
        PrimaryHistory::NoStartTime => connect_without_start_time(primary).await,
        _ => primary.client.clone(),
    });
    send_state(&session).await;
    reset_node(&mut network[1], 10).await;
    if history == PrimaryHistory::RepeatedCallsAfterStandbyReset {
        send_state(&session).await;
    } else if history == PrimaryHistory::RestartAfterStandbyReset {
        network[0].kill().await;
        network[0].start().await;
        wait_until("the state is sent", async || session.synchronize_state().await.is_ok()).await;
    } else if history == PrimaryHistory::NewStateAfterStandbyReset {
        session.post_headers(&[Block::generate(10, 1).get_header()]).await.unwrap();
    } else if history == PrimaryHistory::NewScheduleAfterStandbyReset {
        session.put_schedule(&build_schedule()).await.unwrap();
    } else if history == PrimaryHistory::NewFinalityAfterStandbyReset {
        session.put_finalized(12).await.unwrap();
    }
    switch_to_standby(&mut network).await;
    wait_until("the session reaches the standby", async || {
        session.client().get_status().await.is_ok()
    })
    .await;
    (network, session)
}

/// The relay ignores the timeout for `header_mismatch`, so this only ends the session's retries.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);

/// Repeats `call` while its timeout precedes the relay's answer, and expects a refusal that names the remedy.
async fn assert_withheld(mut call: impl AsyncFnMut() -> Result<(), Error>) {
    wait_until("the relay answers", async || match call().await {
        Err(Error::Timeout(_)) => false,
        Err(Error::Api { body, .. }) if body.code == "not_ready" => false,
        Err(Error::Api { body, .. }) if body.code == "schedule_withheld" => {
            assert!(body.retryable && body.message.contains("put_schedule"), "{body:?}");
            true
        }
        result => panic!("expected schedule_withheld: {result:?}"),
    })
    .await;
}

/// The session sees the same whichever branch the failover is of, until the validator sends a schedule.
async fn check_both_branches(history: PrimaryHistory) {
    for (is_abandoned, has_base_schedule) in
        [(true, false), (false, false), (true, true), (false, true)]
    {
        let (_network, session) = take_over_after_reset(history).await;
        if has_base_schedule {
            // The validator has had no error, so a lower version says nothing about the failover.
            session.put_schedule(&build_schedule()).await.unwrap();
        }
        let block = Block::generate(13, 1000);
        let publish = async |timeout| {
            session.publish_witness(13, block.hash, block.witness.clone(), timeout).await
        };
        assert_withheld(async || session.synchronize_state().await).await;
        assert_withheld(async || publish(REFUSAL_TIMEOUT).await.map(drop)).await;
        let status = session.client().get_status().await.unwrap();
        assert!(status.header_height <= Some(10), "{status:?}");
        match history {
            PrimaryHistory::NewFinalityAfterStandbyReset => {
                assert_eq!(status.finalized_height, Some(12))
            }
            _ => assert!(status.finalized_height <= Some(10), "{status:?}"),
        }
        assert_eq!(session.client().get_schedule().await.unwrap().version, 1);

        let (schedule, header) = match is_abandoned {
            true => (build_schedule(), block.get_header()),
            false => (build_failover(), build_successor_header(&block)),
        };
        session.post_headers(&[header]).await.unwrap();
        if !is_abandoned {
            let read = async || session.wait_for_witness(13, block.hash, REFUSAL_TIMEOUT).await;
            assert_withheld(async || read().await.map(drop)).await;
            // A lower version may be the start of a schedule whose failovers follow.
            session.put_schedule(&build_schedule()).await.unwrap();
            assert_withheld(async || read().await.map(drop)).await;
        }
        session.put_schedule(&schedule).await.unwrap();
        assert_eq!(get_delivered_state(&session).await, (Some(schedule.version), Some(13)));
        assert_eq!(
            publish(TIMEOUT).await.unwrap().announcement.commitment.producer,
            header.producer
        );
        let witness = session.wait_for_witness(13, block.hash, TIMEOUT).await.unwrap();
        assert_eq!(witness.bytes, block.witness);
    }
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_without_a_reset() {
    check_both_branches(PrimaryHistory::NoReset).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_was_reset_to_the_same_height() {
    check_both_branches(PrimaryHistory::EarlierResetTo(10)).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_was_reset_to_another_height() {
    check_both_branches(PrimaryHistory::EarlierResetTo(9)).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_was_emptied() {
    check_both_branches(PrimaryHistory::EmptiedDirectory).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_restarted_after_the_reset() {
    check_both_branches(PrimaryHistory::RestartAfterStandbyReset).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_got_new_state_after_the_reset() {
    check_both_branches(PrimaryHistory::NewStateAfterStandbyReset).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_got_repeated_calls_after_the_reset() {
    check_both_branches(PrimaryHistory::RepeatedCallsAfterStandbyReset).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_got_a_new_schedule_after_the_reset() {
    check_both_branches(PrimaryHistory::NewScheduleAfterStandbyReset).await;
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_got_new_finality_after_the_reset() {
    check_both_branches(PrimaryHistory::NewFinalityAfterStandbyReset).await;
}

#[tokio::test]
async fn delivers_the_calls_between_the_reset_and_the_start_of_the_relay() {
    let mut network = Network::start_line(1).await;
    let node = &mut network[0];
    let session = Session::new(node.client.clone());
    session.put_schedule(&build_schedule()).await.unwrap();
    session.put_schedule(&build_failover()).await.unwrap();
    session.put_finalized(20).await.unwrap();
    reset_node(node, 10).await;
    session.put_schedule(&build_schedule()).await.unwrap_err();
    session.put_schedule(&build_failover()).await.unwrap_err();
    session.put_finalized(11).await.unwrap_err();
    node.start().await;
    assert_eq!(get_delivered_state(&session).await, (Some(2), None));
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(11));
}

#[tokio::test]
async fn sends_a_reset_standby_only_the_turns_that_it_lacks() {
    let mut network = start_with_standby().await;
    let session = Session::new(network[0].client.clone());
    let last_height = network[1].client.get_status().await.unwrap().schedule_last_height.unwrap();
    let mut failover = build_failover();
    failover.turns[0].last_height = last_height + 100;
    session.put_schedule(&failover).await.unwrap();
    reset_node(&mut network[1], 10).await;
    switch_to_standby(&mut network).await;
    wait_until("the session reaches the standby", async || {
        session.client().get_status().await.is_ok()
    })
    .await;
    assert_withheld(async || session.synchronize_state().await).await;
    let turns = session.client().get_schedule().await.unwrap().turns;
    let turn = turns.last().unwrap();
    assert_eq!(
        (turn.first_height, turn.last_height, turn.version),
        (last_height + 1, last_height + 100, 0)
    );
}

#[tokio::test]
async fn delivers_a_repeated_call_that_finds_the_reset() {
    for is_header in [false, true] {
        let (_network, session) = take_over_after_reset(PrimaryHistory::NoReset).await;
        if is_header {
            session.post_headers(&[build_successor_header(&Block::generate(12, 1))]).await.unwrap();
            assert_eq!(session.client().get_status().await.unwrap().header_height, Some(12));
        } else {
            session.put_schedule(&build_failover()).await.unwrap();
            assert_eq!(get_delivered_state(&session).await, (Some(2), None));
        }
    }
}

#[tokio::test]
async fn withholds_a_failover_of_a_primary_that_reports_no_start_time() {
    check_both_branches(PrimaryHistory::NoStartTime).await;
}

#[tokio::test]
async fn withholds_an_undelivered_failover_that_preceded_the_reset() {
    let mut network = Network::start_line(1).await;
    let node = &mut network[0];
    let session = Session::new(node.client.clone());
    session.put_schedule(&build_schedule()).await.unwrap();
    node.stop().await;
    session.put_schedule(&build_failover()).await.unwrap_err();
    session.post_headers(&[Block::generate(12, 1).get_header()]).await.unwrap_err();
    run_command(node, "finality reset --height 10").unwrap();
    node.start().await;
    assert_withheld(async || session.synchronize_state().await).await;
    session.put_schedule(&build_schedule()).await.unwrap();
    assert_eq!(get_delivered_state(&session).await, (Some(1), None));
}

#[tokio::test]
async fn delivers_what_the_validator_sent_after_the_reset_of_a_standby() {
    let mut network = start_with_standby().await;
    let session = Session::new(network[0].client.clone());
    session.put_schedule(&build_schedule()).await.unwrap();
    reset_node(&mut network[1], 10).await;
    send_state(&session).await;
    switch_to_standby(&mut network).await;
    assert_eq!(get_delivered_state(&session).await, (Some(2), Some(12)));
}

#[tokio::test]
async fn refuses_nothing_if_a_reset_standby_has_the_same_producers() {
    let mut network = start_with_standby().await;
    let session = Session::new(network[0].client.clone());
    session.put_schedule(&build_failover()).await.unwrap();
    network[1].client.put_schedule(&build_failover()).await.unwrap();
    reset_node(&mut network[1], 10).await;
    switch_to_standby(&mut network).await;
    assert_eq!(get_delivered_state(&session).await, (Some(1), None));
}

/// After the error, the session cannot tell a base schedule that precedes a failover from a final one.
#[tokio::test]
#[should_panic(expected = "the replaced key signed")]
async fn withholds_a_failover_between_the_base_schedule_and_its_repetition() {
    let (_network, session) = take_over_after_reset(PrimaryHistory::NoReset).await;
    assert_withheld(async || session.synchronize_state().await).await;
    session.put_schedule(&build_schedule()).await.unwrap();
    let block = Block::generate(13, 1000);
    assert_withheld(async || {
        let result =
            session.publish_witness(13, block.hash, block.witness.clone(), REFUSAL_TIMEOUT).await;
        let producer = result?.announcement.commitment.producer;
        assert_ne!(producer, get_producer_key().get_public_key(), "the replaced key signed");
        Ok(())
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "schedule_withheld")]
async fn one_schedule_after_a_reset_replaces_an_undelivered_failover() {
    let mut network = Network::start_line(1).await;
    let node = &mut network[0];
    let session = Session::new(node.client.clone());
    session.put_schedule(&build_schedule()).await.unwrap();
    node.stop().await;
    session.put_schedule(&build_failover()).await.unwrap_err();
    run_command(node, "finality reset --height 10").unwrap();
    node.start().await;
    wait_until("the schedule is sent", async || {
        session.put_schedule(&build_schedule()).await.is_ok()
    })
    .await;
    session.synchronize_state().await.unwrap();
}
