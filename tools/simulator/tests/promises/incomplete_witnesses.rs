//! A witness that no node can complete must not slow the blocks after it.

use witness_checker::check_history;
use witness_scenario::Plan;
use witness_simulator::{Options, simulate};

/// Returns the slowest time of the blocks after the second, and the bytes of padding per witness byte.
fn measure_later_blocks(producer_faults: &str, second_producer: usize) -> (i64, f64) {
    let plan = Plan::parse(&format!(
        "seed = 1
        chain = {{ block_count = 5, rotation_block_count = 3, witness_kib = [20480], producer_indexes = [0, {second_producer}] }}
        groups = [
            {{ region = 'eu', node_count = 24, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = 'ap', node_count = 16, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
            {{ between = ['eu', 'eu'], rtt_ms = 2 }},
            {{ between = ['ap', 'ap'], rtt_ms = 2 }},
            {{ between = ['eu', 'ap'], rtt_ms = 160 }},
        ]
        producer_faults = [{producer_faults}]"
    ))
    .unwrap();
    let outcome = simulate(&plan, &Options::default()).unwrap();
    let report = check_history(&outcome.history).unwrap();
    assert_eq!(report.violations, []);
    // The faulty producer itself is served last for 30 s.
    let reads_ms = outcome.list_read_times_ms(&plan).into_iter().skip(1);
    let slowest_ms = reads_ms.flat_map(|it| it.into_iter().skip(2)).map(Option::unwrap).max();
    (slowest_ms.unwrap(), report.usage.padding_ratio.unwrap())
}

#[test]
fn later_blocks_take_as_long_and_open_no_windows_of_new_neighbors() {
    // The withholder drops chunks after its core has spent their push credit. It can then no longer
    // forward another producer's chunks, which is a second fault.
    for (fault, second_producer) in [
        ("{ kind = 'bogus_commitment', block_index = 1 }", 1),
        ("{ kind = 'skip_publish', block_index = 1 }", 1),
        ("{ kind = 'withhold_witness', block_index = 1, served_fraction = 0.5 }", 0),
    ] {
        let (expected_ms, expected_ratio) = measure_later_blocks("", second_producer);
        let (time_ms, padding_ratio) = measure_later_blocks(fault, second_producer);
        assert!(4 * time_ms <= 5 * expected_ms, "{fault}: {time_ms} ms against {expected_ms}");
        assert!(padding_ratio < 1.5 * expected_ratio, "{fault}: {padding_ratio}, {expected_ratio}");
    }
}
