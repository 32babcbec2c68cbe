//! The conversion of the signing records that release 0.4.0 has written, in store format 2.

use std::fs;
use std::path::{Path, PathBuf};

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use rustix::fs::{XattrFlags, setxattr};
use witness_commitment::Hash;

use crate::durability::*;
use crate::signer::try_publish;
use crate::signing_imports::{assert_starts_without_record, create_with_bare_key};
use crate::support::*;

const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");

/// The digest of the tests' chain in file names.
const CHAIN: &str = "708ad929";

fn create_node() -> TestNode {
    let node = create_with_bare_key();
    unpack_archive(&node, "signing-records-format-2.tar.gz");
    fs::create_dir(node.get_data_directory()).unwrap();
    node
}

fn build_block(height: u64) -> Block {
    Block { height, hash: Hash([0x11; 32]), witness: "witness".into() }
}

/// Copies the record that has signed `height` to `STEM.signed-CHAIN.redb`.
fn copy_record(node: &TestNode, height: u64, stem: &str) -> PathBuf {
    let path = node.directory.join(format!("{stem}.signed-{CHAIN}.redb"));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::copy(node.directory.join(format!("{height}.redb")), &path).unwrap();
    path
}

/// Like [`copy_record`], but removes `inode_hash`, so that the file counts as the original.
fn write_record(node: &TestNode, height: u64, stem: &str) -> PathBuf {
    let path = copy_record(node, height, stem);
    let database = redb::Database::open(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(METADATA).unwrap().remove("inode_hash").unwrap();
    transaction.commit().unwrap();
    path
}

fn write_location(node: &TestNode, generation: u64, record: &Path) {
    let name = format!("{}.signed-{CHAIN}.location", get_producer_key().get_public_key());
    fs::write(node.directory.join(name), format!("{generation} {}", record.display())).unwrap();
}

/// Returns false, and reports a skip, if the file system has no extended attributes.
fn write_location_attribute(node: &TestNode, record: &Path) -> bool {
    let name = format!("user.witness-relay.signed-{CHAIN}.{}", get_producer_key().get_public_key());
    let (key_file, text) = (node.directory.join("producer.key"), format!("1 {}", record.display()));
    let result = setxattr(key_file, name, text.as_bytes(), XattrFlags::empty());
    result.inspect_err(|_| report_skip("the file system has no extended attributes")).is_ok()
}

fn read_format_version(path: &Path) -> u64 {
    let database = redb::Database::open(path).unwrap();
    let metadata = database.begin_read().unwrap().open_table(METADATA).unwrap();
    metadata.get("format_version").unwrap().unwrap().value()
}

fn get_stem_in_directory() -> String {
    format!("signed/{}", get_producer_key().get_public_key())
}

#[tokio::test]
async fn merges_and_retires_every_record_that_format_2_would_find_also_after_an_interruption() {
    let mut node = create_node();
    node.config.signing_record_directory = Some("signed".into());
    let mut paths = vec![
        write_record(&node, 1, &get_stem_in_directory()),
        write_record(&node, 2, "producer.key"),
        copy_record(&node, 3, "signed/renamed.key"),
        write_record(&node, 4, "former/producer.key"),
    ];
    write_location(&node, 1, &paths[3]);
    let linked = write_record(&node, 5, "linked/producer.key");
    paths.extend(write_location_attribute(&node, &linked).then_some(linked));
    // A directory in the place of a file's successor ends the conversion there, as a crash would.
    for path in paths.iter().rev() {
        let obstacle = path.with_added_extension("partial");
        fs::create_dir(&obstacle).unwrap();
        if read_format_version(path) == 2 {
            assert_refuses_to_start(&mut node, "File exists").await;
        }
        fs::remove_dir(obstacle).unwrap();
    }
    assert_eq!(read_format_version(&paths[0]), 2);
    node.start().await;
    node.stop().await;
    paths.iter().for_each(|path| assert_eq!(read_format_version(path), 3, "{path:?}"));
    for height in 1..=paths.len() as u64 {
        assert_signing_record_has(&mut node, &build_block(height)).await;
    }
    node.start_ready().await;
    node.publish_witness(&build_block(1)).await.unwrap();
    node.publish_witness(&build_block(6)).await.unwrap();
    node.kill().await;

    fs::remove_dir_all(node.directory.join("signed")).unwrap();
    assert_starts_without_record(&mut node, "does not exist").await;
    node.config.signing_record_directory = None;
    assert_starts_without_record(&mut node, "is not the record that it used last").await;
}

#[tokio::test]
async fn converts_no_copy_leftover_or_earlier_generation_but_an_import_keeps_their_blocks() {
    for cause in ["is a copy", "does not exist", "is not the record that it used last"] {
        let mut node = create_node();
        let path = write_record(&node, 1, "producer.key");
        match cause {
            "is a copy" => _ = copy_record(&node, 1, "producer.key"),
            "does not exist" => node.config.signing_record_directory = Some("signed".into()),
            _ => write_location(&node, 2, &path),
        }
        assert_starts_without_record(&mut node, cause).await;
        assert_eq!(read_format_version(&path), 2);
        run_command(&node, "key import --min-height 0").unwrap();
        assert_signing_record_has(&mut node, &build_block(1)).await;
    }
}

#[tokio::test]
async fn a_record_that_cannot_be_retired_does_not_replace_a_lost_one() {
    enforce_file_modes();
    let mut node = create_node();
    let directory = node.directory.join("secrets");
    write_record(&node, 1, "secrets/producer.key");
    write_record(&node, 2, &get_stem_in_directory());
    fs::rename(node.directory.join("producer.key"), directory.join("producer.key")).unwrap();
    node.config.producer_key_files = vec![directory.join("producer.key")];
    node.config.signing_record_directory = Some("signed".into());
    set_mode(&directory, 0o500);
    for height in [1, 2] {
        assert_signing_record_has(&mut node, &build_block(height)).await;
    }
    fs::remove_dir_all(node.directory.join("signed")).unwrap();
    assert_starts_without_record(&mut node, "does not exist").await;
    set_mode(&directory, 0o700);
}

#[tokio::test]
async fn a_key_that_format_2_has_used_is_not_unused() {
    let mut node = Network::create(1).nodes.remove(0);
    write_location(&node, 1, Path::new("/lost"));
    assert_starts_without_record(&mut node, "does not exist").await;
    // The location file may have been deleted along with the record.
    let mut node = Network::create(1).nodes.remove(0);
    if write_location_attribute(&node, Path::new("/lost")) {
        assert_starts_without_record(&mut node, "does not exist").await;
    }
}

/// The record may have replaced a lost one.
#[tokio::test]
async fn final_heights_below_the_first_entry_stay_closed_until_an_import() {
    let mut node = create_node();
    write_record(&node, 101, "producer.key");
    node.start_ready().await;
    assert_eq!(try_publish(&node, &build_block(100)).await.1, "height_closed");
    node.publish_witness(&Block::generate(101, 10)).await.unwrap();
    node.stop().await;
    run_command(&node, "key import --min-height 0").unwrap();
    node.start_ready().await;
    node.publish_witness(&build_block(100)).await.unwrap();
}
