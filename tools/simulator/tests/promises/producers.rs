//! A producer's scatter beside lying recipients, and on a host without CPU time.

use witness_checker::check_history;
use witness_scenario::Plan;
use witness_simulator::{Options, run_scenario, simulate};

/// The liars exceed the faulty fifth, so the checker exempts the block. They stand for about 31 of
/// 48 recipients, which a fifth beside the producer of a large roster can be.
#[test]
fn block_meets_the_deadline_if_two_thirds_of_the_recipients_invert_their_offers() {
    let plan = Plan::parse(
        "seed = 1
        chain = { block_count = 1, witness_kib = [61440], producer_indexes = [0] }
        groups = [
            { region = 'eu', node_count = 60, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = 'ap', node_count = 60, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [{ between = ['eu', 'ap'], rtt_ms = 227 }]
        adversaries = [{ kind = 'invert_offers', at_ms = -2000, nodes = { fraction = 0.6, region = 'eu' } }]",
    );
    let report = check_history(&run_scenario(&plan.unwrap()).unwrap()).unwrap();
    assert_eq!(report.violations, []);
    let last_node_ms = report.blocks[0].last_node_ms.expect("the block is delivered");
    assert!(last_node_ms <= 1500.0, "last_node_ms is {last_node_ms}");
}

/// At the usual interval of offers, it receives about 3,000 frames.
#[test]
fn producer_with_a_backlog_gets_fewer_offers() {
    let plan = Plan::parse(
        "seed = 11
        chain = { block_count = 4, witness_kib = [61440], producer_indexes = [0] }
        groups = [
            { region = 'eu', node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = 'ap', node_count = 6, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [{ between = ['eu', 'eu'], rtt_ms = 2 }, { between = ['eu', 'ap'], rtt_ms = 227 }]
        hosts = [{ tunnel = true }, { producers = true, steal_percent = { min = 55, max = 55 } }]",
    );
    let outcome = simulate(&plan.unwrap(), &Options::default()).unwrap();
    let frame_count: u64 = outcome.producer_loads.iter().map(|it| it.received_frame_count).sum();
    assert!(frame_count < 2400, "frame_count is {frame_count}");
}
