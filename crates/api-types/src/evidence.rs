//! Records of who sent or signed something wrong.

use serde::{Deserialize, Serialize};
use witness_commitment::{Announcement, ChainId, PublicKey, SignatureError, VerifiedAnnouncement};

/// Two signed commitments for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivocation {
    pub first: Announcement,
    pub second: Announcement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Positive and increasing, also across restarts, but not consecutive.
    pub id: u64,
    pub chain_id: ChainId,
    /// A producer key for `invalid_witness` and `equivocation`; otherwise a peer's identity.
    pub offender: PublicKey,
    /// True if [`Evidence::verify`] convinces a third party.
    pub is_proof: bool,
    #[serde(flatten)]
    pub offense: Offense,
}

/// Something that no honest node sends or signs. Slowness is deliberately absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Offense {
    InvalidChunk { commitment: Announcement, chunk_index: u32 },
    InvalidSignature { commitment: Announcement },
    MalformedFrame { reason: String },
    UnrequestedBytes { byte_count: u64 },
    InvalidWitness { commitment: Announcement },
    Equivocation(Equivocation),
}

impl Offense {
    /// Returns the `kind` of the JSON form.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::InvalidChunk { .. } => "invalid_chunk",
            Self::InvalidSignature { .. } => "invalid_signature",
            Self::MalformedFrame { .. } => "malformed_frame",
            Self::UnrequestedBytes { .. } => "unrequested_bytes",
            Self::InvalidWitness { .. } => "invalid_witness",
            Self::Equivocation(_) => "equivocation",
        }
    }
}

impl From<ProofError> for Offense {
    fn from(error: ProofError) -> Self {
        Self::MalformedFrame { reason: format!("the proof of equivocation is invalid: {error}") }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ProofError {
    #[error("evidence of kind {0} is a local observation and proves nothing to a third party")]
    NotProof(&'static str),
    #[error("the commitments differ in height, block_hash or producer")]
    DifferentBlocks,
    #[error("the commitments have the same witness_len and witness_root")]
    NoConflict,
    #[error("offender {offender} is not the signer {producer}")]
    WrongOffender { offender: PublicKey, producer: PublicKey },
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

/// Returns both sides of `proof` if they conflict and both signatures are valid.
pub fn verify_equivocation(
    proof: &Equivocation,
    chain_id: &ChainId,
) -> Result<[VerifiedAnnouncement; 2], ProofError> {
    let get_key = |Announcement { commitment: it, .. }| (it.height, it.block_hash, it.producer);
    if get_key(proof.first) != get_key(proof.second) {
        return Err(ProofError::DifferentBlocks);
    }
    if proof.first.commitment == proof.second.commitment {
        return Err(ProofError::NoConflict);
    }
    Ok([proof.first.verify(chain_id)?, proof.second.verify(chain_id)?])
}

impl Evidence {
    /// Checks offline that this item proves a fault of `offender`.
    pub fn verify(&self) -> Result<(), ProofError> {
        let Offense::Equivocation(equivocation) = &self.offense else {
            return Err(ProofError::NotProof(self.offense.get_kind()));
        };
        verify_equivocation(equivocation, &self.chain_id)?;
        let producer = equivocation.first.commitment.producer;
        if producer != self.offender {
            return Err(ProofError::WrongOffender { offender: self.offender, producer });
        }
        Ok(())
    }
}
