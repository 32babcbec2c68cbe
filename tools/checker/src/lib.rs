//! Records what the clients of a relay network send and get back, and checks the record against
//! the relay's promises.
//!
//! A backend appends [`Record`]s to a [`HistoryWriter`], one per host. [`History::read`] merges the
//! output directories of all hosts, and [`check_history`] turns the result into a [`Report`].
//!
//! The checks share no code with the relay. Which nodes were honest, running and connected follows
//! from the scenario and the faults that the backend applied, never from a relay's claims.

mod breakdown;
mod checks;
mod due;
mod history;
mod latency;
mod probe;
mod report;
mod run;
mod usage;
mod violation;

use witness_scenario::{Plan, ScenarioError};

pub use breakdown::{Breakdown, Laggard, Phase, Shares};
pub use checks::followers::FollowerGroupReport;
pub use checks::syncs::SyncReport;
pub use due::Exemption;
pub use history::*;
pub use latency::BlockReport;
pub use probe::{PROBE_TIMEOUT_MS, Probe, ProbeTask, derive_probe_key};
pub use report::{Coverage, Report};
pub use usage::{ResourcePeriod, Usage};
pub use violation::{Promise, Rule, Violation};

/// Why a history cannot be checked at all.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error("the history's scenario is unusable: {0}")]
    Scenario(ScenarioError),
    #[error("a record names {name} {index}, but the scenario has only {count}")]
    IndexOutOfRange { name: &'static str, index: usize, count: usize },
}

/// Checks every promise. The run passes if and only if [`Report::violations`] is empty.
pub fn check_history(history: &History) -> Result<Report, CheckError> {
    let plan = Plan::parse(&history.manifest.scenario_toml).map_err(CheckError::Scenario)?;
    let run = run::Run::build(&plan, &history.records)?;
    Ok(Report::build(history, &run))
}
