//! The result of checking a history, as written to `report.json`.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::breakdown::BreakdownBuilder;
use crate::checks::{
    admission, blame, completeness, delivery, flooding, followers, integrity, retention,
};
use crate::due::Obligation;
use crate::run::Run;
use crate::violation::Violations;
use crate::{
    BlockReport, Breakdown, ClockOffset, Event, FollowerGroupReport, History, Rule, Usage,
    Violation,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub backend: String,
    pub node_count: usize,
    pub deadline_ms: i64,
    /// Empty if and only if the run passes.
    pub violations: Vec<Violation>,
    /// Evidence items and penalties against nodes that had given no cause.
    pub honest_penalty_count: usize,
    /// The completion latency over the blocks that have due nodes. `null` stands for infinity, or for a
    /// run without such a block.
    pub median_last_node_ms: Option<f64>,
    pub worst_last_node_ms: Option<f64>,
    #[serde(flatten)]
    pub usage: Usage,
    pub coverage: Coverage,
    pub clock_offsets: Vec<ClockOffset>,
    /// One entry per published block index. After a failover it is the successor's block.
    pub blocks: Vec<BlockReport>,
    /// The blocks that a failover replaced.
    pub replaced_blocks: Vec<BlockReport>,
    /// One entry for each block and follower group that is due for it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub follower_groups: Vec<FollowerGroupReport>,
    #[serde(default)]
    pub syncs: Vec<crate::SyncReport>,
    /// `None` if no block has a receiver with a timeline.
    #[serde(default)]
    pub breakdown: Option<Breakdown>,
}

/// How much the checks had to look at. A count of 0 means that its check was not exercised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// P1: complete witnesses that API clients received.
    pub read_count: u64,
    /// P1: served chunks that were compared with the published bytes.
    pub served_chunk_count: u64,
    /// P1: those of them that differed from the published bytes, adversaries' included.
    pub mismatching_chunk_count: u64,
    /// P2.
    pub evidence_count: u64,
    /// P3: confirmed, unfinalized witnesses that had to be readable at the end.
    pub retained_witness_count: u64,
    /// P4: reads and probes of a witness that was published before the node's last restart.
    pub after_restart_count: u64,
    /// P5.
    pub flood_sample_count: u64,
}

impl Report {
    pub(crate) fn build(history: &History, run: &Run) -> Self {
        let mut violations = Violations::default();
        completeness::check_completeness(run, &mut violations);
        integrity::check_integrity(run, &mut violations);
        blame::check_blame(run, &mut violations);
        flooding::check_flooding(run, &mut violations);
        admission::check_admission(run, &mut violations);
        let syncs = crate::checks::syncs::check_syncs(run, &mut violations);
        let retained_witness_count = retention::check_retention(run, &mut violations);

        let (mut blocks, mut replaced_blocks) = (Vec::<BlockReport>::new(), Vec::new());
        let mut follower_groups = Vec::new();
        let mut breakdown = BreakdownBuilder::new(run);
        for (block, timeline) in run.plan.blocks.iter().zip(&run.blocks) {
            let Some(publish_us) = timeline.publish_us else { continue };
            let obligation = Obligation::compute(run, block, publish_us);
            delivery::check_delivery(run, &obligation, &mut violations);
            follower_groups.extend(followers::check_followers(run, &obligation, &mut violations));
            breakdown.add_block(&obligation);
            let relaxed = obligation.relax_deadline();
            relaxed.iter().for_each(|it| delivery::check_bound(run, it, &mut violations));
            replaced_blocks.extend(blocks.pop_if(|previous| previous.index == block.index));
            blocks.push(BlockReport::measure(run, &obligation, relaxed.as_ref()));
        }

        let mut latencies_ms: Vec<f64> = (blocks.iter())
            .filter(|block| block.due_node_count > 0)
            .map(|block| block.last_node_ms.unwrap_or(f64::INFINITY))
            .collect();
        latencies_ms.sort_by(f64::total_cmp);
        let keep_finite =
            |latency_ms: Option<&f64>| latency_ms.copied().filter(|it| it.is_finite());

        Self {
            name: run.plan.scenario.name.clone(),
            seed: run.plan.scenario.seed,
            backend: history.manifest.backend.clone(),
            node_count: run.nodes.len(),
            deadline_ms: run.plan.get_deadline_ms(),
            honest_penalty_count: violations.get_count(Rule::HonestNodeBlamed),
            violations: violations.into_list(),
            median_last_node_ms: keep_finite(latencies_ms.get(latencies_ms.len() / 2)),
            worst_last_node_ms: keep_finite(latencies_ms.last()),
            usage: Usage::measure(run),
            coverage: Coverage { retained_witness_count, ..Coverage::from_run(run) },
            clock_offsets: history.clock_offsets.clone(),
            blocks,
            replaced_blocks,
            syncs,
            follower_groups,
            breakdown: breakdown.finish(),
        }
    }

    /// Writes `report.json` into `output_directory`, which must exist.
    pub fn write(&self, output_directory: &Path) -> io::Result<()> {
        fs::write(output_directory.join("report.json"), serde_json::to_string_pretty(self)? + "\n")
    }
}

impl Coverage {
    fn from_run(run: &Run) -> Self {
        let mut coverage = Self::default();
        for record in run.records {
            match record.event {
                Event::WitnessRead { .. } => coverage.read_count += 1,
                Event::ChunksServed { matching_count, mismatching_count, .. } => {
                    coverage.served_chunk_count += u64::from(matching_count);
                    coverage.served_chunk_count += u64::from(mismatching_count);
                    coverage.mismatching_chunk_count += u64::from(mismatching_count);
                }
                Event::EvidenceListed { .. } => coverage.evidence_count += 1,
                Event::FloodRead { .. } | Event::FloodObserved { .. } | Event::FloodSent { .. } => {
                    coverage.flood_sample_count += 1;
                }
                _ => {}
            }
            if let Event::WitnessRead { block, .. } | Event::ChunksServed { block, .. } =
                record.event
                && let Some(publish_us) = run.blocks[block].publish_us
                && run.nodes[record.node].count_restarts_during(&(publish_us..record.time_us)) > 0
            {
                coverage.after_restart_count += 1;
            }
        }
        coverage
    }
}
