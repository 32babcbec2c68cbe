//! What a follower group costs the validators, and the paths to its gateways.

use witness_checker::{Report, Rule, check_history};
use witness_scenario::Plan;
use witness_simulator::run_scenario;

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

/// Returns the longest time of a gateway, whose paths to its upstream peers have the keys in `link`.
/// Any violation other than a late gateway panics.
fn measure_gateway_ms(upstream_peer_count: usize, link: &str, witness_mib: u64) -> f64 {
    let (host, witness_kib) = ("uplink_mbit = 1000, downlink_mbit = 1000", witness_mib << 10);
    let plan = Plan::parse(&format!(
        "seed = 1
        chain = {{ block_count = 2, witness_kib = [{witness_kib}], producer_indexes = [0] }}
        groups = [
            {{ {host}, region = 'eu', node_count = 5 }},
            {{ {host}, region = 'ap', node_count = 2, follower_group = 'a' }},
        ]
        follower_groups = [{{ name = 'a', gateway_count = 1, upstream_peer_count = {upstream_peer_count} }}]
        links = [{{ between = ['eu', 'ap'], {link} }}]"
    ));
    let report = check_history(&run_scenario(&plan.unwrap()).unwrap()).unwrap();
    let violations = &report.violations;
    assert!(violations.iter().all(|it| it.rule == Rule::LateGateway), "{violations:?}");
    assert_eq!(report.follower_groups.len(), 2);
    report.follower_groups.iter().map(|it| it.gateway_ms.unwrap()).fold(0.0, f64::max)
}

#[test]
fn one_distant_upstream_peer_feeds_a_gateway() {
    let gateway_ms = measure_gateway_ms(1, "rtt_ms = 220", 60);
    assert!(gateway_ms <= 2000.0, "one distant upstream peer is too slow: {gateway_ms} ms");
}

#[test]
fn gateway_is_on_time_on_a_short_lossy_path() {
    for (upstream_peer_count, rtt_ms, loss_percent) in
        [(4, 10.0, 0.3), (4, 6.0, 0.3), (1, 0.8, 1.0)]
    {
        let link = format!("rtt_ms = {rtt_ms}, loss_percent = {loss_percent}");
        let gateway_ms = measure_gateway_ms(upstream_peer_count, &link, 50);
        assert!(gateway_ms <= 2000.0, "{link}: {gateway_ms} ms");
    }
}
