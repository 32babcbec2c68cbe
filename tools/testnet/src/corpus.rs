//! The `corpus` command: simulates cases of each family, prints the table, and saves the worst cases.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use clap::builder::RangedU64ValueParser;
use comfy_table::{CellAlignment, Table, presets};
use indicatif::ProgressBar;
use witness_simulator::corpus::{
    COLUMN_NAMES, Case, CaseResult, Family, run_cases, summarize_family,
};
use witness_simulator::retain_freed_memory;

use crate::sweep::save_scenario;

/// How many cases of each family are listed.
const WORST_CASE_COUNT: usize = 3;
const CASE_LIST_NAME: &str = "cases.txt";

#[derive(Args)]
pub struct CorpusArguments {
    /// The families to run, separated by commas. The default is all.
    #[arg(long, value_enum, value_name = "NAMES", value_delimiter = ',')]
    family: Vec<Family>,
    /// Case i of a family is generated from SEED + i, so `--seed N --count 1` repeats one.
    #[arg(long, default_value_t = 0)]
    seed: u32,
    /// How many cases of each family to run.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    count: u32,
    /// Reduces larger networks to this node count.
    #[arg(long, value_name = "COUNT", default_value_t = Case::NODE_COUNT_MAX)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(Case::NODE_COUNT_MIN as u64..))]
    max_nodes: usize,
    /// The default is the number of cores. It does not affect the result.
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Receives cases.txt, and FAMILY-SEED.toml for each case that is listed or has a violation.
    #[arg(long, value_name = "DIR", default_value = "testnet-output")]
    output: PathBuf,
}

pub fn run_corpus(arguments: &CorpusArguments) -> Result<ExitCode> {
    retain_freed_memory();
    let output_directory = &arguments.output;
    fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let cases = generate_cases(arguments)?;
    let thread_count = arguments.threads.map_or(0, NonZeroUsize::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let progress = ProgressBar::new(cases.iter().map(Case::estimate_cost).sum());
    let results = pool.install(|| run_cases(cases, |it| progress.inc(it.case.estimate_cost())));
    progress.finish_and_clear();

    let families: Vec<_> = results.chunk_by(|a, b| a.case.family == b.case.family).collect();
    let mut table = Table::new();
    table.load_style(presets::ASCII_MARKDOWN).set_header(COLUMN_NAMES);
    table.add_rows(families.iter().map(|it| summarize_family(it[0].case.family, it)));
    table.column_iter_mut().skip(1).for_each(|it| it.set_cell_alignment(CellAlignment::Right));
    println!("{table}\n\nThe worst cases, saved in {}:", output_directory.display());
    for results in families {
        report_worst_cases(results, arguments)?;
    }
    let path = output_directory.join(CASE_LIST_NAME);
    fs::write(&path, results.iter().map(|it| describe_case(it) + "\n").collect::<String>())
        .with_context(|| format!("cannot write {}", path.display()))?;

    let failed_count = results.iter().filter(|result| !result.violations.is_empty()).count();
    println!("corpus: {} passed, {failed_count} failed", results.len() - failed_count);
    Ok(if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn generate_cases(arguments: &CorpusArguments) -> Result<Vec<Case>> {
    let &CorpusArguments { seed, count, max_nodes, .. } = arguments;
    let last_seed = (seed.checked_add(count - 1))
        .with_context(|| format!("--seed {seed} with --count {count} exceeds {}", u32::MAX))?;
    let families = if arguments.family.is_empty() { Family::list_all() } else { &arguments.family };
    let generate_family =
        |&family| (seed..=last_seed).map(move |seed| Case::generate(family, seed, max_nodes));
    Ok(BTreeSet::from_iter(families).into_iter().flat_map(generate_family).collect())
}

/// Cases with a violation come first, and then those that are farthest from their target.
fn report_worst_cases(results: &[CaseResult], arguments: &CorpusArguments) -> Result<()> {
    let mut results: Vec<_> = results.iter().collect();
    results.sort_by(|first, second| {
        (first.violations.is_empty().cmp(&second.violations.is_empty()))
            .then(second.compute_target_ratio().total_cmp(&first.compute_target_ratio()))
    });
    for (rank, result) in results.into_iter().enumerate() {
        if rank < WORST_CASE_COUNT {
            println!("{}", describe_case(result));
            result.violations.iter().take(1).for_each(|violation| println!("    {violation}"));
        }
        if rank < WORST_CASE_COUNT || !result.violations.is_empty() {
            let comments = [&[describe_case(result)], &result.violations[..]].concat();
            save_scenario(&result.case.plan.scenario, &comments, &arguments.output)?;
        }
    }
    Ok(())
}

/// Returns one line. A latency above its target is followed by `!`.
fn describe_case(CaseResult { case: Case { plan, .. }, measurement, .. }: &CaseResult) -> String {
    let mut parts = vec![format!("{}: {} nodes", plan.scenario.name, plan.nodes.len())];
    let kinds: BTreeSet<_> = plan.disruptions.iter().map(|it| it.effect.get_name()).collect();
    parts.extend(kinds.into_iter().map(str::to_owned));
    if let Some(measurement) = measurement {
        let latencies: String = (measurement.blocks.iter())
            .map(|it| {
                format!("{:.0}{} ", it.latency_ms, if it.is_over_target() { "!" } else { "" })
            })
            .collect();
        parts.push(latencies + "ms");
        parts.extend(measurement.overload.iter().map(|it| format!("goodput {:.2}", it.goodput)));
    }
    parts.join(", ")
}
