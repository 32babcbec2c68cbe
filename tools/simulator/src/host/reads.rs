//! Streaming reads of witnesses through the API, by the validator and by the scenario's readers.

use witness_checker::{Client, Content, Event as HistoryEvent};
use witness_commitment::Hash;
use witness_protocol::{BlockId, Event, ReadResult, WitnessState};

use super::{Context, Host, RelayEvent};
use crate::calibration::{
    API_CALL_LATENCY, API_READ_CPU_PER_BYTE, CLIENT_READ_CPU_PER_BYTE, DISK_READ_CPU_PER_BYTE,
    DISK_READ_TIME_PER_BYTE,
};
use crate::cpu::{Task, Thread, compute_byte_cost};
use crate::symbolic::{ContentHasher, build_chunks};
use crate::time::{Nanos, SECOND};

/// Applies to readers, and to a validator whose block may never be delivered.
const READ_TIMEOUT: Nanos = 4 * SECOND;

struct Read {
    id: u64,
    sequence: usize,
    block: BlockId,
    client: Client,
    started_at: Nanos,
    hasher: ContentHasher,
    /// Once the last chunk has been taken: the relay's and the client's last work.
    last_tasks: Option<[Task; 2]>,
    /// The state that ended the validator's call. It retries, because a schedule update can change it.
    terminal_state: Option<WitnessState>,
}

/// The reads in progress at one relay process.
#[derive(Default)]
pub struct Reads {
    active: Vec<Read>,
    started_count: u64,
}

impl Reads {
    pub(super) fn has_read(&self, sequence: usize, client: Client) -> bool {
        self.active.iter().any(|read| (read.sequence, read.client) == (sequence, client))
    }
}

impl Host {
    pub(super) fn start_read(&mut self, sequence: usize, client: Client, context: &mut Context) {
        let (now, block) = (context.now, self.setup.get_block_id(sequence));
        let Some(relay) = self.relay.as_mut().filter(|relay| !relay.is_paused()) else {
            return self.record_failed_read(now, sequence, client, "the relay does not answer");
        };
        relay.call_node(now, |node, now| node.demand_witness(now, block));
        relay.reads.started_count += 1;
        relay.reads.active.push(Read {
            id: relay.reads.started_count,
            sequence,
            block,
            client,
            started_at: now,
            hasher: ContentHasher::default(),
            last_tasks: None,
            terminal_state: None,
        });
        self.advance_reads(Some(block), context);
    }

    /// Continues the reads of `block`, or all reads.
    pub(super) fn advance_reads(&mut self, block: Option<BlockId>, context: &mut Context) {
        let read_count = self.relay.as_ref().map_or(0, |relay| relay.reads.active.len());
        // In reverse, because a read may remove itself.
        for index in (0..read_count).rev() {
            while self.advance_read(index, block, context) {}
        }
    }

    /// Repeats the demand of the waiting reads, and ends those that have timed out.
    pub(super) fn renew_reads(&mut self, context: &mut Context) {
        let now = context.now;
        let Some(relay) = self.relay.as_mut().filter(|relay| !relay.is_paused()) else { return };
        let is_expired = |read: &mut Read| {
            let has_timeout = read.client == Client::Reader
                || !self.setup.plan.blocks[read.sequence].is_deliverable();
            has_timeout && read.last_tasks.is_none() && now >= read.started_at + READ_TIMEOUT
        };
        let expired: Vec<_> = relay.reads.active.extract_if(.., is_expired).collect();
        let is_waiting = |read: &&Read| {
            read.last_tasks.is_none()
                && read.terminal_state.is_none()
                && now >= read.started_at + SECOND
        };
        let waiting: Vec<_> =
            relay.reads.active.iter().filter(is_waiting).map(|it| it.block).collect();
        for block in waiting {
            relay.call_node(now, |node, now| node.demand_witness(now, block));
        }
        for read in expired {
            self.record_failed_read(now, read.sequence, read.client, "timeout");
        }
    }

    pub(super) fn finish_read(&mut self, read_id: u64, context: &mut Context) {
        let Some(relay) = &mut self.relay else { return };
        let Some(index) = relay.reads.active.iter().position(|it| it.id == read_id) else { return };
        let (now, tasks) =
            (context.now, relay.reads.active[index].last_tasks.into_iter().flatten());
        if let Some(time) = tasks.filter_map(|task| self.find_task_end(task, now)).max() {
            return self.schedule_relay_event(time, RelayEvent::ReadFinished { read_id }, context);
        }
        let Some(relay) = &mut self.relay else { return };
        let Read { sequence: block, client, hasher, .. } = relay.reads.active.remove(index);
        let content = hasher.get_content();
        self.recorder
            .record_event(context.now, HistoryEvent::WitnessRead { block, client, content });
        if client == Client::Validator {
            self.start_execution(block, Hash(content.root), context);
        } else if client == Client::Sync {
            self.finish_sync_read(context);
        }
    }

    /// Ends every read because the process is killed.
    pub(super) fn abort_reads(&mut self, now: Nanos) {
        let reads = self.relay.as_mut().map(|relay| std::mem::take(&mut relay.reads.active));
        for read in reads.into_iter().flatten() {
            self.record_failed_read(now, read.sequence, read.client, "connection reset");
        }
    }

    /// Takes the next chunks of the read at `index`. Returns whether more may be available.
    fn advance_read(
        &mut self,
        index: usize,
        block: Option<BlockId>,
        context: &mut Context,
    ) -> bool {
        let (now, Some(relay)) = (context.now, &mut self.relay) else { return false };
        let (node, reads) = (relay.engine.get_node(), &mut relay.reads.active);
        let read = &reads[index];
        if read.last_tasks.is_some() || block.is_some_and(|block| block != read.block) {
            return false;
        }
        let (block, first_index) = (read.block, read.hasher.get_chunk_count());
        let (chunks, available_at) = match node.read_chunks(block, first_index, usize::MAX) {
            ReadResult::Chunks(chunks) => (chunks, now),
            ReadResult::Stored => {
                let Some(commitment) = node.get_commitment(block).map(|it| it.commitment) else {
                    return false;
                };
                let id = commitment.compute_id();
                if self.disk.get_body(&id).is_none_or(|body| body.damaged_index.is_some()) {
                    self.disk.delete_body(now, id);
                    relay.handle_event(now, Event::BodyLost(id));
                    relay.call_node(now, |node, now| node.demand_witness(now, block));
                    return false;
                }
                let len = commitment.witness_len;
                let time = self.disk.reserve_transfer(now, len, DISK_READ_TIME_PER_BYTE);
                (build_chunks(&commitment).split_off(first_index as usize), time)
            }
            ReadResult::Pending(state) => {
                self.handle_pending_state(index, state, now);
                return false;
            }
        };

        relay.engine.get_node_mut().record_read(block);
        let read = &mut reads[index];
        let previous_len = read.hasher.get_content().len;
        chunks.iter().for_each(|chunk| read.hasher.append_chunk(chunk));
        let Content { len, .. } = read.hasher.get_content();
        let is_stored = available_at > now;
        let relay_cost =
            API_READ_CPU_PER_BYTE + if is_stored { DISK_READ_CPU_PER_BYTE } else { 0.0 };
        let (relay_thread, client_thread) = match read.client {
            Client::Validator if !is_stored => (Thread::Api, Thread::Validator),
            _ => (Thread::Background, Thread::Readers),
        };
        let costs = [(relay_thread, relay_cost), (client_thread, CLIENT_READ_CPU_PER_BYTE)];
        let tasks = costs.map(|(thread, cost)| {
            self.stack.cpu.queue_task(now, thread, compute_byte_cost(len - previous_len, cost))
        });

        if len >= self.setup.plan.blocks[read.sequence].witness_len {
            read.last_tasks = Some(tasks);
            let (time, read_id) = (available_at + API_CALL_LATENCY, read.id);
            self.schedule_relay_event(time, RelayEvent::ReadFinished { read_id }, context);
            return false;
        }
        !chunks.is_empty()
    }

    fn handle_pending_state(&mut self, index: usize, state: WitnessState, now: Nanos) {
        let Some(relay) = &mut self.relay else { return };
        let read = &mut relay.reads.active[index];
        let terminal_state = Some(state).filter(|state| state.is_terminal());
        if std::mem::replace(&mut read.terminal_state, terminal_state) == terminal_state
            || terminal_state.is_none()
        {
            return;
        }
        let (sequence, client) = (read.sequence, read.client);
        read.hasher = ContentHasher::default();
        if client != Client::Validator || state == WitnessState::Pruned {
            relay.reads.active.remove(index);
        }
        self.record_failed_read(now, sequence, client, &state.to_string());
    }

    fn record_failed_read(&mut self, now: Nanos, block: usize, client: Client, reason: &str) {
        self.recorder.record_event(
            now,
            HistoryEvent::ReadFailed { block, client, reason: reason.to_owned() },
        );
    }
}
