//! Error responses.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use witness_client::history::SyncFailure;
use witness_client::types::ErrorBody;
use witness_commitment::Hash;
use witness_protocol::{ChainError, ScheduleError, WaitingFor, WitnessState};

use super::Cause;

#[derive(Debug, thiserror::Error)]
#[error("{}", body.message)]
pub(super) struct ApiError {
    status: StatusCode,
    body: ErrorBody,
}

impl ApiError {
    pub(super) fn new(cause: Cause, message: impl Display) -> Self {
        let (status, code, retryable) = cause.get_properties();
        let body = ErrorBody {
            code: code.to_owned(),
            message: message.to_string(),
            retryable,
            state: cause.get_state(),
            signed: None,
            waiting_for: None,
            epoch: None,
        };
        Self { status: StatusCode::from_u16(status).expect("the status has three digits"), body }
    }

    pub(super) fn invalid_request(message: impl Display) -> Self {
        Self::new(Cause::InvalidRequest, message)
    }

    pub(super) fn storage_failed(message: impl Display) -> Self {
        Self::new(Cause::StorageFailed, message)
    }

    pub(super) fn stopping() -> Self {
        Self::new(Cause::Stopping, "the relay is stopping")
    }

    pub(super) fn not_ready(waiting_for: WaitingFor) -> Self {
        let message = match waiting_for {
            WaitingFor::Schedule => "the relay is not ready: it needs PUT /v1/schedule",
            WaitingFor::Roster => {
                "the relay is not ready: it needs PUT /v1/chain, and a roster with the roster_version of that view: see the warnings of `witness-relay status`"
            }
            WaitingFor::Peers => {
                "the relay has not caught up: it needs a reply from a ready peer that has this turn, \
                 or from a majority of its peers, in which a banned one counts as down; see \
                 `witness-relay peers`. Without peers it needs a roster, or network.standalone. If its data_directory was emptied or restored, and no \
                 public peer is ready, all of its peers and theirs must reply: start each missing \
                 relay, or remove it from the roster, network.peers and network.private_peers. Such a \
                 relay also signs at no height that is final at all of its ready peers. `witness-relay \
                 force-ready` lets it accept witnesses, but not sign"
            }
        };
        let mut error = Self::new(Cause::NotReady, message);
        error.body.waiting_for = Some(waiting_for);
        error
    }

    pub(super) fn witness_not_available(state: WitnessState, rejected_root: Option<Hash>) -> Self {
        Self::new(
            Cause::WitnessNotAvailable(state),
            describe_state("witness", state, rejected_root),
        )
    }

    /// `oldest_height` is the lowest that the peers claim to hold.
    pub(super) fn range_not_available(
        height: u64,
        state: WitnessState,
        oldest_height: Option<u64>,
    ) -> Self {
        let mut message = describe_state(&format!("witness at height {height}"), state, None);
        let is_missing =
            matches!(state, WitnessState::AwaitingCommitment | WitnessState::Unavailable);
        if let Some(oldest_height) = oldest_height.filter(|it| is_missing && height < *it) {
            message += &format!(
                "; the oldest height at the relay's peers is {oldest_height}: start there, or import \
                 the witness at any node"
            );
        }
        Self::new(Cause::WitnessNotAvailable(state), message)
    }

    pub(super) fn into_sync_failure(self) -> SyncFailure {
        SyncFailure { status: self.status.as_u16(), error: self.body }
    }

    pub(super) fn commitment_not_available(
        state: WitnessState,
        rejected_root: Option<Hash>,
    ) -> Self {
        Self::new(
            Cause::CommitmentNotAvailable(state),
            describe_state("commitment", state, rejected_root),
        )
    }

    pub(super) fn with_signed(mut self, signed: bool) -> Self {
        self.body.signed = Some(signed);
        self
    }
}

impl From<ApiError> for crate::error::Error {
    fn from(error: ApiError) -> Self {
        let (_, stopping_code, _) = Cause::Stopping.get_properties();
        if error.body.code == stopping_code { Self::Stopped } else { Self::Api(error.body) }
    }
}

impl From<ChainError> for ApiError {
    fn from(error: ChainError) -> Self {
        let (cause, advice, epoch) = match error {
            ChainError::StaleEpoch { relay_epoch, .. } => {
                (Cause::StaleEpoch, ": the chain was rolled back since", Some(relay_epoch))
            }
            ChainError::UnknownEpoch { relay_epoch, .. } => {
                (Cause::UnknownEpoch, ": send PUT /v1/chain", Some(relay_epoch))
            }
            ChainError::FinalityAboveSchedule { .. } => {
                (Cause::FinalityAboveSchedule, ": correct it, or send its turn first", None)
            }
            ChainError::Schedule(ScheduleError::Conflict { .. }) => {
                (Cause::ScheduleConflict, "", None)
            }
            ChainError::Schedule(_) | ChainError::EpochTooLarge { .. } => {
                (Cause::InvalidRequest, "", None)
            }
        };
        let mut error = Self::new(cause, format_args!("{error}{advice}"));
        error.body.epoch = epoch;
        error
    }
}

fn describe_state(subject: &str, state: WitnessState, rejected_root: Option<Hash>) -> String {
    let rejection = rejected_root.map(|root| {
        format!("the producer has signed witness_root {root}, and the header has another")
    });
    let reason = match state {
        WitnessState::AwaitingSchedule => "the schedule does not cover this height",
        WitnessState::AwaitingCommitment => rejection.as_deref().unwrap_or(
            "no announcement of the scheduled producer has arrived for this height and block_hash",
        ),
        WitnessState::AwaitingHeader => "POST /v1/headers has not named this block",
        WitnessState::Downloading => "chunks are missing",
        WitnessState::Available => "it arrived after the timeout",
        WitnessState::Unavailable => "no peer has the missing chunks so far",
        WitnessState::HeaderMismatch => {
            "the header has another producer than the schedule, or another witness_root than the commitment"
        }
        WitnessState::Descheduled => "a newer schedule has replaced the block's signer",
        WitnessState::Equivocated => "the producer signed two witnesses and neither is pinned",
        WitnessState::Pruned => {
            "the height is final at this relay, which has no commitment for it: POST /v1/sync and \
             `witness-relay sync` fetch a witness of the last 131,072 final heights from the peers"
        }
    };
    format!("the {subject} is not available: the state is {state}, because {reason}")
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.status, Json(self.body)).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn embedded_call_that_races_the_shutdown_is_stopped() {
        assert_eq!(crate::Error::from(ApiError::stopping()), crate::Error::Stopped);
    }
}
