//! P1 and P4: whatever an honest node returns or serves matches one signed commitment.

use std::collections::BTreeMap;
use std::ops::Range;

use witness_scenario::ProducerFault;

use crate::due::RECOVERY_US;
use crate::run::Run;
use crate::violation::{Violations, convert_to_ms};
use crate::{BlockSequence, Content, Event, NodeIndex, Record, Rule};

pub(crate) fn check_integrity(run: &Run, violations: &mut Violations) {
    // Only a block with two signed commitments needs each node's choice remembered. The choice
    // binds across every restart: a node with an old or empty disk must catch up first.
    let mut choices = BTreeMap::new();
    for record in run.records {
        let &Record { time_us, node, ref event } = record;
        let (block, content, action) = match *event {
            Event::WitnessRead { block, content, .. } => (block, content, "returned"),
            Event::ChunksServed { block, content, .. } => (block, content, "served chunks of"),
            Event::CommitmentRead { block, content } => (block, content, "accepted"),
            _ => continue,
        };
        if !is_honest_for_block(run, record, block) {
            continue;
        }
        let mut add_violation = |rule, problem: String| {
            let (name, time_ms) = (run.describe_block(block), convert_to_ms(time_us));
            let subject = format!("{name}: node {node} {action} {content} at {time_ms:.0} ms");
            violations.add(rule, format!("{subject}, {problem}"));
        };
        let timeline = &run.blocks[block];
        if let Some((rule, problem)) = find_mismatch(run, record, block, content) {
            add_violation(rule, problem);
        } else if timeline.contents.len() > 1 {
            let (choice, chosen_us) = *choices.entry((node, block)).or_insert((content, time_us));
            if choice != content && !has_lost_choice(run, node, block, chosen_us..time_us) {
                add_violation(Rule::ChangedCommitment, format!("after it had accepted {choice}"));
            }
        }
        let has_header = timeline.deliveries[node].header_us.is_some_and(|it| it <= time_us);
        let is_producer = node == run.plan.blocks[block].producer;
        if matches!(event, Event::WitnessRead { .. }) && !has_header && !is_producer {
            add_violation(Rule::ReadWithoutHeader, "before it had the header".to_owned());
        }
    }
}

/// Whether the node lost its disk within `period` while no neighbor but the equivocating producer
/// was running. Nothing could then remind it of its choice.
fn has_lost_choice(run: &Run, node: NodeIndex, block: BlockSequence, period: Range<i64>) -> bool {
    let producer = run.plan.blocks[block].producer;
    let mut losses_us = run.nodes[node].disk_losses_us.iter().filter(|it| period.contains(it));
    losses_us.any(|&loss_us| {
        let catch_up = loss_us - RECOVERY_US..loss_us + RECOVERY_US;
        (0..run.nodes.len())
            .filter(|&peer| peer != producer && run.plan.can_connect(node, peer))
            .all(|peer| run.nodes[peer].has_outage_during(&catch_up))
    })
}

fn is_honest_for_block(run: &Run, record: &Record, block: BlockSequence) -> bool {
    let block = &run.plan.blocks[block];
    let is_lying_producer = record.node == block.producer
        && matches!(block.fault, Some(ProducerFault::Equivocate | ProducerFault::BogusCommitment));
    !is_lying_producer && !run.nodes[record.node].is_adversary_at(record.time_us)
}

/// Compares what the node gave out with what the producer published.
fn find_mismatch(
    run: &Run,
    record: &Record,
    block: BlockSequence,
    content: Content,
) -> Option<(Rule, String)> {
    let timeline = &run.blocks[block];
    // The missing publish call is reported as an incomplete history.
    let publish_us = timeline.publish_us?;
    let is_signed = timeline.contents.contains(&content);
    let problem = match record.event {
        Event::CommitmentRead { .. } if is_signed => return None,
        Event::CommitmentRead { .. } => {
            return Some((Rule::UnsignedCommitment, "which the producer did not sign".to_owned()));
        }
        Event::ChunksServed { mismatching_count: count @ 1.., .. } => {
            format!("and {count} of them differ from the published bytes")
        }
        _ if !is_signed => format!("but the producer published {}", timeline.contents[0]),
        _ => return None,
    };
    let restart_count = run.nodes[record.node].count_restarts_during(&(publish_us..record.time_us));
    Some((if restart_count > 0 { Rule::WrongBytesAfterRestart } else { Rule::WrongBytes }, problem))
}
