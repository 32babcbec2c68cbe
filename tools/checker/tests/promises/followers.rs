//! P3 in follower groups.

use witness_checker::*;

use crate::fixture::*;

/// Validators 0 to 9 feed the group of nodes 10 to 19, which feeds 20 to 24. Node 19 is 50 ms away.
fn build_fixture(sections: &str) -> Fixture {
    let groups = "{ region = 'eu', node_count = 10 },
        { region = 'eu', node_count = 9, follower_group = 'first' },
        { region = 'us', node_count = 1, follower_group = 'first' },
        { region = 'eu', node_count = 5, follower_group = 'second' }";
    let sections = format!(
        "follower_groups = [{{ name = 'first' }}, {{ name = 'second', upstream = 'first' }}]
         links = [{{ between = ['eu', 'us'], rtt_ms = 100 }}]
         {sections}"
    );
    Fixture::with_groups(groups, &sections)
}

#[test]
fn follower_has_400_ms_and_its_path_after_the_first_gateway() {
    for (node, limit_ms) in [(11, 400), (15, 400), (19, 450), (24, 400)] {
        let mut fixture = build_fixture("");
        fixture.move_read(READ_DELAY_MS + limit_ms, node, 0);
        fixture.assert_rules(&[]);
        fixture.move_read(READ_DELAY_MS + limit_ms + 1, node, 0);
        fixture.assert_rules(&[Rule::LateFollower]);
        assert_eq!(fixture.build_report().worst_last_node_ms, Some(READ_DELAY_MS as f64));
    }
}

#[test]
fn gateway_has_500_ms_after_the_bound_of_its_upstream_network() {
    for (nodes, limit_ms) in [(10..20, 2000), (20..25, 2950)] {
        let mut fixture = build_fixture("");
        nodes.clone().for_each(|node| fixture.move_read(limit_ms, node, 0));
        fixture.assert_rules(&[]);
        fixture.move_read(limit_ms + 1, nodes.start + 1, 0);
        fixture.assert_rules(&[Rule::LateGateway]);
    }
}

#[test]
fn group_is_due_with_one_gateway_and_a_faulty_fifth() {
    for (faulty_nodes, is_due) in
        [(&[10, 12, 13][..], true), (&[10, 11], false), (&[12, 13, 14], false)]
    {
        let mut fixture = build_fixture(&build_fault("pause", faulty_nodes, ""));
        fixture.remove_delivery(18, 1);
        fixture.assert_rules(if is_due { &[Rule::LateFollower] } else { &[] });
        let report = fixture.build_report();
        assert_eq!(report.follower_groups.len(), if is_due { 8 } else { 0 });
        assert_eq!(report.blocks[1].due_node_count, 9);
    }
}
