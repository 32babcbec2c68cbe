//! Simulates one case, and compares it with its targets.

use witness_checker::{BlockReport, Exemption, Report, Rule, Violation};
use witness_scenario::{Block, DEFAULT_DEADLINE_MS};

use super::scenario::{OVERLOAD_BLOCK_COUNT, compute_service_time_ms};
use super::{Case, Family};
use crate::NodeLoad;
use crate::calibration::FRAMING_FACTOR;
use crate::trial::simulate_and_check;

const DEADLINE_MS: f64 = DEFAULT_DEADLINE_MS as f64;
const GOODPUT_TARGET: f64 = 0.9;
const RECOVERY_BLOCK_COUNT_TARGET: usize = 2;

pub struct CaseResult {
    pub case: Case,
    /// `None` if the simulation failed. The cause is then the only entry of `violations`.
    pub measurement: Option<Measurement>,
    pub violations: Vec<String>,
}

#[derive(Default)]
pub struct Measurement {
    /// Without the blocks whose producer was connected to no running honest node.
    pub blocks: Vec<BlockResult>,
    pub download_ratio: f64,
    pub max_upload_ratio: f64,
    /// Sent, per node and block.
    pub control_message_count: f64,
    /// Of the relay, per node and block.
    pub cpu_ms: f64,
    /// The bytes of chunks that were sent to another region, per published byte.
    pub region_copy_count: f64,
    pub overload: Option<Overload>,
}

pub struct BlockResult {
    /// Until the last due validator had read the witness. Infinite if one never did.
    pub latency_ms: f64,
    /// `None` under overload.
    pub target_ms: Option<f64>,
}

pub struct Overload {
    /// The time that the full witnesses occupy the bottleneck, over the time that they took.
    pub goodput: f64,
    /// How many of the small witnesses after them precede the return to the deadline. A validator
    /// executes in order, so a block is also late while an earlier one is missing.
    pub recovery_block_count: usize,
}

impl CaseResult {
    pub(super) fn measure(case: Case, thread_count: usize) -> Self {
        match simulate_and_check(&case.plan, thread_count) {
            Err(error) => Self { case, measurement: None, violations: vec![error] },
            Ok((loads, report)) => {
                let is_counted = |violation: &&Violation| match violation.rule {
                    // Random faults may take all fixed peers of a producer.
                    Rule::NoDueNode => false,
                    // The promise does not cover hosts that are too slow for the bytes.
                    Rule::MissedDeadline => !case.family.is_overloaded(),
                    _ => true,
                };
                let violations = report.violations.iter().filter(is_counted);
                let measurement = Measurement::build(&case, &loads, &report);
                let collapse =
                    measurement.overload.as_ref().and_then(|it| it.describe_collapse(case.family));
                let violations = violations.map(Violation::to_string).chain(collapse).collect();
                Self { case, measurement: Some(measurement), violations }
            }
        }
    }

    /// Returns the largest ratio of a figure to its target. Above 1, the case misses a target.
    pub fn compute_target_ratio(&self) -> f64 {
        let Some(Measurement { blocks, overload, .. }) = &self.measurement else {
            return f64::INFINITY;
        };
        let block_ratios = blocks.iter().filter_map(|it| Some(it.latency_ms / it.target_ms?));
        let overload_ratios = overload.iter().flat_map(|it| {
            let recovery_ratio =
                it.recovery_block_count as f64 / RECOVERY_BLOCK_COUNT_TARGET as f64;
            [GOODPUT_TARGET / it.goodput, recovery_ratio]
        });
        block_ratios.chain(overload_ratios).fold(0.0, f64::max)
    }
}

impl Measurement {
    fn build(case: &Case, loads: &[NodeLoad], report: &Report) -> Self {
        let plan = &case.plan;
        let sum_loads = |select: fn(&NodeLoad) -> f64| loads.iter().map(select).sum::<f64>();
        let node_block_count = (plan.nodes.len() * plan.blocks.len()) as f64;
        let published_bytes: u64 = plan.blocks.iter().map(|block| block.witness_len).sum();
        let has_receivers = |it: &&BlockReport| it.exemption != Some(Exemption::NoConnectedNode);
        Self {
            blocks: (report.blocks.iter().filter(has_receivers))
                .map(|block| BlockResult::build(case, block))
                .collect(),
            download_ratio: report.usage.download_ratio.unwrap_or(f64::INFINITY),
            max_upload_ratio: report.usage.max_upload_ratio.unwrap_or(0.0),
            control_message_count: sum_loads(|it| it.control_message_count as f64)
                / node_block_count,
            cpu_ms: sum_loads(|it| it.cpu_time.as_secs_f64() * 1e3) / node_block_count,
            region_copy_count: sum_loads(|it| it.exported_bytes as f64) / published_bytes as f64,
            overload: case.family.is_overloaded().then(|| Overload::measure(case, &report.blocks)),
        }
    }
}

impl BlockResult {
    fn build(case: &Case, report: &BlockReport) -> Self {
        let (plan, block) = (&case.plan, &case.plan.blocks[report.index]);
        let witness_len = (block.witness_len as f64 * FRAMING_FACTOR) as u64;
        let framing_ms =
            plan.get_floor_ms(&Block { witness_len, ..block.clone() }) - plan.get_floor_ms(block);
        Self {
            latency_ms: get_latency_ms(report),
            target_ms: case.family.compute_target_ms(report.floor_ms, report.floor_ms + framing_ms),
        }
    }

    pub fn is_over_target(&self) -> bool {
        self.target_ms.is_some_and(|target_ms| self.latency_ms > target_ms)
    }

    pub fn is_over_deadline(&self) -> bool {
        self.latency_ms > DEADLINE_MS
    }
}

impl Overload {
    /// Returns a violation if the goodput is below the minimum of `family`.
    pub fn describe_collapse(&self, family: Family) -> Option<String> {
        let (goodput, goodput_min) = (self.goodput, family.get_goodput_min());
        (goodput < goodput_min).then(|| format!("goodput {goodput:.2} is below {goodput_min}"))
    }

    fn measure(case: &Case, blocks: &[BlockReport]) -> Self {
        let (full_blocks, small_blocks) = blocks.split_at(OVERLOAD_BLOCK_COUNT.min(blocks.len()));
        let plan = &case.plan;
        let full_len = full_blocks.iter().map(|block| block.witness_len).sum();
        let get_end_ms = |block: &BlockReport| {
            let rtts_ms = plan.links[plan.nodes[block.producer].region_index].iter();
            let delay_ms = rtts_ms.map(|link| link.rtt_ms / 2.0).fold(0.0, f64::max);
            block.publish_ms + get_latency_ms(block) - delay_ms
        };
        let duration_ms = full_blocks.iter().map(get_end_ms).fold(0.0, f64::max);
        let is_late = |block: &BlockReport| {
            let deadline_ms = block.publish_ms + DEADLINE_MS;
            let mut needed_blocks = blocks.iter().filter(|it| it.index <= block.index);
            needed_blocks.any(|it| it.publish_ms + get_latency_ms(it) > deadline_ms)
        };
        let last_late_index = small_blocks.iter().rposition(is_late);
        Self {
            goodput: compute_service_time_ms(&plan.scenario.groups[0], full_len) / duration_ms,
            recovery_block_count: last_late_index.map_or(0, |index| index + 1),
        }
    }
}

fn get_latency_ms(block: &BlockReport) -> f64 {
    block.last_node_ms.unwrap_or(f64::INFINITY)
}
