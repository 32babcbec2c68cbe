//! The protocol core of witness-relay: every rule, and no socket, clock or disk.
//!
//! A driver feeds [`Event`]s to a [`Node`] through the [`Engine`] trait and executes the
//! [`Action`]s that it returns. The daemon and the simulator are the two drivers. The node only
//! joins its components, each of which is a crate with its own state:
//!
//! | Crate | Decides |
//! |---|---|
//! | `witness-commitment-store` | which commitments are accepted, served and delivered |
//! | `witness-peers` | who is admitted, what each peer may cost, and who is penalized |
//! | `witness-roster-exchange` | which signed rosters and addresses are taken from peers |
//! | `witness-transfer` | which chunk is requested from whom, and which is sent next |
//! | `witness-link` | how fast the node sends and requests |
//! | `witness-strategy` | whom to connect to, and what each connection is used for |

#![forbid(unsafe_code)]

mod backfill;
mod chain_feed;
mod forecast_ledger;
mod holdings;
mod interface;
mod node;
mod observer_load;
mod publish_watch;
mod record;
mod timelines;
mod topology;
mod wait_meter;

pub use interface::*;
pub use node::{FollowerReport, Node, PREFETCH_BLOCKS_MAX};
pub use record::{PendingUpdate, Record, StoredState};
pub use timelines::RecentBlock;
pub use witness_api_types::PeerLabel;
pub use witness_api_types::report::*;
pub use witness_commitment_store::{
    BlockId, ChainError, ChainView, CommitmentKey, Equivocation, Evidence, Header, Offense, Pin,
    PinError, PostedHeader, ProofError, PublishError, PublishTarget, RootConflict, Schedule,
    ScheduleError, ScheduleUpdate, StoreRecord, TombstoneBatch, Turn, Verdict, VerdictError,
    VersionedTurn, WaitingFor, WitnessState,
};
pub use witness_peers::AdvertisedAddress;
pub use witness_peers::{
    BanError, CloseReason, PeerAddress, PeerRole, Roster, RosterError, RosterNode, StoredRosters,
    is_valid_address,
};
pub use witness_primitives::{ConnectionId, SocketSample, Timestamp};
pub use witness_roster_exchange::{Authorities, ExchangeConfig, RosterAgreement, sign_roster};
pub use witness_strategy::find_holder_period;
pub use witness_transfer::ReleaseReason;
pub use witness_wire::{self as wire, Blake3Chunks, ChunkScheme, Message};

/// The bounds that drivers need.
pub mod limits {
    pub use witness_commitment_store::limits::*;
    pub use witness_link::DEFAULT_UPLINK_MBIT;
    pub use witness_peers::{
        DEADLINE_MS_RANGE, DEFAULT_DEADLINE_MS, DEFAULT_MAX_WITNESS_BYTES, ROSTER_NODES_MAX,
        UPLINK_MBIT_MAX, WITNESS_MIB_MAX,
    };
}
