//! `doctor`.

use anyhow::Result;
use indicatif::DecimalBytes;
use witness_relay::doctor::{Doctor, MonthlyTraffic, Outcome, Report, Verdict, Workload};

use super::node::NodeArguments;
use super::output::{format_json, format_table, format_variant, print_line};

#[derive(clap::Args)]
pub struct DoctorArguments {
    #[command(flatten)]
    node: NodeArguments,
    #[command(flatten)]
    workload: Workload,
    /// Count a warning as a failure
    #[arg(long)]
    strict: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// A verdict other than [`Verdict::Fit`]. Each has an exit code of its own.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerdictError {
    #[error("the host is not fit")]
    Unfit,
    #[error("no check has failed, but some could not run")]
    Incomplete,
}

pub fn run_doctor(arguments: DoctorArguments) -> Result<()> {
    let config = arguments.node.load_config()?;
    let doctor = Doctor::new(&config)?;
    // One thread could not decrypt at the rate of a fast link.
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let report = runtime.block_on(doctor.check_all(arguments.workload, arguments.strict));
    // A write to a frozen disk never returns.
    runtime.shutdown_background();
    let report = report?;
    print_line(if arguments.json { format_json(&report)? } else { format_report(&report) })?;
    match report.verdict {
        Verdict::Fit => Ok(()),
        Verdict::Incomplete => Err(VerdictError::Incomplete.into()),
        Verdict::Unfit => Err(VerdictError::Unfit.into()),
    }
}

fn format_report(report: &Report) -> String {
    let mut previous_message = "";
    let rows = report.findings.iter().map(|it| {
        let is_repeated = std::mem::replace(&mut previous_message, &it.message) == it.message;
        let message =
            if is_repeated && it.outcome == Outcome::Skipped { "as above" } else { &it.message };
        [format_variant(it.check), format_variant(it.outcome), message.to_owned()]
    });
    let MonthlyTraffic { workload, download_bytes, upload_bytes, upload_bytes_max } =
        report.monthly_traffic;
    let mut text = format!(
        "{}\n\nTraffic in 30 days, at {} MiB every {} ms: {} in, {} out",
        format_table(&[], rows),
        workload.witness_mib,
        workload.block_interval_ms,
        DecimalBytes(download_bytes),
        DecimalBytes(upload_bytes)
    );
    if upload_bytes_max > upload_bytes {
        text += &format!(
            " (up to {} with private peers and observers)",
            DecimalBytes(upload_bytes_max)
        );
    }
    text + if report.verdict == Verdict::Fit { ".\nThe host is fit." } else { "." }
}
