//! Runs one scenario: builds the hosts, applies the disruptions, and collects the history.

use std::sync::Arc;

use witness_adversary::mark_faulty_nodes;
use witness_checker::{Client, Event, History, Manifest};
use witness_protocol::RosterError;
use witness_scenario::{Block, Effect, Fault, Observations, Plan, ScenarioError};

use crate::diagnostics::Diagnostics;
use crate::executor::Executor;
use crate::host::Host;
use crate::load::NodeLoad;
use crate::network::Partition;
use crate::setup::Setup;
use crate::time::MILLISECOND;

/// With fewer nodes per thread, synchronization costs more than the thread gains.
const NODES_PER_THREAD_MIN: usize = 48;
/// After its planned end, a run continues while a healthy validator waits for a witness: for this
/// long, and for this long after the last new chunk of such a validator.
const DRAIN_TIMEOUT_MS: i64 = 15_000;
const DRAIN_MS_MAX: i64 = 300_000;
const AUDIT_STEP_MS: i64 = 20;
const DRAIN_STEP_MS: usize = 250;
/// How long a run awaits late headers and the ends of faults, times its node count: an hour for ten nodes.
const EXTENSION_NODE_MS_MAX: i64 = 36_000_000;
const EXTENSION_MS_MIN: i64 = 30_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// It does not affect the result. `None` chooses by the node count and the available cores.
    pub thread_count: Option<usize>,
    /// Whether to fill [`Outcome::diagnostics`].
    pub has_diagnostics: bool,
    /// Adds each relay's timelines to the history, whose other records stay the same.
    pub has_timelines: bool,
    /// Fills [`Outcome::trace`] for this node.
    pub traced_node: Option<usize>,
}

pub struct Outcome {
    pub history: History,
    /// Text for each block: arrival times by region, the slowest nodes, and the core's counters.
    pub diagnostics: Option<String>,
    /// One line for each network event and each action of the traced node's core.
    pub trace: Vec<String>,
    pub event_count: u64,
    /// The work of each node from the first publish call on.
    pub loads: Vec<NodeLoad>,
    /// The work of each block's producer, from its publish call until the next or the end of the run.
    pub producer_loads: Vec<NodeLoad>,
}

impl Outcome {
    /// Returns the time from each publish call until the validator's first read, by node and block.
    pub fn list_read_times_ms(&self, plan: &Plan) -> Vec<Vec<Option<i64>>> {
        let mut times_ms = vec![vec![None; plan.blocks.len()]; plan.nodes.len()];
        for record in &self.history.records {
            if let Event::WitnessRead { block, client: Client::Validator, .. } = record.event {
                let time_ms = record.time_us / 1000 - plan.blocks[block].publish_ms;
                times_ms[record.node][block].get_or_insert(time_ms);
            }
        }
        times_ms
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    #[error("the scenario's roster is invalid: {0}")]
    Roster(#[from] RosterError),
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
}

/// What happens to the whole network at one time. At equal times, the variants apply in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    EndDisruption(usize),
    StartDisruption(usize),
    StartReaders,
    SampleCounters,
    CheckEnd,
}

/// Simulates `plan` with the default options.
pub fn run_scenario(plan: &Plan) -> Result<History, SimulationError> {
    Ok(simulate(plan, &Options::default())?.history)
}

/// Simulates `plan`. The history depends on nothing but the scenario.
pub fn simulate(plan: &Plan, options: &Options) -> Result<Outcome, SimulationError> {
    let manifest = Manifest {
        scenario_toml: plan.scenario.to_toml()?,
        backend: "sim".to_owned(),
        origin_unix_ms: 0,
    };
    let setup = Arc::new(Setup::new(plan.clone(), *options)?);
    let mut run = Run::start(setup, options);
    run.run_to_end();
    run.audit_witnesses();
    Ok(run.finish(manifest))
}

struct Run {
    setup: Arc<Setup>,
    executor: Executor<Host>,
    /// The nodes of each disruption that has started.
    selections: Vec<Vec<usize>>,
    time_ms: i64,
    /// The work of each node before the first publish call.
    startup_loads: Vec<NodeLoad>,
    /// The last one is the total at its block's publish call, until the next sample.
    producer_loads: Vec<NodeLoad>,
    diagnostics: Option<Diagnostics>,
}

impl Run {
    fn start(setup: Arc<Setup>, options: &Options) -> Self {
        let (plan, node_count) = (&setup.plan, setup.plan.nodes.len());
        let thread_count = options.thread_count.unwrap_or_else(|| {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            core_count.min(node_count / NODES_PER_THREAD_MIN)
        });
        let hosts = (plan.list_hardware().into_iter().zip(mark_faulty_nodes(plan)).enumerate())
            .map(|(node, (hardware, is_faulty))| {
                Host::new(setup.clone(), node, hardware, is_faulty)
            })
            .collect();
        let mut executor = Executor::new(hosts, setup.build_paths(), thread_count);
        (0..node_count).for_each(|node| executor.update_process(node, Host::start));
        let diagnostics = options.has_diagnostics.then(Diagnostics::default);
        Self {
            setup,
            executor,
            selections: Vec::new(),
            time_ms: i64::MIN,
            startup_loads: Vec::new(),
            producer_loads: Vec::new(),
            diagnostics,
        }
    }

    fn list_nodes(&self) -> std::ops::Range<usize> {
        0..self.setup.plan.nodes.len()
    }

    /// Runs until the plan's end, and then while a healthy validator waits for a witness.
    fn run_to_end(&mut self) {
        let setup = self.setup.clone();
        let plan = &setup.plan;
        let extension_ms_max =
            (EXTENSION_NODE_MS_MAX / plan.nodes.len() as i64).max(EXTENSION_MS_MIN);
        let end_ms = plan.get_end_ms(extension_ms_max);

        let mut steps = vec![(0, Step::StartReaders)];
        steps.extend(plan.blocks.iter().map(|block| (block.publish_ms, Step::SampleCounters)));
        for (index, disruption) in plan.disruptions.iter().enumerate() {
            steps.push((disruption.start_ms, Step::StartDisruption(index)));
            // A disruption of no duration must still start before it ends.
            let fault_end_ms = disruption.end_ms.map(|it| it.max(disruption.start_ms + 1));
            steps.extend(fault_end_ms.map(|time_ms| (time_ms, Step::EndDisruption(index))));
        }
        let last_ms = end_ms + DRAIN_MS_MAX.min(extension_ms_max);
        let check_times_ms = (end_ms..last_ms).step_by(DRAIN_STEP_MS).chain([last_ms]);
        steps.extend(check_times_ms.map(|time_ms| (time_ms, Step::CheckEnd)));
        steps.sort_unstable();

        for (time_ms, step) in steps {
            self.time_ms = time_ms;
            self.executor.advance_to(setup.to_virtual_time(time_ms));
            match step {
                Step::EndDisruption(index) => self.end_disruption(index),
                Step::StartDisruption(index) => self.start_disruption(index),
                Step::StartReaders => self.start_readers(),
                Step::SampleCounters => self.sample_counters(),
                Step::CheckEnd if time_ms < last_ms && self.has_waiting_validator(end_ms) => {}
                Step::CheckEnd => return,
            }
        }
    }

    /// Runs until each producer has read its unfinalized witnesses.
    fn audit_witnesses(&mut self) {
        let mut audits = Vec::new();
        for node in self.list_nodes() {
            let audit = self.executor.update_process(node, |host, it| host.start_audit(it));
            audits.extend(audit.map(|audit| (node, audit)));
        }
        loop {
            audits.retain_mut(|(node, audit)| {
                self.executor.update_process(*node, |host, it| host.continue_audit(audit, it))
            });
            if audits.is_empty() {
                return;
            }
            self.time_ms += AUDIT_STEP_MS;
            self.executor.advance_to(self.setup.to_virtual_time(self.time_ms));
        }
    }

    fn has_waiting_validator(&mut self, end_ms: i64) -> bool {
        let timeout_start = self.setup.to_virtual_time(self.time_ms - DRAIN_TIMEOUT_MS);
        let end = self.setup.to_virtual_time(end_ms);
        self.list_nodes().any(|node| {
            self.executor.update_process(node, |host, context| {
                let is_healthy = matches!(
                    host.find_effect(context),
                    None | Some(Effect::Fault(
                        Fault::DelayHeaders { .. }
                            | Fault::DelayPaths { .. }
                            | Fault::PoliceUplink { .. }
                            | Fault::Throttle { .. }
                    ))
                );
                is_healthy
                    && host.is_awaiting_witness()
                    && host.progressed_at.max(end) > timeout_start
            })
        })
    }

    fn start_disruption(&mut self, index: usize) {
        let observations = self.observe_network();
        let nodes = self.setup.plan.select_nodes(&self.selections, &observations);
        if let Effect::Fault(fault) = self.setup.plan.disruptions[index].effect {
            for &node in &nodes {
                let attachment = &mut self.executor.paths.attachments[node];
                match fault {
                    Fault::Partition | Fault::PartitionOutbound => {
                        let is_outbound_only = fault == Fault::PartitionOutbound;
                        attachment.partition =
                            Some(Partition { id: index as u32, is_outbound_only });
                    }
                    Fault::DelayPaths { delay_ms } => {
                        attachment.extra_delay = delay_ms.unsigned_abs() * MILLISECOND;
                    }
                    Fault::PoliceUplink { mbit } => attachment.policed_mbit = Some(mbit),
                    Fault::Throttle { mbit } => {
                        *attachment = self.setup.build_attachment(node, Some(mbit))
                    }
                    _ => {}
                }
            }
        }
        for node in self.list_nodes() {
            let is_selected = nodes.binary_search(&node).is_ok();
            self.executor
                .update_process(node, |host, context| host.start_disruption(is_selected, context));
        }
        self.selections.push(nodes);
    }

    fn end_disruption(&mut self, index: usize) {
        for &node in &self.selections[index] {
            self.executor.paths.attachments[node] = self.setup.build_attachment(node, None);
            self.executor.update_process(node, |host, context| host.end_disruption(index, context));
        }
    }

    fn start_readers(&mut self) {
        let observations = self.observe_network();
        let plan = &self.setup.plan;
        for index in 0..plan.scenario.readers.len() {
            for node in plan.select_reader_nodes(index, &observations) {
                let requests = plan.draw_reader_requests(index, node);
                self.executor.update_process(node, |host, context| {
                    host.schedule_reader_requests(&requests, context)
                });
            }
        }
    }

    fn observe_network(&mut self) -> Observations {
        let producer = self.setup.plan.get_current_block(self.time_ms).producer;
        let count_served_bytes = |node| {
            self.executor.get_process(node).list_counters().map(|it| it.chunk_bytes_sent).sum()
        };
        Observations {
            served_bytes: self.list_nodes().map(count_served_bytes).collect(),
            producer_peers: (self.executor)
                .update_process(producer, |host, _| host.list_connected_peers()),
        }
    }

    fn sample_counters(&mut self) {
        let hosts = self.list_nodes().map(|node| self.executor.get_process(node));
        if self.startup_loads.is_empty() {
            self.startup_loads = hosts.clone().map(Host::get_load).collect();
        }
        if let Some(diagnostics) = &mut self.diagnostics {
            diagnostics.sample_counters(hosts);
        }
        let (blocks, count) = (&self.setup.plan.blocks, self.producer_loads.len());
        let get_load = |block: &Block| self.executor.get_process(block.producer).get_load();
        if let Some(load) = self.producer_loads.last_mut() {
            *load = get_load(&blocks[count - 1]) - *load;
        }
        self.producer_loads.extend(blocks.get(count).map(get_load));
    }

    fn finish(mut self, manifest: Manifest) -> Outcome {
        self.sample_counters();
        let mut loads = Vec::new();
        for (node, startup) in self.startup_loads.iter().enumerate() {
            self.executor.update_process(node, |host, context| {
                let connection_count = host.list_connected_peers().len();
                loads.push(NodeLoad { connection_count, ..host.get_load() - *startup });
                host.finish_run(context);
            });
        }
        let event_count = self.executor.count_events();
        let (mut records, mut timelines, mut trace) = (Vec::new(), Vec::new(), Vec::new());
        for mut host in self.executor.into_processes() {
            records.append(&mut host.recorder.records);
            timelines.push(host.recorder.timelines);
            trace.extend(host.recorder.trace.into_iter().flatten());
        }
        let history = History::new(manifest, records);
        let diagnostics = (self.diagnostics).map(|diagnostics| {
            diagnostics.format_report(&self.setup, &self.selections, &history, &timelines)
        });
        let producer_loads = self.producer_loads;
        Outcome { history, diagnostics, trace, event_count, loads, producer_loads }
    }
}
