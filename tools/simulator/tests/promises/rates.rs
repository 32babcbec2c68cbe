//! The rate controller behind policers and on very fast links, in virtual time.

use witness_checker::{Rule, check_history};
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

/// An expected failure: a producer scatters at the median `uplink_mbit` of its roster.
#[test]
#[should_panic(expected = "the slow majority delays the fast nodes")]
fn fast_nodes_meet_the_deadline_beside_a_majority_with_slow_uplinks() {
    let [control_ms, fast_node_ms] = [3, 5].map(|slow_node_count| {
        let plan = Plan::parse(&format!(
            "seed = 1
            chain = {{ block_count = 1, witness_kib = [30720], producer_indexes = [0] }}
            groups = [
                {{ region = 'eu', node_count = 4, uplink_mbit = 1000, downlink_mbit = 1000 }},
                {{ region = 'eu', node_count = {slow_node_count}, uplink_mbit = 100, downlink_mbit = 1000 }},
            ]
            links = [{{ between = ['eu', 'eu'], rtt_ms = 10 }}]"
        ));
        let report = check_history(&run_scenario(&plan.unwrap()).unwrap()).unwrap();
        let violations = &report.violations;
        assert!(violations.iter().all(|it| it.rule == Rule::MissedDeadline), "{violations:?}");
        assert!(report.blocks[0].last_node_ms.unwrap() <= 3200.0, "{:?}", report.blocks[0]);
        // The 30th percentile is at most the time of the last fast node.
        report.blocks[0].read_percentiles_ms[6].unwrap()
    });
    assert!(control_ms <= 1500.0, "control_ms is {control_ms}");
    assert!(fast_node_ms <= 1500.0, "the slow majority delays the fast nodes: {fast_node_ms} ms");
}
