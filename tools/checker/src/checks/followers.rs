//! P3 for follower groups: gateways follow their upstream network, and followers their first gateway.
//!
//! A node is due if it is honest, has no outage from 2 s before the publish call until its bound, and
//! has a link that is fast enough. A group is due if one such gateway has a due upstream peer, and at
//! most 20% of its nodes are faulty, besides its gateways.

use serde::{Deserialize, Serialize};
use witness_scenario::Node;

use crate::due::{FAULTY_PERCENT_MAX, Obligation};
use crate::run::{NEVER_US, Run};
use crate::violation::{Violations, convert_to_ms};
use crate::{NodeIndex, Rule};

/// A gateway has a witness this long after the deadline of its upstream network.
const GATEWAY_DELAY_US: i64 = 500_000;
/// A follower has it this long after the group's first gateway, plus their one-way delay.
const FOLLOWER_DELAY_US: i64 = 400_000;

/// One block in one follower group that is due. `null` stands for an undelivered witness.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FollowerGroupReport {
    pub name: String,
    pub block_index: usize,
    pub due_node_count: usize,
    /// From the publish call until the last due gateway had the witness.
    pub gateway_ms: Option<f64>,
    /// From the first due gateway until the last due node, less the one-way delay between them.
    pub lag_ms: Option<f64>,
}

/// Returns a report for each due group.
pub(crate) fn check_followers(
    run: &Run,
    obligation: &Obligation,
    violations: &mut Violations,
) -> Vec<FollowerGroupReport> {
    let Obligation { block, publish_us, .. } = *obligation;
    let (plan, mut reports) = (run.plan, Vec::new());
    if obligation.exemption.is_some() || plan.scenario.follower_groups.is_empty() {
        return reports;
    }
    // By when each due node has the witness at the latest.
    let mut bounds_us: Vec<Option<i64>> = vec![None; plan.nodes.len()];
    for &node in obligation.receivers.iter().chain([&block.producer]) {
        bounds_us[node] = Some(obligation.deadline_us);
    }
    // A late header delays the read, so the relay's own report then counts.
    let get_time_us = |node: NodeIndex| {
        let delivery = run.blocks[block.sequence].deliveries[node];
        let is_header_late = delivery.header_us.is_none_or(|it| Some(it) >= delivery.held_us);
        (if is_header_late { delivery.held_us } else { delivery.read_us }).unwrap_or(NEVER_US)
    };
    for (group_index, section) in plan.scenario.follower_groups.iter().enumerate() {
        let members = Vec::from_iter(plan.list_members(Some(group_index)));
        let find_upstream_bound_us =
            |node: &Node| node.upstream_peers.iter().filter_map(|peer| bounds_us[*peer]).max();
        let Some(upstream_us) = members.iter().filter_map(|it| find_upstream_bound_us(it)).max()
        else {
            continue;
        };
        let gateway_bound_us = upstream_us + GATEWAY_DELAY_US;
        let get_delay_us = |first, second| (plan.get_link(first, second).rtt_ms * 1e3 / 2.0) as i64;
        let delays_us = members.iter().map(|it| get_delay_us(members[0].index, it.index));
        let bound_us = gateway_bound_us + FOLLOWER_DELAY_US + delays_us.max().unwrap_or(0);
        let (due, faulty): (Vec<&Node>, Vec<&Node>) =
            members.iter().partition(|node| obligation.can_receive_until(node.index, bound_us));
        let gateways = due.iter().filter(|node| find_upstream_bound_us(node).is_some());
        let mut gateways = Vec::from_iter(gateways.map(|it| (get_time_us(it.index), it.index)));
        gateways.sort_unstable();
        let faulty_count = faulty.iter().filter(|node| !node.is_gateway()).count();
        let (Some(&(first_us, first_gateway)), Some(&(last_us, last_gateway))) =
            (gateways.first(), gateways.last())
        else {
            continue;
        };
        if faulty_count * 100 > members.len() * FAULTY_PERCENT_MAX {
            continue;
        }
        let get_lag_us = |node: &&Node| match get_time_us(node.index) {
            NEVER_US => (NEVER_US, node.index),
            time_us => (time_us - first_us - get_delay_us(first_gateway, node.index), node.index),
        };
        let (lag_us, last_node) = due.iter().map(get_lag_us).max().expect("a gateway is due");
        let report = FollowerGroupReport {
            name: section.name.clone(),
            block_index: block.index,
            due_node_count: due.len(),
            gateway_ms: (last_us < NEVER_US).then(|| convert_to_ms(last_us - publish_us)),
            lag_ms: (lag_us < NEVER_US).then(|| convert_to_ms(lag_us)),
        };
        let mut add_violation = |rule, node, time_ms: Option<f64>, start: &str, limit_us| {
            let time = time_ms.map_or("never".to_owned(), |it| format!("{it:.0} ms after {start}"));
            let detail = format!(
                "{}: node {node} of follower group {:?} delivered {time}: expected at most {:.0} ms",
                run.describe_block(block.sequence),
                section.name,
                convert_to_ms(limit_us),
            );
            violations.add_violation(rule, detail);
        };
        if last_us > gateway_bound_us {
            let (start, limit_us) = ("the publish call", gateway_bound_us - publish_us);
            add_violation(Rule::LateGateway, last_gateway, report.gateway_ms, start, limit_us);
        }
        if lag_us > FOLLOWER_DELAY_US {
            let start = "its first gateway";
            add_violation(Rule::LateFollower, last_node, report.lag_ms, start, FOLLOWER_DELAY_US);
        }
        due.iter().for_each(|node| bounds_us[node.index] = Some(bound_us));
        reports.push(report);
    }
    reports
}
