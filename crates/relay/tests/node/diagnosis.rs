//! What the command line, the metrics and the log tell an operator about a mistake or a late block.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use witness_commitment::{CHUNK_LEN, PublicKey};

use crate::support::*;

/// Runs a command against `node`, and returns its exit code and its output on both streams.
pub fn run_command(node: &TestNode, arguments: &str) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    command.env_clear().current_dir(&node.directory).args(arguments.split_whitespace());
    let output = command.args(["--config", "relay.toml"]).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), text)
}

pub async fn wait_for_output(node: &TestNode, arguments: &str, expected: &str) {
    let description = format!("`{arguments}` prints {expected:?}");
    wait_until(&description, async || run_command(node, arguments).1.contains(expected)).await;
}

pub async fn wait_for_metric(node: &TestNode, expected: &str) {
    let line = format!("\nwitness_relay_{expected}\n");
    wait_until(expected, async || node.client.get_metrics().await.unwrap().contains(&line)).await;
}

#[tokio::test]
async fn peers_names_the_cause_of_each_failed_dial() {
    let mut network = Network::create(4);
    let mut peers = [1, 2, 3].map(|index| network[index].get_peer_address());
    peers[2].identity = PublicKey([1; 32]);
    network[0].config.network.peers = peers.to_vec();
    // Node 1 is down, node 2 does not list node 0, and node 3 has another identity.
    for index in [0, 2, 3] {
        network[index].start().await;
    }
    let causes = ["Connection refused", "closed after the handshake", "the node at this address"];
    for (peer, cause) in peers.iter().zip(causes) {
        wait_for_output(&network[0], "peers", &format!("{}: {cause}", peer.address)).await;
    }

    wait_for_output(&network[0], "peers", "does not admit this node's identity").await;

    network[1].config.network.peers = vec![network[0].get_peer_address()];
    network[1].start().await;
    wait_until("the peer is connected and has no dial_error", async || {
        let infos = network[0].client.list_peers().await.unwrap();
        let info = infos.iter().find(|info| info.identity == peers[0].identity).unwrap();
        info.connected && info.dial_error.is_none()
    })
    .await;
}

#[tokio::test]
async fn peers_reports_no_refusal_by_a_node_that_admitted_this_one() {
    let mut network = Network::create_managed(12, &["a", "b", "c"]);
    network.start_all().await;
    // New regions make the nodes release connections that they have dialed.
    let mut roster = network[0].client.get_roster().await.unwrap();
    roster.version += 1;
    roster.nodes.iter_mut().for_each(|node| node.region = node.identity.to_string());
    for node in &network.nodes {
        node.client.put_roster(&roster).await.unwrap();
    }
    wait_until("a connection is released", async || {
        let (mut disconnected_count, mut has_refusal) = (0, false);
        for node in &network.nodes {
            for peer in node.client.list_peers().await.unwrap() {
                let error = peer.dial_error.as_deref().unwrap_or_default();
                assert!(!error.contains("does not admit"), "{peer:?}");
                // One of two simultaneous dials can be refused for a moment.
                has_refusal |= error.contains("handshake");
                disconnected_count += usize::from(!peer.connected);
            }
        }
        disconnected_count > 0 && !has_refusal
    })
    .await;
}

#[tokio::test]
async fn config_check_and_status_give_the_same_warnings_about_configuration_and_host() {
    for (has_roster_file, has_listener) in [(true, false), (false, true)] {
        let mut network = Network::create_managed(1, &["eu"]);
        let node = &mut network[0];
        // The schedule is confirmed after the roster is on disk.
        node.start_ready().await;
        node.stop().await;
        // No kernel has this algorithm, so one warning does not depend on the machine.
        node.config.network.congestion_control = Some("absent".to_owned());
        node.config.network.roster_file.take_if(|_| !has_roster_file);
        node.config.network.listen_address.take_if(|_| !has_listener);
        node.start().await;
        let list_warnings = |arguments| -> BTreeSet<String> {
            let output = run_command(node, arguments).1;
            let warnings = output.lines().filter_map(|line| line.strip_prefix("warning"));
            let warnings = warnings.filter(|text| !text.contains("no peer is connected"));
            warnings.map(|text| text.trim().to_owned()).collect()
        };
        let warnings = list_warnings("status");
        assert_eq!(list_warnings("config check"), warnings);
        let has_warning = |expected| warnings.iter().any(|text| text.contains(expected));
        assert!(has_warning("congestion control \"absent\""), "{warnings:?}");
        assert!(!has_warning("fixed mesh"), "{warnings:?}");
        assert_eq!(has_warning("no listen_address"), !has_listener, "{warnings:?}");
        assert_eq!(run_command(node, "config check --strict").0, 1);
    }
}

#[tokio::test]
async fn relay_without_headers_reports_a_missing_and_an_expiring_schedule() {
    let mut network = Network::create_line(2);
    network[1].start().await;
    network[0].start().await;
    network[0].client.put_schedule(&build_schedule()).await.unwrap();
    let sentry = &network[1];
    sentry.wait_for_log("nothing is relayed until PUT /v1/schedule").await;

    let mut schedule = build_schedule();
    schedule.turns[0].last_height = 20;
    let text = format!("\u{feff}{}\r\n", serde_json::to_string(&schedule).unwrap());
    fs::write(sentry.directory.join("schedule.json"), text).unwrap();
    assert_eq!(run_command(sentry, "schedule apply schedule.json").0, 0);
    let expected = format!("1 to 20  {}", schedule.turns[0].producer);
    assert!(run_command(sentry, "schedule show").1.contains(&expected));

    assert_eq!(run_command(sentry, "timeline 5").0, 4);
    sentry.wait_until_ready().await;
    network[0].wait_until_ready().await;
    network[0].publish_witness(&Block::generate(5, 10)).await.unwrap();
    wait_for_output(sentry, "status", "ends at height 20, and the chain has reached height 5")
        .await;
    wait_for_metric(sentry, "tip_height 5").await;
}

#[tokio::test]
async fn timeline_shows_a_pause_of_the_relay_itself() {
    let network = Network::start_line(2).await;
    let (receiver, block) = (&network[1], Block::generate(1, 10));
    receiver.post_header(&block).await;
    receiver.send_signal(Signal::STOP);
    network[0].publish_witness(&block).await.unwrap();
    tokio::time::sleep(Duration::from_millis(800)).await;
    receiver.send_signal(Signal::CONT);
    for _ in 0..2 {
        receiver.assert_delivers(&block).await;
    }
    wait_for_output(receiver, "timeline 1", "This relay did not run for").await;
    wait_for_metric(receiver, "witness_read_seconds_count 1").await;
    assert!(!receiver.client.get_metrics().await.unwrap().contains("pauses_total 0"));
}

#[tokio::test]
async fn aborted_stream_counts_as_a_timeout() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, 40 * CHUNK_LEN));
    node.publish_witness(&block).await.unwrap();
    node.stop().await;
    // The end of the only copy is damaged, so the response begins and cannot complete.
    let path = node.wait_for_body_file(&block).await;
    let mut content = fs::read(&path).unwrap();
    content[30 * CHUNK_LEN] ^= 1;
    fs::write(path, content).unwrap();
    node.start_ready().await;
    node.post_header(&block).await;
    let stream = node.client.stream_witness(1, block.hash, Duration::ZERO).await.unwrap();
    assert!(stream.read_all().await.is_err());
    wait_for_metric(node, "witness_timeouts_total 1").await;
}

#[tokio::test]
async fn refuses_the_data_directory_of_another_chain() {
    let mut network = Network::start_line(1).await;
    let node = &mut network[0];
    node.stop().await;
    node.config.chain_id = "test-2".parse().unwrap();
    node.spawn_process();
    assert!(!node.wait_for_exit().await.success());
    let expected = "was used with another chain_id than \"test-2\"";
    assert!(node.read_log().contains(expected));
    assert!(run_command(node, "config check").1.contains(expected));

    node.config.chain_id = get_chain_id();
    fs::write(node.get_data_directory().join("chain-notes.txt"), "").unwrap();
    node.start_ready().await;
}

#[tokio::test]
async fn download_histogram_counts_a_witness_once_although_it_is_fetched_again() {
    let mut network = Network::create_line(2);
    (network[1].config.storage.memory_cache_mib, network[1].config.storage.disk_cache_mib) =
        (1, Some(0));
    network.start_all().await;
    let blocks = [1, 2, 3].map(|height| Block::generate(height, 1 << 20));
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    // The cache holds two witnesses, and timing decides which one it has evicted.
    for block in &blocks {
        network[1].assert_delivers(block).await;
    }
    // The driver has executed the completion's action before it answers this call.
    network[1].client.put_finalized(0).await.unwrap();
    let metrics = network[1].client.get_metrics().await.unwrap();
    let prefix = "witness_relay_witnesses_completed_total ";
    let completed_count = metrics.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
    assert!(completed_count.parse::<u64>().unwrap() >= 4, "{metrics}");
    assert!(metrics.contains("witness_download_seconds_count 3\n"), "{metrics}");
}
