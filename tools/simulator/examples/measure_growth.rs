//! Simulates a scenario at several node counts and witness sizes, and prints a CSV row for each.
//!
//! A broken promise other than the deadline is an error.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Parser;
use witness_checker::{Rule, check_history};
use witness_scenario::{Plan, Scenario, WitnessSizes};
use witness_simulator::{Options, retain_freed_memory, simulate};

const COLUMNS: &str = "node_count,size_kib,floor_ms,median_ms,worst_ms,mean_connection_count,\
                       max_connection_count,cpu_ms_per_block,download_ratio";
/// The block interval grows in proportion for a larger witness.
const REFERENCE_SIZE_KIB: u64 = 60 << 10;

/// As in `witness-testnet`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    scenario: PathBuf,
    /// The scenario's groups keep their proportions.
    #[arg(long, value_delimiter = ',', default_value = "1000")]
    node_counts: Vec<NonZeroUsize>,
    #[arg(long, value_delimiter = ',', default_value = "61440")]
    sizes_kib: Vec<u64>,
    /// Each block has another producer.
    #[arg(long, default_value = "6")]
    block_count: NonZeroUsize,
}

fn main() -> Result<()> {
    retain_freed_memory();
    let arguments = Arguments::parse();
    let mut scenario = Scenario::load(&arguments.scenario)?;
    scenario.chain.block_count = arguments.block_count.get();
    scenario.chain.rotation_block_count = 1;
    println!("{COLUMNS}");
    for node_count in &arguments.node_counts {
        for &size_kib in &arguments.sizes_kib {
            let mut scenario = scenario.clone();
            set_node_count(&mut scenario, node_count.get());
            set_witness_size(&mut scenario, size_kib);
            println!("{node_count},{size_kib},{}", measure_plan(&Plan::resolve(scenario)?)?);
        }
    }
    Ok(())
}

/// Rounds the boundaries between the groups, so that their counts add up to `node_count`.
fn set_node_count(scenario: &mut Scenario, node_count: usize) {
    let original_count: usize = scenario.groups.iter().map(|group| group.node_count).sum();
    let (mut original_end, mut start) = (0, 0);
    for group in &mut scenario.groups {
        original_end += group.node_count;
        let end = original_end * node_count / original_count.max(1);
        group.node_count = end - std::mem::replace(&mut start, end);
    }
}

fn set_witness_size(scenario: &mut Scenario, size_kib: u64) {
    scenario.chain.witness_kib = WitnessSizes::Cycled(vec![size_kib]);
    scenario.chain.block_interval_ms *= size_kib.div_ceil(REFERENCE_SIZE_KIB) as i64;
    scenario.relay.max_witness_mib = Some(size_kib.div_ceil(1 << 10));
}

/// Returns the columns from `floor_ms` on. The floor is the highest of any block.
fn measure_plan(plan: &Plan) -> Result<String> {
    let outcome = simulate(plan, &Options::default())?;
    let report = check_history(&outcome.history)?;
    if let Some(violation) = report.violations.iter().find(|it| it.rule != Rule::MissedDeadline) {
        bail!("{violation}");
    }
    let floor_ms = report.blocks.iter().map(|block| block.floor_ms).fold(0.0, f64::max);
    let mut latencies_ms: Vec<f64> =
        report.blocks.iter().map(|block| block.last_node_ms.unwrap_or(f64::INFINITY)).collect();
    latencies_ms.sort_by(f64::total_cmp);
    let (node_count, block_count) = (plan.nodes.len() as f64, latencies_ms.len());
    let connection_counts = outcome.loads.iter().map(|load| load.connection_count);
    let cpu_time: Duration = outcome.loads.iter().map(|load| load.cpu_time).sum();
    Ok(format!(
        "{floor_ms:.0},{:.0},{:.0},{:.0},{},{:.0},{:.2}",
        latencies_ms[block_count / 2],
        latencies_ms[block_count - 1],
        connection_counts.clone().sum::<usize>() as f64 / node_count,
        connection_counts.max().unwrap_or(0),
        cpu_time.as_secs_f64() * 1e3 / node_count / block_count as f64,
        report.usage.download_ratio.unwrap_or(f64::NAN),
    ))
}
