//! What a relay has confirmed survives damaged stores, stalled finality and unusual directories.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use witness_client::types::Verdict;
use witness_commitment::{CHUNK_LEN, Hash};

use crate::support::*;

const WITNESS_LEN: usize = 2 * CHUNK_LEN + 100;

/// Makes file modes apply to the processes that this thread starts, also if it runs as root.
pub fn enforce_file_modes() {
    if rustix::process::geteuid().is_root() {
        for capability in [CapabilitySet::DAC_OVERRIDE, CapabilitySet::DAC_READ_SEARCH] {
            remove_capability_from_bounding_set(capability).unwrap();
        }
    }
}

pub fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

pub fn list_signing_records(directory: &Path) -> Vec<PathBuf> {
    let files = list_files(directory).into_iter();
    files.filter(|path| path.to_string_lossy().contains(".signed-")).collect()
}

/// Moves the producer key into a new directory, and returns the new path.
fn move_producer_key(node: &TestNode) -> PathBuf {
    let path = node.directory.join("secrets/producer.key");
    fs::create_dir(path.parent().unwrap()).unwrap();
    move_unused_key(&node.directory, path.parent().unwrap());
    path
}

/// Runs a command with the node's configuration, and returns its error if it fails.
pub fn run_command(node: &TestNode, arguments: &str) -> Result<(), String> {
    let path = node.directory.join("command.toml");
    fs::write(&path, toml::to_string(&node.config).unwrap()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    let output = command.args(arguments.split(' ')).arg("--config").arg(path).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

pub fn check_config(node: &TestNode) -> Result<(), String> {
    run_command(node, "config check")
}

pub async fn assert_refuses_to_start(node: &mut TestNode, expected: &str) {
    node.spawn_process();
    assert!(!node.wait_for_exit().await.success());
    assert!(node.read_log().contains(expected));
}

/// Restarts `node` with an empty data directory, so that only the signing record knows `block`.
pub async fn assert_signing_record_has(node: &mut TestNode, block: &Block) {
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    node.start_ready().await;
    let error = node.publish_witness(&block.with_other_witness()).await.unwrap_err();
    assert_eq!(error.status(), Some(409), "{error}");
    node.kill().await;
}

/// Unpacks the stores of commit d7c1c22, and returns their blocks. Height 1 is final.
pub fn unpack_store_format_1(node: &TestNode) -> [Block; 3] {
    unpack_archive(node, "store-format-1.tar.gz")
}

pub fn unpack_archive(node: &TestNode, archive_name: &str) -> [Block; 3] {
    let archive = &format!("{}/tests/fixtures/{archive_name}", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new("tar");
    assert!(
        command.args(["-xzf", archive]).current_dir(&node.directory).status().unwrap().success()
    );
    [1, 2, 3].map(|height| Block {
        height,
        hash: Hash([0x11; 32]),
        witness: vec![height as u8; 70_000].into(),
    })
}

#[tokio::test]
async fn opens_stores_of_format_1_whole() {
    assert_opens_whole("store-format-1.tar.gz").await;
}

#[tokio::test]
async fn opens_stores_of_format_1_with_the_later_kinds_of_record_whole() {
    assert_opens_whole("store-format-1-9b6254a.tar.gz").await;
}

async fn assert_opens_whole(archive_name: &str) {
    let mut network = Network::create(1);
    let node = &mut network[0];
    let blocks = unpack_archive(node, archive_name);
    // The stored roster lists only this identity, so there is no peer to wait for.
    fs::write(node.directory.join("identity.key"), "bb".repeat(32)).unwrap();
    for _ in 0..2 {
        check_config(node).unwrap();
        node.start().await;
        node.wait_until_ready().await;
        let status = node.client.get_status().await.unwrap();
        assert_eq!(
            (status.finalized_height, status.schedule_last_height, status.roster_version),
            (Some(1), Some(10_000), Some(4))
        );
        let producer = get_producer_key().get_public_key();
        assert_eq!(node.list_offenses().await, [("invalid_witness", producer)]);
        for block in &blocks {
            node.assert_delivers(block).await;
        }
        node.kill().await;
    }
    for block in &blocks {
        assert_signing_record_has(node, block).await;
    }
}

#[tokio::test]
async fn restores_own_witnesses_of_format_1_from_the_signing_record() {
    let mut network = Network::create_line(2);
    let blocks = unpack_store_format_1(&network[0]);
    fs::remove_file(network[0].get_data_directory().join("state.redb")).unwrap();
    network.start_all().await;
    for block in &blocks[1..] {
        network[1].assert_delivers(block).await;
    }
}

#[tokio::test]
async fn serves_the_only_copy_after_losing_the_commitment_store_and_the_signing_record() {
    let mut network = Network::start_line(2).await;
    let block = Block::generate(1, WITNESS_LEN);
    network[1].kill().await;
    network[0].publish_witness(&block).await.unwrap();
    network[0].kill().await;
    fs::write(network[0].get_data_directory().join("state.redb"), "damaged").unwrap();
    for path in list_signing_records(&network[0].directory) {
        fs::remove_file(path).unwrap();
    }
    network.start_all().await;
    network[1].assert_delivers(&block).await;
    network[0].assert_delivers(&block).await;
    let error = network[0].publish_witness(&block.with_other_witness()).await.unwrap_err();
    assert_eq!(error.status(), Some(409));
}

#[tokio::test]
async fn serves_an_own_witness_again_after_a_temporary_read_error() {
    enforce_file_modes();
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, WITNESS_LEN));
    node.publish_witness(&block).await.unwrap();
    node.kill().await;
    let path = node.wait_for_body_file(&block).await;
    set_mode(&path, 0);
    node.start_ready().await;
    node.post_header(&block).await;
    assert_eq!(node.read_witness(&block, Duration::ZERO).await.unwrap_err().status(), Some(404));
    set_mode(&path, 0o600);
    node.assert_delivers(&block).await;
}

#[tokio::test]
async fn replaces_a_damaged_own_witness_with_an_own_copy_from_a_peer() {
    let mut network = Network::create_line(2);
    network[0].config.storage.disk_cache_mib = Some(0);
    network.start_all().await;
    let block = Block::generate(1, WITNESS_LEN);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    network[0].kill().await;
    let damaged_path = network[0].wait_for_body_file(&block).await;
    fs::write(&damaged_path, "damaged").unwrap();
    network[0].start_ready().await;
    network[0].assert_delivers(&block).await;
    wait_until("the damaged file is replaced", async || !damaged_path.exists()).await;
    let path = network[0].wait_for_body_file(&block).await;
    assert!(
        path.extension().unwrap() == "own" && fs::read(path).unwrap().starts_with(&block.witness)
    );
}

#[tokio::test]
async fn warns_and_then_refuses_to_publish_while_finality_is_stalled() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    node.config.storage.memory_cache_mib = 2;
    node.config.storage.unfinalized_limit_mib = 5;
    node.start_ready().await;
    let has_warning = async || {
        let warnings = node.client.get_status().await.unwrap().warnings;
        warnings.iter().any(|warning| warning.contains("not final"))
    };
    let blocks: Vec<_> = (1..=5).map(|height| Block::generate(height, 1 << 20)).collect();
    for (block, is_warning_expected) in blocks.iter().zip([false, false, true, true]) {
        node.post_header(block).await;
        node.publish_witness(block).await.unwrap();
        assert_eq!(has_warning().await, is_warning_expected, "height {}", block.height);
    }
    node.wait_for_log("not final").await;
    let request_line = format!("PUT {}", blocks[4].get_witness_path());
    let response = node.send_request(&request_line, &blocks[4].witness).await;
    assert_eq!((response.status, response.json["signed"].as_bool()), (507, Some(false)));
    for block in &blocks[..4] {
        node.assert_delivers(block).await;
    }
    node.publish_witness(&blocks[0]).await.unwrap();
    node.client.put_finalized(4).await.unwrap();
    node.publish_witness(&blocks[4]).await.unwrap();
    assert!(!has_warning().await);
}

#[tokio::test]
async fn confirms_and_lists_a_verdict_only_when_it_is_durable() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, 10));
    node.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
    node.set_disk_full(true);
    let error = node.client.post_verdict(1, block.hash, Verdict::Invalid).await.unwrap_err();
    assert_eq!(error.status(), Some(507));
    assert_eq!(node.list_offenses().await, []);
    node.set_disk_full(false);
    for (verdict, expected_count) in [(Verdict::Invalid, 1), (Verdict::Valid, 0)] {
        node.assert_delivers(&block).await;
        node.client.post_verdict(1, block.hash, verdict).await.unwrap();
        node.kill().await;
        node.start_ready().await;
        assert_eq!(node.list_offenses().await.len(), expected_count);
    }
}

#[tokio::test]
async fn two_links_to_one_key_share_its_lock_and_its_signing_record() {
    let (mut network, block) = (Network::create(3), Block::generate(1, 10));
    let key_path = move_producer_key(&network[0]);
    for node in &mut network.nodes {
        node.config.producer_key_files = vec!["link.key".into()];
    }
    symlink(&key_path, network[0].directory.join("link.key")).unwrap();
    symlink(&key_path, network[1].directory.join("link.key")).unwrap();
    fs::hard_link(&key_path, network[2].directory.join("link.key")).unwrap();
    network[0].start_ready().await;
    network[0].publish_witness(&block).await.unwrap();
    for index in [1, 2] {
        assert_refuses_to_start(&mut network[index], "in use by another process").await;
    }
    network[0].kill().await;
    assert_signing_record_has(&mut network[1], &block).await;
}

#[tokio::test]
async fn copies_a_signing_record_of_format_1_from_beside_a_link() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    let blocks = unpack_store_format_1(node);
    symlink(move_producer_key(node), node.directory.join("producer.key")).unwrap();
    assert_signing_record_has(node, &blocks[2]).await;
    for path in list_signing_records(&node.directory) {
        fs::remove_file(path).unwrap();
    }
    for block in &blocks {
        assert_signing_record_has(node, block).await;
    }
}

#[tokio::test]
async fn signs_with_a_read_only_key_directory_once_the_record_has_its_own() {
    enforce_file_modes();
    let (mut network, block) = (Network::create(1), Block::generate(1, 10));
    let node = &mut network[0];
    node.config.producer_key_files = vec![move_producer_key(node)];
    node.start_ready().await;
    node.publish_witness(&block).await.unwrap();
    check_config(node).unwrap();
    node.kill().await;

    let key_directory = node.directory.join("secrets");
    set_mode(&key_directory, 0o500);
    assert!(check_config(node).unwrap_err().contains("set signing_record_directory"));
    assert_refuses_to_start(node, "set signing_record_directory").await;
    node.config.signing_record_directory = Some("signed".into());
    run_command(node, "key import --min-height 0").unwrap();
    check_config(node).unwrap();
    assert_signing_record_has(node, &block).await;
    set_mode(&key_directory, 0o700);

    let records = list_signing_records(&node.directory.join("signed"));
    records.iter().for_each(|path| fs::write(path, "damaged").unwrap());
    node.start().await;
    node.wait_for_log("it is damaged").await;
}

#[tokio::test]
async fn starts_below_a_parent_that_is_not_readable() {
    enforce_file_modes();
    let mut network = Network::create(1);
    let node = &mut network[0];
    let parent = node.directory.join("parent");
    fs::create_dir_all(parent.join("existing")).unwrap();
    for (name, mode) in [("existing", 0o100), ("created/data", 0o300)] {
        set_mode(&parent, mode);
        node.config.data_directory = parent.join(name);
        check_config(node).unwrap();
        node.start().await;
        node.stop().await;
    }
    set_mode(&parent, 0o100);
    node.config.data_directory = parent.join("missing");
    assert!(check_config(node).unwrap_err().contains("parent is not writable"));
    set_mode(&parent, 0o700);
}

#[tokio::test]
async fn writes_its_stores_again_after_their_directories_are_removed() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    let blocks = [1, 2].map(|height| Block::generate(height, WITNESS_LEN));
    node.config.signing_record_directory = Some("signed".into());
    node.start_ready().await;
    let first = node.publish_witness(&blocks[0]).await.unwrap().announcement;
    remove_directory_atomically(&node.get_data_directory());
    remove_directory_atomically(&node.directory.join("signed"));
    node.publish_witness(&blocks[1]).await.unwrap();
    node.kill().await;

    node.start().await;
    node.wait_until_ready().await;
    assert_eq!(node.client.get_commitment(1, blocks[0].hash).await.unwrap().announcement, first);
    node.assert_delivers(&blocks[1]).await;
    node.kill().await;
    assert_signing_record_has(node, &blocks[0]).await;
}

#[tokio::test]
async fn publishes_below_an_earlier_finality_only_after_a_rollback() {
    let mut network = Network::start_line(2).await;
    let (old, new) = (Block::generate(101, 10), Block::generate(91, WITNESS_LEN));
    for node in &network.nodes {
        node.client.put_finalized(100).await.unwrap();
    }
    network[0].publish_witness(&old).await.unwrap();
    assert_eq!(network[0].publish_witness(&new).await.unwrap_err().status(), Some(409));
    for node in &mut network.nodes {
        node.roll_back(90).await;
        node.kill().await;
    }
    network.start_all().await;
    assert_eq!(network[1].client.get_status().await.unwrap().finalized_height, Some(90));
    network[0].publish_witness(&new).await.unwrap();
    network[1].assert_delivers(&new).await;
    network[0].kill().await;
    network[0].config.network.peers.clear();
    assert_signing_record_has(&mut network[0], &old).await;
}

#[tokio::test]
async fn config_check_agrees_with_a_start_on_inaccessible_files() {
    enforce_file_modes();
    let mut network = Network::start_line(1).await;
    let node = &mut network[0];
    node.stop().await;
    let mut paths = [&node.directory, &node.get_data_directory()].map(|it| list_files(it)).concat();
    let has_name = |path: &Path, part| path.file_name().unwrap().to_string_lossy().contains(part);
    set_mode(paths.iter().find(|path| has_name(path, "chain-")).unwrap(), 0o400);
    paths.retain(|path| has_name(path, ".redb.lock") || path.ends_with("bodies"));
    assert_eq!(paths.len(), 3);
    for path in paths {
        set_mode(&path, if path.is_dir() { 0o300 } else { 0o400 });
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(check_config(node).unwrap_err().contains(name), "{name}");
        assert_refuses_to_start(node, name).await;
        set_mode(&path, 0o700);
    }
    check_config(node).unwrap();
    node.start_ready().await;
}
