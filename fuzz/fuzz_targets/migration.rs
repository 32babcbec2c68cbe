//! Edited rows of store formats 1 and 2 are refused, or converted once and for all to rows from which a node starts.
#![no_main]

use serde_json::json;
use witness_fuzz::{Edit, FIXTURE, NodeDriver, apply_edits};
use witness_relay::database::{DatabaseError, Rows};
use witness_relay::decode_rows;

/// The rows that the conversion reads, and one that it keeps.
fn build_rows() -> [(&'static str, serde_json::Value); 6] {
    let turn = json!({
        "first_height": 1, "last_height": 9000, "producer": FIXTURE.producers[0], "version": 1,
    });
    let tombstones = json!({
        "sequence": 0, "tombstones": [], "removed_choices": [], "last_final_height": null,
        "expired_heights": {}, "forgotten_height": 976,
    });
    [
        ("schedule", json!({ "schedule": { "turns": [turn] } })),
        ("finalized", json!({ "finalized": 2000 })),
        ("roster", json!({ "roster": FIXTURE.signed_roster })),
        ("tombstones/00000000000000000000", json!({ "tombstones": tombstones })),
        ("peer_finalized/0", json!({ "peer_finalized": 2000 })),
        ("commitment/0", json!({ "commitment": *FIXTURE.get_witness(0).announcement })),
    ]
}

libfuzzer_sys::fuzz_target!(|input: (bool, [Option<Vec<Edit>>; 6])| {
    let (is_first_format, row_edits) = input;
    let edit_row = |((key, value), edits): ((&str, serde_json::Value), &Option<Vec<Edit>>)| {
        let value = apply_edits(value.to_string().as_bytes(), edits.as_ref()?);
        Some((key.to_owned(), String::from_utf8(value).ok()?))
    };
    let mut rows: Rows = build_rows().into_iter().zip(&row_edits).filter_map(edit_row).collect();
    let stored = match decode_rows(&mut rows, if is_first_format { 1 } else { 2 }) {
        Err(DatabaseError::UnsupportedRecord { key, source }) => {
            return assert!(row_edits.iter().flatten().any(|it| !it.is_empty()), "{key}: {source}");
        }
        result => result.unwrap(),
    };
    let mut reloaded_rows = rows.clone();
    let reloaded = decode_rows(&mut reloaded_rows, 3).unwrap();
    assert_eq!(reloaded_rows, rows);
    assert_eq!(format!("{reloaded:?}"), format!("{stored:?}"));
    let mut driver = NodeDriver::start(0, stored, true);
    driver.advance_time(100_000);
    driver.check_queries();
});
