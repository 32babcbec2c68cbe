//! Detects a commit that neither succeeds nor fails, as on a frozen file system.
//!
//! The relay then accepts no commitment, and no failed write says why.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tracing::{error, info};

use super::Api;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// More than two blocks.
const STALL_DURATION_MIN: Duration = Duration::from_secs(5);

const WARNING: &str = "a write to data_directory does not finish, and no commitment is accepted \
                       until it does: check the disk";

impl Api {
    pub(super) fn get_stall_warning(&self) -> Option<String> {
        self.is_disk_stalled.load(Ordering::Relaxed).then(|| WARNING.to_owned())
    }
}

/// Waits for the queued records, for as long as the runtime runs. That causes no write of its own.
pub(super) async fn detect_stalls(api: Arc<Api>) {
    loop {
        sleep(PROBE_INTERVAL).await;
        let report_stall = |is_stalled| {
            api.is_disk_stalled.store(is_stalled, Ordering::Relaxed);
            if is_stalled {
                api.relay.metrics.record_storage_error();
            }
        };
        watch_commit(api.sync_records(), report_stall).await;
    }
}

/// Reports true for each `STALL_DURATION_MIN` that `commit` takes, and false when it ends.
async fn watch_commit(commit: impl Future, report_stall: impl Fn(bool)) {
    let (mut commit, mut is_stalled) = (pin!(commit), false);
    while timeout(STALL_DURATION_MIN, &mut commit).await.is_err() {
        if !std::mem::replace(&mut is_stalled, true) {
            error!("{WARNING}");
        }
        report_stall(true);
    }
    if is_stalled {
        info!("the stalled write to data_directory has finished");
    }
    report_stall(false);
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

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
