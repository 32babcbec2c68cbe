//! The rate controller behind policers and on very fast links, in virtual time.

use witness_checker::{Report, check_history};
use witness_scenario::Plan;
use witness_simulator::run_scenario;

use crate::check_scenario;

/// The policer needs 1,070 ms for a block. Without a reaction to its loss, each takes 1,400 or more.
#[test]
fn producer_behind_a_policer_sends_at_its_rate() {
    let report = check_scenario(
        "seed = 1
        chain = { block_count = 3, witness_kib = [61440], producer_indexes = [0] }
        groups = [
            { region = 'eu', node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = 'us', node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [{ between = ['eu', 'us'], rtt_ms = 100 }, { between = ['us', 'us'], rtt_ms = 2 }]
        faults = [{ kind = 'police_uplink', mbit = 500, at_ms = -3000, nodes = { fraction = 1.0, region = 'eu' } }]",
    );
    for block in &report.blocks[1..] {
        assert!((1070.0..1290.0).contains(&block.last_node_ms.unwrap()), "{block:?}");
    }
}

/// Each further 60 MiB takes 53 ms on the link, and about 35 ms in the publish call. At 4 Gbit/s,
/// the link alone would take 133 ms.
#[test]
fn links_of_ten_gigabits_are_filled() {
    let report = check_scenario(
        "seed = 1
        chain = { block_count = 3, witness_kib = [61440, 61440, 30720], producer_indexes = [0] }
        groups = [{ region = 'eu', node_count = 12, uplink_mbit = 10000, downlink_mbit = 10000, core_count = 8 }]
        links = [{ between = ['eu', 'eu'], rtt_ms = 2 }]",
    );
    let [large_ms, small_ms] = [1, 2].map(|index| report.blocks[index].last_node_ms.unwrap());
    assert!(2.0 * (large_ms - small_ms) < 133.0, "{large_ms} ms against {small_ms}");
}

/// Nodes with 200 Mbit/s have the deadline too, and would miss it in a faster scatter.
#[test]
fn fast_nodes_meet_the_deadline_beside_a_majority_with_slow_uplinks() {
    for (uplink_mbit, downlink_mbit) in [(100, 1000), (100, 100), (200, 200)] {
        check_scenario(&format!(
            "seed = 1
            chain = {{ block_count = 1, witness_kib = [30720], producer_indexes = [0] }}
            groups = [
                {{ region = 'eu', node_count = 4, uplink_mbit = 1000, downlink_mbit = 1000 }},
                {{ region = 'eu', node_count = 5, uplink_mbit = {uplink_mbit}, downlink_mbit = {downlink_mbit} }},
            ]
            links = [{{ between = ['eu', 'eu'], rtt_ms = 10 }}]"
        ));
    }
}

/// Seven of the ten receivers need 1.25 s for a witness, and one fast receiver is 220 ms away.
/// With this seed, the producer has chosen the link to it.
fn simulate_slow_majority_with_distant_node() -> Report {
    let scenario = "seed = 2
        chain = { block_count = 3, witness_kib = [14336], producer_indexes = [0] }
        groups = [
            { region = 'eu', node_count = 3, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = 'eu', node_count = 7, uplink_mbit = 100, downlink_mbit = 100 },
            { region = 'asia', node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [
            { between = ['eu', 'eu'], rtt_ms = 4 },
            { between = ['eu', 'asia'], rtt_ms = 220 },
            { between = ['asia', 'asia'], rtt_ms = 4 },
        ]";
    check_history(&run_scenario(&Plan::parse(scenario).unwrap()).unwrap()).unwrap()
}

#[test]
fn distant_node_does_not_make_a_slow_majority_late() {
    for block in simulate_slow_majority_with_distant_node().blocks {
        // The 90th percentile is the ninth of the ten receivers.
        assert!(block.read_percentiles_ms[18].unwrap() <= 1500.0, "{block:?}");
    }
}

/// An expected failure: the scatter has the rate of the majority, which is just on time.
#[test]
#[should_panic(expected = "the distant node is late")]
fn distant_node_meets_the_deadline_beside_a_slow_majority() {
    let blocks = simulate_slow_majority_with_distant_node().blocks;
    let worst_ms = blocks.iter().map(|it| it.last_node_ms.unwrap()).fold(0.0, f64::max);
    assert!(worst_ms <= 1900.0, "{worst_ms} ms");
    assert!(worst_ms <= 1500.0, "the distant node is late: {worst_ms} ms");
}
