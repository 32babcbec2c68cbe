//! Decides which shard may run how far, on several threads.
//!
//! There is no barrier. Each shard has a clock, and may run up to the earliest time at which an event
//! from another shard could still arrive. Distant regions therefore drift tens of milliseconds apart.
//! Any thread may run any shard, so a thread that the operating system has descheduled delays the
//! others only while it holds a shard, and only the shards near that one at first.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use crate::time::Nanos;

/// A thread without a runnable shard yields `YIELD_COUNT` times, and then sleeps between attempts.
const YIELD_COUNT: u32 = 100;
const SLEEP_DURATION: Duration = Duration::from_micros(50);

/// The minimum delays between shards.
pub struct Lookaheads {
    /// For each destination shard, every other shard with its delay, the nearest first.
    pub sources: Vec<Vec<(usize, Nanos)>>,
    /// The minimum delay between any two nodes. Windows are aligned to its multiples.
    pub window_len: Nanos,
}

/// Aligned so that two clocks never share a cache line.
#[repr(align(128))]
struct Clock(AtomicU64);

struct Scheduler<'a, S> {
    shards: Vec<Mutex<&'a mut S>>,
    /// A shard has run all events before its clock, and has delivered what they sent.
    clocks: Vec<Clock>,
    lookaheads: &'a Lookaheads,
    end: Nanos,
    has_panicked: AtomicBool,
}

/// Calls `run_window` on every shard for each window within `times`.
pub fn run_shards<S: Send>(
    shards: &mut [S],
    lookaheads: &Lookaheads,
    thread_count: usize,
    times: Range<Nanos>,
    run_window: impl Fn(&mut S, Range<Nanos>) + Sync,
) {
    let shard_count = shards.len();
    let scheduler = Scheduler {
        shards: shards.iter_mut().map(Mutex::new).collect(),
        clocks: (0..shard_count).map(|_| Clock(AtomicU64::new(times.start))).collect(),
        lookaheads,
        end: times.end,
        has_panicked: AtomicBool::new(false),
    };
    let run_thread = |thread_index: usize| {
        scheduler.run_thread(thread_index * shard_count / thread_count, &run_window);
    };
    std::thread::scope(|scope| {
        for thread_index in 1..thread_count {
            scope.spawn(move || run_thread(thread_index));
        }
        run_thread(0);
    });
}

impl<S> Scheduler<'_, S> {
    /// Prefers the shards from `home_index` on, whose state is likely to be in this core's caches.
    fn run_thread(&self, home_index: usize, run_window: &impl Fn(&mut S, Range<Nanos>)) {
        let _guard = PanicGuard(&self.has_panicked);
        let mut attempt_count = 0;
        while !self.has_panicked.load(Relaxed) {
            let mut indexes = (home_index..self.shards.len()).chain(0..home_index);
            if indexes.any(|index| self.try_run_shard(index, run_window)) {
                attempt_count = 0;
            } else if (0..self.shards.len()).all(|index| self.get_clock(index) == self.end) {
                return;
            } else if attempt_count < YIELD_COUNT {
                attempt_count += 1;
                std::thread::yield_now();
            } else {
                std::thread::sleep(SLEEP_DURATION);
            }
        }
    }

    /// Runs the shard as far as it is safe. Returns false if it cannot advance or is running.
    fn try_run_shard(&self, index: usize, run_window: &impl Fn(&mut S, Range<Nanos>)) -> bool {
        let Some(safe_time) = self.find_safe_time(index) else { return false };
        let Ok(mut shard) = self.shards[index].try_lock() else { return false };
        let window_len = self.lookaheads.window_len;
        let mut start = self.get_clock(index);
        while start < safe_time {
            let end = safe_time.min((start / window_len + 1) * window_len);
            run_window(&mut shard, start..end);
            self.clocks[index].0.store(end, Release);
            start = end;
        }
        true
    }

    /// Returns the time before which the shard has received every event, if that is after its clock.
    fn find_safe_time(&self, index: usize) -> Option<Nanos> {
        let (clock, window_len) = (self.get_clock(index), self.lookaheads.window_len);
        let mut safe_time = Some(self.end).filter(|&end| end > clock)?;
        for &(source, delay) in &self.lookaheads.sources[index] {
            let arrival = self.get_clock(source) + delay;
            if arrival < safe_time {
                safe_time = Some(arrival - arrival % window_len).filter(|&time| time > clock)?;
            }
        }
        Some(safe_time)
    }

    fn get_clock(&self, index: usize) -> Nanos {
        self.clocks[index].0.load(Acquire)
    }
}

/// Stops the other threads if this one panics, because its shard will never advance.
struct PanicGuard<'a>(&'a AtomicBool);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_or(std::thread::panicking(), Relaxed);
    }
}
