//! Detects a commit that neither succeeds nor fails, as on a frozen file system.
//!
//! The relay then accepts no commitment, and no failed write says why.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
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
        watch_commit(api.sync_records(), &api.is_disk_stalled).await;
    }
}

async fn watch_commit(commit: impl Future, is_stalled: &AtomicBool) {
    let mut commit = pin!(commit);
    if timeout(STALL_DURATION_MIN, &mut commit).await.is_err() {
        error!("{WARNING}");
        is_stalled.store(true, Ordering::Relaxed);
        commit.await;
        is_stalled.store(false, Ordering::Relaxed);
        info!("the stalled write to data_directory has finished");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reports_a_commit_only_while_it_is_overdue() {
        let is_stalled = AtomicBool::default();
        let mut watch = pin!(watch_commit(sleep(2 * STALL_DURATION_MIN), &is_stalled));
        for expected in [false, true, false] {
            let _ = timeout(STALL_DURATION_MIN * 3 / 4, &mut watch).await;
            assert_eq!(is_stalled.load(Ordering::Relaxed), expected);
        }
    }
}
