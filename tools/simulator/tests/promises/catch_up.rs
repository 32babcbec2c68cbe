//! Bodies that are fetched in the background.

use std::collections::BTreeMap;
use std::path::Path;

use witness_checker::Event;
use witness_scenario::{Plan, Scenario};
use witness_simulator::run_scenario;

use crate::check_promises;

/// The readers alone need about 1.3. If their peers fetched the bodies too, it would be 1.55 or more.
#[test]
fn only_the_reader_fetches_an_evicted_body_that_a_neighbor_holds() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let scenario = Scenario::load(&root.join("scenarios/processes/evicting-readers.toml"));
    let report = check_promises(&Plan::resolve(scenario.unwrap()).unwrap());
    let download_ratio = report.usage.download_ratio.unwrap();
    assert!(download_ratio < 1.45, "download_ratio is {download_ratio}");
}

/// Each node requests another part, so the only holder uploads little more than one copy.
#[test]
fn witness_that_only_its_producer_holds_spreads_after_all_nodes_restart() {
    let indexes: Vec<usize> = (0..47).collect();
    let scenario = format!(
        r#"
        seed = 1
        chain = {{ block_count = 1, witness_kib = [61440], producer_indexes = [47] }}
        groups = [
            {{ region = "us", node_count = 16, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = "eu", node_count = 32, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [{{ between = ["eu", "eu"], rtt_ms = 16 }}, {{ between = ["eu", "us"], rtt_ms = 90 }}]
        producer_faults = [{{ kind = "crash_after_publish", block_index = 0, after_ms = 120 }}]
        faults = [{{ kind = "crash", at_ms = 1000, duration_ms = 1000, nodes.indexes = {indexes:?} }}]
        "#
    );
    let history = run_scenario(&Plan::parse(&scenario).unwrap()).unwrap();
    let starts = history.records.iter().filter(|it| matches!(it.event, Event::ProcessStarted));
    let restarted_at_us = starts.map(|record| record.time_us).max().unwrap();
    let completions: Vec<_> = (history.records.iter())
        .filter(|it| it.node != 47 && matches!(it.event, Event::WitnessHeld { .. }))
        .collect();
    assert_eq!(completions.len(), 47);
    let duration_us = completions.iter().map(|it| it.time_us).max().unwrap() - restarted_at_us;
    assert!(duration_us < 2_000_000, "duration_us is {duration_us}");
}

/// Every second link has a round trip of 227 ms. Blocks are in flight when node 2 is paused, and
/// publishing goes on for 17 s after its return.
#[test]
fn backlog_of_small_witnesses_drains_over_long_paths_while_publishing_goes_on() {
    let scenario = r#"
        seed = 1
        chain = { block_count = 600, block_interval_ms = 50, witness_kib = [4], producer_indexes = [0], execution_ms = 1, finality_lag_block_count = 1000 }
        topology.kind = "line"
        groups = [
            { region = "first", node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = "second", node_count = 2, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = "third", node_count = 2, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = "fourth", node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [
            { between = ["first", "second"], rtt_ms = 227 },
            { between = ["second", "third"], rtt_ms = 227 },
            { between = ["third", "fourth"], rtt_ms = 227 },
        ]
        faults = [{ kind = "pause", at_ms = 2000, duration_ms = 11000, nodes.indexes = [2] }]
        "#;
    let history = run_scenario(&Plan::parse(scenario).unwrap()).unwrap();
    let mut records = history.records.iter();
    let resumption = records.find(|it| matches!(it.event, Event::DisruptionEnded { .. })).unwrap();
    let (mut due_times_us, mut read_times_us) = (BTreeMap::new(), BTreeMap::new());
    for record in &history.records {
        match record.event {
            Event::PublishStarted { block, .. } => {
                due_times_us.entry(block).or_insert(record.time_us.max(resumption.time_us));
            }
            Event::WitnessRead { block, .. } if record.node != 0 => {
                read_times_us.entry((block, record.node)).or_insert(record.time_us);
            }
            _ => {}
        }
    }
    assert_eq!(read_times_us.len(), 600 * 5);
    let delays_us = read_times_us.iter().map(|((block, _), time_us)| time_us - due_times_us[block]);
    let delay_us = delays_us.max().unwrap();
    assert!(delay_us < 3_500_000, "delay_us is {delay_us}");
}
