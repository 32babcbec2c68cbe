//! Detects a commit, or a write of a publish, that neither succeeds nor fails, as on a frozen file system.
//!
//! The relay then accepts no commitment, and no failed write says why.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tracing::{error, info};

use super::Api;
use crate::panics::spawn_task;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// More than two blocks.
pub(super) const STALL_DURATION_MIN: Duration = Duration::from_secs(5);

const WARNING: &str = "a write to data_directory does not finish, and commitments or publishes \
                       wait for it: check the disk";

impl Api {
    pub(super) fn has_stalled_write(&self) -> bool {
        self.stalled_write_count.load(Ordering::Relaxed) > 0
    }

    pub(super) fn get_stall_warning(&self) -> Option<String> {
        self.has_stalled_write().then(|| WARNING.to_owned())
    }

    /// Runs `write` to its end, also if the caller is cancelled, and reports it while it is overdue.
    pub(super) async fn watch_write<T: Send + 'static>(
        self: &Arc<Self>,
        write: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (api, was_stalled) = (self.clone(), AtomicBool::new(false));
        let report_stall = move |is_stalled| {
            match (was_stalled.swap(is_stalled, Ordering::Relaxed), is_stalled) {
                (false, true) => _ = api.stalled_write_count.fetch_add(1, Ordering::Relaxed),
                (true, false) => _ = api.stalled_write_count.fetch_sub(1, Ordering::Relaxed),
                _ => {}
            }
            if is_stalled {
                api.relay.metrics.record_storage_error();
            }
        };
        spawn_task(watch_commit(write, report_stall)).await.expect("a write panicked")
    }
}

/// Waits for the queued records, for as long as the runtime runs. That causes no write of its own.
pub(super) async fn detect_stalls(api: Arc<Api>) {
    loop {
        sleep(PROBE_INTERVAL).await;
        let task_api = api.clone();
        _ = api.watch_write(async move { task_api.sync_records().await }).await;
    }
}

/// Reports true for each `STALL_DURATION_MIN` that `commit` takes, and false when it ends.
async fn watch_commit<T>(commit: impl Future<Output = T>, report_stall: impl Fn(bool)) -> T {
    let (mut commit, mut is_stalled) = (pin!(commit), false);
    let output = loop {
        if let Ok(output) = timeout(STALL_DURATION_MIN, &mut commit).await {
            break output;
        }
        if !std::mem::replace(&mut is_stalled, true) {
            error!("{WARNING}");
        }
        report_stall(true);
    };
    if is_stalled {
        info!("the stalled write to data_directory has finished");
    }
    report_stall(false);
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reports_a_commit_only_while_it_is_overdue() {
        let is_stalled = AtomicBool::default();
        let report_stall = |value| is_stalled.store(value, Ordering::Relaxed);
        let mut watch = pin!(watch_commit(sleep(2 * STALL_DURATION_MIN), report_stall));
        for expected in [false, true, false] {
            let _ = timeout(STALL_DURATION_MIN * 3 / 4, &mut watch).await;
            assert_eq!(is_stalled.load(Ordering::Relaxed), expected);
        }
    }
}
