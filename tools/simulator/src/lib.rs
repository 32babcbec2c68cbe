//! Runs the protocol core of every node of a scenario in deterministic virtual time.
//!
//! The core is the one that the daemon runs. Around it, this crate models what the daemon gets from
//! its host: TCP connections over shared links, a CPU, a disk, and a validator that calls the API.
//! Chunks are symbols instead of bytes. `docs/simulator.md` describes the models and their limits,
//! and [`calibration`] has their constants.

#![deny(unsafe_code)]

mod allocator;
pub mod calibration;
pub mod corpus;
mod cpu;
mod diagnostics;
mod executor;
mod generator;
mod host;
mod load;
mod network;
mod run;
mod setup;
mod steal;
mod symbolic;
mod time;
mod trial;

pub use allocator::retain_freed_memory;
pub use generator::{generate_early_sibling_scenario, generate_scenario};
pub use load::NodeLoad;
pub use run::{Options, Outcome, SimulationError, run_scenario, simulate};
pub use trial::{Trial, run_trial};
