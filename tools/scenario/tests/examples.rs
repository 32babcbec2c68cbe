use std::path::Path;

use witness_scenario::{Observations, Plan, Scenario};

/// Checks every file under `directory` but the network definitions, and returns their count.
fn check_directory(directory: &Path) -> usize {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| !path.ends_with("networks"));
    paths.map(|path| if path.is_dir() { check_directory(&path) } else { check_file(&path) }).sum()
}

fn check_file(path: &Path) -> usize {
    let plan = Scenario::load(path).and_then(Plan::resolve);
    let plan = plan.unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    let mut selections = Vec::new();
    for disruption in &plan.disruptions {
        let nodes = plan.select_nodes(&selections, &Observations::default());
        assert!(!nodes.is_empty(), "{}: {} selects no node", path.display(), disruption.key);
        selections.push(nodes);
    }
    1
}

#[test]
fn every_example_resolves_and_every_fault_has_nodes() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    assert!(check_directory(&directory) > 0);
}

#[test]
fn example_of_the_manual_resolves() {
    let page = include_str!("../../../docs/scenarios.md");
    let (_, rest) = page.split_once("```toml\n").unwrap();
    let (example, _) = rest.split_once("```").unwrap();
    assert_eq!(Plan::parse(example).unwrap().blocks.len(), 10);
}
