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

pub fn floor_ms(plan: &witness_scenario::Plan, node: usize, share: f64, work_ms: f64) -> Vec<i64> {
    if share == 0.0 { return vec![0; plan.blocks.len()] }
    let mut s = steal::StealSchedule::new(share, plan.derive_seed("steal", &[node]));
    plan.blocks.iter().map(|b| { let t = calibration::STARTUP_DURATION + b.publish_ms as u64 * 1_000_000;
      (0..96).map(|i| { let r = s.advance_to(t + 40_000_000 + i * 5_550_000); ((s.find_virtual_time(r + (work_ms * 1e6) as u64 * (96 - i) / 96) - t) / 1_000_000) as i64 }).max().unwrap() }).collect()
}
pub use allocator::retain_freed_memory;
pub use generator::{generate_early_sibling_scenario, generate_scenario};
pub use load::NodeLoad;
pub use run::{Options, Outcome, SimulationError, run_scenario, simulate};
pub use trial::{Trial, run_trial};
