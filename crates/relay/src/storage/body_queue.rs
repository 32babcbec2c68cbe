//! The disk cache's work queues, and the reports of their results to the core.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tracing::{debug, error, warn};
use witness_commitment::{Announcement, Commitment, CommitmentId, VerifiedChunk};
use witness_protocol::{BlockId, Event};

use super::body_cache::{PinnedCacheError, UnfinalizedSpace};
use super::body_index::Entry;
use super::{BodyCache, DISK_ADVICE, READ_RETRY_DELAY, is_transient_error};
use crate::engine_handle::EngineHandle;
use crate::metrics::Metrics;

/// A body is written this long after it completes, when this node has forwarded it and its
/// validator has read it.
const WRITE_DELAY: Duration = Duration::from_millis(400);

/// Beyond this the oldest waiting body is not cached. The newest ones are in the memory cache too,
/// so a slow disk pins little more than the body that it is writing.
const QUEUED_BYTES_MAX: u64 = 128 << 20;

/// The time between two verifications of own bodies that a read has failed on.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Pinned bodies to verify, because a read error may have been temporary.
    rechecks: BTreeSet<CommitmentId>,
    /// The core bounds the chunks that it is loading.
    reads: VecDeque<(CommitmentId, u32)>,
    is_closed: bool,
}

impl Jobs {
    fn pop_write(&mut self) -> Option<Write> {
        self.writes.pop_front().inspect(|write| self.write_bytes -= write.commitment.witness_len)
    }
}

fn describe_write_error(error: &io::Error) -> String {
    match error.get_ref().is_some_and(|source| source.is::<PinnedCacheError>()) {
        true => format!("cannot store witnesses: {error}"),
        false => format!("cannot store witnesses: {error}: {DISK_ADVICE}"),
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
    has_logged_space_warning: AtomicBool,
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
            has_logged_space_warning: AtomicBool::new(false),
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

    /// An own body above the finalized height is kept, and verified again.
    pub(crate) fn queue_removal(&self, id: CommitmentId) {
        self.update_finality();
        match self.cache.discard_body(id) {
            Some(entry) => self.jobs.lock().removals.push(entry),
            None => self.jobs.lock().rechecks.extend(self.cache.is_pinned(id).then_some(id)),
        }
        self.writer_has_work.notify_one();
    }

    /// Removes a body that a read found damaged, and notifies the core.
    pub(crate) fn discard_body(&self, id: CommitmentId) {
        self.engine.submit_event(Event::BodyLost(id));
        self.queue_removal(id);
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

    /// Returns why the latest write failed, if it did, and what to do.
    pub(crate) fn get_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    pub(crate) fn measure_unfinalized_space(&self) -> UnfinalizedSpace {
        self.update_finality();
        self.cache.measure_unfinalized_space()
    }

    /// Returns a warning long before own bodies that are not final fill their space.
    pub(crate) fn get_space_warning(&self) -> Option<String> {
        self.update_finality();
        let space = self.cache.check_unfinalized_space();
        space.map(|space| format!("{space}; publishing is refused at the limit"))
    }

    fn update_finality(&self) {
        self.cache
            .advance_finality(self.engine.query_node(|node| node.get_status().finalized_height));
    }

    /// Stores a body on the calling thread, and reports the result and the evictions to the core.
    /// An own body comes with its `announcement`.
    pub(crate) fn store_body(
        &self,
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
        announcement: Option<&Announcement>,
    ) -> io::Result<()> {
        self.update_finality();
        let report_loss = |id| self.engine.submit_event(Event::BodyLost(id));
        let result = self.cache.store_body(commitment, chunks, announcement, report_loss);
        let warning = self.get_space_warning();
        if !self.has_logged_space_warning.swap(warning.is_some(), Ordering::Relaxed) {
            warning.inspect(|warning| warn!("{warning}"));
        }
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
        *self.last_error.lock() = result.as_ref().err().map(describe_write_error);
        result
    }

    /// Returns the announcement that the core has accepted for the pinned body `id`.
    fn find_own_announcement(&self, id: CommitmentId, block: BlockId) -> Option<Announcement> {
        let accepted = self.engine.query_node(|node| node.get_commitment(block))?;
        (self.cache.is_pinned(id) && accepted.commitment.compute_id() == id).then_some(*accepted)
    }

    /// Offers a discarded own body to the core again if it is intact.
    fn recheck_body(&self, id: CommitmentId) {
        let recheck = || {
            let block = BlockId::from(&self.cache.open_body(id)?.read_announcement()?.commitment);
            if let Some(announcement) = self.find_own_announcement(id, block) {
                self.cache.reinstate_body(&announcement.commitment)?;
                self.engine.submit_event(Event::BodyStored(id));
            }
            io::Result::Ok(())
        };
        let Err(error) = recheck() else { return };
        match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound => {
                error!(height = id.height, %error, "a published witness is damaged on disk");
            }
            _ => _ = self.jobs.lock().rechecks.insert(id),
        }
    }

    fn write_body(&self, Write { commitment, chunks, .. }: Write) {
        // A copy from peers that replaces a damaged own one is own too.
        let announcement =
            self.find_own_announcement(commitment.compute_id(), (&commitment).into());
        // The failure is already reported, and peers still have the body.
        let _ = self.store_body(&commitment, &chunks, announcement.as_ref());
    }

    pub(crate) fn run_writer(&self) {
        let mut recheck_at = Instant::now();
        loop {
            let (mut jobs, now) = (self.jobs.lock(), Instant::now());
            let write_at = jobs.writes.front().map(|write| write.due_at);
            if let Some(entry) = jobs.removals.pop() {
                drop(jobs);
                self.cache.remove_file(&entry);
            } else if write_at.is_some_and(|at| jobs.is_closed || at <= now)
                && let Some(write) = jobs.pop_write()
            {
                drop(jobs);
                self.write_body(write);
            } else if jobs.is_closed {
                return;
            } else if recheck_at <= now && !jobs.rechecks.is_empty() {
                let ids = std::mem::take(&mut jobs.rechecks);
                drop(jobs);
                ids.into_iter().for_each(|id| self.recheck_body(id));
                recheck_at = Instant::now() + RECHECK_INTERVAL;
            } else {
                let recheck_at = (!jobs.rechecks.is_empty()).then_some(recheck_at);
                match write_at.into_iter().chain(recheck_at).min() {
                    Some(wake_at) => _ = self.writer_has_work.wait_until(&mut jobs, wake_at),
                    None => self.writer_has_work.wait(&mut jobs),
                }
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
