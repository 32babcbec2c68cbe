//! What a follower group costs the validators.

use witness_checker::Report;

use crate::check_scenario;

/// Both gateways, nodes 10 and 11, have all ten validators as upstream peers.
fn check_group(adversaries: &str) -> Report {
    let host = "region = 'eu', uplink_mbit = 1000, downlink_mbit = 1000";
    check_scenario(&format!(
        "groups = [{{ {host}, node_count = 10 }}, {{ {host}, node_count = 20, follower_group = 'a' }}]
        follower_groups = [{{ name = 'a', upstream_peer_count = 10 }}]
        links = [{{ between = ['eu', 'eu'], rtt_ms = 10 }}]
        chain = {{ block_count = 2, witness_kib = [20480] }}
        adversaries = [{adversaries}]"
    ))
}

#[test]
fn gateway_fetches_at_most_one_copy_and_its_requests_delay_no_validator() {
    let honest = check_group("");
    let gateway_ratio = honest.usage.gateway_ratio.unwrap();
    assert!((0.5..=1.05).contains(&gateway_ratio), "gateway_ratio is {gateway_ratio}");

    let flooded = check_group("{ kind = 'flood_requests', nodes.indexes = [10] }");
    assert_eq!([&honest, &flooded].map(|report| report.follower_groups.len()), [2, 2]);
    let [honest_ms, flooded_ms] = [honest, flooded].map(|it| it.worst_last_node_ms.unwrap());
    assert!(flooded_ms <= 1.1 * honest_ms, "{flooded_ms} ms against {honest_ms} ms");
}
