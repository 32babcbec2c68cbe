//! P3: a producer keeps every confirmed witness until its validator has finalized the height.

use std::collections::BTreeMap;

use witness_scenario::Block;

use crate::run::{NEVER_US, Run};
use crate::violation::Violations;
use crate::{Client, Event, Record, Rule};

/// Returns how many witnesses had to be readable.
pub(crate) fn check_retention(run: &Run, violations: &mut Violations) -> u64 {
    let mut audited_count = 0;
    for (index, &Record { time_us, node, ref event }) in run.records.iter().enumerate() {
        let Event::AuditStarted { finalized_height } = *event else { continue };
        let timeline = &run.nodes[node];
        if timeline.has_outage_during(&(time_us..NEVER_US)) {
            continue;
        }
        let is_retained = |block: &&Block| {
            let published = &run.blocks[block.sequence];
            let is_after_publish = |&loss_us: &i64| published.publish_us < Some(loss_us);
            published.is_acknowledged && !timeline.disk_losses_us.iter().any(is_after_publish)
        };
        let blocks = run.plan.list_unfinalized_blocks(node, finalized_height).filter(is_retained);
        let mut failures: BTreeMap<_, _> = blocks.map(|it| (it.sequence, "no read")).collect();
        audited_count += failures.len() as u64;
        for record in run.records[index..].iter().filter(|record| record.node == node) {
            match &record.event {
                // The integrity check compares the bytes.
                Event::WitnessRead { block, .. } => _ = failures.remove(block),
                Event::ReadFailed { block, client: Client::Reader, reason } => {
                    failures.entry(*block).and_modify(|failure| *failure = reason);
                }
                _ => {}
            }
        }
        if let Some((&block, reason)) = failures.first_key_value() {
            let (count, name) = (failures.len(), run.describe_block(block));
            let detail = format!(
                "node {node} cannot read {count} confirmed witnesses above its finalized height \
                 {finalized_height} at the end, the first being {name}: {reason}"
            );
            violations.add_violation(Rule::LostWitness, detail);
        }
    }
    audited_count
}
