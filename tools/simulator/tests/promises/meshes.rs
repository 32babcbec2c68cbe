//! Fixed meshes at full witness size. Most are variants of `scenarios/mesh/trickle.toml` with fewer nodes.

use std::path::Path;

use witness_checker::{Report, check_history};
use witness_scenario::{AdversaryKind, FaultKind, Plan, Scenario, TopologyKind};
use witness_simulator::run_scenario;

use crate::{check_promises, check_scenario};

fn load_mesh(variant: &str, node_divisor: usize, block_count: usize) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/mesh/trickle.toml");
    let mut scenario = Scenario::load(&path).unwrap();
    let sections = match variant {
        "pause" => "faults = [{ kind = 'pause', at_ms = 250, nodes.fraction = 0.2 }]",
        "withhold" => "adversaries = [{ kind = 'withhold', nodes.fraction = 0.2 }]",
        "trickle" => "adversaries = [{ kind = 'trickle', mbit = 10, nodes.fraction = 0.2 }]",
        "packet-loss" => {
            scenario.links.iter_mut().for_each(|link| link.loss_percent = 0.1);
            ""
        }
        _ => panic!("unknown variant {variant}"),
    };
    let sections = Scenario::parse(&format!("chain = {{}}\ngroups = []\n{sections}")).unwrap();
    (scenario.faults, scenario.adversaries) = (sections.faults, sections.adversaries);
    scenario.groups.iter_mut().for_each(|group| group.node_count /= node_divisor);
    scenario.chain.block_count = block_count;
    scenario
}

/// Loads a mesh whose only producer is in Tokyo, far from most nodes.
fn load_distant_mesh(
    variant: &str,
    node_divisor: usize,
    block_count: usize,
    seed: u64,
) -> Scenario {
    let mut scenario = load_mesh(variant, node_divisor, block_count);
    scenario.seed = seed;
    scenario.chain.producer_regions = Some(vec!["tokyo".to_owned()]);
    scenario.chain.rotation_block_count = 4;
    scenario
}

fn simulate_scenario(scenario: Scenario) -> Report {
    check_history(&run_scenario(&Plan::resolve(scenario).unwrap()).unwrap()).unwrap()
}

fn assert_block_within(report: &Report, block_index: usize, limit_ms: f64) {
    let last_node_ms = report.blocks[block_index].last_node_ms.unwrap();
    assert!(last_node_ms < limit_ms, "block {block_index} took {last_node_ms} ms");
}

/// Simulates two blocks, and asserts that they are due and keep every promise.
fn check_mesh(variant: &str) {
    let report = check_promises(&Plan::resolve(load_mesh(variant, 5, 2)).unwrap());
    assert!(report.blocks.iter().all(|block| block.due_node_count > 0));
    let download_ratio = report.usage.download_ratio.unwrap();
    assert!(download_ratio <= 1.1, "download_ratio is {download_ratio}");
}

#[test]
fn meets_deadline_if_a_fifth_pauses() {
    check_mesh("pause");
}

#[test]
fn meets_deadline_if_a_fifth_withholds() {
    check_mesh("withhold");
}

#[test]
fn meets_deadline_if_a_fifth_trickles() {
    check_mesh("trickle");
}

#[test]
fn packet_loss_is_not_taken_for_failure() {
    check_mesh("packet-loss");
}

/// Half of the producer's peers trickle.
fn simulate_trickling_near_producer() -> Report {
    simulate_scenario(load_distant_mesh("trickle", 2, 1, 7))
}

fn simulate_corrupting_nodes() -> Report {
    let mut scenario = load_distant_mesh("trickle", 2, 1, 1);
    (scenario.adversaries[0].kind, scenario.adversaries[0].mbit) =
        (AdversaryKind::CorruptChunks, None);
    simulate_scenario(scenario)
}

#[test]
fn first_block_with_trickling_nodes_near_the_producer_is_on_time() {
    assert_eq!(simulate_trickling_near_producer().violations, []);
}

#[test]
fn first_block_with_corrupting_nodes_has_a_margin() {
    assert_block_within(&simulate_corrupting_nodes(), 0, 1280.0);
}

#[test]
fn meets_deadline_if_a_fifth_serves_at_a_tenth_of_the_link_rate() {
    let mut scenario = load_distant_mesh("trickle", 2, 1, 5);
    scenario.adversaries[0].mbit = Some(100.0);
    check_promises(&Plan::resolve(scenario).unwrap());
}

#[test]
fn one_long_connection_carries_the_first_witness() {
    let mut scenario = load_distant_mesh("pause", 1, 1, 1);
    scenario.faults.clear();
    scenario.groups.iter_mut().for_each(|group| group.node_count = 1);
    scenario.groups.retain(|group| ["frankfurt", "tokyo"].contains(&group.region.as_str()));
    scenario.links.retain(|link| link.between == ["frankfurt", "tokyo"]);
    scenario.topology.kind = TopologyKind::Line;
    scenario.topology.degree = None;
    assert_block_within(&simulate_scenario(scenario), 0, 1250.0);
}

fn simulate_restarted_nodes() -> Report {
    let mut scenario = load_distant_mesh("pause", 4, 4, 3);
    scenario.topology.degree = Some(10);
    scenario.faults[0].kind = FaultKind::CrashWipe;
    scenario.faults[0].duration_ms = Some(3000);
    simulate_scenario(scenario)
}

#[test]
fn restarted_nodes_use_all_peers_once_their_connections_are_warm() {
    assert_block_within(&simulate_restarted_nodes(), 3, 1250.0);
}

/// Without the later probes, block 1 takes 1,135 to 1,424 ms.
#[test]
fn producer_detects_neighbors_that_begin_to_corrupt_after_its_first_probe() {
    for seed in 1..=3 {
        let report = crate::check_scenario(&format!(
            r#"
            seed = {seed}
            chain = {{ block_count = 2, rotation_block_count = 1, witness_kib = [61440], producer_indexes = [1, 0] }}
            groups = [
                {{ region = "eu", node_count = 24, uplink_mbit = 1000, downlink_mbit = 1000 }},
                {{ region = "ap", node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 }},
            ]
            links = [{{ between = ["eu", "eu"], rtt_ms = 10 }}, {{ between = ["eu", "ap"], rtt_ms = 160 }}]
            topology = {{ kind = "random", degree = 8 }}
            [[adversaries]]
            kind = "corrupt_chunks"
            at_ms = 2200
            nodes = {{ fraction = 0.1, select = "producer_neighbors" }}
            "#
        ));
        assert_block_within(&report, 1, 1100.0);
    }
}

/// The producer has earned no credit, and half of its peers fail in the middle of its first copy.
/// With one probe for each peer, the mean is 1,032 ms.
#[test]
fn producer_detects_neighbors_that_begin_to_corrupt_in_its_first_block() {
    let simulate_block_ms = |seed| {
        let report = crate::check_scenario(&format!(
            r#"
            seed = {seed}
            chain = {{ block_count = 1, witness_kib = [61440], producer_indexes = [0] }}
            groups = [
                {{ region = "eu", node_count = 24, uplink_mbit = 1000, downlink_mbit = 1000 }},
                {{ region = "ap", node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 }},
            ]
            links = [{{ between = ["eu", "eu"], rtt_ms = 10 }}, {{ between = ["eu", "ap"], rtt_ms = 160 }}]
            topology = {{ kind = "random", degree = 6 }}
            [[adversaries]]
            kind = "corrupt_chunks"
            at_ms = 280
            nodes = {{ fraction = 0.08, select = "producer_neighbors" }}
            "#
        ));
        report.blocks[0].last_node_ms.unwrap()
    };
    let mean_ms = (1..=4).map(simulate_block_ms).sum::<f64>() / 4.0;
    assert!(mean_ms < 1000.0, "the mean block took {mean_ms} ms");
}

#[test]
fn backlog_of_a_restarted_node_does_not_delay_its_live_block() {
    let report = check_scenario(
        "
        seed = 1
        chain = { block_count = 6, witness_kib = [61440], producer_indexes = [0] }
        groups = [{ region = 'eu', node_count = 10, uplink_mbit = 1000, downlink_mbit = 1000 }]
        links = [{ between = ['eu', 'eu'], rtt_ms = 30 }]
        topology = { kind = 'random', degree = 4 }
        faults = [{ kind = 'crash', at_ms = -100, duration_ms = 7500, nodes.indexes = [1] }]
        ",
    );
    assert_eq!(report.blocks[5].due_node_count, 9);
    // The backlog may take a tenth of the downlink, and one copy takes 535 ms.
    assert_block_within(&report, 5, report.blocks[0].last_node_ms.unwrap() + 54.0);
}

/// Node 1 receives every chunk as a reply, before node 2 can have requested one.
#[test]
fn first_chunks_are_pushed_to_the_distant_peer_of_a_near_recipient() {
    let report = check_scenario(
        "
        chain = { block_count = 1, witness_kib = [3072], producer_indexes = [0] }
        groups = [
            { region = 'ap', node_count = 2, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = 'eu', node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [{ between = ['ap', 'ap'], rtt_ms = 0 }, { between = ['ap', 'eu'], rtt_ms = 220 }]
        topology.kind = 'line'
        ",
    );
    // A request would cost three one-way delays.
    assert_block_within(&report, 0, 330.0);
}
