//! The ways in which a call of a [`crate::Relay`] can fail.

use witness_client::types::ErrorBody;

/// Why a call of a [`crate::Relay`] has failed.
///
/// After a failed publish, the block may be signed unless the error is [`Self::Api`] with `signed` false.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The running relay has refused the call, with the error of its HTTP API.
    #[error("{} ({})", .0.message, .0.code)]
    Api(ErrorBody),
    /// The relay or its HTTP API could not start, or the relay has stopped because of a panic or a
    /// damaged store. The text names the cause.
    #[error("{0}")]
    Failed(String),
    /// The relay was shut down before the call ended. The call may have taken effect.
    #[error("the relay was shut down")]
    Stopped,
    /// The relay has stopped, but a thread still waits for the disk, or a publish for its signer. Such a
    /// thread holds the file locks until it ends. Publish the same bytes again after the next start.
    #[error(
        "the relay has stopped, but a thread still waits for the disk, or a publish for its signer"
    )]
    StopTimeout,
}

impl Error {
    /// Returns whether the same call can succeed later, on the same handle.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Api(body) if body.retryable)
    }

    /// Returns the stable `code` of an [`Self::Api`] error.
    pub fn get_code(&self) -> Option<&str> {
        match self {
            Self::Api(body) => Some(&body.code),
            _ => None,
        }
    }

    pub(crate) fn from_failure(error: anyhow::Error) -> Self {
        Self::Failed(format!("{error:#}"))
    }
}
