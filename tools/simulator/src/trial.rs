//! Simulates and checks one random scenario.

use std::panic::catch_unwind;

use witness_checker::{Report, Rule, check_history};
use witness_scenario::{Plan, Scenario};

use crate::{NodeLoad, Options, generate_scenario, simulate};

/// The verdict on one random scenario.
pub struct Trial {
    pub scenario: Scenario,
    /// Each panic, and each violation except a missed deadline.
    pub failures: Vec<String>,
    /// The blocks that were delivered to every due node, but after the deadline.
    pub missed_deadlines: Vec<String>,
    /// The blocks to which the deadline applied.
    pub due_block_count: usize,
}

/// Runs `generate_scenario(seed)` on the calling thread.
pub fn run_trial(seed: u64) -> Trial {
    let scenario = generate_scenario(seed);
    let plan = Plan::resolve(scenario.clone()).map_err(|error| error.to_string());
    let result = plan.and_then(|plan| simulate_and_check(&plan, 1));
    let mut trial =
        Trial { scenario, failures: Vec::new(), missed_deadlines: Vec::new(), due_block_count: 0 };
    match result {
        Err(error) => trial.failures.push(error),
        Ok((_, report)) => {
            trial.due_block_count = report.blocks.iter().filter(|it| it.due_node_count > 0).count();
            for violation in report.violations {
                match violation.rule {
                    // Random faults may take all peers of a producer in a fixed mesh.
                    Rule::NoDueNode => {}
                    Rule::MissedDeadline | Rule::MissedBound => {
                        trial.missed_deadlines.push(violation.to_string())
                    }
                    _ => trial.failures.push(violation.to_string()),
                }
            }
        }
    }
    trial
}

/// Returns the text of an error or of a panic, so that one scenario cannot end a run of many.
pub(crate) fn simulate_and_check(
    plan: &Plan,
    thread_count: usize,
) -> Result<(Vec<NodeLoad>, Report), String> {
    let options = Options { thread_count: Some(thread_count), ..Options::default() };
    let result = catch_unwind(|| {
        let outcome = simulate(plan, &options).map_err(|error| error.to_string())?;
        let report = check_history(&outcome.history).map_err(|error| error.to_string())?;
        Ok((outcome.loads, report))
    });
    result.unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        Err(format!("panic: {}", message.or(panic.downcast_ref().copied()).unwrap_or_default()))
    })
}
