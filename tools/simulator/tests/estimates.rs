//! No estimate of a link or a peer delays blocks after its cause has ended, in virtual time.

use witness_checker::{Report, check_history};
use witness_scenario::Plan;
use witness_simulator::run_scenario;

const CHAIN: &str = "chain = { block_count = 3, witness_kib = [61440], producer_indexes = [0] }";
/// Selects node 0, which `nodes.indexes` cannot name if it produces.
const FIRST_NODE: &str = "nodes = { fraction = 1.0, region = 'first' }";

/// Simulates ten nodes with round trips of 10 ms.
fn simulate_faults(chain: &str, faults: &str) -> Report {
    simulate_faults_with_seed(1, chain, faults)
}

fn simulate_faults_with_seed(seed: u64, chain: &str, faults: &str) -> Report {
    simulate_scenario(&format!(
        "
        seed = {seed}
        {chain}
        groups = [
            {{ region = 'first', node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = 'rest', node_count = 9, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [{{ between = ['first', 'rest'], rtt_ms = 10 }}, {{ between = ['rest', 'rest'], rtt_ms = 10 }}]
        faults = [{faults}]
        "
    ))
}

fn simulate_scenario(scenario: &str) -> Report {
    check_history(&run_scenario(&Plan::parse(scenario).unwrap()).unwrap()).unwrap()
}

#[track_caller]
fn assert_on_time(report: &Report) {
    assert_eq!(report.violations, []);
    assert!(report.blocks.iter().all(|block| block.due_node_count >= 7), "{:?}", report.blocks);
}

#[test]
fn slow_downlink_before_a_turn_does_not_throttle_the_producer() {
    let chain = "chain = { block_count = 2, rotation_block_count = 1, block_interval_ms = 4000, \
                 witness_kib = [1024, 61440], producer_indexes = [1, 0] }";
    let fault = format!(
        "{{ kind = 'throttle', mbit = 5, at_ms = -100, duration_ms = 2100, {FIRST_NODE} }}"
    );
    assert_on_time(&simulate_faults(chain, &fault));
}

#[test]
fn pause_that_stops_the_clock_does_not_throttle_the_producer() {
    for duration_ms in [50, 300, 1500] {
        let at_ms = -2000 - duration_ms;
        let fault = format!(
            "{{ kind = 'pause_clock', at_ms = {at_ms}, duration_ms = {duration_ms}, {FIRST_NODE} }}"
        );
        assert_on_time(&simulate_faults(CHAIN, &fault));
    }
}

#[test]
fn longer_paths_do_not_throttle_the_producer() {
    let fault = "{ kind = 'delay_paths', delay_ms = 45, at_ms = 1990, nodes = { fraction = 1.0, region = 'rest' } }";
    assert_on_time(&simulate_faults(CHAIN, fault));
}

#[test]
fn longer_paths_do_not_throttle_a_validator() {
    let fault = "{ kind = 'delay_paths', delay_ms = 45, at_ms = 1990, nodes.indexes = [1] }";
    assert_on_time(&simulate_faults(CHAIN, fault));
}

#[test]
fn two_slow_peers_do_not_throttle_the_producer() {
    let report = simulate_scenario(&format!(
        "
        seed = 1
        {CHAIN}
        groups = [{{ region = 'eu', node_count = 10, uplink_mbit = 1000, downlink_mbit = 1000 }}]
        links = [{{ between = ['eu', 'eu'], rtt_ms = 10 }}]
        faults = [{{ kind = 'throttle', mbit = 20, at_ms = -100, duration_ms = 6000, nodes.indexes = [8, 9] }}]
        "
    ));
    assert_on_time(&report);
    // No estimate has fallen before the first block.
    let limit_ms = report.blocks[0].last_node_ms.unwrap() + 100.0;
    assert!(report.worst_last_node_ms.unwrap() < limit_ms, "{:?}", report.blocks);
}

#[test]
fn false_forecasts_do_not_delay_a_mesh() {
    for (seed, indexes) in [(1, "[10]"), (2, "[10]"), (3, "[9, 10]")] {
        assert_on_time(&simulate_scenario(&format!(
            "
            seed = {seed}
            chain = {{ block_count = 3, witness_kib = [15360], producer_indexes = [0] }}
            groups = [{{ region = 'eu', node_count = 11, uplink_mbit = 250, downlink_mbit = 250 }}]
            links = [{{ between = ['eu', 'eu'], rtt_ms = 1 }}]
            topology = {{ kind = 'random', degree = 10 }}
            adversaries = [{{ kind = 'falsify_forecasts', nodes.indexes = {indexes} }}]
            "
        )));
    }
}

/// Returns each block's latency if node 1's round trips of 2 ms, which select CUBIC, rise before block 1.
fn measure_step_on_short_paths(seed: u64, delay_ms: u32) -> Vec<f64> {
    let report = simulate_scenario(&format!(
        "
        seed = {seed}
        {CHAIN}
        groups = [{{ region = 'eu', node_count = 10, uplink_mbit = 1000, downlink_mbit = 1000 }}]
        links = [{{ between = ['eu', 'eu'], rtt_ms = 2 }}]
        faults = [{{ kind = 'delay_paths', delay_ms = {delay_ms}, at_ms = 1990, nodes.indexes = [1] }}]
        "
    ));
    report.blocks.iter().map(|block| block.last_node_ms.unwrap()).collect()
}

#[test]
fn short_paths_that_lengthen_do_not_delay_the_next_block() {
    for seed in 5..8 {
        let latencies_ms = measure_step_on_short_paths(seed, 45);
        assert!(latencies_ms[2] <= 1500.0, "seed {seed}: {latencies_ms:?}");
    }
}

/// An expected failure: with some seeds, the windows that suited 2 ms open too slowly for 92 ms.
#[test]
#[should_panic(expected = "the block at a step of 45 ms is late")]
fn short_paths_that_lengthen_by_45_ms_do_not_delay_the_block_in_flight() {
    for seed in 1..=8 {
        let latencies_ms = measure_step_on_short_paths(seed, 45);
        assert!(
            latencies_ms[1] <= 1500.0,
            "the block at a step of 45 ms is late: seed {seed}, {latencies_ms:?}"
        );
    }
}

/// An expected failure: TCP needs several round trips of 162 ms to open windows that suited 2 ms.
#[test]
#[should_panic(expected = "the block at the step is late")]
fn short_paths_that_lengthen_do_not_delay_the_block_in_flight() {
    let latencies_ms = measure_step_on_short_paths(1, 80);
    assert!(latencies_ms[1] <= 1500.0, "the block at the step is late: {latencies_ms:?}");
}

/// An expected failure: TCP's windows adapt too slowly to a round trip of 310 ms. Block 2 alone
/// is on time with about half of the seeds.
#[test]
#[should_panic(expected = "is late after the step")]
fn much_longer_paths_do_not_delay_a_validator() {
    let fault = "{ kind = 'delay_paths', delay_ms = 150, at_ms = 1990, nodes.indexes = [1] }";
    for block in &simulate_faults(CHAIN, fault).blocks[1..] {
        let (index, last_node_ms) = (block.index, block.last_node_ms.unwrap());
        assert!(last_node_ms <= 1500.0, "block {index} is late after the step: {last_node_ms} ms");
    }
}

/// An expected failure: with some seeds, TCP's windows are still too small one block after the step.
#[test]
#[should_panic(expected = "block 2 is late after the step")]
fn much_longer_paths_do_not_delay_the_next_block() {
    let fault = "{ kind = 'delay_paths', delay_ms = 150, at_ms = 1990, nodes.indexes = [1] }";
    for seed in 1..=8 {
        let report = simulate_faults_with_seed(seed, CHAIN, fault);
        let latency_ms = report.blocks[2].last_node_ms.unwrap();
        assert!(
            latency_ms <= 1500.0,
            "block 2 is late after the step: seed {seed}, {latency_ms} ms"
        );
    }
}

/// The kernel's minimum round trip is stale after the step, which confines the connections to CUBIC.
#[test]
fn lossy_paths_that_lengthen_are_on_time_from_the_third_block_on() {
    let report = simulate_scenario(
        "
        seed = 1
        chain = { block_count = 6, witness_kib = [20480], producer_indexes = [0] }
        groups = [{ region = 'eu', node_count = 4, uplink_mbit = 1000, downlink_mbit = 1000 }]
        links = [{ between = ['eu', 'eu'], rtt_ms = 40, loss_percent = 0.2 }]
        faults = [{ kind = 'delay_paths', delay_ms = 40, at_ms = 1990, nodes.indexes = [1] }]
        ",
    );
    let latencies_ms = Vec::from_iter(report.blocks.iter().map(|it| it.last_node_ms.unwrap()));
    assert!(latencies_ms[3..].iter().all(|it| *it <= 1500.0), "{latencies_ms:?}");
}

/// The core reports no step below 40 ms, so the connections are not replaced.
#[test]
fn lossy_paths_that_lengthen_by_30_ms_are_on_time_again() {
    let report = simulate_scenario(
        "
        seed = 1
        chain = { block_count = 5, witness_kib = [20480], producer_indexes = [0] }
        groups = [{ region = 'eu', node_count = 4, uplink_mbit = 1000, downlink_mbit = 1000 }]
        links = [{ between = ['eu', 'eu'], rtt_ms = 4, loss_percent = 0.5 }]
        faults = [{ kind = 'delay_paths', delay_ms = 15, at_ms = 1990, nodes.indexes = [1] }]
        ",
    );
    let latency_ms = report.blocks[4].last_node_ms.unwrap();
    assert!(latency_ms <= 1500.0, "the last block is late after a small step: {latency_ms} ms");
}

/// The start and the length of each delay spike on the producer's paths, in ms. They were drawn at
/// random for 46% of the time, which is the steal time of one producer among 1,000 hosts.
const DELAY_SPIKES_MS: [(i32, u32); 24] = [
    (-1000, 168),
    (-767, 11),
    (-730, 110),
    (-585, 6),
    (-446, 11),
    (-374, 53),
    (-284, 168),
    (-104, 51),
    (-45, 173),
    (138, 40),
    (283, 112),
    (402, 109),
    (620, 23),
    (726, 17),
    (753, 13),
    (788, 92),
    (917, 230),
    (1279, 16),
    (1329, 8),
    (1389, 51),
    (1492, 9),
    (1557, 10),
    (1675, 35),
    (1717, 197),
];

#[test]
fn delay_spikes_do_not_throttle_the_producer() {
    let receivers = Vec::from_iter(1..33);
    let faults = DELAY_SPIKES_MS.map(|(at_ms, length_ms)| {
        format!(
            "{{ kind = 'delay_paths', at_ms = {at_ms}, delay_ms = {length_ms}, \
             duration_ms = {length_ms}, nodes.indexes = {receivers:?} }}"
        )
    });
    for seed in 1..=8 {
        let scenario = format!(
            "
            seed = {seed}
            chain = {{ block_count = 1, witness_kib = [61440], producer_indexes = [0] }}
            groups = [
                {{ region = 'eu', node_count = 21, uplink_mbit = 1000, downlink_mbit = 1000 }},
                {{ region = 'us', node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 }},
            ]
            links = [
                {{ between = ['eu', 'eu'], rtt_ms = 2, jitter_ms = 20 }},
                {{ between = ['eu', 'us'], rtt_ms = 93, jitter_ms = 20 }},
                {{ between = ['us', 'us'], rtt_ms = 2, jitter_ms = 20 }},
            ]
            "
        );
        assert_on_time(&simulate_scenario(&scenario));
        let report = simulate_scenario(&format!("{scenario}faults = [{}]", faults.join(",")));
        let latency_ms = report.blocks[0].two_thirds_ms.unwrap();
        assert!(
            latency_ms <= 1500.0,
            "most nodes are late after the producer's delay spikes: seed {seed}, {latency_ms} ms"
        );
    }
}
