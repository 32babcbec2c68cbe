//! [`Session`] against a relay that restarts.

use std::pin::pin;

use futures_util::{Stream, StreamExt};
use witness_client::types::{RelayEvent, ScheduleUpdate, Turn, WitnessState};
use witness_client::{Error, Session};
use witness_commitment::PublicKey;

use crate::support::*;

async fn read_event(
    events: &mut (impl Stream<Item = Result<RelayEvent, Error>> + Unpin),
) -> RelayEvent {
    tokio::time::timeout(TIMEOUT, events.next()).await.unwrap().unwrap().unwrap()
}

#[tokio::test]
async fn restores_schedule_finality_and_headers_on_an_empty_relay() {
    let mut network = Network::start_line(2).await;
    let (session, block) = (Session::new(network[1].client.clone()), Block::generate(5, 100_000));
    session.put_schedule(&build_schedule()).await.unwrap();
    session.post_headers(&[block.get_header()]).await.unwrap();
    network[0].publish_witness(&block).await.unwrap();

    network[1].kill().await;
    assert!(matches!(session.put_finalized(3).await, Err(Error::Connection(_))));
    std::fs::remove_dir_all(network[1].get_data_directory()).unwrap();
    network[1].spawn_process();

    let witness = session.wait_for_witness(block.height, block.hash, TIMEOUT).await.unwrap();
    assert!(witness.bytes == block.witness);
    assert_eq!(session.client().get_status().await.unwrap().finalized_height, Some(3));
}

#[tokio::test]
async fn conflicting_update_from_an_outage_does_not_block_the_rest() {
    let mut network = Network::start_line(1).await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(1, 1000));
    network[0].stop().await;
    let turn = Turn { first_height: 1, last_height: 1, producer: PublicKey([1; 32]) };
    session.put_schedule(&ScheduleUpdate { version: 1, turns: vec![turn] }).await.unwrap_err();
    session.post_headers(&[block.get_header()]).await.unwrap_err();
    network[0].spawn_process();

    let publish = session.publish_witness(block.height, block.hash, block.witness.clone(), TIMEOUT);
    assert_eq!(publish.await.unwrap().state, WitnessState::Available);
}

#[tokio::test]
async fn final_error_ends_a_wait_at_once() {
    let network = Network::start_line(1).await;
    let session = Session::new(network[0].client.clone());
    session.put_finalized(1).await.unwrap();
    let wait = session.wait_for_witness(1, Block::generate(1, 1).hash, 10 * TIMEOUT);
    let result = tokio::time::timeout(TIMEOUT, wait).await.unwrap();
    assert_eq!(result.err().unwrap().state(), Some(WitnessState::Pruned));
}

#[tokio::test]
async fn event_stream_reports_a_gap_and_resends_headers_after_a_restart() {
    let mut network = Network::start_line(1).await;
    let session = Session::new(network[0].client.clone());
    session.post_headers(&[Block::generate(9000, 1).get_header()]).await.unwrap();
    let mut events = pin!(session.follow_events());
    // A stream starts at the present, so publish until it has connected.
    let publish_blocks = async {
        for height in 1.. {
            network[0].publish_witness(&Block::generate(height, 1)).await.unwrap();
        }
    };
    tokio::select! {
        _ = read_event(&mut events) => {}
        () = publish_blocks => unreachable!(),
    }

    network[0].kill().await;
    network[0].spawn_process();
    while read_event(&mut events).await != (RelayEvent::Gap {}) {}
    assert_eq!(session.client().get_status().await.unwrap().header_height, Some(9000));
}
