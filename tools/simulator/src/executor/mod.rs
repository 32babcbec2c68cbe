//! A conservative parallel discrete-event executor.
//!
//! No node can affect another sooner than the network's minimum one-way delay. So within a window of
//! that length, each node runs its events independently of all others. It runs them in an order that
//! does not depend on the sharding, which makes the result the same for any thread count.

mod scheduler;
mod sharding;
mod wheel;

use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use scheduler::Lookaheads;
use sharding::{compute_lookaheads, split_nodes};
use wheel::{Envelope, Wheel};

use crate::network::Paths;
use crate::time::Nanos;

/// The state of `PREFETCH_EVENT_COUNT` events is loaded in one pass before they run.
const PREFETCH_EVENT_COUNT: usize = 32;

/// The state machine of one node.
pub trait Process: Send {
    type Event: Send;

    fn handle_event(&mut self, event: Self::Event, context: &mut Context<'_, Self::Event>);

    /// Reads the memory that `event` will need, without any effect. A large simulation is bound by
    /// cache misses, and those of consecutive calls overlap.
    fn prefetch_state(&self, _event: &Self::Event) {}
}

/// What a node can see and do while it handles an event.
pub struct Context<'a, E> {
    pub now: Nanos,
    pub node: usize,
    pub paths: &'a Paths,
    sequence: &'a mut u64,
    queues: &'a mut Queues<E>,
    shard_indexes: &'a [u16],
}

impl<E> Context<'_, E> {
    /// Schedules `event` at this node, at `time` or now if `time` has passed.
    pub fn schedule_event(&mut self, time: Nanos, event: impl Into<E>) {
        let envelope = self.create_envelope(self.node, time.max(self.now), event.into());
        if envelope.time < self.queues.window_end {
            self.queues.current.push(envelope);
        } else {
            self.queues.wheel.push(envelope);
        }
    }

    /// Schedules `event` at another node. `time` must be at least the path's delay in the future.
    pub fn send_event(&mut self, destination: usize, time: Nanos, event: impl Into<E>) {
        debug_assert!(time >= self.now + self.paths.get_path(self.node, destination).delay);
        let envelope = self.create_envelope(destination, time, event.into());
        let (queues, shard_index) = (&mut *self.queues, self.shard_indexes[destination]);
        if shard_index == self.shard_indexes[self.node] {
            queues.wheel.push(envelope);
        } else {
            queues.outboxes[usize::from(shard_index)].push(envelope);
        }
    }

    fn create_envelope(&mut self, destination: usize, time: Nanos, event: E) -> Envelope<E> {
        *self.sequence += 1;
        let (destination, source) = (destination as u32, self.node as u32);
        Envelope { destination, time, source, sequence: *self.sequence, event }
    }
}

struct Queues<E> {
    wheel: Wheel<E>,
    /// The events that the running node has scheduled for itself before `window_end`.
    current: BinaryHeap<Envelope<E>>,
    window_end: Nanos,
    /// For each other shard, the events that were sent to it during the current window.
    outboxes: Vec<Vec<Envelope<E>>>,
}

/// Aligned so that two inboxes never share a cache line.
#[repr(align(128))]
struct Inbox<E>(Mutex<Vec<Envelope<E>>>);

impl<E> Inbox<E> {
    /// A panic on one thread ends the run, so poisoning carries no information.
    fn lock(&self) -> MutexGuard<'_, Vec<Envelope<E>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A contiguous range of nodes, which one thread runs at a time.
#[repr(align(128))]
struct Shard<P: Process> {
    index: usize,
    first_node: usize,
    processes: Vec<P>,
    /// For each node, the number of events that it has created.
    sequences: Vec<u64>,
    queues: Queues<P::Event>,
    event_count: u64,
}

impl<P: Process> Shard<P> {
    fn run_window(
        &mut self,
        window: Range<Nanos>,
        paths: &Paths,
        shard_indexes: &[u16],
        inboxes: &[Inbox<P::Event>],
    ) {
        if inboxes.len() > 1 {
            let received = std::mem::take(&mut *inboxes[self.index].lock());
            received.into_iter().for_each(|envelope| self.queues.wheel.push(envelope));
        }
        let mut due = self.queues.wheel.take_window(window.start, window.end);
        if due.is_empty() {
            return;
        }
        self.queues.window_end = window.end;
        let mut prefetched_index = due.len();
        while let Some(Envelope { destination, time, event, .. }) = self.take_next_event(&mut due) {
            if due.len() <= prefetched_index {
                let batch_end = due.len();
                prefetched_index = batch_end.saturating_sub(PREFETCH_EVENT_COUNT);
                for Envelope { destination, event, .. } in &due[prefetched_index..batch_end] {
                    self.processes[*destination as usize - self.first_node].prefetch_state(event);
                }
            }
            let (process, mut context) =
                self.get_node(destination as usize, time, paths, shard_indexes);
            process.handle_event(event, &mut context);
            self.event_count += 1;
        }
        self.flush_outboxes(inboxes);
    }

    fn take_next_event(&mut self, due: &mut Vec<Envelope<P::Event>>) -> Option<Envelope<P::Event>> {
        if self.queues.current.peek() > due.last() { self.queues.current.pop() } else { due.pop() }
    }

    fn get_node<'a>(
        &'a mut self,
        node: usize,
        now: Nanos,
        paths: &'a Paths,
        shard_indexes: &'a [u16],
    ) -> (&'a mut P, Context<'a, P::Event>) {
        let offset = node - self.first_node;
        let (sequence, queues) = (&mut self.sequences[offset], &mut self.queues);
        (&mut self.processes[offset], Context { now, node, paths, sequence, queues, shard_indexes })
    }

    fn flush_outboxes(&mut self, inboxes: &[Inbox<P::Event>]) {
        for (outbox, inbox) in self.queues.outboxes.iter_mut().zip(inboxes) {
            if !outbox.is_empty() {
                inbox.lock().append(outbox);
            }
        }
    }
}

pub struct Executor<P: Process> {
    shards: Vec<Shard<P>>,
    inboxes: Vec<Inbox<P::Event>>,
    /// Indexed by node.
    shard_indexes: Vec<u16>,
    lookaheads: Lookaheads,
    thread_count: usize,
    now: Nanos,
    /// Read-only while nodes run. Faults change rates and partitions between calls of
    /// [`Self::advance_to`], but never delays.
    pub paths: Paths,
}

impl<P: Process> Executor<P> {
    /// Creates an executor in which `processes[i]` is node `i`.
    pub fn new(processes: Vec<P>, paths: Paths, thread_count: usize) -> Self {
        let ranges = split_nodes(&paths, thread_count.max(1));
        let lookaheads = compute_lookaheads(&paths, &ranges);
        let mut processes = processes.into_iter();
        let build_shard = |(index, range): (usize, &Range<usize>)| Shard {
            index,
            first_node: range.start,
            processes: processes.by_ref().take(range.len()).collect(),
            sequences: vec![0; range.len()],
            queues: Queues {
                wheel: Wheel::new(lookaheads.window_len),
                current: BinaryHeap::new(),
                window_end: 0,
                outboxes: ranges.iter().map(|_| Vec::new()).collect(),
            },
            event_count: 0,
        };
        Self {
            shards: ranges.iter().enumerate().map(build_shard).collect(),
            inboxes: ranges.iter().map(|_| Inbox(Mutex::default())).collect(),
            shard_indexes: (ranges.iter().zip(0..))
                .flat_map(|(range, index)| range.clone().map(move |_| index))
                .collect(),
            lookaheads,
            thread_count: thread_count.clamp(1, ranges.len()),
            now: 0,
            paths,
        }
    }

    pub fn get_process(&self, node: usize) -> &P {
        let shard = &self.shards[usize::from(self.shard_indexes[node])];
        &shard.processes[node - shard.first_node]
    }

    pub fn into_processes(self) -> impl Iterator<Item = P> {
        self.shards.into_iter().flat_map(|shard| shard.processes)
    }

    pub fn count_events(&self) -> u64 {
        self.shards.iter().map(|shard| shard.event_count).sum()
    }

    /// Calls `action` on the process of `node` at the current time.
    pub fn update_process<R>(
        &mut self,
        node: usize,
        action: impl FnOnce(&mut P, &mut Context<'_, P::Event>) -> R,
    ) -> R {
        let shard = &mut self.shards[usize::from(self.shard_indexes[node])];
        let (process, mut context) =
            shard.get_node(node, self.now, &self.paths, &self.shard_indexes);
        let result = action(process, &mut context);
        shard.flush_outboxes(&self.inboxes);
        result
    }

    /// Runs every event before `end`, and sets the current time to `end`.
    pub fn advance_to(&mut self, end: Nanos) {
        if end > self.now {
            scheduler::run_shards(
                &mut self.shards,
                &self.lookaheads,
                self.thread_count,
                self.now..end,
                |shard, window| {
                    shard.run_window(window, &self.paths, &self.shard_indexes, &self.inboxes)
                },
            );
            self.now = end;
        }
    }
}
