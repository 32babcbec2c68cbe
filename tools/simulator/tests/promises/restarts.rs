//! The connections that a roster keeps after many nodes have restarted, or have lacked CPU time.

use witness_scenario::Plan;
use witness_simulator::{Options, simulate};

/// Returns the mean number of connections of a node at the end of the run.
fn count_connections(sections: &str) -> f64 {
    let plan = Plan::parse(&format!(
        "seed = 1
        chain = {{ block_count = 5, witness_kib = [5120] }}
        groups = [{{ region = 'eu', node_count = 60, uplink_mbit = 1000, downlink_mbit = 1000 }}]
        {sections}"
    ))
    .unwrap();
    let loads = simulate(&plan, &Options::default()).unwrap().loads;
    loads.iter().map(|load| load.connection_count).sum::<usize>() as f64 / loads.len() as f64
}

/// Each node dials 12, and about as many dial it.
const CONNECTION_COUNT_MAX: f64 = 25.0;

#[test]
fn nodes_keep_no_connections_from_the_failed_dials_of_their_start() {
    let count = count_connections("");
    assert!(count < CONNECTION_COUNT_MAX, "{count}");
}

#[test]
fn nodes_that_all_lack_cpu_time_gain_no_connections_from_timeouts_or_restarts() {
    let count = count_connections(
        "hosts = [{ core_count = 1, cpu_speed = 0.03 }]
        faults = [{ kind = 'crash', at_ms = 50, duration_ms = 3500, nodes.fraction = 0.2 }]",
    );
    assert!(count < CONNECTION_COUNT_MAX, "{count}");
}
