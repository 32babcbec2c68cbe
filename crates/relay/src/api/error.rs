//! Error responses.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use witness_client::types::ErrorBody;
use witness_protocol::{WaitingFor, WitnessState};

#[derive(Debug, thiserror::Error)]
#[error("{}", body.message)]
pub(super) struct ApiError {
    status: StatusCode,
    body: ErrorBody,
}

impl ApiError {
    /// Creates an error that is retryable if, and only if, `status` is a server error.
    pub(super) fn new(status: StatusCode, code: &str, message: impl Display) -> Self {
        let body = ErrorBody {
            code: code.to_owned(),
            message: message.to_string(),
            retryable: status.is_server_error(),
            state: None,
            signed: None,
            waiting_for: None,
            epoch: None,
        };
        Self { status, body }
    }

    pub(super) fn invalid_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub(super) fn conflict(code: &str, message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, code, message)
    }

    pub(super) fn storage_failed(message: impl Display) -> Self {
        Self::new(StatusCode::INSUFFICIENT_STORAGE, "storage_failed", message)
    }

    pub(super) fn stopping() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "stopping", "the relay is stopping")
    }

    pub(super) fn not_ready(waiting_for: WaitingFor) -> Self {
        let message = match waiting_for {
            WaitingFor::Schedule => "the relay is not ready: it needs PUT /v1/schedule",
            WaitingFor::Peers => {
                "the relay has not caught up: it needs a reply from a ready peer that has this turn, \
                 or from a majority of its peers; see `witness-relay peers`. Without peers it needs \
                 a roster, or network.standalone. If its data_directory was emptied or restored, and no \
                 public peer is ready, all of its peers and theirs must reply: start each missing \
                 relay, or remove it from the roster, network.peers and network.private_peers. Such a \
                 relay also signs at no height that is final at all of its ready peers. `witness-relay \
                 force-ready` lets it accept witnesses, but not sign"
            }
        };
        let mut error = Self::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", message);
        error.body.waiting_for = Some(waiting_for);
        error
    }

    /// The 404 for a block in `state`. `subject` is `witness` or `commitment`.
    pub(super) fn not_available(subject: &str, state: WitnessState) -> Self {
        let cause = describe_state(state);
        let message =
            format!("the {subject} is not available: the state is {state}, because {cause}");
        let error = Self::new(StatusCode::NOT_FOUND, &format!("{subject}_not_available"), message);
        error.with_state(state).with_retryable(!state.is_terminal())
    }

    pub(super) fn with_state(mut self, state: WitnessState) -> Self {
        self.body.state = Some(state);
        self
    }

    pub(super) fn with_retryable(mut self, retryable: bool) -> Self {
        self.body.retryable = retryable;
        self
    }

    pub(super) fn with_signed(mut self, signed: bool) -> Self {
        self.body.signed = Some(signed);
        self
    }
}

fn describe_state(state: WitnessState) -> &'static str {
    match state {
        WitnessState::AwaitingSchedule => "the schedule does not cover this height",
        WitnessState::AwaitingCommitment => {
            "no announcement of the scheduled producer has arrived for this height and block_hash"
        }
        WitnessState::AwaitingHeader => "POST /v1/headers has not named this block",
        WitnessState::Downloading => "chunks are missing",
        WitnessState::Available => "it arrived after the timeout",
        WitnessState::Unavailable => "no peer has the missing chunks so far",
        WitnessState::HeaderMismatch => "the header names another producer than the schedule",
        WitnessState::Descheduled => "a newer schedule has replaced the block's signer",
        WitnessState::Equivocated => "the producer signed two witnesses and neither is pinned",
        WitnessState::Pruned => "the height is final and the witness is no longer held",
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.status, Json(self.body)).into_response()
    }
}
