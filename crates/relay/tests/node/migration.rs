//! The chain state of a data directory of release 0.4.0. `fixtures/create-chain-states` describes both.

use std::process::Command;

use witness_client::types::{ChainView, PublicKey, VersionedTurn};
use witness_commitment::Hash;

use crate::chain::has_warning;
use crate::durability::check_config;
use crate::rollbacks::get_view;
use crate::signer::try_publish;
use crate::support::*;

fn create_node(data_directory: &str) -> TestNode {
    let mut node = Network::create(1).nodes.remove(0);
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/chain-states-0.4.0.tar.gz");
    let status = Command::new("tar").args(["-xzf", archive]).current_dir(&node.directory).status();
    assert!(status.unwrap().success());
    node.config.data_directory = data_directory.into();
    check_config(&node).unwrap();
    node
}

fn build_block(height: u8) -> Block {
    let witness = vec![b'0' + height; 400 << 10].into();
    Block { height: height.into(), hash: Hash([0x11; 32]), witness }
}

/// The limit holds two witnesses, so height 7 is refused only if those of the abandoned branch do not count.
#[tokio::test]
async fn directory_that_was_reset_keeps_its_view_and_its_exempt_witnesses() {
    let mut node = create_node("reset");
    node.config.storage.unfinalized_limit_mib = 1;
    node.start().await;
    let turn = build_schedule().list_versioned_turns()[0];
    let turns = vec![
        VersionedTurn { last_height: 1, ..turn },
        VersionedTurn { first_height: 2, last_height: 99, version: 0, ..turn },
        VersionedTurn { first_height: 100, producer: PublicKey([0xcc; 32]), version: 0, ..turn },
    ];
    assert_eq!(get_view(&node).await, ChainView { turns, ..build_view(0, Some(1)) });
    for name in ["reopened", "exempt", "last-reset"] {
        assert!(!node.get_data_directory().join(name).exists(), "{name}");
    }
    node.kill().await;

    node.start_ready().await;
    assert_eq!(get_view(&node).await, build_view(0, Some(1)));
    for (height, expected_status) in [(5, 200), (6, 200), (7, 507)] {
        assert_eq!(try_publish(&node, &build_block(height)).await.0, expected_status, "{height}");
    }
    for height in 1..=6 {
        node.assert_delivers(&build_block(height)).await;
    }
}

#[tokio::test]
async fn finality_above_the_schedule_is_reported_until_a_valid_one_replaces_it() {
    let mut node = create_node("far-finality");
    node.start().await;
    node.client.put_schedule(&build_schedule()).await.unwrap();
    let diagnosis = "finalized_height 9500000 is above the schedule";
    let error = node.client.check_readiness().await.unwrap_err();
    assert!(error.to_string().contains(diagnosis), "{error}");
    assert!(has_warning(&node, diagnosis).await);
    assert!(!has_warning(&node, "send the next turns").await);

    node.client.put_finalized(0).await.unwrap();
    node.wait_until_ready().await;
    assert!(!has_warning(&node, diagnosis).await);
    node.publish_witness(&build_block(2)).await.unwrap();
    node.kill().await;
    node.start().await;
    assert_eq!(get_view(&node).await, build_view(0, Some(0)));
    for height in 1..=2 {
        node.assert_delivers(&build_block(height)).await;
    }
}
