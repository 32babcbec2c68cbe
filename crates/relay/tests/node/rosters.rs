//! Signed rosters, announced addresses and observers.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use witness_client::types::{Roster, RosterNode};
use witness_protocol::{Message, PeerRole};
use witness_relay::keys::generate_key_file;

use crate::diagnosis::{run_command, wait_for_output};
use crate::support::peer::TestPeer;
use crate::support::*;

fn build_roster(network: &Network, version: u64, indexes: &[usize]) -> Roster {
    let build_node = |index: &usize| {
        RosterNode::new(
            network[*index].identity,
            network[*index].get_peer_address().address.to_string(),
            "eu".to_owned(),
            1000,
        )
    };
    Roster { version, nodes: indexes.iter().map(build_node).collect(), ..Roster::default() }
}

fn write_roster(node: &TestNode, file_name: &str, roster: &Roster) {
    fs::write(node.directory.join(file_name), toml::to_string(roster).unwrap()).unwrap();
}

/// Creates four nodes with a roster of the first three. Node 0 has the keys of three authorities.
fn create_network() -> Network {
    let mut network = Network::create(4);
    let authorities = [0, 1, 2].map(|index| {
        let path = network[0].directory.join(format!("authority{index}.key"));
        generate_key_file(&path).unwrap().get_public_key()
    });
    let roster = build_roster(&network, 1, &[0, 1, 2]);
    for node in &mut network.nodes {
        write_roster(node, "roster.toml", &roster);
        node.config.network.roster_file = Some("roster.toml".into());
        node.config.network.roster_authorities = authorities.to_vec();
    }
    network
}

async fn start_members(network: &mut Network) {
    futures_util::future::join_all(network.nodes[..3].iter_mut().map(TestNode::start_ready)).await;
}

/// Returns the text of `roster` with the signatures of the first `signature_count` authorities.
fn sign_roster(node: &TestNode, roster: &Roster, signature_count: usize) -> String {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |index: usize| directory.path().join(format!("{index}.toml"));
    fs::write(get_path(0), toml::to_string(roster).unwrap()).unwrap();
    for index in 0..signature_count {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_witness-relay"));
        command.args(["roster", "sign", "--chain-id", &get_chain_id().to_string()]);
        command.arg("--key").arg(node.directory.join(format!("authority{index}.key")));
        command.arg(get_path(index)).arg("--output").arg(get_path(index + 1));
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    fs::read_to_string(get_path(signature_count)).unwrap()
}

/// Signs `roster` with `signature_count` authorities, and returns the result of `roster apply`.
fn apply_roster(node: &TestNode, roster: &Roster, signature_count: usize) -> (i32, String) {
    let path = node.directory.join("applied.toml");
    fs::write(&path, sign_roster(node, roster, signature_count)).unwrap();
    run_command(node, &format!("roster apply {}", path.display()))
}

async fn assert_delivery(network: &Network, height: u64, indexes: &[usize]) {
    let block = Block::generate(height, 1 << 20);
    network[0].publish_witness(&block).await.unwrap();
    for index in indexes {
        network[*index].wait_until_ready().await;
        network[*index].assert_delivers(&block).await;
    }
    network.assert_no_blame().await;
}

#[tokio::test]
async fn signed_roster_reaches_running_offline_and_joining_nodes() {
    let mut network = create_network();
    start_members(&mut network).await;
    network[3].start().await;
    network[3].client.put_schedule(&build_schedule()).await.unwrap();
    wait_for_output(&network[3], "status", "the roster does not list this identity").await;
    network[2].stop().await;

    let roster = build_roster(&network, 2, &[0, 1, 2, 3]);
    let (exit_code, output) = apply_roster(&network[0], &roster, 1);
    assert!(exit_code != 0 && output.contains("needs 2"), "{output}");
    assert_eq!(apply_roster(&network[0], &roster, 2).0, 0);
    network[2].start().await;
    for node in &network.nodes {
        wait_for_output(node, "status", &roster.get_hash().to_string()).await;
    }
    assert_delivery(&network, 1, &[1, 2, 3]).await;
}

#[tokio::test]
async fn outdated_roster_file_of_former_authorities_is_ignored() {
    let mut network = create_network();
    let [first, second, third] = [1, 2, 3].map(|version| build_roster(&network, version, &[0, 1]));
    let node = &mut network[0];
    let path = node.directory.join("roster.toml");
    fs::write(&path, sign_roster(node, &first, 2)).unwrap();
    node.start().await;
    assert_eq!(apply_roster(node, &second, 3).0, 0);
    node.stop().await;

    node.config.network.roster_authorities.drain(..2);
    node.start().await;
    assert_eq!(node.client.get_roster().await.unwrap().version, 2);
    node.send_signal(Signal::HUP);
    node.wait_for_log("reloaded the configuration").await;
    node.stop().await;

    fs::write(&path, sign_roster(node, &third, 2)).unwrap();
    node.spawn_process();
    assert!(!node.wait_for_exit().await.success());
    node.wait_for_log("signatures of 0 keys").await;
}

#[tokio::test]
async fn lost_store_needs_a_roster_file_of_the_current_authorities() {
    let mut network = create_network();
    let [first, second] = [1, 2].map(|version| build_roster(&network, version, &[0, 1]));
    let node = &mut network[0];
    let path = node.directory.join("roster.toml");
    let [first, second] = [sign_roster(node, &first, 2), sign_roster(node, &second, 3)];
    fs::write(&path, first).unwrap();
    node.start().await;
    node.stop().await;
    node.config.network.roster_authorities.drain(..2);
    fs::remove_file(node.get_data_directory().join("state.redb")).unwrap();
    node.spawn_process();
    assert!(!node.wait_for_exit().await.success());
    assert!(node.read_log().contains("after a change of authorities, replace it"));
    fs::write(&path, second).unwrap();
    node.start().await;
}

#[tokio::test]
async fn node_that_its_roster_omits_waits_for_peers() {
    let mut network = create_network();
    network[3].start().await;
    network[3].client.put_schedule(&build_schedule()).await.unwrap();
    assert_eq!(network[3].send_request("GET /readyz", "").await.json["waiting_for"], "peers");
}

#[tokio::test]
async fn first_roster_from_the_api_starts_catch_up() {
    let mut network = Network::create(3);
    let roster = build_roster(&network, 1, &[0, 1, 2]);
    start_members(&mut network).await;
    network[0].client.put_roster(&roster).await.unwrap();
    assert_eq!(network[0].send_request("GET /readyz", "").await.json["waiting_for"], "peers");
    for node in &network.nodes[1..] {
        node.client.put_roster(&roster).await.unwrap();
    }
    network[0].wait_until_ready().await;
    assert_delivery(&network, 1, &[1, 2]).await;
}

#[tokio::test]
async fn unsigned_roster_stays_local_and_peers_warn() {
    let mut network = create_network();
    start_members(&mut network).await;
    assert_eq!(apply_roster(&network[0], &build_roster(&network, 2, &[0, 1, 2]), 0).0, 0);
    wait_for_output(&network[1], "status", "peers report a newer roster").await;
    wait_for_output(&network[1], "peers", "(newer)").await;
    assert_delivery(&network, 1, &[1, 2]).await;
    assert_eq!(network[1].client.get_roster().await.unwrap().version, 1);

    assert_eq!(apply_roster(&network[1], &build_roster(&network, 2, &[2, 1, 0]), 0).0, 0);
    wait_for_output(&network[1], "status", "with another hash").await;
    wait_for_output(&network[1], "peers", "(conflict)").await;
}

#[tokio::test]
async fn restart_keeps_the_active_roster_and_refuses_a_removed_node() {
    let mut network = create_network();
    start_members(&mut network).await;
    for (version, effective_height) in [(2, 0), (3, 0), (4, 1000)] {
        let roster = Roster { effective_height, ..build_roster(&network, version, &[0, 1]) };
        assert_eq!(apply_roster(&network[0], &roster, 2).0, 0);
    }
    network[0].kill().await;
    fs::remove_file(network[0].directory.join("log")).unwrap();
    network[0].start_ready().await;
    let status = network[0].client.get_status().await.unwrap();
    assert_eq!((status.active_roster_version, status.roster_version), (Some(3), Some(4)));
    network[0].wait_for_log(&format!("closed the connection with {}", network[2].identity)).await;
    let peers = network[0].client.list_peers().await.unwrap();
    assert!(peers.iter().all(|peer| peer.identity != network[2].identity));
    assert_delivery(&network, 1, &[1]).await;
}

#[tokio::test]
async fn refuses_a_roster_file_that_was_edited_under_a_stored_version() {
    let mut network = create_network();
    start_members(&mut network).await;
    network[0].stop().await;
    write_roster(&network[0], "roster.toml", &build_roster(&network, 1, &[0, 1]));
    let expected = "roster version 1 is already in use with other content";
    assert!(run_command(&network[0], "config check").1.contains(expected));
    network[0].spawn_process();
    assert!(!network[0].wait_for_exit().await.success());
    assert!(network[0].read_log().contains(expected));
}

#[tokio::test]
async fn peers_dial_an_announced_address() {
    let mut network = create_network();
    start_members(&mut network).await;
    network[2].stop().await;
    let address = network[3].get_peer_address().address;
    network[2].config.network.listen_address = Some(address.clone());
    network[2].config.network.advertised_address = Some(address.clone());
    network[2].start_ready().await;
    assert_delivery(&network, 1, &[1, 2]).await;
    // A stopped process cannot dial, so only the peer's own dials name the new address.
    wait_until("the peer dials the announced address", async || {
        // No output shows when the announcement has arrived, or when the next dial has ended.
        tokio::time::sleep(Duration::from_secs(1)).await;
        network[2].stop().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let output = run_command(&network[1], "peers").1;
        network[2].start_ready().await;
        output.contains(&format!("{address}: "))
    })
    .await;
    assert_delivery(&network, 2, &[1, 2]).await;
}

#[tokio::test]
async fn observer_reads_old_and_new_witnesses_from_a_relay_that_opts_in() {
    let mut network = create_network();
    network[1].config.network.observer_slots = 1;
    network[3].config.network.roster_file = None;
    network[3].config.network.peers = [1, 2].map(|index| network[index].get_peer_address()).into();
    start_members(&mut network).await;
    assert_delivery(&network, 1, &[1, 2]).await;

    network[3].start_ready().await;
    network[3].assert_delivers(&Block::generate(1, 1 << 20)).await;
    assert_delivery(&network, 2, &[1, 2, 3]).await;
    for (index, expected) in [(1, Some(PeerRole::Observer)), (2, None)] {
        let peers = network[index].client.list_peers().await.unwrap();
        let observer = peers.iter().find(|peer| peer.identity == network[3].identity);
        assert_eq!(observer.map(|peer| peer.role), expected);
    }
}

#[tokio::test]
async fn observer_takes_a_slot_from_the_address_that_holds_all() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    node.config.network.observer_slots = 2;
    node.start_ready().await;
    let mut oldest = TestPeer::generate().join_node(node).await;
    let _newest = TestPeer::generate().join_node(node).await;

    let mut other = TestPeer::generate().dial_node_from(node, [127, 0, 0, 2].into()).await;
    let hello = other.receive_until(|message| matches!(message, Message::Hello(_)).then_some(()));
    assert_eq!(hello.await, Some(()));
    oldest.wait_until_closed().await;
}

#[tokio::test]
async fn node_without_a_listener_dials_only_its_sentry_and_takes_its_limit() {
    let mut network = create_network();
    start_members(&mut network).await;
    network[0].stop().await;
    network[1].stop().await;
    let (sentry, producer) = (network[1].get_peer_address(), network[0].identity);
    let config = &mut network[0].config.network;
    (config.listen_address, config.roster_file, config.peers) = (None, None, vec![sentry]);
    network[1].config.network.private_peers.push(producer);
    network[1].start().await;
    let roster = Roster { max_witness_mib: Some(1), ..build_roster(&network, 2, &[1, 2]) };
    for node in &network.nodes[1..3] {
        node.client.put_roster(&roster).await.unwrap();
    }
    network[0].start_ready().await;

    let error = network[0].publish_witness(&Block::generate(1, (1 << 20) + 1)).await.unwrap_err();
    assert!(error.to_string().contains("1048576"), "{error}");
    assert_delivery(&network, 1, &[2]).await;
    let peers = network[0].client.list_peers().await.unwrap();
    assert_eq!(Vec::from_iter(peers.iter().map(|peer| peer.identity)), [network[1].identity]);
}

#[tokio::test]
async fn roster_for_a_height_above_a_rollback_is_pending() {
    let mut network = create_network();
    network[0].start().await;
    network[0].client.put_chain(&build_view(0, Some(1000))).await.unwrap();
    network[0].client.put_roster(&build_roster(&network, 2, &[0, 1, 2])).await.unwrap();
    network[0].roll_back(100).await;
    network[0].kill().await;
    network[0].start().await;
    let pending = Roster { effective_height: 500, ..build_roster(&network, 3, &[0, 1]) };
    network[0].client.put_roster(&pending).await.unwrap();
    assert_eq!(
        network[0].send_request("GET /v1/status", "").await.json["active_roster_version"],
        2
    );
}

#[tokio::test]
async fn publish_during_catch_up_is_checked_against_the_limit_of_the_sentry() {
    let mut network = Network::create(2);
    let roster = Roster { max_witness_mib: Some(1), ..build_roster(&network, 1, &[1]) };
    write_roster(&network[1], "roster.toml", &roster);
    let (sentry, producer) = (network[1].get_peer_address(), network[0].identity);
    let config = &mut network[0].config.network;
    (config.listen_address, config.peers) = (None, vec![sentry]);
    let config = &mut network[1].config.network;
    (config.roster_file, config.private_peers) = (Some("roster.toml".into()), vec![producer]);
    network[0].start().await;
    network[0].client.put_schedule(&build_schedule()).await.unwrap();
    let path = Block::generate(1, 1).get_witness_path();
    let send_head = async |timeout_ms: u64, witness_mib: u64| {
        let headers = format!("Content-Length: {}\r\n", witness_mib << 20);
        network[0].send_head(&format!("PUT {path}?timeout_ms={timeout_ms}"), &headers).await
    };

    // The sentry could also raise the default limit.
    assert_eq!(http::read_response(&mut send_head(0, 129).await).await.status, 503);
    let mut stream = send_head(60_000, 2).await;
    network[1].start_ready().await;
    assert_eq!(http::read_response(&mut stream).await.status, 413);
}

#[tokio::test]
async fn repeated_publish_restores_a_witness_above_a_lowered_limit() {
    let mut network = Network::create_managed(1, &["eu"]);
    network.start_all().await;
    let [block, next_block] = [1, 2].map(|height| Block::generate(height, 2 << 20));
    network[0].publish_witness(&block).await.unwrap();
    let roster = Roster { max_witness_mib: Some(1), ..build_roster(&network, 2, &[0]) };
    let node = &mut network[0];
    node.client.put_roster(&roster).await.unwrap();
    node.stop().await;
    std::fs::remove_dir_all(node.get_data_directory().join("bodies")).unwrap();
    node.start_ready().await;
    node.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
    assert_eq!(node.publish_witness(&next_block).await.unwrap_err().status(), Some(413));
}
