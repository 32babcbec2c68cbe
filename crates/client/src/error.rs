//! The ways in which a call can fail.

use std::time::Duration;

use crate::types::{ErrorBody, WitnessState};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The URL, the token or the witness's source cannot form a request.
    #[error("{0}")]
    InvalidArgument(String),
    /// The relay is unreachable, also for a proxy, or closed the connection. The request may have
    /// taken effect.
    #[error("the connection to the relay failed")]
    Connection(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// The relay sent nothing for this long. The request may have taken effect.
    #[error("the relay did not respond within {0:?}")]
    Timeout(Duration),
    /// The relay answered with an error.
    #[error("{} (HTTP {status}, {})", body.message, body.code)]
    Api { status: u16, body: ErrorBody },
    /// The response does not follow the API.
    #[error("invalid response from the relay: {0}")]
    InvalidResponse(String),
}

impl Error {
    /// Returns whether the same call can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Connection(_) | Self::Timeout(_) => true,
            Self::Api { body, .. } => body.retryable,
            Self::InvalidArgument(_) | Self::InvalidResponse(_) => false,
        }
    }

    /// Returns the HTTP status, if the relay answered with an error.
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Api { status, .. } => Some(*status),
            _ => None,
        }
    }

    /// Returns why the witness or commitment is not available, if that is the error.
    pub fn state(&self) -> Option<WitnessState> {
        match self {
            Self::Api { body, .. } => body.state,
            _ => None,
        }
    }

    pub(crate) fn connection(source: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self::Connection(Box::new(source))
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        Self::InvalidResponse(error.to_string())
    }
}
