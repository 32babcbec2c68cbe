//! The threads that run jobs for the driver, and the choice of the jobs that they get.
//!
//! A hand-over costs two wake-ups and the processor's cache. So by default the driver runs every job
//! itself up to a rate that one core sustains easily, and threads start only when they get work.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::thread;

use crossbeam_channel::{Receiver, Sender, bounded};
use witness_os::threads::{spawn_thread, watch_call};
use witness_primitives::{MIB, TokenBucket};
use witness_protocol::Timestamp;

use super::jobs::{Completion, Job};

/// More threads would wait for the core, which has one.
const DEFAULT_THREADS_MAX: usize = 8;
/// The driver runs any further job itself, which delays its next reads.
const PENDING_JOBS_MAX: usize = crate::config::IO_THREADS_MAX;
/// A smaller job costs less than its hand-over.
const OFFLOADED_BYTES_MIN: usize = 32 << 10;

/// The bytes that the driver reads and writes itself: 1.6 Gbit/s each way, about a quarter of a core.
type InlineBudget = TokenBucket<{ 2 * MIB }, { 400 * MIB }>;

pub(super) struct IoThreads {
    thread_count: usize,
    thread_count_max: usize,
    /// `None` if the thread count is configured, and the threads get every job.
    inline_budget: Option<InlineBudget>,
    /// The jobs whose final completion has not been taken.
    pending_count: usize,
    jobs: (Sender<Job>, Receiver<Job>),
    /// An error is the panic of a job, which the driver may be waiting for.
    completions: (Sender<thread::Result<Completion>>, Receiver<thread::Result<Completion>>),
    wake_driver: Arc<dyn Fn() + Send + Sync>,
}

/// With two cores, the second is needed for the kernel, the API and the validator.
fn compute_default_count(core_count: usize) -> usize {
    if core_count <= 2 { 0 } else { DEFAULT_THREADS_MAX.min(core_count - 1) }
}

impl IoThreads {
    /// `configured_count` is `network.io_threads`. The default follows affinity and CPU quotas.
    pub(super) fn new(
        configured_count: Option<usize>,
        wake_driver: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        Self {
            thread_count: 0,
            thread_count_max: configured_count.unwrap_or(compute_default_count(core_count)),
            inline_budget: configured_count.is_none().then(InlineBudget::default),
            pending_count: 0,
            jobs: bounded(PENDING_JOBS_MAX),
            // A job reports at most two, so no thread waits to send one.
            completions: bounded(2 * PENDING_JOBS_MAX),
            wake_driver: Arc::new(wake_driver),
        }
    }

    /// Returns whether the next job, which has `get_len()` bytes, goes to [`Self::submit_job`].
    pub(super) fn admit_job(&mut self, now: Timestamp, get_len: impl FnOnce() -> usize) -> bool {
        if self.thread_count_max == 0 || self.pending_count == PENDING_JOBS_MAX {
            return false;
        }
        if let Some(budget) = &mut self.inline_budget {
            // Offloaded bytes are charged too, so that under load the driver serves only the core.
            let (len, balance) = (get_len(), budget.get_balance(now));
            budget.charge(now, balance.min(len as u64));
            if len < OFFLOADED_BYTES_MIN || len as u64 <= balance {
                return false;
            }
        }
        if self.pending_count >= self.thread_count && self.thread_count < self.thread_count_max {
            self.start_thread();
        }
        self.thread_count > 0
    }

    fn start_thread(&mut self) {
        let (jobs, completions) = (self.jobs.1.clone(), self.completions.0.clone());
        let wake_driver = self.wake_driver.clone();
        let report = move |completion: thread::Result<Completion>| {
            let is_urgent = completion.as_ref().map_or(true, Completion::is_urgent);
            // The receiver is gone if the driver has stopped.
            if completions.send(completion).is_ok() && is_urgent {
                wake_driver();
            }
        };
        let run_jobs = move || {
            let run_all = || jobs.iter().for_each(|job| job.run(|it| report(Ok(it))));
            if let Err(payload) = catch_unwind(AssertUnwindSafe(|| watch_call(run_all))) {
                report(Err(payload));
            }
        };
        match spawn_thread(&format!("io-{}", self.thread_count), run_jobs) {
            Ok(()) => self.thread_count += 1,
            Err(error) => {
                tracing::warn!(%error, self.thread_count, "cannot start another I/O thread");
                self.thread_count_max = self.thread_count;
            }
        }
    }

    pub(super) fn submit_job(&mut self, job: Job) {
        self.pending_count += 1;
        self.jobs.0.send(job).expect("self holds a receiver");
    }

    pub(super) fn has_pending_jobs(&self) -> bool {
        self.pending_count > 0
    }

    /// With `should_wait`, it returns `None` only if no job is pending.
    pub(super) fn take_completion(&mut self, should_wait: bool) -> Option<Completion> {
        let completion = match (self.has_pending_jobs(), should_wait) {
            (false, _) => return None,
            (true, false) => self.completions.1.try_recv().ok()?,
            (true, true) => self.completions.1.recv().expect("self holds a sender"),
        };
        let completion = completion.unwrap_or_else(|payload| resume_unwind(payload));
        self.pending_count -= usize::from(completion.is_final());
        Some(completion)
    }
}

#[cfg(test)]
mod tests {
    use witness_primitives::MILLISECOND_US;

    use super::*;

    /// Returns how many of 1,000 jobs of `len` bytes are offloaded, at one job every `interval_us`.
    fn count_offloaded(threads: &mut IoThreads, len: usize, interval_us: u64) -> usize {
        (0..1000).filter(|index| threads.admit_job(index * interval_us, || len)).count()
    }

    fn create_default_threads(core_count: usize) -> IoThreads {
        let thread_count_max = compute_default_count(core_count);
        IoThreads { thread_count_max, ..IoThreads::new(None, || {}) }
    }

    #[test]
    fn default_offloads_only_large_jobs_at_a_high_rate_on_more_than_two_cores() {
        for (core_count, len, interval_us, expected) in [
            (8, 256 << 10, MILLISECOND_US, 0..=0),
            (8, 256 << 10, 100, 980..=995),
            (8, 16 << 10, 10, 0..=0),
            (2, 256 << 10, 100, 0..=0),
        ] {
            let mut threads = create_default_threads(core_count);
            let count = count_offloaded(&mut threads, len, interval_us);
            assert!(expected.contains(&count), "{count} of {len} bytes every {interval_us} µs");
            assert_eq!(threads.thread_count, count.min(1));
        }
    }

    #[test]
    fn configured_threads_get_every_job_up_to_the_limit_of_pending_ones() {
        assert_eq!(count_offloaded(&mut IoThreads::new(Some(0), || {}), 1 << 20, 1), 0);
        let mut threads = IoThreads::new(Some(2), || {});
        while threads.admit_job(0, || 1) {
            threads.pending_count += 1;
        }
        assert_eq!((threads.pending_count, threads.thread_count), (PENDING_JOBS_MAX, 2));
    }
}
