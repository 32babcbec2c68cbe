//! Producers that are named by a secp256k1 address, as on Ethereum.
//!
//! The address fills the last 20 bytes of a [`PublicKey`], after zeros. Finding an Ed25519 key of
//! that form would take about 2^96 operations, and it would be verified as an address anyway.

use k256::ecdsa::{self, RecoveryId, SigningKey, VerifyingKey};
use sha3::{Digest, Keccak256};

use crate::{PublicKey, Signature};

/// The zero bytes before an address.
pub(crate) const PADDING_LEN: usize = 12;

/// The top bit of a low `s` is free, so it carries the parity of the nonce point's y (EIP-2098).
const PARITY_INDEX: usize = 32;
const PARITY_MASK: u8 = 0x80;

impl PublicKey {
    /// Returns the 20-byte address if this names a secp256k1 key.
    pub fn get_address(&self) -> Option<&[u8]> {
        self.0.strip_prefix(&[0; PADDING_LEN])
    }
}

pub(crate) fn compute_address(key: &VerifyingKey) -> PublicKey {
    let mut padded: [u8; 32] =
        Keccak256::digest(&key.to_encoded_point(false).as_bytes()[1..]).into();
    padded[..PADDING_LEN].fill(0);
    PublicKey(padded)
}

/// Signs the Keccak-256 hash of `message`, with the nonce of RFC 6979 and a low `s`.
pub(crate) fn sign_message(key: &SigningKey, message: &[u8]) -> Signature {
    let (signature, recovery_id) = (key.sign_prehash_recoverable(&Keccak256::digest(message)))
        .expect("r or s is zero with negligible probability");
    let mut bytes: [u8; 64] = signature.to_bytes().into();
    bytes[PARITY_INDEX] |= u8::from(recovery_id.is_y_odd()) * PARITY_MASK;
    Signature(bytes)
}

/// Returns the address that signed `message`, or `None` for a high `s` or values out of range.
pub(crate) fn recover_address(message: &[u8], signature: &Signature) -> Option<PublicKey> {
    let mut bytes = signature.0;
    let recovery_id = RecoveryId::new(bytes[PARITY_INDEX] & PARITY_MASK != 0, false);
    bytes[PARITY_INDEX] &= !PARITY_MASK;
    let signature = ecdsa::Signature::from_slice(&bytes).ok()?;
    if signature.normalize_s().is_some() {
        return None;
    }
    let key =
        VerifyingKey::recover_from_prehash(&Keccak256::digest(message), &signature, recovery_id);
    key.ok().as_ref().map(compute_address)
}
