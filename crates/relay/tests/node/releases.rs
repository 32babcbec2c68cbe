//! The files of each release open whole. `fixtures/create_release_store.py` describes them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use serde_json::Value;
use witness_client::types::{ChainView, Header, VersionedTurn};
use witness_commitment::{Hash, SecretKey};

use crate::durability::{check_config, run_command};
use crate::rollbacks::get_view;
use crate::signer::try_publish;
use crate::support::peer::TestPeer;
use crate::support::*;

const OWN_HEIGHTS: [u64; 4] = [3, 2000, 2001, 2002];
const CACHED_HEIGHTS: [u64; 3] = [2100, 2101, 2102];

fn get_other_key() -> SecretKey {
    SecretKey::from_bytes([0xcc; 32])
}

fn build_block(height: u64) -> Block {
    Block { height, hash: Hash([0x11; 32]), witness: vec![height as u8; 70_000].into() }
}

fn list_archives() -> Vec<PathBuf> {
    let mut paths = list_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures"));
    paths.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with("release-"));
    assert!(paths.len() >= 2, "{paths:?}");
    paths
}

fn unpack_node(archive: &Path) -> TestNode {
    println!("archive is {}", archive.display());
    let mut node = Network::create(1).nodes.remove(0);
    let status = Command::new("tar").arg("-xzf").arg(archive).current_dir(&node.directory).status();
    assert!(status.unwrap().success());
    node.identity = SecretKey::from_bytes([0xbb; 32]).get_public_key();
    check_config(&node).unwrap();
    node
}

/// Returns the rows of `state.redb` that record choices and evidence.
fn read_choice_rows(node: &TestNode) -> BTreeMap<String, String> {
    // Opening a file repairs it, which must be left to the relay.
    let path = node.directory.join("copy.redb");
    fs::copy(node.get_data_directory().join("state.redb"), &path).unwrap();
    let database = redb::Database::open(path).unwrap();
    let table = TableDefinition::<&str, &str>::new("records");
    let table = database.begin_read().unwrap().open_table(table).unwrap();
    let rows = table.iter().unwrap().map(Result::unwrap);
    let kinds = ["commitment/", "equivocation/", "pin/", "published/", "tombstones/", "evidence/"];
    rows.map(|(key, value)| (key.value().to_owned(), value.value().to_owned()))
        .filter(|(key, _)| kinds.iter().any(|kind| key.starts_with(kind)))
        .collect()
}

/// Responses may gain fields. A commitment's `state` depends on the headers.
fn has_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (_, Value::Object(fields)) => {
            fields.iter().all(|(name, value)| name == "state" || has_fields(&actual[name], value))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|it| has_fields(it.0, it.1))
        }
        _ => actual == expected,
    }
}

#[tokio::test]
async fn store_of_each_release_gives_the_same_responses_and_witnesses() {
    for archive in list_archives() {
        let mut node = unpack_node(&archive);
        let expected_rows = read_choice_rows(&node);
        assert!(expected_rows.keys().any(|key| key.starts_with("equivocation/")));
        let expected = fs::read(node.directory.join("expected.json")).unwrap();
        let expected: BTreeMap<String, Value> = serde_json::from_slice(&expected).unwrap();
        for _ in 0..2 {
            node.start().await;
            // Unpacking has copied the store, so the relay waits for a view. This one is the store's own.
            node.client.put_chain(&get_view(&node).await).await.unwrap();
            for (path, expected) in &expected {
                let actual = node.send_request(&format!("GET /v1/{path}"), "").await.json;
                assert!(has_fields(&actual, expected), "{path} is {actual}, expected {expected}");
            }
            let view = get_view(&node).await;
            assert_eq!((view.epoch, view.finalized_height), (0, Some(2000)));
            for block in OWN_HEIGHTS.map(build_block) {
                node.assert_delivers(&block).await;
            }
            for block in CACHED_HEIGHTS.map(build_block) {
                let header =
                    Header { producer: get_other_key().get_public_key(), ..block.get_header() };
                node.client.post_headers(&[header]).await.unwrap();
                assert!(node.read_witness(&block, TIMEOUT).await.unwrap() == block.witness);
            }
            node.kill().await;
            let rows = read_choice_rows(&node);
            for (key, expected) in &expected_rows {
                assert_eq!(rows.get(key), Some(expected), "{key}");
            }
        }
    }
}

#[tokio::test]
async fn signing_record_of_each_release_repeats_its_signatures_and_adds_no_second() {
    for archive in list_archives() {
        let mut node = unpack_node(&archive);
        fs::remove_dir_all(node.get_data_directory()).unwrap();
        // Unpacking has copied the record, and an upgrade in its own directory would not.
        run_command(&node, "key import --min-height 0").unwrap();
        node.start_ready().await;
        for block in [2001, 2002].map(build_block) {
            assert_eq!(try_publish(&node, &block.with_other_witness()).await.1, "witness_conflict");
            node.publish_witness(&block).await.unwrap();
        }
        node.publish_witness(&build_block(2003)).await.unwrap();
    }
}

/// Release 0.3.0 has left no trace of height 1, and later ones have a tombstone.
#[tokio::test]
async fn block_that_a_release_has_pruned_gets_no_second_witness_after_a_rollback() {
    for archive in list_archives() {
        let mut node = unpack_node(&archive);
        node.start().await;
        node.kill().await;
        let peer = TestPeer::create_admitted(&mut node);
        node.start().await;
        let producer = get_other_key().get_public_key();
        let turns =
            vec![VersionedTurn { first_height: 1, last_height: 10_000, producer, version: 1 }];
        let view = ChainView { epoch: 1, turns, finalized_height: Some(0), roster_version: None };
        node.client.put_chain(&view).await.unwrap();
        node.client.force_readiness().await.unwrap();

        let (conflict, new_block) = (build_block(1).with_other_witness(), build_block(1500));
        let mut connection = peer.join_node(&node).await;
        for block in [&conflict, &new_block] {
            connection.send_announcement(&block.sign(&get_other_key()).0).await;
        }
        let is_accepted =
            async |it: &Block| node.client.get_commitment(it.height, it.hash).await.is_ok();
        wait_until("a new block is accepted", async || is_accepted(&new_block).await).await;
        assert!(!is_accepted(&conflict).await);
    }
}
