//! P3: every due node delivers by the deadline, and no late header or schedule loses a witness.

use std::collections::BTreeMap;

use crate::due::{Obligation, RECOVERY_US};
use crate::run::{NEVER_US, Run};
use crate::violation::{Violations, convert_to_ms};
use crate::{Exemption, NodeIndex, Rule};

/// A violation names `EXAMPLE_NODE_COUNT` of its nodes, the latest first.
const EXAMPLE_NODE_COUNT: usize = 5;

/// A node that broke a rule, and when it got the witness (`NEVER_US` if it did not).
struct Miss {
    rule: Rule,
    node: NodeIndex,
    time_us: i64,
}

/// Adds at most one violation per rule for the block.
pub(crate) fn check_delivery(run: &Run, obligation: &Obligation, violations: &mut Violations) {
    check_publish(run, obligation, violations);
    if obligation.exemption.is_some() {
        return;
    }
    let due_misses = obligation.receivers.iter().filter_map(|&it| check_due(run, obligation, it));
    let late_misses =
        (0..run.nodes.len()).filter_map(|it| check_late_schedule(run, obligation, it));
    let observer_misses = (0..run.nodes.len()).filter_map(|it| check_observer(run, obligation, it));
    let misses = due_misses.chain(late_misses).chain(observer_misses);
    add_violations(run, obligation, misses, violations);
}

/// Checks the nodes whose links are too slow for the deadline, against `relaxed.deadline_us`.
pub(crate) fn check_bound(run: &Run, relaxed: &Obligation, violations: &mut Violations) {
    let misses = relaxed.receivers.iter().filter_map(|&node| check_due(run, relaxed, node));
    let misses = misses.map(|miss| Miss { rule: Rule::MissedBound, ..miss });
    add_violations(run, relaxed, misses, violations);
}

fn add_violations(
    run: &Run,
    obligation: &Obligation,
    all_misses: impl Iterator<Item = Miss>,
    violations: &mut Violations,
) {
    let mut misses: BTreeMap<Rule, Vec<Miss>> = BTreeMap::new();
    for miss in all_misses {
        misses.entry(miss.rule).or_default().push(miss);
    }
    let name = run.describe_block(obligation.block.sequence);
    for (rule, mut misses) in misses {
        misses.sort_by_key(|miss| std::cmp::Reverse(miss.time_us));
        violations
            .add_violation(rule, format!("{name}: {}", describe_misses(obligation, rule, &misses)));
    }
}

/// The publish call of a running producer succeeds, and a witness that it confirms is never lost.
fn check_publish(run: &Run, obligation: &Obligation, violations: &mut Violations) {
    let block = obligation.block;
    let name = run.describe_block(block.sequence);
    if block.fault.is_none() && obligation.is_producer_running() {
        // An isolated producer cannot catch up after a restart, and rightly refuses to sign.
        if obligation.exemption == Some(Exemption::NoConnectedNode) {
            let detail = format!("{name}: no running honest node is connected to the producer");
            violations.add_violation(Rule::NoDueNode, detail);
        } else if let Some(error) = &run.blocks[block.sequence].publish_error {
            violations.add_violation(
                Rule::FailedPublish,
                format!("{name}: the publish call failed: {error}"),
            );
        }
    }
    if obligation.exemption == Some(Exemption::ProducerDown)
        && let Some(node) = find_node_without_publish(run, obligation)
    {
        let detail = format!(
            "{name}: the publish call succeeded, but node {node} never got the witness after the producer's restart"
        );
        violations.add_violation(Rule::LostPublish, detail);
    }
}

/// An acknowledged witness is on the producer's disk, so it spreads once the producer is back.
/// Returns a node that waited for it beside a holder, and never got it.
fn find_node_without_publish(run: &Run, obligation: &Obligation) -> Option<NodeIndex> {
    let (timeline, producer) = (&run.blocks[obligation.block.sequence], obligation.block.producer);
    let mut starts_us = run.nodes[producer].process_starts_us.iter().copied();
    let restart_us = starts_us.find(|&start_us| start_us > obligation.publish_us)?;
    let deadline_us = restart_us + RECOVERY_US + run.get_deadline_duration_us();
    let is_held = |node: NodeIndex| node != producer && timeline.deliveries[node].held_us.is_some();
    let is_held_anywhere = (0..run.nodes.len()).any(is_held);
    let has_source = |node: NodeIndex| match is_held_anywhere {
        true => obligation.is_fetchable_at_end(node),
        false => run.plan.can_connect(producer, node),
    };
    let is_waiting = |&node: &NodeIndex| {
        !is_held(node)
            && has_source(node)
            && timeline.deliveries[node].header_us.is_some_and(|header_us| header_us <= restart_us)
            && obligation.is_readable_until(node, deadline_us)
    };
    let is_on_disk = timeline.is_acknowledged
        && run.nodes[producer].is_observed_during(&(restart_us..deadline_us));
    obligation.receivers.iter().copied().find(is_waiting).filter(|_| is_on_disk)
}

fn check_due(run: &Run, obligation: &Obligation, node: NodeIndex) -> Option<Miss> {
    let delivery = run.blocks[obligation.block.sequence].deliveries[node];
    let read_us = delivery.read_us.unwrap_or(NEVER_US);
    let held_us = delivery.held_us.unwrap_or(NEVER_US);
    let read_deadline_us = obligation.get_read_deadline_us(node);
    // With a timely header the read decides. Only with a late one is the relay's own report used.
    let has_timely_header = read_deadline_us == Some(obligation.deadline_us);
    let time_us = if has_timely_header { read_us } else { held_us };
    // A late delivery that a later fault cut short is a missed deadline, not a loss.
    if time_us == NEVER_US && obligation.is_fetchable_at_end(node) {
        Some(Miss { rule: Rule::Undelivered, node, time_us })
    } else if time_us > obligation.deadline_us {
        Some(Miss { rule: Rule::MissedDeadline, node, time_us })
    } else {
        let is_late = read_deadline_us.is_some_and(|deadline_us| read_us > deadline_us);
        is_late.then_some(Miss { rule: Rule::LateHeader, node, time_us: read_us })
    }
}

/// A node that gets the schedule late has returned at that moment: it is due 2 s later, and then
/// has the usual time, provided that it can still reach a node that holds the witness.
fn check_late_schedule(run: &Run, obligation: &Obligation, node: NodeIndex) -> Option<Miss> {
    let delivery = run.blocks[obligation.block.sequence].deliveries[node];
    let start_us = obligation.find_late_schedule_us(node)?.max(delivery.header_us?);
    let deadline_us = start_us + RECOVERY_US + run.get_deadline_duration_us();
    let is_holder = |&holder: &NodeIndex| {
        run.plan.can_connect(node, holder) && obligation.is_readable_until(holder, deadline_us)
    };
    // Its link may be shared with the other blocks that it missed, so only a loss is a violation.
    let is_lost = delivery.read_us.is_none()
        && obligation.is_readable_until(node, deadline_us)
        && obligation.receivers.iter().any(is_holder);
    is_lost.then_some(Miss { rule: Rule::LateSchedule, node, time_us: NEVER_US })
}

/// An observer has no deadline. If it has no fault, it still gets every witness that one of its
/// configured peers holds for as long as a returning node would need.
fn check_observer(run: &Run, obligation: &Obligation, node: NodeIndex) -> Option<Miss> {
    let delivery = run.blocks[obligation.block.sequence].deliveries[node];
    let start_us = delivery.header_us.filter(|_| run.plan.is_observer(node))?;
    let end_us = start_us.max(obligation.publish_us) + RECOVERY_US + run.get_deadline_duration_us();
    let is_holder = |&holder: &NodeIndex| {
        run.plan.nodes[node].peers.contains(&holder) && obligation.is_readable_until(holder, end_us)
    };
    // Its only outage is the omission from the roster.
    let is_lost = delivery.read_us.is_none()
        && run.nodes[node].outages.len() == 1
        && run.nodes[node].throttles.is_empty()
        && obligation.find_late_schedule_us(node).is_none()
        && obligation.receivers.iter().any(is_holder);
    is_lost.then_some(Miss { rule: Rule::UnservedObserver, node, time_us: NEVER_US })
}

fn describe_misses(obligation: &Obligation, rule: Rule, misses: &[Miss]) -> String {
    let deadline_ms = convert_to_ms(obligation.get_duration_us());
    let due_count = obligation.receivers.len();
    let problem = match rule {
        Rule::MissedDeadline => format!("of {due_count} due nodes missed {deadline_ms:.0} ms"),
        Rule::MissedBound => {
            format!("of {due_count} nodes on slow links missed {deadline_ms:.0} ms")
        }
        Rule::LateHeader => "nodes had not delivered 250 ms after their late header".to_owned(),
        Rule::UnservedObserver => "observers never delivered".to_owned(),
        Rule::LateSchedule => "nodes never delivered after their late schedule".to_owned(),
        _ => format!("of {due_count} due nodes never delivered"),
    };
    let describe_miss = |miss: &Miss| match miss.time_us {
        NEVER_US if matches!(rule, Rule::MissedDeadline | Rule::MissedBound) => {
            format!("node {} never", miss.node)
        }
        NEVER_US => format!("node {}", miss.node),
        time_us => {
            let latency_ms = convert_to_ms(time_us - obligation.publish_us);
            format!("node {} at {latency_ms:.0} ms", miss.node)
        }
    };
    let examples: Vec<_> = misses.iter().take(EXAMPLE_NODE_COUNT).map(describe_miss).collect();
    format!("{} {problem}: {}", misses.len(), examples.join(", "))
}
