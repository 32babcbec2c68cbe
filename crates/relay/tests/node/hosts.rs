//! Hosts as operators run them: an unread log, signals, and shared source addresses.

use std::fs;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, prlimit};
use tokio::net::TcpStream;
use witness_client::Client;
use witness_commitment::SecretKey;
use witness_protocol::wire::PROTOCOL_VERSION;
use witness_relay::transport::Endpoint;

use crate::diagnosis::run_command;
use crate::support::peer::TestPeer;
use crate::support::*;

/// Connects to the API until the node, which logs each connection, has dropped a line.
async fn overflow_log(node: &TestNode) {
    wait_until("a log line is dropped", async || {
        for _ in 0..200 {
            drop(TcpStream::connect(node.config.api.listen_address.as_str()).await.unwrap());
        }
        !node.client.get_metrics().await.unwrap().contains("log_lines_dropped_total 0\n")
    })
    .await;
}

/// Starts a line of three nodes, and returns the unread standard error of the middle one.
async fn start_with_full_log_pipe() -> (Network, std::io::PipeReader) {
    let mut network = Network::create_line(3);
    let (reader, writer) = std::io::pipe().unwrap();
    network[1].config.log.filter = "trace".to_owned();
    network[1].stderr = Some(writer.into());
    network.start_all().await;
    overflow_log(&network[1]).await;
    (network, reader)
}

#[tokio::test]
async fn forwards_and_stops_while_the_log_is_not_read() {
    let (mut network, _reader) = start_with_full_log_pipe().await;
    let block = Block::generate(1, 200_000);
    network[0].publish_witness(&block).await.unwrap();
    network[2].assert_delivers(&block).await;
    network[1].stop().await;
}

#[tokio::test]
async fn reports_dropped_lines_when_the_log_is_read_again() {
    let (_network, reader) = start_with_full_log_pipe().await;
    let mut lines = BufReader::new(reader).lines();
    let find_report = move || lines.any(|line| line.unwrap().contains("dropped log lines"));
    let search = tokio::task::spawn_blocking(find_report);
    assert!(tokio::time::timeout(TIMEOUT, search).await.unwrap().unwrap());
}

fn write_roster(node: &TestNode, version: u64, region: &str) {
    let peer = node.get_peer_address();
    let text = format!(
        "version = {version}\n[[nodes]]\nidentity = '{}'\naddress = '{}'\nregion = '{region}'\n\
         uplink_mbit = 1000\n",
        peer.identity, peer.address
    );
    fs::write(node.directory.join("roster.toml"), text).unwrap();
}

async fn start_with_roster() -> Network {
    let mut network = Network::create(1);
    network[0].config.network.roster_file = Some("roster.toml".into());
    write_roster(&network[0], 1, "eu");
    network[0].start().await;
    network
}

#[tokio::test]
async fn sighup_reloads_roster_token_and_log_filter_and_names_other_changes() {
    let mut network = start_with_roster().await;
    let node = &mut network[0];
    write_roster(node, 2, "eu");
    fs::write(node.directory.join("api.token"), "new-token").unwrap();
    (node.config.log.filter, node.config.storage.disk_cache_mib) = ("trace".to_owned(), Some(1));
    fs::write(node.directory.join("relay.toml"), toml::to_string(&node.config).unwrap()).unwrap();
    node.send_signal(Signal::HUP);
    node.wait_for_log("reloaded the configuration").await;

    let client = Client::new(node.config.api.listen_address.as_str(), "new-token").unwrap();
    assert_eq!(client.get_status().await.unwrap().roster_version, Some(2));
    assert!(node.client.get_status().await.is_err(), "the old token is accepted");
    node.wait_for_log("TRACE").await;
    assert_eq!(node.read_log().matches("only after a restart").count(), 1);
    node.wait_for_log("storage.disk_cache_mib has changed").await;
}

#[tokio::test]
async fn runs_on_after_user_signals_and_after_sighup_with_invalid_files() {
    let mut network = start_with_roster().await;
    let node = &mut network[0];
    write_roster(node, 1, "asia");
    [Signal::USR1, Signal::USR2, Signal::HUP].into_iter().for_each(|kind| node.send_signal(kind));
    node.wait_for_log("network.roster_file was not applied: roster version 1").await;
    fs::write(node.directory.join("relay.toml"), "chain_id =").unwrap();
    node.send_signal(Signal::HUP);
    node.wait_for_log("nothing was reloaded").await;
    assert_eq!(node.client.get_roster().await.unwrap().nodes[0].region, "eu");
    node.stop().await;
}

#[tokio::test]
async fn roster_apply_accepts_the_output_of_roster_show() {
    let network = start_with_roster().await;
    let (node, (_, json)) = (&network[0], run_command(&network[0], "roster show --json"));
    let json = json.replace("\"version\": 1", "\"version\": 2");
    fs::write(node.directory.join("roster.json"), json).unwrap();
    assert_eq!(run_command(node, "roster apply roster.json").0, 0);
    assert_eq!(node.client.get_roster().await.unwrap().version, 2);
}

#[tokio::test]
async fn schedule_apply_copies_the_output_of_schedule_show_with_its_versions() {
    let mut network = Network::create(2);
    let mut failover = build_schedule();
    failover.version = 2;
    failover.turns[0].first_height = 50;
    failover.turns[0].producer = network[1].identity;
    network[0].start().await;
    network[1].start().await;
    for update in [build_schedule(), failover] {
        network[0].client.put_schedule(&update).await.unwrap();
    }
    let (_, json) = run_command(&network[0], "schedule show --json");
    fs::write(network[1].directory.join("schedule.json"), &json).unwrap();
    assert_eq!(run_command(&network[1], "schedule apply schedule.json --json"), (0, json));
}

#[tokio::test]
async fn dials_hundreds_of_host_names_at_once() {
    let mut network = Network::create(1);
    let mut accept_peer = |_| {
        let key = SecretKey::from_bytes(rand::random());
        let endpoint = Endpoint::new(&key, PROTOCOL_VERSION, &get_chain_id(), None).unwrap();
        let listener = endpoint.bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        let peer = format!("{}@localhost:{port}", key.get_public_key());
        network[0].config.network.peers.push(peer.parse().unwrap());
        async move { while endpoint.accept(listener.accept().await.unwrap().0).await.is_err() {} }
    };
    let handshakes = futures_util::future::join_all((0..400).map(&mut accept_peer));
    let (result, ()) = tokio::join!(tokio::time::timeout(TIMEOUT, handshakes), network[0].start());
    result.expect("a peer was not dialed");
}

#[tokio::test]
async fn accepts_every_known_peer_behind_an_address_that_other_nodes_have_exhausted() {
    let mut network = Network::create(1);
    let peers: Vec<_> = (0..200).map(|_| TestPeer::create_admitted(&mut network[0])).collect();
    network[0].start().await;
    let removed_key = SecretKey::from_bytes([9; 32]);
    let removed = Endpoint::new(&removed_key, PROTOCOL_VERSION, &get_chain_id(), None).unwrap();
    let node = network[0].get_peer_address();
    wait_until("the source address has no allowance left", async || {
        let dials = (0..20).map(|_| removed.dial(node.address.as_str(), node.identity));
        futures_util::future::join_all(dials).await.iter().all(Result::is_err)
    })
    .await;
    // `dial_node` panics if its handshake is refused.
    futures_util::future::join_all(peers.iter().map(|peer| peer.dial_node(&network[0]))).await;
}

#[tokio::test]
async fn idle_sockets_on_every_port_leave_file_descriptors_for_peers_and_clients() {
    let mut network = Network::create_line(2);
    let metrics_address = network[0].config.api.listen_address.as_str().replace(":15", ":16");
    network[0].config.metrics.listen_address = Some(metrics_address.parse().unwrap());
    network[0].start().await;
    let limit = Rlimit { current: Some(256), maximum: Some(256) };
    prlimit(Some(network[0].get_pid()), Resource::Nofile, limit).unwrap();
    let (peer_address, config) = (network[0].get_peer_address().address, &network[0].config);
    let mut streams = Vec::new();
    for address in [peer_address.as_str(), config.api.listen_address.as_str(), &metrics_address] {
        for _ in 0..260 {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
    }
    network[0].client = Client::new(config.api.listen_address.as_str(), TOKEN).unwrap();
    network[0].client.put_schedule(&build_schedule()).await.unwrap();
    network[1].start_ready().await;
    network[0].wait_until_ready().await;
    let block = Block::generate(1, 10);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    assert!(!network[0].read_log().contains("Too many open files"));
}

#[tokio::test]
async fn logs_a_slow_read_as_a_warning_with_its_cause() {
    let mut network = Network::create_line(2);
    network[1].config.network.deadline_ms = Some(600);
    network.start_all().await;
    let block = Block::generate(1, 10);
    network[1].post_header(&block).await;
    let publish_late = async {
        // The wait is counted from the relay's receipt of the request, which a timeout proves.
        network[1].read_witness(&block, Duration::from_millis(1000)).await.unwrap_err();
        network[0].publish_witness(&block).await.unwrap();
    };
    tokio::join!(publish_late, network[1].assert_delivers(&block));
    network[1].wait_for_log("slow read").await;
    let log = network[1].read_log();
    let line = log.lines().find(|line| line.contains("slow read")).unwrap();
    assert!(line.contains("WARN") && line.contains("wait was for the announcement"), "{line}");
}

#[tokio::test]
async fn shows_its_release_and_the_address_release_and_extensions_of_each_peer() {
    let mut network = Network::create(2);
    let (peer, identity) = (network[1].get_peer_address(), network[0].identity);
    network[0].config.network.peers.push(peer.clone());
    network[1].config.network.private_peers.push(identity);
    network.start_all().await;
    let (_, peers) = run_command(&network[0], "peers");
    for expected in [peer.address.as_str(), witness_relay::RELEASE, "push,roster"] {
        assert!(peers.contains(expected), "{expected:?} is not in {peers}");
    }
    assert!(run_command(&network[0], "status").1.contains(witness_relay::COMMIT));
    let metrics = network[0].client.get_metrics().await.unwrap();
    assert!(metrics.contains(&format!("build_info{{commit=\"{}\"", witness_relay::COMMIT)));
}
