//! The corpus: families of random full-size scenarios, each with a latency target.
//!
//! A case depends only on its family, its seed and the limit on the node count. Its scenario is an
//! ordinary scenario file, so every backend and tool can replay it.

mod disruptions;
mod family;
mod followers;
mod history;
mod link_faults;
mod measurement;
mod networks;
mod scenario;
mod summary;

use std::cmp::Reverse;

use rayon::prelude::*;
use witness_scenario::Plan;

pub use family::Family;
pub use measurement::{BlockResult, CaseResult, Measurement, Overload};
pub use summary::{COLUMN_NAMES, summarize_family};

/// One scenario of the corpus.
pub struct Case {
    pub family: Family,
    pub seed: u32,
    pub plan: Plan,
}

impl Case {
    /// The generator needs `NODE_COUNT_MIN` nodes for its regions and faults.
    pub const NODE_COUNT_MIN: usize = 40;
    pub const NODE_COUNT_MAX: usize = 1000;

    /// `node_count_max` caps the drawn node count, and is at least [`Self::NODE_COUNT_MIN`].
    pub fn generate(family: Family, seed: u32, node_count_max: usize) -> Self {
        Self { family, seed, plan: scenario::draw_plan(family, seed, node_count_max) }
    }

    /// Returns a number that is proportional to the time that the simulation takes.
    pub fn estimate_cost(&self) -> u64 {
        let published_mib: u64 = self.plan.blocks.iter().map(|it| it.witness_len >> 20).sum();
        published_mib * self.plan.nodes.len() as u64
    }
}

/// Simulates `cases` on the current rayon pool, and calls `report_progress` after each. Returns the
/// results in the order of family and seed.
pub fn run_cases(
    mut cases: Vec<Case>,
    report_progress: impl Fn(&CaseResult) + Sync,
) -> Vec<CaseResult> {
    let thread_count = rayon::current_num_threads();
    let run_case = |case: Case, thread_count: usize| {
        let result = CaseResult::measure(case, thread_count);
        report_progress(&result);
        result
    };
    cases.sort_by_key(|case| Reverse(case.estimate_cost()));
    let mut remaining_cost: u64 = cases.iter().map(Case::estimate_cost).sum();
    let mut cases = cases.into_iter().peekable();
    let mut results = Vec::new();
    // One thread for each case is the most efficient, unless a case would outlast all the others.
    while let Some(case) =
        cases.next_if(|case| case.estimate_cost() * thread_count as u64 > 2 * remaining_cost)
    {
        remaining_cost -= case.estimate_cost();
        results.push(run_case(case, thread_count));
    }
    results.par_extend(cases.par_bridge().map(|case| run_case(case, 1)));
    results.sort_by_key(|result| (result.case.family, result.case.seed));
    results
}
