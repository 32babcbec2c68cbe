//! Expected failures for the known issues that make a block late in only some runs. Each stops at its
//! first late seed, so it needs all of its seeds only once the issue is fixed.

use std::ops::RangeInclusive;

use witness_checker::{Rule, check_history};
use witness_scenario::Plan;
use witness_simulator::run_scenario;

use crate::links::list_violations;

/// Asserts that `scenario` keeps `rule` with each of `seeds`. Any other violation has another message.
fn assert_on_time(rule: Rule, seeds: RangeInclusive<u64>, scenario: &str) {
    for seed in seeds {
        let plan = Plan::parse(&format!("seed = {seed}\n{scenario}")).unwrap();
        let late_blocks = list_violations(&plan, rule);
        assert!(late_blocks.is_empty(), "a block is late with seed {seed}: {late_blocks:?}");
    }
}

fn format_group(region: &str, node_count: usize, mbit: u32) -> String {
    format!(
        "region = '{region}', node_count = {node_count}, uplink_mbit = {mbit}, downlink_mbit = {mbit}"
    )
}

/// Node 0 produces, and node 17 is in the other region. `selector` selects a host with 70% steal time.
fn assert_on_time_with_steal_time(selector: &str) {
    let (eu, ap) = (format_group("eu", 12, 1000), format_group("ap", 6, 1000));
    let scenario = format!(
        "chain = {{ block_count = 4, witness_kib = [61440], producer_indexes = [0] }}
        groups = [{{ {eu} }}, {{ {ap} }}]
        links = [
            {{ between = ['eu', 'eu'], rtt_ms = 2 }},
            {{ between = ['ap', 'ap'], rtt_ms = 2 }},
            {{ between = ['eu', 'ap'], rtt_ms = 227 }},
        ]
        hosts = [{{ tunnel = true }}, {{ {selector}, steal_percent = {{ min = 70, max = 70 }} }}]"
    );
    assert_on_time(Rule::MissedDeadline, 1..=16, &scenario);
}

#[test]
#[should_panic(expected = "a block is late with seed")]
fn receiver_with_much_steal_time_meets_the_deadline() {
    assert_on_time_with_steal_time("nodes.indexes = [17]");
}

#[test]
#[should_panic(expected = "a block is late with seed")]
fn producer_with_much_steal_time_meets_the_deadline() {
    assert_on_time_with_steal_time("producers = true");
}

/// The policer alone needs 1,070 ms for a block.
#[test]
#[should_panic(expected = "a block is late with seed")]
fn first_blocks_behind_a_policer_meet_the_deadline() {
    let (eu, us) = (format_group("eu", 1, 1000), format_group("us", 12, 1000));
    let scenario = format!(
        "chain = {{ block_count = 2, witness_kib = [61440], producer_indexes = [0] }}
        groups = [{{ {eu} }}, {{ {us} }}]
        links = [{{ between = ['eu', 'us'], rtt_ms = 227 }}, {{ between = ['us', 'us'], rtt_ms = 2 }}]
        faults = [{{ kind = 'police_uplink', mbit = 500, at_ms = -100, nodes = {{ fraction = 1.0, region = 'eu' }} }}]"
    );
    assert_on_time(Rule::MissedDeadline, 1..=100, &scenario);
}

/// `attacks/neighbors-trickle-late` with a quarter of the nodes, and a tenth of the bytes and rates.
#[test]
#[should_panic(expected = "a block is late with seed")]
fn block_meets_the_deadline_if_the_producers_peers_trickle_its_last_chunks() {
    let (ap, eu) = (format_group("ap", 25, 100), format_group("eu", 225, 100));
    let scenario = format!(
        "chain = {{ block_count = 1, witness_kib = [6144], producer_indexes = [0] }}
        groups = [{{ {ap} }}, {{ {eu} }}]
        links = [
            {{ between = ['eu', 'eu'], rtt_ms = 2 }},
            {{ between = ['ap', 'ap'], rtt_ms = 2 }},
            {{ between = ['eu', 'ap'], rtt_ms = 227 }},
        ]
        adversaries = [{{ kind = 'trickle', mbit = 0.1, at_ms = 400, nodes = {{ fraction = 0.2, select = 'producer_neighbors' }} }}]"
    );
    for seed in 3..=26 {
        let plan = Plan::parse(&format!("seed = {seed}\n{scenario}")).unwrap();
        let report = check_history(&run_scenario(&plan).unwrap()).unwrap();
        let violations = &report.violations;
        assert!(violations.iter().all(|it| it.rule == Rule::MissedDeadline), "{violations:?}");
        let last_node_ms = report.blocks[0].last_node_ms.expect("the block is delivered");
        assert!(last_node_ms < 1750.0, "the known delay has grown to {last_node_ms} ms");
        assert!(violations.is_empty(), "a block is late with seed {seed}: {violations:?}");
    }
}

/// The gateway's upstream peers are the producer and node 1, which is cut off. The producer repeats the
/// chunks of its nearest recipients, which fail in mid-block, before it serves an observer.
#[test]
#[should_panic(expected = "a block is late with seed")]
fn gateway_whose_only_upstream_peer_produces_meets_its_bound() {
    let [ap, us, eu, followers] = [("ap", 2), ("us", 23), ("eu", 95), ("ap", 3)]
        .map(|(region, node_count)| format_group(region, node_count, 100));
    let recipient_indexes = Vec::from_iter(2..25);
    let scenario = format!(
        "chain = {{ block_count = 1, witness_kib = [6144], producer_indexes = [0] }}
        groups = [{{ {ap} }}, {{ {us} }}, {{ {eu} }}, {{ {followers}, follower_group = 'a' }}]
        follower_groups = [{{ name = 'a', gateway_count = 1, upstream_peer_count = 2 }}]
        links = [
            {{ between = ['ap', 'us'], rtt_ms = 108 }},
            {{ between = ['us', 'eu'], rtt_ms = 153 }},
            {{ between = ['eu', 'ap'], rtt_ms = 227 }},
        ]
        faults = [
            {{ kind = 'partition', at_ms = -100, nodes.indexes = [1] }},
            {{ kind = 'partition', at_ms = 100, nodes.indexes = {recipient_indexes:?} }},
        ]"
    );
    assert_on_time(Rule::LateGateway, 1..=4, &scenario);
}

/// Node 0 has cores of half the speed. It misses four blocks, and restarts 2.2 s before its own.
/// Returns the scenario without that fault, and with it.
fn format_slow_producer_scenarios() -> [String; 2] {
    let [uk, eu, ap] = [("uk", 1), ("eu", 6), ("ap", 3)]
        .map(|(region, node_count)| format_group(region, node_count, 1000));
    let scenario = format!(
        "chain = {{ block_count = 6, rotation_block_count = 5, witness_kib = [61440], producer_indexes = [1, 0] }}
        groups = [{{ {uk} }}, {{ {eu} }}, {{ {ap} }}]
        hosts = [{{ tunnel = true }}, {{ producers = true, cpu_speed = 0.5 }}]
        links = [
            {{ between = ['eu', 'eu'], rtt_ms = 2 }},
            {{ between = ['ap', 'ap'], rtt_ms = 2 }},
            {{ between = ['eu', 'ap'], rtt_ms = 227 }},
            {{ between = ['uk', 'ap'], rtt_ms = 215 }},
            {{ between = ['uk', 'eu'], rtt_ms = 18 }},
        ]"
    );
    let fault = "kind = 'crash', at_ms = 100, duration_ms = 7700, nodes = { fraction = 1.0, region = 'uk' }";
    let faulty_scenario = format!("{scenario}\nfaults = [{{ {fault} }}]");
    [scenario, faulty_scenario]
}

#[test]
#[should_panic(expected = "a block is late with seed")]
fn slow_producer_that_fetches_missed_witnesses_meets_the_deadline() {
    let [scenario, faulty_scenario] = format_slow_producer_scenarios();
    crate::check_scenario(&scenario);
    assert_on_time(Rule::MissedDeadline, 1..=4, &faulty_scenario);
}

/// The upper bound of the test above. With catch-up beside the upload, the mean is about 1,690 ms.
#[test]
fn producer_pauses_its_catch_up_from_the_start_of_the_upload() {
    let [_, scenario] = format_slow_producer_scenarios();
    let measure_block_ms = |seed| {
        let plan = Plan::parse(&format!("seed = {seed}\n{scenario}")).unwrap();
        check_history(&run_scenario(&plan).unwrap()).unwrap().blocks[5].last_node_ms.unwrap()
    };
    let mean_ms = (1..=12).map(measure_block_ms).sum::<f64>() / 12.0;
    assert!(mean_ms < 1650.0, "the mean block took {mean_ms} ms");
}

/// Case 960004 of the corpus family `every-second`, with a quarter of the nodes, and a tenth of the bytes and rates.
#[test]
#[should_panic(expected = "a block is late with seed")]
fn small_region_that_was_cut_off_meets_the_deadline_with_a_block_every_second() {
    let (eu, ap) = (format_group("eu", 45, 100), format_group("ap", 5, 100));
    let scenario = format!(
        "chain = {{ block_count = 6, block_interval_ms = 1000, witness_kib = [6144], producer_indexes = [0] }}
        groups = [{{ {eu} }}, {{ {ap} }}]
        links = [
            {{ between = ['eu', 'eu'], rtt_ms = 2 }},
            {{ between = ['ap', 'ap'], rtt_ms = 2 }},
            {{ between = ['eu', 'ap'], rtt_ms = 227 }},
        ]
        faults = [{{ kind = 'partition_outbound', at_ms = 488, duration_ms = 1798, nodes = {{ fraction = 1.0, region = 'ap' }} }}]"
    );
    assert_on_time(Rule::MissedDeadline, 1..=6, &scenario);
}

/// Node 21 returns 2.2 s before the last block, with a backlog and connections that are still in slow start.
#[test]
#[should_panic(expected = "a block is late with seed")]
fn restarted_mesh_node_with_only_distant_peers_meets_the_deadline() {
    let [eu, us, jp] =
        [("eu", 15), ("us", 6), ("jp", 1)].map(|(region, count)| format_group(region, count, 1000));
    let scenario = format!(
        "chain = {{ block_count = 4, witness_kib = [61440, 5120, 61440, 61440], producer_indexes = [0] }}
        groups = [{{ {eu} }}, {{ {us} }}, {{ {jp} }}]
        links = [
            {{ between = ['eu', 'eu'], rtt_ms = 10 }},
            {{ between = ['us', 'us'], rtt_ms = 2 }},
            {{ between = ['eu', 'us'], rtt_ms = 90 }},
            {{ between = ['eu', 'jp'], rtt_ms = 222 }},
            {{ between = ['us', 'jp'], rtt_ms = 150 }},
        ]
        topology = {{ kind = 'random', degree = 6 }}
        faults = [{{ kind = 'crash', at_ms = 300, duration_ms = 3500, nodes.indexes = [21] }}]"
    );
    assert_on_time(Rule::MissedDeadline, 401..=464, &scenario);
}

/// Three quarters of the producer's region lie. That exceeds the faulty fifth, so the checker exempts
/// the block. It stands for an unlucky draw of recipients in a large roster.
#[test]
#[should_panic(expected = "inverted offers make the block late")]
fn block_meets_the_deadline_if_most_recipients_invert_their_offers() {
    let (eu, ap) = (format_group("eu", 60, 1000), format_group("ap", 60, 1000));
    for seed in 1..=16 {
        let plan = Plan::parse(&format!(
            "seed = {seed}
            chain = {{ block_count = 1, witness_kib = [61440], producer_indexes = [0] }}
            groups = [{{ {eu} }}, {{ {ap} }}]
            links = [{{ between = ['eu', 'ap'], rtt_ms = 227 }}]
            adversaries = [{{ kind = 'invert_offers', at_ms = -2000, nodes = {{ fraction = 0.75, region = 'eu' }} }}]"
        ));
        let report = check_history(&run_scenario(&plan.unwrap()).unwrap()).unwrap();
        assert_eq!(report.violations, []);
        let last_node_ms = report.blocks[0].last_node_ms.expect("the block is delivered");
        assert!(last_node_ms < 1850.0, "the known delay has grown to {last_node_ms} ms");
        assert!(last_node_ms <= 1500.0, "inverted offers make the block late: {last_node_ms} ms");
    }
}
