//! A history indexed by node and by block, for the checks to query.

use std::collections::BTreeMap;
use std::ops::Range;

use witness_scenario::{Adversary, Block, Effect, Fault, Plan};

use crate::{BlockSequence, CheckError, Client, Content, Event, NodeIndex, Record};

/// Later than every record, and small enough to add durations to.
pub(crate) const NEVER_US: i64 = i64::MAX / 4;

pub(crate) struct Run<'a> {
    pub plan: &'a Plan,
    pub records: &'a [Record],
    pub nodes: Vec<NodeTimeline>,
    pub blocks: Vec<BlockTimeline>,
}

/// What the backend did to one node.
#[derive(Clone, Default)]
pub(crate) struct NodeTimeline {
    pub process_starts_us: Vec<i64>,
    pub finished_us: Option<i64>,
    /// When the node was crashed, paused, cut off, without a writable disk, off the roster or an
    /// adversary.
    pub outages: Vec<Range<i64>>,
    /// When it restarted with an emptied, damaged or rolled-back data directory.
    pub disk_losses_us: Vec<i64>,
    /// When its links were limited, and to how many Mbit/s.
    pub throttles: Vec<(Range<i64>, f64)>,
    pub adversary: Option<(Adversary, i64)>,
    pub cache_mib: Option<u64>,
    pub has_schedule_delay: bool,
    /// The first submission of each schedule version.
    pub schedules_us: BTreeMap<u64, i64>,
    /// The first submission of each roster version.
    pub rosters_us: BTreeMap<u64, i64>,
}

#[derive(Clone, Default)]
pub(crate) struct BlockTimeline {
    /// The start of the first publish call.
    pub publish_us: Option<i64>,
    /// What the producer committed to: two entries in an equivocation.
    pub contents: Vec<Content>,
    /// Whether any publish call succeeded.
    pub is_acknowledged: bool,
    /// The error of the last publish call.
    pub publish_error: Option<String>,
    /// By node index.
    pub deliveries: Vec<Delivery>,
    /// The `ChunkUploaded` records.
    pub uploads: Vec<Upload>,
}

/// A chunk that `receiver` got from the block's producer.
#[derive(Clone, Copy)]
pub(crate) struct Upload {
    pub time_us: i64,
    pub receiver: NodeIndex,
    pub chunk_index: u32,
}

/// The first time of each step of one block at one node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delivery {
    pub header_us: Option<i64>,
    /// Never later than `read_us`: a read proves that the relay held the witness.
    pub held_us: Option<i64>,
    /// When the validator had read published bytes. Wrong bytes are no delivery.
    pub read_us: Option<i64>,
}

pub(crate) fn has_overlap(first: &Range<i64>, second: &Range<i64>) -> bool {
    first.start < second.end && second.start < first.end
}

impl NodeTimeline {
    pub fn is_adversary_at(&self, time_us: i64) -> bool {
        self.adversary.is_some_and(|(_, start_us)| start_us <= time_us)
    }

    /// Whether the node is an adversary that signs commitments for the blocks of other producers.
    pub fn is_forger_at(&self, time_us: i64) -> bool {
        use Adversary::{FloodInvalid, ForgeAnnouncements};
        matches!(self.adversary, Some((FloodInvalid | ForgeAnnouncements, _)))
            && self.is_adversary_at(time_us)
    }

    pub fn has_outage_during(&self, period: &Range<i64>) -> bool {
        self.outages.iter().any(|outage| has_overlap(outage, period))
    }

    /// Whether the node was observed, and free of outages, for the whole period.
    pub fn is_observed_during(&self, period: &Range<i64>) -> bool {
        !self.has_outage_during(period) && self.finished_us.is_some_and(|end| end >= period.end)
    }

    pub fn count_restarts_during(&self, period: &Range<i64>) -> usize {
        self.process_starts_us.iter().skip(1).filter(|time_us| period.contains(time_us)).count()
    }

    fn apply_disruption(&mut self, effect: Effect, period: Range<i64>) {
        match effect {
            Effect::Adversary(adversary) => {
                self.adversary = Some((adversary, period.start));
                self.outages.push(period);
            }
            Effect::Fault(Fault::Throttle { mbit }) => self.throttles.push((period, mbit)),
            Effect::Fault(Fault::DelaySchedule { .. }) => self.has_schedule_delay = true,
            Effect::Fault(
                Fault::DelayHeaders { .. } | Fault::DelayPaths { .. } | Fault::PoliceUplink { .. },
            ) => {}
            Effect::Fault(Fault::CrashWipe | Fault::CrashCorrupt | Fault::CrashRollback { .. }) => {
                self.disk_losses_us.push(period.end);
                self.outages.push(period);
            }
            Effect::Fault(
                Fault::Crash
                | Fault::Pause
                | Fault::PauseClock
                | Fault::Partition
                | Fault::PartitionOutbound
                | Fault::DiskFull,
            ) => self.outages.push(period),
        }
    }
}

impl<'a> Run<'a> {
    /// Indexes `records`, which are in time order. Afterwards every index in them is in range.
    pub fn build(plan: &'a Plan, records: &'a [Record]) -> Result<Self, CheckError> {
        records.iter().try_for_each(|record| validate_indexes(plan, record))?;
        let deliveries = vec![Delivery::default(); plan.nodes.len()];
        let mut run = Self {
            plan,
            records,
            nodes: vec![NodeTimeline::default(); plan.nodes.len()],
            blocks: vec![BlockTimeline { deliveries, ..Default::default() }; plan.blocks.len()],
        };
        run.index_nodes();
        run.index_publishes();
        run.index_deliveries();
        Ok(run)
    }

    pub fn get_deadline_duration_us(&self) -> i64 {
        self.plan.get_deadline_ms() * 1000
    }

    /// Returns the block as reports name it.
    pub fn describe_block(&self, sequence: BlockSequence) -> String {
        let block = &self.plan.blocks[sequence];
        format!("block {} (producer {})", block.index, block.producer)
    }

    /// Returns the schedule version that makes the block's producer the scheduled one.
    pub fn find_schedule_version(&self, block: &Block) -> Option<u64> {
        let update = self.plan.schedule_updates.iter().find(|update| {
            update.producer == block.producer
                && (update.first_height..=update.last_height).contains(&block.height)
        });
        update.map(|update| update.version)
    }

    /// Returns the producer of `height` in the schedule that `node` had been given at `time_us`.
    pub fn find_local_producer(
        &self,
        node: NodeIndex,
        height: u64,
        time_us: i64,
    ) -> Option<NodeIndex> {
        let schedules_us = &self.nodes[node].schedules_us;
        let update = self.plan.schedule_updates.iter().rfind(|update| {
            (update.first_height..=update.last_height).contains(&height)
                && schedules_us.get(&update.version).is_some_and(|&it| it <= time_us)
        });
        update.map(|update| update.producer)
    }

    fn index_nodes(&mut self) {
        let mut kills_us = BTreeMap::new();
        let mut disruptions: BTreeMap<(NodeIndex, usize), Range<i64>> = BTreeMap::new();
        for &Record { time_us, node, ref event } in self.records {
            let timeline = &mut self.nodes[node];
            match *event {
                Event::ProcessStarted => {
                    timeline.process_starts_us.push(time_us);
                    timeline.outages.extend(kills_us.remove(&node).map(|start| start..time_us));
                }
                Event::ProcessKilled => _ = kills_us.entry(node).or_insert(time_us),
                Event::DisruptionStarted { disruption_index } => {
                    // A runner that continues after a power loss records the start again.
                    disruptions.entry((node, disruption_index)).or_insert(time_us..NEVER_US);
                }
                Event::DisruptionEnded { disruption_index } => {
                    disruptions.entry((node, disruption_index)).and_modify(|it| it.end = time_us);
                }
                Event::ScheduleSubmitted { version } => {
                    timeline.schedules_us.entry(version).or_insert(time_us);
                }
                Event::RosterSubmitted { version } => {
                    timeline.rosters_us.entry(version).or_insert(time_us);
                }
                Event::CacheConfigured { capacity_mib } => timeline.cache_mib = Some(capacity_mib),
                Event::RunFinished => timeline.finished_us = Some(time_us),
                _ => {}
            }
        }
        let to_us = |time_ms: i64| time_ms.saturating_mul(1000).clamp(-NEVER_US, NEVER_US);
        for (node, timeline) in self.nodes.iter_mut().enumerate() {
            let omissions = self.plan.list_omissions_ms(node).into_iter();
            timeline.outages.extend(omissions.map(|it| to_us(it.start)..to_us(it.end)));
        }
        for (node, kill_us) in kills_us {
            self.nodes[node].outages.push(kill_us..NEVER_US);
        }
        for ((node, disruption_index), period) in disruptions {
            let effect = self.plan.disruptions[disruption_index].effect;
            self.nodes[node].apply_disruption(effect, period);
        }
    }

    fn index_publishes(&mut self) {
        for record in self.records {
            match &record.event {
                &Event::PublishStarted { block, content } => {
                    self.blocks[block].publish_us.get_or_insert(record.time_us);
                    self.blocks[block].contents.push(content);
                }
                Event::PublishFinished { block, error } => {
                    self.blocks[*block].is_acknowledged |= error.is_none();
                    self.blocks[*block].publish_error.clone_from(error);
                }
                _ => {}
            }
        }
    }

    fn index_deliveries(&mut self) {
        for &Record { time_us, node, ref event } in self.records {
            match *event {
                Event::HeaderSubmitted { block } => {
                    self.blocks[block].deliveries[node].header_us.get_or_insert(time_us);
                }
                Event::ChunkUploaded { block, chunk_index } => {
                    self.blocks[block].uploads.push(Upload {
                        time_us,
                        receiver: node,
                        chunk_index,
                    });
                }
                Event::WitnessHeld { block } => {
                    self.blocks[block].deliveries[node].held_us.get_or_insert(time_us);
                }
                Event::WitnessRead { block, client: Client::Validator, content }
                    if self.blocks[block].contents.contains(&content) =>
                {
                    let delivery = &mut self.blocks[block].deliveries[node];
                    delivery.held_us.get_or_insert(time_us);
                    delivery.read_us.get_or_insert(time_us);
                }
                _ => {}
            }
        }
    }
}

fn validate_indexes(plan: &Plan, record: &Record) -> Result<(), CheckError> {
    let validate = |name, index: Option<usize>, count| match index {
        Some(index) if index >= count => Err(CheckError::IndexOutOfRange { name, index, count }),
        _ => Ok(()),
    };
    let validate_node = |node| validate("node", node, plan.nodes.len());
    let validate_block = |block| validate("block", block, plan.blocks.len());
    validate_node(Some(record.node))?;
    match record.event {
        Event::DisruptionStarted { disruption_index }
        | Event::DisruptionEnded { disruption_index } => {
            validate("disruption", Some(disruption_index), plan.disruptions.len())
        }
        Event::HeaderSubmitted { block }
        | Event::PublishStarted { block, .. }
        | Event::PublishFinished { block, .. }
        | Event::WitnessHeld { block }
        | Event::WitnessRead { block, .. }
        | Event::ReadFailed { block, .. }
        | Event::ChunkUploaded { block, .. }
        | Event::VerdictSubmitted { block, .. }
        | Event::ChunksServed { block, .. } => validate_block(Some(block)),
        Event::CommitmentRead { block, signer, .. } => {
            validate_node(signer).and(validate_block(Some(block)))
        }
        Event::EvidenceListed { offender, block, .. } => {
            validate_node(offender).and(validate_block(block))
        }
        Event::TimelineSampled(ref sample) => validate_block(Some(sample.block)),
        Event::PeerPenalized { peer, .. } => validate_node(peer),
        Event::FloodSent { target: peer, .. }
        | Event::FloodRead { peer, .. }
        | Event::FloodObserved { peer, .. } => validate_node(Some(peer)),
        Event::ProcessStarted
        | Event::CacheConfigured { .. }
        | Event::ProcessKilled
        | Event::ProcessExited { .. }
        | Event::RunFinished
        | Event::ProbeFinished { .. }
        | Event::ClockMeasured { .. }
        | Event::ScheduleSubmitted { .. }
        | Event::RosterSubmitted { .. }
        | Event::AuditStarted { .. }
        | Event::TrafficSampled(_)
        | Event::ResourcesSampled(_) => Ok(()),
    }
}
