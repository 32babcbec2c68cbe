//! Fixed-length byte strings whose text form is hexadecimal.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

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

macro_rules! define_hex_type {
    ($(#[$attribute:meta])* $name:ident, $len:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                // `pad` honors width and precision, so `{:.8}` prints a prefix.
                formatter.pad(&hex::encode(self.0))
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
                decode_hex(text).map(Self)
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
    /// An Ed25519 public key. Whether it is a valid curve point is checked at verification.
    PublicKey, 32
}

define_hex_type! {
    /// An Ed25519 signature.
    Signature, 64
}
