//! What a node reports about itself: counters, peers and timelines.

use serde::{Deserialize, Serialize};
use witness_commitment::{Hash, PublicKey};

use crate::{PeerLabel, PeerRole, Timestamp, WaitingFor};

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
    /// The part of `chunk_bytes_sent` that went to observers, including gateways.
    pub observer_bytes_sent: u64,
    pub useless_bytes_received: u64,
    pub invalid_bytes_received: u64,
    pub control_messages_sent: u64,
    pub frames_received: u64,
    pub chunks_requested: u64,
    /// How often a peer let a request become overdue. That is no penalty.
    pub requests_expired: u64,
    pub penalties: u64,
    pub bans: u64,
    pub bodies_completed: u64,
    pub bodies_evicted: u64,
    /// How often the node has begun to leave uploads to its neighbors, for lack of CPU time.
    pub starvations: u64,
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

/// The old witnesses that a node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HistoryReport {
    /// The lowest height at which the node holds a witness. It need not hold every higher one.
    pub oldest_height: Option<u64>,
    /// The node fetches and keeps every witness.
    pub archive: bool,
    /// The witnesses that an archive knows of and lacks, except live ones. It is `None` instead of 0
    /// until the archive has caught up.
    pub missing_witness_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerInfo {
    pub identity: PublicKey,
    /// From the newest roster that lists it.
    pub name: Option<String>,
    pub connected: bool,
    /// The operator has banned it.
    #[serde(default)]
    pub banned: bool,
    /// The remaining time of a ban for its offenses.
    pub temporary_ban_ms: Option<u64>,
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

impl PeerInfo {
    pub fn get_label(&self) -> PeerLabel {
        PeerLabel { identity: self.identity, name: self.name.clone() }
    }
}

/// When each step of one block happened at this node, on the driver's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
    pub witness_len: u64,
    pub announced_at: Timestamp,
    /// `None` if this node published it, or kept the announcement until its schedule came.
    pub announced_by: Option<PublicKey>,
    pub header_at: Option<Timestamp>,
    pub persisted_at: Option<Timestamp>,
    pub first_chunk_at: Option<Timestamp>,
    pub completed_at: Option<Timestamp>,
    pub sources: Vec<ChunkSource>,
    pub stalls: Vec<Stall>,
    /// When the producer had sent every chunk once. `None` at any other node.
    #[serde(default)]
    pub first_copy_sent_at: Option<Timestamp>,
    /// The peers that got the producer's first copy. Empty at any other node.
    #[serde(default)]
    pub recipients: Vec<Recipient>,
    /// `None` until the transfer opens.
    #[serde(default)]
    pub activity: Option<Activity>,
}

impl Timeline {
    pub fn is_published_here(&self) -> bool {
        self.announced_by.is_none() && self.first_chunk_at.is_none() && self.completed_at.is_some()
    }

    /// Returns when the producer had sent its first copy, or another node had its last chunk.
    pub fn get_end_time(&self) -> Option<Timestamp> {
        if self.is_published_here() { self.first_copy_sent_at } else { self.completed_at }
    }
}

/// What a node did while the transfer of one block was open, up to [`Timeline::get_end_time`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Activity {
    pub duration_us: u64,
    /// The frames of every kind that the node received in that time.
    pub frame_count: u64,
    pub upload: Flow,
    /// Empty at the producer.
    pub download: Flow,
}

/// One direction of an [`Activity`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Flow {
    /// The bytes of this witness. Received duplicates do not count.
    pub byte_count: u64,
    /// The node's estimate of its link's rate.
    pub estimate_min_mbit: u64,
    pub estimate_max_mbit: u64,
    pub waits: Waits,
}

/// A division of [`Activity::duration_us`] by what kept one direction from going faster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Waits {
    /// The event loop's timer was overdue: the loop was busy, or did not run.
    pub core_us: u64,
    /// The link was carrying bytes, of any witness, at the estimated rate.
    pub pacer_us: u64,
    /// Upload: the commitment was not on disk.
    pub disk_us: u64,
    /// Upload: TCP took no more bytes for the recipients.
    pub socket_us: u64,
    /// Download: other witnesses occupied the memory cache.
    pub memory_us: u64,
    /// Download: no peer offered the missing chunks.
    pub offers_us: u64,
    /// Upload: no peer requested or accepted a chunk. Download: offered chunks had not arrived.
    pub peers_us: u64,
}

impl Waits {
    /// Returns each cause's name, which is its field's without `_us`, and its time.
    pub fn list_causes(&self) -> [(&'static str, u64); 7] {
        [
            ("pacer", self.pacer_us),
            ("socket", self.socket_us),
            ("offers", self.offers_us),
            ("peers", self.peers_us),
            ("core", self.core_us),
            ("disk", self.disk_us),
            ("memory", self.memory_us),
        ]
    }
}

/// What the kernel reports for a period that encloses a block's transfer. Only a driver knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HostUsage {
    pub duration_us: u64,
    /// The user and system time of all of the relay's threads.
    pub cpu_us: u64,
    /// The time for which the event loop ran, and for which it was runnable without a core.
    pub loop_cpu_us: Option<u64>,
    pub run_queue_us: Option<u64>,
    /// The time that the hypervisor withheld, as a mean over the host's cores.
    pub steal_us: u64,
    /// The time for which a cgroup's CPU quota stopped the relay, as a sum over the cores. `None`
    /// without a quota.
    pub throttled_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSource {
    pub peer: PublicKey,
    pub byte_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipient {
    pub peer: PublicKey,
    /// When its offer of the whole witness arrived. That is a claim, and feeds no decision.
    pub completed_at: Option<Timestamp>,
}

/// A peer that did not answer requests in time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub peer: PublicKey,
    pub started_at: Timestamp,
    pub duration_us: u64,
}
