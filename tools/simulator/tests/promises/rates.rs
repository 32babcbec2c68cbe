//! The rate controller behind policers and on very fast links, in virtual time.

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
