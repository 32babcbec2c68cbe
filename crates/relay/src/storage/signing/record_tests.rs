use std::path::Path;

use witness_commitment::SecretKey;

use super::*;
use crate::keys::{read_producer_key_files, write_key_file};
use crate::storage::signing::state::RETAINED_ENTRY_COUNT;

fn build_config(directory: &Path, chain_id: &str) -> KeyConfig {
    let key_file = directory.join("producer.key");
    if !key_file.exists() {
        write_key_file(&key_file, &SecretKey::from_bytes([1; 32])).unwrap();
    }
    let keys = read_producer_key_files(&[key_file], None).unwrap();
    KeyConfig {
        chain_id: chain_id.parse().unwrap(),
        keys,
        record_directory: None,
        is_signer: false,
    }
}

fn open_record(directory: &Path, chain_id: &str) -> Arc<SigningRecord> {
    build_config(directory, chain_id).open_records().unwrap().pop_first().unwrap().1
}

fn build_commitment(height: u64, root_byte: u8) -> Commitment {
    Commitment {
        height,
        block_hash: Hash([2; 32]),
        witness_len: 1,
        witness_root: Hash([root_byte; 32]),
        producer: SecretKey::from_bytes([1; 32]).get_public_key(),
    }
}

#[test]
fn refuses_a_second_root_after_reopening() {
    let directory = tempfile::tempdir().unwrap();
    let sign = |chain_id, root_byte| {
        let record = open_record(directory.path(), chain_id);
        record.record_commitment(build_commitment(5, root_byte), None, false)
    };
    let first = sign("a", 1).unwrap();
    assert!(matches!(sign("a", 2), Err(SignError::Conflict(Hash([1, ..])))));
    assert_eq!(sign("a", 1).unwrap(), first);
    let _other_chain = open_record(directory.path(), "a");
    assert!(matches!(sign("b", 2), Err(SignError::Unavailable(_))));
    build_config(directory.path(), "b").import_record(None, None, Some(0)).unwrap();
    assert!(sign("b", 2).is_ok());
}

#[test]
fn refuses_a_second_root_at_a_final_height_although_the_node_has_lost_its_finality() {
    let directory = tempfile::tempdir().unwrap();
    let record = open_record(directory.path(), "a");
    record.record_commitment(build_commitment(5, 1), None, false).unwrap();
    record.record_commitment(build_commitment(6, 1), Some(5), false).unwrap();
    drop(record);
    let record = open_record(directory.path(), "a");
    let result = record.record_commitment(build_commitment(5, 2), None, false);
    assert!(matches!(result, Err(SignError::Conflict(_))));
    record.record_commitment(build_commitment(4, 2), None, false).unwrap();
}

#[test]
fn bounds_final_entries_and_refuses_their_heights_also_after_an_import_and_a_move() {
    let [directory, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let config = build_config(directory.path(), "a");
    let (paths, _) = config.resolve_keys().unwrap().remove(0);
    let (mut file, mut state) = RecordFile::open(&paths).unwrap().unwrap();
    let last_height = RETAINED_ENTRY_COUNT as u64 + 10;
    for height in 1..last_height {
        state.add_entry(Entry { commitment: build_commitment(height, 1), is_repeat: height == 3 });
    }
    file.store_state(&state, true).unwrap();
    drop(file);
    let record = open_record(directory.path(), "a");
    record
        .record_commitment(build_commitment(last_height, 1), Some(last_height - 1), false)
        .unwrap();
    drop(record);

    config.import_record(None, None, Some(0)).unwrap();
    let export_file = directory.path().join("record.json");
    config.export_record(None, &export_file).unwrap();
    let summary = build_config(target.path(), "a").import_record(None, Some(&export_file), None);
    assert_eq!(summary.unwrap().block_count, RETAINED_ENTRY_COUNT);
    let record = open_record(target.path(), "a");
    let sign_other_root =
        |height| record.record_commitment(build_commitment(height, 2), None, false);
    assert!(matches!(sign_other_root(10), Err(SignError::Closed(10))));
    assert!(matches!(sign_other_root(11), Err(SignError::Conflict(_))));
    assert!(record.may_have_signed((&build_commitment(10, 1)).into()));
}

#[test]
fn prunes_no_entry_above_finality() {
    let mut state = SignedState::new(build_commitment(1, 1).producer);
    let build_entry = |height| Entry { commitment: build_commitment(height, 1), is_repeat: false };
    let last_height = RETAINED_ENTRY_COUNT as u64 + 10;
    (1..last_height).for_each(|height| state.add_entry(build_entry(height)));
    state.apply_update(state.plan_update(build_entry(last_height), Some(3)));
    assert_eq!(state.header.get_closed_height(), Some(3));
    assert_eq!(state.entries.first_key_value().unwrap().0.height, 4);
}

#[test]
fn a_move_keeps_min_height() {
    let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (config, export_file) =
        (build_config(source.path(), "a"), source.path().join("record.json"));
    config.import_record(None, None, Some(100)).unwrap();
    config.export_record(None, &export_file).unwrap();
    build_config(target.path(), "a").import_record(None, Some(&export_file), None).unwrap();
    let record = open_record(target.path(), "a");
    let sign = |height| record.record_commitment(build_commitment(height, 1), None, false);
    assert!(matches!(sign(99), Err(SignError::Closed(99))));
    sign(100).unwrap();
}

#[test]
fn refresh_that_hangs_is_reported_and_a_waiting_block_counts_as_signed() {
    let directory = tempfile::tempdir().unwrap();
    let (record, commitment) = (open_record(directory.path(), "a"), build_commitment(5, 1));
    let wait_until = |condition: &dyn Fn() -> bool| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        condition()
    };
    // The refresh opens the file that has replaced the record, which blocks until it has a writer.
    std::fs::remove_file(&record.paths.record).unwrap();
    let (directory_descriptor, mode) = (rustix::fs::CWD, rustix::fs::Mode::RWXU);
    rustix::fs::mkfifoat(directory_descriptor, &record.paths.record, mode).unwrap();
    let (results, _writer) = std::thread::scope(|scope| {
        scope.spawn(|| record.refresh_state());
        let is_reported =
            wait_until(&|| record.get_closed_height().is_err_and(|it| it.contains("stalled")));
        scope.spawn(|| record.record_commitment(commitment, None, false));
        let is_signed = wait_until(&|| record.may_have_signed((&commitment).into()));
        let writer = std::fs::File::options().read(true).write(true).open(&record.paths.record);
        std::fs::remove_file(&record.paths.record).unwrap();
        ((is_reported, is_signed), writer)
    });
    assert_eq!(results, (true, true));
}

#[test]
fn declared_record_is_credible_only_above_the_start_height_or_after_a_first_signature() {
    let directory = tempfile::tempdir().unwrap();
    drop(open_record(directory.path(), "a"));
    // Each further import keeps the entries, as one over a restored backup does.
    for (min_height, height) in [(0, 1), (0, 3), (1, 5), (7, 7)] {
        build_config(directory.path(), "a").import_record(None, None, Some(min_height)).unwrap();
        let record = open_record(directory.path(), "a");
        record.record_commitment(build_commitment(height, 1), None, true).unwrap();
        assert!(!record.is_credible(min_height), "min_height is {min_height}");
        assert!(min_height.checked_sub(1).is_none_or(|it| record.is_credible(it)));
        record.record_commitment(build_commitment(height + 1, 1), None, false).unwrap();
        drop(record);
        assert!(open_record(directory.path(), "a").is_credible(u64::MAX), "height is {height}");
    }
}

/// Runs `sign_block` on a new record, which then loses its entries as a restored snapshot does.
fn assert_snapshot_is_recognized(config: &KeyConfig, sign_block: impl FnOnce(Arc<SigningRecord>)) {
    let open_record = || config.open_records().unwrap().pop_first().unwrap().1;
    let record = open_record();
    let paths = record.paths.clone();
    sign_block(record);
    RecordFile::lock(&paths).unwrap().store_state(&SignedState::new(paths.producer), true).unwrap();
    assert!(open_record().may_have_signed(BlockId::from(&build_commitment(5, 1))));
}

#[test]
fn boot_marker_of_a_new_record_is_found_through_a_link_or_a_parent_directory() {
    for name in ["link", "records/../records"] {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("records")).unwrap();
        std::os::unix::fs::symlink("records", directory.path().join("link")).unwrap();
        let record_directory = Some(directory.path().join(name));
        let config = KeyConfig { record_directory, ..build_config(directory.path(), "a") };
        assert_snapshot_is_recognized(&config, |record| {
            record.record_commitment(build_commitment(5, 1), None, false).unwrap();
        });
    }
}

#[test]
fn failed_boot_marker_is_a_warning_and_the_next_start_writes_it() {
    let directory = tempfile::tempdir().unwrap();
    assert_snapshot_is_recognized(&build_config(directory.path(), "a"), |record| {
        let path = record.paths.get_boot_marker_path();
        // The start has written it.
        std::fs::remove_file(&path).unwrap();
        std::fs::create_dir(&path).unwrap();
        record.record_commitment(build_commitment(5, 1), None, false).unwrap();
        std::fs::remove_dir(&path).unwrap();
        assert!(record.get_boot_marker_error().unwrap().contains("/dev/shm"));
        drop(record);
        assert_eq!(open_record(directory.path(), "a").get_boot_marker_error(), None);
    });
}
