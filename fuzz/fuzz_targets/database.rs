//! A damaged database file returns every committed row, or reports the damage.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use witness_fuzz::{Edit, apply_edits};
use witness_relay::database::{Database, DatabaseError, Rows};

struct Original {
    rows: Rows,
    /// The database as a kill leaves it, and after a clean stop.
    contents: [Vec<u8>; 2],
    lock_content: Vec<u8>,
}

static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    let mut database = Database::lock(path.clone()).unwrap();
    let rows: Rows = (0..40).map(|index| (index.to_string(), format!("{index:0200}"))).collect();
    for (key, value) in rows.clone() {
        database.commit_changes(&[(key, Some(value))].into()).unwrap();
    }
    let killed_content = fs::read(&path).unwrap();
    drop(database);
    let lock_content = fs::read(path.with_extension("lock")).unwrap();
    Original { rows, contents: [killed_content, fs::read(&path).unwrap()], lock_content }
});

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u16, u8)>, Vec<Edit>)| {
    let (is_clean, header_edits, edits) = input;
    let mut content = ORIGINAL.contents[usize::from(is_clean)].clone();
    // The header is a tiny part of the file, and the only one that is read before a checksum.
    header_edits.into_iter().for_each(|(offset, value)| content[usize::from(offset) % 320] = value);
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = directory.path().join("state");
    fs::write(&path, apply_edits(&content, &edits)).unwrap();
    fs::write(path.with_extension("lock"), &ORIGINAL.lock_content).unwrap();
    match Database::lock(path).unwrap().load_rows() {
        Err(DatabaseError::Damaged(_) | DatabaseError::MissingCommits { .. }) => {}
        result => assert!(result.unwrap() == ORIGINAL.rows, "rows were lost or altered"),
    }
});
