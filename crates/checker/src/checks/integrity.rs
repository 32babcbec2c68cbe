//! P1 and P4: whatever an honest node returns or serves matches one signed commitment.

use std::collections::BTreeMap;
use std::ops::Range;

use witness_scenario::ProducerFault;

use crate::due::RECOVERY_US;
use crate::run::{Run, has_overlap};
use crate::violation::{Violations, convert_to_ms};
use crate::{BlockSequence, Content, Event, NodeIndex, Record, Rule};

/// A commitment that a node has reserved is accepted within this time, unless an outage intervenes.
const ACCEPTANCE_DELAY_US_MAX: i64 = 250_000;

pub(crate) fn check_integrity(run: &Run, violations: &mut Violations) {
    // Only a block with two signed commitments needs each node's choice remembered. The choice
    // binds across every restart: a node with an old or empty disk must catch up first.
    let mut choices = BTreeMap::new();
    let mut forged_choices = BTreeMap::new();
    for record in run.records {
        let &Record { time_us, node, ref event } = record;
        let (block, content, action) = match *event {
            Event::WitnessRead { block, content, .. } => (block, content, "returned"),
            Event::ChunksServed { block, content, .. } => (block, content, "served chunks of"),
            Event::CommitmentRead { block, content, .. } => (block, content, "accepted"),
            _ => continue,
        };
        if !is_honest_for_block(run, record, block) {
            continue;
        }
        let mut add_violation = |rule, problem: String| {
            let (name, time_ms) = (run.describe_block(block), convert_to_ms(time_us));
            let subject = format!("{name}: node {node} {action} {content} at {time_ms:.0} ms");
            violations.add_violation(rule, format!("{subject}, {problem}"));
        };
        let timeline = &run.blocks[block];
        let planned = &run.plan.blocks[block];
        if let Event::CommitmentRead { height, signer, .. } = *event
            && (height, signer) != (planned.height, Some(planned.producer))
        {
            if !signer.is_some_and(|signer| is_scheduled_forger(run, record, height, signer)) {
                let signer = signer.map_or("an unknown key".to_owned(), |it| format!("node {it}"));
                let problem = format!("under a signature of {signer} for height {height}");
                add_violation(Rule::UnsignedCommitment, problem);
                continue;
            }
            // Peers with the newer schedule never saw this choice, and cannot restore it.
            let loss_count =
                run.nodes[node].disk_losses_us.iter().filter(|&&it| it <= time_us).count();
            let key = (node, block, height, signer, loss_count);
            let choice = *forged_choices.entry(key).or_insert(content);
            if choice != content {
                add_violation(Rule::ChangedCommitment, format!("after it had accepted {choice}"));
            }
        } else if let Some((rule, problem)) = find_mismatch(run, record, block, content) {
            add_violation(rule, problem);
        } else if timeline.contents.len() > 1 {
            let (choice, chosen_us) = *choices.entry((node, block)).or_insert((content, time_us));
            if choice != content && !has_lost_choice(run, node, block, chosen_us..time_us) {
                add_violation(Rule::ChangedCommitment, format!("after it had accepted {choice}"));
            }
        }
        let has_header = timeline.deliveries[node].header_us.is_some_and(|it| it <= time_us);
        let is_producer = node == planned.producer;
        if matches!(event, Event::WitnessRead { .. }) && !has_header && !is_producer {
            add_violation(Rule::ReadWithoutHeader, "before it had the header".to_owned());
        }
    }
}

/// Whether `signer` signs for other producers' blocks, and was still the producer of `height` in
/// the node's own schedule when the node can have reserved the commitment of `record`.
fn is_scheduled_forger(run: &Run, record: &Record, height: u64, signer: NodeIndex) -> bool {
    let earliest_us = record.time_us - ACCEPTANCE_DELAY_US_MAX;
    // A pause or a full disk postpones the write.
    let outages = run.nodes[record.node].outages.iter();
    let earliest_us = (outages
        .filter(|outage| has_overlap(outage, &(earliest_us..record.time_us))))
    .map(|outage| outage.start - ACCEPTANCE_DELAY_US_MAX)
    .fold(earliest_us, i64::min);
    let is_scheduled =
        |time_us| run.find_local_producer(record.node, height, time_us) == Some(signer);
    run.nodes[signer].is_forger_at(record.time_us)
        && (is_scheduled(earliest_us) || is_scheduled(record.time_us))
}

/// Whether the node lost its disk within `period` while no neighbor but the equivocating producer
/// was running. No peer could then restore its choice.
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
    let is_faulty_producer = record.node == block.producer
        && matches!(block.fault, Some(ProducerFault::Equivocate | ProducerFault::BogusCommitment));
    !is_faulty_producer && !run.nodes[record.node].is_adversary_at(record.time_us)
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
