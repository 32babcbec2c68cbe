//! A producer's scatter beside lying recipients, and on a host without CPU time.

use witness_checker::check_history;
use witness_scenario::Plan;
use witness_simulator::{Options, run_scenario, simulate};

/// Returns the time of the last read in 120 nodes, with a witness that takes 535 ms at `mbit`. The
/// adversaries exceed the faulty fifth, so the checker exempts the block. They stand for a draw of
/// recipients that a fifth beside the producer of a large roster can get.
fn measure_attack_ms(mbit: u32, adversary: &str) -> f64 {
    let (links, witness_kib) =
        (format!("uplink_mbit = {mbit}, downlink_mbit = {mbit}"), 61440 * mbit / 1000);
    let plan = Plan::parse(&format!(
        "seed = 1
        chain = {{ block_count = 1, witness_kib = [{witness_kib}], producer_indexes = [0] }}
        groups = [{{ region = 'eu', node_count = 60, {links} }}, {{ region = 'ap', node_count = 60, {links} }}]
        links = [{{ between = ['eu', 'ap'], rtt_ms = 227 }}]
        adversaries = [{{ {adversary} }}]"
    ));
    let report = check_history(&run_scenario(&plan.unwrap()).unwrap()).unwrap();
    assert_eq!(report.violations, []);
    report.blocks[0].last_node_ms.expect("the block is delivered")
}

#[test]
fn block_meets_the_deadline_if_two_thirds_of_the_recipients_invert_their_offers() {
    let adversary =
        "kind = 'invert_offers', at_ms = -2000, nodes = { fraction = 0.6, region = 'eu' }";
    let last_node_ms = measure_attack_ms(1000, adversary);
    assert!(last_node_ms <= 1500.0, "last_node_ms is {last_node_ms}");
}

/// An expected failure: the producer hears only its recipients.
#[test]
#[should_panic(expected = "a false spread makes the block late")]
fn block_meets_the_deadline_if_every_recipient_reports_a_false_spread() {
    let adversary = "kind = 'fake_spread', at_ms = -1000, nodes = { fraction = 0.5, select = 'producer_neighbors' }";
    let last_node_ms = measure_attack_ms(100, adversary);
    assert!(last_node_ms < 6000.0, "the known delay has grown to {last_node_ms} ms");
    assert!(last_node_ms <= 1500.0, "a false spread makes the block late: {last_node_ms} ms");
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
