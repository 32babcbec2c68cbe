//! Faulty peers and producers for test networks.
//!
//! A [`FaultyEngine`] wraps an honest [`witness_protocol::Node`], alters what it sends and adds
//! traffic of its own. It does no I/O, so the simulator and a real process run the same code.
//! It is honest until [`FaultHandle::start`], except for the blocks that have a producer fault.

#![forbid(unsafe_code)]

mod config;
mod connections;
mod engine;
mod flood;
mod handle;
mod offers;
mod producer;
mod scheme;

pub use config::{FaultConfig, mark_faulty_nodes};
pub use engine::FaultyEngine;
pub use handle::{FaultHandle, FloodCount};
pub use scheme::{TamperScheme, alter_witness};
