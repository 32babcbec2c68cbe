//! The name that separates the signatures of one chain from those of another.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A chain's name: 1 to [`ChainId::LEN_MAX`] bytes of UTF-8, compared byte for byte.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ChainId(Arc<str>);

/// A chain ID is empty or too long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("chain_id has {len} bytes: expected 1 to {}", ChainId::LEN_MAX)]
pub struct ChainIdError {
    /// The length of the rejected input, in bytes.
    pub len: usize,
}

impl ChainId {
    /// The greatest length in bytes. The signed message stores the length in one byte.
    pub const LEN_MAX: usize = 64;

    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

const _: () = assert!(ChainId::LEN_MAX <= u8::MAX as usize);

impl FromStr for ChainId {
    type Err = ChainIdError;

    fn from_str(text: &str) -> Result<Self, ChainIdError> {
        match text.len() {
            1..=Self::LEN_MAX => Ok(Self(text.into())),
            len => Err(ChainIdError { len }),
        }
    }
}

impl TryFrom<String> for ChainId {
    type Error = ChainIdError;

    fn try_from(text: String) -> Result<Self, ChainIdError> {
        text.parse()
    }
}

impl fmt::Display for ChainId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}
