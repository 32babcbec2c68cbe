use std::fs;

use witness_scenario::{Scenario, ScenarioError};

const BASE: &str = r#"
    seed = 1
    chain = { block_count = 3, execution_ms = 7 }
    groups = [{ region = "eu", node_count = 4 }, { region = "us", node_count = 5 }]
"#;

/// Writes the files, and loads the last one.
fn load_files(files: &[(&str, &str)]) -> Result<Scenario, ScenarioError> {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("networks")).unwrap();
    files.iter().for_each(|(name, text)| fs::write(directory.path().join(name), text).unwrap());
    Scenario::load(&directory.path().join(files[files.len() - 1].0))
}

#[test]
fn tables_are_merged_and_lists_are_replaced() {
    let middle = "extends = 'base.toml'\ngroups = [{ region = 'ap', node_count = 2 }]";
    let last = "\u{feff}extends = 'networks/middle.toml'\r\nchain.block_count = 9\r\n";
    let files = [("networks/base.toml", BASE), ("networks/middle.toml", middle), ("a.toml", last)];
    let scenario = load_files(&files).unwrap();
    assert_eq!((scenario.seed, scenario.get_node_count()), (1, 2));
    assert_eq!((scenario.chain.block_count, scenario.chain.execution_ms), (9, 7));
}

#[test]
fn errors_name_their_cause() {
    for (text, expected) in [
        ("extends = 'a.toml'", "a.toml extends itself"),
        ("extends = 'missing.toml'", "missing.toml"),
        ("extends = 3", "expected a path, got 3"),
        ("extends = 'base.toml'\nchain.block_cuont = 1", "unknown field `block_cuont`"),
    ] {
        let error = load_files(&[("base.toml", BASE), ("a.toml", text)]).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
