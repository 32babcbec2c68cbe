//! Samples the kernel's CPU accounting on a thread of its own, for the timelines.
//!
//! Sampling is periodic, because a sample that a block's arrival triggers would itself wait for a core.

use std::collections::VecDeque;
use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};
use witness_os::threads::{ThreadGroup, spawn_thread};
use witness_protocol::{HostUsage, Timestamp};

use crate::cgroups::{list_cgroup_directories, read_cpu_quota};
use crate::engine_handle::Clock;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// 512 s, for which timelines are kept at least.
const SAMPLES_MAX: usize = 5120;

/// Totals since the start, oldest first.
#[derive(Default)]
pub(crate) struct HostSamples(Mutex<VecDeque<(Timestamp, HostUsage)>>);

impl HostSamples {
    /// Samples until the group of the calling thread stops. That thread is the event loop that is measured.
    pub(crate) fn start_sampling(self: &Arc<Self>, clock: Clock) -> std::io::Result<()> {
        let (samples, thread_path) = (self.clone(), fs::canonicalize("/proc/thread-self"));
        let sample_periodically = move || {
            let Some(event_loop) = thread_path.ok().and_then(|it| Process::new_with_root(it).ok())
            else {
                return tracing::debug!("/proc is not readable, so timelines have no host usage");
            };
            let mut cgroups = list_cgroup_directories("cpu").into_iter().flatten();
            let cgroup = cgroups.find(|directory| read_cpu_quota(directory).is_some());
            loop {
                if let Some(totals) = read_totals(&event_loop, cgroup.as_deref()) {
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

fn read_totals(event_loop: &Process, cgroup: Option<&Path>) -> Option<HostUsage> {
    let kernel = KernelStats::current().ok()?;
    // A kernel without CONFIG_SCHED_INFO has no such file.
    let schedstat = event_loop.schedstat().ok();
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?;
    let cpu_stat = cgroup.and_then(|path| fs::read_to_string(path.join("cpu.stat")).ok());
    Some(HostUsage {
        duration_us: 0,
        cpu_us: cpu_time.as_micros() as u64,
        loop_cpu_us: schedstat.as_ref().map(|it| it.sum_exec_runtime / 1000),
        run_queue_us: schedstat.as_ref().map(|it| it.run_delay / 1000),
        steal_us: kernel.total.steal_ms()? * 1000 / kernel.cpu_time.len().max(1) as u64,
        throttled_us: cpu_stat.as_deref().and_then(parse_throttled_us),
    })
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
    fn reads_the_throttled_time_of_both_cgroup_versions() {
        let texts = ["nr_throttled 2\nthrottled_usec 7\n", "nr_throttled 2\nthrottled_time 7000\n"];
        assert_eq!(texts.map(parse_throttled_us), [Some(7); 2]);
    }
}
