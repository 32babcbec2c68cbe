//! What `doctor` concludes from members that lie or refuse the host.

use std::time::UNIX_EPOCH;

use serde_json::Value;
use witness_protocol::Message;
use witness_protocol::wire::{Extensions, Hello, ProbeReply, ProbedConnection, QueryRefusal};
use witness_relay::config::PeerAddress;
use witness_relay::transport::Session;

use crate::support::peer::TestPeer;
use crate::support::*;

#[derive(Clone, Copy, PartialEq)]
enum Member {
    Honest,
    ClaimsConnection,
    SendsEmptyPadding,
    Refuses,
}

async fn answer_probe(mut session: Session, member: Member) -> std::io::Result<()> {
    if member == Member::Refuses {
        return session.send_message(&Message::QueryRefusal(QueryRefusal::NotAdmitted)).await;
    }
    let hello = Hello { extensions: Extensions::PROBE, ..Hello::default() };
    session.send_message(&Message::Hello(Box::new(hello))).await?;
    session.receive_message().await?;
    let connection = (member == Member::ClaimsConnection).then_some(ProbedConnection {
        age_ms: u64::MAX,
        idle_ms: 0,
        source: None,
        duplicate_count: 0,
        duplicate_source: None,
    });
    let unix_time_us = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let reply = ProbeReply { unix_time_us, uplink_mbit: 1000, connection, dial: None };
    session.send_message(&Message::ProbeReply(Box::new(reply))).await?;
    for index in 0.. {
        // The first two frames are the check of large packets.
        let is_empty = member == Member::SendsEmptyPadding && index >= 2;
        let len = match session.receive_message().await? {
            Message::PaddingRequest(len) if !is_empty => len,
            _ => 0,
        };
        session.send_message(&Message::Padding { len }).await?;
    }
    Ok(())
}

/// Returns the outcome of `check` at a stopped relay whose peers are `members`.
async fn run_doctor(members: &[Member], check: &str) -> String {
    let mut network = Network::create(1);
    let node = &mut network[0];
    for &member in members {
        let TestPeer { identity, endpoint } = TestPeer::generate();
        let listener = endpoint.bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap().into();
        node.config.network.peers.push(PeerAddress { identity, address });
        tokio::spawn(async move {
            loop {
                let session = endpoint.accept(listener.accept().await.unwrap().0).await.unwrap();
                tokio::spawn(answer_probe(session, member));
            }
        });
    }
    node.config.network.uplink_mbit = Some(10);
    let config_path = node.directory.join("doctor.toml");
    std::fs::write(&config_path, toml::to_string(&node.config).unwrap()).unwrap();
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    command.args(["doctor", "--json", "--witness-mib=1", "--config"]).arg(config_path);
    let report: Value = serde_json::from_slice(&command.output().await.unwrap().stdout).unwrap();
    println!("{report:#}");
    let finding = report["findings"].as_array().unwrap().iter().find(|it| it["check"] == check);
    finding.unwrap()["outcome"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn one_member_of_several_cannot_fail_the_identity() {
    use Member::{ClaimsConnection, Honest};
    assert_eq!(run_doctor(&[ClaimsConnection, Honest, Honest], "identity").await, "warning");
    assert_eq!(
        run_doctor(&[ClaimsConnection, ClaimsConnection, Honest], "identity").await,
        "failed"
    );
    assert_eq!(run_doctor(&[ClaimsConnection], "identity").await, "failed");
}

#[tokio::test]
async fn padding_that_does_not_arrive_confirms_no_downlink() {
    assert_eq!(run_doctor(&[Member::SendsEmptyPadding; 3], "downlink").await, "skipped");
}

#[tokio::test]
async fn observer_whose_queries_are_refused_is_fit() {
    let members = [Member::Refuses, Member::Refuses, Member::Honest];
    assert_eq!(run_doctor(&members, "members").await, "passed");
}
