//! One simulated host: a relay process, its network stack and disk, and the validator beside it.

mod audit;
mod disk;
mod faults;
mod flood_meter;
mod interner;
mod memory;
mod prober;
mod publisher;
mod reads;
mod recorder;
mod relay;
mod sync;
mod usage;
mod validator;

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_adversary::FaultHandle;
use witness_checker::ProbeTask;
use witness_commitment::{Commitment, CommitmentId};
use witness_protocol::{ConnectionId, Message};
use witness_scenario::Hardware;

pub use recorder::{BlockTimeline, Recorder};

use crate::NodeLoad;
use crate::calibration::STARTUP_SPREAD;
use crate::cpu::{Cpu, Task};
use crate::executor::Process;
use crate::network::{NetworkEvent, SocketId, Stack};
use crate::setup::Setup;
use crate::symbolic::Chunk;
use crate::time::{MICROSECOND, Nanos};

/// A task with less work left counts as ended, which bounds how often it is checked.
const TASK_END_TOLERANCE: Nanos = 200 * MICROSECOND;

pub type Context<'a> = crate::executor::Context<'a, HostEvent>;

pub enum HostEvent {
    Network(NetworkEvent<Message<Chunk>>),
    StartProcess,
    /// The end of `crash_after_publish`'s delay.
    KillProducer,
    StartProbe(Box<ProbeTask>),
    SyncTick,
    /// Dropped if that process has ended, and deferred while it is paused.
    Relay {
        start_count: usize,
        event: RelayEvent,
    },
    Validator(validator::ValidatorEvent),
}

/// A timer or a completion within the relay process.
pub enum RelayEvent {
    Timer(Nanos),
    ResumeReads(SocketId),
    ProbeTimeout(ConnectionId),
    PoolTimer,
    RecordsWritten,
    /// The write of a relayed body is due.
    BodyQueued(Box<Commitment>),
    BodyWritten(Box<Commitment>),
    ChunkLoaded {
        id: CommitmentId,
        index: u32,
    },
    /// The witness of this block has been uploaded and hashed.
    WitnessUploaded(usize),
    /// The upload of this block may have ended.
    UploadTimer(Box<(usize, Task)>),
    ReadFinished {
        read_id: u64,
    },
}

impl From<NetworkEvent<Message<Chunk>>> for HostEvent {
    fn from(event: NetworkEvent<Message<Chunk>>) -> Self {
        Self::Network(event)
    }
}

pub struct Host {
    setup: Arc<Setup>,
    stack: Stack<Message<Chunk>>,
    relay: Option<relay::Relay>,
    /// How many relay processes have started.
    start_count: usize,
    killed_at: Option<Nanos>,
    /// For each disruption that has started: this node alone if it was selected, and otherwise empty.
    selections: Vec<Vec<usize>>,
    /// Present if the node may become an adversary or a faulty producer.
    fault_handle: Option<FaultHandle>,
    is_adversary: bool,
    interner: interner::Interner,
    disk: disk::Disk,
    validator: validator::Validator,
    sync: sync::SyncClient,
    rng: ChaCha8Rng,
    load: NodeLoad,
    /// Empty without `Options::has_timelines`.
    usage_log: usage::UsageLog,
    pub recorder: Recorder,
    /// When more of some witness last became readable.
    pub progressed_at: Nanos,
}

impl Host {
    pub fn new(setup: Arc<Setup>, node: usize, hardware: Hardware, is_faulty: bool) -> Self {
        Self {
            stack: Stack::new(
                Cpu::new(hardware, setup.plan.derive_seed("steal", &[node])),
                setup.get_tcp_settings(),
                setup.plan.derive_seed("network", &[node]),
            ),
            relay: None,
            load: NodeLoad::default(),
            usage_log: usage::UsageLog::default(),
            start_count: 0,
            killed_at: None,
            progressed_at: 0,
            selections: Vec::new(),
            fault_handle: is_faulty.then(FaultHandle::default),
            is_adversary: false,
            interner: interner::Interner::default(),
            disk: disk::Disk::new(&setup),
            validator: validator::Validator::default(),
            sync: sync::SyncClient::default(),
            rng: ChaCha8Rng::from_seed(setup.plan.derive_seed("host", &[node])),
            recorder: Recorder::new(setup.clone(), node),
            setup,
        }
    }

    /// Schedules the start of the relay and everything that the chain gives the validator.
    pub fn start(&mut self, context: &mut Context) {
        context.schedule_event(self.rng.random_range(0..STARTUP_SPREAD), HostEvent::StartProcess);
        self.schedule_chain_inputs(context);
        self.schedule_sync(context);
        for task in ProbeTask::list_routine(&self.setup.plan, context.node) {
            self.schedule_probe(task, context);
        }
        let capacity_mib =
            self.setup.get_memory_cache_bytes().max(self.setup.get_disk_cache_bytes(context.node))
                >> 20;
        self.recorder
            .record_event(context.now, witness_checker::Event::CacheConfigured { capacity_mib });
    }

    /// Returns the work since the start of the simulation, without `connection_count`.
    pub fn get_load(&self) -> NodeLoad {
        NodeLoad {
            cpu_time: Duration::from_nanos(self.stack.cpu.get_relay_time()),
            host_cpu_time: Duration::from_nanos(self.stack.cpu.get_host_time()),
            ..self.load
        }
    }

    /// Returns when `task` should be checked again, or `None` if it has ended.
    fn find_task_end(&mut self, task: Task, now: Nanos) -> Option<Nanos> {
        Some(self.stack.cpu.find_earliest_end(now, task))
            .filter(|&end| end > now + TASK_END_TOLERANCE)
    }

    fn schedule_relay_event(&self, time: Nanos, event: RelayEvent, context: &mut Context) {
        context.schedule_event(time, HostEvent::Relay { start_count: self.start_count, event });
    }
}

impl Process for Host {
    type Event = HostEvent;

    fn handle_event(&mut self, event: HostEvent, context: &mut Context) {
        let resume_time = self.stack.cpu.find_resume_time(context.now);
        if resume_time > context.now
            && !matches!(&event, HostEvent::Network(event) if event.is_downlink_event())
        {
            return context.schedule_event(resume_time, event);
        }
        if self.setup.options.has_timelines {
            self.usage_log.take_sample(context.now, &mut self.stack.cpu);
        }
        match event {
            HostEvent::Network(NetworkEvent::RoundTimer) => self.handle_round_timer(context.now),
            HostEvent::Network(event) => self.stack.handle_event(event, context),
            HostEvent::StartProcess => self.restart_process(context),
            HostEvent::StartProbe(task) => self.start_probe(*task, context),
            HostEvent::SyncTick => self.handle_sync_tick(context),
            HostEvent::KillProducer => self.kill_producer(context),
            HostEvent::Relay { start_count, event } if start_count == self.start_count => {
                self.handle_relay_event(event, context);
            }
            HostEvent::Relay { .. } => {}
            HostEvent::Validator(event) => self.handle_validator_event(event, context),
        }
        self.run_relay(context);
    }

    fn prefetch_state(&self, event: &HostEvent) {
        if let HostEvent::Network(event) = event {
            self.stack.prefetch_state(event);
        }
    }
}
