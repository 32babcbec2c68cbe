//! One row of the corpus table.

use super::{BlockResult, CaseResult, Family, Measurement};

/// Latencies are in ms. `download`, `upload` and `goodput` are those of the worst case, and
/// `control`, `CPU` and `copies` are means over the cases.
pub const COLUMN_NAMES: [&str; 16] = [
    "family",
    "cases",
    "blocks",
    "median",
    "p99",
    "worst",
    ">target",
    ">deadline",
    "download",
    "upload",
    "control",
    "CPU",
    "copies",
    "goodput",
    "recovery",
    "violations",
];

/// Returns the cells of [`COLUMN_NAMES`] for the `results` of one family.
pub fn summarize_family(family: Family, results: &[CaseResult]) -> [String; 16] {
    let measurements: Vec<_> = results.iter().filter_map(|it| it.measurement.as_ref()).collect();
    let mut blocks: Vec<&BlockResult> = measurements.iter().flat_map(|it| &it.blocks).collect();
    blocks.sort_by(|first, second| first.latency_ms.total_cmp(&second.latency_ms));
    let overloads = measurements.iter().filter_map(|it| it.overload.as_ref());

    let format_percentile = |percent: usize| {
        let block = blocks.get((blocks.len() * percent).div_ceil(100).saturating_sub(1));
        format_cell(block.map(|block| block.latency_ms), 0)
    };
    let count_blocks = |predicate: fn(&BlockResult) -> bool| {
        blocks.iter().filter(|block| predicate(block)).count() as f64
    };
    let format_max = |select: fn(&Measurement) -> f64| {
        format_cell(measurements.iter().map(|it| select(it)).reduce(f64::max), 2)
    };
    let format_mean = |select: fn(&Measurement) -> f64| {
        let sum = measurements.iter().map(|it| select(it)).reduce(|sum, value| sum + value);
        format_cell(sum.map(|sum| sum / measurements.len() as f64), 0)
    };
    [
        family.get_name(),
        results.len().to_string(),
        blocks.len().to_string(),
        format_percentile(50),
        format_percentile(99),
        format_percentile(100),
        format_cell(
            (!family.is_overloaded()).then(|| count_blocks(BlockResult::is_over_target)),
            0,
        ),
        count_blocks(BlockResult::is_over_deadline).to_string(),
        format_max(|it| it.download_ratio),
        format_max(|it| it.max_upload_ratio),
        format_mean(|it| it.control_message_count),
        format_mean(|it| it.cpu_ms),
        format_mean(|it| it.region_copy_count),
        format_cell(overloads.clone().map(|it| it.goodput).reduce(f64::min), 2),
        format_cell(overloads.map(|it| it.recovery_block_count as f64).reduce(f64::max), 0),
        results.iter().map(|it| it.violations.len()).sum::<usize>().to_string(),
    ]
}

fn format_cell(value: Option<f64>, decimal_count: usize) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.decimal_count$}"))
}
