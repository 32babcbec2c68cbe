//! Samples of a host's CPU and steal time, which stand for the kernel's figures in a timeline.

use witness_protocol::HostUsage;

use crate::cpu::{Cpu, Thread};
use crate::time::{MICROSECOND, MILLISECOND, Nanos};

const SAMPLE_INTERVAL: Nanos = 5 * MILLISECOND;

/// Totals at `time`.
#[derive(Clone, Copy)]
struct Sample {
    time: Nanos,
    relay_time: Nanos,
    event_loop_time: Nanos,
    steal_time: Nanos,
}

#[derive(Default)]
pub struct UsageLog {
    samples: Vec<Sample>,
}

impl UsageLog {
    /// Does nothing within `SAMPLE_INTERVAL` of the last sample.
    pub fn take_sample(&mut self, now: Nanos, cpu: &mut Cpu) {
        if self.samples.last().is_none_or(|last| now >= last.time + SAMPLE_INTERVAL) {
            self.samples.push(Sample {
                time: now,
                relay_time: cpu.get_relay_time(),
                event_loop_time: cpu.get_thread_time(Thread::EventLoop),
                steal_time: cpu.measure_steal_time(now),
            });
        }
    }

    /// Returns the usage between the nearest samples that enclose `start` and `end`.
    pub fn find_usage(&self, start: Nanos, end: Nanos) -> Option<HostUsage> {
        let first = self.samples[..self.samples.partition_point(|it| it.time <= start)].last()?;
        let last = self.samples.get(self.samples.partition_point(|it| it.time < end))?;
        let measure_us =
            |select: fn(&Sample) -> Nanos| (select(last) - select(first)) / MICROSECOND;
        Some(HostUsage {
            duration_us: measure_us(|it| it.time),
            cpu_us: measure_us(|it| it.relay_time),
            loop_cpu_us: Some(measure_us(|it| it.event_loop_time)),
            steal_us: measure_us(|it| it.steal_time),
            ..HostUsage::default()
        })
    }
}
