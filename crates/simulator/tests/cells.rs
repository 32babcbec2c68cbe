//! Cells meet the deadline at full load, in virtual time, whichever fifth of the nodes is useless.

use witness_checker::{Report, check_history};
use witness_scenario::Plan;
use witness_simulator::run_scenario;

/// Simulates two blocks of 6 MiB from one producer. A tenth of the real rate and size keeps the load
/// on every link, and takes a tenth of the events.
fn simulate_blocks(groups: &[(&str, usize)], sections: &str) -> Report {
    let groups: Vec<String> = (groups.iter())
        .map(|(region, count)| {
            format!(
                r#"{{ region = "{region}", node_count = {count}, uplink_mbit = 100, downlink_mbit = 100 }}"#
            )
        })
        .collect();
    let scenario = format!(
        r#"
        seed = 1
        chain = {{ block_count = 2, witness_kib = [6144], producer_indexes = [0] }}
        groups = [{}]
        {sections}
        "#,
        groups.join(",")
    );
    simulate(&scenario)
}

fn simulate(scenario: &str) -> Report {
    let report = check_history(&run_scenario(&Plan::parse(scenario).unwrap()).unwrap()).unwrap();
    assert_eq!(report.violations, []);
    report
}

/// Simulates one block of 30 MiB over 500 Mbit/s. A fifth of the five cells is the producer's own.
fn simulate_five_cells(sections: &str) -> Report {
    simulate(&format!(
        r#"
        seed = 1
        chain = {{ block_count = 1, witness_kib = [30720], producer_indexes = [0] }}
        groups = [{{ region = "eu", node_count = 160, uplink_mbit = 500, downlink_mbit = 500 }}]
        {sections}
        nodes = {{ fraction = 0.2, select = "producer_neighbors" }}
        at_ms = 0
        "#
    ))
}

fn get_worst_ms(report: &Report) -> f64 {
    report.blocks.iter().map(|block| block.last_node_ms.unwrap()).fold(0.0, f64::max)
}

#[test]
fn entry_moves_away_from_trickling_members() {
    let report = simulate_five_cells("[[adversaries]]\nkind = \"trickle\"\nmbit = 5");
    assert!(get_worst_ms(&report) < 1200.0, "{}", get_worst_ms(&report));
}

#[test]
fn entry_moves_away_from_members_with_full_disks() {
    let report = simulate_five_cells("[[faults]]\nkind = \"disk_full\"");
    assert!(get_worst_ms(&report) < 1200.0, "{}", get_worst_ms(&report));
}

#[test]
fn inactive_members_lose_their_turns() {
    let report = simulate(
        r#"
        seed = 1
        chain = { block_count = 2, witness_kib = [61440], producer_indexes = [0] }
        groups = [{ region = "eu", node_count = 64, uplink_mbit = 1000, downlink_mbit = 1000 }]
        adversaries = [{ kind = "trickle", mbit = 1, nodes = { fraction = 0.2 } }]
        "#,
    );
    assert!(get_worst_ms(&report) < 1000.0, "{}", get_worst_ms(&report));
    assert!(report.usage.download_ratio.unwrap() < 1.03, "{:?}", report.usage);
}

#[test]
fn slow_links_cause_no_repair() {
    let links = r#"links = [{ between = ["eu", "us"], rtt_ms = 90 }]"#;
    let report = simulate_blocks(&[("eu", 33), ("us", 16)], links);
    assert!(report.usage.download_ratio.unwrap() < 1.01, "{:?}", report.usage);
}

#[test]
fn region_of_four_nodes_gets_its_own_cell() {
    let links = r#"links = [{ between = ["eu", "ap"], rtt_ms = 220 }]"#;
    let report = simulate_blocks(&[("eu", 9), ("ap", 4)], links);
    assert!(get_worst_ms(&report) < 850.0, "{}", get_worst_ms(&report));
}

/// Simulates one block of 60 MiB. `node_counts` are those of Frankfurt, Singapore and Tokyo.
fn simulate_three_regions(
    node_counts: [usize; 3],
    producer_region: &str,
    sections: &str,
) -> Report {
    let [frankfurt_count, singapore_count, tokyo_count] = node_counts;
    simulate(&format!(
        r#"
        seed = 1
        chain = {{ block_count = 1, witness_kib = [61440], producer_regions = ["{producer_region}"] }}
        groups = [
          {{ region = "frankfurt", node_count = {frankfurt_count}, uplink_mbit = 1000, downlink_mbit = 1000 }},
          {{ region = "singapore", node_count = {singapore_count}, uplink_mbit = 1000, downlink_mbit = 1000 }},
          {{ region = "tokyo", node_count = {tokyo_count}, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
          {{ between = ["frankfurt", "singapore"], rtt_ms = 160 }},
          {{ between = ["frankfurt", "tokyo"], rtt_ms = 227 }},
          {{ between = ["singapore", "tokyo"], rtt_ms = 70 }},
        ]
        {sections}
        "#
    ))
}

/// Pauses `fraction` of Singapore in mid-block.
fn simulate_region_failure(producer_region: &str, fraction: f64) -> Report {
    let fault = format!(
        r#"
        [[faults]]
        kind = "pause"
        at_ms = 100
        nodes = {{ fraction = {fraction:.2}, region = "singapore" }}
        "#
    );
    simulate_three_regions([160, 48, 32], producer_region, &fault)
}

#[test]
fn random_peers_replace_the_region_of_the_producer() {
    let report = simulate_region_failure("singapore", 1.0);
    assert!(get_worst_ms(&report) < 1100.0, "{}", get_worst_ms(&report));
}

#[test]
fn witness_is_scattered_past_two_hostile_regions() {
    let report = simulate_three_regions(
        [192, 24, 24],
        "singapore",
        r#"
        adversaries = [
          { kind = "corrupt_chunks", at_ms = 300, nodes = { fraction = 1.0, region = "singapore" } },
          { kind = "corrupt_chunks", at_ms = 300, nodes = { fraction = 1.0, region = "tokyo" } },
        ]
        "#,
    );
    assert!(get_worst_ms(&report) < 1150.0, "{}", get_worst_ms(&report));
}

/// The corruption begins so late that the tree loses some of the last chunks.
#[test]
fn distant_cells_request_their_gaps_ahead_of_offers() {
    let report = simulate_three_regions(
        [64, 32, 64],
        "frankfurt",
        r#"
        adversaries = [{ kind = "corrupt_chunks", at_ms = 450, nodes = { fraction = 0.2 } }]
        "#,
    );
    assert!(get_worst_ms(&report) < 1020.0, "{}", get_worst_ms(&report));
}

#[test]
fn last_node_of_a_region_pulls_from_the_others() {
    let report = simulate_region_failure("frankfurt", 0.98);
    assert!(get_worst_ms(&report) < 1350.0, "{}", get_worst_ms(&report));
}

/// Simulates 65 nodes in three regions. `fault` ends as the second block is published by node `producer`.
fn simulate_return(producer: usize, fault: &str) -> Report {
    simulate(&format!(
        r#"
        seed = 1
        chain = {{ block_count = 2, witness_kib = [61440], producer_indexes = [{producer}] }}
        groups = [
          {{ region = "eu", node_count = 33, uplink_mbit = 1000, downlink_mbit = 1000 }},
          {{ region = "us", node_count = 16, uplink_mbit = 1000, downlink_mbit = 1000 }},
          {{ region = "ap", node_count = 16, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
          {{ between = ["eu", "eu"], rtt_ms = 16 }},
          {{ between = ["eu", "us"], rtt_ms = 90 }},
          {{ between = ["us", "ap"], rtt_ms = 150 }},
          {{ between = ["eu", "ap"], rtt_ms = 220 }},
        ]
        faults = [{{ at_ms = -1800, duration_ms = 3800, {fault} }}]
        "#
    ))
}

#[test]
fn members_that_have_just_restarted_do_not_export() {
    let indexes = Vec::from_iter((0..11).chain(50..52));
    let report = simulate_return(15, &format!(r#"kind = "crash", nodes.indexes = {indexes:?}"#));
    assert!(get_worst_ms(&report) < 1100.0, "{}", get_worst_ms(&report));
}

#[test]
fn members_that_have_just_returned_do_not_import() {
    let report = simulate_return(
        49,
        &format!(r#"kind = "partition", nodes.indexes = {:?}"#, Vec::from_iter(52..65)),
    );
    assert!(get_worst_ms(&report) < 1100.0, "{}", get_worst_ms(&report));
}
