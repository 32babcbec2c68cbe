//! [`Session`] against a relay that restarts.

use std::pin::pin;

use futures_util::{Stream, StreamExt};
use witness_client::types::{
    ChainView, RelayEvent, ScheduleUpdate, Turn, Verdict, VersionedTurn, WitnessState,
};
use witness_client::{Error, Session};
use witness_commitment::PublicKey;

use crate::session_faults::{count_requests, restart_with_empty_disk};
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

/// No failed call tells the session of the restart.
#[tokio::test]
async fn read_does_not_wait_at_an_emptied_relay_that_lacks_the_state() {
    let mut network = Network::start_line(2).await;
    let (session, block) = (Session::new(network[1].client.clone()), Block::generate(5, 1000));
    session.put_schedule(&build_schedule()).await.unwrap();
    session.post_headers(&[block.get_header()]).await.unwrap();
    network[0].publish_witness(&block).await.unwrap();
    restart_with_empty_disk(&mut network[1]).await;
    // One request could take all of this timeout.
    session.wait_for_witness(block.height, block.hash, TIMEOUT / 2).await.unwrap();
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

#[tokio::test]
async fn block_takes_one_request_for_its_header_and_one_for_its_witness() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 1000));
    let session = Session::new(node.client.clone());
    session.put_schedule(&build_schedule()).await.unwrap();
    node.publish_witness(&block).await.unwrap();
    let routes = [
        "/v1/headers",
        "/v1/witnesses/{height}/{block_hash}",
        "/v1/chain",
        "/v1/status",
        "/healthz",
    ];
    let count_all = || futures_util::future::join_all(routes.map(|it| count_requests(node, it)));
    let before = count_all().await;
    session.post_headers(&[block.get_header()]).await.unwrap();
    session.wait_for_witness(1, block.hash, TIMEOUT).await.unwrap();
    let differences = count_all().await.into_iter().zip(before).map(|(new, old)| new - old);
    assert_eq!(Vec::from_iter(differences), [1, 1, 0, 0, 0]);
}

#[tokio::test]
async fn keeps_three_days_of_final_turns() {
    let mut network = Network::create(1);
    network[0].start().await;
    let session = Session::new(network[0].client.clone());
    let build_turn = |index: u64| VersionedTurn {
        first_height: index * 90,
        last_height: index * 90 + 89,
        producer: PublicKey([index as u8; 32]),
        version: index,
    };
    for day in 0..5 {
        let turns = (day * 480..(day + 1) * 480).map(build_turn).collect();
        session.put_chain(&ChainView { turns, ..ChainView::default() }).await.unwrap();
        session.put_finalized((day + 1) * 480 * 90 - 1).await.unwrap();
    }
    session.synchronize_state().await.unwrap();
    restart_with_empty_disk(&mut network[0]).await;
    session.synchronize_state().await.unwrap();
    let view = session.client().get_chain().await.unwrap().view;
    let finalized_height = 5 * 480 * 90 - 1;
    assert_eq!(view.finalized_height, Some(finalized_height));
    assert_eq!(
        view.turns,
        Vec::from_iter(((finalized_height - 131_072) / 90..2400).map(build_turn))
    );
}

#[tokio::test]
async fn finality_above_the_schedule_is_rejected_and_forgotten() {
    let mut network = Network::start_line(1).await;
    let session = Session::new(network[0].client.clone());
    session.put_chain(&build_view(0, Some(3))).await.unwrap();
    for result in [
        session.put_finalized(9_500_000).await,
        session.put_chain(&build_view(0, Some(9_500_000))).await,
        session.put_chain(&build_view(1, Some(9_500_000))).await,
    ] {
        assert_eq!(result.unwrap_err().code(), Some("finality_above_schedule"));
    }
    restart_with_empty_disk(&mut network[0]).await;
    session.synchronize_state().await.unwrap();
    assert_eq!(session.client().get_chain().await.unwrap().view, build_view(0, Some(3)));
}

#[tokio::test]
async fn relay_that_contradicts_the_view_fails_every_call_until_a_higher_version() {
    let mut network = Network::create(1);
    network[0].start().await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(1, 10));
    session.put_schedule(&build_schedule()).await.unwrap();
    restart_with_empty_disk(&mut network[0]).await;
    let turn = Turn { first_height: 50, last_height: 50, producer: PublicKey([1; 32]) };
    let conflict = ScheduleUpdate { version: 1, turns: vec![turn] };
    network[0].client.put_schedule(&conflict).await.unwrap();
    let publish = || session.publish_witness(1, block.hash, block.witness.clone(), TIMEOUT);
    assert_eq!(publish().await.unwrap_err().code(), Some("schedule_conflict"));
    session.put_schedule(&ScheduleUpdate { version: 2, ..conflict }).await.unwrap();
    publish().await.unwrap();
}

#[tokio::test]
async fn correction_in_an_outage_keeps_the_other_heights_of_the_schedule() {
    let mut network = Network::create(1);
    let session = Session::new(network[0].client.clone());
    let build_turn = |first_height, last_height, byte| Turn {
        first_height,
        last_height,
        producer: PublicKey([byte; 32]),
    };
    for turn in [build_turn(0, u64::MAX, 1), build_turn(10, 19, 2)] {
        session.put_schedule(&ScheduleUpdate { version: 1, turns: vec![turn] }).await.unwrap_err();
    }
    network[0].start().await;
    session.synchronize_state().await.unwrap();
    let turns = vec![build_turn(0, 9, 1), build_turn(10, 19, 2), build_turn(20, u64::MAX, 1)];
    let expected = ScheduleUpdate { version: 1, turns }.list_versioned_turns();
    assert_eq!(session.client().get_schedule().await.unwrap().turns, expected);
}

#[tokio::test]
async fn every_call_can_run_in_a_task_of_its_own() {
    let network = Network::start_line(1).await;
    let (session, block) = (Session::new(network[0].client.clone()), Block::generate(1, 10));
    let task = tokio::spawn(async move {
        session.put_chain(&build_view(0, None)).await?;
        session.put_schedule(&build_schedule()).await?;
        session.publish_witness(1, block.hash, block.witness.clone(), TIMEOUT).await?;
        session.post_headers(&[block.get_header()]).await?;
        session.wait_for_witness(1, block.hash, TIMEOUT).await?;
        session.post_verdict(1, block.hash, Verdict::Valid).await?;
        session.put_finalized(1).await?;
        session.synchronize_state().await
    });
    task.await.unwrap().unwrap();
}
