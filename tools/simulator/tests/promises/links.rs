//! Links that differ from each other, or from their configured rate, in virtual time.

use witness_checker::{Report, Rule, check_history};
use witness_scenario::{Plan, Scenario};
use witness_simulator::{generate_scenario, run_scenario};

use crate::check_scenario;

/// Simulates blocks of 60 MiB from node 0 in one region, and asserts that every promise is kept.
/// Each group is the part of a `groups` entry that follows its region.
fn simulate_region(block_count: usize, groups: &[&str], sections: &str) -> Report {
    let groups: Vec<_> =
        groups.iter().map(|group| format!(r#"{{ region = "eu", {group} }}"#)).collect();
    let scenario = format!(
        r#"
        seed = 1
        chain = {{ block_count = {block_count}, witness_kib = [61440], producer_indexes = [0] }}
        groups = [{}]
        links = [{{ between = ["eu", "eu"], rtt_ms = 2 }}]
        {sections}
        "#,
        groups.join(",")
    );
    check_scenario(&scenario)
}

/// Their downlinks are full throughout, so each duplicate delays them. The bytes alone take 880 ms.
#[test]
fn slower_nodes_request_no_duplicates() {
    let groups = [
        "node_count = 44, uplink_mbit = 1000, downlink_mbit = 1000",
        "node_count = 20, uplink_mbit = 600, downlink_mbit = 600",
    ];
    let report = simulate_region(1, &groups, "");
    assert!(report.usage.download_ratio.unwrap() < 1.02, "{:?}", report.usage);
}

#[test]
fn throttled_majority_does_not_delay_the_other_nodes() {
    let fault =
        r#"faults = [{ kind = "throttle", at_ms = -100, mbit = 200, nodes.fraction = 0.7 }]"#;
    let report =
        simulate_region(2, &["node_count = 32, uplink_mbit = 1000, downlink_mbit = 1000"], fault);
    assert!(report.blocks.iter().all(|block| block.due_node_count >= 8), "{:?}", report.blocks);
}

#[test]
fn majority_that_is_throttled_in_mid_block_does_not_delay_the_other_nodes() {
    let fault =
        r#"faults = [{ kind = "throttle", at_ms = 100, mbit = 250, nodes.fraction = 0.7 }]"#;
    let report =
        simulate_region(1, &["node_count = 64, uplink_mbit = 1000, downlink_mbit = 1000"], fault);
    assert!(report.blocks[0].due_node_count >= 16, "{:?}", report.blocks);
}

#[test]
fn overstated_uplinks_do_not_delay_the_second_block() {
    let groups = [
        "node_count = 28, uplink_mbit = 1000, downlink_mbit = 1000",
        "node_count = 4, uplink_mbit = 1000, downlink_mbit = 1000, claimed_uplink_mbit = 10000",
    ];
    let report = simulate_region(2, &groups, "");
    assert!(report.blocks[1].last_node_ms.unwrap() < 700.0, "{:?}", report.blocks);
}

#[test]
fn fast_producer_causes_no_duplicates() {
    let groups = [
        "node_count = 7, uplink_mbit = 10000, downlink_mbit = 10000",
        "node_count = 57, uplink_mbit = 1000, downlink_mbit = 1000",
    ];
    let report = simulate_region(1, &groups, "");
    assert!(report.usage.download_ratio.unwrap() < 1.01, "{:?}", report.usage);
}

#[test]
fn nodes_with_weak_uplinks_are_served_on_time() {
    let groups = [
        "node_count = 24, uplink_mbit = 1000, downlink_mbit = 1000",
        "node_count = 8, uplink_mbit = 100, downlink_mbit = 1000",
    ];
    let report = simulate_region(2, &groups, "");
    assert!(report.worst_last_node_ms.unwrap() < 950.0, "{:?}", report.blocks);
}

#[test]
fn node_recovers_from_a_throttle_among_equally_slow_links() {
    let scenario = r#"
        seed = 1
        chain = { block_count = 5, witness_kib = [12288], producer_indexes = [0] }
        groups = [{ region = "eu", node_count = 20, uplink_mbit = 200, downlink_mbit = 200 }]
        faults = [{ kind = "throttle", at_ms = 100, duration_ms = 3000, mbit = 5, nodes.fraction = 0.2 }]
        "#;
    let report = check_scenario(scenario);
    assert!(report.blocks[4].last_node_ms.unwrap() < 900.0, "{:?}", report.blocks);
}

/// Each block takes 1.19 s at 30 Mbit/s. A node that requests the late chunks again falls behind
/// without limit.
#[test]
fn node_on_a_slow_link_keeps_up() {
    let scenario = r#"
        seed = 1
        chain = { block_count = 6, witness_kib = [4096] }
        groups = [
            { region = "eu", node_count = 32, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = "us", node_count = 16, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [{ between = ["eu", "us"], rtt_ms = 90 }, { between = ["eu", "eu"], rtt_ms = 16 }]
        faults = [{ kind = "throttle", mbit = 30, at_ms = 1000, nodes.fraction = 0.1 }]
    "#;
    let history = run_scenario(&Plan::parse(scenario).unwrap()).unwrap();
    for block in check_history(&history).unwrap().blocks {
        assert!(block.last_node_ms.is_some_and(|time_ms| time_ms < 4000.0), "{block:?}");
    }
}

/// An expected failure: one copy of the chunk takes 1.1 s, and the node requests several before any
/// reply can show that its own link is slow.
#[test]
#[should_panic(expected = "MissedDeadline")]
fn single_chunk_is_on_time_after_a_link_falls_to_half_a_megabit() {
    check_scenario(
        r#"
        seed = 1
        chain = { block_count = 1, witness_kib = [64], producer_indexes = [0] }
        groups = [{ region = "eu", node_count = 8, uplink_mbit = 1000, downlink_mbit = 1000 }]
        links = [{ between = ["eu", "eu"], rtt_ms = 16 }]
        faults = [{ kind = "throttle", mbit = 0.5, at_ms = -100, duration_ms = 8000, nodes.indexes = [1] }]
        "#,
    );
}

/// Simulates `scenario`, and returns the details of its late blocks. Any other violation panics.
fn list_late_blocks(scenario: &str) -> Vec<String> {
    list_violations(&Plan::parse(scenario).unwrap(), Rule::MissedDeadline)
}

/// Simulates `plan`, and returns the details of its violations of `rule`. Any other one panics.
pub fn list_violations(plan: &Plan, rule: Rule) -> Vec<String> {
    let violations = check_history(&run_scenario(plan).unwrap()).unwrap().violations;
    assert!(violations.iter().all(|it| it.rule == rule), "{violations:?}");
    violations.into_iter().map(|violation| violation.detail).collect()
}

/// An expected failure, reduced from sweep seed 9100031. With `auto`, each block takes 0.4 s.
#[test]
#[should_panic(expected = "blocks are late with congestion_control cubic")]
fn long_lossy_path_meets_the_deadline_with_each_congestion_control() {
    for algorithm in ["auto", "cubic"] {
        let late_blocks = list_late_blocks(&format!(
            r#"
            seed = 1
            chain = {{ block_count = 3, witness_kib = [4096], producer_indexes = [0] }}
            topology.kind = "line"
            transport.congestion_control = "{algorithm}"
            groups = [
                {{ region = "eu", node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 }},
                {{ region = "ap", node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 }},
            ]
            links = [{{ between = ["eu", "ap"], rtt_ms = 227, loss_percent = 0.1 }}]
            "#
        ));
        assert!(
            late_blocks.is_empty(),
            "blocks are late with congestion_control {algorithm}: {late_blocks:?}"
        );
    }
}

/// Sweep seed 188 has CUBIC on lossy paths of 227 ms. About half of its runs have a late block, and
/// any additional frame changes which. `LATE_BLOCK_COUNT_MAX` is the result of version 0.4.0.
#[test]
fn late_block_count_of_cubic_on_lossy_paths_does_not_rise() {
    const LATE_BLOCK_COUNT_MAX: usize = 61;
    let mut late_block_count = 0;
    for seed in 1..=80 {
        let plan = Plan::resolve(Scenario { seed, ..generate_scenario(188) }).unwrap();
        for violation in check_history(&run_scenario(&plan).unwrap()).unwrap().violations {
            match violation.rule {
                Rule::MissedDeadline => late_block_count += 1,
                // As in the sweep: a partition may take all peers of a producer.
                Rule::NoDueNode => {}
                _ => panic!("seed {seed}: {violation}"),
            }
        }
    }
    assert!(late_block_count <= LATE_BLOCK_COUNT_MAX, "late_block_count is {late_block_count}");
}

/// An expected failure: the first 60 blocks of sweep seed 3002520, with the default congestion
/// control. They are on time without the pause.
#[test]
#[should_panic(expected = "blocks are late while node 11 is paused")]
fn ring_of_long_paths_meets_the_deadline_while_one_node_is_paused() {
    let scenario = r#"
        seed = 3002520
        topology = { kind = "random", degree = 2 }
        relay = { disk_cache_mib = 16, base_protocol_fraction = 0.5 }
        groups = [
            { region = "eu", node_count = 5, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = "us", node_count = 9 },
        ]
        links = [
            { between = ["eu", "eu"], rtt_ms = 2, jitter_ms = 10, loss_percent = 0.1 },
            { between = ["eu", "us"], rtt_ms = 227, jitter_ms = 10, loss_percent = 0.1 },
            { between = ["us", "us"], rtt_ms = 0, jitter_ms = 10, loss_percent = 0.1 },
        ]
        [chain]
        block_count = 60
        block_interval_ms = 50
        rotation_block_count = 90
        execution_ms = 500
        schedule_lead_ms = 100
        finality_lag_block_count = 60
        witness_kib = { min = 1, max = 8 }
        header_delay_ms = { min = 0, max = 3000 }
        "#;
    check_scenario(scenario);
    let fault = "kind = 'pause'\nat_ms = 1610\nduration_ms = 10906\nnodes.indexes = [11]";
    let late_blocks = list_late_blocks(&format!("{scenario}[[faults]]\n{fault}"));
    assert!(late_blocks.is_empty(), "blocks are late while node 11 is paused: {late_blocks:?}");
}

/// An expected failure: the whole scenario of the test above, in which CUBIC is configured.
#[test]
#[should_panic(expected = "blocks are late with sweep seed 3002520")]
fn ring_of_long_lossy_paths_with_cubic_meets_the_deadline() {
    let plan = Plan::resolve(generate_scenario(3_002_520)).unwrap();
    let late_blocks = list_violations(&plan, Rule::MissedDeadline);
    assert!(late_blocks.is_empty(), "blocks are late with sweep seed 3002520: {late_blocks:?}");
}

/// An expected failure: the only path to three nodes leads through the producer of a bogus
/// commitment, which then gets one request in each round trip of 227 ms.
#[test]
#[should_panic(expected = "blocks are late with sweep seed 9100425")]
fn nodes_behind_a_former_offender_meet_the_deadline() {
    let plan = Plan::resolve(generate_scenario(9_100_425)).unwrap();
    let late_blocks = list_violations(&plan, Rule::MissedDeadline);
    assert!(late_blocks.is_empty(), "blocks are late with sweep seed 9100425: {late_blocks:?}");
}

/// An expected failure, reduced from sweep seed 9100148: 16 MiB hold 128 witnesses, and the header
/// is 160 blocks late. So the witness is fetched again, in two round trips.
#[test]
#[should_panic(expected = "reads are late after their headers with memory_cache_mib 16")]
fn witness_is_read_directly_after_a_very_late_header() {
    for memory_cache_mib in [256, 16] {
        let scenario = format!(
            r#"
            seed = 1
            topology.kind = "line"
            relay = {{ memory_cache_mib = {memory_cache_mib}, disk_cache_mib = 0 }}
            groups = [{{ region = "eu", node_count = 1 }}, {{ region = "ap", node_count = 1 }}]
            links = [{{ between = ["eu", "ap"], rtt_ms = 227 }}]
            [chain]
            block_count = 200
            block_interval_ms = 50
            rotation_block_count = 200
            finality_lag_block_count = 200
            witness_kib = [4]
            producer_indexes = [0]
            header_delay_ms = {{ min = 8000, max = 8000 }}
            "#
        );
        let late_reads = list_violations(&Plan::parse(&scenario).unwrap(), Rule::LateHeader);
        assert!(
            late_reads.is_empty(),
            "reads are late after their headers with memory_cache_mib {memory_cache_mib}: {late_reads:?}"
        );
    }
}

/// An expected failure: a sentry that remains must send 60 MiB to each of several private nodes.
#[test]
#[should_panic(expected = "blocks are late after the busiest nodes crash")]
fn private_nodes_meet_the_deadline_after_the_busiest_sentries_crash() {
    for seed in 1..=6 {
        let scenario = format!(
            r#"
            seed = {seed}
            chain = {{ block_count = 2, witness_kib = [61440], producer_indexes = [0] }}
            groups = [{{ region = "eu", node_count = 10, uplink_mbit = 1000, downlink_mbit = 1000 }}]
            links = [{{ between = ["eu", "eu"], rtt_ms = 2 }}]
            topology.sentry_fraction = 0.5
            "#
        );
        check_scenario(&scenario);
        let fault = "kind = 'crash'\nat_ms = 1900\nnodes = { fraction = 0.2, select = 'busiest' }";
        let late_blocks = list_late_blocks(&format!("{scenario}[[faults]]\n{fault}"));
        assert!(
            late_blocks.is_empty(),
            "blocks are late after the busiest nodes crash: seed {seed}, {late_blocks:?}"
        );
    }
}

/// An expected failure: one core cannot serve a tunnel and the private nodes in time.
#[test]
#[should_panic(expected = "blocks are late with core_count 1")]
fn sentries_meet_the_deadline_with_each_core_count() {
    for core_count in [2, 1] {
        let hosts = format!(
            "node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000, tunnel = true, core_count = {core_count}"
        );
        let late_blocks = list_late_blocks(&format!(
            r#"
            seed = 1
            chain = {{ block_count = 2, witness_kib = [61440], producer_indexes = [0] }}
            groups = [{{ region = "eu", {hosts} }}, {{ region = "ap", {hosts} }}]
            links = [{{ between = ["eu", "ap"], rtt_ms = 227 }}]
            topology.sentry_fraction = 0.34
            "#
        ));
        assert!(
            late_blocks.is_empty(),
            "blocks are late with core_count {core_count}: {late_blocks:?}"
        );
    }
}
