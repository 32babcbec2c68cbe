//! Private nodes behind sentries, with witnesses of 60 MiB on links of 1 Gbit/s: one copy takes 535 ms.

use witness_scenario::Plan;

use crate::check_promises;

/// Returns the plan of 48 public nodes in two regions and 12 private ones, one of which produces.
fn build_plan(local_link: &str, faults: &str) -> Plan {
    let scenario = format!(
        r#"
        seed = 2
        chain = {{ block_count = 2, witness_kib = [61440], private_producers = true }}
        topology.sentry_fraction = 0.2
        groups = [
            {{ region = "eu", node_count = 30, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = "us", node_count = 30, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
            {{ between = ["eu", "eu"], {local_link} }},
            {{ between = ["us", "us"], {local_link} }},
            {{ between = ["eu", "us"], rtt_ms = 93 }},
        ]
        {faults}
        "#
    );
    Plan::parse(&scenario).unwrap()
}

const LOCAL_LINK: &str = "rtt_ms = 2";

/// Asserts that the run keeps every promise, and that every block reaches its last node in `time_ms_max`.
fn check_plan(plan: &Plan, time_ms_max: f64) {
    let report = check_promises(plan);
    for block in &report.blocks {
        let time_ms = block.last_node_ms.unwrap();
        assert!(block.due_node_count > 0);
        assert!(time_ms <= time_ms_max, "block {} took {time_ms} ms", block.index);
    }
}

/// Applies the fault that `format_fault` returns for a node index to each sentry of the producer in turn.
fn check_either_sentry(format_fault: impl Fn(usize) -> String) {
    let plan = build_plan(LOCAL_LINK, "");
    let producer = plan.blocks[0].producer;
    for &sentry in &plan.nodes[producer].peers {
        let faulty_plan = build_plan(LOCAL_LINK, &format_fault(sentry));
        assert_eq!(faulty_plan.blocks[0].producer, producer);
        check_plan(&faulty_plan, 1100.0);
    }
}

#[test]
fn meets_deadline_with_a_private_producer() {
    check_promises(&build_plan(LOCAL_LINK, ""));
}

#[test]
fn loss_does_not_starve_the_connections_of_private_nodes() {
    check_plan(&build_plan("rtt_ms = 2, loss_percent = 0.1", ""), 1100.0);
}

#[test]
fn producer_replaces_a_sentry_that_stops_in_mid_block() {
    check_either_sentry(|node| {
        format!("faults = [{{ kind = 'pause', at_ms = 250, nodes.indexes = [{node}] }}]")
    });
}

#[test]
fn producer_replaces_a_sentry_without_a_disk() {
    check_either_sentry(|node| {
        format!("faults = [{{ kind = 'disk_full', at_ms = -100, nodes.indexes = [{node}] }}]")
    });
}

#[test]
fn producer_replaces_a_sentry_with_a_slow_link() {
    check_either_sentry(|node| {
        format!(
            "faults = [{{ kind = 'throttle', mbit = 50, at_ms = -100, nodes.indexes = [{node}] }}]"
        )
    });
}

#[test]
fn producer_replaces_a_sentry_that_takes_chunks_and_forwards_none() {
    for kind in ["'withhold'", "'corrupt_chunks'", "'trickle', mbit = 5"] {
        check_either_sentry(|node| {
            format!("adversaries = [{{ kind = {kind}, nodes.indexes = [{node}] }}]")
        });
    }
}

#[test]
fn sentries_do_not_depend_on_their_private_peers() {
    let plan = build_plan(LOCAL_LINK, "");
    let private_nodes = plan.nodes.iter().filter(|node| node.is_private);
    let indexes: Vec<usize> = private_nodes
        .map(|node| node.index)
        .filter(|index| *index != plan.blocks[0].producer)
        .collect();
    for fault in [
        "faults = [{ kind = 'pause', at_ms = 250",
        "faults = [{ kind = 'throttle', mbit = 100, at_ms = -100",
        "adversaries = [{ kind = 'withhold'",
        "adversaries = [{ kind = 'trickle', mbit = 100",
    ] {
        check_plan(
            &build_plan(LOCAL_LINK, &format!("{fault}, nodes.indexes = {indexes:?} }}]")),
            1100.0,
        );
    }
}

#[test]
fn meets_deadline_if_a_sentry_in_a_small_region_produces() {
    let plan = Plan::parse(
        r#"
        seed = 2
        topology.sentry_fraction = 0.3
        groups = [
            { region = "eu", node_count = 20, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = "ap", node_count = 6, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [{ between = ["eu", "ap"], rtt_ms = 160 }]
        [chain]
        block_count = 2
        witness_kib = [61440]
        producer_regions = ["ap"]
        private_producers = false
        "#,
    )
    .unwrap();
    let producer = &plan.nodes[plan.blocks[0].producer];
    let members = plan.nodes.iter().filter(|it| it.region_index == 1 && !it.is_private);
    assert!(members.count() <= 4);
    assert!(!producer.private_peers.is_empty());
    check_promises(&plan);
}

/// Returns a plan in which two sentries with `uplink_mbit` serve a producer of 10 Gbit/s.
fn build_fast_producer_plan(uplink_mbit: u32) -> Plan {
    let mut plan = build_plan(LOCAL_LINK, "");
    let producer = plan.blocks[0].producer;
    plan.nodes[producer].uplink_mbit = Some(10_000.0);
    plan.nodes[producer].roster_uplink_mbit = 10_000;
    for sentry in plan.nodes[producer].peers.clone() {
        plan.nodes[sentry].uplink_mbit = Some(uplink_mbit.into());
        plan.nodes[sentry].roster_uplink_mbit = uplink_mbit;
    }
    plan
}

#[test]
fn fast_producer_does_not_take_a_slower_sentry_for_a_failed_one() {
    let baseline = check_promises(&build_plan(LOCAL_LINK, ""));
    let baseline_ms = baseline.blocks.iter().filter_map(|it| it.last_node_ms).fold(0.0, f64::max);
    check_plan(&build_fast_producer_plan(1000), 1.05 * baseline_ms);
}

/// One sentry alone would need 1,337 ms.
#[test]
fn slow_sentries_share_the_witness_of_a_faster_producer() {
    check_plan(&build_fast_producer_plan(400), 1200.0);
}

/// Returns the plan of two near regions, with `faults` as its last lines.
fn build_two_region_plan(seed: u64, sentry_fraction: f64, faults: &str) -> Plan {
    let scenario = format!(
        r#"
        seed = {seed}
        chain = {{ block_count = 2, witness_kib = [61440], producer_regions = ["eu"] }}
        topology.sentry_fraction = {sentry_fraction}
        groups = [
            {{ region = "uk", node_count = 30, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = "eu", node_count = 45, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
            {{ between = ["uk", "uk"], rtt_ms = 2 }},
            {{ between = ["eu", "eu"], rtt_ms = 2 }},
            {{ between = ["eu", "uk"], rtt_ms = 18 }},
        ]
        {faults}
        "#
    );
    Plan::parse(&scenario).unwrap()
}

/// Half of one region trickles, so the uplinks of its other nodes alone are too few.
#[test]
fn meets_deadline_if_half_of_a_region_trickles() {
    let indexes: Vec<usize> = (0..14).collect();
    let faults = format!(
        "adversaries = [{{ kind = 'trickle', mbit = 20, at_ms = 150, nodes.indexes = {indexes:?} }}]"
    );
    check_promises(&build_two_region_plan(0, 0.3, &faults));
}

/// Such a sentry answers every request in time, and leaves nine tenths of them to the other.
#[test]
fn trickling_sentry_does_not_hide_the_load_of_the_other() {
    let faults =
        "adversaries = [{ kind = 'trickle', mbit = 100, at_ms = -100, nodes.fraction = 0.2 }]";
    check_plan(&build_two_region_plan(2, 0.3, faults), 1350.0);
}

/// Two copies take 1,070 ms, so such a sentry needs its pushes on time and must send little else.
#[test]
fn last_sentry_of_two_private_nodes_keeps_its_uplink_for_them() {
    let faults = "faults = [{ kind = 'pause', at_ms = -100, nodes.fraction = 0.2 }]";
    check_plan(&build_two_region_plan(0, 0.4, faults), 1350.0);
}

/// Returns the plan of a producer in "us", and of `faults` in "eu", whose nearest region is "uk".
fn build_three_region_plan(seed: u64, faults: &str) -> Plan {
    let scenario = format!(
        r#"
        seed = {seed}
        chain = {{ block_count = 1, witness_kib = [61440], producer_regions = ["us"] }}
        topology.sentry_fraction = 0.3
        groups = [
            {{ region = "eu", node_count = 28, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = "uk", node_count = 42, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = "us", node_count = 42, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
            {{ between = ["eu", "eu"], rtt_ms = 2 }},
            {{ between = ["uk", "uk"], rtt_ms = 2 }},
            {{ between = ["us", "us"], rtt_ms = 2 }},
            {{ between = ["eu", "uk"], rtt_ms = 18 }},
            {{ between = ["eu", "us"], rtt_ms = 93 }},
            {{ between = ["uk", "us"], rtt_ms = 77 }},
        ]
        {faults}
        "#
    );
    Plan::parse(&scenario).unwrap()
}

/// Three quarters of "eu" take chunks and forward few. Its other nodes would need 1,700 ms.
#[test]
fn meets_deadline_if_most_of_a_distant_region_trickles() {
    for (seed, at_ms) in [(1, 100), (3, 100), (3, -2000)] {
        let nodes = "nodes = { fraction = 0.75, region = 'eu' }";
        let faults =
            format!("adversaries = [{{ kind = 'trickle', mbit = 20, at_ms = {at_ms}, {nodes} }}]");
        check_promises(&build_three_region_plan(seed, &faults));
    }
}

/// Checks one block from a region of eight nodes, whose origins scatter mostly to a distant region.
fn check_distant_origin(seed: u64, is_private: bool, faults: &str) {
    let scenario = format!(
        r#"
        seed = {seed}
        chain = {{ block_count = 1, witness_kib = [61440], private_producers = {is_private}, producer_regions = ["ap"] }}
        topology.sentry_fraction = 0.2
        groups = [
            {{ region = "eu", node_count = 52, uplink_mbit = 1000, downlink_mbit = 1000 }},
            {{ region = "ap", node_count = 8, uplink_mbit = 1000, downlink_mbit = 1000 }},
        ]
        links = [
            {{ between = ["eu", "eu"], rtt_ms = 12 }},
            {{ between = ["ap", "ap"], rtt_ms = 12 }},
            {{ between = ["eu", "ap"], rtt_ms = 120 }},
        ]
        {faults}
        "#
    );
    check_plan(&Plan::parse(&scenario).unwrap(), 1500.0);
}

#[test]
fn sentries_repeat_the_chunks_of_recipients_that_are_cut_off_in_mid_block() {
    let faults =
        "faults = [{ kind = 'partition', at_ms = 250, duration_ms = 3000, nodes.fraction = 0.2 }]";
    for seed in [10, 12] {
        check_distant_origin(seed, true, faults);
    }
}

#[test]
fn producer_repeats_the_chunks_that_only_withholders_offer() {
    let nodes = "{ fraction = 0.2, select = 'producer_neighbors' }";
    let faults = format!("adversaries = [{{ kind = 'withhold', at_ms = 340, nodes = {nodes} }}]");
    for seed in [1, 2] {
        check_distant_origin(seed, false, &faults);
    }
}
