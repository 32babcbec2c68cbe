//! The course of a run: startup, the scenario's timeline, and the end.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use witness_checker::{Client, Event, HistoryWriter, Manifest, Record};
use witness_scenario::{Block, Effect, Fault, RECOVERY_MS};

use super::clock::{Clock, get_unix_us};
use super::clock_offset::measure_clock_offset;
use super::disruptions::{apply_disruptions, observe_network};
use super::prober::{create_probe_endpoint, run_probes};
use super::relay::Relay;
use super::sampler::Sampler;
use super::testnet::Testnet;
use super::validator::{BufferPool, audit_witnesses, run_validator};
use crate::cli::{Backend, RunArguments};

/// Between the last node's readiness and the first event, for the remaining dials and warm-up.
const STARTUP_MARGIN_MS: i64 = 3000;
/// The run outlasts its last block by at most this much to see faults end and late headers come.
const EXTENSION_MS_MAX: i64 = 30_000;
/// After that, one host waits at most this long for its outstanding reads.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);
/// A host cannot see the reads of other hosts, so it serves them for this long in any case.
const HOSTS_DRAIN_MS: i64 = 4000;
const FLUSH_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The state that the tasks of a running scenario share.
pub struct Run {
    pub testnet: Arc<Testnet>,
    pub clock: Clock,
    pub buffers: BufferPool,
    /// The nodes of each disruption, as far as they are selected.
    pub selections: watch::Sender<Vec<Vec<usize>>>,
    /// What an earlier runner of this run recorded before it was killed.
    pub previous_records: Vec<Record>,
    reader_nodes: OnceCell<Vec<Vec<usize>>>,
    /// In the order of [`Testnet::relays`].
    nodes: Vec<NodeState>,
}

pub struct NodeState {
    pub sampler: Sampler,
    /// The sequences of the blocks that the validator has neither executed nor abandoned.
    pub unfinished_blocks: Mutex<BTreeSet<usize>>,
}

impl Run {
    pub fn get_node_state(&self, relay: &Relay) -> &NodeState {
        &self.nodes[relay.index - self.testnet.relays[0].index]
    }

    /// Finality stays a fixed distance behind the validator's oldest unfinished block.
    pub fn get_finalized_height(&self, relay: &Relay) -> u64 {
        let plan = &self.testnet.plan;
        let oldest = self.get_node_state(relay).lock_unfinished_blocks().first().copied();
        let finished_count = oldest.unwrap_or(plan.blocks.len() - 1);
        let lag_count = plan.scenario.chain.finality_lag_block_count as usize;
        match plan.nodes[relay.index].has_validator {
            true => plan.get_final_height(finished_count.saturating_sub(lag_count)),
            false => 0,
        }
    }

    pub fn has_previous_record(&self, relay: &Relay, matches: impl Fn(&Event) -> bool) -> bool {
        (self.previous_records.iter()).any(|it| it.node == relay.index && matches(&it.event))
    }

    /// Records an event at a time in the past.
    pub fn record_at_us(&self, time_us: i64, node: usize, event: Event) {
        let instant = self.clock.to_instant(time_us).unwrap_or_else(tokio::time::Instant::now);
        self.testnet.recorder.record_at(instant, node, event);
    }

    /// Waits until `time_ms` has come and every disruption that starts by then has its nodes.
    pub async fn wait_for_selections(&self, time_ms: i64) {
        self.clock.sleep_until(time_ms).await;
        let count = self.testnet.plan.disruptions.partition_point(|it| it.start_ms <= time_ms);
        let _ = self.selections.subscribe().wait_for(|selections| selections.len() >= count).await;
    }

    /// Returns the nodes of each `[[readers]]` section. The first call selects them, at time 0.
    pub async fn select_reader_nodes(&self) -> &[Vec<usize>] {
        let plan = &self.testnet.plan;
        let select_nodes = async {
            self.clock.sleep_until(0).await;
            let mut selections = Vec::new();
            for (index, reader) in plan.scenario.readers.iter().enumerate() {
                let observations = observe_network(self, &reader.nodes, 0).await;
                selections.push(plan.select_reader_nodes(index, &observations));
            }
            selections
        };
        self.reader_nodes.get_or_init(|| select_nodes).await
    }

    pub fn find_effect(&self, relay: &Relay) -> Option<Effect> {
        let selections = self.selections.borrow();
        self.testnet.plan.find_effect(relay.index, self.clock.get_time_ms(), &selections)
    }

    /// Whether the relay's API can be expected to answer.
    pub fn is_responsive(&self, relay: &Relay) -> bool {
        relay.get_incarnation().is_running
            && self.find_effect(relay) != Some(Effect::Fault(Fault::Pause))
    }
}

impl NodeState {
    pub fn lock_unfinished_blocks(&self) -> std::sync::MutexGuard<'_, BTreeSet<usize>> {
        self.unfinished_blocks.lock().expect("no holder panics")
    }
}

/// Starts the relays and runs the scenario. The caller stops the relays.
pub async fn run_testnet(
    testnet: &Arc<Testnet>,
    backend: Backend,
    arguments: &RunArguments,
) -> Result<Manifest> {
    let plan = &testnet.plan;
    let witness_len_max = plan.blocks.iter().map(|block| block.witness_len).max().unwrap_or(0);
    let has_producer = (testnet.relays.iter())
        .any(|relay| plan.blocks.iter().any(|block| block.producer == relay.index));
    let buffers = BufferPool::new(2 * usize::from(has_producer), witness_len_max as usize);
    testnet.start_relays().await?;
    let origin_unix_ms = match arguments.hosts.start_time {
        Some(start_time) => i64::from(start_time) * 1000,
        None => {
            testnet.wait_until_ready().await?;
            get_unix_us() / 1000 + STARTUP_MARGIN_MS - plan.get_start_ms()
        }
    };
    let clock = Clock::new(origin_unix_ms);
    let end_ms = plan.get_end_ms(EXTENSION_MS_MAX);
    ensure!(clock.get_time_ms() < end_ms, "--start-time is in the past, and the run is over");
    let manifest = Manifest {
        scenario_toml: plan.scenario.to_toml()?,
        backend: backend.get_name().to_owned(),
        origin_unix_ms: origin_unix_ms as u64,
    };
    let (writer, previous_records) =
        HistoryWriter::resume(&arguments.output, testnet.layout.host_index, &manifest)?;
    testnet.recorder.set_sink(clock, writer);
    let run = Arc::new(create_run(testnet.clone(), clock, buffers, previous_records));

    // Every task runs until it is aborted or has nothing left to do. An error ends the run.
    let mut tasks = JoinSet::new();
    spawn_tasks(&mut tasks, &run, backend);
    let watch_tasks = async {
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        Err(error) = watch_tasks => return Err(error),
        () = wait_for_end(&run, backend, end_ms) => {}
    }
    tasks.shutdown().await;
    let take_last_sample = async |relay| {
        run.get_node_state(relay).sampler.take_sample(&run, relay).await;
        audit_witnesses(&run, relay).await;
        relay.record_event(Event::RunFinished);
    };
    join_all(testnet.relays.iter().map(take_last_sample)).await;
    Ok(manifest)
}

fn create_run(
    testnet: Arc<Testnet>,
    clock: Clock,
    buffers: BufferPool,
    previous_records: Vec<Record>,
) -> Run {
    let create_state = |relay: &Relay| {
        let blocks = testnet.plan.blocks.iter();
        let blocks = blocks.filter(|block| testnet.plan.has_header(relay.index, block));
        let mut unfinished: BTreeSet<usize> = blocks.map(|block| block.sequence).collect();
        for record in previous_records.iter().filter(|record| record.node == relay.index) {
            if let Event::WitnessRead { block, client: Client::Validator, .. } = record.event {
                unfinished.remove(&block);
            }
        }
        NodeState { sampler: Sampler::default(), unfinished_blocks: Mutex::new(unfinished) }
    };
    let nodes = testnet.relays.iter().map(create_state).collect();
    let selections = watch::Sender::new(testnet.plan.select_static_nodes().unwrap_or_default());
    let reader_nodes = OnceCell::new();
    let run = Run { testnet, clock, buffers, selections, previous_records, reader_nodes, nodes };
    if let Some(last_time_us) = run.previous_records.iter().map(|record| record.time_us).max() {
        print_progress!("resuming a run that was cut off at {} ms", last_time_us / 1000);
        for relay in &run.testnet.relays {
            run.record_at_us(last_time_us, relay.index, Event::ProcessKilled);
        }
    }
    run
}

fn spawn_tasks(tasks: &mut JoinSet<Result<()>>, shared_run: &Arc<Run>, backend: Backend) {
    for local_index in 0..shared_run.testnet.relays.len() {
        let run = shared_run.clone();
        tasks.spawn(async move {
            let relay = &run.testnet.relays[local_index];
            let sampling = run.nodes[local_index].sampler.sample_periodically(&run, relay);
            tokio::select! {
                Err(error) = run_validator(&run, relay) => Err(error),
                () = sampling => Ok(()),
            }
        });
    }
    let run = shared_run.clone();
    tasks.spawn(async move {
        let endpoint = create_probe_endpoint(&run.testnet.plan)?;
        join_all(run.testnet.relays.iter().map(|relay| run_probes(&run, relay, &endpoint))).await;
        Ok(())
    });
    let run = shared_run.clone();
    tasks.spawn(async move { apply_disruptions(&run).await });
    let run = shared_run.clone();
    tasks.spawn(async move {
        loop {
            run.testnet.recorder.flush()?;
            sleep(FLUSH_INTERVAL).await;
        }
    });
    let run = shared_run.clone();
    tasks.spawn(async move {
        for block in &run.testnet.plan.blocks {
            print_block_progress(&run, block).await;
        }
        Ok(())
    });
    if backend == Backend::Hosts {
        let run = shared_run.clone();
        tasks.spawn(async move {
            measure_clock_offset(&run.testnet.layout, run.clock, &run.testnet.recorder).await
        });
        let run = shared_run.clone();
        tasks.spawn(async move { watch_startup(&run).await });
    }
}

/// The start time of several hosts is fixed, so only a relay that exits is a reason to stop.
async fn watch_startup(run: &Run) -> Result<()> {
    if !run.previous_records.is_empty() {
        return Ok(());
    }
    let has_exited = |relay: &Relay| !relay.get_incarnation().is_running;
    tokio::select! {
        result = run.testnet.wait_until_ready() => match result {
            Err(error) if !run.testnet.relays.iter().any(has_exited) => {
                print_progress!("warning: {error}");
            }
            result => return result,
        },
        () = run.clock.sleep_until(run.testnet.plan.get_start_ms()) => {
            print_progress!("warning: not every relay was ready at the start time");
        }
    }
    Ok(())
}

async fn print_block_progress(run: &Run, block: &Block) {
    let chain = &run.testnet.plan.scenario.chain;
    run.clock.sleep_until(block.publish_ms + chain.block_interval_ms.max(RECOVERY_MS)).await;
    let has_finished = |node: &&NodeState| !node.lock_unfinished_blocks().contains(&block.sequence);
    print_progress!(
        "[{}/{}] block {}: {} KiB from node {}, finished at {} of {} nodes",
        block.sequence + 1,
        run.testnet.plan.blocks.len(),
        block.index,
        block.witness_len / 1024,
        block.producer,
        run.nodes.iter().filter(has_finished).count(),
        run.nodes.len(),
    );
}

async fn wait_for_end(run: &Run, backend: Backend, end_ms: i64) {
    if backend == Backend::Hosts {
        return run.clock.sleep_until(end_ms + HOSTS_DRAIN_MS).await;
    }
    run.clock.sleep_until(end_ms).await;
    let plan = &run.testnet.plan;
    let is_reading = |relay: &Relay| {
        relay.get_incarnation().is_running
            && run.find_effect(relay).is_none()
            && (plan.is_observer(relay.index)
                || plan.list_omissions_ms(relay.index).iter().all(|it| it.end < i64::MAX))
            && !run.get_node_state(relay).lock_unfinished_blocks().is_empty()
    };
    let drain = async {
        while run.testnet.relays.iter().any(is_reading) {
            sleep(POLL_INTERVAL).await;
        }
    };
    // The checker reports whatever is still missing then.
    let _ = timeout(DRAIN_TIMEOUT, drain).await;
}
