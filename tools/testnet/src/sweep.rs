//! The `sweep` command: simulates many random scenarios, and saves those that fail.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use rayon::prelude::*;
use witness_scenario::{CongestionControl, Scenario};
use witness_simulator::run_trial;

#[derive(Args)]
pub struct SweepArguments {
    /// How many scenarios to run.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Scenario i is generated from SEED + i, so `--seed N --count 1` repeats one.
    #[arg(long, default_value_t = 0)]
    seed: u32,
    /// Receives random-N.toml for each failing scenario.
    #[arg(long, value_name = "DIR", default_value = "testnet-output")]
    output: PathBuf,
    /// Also fail a scenario in which a block was delivered after the deadline.
    #[arg(long)]
    deadline: bool,
    /// How many scenarios run at a time. The default is the number of cores.
    #[arg(long, value_name = "COUNT")]
    jobs: Option<usize>,
}

/// What the summary needs of one scenario.
struct Verdict {
    has_failed: bool,
    uses_cubic: bool,
    missed_block_count: usize,
    due_block_count: usize,
}

pub fn run_sweep(arguments: &SweepArguments) -> Result<ExitCode> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.jobs.unwrap_or(0)).build()?;
    let progress = ProgressBar::new(arguments.count.into());
    let run_scenario = |index: u32| {
        let mut trial = run_trial(u64::from(arguments.seed) + u64::from(index));
        if arguments.deadline {
            trial.failures.extend(trial.missed_deadlines.iter().cloned());
        }
        if let Some(failure) = trial.failures.first() {
            let path = save_scenario(&trial.scenario, &trial.failures, &arguments.output)?;
            progress.suspend(|| print_progress!("{}: {failure}", path.display()));
        }
        progress.inc(1);
        Ok(Verdict {
            has_failed: !trial.failures.is_empty(),
            uses_cubic: trial.scenario.transport.congestion_control == CongestionControl::Cubic,
            missed_block_count: trial.missed_deadlines.len(),
            due_block_count: trial.due_block_count,
        })
    };
    let indexes = (0..arguments.count).into_par_iter().with_max_len(1);
    let verdicts: Vec<Verdict> =
        pool.install(|| indexes.map(run_scenario).collect::<Result<_>>())?;
    progress.finish_and_clear();

    let missed = format_missed_blocks(verdicts.iter());
    println!("{missed} blocks with a deadline were delivered after it");
    let missed = format_missed_blocks(verdicts.iter().filter(|verdict| verdict.uses_cubic));
    println!("of those, with congestion_control = \"cubic\": {missed}");
    let failed_count = verdicts.iter().filter(|verdict| verdict.has_failed).count();
    println!("sweep: {} passed, {failed_count} failed", verdicts.len() - failed_count);
    Ok(if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn format_missed_blocks<'a>(verdicts: impl Iterator<Item = &'a Verdict> + Clone) -> String {
    let missed_count: usize = verdicts.clone().map(|verdict| verdict.missed_block_count).sum();
    let due_count: usize = verdicts.map(|verdict| verdict.due_block_count).sum();
    format!("{missed_count} of {due_count}")
}

/// Writes `scenario` as NAME.toml, after `comments`.
pub fn save_scenario(
    scenario: &Scenario,
    comments: &[String],
    directory: &Path,
) -> Result<PathBuf> {
    let lines = comments.iter().flat_map(|comment| comment.lines());
    let header: String = lines.map(|line| format!("# {line}\n")).collect();
    let path = directory.join(format!("{}.toml", scenario.name));
    let text = header + &scenario.to_toml()?;
    fs::create_dir_all(directory)
        .and_then(|()| fs::write(&path, text))
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
