//! A conservative parallel discrete-event executor.
//!
//! No node can affect another sooner than the network's minimum one-way delay (the lookahead). So
//! all events in a window of that length are independent across nodes, and threads run them shard by
//! shard. Each node orders its events by [`EventKey`], which does not depend on the sharding: the
//! result is the same for any thread count.

mod queue;
mod window;

use std::sync::Mutex;

pub use queue::NODE_COUNT_MAX;
use queue::{EventKey, EventQueue};

use crate::network::Paths;
use crate::time::{NEVER, Nanos};

/// Shards per thread. More than one lets a thread that finishes early take over work.
const SHARDS_PER_THREAD: usize = 3;

/// The state machine of one node.
pub trait Process: Send {
    type Event: Send;

    fn handle_event(&mut self, event: Self::Event, context: &mut Context<'_, Self::Event>);
}

/// What a node can see and do while it handles an event.
pub struct Context<'a, E> {
    pub now: Nanos,
    pub node: usize,
    pub paths: &'a Paths,
    queue: &'a mut EventQueue<E>,
    sequence: &'a mut u32,
    outbox: &'a mut Outbox<E>,
}

impl<E> Context<'_, E> {
    /// Schedules `event` at this node, at `time` or now if `time` has passed.
    pub fn schedule_event(&mut self, time: Nanos, event: impl Into<E>) {
        let key = self.create_key(time.max(self.now));
        self.queue.push(key, event.into());
    }

    /// Schedules `event` at another node. `time` must be at least one lookahead in the future.
    pub fn send_event(&mut self, destination: usize, time: Nanos, event: impl Into<E>) {
        debug_assert!(time >= self.now + self.paths.get_minimum_delay());
        let envelope = Envelope { destination, key: self.create_key(time), event: event.into() };
        self.outbox.earliest_time = self.outbox.earliest_time.min(time);
        self.outbox.by_shard[destination / self.outbox.shard_len].push(envelope);
    }

    fn create_key(&mut self, time: Nanos) -> EventKey {
        *self.sequence = self.sequence.wrapping_add(1);
        EventKey::new(time, self.node, *self.sequence)
    }
}

struct Envelope<E> {
    destination: usize,
    key: EventKey,
    event: E,
}

/// Events that a shard has created for other nodes during the current window.
struct Outbox<E> {
    by_shard: Vec<Vec<Envelope<E>>>,
    shard_len: usize,
    earliest_time: Nanos,
}

/// Aligned so that two inboxes never share a cache line.
#[repr(align(128))]
struct Inbox<E>(Mutex<Vec<Envelope<E>>>);

struct NodeSlot<P: Process> {
    process: P,
    queue: EventQueue<P::Event>,
    sequence: u32,
}

/// A contiguous range of nodes, which one thread runs at a time.
#[repr(align(128))]
struct Shard<P: Process> {
    index: usize,
    nodes: Vec<NodeSlot<P>>,
    /// The time of each node's next event, apart from `nodes` so that a scan reads little memory.
    next_times: Vec<Nanos>,
    outbox: Outbox<P::Event>,
    /// An empty vector that is swapped with the inbox.
    spare_inbox: Vec<Envelope<P::Event>>,
    event_count: u64,
}

impl<P: Process> Shard<P> {
    /// Runs all events before `end`. Returns the earliest time of the events that the shard still
    /// holds or has just sent.
    fn run_window(&mut self, end: Nanos, paths: &Paths, inboxes: &[Inbox<P::Event>]) -> Nanos {
        let first_node = self.index * self.outbox.shard_len;
        std::mem::swap(&mut *lock(&inboxes[self.index].0), &mut self.spare_inbox);
        for Envelope { destination, key, event } in self.spare_inbox.drain(..) {
            let offset = destination - first_node;
            self.next_times[offset] = self.next_times[offset].min(key.time());
            self.nodes[offset].queue.push(key, event);
        }

        let mut earliest_time = NEVER;
        for (offset, next_time) in self.next_times.iter_mut().enumerate() {
            if *next_time < end {
                let NodeSlot { process, queue, sequence } = &mut self.nodes[offset];
                let (node, outbox) = (first_node + offset, &mut self.outbox);
                let mut context = Context { now: 0, node, paths, queue, sequence, outbox };
                while let Some((time, event)) = context.queue.pop_before(end) {
                    context.now = time;
                    process.handle_event(event, &mut context);
                    self.event_count += 1;
                }
                *next_time = context.queue.peek_time();
            }
            earliest_time = earliest_time.min(*next_time);
        }

        if self.outbox.earliest_time != NEVER {
            for (envelopes, inbox) in self.outbox.by_shard.iter_mut().zip(inboxes) {
                if !envelopes.is_empty() {
                    lock(&inbox.0).append(envelopes);
                }
            }
        }
        earliest_time.min(std::mem::replace(&mut self.outbox.earliest_time, NEVER))
    }
}

/// Locks `mutex`. A panic on one thread ends the run, so poisoning carries no information.
fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

pub struct Executor<P: Process> {
    shards: Vec<Shard<P>>,
    inboxes: Vec<Inbox<P::Event>>,
    shard_len: usize,
    thread_count: usize,
    now: Nanos,
    /// Read-only while nodes run; faults change it between calls of [`Self::advance_to`].
    pub paths: Paths,
}

impl<P: Process> Executor<P> {
    /// Creates an executor in which `processes[i]` is node `i`.
    pub fn new(processes: Vec<P>, paths: Paths, thread_count: usize) -> Self {
        let shard_count = if thread_count > 1 { thread_count * SHARDS_PER_THREAD } else { 1 };
        let shard_len = processes.len().div_ceil(shard_count).max(1);
        let shard_count = processes.len().div_ceil(shard_len);
        let mut processes = processes.into_iter();
        let shards = (0..shard_count)
            .map(|index| {
                let nodes: Vec<_> = (processes.by_ref().take(shard_len))
                    .map(|process| NodeSlot { process, queue: EventQueue::new(), sequence: 0 })
                    .collect();
                let by_shard = (0..shard_count).map(|_| Vec::new()).collect();
                Shard {
                    index,
                    next_times: vec![NEVER; nodes.len()],
                    nodes,
                    outbox: Outbox { by_shard, shard_len, earliest_time: NEVER },
                    spare_inbox: Vec::new(),
                    event_count: 0,
                }
            })
            .collect();
        let inboxes = (0..shard_count).map(|_| Inbox(Mutex::default())).collect();
        let thread_count = thread_count.min(shard_count).max(1);
        Self { shards, inboxes, shard_len, thread_count, now: 0, paths }
    }

    pub fn get_process(&self, node: usize) -> &P {
        &self.shards[node / self.shard_len].nodes[node % self.shard_len].process
    }

    pub fn into_processes(self) -> impl Iterator<Item = P> {
        self.shards.into_iter().flat_map(|shard| shard.nodes).map(|slot| slot.process)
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
        let shard = &mut self.shards[node / self.shard_len];
        let offset = node % self.shard_len;
        let NodeSlot { process, queue, sequence } = &mut shard.nodes[offset];
        let (paths, outbox) = (&self.paths, &mut shard.outbox);
        let result =
            action(process, &mut Context { now: self.now, node, paths, queue, sequence, outbox });
        shard.next_times[offset] = queue.peek_time();
        result
    }

    /// Runs every event before `end`, and sets the current time to `end`.
    pub fn advance_to(&mut self, end: Nanos) {
        if end <= self.now {
            return;
        }
        let (paths, inboxes) = (&self.paths, &self.inboxes);
        window::run_windows(
            &mut self.shards,
            self.thread_count,
            self.now..end,
            paths.get_minimum_delay(),
            |shard, window_end| shard.run_window(window_end, paths, inboxes),
        );
        self.now = end;
    }
}
