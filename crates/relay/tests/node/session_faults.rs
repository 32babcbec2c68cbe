//! [`Session`] with cancelled calls, outages, gateways and disk faults.

use std::pin::pin;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use witness_client::types::{
    Hash, Header, RelayEvent, Roster, ScheduleUpdate, Turn, Verdict, VerdictBody,
};
use witness_client::{Client, Error, Session};
use witness_commitment::{PublicKey, SecretKey};
use witness_relay::keys::write_key_file;

use crate::support::*;

/// Returns a session through a gateway that answers 502 while `node` is down. When the relay closes
/// a connection, the client notices only at its next write, as after a reset of the relay's host.
async fn connect_through_gateway(node: &TestNode) -> Session {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), TOKEN).unwrap();
    let relay_address = node.config.api.listen_address.to_string();
    tokio::spawn(forward_connections(listener, relay_address));
    Session::new(client)
}

async fn forward_connections(listener: TcpListener, relay_address: String) {
    while let Ok((downstream, _)) = listener.accept().await {
        tokio::spawn(forward_connection(downstream, relay_address.clone()));
    }
}

async fn forward_connection(mut client: TcpStream, relay_address: String) -> std::io::Result<()> {
    let (mut client_reader, mut client_writer) = client.split();
    let Ok(mut relay) = TcpStream::connect(relay_address).await else {
        client_reader.read_u8().await?;
        let response =
            b"HTTP/1.1 502 Bad Gateway\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
        client_writer.write_all(response).await?;
        return copy(&mut client_reader, &mut sink()).await.map(drop);
    };
    let (mut relay_reader, mut relay_writer) = relay.split();
    tokio::select! {
        _ = copy(&mut client_reader, &mut relay_writer) => Ok(()),
        _ = copy(&mut relay_reader, &mut client_writer) => client_reader.read_u8().await.map(drop),
    }
}

/// Starts a relay with one published block, whose header the returned session has posted.
async fn start_with_block() -> (Network, Session, Block) {
    let network = Network::start_line(1).await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(5, 1000));
    network[0].publish_witness(&block).await.unwrap();
    session.post_headers(&[block.get_header()]).await.unwrap();
    (network, session, block)
}

/// Counts the successful requests to `route` since the relay's start.
pub async fn count_requests(node: &TestNode, route: &str) -> u64 {
    let metrics = node.client.get_metrics().await.unwrap();
    let mut lines = metrics.lines().filter(|line| line.contains(&format!("\"{route}\"")));
    let line = lines.find(|line| line.contains("\"200\""));
    line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

pub fn build_roster(node: &TestNode, version: u64, uplink_mbit: u32) -> Roster {
    let node = json!({
        "identity": node.identity, "address": node.get_peer_address().address, "region": "eu",
        "uplink_mbit": uplink_mbit,
    });
    serde_json::from_value(json!({ "version": version, "nodes": [node] })).unwrap()
}

pub async fn restart_with_empty_disk(node: &mut TestNode) {
    node.kill().await;
    std::fs::remove_dir_all(node.get_data_directory()).unwrap();
    node.start().await;
}

#[tokio::test]
async fn delivers_a_verdict_from_an_outage_before_the_finality_of_its_block() {
    let mut network = Network::start_line(2).await;
    let (session, block) = (Session::new(network[1].client.clone()), Block::generate(1, 1000));
    session.put_schedule(&build_schedule()).await.unwrap();
    session.post_headers(&[block.get_header()]).await.unwrap();
    network[0].publish_witness(&block).await.unwrap();
    session.wait_for_witness(1, block.hash, TIMEOUT).await.unwrap();

    network[1].kill().await;
    network[0].stop().await;
    std::fs::remove_dir_all(network[1].get_data_directory()).unwrap();
    for verdict in [Verdict::Valid, Verdict::Invalid] {
        assert!(session.post_verdict(1, block.hash, verdict).await.unwrap_err().is_retryable());
    }
    network[1].start().await;
    assert!(session.put_finalized(1).await.is_err_and(|error| error.is_retryable()));
    network[0].start().await;
    wait_until("the state is sent", async || session.synchronize_state().await.is_ok()).await;
    let expected = [("invalid_witness", get_producer_key().get_public_key())];
    assert_eq!(network[1].list_offenses().await, expected);
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(1));
}

#[tokio::test]
async fn suspended_stream_or_call_blocks_no_other_call() {
    let mut network = Network::create(1);
    let (block, mut sessions) = (Block::generate(1, 1), Vec::new());
    for _ in 0..8 {
        let session = Session::new(network[0].client.clone());
        session.put_schedule(&build_schedule()).await.unwrap_err();
        sessions.push(session);
    }
    network[0].start().await;
    for (poll_count, session) in (1..).zip(sessions) {
        let mut events = pin!(session.follow_events());
        let mut wait = pin!(session.wait_for_witness(1, block.hash, 10 * TIMEOUT));
        for _ in 0..poll_count {
            let _ = (events.next().now_or_never(), wait.as_mut().now_or_never());
            sleep(Duration::from_millis(10)).await;
        }
        let headers = [block.get_header()];
        timeout(TIMEOUT, session.post_headers(&headers)).await.expect("no deadlock").unwrap();
    }
}

#[tokio::test]
async fn delivers_a_cancelled_update_after_a_restart() {
    let (mut network, session, _) = start_with_block().await;
    network[0].kill().await;
    assert!(session.put_finalized(3).now_or_never().is_none());
    network[0].start().await;
    session.synchronize_state().await.unwrap();
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(3));
}

#[tokio::test]
async fn gateway_error_is_retried() {
    let mut network = Network::create(1);
    let (session, block) = (connect_through_gateway(&network[0]).await, Block::generate(1, 1000));
    assert!(matches!(session.put_schedule(&build_schedule()).await, Err(Error::Connection(_))));
    let publish = session.publish_witness(1, block.hash, block.witness.clone(), TIMEOUT);
    tokio::join!(publish, network[0].start()).0.unwrap();
}

#[tokio::test]
async fn event_stream_that_goes_silent_before_its_first_event_reports_a_gap() {
    let mut network = Network::start_line(1).await;
    let session = connect_through_gateway(&network[0]).await;
    let mut events = Box::pin(session.follow_events());
    let first_event = tokio::spawn(async move { events.next().await });
    wait_until("the stream is open", async || session.client().get_instance().is_some()).await;
    network[0].kill().await;
    network[0].start().await;
    tokio::time::pause();
    tokio::time::advance(TIMEOUT).await;
    tokio::time::resume();
    let event = timeout(TIMEOUT, first_event).await.expect("the stream reconnects").unwrap();
    assert!(matches!(event, Some(Ok(RelayEvent::Gap {}))), "{event:?}");
}

#[tokio::test(start_paused = true)]
async fn calls_end_at_their_timeout_if_the_relay_is_silent() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), TOKEN).unwrap();
    let (session, block) = (Session::new(client), Block::generate(1, 1));
    let call_timeout = Duration::from_secs(1);
    let wait = session.wait_for_witness(1, block.hash, call_timeout);
    assert!(matches!(timeout(2 * call_timeout, wait).await, Ok(Err(Error::Timeout(_)))));
    let publish = session.publish_witness(1, block.hash, block.witness, call_timeout);
    assert!(matches!(timeout(2 * call_timeout, publish).await, Ok(Err(Error::Timeout(_)))));
}

#[tokio::test]
async fn accepts_an_unlimited_timeout() {
    let (network, session, block) = start_with_block().await;
    session.wait_for_witness(block.height, block.hash, Duration::MAX).await.unwrap();
    network[0].read_witness(&block, Duration::MAX).await.unwrap();
}

#[tokio::test]
async fn delivers_the_last_roster_of_a_version_from_an_outage() {
    let mut network = Network::create(1);
    let session = Session::new(network[0].client.clone());
    for (version, uplink_mbit) in [(3, 0), (2, 0), (2, 100), (2, 1000)] {
        session.put_roster(&build_roster(&network[0], version, uplink_mbit)).await.unwrap_err();
    }
    network[0].start().await;
    // Only the roster of version 3 has no correction.
    assert_eq!(session.synchronize_state().await.unwrap_err().code(), Some("invalid_request"));
    session.synchronize_state().await.unwrap();
    assert_eq!(session.client().get_roster().await.unwrap(), build_roster(&network[0], 2, 1000));
}

#[tokio::test]
async fn resends_headers_in_the_order_of_the_calls() {
    let (mut network, session, _) = start_with_block().await;
    let build_header = |height| Block::generate(height, 1).get_header();
    session.post_headers(&[40, 10].map(build_header)).await.unwrap();
    network[0].kill().await;
    network[0].start().await;
    session.post_headers(&[build_header(11)]).await.unwrap();
    assert_eq!(session.client().get_status().await.unwrap().header_height, Some(11));
}

#[tokio::test]
async fn reads_with_a_full_disk_and_resends_what_was_not_written() {
    let (mut network, session, block) = start_with_block().await;
    network[0].set_disk_full(true);
    assert_eq!(session.put_finalized(3).await.unwrap_err().status(), Some(507));
    assert_eq!(session.put_schedule(&build_schedule()).await.unwrap_err().status(), Some(507));
    session.wait_for_witness(block.height, block.hash, TIMEOUT).await.unwrap();
    let verdict = session.post_verdict(block.height, block.hash, Verdict::Invalid);
    assert_eq!(verdict.await.unwrap_err().status(), Some(507));

    network[0].kill().await;
    network[0].start_ready().await;
    session.synchronize_state().await.unwrap();
    assert_eq!(network[0].list_offenses().await.len(), 1);
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(3));
}

#[tokio::test]
async fn reads_with_a_full_disk_after_the_correction_of_a_header() {
    let (network, session, block) = start_with_block().await;
    let wrong_header = Header { producer: PublicKey([1; 32]), ..block.get_header() };
    session.post_headers(&[wrong_header]).await.unwrap();
    network[0].set_disk_full(true);
    session.post_headers(&[block.get_header()]).await.unwrap();
    session.wait_for_witness(block.height, block.hash, TIMEOUT).await.unwrap();
    assert_eq!(session.synchronize_state().await.unwrap_err().status(), Some(507));
}

#[tokio::test]
async fn restores_the_confirmed_schedule_and_not_a_refused_one() {
    let mut network = Network::create(1);
    let session = Session::new(network[0].client.clone());
    let turn = Turn { first_height: 1, last_height: 20_000, producer: PublicKey([1; 32]) };
    session.put_schedule(&ScheduleUpdate { version: 1, turns: vec![turn] }).await.unwrap_err();
    network[0].start().await;
    session.put_schedule(&build_schedule()).await.unwrap();
    let expected = session.client().get_schedule().await.unwrap();
    restart_with_empty_disk(&mut network[0]).await;
    session.synchronize_state().await.unwrap();
    assert_eq!(session.client().get_schedule().await.unwrap(), expected);
}

#[tokio::test]
async fn restores_the_active_roster_beside_a_pending_one() {
    let mut network = Network::start_line(1).await;
    let session = Session::new(network[0].client.clone());
    for (version, effective_height) in [(1, 0), (2, 1000)] {
        let mut roster = build_roster(&network[0], version, 1000);
        roster.effective_height = effective_height;
        session.put_roster(&roster).await.unwrap();
    }
    restart_with_empty_disk(&mut network[0]).await;
    session.synchronize_state().await.unwrap();
    let status = session.client().get_status().await.unwrap();
    assert_eq!((status.active_roster_version, status.roster_version), (Some(1), Some(2)));
}

pub fn get_successor_key() -> SecretKey {
    SecretKey::from_bytes([0xbb; 32])
}

/// Starts a relay that also has the successor's key. The returned session has read the block.
async fn start_with_read_block() -> (Network, Session, Block) {
    let mut network = Network::create(1);
    write_key_file(&network[0].directory.join("successor.key"), &get_successor_key()).unwrap();
    network[0].config.producer_key_files.push("successor.key".into());
    network.start_all().await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(1, 1000));
    network[0].publish_witness(&block).await.unwrap();
    session.post_headers(&[block.get_header()]).await.unwrap();
    session.wait_for_witness(1, block.hash, TIMEOUT).await.unwrap();
    (network, session, block)
}

/// Gives `block` to the successor, which publishes another witness.
async fn replace_producer(session: &Session, block: &Block) {
    let producer = get_successor_key().get_public_key();
    let turns = vec![Turn { first_height: 1, last_height: 10, producer }];
    session.put_schedule(&ScheduleUpdate { version: 2, turns }).await.unwrap();
    session.post_headers(&[Header { producer, ..block.get_header() }]).await.unwrap();
    let other_witness = block.with_other_witness().witness;
    session.publish_witness(1, block.hash, other_witness, TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn verdict_names_the_witness_that_the_session_has_read() {
    let (network, session, block) = start_with_read_block().await;
    replace_producer(&session, &block).await;
    network[0].read_witness(&block, TIMEOUT).await.unwrap();
    session.post_verdict(1, block.hash, Verdict::Invalid).await.unwrap();
    assert_eq!(
        network[0].list_offenses().await,
        [("invalid_witness", block.get_header().producer)]
    );
}

#[tokio::test]
async fn delivers_the_verdicts_on_two_witnesses_of_one_block() {
    let (mut network, session, block) = start_with_read_block().await;
    session.post_verdict(1, block.hash, Verdict::Valid).await.unwrap();
    replace_producer(&session, &block).await;
    session.wait_for_witness(1, block.hash, TIMEOUT).await.unwrap();
    network[0].kill().await;
    session.post_verdict(1, block.hash, Verdict::Invalid).await.unwrap_err();
    let witness_root = Some(Hash(*blake3::hash(&block.witness).as_bytes()));
    let first_verdict = VerdictBody { result: Verdict::Valid, witness_root };
    session.submit_verdict(1, block.hash, first_verdict).await.unwrap_err();
    network[0].start_ready().await;
    session.synchronize_state().await.unwrap();
    let expected = [("invalid_witness", get_successor_key().get_public_key())];
    assert_eq!(network[0].list_offenses().await, expected);
}

#[tokio::test]
async fn state_is_not_synchronized_until_the_relay_has_written_it() {
    let (network, session, _) = start_with_block().await;
    network[0].set_disk_full(true);
    assert_eq!(session.put_finalized(3).await.unwrap_err().status(), Some(507));
    assert_eq!(session.synchronize_state().await.unwrap_err().status(), Some(507));
    network[0].set_disk_full(false);
    wait_until("the state is written", async || session.synchronize_state().await.is_ok()).await;
}

#[tokio::test]
async fn each_of_two_concurrent_updates_gets_the_answer_of_the_relay() {
    let (_network, session, _) = start_with_block().await;
    tokio::try_join!(session.put_finalized(10), session.put_finalized(9)).unwrap();
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(10));
    let [first, second] = [1, 2].map(|byte| {
        let turn = Turn { first_height: 20, last_height: 30, producer: PublicKey([byte; 32]) };
        ScheduleUpdate { version: 2, turns: vec![turn] }
    });
    let results = tokio::join!(session.put_schedule(&first), session.put_schedule(&second));
    results.0.unwrap();
    assert_eq!(results.1.unwrap_err().status(), Some(409));
}

#[tokio::test]
async fn request_that_an_absent_host_never_answers_does_not_block_the_session() {
    let network = Network::start_line(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), TOKEN).unwrap();
    let relay_address = network[0].config.api.listen_address.to_string();
    tokio::spawn(async move {
        let _silent_connection = listener.accept().await;
        forward_connections(listener, relay_address).await;
    });
    Session::new(client).put_finalized(1).await.unwrap();
}

#[tokio::test]
async fn resends_all_schedules_in_one_request() {
    let (mut network, session, _) = start_with_block().await;
    for version in 10..20 {
        let turn =
            Turn { first_height: version, last_height: version, producer: PublicKey([1; 32]) };
        session.put_schedule(&ScheduleUpdate { version, turns: vec![turn] }).await.unwrap();
    }
    network[0].kill().await;
    network[0].start().await;
    session.synchronize_state().await.unwrap();
    assert_eq!(count_requests(&network[0], "/v1/chain").await, 1);
    assert_eq!(count_requests(&network[0], "/v1/schedule").await, 0);
}

#[tokio::test]
async fn resends_no_roster_that_finality_has_made_obsolete() {
    let (mut network, session, _) = start_with_block().await;
    for version in 1..=2 {
        let roster = build_roster(&network[0], version, 1000);
        session.put_roster(&Roster { effective_height: version, ..roster }).await.unwrap();
    }
    session.put_schedule(&build_schedule()).await.unwrap();
    session.put_finalized(3).await.unwrap();
    restart_with_empty_disk(&mut network[0]).await;
    session.synchronize_state().await.unwrap();
    assert_eq!(count_requests(&network[0], "/v1/roster").await, 1);
    assert_eq!(session.client().get_roster().await.unwrap().version, 2);
}

/// Returns a session whose `invalid` verdict and finality are pending, because the relay lacks the
/// commitment of the block.
async fn start_with_refused_verdict() -> (Network, Session, Block) {
    let network = Network::start_line(1).await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(1, 1000));
    session.post_headers(&[block.get_header()]).await.unwrap();
    let witness_root = Some(Hash(*blake3::hash(&block.witness).as_bytes()));
    let verdict = VerdictBody { result: Verdict::Invalid, witness_root };
    let error = session.submit_verdict(1, block.hash, verdict).await.unwrap_err();
    assert_eq!((error.status(), error.is_retryable()), (Some(409), true));
    assert!(session.put_finalized(1).await.is_err_and(|error| error.is_retryable()));
    (network, session, block)
}

#[tokio::test]
async fn withholds_finality_until_the_relay_has_the_commitment_of_an_invalid_verdict() {
    let (network, session, block) = start_with_refused_verdict().await;
    network[0].publish_witness(&block).await.unwrap();
    session.synchronize_state().await.unwrap();
    let expected = [("invalid_witness", block.get_header().producer)];
    assert_eq!(network[0].list_offenses().await, expected);
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(1));
}

#[tokio::test]
async fn withholds_the_finality_of_a_view_too() {
    let (network, session, block) = start_with_refused_verdict().await;
    session.put_chain(&build_view(0, Some(2))).await.unwrap();
    assert!(session.client().get_status().await.unwrap().finalized_height < Some(1));
    network[0].publish_witness(&block).await.unwrap();
    wait_until("the state is sent", async || session.synchronize_state().await.is_ok()).await;
    assert_eq!(network[0].list_offenses().await.len(), 1);
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(2));
}

#[tokio::test]
async fn sends_finality_and_reports_a_verdict_whose_commitment_never_arrives() {
    let (_network, session, _) = start_with_refused_verdict().await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(30)).await;
    tokio::time::resume();
    wait_until("finality is sent", async || session.put_finalized(2).await.is_ok()).await;
    let error = session.synchronize_state().await.unwrap_err();
    assert_eq!((error.status(), error.is_retryable()), (Some(409), false));
    session.synchronize_state().await.unwrap();
}

#[tokio::test]
async fn resends_a_final_turn_to_a_producer_that_has_lost_its_store() {
    let mut network = Network::create(1);
    network[0].start().await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(5, 1000));
    let producer = get_producer_key().get_public_key();
    for (first_height, last_height) in [(1, 9), (10, 99)] {
        let turns = vec![Turn { first_height, last_height, producer }];
        session.put_schedule(&ScheduleUpdate { version: 1, turns }).await.unwrap();
    }
    session.publish_witness(5, block.hash, block.witness.clone(), TIMEOUT).await.unwrap();
    session.put_finalized(20).await.unwrap();

    network[0].kill().await;
    std::fs::remove_file(network[0].get_data_directory().join("state.redb")).unwrap();
    network[0].start().await;
    wait_until("the final turn is sent", async || {
        session.synchronize_state().await.is_ok()
            && session.client().get_schedule().await.unwrap().turns[0].first_height == 1
    })
    .await;
    session.post_headers(&[block.get_header()]).await.unwrap();
    let witness = session.wait_for_witness(5, block.hash, TIMEOUT).await.unwrap();
    assert_eq!(witness.bytes, block.witness);
}
