//! The figures of `report.json`.

use serde_json::{Value, json};
use witness_checker::*;

use crate::fixture::*;

const PUBLISHED_BYTES: u64 = 4 * (20 << 20);

#[test]
fn sums_counters_across_restarts_and_keeps_padding_apart() {
    let mut fixture = Fixture::new(&build_fault("crash", &[3], "at_ms = 9000, duration_ms = 1000"));
    let traffic = Traffic {
        observer_sent_bytes: 0,
        payload_received_bytes: PUBLISHED_BYTES,
        payload_sent_bytes: PUBLISHED_BYTES,
        padding_received_bytes: PUBLISHED_BYTES / 10,
        padding_sent_bytes: 0,
    };
    (1..10).for_each(|node| fixture.add_record(8000, node, Event::TrafficSampled(traffic)));
    let traffic = Traffic {
        payload_received_bytes: PUBLISHED_BYTES * 9 / 10,
        padding_received_bytes: 0,
        ..traffic
    };
    fixture.add_record(11_000, 3, Event::TrafficSampled(traffic));

    let usage = fixture.build_report().usage;
    assert_eq!((usage.download_ratio, usage.padding_ratio), (Some(1.1), Some(0.1)));
    assert_eq!((usage.max_upload_ratio, usage.busiest_node), (Some(2.0), Some(3)));
}

#[test]
fn measures_resources_of_honest_nodes_from_the_first_publish() {
    let mut fixture = Fixture::new(&build_adversary("withhold", &[9], 0));
    for node in 0..10 {
        for (time_ms, cpu_ms, rss_mib) in [(-1, 1000, 10), (9000, 1400, 100 + node as u64)] {
            let resources = Resources {
                cpu_ms,
                validator_cpu_ms: cpu_ms / 4,
                rss_kib: rss_mib << 10,
                ..Resources::default()
            };
            fixture.add_record(time_ms, node, Event::ResourcesSampled(resources));
        }
    }
    let usage = fixture.build_report().usage;
    assert_eq!((usage.cpu_ms_per_block, usage.max_rss_mib), (Some(100.0), Some(108.0)));
    assert_eq!(usage.validator_cpu_ms_per_block, Some(25.0));
    let trend: Vec<f64> = usage.resource_trend.iter().map(|period| period.max_rss_mib).collect();
    assert_eq!(trend, [10.0, 108.0]);
}

#[test]
fn writes_the_documented_keys() {
    let mut fixture = Fixture::new("");
    fixture.remove_read(3, 0);
    let directory = tempfile::tempdir().unwrap();
    fixture.build_report().write(directory.path()).unwrap();
    let text = std::fs::read_to_string(directory.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_str(&text).unwrap();
    for (pointer, expected) in [
        ("/node_count", json!(10)),
        ("/violations/0/promise", json!("P3")),
        (
            "/violations/0/detail",
            json!("block 0 (producer 0): 1 of 9 due nodes never delivered: node 3"),
        ),
        ("/honest_penalty_count", json!(0)),
        ("/download_ratio", Value::Null),
        ("/max_upload_ratio", Value::Null),
        ("/max_rss_mib", Value::Null),
        ("/blocks/0/index", json!(0)),
        ("/blocks/0/witness_len", json!(20 << 20)),
        ("/blocks/0/floor_ms", json!(167.77216)),
        ("/blocks/0/last_node_ms", Value::Null),
        ("/blocks/0/two_thirds_ms", json!(700.0)),
        ("/blocks/0/due_node_count", json!(9)),
    ] {
        assert_eq!(report.pointer(pointer), Some(&expected), "{pointer}");
    }
}
