//! Why a call fails. The cause alone determines an error's status, `code` and `retryable`.

use witness_protocol::{Verdict, WitnessState};

#[derive(Clone, Copy, Debug)]
pub(super) enum Cause {
    InvalidRequest,
    IncompleteBody,
    TooManyRosters,
    JsonTooLarge,
    EncodedBody,
    EmptyWitness,
    Unauthorized,
    Forbidden,
    /// The relay has the key, but its schedule does not name it at this height.
    NotScheduled,
    /// The relay lacks the key that would have to sign.
    MissingKey,
    WitnessNotAvailable(WitnessState),
    CommitmentNotAvailable(WitnessState),
    NoRoster,
    UnknownPath,
    MethodNotAllowed,
    UploadTimeout,
    StaleEpoch,
    UnknownEpoch,
    FinalityAboveSchedule,
    ScheduleConflict,
    RosterConflict,
    WitnessConflict,
    Equivocated,
    Finalized,
    HeightClosed,
    CommitmentConflict,
    NotEquivocated(WitnessState),
    /// A verdict has no root, and no read is on record.
    VerdictWithoutRead(WitnessState, Verdict),
    /// No commitment has a verdict's root.
    UnknownRoot(WitnessState),
    AmbiguousVerdict,
    BeyondRetention,
    /// A later request of the same `Request-Sequence` queue has arrived.
    Overtaken,
    InstanceChanged,
    WitnessTooLarge,
    NotReady,
    TooManyReads,
    TooManyReports,
    NoBufferSpace,
    SignerUnavailable,
    Stopping,
    StorageFailed,
}

impl Cause {
    pub(super) fn get_state(self) -> Option<WitnessState> {
        match self {
            Self::WitnessNotAvailable(state)
            | Self::CommitmentNotAvailable(state)
            | Self::NotEquivocated(state)
            | Self::VerdictWithoutRead(state, _)
            | Self::UnknownRoot(state) => Some(state),
            _ => None,
        }
    }

    /// Returns the status, `code` and `retryable`.
    ///
    /// An error is retryable if the relay only lacks something that can still arrive: a peer's message,
    /// a turn or header, the rest of a body, space or its signer. It is not if the request contradicts
    /// the relay's keys, limits or records.
    pub(super) fn get_properties(self) -> (u16, &'static str, bool) {
        use WitnessState::*;
        // A failover is a schedule and a header, in either order. So a mismatch of the two is pending.
        let is_pending = |state| !matches!(state, Equivocated | Pruned);
        match self {
            Self::InvalidRequest => (400, "invalid_request", false),
            Self::IncompleteBody | Self::TooManyRosters => (400, "invalid_request", true),
            Self::JsonTooLarge => (413, "invalid_request", false),
            Self::EncodedBody => (415, "invalid_request", false),
            Self::EmptyWitness => (400, "empty_witness", false),
            Self::Unauthorized => (401, "unauthorized", false),
            Self::Forbidden => (403, "forbidden", false),
            Self::NotScheduled => (403, "not_scheduled", true),
            Self::MissingKey => (403, "not_scheduled", false),
            Self::WitnessNotAvailable(state) => (404, "witness_not_available", is_pending(state)),
            Self::CommitmentNotAvailable(state) => {
                (404, "commitment_not_available", is_pending(state))
            }
            Self::NoRoster => (404, "no_roster", true),
            Self::UnknownPath => (404, "unknown_path", false),
            Self::MethodNotAllowed => (405, "method_not_allowed", false),
            Self::UploadTimeout => (408, "upload_timeout", true),
            Self::StaleEpoch => (409, "stale_epoch", false),
            Self::UnknownEpoch => (409, "unknown_epoch", true),
            Self::FinalityAboveSchedule => (409, "finality_above_schedule", false),
            Self::ScheduleConflict => (409, "schedule_conflict", false),
            Self::RosterConflict => (409, "roster_conflict", false),
            Self::WitnessConflict => (409, "witness_conflict", false),
            Self::Equivocated => (409, "equivocated", false),
            Self::Finalized => (409, "finalized", false),
            Self::HeightClosed => (409, "height_closed", false),
            Self::CommitmentConflict => (409, "commitment_conflict", false),
            Self::NotEquivocated(state) => (409, "not_equivocated", is_pending(state)),
            // Only a verdict that blames nobody can do without a read.
            Self::VerdictWithoutRead(state, verdict) => {
                (409, "witness_not_available", is_pending(state) && verdict != Verdict::Invalid)
            }
            Self::UnknownRoot(state) => {
                let may_lack_commitment = matches!(
                    state,
                    AwaitingSchedule | AwaitingCommitment | HeaderMismatch | Descheduled
                );
                (409, "witness_not_available", may_lack_commitment)
            }
            Self::AmbiguousVerdict => (409, "ambiguous_verdict", false),
            Self::BeyondRetention => (409, "beyond_retention", false),
            Self::Overtaken => (409, "overtaken", false),
            Self::InstanceChanged => (412, "instance_changed", true),
            Self::WitnessTooLarge => (413, "witness_too_large", false),
            Self::NotReady => (503, "not_ready", true),
            Self::TooManyReads => (503, "too_many_reads", true),
            Self::TooManyReports => (503, "too_many_reports", true),
            Self::NoBufferSpace => (503, "no_buffer_space", true),
            Self::SignerUnavailable => (503, "signer_unavailable", true),
            Self::Stopping => (503, "stopping", true),
            Self::StorageFailed => (507, "storage_failed", true),
        }
    }
}
