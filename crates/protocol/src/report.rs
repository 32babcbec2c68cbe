//! What a node reports about itself: counters, peers and timelines.

use serde::{Deserialize, Serialize};
use witness_commitment::{Hash, PublicKey};

use crate::{PeerRole, Timestamp, WaitingFor};

/// Totals since the node started. Chunk byte counts cover witness bytes only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub chunk_bytes_received: u64,
    pub chunk_bytes_sent: u64,
    /// The part of `chunk_bytes_received` that the node already held.
    pub duplicate_bytes_received: u64,
    pub padding_bytes_received: u64,
    pub padding_bytes_sent: u64,
    pub useless_bytes_received: u64,
    pub invalid_bytes_received: u64,
    pub control_messages_sent: u64,
    pub chunks_requested: u64,
    /// How often a peer let a request become overdue. That is no penalty.
    pub requests_expired: u64,
    pub penalties: u64,
    pub bans: u64,
    pub bodies_completed: u64,
    pub bodies_evicted: u64,
    /// Own witnesses that reached no peer.
    pub publishes_unreached: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// `None` once the node is ready.
    pub waiting_for: Option<WaitingFor>,
    pub finalized_height: Option<u64>,
    /// The height of the latest new header. It decreases after a reorg.
    pub header_height: Option<u64>,
    /// For display only: the latest header's height or, without a recent one, the latest live witness's.
    pub tip_height: Option<u64>,
    pub schedule_last_height: Option<u64>,
    pub roster_version: Option<u64>,
    pub connected_peer_count: usize,
    pub commitment_count: usize,
    pub memory_cache_bytes: u64,
    /// The current pacing rate.
    pub uplink_estimate_mbit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RosterReport {
    /// The roster that applies to the next block. A higher version may be pending.
    pub active_version: Option<u64>,
    pub latest_hash: Option<Hash>,
    pub agreement: crate::RosterAgreement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerInfo {
    pub identity: PublicKey,
    pub connected: bool,
    pub role: PeerRole,
    /// Offenses since this node started.
    pub penalty_count: u64,
    /// Disconnections as a penalty.
    pub ban_count: u64,
    pub rtt_us: Option<u64>,
    /// The release that a connected peer names. It is the peer's own text.
    pub release: Option<String>,
    /// The wire extensions that the connection uses.
    pub extensions: Vec<String>,
    /// The latest roster that a connected peer claims to have.
    pub roster_version: Option<u64>,
    pub roster_hash: Option<Hash>,
    /// It has an overdue request, and gets no further one until it answers. That is no penalty.
    pub demoted: bool,
    pub chunk_bytes_received: u64,
    pub chunk_bytes_sent: u64,
    pub invalid_bytes_received: u64,
    pub useless_bytes_received: u64,
    /// Why the last dial of a disconnected peer failed. Only the driver knows it, and sets it.
    pub dial_error: Option<String>,
    /// The remote end of the connection. The driver sets it too.
    pub address: Option<std::net::SocketAddr>,
}

/// When each step of one block happened at this node, on the driver's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
    pub witness_len: u64,
    pub announced_at: Timestamp,
    /// `None` if this node published it.
    pub announced_by: Option<PublicKey>,
    pub header_at: Option<Timestamp>,
    pub persisted_at: Option<Timestamp>,
    pub first_chunk_at: Option<Timestamp>,
    pub completed_at: Option<Timestamp>,
    pub sources: Vec<ChunkSource>,
    pub stalls: Vec<Stall>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSource {
    pub peer: PublicKey,
    pub byte_count: u64,
}

/// A peer that did not answer requests in time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub peer: PublicKey,
    pub started_at: Timestamp,
    pub duration_us: u64,
}
