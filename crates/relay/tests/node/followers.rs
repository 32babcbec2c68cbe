//! A follower group as `init` creates it, behind two validators.

use std::process::Command;

use witness_relay::Config;
use witness_relay::keys::read_secret_key;

use crate::diagnosis::{run_command, wait_for_output};
use crate::support::*;

/// Returns validators 0 and 1, gateways 2 and 3, and followers 4 and 5.
fn create_network() -> Network {
    let mut network = Network::create(6);
    network.link_nodes(0, 1);
    let directory = network[0].directory.join("group");
    let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    command.arg("init").arg(&directory).args(["--chain-id", &get_chain_id().to_string()]);
    command.args(["--upstream-peer", &String::from(network[1].get_peer_address())]);
    for (index, option) in (2..).zip(["--gateway", "--gateway", "--follower", "--follower"]) {
        // `init` leaves the port after each address to that node's API.
        command.args([option, &format!("{}0", network[index].get_peer_address().address)]);
    }
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    for (index, name) in (2..).zip(["gateway1", "gateway2", "follower1", "follower2"]) {
        let config = Config::load(&directory.join(name).join("config.toml")).unwrap();
        let node = &mut network[index];
        node.identity = read_secret_key(&config.identity_key_file, None).unwrap().get_public_key();
        node.config.identity_key_file = config.identity_key_file;
        node.config.network = config.network;
    }
    network
}

#[tokio::test]
async fn group_from_init_follows_the_chain_through_its_last_gateway() {
    let mut network = create_network();
    network[2].start().await;
    wait_for_output(&network[2], "status", "no upstream peer has admitted this gateway").await;
    network[2].stop().await;
    network[1].config.network.reserved_observers = vec![network[2].identity, network[3].identity];
    network.start_all().await;
    assert!(run_command(&network[2], "peers").1.contains("upstream"));
    let (_, status) = run_command(&network[2], "status");
    assert!(!status.contains("upstream") && !status.contains("gateway"), "{status}");

    let blocks = [1, 2].map(|height| Block::generate(height, 2 << 20));
    network[0].publish_witness(&blocks[0]).await.unwrap();
    network[4].assert_delivers(&blocks[0]).await;
    network[2].kill().await;
    network[5].kill().await;
    remove_directory_atomically(&network[5].get_data_directory());
    network[0].publish_witness(&blocks[1]).await.unwrap();
    network[4].assert_delivers(&blocks[1]).await;
    network[5].start_ready().await;
    for block in &blocks {
        network[5].assert_delivers(block).await;
    }
    network.assert_no_blame().await;
}

#[tokio::test]
async fn relay_without_a_slot_for_a_gateway_names_the_manual() {
    let mut network = create_network();
    network[1].config.network.observer_slots = 1;
    for index in 1..4 {
        network[index].start().await;
    }
    wait_for_output(&network[1], "status", "form a follower group, see docs/followers.md").await;
}
