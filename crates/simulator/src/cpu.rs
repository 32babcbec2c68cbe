//! The processor of one node.

use crate::calibration::CORE_COUNT;
use crate::time::Nanos;

/// A FIFO server with the capacity of all cores, on which one task runs at the speed of one core.
#[derive(Default)]
pub struct Cpu {
    idle_at: Nanos,
    /// The sum of all charged costs.
    pub busy_time: Nanos,
}

impl Cpu {
    /// Charges a task that starts at `now` and needs `cost` on one core. Returns when it completes.
    pub fn charge(&mut self, now: Nanos, cost: Nanos) -> Nanos {
        self.busy_time += cost;
        self.idle_at = self.idle_at.max(now) + cost / CORE_COUNT;
        self.idle_at.max(now + cost)
    }

    /// Records a long task whose duration the caller models. The scheduler interleaves such a task
    /// with message handling, so it does not enter the queue.
    pub fn record_background_task(&mut self, cost: Nanos) {
        self.busy_time += cost;
    }
}

pub fn compute_byte_cost(byte_count: u64, nanos_per_byte: f64) -> Nanos {
    (byte_count as f64 * nanos_per_byte) as Nanos
}
