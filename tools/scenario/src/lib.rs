//! Scenario files: a network, its traffic and its faults.
//!
//! [`Scenario`] is the file as written. [`Plan::resolve`] validates it and makes every random
//! choice from its seed, so all backends, all hosts of one run and the checker compute the same
//! plan without communicating.
//!
//! Every time is in milliseconds from the start of the first publish call, and may be negative.
//! Nodes, regions, blocks and disruptions are identified by their index in the plan's vectors.

mod chain;
mod disruption;
mod error;
mod file;
mod floor;
mod followers;
mod history;
mod hosts;
mod inheritance;
mod keys;
mod network;
mod plan;
mod producer_fault;
mod producer_pool;
mod random;
mod random_graph;
mod readers;
mod roster;
mod selection;
mod validation;

pub use chain::{Block, ScheduleUpdate};
pub use disruption::{Adversary, Disruption, Effect, Fault};
pub use error::ScenarioError;
pub use file::*;
pub use history::{HistorySection, SyncSection};
pub use hosts::Hardware;
pub use keys::PublicKeys;
pub use network::{Link, Node};
pub use plan::{CHAIN_ID, DEFAULT_DEADLINE_MS, Plan, RECOVERY_MS, REREAD_BLOCK_COUNT};
pub use producer_fault::{PRODUCER_RESTART_DELAY_MS, ProducerFault};
pub use readers::ReaderRequest;
pub use selection::Observations;
