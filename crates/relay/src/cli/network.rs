//! `network report`: whether the whole roster held the recent blocks within the deadline.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use witness_client::network_report::*;
use witness_commitment::PublicKey;
use witness_relay::network_report::{format_count, format_milliseconds};

use super::connection::ConnectionArguments;
use super::network_page::render_report_page;
use super::output::{format_bytes, format_optional, format_table, format_variant};

/// The rows of each list in the terminal. The JSON and the page have all.
const LISTED_ROWS_MAX: usize = 10;
const LISTED_NAMES_MAX: usize = 3;

#[derive(clap::Subcommand)]
pub enum NetworkCommand {
    /// Ask every roster member when it held the recent blocks, and name what was slow
    Report(ReportArguments),
}

#[derive(clap::Args)]
pub struct ReportArguments {
    /// How many blocks to report on, at most 64
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    block_count: usize,
    /// The highest of those blocks, instead of the chain's tip
    #[arg(long, value_name = "HEIGHT")]
    last_height: Option<u64>,
    /// Also write a self-contained page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_network_command(NetworkCommand::Report(arguments): NetworkCommand) -> Result<()> {
    let ReportArguments { block_count, last_height, html, connection } = arguments;
    let report =
        connection.create_client()?.create_network_report(block_count, last_height).await?;
    // Either output is complete even if the other fails, as it does after `head`.
    let print_result = connection.print_result(&report, format_report);
    if let Some(path) = html {
        std::fs::write(&path, render_report_page(&report))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    print_result
}

fn format_report(report: &NetworkReport) -> String {
    let findings = report.findings.iter().map(|finding| [finding.description.clone()]).collect();
    let sections = [
        format_table(&[], list_summary_lines(report).into_iter().map(|line| [line])),
        format_list(&[], findings, LISTED_ROWS_MAX),
        format_list(&BLOCK_COLUMNS, list_block_rows(report), usize::MAX),
        format_list(&REGION_COLUMNS, list_region_rows(report), LISTED_ROWS_MAX),
        format_list(&UNANSWERED_COLUMNS, list_unanswered_rows(report), LISTED_ROWS_MAX),
        format_list(&RELEASE_COLUMNS, list_release_rows(report), LISTED_ROWS_MAX),
        format_list(&BLAME_COLUMNS, list_blame_rows(report), LISTED_ROWS_MAX),
        format_table(&[], list_notes(report).into_iter().map(|line| [line])),
    ];
    sections.into_iter().filter(|section| !section.is_empty()).collect::<Vec<_>>().join("\n\n")
}

fn format_list<const N: usize>(
    columns: &[&str],
    rows: Vec<[String; N]>,
    count_max: usize,
) -> String {
    let header: Vec<_> = columns.iter().map(|column| column.to_uppercase()).collect();
    let row_count = rows.len();
    let table = format_table(
        &Vec::from_iter(header.iter().map(String::as_str)),
        rows.into_iter().take(count_max),
    );
    match row_count.saturating_sub(count_max) {
        _ if row_count == 0 => String::new(),
        0 => table,
        omitted_count => format!("{table}\nand {omitted_count} more: see --html or --json"),
    }
}

pub(super) fn list_summary_lines(report: &NetworkReport) -> Vec<String> {
    let member_count = report.members.len();
    let answered_count = report.members.iter().filter(|member| member.answer.is_some()).count();
    let created_at = UNIX_EPOCH + Duration::from_micros(report.created_at);
    let mut lines = vec![format!(
        "{answered_count} of {} of roster {} answered {} at {}.",
        format_count(member_count, "member"),
        report.roster_version,
        format_identity(report, report.reported_by),
        humantime::format_rfc3339_seconds(created_at),
    )];
    let count_blocks = |count_min: usize| {
        report.blocks.iter().filter(|block| block.on_time_count >= count_min.max(1)).count()
    };
    let two_thirds_count = (2 * member_count).div_ceil(3);
    if report.blocks.is_empty() {
        lines.push(
            "This relay has no timeline of a block in this range whose deadline has passed."
                .to_owned(),
        );
        return lines;
    }
    let mut line = format!(
        "Within {}, {} of {} reached two thirds of the roster, and {} reached every member.",
        format_milliseconds(Some(report.deadline_us)),
        count_blocks(two_thirds_count),
        format_count(report.blocks.len(), "block"),
        count_blocks(member_count),
    );
    if answered_count < member_count {
        line += &format!(" {} reached every member that answered.", count_blocks(answered_count));
    }
    lines.push(line);
    if let Some(count @ 1..) = report.blocks.iter().map(|block| block.unknown_count).max() {
        let count_undecided = |count_min: usize| {
            let is_undecided = |it: &&BlockReport| {
                (it.on_time_count + 1..=it.on_time_count + it.unknown_count).contains(&count_min)
            };
            report.blocks.iter().filter(is_undecided).count()
        };
        lines.push(format!(
            "Unknown: {} more may have reached two thirds, and {} every member. Up to {} lost the \
             timeline in a restart.",
            count_undecided(two_thirds_count),
            count_undecided(member_count),
            format_count(count, "member")
        ));
    }
    lines
}

pub(super) fn list_notes(report: &NetworkReport) -> Vec<String> {
    let mut notes = vec![
        "The figures are the members' claims. Times count from the first announcements; ± bounds the clocks' error.".to_owned(),
        "A member without the witness, or without an answer, counts as infinite (inf).".to_owned(),
    ];
    let is_unready = |member: &&MemberReport| member.answer.as_ref().is_some_and(|it| !it.is_ready);
    let labels: Vec<_> =
        report.members.iter().filter(is_unready).map(MemberReport::format_label).collect();
    if !labels.is_empty() {
        let listed = labels[..labels.len().min(LISTED_NAMES_MAX)].join(", ");
        notes.insert(
            0,
            format!("Not ready: {}, including {listed}.", format_count(labels.len(), "member")),
        );
    }
    notes
}

fn format_identity(report: &NetworkReport, identity: PublicKey) -> String {
    let member = report.members.iter().find(|member| member.identity == identity);
    member.map_or(format!("{identity:.16}"), MemberReport::format_label)
}

pub(super) fn format_time(time: Option<MeasuredTime>) -> String {
    let time_text = format_milliseconds(time.map(|it| it.time_us));
    time.map_or(time_text.clone(), |it| {
        format!("{time_text} ±{}", it.uncertainty_us.div_ceil(1000))
    })
}

pub(super) const BLOCK_COLUMNS: [&str; 10] = [
    "height",
    "producer",
    "size",
    "2/3",
    "last",
    "on time",
    "late",
    "missing",
    "unknown",
    "slowest holder",
];

pub(super) fn list_block_rows(report: &NetworkReport) -> Vec<[String; 10]> {
    let format_slowest = |slowest: SlowestMember| {
        format!(
            "{}, {}",
            format_time(Some(slowest.time)),
            format_identity(report, slowest.identity)
        )
    };
    let format_row = |block: &BlockReport| {
        let format_figure = |time, is_unknown| match is_unknown {
            true => "unknown".to_owned(),
            false => format_time(time),
        };
        [
            block.height.to_string(),
            format!("{:.16}", block.producer),
            format_optional(block.witness_len.map(format_bytes)),
            format_figure(block.two_thirds, block.is_two_thirds_unknown),
            format_figure(block.last, block.is_last_unknown),
            block.on_time_count.to_string(),
            block.late_count.to_string(),
            block.missing_count.to_string(),
            block.unknown_count.to_string(),
            format_optional(block.slowest.map(format_slowest)),
        ]
    };
    report.blocks.iter().map(format_row).collect()
}

pub(super) const REGION_COLUMNS: [&str; 5] = ["region", "members", "answered", "median", "on time"];

/// Lists the slowest region first.
pub(super) fn list_region_rows(report: &NetworkReport) -> Vec<[String; 5]> {
    let mut regions: Vec<_> = report.regions.iter().collect();
    regions.sort_by_key(|region| std::cmp::Reverse(region.median_us.unwrap_or(u64::MAX)));
    let format_row = |region: &RegionReport| {
        let sample_count =
            (region.member_count * report.blocks.len()).saturating_sub(region.unknown_count);
        [
            region.region.clone(),
            region.member_count.to_string(),
            region.answered_count.to_string(),
            format_optional((sample_count > 0).then(|| format_milliseconds(region.median_us))),
            format!("{} of {sample_count}", region.on_time_count),
        ]
    };
    regions.into_iter().map(format_row).collect()
}

pub(super) const UNANSWERED_COLUMNS: [&str; 5] =
    ["no answer from", "region", "address", "status", "error"];

pub(super) fn list_unanswered_rows(report: &NetworkReport) -> Vec<[String; 5]> {
    let mut members: Vec<_> = report.members.iter().filter(|it| it.answer.is_none()).collect();
    members.sort_by_key(|member| member.status);
    let format_row = |member: &MemberReport| {
        let (status, error) =
            (format_variant(member.status), format_optional(member.error.as_ref()));
        [member.format_label(), member.region.clone(), member.address.clone(), status, error]
    };
    members.into_iter().map(format_row).collect()
}

pub(super) const RELEASE_COLUMNS: [&str; 2] = ["release", "members"];

pub(super) fn list_release_rows(report: &NetworkReport) -> Vec<[String; 2]> {
    let mut member_counts = BTreeMap::<_, usize>::new();
    for member in &report.members {
        let release = match &member.answer {
            Some(answer) => &answer.release,
            None if member.status == MemberStatus::Unsupported => "0.4.0 or earlier",
            None => "unknown",
        };
        *member_counts.entry(release).or_default() += 1;
    }
    let mut member_counts = Vec::from_iter(member_counts);
    member_counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    member_counts
        .into_iter()
        .map(|(release, count)| [release.to_owned(), count.to_string()])
        .collect()
}

pub(super) const BLAME_COLUMNS: [&str; 4] = ["blamed", "for", "accusers", "including"];

pub(super) fn list_blame_rows(report: &NetworkReport) -> Vec<[String; 4]> {
    let labels: BTreeMap<_, _> =
        report.members.iter().map(|member| (member.identity, member.format_label())).collect();
    let format_label = |key: &PublicKey| labels.get(key).cloned().unwrap_or(format!("{key:.16}"));
    let format_row = |AccusationReport { offender, kind, accusers }: &AccusationReport| {
        let listed: Vec<_> = accusers.iter().take(LISTED_NAMES_MAX).map(format_label).collect();
        [format_label(offender), kind.clone(), accusers.len().to_string(), listed.join(", ")]
    };
    report.accusations.iter().map(format_row).collect()
}
