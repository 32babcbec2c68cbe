//! Hosts with steal time or slow cores, in virtual time.

use witness_checker::Event;
use witness_protocol::{Activity, HostUsage};
use witness_scenario::Plan;
use witness_simulator::calibration::VISIT_CPU;
use witness_simulator::{Options, Outcome, simulate};

/// One region in which node 0 produces. `chain` has further keys of that table.
fn build_plan(node_count: usize, chain: &str, hosts: &str) -> Plan {
    Plan::parse(&format!(
        "seed = 1
        chain = {{ producer_indexes = [0], {chain} }}
        groups = [{{ region = 'eu', node_count = {node_count}, uplink_mbit = 1000, downlink_mbit = 1000 }}]
        links = [{{ between = ['eu', 'eu'], rtt_ms = 2 }}]
        hosts = [{hosts}]"
    ))
    .unwrap()
}

fn simulate_on_threads(plan: &Plan, thread_count: usize) -> Outcome {
    simulate(plan, &Options { thread_count: Some(thread_count), ..Options::default() }).unwrap()
}

/// Returns the read times of each node, by block.
fn measure_reads_ms(plan: &Plan) -> Vec<Vec<i64>> {
    let reads_ms = simulate_on_threads(plan, 1).list_read_times_ms(plan).into_iter();
    reads_ms.map(|times_ms| times_ms.into_iter().map(Option::unwrap).collect()).collect()
}

/// Returns what the timelines of `nodes` show for each block.
fn list_activities(plan: &Plan, nodes: &[usize]) -> Vec<(Activity, HostUsage)> {
    let options = Options { has_timelines: true, ..Options::default() };
    let records = simulate(plan, &options).unwrap().history.records.into_iter();
    let samples = records.filter(|it| nodes.contains(&it.node)).filter_map(|it| match it.event {
        Event::TimelineSampled(sample) => sample.activity.zip(sample.host),
        _ => None,
    });
    samples.collect()
}

#[test]
fn timelines_show_the_steal_time_and_the_cpu_time_of_their_host() {
    let hosts = "{ nodes.indexes = [1], steal_percent = { min = 50, max = 50 } }";
    let plan = build_plan(6, "block_count = 1, witness_kib = [61440]", hosts);
    for (node, expected_percent) in [(1, 25..75), (2, 0..1)] {
        let (_, usage) = list_activities(&plan, &[node])[0];
        assert!(
            expected_percent.contains(&(100 * usage.steal_us / usage.duration_us)),
            "{usage:?}"
        );
        assert!((50_000..300_000).contains(&usage.cpu_us), "{usage:?}");
    }
}

#[test]
fn history_with_steal_time_is_the_same_for_any_thread_count() {
    let hosts = "{ tunnel = true, steal_percent = { min = 10, max = 70 } }";
    let plan = build_plan(8, "block_count = 2, witness_kib = [4096]", hosts);
    assert!(simulate_on_threads(&plan, 1).history == simulate_on_threads(&plan, 3).history);
}

/// A tunnel needs 260 ms of one core to receive 60 MiB, which fits into the link's 530 ms at 20%.
#[test]
fn steal_time_delays_a_host_only_once_its_cores_are_the_limit() {
    let hosts = "{ tunnel = true },
        { nodes.indexes = [1], steal_percent = { min = 20, max = 20 } },
        { nodes.indexes = [2], steal_percent = { min = 80, max = 80 } }";
    let reads_ms =
        measure_reads_ms(&build_plan(10, "block_count = 3, witness_kib = [61440]", hosts));
    let [mild_ms, starved_ms, idle_ms] =
        [1, 2, 3].map(|node| reads_ms[node].iter().sum::<i64>() / 3);
    assert!(mild_ms < idle_ms + 100 && starved_ms > 1300, "{reads_ms:?}");
}

#[test]
fn scans_of_peers_cost_cpu_time_only_with_a_hosts_section() {
    let [basic, detailed] = ["", "{ cpu_speed = 1 }"].map(|hosts| {
        let plan = build_plan(16, "block_count = 1, witness_kib = [20480]", hosts);
        simulate_on_threads(&plan, 1).producer_loads[0]
    });
    let expected_ms = (detailed.visit_count * VISIT_CPU) as f64 / 1e6;
    let added_ms = (detailed.cpu_time.as_secs_f64() - basic.cpu_time.as_secs_f64()) * 1e3;
    assert!((0.5..1.5).contains(&(added_ms / expected_ms)), "{added_ms} for {expected_ms}");
}

/// The pauses of the producer are the same in both runs.
#[test]
fn blocks_of_a_busy_producer_take_as_long_in_a_larger_roster() {
    let hosts = "{ producers = true, tunnel = true, cpu_speed = 0.15, \
        steal_percent = { min = 40, max = 40 } }";
    let [small_ms, large_ms] = [24, 96].map(|node_count| {
        let plan = build_plan(node_count, "block_count = 3, witness_kib = [8192]", hosts);
        let reads_ms = measure_reads_ms(&plan)[1..].concat();
        reads_ms.iter().sum::<i64>() / reads_ms.len() as i64
    });
    assert!(
        10 * large_ms <= 11 * small_ms,
        "a larger roster delays the blocks of a busy producer: {large_ms} ms against {small_ms}"
    );
}

#[test]
fn starved_receiver_estimates_at_least_half_of_its_delivery_rate() {
    let plan = Plan::parse(
        "seed = 1
        chain = { block_count = 2, witness_kib = [61440], producer_indexes = [0] }
        groups = [
            { region = 'eu', node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = 'ap', node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [
            { between = ['eu', 'eu'], rtt_ms = 2 },
            { between = ['ap', 'ap'], rtt_ms = 2 },
            { between = ['eu', 'ap'], rtt_ms = 160 },
        ]
        [[hosts]]
        nodes.indexes = [1, 2, 13, 14]
        tunnel = true
        steal_percent = { min = 80, max = 80 }",
    );
    let activities = list_activities(&plan.unwrap(), &[1, 2, 13, 14]);
    assert_eq!(activities.len(), 8);
    for (Activity { duration_us, download, .. }, _) in activities {
        let delivered_mbit = 8 * download.byte_count / duration_us;
        assert!(
            2 * download.estimate_min_mbit >= delivered_mbit,
            "a starved receiver's estimate falls far below its delivery rate: \
             {} Mbit/s against {delivered_mbit}, in a download of {} ms",
            download.estimate_min_mbit,
            duration_us / 1000
        );
    }
}
