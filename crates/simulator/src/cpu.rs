//! The processor of one node.

use crate::time::Nanos;

/// The daemon's event loop: one thread that handles all peer traffic in FIFO order.
pub struct Cpu {
    speed: f64,
    idle_at: Nanos,
    /// The sum of all charged costs.
    pub busy_time: Nanos,
}

impl Cpu {
    pub fn new(speed: f64) -> Self {
        Self { speed, idle_at: 0, busy_time: 0 }
    }

    /// Charges a task that starts at `now` and takes `cost`. Returns when it completes.
    pub fn charge_task(&mut self, now: Nanos, cost: Nanos) -> Nanos {
        let cost = (cost as f64 / self.speed) as Nanos;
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
