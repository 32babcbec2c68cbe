//! The ways in which a call can fail.

use std::time::Duration;

use witness_api_types::{ChainError, ScheduleError};

use crate::types::{ErrorBody, Hash, PublicKey, WitnessState};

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

    /// Returns the stable `code`, if the relay answered with an error.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Api { body, .. } => Some(&body.code),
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

    /// Returns the error that a relay would give, for a session that knows the answer itself. Like the
    /// relay's, only a 412 is retryable.
    pub(crate) fn create_api(status: u16, code: &str, message: impl ToString) -> Self {
        let (code, message, retryable) = (code.to_owned(), message.to_string(), status == 412);
        let (state, signed, waiting_for, epoch) = Default::default();
        let body = ErrorBody { code, message, retryable, state, signed, waiting_for, epoch };
        Self::Api { status, body }
    }

    /// Returns the relay's error for a publish of other bytes than those of `signed_root`.
    pub(crate) fn create_publish_conflict(signed_root: Hash) -> Self {
        let message = format!("the producer has signed witness_root {signed_root} for this block");
        let mut error = Self::create_api(409, "witness_conflict", message);
        if let Self::Api { body, .. } = &mut error {
            body.signed = Some(true);
        }
        error
    }

    /// Returns the error for a witness of another producer than its header names.
    pub(crate) fn create_producer_mismatch(expected: PublicKey, actual: PublicKey) -> Self {
        let message = format!("the witness is that of {actual}, but its header names {expected}");
        let mut error = Self::create_api(404, "witness_not_available", message);
        if let Self::Api { body, .. } = &mut error {
            (body.retryable, body.state) = (true, Some(WitnessState::HeaderMismatch));
        }
        error
    }

    /// Returns an error after which a session repeats its attempt at once.
    pub(crate) fn create_retry(message: &str) -> Self {
        Self::create_api(412, "instance_changed", message)
    }
}

/// A clone keeps only the text of a connection's error.
impl Clone for Error {
    fn clone(&self) -> Self {
        match self {
            Self::InvalidArgument(message) => Self::InvalidArgument(message.clone()),
            Self::Connection(source) => Self::Connection(source.to_string().into()),
            Self::Timeout(timeout) => Self::Timeout(*timeout),
            Self::Api { status, body } => Self::Api { status: *status, body: body.clone() },
            Self::InvalidResponse(message) => Self::InvalidResponse(message.clone()),
        }
    }
}

impl From<ChainError> for Error {
    fn from(error: ChainError) -> Self {
        let (status, code) = match error {
            ChainError::StaleEpoch { epoch, relay_epoch: session_epoch } => {
                let message = format!("epoch {epoch} is below the session's epoch {session_epoch}");
                return Self::create_api(409, "stale_epoch", message);
            }
            ChainError::FinalityAboveSchedule { .. } => (409, "finality_above_schedule"),
            ChainError::Schedule(ScheduleError::Conflict { .. }) => (409, "schedule_conflict"),
            _ => (400, "invalid_request"),
        };
        Self::create_api(status, code, error)
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        Self::InvalidResponse(error.to_string())
    }
}
