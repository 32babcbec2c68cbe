//! The relay's promises in virtual time, under conditions that the corpus rarely or never draws.

mod catch_up;
mod followers;
mod incomplete_witnesses;
mod late_blocks;
mod links;
mod meshes;
mod outages;
mod overload;
mod producers;
mod ranges;
mod rates;
mod regressions;
mod restarts;
mod rosters;
mod sentries;
mod stalls;

use witness_checker::{Report, check_history};
use witness_scenario::Plan;
use witness_simulator::run_scenario;

/// Simulates `plan`, and asserts that it keeps every promise and that a block is due.
#[track_caller]
fn check_promises(plan: &Plan) -> Report {
    let report = check_history(&run_scenario(plan).unwrap()).unwrap();
    assert_eq!(report.violations, []);
    assert!(report.blocks.iter().any(|block| block.due_node_count > 0));
    report
}

#[track_caller]
fn check_scenario(scenario: &str) -> Report {
    check_promises(&Plan::parse(scenario).unwrap())
}
