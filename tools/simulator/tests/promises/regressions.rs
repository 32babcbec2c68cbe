//! One scenario for each cause of late blocks that the random sweep has found.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use witness_checker::{Event, Rule, check_history};
use witness_scenario::Plan;
use witness_simulator::{generate_early_sibling_scenario, run_scenario};

use crate::check_scenario;

#[test]
fn padding_does_not_delay_blocks_on_a_lossy_path() {
    check_scenario(
        r#"
        seed = 1
        chain = { block_count = 3, witness_kib = [1] }
        topology.kind = "line"
        transport.congestion_control = "cubic"
        groups = [
            { region = "eu", node_count = 1 },
            { region = "ap", node_count = 1 },
            { region = "eu", node_count = 1 },
            { region = "ap", node_count = 1 },
        ]
        links = [{ between = ["eu", "ap"], rtt_ms = 227, loss_percent = 0.1 }]
        "#,
    );
}

/// Slow start alone takes seven round trips for 1 MiB, which is 1.6 s.
#[test]
fn first_block_crosses_an_ocean_between_nodes_without_extensions() {
    check_scenario(
        r#"
        seed = 1
        chain = { block_count = 1, witness_kib = [1024] }
        topology.kind = "line"
        relay.base_protocol_fraction = 1.0
        groups = [{ region = "eu", node_count = 1 }, { region = "ap", node_count = 1 }]
        links = [{ between = ["eu", "ap"], rtt_ms = 227 }]
        "#,
    );
}

/// With an offer and a request for each hop, the last node would take 2 s.
#[test]
fn single_chunk_follows_its_announcement() {
    check_scenario(&format!(
        r#"
        seed = 1
        chain = {{ block_count = 1, witness_kib = [1], producer_indexes = [0] }}
        topology.kind = "line"
        relay.base_protocol_fraction = 1.0
        groups = [{} {{ region = "eu", node_count = 1 }}]
        links = [{{ between = ["eu", "ap"], rtt_ms = 227 }}]
        "#,
        r#"{ region = "eu", node_count = 1 }, { region = "ap", node_count = 1 },"#.repeat(3)
    ));
}

/// In a ring, the whole arc behind the withholder must be served from its other end.
#[test]
fn chunks_are_routed_around_a_withholder() {
    for seed in [9, 11] {
        let report = check_scenario(&format!(
            r#"
            seed = {seed}
            chain = {{ block_count = 4, witness_kib = [512], rotation_block_count = 1 }}
            topology = {{ kind = "random", degree = 2 }}
            groups = [{{ region = "eu", node_count = 8 }}, {{ region = "us", node_count = 8 }}]
            links = [{{ between = ["eu", "us"], rtt_ms = 93 }}]
            adversaries = [{{ kind = "withhold", at_ms = 1900, nodes.indexes = [3] }}]
            "#
        ));
        assert!(report.worst_last_node_ms.unwrap() < 1100.0, "{:?}", report.blocks);
    }
}

/// Scenario files from the sweep, each with its cause in its first line.
#[test]
fn scenarios_that_were_late_keep_the_promises() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/promises/regressions");
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        println!("{}", path.display());
        check_scenario(&fs::read_to_string(path).unwrap());
    }
}

/// The seeds are those of the sweep in CI.
#[test]
fn long_runs_of_siblings_that_precede_their_headers_keep_the_promises() {
    let scenarios: Vec<_> = (1..=300).filter_map(generate_early_sibling_scenario).collect();
    let seeds: Vec<_> = scenarios.iter().map(|scenario| scenario.seed).collect();
    assert_eq!(seeds, [20, 40, 76, 197, 267, 273, 278, 283]);
    for scenario in scenarios {
        let plan = Plan::resolve(scenario).unwrap();
        let mut report = check_history(&run_scenario(&plan).unwrap()).unwrap();
        // As in the sweep, random faults may isolate a producer.
        report.violations.retain(|violation| violation.rule != Rule::NoDueNode);
        assert_eq!(report.violations, [], "seed {}", plan.scenario.seed);
    }
}

/// The checker sets no deadline for the two blocks of a producer whose peers are all faulty.
#[test]
fn every_block_arrives_after_all_peers_of_a_mesh_producer_restart() {
    let scenario = r#"
        seed = 1
        chain = { block_count = 4, witness_kib = [20480], producer_indexes = [0] }
        topology = { kind = "random", degree = 6 }
        groups = [{ region = "eu", node_count = 40, uplink_mbit = 1000, downlink_mbit = 1000 }]
        links = [{ between = ["eu", "eu"], rtt_ms = 17 }]
        "#;
    let peers = Plan::parse(scenario).unwrap().nodes[0].peers.clone();
    let fault =
        format!("kind = 'crash', at_ms = 2100, duration_ms = 822, nodes.indexes = {peers:?}");
    let plan = Plan::parse(&format!("{scenario}faults = [{{ {fault} }}]")).unwrap();
    let history = run_scenario(&plan).unwrap();
    let violations = check_history(&history).unwrap().violations;
    assert_eq!(violations.iter().map(|it| it.rule).collect::<Vec<_>>(), [Rule::NoDueNode; 2]);
    let reads = history.records.iter().filter_map(|record| match record.event {
        Event::WitnessRead { block, .. } => Some((record.node, block)),
        _ => None,
    });
    assert_eq!(reads.collect::<BTreeSet<_>>().len(), 40 * 4);
}

/// Only the private nodes can dial, and they hear their sentries again long before the reverse.
#[test]
fn connection_that_works_in_one_direction_is_replaced() {
    check_scenario(
        r#"
        seed = 1
        chain = { block_count = 5, witness_kib = [256] }
        groups = [{ region = "eu", node_count = 30 }]
        links = [{ between = ["eu", "eu"], rtt_ms = 2 }]
        topology = { kind = "managed", sentry_fraction = 0.4 }
        faults = [{ kind = "partition_outbound", at_ms = -1900, duration_ms = 6300, nodes.fraction = 0.5 }]
        "#,
    );
}

fn build_throttled_scenario(topology: &str, witness_kib: &str, duration_ms: u32) -> String {
    format!(
        r#"
        seed = 1
        chain = {{ block_count = 8, witness_kib = {witness_kib} }}
        topology = {topology}
        groups = [{{ region = "eu", node_count = 32, uplink_mbit = 1000, downlink_mbit = 1000 }}]
        links = [{{ between = ["eu", "eu"], rtt_ms = 16 }}]
        [[faults]]
        kind = "throttle"
        mbit = 10
        at_ms = -100
        duration_ms = {duration_ms}
        nodes.fraction = 0.1
        "#
    )
}

/// Each block takes 1.11 s at 10 Mbit/s, so there is no room for duplicates.
#[test]
fn node_on_a_slow_link_meets_the_deadline() {
    for topology in [r#"{ kind = "managed" }"#, r#"{ kind = "random", degree = 5 }"#] {
        let scenario = build_throttled_scenario(topology, "[512, 1280, 1280, 1280]", 30_000);
        assert!(check_scenario(&scenario).blocks.iter().all(|block| block.due_node_count == 31));
    }
}

#[test]
fn node_on_a_slow_link_fetches_the_tip_first() {
    let scenario = build_throttled_scenario(r#"{ kind = "managed" }"#, "[3072, 256]", 30_000);
    let history = run_scenario(&Plan::parse(&scenario).unwrap()).unwrap();
    let mut held_ms = [0; 8];
    for record in &history.records {
        if let Event::WitnessHeld { block } = record.event {
            held_ms[block] = record.time_us / 1000 - block as i64 * 2000;
        }
    }
    assert!(held_ms[2..].chunks(2).all(|pair| pair[0] < 4000 && pair[1] < 1000), "{held_ms:?}");
}

#[test]
fn node_is_fast_again_when_its_link_recovers() {
    let sizes = "[1024, 1024, 1024, 20480, 20480, 20480, 20480, 20480]";
    let report = check_scenario(&build_throttled_scenario(r#"{ kind = "managed" }"#, sizes, 3900));
    for block in &report.blocks[3..] {
        assert_eq!(block.due_node_count, 31);
        assert!(block.last_node_ms.unwrap() < 2.0 * block.floor_ms + 100.0, "{block:?}");
    }
}
