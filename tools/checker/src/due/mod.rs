//! Decides to which nodes a block's deadline applies, from the scenario and the applied faults.
//!
//! A node is due if it is honest, has no outage from 2 s before the publish call until the
//! deadline, has the schedule and a link that is fast enough, and is joined to the producer by
//! such nodes. The producer is not due for its own block. Followers have bounds of their own.

mod slow_links;

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use witness_commitment::CHUNK_LEN;
use witness_scenario::{Block, ProducerFault, RECOVERY_MS};

use self::slow_links::add_framing;
use crate::NodeIndex;
use crate::run::{BlockTimeline, NEVER_US, Run, Upload, has_overlap};

/// A held witness is readable this long after a late header.
const HEADER_GRACE_US: i64 = 250_000;
pub(crate) const RECOVERY_US: i64 = RECOVERY_MS * 1000;
pub(crate) const FAULTY_PERCENT_MAX: usize = 20;

/// Why the deadline does not apply to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exemption {
    /// The producer equivocated, flooded commitments, served less than one valid copy, or published
    /// ahead of its turn.
    FaultyProducer,
    /// The producer failed before it had uploaded one full copy to running honest nodes.
    ProducerDown,
    /// A new schedule version replaced the producer before the deadline.
    Descheduled,
    /// No running honest node was connected to the producer.
    NoConnectedNode,
    /// More than 20% of the nodes were faulty at the same time.
    TooManyFaults,
    /// The floor, with framing, exceeds the deadline.
    LinksTooSlow,
}

/// The nodes that must deliver one published block, and by when.
pub(crate) struct Obligation<'a> {
    run: &'a Run<'a>,
    pub block: &'a Block,
    pub publish_us: i64,
    pub deadline_us: i64,
    pub exemption: Option<Exemption>,
    /// The due nodes. With an exemption: the connected nodes, which are measured but not judged.
    pub receivers: Vec<NodeIndex>,
    /// The floor among the producer and `receivers`.
    pub floor_ms: f64,
    /// The nodes that would be due with faster links, and those that are due.
    connected: Vec<NodeIndex>,
    schedule_version: Option<u64>,
    /// When the first node learned that the producer is replaced.
    descheduled_us: i64,
}

impl<'a> Obligation<'a> {
    pub fn compute(run: &'a Run<'a>, block: &'a Block, publish_us: i64) -> Self {
        Self::compute_until(run, block, publish_us, publish_us + run.get_deadline_duration_us())
    }

    /// If slow links or a backlog lift the deadline for a node, returns the obligation with a
    /// later deadline that those links can meet.
    pub fn relax_deadline(&self) -> Option<Self> {
        let has_slow_links = match self.exemption {
            None => self.receivers.len() < self.connected.len(),
            Some(exemption) => exemption == Exemption::LinksTooSlow,
        };
        let bound_us =
            has_slow_links.then(|| self.publish_us + self.compute_bound_duration_us())?;
        let mut relaxed = Self::compute_until(self.run, self.block, self.publish_us, bound_us);
        relaxed.receivers.retain(|node| {
            (self.exemption.is_some() || self.receivers.binary_search(node).is_err())
                && self.run.nodes[*node].finished_us >= Some(bound_us)
        });
        relaxed.exemption.is_none().then_some(relaxed)
    }

    fn compute_until(
        run: &'a Run<'a>,
        block: &'a Block,
        publish_us: i64,
        deadline_us: i64,
    ) -> Self {
        let mut obligation = Self {
            run,
            block,
            publish_us,
            deadline_us,
            exemption: None,
            receivers: Vec::new(),
            floor_ms: 0.0,
            connected: Vec::new(),
            schedule_version: run.find_schedule_version(block),
            descheduled_us: find_descheduled_us(run, block),
        };
        obligation.select_receivers();
        obligation
    }

    /// Returns when a due node's validator must have read the witness. `None`: the header came
    /// late, and before it was due the node failed, the run ended, the producer was replaced or
    /// later witnesses could have filled the cache.
    pub fn get_read_deadline_us(&self, node: NodeIndex) -> Option<i64> {
        let header_us = self.run.blocks[self.block.sequence].deliveries[node].header_us;
        let deadline_us = header_us.map_or(NEVER_US, |header_us| header_us + HEADER_GRACE_US);
        if deadline_us <= self.deadline_us {
            return Some(self.deadline_us);
        }
        self.is_readable_until(node, deadline_us).then_some(deadline_us)
    }

    /// Whether nothing exempts the node from having the witness at `time_us`.
    pub fn is_readable_until(&self, node: NodeIndex, time_us: i64) -> bool {
        time_us < self.descheduled_us
            && self.run.nodes[node].is_observed_during(&(self.publish_us - RECOVERY_US..time_us))
            && self.is_cached_until(node, time_us)
    }

    /// Whether a follower has the schedule, a fast enough link, and no other fault until `time_us`.
    pub fn can_receive_until(&self, node: NodeIndex, time_us: i64) -> bool {
        let (timeline, period) = (&self.run.nodes[node], self.publish_us - RECOVERY_US..time_us);
        time_us < self.descheduled_us
            && !timeline.has_outage_during(&period)
            && timeline.throttles.iter().all(|throttle| !has_overlap(&throttle.0, &period))
            && self.find_late_schedule_us(node).is_none()
            && !self.is_too_slow(self.run.plan, node)
    }

    /// Returns when the node got the block's schedule, if a fault delayed that past the publish.
    pub fn find_late_schedule_us(&self, node: NodeIndex) -> Option<i64> {
        let timeline = Some(&self.run.nodes[node]).filter(|it| it.has_schedule_delay)?;
        let time_us = timeline.schedules_us.get(&self.schedule_version?).copied();
        Some(time_us.unwrap_or(NEVER_US)).filter(|&time_us| time_us > self.publish_us)
    }

    /// Whether the node could still fetch the witness from a neighbor when the run ended.
    pub fn is_fetchable_at_end(&self, node: NodeIndex) -> bool {
        let deliveries = &self.run.blocks[self.block.sequence].deliveries;
        let is_up =
            |node: NodeIndex| self.run.nodes[node].outages.iter().all(|it| it.end < NEVER_US);
        let is_holder =
            |peer: NodeIndex| peer == self.block.producer || deliveries[peer].held_us.is_some();
        self.descheduled_us == NEVER_US
            && is_up(node)
            && (0..deliveries.len())
                .any(|peer| is_holder(peer) && self.run.plan.can_connect(node, peer) && is_up(peer))
    }

    /// Whether the producer had no outage from the publish call until the deadline.
    pub fn is_producer_running(&self) -> bool {
        !self.run.nodes[self.block.producer].has_outage_during(&self.get_window())
    }

    /// Returns the time from the publish call until the deadline.
    pub fn get_duration_us(&self) -> i64 {
        self.deadline_us - self.publish_us
    }

    fn get_window(&self) -> Range<i64> {
        self.publish_us..self.deadline_us
    }

    fn get_window_with_recovery(&self) -> Range<i64> {
        self.publish_us - RECOVERY_US..self.deadline_us
    }

    /// A cache also holds paths and partial downloads, so only 3/4 of it is counted on.
    fn is_cached_until(&self, node: NodeIndex, time_us: i64) -> bool {
        let Some(cache_mib) = self.run.nodes[node].cache_mib else { return true };
        let later_blocks = self.run.plan.blocks[self.block.sequence..].iter();
        let count_bodies = |block: &Block| match block.fault {
            Some(ProducerFault::FloodCommitments { count }) => 1 + u64::from(count),
            _ => 1,
        };
        let published_bytes: u64 = later_blocks
            .take_while(|block| block.publish_ms * 1000 < time_us)
            .map(|block| count_bodies(block) * block.witness_len)
            .sum();
        published_bytes <= cache_mib.saturating_mul(1 << 20) / 4 * 3
    }

    fn select_receivers(&mut self) {
        let plan = self.apply_throttles();
        let node_indexes = 0..plan.nodes.len();
        let is_running: Vec<bool> = (node_indexes.clone())
            .map(|node| {
                !self.run.nodes[node].has_outage_during(&self.get_window_with_recovery())
                    && self.find_late_schedule_us(node).is_none()
                    && plan.nodes[node].follower_group.is_none()
            })
            .collect();
        let mut is_usable: Vec<bool> =
            (node_indexes).map(|node| is_running[node] && !self.is_too_slow(&plan, node)).collect();
        self.unmark_nodes_behind_slow_uplinks(&plan, &mut is_usable);

        let sources = self.list_sources(&is_running);
        let connected = self.list_connected(&sources, &is_running);
        let due = self.list_connected(&sources, &is_usable);
        let framed_block =
            Block { witness_len: add_framing(self.block.witness_len), ..self.block.clone() };
        let framed_floor_ms = plan.get_floor_ms_among(&framed_block, &self.mark_nodes(&due));

        self.exemption = if is_exempting_fault(self.block.fault) {
            Some(Exemption::FaultyProducer)
        } else if self.descheduled_us <= self.deadline_us {
            Some(Exemption::Descheduled)
        } else if sources.is_empty() {
            Some(Exemption::ProducerDown)
        } else if connected.is_empty() {
            Some(Exemption::NoConnectedNode)
        } else if due.is_empty() || framed_floor_ms * 1e3 > self.get_duration_us() as f64 {
            Some(Exemption::LinksTooSlow)
        } else if self.count_faulty_nodes() * 100
            > plan.list_members(None).count() * FAULTY_PERCENT_MAX
        {
            Some(Exemption::TooManyFaults)
        } else {
            None
        };
        self.receivers = match self.exemption {
            None => due,
            Some(_) => self.list_connected(&[self.block.producer], &is_running),
        };
        self.floor_ms = plan.get_floor_ms_among(self.block, &self.mark_nodes(&self.receivers));
        self.connected = connected;
    }

    /// Returns the producer. If it failed in mid-block, returns the running nodes that had a full
    /// copy before it came back, alone or together with the nodes that are joined to them.
    fn list_sources(&self, is_running: &[bool]) -> Vec<NodeIndex> {
        let outages = &self.run.nodes[self.block.producer].outages;
        let outages = outages.iter().filter(|outage| has_overlap(outage, &self.get_window()));
        let Some(return_us) = outages.map(|outage| outage.end).min() else {
            return vec![self.block.producer];
        };
        let BlockTimeline { deliveries, uploads, .. } = &self.run.blocks[self.block.sequence];
        let is_holder = |node: NodeIndex| deliveries[node].held_us.is_some_and(|it| it < return_us);
        let mut is_unvisited = is_running.to_vec();
        is_unvisited[self.block.producer] = false;
        let mut sources = Vec::new();
        while let Some(node) = is_unvisited.iter().position(|&is_unvisited| is_unvisited) {
            let component = self.list_connected(&[node], &is_unvisited);
            component.iter().for_each(|&member| is_unvisited[member] = false);
            let uploads: Vec<&Upload> = (uploads.iter())
                .filter(|it| {
                    it.time_us < return_us && component.binary_search(&it.receiver).is_ok()
                })
                .collect();
            let chunk_indexes: BTreeSet<u32> = uploads.iter().map(|it| it.chunk_index).collect();
            if chunk_indexes.len() as u64 == self.block.witness_len.div_ceil(CHUNK_LEN as u64) {
                sources.extend(uploads.iter().map(|upload| upload.receiver));
            }
            sources.extend(component.into_iter().filter(|&member| is_holder(member)));
        }
        sources
    }

    /// Returns the marked nodes that are joined to `sources` by marked nodes, ascending and
    /// without the producer.
    fn list_connected(&self, sources: &[NodeIndex], is_marked: &[bool]) -> Vec<NodeIndex> {
        let plan = self.run.plan;
        let mut is_visited = vec![false; plan.nodes.len()];
        let mut is_roster_visited = false;
        let mut pending = sources.to_vec();
        while let Some(node) = pending.pop() {
            if std::mem::replace(&mut is_visited[node], true) {
                continue;
            }
            pending.extend(plan.nodes[node].list_neighbors().filter(|&peer| is_marked[peer]));
            // Every roster member could dial every other, so the first one reaches them all.
            if plan.is_managed() && !plan.nodes[node].is_private && !is_roster_visited {
                is_roster_visited = true;
                let members = plan.nodes.iter().filter(|it| !it.is_private && is_marked[it.index]);
                pending.extend(members.map(|member| member.index));
            }
        }
        (0..plan.nodes.len())
            .filter(|&node| is_visited[node] && is_marked[node] && node != self.block.producer)
            .collect()
    }

    fn mark_nodes(&self, receivers: &[NodeIndex]) -> Vec<bool> {
        let mut is_marked = vec![false; self.run.nodes.len()];
        for &node in receivers.iter().chain([&self.block.producer]) {
            is_marked[node] = true;
        }
        is_marked
    }

    /// Returns the most nodes that were faulty at one time before the deadline. A slow link is no
    /// fault: it lifts the deadline only for the nodes that depend on it.
    fn count_faulty_nodes(&self) -> usize {
        let window = self.get_window();
        let list_periods = |node: NodeIndex| -> Vec<Range<i64>> {
            (self.run.nodes[node].outages.iter().cloned())
                .chain(self.find_late_schedule_us(node).map(|end_us| window.start..end_us))
                .filter(|period| has_overlap(period, &window))
                .collect()
        };
        let members = self.run.plan.list_members(None).map(|node| node.index);
        let members = members.filter(|&node| !self.run.plan.is_observer(node));
        let faulty_nodes: Vec<_> = members.map(list_periods).filter(|it| !it.is_empty()).collect();
        let count_at = |time_us: i64| {
            let contains_time = |period: &Range<i64>| period.contains(&time_us);
            faulty_nodes.iter().filter(|periods| periods.iter().any(contains_time)).count()
        };
        let starts_us = faulty_nodes.iter().flatten().map(|it| it.start.max(window.start));
        let starts_us: BTreeSet<i64> = starts_us.collect();
        starts_us.into_iter().map(count_at).max().unwrap_or(0)
    }
}

/// Whether the promise excludes every block with this producer fault.
fn is_exempting_fault(fault: Option<ProducerFault>) -> bool {
    fault.is_some_and(|fault| match fault {
        ProducerFault::Equivocate
        | ProducerFault::FloodCommitments { .. }
        | ProducerFault::FutureHeight { .. }
        | ProducerFault::SkipPublish
        | ProducerFault::BogusCommitment => true,
        ProducerFault::WithholdWitness { served_fraction } => served_fraction < 1.0,
        ProducerFault::InvalidWitness
        | ProducerFault::Failover { .. }
        | ProducerFault::CrashAfterPublish { .. } => false,
    })
}

fn find_descheduled_us(run: &Run, block: &Block) -> i64 {
    let successor = run.plan.blocks.get(block.sequence + 1).filter(|it| it.index == block.index);
    let Some(version) = successor.and_then(|it| run.find_schedule_version(it)) else {
        return NEVER_US;
    };
    let times_us = run.nodes.iter().filter_map(|node| node.schedules_us.get(&version));
    times_us.copied().min().unwrap_or(NEVER_US)
}
