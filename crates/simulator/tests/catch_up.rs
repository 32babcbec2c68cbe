//! Bodies that are fetched in the background.

use std::path::Path;

use witness_checker::check_history;
use witness_scenario::{Plan, Scenario};
use witness_simulator::run_scenario;

/// The readers alone need about 1.35. A download that stalls beside a holder makes all its peers fetch
/// the body too, which costs 1.55 or more.
#[test]
fn only_the_reader_fetches_an_evicted_body_that_a_neighbor_holds() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let scenario = Scenario::load(&root.join("scenarios/independent/evicting-readers.toml"));
    let history = run_scenario(&Plan::resolve(scenario.unwrap()).unwrap()).unwrap();
    let report = check_history(&history).unwrap();
    assert_eq!(report.violations, []);
    let download_ratio = report.usage.download_ratio.unwrap();
    assert!(download_ratio < 1.45, "download_ratio is {download_ratio}");
}
