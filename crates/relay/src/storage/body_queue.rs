//! The disk cache's work queues, and the reports of their results to the core.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tracing::{debug, warn};
use witness_commitment::{Commitment, CommitmentId, VerifiedChunk};
use witness_protocol::Event;

use super::body_index::Entry;
use super::{BodyCache, READ_RETRY_DELAY, is_transient_error};
use crate::engine_handle::EngineHandle;
use crate::metrics::Metrics;

/// A body is written this long after it completes, when this node has forwarded it and its
/// validator has read it.
const WRITE_DELAY: Duration = Duration::from_millis(400);

/// Beyond this the oldest waiting body is not cached. The newest ones are in the memory cache too,
/// so a slow disk pins little more than the body that it is writing.
const QUEUED_BYTES_MAX: u64 = 128 << 20;

struct Write {
    commitment: Commitment,
    chunks: Vec<VerifiedChunk>,
    due_at: Instant,
}

#[derive(Default)]
struct Jobs {
    writes: VecDeque<Write>,
    write_bytes: u64,
    removals: Vec<Entry>,
    /// The core bounds the chunks that it is loading.
    reads: VecDeque<(CommitmentId, u32)>,
    is_closed: bool,
}

impl Jobs {
    fn pop_write(&mut self) -> Option<Write> {
        self.writes.pop_front().inspect(|write| self.write_bytes -= write.commitment.witness_len)
    }
}

pub(crate) struct BodyQueue {
    pub(crate) cache: BodyCache,
    engine: Arc<EngineHandle>,
    metrics: Metrics,
    jobs: Mutex<Jobs>,
    writer_has_work: Condvar,
    reader_has_work: Condvar,
    last_error: Mutex<Option<String>>,
}

impl BodyQueue {
    pub(crate) fn new(cache: BodyCache, engine: Arc<EngineHandle>, metrics: Metrics) -> Self {
        Self {
            cache,
            engine,
            metrics,
            jobs: Mutex::default(),
            writer_has_work: Condvar::new(),
            reader_has_work: Condvar::new(),
            last_error: Mutex::new(None),
        }
    }

    pub(crate) fn queue_write(&self, commitment: Commitment, chunks: Vec<VerifiedChunk>) {
        if !self.cache.needs_body(&commitment) {
            return;
        }
        let mut jobs = self.jobs.lock();
        while jobs.write_bytes + commitment.witness_len > QUEUED_BYTES_MAX
            && let Some(skipped) = jobs.pop_write()
        {
            debug!(height = skipped.commitment.height, "the disk is too slow to cache a witness");
        }
        jobs.write_bytes += commitment.witness_len;
        jobs.writes.push_back(Write { commitment, chunks, due_at: Instant::now() + WRITE_DELAY });
        self.writer_has_work.notify_one();
    }

    pub(crate) fn queue_removal(&self, id: CommitmentId) {
        let entry = self.cache.remove_from_index(id);
        self.jobs.lock().removals.extend(entry);
        self.writer_has_work.notify_one();
    }

    /// Removes a body that a read found damaged, and tells the core.
    pub(crate) fn discard_body(&self, id: CommitmentId) {
        self.queue_removal(id);
        self.engine.submit_event(Event::BodyLost(id));
    }

    pub(crate) fn queue_read(&self, id: CommitmentId, index: u32) {
        self.jobs.lock().reads.push_back((id, index));
        self.reader_has_work.notify_one();
    }

    /// Makes the writer finish its queue without delay, and both threads return.
    pub(crate) fn close(&self) {
        self.jobs.lock().is_closed = true;
        self.writer_has_work.notify_one();
        self.reader_has_work.notify_one();
    }

    /// Returns why the latest write failed, if it did.
    pub(crate) fn get_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    /// Stores a body on the calling thread, and reports the result and the evictions to the core.
    pub(crate) fn store_body(
        &self,
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
        is_own: bool,
    ) -> io::Result<()> {
        let finalized_height = self.engine.query_node(|node| node.get_status().finalized_height);
        let report_loss = |id| self.engine.submit_event(Event::BodyLost(id));
        let result =
            self.cache.store_body(commitment, chunks, is_own, finalized_height, report_loss);
        let id = commitment.compute_id();
        if let Err(error) = &result {
            warn!(height = commitment.height, %error, "cannot store a witness");
            self.metrics.record_storage_error();
        }
        // A failed write leaves an earlier copy in place.
        match self.cache.has_body(id) {
            true => self.engine.submit_event(Event::BodyStored(id)),
            false => report_loss(id),
        }
        *self.last_error.lock() =
            result.as_ref().err().map(|error| format!("cannot store witnesses: {error}"));
        result
    }

    pub(crate) fn run_writer(&self) {
        loop {
            let mut jobs = self.jobs.lock();
            let due_at = jobs.writes.front().map(|write| write.due_at);
            if let Some(entry) = jobs.removals.pop() {
                drop(jobs);
                self.cache.remove_file(&entry);
            } else if let Some(due_at) = due_at.filter(|at| !jobs.is_closed && *at > Instant::now())
            {
                self.writer_has_work.wait_until(&mut jobs, due_at);
            } else if let Some(write) = jobs.pop_write() {
                drop(jobs);
                // The failure is already reported, and peers still have the body.
                let _ = self.store_body(&write.commitment, &write.chunks, false);
            } else if jobs.is_closed {
                return;
            } else {
                self.writer_has_work.wait(&mut jobs);
            }
        }
    }

    pub(crate) fn run_reader(&self) {
        loop {
            let mut jobs = self.jobs.lock();
            self.reader_has_work
                .wait_while(&mut jobs, |jobs| jobs.reads.is_empty() && !jobs.is_closed);
            let Some((id, index)) = jobs.reads.pop_front() else { return };
            drop(jobs);
            let chunk = self.cache.open_body(id).and_then(|reader| reader.read_chunk(index));
            match chunk.inspect_err(|error| debug!(%id, index, %error, "cannot load a chunk")) {
                // The core deletes a body whose chunk cannot be loaded.
                Err(error) if is_transient_error(&error) => {
                    std::thread::sleep(READ_RETRY_DELAY);
                    self.queue_read(id, index);
                }
                chunk => {
                    self.engine.submit_event(Event::ChunkLoaded { id, index, chunk: chunk.ok() })
                }
            }
        }
    }
}
