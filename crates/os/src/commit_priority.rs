//! Gives commits priority over the cache writes of their [`ThreadGroup`]. Another group may have another disk.
//!
//! An fsync waits for the writes that are ahead of it in the device's queue, and a block waits for
//! the fsync of its commitment. So the cache writer pauses during a commit and briefly after it,
//! when other relays on the same disk are committing the same block.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::threads::ThreadGroup;

const PAUSE_AFTER_COMMIT: Duration = Duration::from_millis(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a write waits for before its next batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitWait {
    /// Every commit, and `PAUSE_AFTER_COMMIT`.
    CommitsAndPause,
    /// Only the commit that is running, so consecutive commits admit one batch each.
    RunningCommit,
    Nothing,
}

#[derive(Default)]
struct CommitState {
    running_count: usize,
    ended_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Commits {
    state: Mutex<CommitState>,
    ended: Condvar,
}

pub fn run_commit<T>(commit: impl FnOnce() -> T) -> T {
    let group = ThreadGroup::get_current();
    group.commits.state.lock().running_count += 1;
    let result = commit();
    let mut state = group.commits.state.lock();
    state.running_count -= 1;
    state.ended_at = Some(Instant::now());
    group.commits.ended.notify_all();
    result
}

/// Sleeps while commits have the disk. `get_wait` is polled, so that the caller can end the wait.
pub fn yield_to_commits(get_wait: impl Fn() -> CommitWait) {
    let group = ThreadGroup::get_current();
    let previous_ended_at = group.commits.state.lock().ended_at;
    loop {
        let wait = get_wait();
        let mut state = group.commits.state.lock();
        let CommitState { running_count, ended_at } = *state;
        let is_disk_reserved = match wait {
            CommitWait::CommitsAndPause => {
                running_count > 0 || ended_at.is_some_and(|at| at.elapsed() < PAUSE_AFTER_COMMIT)
            }
            CommitWait::RunningCommit => running_count > 0 && ended_at == previous_ended_at,
            CommitWait::Nothing => false,
        };
        if !is_disk_reserved {
            return;
        }
        group.commits.ended.wait_for(&mut state, POLL_INTERVAL);
    }
}
