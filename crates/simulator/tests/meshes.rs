//! The files in `scenarios/mesh`, at full witness size and with a fifth of their nodes.

use std::path::Path;

use witness_checker::{Report, check_history};
use witness_scenario::{Plan, Scenario};
use witness_simulator::run_scenario;

/// Simulates two blocks, and asserts that they are due and keep every promise.
fn check_mesh(name: &str) -> Report {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/mesh");
    let mut scenario = Scenario::load(&directory.join(name)).unwrap();
    scenario.groups.iter_mut().for_each(|group| group.node_count /= 5);
    scenario.chain.block_count = 2;
    let history = run_scenario(&Plan::resolve(scenario).unwrap()).unwrap();
    let report = check_history(&history).unwrap();
    assert_eq!(report.violations, []);
    assert!(report.blocks.iter().all(|block| block.due_node_count > 0));
    let download_ratio = report.usage.download_ratio.unwrap();
    assert!(download_ratio <= 1.1, "download_ratio is {download_ratio}");
    report
}

/// Asserts that the trees have adapted by the second block, which then has a margin.
fn assert_recovery(report: &Report) {
    let last_node_ms = report.blocks[1].last_node_ms.unwrap();
    assert!(last_node_ms < 1120.0, "the second block took {last_node_ms} ms");
}

#[test]
fn trees_route_around_paused_nodes() {
    assert_recovery(&check_mesh("pause.toml"));
}

#[test]
fn trees_route_around_withholding_nodes() {
    assert_recovery(&check_mesh("withhold.toml"));
}

#[test]
fn trees_route_around_trickling_nodes() {
    assert_recovery(&check_mesh("trickle.toml"));
}

#[test]
fn packet_loss_is_not_taken_for_failure() {
    check_mesh("packet-loss.toml");
}
