//! The summary for a terminal. Its last line is for programs.

use witness_checker::{BlockReport, Exemption, FollowerGroupReport, Report};

use super::{convert_to_mib, format_latency, format_optional};

/// report.json lists the rest.
const PRINTED_VIOLATION_COUNT_MAX: usize = 20;

pub const BLOCK_COLUMNS: [&str; 9] =
    ["block", "producer", "size MiB", "due nodes", "floor ms", "2/3 ms", "held ms", "last ms", ""];

/// Returns one cell for each of [`BLOCK_COLUMNS`].
pub fn format_block_cells(block: &BlockReport) -> [String; 9] {
    let note = match block.exemption {
        Some(Exemption::FaultyProducer) => "no deadline: faulty producer".to_owned(),
        Some(Exemption::ProducerDown) => "no deadline: producer down".to_owned(),
        Some(Exemption::Descheduled) => "no deadline: producer replaced".to_owned(),
        Some(Exemption::NoConnectedNode) => "no connected node".to_owned(),
        Some(Exemption::TooManyFaults) => "no deadline: over 20% faulty".to_owned(),
        Some(Exemption::LinksTooSlow) => match block.bound_ms {
            Some(bound_ms) => format!("links too slow: the bound is {bound_ms:.0} ms"),
            None => "no deadline: links too slow".to_owned(),
        },
        None if block.undelivered_node_count > 0 => {
            format!("{} undelivered", block.undelivered_node_count)
        }
        None => String::new(),
    };
    [
        block.index.to_string(),
        block.producer.to_string(),
        format!("{:.2}", convert_to_mib(block.witness_len)),
        block.due_node_count.to_string(),
        format!("{:.0}", block.floor_ms),
        format_latency(block.two_thirds_ms),
        format_latency(block.last_held_ms),
        format_latency(block.last_node_ms),
        note,
    ]
}

/// Returns the median and the worst time to the last node; "none" if no block had a deadline.
pub fn format_completion_latency(report: &Report) -> [String; 2] {
    let has_deadline = report.blocks.iter().any(|block| block.due_node_count > 0);
    [report.median_last_node_ms, report.worst_last_node_ms]
        .map(|latency_ms| if has_deadline { format_latency(latency_ms) } else { "none".to_owned() })
}

/// Returns the median and the worst of the follower groups' times, over all groups and blocks.
fn format_follower_groups(report: &Report) -> Option<String> {
    let format_times = |get_ms: fn(&FollowerGroupReport) -> Option<f64>| {
        let mut times_ms = Vec::from_iter(report.follower_groups.iter().map(get_ms));
        times_ms.sort_by_key(|time_ms| time_ms.map_or(i64::MAX, |it| it as i64));
        let [median, worst] = [*times_ms.get(times_ms.len() / 2)?, *times_ms.last()?];
        Some(format!("median {}, worst {}", format_latency(median), format_latency(worst)))
    };
    Some(format!(
        "follower groups, {} deliveries: last gateway ms {}; last node after the first gateway ms {}; \
         copies fetched per gateway {}",
        report.follower_groups.len(),
        format_times(|group| group.gateway_ms)?,
        format_times(|group| group.lag_ms)?,
        format_optional(report.usage.gateway_ratio, 2),
    ))
}

pub fn format_summary(report: &Report) -> String {
    let mut lines = vec![BLOCK_COLUMNS.join("  ")];
    for block in &report.blocks {
        let cells = format_block_cells(block).into_iter().zip(BLOCK_COLUMNS);
        let cells = cells.map(|(cell, title)| format!("{cell:>0$}", title.len()));
        lines.push(cells.collect::<Vec<_>>().join("  "));
    }
    lines.push(String::new());

    lines.extend(format_follower_groups(report));
    let usage = &report.usage;
    lines.push(format!(
        "bytes per witness byte: downloaded {}, padding {}, uploaded by the busiest node {}",
        format_optional(usage.download_ratio, 3),
        format_optional(usage.padding_ratio, 3),
        format_optional(usage.max_upload_ratio, 3),
    ));
    let offsets = report.clock_offsets.iter();
    if let Some(largest) = offsets.clone().max_by_key(|offset| offset.offset_us.saturating_abs()) {
        lines.push(format!(
            "clock offsets of {} hosts: largest {:.1} ± {:.1} ms (node {}), {} corrected",
            offsets.len(),
            largest.offset_us as f64 / 1e3,
            largest.uncertainty_us as f64 / 1e3,
            largest.node,
            offsets.filter(|offset| offset.is_applied).count(),
        ));
    }
    let violations = report.violations.iter().take(PRINTED_VIOLATION_COUNT_MAX);
    lines.extend(violations.map(|violation| format!("violation of {violation}")));
    lines.push(match report.violations.len() {
        0 => format!("PASSED: no violation in {} verified reads", report.coverage.read_count),
        count => format!("FAILED: report.json lists {count} violations"),
    });
    let [median, worst] = format_completion_latency(report);
    lines.push(format!(
        "key_number_ms median={median} worst={worst} cpu_ms_per_block={} max_rss_mib={} \
         node_count={} violation_count={}",
        format_optional(usage.cpu_ms_per_block, 1),
        format_optional(usage.max_rss_mib, 0),
        report.node_count,
        report.violations.len(),
    ));
    lines.iter().map(|line| line.trim_end().to_owned() + "\n").collect()
}
