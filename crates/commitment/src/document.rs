//! Ed25519 signatures over rosters, addresses and summaries, which are valid for one kind and one chain.

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::{ChainId, PublicKey, SecretKey, Signature};

/// What a signed payload describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentKind {
    /// A roster, signed by an authority of the chain.
    Roster,
    /// A node's address, signed by its identity.
    Address,
    /// A node's summary of its recent blocks, signed by its identity.
    Summary,
}

impl DocumentKind {
    /// The version of the signed message's layout.
    const VERSION: u8 = 1;

    fn encode_signed_message(self, chain_id: &ChainId, payload: &[u8]) -> Vec<u8> {
        let domain_tag: &[u8] = match self {
            Self::Roster => b"witness-relay roster",
            Self::Address => b"witness-relay address",
            Self::Summary => b"witness-relay summary",
        };
        let chain_id = chain_id.as_str().as_bytes();
        [domain_tag, &[Self::VERSION, chain_id.len() as u8], chain_id, payload].concat()
    }
}

/// A signature that has not been checked, with the key that claims it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DocumentSignature {
    /// The key that verifies `signature`.
    pub signer: PublicKey,
    /// Covers the kind, the chain ID and the payload.
    pub signature: Signature,
}

impl DocumentSignature {
    /// Signs `payload`. The signature is deterministic.
    pub fn sign(kind: DocumentKind, chain_id: &ChainId, payload: &[u8], key: &SecretKey) -> Self {
        let signature = key.sign_message(&kind.encode_signed_message(chain_id, payload));
        Self { signer: key.get_public_key(), signature }
    }

    /// Returns true if this is `signer`'s signature of `payload`, under strict verification.
    pub fn is_valid(&self, kind: DocumentKind, chain_id: &ChainId, payload: &[u8]) -> bool {
        let message = kind.encode_signed_message(chain_id, payload);
        let signature = ed25519_dalek::Signature::from_bytes(&self.signature.0);
        VerifyingKey::from_bytes(&self.signer.0)
            .is_ok_and(|key| key.verify_strict(&message, &signature).is_ok())
    }
}
