//! A roster meets the deadline at full load, whichever fifth of the nodes is useless.

use witness_checker::Report;

use crate::check_scenario;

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
    check_scenario(&scenario)
}

/// Simulates one block of 30 MiB over 500 Mbit/s. The faulty fifth begins with the producer's peers.
fn simulate_faulty_neighbors(sections: &str) -> Report {
    check_scenario(&format!(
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

#[test]
fn meets_deadline_if_peers_of_the_producer_trickle() {
    simulate_faulty_neighbors("[[adversaries]]\nkind = \"trickle\"\nmbit = 5");
}

#[test]
fn meets_deadline_if_peers_of_the_producer_have_full_disks() {
    simulate_faulty_neighbors("[[faults]]\nkind = \"disk_full\"");
}

#[test]
fn meets_deadline_if_a_fifth_trickles() {
    check_scenario(
        r#"
        seed = 1
        chain = { block_count = 2, witness_kib = [61440], producer_indexes = [0] }
        groups = [{ region = "eu", node_count = 64, uplink_mbit = 1000, downlink_mbit = 1000 }]
        adversaries = [{ kind = "trickle", mbit = 1, nodes = { fraction = 0.2 } }]
        "#,
    );
}

#[test]
fn meets_deadline_on_slow_links() {
    let links = r#"links = [{ between = ["eu", "us"], rtt_ms = 90 }]"#;
    simulate_blocks(&[("eu", 33), ("us", 16)], links);
}

#[test]
fn meets_deadline_in_a_distant_region_of_four_nodes() {
    let links = r#"links = [{ between = ["eu", "ap"], rtt_ms = 220 }]"#;
    let worst_ms = simulate_blocks(&[("eu", 9), ("ap", 4)], links).worst_last_node_ms.unwrap();
    assert!(worst_ms < 850.0, "worst_ms is {worst_ms}");
}

/// Simulates one block of 60 MiB. `node_counts` are those of Frankfurt, Singapore and Tokyo.
fn simulate_three_regions(
    node_counts: [usize; 3],
    producer_region: &str,
    sections: &str,
) -> Report {
    let [frankfurt_count, singapore_count, tokyo_count] = node_counts;
    check_scenario(&format!(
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
fn meets_deadline_if_the_region_of_the_producer_pauses() {
    simulate_region_failure("singapore", 1.0);
}

#[test]
fn meets_deadline_if_the_two_regions_nearest_the_producer_corrupt() {
    simulate_three_regions(
        [192, 24, 24],
        "singapore",
        r#"
        adversaries = [
          { kind = "corrupt_chunks", at_ms = 300, nodes = { fraction = 1.0, region = "singapore" } },
          { kind = "corrupt_chunks", at_ms = 300, nodes = { fraction = 1.0, region = "tokyo" } },
        ]
        "#,
    );
}

#[test]
fn meets_deadline_if_corruption_begins_with_the_last_chunks() {
    simulate_three_regions(
        [64, 32, 64],
        "frankfurt",
        r#"
        adversaries = [{ kind = "corrupt_chunks", at_ms = 450, nodes = { fraction = 0.2 } }]
        "#,
    );
}

#[test]
fn last_node_of_a_region_pulls_from_the_others() {
    let report = simulate_region_failure("frankfurt", 0.98);
    assert!(report.worst_last_node_ms.unwrap() < 1350.0, "{:?}", report.blocks);
}

/// Simulates 65 nodes in three regions. `fault` ends as the second block is published by node `producer`.
fn simulate_return(producer: usize, fault: &str) -> Report {
    check_scenario(&format!(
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
fn meets_deadline_while_nodes_near_the_producer_restart() {
    let indexes = Vec::from_iter((0..11).chain(50..52));
    simulate_return(15, &format!(r#"kind = "crash", nodes.indexes = {indexes:?}"#));
}

#[test]
fn meets_deadline_while_a_partition_near_the_producer_heals() {
    simulate_return(
        49,
        &format!(r#"kind = "partition", nodes.indexes = {:?}"#, Vec::from_iter(52..65)),
    );
}
