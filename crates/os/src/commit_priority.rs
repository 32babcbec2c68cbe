//! Gives commits priority over the cache writes of their [`ThreadGroup`]. Another group may have another disk.
//!
//! An fsync waits for the writes that are ahead of it in the device's queue, and a block waits for
//! the fsync of its commitment. So the cache writer pauses during a commit and briefly after it,
//! when other relays on the same disk are committing the same block.

use std::time::{Duration, Instant};

use crate::threads::ThreadGroup;

const PAUSE_AFTER_COMMIT: Duration = Duration::from_millis(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Commits {
    running_count: usize,
    ended_at: Option<Instant>,
}

pub fn run_commit<T>(commit: impl FnOnce() -> T) -> T {
    let group = ThreadGroup::get_current();
    group.commits.lock().running_count += 1;
    let result = commit();
    let mut commits = group.commits.lock();
    commits.running_count -= 1;
    commits.ended_at = Some(Instant::now());
    result
}

/// Sleeps while commits have the disk, but only while `can_wait`, so that they cannot starve a write.
pub fn yield_to_commits(can_wait: impl Fn() -> bool) {
    let group = ThreadGroup::get_current();
    let is_disk_reserved = || {
        let Commits { running_count, ended_at } = *group.commits.lock();
        running_count > 0 || ended_at.is_some_and(|at| at.elapsed() < PAUSE_AFTER_COMMIT)
    };
    while is_disk_reserved() && can_wait() {
        std::thread::sleep(POLL_INTERVAL);
    }
}
