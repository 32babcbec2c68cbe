use std::collections::BTreeSet;

use witness_scenario::{Observations, Plan, Scenario};

/// A scenario with one region. `chain` and `rest` are TOML.
fn build_text(node_count: usize, chain: &str, rest: &str) -> String {
    format!(
        "seed = 7\n[chain]\n{chain}\n[[groups]]\nregion = 'eu'\nnode_count = {node_count}\n{rest}"
    )
}

fn build_plan(node_count: usize, chain: &str, rest: &str) -> Plan {
    Plan::parse(&build_text(node_count, chain, rest)).unwrap()
}

#[test]
fn new_branch_keeps_the_schedule_and_finality_stays_below_it() {
    let plan = Plan::parse(
        "groups = [{ region = 'eu', node_count = 4 }]
        chain = { block_count = 8, rotation_block_count = 2, producer_indexes = [0, 1] }
        reorgs = [{ block_index = 4, depth = 3 }]
        producer_faults = [{ kind = 'future_height', block_index = 6, count = 100 }]",
    )
    .unwrap();
    let heights: Vec<u64> = plan.blocks.iter().map(|block| block.height).collect();
    assert_eq!(heights, [1, 2, 3, 4, 2, 3, 108, 4]);
    let mut producers: Vec<usize> = plan.blocks.iter().map(|block| block.producer).collect();
    assert_ne!(producers.remove(6), 1);
    assert_eq!(producers, [0, 0, 1, 1, 0, 1, 1]);
    let final_heights: Vec<u64> = (0..=8).map(|count| plan.get_final_height(count)).collect();
    assert_eq!(final_heights, [0, 1, 1, 1, 1, 2, 3, 3, 4]);
}

#[test]
fn errors_name_the_key_and_the_cause() {
    const FOLLOWERS: &str = "[[groups]]\nregion = 'eu'\nnode_count = 3\nfollower_group = 'a'
        [[follower_groups]]\nname = 'a'";
    let fault = |body: &str| format!("[[faults]]\n{body}");
    for (chain, rest, expected) in [
        ("block_cuont = 1", String::new(), "unknown field `block_cuont`"),
        ("witness_kib = [0]", String::new(), "chain.witness_kib: 0 is out of range"),
        ("witness_kib = [200000]", String::new(), "relay.max_witness_mib is 128"),
        ("witness_kib = 5", String::new(), "expected a list of sizes in KiB"),
        ("producer_regions = ['us']", String::new(), "region \"us\" is not one of"),
        ("", "uplink_mbit = nan".into(), "groups[0].uplink_mbit: NaN is out of range"),
        ("", "[[hosts]]\ncpu_speed = 0".into(), "hosts[0].cpu_speed: 0 is out of range"),
        ("", "[[hosts]]\nsteal_percent = { min = 5, max = 100 }".into(), "max: 100 is out of"),
        ("", "[[hosts]]\nsteal_percent = { min = 5, max = 4 }".into(), "expected 5 to 95"),
        ("", "[[hosts]]\nnodes.indexes = [4]".into(), "hosts[0].nodes.indexes: 4 is out of"),
        ("", "[[hosts]]\nproducers = true\nnodes.indexes = [1]".into(), "cannot be combined"),
        ("", "[[hosts]]\nnodes = { fraction = 1, select = 'busiest' }".into(), "does not apply"),
        ("", "[topology]\nkind = 'random'".into(), "topology.degree: required"),
        ("", "[topology]\nkind = 'random'\ndegree = 4".into(), "degree: 4 is out of range"),
        ("", "[topology]\nsentry_fraction = 0.9".into(), "at most 2 fit"),
        ("", fault("kind = 'throttle'\nnodes = { fraction = 0.5 }"), "faults[0].mbit: required"),
        ("", fault("kind = 'pause'\nmbit = 1\nnodes = { indexes = [1] }"), "mbit: not used"),
        ("", fault("kind = 'pause'\nnodes = { indexes = [4] }"), "indexes: 4 is out of range"),
        ("", fault("kind = 'pause'\nnodes = {}"), "expected indexes alone"),
        ("", fault("kind = 'pause'\nnodes = { indexes = [0, 1, 2, 3] }"), "no node can produce"),
        ("", "[[follower_groups]]\nname = 'a'".into(), "no entry of groups names \"a\""),
        ("", format!("{FOLLOWERS}\ngateway_count = 4"), "gateway_count: 4 is out of range"),
        ("", format!("{FOLLOWERS}\nupstream = 'a'"), "upstream: follower group \"a\" is not one"),
        ("producer_indexes = [5]", FOLLOWERS.into(), "because it is a follower"),
        ("", format!("{FOLLOWERS}\n[[rosters]]\nomitted_indexes = [4, 5]"), "one gateway of each"),
    ] {
        let message = Plan::parse(&build_text(4, chain, &rest)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn later_host_sections_override_only_their_own_keys_and_nodes() {
    let plan = build_plan(
        100,
        "producer_indexes = [3]",
        "core_count = 4
        [[hosts]]
        tunnel = true
        [[hosts]]
        nodes.fraction = 0.25
        steal_percent = { min = 10, max = 20 }
        [[hosts]]
        nodes.indexes = [3, 4]
        cpu_speed = 0.25
        [[hosts]]
        producers = true
        cpu_speed = 0.5",
    );
    let hardware = plan.list_hardware();
    assert!(hardware.iter().all(|it| it.has_tunnel && it.core_count == 4 && it.has_detailed_costs));
    assert_eq!(
        hardware[2..6].iter().map(|it| it.cpu_speed).collect::<Vec<_>>(),
        [1.0, 0.5, 0.25, 1.0]
    );
    let shares: Vec<_> = hardware.iter().map(|it| it.steal_share).filter(|it| *it > 0.0).collect();
    assert_eq!(shares.len(), 25);
    assert!(shares.iter().all(|share| (0.1..=0.2).contains(share)) && shares[0] != shares[1]);
    assert!(build_plan(4, "", "").list_hardware().iter().all(|it| !it.has_detailed_costs));
}

#[test]
fn text_round_trips_and_tolerates_bom_and_crlf() {
    let rest =
        "[[faults]]\nkind = 'pause'\nnodes = { fraction = 0.2 }\n[[hosts]]\nproducers = true";
    let text = build_text(8, "witness_kib = { min = 1, max = 9 }", rest);
    let scenario = Scenario::parse(&text).unwrap();
    assert_eq!(Scenario::parse(&scenario.to_toml().unwrap()).unwrap(), scenario);
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(Plan::parse(&windows_text).unwrap(), Plan::resolve(scenario).unwrap());
}

#[test]
fn random_graphs_are_regular_and_connected() {
    for (node_count, degree) in [(2, 1), (4, 3), (5, 3), (9, 4), (33, 5), (10_000, 8)] {
        let rest = format!("[topology]\nkind = 'random'\ndegree = {degree}");
        let plan = build_plan(node_count, "", &rest);
        let irregular_count = plan.nodes.iter().filter(|node| node.peers.len() != degree).count();
        assert_eq!(irregular_count, node_count * degree % 2, "{node_count} nodes");
        let (mut reached, mut stack) = (BTreeSet::from([0]), vec![0]);
        while let Some(node) = stack.pop() {
            stack.extend(plan.nodes[node].list_neighbors().filter(|&peer| reached.insert(peer)));
        }
        assert_eq!(reached.len(), node_count);
    }
}

#[test]
fn private_nodes_have_two_sentries_in_their_region() {
    let rest = "[[groups]]\nregion = 'ap'\nnode_count = 10\n[topology]\nsentry_fraction = 0.4";
    let plan = build_plan(20, "private_producers = true", rest);
    let private: Vec<_> = plan.nodes.iter().filter(|node| node.is_private).collect();
    assert_eq!(private.len(), 12);
    for node in private {
        assert_eq!(BTreeSet::from_iter(&node.peers).len(), 2);
        for sentry in node.peers.iter().map(|&index| &plan.nodes[index]) {
            assert!(!sentry.is_private && sentry.region_index == node.region_index);
            assert!(sentry.private_peers.contains(&node.index));
        }
    }
    let producer = &plan.nodes[plan.blocks[0].producer];
    assert_eq!(plan.list_roster_producers(producer.peers[0]), [producer.index]);
}

#[test]
fn failover_adds_a_block_and_a_higher_schedule_version() {
    let rest = "[[producer_faults]]\nkind = 'failover'\nblock_index = 1\nafter_ms = 2500";
    let plan = build_plan(8, "block_count = 4\nrotation_block_count = 3", rest);
    let slots: Vec<_> = plan.blocks.iter().map(|block| (block.height, block.publish_ms)).collect();
    assert_eq!(slots, [(1, 0), (2, 2000), (2, 4500), (3, 6000), (4, 8000)]);
    assert_ne!(plan.blocks[1].producer, plan.blocks[2].producer);
    assert_eq!(plan.blocks[2].producer, plan.blocks[3].producer);
    let update = plan.schedule_updates.last().unwrap();
    assert_eq!((update.version, update.first_height, update.last_height), (3, 2, 3));
    assert_eq!((update.producer, update.at_ms), (plan.blocks[2].producer, 3250));
}

#[test]
fn selections_skip_producers_and_faulty_nodes() {
    let rest = "[[adversaries]]\nkind = 'withhold'\nnodes = { fraction = 0.2 }\n\
                [[faults]]\nkind = 'crash'\nat_ms = 1\nnodes = { fraction = 0.3 }";
    let plan = build_plan(10, "block_count = 200\nrotation_block_count = 1", rest);
    let selections = plan.select_static_nodes().unwrap();
    assert_eq!((selections[0].len(), selections[1].len()), (2, 3));
    let faulty: BTreeSet<usize> = selections.into_iter().flatten().collect();
    assert_eq!(faulty.len(), 5);
    assert!(plan.blocks.iter().all(|block| !faulty.contains(&block.producer)));
}

#[test]
fn dynamic_selections_follow_the_observations() {
    let observations =
        Observations { served_bytes: (0..10).rev().collect(), producer_peers: vec![4, 9] };
    for (order, expected) in [("busiest", [1, 2]), ("producer_neighbors", [4, 9])] {
        let rest =
            format!("[[faults]]\nkind = 'pause'\nnodes = {{ fraction = 0.2, select = '{order}' }}");
        let plan = build_plan(10, "producer_indexes = [0]", &rest);
        assert_eq!(plan.select_static_nodes(), None);
        assert_eq!(plan.select_nodes(&[], &observations), expected);
    }
}

#[test]
fn header_delay_applies_only_while_the_fault_lasts() {
    let rest = "[[faults]]\nkind = 'delay_headers'\nat_ms = 1000\nduration_ms = 2000\n\
                delay_ms = 5000\nnodes = { indexes = [1] }";
    let plan = build_plan(3, "block_count = 3", rest);
    let selections = plan.select_static_nodes().unwrap();
    let times_ms: Vec<_> =
        plan.blocks.iter().map(|block| plan.get_header_ms(1, block, &selections)).collect();
    assert_eq!(times_ms, [0, 7000, 4000]);
}

#[test]
fn readers_favor_the_newest_block() {
    let rest = "[[readers]]\nnodes = { fraction = 1.0 }\nrequests_per_s = 10.0";
    let plan = build_plan(3, "block_count = 100", rest);
    let requests = plan.draw_reader_requests(0, 1);
    assert!((1800..2200).contains(&requests.len()));
    let mut counts_by_age = [0; 16];
    for request in requests {
        counts_by_age[plan.get_current_block(request.at_ms).sequence - request.block_sequence] += 1;
    }
    assert!(counts_by_age[0] > 2 * counts_by_age[2] && counts_by_age[15] > 0);
}

#[test]
fn floor_is_the_binding_rate_plus_the_farthest_delay() {
    let chain = "witness_kib = [61440]\nproducer_indexes = [0]";
    let get_floor_ms = |chain: &str, rest: &str| {
        let plan = build_plan(7, chain, &format!("uplink_mbit = 1000\n{rest}"));
        plan.get_floor_ms(&plan.blocks[0]).round()
    };
    let remote = "[[groups]]\nregion = 'ap'\nnode_count = 7\n";
    let link = "[[links]]\nbetween = ['ap', 'eu']\nrtt_ms = 227";
    assert_eq!(get_floor_ms(chain, &format!("{remote}{link}")), 617.0);
    assert_eq!(get_floor_ms(chain, &format!("{remote}downlink_mbit = 500\n{link}")), 1120.0);
    // Thirteen copies through 7.7 Gbit/s of total uplink.
    assert_eq!(get_floor_ms(chain, &format!("{remote}uplink_mbit = 100")), 850.0);
    let line = "[topology]\nkind = 'line'\n[[links]]\nbetween = ['eu', 'eu']\nrtt_ms = 20";
    assert_eq!(get_floor_ms(chain, line), 563.0);
    assert_eq!(get_floor_ms(&chain.replace("[0]", "[3]"), line), 1037.0);
}

#[test]
fn roster_without_a_public_node_is_refused() {
    let scenario = r#"
        seed = 3005056
        groups = [{ region = "eu", node_count = 3 }]
        topology = { kind = "managed", sentry_fraction = 0.4 }
        chain = { block_count = 3, witness_kib = [1] }
        rosters = [{}, { at_ms = 1000, omitted_indexes = [1, 2] }]
        "#;
    let error = Plan::parse(scenario).unwrap_err().to_string();
    assert!(error.contains("rosters[1].omitted_indexes: must leave"), "{error}");
}
