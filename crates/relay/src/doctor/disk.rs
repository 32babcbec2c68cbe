//! Measures the disk of `data_directory` with an unnamed file, between two blocks.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};

use super::Outcome::*;
use super::{Check, Finding, LocalRelay, Workload};
use crate::panics::spawn_blocking;

const SMALL_WRITE_LEN: usize = 4 << 10;
const SMALL_WRITE_COUNT: usize = 5;
/// A write is twice as long as the previous one, until it takes `WRITE_DURATION_MAX` beyond the
/// fsync's latency. A relay's commitment waits for one write at most.
const WRITE_DURATION_MAX: Duration = Duration::from_millis(20);
const WRITE_LEN_MAX: usize = 8 << 20;
/// The writes of the final length, whose median gives the rate.
const LARGE_WRITE_COUNT: usize = 7;
/// All writes, and as much again for the relay.
const FREE_BYTES_MIN: u64 = 2 * (LARGE_WRITE_COUNT as u64 + 2) * WRITE_LEN_MAX as u64;
/// Every block's delivery waits for one fsync.
const FSYNC_DURATION_MAX: Duration = Duration::from_millis(100);
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) async fn check_disk(path: &Path, relay: &mut LocalRelay, workload: Workload) -> Finding {
    // A start creates the directory.
    let directory = path.ancestors().find(|path| path.exists()).unwrap_or(Path::new("."));
    measure_disk(directory, relay, workload).await.unwrap_or_else(|finding| finding)
}

async fn measure_disk(
    directory: &Path,
    relay: &mut LocalRelay,
    workload: Workload,
) -> Result<Finding, Finding> {
    let report_failure = |problem| {
        let fix = "put data_directory on a working local SSD";
        Check::Disk.build_finding(Failed, format!("{}: {problem}: {fix}", directory.display()))
    };
    let report_error = |error: io::Error| report_failure(format!("cannot write ({error})"));
    let space = rustix::fs::statvfs(directory).map_err(|error| report_error(error.into()))?;
    let free_bytes = space.f_bavail * space.f_frsize;
    if free_bytes < FREE_BYTES_MIN {
        let message = format!(
            "the measurement needs {} MiB, and {} has {} MiB free: add space, or lower \
             storage.disk_cache_mib",
            FREE_BYTES_MIN >> 20,
            directory.display(),
            free_bytes >> 20
        );
        return Err(Check::Disk.build_finding(Skipped, message));
    }
    let file = Arc::new(tempfile::tempfile_in(directory).map_err(report_error)?);
    // Random bytes, because a file system may compress them.
    let mut bytes = vec![0; WRITE_LEN_MAX];
    rand::fill(&mut bytes[..]);
    let bytes = bytes::Bytes::from(bytes);
    let mut measure_median = async |len: usize, count: usize| {
        let mut durations = Vec::new();
        for _ in 0..count {
            wait_until_idle(relay)
                .await
                .map_err(|reason| Check::Disk.build_finding(Skipped, reason))?;
            let (file, bytes) = (file.clone(), bytes.slice(..len));
            let write = timeout(WRITE_TIMEOUT, spawn_blocking(move || time_write(&file, &bytes)));
            let Ok(Ok(result)) = write.await else {
                return Err(report_failure(format!("a write takes over {WRITE_TIMEOUT:?}")));
            };
            durations.push(result.map_err(report_error)?);
        }
        durations.sort();
        Ok(durations[count / 2])
    };
    let fsync_duration = measure_median(SMALL_WRITE_LEN, SMALL_WRITE_COUNT).await?;
    let mut len = 64 * SMALL_WRITE_LEN;
    while len < WRITE_LEN_MAX && measure_median(len, 1).await? < fsync_duration + WRITE_DURATION_MAX
    {
        len *= 2;
    }
    let duration = measure_median(len, LARGE_WRITE_COUNT).await?;
    // A witness needs one fsync, not one for each of these writes.
    let transfer_duration = duration.saturating_sub(fsync_duration).max(duration / 2);
    let [measured_mib, required_mib] =
        [len as f64 / transfer_duration.as_secs_f64(), workload.get_bytes_per_s()]
            .map(|bytes_per_s| bytes_per_s / f64::from(1 << 20));
    let figures = format!(
        "writes reach {measured_mib:.0} MiB/s (at least {required_mib:.0} needed), an fsync takes \
         {:.1} ms (at most {}), and {} MiB are free",
        fsync_duration.as_secs_f64() * 1000.0,
        FSYNC_DURATION_MAX.as_millis(),
        free_bytes >> 20
    );
    let is_fit = measured_mib >= required_mib && fsync_duration <= FSYNC_DURATION_MAX;
    Ok(if is_fit { Check::Disk.build_finding(Passed, figures) } else { report_failure(figures) })
}

fn time_write(mut file: &File, bytes: &[u8]) -> io::Result<Duration> {
    let started_at = Instant::now();
    file.write_all(bytes)?;
    file.sync_data()?;
    Ok(started_at.elapsed())
}

async fn wait_until_idle(relay: &mut LocalRelay) -> Result<(), String> {
    let started_at = Instant::now();
    while !relay.check_idle().await? {
        if started_at.elapsed() > IDLE_TIMEOUT {
            return Err("the relay transfers witnesses without a gap: stop it, or try again when \
                        it has caught up"
                .to_owned());
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
