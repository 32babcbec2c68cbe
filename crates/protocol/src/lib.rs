//! The protocol core of witness-relay: every rule, and no socket, clock or disk.
//!
//! A driver feeds [`Event`]s to a [`Node`] through the [`Engine`] trait and executes the
//! [`Action`]s that it returns. The daemon and the simulator are the two drivers.

mod chunk_set;
mod delay;
mod downlink;
mod evidence;
mod interface;
mod ledger;
pub mod limits;
mod message;
mod node;
mod pacer;
mod peer;
mod plan;
mod ranking;
mod record;
mod report;
mod roster;
mod route_table;
mod schedule;
mod token_bucket;
mod transfer;
pub mod wire;

pub use chunk_set::ChunkSummary;
pub use evidence::{Equivocation, Evidence, Offense, ProofError};
pub use interface::*;
pub use message::{
    Bypass, Duty, Have, Message, Route, RoutePath, Routes, Status, SyncReply, TreeId,
};
pub use node::Node;
pub use record::{CommitmentKey, Record, StoredState};
pub use report::*;
pub use roster::{PlanCache, Roster, RosterError, RosterNode, is_valid_address};
pub use route_table::STRIPE_COUNT;
pub use schedule::{Schedule, ScheduleError, ScheduleUpdate, Turn, VersionedTurn};
