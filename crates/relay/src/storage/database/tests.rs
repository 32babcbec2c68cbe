use std::os::unix::fs::FileExt;

use rand::{Rng, SeedableRng};
use redb::StorageBackend;
use redb::backends::InMemoryBackend;

use super::*;

fn build_rows(indexes: std::ops::Range<u32>) -> Rows {
    indexes.map(|index| (index.to_string(), format!("{index:0200}"))).collect()
}

fn commit_rows(database: &mut Database, rows: &Rows) {
    for (key, value) in rows.clone() {
        database.commit_changes(&[(key, Some(value))].into()).unwrap();
    }
}

fn inspect_rows(path: &Path) -> Result<Rows, DatabaseError> {
    inspect_file(path).map(|content| content.rows)
}

fn load_rows(path: &Path) -> Result<Rows, DatabaseError> {
    Database::lock(path.to_owned())?.load_rows()
}

#[test]
fn keeps_changes_and_excludes_a_second_user() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    let mut database = Database::lock(path.clone()).unwrap();
    commit_rows(&mut database, &build_rows(0..3));
    database.commit_changes(&[("0".to_owned(), None)].into()).unwrap();
    assert!(matches!(load_rows(&path), Err(DatabaseError::Locked)));
    drop(database);
    assert_eq!(load_rows(&path).unwrap(), build_rows(1..3));
}

#[test]
fn returns_every_row_or_reports_damage_after_a_bit_flip() {
    let directory = tempfile::tempdir().unwrap();
    let (original, copy) = (directory.path().join("original"), directory.path().join("copy"));
    let mut database = Database::lock(original.clone()).unwrap();
    let expected = build_rows(0..40);
    commit_rows(&mut database, &expected);
    // Copying an open database gives the files that a SIGKILL leaves.
    let content = fs::read(&original).unwrap();
    let used_offsets: Vec<_> = (0..content.len()).filter(|&index| content[index] != 0).collect();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut damaged_count = 0;
    for round in 0..120 {
        // Every other flip hits the file header.
        let offset_count = if round % 2 == 0 { 128 } else { used_offsets.len() };
        let mut flipped = content.clone();
        flipped[used_offsets[rng.random_range(..offset_count)]] ^= 1 << rng.random_range(0..8);
        fs::write(&copy, flipped).unwrap();
        fs::copy(original.with_extension("lock"), copy.with_extension("lock")).unwrap();
        match load_rows(&copy) {
            Err(DatabaseError::Damaged(_) | DatabaseError::MissingCommits { .. }) => {
                damaged_count += 1
            }
            result => assert_eq!(result.unwrap(), expected, "round {round}"),
        }
    }
    assert!(damaged_count > 20, "only {damaged_count} flips hit live data");
}

#[test]
fn compares_a_guarded_file_only_with_its_own_lock_file() {
    let directory = tempfile::tempdir().unwrap();
    let [path, earlier, other] = ["own", "earlier", "other"].map(|it| directory.path().join(it));
    let commit_range = |path: &Path, indexes| {
        commit_rows(&mut Database::lock_guarded(path.to_owned()).unwrap(), &build_rows(indexes));
    };
    commit_range(&other, 0..1);
    commit_range(&path, 0..1);
    fs::copy(&path, &earlier).unwrap();
    commit_range(&path, 1..5);
    load_rows(&path).unwrap();
    fs::rename(earlier, &path).unwrap();
    let error = inspect_rows(&path).unwrap_err();
    assert!(error.is_content_lost());
    assert!(error.to_string().contains("a copy has replaced the file"), "{error}");
    fs::rename(other, &path).unwrap();
    assert_eq!(inspect_rows(&path).unwrap(), build_rows(0..1));
    assert_eq!(load_rows(&path).unwrap(), build_rows(0..1));
}

#[test]
fn reports_damage_that_a_later_commit_has_rewritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    let mut database = Database::lock(path.clone()).unwrap();
    let format_row = |index| (format!("key-{index:05}"), Some(format!("value-{index:0<400}.")));
    // These rows exceed `CACHE_BYTES`, so the first page is read from the file again.
    database.commit_changes(&(10_000..40_000).map(format_row).collect()).unwrap();
    let content = fs::read(&path).unwrap();
    let file = File::options().write(true).open(&path).unwrap();
    for offset in (0..content.len()).filter(|&at| content[at..].starts_with(b"value-10001")) {
        file.write_all_at(b"w", offset as u64).unwrap();
    }
    database.commit_changes(&[(format_row(10_000).0, None)].into()).unwrap();
    drop(database);
    let error = load_rows(&path).map(|rows| rows.len()).unwrap_err();
    assert!(error.to_string().contains("row_checksum"), "{error}");
}

#[test]
fn a_commit_after_a_copy_over_the_file_leaves_every_row_or_damage() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = (directory.path().join("source"), directory.path().join("target"));
    commit_rows(&mut Database::lock(source.clone()).unwrap(), &build_rows(0..3));
    let mut database = Database::lock_guarded(target.clone()).unwrap();
    commit_rows(&mut database, &build_rows(3..60));
    fs::copy(source, &target).unwrap();
    assert!(database.is_changed_externally() && database.check_replaceable().is_err());
    // The copy may also fall between that check and the commit.
    let result = database.commit_in_place(&[("3".to_owned(), None)].into());
    match inspect_file(&target) {
        Ok(content) if content.may_be_outdated => {}
        Ok(content) => assert!(result.is_ok() && content.rows == build_rows(4..60)),
        Err(error) => assert!(error.is_content_lost(), "{error}"),
    }
}

#[test]
fn does_not_take_a_failed_lookup_for_a_removal() {
    let directory = tempfile::tempdir().unwrap();
    let (file, path) = (tempfile::tempfile().unwrap(), directory.path().join("link"));
    assert!(!is_file_at(&file, &path).unwrap());
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(is_file_at(&file, &path).unwrap_err().raw_os_error(), Some(libc::ELOOP));
}

#[test]
fn classifies_an_offset_beyond_the_copy_as_damage_and_einval_as_io() {
    let classify_error = |error| DatabaseError::from(redb::Error::Io(error));
    let range_error = InMemoryBackend::new().read(1, &mut [0]).unwrap_err();
    assert!(matches!(classify_error(range_error.into()), DatabaseError::Damaged(_)));
    let os_error = io::Error::from_raw_os_error(libc::EINVAL);
    assert!(matches!(classify_error(os_error), DatabaseError::Io(_)));
}

#[test]
fn continues_in_a_new_file_without_the_failed_commit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    let mut database = Database::lock(path.clone()).unwrap();
    commit_rows(&mut database, &build_rows(0..3));
    let old_file = File::open(&path).unwrap();
    // A read-only lock file fails the commit after its pages have reached the file.
    let read_only_file = File::open(get_lock_path(&path)).unwrap();
    let lock_file = std::mem::replace(&mut database.lock_file, read_only_file);
    let changes = [("0".to_owned(), None), ("9".to_owned(), Some("failed".to_owned()))];
    database.commit_changes(&changes.into()).unwrap_err();
    database.lock_file = lock_file;
    commit_rows(&mut database, &build_rows(3..4));
    assert!(!is_file_at(&old_file, &path).unwrap());
    assert_eq!(inspect_rows(&path).unwrap(), build_rows(0..4));
}

#[test]
fn excludes_a_second_user_after_the_lock_file_is_removed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    let mut database = Database::lock(path.clone()).unwrap();
    database.load_rows().unwrap();
    fs::remove_file(get_lock_path(&path)).unwrap();
    assert!(matches!(load_rows(&path), Err(DatabaseError::Locked)));
}

#[test]
fn repeats_an_interrupted_creation() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    let partial_path = path.with_added_extension("partial");
    fs::write(&partial_path, vec![0; 1 << 20]).unwrap();
    assert_eq!(load_rows(&path).unwrap(), Rows::new());
    assert!(path.exists() && !partial_path.exists());
}

#[test]
fn starts_empty_after_quarantining_a_damaged_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    commit_rows(&mut Database::lock(path.clone()).unwrap(), &build_rows(0..1));
    fs::write(&path, []).unwrap();
    let mut database = Database::lock(path).unwrap();
    assert!(matches!(database.load_rows(), Err(DatabaseError::Damaged(_))));
    assert!(database.quarantine_file().unwrap().exists());
    assert_eq!(database.load_rows().unwrap(), Rows::new());
}
