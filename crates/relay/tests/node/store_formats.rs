//! A release refuses, and leaves unchanged, a store that it cannot understand.

use std::fs;

use redb::{ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use crate::durability::{assert_refuses_to_start, check_config, unpack_store_format_1};
use crate::support::*;

const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");
const RECORDS: TableDefinition<&str, &str> = TableDefinition::new("records");

async fn assert_refuses_edited_store(edit: impl FnOnce(&WriteTransaction), expected: &str) {
    let mut network = Network::create(1);
    let node = &mut network[0];
    unpack_store_format_1(node);
    let path = node.get_data_directory().join("state.redb");
    let database = redb::Database::open(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    edit(&transaction);
    transaction.commit().unwrap();
    drop(database);
    let expected_content = fs::read(&path).unwrap();
    assert!(check_config(node).unwrap_err().contains(expected));
    assert_refuses_to_start(node, expected).await;
    assert!(fs::read(&path).unwrap() == expected_content);
    assert_eq!(list_files(&node.get_data_directory().join("bodies")).len(), 3);
}

#[tokio::test]
async fn refuses_an_unknown_kind_of_record() {
    let edit = |transaction: &WriteTransaction| {
        transaction.open_table(RECORDS).unwrap().insert("future", r#"{"future":1}"#).unwrap();
    };
    assert_refuses_edited_store(edit, "use the release that wrote it").await;
}

#[tokio::test]
async fn refuses_a_later_format_version() {
    let edit = |transaction: &WriteTransaction| {
        transaction.open_table(METADATA).unwrap().insert("format_version", 4).unwrap();
    };
    assert_refuses_edited_store(edit, "format version 4").await;
}

/// The releases that write formats 1 and 2 refuse every later version.
#[tokio::test]
async fn marks_a_converted_store_as_format_3() {
    let mut network = Network::create(1);
    unpack_store_format_1(&network[0]);
    network[0].start().await;
    network[0].stop().await;
    let database =
        redb::Database::open(network[0].get_data_directory().join("state.redb")).unwrap();
    let metadata = database.begin_read().unwrap().open_table(METADATA).unwrap();
    assert_eq!(metadata.get("format_version").unwrap().unwrap().value(), 3);
}
