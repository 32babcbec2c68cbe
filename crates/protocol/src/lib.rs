//! The protocol core of witness-relay: every rule, and no socket, clock or disk.
//!
//! A driver feeds [`Event`]s to a [`Node`] through the [`Engine`] trait and executes the
//! [`Action`]s that it returns. The daemon and the simulator are the two drivers.

#![allow(dead_code)]
mod chunk_set;
mod evidence;
mod interface;
pub mod limits;
mod message;
mod node;
mod plan;
mod record;
mod report;
mod roster;
mod schedule;
pub mod wire;

pub use chunk_set::ChunkSummary;
pub use evidence::{Equivocation, Evidence, Offense, ProofError};
pub use interface::*;
pub use message::{Duty, Have, Message, Status, SyncReply};
pub use node::Node;
pub use record::{CommitmentKey, Record, StoredState};
pub use report::*;
pub use roster::{PlanCache, Roster, RosterError, RosterNode, is_valid_address};
pub use schedule::{Schedule, ScheduleError, ScheduleUpdate, Turn, VersionedTurn};
