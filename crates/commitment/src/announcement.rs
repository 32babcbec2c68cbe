//! Signing a commitment and verifying the signature.

use std::cell::Cell;
use std::ops::Deref;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::commitment::read_array;
use crate::{ChainId, Commitment, PublicKey, SecretKey, Signature, secp256k1};

/// The first bytes of every signed message, so that it is valid in no other protocol.
const DOMAIN_TAG: &[u8] = b"witness-relay commitment";

/// A commitment with a signature that has not been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    /// The signed content and its signer.
    #[serde(flatten)]
    pub commitment: Commitment,
    /// The signature of `commitment.producer` over the chain ID and the other fields.
    pub signature: Signature,
}

/// An announcement whose signature is valid for the chain ID that it was signed or verified with.
///
/// It does not say that the signer is scheduled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(transparent)]
pub struct VerifiedAnnouncement(Announcement);

/// Why an announcement's signature is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    /// The producer's key does not encode a curve point.
    #[error("producer {0} is not an Ed25519 public key")]
    InvalidPublicKey(PublicKey),
    /// The signature is for other content or another key, or fails the strict checks.
    #[error("signature is not valid for producer {0}, this commitment and this chain_id")]
    InvalidSignature(PublicKey),
}

impl Commitment {
    /// Signs the commitment for `chain_id`. The signature is deterministic.
    ///
    /// # Panics
    ///
    /// If `self.producer` is not the public key of `secret_key`.
    pub fn sign(&self, chain_id: &ChainId, secret_key: &SecretKey) -> VerifiedAnnouncement {
        assert_eq!(
            self.producer,
            secret_key.get_public_key(),
            "producer must be the public key of secret_key"
        );
        let signature = secret_key.sign_message(&self.encode_signed_message(chain_id));
        VerifiedAnnouncement(Announcement { commitment: *self, signature })
    }

    /// Returns the bytes that the producer signs.
    pub fn encode_signed_message(&self, chain_id: &ChainId) -> Vec<u8> {
        let chain_id = chain_id.as_str().as_bytes();
        [DOMAIN_TAG, &[Announcement::VERSION, chain_id.len() as u8], chain_id, &self.encode()]
            .concat()
    }
}

impl Announcement {
    /// The version of the signed message's layout.
    pub const VERSION: u8 = 1;

    /// The length of the binary encoding in bytes.
    pub const ENCODED_LEN: usize = Commitment::ENCODED_LEN + 64;

    /// Encodes the commitment and the signature. The chain ID is not included.
    pub fn encode(&self) -> [u8; Self::ENCODED_LEN] {
        let mut encoded = [0; Self::ENCODED_LEN];
        let (commitment, signature) = encoded.split_at_mut(Commitment::ENCODED_LEN);
        commitment.copy_from_slice(&self.commitment.encode());
        signature.copy_from_slice(&self.signature.0);
        encoded
    }

    /// Inverts [`Self::encode`]. Every input is the encoding of exactly one announcement.
    pub fn decode(encoded: &[u8; Self::ENCODED_LEN]) -> Self {
        let input = &mut &encoded[..];
        Self { commitment: Commitment::decode(input), signature: Signature(read_array(input)) }
    }

    /// Verifies the signature strictly: an unreduced scalar or a point of small order is invalid,
    /// and for a secp256k1 producer a high `s`.
    pub fn verify(&self, chain_id: &ChainId) -> Result<VerifiedAnnouncement, SignatureError> {
        VERIFICATION_COUNT.set(VERIFICATION_COUNT.get() + 1);
        let producer = self.commitment.producer;
        let message = self.commitment.encode_signed_message(chain_id);
        if producer.get_address().is_some() {
            return (secp256k1::recover_address(&message, &self.signature) == Some(producer))
                .then_some(VerifiedAnnouncement(*self))
                .ok_or(SignatureError::InvalidSignature(producer));
        }
        VerifyingKey::from_bytes(&producer.0)
            .map_err(|_| SignatureError::InvalidPublicKey(producer))?
            .verify_strict(&message, &ed25519_dalek::Signature::from_bytes(&self.signature.0))
            .map_err(|_| SignatureError::InvalidSignature(producer))?;
        Ok(VerifiedAnnouncement(*self))
    }

    /// Returns the number of calls of [`Self::verify`] on this thread, for tests that bound it.
    #[doc(hidden)]
    pub fn get_verification_count() -> u64 {
        VERIFICATION_COUNT.get()
    }
}

thread_local! {
    static VERIFICATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

impl Deref for VerifiedAnnouncement {
    type Target = Announcement;

    fn deref(&self) -> &Announcement {
        &self.0
    }
}
