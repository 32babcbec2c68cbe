//! P2: no honest node is blamed, and the right node is.

use std::collections::BTreeSet;

use witness_scenario::{Adversary, Effect, Fault, ProducerFault};

use crate::run::{NEVER_US, Run};
use crate::violation::{Violations, convert_to_ms};
use crate::{BlockSequence, Event, NodeIndex, Record, Rule};

/// Corrupting nodes that have served this much must have been detected by a receiver.
const CORRUPT_BYTES_DETECTED_MIN: u64 = 4 << 20;

pub(crate) fn check_blame(run: &Run, violations: &mut Violations) {
    check_honest_nodes_unblamed(run, violations);
    check_invalid_witnesses_blamed(run, violations);
    check_corrupt_chunks_blamed(run, violations);
}

fn check_honest_nodes_unblamed(run: &Run, violations: &mut Violations) {
    for &Record { time_us, node, ref event } in run.records {
        let (offender_node, evidence_kind, block, is_proof) = match event {
            Event::EvidenceListed { kind, offender, block, is_proof } => {
                (*offender, Some(kind.as_str()), *block, *is_proof)
            }
            Event::PeerPenalized { peer, .. } => (*peer, None, None, false),
            _ => continue,
        };
        let is_justified = (is_proof || evidence_kind != Some("equivocation"))
            && offender_node
                .is_some_and(|it| is_blame_justified(run, it, evidence_kind, block, time_us));
        if !is_justified && !run.nodes[node].is_adversary_at(time_us) {
            let offender_node = offender_node
                .map_or("an identity outside the scenario".to_owned(), |it| format!("node {it}"));
            let action = evidence_kind
                .map_or("penalized".to_owned(), |kind| format!("listed {kind} evidence against"));
            let time_ms = convert_to_ms(time_us);
            let detail =
                format!("node {node} {action} {offender_node} at {time_ms:.0} ms, without cause");
            violations.add_violation(Rule::HonestNodeBlamed, detail);
        }
    }
}

/// Whether `offender_node` had by then done what it is blamed for. A penalty has no `evidence_kind`.
fn is_blame_justified(
    run: &Run,
    offender_node: NodeIndex,
    evidence_kind: Option<&str>,
    block: Option<BlockSequence>,
    time_us: i64,
) -> bool {
    let is_adversary_offense = match evidence_kind {
        Some("invalid_witness") => false,
        // A forger signs many roots for the blocks of other producers, and none for its own.
        Some("equivocation") => {
            run.nodes[offender_node].is_forger_at(time_us)
                && block.is_some_and(|block| run.plan.blocks[block].producer != offender_node)
        }
        _ => run.nodes[offender_node].is_adversary_at(time_us),
    };
    if is_adversary_offense {
        return true;
    }
    let mut faults = (run.plan.blocks.iter())
        .filter(|it| it.producer == offender_node && block.is_none_or(|block| block == it.sequence))
        .filter(|it| run.blocks[it.sequence].publish_us.is_some_and(|start| start <= time_us))
        .filter_map(|it| it.fault);
    faults.any(|fault| match fault {
        ProducerFault::InvalidWitness => matches!(evidence_kind, None | Some("invalid_witness")),
        // At most one side is the block's real witness, so the other may fail execution.
        ProducerFault::Equivocate => {
            matches!(evidence_kind, None | Some("equivocation" | "invalid_witness"))
        }
        ProducerFault::BogusCommitment => matches!(evidence_kind, None | Some("invalid_chunk")),
        // Excess announcements, silence and crashes are nothing that only an offender could cause.
        ProducerFault::WithholdWitness { .. }
        | ProducerFault::FloodCommitments { .. }
        | ProducerFault::FutureHeight { .. }
        | ProducerFault::SkipPublish
        | ProducerFault::Failover { .. }
        | ProducerFault::CrashAfterPublish { .. } => false,
    })
}

/// An `invalid` verdict leaves evidence against the producer at the node that received it.
fn check_invalid_witnesses_blamed(run: &Run, violations: &mut Violations) {
    let blamed: BTreeSet<_> = (run.records.iter())
        .filter_map(|record| match &record.event {
            Event::EvidenceListed { kind, offender, block, .. } if kind == "invalid_witness" => {
                Some((record.node, *offender, *block))
            }
            _ => None,
        })
        .collect();
    for &Record { time_us, node, ref event } in run.records {
        let Event::VerdictSubmitted { block, is_valid: false } = *event else { continue };
        // An outage may begin before the backend has listed the evidence.
        let has_outage = run.nodes[node].has_outage_during(&(time_us..NEVER_US));
        let producer = run.plan.blocks[block].producer;
        if !has_outage && !blamed.contains(&(node, Some(producer), Some(block))) {
            let name = run.describe_block(block);
            let detail = format!("{name}: node {node} has no evidence after an invalid verdict");
            violations.add_violation(Rule::MissingBlame, detail);
        }
    }
}

/// A history does not say who received which chunk. So this check needs a run whose only
/// disruptions are corrupting nodes and late headers, where every receiver verifies and reports.
fn check_corrupt_chunks_blamed(run: &Run, violations: &mut Violations) {
    let has_reliable_receivers = run.plan.disruptions.iter().all(|disruption| {
        matches!(
            disruption.effect,
            Effect::Adversary(Adversary::CorruptChunks) | Effect::Fault(Fault::DelayHeaders { .. })
        )
    });
    let is_blamed = run.records.iter().any(|record| match &record.event {
        Event::EvidenceListed { kind, offender: Some(offender), .. } => {
            kind == "invalid_chunk" && run.nodes[*offender].adversary.is_some()
        }
        _ => false,
    });
    if has_reliable_receivers && !is_blamed {
        let byte_count = count_adversary_payload_bytes(run);
        if byte_count >= CORRUPT_BYTES_DETECTED_MIN {
            let detail = format!("corrupting nodes served {byte_count} bytes, and none is blamed");
            violations.add_violation(Rule::MissingBlame, detail);
        }
    }
}

/// Returns a lower bound on the payload that nodes sent to other nodes as adversaries.
fn count_adversary_payload_bytes(run: &Run) -> u64 {
    // A node that turned adversary before the first publish has sent nothing honestly.
    let mut previous_bytes: Vec<_> =
        run.nodes.iter().map(|node| node.is_adversary_at(0).then_some(0)).collect();
    let (mut sent_bytes, mut probed_bytes) = (0, 0);
    for record in run.records.iter().filter(|it| run.nodes[it.node].is_adversary_at(it.time_us)) {
        match record.event {
            Event::TrafficSampled(traffic) => {
                let previous = previous_bytes[record.node].replace(traffic.payload_sent_bytes);
                sent_bytes +=
                    previous.map_or(0, |it| traffic.payload_sent_bytes.saturating_sub(it));
            }
            Event::ProbeFinished { payload_bytes } => probed_bytes += payload_bytes,
            _ => {}
        }
    }
    sent_bytes.saturating_sub(probed_bytes)
}
