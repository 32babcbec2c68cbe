//! Outages that recur, each of which ends 2 s before a block that needs the affected connections.

use witness_scenario::Plan;

use crate::check_promises;

const INTERVAL_MS: u64 = 14_000;
const OUTAGE_COUNT: u64 = 6;
/// Shorter than the time at which a connection counts as broken, near it, and far beyond it.
const DURATIONS_MS: [u64; 5] = [700, 1500, 2300, 3500, 9000];

/// Applies each of `faults`, a kind and its nodes, before every block but the first.
fn build_plan(network: &str, faults: &[(&str, Vec<usize>)], duration_ms: u64) -> Plan {
    let mut scenario = format!(
        "seed = 3600\n{network}\n[chain]\nblock_count = {}\nblock_interval_ms = {INTERVAL_MS}\n\
         witness_kib = [61440]\n",
        OUTAGE_COUNT + 1
    );
    for index in 1..=OUTAGE_COUNT {
        // Each outage starts in another phase of the heartbeats.
        let duration_ms = duration_ms + 137 * index;
        let at_ms = index * INTERVAL_MS - 2010 - duration_ms;
        for (kind, indexes) in faults {
            scenario += &format!(
                "[[faults]]\nkind = '{kind}'\nat_ms = {at_ms}\nduration_ms = {duration_ms}\n\
                 nodes.indexes = {indexes:?}\n"
            );
        }
    }
    Plan::parse(&scenario).unwrap()
}

#[track_caller]
fn check_outages(network: &str, faults: &[(&str, Vec<usize>)]) {
    for duration_ms in DURATIONS_MS {
        let plan = build_plan(network, faults, duration_ms);
        let blocks = check_promises(&plan).blocks;
        assert!(blocks.iter().all(|block| block.due_node_count == plan.nodes.len() - 1));
    }
}

#[test]
fn only_long_path_has_its_window_after_every_outage() {
    let network = r#"topology.kind = "line"
        groups = [{ region = "eu", node_count = 2, uplink_mbit = 1000, downlink_mbit = 1000 }]
        links = [{ between = ["eu", "eu"], rtt_ms = 100 }]"#;
    for kind in ["partition", "partition_outbound"] {
        check_outages(network, &[(kind, vec![1])]);
    }
}

#[test]
fn private_node_is_on_time_after_every_outage_or_suspension_of_its_sentries() {
    let network = r#"topology.sentry_fraction = 0.25
        groups = [{ region = "eu", node_count = 4, uplink_mbit = 1000, downlink_mbit = 1000 }]
        links = [{ between = ["eu", "eu"], rtt_ms = 20 }]"#;
    let nodes = build_plan(network, &[], 0).nodes;
    let private = nodes.iter().find(|node| node.is_private).unwrap();
    for kind in ["partition", "partition_outbound"] {
        check_outages(network, &[(kind, private.peers.clone())]);
    }
    // A suspended host neither runs nor acknowledges, and its clock may stop.
    for kind in ["pause", "pause_clock"] {
        check_outages(
            network,
            &[(kind, private.peers.clone()), ("partition", vec![private.index])],
        );
    }
}
