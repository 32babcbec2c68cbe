//! Runs time windows on several threads.
//!
//! A window ends when all *shards* have run, not when all threads have arrived. Any thread may claim
//! any shard, so a thread that the operating system has descheduled delays the others only while it
//! holds one. That keeps the run fast on an oversubscribed machine.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use super::lock;
use crate::time::{NEVER, Nanos};

/// The value of `window_end` that makes all threads return.
const FINISHED: Nanos = NEVER;
/// A waiting thread spins this many times, yields until `YIELD_COUNT`, and then sleeps.
const SPIN_COUNT: u32 = 200;
const YIELD_COUNT: u32 = 3_000;
const SLEEP_DURATION: Duration = Duration::from_micros(100);

/// Calls `run_shard(shard, window_end)` on every shard for each window within `times`. `run_shard`
/// returns the earliest time of any pending event that it knows, where the next window starts.
pub fn run_windows<S: Send>(
    shards: &mut [S],
    thread_count: usize,
    times: Range<Nanos>,
    lookahead: Nanos,
    run_shard: impl Fn(&mut S, Nanos) -> Nanos + Sync,
) {
    let get_window_end = |start: Nanos| {
        if start < times.end { (start + lookahead).min(times.end) } else { FINISHED }
    };
    if let [shard] = shards {
        let mut window_end = get_window_end(times.start);
        while window_end != FINISHED {
            window_end = get_window_end(run_shard(shard, window_end));
        }
        return;
    }

    let shards: Vec<_> = shards
        .iter_mut()
        .map(|shard| Claimable { claimed_end: AtomicU64::new(0), shard: Mutex::new(shard) })
        .collect();
    let window_end = AtomicU64::new(get_window_end(times.start));
    let progress = Progress {
        remaining_count: AtomicUsize::new(shards.len()),
        next_start: AtomicU64::new(NEVER),
    };
    let run_thread = |thread_index: usize| {
        let _finish_on_exit = FinishOnDrop(&window_end);
        // Each thread starts at its own shards, which are likely to be in its caches.
        let (later, first) = shards.split_at(thread_index * shards.len() / thread_count);
        let mut end = 0;
        loop {
            end = wait_for_change(&window_end, end);
            if end == FINISHED {
                return;
            }
            for claimable in first.iter().chain(later).filter(|shard| shard.try_claim(end)) {
                let next_time = run_shard(&mut lock(&claimable.shard), end);
                progress.next_start.fetch_min(next_time, SeqCst);
                if progress.remaining_count.fetch_sub(1, SeqCst) == 1 {
                    progress.remaining_count.store(shards.len(), SeqCst);
                    let next_start = progress.next_start.swap(NEVER, SeqCst);
                    window_end.fetch_max(get_window_end(next_start), SeqCst);
                    break;
                }
            }
        }
    };
    std::thread::scope(|scope| {
        for thread_index in 1..thread_count {
            scope.spawn(move || run_thread(thread_index));
        }
        run_thread(0);
    });
}

#[repr(align(128))]
struct Claimable<'a, S> {
    /// The end of the last window for which a thread claimed the shard. Window ends increase.
    claimed_end: AtomicU64,
    shard: Mutex<&'a mut S>,
}

impl<S> Claimable<'_, S> {
    fn try_claim(&self, window_end: Nanos) -> bool {
        self.claimed_end.load(SeqCst) < window_end
            && self.claimed_end.fetch_max(window_end, SeqCst) < window_end
    }
}

#[repr(align(128))]
struct Progress {
    remaining_count: AtomicUsize,
    next_start: AtomicU64,
}

/// Releases the other threads if this one panics while it holds a shard.
struct FinishOnDrop<'a>(&'a AtomicU64);

impl Drop for FinishOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(FINISHED, SeqCst);
    }
}

fn wait_for_change(value: &AtomicU64, previous: u64) -> u64 {
    let mut attempt_count = 0u32;
    loop {
        let current = value.load(SeqCst);
        if current != previous {
            return current;
        }
        match attempt_count {
            ..SPIN_COUNT => std::hint::spin_loop(),
            SPIN_COUNT..YIELD_COUNT => std::thread::yield_now(),
            _ => std::thread::sleep(SLEEP_DURATION),
        }
        attempt_count = attempt_count.saturating_add(1);
    }
}
