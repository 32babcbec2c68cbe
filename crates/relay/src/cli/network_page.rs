//! The page of `network report --html`.

use witness_client::network_report::*;
use witness_relay::html::chart::{Axis, Chart};
use witness_relay::html::{escape_text, render_document, render_table};
use witness_relay::network_report::format_milliseconds;

use super::network::*;
use super::output::format_optional;

const MEMBER_COLUMNS: [&str; 8] = [
    "member",
    "region",
    "release",
    "ready",
    "clock offset",
    "worst time",
    "at height",
    "waited for",
];

pub(super) fn render_report_page(report: &NetworkReport) -> String {
    let render_lines = |lines: Vec<String>| -> String {
        lines.iter().map(|line| format!("<p>{}</p>\n", escape_text(line))).collect()
    };
    let findings = report.findings.iter().map(|finding| {
        let heights: Vec<_> = finding.heights.iter().map(u64::to_string).collect();
        [finding.description.clone(), heights.join(", ")]
    });
    let sections = [
        ("What was slow", render_table(["finding", "heights"], findings)),
        ("Time of each block", render_time_chart(report)),
        ("Spread of each block", render_spread_chart(report)),
        ("Blocks", render_table(BLOCK_COLUMNS, list_block_rows(report))),
        ("Regions", render_table(REGION_COLUMNS, list_region_rows(report))),
        (
            "Members without an answer",
            render_table(UNANSWERED_COLUMNS, list_unanswered_rows(report)),
        ),
        ("Releases", render_table(RELEASE_COLUMNS, list_release_rows(report))),
        ("Whom the members blame", render_table(BLAME_COLUMNS, list_blame_rows(report))),
        ("Members, slowest first", render_table(MEMBER_COLUMNS, list_member_rows(report))),
    ];
    let sections = sections.map(|(title, body)| format!("<h2>{title}</h2>\n{body}\n")).concat();
    let (summary, notes) =
        (render_lines(list_summary_lines(report)), render_lines(list_notes(report)));
    render_document(
        &format!("Network report: {}", report.chain_id),
        &(summary + &sections + &notes),
    )
}

fn convert_to_ms(time_us: Option<u64>) -> f64 {
    time_us.map_or(f64::INFINITY, |time_us| time_us as f64 / 1000.0)
}

/// Leaves room above the deadline and the 2/3 times. One member's claim cannot stretch it.
fn create_time_axis(report: &NetworkReport) -> Axis {
    let times_us = report.blocks.iter().filter_map(|block| Some(block.two_thirds?.time_us));
    let largest_ms = convert_to_ms(Some(times_us.fold(report.deadline_us, u64::max)));
    Axis::new("ms; later and infinite times are at the end of the axis", 1.3 * largest_ms)
}

fn render_time_chart(report: &NetworkReport) -> String {
    let Some(first_height) = report.blocks.first().map(|block| block.height) else {
        return "<p>None.</p>".to_owned();
    };
    let get_position = |block: &BlockReport| (block.height - first_height) as f64;
    let last_position = report.blocks.last().map_or(0.0, get_position);
    let mut chart = Chart::new(
        Axis::for_integers("height", first_height, last_position),
        create_time_axis(report),
    );
    let deadline_ms = convert_to_ms(Some(report.deadline_us));
    chart.add_line("deadline", [(0.0, deadline_ms), (f64::INFINITY, deadline_ms)]);
    let mut add_series = |class, get_time: fn(&BlockReport) -> Option<MeasuredTime>| {
        let get_point = |it| (get_position(it), convert_to_ms(get_time(it).map(|it| it.time_us)));
        let blocks =
            report.blocks.iter().filter(|it| get_time(it).is_some() || !it.is_two_thirds_unknown);
        chart.add_line(class, blocks.clone().map(get_point));
        for block in blocks {
            let ((position, time_ms), time) = (get_point(block), get_time(block));
            let error_ms = convert_to_ms(Some(time.map_or(0, |it| it.uncertainty_us)));
            chart.add_line(class, [(position, time_ms - error_ms), (position, time_ms + error_ms)]);
            let tooltip = format!("height {}: {}", block.height, format_time(time));
            chart.add_marker(
                if time.is_some() { class } else { "undelivered" },
                (position, time_ms),
                &tooltip,
            );
        }
    };
    add_series("last", |block| Some(block.slowest?.time));
    add_series("two-thirds", |block| block.two_thirds);
    for block in report.blocks.iter().filter(|it| it.last.is_none() && !it.is_last_unknown) {
        let tooltip = format!("height {}: not every member claims the witness", block.height);
        chart.add_marker("undelivered", (get_position(block), f64::INFINITY), &tooltip);
    }
    chart.render_figure(&[
        ("two-thirds", "2/3 of the roster"),
        ("last", "slowest holder"),
        ("undelivered", "infinite at some member"),
        ("deadline", "deadline (dashed)"),
    ])
}

fn render_spread_chart(report: &NetworkReport) -> String {
    if report.blocks.is_empty() {
        return "<p>None.</p>".to_owned();
    }
    let mut chart = Chart::new(
        create_time_axis(report),
        Axis::new("% of the roster that held the witness", 100.0),
    );
    for block_index in 0..report.blocks.len() {
        let get_percent = |count: usize| 100.0 * count as f64 / report.members.len().max(1) as f64;
        let mut times_us: Vec<_> =
            report.members.iter().filter_map(|it| it.find_completion_us(block_index)).collect();
        times_us.sort_unstable();
        let steps = times_us.iter().enumerate().flat_map(|(index, time_us)| {
            [index, index + 1].map(|count| (convert_to_ms(Some(*time_us)), get_percent(count)))
        });
        let end = (f64::INFINITY, get_percent(times_us.len()));
        chart.add_line("block", [(0.0, 0.0)].into_iter().chain(steps).chain([end]));
    }
    let deadline_ms = convert_to_ms(Some(report.deadline_us));
    chart.add_line("deadline", [(deadline_ms, 0.0), (deadline_ms, 100.0)]);
    chart.add_line("two-thirds", [(0.0, 200.0 / 3.0), (f64::INFINITY, 200.0 / 3.0)]);
    chart.render_figure(&[
        ("block", "one block"),
        ("two-thirds", "2/3"),
        ("deadline", "deadline (dashed)"),
    ])
}

fn list_member_rows(report: &NetworkReport) -> Vec<[String; 8]> {
    let get_time_us = |delivery: &Delivery| delivery.completed_us.unwrap_or(u64::MAX);
    let describe_member = |member: &MemberReport| {
        let answer = member.answer.as_ref()?;
        let worst = answer
            .deliveries
            .iter()
            .zip(&report.blocks)
            .filter(|it| !it.0.is_unknown)
            .max_by_key(|it| get_time_us(it.0));
        let uncertainty_ms = answer.clock_uncertainty_us.div_ceil(1000);
        let row = [
            member.format_label(),
            member.region.clone(),
            answer.release.clone(),
            if answer.is_ready { "yes" } else { "no" }.to_owned(),
            format!("{:+} ms ±{uncertainty_ms}", answer.clock_offset_us / 1000),
            format_optional(worst.map(|(delivery, _)| format_milliseconds(delivery.completed_us))),
            format_optional(worst.map(|(_, block)| block.height)),
            format_optional(worst.and_then(|(delivery, _)| delivery.cause.as_ref())),
        ];
        Some((worst.map(|(delivery, _)| get_time_us(delivery)), row))
    };
    let mut rows: Vec<_> = report.members.iter().filter_map(describe_member).collect();
    rows.sort_by_key(|(time_us, _)| std::cmp::Reverse(*time_us));
    rows.into_iter().map(|(_, row)| row).collect()
}
