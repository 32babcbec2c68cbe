//! Request and response bodies of the validator API. The server uses the same types.

use serde::{Deserialize, Serialize};
pub use witness_api_types::{
    Activity, ChainView, Counters, Evidence, Flow, Header, HistoryReport, HostUsage, Offense,
    PeerInfo, PeerLabel, PostedHeader, Roster, RosterNode, ScheduleUpdate, Timeline, Timestamp,
    Turn, Verdict, VersionedTurn, WaitingFor, Waits, WitnessState, is_layout_control,
};
pub use witness_commitment::{Announcement, ChainId, Commitment, Hash, PublicKey, Signature};

/// The response header that identifies one run of a relay process.
pub const INSTANCE_HEADER: &str = "relay-instance";
/// The request header that makes every process with another `Relay-Instance` refuse the request.
pub const EXPECTED_INSTANCE_HEADER: &str = "if-relay-instance";
/// The request header with a [`RequestSequence`].
pub const SEQUENCE_HEADER: &str = "request-sequence";
/// The response header with the relay's highest roster version. It is absent without a roster.
pub const ROSTER_VERSION_HEADER: &str = "relay-roster-version";
/// The response header that carries the BLAKE3 hash of a witness.
pub const WITNESS_ROOT_HEADER: &str = "witness-root";
/// The response header with the block of a witness, as `HEIGHT/BLOCK_HASH`.
pub const WITNESS_BLOCK_HEADER: &str = "witness-block";
/// The response header with the key that has signed a witness.
pub const WITNESS_PRODUCER_HEADER: &str = "witness-producer";
/// The content type of a read whose witness goes to a shared buffer.
pub const PROGRESS_CONTENT_TYPE: &str = "application/x-witness-progress";
/// The response header with that buffer's next ticket.
pub const BUFFER_TICKET_HEADER: &str = "buffer-ticket";
/// The response header with the length of a witness that goes to a shared buffer.
pub const WITNESS_LENGTH_HEADER: &str = "witness-length";

/// The position of a request in a queue whose requests must take effect in order. Its text is
/// `QUEUE_ID/NUMBER`. A relay ends a request as soon as it has seen a higher `number` of that queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestSequence {
    pub queue_id: u64,
    pub number: u64,
}

impl std::fmt::Display for RequestSequence {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.queue_id, self.number)
    }
}

impl std::str::FromStr for RequestSequence {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(queue_id, number)| (queue_id.parse(), number.parse())) {
            Some((Ok(queue_id), Ok(number))) => Ok(Self { queue_id, number }),
            _ => {
                Err("Request-Sequence is not QUEUE_ID/NUMBER, with two decimal integers below 2^64")
            }
        }
    }
}

/// The body of `POST /v1/peers/ban` and `POST /v1/peers/unban`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BanRequest {
    /// An identity, its first 8 or more digits, or the `name` of a roster entry.
    pub peer: String,
}

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorBody {
    /// A stable identifier in snake case.
    pub code: String,
    pub message: String,
    /// Whether to repeat the same request: the relay only lacks something that can still arrive.
    pub retryable: bool,
    /// Why a witness or a commitment is not available.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<WitnessState>,
    /// After a failed publish: false only if the relay has caught up, and knows of no signature for
    /// the block. If true, publish only the same bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed: Option<bool>,
    /// What a relay that is not ready lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<WaitingFor>,
    /// The relay's epoch, with `stale_epoch` and `unknown_epoch`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
}

/// A block's commitment and the state of its witness: the result of a publish or a lookup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitmentBody {
    /// The version of the signed layout, [`Announcement::VERSION`].
    pub version: u8,
    pub chain_id: ChainId,
    #[serde(flatten)]
    pub announcement: Announcement,
    pub state: WitnessState,
}

/// The body of `PUT /v1/chain`: the fields of a [`ChainView`], and headers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainRequest {
    pub epoch: u64,
    pub turns: Vec<VersionedTurn>,
    pub finalized_height: Option<u64>,
    pub roster_version: Option<u64>,
    /// Their roots apply before the view lets the relay accept a witness.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub headers: Vec<PostedHeader>,
}

/// The result of `GET` and `PUT /v1/chain`: the relay's view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChainBody {
    #[serde(flatten)]
    pub view: ChainView,
    /// As in [`ScheduleBody`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub not_applied: Vec<VersionedTurn>,
}

/// The body of `GET /v1/schedule`: the merge of all updates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduleBody {
    /// The highest version among `turns`, or 0 if there is none.
    pub version: u64,
    pub turns: Vec<VersionedTurn>,
    /// After a `PUT`: the turns that stay in force against it, because they have a higher version
    /// and another producer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub not_applied: Vec<VersionedTurn>,
}

/// The result of `PUT /v1/roster`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterResult {
    /// The highest version that the relay now has.
    pub version: u64,
    /// Whether a higher version keeps the roster from taking effect.
    superseded: Option<bool>,
}

impl RosterResult {
    pub fn new(version: u64, is_superseded: bool) -> Self {
        Self { version, superseded: Some(is_superseded) }
    }

    /// Returns true if the roster with `applied_version` is ignored. A relay that has not been
    /// restarted since its upgrade may report only its highest version.
    pub fn is_superseded(&self, applied_version: u64) -> bool {
        self.superseded.unwrap_or(self.version > applied_version)
    }
}

/// One item of `GET /v1/timeline/{height}`. Every time is in microseconds since the Unix epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimelineBody {
    #[serde(flatten)]
    pub timeline: Timeline,
    /// When a client first asked for the witness.
    pub read_started_at: Option<Timestamp>,
    /// When the last byte was first written to a client.
    pub read_completed_at: Option<Timestamp>,
    /// The relay's own pauses while it waited for this block.
    #[serde(default)]
    pub pauses: Vec<Pause>,
    /// `None` without `/proc`, or if no sample has been taken since the announcement.
    #[serde(default)]
    pub host: Option<HostUsage>,
}

/// A time during which the relay's process did not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pause {
    pub started_at: Timestamp,
    pub duration_us: u64,
}

/// The body of `POST /v1/buffers`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BufferRequest {
    /// Random bytes, which name the client's socket.
    pub socket_id: Hash,
}

impl BufferRequest {
    /// Returns the abstract address of the Unix socket on which the client listens.
    pub fn format_address(&self) -> String {
        format!("\0witness-buffer-{}", self.socket_id)
    }
}

/// The result of `POST /v1/buffers`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferBody {
    pub ticket: Hash,
}

/// The body of `PUT /v1/finalized`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalizedBody {
    pub height: u64,
}

/// The body of `PUT /v1/commitments/{block}`.
pub type PinBody = witness_api_types::Pin;

/// The body of `POST /v1/witnesses/{block}/verdict`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VerdictBody {
    pub result: Verdict,
    /// The root of the bytes that were executed. By default, of those that the relay has delivered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness_root: Option<Hash>,
}

/// The body of `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The relay's software version.
    pub version: String,
    /// The abbreviated hash of the commit that was built, or "unknown".
    #[serde(default)]
    pub commit: String,
    pub chain_id: ChainId,
    pub identity: PublicKey,
    /// The public keys with which this relay can sign.
    pub producers: Vec<PublicKey>,
    pub ready: bool,
    /// What the relay lacks while it is not ready. `None` if it lacks only a usable signer.
    pub waiting_for: Option<WaitingFor>,
    pub finalized_height: Option<u64>,
    /// The epoch of the chain view.
    #[serde(default)]
    pub epoch: u64,
    /// The height of the latest new header. It decreases after a reorg.
    pub header_height: Option<u64>,
    /// The chain's height, from headers or, after 10 s without one, from the latest live witness.
    pub tip_height: Option<u64>,
    pub schedule_last_height: Option<u64>,
    pub roster_version: Option<u64>,
    /// The hash of the roster with that version, without its signatures.
    pub roster_hash: Option<Hash>,
    /// The version that applies to the next block. It is lower while a roster is pending.
    pub active_roster_version: Option<u64>,
    pub connected_peer_count: usize,
    #[serde(flatten)]
    pub history: HistoryReport,
    pub uptime_s: u64,
    /// The Unix time of the start in microseconds, or 0 for an earlier release.
    #[serde(default)]
    pub started_at: Timestamp,
    /// Conditions that cost latency or availability, each with its fix.
    pub warnings: Vec<String>,
    pub counters: Counters,
}

/// The data of a `state` event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StateChange {
    pub height: u64,
    pub block_hash: Hash,
    pub state: WitnessState,
}

/// One server-sent event of `GET /v1/events`. `event` and `data` are its fields of the same names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", content = "data", rename_all = "snake_case")]
pub enum RelayEvent {
    Commitment(Box<CommitmentBody>),
    State(StateChange),
    Evidence(Box<Evidence>),
    /// Events were lost, or evidence was withdrawn: query the blocks and the evidence of interest.
    Gap {},
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roster_result_needs_only_the_version() {
        let result: RosterResult = serde_json::from_str(r#"{"version": 3}"#).unwrap();
        assert_eq!([2, 3].map(|version| result.is_superseded(version)), [true, false]);
    }
}
