//! Witnesses that are published faster than the event loops can relay them.

use witness_checker::check_history;
use witness_scenario::Plan;
use witness_simulator::run_scenario;

use crate::check_scenario;

/// An event loop relays a block in about 85 ms, so the last block waits 0.6 s at full goodput.
const BACKLOG: &str = r#"
    seed = 1
    groups = [{ region = "eu", node_count = 8, claimed_uplink_mbit = 10000, core_count = 8 }]
    [chain]
    block_count = 24
    block_interval_ms = 60
    rotation_block_count = 24
    execution_ms = 1
    witness_kib = [61440]
"#;

#[test]
fn backlog_on_fast_links_drains_without_duplicates() {
    let report = check_scenario(BACKLOG);
    assert!(report.usage.download_ratio.unwrap() <= 1.05, "{:?}", report.usage);
}

#[test]
fn peers_without_pushes_request_no_witness_that_is_held_back() {
    check_scenario(&format!("{BACKLOG}[relay]\nbase_protocol_fraction = 0.25"));
}

/// An expected failure: only one producer's witnesses are held back, so receivers evict partial downloads.
/// The links carry these witnesses in 11.5 s, and 90% of that rate would take 12.8 s.
#[test]
#[should_panic(expected = "the backlog drains below the rate of the links")]
fn backlog_of_rotating_producers_drains_at_the_rate_of_the_links() {
    let scenario = "seed = 1
        groups = [{ region = 'eu', node_count = 20, uplink_mbit = 100, downlink_mbit = 100 }]
        relay = { memory_cache_mib = 34 }
        [chain]
        block_count = 16
        block_interval_ms = 480
        rotation_block_count = 2
        execution_ms = 1
        witness_kib = [8192]";
    let report = check_history(&run_scenario(&Plan::parse(scenario).unwrap()).unwrap()).unwrap();
    let end_times_ms = report.blocks.iter().map(|it| it.publish_ms + it.last_node_ms.unwrap());
    let end_ms = end_times_ms.fold(0.0, f64::max);
    assert!(end_ms < 20_000.0, "end_ms is {end_ms}");
    assert!(end_ms < 12_800.0, "the backlog drains below the rate of the links: {end_ms} ms");
}
