//! The configuration, outputs and reports of [`Peers`](crate::Peers).

use std::collections::BTreeSet;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_primitives::{ConnectionId, PeerKey, Timestamp};

use crate::{BANS_MAX, PeerRole, Roster, StoredRosters};

/// A peer that is always connected and admitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerAddress {
    pub identity: PublicKey,
    /// `host:port`. The core does not interpret it.
    pub address: String,
}

#[derive(Clone, Debug)]
pub struct PeersConfig {
    pub identity: PublicKey,
    /// The roster file. It must have passed [`StoredRosters::check_roster`]; otherwise it is ignored.
    pub roster: Option<Arc<Roster>>,
    pub peers: Vec<PeerAddress>,
    /// Admitted, and never dialed.
    pub private_peers: Vec<PublicKey>,
    /// How many identities that are neither configured nor in a roster may be connected.
    pub observer_slot_count: usize,
    /// Observers that are always admitted, and take no slot.
    pub reserved_observers: Vec<PublicKey>,
    /// Always connected, and no members of this node's network.
    pub upstream_peers: Vec<PeerAddress>,
    /// The stored result of [`Peers::get_bans`](crate::Peers::get_bans).
    pub bans: BTreeSet<PublicKey>,
    /// The limit on `witness_len` where the roster sets none.
    pub max_witness_bytes: u64,
    /// Seeds the choice of connections to evict. It must be unpredictable in production.
    pub seed: [u8; 32],
}

#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Must be answered by `add_connection` or `handle_dial_failure`.
    Dial {
        identity: PublicKey,
        address: String,
        /// The path seems to drop large packets.
        uses_small_segments: bool,
    },
    /// A dial with `uses_small_segments` has connected to this peer.
    SmallSegmentsUsed(PublicKey),
    /// A dial of this target failed, or the target closed the connection before its first frame.
    /// It is dialed again unless `remove_target` is called.
    TargetUnreachable(PublicKey),
    Close {
        connection: ConnectionId,
        reason: CloseReason,
    },
    /// Read nothing more from this connection before `until`.
    PauseReads {
        connection: ConnectionId,
        until: Timestamp,
    },
    /// The connection has ended, for any cause. The key is valid until the next `poll_output`.
    Removed(PeerKey),
    /// Write this durably. It replaces the previous value.
    Persist(StoredRosters),
    /// The rosters or their limits changed. Targets that are no longer admitted have been removed.
    RosterChanged,
}

/// Why the core closes a connection. Only `Banned` is a penalty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    #[error("the identity is not in the roster, peers or private_peers")]
    NotAdmitted,
    #[error("the remote identity is this node's own")]
    OwnIdentity,
    #[error("this identity already has a working connection; two processes may share its key")]
    Duplicate,
    #[error("a newer connection replaces it")]
    Replaced,
    #[error("the connection limit is reached")]
    ConnectionLimit,
    #[error("nothing was received within the idle timeout")]
    IdleTimeout,
    #[error("the topology no longer needs it")]
    Unneeded,
    #[error("a backlog of surplus commitments would delay the producer's next block")]
    SurplusBacklog,
    #[error("the peer exceeded its budget of invalid bytes")]
    Banned,
    #[error("the operator has banned the identity")]
    BannedByOperator,
    #[error("it lacks the extension `segment`, so it runs release 0.4.0 or earlier: upgrade it")]
    UnsupportedRelease,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BanError {
    #[error("that is this relay's own identity")]
    OwnIdentity,
    #[error("{BANS_MAX} identities are already banned: unban one first")]
    TooManyBans,
}

/// Totals since the node started, of one identity or of all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounters {
    pub penalty_count: u64,
    /// Disconnections as a penalty.
    pub ban_count: u64,
    /// Chunks that were new when they arrived.
    pub useful_bytes_received: u64,
    pub wasted_bytes_received: u64,
    pub useless_bytes_received: u64,
    pub invalid_bytes_received: u64,
    pub chunk_bytes_sent: u64,
}

/// One identity that is connected, is a target, is configured or banned, or has been connected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerSummary {
    pub identity: PublicKey,
    /// `None` while it is disconnected.
    pub peer: Option<PeerKey>,
    pub role: PeerRole,
    /// The address at which this node would dial it.
    pub address: Option<String>,
    pub counters: PeerCounters,
    /// The remaining time of a ban for offenses, or 0.
    pub temporary_ban_us: u64,
}

/// The forecasts that one identity has sent for one witness.
#[derive(Clone, Copy, Debug)]
pub struct ForecastCharge {
    pub sender: PublicKey,
    /// Their length on the wire.
    pub len: u64,
    /// The witness has not arrived, so no chunk could pay for them.
    pub is_withheld: bool,
}
