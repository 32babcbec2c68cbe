//! Converts the commitments, evidence and counters that a relay returns into history events.

use witness_commitment::{Commitment, PublicKey};
use witness_protocol::{Counters, Equivocation, Evidence, Offense};
use witness_scenario::{CHAIN_ID, Plan};

use super::{BlockSequence, Content, Event, NodeIndex, Traffic};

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
