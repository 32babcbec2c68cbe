//! Checks a history and presents the result.

mod breakdown;
mod html;
mod text;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use witness_checker::{History, check_history};
use witness_scenario::Plan;

const NO_TIMELINES: &str = "the history has no timeline of a node that was due for a block";

pub fn print_breakdown(directories: &[PathBuf]) -> Result<ExitCode> {
    let report = check_history(&History::read(directories)?)?;
    let text = breakdown::format_breakdown(&report).context(NO_TIMELINES)?;
    std::io::stdout().write_all(text.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}

/// Writes the report files, prints the summary, and returns 1 if a promise is broken.
pub fn report_history(history: &History, output_directory: &Path) -> Result<ExitCode> {
    let report = check_history(history)?;
    let page = html::render_page(&Plan::parse(&history.manifest.scenario_toml)?, history, &report);
    let breakdown = breakdown::format_breakdown(&report).unwrap_or(format!("{NO_TIMELINES}\n"));
    fs::create_dir_all(output_directory)
        .and_then(|()| report.write(output_directory))
        .and_then(|()| fs::write(output_directory.join("report.html"), page))
        .and_then(|()| fs::write(output_directory.join("breakdown.md"), breakdown))
        .with_context(|| format!("cannot write the report to {}", output_directory.display()))?;
    print_progress!(
        "wrote report.json, report.html and breakdown.md to {}",
        output_directory.display()
    );
    std::io::stdout().write_all(text::format_summary(&report).as_bytes())?;
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn convert_to_mib(byte_count: u64) -> f64 {
    byte_count as f64 / f64::from(1 << 20)
}

/// An undelivered witness has infinite latency.
fn format_latency(latency_ms: Option<f64>) -> String {
    format!("{:.0}", latency_ms.unwrap_or(f64::INFINITY))
}

fn format_optional(value: Option<f64>, precision: usize) -> String {
    value.map_or("none".to_owned(), |value| format!("{value:.precision$}"))
}
