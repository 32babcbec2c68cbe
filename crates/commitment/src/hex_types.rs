//! Fixed-length byte strings whose text form is hexadecimal.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::secp256k1::PADDING_LEN;

/// Why a string is not a hash, key or signature. It never repeats the input, which may be secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HexError {
    /// The input contains a character other than `0-9`, `a-f` and `A-F`.
    #[error("invalid hexadecimal digit {character:?} at index {index}")]
    InvalidDigit {
        /// The first such character.
        character: char,
        /// Its index in the input, counting the `0x` prefix.
        index: usize,
    },
    /// The input has too few or too many digits.
    #[error("expected {expected} hexadecimal digits, found {actual}")]
    InvalidLength {
        /// The digit count of the type.
        expected: usize,
        /// The digit count of the input, without the `0x` prefix.
        actual: usize,
    },
}

/// Decodes exactly `N` bytes from digits in either case, with an optional `0x` or `0X` prefix.
pub(crate) fn decode_hex<const N: usize>(text: &str) -> Result<[u8; N], HexError> {
    let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X")).unwrap_or(text);
    if let Some((index, character)) = digits.char_indices().find(|(_, c)| !c.is_ascii_hexdigit()) {
        return Err(HexError::InvalidDigit { character, index: index + text.len() - digits.len() });
    }
    let mut bytes = [0; N];
    hex::decode_to_slice(digits, &mut bytes)
        .map_err(|_| HexError::InvalidLength { expected: 2 * N, actual: digits.len() })?;
    Ok(bytes)
}

/// Decodes a 32-byte key, or a 20-byte address after zeros.
fn decode_key(text: &str) -> Result<[u8; 32], HexError> {
    let Ok(address) = decode_hex::<{ 32 - PADDING_LEN }>(text) else { return decode_hex(text) };
    let mut padded = [0; 32];
    padded[PADDING_LEN..].copy_from_slice(&address);
    Ok(padded)
}

fn get_key_text_bytes(key: &PublicKey) -> &[u8] {
    key.get_address().unwrap_or(&key.0)
}

macro_rules! define_hex_type {
    ($(#[$attribute:meta])* $name:ident, $len:literal) => {
        define_hex_type!($(#[$attribute])* $name, $len, decode_hex, |value: &$name| value.0);
    };
    ($(#[$attribute:meta])* $name:ident, $len:literal, $decode:path, $get_text_bytes:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                // `pad` honors width and precision, so `{:.8}` prints a prefix.
                formatter.pad(&hex::encode($get_text_bytes(self)))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }

        impl FromStr for $name {
            type Err = HexError;

            fn from_str(text: &str) -> Result<Self, HexError> {
                $decode(text).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    };
}

define_hex_type! {
    /// A block hash or a witness root.
    Hash, 32
}

define_hex_type! {
    /// An Ed25519 public key, or a secp256k1 address after 12 zero bytes, which its text omits.
    /// Whether it is a valid curve point is checked at verification.
    PublicKey, 32, decode_key, get_key_text_bytes
}

define_hex_type! {
    /// An Ed25519 signature, or a compact secp256k1 signature.
    Signature, 64
}
