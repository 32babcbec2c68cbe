//! Hosts that lack the CPU time to keep up with their neighbors, in virtual time.

use witness_checker::check_history;
use witness_scenario::Plan;
use witness_simulator::{NodeLoad, Options, simulate};

/// Returns the time of each block's last read and the load of each node, in a run without a violation.
fn simulate_two_regions(witness_kib: u64, sections: &str) -> (Vec<f64>, Vec<NodeLoad>) {
    let plan = Plan::parse(&format!(
        "seed = 1
        chain = {{ block_count = 4, witness_kib = [{witness_kib}], producer_indexes = [0] }}
        groups = [
            {{ region = 'eu', node_count = 16, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = 'ap', node_count = 8, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
            {{ between = ['eu', 'eu'], rtt_ms = 2 }},
            {{ between = ['ap', 'ap'], rtt_ms = 2 }},
            {{ between = ['eu', 'ap'], rtt_ms = 160 }},
        ]
        {sections}"
    ));
    let outcome = simulate(&plan.unwrap(), &Options::default()).unwrap();
    let report = check_history(&outcome.history).unwrap();
    assert_eq!(report.violations, []);
    (report.blocks.iter().map(|it| it.last_node_ms.unwrap()).collect(), outcome.loads)
}

#[test]
fn starved_host_leaves_pushes_to_its_neighbors() {
    let hosts = "hosts = [{ tunnel = true }, { nodes.indexes = [1], steal_percent = { min = 70, max = 70 } }]";
    let (_, loads) = simulate_two_regions(30720, hosts);
    let mean_bytes = loads[2..16].iter().map(|load| load.exported_bytes).sum::<u64>() / 14;
    assert!(2 * loads[1].exported_bytes < mean_bytes, "{:?} against {mean_bytes}", loads[1]);
}

/// If late timers alone made a node starved, the last block would take 4 s.
#[test]
fn network_of_starved_hosts_goes_on_uploading() {
    let hosts = "hosts = [{ tunnel = true, steal_percent = { min = 50, max = 50 } }]";
    let (times_ms, _) = simulate_two_regions(30720, hosts);
    assert!(times_ms.iter().all(|time_ms| *time_ms < 1500.0), "{times_ms:?}");
}

#[test]
fn starved_sentries_and_mesh_nodes_supply_the_nodes_behind_them() {
    let hosts = "hosts = [{ nodes.fraction = 0.25, tunnel = true, steal_percent = { min = 60, max = 60 } }]";
    for topology in ["kind = 'random', degree = 3", "sentry_fraction = 0.25"] {
        simulate_two_regions(10240, &format!("{hosts}\ntopology = {{ {topology} }}"));
    }
}
