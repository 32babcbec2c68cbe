//! The processor of one node.

use crate::time::Nanos;

/// The daemon's event loop: one thread that handles all peer traffic in FIFO order.
#[derive(Default)]
pub struct Cpu {
    idle_at: Nanos,
    /// The sum of all charged costs.
    pub busy_time: Nanos,
}

impl Cpu {
    /// Charges a task that starts at `now` and takes `cost`. Returns when it completes.
    pub fn charge_task(&mut self, now: Nanos, cost: Nanos) -> Nanos {
        self.busy_time += cost;
        self.idle_at = self.idle_at.max(now) + cost;
        self.idle_at
    }

    /// Records a task of another thread, whose duration the caller models.
    pub fn record_background_task(&mut self, cost: Nanos) {
        self.busy_time += cost;
    }
}

pub fn compute_byte_cost(byte_count: u64, nanos_per_byte: f64) -> Nanos {
    (byte_count as f64 * nanos_per_byte) as Nanos
}
