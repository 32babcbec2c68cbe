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
/// Nodes that one fault restarts are all running within this time.
const RESTART_SKEW_US: i64 = 250_000;

/// The rule that a record breaks, and the end of the sentence that describes it.
type Problem = (Rule, String);

/// The first commitment that each node gave out for a block.
#[derive(Default)]
struct Choices {
    /// With its time. Only for blocks with two signed commitments. The choice binds across every
    /// restart: a node with an old or empty disk must catch up first.
    signed: BTreeMap<(NodeIndex, BlockSequence), (Content, i64)>,
    /// By node, block, height, signer and the node's count of lost disks. Peers with the newer
    /// schedule never saw such a choice, and cannot restore it.
    forged: BTreeMap<(NodeIndex, BlockSequence, u64, NodeIndex, usize), Content>,
}

pub(crate) fn check_integrity(run: &Run, violations: &mut Violations) {
    let mut choices = Choices::default();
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
        let planned = &run.plan.blocks[block];
        let content_problem = match *event {
            Event::CommitmentRead { height, signer, .. }
                if (height, signer) != (planned.height, Some(planned.producer)) =>
            {
                choices.check_forged(run, record, block, content, height, signer)
            }
            _ => find_mismatch(run, record, block, content)
                .or_else(|| choices.check_signed(run, record, block, content)),
        };
        for (rule, problem) in content_problem.into_iter().chain(check_header(run, record, block)) {
            let (name, time_ms) = (run.describe_block(block), convert_to_ms(time_us));
            let subject = format!("{name}: node {node} {action} {content} at {time_ms:.0} ms");
            violations.add_violation(rule, format!("{subject}, {problem}"));
        }
    }
}

impl Choices {
    /// Checks content that the block's producer has signed.
    fn check_signed(
        &mut self,
        run: &Run,
        record: &Record,
        block: BlockSequence,
        content: Content,
    ) -> Option<Problem> {
        if run.blocks[block].contents.len() <= 1 {
            return None;
        }
        let &Record { time_us, node, .. } = record;
        let (choice, chosen_us) = *self.signed.entry((node, block)).or_insert((content, time_us));
        (choice != content && !has_lost_choice(run, node, block, chosen_us..time_us))
            .then(|| describe_change(choice))
    }

    /// Checks a commitment whose `height` or `signer` is not that of the block.
    fn check_forged(
        &mut self,
        run: &Run,
        record: &Record,
        block: BlockSequence,
        content: Content,
        height: u64,
        signer: Option<NodeIndex>,
    ) -> Option<Problem> {
        let Some(forger) = signer.filter(|&it| is_scheduled_forger(run, record, height, it)) else {
            let signer = signer.map_or("an unknown key".to_owned(), |it| format!("node {it}"));
            let problem = format!("under a signature of {signer} for height {height}");
            return Some((Rule::UnsignedCommitment, problem));
        };
        let losses_us = run.nodes[record.node].disk_losses_us.iter();
        let loss_count = losses_us.filter(|&&loss_us| loss_us <= record.time_us).count();
        let key = (record.node, block, height, forger, loss_count);
        let choice = *self.forged.entry(key).or_insert(content);
        (choice != content).then(|| describe_change(choice))
    }
}

fn describe_change(choice: Content) -> Problem {
    (Rule::ChangedCommitment, format!("after it had accepted {choice}"))
}

/// Only the producer's relay may return a witness before it has the header.
fn check_header(run: &Run, record: &Record, block: BlockSequence) -> Option<Problem> {
    let header_us = run.blocks[block].deliveries[record.node].header_us;
    let is_early = matches!(record.event, Event::WitnessRead { .. })
        && header_us.is_none_or(|header_us| header_us > record.time_us)
        && record.node != run.plan.blocks[block].producer;
    is_early.then(|| (Rule::ReadWithoutHeader, "before it had the header".to_owned()))
}

/// Whether `signer` signs for other producers' blocks, and was still the producer of `height` in
/// the node's own schedule when the node can have reserved the commitment of `record`.
fn is_scheduled_forger(run: &Run, record: &Record, height: u64, signer: NodeIndex) -> bool {
    let earliest_us = record.time_us - ACCEPTANCE_DELAY_US_MAX;
    // A pause or a full disk postpones the write.
    let earliest_us = (run.nodes[record.node].outages.iter())
        .filter(|outage| has_overlap(outage, &(earliest_us..record.time_us)))
        .map(|outage| outage.start - ACCEPTANCE_DELAY_US_MAX)
        .fold(earliest_us, i64::min);
    let is_scheduled =
        |time_us| run.find_local_producer(record.node, height, time_us) == Some(signer);
    run.nodes[signer].is_forger_at(record.time_us)
        && (is_scheduled(earliest_us) || is_scheduled(record.time_us))
}

/// Whether the node lost its disk within `period` while no node that could restore its choice was
/// running: no neighbor, and no neighbor of one that restarted with it. The equivocating producer
/// does not count.
fn has_lost_choice(run: &Run, node: NodeIndex, block: BlockSequence, period: Range<i64>) -> bool {
    let producer = run.plan.blocks[block].producer;
    let list_neighbors = |node: NodeIndex| {
        (0..run.nodes.len()).filter(move |&it| it != producer && run.plan.can_connect(node, it))
    };
    let mut losses_us = run.nodes[node].disk_losses_us.iter().filter(|it| period.contains(it));
    losses_us.any(|&loss_us| {
        let is_running = |peer: NodeIndex, start_us: i64| {
            !run.nodes[peer].has_outage_during(&(start_us..loss_us + RECOVERY_US))
        };
        let restarted =
            list_neighbors(node).filter(|&it| is_running(it, loss_us + RESTART_SKEW_US));
        let mut sources = list_neighbors(node).chain(restarted.flat_map(list_neighbors));
        !sources.any(|source| is_running(source, loss_us - RECOVERY_US))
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
) -> Option<Problem> {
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
