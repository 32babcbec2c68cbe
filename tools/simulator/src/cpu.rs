//! The cores of one host, and the threads that share them.
//!
//! Each thread works off its tasks in FIFO order. While more threads have work than there are cores,
//! all of them slow down equally. The state advances only when it is used, so it needs no events.
//! Work is done in run time, which stops during the pauses of a [`StealSchedule`].

use witness_commitment::CHUNK_LEN;
use witness_scenario::Hardware;

use crate::calibration::{
    API_READ_CPU_PER_BYTE, CLIENT_READ_CPU_PER_BYTE, CORE_WAIT_MAX, DETAILED_TUNNEL_CPU,
    DISK_WRITE_CPU_PER_BYTE, FRAME_CPU, KERNEL_CPU, PacketCost, READ_CALL_CPU,
    RECEIVE_CPU_PER_BYTE, ROUND_CPU, SEND_CPU_PER_BYTE, TUNNEL_CPU, VISIT_CPU, WAKEUP_CPU,
    WRITE_CALL_CPU,
};
use crate::steal::StealSchedule;
use crate::time::Nanos;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Thread {
    /// The relay's thread for all peer traffic.
    EventLoop,
    /// The relay's side of a publish call, and of the validator's read of a witness in memory.
    Api,
    /// The relay's other work: other reads, the disk, and touching memory ahead of need.
    Background,
    /// The kernel, or the tunnel, for arriving packets.
    Ingress,
    Egress,
    /// The client's side of [`Self::Api`].
    Validator,
    /// The client's side of the reads of [`Self::Background`].
    Readers,
}

const THREAD_COUNT: usize = Thread::Readers as usize + 1;

/// Names the end of some work in its thread's queue.
#[derive(Clone, Copy)]
pub struct Task {
    thread: Thread,
    /// The thread's total work up to and including this task.
    end_offset: Nanos,
}

pub struct Cpu {
    core_count: u64,
    /// Converts the costs of the reference host to this one.
    cost_factor: f64,
    packet_cost: PacketCost,
    visit_cost: Nanos,
    /// The unfinished work of each thread at `updated_at`.
    backlogs: [Nanos; THREAD_COUNT],
    /// All work that each thread has been given.
    totals: [Nanos; THREAD_COUNT],
    /// In run time.
    updated_at: Nanos,
    steal: Option<Box<StealSchedule>>,
}

impl Cpu {
    pub fn new(hardware: Hardware, steal_seed: [u8; 32]) -> Self {
        Self {
            core_count: hardware.core_count,
            cost_factor: hardware.cpu_speed.recip(),
            packet_cost: match (hardware.has_tunnel, hardware.has_detailed_costs) {
                (false, _) => KERNEL_CPU,
                (true, false) => TUNNEL_CPU,
                (true, true) => DETAILED_TUNNEL_CPU,
            },
            visit_cost: if hardware.has_detailed_costs { VISIT_CPU } else { 0 },
            backlogs: [0; THREAD_COUNT],
            totals: [0; THREAD_COUNT],
            updated_at: 0,
            steal: (hardware.steal_share > 0.0)
                .then(|| Box::new(StealSchedule::new(hardware.steal_share, steal_seed))),
        }
    }

    pub fn has_steal_time(&self) -> bool {
        self.steal.is_some()
    }

    /// Returns the first time from `time` on at which the cores run.
    pub fn find_resume_time(&mut self, time: Nanos) -> Nanos {
        self.steal.as_mut().map_or(time, |steal| steal.find_resume_time(time))
    }

    /// Returns the CPU time that all threads have been charged.
    pub fn get_host_time(&self) -> Nanos {
        self.totals.iter().sum()
    }

    /// Returns the CPU time that the threads of the relay process have been charged.
    pub fn get_relay_time(&self) -> Nanos {
        let threads = [Thread::EventLoop, Thread::Api, Thread::Background];
        threads.into_iter().map(|thread| self.get_thread_time(thread)).sum()
    }

    pub fn get_thread_time(&self, thread: Thread) -> Nanos {
        self.totals[thread as usize]
    }

    /// Returns for how long the cores have been paused until `now`.
    pub fn measure_steal_time(&mut self, now: Nanos) -> Nanos {
        self.steal.as_mut().map_or(0, |steal| now - steal.advance_to(now))
    }

    /// Returns what the kernel needs, on the reference host, to send or receive a burst of `len` bytes.
    pub fn compute_burst_cost(&self, len: u32) -> Nanos {
        self.packet_cost.per_burst + compute_byte_cost(len.into(), self.packet_cost.per_byte)
    }

    /// Returns the least time in which the cores can receive, forward once, deliver and store
    /// `witness_len` bytes, without control messages or wake-ups.
    pub fn compute_floor(&self, witness_len: u64) -> Nanos {
        let frame_cost = FRAME_CPU + self.compute_burst_cost(CHUNK_LEN as u32);
        let chunk_cost = READ_CALL_CPU + WRITE_CALL_CPU + 2 * frame_cost;
        let nanos_per_byte = RECEIVE_CPU_PER_BYTE
            + SEND_CPU_PER_BYTE
            + API_READ_CPU_PER_BYTE
            + CLIENT_READ_CPU_PER_BYTE
            + DISK_WRITE_CPU_PER_BYTE;
        let cost = witness_len.div_ceil(CHUNK_LEN as u64) * chunk_cost
            + compute_byte_cost(witness_len, nanos_per_byte);
        self.scale_cost(cost) / self.core_count
    }

    /// Gives `thread` work that takes `cost` on the reference host.
    pub fn queue_task(&mut self, now: Nanos, thread: Thread, cost: Nanos) -> Task {
        self.advance_to(now);
        let cost = self.scale_cost(cost);
        self.backlogs[thread as usize] += cost;
        self.totals[thread as usize] += cost;
        Task { thread, end_offset: self.totals[thread as usize] }
    }

    /// Charges the event loop for the peers that the core's scans have examined.
    pub fn charge_visits(&mut self, now: Nanos, visit_count: u64) {
        if visit_count * self.visit_cost > 0 {
            self.queue_task(now, Thread::EventLoop, visit_count * self.visit_cost);
        }
    }

    /// Queues a short task, and returns when it ends if the same threads keep running until then.
    pub fn run_task(&mut self, now: Nanos, thread: Thread, cost: Nanos) -> Nanos {
        self.queue_task(now, thread, cost);
        self.estimate_idle_time(now, thread)
    }

    /// Returns when `thread` runs out of work, if the same threads keep running until then.
    pub fn estimate_idle_time(&mut self, now: Nanos, thread: Thread) -> Nanos {
        self.advance_to(now);
        let (backlog, busy_count) = (self.backlogs[thread as usize], self.count_busy_threads());
        self.add_run_time(if busy_count > self.core_count {
            backlog * busy_count / self.core_count
        } else {
            backlog
        })
    }

    /// Returns a lower bound on the end of `task`: `now` if it has ended. Ask again at that time.
    pub fn find_earliest_end(&mut self, now: Nanos, task: Task) -> Nanos {
        self.advance_to(now);
        let later_work = self.totals[task.thread as usize] - task.end_offset;
        self.add_run_time(self.backlogs[task.thread as usize].saturating_sub(later_work))
    }

    /// Charges the start of the event loop's next round, and returns when the round can start. A
    /// loop that was asleep waits while other threads occupy every core.
    pub fn request_round(&mut self, now: Nanos) -> Nanos {
        self.advance_to(now);
        let (start, cost) = if self.backlogs[Thread::EventLoop as usize] > 0 {
            (self.estimate_idle_time(now, Thread::EventLoop), ROUND_CPU)
        } else if self.count_busy_threads() >= self.core_count {
            (self.add_run_time(self.find_least_backlog().min(CORE_WAIT_MAX)), WAKEUP_CPU)
        } else {
            (self.add_run_time(0), WAKEUP_CPU)
        };
        self.queue_task(now, Thread::EventLoop, cost);
        start
    }

    /// Returns when the cores have run for `duration` since `updated_at`.
    fn add_run_time(&mut self, duration: Nanos) -> Nanos {
        let run_time = self.updated_at + duration;
        self.steal.as_mut().map_or(run_time, |steal| steal.find_virtual_time(run_time))
    }

    fn scale_cost(&self, cost: Nanos) -> Nanos {
        (cost as f64 * self.cost_factor) as Nanos
    }

    fn count_busy_threads(&self) -> u64 {
        self.backlogs.iter().map(|&backlog| u64::from(backlog > 0)).sum()
    }

    fn find_least_backlog(&self) -> Nanos {
        self.backlogs.into_iter().filter(|&backlog| backlog > 0).min().unwrap_or(0)
    }

    fn advance_to(&mut self, now: Nanos) {
        let now = self.steal.as_mut().map_or(now, |steal| steal.advance_to(now));
        while self.updated_at < now {
            let (duration, busy_count) = (now - self.updated_at, self.count_busy_threads());
            let mut work = duration;
            self.updated_at = now;
            if busy_count > self.core_count {
                // The rate holds until the first thread runs out of work.
                let available_work = duration * self.core_count / busy_count;
                work = available_work.min(self.find_least_backlog());
                self.updated_at -= (available_work - work) * busy_count / self.core_count;
            }
            self.backlogs = self.backlogs.map(|backlog| backlog.saturating_sub(work));
        }
    }
}

pub fn compute_byte_cost(byte_count: u64, nanos_per_byte: f64) -> Nanos {
    (byte_count as f64 * nanos_per_byte) as Nanos
}

#[cfg(test)]
mod tests {
    use witness_scenario::GroupSection;

    use super::*;
    use crate::time::MILLISECOND;

    /// Queues the tasks at time 0, and returns when each ends. They must end in the given order.
    fn measure_ends_ms(core_count: u64, cpu_speed: f64, tasks: &[(Thread, u64)]) -> Vec<u64> {
        let hardware = Hardware { core_count, cpu_speed, ..(&GroupSection::default()).into() };
        let mut cpu = Cpu::new(hardware, [0; 32]);
        let tasks: Vec<_> = (tasks.iter())
            .map(|&(thread, cost_ms)| cpu.queue_task(0, thread, cost_ms * MILLISECOND))
            .collect();
        let mut now = 0;
        let wait_for_task = |task| {
            while cpu.find_earliest_end(now, task) > now + 10 {
                now = cpu.find_earliest_end(now, task);
            }
            (now + MILLISECOND / 2) / MILLISECOND
        };
        tasks.into_iter().map(wait_for_task).collect()
    }

    #[test]
    fn threads_share_the_cores_equally() {
        let tasks = [(Thread::EventLoop, 10), (Thread::Api, 20), (Thread::Ingress, 40)];
        assert_eq!(measure_ends_ms(1, 1.0, &tasks), [30, 50, 70]);
        assert_eq!(measure_ends_ms(2, 1.0, &tasks), [15, 25, 45]);
        assert_eq!(measure_ends_ms(3, 0.5, &tasks), [20, 40, 80]);
    }

    #[test]
    fn one_thread_uses_one_core_in_fifo_order() {
        assert_eq!(measure_ends_ms(2, 1.0, &[(Thread::Api, 10), (Thread::Api, 5)]), [10, 15]);
    }
}
