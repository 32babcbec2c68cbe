//! Converts the commitments, evidence and counters that a relay returns into history events.

use witness_commitment::{Commitment, PublicKey};
use witness_protocol::{Counters, Equivocation, Evidence, HostUsage, Offense, Timeline};
use witness_scenario::{CHAIN_ID, Plan};

use super::{BlockSequence, Content, Event, NodeIndex, TimelineSample, Traffic};

impl From<&Commitment> for Content {
    fn from(commitment: &Commitment) -> Self {
        Self { len: commitment.witness_len, root: commitment.witness_root.0 }
    }
}

impl From<Counters> for Traffic {
    fn from(counters: Counters) -> Self {
        Self {
            payload_received_bytes: counters.chunk_bytes_received,
            payload_sent_bytes: counters.chunk_bytes_sent,
            padding_received_bytes: counters.padding_bytes_received,
            padding_sent_bytes: counters.padding_bytes_sent,
            observer_sent_bytes: counters.observer_bytes_sent,
        }
    }
}

impl Event {
    /// `signer` is the node that owns `commitment.producer`.
    pub fn from_commitment(
        block: BlockSequence,
        commitment: &Commitment,
        signer: Option<NodeIndex>,
    ) -> Self {
        Self::CommitmentRead {
            block,
            height: commitment.height,
            signer,
            content: commitment.into(),
        }
    }

    /// The record's time must be `timeline.announced_at`.
    pub fn from_timeline(
        block: BlockSequence,
        timeline: &Timeline,
        host: Option<HostUsage>,
    ) -> Self {
        let get_offset_us = |time: Option<u64>| Some(time?.saturating_sub(timeline.announced_at));
        Self::TimelineSampled(Box::new(TimelineSample {
            block,
            persisted_us: get_offset_us(timeline.persisted_at),
            first_chunk_us: get_offset_us(timeline.first_chunk_at),
            ended_us: get_offset_us(timeline.get_end_time()),
            stall_count: timeline.stalls.len(),
            activity: timeline.activity,
            host,
        }))
    }

    /// `offender` is the node that owns `evidence.offender`.
    pub fn from_evidence(plan: &Plan, evidence: &Evidence, offender: Option<NodeIndex>) -> Self {
        let (announcement, is_proof) = match &evidence.offense {
            Offense::InvalidChunk { commitment, .. }
            | Offense::InvalidSignature { commitment }
            | Offense::InvalidWitness { commitment } => (Some(commitment), false),
            Offense::Equivocation(pair) => {
                (Some(&pair.first), is_conflict_signed_by(pair, evidence.offender))
            }
            Offense::MalformedFrame { .. } | Offense::UnrequestedBytes { .. } => (None, false),
        };
        let block = announcement.and_then(|announcement| {
            let block_hash = announcement.commitment.block_hash.0;
            plan.blocks.iter().position(|block| block.block_hash == block_hash)
        });
        let kind = evidence.offense.get_kind().to_owned();
        Self::EvidenceListed { kind, offender, block, is_proof }
    }
}

/// Does not call `Evidence::verify`, because a defect there would also pass the relay's own test.
fn is_conflict_signed_by(Equivocation { first, second }: &Equivocation, key: PublicKey) -> bool {
    let chain_id = CHAIN_ID.parse().expect("CHAIN_ID has a valid length");
    let (left, right) = (&first.commitment, &second.commitment);
    (left.height, left.block_hash) == (right.height, right.block_hash)
        && Content::from(left) != Content::from(right)
        && [first, second]
            .iter()
            .all(|side| side.commitment.producer == key && side.verify(&chain_id).is_ok())
}
