//! The warnings and metrics that show a relay which is ready, and still has a problem.

use std::fs;

use witness_client::types::{Header, ScheduleUpdate, Turn};
use witness_commitment::PublicKey;

use crate::diagnosis::{run_command, wait_for_output};
use crate::support::*;

async fn find_warning(node: &TestNode, text: &str) -> Option<String> {
    node.client.get_status().await.unwrap().warnings.into_iter().find(|it| it.contains(text))
}

async fn read_metric(node: &TestNode, name: &str) -> u64 {
    let (text, prefix) =
        (node.client.get_metrics().await.unwrap(), format!("witness_relay_{name} "));
    let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
    value.unwrap_or_else(|| panic!("there is no metric {name}")).parse().unwrap()
}

async fn put_turn(node: &TestNode, version: u64, heights: [u64; 2], producer: PublicKey) {
    let turns = vec![Turn { first_height: heights[0], last_height: heights[1], producer }];
    node.client.put_schedule(&ScheduleUpdate { version, turns }).await.unwrap();
}

#[tokio::test]
async fn warns_of_a_schedule_gap_until_it_is_filled_or_passed() {
    let mut network = Network::create(1);
    network[0].start().await;
    let (node, producer) = (&network[0], get_producer_key().get_public_key());
    for heights in [[1, 10], [101, 200], [301, 1000]] {
        put_turn(node, 1, heights, producer).await;
    }
    let expect_gap = async |heights: &str, last_height: u64| {
        let warning = find_warning(node, "the schedule has no producer").await.unwrap_or_default();
        assert!(warning.contains(heights), "{warning:?} lacks {heights:?}");
        assert_eq!(read_metric(node, "schedule_last_height").await, last_height);
    };
    expect_gap("heights 11 to 100", 10).await;
    node.post_header(&Block::generate(50, 1)).await;
    expect_gap("heights 51 to 100", 50).await;
    node.post_header(&Block::generate(100, 1)).await;
    expect_gap("heights 201 to 300", 200).await;
    put_turn(node, 2, [201, 300], producer).await;
    assert_eq!(find_warning(node, "the schedule").await, None);
    assert_eq!(read_metric(node, "schedule_last_height").await, 1000);
}

#[tokio::test]
async fn warns_while_the_latest_header_contradicts_the_schedule() {
    let network = Network::start_line(1).await;
    let (node, producer) = (&network[0], PublicKey([7; 32]));
    node.post_header(&Block::generate(4, 1)).await;
    assert_eq!(find_warning(node, "the schedule").await, None);
    let header = Header { producer, ..Block::generate(5, 1).get_header() };
    node.client.post_headers(&[header]).await.unwrap();
    assert!(find_warning(node, "the header at height 5 names producer 0707").await.is_some());
    put_turn(node, 2, [5, 100], producer).await;
    assert_eq!(find_warning(node, "the schedule").await, None);
}

#[tokio::test]
async fn metrics_show_the_evidence_from_before_a_restart() {
    const METRIC: &str = "evidence_last_id{kind=\"invalid_witness\"}";
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, 100));
    assert_eq!(read_metric(node, METRIC).await, 0);
    node.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
    let verdict = witness_client::types::Verdict::Invalid;
    node.client.post_verdict(block.height, block.hash, verdict).await.unwrap();
    let expected = node.client.list_evidence(0, 1).await.unwrap()[0].id;
    node.kill().await;
    node.start().await;
    assert_eq!(read_metric(node, METRIC).await, expected);
}

#[tokio::test]
async fn listener_is_not_compared_with_an_overridden_advertised_address() {
    let mut network = Network::create_managed(2, &["eu"]);
    let listed_address = network[1].get_peer_address().address;
    let replace_port = |port: u16| listed_address.as_str().replace(":1401", &format!(":{port}"));
    let advertised_address = replace_port(1411);
    network[1].config.network.advertised_address = Some(advertised_address.parse().unwrap());
    network.start_all().await;
    let false_warning = format!("peers dial {advertised_address}");
    assert!(find_warning(&network[1], &false_warning).await.is_some());

    let roster = fs::read_to_string(network[1].directory.join("roster.toml")).unwrap();
    let mut version = 1;
    // The setting also overrides each roster that arrives before a member has confirmed the latest.
    wait_until("a roster overrides the setting", async || {
        version += 1;
        let roster = roster.replace("version = 1", &format!("version = {version}"));
        let roster = roster.replace(listed_address.as_str(), &replace_port(2000 + version));
        for node in &network.nodes {
            fs::write(node.directory.join("next.toml"), &roster).unwrap();
            assert_eq!(run_command(node, "roster apply next.toml").0, 0);
        }
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        find_warning(&network[1], &false_warning).await.is_none()
    })
    .await;
    let expected = format!("peers dial {}", replace_port(2000 + version));
    for command in ["status", "config check"] {
        wait_for_output(&network[1], command, &expected).await;
    }
}

#[test]
fn doctor_counts_the_memory_that_decrypts_a_key() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    fs::write(node.directory.join("password"), "secret").unwrap();
    let password = witness_relay::keys::read_password_file(Some(&node.directory.join("password")));
    let (path, key) = (node.directory.join("encrypted.key"), get_producer_key());
    witness_relay::keys::create_key_file(&path, &key, password.unwrap().as_ref()).unwrap();
    node.config.key_password_file = Some("password".into());
    for (name, expected) in [("producer.key", "needs 512"), ("encrypted.key", "needs 768")] {
        node.config.producer_key_files = vec![name.into()];
        let config = toml::to_string(&node.config).unwrap();
        fs::write(node.directory.join("relay.toml"), config).unwrap();
        let text = run_command(node, "doctor").1;
        assert!(text.contains(expected), "{text}");
    }
}
