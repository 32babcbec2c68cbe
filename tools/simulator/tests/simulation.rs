//! Whole simulations: determinism, the effect of each fault, random scenarios and the examples.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use witness_checker::{Client, Event, History, Rule, check_history};
use witness_scenario::{Plan, Scenario, WitnessSizes};
use witness_simulator::{Options, generate_scenario, run_scenario, run_trial, simulate};

/// Six nodes in two regions. Node 0 publishes at 0, 2, 4 and 6 s.
const SMALL_NETWORK: &str = r#"
    seed = 1
    chain = { block_count = 4, witness_kib = [1024], producer_indexes = [0] }
    groups = [
        { region = "eu", node_count = 3, uplink_mbit = 1000, downlink_mbit = 1000 },
        { region = "us", node_count = 3, uplink_mbit = 1000, downlink_mbit = 1000 },
    ]
    links = [{ between = ["eu", "us"], rtt_ms = 90, jitter_ms = 2, loss_percent = 0.01 }]
"#;

fn simulate_small_network(sections: &str) -> History {
    let history =
        run_scenario(&Plan::parse(&format!("{SMALL_NETWORK}{sections}")).unwrap()).unwrap();
    assert_eq!(check_history(&history).unwrap().violations, []);
    history
}

/// Returns when the validator of `node` read the witness of block `sequence`.
fn find_read_ms(history: &History, node: usize, sequence: usize) -> i64 {
    let mut records = history.records.iter().filter(|record| record.node == node);
    let read = records.find(|record| {
        matches!(record.event, Event::WitnessRead { block, client: Client::Validator, .. } if block == sequence)
    });
    read.unwrap_or_else(|| panic!("node {node} never read block {sequence}")).time_us / 1000
}

#[test]
fn history_is_the_same_for_any_thread_count() {
    for seed in 0..3 {
        let plan = Plan::resolve(generate_scenario(seed)).unwrap();
        let run_on_threads = |thread_count| {
            let options = Options {
                has_timelines: true,
                thread_count: Some(thread_count),
                has_diagnostics: true,
                traced_node: Some(0),
            };
            let outcome = simulate(&plan, &options).unwrap();
            (outcome.history, outcome.diagnostics, outcome.trace, outcome.event_count)
        };
        let expected = run_on_threads(1);
        for thread_count in [2, 5] {
            assert!(
                run_on_threads(thread_count) == expected,
                "seed {seed}, {thread_count} threads"
            );
        }
    }
}

#[test]
fn another_seed_gives_another_history() {
    let mut scenario = Scenario::parse(SMALL_NETWORK).unwrap();
    let first = run_scenario(&Plan::resolve(scenario.clone()).unwrap()).unwrap();
    scenario.seed += 1;
    let second = run_scenario(&Plan::resolve(scenario).unwrap()).unwrap();
    let list_times =
        |history: &History| history.records.iter().map(|it| it.time_us).collect::<Vec<_>>();
    assert_ne!(list_times(&first), list_times(&second));
}

#[test]
fn no_block_is_faster_than_its_floor() {
    let report = check_history(&simulate_small_network("")).unwrap();
    for block in report.blocks {
        assert_eq!(block.due_node_count, 5);
        assert!(block.last_node_ms.unwrap() > block.floor_ms);
    }
}

#[test]
fn each_fault_delays_its_node_until_it_ends() {
    for fault in [
        r#"kind = "crash""#,
        r#"kind = "crash_wipe""#,
        r#"kind = "crash_corrupt""#,
        r#"kind = "crash_rollback", rollback_ms = 1000"#,
        r#"kind = "pause""#,
        r#"kind = "partition""#,
        r#"kind = "partition_outbound""#,
        r#"kind = "disk_full""#,
        r#"kind = "throttle", mbit = 1"#,
        r#"kind = "delay_headers", delay_ms = 2000"#,
    ] {
        let history = simulate_small_network(&format!(
            "faults = [{{ {fault}, at_ms = 1000, duration_ms = 2900, nodes.indexes = [4] }}]"
        ));
        assert!(find_read_ms(&history, 4, 0) < 1000, "{fault}");
        assert!(find_read_ms(&history, 4, 1) >= 3900, "{fault}");
        assert!(find_read_ms(&history, 5, 1) < 3500, "{fault}");
    }
}

#[test]
fn restarted_node_downloads_again_only_what_its_disk_has_lost() {
    let count_received_mib = |fault: &str| {
        let history = simulate_small_network(&format!(
            "faults = [{{ {fault}, at_ms = 7500, duration_ms = 100, nodes.indexes = [4] }}]"
        ));
        let mut records = history.records.iter().rev().filter(|record| record.node == 4);
        let traffic = records.find_map(|record| match record.event {
            Event::TrafficSampled(traffic) => Some(traffic),
            _ => None,
        });
        traffic.unwrap().payload_received_bytes >> 20
    };
    assert_eq!(count_received_mib(r#"kind = "crash""#), 0);
    assert_eq!(count_received_mib(r#"kind = "crash_rollback", rollback_ms = 2000"#), 1);
    assert!(count_received_mib(r#"kind = "crash_wipe""#) >= 3);
    assert!(count_received_mib(r#"kind = "crash_corrupt""#) >= 3);
}

#[test]
fn corrupting_node_is_blamed() {
    let history = simulate_small_network(
        r#"adversaries = [{ kind = "corrupt_chunks", nodes.indexes = [1] }]"#,
    );
    assert!(history.records.iter().any(|record| {
        matches!(&record.event, Event::EvidenceListed { kind, offender: Some(1), .. } if kind == "invalid_chunk")
    }));
}

#[test]
fn random_scenarios_keep_the_promises() {
    for seed in 0..16 {
        assert_eq!(run_trial(seed).failures, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn random_scenarios_cover_every_kind() {
    let text: String = (0..200).map(|seed| generate_scenario(seed).to_toml().unwrap()).collect();
    let kinds: std::collections::BTreeSet<_> =
        text.lines().filter(|line| line.starts_with("kind = ")).collect();
    // Topologies, faults, adversaries and producer faults.
    assert_eq!(kinds.len(), 3 + 11 + 8 + 9, "{kinds:?}");
}

fn list_scenario_files(directory: &Path) -> Vec<PathBuf> {
    let list_files =
        |path: PathBuf| if path.is_dir() { list_scenario_files(&path) } else { vec![path] };
    let paths =
        std::fs::read_dir(directory).unwrap().flat_map(|entry| list_files(entry.unwrap().path()));
    paths.filter(|path| path.parent().is_some_and(|it| !it.ends_with("networks"))).collect()
}

/// The full sizes are benchmarks. Here a run has at most 8 nodes a group and 4 blocks of 1 MiB.
#[test]
fn scaled_down_examples_keep_the_promises() {
    let paths = list_scenario_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios"));
    assert!(!paths.is_empty());
    paths.into_par_iter().with_max_len(1).for_each(|path| {
        let mut scenario = Scenario::load(&path).unwrap();
        scenario.chain.witness_kib = WitnessSizes::Cycled(vec![1024]);
        scenario.chain.block_count = scenario.chain.block_count.min(4);
        scenario.producer_faults.retain(|fault| fault.block_index < 4);
        scenario.reorgs.retain(|reorg| reorg.block_index + reorg.count.unwrap_or(1) <= 4);
        scenario.faults.retain(|fault| fault.at_ms < 8000);
        scenario.adversaries.retain(|adversary| adversary.at_ms < 8000);
        scenario.history.syncs.clear();
        let has_indexes = scenario.faults.iter().any(|fault| fault.nodes.indexes.is_some())
            || scenario.rosters.iter().any(|roster| !roster.omitted_indexes.is_empty());
        if scenario.get_node_count() > 40 && !has_indexes {
            scenario.groups.iter_mut().for_each(|group| group.node_count = group.node_count.min(8));
            let node_count = scenario.get_node_count();
            scenario
                .chain
                .producer_indexes
                .iter_mut()
                .flatten()
                .for_each(|index| *index = (*index).min(node_count - 1));
        }
        let history = run_scenario(&Plan::resolve(scenario).unwrap()).unwrap();
        let mut violations = check_history(&history).unwrap().violations;
        violations.retain(|violation| violation.rule != Rule::NoDueNode);
        assert_eq!(violations, [], "{}", path.display());
    });
}
