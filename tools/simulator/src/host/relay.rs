//! The relay process: feeds events to the protocol core and executes its actions, as the daemon does.

use std::sync::Arc;

use witness_adversary::{FaultConfig, FaultyEngine};
use witness_checker::{Event as HistoryEvent, ProbeTask};
use witness_commitment::{CHUNK_LEN, SecretKey};
use witness_primitives::get_visit_count;
use witness_protocol::wire::{Progress, get_frame_len};
use witness_protocol::{Action, ConnectionId, Engine, Event, Message, Node, Timestamp};

use super::disk::WriteQueue;
use super::memory::BufferPool;
use super::prober::Prober;
use super::reads::Reads;
use super::{Context, Host, RelayEvent};
use crate::calibration::{BODY_WRITE_DELAY, FLOOD_MESSAGES_PER_S, TIMER_RESOLUTION};
use crate::cpu::Thread;
use crate::network::{Notification, SocketId};
use crate::symbolic::{Chunk, SymbolicChunks};
use crate::time::{MICROSECOND, NEVER, Nanos};

/// The state that ends with the process.
pub struct Relay {
    pub engine: Box<dyn Engine<SymbolicChunks>>,
    /// The process's clock counts from here, so the clocks of any two nodes differ.
    pub started_at: Nanos,
    /// The core may have actions or a new timeout.
    needs_poll: bool,
    /// The core's visits of peers that the event loop has yet to be charged for.
    uncharged_visit_count: u64,
    /// The core's timeout after the last round, and the tick on which a timer fires for it.
    timeout_at: Nanos,
    timer_at: Nanos,
    /// While the process is paused, the events that have become due.
    pub deferred_events: Option<Vec<RelayEvent>>,
    /// The connections that are not read, each with the end of its pause.
    read_pauses: Vec<(SocketId, Nanos)>,
    pub writes: WriteQueue,
    pub pool: BufferPool,
    pub reads: Reads,
    pub prober: Prober,
}

impl Relay {
    pub fn get_timestamp(&self, now: Nanos) -> Timestamp {
        (now - self.started_at) / MICROSECOND
    }

    pub fn is_paused(&self) -> bool {
        self.deferred_events.is_some()
    }

    pub fn handle_event(&mut self, now: Nanos, event: Event<SymbolicChunks>) {
        self.needs_poll = true;
        self.call_engine(now, |engine, timestamp| engine.handle_event(timestamp, event));
    }

    /// Calls a method of the core, with the process's current time.
    pub fn call_node<R>(
        &mut self,
        now: Nanos,
        call: impl FnOnce(&mut Node<SymbolicChunks>, Timestamp) -> R,
    ) -> R {
        self.needs_poll = true;
        self.call_engine(now, |engine, timestamp| call(engine.get_node_mut(), timestamp))
    }

    fn call_engine<R>(
        &mut self,
        now: Nanos,
        call: impl FnOnce(&mut dyn Engine<SymbolicChunks>, Timestamp) -> R,
    ) -> R {
        let (timestamp, start_count) = (self.get_timestamp(now), get_visit_count());
        let result = call(&mut *self.engine, timestamp);
        self.uncharged_visit_count += get_visit_count() - start_count;
        result
    }

    fn is_timeout_due(&self, now: Nanos) -> bool {
        self.engine.poll_timeout() <= self.get_timestamp(now)
    }

    /// Returns when a timer for `timestamp` fires: on a tick of the runtime, and after `now`.
    fn get_timer_time(&self, now: Nanos, timestamp: Timestamp) -> Nanos {
        let uptime = timestamp.saturating_mul(MICROSECOND).max(now - self.started_at + 1);
        self.started_at
            .saturating_add(uptime.div_ceil(TIMER_RESOLUTION).saturating_mul(TIMER_RESOLUTION))
    }
}

impl Host {
    pub(super) fn start_process(&mut self, context: &mut Context) {
        let (now, index) = (context.now, context.node);
        self.start_count += 1;
        let stored = self.disk.load_state();
        self.recorder.record_start(now, &stored);
        let mut node = Node::new(0, self.setup.build_node_config(index, self.start_count), stored);
        let retention_blocks = self.setup.plan.scenario.history.retention_blocks;
        node.configure_history(0, retention_blocks.map(u64::from), false);
        let engine: Box<dyn Engine<SymbolicChunks>> = match &self.fault_handle {
            None => Box::new(node),
            Some(handle) => {
                let key = SecretKey::from_bytes(self.setup.plan.nodes[index].producer_secret);
                let config = FaultConfig {
                    flood_messages_per_s: FLOOD_MESSAGES_PER_S,
                    ..FaultConfig::from_plan(&self.setup.plan, index, key)
                };
                Box::new(FaultyEngine::new(node, config, handle.clone()))
            }
        };
        self.relay = Some(Relay {
            engine,
            started_at: now,
            needs_poll: true,
            uncharged_visit_count: 0,
            timeout_at: NEVER,
            timer_at: NEVER,
            deferred_events: None,
            read_pauses: Vec::new(),
            writes: WriteQueue::default(),
            pool: BufferPool::new(self.setup.get_memory_cache_bytes()),
            reads: Reads::default(),
            prober: Prober::default(),
        });
        self.stack.is_listening = !self.setup.plan.nodes[index].is_private;
        self.grow_pool(context);
        self.reconnect_validator(context);
        if let Some(killed_at) = self.killed_at {
            let [killed_ms, now_ms] =
                [killed_at, now].map(|it| self.setup.to_history_us(it) / 1000);
            let task = ProbeTask::build_after_restart(&self.setup.plan, index, killed_ms, now_ms);
            self.schedule_probe(task, context);
        }
    }

    pub(super) fn kill_process(&mut self, context: &mut Context) {
        self.killed_at = Some(context.now);
        self.abort_reads(context.now);
        self.abort_publishes(context.now);
        self.retire_process(context.now);
        self.stack.kill_process(context);
        self.recorder.record_event(context.now, HistoryEvent::ProcessKilled);
    }

    pub(super) fn handle_relay_event(&mut self, event: RelayEvent, context: &mut Context) {
        let (now, Some(relay)) = (context.now, &mut self.relay) else { return };
        if let Some(deferred_events) = &mut relay.deferred_events {
            return deferred_events.push(event);
        }
        match event {
            RelayEvent::Timer(time) if time == relay.timer_at => {
                relay.timer_at = NEVER;
                if relay.is_timeout_due(now) {
                    relay.needs_poll = true;
                } else {
                    self.set_timer(context);
                }
            }
            RelayEvent::Timer(_) => {}
            RelayEvent::ResumeReads(socket) => {
                let is_over = |&(paused, end): &(SocketId, Nanos)| paused == socket && end <= now;
                if let Some(index) = relay.read_pauses.iter().position(is_over) {
                    relay.read_pauses.swap_remove(index);
                    self.stack.set_reads_paused(socket, false, context);
                }
            }
            RelayEvent::ProbeTimeout(connection) => self.close_probe_connection(connection, now),
            RelayEvent::PoolTimer => self.grow_pool(context),
            RelayEvent::UploadTimer(upload) => self.await_upload(upload.0, upload.1, context),
            RelayEvent::RecordsWritten => self.finish_record_write(context),
            RelayEvent::BodyQueued(commitment) => self.write_body(*commitment, context),
            RelayEvent::BodyWritten(commitment) => self.finish_body_write(*commitment, context),
            RelayEvent::ChunkLoaded { id, index } => {
                let chunk = self.disk.read_chunk(&id, index);
                relay.handle_event(now, Event::ChunkLoaded { id, index, chunk });
            }
            RelayEvent::WitnessUploaded(block) => self.sign_witness(block, context),
            RelayEvent::ReadFinished { read_id } => self.finish_read(read_id, context),
        }
    }

    /// A sleep between rounds that ends at the core's timeout does not wait for the next tick.
    pub(super) fn handle_round_timer(&mut self, now: Nanos) {
        self.relay.iter_mut().for_each(|relay| relay.needs_poll |= relay.timeout_at == now);
    }

    /// Runs the rounds of the event loop that can start at the current time.
    pub(super) fn run_relay(&mut self, context: &mut Context) {
        while let Some(relay) = &self.relay
            && self.stack.start_round(relay.needs_poll, context)
        {
            // Reads precede timers: after a delay of this process, they show that peers were not silent.
            self.handle_notifications(context);
            if let Some(relay) = self.relay.as_mut().filter(|it| it.is_timeout_due(context.now)) {
                relay.handle_event(context.now, Event::Timeout);
            }
            self.execute_actions(context);
            let Some(relay) = &self.relay else { return };
            let timestamp = relay.get_timestamp(context.now);
            let get_round_end = |read_len| {
                relay.started_at + relay.engine.poll_round_end(timestamp, read_len) * MICROSECOND
            };
            self.stack.finish_round(get_round_end, context);
        }
    }

    fn execute_actions(&mut self, context: &mut Context) {
        while let Some(relay) = self.relay.as_mut().filter(|relay| relay.needs_poll) {
            let action = relay.call_engine(context.now, |engine, now| engine.poll_action(now));
            relay.needs_poll = action.is_some();
            let visit_count = std::mem::take(&mut relay.uncharged_visit_count);
            self.load.visit_count += visit_count;
            self.stack.cpu.charge_visits(context.now, visit_count);
            if let Some(action) = action {
                self.execute_action(action, context);
                self.handle_notifications(context);
            } else {
                self.set_timer(context);
            }
        }
    }

    /// A timer that is set too early is left to fire, which is cheaper than moving it.
    fn set_timer(&mut self, context: &mut Context) {
        let Some(relay) = &mut self.relay else { return };
        let timeout = relay.engine.poll_timeout();
        relay.timeout_at = relay.started_at.saturating_add(timeout.saturating_mul(MICROSECOND));
        let time = relay.get_timer_time(context.now, timeout);
        if time < relay.timer_at {
            relay.timer_at = time;
            self.schedule_relay_event(time, RelayEvent::Timer(time), context);
        }
    }

    fn handle_notifications(&mut self, context: &mut Context) {
        while let Some(notification) = self.stack.take_notification() {
            if let Notification::Message(_, message) = &notification
                && let Message::Chunk { .. } = **message
            {
                self.allocate_buffers(CHUNK_LEN as u64, Thread::EventLoop, context);
            }
            self.handle_notification(notification, context.now);
        }
    }

    fn sample_socket(&mut self, socket: SocketId, now: Nanos, is_forced: bool) {
        if let Some(sample) = self.stack.sample_socket(socket, now, is_forced)
            && let Some(relay) = &mut self.relay
        {
            let event = Event::SocketSampled { connection: ConnectionId(socket.0), sample };
            relay.handle_event(now, event);
        }
    }

    fn handle_notification(&mut self, notification: Notification<Message<Chunk>>, now: Nanos) {
        if let Notification::Connected { socket, peer, .. } = notification
            && let Some(old_socket) = self.stack.find_other_socket(peer, socket)
        {
            self.sample_socket(old_socket, now, true);
        }
        let Some(relay) = &mut self.relay else { return };
        let to_id = |socket: SocketId| ConnectionId(socket.0);
        let event = match notification {
            Notification::Message(socket, message) => {
                self.load.received_frame_count += 1;
                if let Some(peer) = self.stack.find_peer(socket) {
                    self.recorder.record_read_frame(now, peer, &message);
                }
                if let Message::Chunk { progress: Progress { id, .. }, chunk, .. } = &*message {
                    self.recorder.record_upload(now, id, chunk, || self.stack.find_peer(socket));
                }
                Event::Message { connection: to_id(socket), message: Arc::unwrap_or_clone(message) }
            }
            Notification::Connected { socket, peer, is_outbound } => {
                let identity = self.setup.keys.identities[peer];
                let source = Some((peer as u32).to_be_bytes().into());
                Event::Connected { connection: to_id(socket), identity, is_outbound, source }
            }
            Notification::DialFailed { peer } => {
                Event::DialFailed { identity: self.setup.keys.identities[peer] }
            }
            Notification::Closed(socket) => Event::Disconnected { connection: to_id(socket) },
            Notification::SendBlocked(socket) => Event::SendBlocked { connection: to_id(socket) },
            Notification::SendUnblocked(socket) => {
                Event::SendUnblocked { connection: to_id(socket) }
            }
        };
        self.recorder.trace_item(now, &event, || match &event {
            Event::Message { connection, .. }
            | Event::Connected { connection, .. }
            | Event::SendBlocked { connection }
            | Event::SendUnblocked { connection } => self.stack.find_peer(SocketId(connection.0)),
            Event::DialFailed { identity } => self.setup.keys.find_owner(identity),
            _ => None,
        });
        relay.handle_event(now, event);
    }

    fn execute_action(&mut self, action: Action<SymbolicChunks>, context: &mut Context) {
        let (now, Some(relay)) = (context.now, &mut self.relay) else { return };
        self.recorder.trace_item(now, &action, || match &action {
            Action::Send { connection, .. }
            | Action::Close { connection, .. }
            | Action::PauseReads { connection, .. } => self.stack.find_peer(SocketId(connection.0)),
            Action::Dial { identity, .. } => self.setup.keys.find_owner(identity),
            _ => None,
        });
        match action {
            Action::Send { connection, message } if relay.prober.has_connection(connection) => {
                self.send_to_probe(connection, message, now);
            }
            Action::Close { connection, .. } | Action::PauseReads { connection, .. }
                if relay.prober.has_connection(connection) =>
            {
                self.close_probe_connection(connection, now);
            }
            Action::Send { connection, message } => self.send_message(connection, message, context),
            Action::Dial { identity, .. } => match self.setup.keys.find_owner(&identity) {
                Some(peer) if peer != context.node => self.stack.dial(peer, context),
                _ => relay.handle_event(now, Event::DialFailed { identity }),
            },
            Action::Close { connection, .. } => self.stack.close(SocketId(connection.0), context),
            Action::PauseReads { connection, until } => {
                self.pause_reads(connection, until, context)
            }
            Action::SelectCongestionControl { connection, is_lengthened } => {
                if !relay.prober.has_connection(connection) {
                    self.stack.select_congestion_control(
                        SocketId(connection.0),
                        now,
                        is_lengthened,
                    );
                }
            }
            Action::SampleSocket { connection } => {
                self.sample_socket(SocketId(connection.0), now, true)
            }
            Action::Persist(record) => self.persist_record(record, context),
            Action::StoreBody { commitment, .. } => {
                if commitment.witness_len <= self.setup.get_disk_cache_bytes(context.node) {
                    let event = RelayEvent::BodyQueued(Box::new(commitment));
                    self.schedule_relay_event(now + BODY_WRITE_DELAY, event, context);
                }
            }
            Action::LoadChunk { id, index } => self.load_chunk(id, index, context),
            Action::ReleaseBody(id, reason) => {
                self.disk.delete_body(now, id);
                if reason == witness_protocol::ReleaseReason::ReadFailed {
                    relay.handle_event(now, Event::BodyLost(id));
                }
            }
            Action::Ready => {
                self.start_publishes(context);
                self.advance_reads(None, context);
            }
            Action::CommitmentAccepted(announcement) => {
                self.recorder.record_acceptance(now, announcement.commitment);
            }
            Action::StateChanged { block, .. } => {
                self.advance_reads(Some(block), context);
                self.start_sync_read(context);
            }
            Action::ChunksReadable(block) => {
                self.progressed_at = now;
                self.advance_reads(Some(block), context);
            }
            Action::BodyCompleted(commitment) => {
                self.recorder.record_completion(now, &commitment, relay)
            }
            Action::EvidenceRecorded(evidence) => self.recorder.record_evidence(now, &evidence),
            Action::SmallSegmentsUsed(_)
            | Action::PublishUnreached(_)
            | Action::RolledBack { .. } => {}
        }
    }

    fn send_message(
        &mut self,
        connection: ConnectionId,
        message: Message<Chunk>,
        context: &mut Context,
    ) {
        self.sample_socket(SocketId(connection.0), context.now, false);
        let len = get_frame_len::<SymbolicChunks>(&message) as u32;
        if !message.is_bulk() {
            self.load.control_message_count += 1;
        } else if matches!(message, Message::Chunk { .. })
            && let Some(peer) = self.stack.find_peer(SocketId(connection.0))
            && context.paths.attachments[peer].region
                != context.paths.attachments[context.node].region
        {
            self.load.exported_bytes += u64::from(len);
        }
        if let Some(peer) = self.stack.find_peer(SocketId(connection.0)) {
            self.recorder.flood_meter.count_sent_frame(peer, &message);
        }
        let message = if self.is_adversary {
            self.interner.intern_message(message)
        } else {
            if let Message::Chunk { progress: Progress { id, .. }, chunk, .. } = &message {
                self.recorder.count_served_chunk(context.now, id, chunk);
            }
            Arc::new(message)
        };
        self.stack.send(SocketId(connection.0), len, message.is_bulk(), message, context);
    }

    fn pause_reads(&mut self, connection: ConnectionId, until: Timestamp, context: &mut Context) {
        let Some(relay) = &mut self.relay else { return };
        let (socket, end) = (SocketId(connection.0), relay.get_timer_time(context.now, until));
        relay.read_pauses.retain(|pause| pause.0 != socket);
        relay.read_pauses.push((socket, end));
        self.stack.set_reads_paused(socket, true, context);
        self.schedule_relay_event(end, RelayEvent::ResumeReads(socket), context);
    }
}
