//! P3: a range arrives whole, in order and within its limit, while its node and an archive work.

use serde::{Deserialize, Serialize};
use witness_scenario::SyncSection;

use crate::due::RECOVERY_US;
use crate::run::{NodeTimeline, Run};
use crate::violation::{Violations, convert_to_ms};
use crate::{Client, Event, NodeIndex, Rule};

/// One of the scenario's `history.syncs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncReport {
    pub node: NodeIndex,
    /// The limit applies.
    pub is_due: bool,
    /// The witnesses that were read.
    pub witness_count: usize,
    pub byte_count: u64,
    /// Until the last witness of the range. `null` if that never came.
    pub duration_ms: Option<f64>,
}

pub(crate) fn check_syncs(run: &Run, violations: &mut Violations) -> Vec<SyncReport> {
    run.plan.scenario.history.syncs.iter().map(|sync| check_sync(run, sync, violations)).collect()
}

fn check_sync(run: &Run, sync: &SyncSection, violations: &mut Violations) -> SyncReport {
    let (node, expected_blocks) = (sync.node, run.plan.list_sync_blocks(sync));
    let mut report = SyncReport {
        node,
        is_due: is_due(run, sync),
        witness_count: 0,
        byte_count: 0,
        duration_ms: None,
    };
    let mut last_reason = "no error";
    for record in run.records.iter().filter(|record| record.node == node) {
        let expected = expected_blocks.get(report.witness_count).map(|block| block.sequence);
        match &record.event {
            // The integrity check compares the bytes.
            Event::WitnessRead { block, client: Client::Sync, content }
                if Some(*block) == expected =>
            {
                report.witness_count += 1;
                report.byte_count += content.len;
                report.duration_ms = (report.witness_count == expected_blocks.len())
                    .then(|| convert_to_ms(record.time_us - sync.at_ms * 1000));
            }
            Event::WitnessRead { block, client: Client::Sync, .. } => {
                let name = run.describe_block(*block);
                let detail = format!("node {node} returned {name} out of the order of its range");
                violations.add_violation(Rule::UnfinishedSync, detail);
            }
            Event::ReadFailed { client: Client::Sync, reason, .. } => last_reason = reason,
            _ => {}
        }
    }
    if report.is_due && report.duration_ms.is_none_or(|ms| ms > sync.limit_ms as f64) {
        let (count, expected_count) = (report.witness_count, expected_blocks.len());
        let end = report.duration_ms.map_or(last_reason.to_owned(), |ms| format!("{ms:.0} ms"));
        let detail = format!(
            "node {node} read {count} of the {expected_count} witnesses of its range, and limit_ms is {}: {end}",
            sync.limit_ms
        );
        violations.add_violation(Rule::UnfinishedSync, detail);
    }
    report
}

/// Returns true if the node, and one archive if the scenario has any, work throughout the second half
/// of the limit. That archive must never have lost its disk.
fn is_due(run: &Run, sync: &SyncSection) -> bool {
    let end_us = (sync.at_ms + sync.limit_ms) * 1000;
    let period = end_us - sync.limit_ms * 500 - RECOVERY_US..end_us;
    let is_intact =
        |it: &NodeTimeline| !it.has_outage_during(&period) && it.disk_losses_us.is_empty();
    let archives = &run.plan.scenario.history.archive_indexes;
    !run.nodes[sync.node].has_outage_during(&period)
        && (archives.is_empty() || archives.iter().any(|index| is_intact(&run.nodes[*index])))
}
