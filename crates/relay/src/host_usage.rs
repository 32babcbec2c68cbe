//! Samples the kernel's CPU accounting on a thread of its own, for the timelines.
//!
//! Sampling is periodic, because a sample that a block's arrival triggers would itself wait for a core.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use procfs::process::Schedstat;
use procfs::{CurrentSI, FromRead, KernelStats};
use rustix::time::{ClockId, clock_gettime};
use witness_os::threads::{ThreadGroup, spawn_thread};
use witness_primitives::SECOND_US;
use witness_protocol::{HostUsage, Timestamp};

use crate::cgroups::{list_cgroup_directories, read_cpu_quota};
use crate::engine_handle::Clock;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// 512 s, for which timelines are kept at least.
const SAMPLES_MAX: usize = 5120;
/// Every value that is sampled lies within the first few hundred bytes of its file.
const READ_BYTES_MAX: usize = 1024;

/// Totals since the start, oldest first.
#[derive(Default)]
pub(crate) struct HostSamples(Mutex<VecDeque<(Timestamp, HostUsage)>>);

impl HostSamples {
    /// Samples until the group of the calling thread stops. That thread is the event loop that is measured.
    pub(crate) fn start_sampling(self: &Arc<Self>, clock: Clock) -> std::io::Result<()> {
        let Some(files) = UsageFiles::open() else {
            tracing::debug!("/proc is not readable, so timelines have no host usage");
            return Ok(());
        };
        let samples = self.clone();
        let sample_periodically = move || {
            loop {
                if let Some(totals) = files.read_totals() {
                    samples.add_sample(clock.get_time(), totals);
                }
                if !ThreadGroup::get_current().sleep_unless_stopping(SAMPLE_INTERVAL) {
                    return;
                }
            }
        };
        spawn_thread("host-usage", sample_periodically)
    }

    fn add_sample(&self, time: Timestamp, totals: HostUsage) {
        let mut samples = self.0.lock();
        if samples.len() == SAMPLES_MAX {
            samples.pop_front();
        }
        samples.push_back((time, totals));
    }

    /// Returns the usage from the last sample before `times` to the first one after it, or else to
    /// the latest one.
    pub(crate) fn measure_usage(&self, times: RangeInclusive<Timestamp>) -> Option<HostUsage> {
        let samples = self.0.lock();
        let start_index = samples.partition_point(|it| it.0 <= *times.start()).checked_sub(1)?;
        let end_index = samples.partition_point(|it| it.0 < *times.end()).min(samples.len() - 1);
        let ((started_at, start), (ended_at, end)) = (samples[start_index], samples[end_index]);
        let subtract = |end: Option<u64>, start: Option<u64>| Some(end?.saturating_sub(start?));
        (start_index < end_index).then(|| HostUsage {
            duration_us: ended_at - started_at,
            cpu_us: end.cpu_us.saturating_sub(start.cpu_us),
            loop_cpu_us: subtract(end.loop_cpu_us, start.loop_cpu_us),
            run_queue_us: subtract(end.run_queue_us, start.run_queue_us),
            steal_us: end.steal_us.saturating_sub(start.steal_us),
            throttled_us: subtract(end.throttled_us, start.throttled_us),
        })
    }
}

/// The kernel's accounting files. They stay open, so that a sample costs one system call for each.
struct UsageFiles {
    kernel_stat: File,
    core_count: u64,
    /// A kernel without CONFIG_SCHED_INFO has no such file.
    loop_schedstat: Option<File>,
    cgroup_stat: Option<File>,
}

impl UsageFiles {
    /// The calling thread is the event loop that is measured.
    fn open() -> Option<Self> {
        let mut cgroups = list_cgroup_directories("cpu").into_iter().flatten();
        let cgroup = cgroups.find(|directory| read_cpu_quota(directory).is_some());
        Some(Self {
            kernel_stat: File::open("/proc/stat").ok()?,
            core_count: KernelStats::current().ok()?.cpu_time.len().max(1) as u64,
            loop_schedstat: File::open("/proc/thread-self/schedstat").ok(),
            cgroup_stat: cgroup.and_then(|path| File::open(path.join("cpu.stat")).ok()),
        })
    }

    fn read_totals(&self) -> Option<HostUsage> {
        let steal_ticks = parse_file(&self.kernel_stat, parse_steal_ticks)?;
        let schedstat = self.loop_schedstat.as_ref();
        let schedstat = schedstat
            .and_then(|it| parse_file(it, |text| Schedstat::from_read(text.as_bytes()).ok()));
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?;
        Some(HostUsage {
            duration_us: 0,
            cpu_us: cpu_time.as_micros() as u64,
            loop_cpu_us: schedstat.as_ref().map(|it| it.sum_exec_runtime / 1000),
            run_queue_us: schedstat.as_ref().map(|it| it.run_delay / 1000),
            steal_us: steal_ticks * (SECOND_US / procfs::ticks_per_second()) / self.core_count,
            throttled_us: self
                .cgroup_stat
                .as_ref()
                .and_then(|it| parse_file(it, parse_throttled_us)),
        })
    }
}

/// Parses the first `READ_BYTES_MAX` bytes. The kernel generates the file anew for a read at offset 0.
fn parse_file<T>(file: &File, parse: impl FnOnce(&str) -> Option<T>) -> Option<T> {
    let mut buffer = [0; READ_BYTES_MAX];
    let len = file.read_at(&mut buffer, 0).ok()?;
    parse(str::from_utf8(&buffer[..len]).ok()?)
}

/// Reads the sum of all cores, in the first line of `/proc/stat`. `KernelStats` would parse every line.
fn parse_steal_ticks(kernel_stat: &str) -> Option<u64> {
    kernel_stat.lines().next()?.split_ascii_whitespace().nth(8)?.parse().ok()
}

/// Reads the `cpu.stat` of either version. Version 1 counts nanoseconds.
fn parse_throttled_us(cpu_stat: &str) -> Option<u64> {
    cpu_stat.lines().find_map(|line| match line.split_once(' ')? {
        ("throttled_usec", value) => value.parse().ok(),
        ("throttled_time", value) => Some(value.parse::<u64>().ok()? / 1000),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measures_between_the_enclosing_samples() {
        let samples = HostSamples::default();
        for time in [100, 200, 300, 400] {
            samples.add_sample(time, HostUsage { steal_us: time * time, ..Default::default() });
        }
        let measure = |times| samples.measure_usage(times).map(|it| (it.duration_us, it.steal_us));
        assert_eq!(measure(150..=250), Some((200, 80_000)));
        assert_eq!(measure(350..=Timestamp::MAX), Some((100, 70_000)));
        assert_eq!([measure(50..=250), measure(450..=460)], [None, None]);
    }

    #[test]
    fn open_files_give_current_totals_of_the_thread_that_opened_them() {
        let read_thread_us = || {
            Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap().as_micros() as u64
        };
        let read_steal_us = || {
            let kernel = KernelStats::current().unwrap();
            kernel.total.steal_ms().unwrap() * 1000 / kernel.cpu_time.len() as u64
        };
        let files = UsageFiles::open().unwrap();
        for expected_us in [20_000, 40_000] {
            while read_thread_us() < expected_us {}
            let steal_us_min = read_steal_us();
            let totals =
                std::thread::scope(|it| it.spawn(|| files.read_totals()).join().unwrap().unwrap());
            assert!((steal_us_min..=read_steal_us()).contains(&totals.steal_us), "{totals:?}");
            assert!(totals.loop_cpu_us.is_none_or(|it| it >= expected_us), "{totals:?}");
            assert_eq!(totals.loop_cpu_us.is_some(), files.loop_schedstat.is_some());
        }
        assert_eq!(parse_steal_ticks("cpu  1 2 3 4 5 6 7 8 9 10\ncpu0 1"), Some(8));
    }

    #[test]
    fn reads_the_throttled_time_of_both_cgroup_versions() {
        let texts = ["nr_throttled 2\nthrottled_usec 7\n", "nr_throttled 2\nthrottled_time 7000\n"];
        assert_eq!(texts.map(parse_throttled_us), [Some(7); 2]);
    }
}
