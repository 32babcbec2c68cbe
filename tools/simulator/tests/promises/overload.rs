//! Witnesses that are published faster than the event loops can relay them.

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
