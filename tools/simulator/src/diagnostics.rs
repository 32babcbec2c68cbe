//! Text that shows where the time of each block went.

use std::collections::BTreeMap;
use std::fmt::Write;

use witness_checker::{Event, History};
use witness_protocol::Timestamp;
use witness_scenario::{Block, Effect, Fault};

use crate::host::{BlockTimeline, Host};
use crate::setup::Setup;

const SLOWEST_NODE_COUNT: usize = 5;
const SOURCE_COUNT_MAX: usize = 4;
const PERCENTILES: [usize; 5] = [0, 50, 90, 99, 100];
/// A node is left out of a block if it has a fault within this time of the publish call.
const FAULT_WINDOW_MS: i64 = witness_scenario::DEFAULT_DEADLINE_MS as i64;

/// Totals over all nodes by name: the fields of the core's `Counters`, and the charged CPU time.
type Totals = BTreeMap<String, u64>;

#[derive(Default)]
pub struct Diagnostics {
    /// One sample before each publish call, and one at the end.
    samples: Vec<Totals>,
}

impl Diagnostics {
    pub fn sample_counters<'a>(&mut self, hosts: impl Iterator<Item = &'a Host>) {
        let mut totals = Totals::new();
        for host in hosts {
            *totals.entry("cpu_us".to_owned()).or_default() +=
                host.get_load().cpu_time.as_micros() as u64;
            for counters in host.list_counters() {
                let fields =
                    serde_json::to_value(counters).and_then(serde_json::from_value::<Totals>);
                for (name, value) in fields.expect("every counter is an unsigned integer") {
                    *totals.entry(name).or_default() += value;
                }
            }
        }
        self.samples.push(totals);
    }

    /// `timelines` is indexed by node.
    pub fn format_report(
        &self,
        setup: &Setup,
        selections: &[Vec<usize>],
        history: &History,
        timelines: &[Vec<BlockTimeline>],
    ) -> String {
        let plan = &setup.plan;
        let mut held_us = vec![vec![None; plan.nodes.len()]; plan.blocks.len()];
        for record in &history.records {
            if let Event::WitnessHeld { block } = record.event {
                held_us[block][record.node].get_or_insert(record.time_us);
            }
        }
        let mut lines = vec![format!("startup: {}", self.format_counters(None, plan.nodes.len()))];
        for block in &plan.blocks {
            let view = BlockView { setup, block, held_us: &held_us[block.sequence], timelines };
            lines.extend(view.format_lines(selections));
            let counters = self.format_counters(Some(block.sequence), plan.nodes.len());
            lines.push(format!("  {counters}"));
        }
        lines.join("\n") + "\n"
    }

    /// Formats the growth of the totals from one publish call to the next, or before the first.
    fn format_counters(&self, sequence: Option<usize>, node_count: usize) -> String {
        let before = sequence.map(|sequence| &self.samples[sequence]);
        let mut text = String::from("total (per node):");
        for (name, value) in &self.samples[sequence.map_or(0, |sequence| sequence + 1)] {
            let growth = value - before.and_then(|totals| totals.get(name)).unwrap_or(&0);
            let (name, total) = match name.contains("bytes") {
                true => (name.replace("bytes", "mib"), growth as f64 / f64::from(1 << 20)),
                false => (name.clone(), growth as f64),
            };
            if growth > 0 {
                write!(text, " {name}={total:.0} ({:.2})", total / node_count as f64).ok();
            }
        }
        text
    }
}

struct BlockView<'a> {
    setup: &'a Setup,
    block: &'a Block,
    /// When each node first held the witness.
    held_us: &'a [Option<i64>],
    timelines: &'a [Vec<BlockTimeline>],
}

impl BlockView<'_> {
    fn format_lines(&self, selections: &[Vec<usize>]) -> Vec<String> {
        let (plan, block) = (&self.setup.plan, self.block);
        let mut nodes: Vec<usize> = (0..plan.nodes.len())
            .filter(|&node| node != block.producer && !self.is_faulty(node, selections))
            .collect();
        nodes.sort_by_key(|&node| self.held_us[node].unwrap_or(i64::MAX));
        let mut lines = vec![format!(
            "block {}: {} KiB from {}, floor {:.0} ms; held after ms (min, p50, p90, p99, max):",
            block.index,
            block.witness_len / 1024,
            self.format_node(block.producer),
            plan.get_floor_ms(block),
        )];
        for (region_index, region) in plan.regions.iter().enumerate() {
            let is_member = |node: &&usize| plan.nodes[**node].region_index == region_index;
            let members: Vec<_> = nodes.iter().filter(is_member).collect();
            if let Some(last_index) = members.len().checked_sub(1) {
                let times = PERCENTILES.map(|percent| {
                    format!(
                        "{:>6}",
                        self.format_time(self.held_us[*members[last_index * percent / 100]])
                    )
                });
                lines.push(format!("  {region:<14}{:>6} nodes {}", members.len(), times.join("")));
            }
        }
        lines.extend(
            nodes.iter().rev().take(SLOWEST_NODE_COUNT).map(|&node| self.format_timeline(node)),
        );
        lines
    }

    fn is_faulty(&self, node: usize, selections: &[Vec<usize>]) -> bool {
        let publish_ms = self.block.publish_ms;
        self.setup.plan.disruptions.iter().zip(selections).any(|(disruption, nodes)| {
            !matches!(disruption.effect, Effect::Fault(Fault::DelayHeaders { .. }))
                && disruption.start_ms < publish_ms + FAULT_WINDOW_MS
                && disruption.end_ms.is_none_or(|end_ms| end_ms > publish_ms - FAULT_WINDOW_MS)
                && nodes.binary_search(&node).is_ok()
        })
    }

    fn format_timeline(&self, node: usize) -> String {
        let name = self.format_node(node);
        let entry = self.timelines[node].iter().find(|it| it.block == self.block.sequence);
        let Some(BlockTimeline { clock_origin_us, timeline, .. }) = entry else {
            return format!("  {name}: never held it");
        };
        let format_timestamp = |time: Option<Timestamp>| {
            self.format_time(time.map(|time| clock_origin_us + time as i64))
        };
        let format_peer = |identity| {
            self.setup.keys.find_owner(identity).map_or("?".to_owned(), |peer| peer.to_string())
        };
        let mut sources: Vec<_> = timeline.sources.iter().collect();
        sources.sort_by_key(|source| std::cmp::Reverse(source.byte_count));
        let mut text = format!(
            "  {name}: announced {}, first chunk {}, held {}; {} sources",
            format_timestamp(Some(timeline.announced_at)),
            format_timestamp(timeline.first_chunk_at),
            self.format_time(self.held_us[node]),
            sources.len(),
        );
        for source in sources.iter().take(SOURCE_COUNT_MAX) {
            write!(text, " {}:{} KiB", format_peer(&source.peer), source.byte_count / 1024).ok();
        }
        write!(text, "; {} stalls", timeline.stalls.len()).ok();
        for stall in timeline.stalls.iter().take(SOURCE_COUNT_MAX) {
            let (peer, start) =
                (format_peer(&stall.peer), format_timestamp(Some(stall.started_at)));
            write!(text, " {peer}:{start}+{}", stall.duration_us / 1000).ok();
        }
        text
    }

    fn format_node(&self, node: usize) -> String {
        let plan = &self.setup.plan;
        format!("node {node} ({})", plan.regions[plan.nodes[node].region_index])
    }

    /// Formats a history time as milliseconds after the publish call.
    fn format_time(&self, time_us: Option<i64>) -> String {
        time_us.map_or("never".to_owned(), |time_us| {
            (time_us / 1000 - self.block.publish_ms).to_string()
        })
    }
}
