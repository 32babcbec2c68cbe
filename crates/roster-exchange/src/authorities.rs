//! The keys that may sign a chain's roster.

use std::collections::BTreeSet;

use witness_commitment::{ChainId, DocumentKind, DocumentSignature, PublicKey, SecretKey};
use witness_peers::{ROSTER_SIGNATURES_MAX, Roster, RosterError};
use witness_wire::{RosterDigest, RosterOffer};

/// Without keys, which is the default, no roster is accepted from a peer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Authorities {
    keys: BTreeSet<PublicKey>,
    threshold: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuthoritiesError {
    #[error("roster_authorities has {0} keys: expected at most {ROSTER_SIGNATURES_MAX}")]
    KeyCount(usize),
    #[error(
        "roster_threshold is {threshold}: expected 1 to {key_count}, the number of distinct roster_authorities"
    )]
    Threshold { threshold: usize, key_count: usize },
}

impl Authorities {
    /// A roster needs signatures of `threshold` of `keys`: by default, of more than half.
    pub fn new(keys: &[PublicKey], threshold: Option<usize>) -> Result<Self, AuthoritiesError> {
        let keys: BTreeSet<_> = keys.iter().copied().collect();
        let key_count = keys.len();
        match threshold {
            _ if key_count > ROSTER_SIGNATURES_MAX => Err(AuthoritiesError::KeyCount(key_count)),
            Some(threshold) if !(1..=key_count).contains(&threshold) => {
                Err(AuthoritiesError::Threshold { threshold, key_count })
            }
            _ => Ok(Self { keys, threshold: threshold.unwrap_or(key_count / 2 + 1) }),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Checks a roster from the operator or the validator. An unsigned one is valid at this node
    /// only. One with signatures that peers would refuse is an error.
    pub fn check_local_roster(
        &self,
        chain_id: &ChainId,
        roster: &Roster,
    ) -> Result<(), RosterError> {
        if self.is_empty() || roster.signatures.is_empty() {
            return Ok(());
        }
        self.verify_offer(chain_id, &build_offer(roster), &[]).map(drop)
    }

    /// Returns the signatures to keep of `offer` and of the `known` ones for the same content, if
    /// enough are valid ones of authorities. Those of other keys fill the remaining room, because a
    /// peer may have other authorities. At most two signatures per authority are verified before
    /// the threshold is met, which bounds the work.
    pub(crate) fn verify_offer(
        &self,
        chain_id: &ChainId,
        offer: &RosterOffer,
        known: &[DocumentSignature],
    ) -> Result<Vec<DocumentSignature>, RosterError> {
        let payload = offer.digest.encode();
        let is_valid =
            |it: &&DocumentSignature| it.is_valid(DocumentKind::Roster, chain_id, &payload);
        let list_claims = |key: PublicKey| {
            let lists = [known, &offer.signatures].into_iter();
            lists.filter_map(move |list| list.iter().find(|it| it.signer == key))
        };
        let mut signatures: Vec<_> =
            self.keys.iter().filter_map(|key| list_claims(*key).find(is_valid)).copied().collect();
        let (valid_count, threshold) = (signatures.len(), self.threshold.max(1));
        if valid_count < threshold {
            let claim_count = self.keys.iter().filter_map(|key| list_claims(*key).next()).count();
            return Err(match claim_count > valid_count {
                true => RosterError::Unauthorized { valid_count, threshold },
                false => RosterError::MissingSignatures { valid_count, threshold },
            });
        }
        let mut signers = self.keys.clone();
        let others = (known.iter().chain(&offer.signatures))
            .filter(|it| signers.insert(it.signer))
            .take(ROSTER_SIGNATURES_MAX - valid_count)
            .filter(|it| known.contains(it) || is_valid(it));
        signatures.extend(others);
        Ok(signatures)
    }
}

pub(crate) fn build_digest(roster: &Roster) -> RosterDigest {
    let (content, content_hash) = roster.get_content();
    let content_len = content.len().try_into().unwrap_or(u32::MAX);
    RosterDigest { version: roster.version, content_len, content_hash }
}

pub(crate) fn build_offer(roster: &Roster) -> RosterOffer {
    RosterOffer { digest: build_digest(roster), signatures: roster.signatures.clone() }
}

/// Adds the signature of `key`, and removes the signatures that an edit has made invalid.
pub fn sign_roster(roster: &mut Roster, chain_id: &ChainId, key: &SecretKey) {
    let payload = build_offer(roster).digest.encode();
    let own = DocumentSignature::sign(DocumentKind::Roster, chain_id, &payload, key);
    let signatures = &mut roster.signatures;
    signatures.retain(|it| {
        it.signer != own.signer && it.is_valid(DocumentKind::Roster, chain_id, &payload)
    });
    signatures.push(own);
}
