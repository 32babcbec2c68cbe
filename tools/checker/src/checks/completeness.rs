//! A history with gaps proves nothing, so every gap fails the run.

use std::collections::BTreeSet;

use crate::run::{NEVER_US, Run};
use crate::violation::{Violations, convert_to_ms};
use crate::{Event, Rule};

pub(crate) fn check_completeness(run: &Run, violations: &mut Violations) {
    let mut add_gap = |detail| violations.add_violation(Rule::IncompleteHistory, detail);
    for (node, timeline) in run.nodes.iter().enumerate() {
        // A fault without an end may take the node's whole host, and the recorder with it.
        let is_down_at_end = timeline.adversary.is_none()
            && timeline.outages.iter().any(|outage| outage.end == NEVER_US);
        if timeline.process_starts_us.is_empty() {
            add_gap(format!("node {node} has no history"));
        } else if timeline.finished_us.is_none() && !is_down_at_end {
            add_gap(format!("the history of node {node} ends before the run does"));
        }
    }
    for (sequence, timeline) in run.blocks.iter().enumerate() {
        if timeline.publish_us.is_none() && run.plan.blocks[sequence].is_published() {
            add_gap(format!("{} has no publish call", run.describe_block(sequence)));
        }
    }
    list_unapplied_disruptions(run).into_iter().for_each(add_gap);

    for record in run.records {
        if let Event::ProcessExited { status } = &record.event {
            let time_ms = convert_to_ms(record.time_us);
            let detail = format!("node {} exited at {time_ms:.0} ms: {status}", record.node);
            violations.add_violation(Rule::UnexpectedExit, detail);
        }
    }
}

/// Describes the disruptions that the backend skipped. Only a selection that does not depend on
/// the running network can be recomputed.
fn list_unapplied_disruptions(run: &Run) -> Vec<String> {
    let applied: BTreeSet<_> = (run.records.iter())
        .filter_map(|record| match record.event {
            Event::DisruptionStarted { disruption_index } => Some((disruption_index, record.node)),
            _ => None,
        })
        .collect();
    let selections = run.plan.select_static_nodes().unwrap_or_default();
    let mut details = Vec::new();
    for (index, (disruption, nodes)) in run.plan.disruptions.iter().zip(selections).enumerate() {
        let skipped_count = nodes.iter().filter(|&&it| !applied.contains(&(index, it))).count();
        if skipped_count > 0 && disruption.start_ms <= run.plan.get_last_publish_ms() {
            let (key, node_count) = (&disruption.key, nodes.len());
            details.push(format!("{key} was not applied to {skipped_count} of {node_count} nodes"));
        }
    }
    details
}
