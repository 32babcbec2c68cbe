//! Whom a node admits and dials, and how much each peer may cost it (promises P2 and P5).
//!
//! [`Peers`] is the entry point. It does no I/O, and knows neither a topology nor the speed of a
//! peer. The rules:
//!
//! - An identity is admitted if it is configured, or listed in the active or a pending roster, or in
//!   the previous one until the active one's height is final. The operator can ban any identity.
//! - It has at most one connection, so no group of peers can take another's slot.
//! - Budgets belong to the identity and survive reconnects.
//! - Useless traffic, which an honest peer can cause, pauses reads. Wasted traffic, which this
//!   node's own credit allowed, only withholds new credit. Neither disconnects.
//! - Only [`Peers::record_offense`] penalizes.

#![forbid(unsafe_code)]

mod account;
mod accounts;
mod admission;
mod connection;
mod connections;
mod dialer;
mod health;
mod interface;
mod limits;
mod observer_queue;
mod peers;
mod rosters;
mod stored_addresses;

pub use interface::{
    BanError, CloseReason, ForecastCharge, Output, PeerAddress, PeerCounters, PeerSummary,
    PeersConfig,
};
pub use limits::{
    ADDRESS_LEN_MAX, BANS_MAX, CONTROL_BURST_BYTES, CONTROL_BYTES_PER_S, DEADLINE_MS_RANGE,
    DEFAULT_DEADLINE_MS, DEFAULT_MAX_WITNESS_BYTES, INBOUND_CONNECTIONS_MAX, PENDING_ROSTERS_MAX,
    ROSTER_NODES_MAX, ROSTER_SIGNATURES_MAX, UPLINK_MBIT_MAX, WITNESS_MIB_MAX,
};
pub use peers::Peers;
pub use rosters::{ReplacedLimit, Rosters, StoredRosters, WitnessHeight, WitnessLimitMap};
pub use stored_addresses::{AdvertisedAddress, StoredAddresses, StoredAnnouncement};
pub use witness_api_types::{
    IndexCache, PeerRole, Roster, RosterError, RosterNode, is_valid_address,
};
