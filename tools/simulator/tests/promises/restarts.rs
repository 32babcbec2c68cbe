//! The connections and downloads of a roster after many nodes have restarted, or have lacked CPU time.

use witness_checker::{Report, check_history};
use witness_scenario::Plan;
use witness_simulator::{Options, run_scenario, simulate};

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

/// The restarted nodes read witnesses that only their producers still hold. Memory holds three.
fn check_restart_on_busy_hosts(seed: u64) -> Report {
    let scenario = format!(
        "seed = {seed}
        chain = {{ block_count = 8, rotation_block_count = 3, witness_kib = [5120] }}
        groups = [{{ region = 'eu', node_count = 60, uplink_mbit = 1000, downlink_mbit = 1000 }}]
        hosts = [{{ core_count = 1, cpu_speed = 0.045 }}]
        relay = {{ memory_cache_mib = 16, disk_cache_mib = 4 }}
        faults = [{{ kind = 'crash', at_ms = 6050, duration_ms = 3500, nodes.fraction = 0.2 }}]"
    );
    check_history(&run_scenario(&Plan::parse(&scenario).unwrap()).unwrap()).unwrap()
}

/// Bug 246. Duplicates alone make 1.17 copies, and those reads 0.08.
#[test]
fn reads_of_evicted_witnesses_on_busy_hosts_do_not_spread_to_other_nodes() {
    let download_ratio = check_restart_on_busy_hosts(1).usage.download_ratio.unwrap();
    assert!(download_ratio < 1.35, "download_ratio is {download_ratio}");
}

/// Bug 571. A live witness that is evicted is downloaded again after the old ones, and takes over 5 s.
#[test]
fn old_downloads_of_a_restarted_node_evict_no_unread_live_witness() {
    for block in check_restart_on_busy_hosts(2).blocks {
        assert!(block.last_node_ms.is_some_and(|it| it < 4000.0), "{block:?}");
    }
}

/// Node 2 returns 300 ms before block 4, and still lacks earlier witnesses during block 5.
#[test]
fn starved_host_pauses_its_backlog_for_a_live_witness() {
    let measure_last_block_ms = |seed| {
        let plan = Plan::parse(&format!(
            "seed = {seed}
            chain = {{ block_count = 6, witness_kib = [61440], producer_indexes = [0, 0, 0, 0, 0, 1], rotation_block_count = 1 }}
            groups = [{{ region = 'eu', node_count = 16, uplink_mbit = 1000, downlink_mbit = 1000 }}]
            links = [{{ between = ['eu', 'eu'], rtt_ms = 2 }}]
            hosts = [{{ tunnel = true }}, {{ nodes.indexes = [2], steal_percent = {{ min = 55, max = 60 }} }}]
            faults = [{{ kind = 'crash', at_ms = -100, duration_ms = 7800, nodes.indexes = [2] }}]"
        ));
        let history = run_scenario(&plan.unwrap()).unwrap();
        check_history(&history).unwrap().blocks[5].last_node_ms.unwrap()
    };
    // One run varies by 300 ms with the steal time.
    let times_ms = [11, 12, 13, 14, 15, 16, 17, 18, 19].map(measure_last_block_ms);
    assert!(times_ms.iter().sum::<f64>() < 1500.0 * times_ms.len() as f64, "{times_ms:?}");
}
