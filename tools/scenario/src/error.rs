//! The error type of this crate.

use std::path::PathBuf;

/// Why a scenario cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read scenario file {}", path.display())]
    Read { path: PathBuf, source: std::io::Error },
    #[error("invalid scenario: {0}")]
    Syntax(String),
    #[error("invalid scenario: {key}: {reason}")]
    Value { key: String, reason: String },
}

impl ScenarioError {
    pub(crate) fn new(key: impl Into<String>, reason: impl Into<String>) -> Self {
        Self::Value { key: key.into(), reason: reason.into() }
    }
}

/// Returns a [`ScenarioError::Value`] for `key` unless the condition holds.
macro_rules! require {
    ($condition:expr, $key:expr, $($reason:tt)+) => {{
        let is_valid: bool = $condition;
        if !is_valid {
            return Err($crate::ScenarioError::new($key, format!($($reason)+)));
        }
    }};
}
pub(crate) use require;
