//! Writing, reading and merging of history files.

use std::fs;
use std::path::Path;

use witness_checker::*;

fn build_manifest() -> Manifest {
    Manifest { scenario_toml: "seed = 1".into(), backend: "hosts".into(), origin_unix_ms: 5 }
}

fn write_host(directory: &Path, node: usize, manifest: &Manifest, events: Vec<(i64, Event)>) {
    let mut writer = HistoryWriter::create(directory, node, manifest).unwrap();
    for (time_us, event) in events {
        writer.append(&Record { time_us, node, event }).unwrap();
    }
    writer.finish().unwrap();
}

/// Returns the events of one node for 60 blocks, with incompressible hashes, times and counters.
fn generate_events() -> Vec<(i64, Event)> {
    let mut events = vec![(-1, Event::ProcessStarted)];
    for block in 0..60_usize {
        let root = *blake3::hash(&block.to_le_bytes()).as_bytes();
        let noise = |at: usize| u64::from(u16::from_le_bytes([root[at], root[at + 1]])) * 17;
        let content = Content { len: noise(0) * 50, root };
        let mut block_events = vec![
            Event::HeaderSubmitted { block },
            Event::WitnessHeld { block },
            Event::WitnessRead { block, client: Client::Validator, content },
            Event::CommitmentRead { block, height: block as u64 + 1, signer: Some(7), content },
            Event::VerdictSubmitted { block, is_valid: true },
            Event::ChunksServed { block, content, matching_count: 2, mismatching_count: 0 },
            Event::TrafficSampled(Traffic {
                observer_sent_bytes: 5,
                payload_received_bytes: noise(1) * 3001,
                payload_sent_bytes: noise(2) * 3001,
                padding_received_bytes: noise(3),
                padding_sent_bytes: noise(4),
            }),
            Event::ResourcesSampled(Resources {
                cpu_ms: noise(5),
                validator_cpu_ms: 0,
                rss_kib: noise(6),
                peak_rss_kib: noise(7),
                disk_kib: noise(8),
                descriptor_count: 90,
            }),
        ];
        block_events.extend(vec![Event::WitnessRead { block, client: Client::Reader, content }; 4]);
        let start_us = block as i64 * 2_000_000;
        for (event_index, event) in block_events.into_iter().enumerate() {
            events.push((start_us + noise(10 + event_index) as i64, event));
        }
    }
    events.sort_by_key(|(time_us, _)| *time_us);
    events
}

#[test]
fn stores_sixty_blocks_of_one_node_within_40_kib() {
    let directory = tempfile::tempdir().unwrap();
    write_host(directory.path(), 0, &build_manifest(), generate_events());
    let file_len = fs::metadata(directory.path().join("history-0.jsonl.gz")).unwrap().len();
    assert!(file_len <= 40 * 1024, "file_len is {file_len}");

    let history = History::read(&[directory.path()]).unwrap();
    let events: Vec<_> = history.records.into_iter().map(|r| (r.time_us, r.event)).collect();
    assert_eq!(events, generate_events());
}

#[test]
fn reads_the_prefix_of_a_truncated_file() {
    let directory = tempfile::tempdir().unwrap();
    write_host(directory.path(), 0, &build_manifest(), generate_events());
    let complete = History::read(&[directory.path()]).unwrap().records;
    let path = directory.path().join("history-0.jsonl.gz");
    let bytes = fs::read(&path).unwrap();
    for len in (bytes.len() / 2..bytes.len()).step_by(397) {
        fs::write(&path, &bytes[..len]).unwrap();
        let records = History::read(&[directory.path()]).unwrap().records;
        assert!(records.len() > complete.len() / 3 && complete.starts_with(&records));
    }
}

#[test]
fn merges_hosts_and_corrects_only_significant_clock_offsets() {
    let directory = tempfile::tempdir().unwrap();
    for (node, offset_us) in [(0, 0), (1, 900), (2, 50)] {
        let clock = Event::ClockMeasured { offset_us, uncertainty_us: 100 };
        let events = vec![(-5000, clock), (1000 + node as i64, Event::ProcessStarted)];
        write_host(&directory.path().join(format!("host{node}")), node, &build_manifest(), events);
    }
    let history = History::read(&[directory.path()]).unwrap();
    let starts: Vec<_> = history.records[3..].iter().map(|r| (r.node, r.time_us)).collect();
    assert_eq!(starts, [(1, 101), (0, 1000), (2, 1002)]);
    assert_eq!(history.clock_offsets.len(), 3);
}

#[test]
fn rejects_missing_duplicated_and_unrelated_histories() {
    let directory = tempfile::tempdir().unwrap();
    let read = || History::read(&[directory.path()]).unwrap_err();
    assert!(matches!(read(), HistoryError::NotFound { .. }));

    let events = || vec![(0, Event::ProcessStarted)];
    write_host(&directory.path().join("a"), 0, &build_manifest(), events());
    write_host(&directory.path().join("b"), 0, &build_manifest(), events());
    assert!(matches!(read(), HistoryError::DuplicateNode { node: 0, .. }));

    let other_run = Manifest { origin_unix_ms: 6, ..build_manifest() };
    write_host(&directory.path().join("b"), 0, &other_run, events());
    assert!(matches!(read(), HistoryError::DifferentRuns { .. }));
}

#[test]
fn resumes_the_file_of_a_killed_runner() {
    let directory = tempfile::tempdir().unwrap();
    let record = |time_us| Record { time_us, node: 0, event: Event::ProcessStarted };
    let (mut writer, records) =
        HistoryWriter::resume(directory.path(), 0, &build_manifest()).unwrap();
    assert_eq!(records, []);
    writer.append(&record(1)).unwrap();
    std::mem::forget(writer);

    let (mut writer, records) =
        HistoryWriter::resume(directory.path(), 0, &build_manifest()).unwrap();
    assert_eq!(records, [record(1)]);
    writer.append(&record(2)).unwrap();
    writer.finish().unwrap();
    assert_eq!(History::read(&[directory.path()]).unwrap().records, [record(1), record(2)]);
}

#[test]
fn resume_replaces_a_file_of_another_format_version() {
    let directory = tempfile::tempdir().unwrap();
    let file = std::fs::File::create(directory.path().join("history-0.jsonl.gz")).unwrap();
    let mut stream = flate2::write::GzEncoder::new(file, flate2::Compression::default());
    let header = serde_json::json!({ "format_version": 1, "manifest": build_manifest() });
    serde_json::to_writer(&mut stream, &header).unwrap();
    stream.finish().unwrap();
    let error = History::read(&[directory.path()]).unwrap_err();
    assert!(matches!(error, HistoryError::UnsupportedVersion { version: 1, .. }), "{error}");

    let (writer, records) = HistoryWriter::resume(directory.path(), 0, &build_manifest()).unwrap();
    assert_eq!(records, []);
    writer.finish().unwrap();
    assert_eq!(History::read(&[directory.path()]).unwrap().records, []);
}
