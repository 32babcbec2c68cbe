//! The private half of a producer key or a node identity.

use std::fmt;
use std::str::FromStr;

use ed25519_dalek::{Signer, SigningKey};

use crate::hex_types::decode_hex;
use crate::{HexError, PublicKey, Signature, secp256k1};

/// Precedes the digits of a secp256k1 key in its text form.
const SECP256K1_PREFIX: &str = "secp256k1:";

/// An Ed25519 or secp256k1 secret key. It is zeroed on drop, and `Debug` prints only the public key.
#[derive(Clone)]
pub struct SecretKey(Scheme);

#[derive(Clone)]
enum Scheme {
    Ed25519(SigningKey),
    Secp256k1(k256::ecdsa::SigningKey),
}

/// Why text or bytes are not a secret key. It never repeats the input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SecretKeyError {
    /// The text does not have 32 bytes in hexadecimal.
    #[error(transparent)]
    Hex(#[from] HexError),
    /// The bytes are not a secp256k1 scalar.
    #[error("a secp256k1 key must be above 0 and below the group order")]
    OutOfRange,
}

impl SecretKey {
    /// Derives an Ed25519 key from its 32-byte seed (RFC 8032). Every seed is valid.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self(Scheme::Ed25519(SigningKey::from_bytes(&seed)))
    }

    /// Creates a secp256k1 key from its big-endian scalar. Only a producer can have one.
    pub fn from_secp256k1_bytes(scalar: [u8; 32]) -> Result<Self, SecretKeyError> {
        let key = k256::ecdsa::SigningKey::from_slice(&scalar);
        key.map(|key| Self(Scheme::Secp256k1(key))).map_err(|_| SecretKeyError::OutOfRange)
    }

    /// Returns the Ed25519 seed, or the secp256k1 scalar.
    pub fn to_bytes(&self) -> [u8; 32] {
        match &self.0 {
            Scheme::Ed25519(key) => key.to_bytes(),
            Scheme::Secp256k1(key) => key.to_bytes().into(),
        }
    }

    /// Returns the text that [`FromStr`] parses. It is the secret.
    pub fn format_secret(&self) -> String {
        let prefix = if matches!(self.0, Scheme::Secp256k1(_)) { SECP256K1_PREFIX } else { "" };
        format!("{prefix}{}", hex::encode(self.to_bytes()))
    }

    /// Returns the key or the address that verifies this key's signatures.
    pub fn get_public_key(&self) -> PublicKey {
        match &self.0 {
            Scheme::Ed25519(key) => PublicKey(key.verifying_key().to_bytes()),
            Scheme::Secp256k1(key) => secp256k1::compute_address(key.verifying_key()),
        }
    }

    pub(crate) fn sign_message(&self, message: &[u8]) -> Signature {
        match &self.0 {
            Scheme::Ed25519(key) => Signature(key.sign(message).to_bytes()),
            Scheme::Secp256k1(key) => secp256k1::sign_message(key, message),
        }
    }
}

/// Parses an Ed25519 seed from hexadecimal, or a secp256k1 scalar after `secp256k1:`.
impl FromStr for SecretKey {
    type Err = SecretKeyError;

    fn from_str(text: &str) -> Result<Self, SecretKeyError> {
        match text.split_at_checked(SECP256K1_PREFIX.len()) {
            Some((prefix, digits)) if prefix.eq_ignore_ascii_case(SECP256K1_PREFIX) => {
                Self::from_secp256k1_bytes(decode_hex(digits.trim_start())?)
            }
            _ => Ok(Self::from_bytes(decode_hex(text)?)),
        }
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SecretKey")
            .field("public_key", &self.get_public_key())
            .finish_non_exhaustive()
    }
}
