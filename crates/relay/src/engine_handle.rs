//! Access to the protocol core from every thread.

use std::io;
use std::sync::Arc;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use witness_commitment::PublicKey;
use witness_os::threads::{ThreadGroup, watch_call};
use witness_protocol::{Blake3Chunks, Engine, Event, Node, PeerLabel, Timestamp};

/// A socket's token is its connection ID.
const WAKER_TOKEN: mio::Token = mio::Token(usize::MAX);

pub(crate) type RelayNode = Node<Blake3Chunks>;

/// A monotonic clock that starts at the Unix time, and follows no later step of the wall clock.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started_at: Instant,
    start_time: Timestamp,
}

impl Clock {
    pub(crate) fn start() -> Self {
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { started_at: Instant::now(), start_time: unix_time.as_micros() as Timestamp }
    }

    pub(crate) fn get_time(&self) -> Timestamp {
        self.start_time + self.started_at.elapsed().as_micros() as Timestamp
    }

    /// Returns how far the wall clock is ahead of this one, after steps and suspends.
    pub(crate) fn measure_wall_offset_us(&self) -> i64 {
        let offset_us = Self::start().start_time as i64 - self.get_time() as i64;
        // Whole milliseconds hide the time between the two readings.
        offset_us / 1000 * 1000
    }

    pub(crate) fn get_start_time(&self) -> Timestamp {
        self.start_time
    }

    pub(crate) fn get_uptime_s(&self) -> u64 {
        self.started_at.elapsed().as_secs()
    }
}

/// The core behind a lock that is held for one call, never during I/O.
///
/// Any thread may change the core, but only the driver executes its actions.
/// A panic can leave the core in the middle of an update, so after one every call unwinds.
pub(crate) struct EngineHandle {
    engine: Mutex<Box<dyn Engine<Blake3Chunks>>>,
    threads: Arc<ThreadGroup>,
    driver_waker: mio::Waker,
    pub(crate) clock: Clock,
}

impl EngineHandle {
    /// Changes wake the `poll` of the driver with `WAKER_TOKEN`.
    pub(crate) fn new(
        engine: Box<dyn Engine<Blake3Chunks>>,
        clock: Clock,
        poll: &mio::Poll,
    ) -> io::Result<Self> {
        let driver_waker = mio::Waker::new(poll.registry(), WAKER_TOKEN)?;
        Ok(Self {
            engine: Mutex::new(engine),
            threads: ThreadGroup::get_current(),
            driver_waker,
            clock,
        })
    }

    /// Calls the engine without waking the driver. The time is read under the lock, so it never
    /// decreases between calls.
    pub(crate) fn call_engine<T>(
        &self,
        call: impl FnOnce(&mut dyn Engine<Blake3Chunks>, Timestamp) -> T,
    ) -> T {
        self.lock_engine(|engine| call(engine, self.clock.get_time()))
    }

    fn lock_engine<T>(&self, call: impl FnOnce(&mut dyn Engine<Blake3Chunks>) -> T) -> T {
        let mut engine = self.engine.lock();
        if self.threads.has_panicked() {
            std::panic::resume_unwind(Box::new("another thread of the relay has panicked"));
        }
        // The panic is recorded before the lock is released.
        watch_call(|| call(engine.as_mut()))
    }

    pub(crate) fn query_node<T>(&self, query: impl FnOnce(&RelayNode) -> T) -> T {
        self.lock_engine(|engine| query(engine.get_node()))
    }

    /// Like [`Self::query_node`], but returns `None` if the lock stays held for `timeout`.
    pub(crate) fn try_query_node<T>(
        &self,
        timeout: std::time::Duration,
        query: impl FnOnce(&RelayNode) -> T,
    ) -> Option<T> {
        let engine = self.engine.try_lock_for(timeout)?;
        (!self.threads.has_panicked()).then(|| query(engine.get_node()))
    }

    pub(crate) fn get_label(&self, identity: PublicKey) -> PeerLabel {
        self.query_node(|node| node.get_label(identity))
    }

    pub(crate) fn update_node<T>(&self, update: impl FnOnce(&mut RelayNode, Timestamp) -> T) -> T {
        let result = self.call_engine(|engine, now| update(engine.get_node_mut(), now));
        self.wake_driver();
        result
    }

    pub(crate) fn submit_event(&self, event: Event<Blake3Chunks>) {
        self.call_engine(|engine, now| engine.handle_event(now, event));
        self.wake_driver();
    }

    pub(crate) fn wake_driver(&self) {
        self.driver_waker.wake().expect("writing to an open eventfd does not fail");
    }
}
