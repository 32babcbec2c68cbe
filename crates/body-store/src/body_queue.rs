//! The disk cache's work queues, and the reports of their results to the core.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tracing::{debug, warn};
use witness_commitment::{Announcement, Commitment, CommitmentId, VerifiedChunk};
use witness_os::commit_priority::CommitWait;
use witness_os::files::DISK_ADVICE;

use crate::deletion::Permit;
use crate::eviction::CacheError;
use crate::file_check::FileScan;
use crate::repair_queue::{RETRY_DELAY_MIN, RepairQueue};
use crate::retained_repair::{DOWNLOAD_INTERVAL, RETRY_DELAY_MAX};
use crate::scrub::Scrub;
use crate::{
    BodyCache, BodyHost, BodySource, DeletionReason, READ_RETRY_DELAY, Role, is_transient_error,
};

/// A body is written this long after it completes, when this node has forwarded it and its
/// validator has read it.
const WRITE_DELAY: Duration = Duration::from_millis(400);

/// The default limit on the unwritten bodies that have left the memory cache.
pub const QUEUED_BYTES_MAX: u64 = 128 << 20;

/// With more than this queued behind it, a write skips `WRITE_DELAY`, and waits less for commits.
const BACKLOG_BYTES: u64 = 32 << 20;

/// How often the writer looks for pinned bodies whose files were removed or truncated, and updates the
/// reserve.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Writes go first, so a slow disk would starve the repairs and the check. Once in each
/// `FILE_CHECK_INTERVAL`, those go first for this long.
const MAINTENANCE_DURATION: Duration = Duration::from_millis(100);

struct Write {
    commitment: Commitment,
    chunks: Vec<VerifiedChunk>,
    due_at: Instant,
    is_own: bool,
}

#[derive(Default)]
struct Jobs {
    writes: VecDeque<Write>,
    /// The body that the writer has taken from `writes`.
    running_write: Option<Commitment>,
    queued_bytes_max: u64,
    removals: Vec<Permit>,
    repairs: RepairQueue,
    retained_repairs: RepairQueue,
    /// The core bounds the chunks that it is loading.
    reads: VecDeque<(CommitmentId, u32)>,
    is_check_requested: bool,
    is_closed: bool,
}

fn is_backlog<'a>(writes: impl Iterator<Item = &'a Write>) -> bool {
    writes.map(|write| write.commitment.witness_len).sum::<u64>() > BACKLOG_BYTES
}

fn describe_write_error(error: &io::Error) -> String {
    match error.get_ref().is_some_and(|source| source.is::<CacheError>()) {
        true => format!("cannot store witnesses: {error}"),
        false => format!("cannot store witnesses: {error}: {DISK_ADVICE}"),
    }
}

pub struct BodyQueue {
    pub cache: BodyCache,
    pub(crate) host: Box<dyn BodyHost>,
    jobs: Mutex<Jobs>,
    writer_has_work: Condvar,
    reader_has_work: Condvar,
    last_error: Mutex<Option<String>>,
    /// The latest publish, if it was refused before its signature.
    pub(crate) refused_publish: Mutex<Option<Commitment>>,
    has_logged_space_warning: AtomicBool,
}

impl BodyQueue {
    pub fn new(mut cache: BodyCache, host: Box<dyn BodyHost>) -> Self {
        let mut jobs = Jobs { queued_bytes_max: QUEUED_BYTES_MAX, ..Jobs::default() };
        for id in std::mem::take(&mut cache.missing_own_ids) {
            jobs.repairs.schedule_retry(id, Duration::ZERO);
        }
        for id in cache.index.lock().get_suspects() {
            jobs.repairs.schedule_attempt(*id, Duration::ZERO);
        }
        Self {
            cache,
            host,
            jobs: Mutex::new(jobs),
            writer_has_work: Condvar::new(),
            reader_has_work: Condvar::new(),
            last_error: Mutex::new(None),
            refused_publish: Mutex::new(None),
            has_logged_space_warning: AtomicBool::new(false),
        }
    }

    pub fn queue_write(&self, commitment: Commitment, chunks: Vec<VerifiedChunk>) {
        let is_own = self.is_own(&commitment);
        if !self.cache.needs_body(&commitment, is_own) {
            return;
        }
        let mut jobs = self.jobs.lock();
        match jobs.writes.iter_mut().find(|write| write.commitment == commitment) {
            // After a second download, these are the chunks that the memory cache has.
            Some(write) => write.chunks = chunks,
            None => {
                let due_at = Instant::now() + WRITE_DELAY;
                jobs.writes.push_back(Write { commitment, chunks, due_at, is_own });
            }
        }
        self.update_commit_wait(&jobs);
        drop(jobs);
        self.writer_has_work.notify_one();
        self.limit_queued_bytes();
    }

    /// Returns true if more than `BACKLOG_BYTES` are queued behind the next write.
    pub fn has_write_backlog(&self) -> bool {
        is_backlog(self.jobs.lock().writes.iter().skip(1))
    }

    /// A block waits for the fsync of its commitment, so a cache write always yields to it, and is dropped
    /// on a saturated disk. A body that must be kept is dropped only if the disk is slower than the download.
    fn update_commit_wait(&self, jobs: &Jobs) {
        let must_keep_bodies = || {
            self.cache.has_retention
                || self.cache.index.lock().get_role() != Role::Cache
                || jobs.writes.iter().any(|write| write.is_own)
        };
        let wait = if is_backlog(jobs.writes.iter()) && must_keep_bodies() {
            CommitWait::Nothing
        } else if is_backlog(jobs.writes.iter().skip(1)) {
            CommitWait::RunningCommit
        } else {
            CommitWait::CommitsAndPause
        };
        *self.cache.commit_wait.lock() = wait;
    }

    /// Replaces [`QUEUED_BYTES_MAX`], and enforces the new limit.
    pub fn set_queued_bytes_max(&self, queued_bytes_max: u64) {
        self.jobs.lock().queued_bytes_max = queued_bytes_max;
        self.limit_queued_bytes();
    }

    /// Drops the oldest writes, own ones last, until the unwritten bodies outside the memory cache fit
    /// their limit. It keeps one of any size. Call it after each eviction from the memory cache.
    pub fn limit_queued_bytes(&self) {
        let jobs = self.jobs.lock();
        let (running_write, queued_bytes_max) = (jobs.running_write, jobs.queued_bytes_max);
        let (own, others): (Vec<_>, _) = jobs.writes.iter().partition(|write| write.is_own);
        let waiting = others.iter().chain(&own).map(|write| write.commitment);
        // The running write cannot be dropped, so it is the last.
        let mut queued = VecDeque::from_iter(waiting.chain(running_write));
        drop(jobs);
        let is_over_limit = |commitments: &VecDeque<Commitment>| {
            commitments.len() > 1
                && commitments.iter().map(|it| it.witness_len).sum::<u64>() > queued_bytes_max
        };
        if !is_over_limit(&queued) {
            return;
        }
        queued.retain(|it| {
            let id = it.compute_id();
            self.host.list_chunks_to_store(&id).is_none()
                && (running_write != Some(*it) || !self.cache.has_body(id))
        });
        while is_over_limit(&queued)
            && let Some(skipped) = queued.pop_front()
        {
            let mut jobs = self.jobs.lock();
            if let Some(index) = jobs.writes.iter().position(|write| write.commitment == skipped) {
                jobs.writes.remove(index);
                jobs.repairs.schedule_retry(skipped.compute_id(), Duration::ZERO);
                self.record_write_error(&skipped, &io::Error::other("the disk is too slow"));
            }
        }
    }

    /// Checks after `delay` that each of these bodies is on disk, and restores it if it is not.
    pub fn queue_repairs(&self, ids: impl IntoIterator<Item = CommitmentId>, delay: Duration) {
        let mut jobs = self.jobs.lock();
        ids.into_iter().for_each(|id| jobs.repairs.schedule_attempt(id, delay));
        self.writer_has_work.notify_one();
    }

    /// Makes the writer check the pinned files, update the markers and apply the cap without delay.
    pub fn request_file_check(&self) {
        self.jobs.lock().is_check_requested = true;
        self.writer_has_work.notify_one();
    }

    pub(crate) fn pause_repairs(&self) {
        self.jobs.lock().repairs.pause_attempts(RETRY_DELAY_MIN);
    }

    /// Only the writer calls it. A body that is already queued keeps its delay.
    pub(crate) fn queue_retained_repairs(&self, ids: impl IntoIterator<Item = CommitmentId>) {
        let repairs = &mut self.jobs.lock().retained_repairs;
        for id in ids {
            if !repairs.has_attempt(id) {
                repairs.schedule_attempt(id, Duration::ZERO);
            }
        }
    }

    /// Returns a warning while retained bodies have no file.
    pub fn get_retention_warning(&self) -> Option<String> {
        let jobs = self.jobs.lock();
        let mut ids = jobs.retained_repairs.list_ids();
        let (body_count, lowest_id) = (ids.len(), ids.next()?);
        Some(format!(
            "witnesses within storage.retention_blocks have no file ({body_count}, from height {}): the \
             relay fetches them while the disk keeps up; if no peer has them, import them",
            lowest_id.height
        ))
    }

    /// Deletes a body that the core no longer counts as stored, or else reports that it still is.
    pub fn queue_removal(&self, id: CommitmentId, reason: DeletionReason) {
        self.update_finality();
        let permit = self.cache.index.lock().take_entry(id, reason);
        match permit {
            Some(permit) => self.jobs.lock().removals.push(permit),
            None => self.report_state(id),
        }
        self.writer_has_work.notify_one();
    }

    /// Tells the core what the index has for `id`. Another thread may change that, and report it first.
    pub(crate) fn report_state(&self, id: CommitmentId) {
        let get_state = || {
            let index = self.cache.index.lock();
            index.get_entry(id).map(|_| index.is_suspect(id))
        };
        loop {
            let is_suspect = get_state();
            match is_suspect {
                Some(false) => self.host.report_stored_body(id),
                Some(true) => self.host.report_unreadable_body(id),
                None => self.host.report_lost_body(id),
            }
            if get_state() == is_suspect {
                return;
            }
        }
    }

    pub fn queue_read(&self, id: CommitmentId, index: u32) {
        self.jobs.lock().reads.push_back((id, index));
        self.reader_has_work.notify_one();
    }

    /// Makes the writer finish its queue without delay, and both threads return.
    pub fn close(&self) {
        self.jobs.lock().is_closed = true;
        self.writer_has_work.notify_one();
        self.reader_has_work.notify_one();
    }

    /// Returns why the latest write failed, if it did, and what to do.
    pub fn get_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    pub(crate) fn restore_directory(&self) -> io::Result<()> {
        if self.cache.restore_directory()? {
            let ids = Vec::from_iter(self.cache.index.lock().list_ids());
            self.report_missing_files(&ids);
        }
        // A full disk must still reach the code that frees space. Each later call tries again.
        _ = self.cache.write_archive_marker();
        Ok(())
    }

    /// Returns false if no file of `ids` is missing.
    pub(crate) fn report_missing_files(&self, ids: &[CommitmentId]) -> bool {
        let ids = self.cache.remove_missing_entries(ids);
        ids.iter().for_each(|id| self.report_state(*id));
        self.queue_repairs(ids.iter().copied(), Duration::ZERO);
        !ids.is_empty()
    }

    /// Logs and counts `error`, and returns the warning that `status` now shows.
    pub(crate) fn record_write_error(&self, commitment: &Commitment, error: &io::Error) -> String {
        warn!(height = commitment.height, %error, "cannot store a witness");
        self.host.record_storage_error();
        self.last_error.lock().insert(describe_write_error(error)).clone()
    }

    /// Stores a body on the calling thread, and reports the result and the evictions to the core.
    /// An own body comes with its `announcement`.
    pub fn store_body(
        &self,
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
        announcement: Option<&Announcement>,
        source: BodySource,
    ) -> io::Result<()> {
        self.update_finality();
        let (id, is_own) = (commitment.compute_id(), announcement.is_some());
        let trailer = announcement.copied().or_else(|| Some(*self.host.find_announcement(&id)?));
        let report_loss = |id| self.report_state(id);
        let result = self.restore_directory().and_then(|()| {
            self.cache.store_body(commitment, chunks, trailer.as_ref(), is_own, source, report_loss)
        });
        match &result {
            Ok(()) => {
                *self.last_error.lock() = None;
                self.jobs.lock().retained_repairs.cancel_attempt(id);
            }
            Err(error) => _ = self.record_write_error(commitment, error),
        }
        // A failed write leaves an earlier copy in place.
        self.report_state(id);
        if is_own {
            self.update_reserve();
        }
        result
    }

    /// Stores a body from peers. Returns false if it should be on disk and is not.
    pub(crate) fn write_body(&self, commitment: &Commitment, chunks: &[VerifiedChunk]) -> bool {
        let (id, is_own) = (commitment.compute_id(), self.is_own(commitment));
        let reservation =
            is_own.then(|| self.reserve_space(commitment, BodySource::Peers).ok()).flatten();
        let announcement = (reservation.as_ref()).and_then(|_| self.host.find_announcement(&id));
        if !self.cache.needs_body(commitment, announcement.is_some()) {
            return !self.cache.needs_body(commitment, is_own);
        }
        self.store_body(commitment, chunks, announcement.as_deref(), BodySource::Peers).is_ok()
            && is_own == announcement.is_some()
    }

    /// Logs the space warning when it begins.
    fn update_reserve(&self) {
        self.cache.update_reserve();
        let warning = self.get_space_warning();
        if !self.has_logged_space_warning.swap(warning.is_some(), Ordering::Relaxed) {
            warning.inspect(|warning| warn!("{warning}"));
        }
    }

    fn update_markers(&self) {
        self.update_finality();
        if let Err(error) = self.cache.write_archive_marker().and(self.cache.update_final_marker())
        {
            debug!(%error, "cannot write a marker");
        }
    }

    pub fn run_writer(&self) {
        let mut check_at = Instant::now() + FILE_CHECK_INTERVAL;
        let (mut scan, mut scrub) = (FileScan::default(), Scrub::default());
        let mut maintenance_at: Option<Instant> = None;
        let mut has_listed_missing_bodies = false;
        loop {
            let (mut jobs, now) = (self.jobs.lock(), Instant::now());
            let write_at = jobs.writes.front().map(|write| write.due_at);
            let has_maintenance = maintenance_at.is_some_and(|at| now < at + MAINTENANCE_DURATION)
                && (check_at <= now || jobs.repairs.get_due_time().is_some_and(|at| at <= now));
            let is_write_due =
                write_at.is_some_and(|at| at <= now) || is_backlog(jobs.writes.iter().skip(1));
            // Behind a backlog, a download would only cause another dropped write.
            let download_at =
                (jobs.retained_repairs.get_due_time()).filter(|_| !is_backlog(jobs.writes.iter()));
            if let Some(permit) = jobs.removals.pop() {
                drop(jobs);
                permit.delete_file(&self.cache.directory);
            } else if (jobs.is_closed || (is_write_due && !has_maintenance))
                && let Some(write) = jobs.writes.pop_front()
            {
                jobs.running_write = Some(write.commitment);
                drop(jobs);
                self.update_finality();
                self.update_commit_wait(&self.jobs.lock());
                if !self.cache.would_evict_later_body(&write.commitment)
                    && !self.write_body(&write.commitment, &write.chunks)
                {
                    let id = write.commitment.compute_id();
                    self.jobs.lock().repairs.schedule_retry(id, Duration::ZERO);
                }
                self.jobs.lock().running_write = None;
                if maintenance_at.is_none_or(|at| at.elapsed() >= FILE_CHECK_INTERVAL) {
                    maintenance_at = Some(Instant::now());
                }
            } else if jobs.is_closed {
                drop(jobs);
                return self.update_markers();
            } else if let Some((id, delay)) = jobs.repairs.pop_due(now) {
                drop(jobs);
                if !self.repair_body(id) {
                    self.jobs.lock().repairs.schedule_retry(id, delay);
                }
            } else if std::mem::take(&mut jobs.is_check_requested) || check_at <= now {
                drop(jobs);
                self.cache.list_pinned_ids().into_iter().for_each(|id| _ = self.check_file(id));
                self.update_markers();
                self.cache.remove_excess_bodies(|id| self.report_state(id));
                _ = self.cache.grow_store_reserve();
                if self.has_publish_write_error() {
                    _ = self.restore_directory();
                }
                self.update_reserve();
                has_listed_missing_bodies =
                    has_listed_missing_bodies || self.queue_missing_retained_bodies();
                check_at = Instant::now() + FILE_CHECK_INTERVAL;
            } else if download_at.is_some()
                && let Some((id, delay)) = jobs.retained_repairs.pop_due(now)
            {
                drop(jobs);
                if let Some(pause) = self.repair_retained_body(id) {
                    let repairs = &mut self.jobs.lock().retained_repairs;
                    repairs.pause_attempts(pause);
                    let delay = (2 * delay).clamp(DOWNLOAD_INTERVAL, RETRY_DELAY_MAX);
                    repairs.schedule_attempt(id, delay);
                }
            } else if scan.due_at <= now {
                drop(jobs);
                self.advance_scan(&mut scan);
            } else if scrub.due_at <= now {
                drop(jobs);
                self.advance_scrub(&mut scrub);
            } else {
                let due_times = write_at.into_iter().chain(jobs.repairs.get_due_time());
                let due_times = due_times.chain(download_at).chain([scan.due_at, scrub.due_at]);
                self.writer_has_work.wait_until(&mut jobs, due_times.fold(check_at, Instant::min));
            }
        }
    }

    pub fn run_reader(&self) {
        loop {
            let mut jobs = self.jobs.lock();
            self.reader_has_work
                .wait_while(&mut jobs, |jobs| jobs.reads.is_empty() && !jobs.is_closed);
            let Some((id, index)) = jobs.reads.pop_front() else { return };
            drop(jobs);
            let chunk = self.cache.open_body(id).and_then(|reader| reader.read_chunk(index));
            match chunk.inspect_err(|error| debug!(%id, index, %error, "cannot load a chunk")) {
                // Every other read would fail too, so one pause serves all of them.
                Err(error) if is_transient_error(&error) => {
                    let mut jobs = self.jobs.lock();
                    jobs.reads.push_back((id, index));
                    let is_open = |jobs: &mut Jobs| !jobs.is_closed;
                    self.reader_has_work.wait_while_for(&mut jobs, is_open, READ_RETRY_DELAY);
                    if jobs.is_closed {
                        return;
                    }
                }
                chunk => self.host.report_loaded_chunk(id, index, chunk.ok()),
            }
        }
    }
}
