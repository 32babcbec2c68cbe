//! The vocabulary of a history. Every backend records the same events.

use std::fmt;

use serde::{Deserialize, Serialize};
use witness_protocol::{Activity, HostUsage};

/// The index of a node in the scenario.
pub type NodeIndex = usize;
/// The index of a block in `Plan::blocks`. The two blocks of a failover differ in it.
pub type BlockSequence = usize;

/// One observation about one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds since the planned start of the first publish; negative during startup.
    pub time_us: i64,
    /// The node that was called, probed, sampled or faulted.
    pub node: NodeIndex,
    pub event: Event,
}

/// Identifies the bytes of a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Content {
    pub len: u64,
    /// The BLAKE3 hash. A simulation uses the root that stands for its symbolic bytes.
    #[serde(with = "hex")]
    pub root: [u8; 32],
}

impl fmt::Display for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes with root {}", self.len, hex::encode(&self.root[..8]))
    }
}

/// What happened at a node. The time of an API call is its start unless stated otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The relay process was started, also after a crash. Cumulative counters restart at 0.
    ProcessStarted,
    /// The larger of the relay's two witness caches. Without this record it counts as unlimited.
    CacheConfigured { capacity_mib: u64 },
    /// The backend killed the relay process, for a crash fault or `crash_after_publish`.
    ProcessKilled,
    /// The relay process ended although the backend had not stopped it.
    ProcessExited { status: String },
    /// The fault or adversary `Plan::disruptions[disruption_index]` took effect at this node.
    DisruptionStarted { disruption_index: usize },
    /// That fault was lifted. A disruption without an end has no such record.
    DisruptionEnded { disruption_index: usize },
    /// The backend stopped observing this node. A history without this record is incomplete.
    RunFinished,
    /// This host's clock minus host 0's clock; it applies to every record of the same file.
    ClockMeasured { offset_us: i64, uncertainty_us: i64 },

    /// The validator gave its relay the schedule update with this `version`.
    ScheduleSubmitted { version: u64 },
    /// The validator gave its relay the roster with this `version`.
    RosterSubmitted { version: u64 },
    /// At the end of the run, a client begins to read each of the node's own witnesses above the
    /// height that its validator has finalized.
    AuditStarted { finalized_height: u64 },
    /// The validator gave its relay the block's header. Recorded again after a restart.
    HeaderSubmitted { block: BlockSequence },
    /// The producer's validator began to publish. The backend computes `content` from the bytes.
    /// An equivocation has two such records; a bogus commitment has the content that it signs.
    PublishStarted { block: BlockSequence, content: Content },
    /// The publish call returned, with `error` unless it succeeded.
    PublishFinished { block: BlockSequence, error: Option<String> },
    /// The relay held every chunk of the witness, whether or not it had the header.
    WitnessHeld { block: BlockSequence },
    /// A client received the last byte of a complete witness at this time. The backend computes
    /// `content` from the received bytes, never from a response header.
    WitnessRead { block: BlockSequence, client: Client, content: Content },
    /// A read ended without the witness. `reason` is the relay's `state` or the transport error.
    ReadFailed { block: BlockSequence, client: Client, reason: String },
    /// The relay accepted a commitment to `content` for the block's hash at `height`. `signer` is
    /// the node that owns the signing key, and `None` if no node of the scenario does.
    CommitmentRead {
        block: BlockSequence,
        height: u64,
        signer: Option<NodeIndex>,
        content: Content,
    },
    /// This node received a valid chunk from the block's producer. Only the simulator sees chunks,
    /// and it records those of a producer that is planned to crash.
    ChunkUploaded { block: BlockSequence, chunk_index: u32 },
    /// The validator reported the result of executing the witness, and the relay accepted the call.
    VerdictSubmitted { block: BlockSequence, is_valid: bool },
    /// This node served chunks under a commitment to `content`, and each was compared with the
    /// published bytes: by the probing peer, or by the simulator, which sees every chunk.
    ChunksServed {
        block: BlockSequence,
        content: Content,
        matching_count: u32,
        mismatching_count: u32,
    },
    /// The probing peer received this much payload, which is no traffic between nodes.
    ProbeFinished { payload_bytes: u64 },

    /// An item of the relay's evidence list; each is recorded once. `offender` is the node that
    /// owns the blamed identity or producer key, and `None` if no node of the scenario does.
    /// `is_proof`: the item has two conflicting commitments, each with the offender's signature.
    EvidenceListed {
        kind: String,
        offender: Option<NodeIndex>,
        block: Option<BlockSequence>,
        is_proof: bool,
    },
    /// The relay's `penalty_count` for `peer` rose to this value. `None` is the probing peer.
    PeerPenalized { peer: Option<NodeIndex>, penalty_count: u64 },
    /// Sampled about once per block on real processes, and at least before a kill and at the end.
    TrafficSampled(Traffic),
    /// Sampled about once per block on real processes. A simulation has none.
    ResourcesSampled(Resources),
    /// What the relay reports about a block that it learned of at this time. A later sample of the
    /// same process replaces an earlier one. No check uses it.
    TimelineSampled(Box<TimelineSample>),
    /// This flooder has written `byte_count` invalid or useless bytes to `target` so far, over
    /// `connection_count` connections. The count includes bytes that stayed in socket buffers.
    FloodSent { target: NodeIndex, byte_count: u64, connection_count: u64 },
    /// This node's process has read `byte_count` invalid or useless bytes from `peer` so far,
    /// reconnects included. Sampled every few seconds for each peer whose count has changed.
    FloodRead { peer: NodeIndex, byte_count: u64 },
    /// Like `FloodRead`, but counted from the frames that the process took from its sockets, without
    /// the relay's counters.
    FloodObserved { peer: NodeIndex, byte_count: u64 },
}

/// The API client that made a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Client {
    /// The node's validator, whose first read of a block determines the latency.
    Validator,
    /// One of the scenario's `readers`.
    Reader,
    /// One of the scenario's `history.syncs`.
    Sync,
}

/// A relay's timeline of one block. Times count from the announcement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineSample {
    pub block: BlockSequence,
    pub persisted_us: Option<u64>,
    pub first_chunk_us: Option<u64>,
    /// The producer's first copy, or another node's last chunk.
    pub ended_us: Option<u64>,
    pub stall_count: usize,
    pub activity: Option<Activity>,
    pub host: Option<HostUsage>,
}

/// Peer traffic since the process started. Payload is chunk data, duplicates included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub payload_received_bytes: u64,
    pub payload_sent_bytes: u64,
    pub padding_received_bytes: u64,
    pub padding_sent_bytes: u64,
    /// The part of `payload_sent_bytes` that went to observers, including gateways.
    #[serde(default)]
    pub observer_sent_bytes: u64,
}

/// Resource use of the relay process, as the operating system reports it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    /// User and system time since the process started.
    pub cpu_ms: u64,
    /// The same for the runner, which is the validator stand-in, divided by the nodes of its host.
    #[serde(default)]
    pub validator_cpu_ms: u64,
    pub rss_kib: u64,
    /// The highest resident memory since the process started (`VmHWM`).
    pub peak_rss_kib: u64,
    /// The size of the data directory.
    pub disk_kib: u64,
    pub descriptor_count: u64,
}
