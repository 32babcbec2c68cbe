//! Acting on a bad sender: names, bans, and the removal from the roster.

use std::fs;

use witness_client::types::{PeerInfo, PublicKey, Roster, WaitingFor};
use witness_commitment::{CHUNK_LEN, RawChunk};
use witness_protocol::wire::QueryRefusal;
use witness_relay::config::read_roster_file;
use witness_relay::query::{QueryError, open_query};

use crate::diagnosis::{run_command, wait_for_metric, wait_for_output};
use crate::support::peer::TestPeer;
use crate::support::*;

/// Creates a roster network whose nodes are named `node0` and so on. `sender` is a further member.
fn create_network(node_count: usize, sender: Option<&TestPeer>) -> (Network, Roster) {
    let network = Network::create_managed(node_count, &["eu"]);
    let mut roster = read_roster_file(&network[0].directory.join("roster.toml")).unwrap();
    for (index, node) in roster.nodes.iter_mut().enumerate() {
        node.name = Some(format!("node{index}"));
    }
    if let Some(sender) = sender {
        let mut entry = roster.nodes[0].clone();
        // Nothing listens on this port of the network's own loopback address.
        entry.address = entry.address.replace(":1400", ":1399");
        (entry.identity, entry.name) = (sender.identity, Some("<b>Zürich</b>".into()));
        roster.nodes.push(entry);
    }
    for node in &network.nodes {
        fs::write(node.directory.join("roster.toml"), toml::to_string(&roster).unwrap()).unwrap();
    }
    (network, roster)
}

async fn find_peer(node: &TestNode, identity: PublicKey) -> Option<PeerInfo> {
    node.client.list_peers().await.unwrap().into_iter().find(|peer| peer.identity == identity)
}

async fn is_connected(node: &TestNode, identity: PublicKey) -> bool {
    find_peer(node, identity).await.is_some_and(|peer| peer.connected)
}

async fn assert_refused(peer: &TestPeer, node: &TestNode) {
    assert_eq!(peer.dial_node(node).await.receive_until(|_| Some(())).await, None);
    let address = node.get_peer_address().address;
    let result = open_query(&peer.endpoint, address.as_str(), node.identity).await.map(drop);
    assert!(matches!(result, Err(QueryError::Refused(QueryRefusal::NotAdmitted))), "{result:?}");
}

#[tokio::test]
async fn named_sender_of_an_invalid_chunk_is_banned_until_its_unban() {
    let sender = TestPeer::generate();
    let (mut network, _) = create_network(3, Some(&sender));
    network.start_all().await;
    let (node, block) = (&mut network[1], Block::generate(1, 8 * CHUNK_LEN));
    let (announcement, chunks) = block.sign(&get_producer_key());
    let mut connection = sender.join_node(node).await;
    connection.send_announcement(&announcement).await;
    let corrupt = RawChunk { bytes: vec![0; CHUNK_LEN].into(), ..chunks[3].to_raw() };
    connection.serve_chunks(&announcement, vec![corrupt]).await;
    let label = format!("<b>Zürich</b> ({})", sender.identity);
    let short_label = format!("<b>Zürich</b> ({:.8})", sender.identity);
    node.wait_for_log(&format!("invalid_chunk by {label}")).await;
    wait_for_metric(node, "evidence_total{kind=\"invalid_chunk\"} 1").await;
    wait_for_output(node, "evidence list", &label).await;
    wait_for_output(node, "timeline 1", &format!("announced by peer {short_label}")).await;

    let address = node.get_peer_address().address;
    let (mut query, _) =
        open_query(&sender.endpoint, address.as_str(), node.identity).await.unwrap();
    assert_eq!(run_command(node, "peers ban <b>Zürich</b>"), (0, format!("{label} is banned.\n")));
    assert!(!is_connected(node, sender.identity).await);
    connection.wait_until_closed().await;
    // The session would otherwise end at its timeout of 25 s.
    let end = tokio::time::timeout(TIMEOUT / 4, query.receive_message()).await;
    assert!(end.expect("the query session is still open").is_err());
    assert_refused(&sender, node).await;

    node.kill().await;
    node.start_ready().await;
    assert_refused(&sender, node).await;
    wait_for_metric(node, "banned_peers 1").await;
    let (_, table) = run_command(node, "peers");
    assert!(
        table.lines().any(|it| it.contains(&short_label) && it.contains(" banned ")),
        "{table}"
    );

    let output = run_command(node, &format!("peers unban {:.8}", sender.identity));
    assert_eq!(output, (0, format!("{label} is not banned.\n")));
    sender.join_node(node).await;
    node.kill().await;
    node.start_ready().await;
    sender.join_node(node).await;
}

#[tokio::test]
async fn banned_producer_is_neither_dialed_nor_queried_and_its_witnesses_arrive() {
    let (mut network, _) = create_network(3, None);
    network.start_all().await;
    let (producer, node) = (&network[0], &network[1]);
    wait_until("they are connected", async || is_connected(producer, node.identity).await).await;
    let received_bytes = node.client.ban_peer("node0").await.unwrap().chunk_bytes_received;
    wait_for_output(producer, "peers", "has banned it").await;
    let block = Block::generate(1, 1 << 20);
    producer.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
    let peer = find_peer(node, producer.identity).await.unwrap();
    assert_eq!((peer.connected, peer.chunk_bytes_received), (false, received_bytes));
    let report = node.client.create_network_report(1, None).await.unwrap();
    assert!(report.members[0].error.as_ref().unwrap().contains("this relay has banned"));
    assert!(report.members[2].answer.is_some());
    node.client.unban_peer("node0").await.unwrap();
    wait_until("they reconnect", async || is_connected(node, producer.identity).await).await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn bans_do_not_shrink_the_quorum_and_status_names_them() {
    let (mut network, _) = create_network(3, None);
    network.start_all().await;
    let node = &mut network[0];
    for name in ["node1", "node2"] {
        node.client.ban_peer(name).await.unwrap();
    }
    node.stop().await;
    node.start().await;
    node.client.put_schedule(&build_schedule()).await.unwrap();
    // Longer than every timeout of catch-up.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let status = node.client.get_status().await.unwrap();
    assert_eq!(status.waiting_for, Some(WaitingFor::Peers));
    let warnings = status.warnings.join("\n");
    for expected in ["node1 (", "node2 (", "peers unban"] {
        assert!(warnings.contains(expected), "{warnings}");
    }
    node.client.unban_peer("node2").await.unwrap();
    node.wait_until_ready().await;
    assert!(!node.client.get_status().await.unwrap().warnings.join("\n").contains("banned"));
}

#[tokio::test]
async fn ban_names_what_it_cannot_do() {
    let (mut network, _) = create_network(2, None);
    network.start_all().await;
    let node = &network[0];
    for (peer, expected) in [
        ("node0".to_owned(), "own identity"),
        ("node7".to_owned(), "no node matches \"node7\""),
        (get_producer_key().get_public_key().to_string(), "is a producer's key"),
        (format!("0x{}", "ab".repeat(20)), "is a producer's key"),
    ] {
        let (exit_code, output) = run_command(node, &format!("peers ban {peer}"));
        assert!(exit_code == 5 && output.contains(expected), "{output}");
    }
    node.set_disk_full(true);
    assert_eq!(node.client.ban_peer("node1").await.unwrap_err().status(), Some(507));
    assert!(find_peer(node, network[1].identity).await.unwrap().banned);
    node.set_disk_full(false);
    wait_until("the ban is stored", async || node.client.ban_peer("node1").await.is_ok()).await;
    network[0].kill().await;
    network[0].start().await;
    assert!(find_peer(&network[0], network[1].identity).await.unwrap().banned);
}

#[tokio::test]
async fn removed_node_is_refused_from_finality_until_a_rollback() {
    let sender = TestPeer::generate();
    let (mut network, mut roster) = create_network(4, Some(&sender));
    network.start_all().await;
    (roster.version, roster.effective_height) = (2, 10);
    roster.nodes.truncate(2);
    let removed = network[2].identity;
    for node in &network.nodes {
        node.client.apply_roster(&roster.clone()).await.unwrap();
        node.post_header(&Block::generate(12, 1)).await;
        node.client.put_finalized(9).await.unwrap();
    }
    let mut connection = sender.join_node(&network[1]).await;
    wait_until("node 2 is connected", async || is_connected(&network[1], removed).await).await;
    for node in &network.nodes {
        node.client.put_finalized(10).await.unwrap();
        assert!(!is_connected(node, removed).await);
    }
    connection.wait_until_closed().await;
    network[1].wait_for_log(&format!("closed the connection with node2 ({removed})")).await;
    network[1].kill().await;
    network[1].start_ready().await;
    assert_refused(&sender, &network[1]).await;

    for node in &mut network.nodes {
        node.roll_back(5).await;
    }
    sender.join_node(&network[1]).await;
    network[0].wait_until_ready().await;
    let block = Block::generate(6, 1 << 20);
    network[0].publish_witness(&block).await.unwrap();
    network[2].assert_delivers(&block).await;
    wait_until("the removed nodes connect", async || is_connected(&network[3], removed).await)
        .await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn doctor_and_config_check_report_bans_of_over_a_fifth_of_the_members() {
    let (mut network, _) = create_network(6, None);
    network[0].start().await;
    for (name, expected) in [("node1", None), ("node2", Some("warning")), ("node3", Some("failed"))]
    {
        network[0].client.ban_peer(name).await.unwrap();
        let (_, output) = run_command(&network[0], "config check");
        assert_eq!(output.contains("peers unban"), expected.is_some(), "{output}");
        let (_, output) = run_command(&network[0], "doctor --witness-mib 1");
        let line = output.lines().find(|line| line.contains("of 5 members are banned"));
        assert_eq!(line.and_then(|it| it.split_whitespace().nth(1)), expected, "{output}");
    }
}
