//! `network report`, and the query sessions that it uses.

use std::collections::BTreeMap;
use std::fs;

use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use witness_client::network_report::{AccusationReport, FindingKind, MemberStatus, NetworkReport};
use witness_commitment::SecretKey;
use witness_protocol::Message;
use witness_protocol::wire::{
    Accusation, BlockSummary, Hello, PROTOCOL_VERSION, QueryRefusal, Summary, Wait,
};
use witness_relay::keys::read_secret_key;
use witness_relay::query::{QueryError, open_query};
use witness_relay::transport::Endpoint;

use crate::diagnosis::{run_command, wait_for_output};
use crate::support::*;

fn create_endpoint(key: &SecretKey) -> Endpoint {
    Endpoint::new(key, PROTOCOL_VERSION, &get_chain_id(), None).unwrap()
}

fn read_identity_key(node: &TestNode) -> SecretKey {
    read_secret_key(&node.directory.join(&node.config.identity_key_file), None).unwrap()
}

async fn deliver_block(nodes: &[TestNode], block: &Block) {
    nodes[0].publish_witness(block).await.unwrap();
    for node in nodes {
        node.assert_delivers(block).await;
    }
}

async fn create_report(node: &TestNode) -> NetworkReport {
    node.client.create_network_report(10, None).await.unwrap()
}

fn list_statuses(report: &NetworkReport) -> Vec<MemberStatus> {
    report.members.iter().map(|member| member.status).collect()
}

#[tokio::test]
async fn names_a_slowed_producer_and_what_it_waited_for() {
    let mut network = Network::create_managed(4, &["eu", "us"]);
    // One copy takes over 2 s.
    network[0].config.network.uplink_mbit = Some(8);
    network.start_all().await;
    deliver_block(&network.nodes, &Block::generate(1, 2 << 20)).await;

    let report = create_report(&network[1]).await;
    assert!(report.blocks[0].two_thirds.unwrap().time_us > report.deadline_us);
    let [finding] = &report.findings[..] else { panic!("{:?}", report.findings) };
    let producer = get_producer_key().get_public_key().to_string();
    assert_eq!((finding.kind, &finding.subject), (FindingKind::Producer, &producer));
    let text = run_command(&network[2], "network report").1;
    let publisher = format!("The publisher {:.16} in eu had sent one copy", network[0].identity);
    assert!(text.contains(&publisher), "{text}");
    assert!(text.contains("the uplink was busy at its estimate of 8 Mbit/s"), "{text}");

    wait_for_output(&network[0], "timeline 1", "reported the whole witness within").await;
    let timeline = network[0].client.get_timelines(1).await.unwrap().remove(0).timeline;
    for completed_at in timeline.recipients.iter().filter_map(|it| it.completed_at) {
        assert!(completed_at >= timeline.first_copy_sent_at.unwrap(), "{timeline:?}");
    }
}

#[tokio::test]
async fn names_paused_and_restarted_members_and_counts_a_stopped_one_as_infinite() {
    let mut network = Network::create_managed(6, &["a", "b", "c", "d", "e", "f"]);
    network.start_all().await;
    network[4].send_signal(Signal::STOP);
    network[5].kill().await;
    let block = Block::generate(1, 1 << 20);
    deliver_block(&network.nodes[..4], &block).await;

    let report = create_report(&network[1]).await;
    let [answered, unreachable] = [MemberStatus::Answered, MemberStatus::Unreachable];
    assert_eq!(
        list_statuses(&report),
        [answered, answered, answered, answered, unreachable, unreachable]
    );
    assert!(report.blocks[0].two_thirds.is_some() && report.blocks[0].last.is_none());

    network[4].send_signal(Signal::CONT);
    network[4].assert_delivers(&block).await;
    network[5].start_ready().await;
    network[5].assert_delivers(&block).await;
    let report = create_report(&network[1]).await;
    for (index, expected) in [(4, "pause"), (5, "restart")] {
        let subject = network[index].identity.to_string();
        let finding = report.findings.iter().find(|it| it.subject == subject);
        let cause = finding.and_then(|it| it.cause.as_deref());
        assert_eq!(cause, Some(expected), "{:?}", report.findings);
    }
    assert!(report.blocks[0].last.is_some());

    // A member that restarts after its delivery is neither late nor on time.
    network[3].wait_for_body_file(&block).await;
    network[3].stop().await;
    network[3].start_ready().await;
    let report = create_report(&network[1]).await;
    let subject = network[3].identity.to_string();
    assert!(report.findings.iter().all(|it| it.subject != subject), "{:?}", report.findings);
    let block = &report.blocks[0];
    assert_eq!((block.on_time_count + block.late_count, block.missing_count), (5, 0));
    assert_eq!((block.unknown_count, block.last, block.is_last_unknown), (1, None, true));
    network.assert_no_blame().await;
}

#[tokio::test]
async fn does_not_count_the_witness_of_a_replaced_producer() {
    check_report_after_failover(3).await;
}

/// A summary names no producer (bug 496).
#[tokio::test]
#[should_panic(expected = "the members that claim the replaced witness: 1")]
async fn does_not_count_a_replaced_witness_at_a_member_that_has_missed_the_failover() {
    check_report_after_failover(2).await;
}

/// The first `informed_count` of three members get the failover and its header.
async fn check_report_after_failover(informed_count: usize) {
    let mut network = Network::create_managed(3, &["eu"]);
    network.start_all().await;
    let (block, abandoned_block) = (Block::generate(1, 1000), Block::generate(2, 1000));
    deliver_block(&network.nodes, &block).await;
    deliver_block(&network.nodes, &abandoned_block).await;
    let (mut schedule, mut header) = (build_schedule(), block.get_header());
    header.producer = witness_commitment::PublicKey([7; 32]);
    (schedule.version, schedule.turns[0].producer) = (2, header.producer);
    for node in &network.nodes[..informed_count] {
        node.client.put_schedule(&schedule).await.unwrap();
        node.client.post_headers(&[header]).await.unwrap();
    }
    let report = network[1].client.create_network_report(10, Some(2)).await.unwrap();
    let [row] = &report.blocks[..] else { panic!("{:?}", report.blocks) };
    let claim_count = row.on_time_count + row.late_count;
    assert!(claim_count == 0, "the members that claim the replaced witness: {claim_count}");
    assert_eq!((row.producer, row.two_thirds, row.missing_count), (header.producer, None, 3));
    assert_eq!(report.findings[0].subject, header.producer.to_string());
}

#[tokio::test]
async fn names_a_producer_whose_announcement_came_long_after_the_header() {
    let mut network = Network::create_managed(3, &["eu"]);
    network.start_all().await;
    let block = Block::generate(1, 1000);
    network[1].post_header(&block).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    deliver_block(&network.nodes, &block).await;
    let findings = create_report(&network[1]).await.findings;
    let producer = get_producer_key().get_public_key().to_string();
    let expected = (FindingKind::Announcement, &producer, &vec![1]);
    assert!(findings.iter().any(|it| (it.kind, &it.subject, &it.heights) == expected));
}

/// Answers the queries for `node` with false claims, which `signing_key` signs.
fn start_liar(node: &TestNode, signing_key: SecretKey, victim: witness_commitment::PublicKey) {
    let endpoint = create_endpoint(&read_identity_key(node));
    let address = node.get_peer_address().address.as_str().parse().unwrap();
    let listener = endpoint.bind_listener(address).unwrap();
    let text = "\u{1b}[2J\u{202e}\n<script>alert(1)</script>";
    tokio::spawn(async move {
        loop {
            let session = endpoint.accept(listener.accept().await.unwrap().0).await;
            let Some(mut session) = session.ok().filter(|it| it.is_query) else { continue };
            session.send_message(&Message::Hello(Box::<Hello>::default())).await.unwrap();
            let Ok(Message::SummaryRequest(request)) = session.receive_message().await else {
                panic!("the first frame is no SummaryRequest");
            };
            let claim_block = |block| BlockSummary {
                block,
                announced_at: 0,
                completed_at: None,
                is_published_here: true,
                first_copy_sent_at: Some(u64::MAX),
                estimate_mbit: 0,
                waits: vec![Wait { cause: text.into(), duration_us: u64::MAX }],
            };
            let summary = Summary {
                replied_at: u64::MAX,
                release: text.into(),
                blocks: request.blocks.into_iter().map(claim_block).collect(),
                accusations: vec![Accusation { offender: victim, kind: text.into() }],
                ..Summary::default()
            };
            let reply = Box::new(summary.sign(&get_chain_id(), &signing_key));
            session.send_message(&Message::Summary(reply)).await.unwrap();
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn false_claims_move_no_time_inject_no_text_and_penalize_nobody() {
    let mut network = Network::create_managed(6, &["<b>eu"]);
    futures_util::future::join_all(network.nodes[..4].iter_mut().map(TestNode::start_ready)).await;
    start_liar(&network[4], read_identity_key(&network[4]), network[2].identity);
    start_liar(&network[5], read_identity_key(&network[2]), network[2].identity);
    deliver_block(&network.nodes[..4], &Block::generate(1, 1 << 20)).await;

    let report = create_report(&network[1]).await;
    assert_eq!(list_statuses(&report)[4..], [MemberStatus::Answered, MemberStatus::InvalidReply]);
    let (mut announcements, mut completions) = (Vec::new(), Vec::new());
    for node in &network.nodes[..4] {
        let timeline = node.client.get_timelines(1).await.unwrap().remove(0).timeline;
        announcements.push(timeline.announced_at);
        completions.push(timeline.completed_at.unwrap());
    }
    let expected_us = completions.iter().max().unwrap() - announcements.iter().min().unwrap();
    let measured = report.blocks[0].two_thirds.unwrap();
    // The API rounds the offset of each wall clock to 1 ms.
    let tolerance_us = measured.uncertainty_us + 2000;
    assert!(measured.time_us.abs_diff(expected_us) <= tolerance_us, "{measured:?}, {expected_us}");

    let (exit_code, text) = run_command(&network[1], "network report --html page.html");
    let page = fs::read_to_string(network[1].directory.join("page.html")).unwrap();
    assert_eq!(exit_code, 0);
    for output in [&text, &page] {
        assert!(output.contains("??2J???script?alert(1)??script?"), "{output}");
        assert!(!output.contains(['\u{1b}', '\u{202e}']) && !output.contains("<script"));
    }
    assert!(page.contains("&lt;b&gt;eu") && !page.contains("<b>"));
    network.assert_no_blame().await;
}

#[tokio::test]
async fn queries_are_limited_and_leave_the_connections_alone() {
    let mut network = Network::create_managed(2, &["eu"]);
    network.start_all().await;
    deliver_block(&network.nodes, &Block::generate(1, 1)).await;
    let list_connections = async || -> BTreeMap<_, _> {
        let peers = network[0].client.list_peers().await.unwrap();
        peers.iter().map(|it| (it.identity, (it.address, it.useless_bytes_received))).collect()
    };
    // The first report also outlasts the choice between two simultaneous dials.
    assert!(create_report(&network[1]).await.blocks[0].last.is_some());
    let expected = list_connections().await;
    wait_until("the relay refuses a report", async || {
        match network[1].client.create_network_report(1, None).await {
            Ok(report) => assert_eq!(list_statuses(&report), [MemberStatus::Answered; 2]),
            Err(error) => return error.to_string().contains("one report in 5 s"),
        }
        false
    })
    .await;

    let address = network[0].get_peer_address().address;
    let keys = [SecretKey::from_bytes([9; 32]), read_identity_key(&network[1])];
    for (key, expected) in keys.iter().zip([QueryRefusal::NotAdmitted, QueryRefusal::RateLimited]) {
        let endpoint = create_endpoint(key);
        wait_until("the member refuses a query", async || {
            let result = open_query(&endpoint, address.as_str(), network[0].identity).await;
            matches!(result, Err(QueryError::Refused(refusal)) if refusal == expected)
        })
        .await;
    }
    assert_eq!(list_connections().await, expected);
    network.assert_no_blame().await;
    let (exit_code, text) = run_command(&network[0], "network report --block-count 65");
    assert!(exit_code == 5 && text.contains("it must be 1 to 64"), "{text}");
}

#[tokio::test]
async fn shows_whom_a_member_blames_except_its_private_peers() {
    let mut network = Network::create_managed(3, &["eu"]);
    let private_key = SecretKey::from_bytes([9; 32]);
    network[0].config.network.private_peers.push(private_key.get_public_key());
    futures_util::future::join_all(network.nodes[..2].iter_mut().map(TestNode::start)).await;
    let address = network[0].get_peer_address().address;
    for key in [private_key, read_identity_key(&network[2])] {
        let endpoint = create_endpoint(&key);
        let mut session = endpoint.dial(address.as_str(), network[0].identity).await.unwrap();
        session.stream.write_all(&[0xff; 4]).await.unwrap();
        let expected = ("malformed_frame", key.get_public_key());
        wait_until("the peer is blamed", async || {
            network[0].list_offenses().await.contains(&expected)
        })
        .await;
    }

    let expected = AccusationReport {
        offender: network[2].identity,
        kind: "malformed_frame".into(),
        accusers: vec![network[0].identity],
    };
    assert_eq!(create_report(&network[1]).await.accusations, [expected]);
    assert_eq!(network[1].list_offenses().await, []);
}

#[tokio::test]
async fn relay_outside_the_roster_queries_nobody() {
    let mut network = Network::create_managed(1, &["eu"]);
    let mut outside = Network::create(1);
    fs::copy(network[0].directory.join("roster.toml"), outside[0].directory.join("roster.toml"))
        .unwrap();
    outside[0].config.network.roster_file = network[0].config.network.roster_file.take();
    outside[0].start().await;
    let (exit_code, text) = run_command(&outside[0], "network report");
    assert!(exit_code == 4 && text.contains("run the report at a roster member"), "{text}");
}
