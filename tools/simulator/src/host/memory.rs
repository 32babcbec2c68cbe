//! The daemon's pool of chunk buffers, whose pages are slow the first time that they are touched.

use super::{Context, Host, RelayEvent};
use crate::calibration::{FIRST_TOUCH_CPU_PER_BYTE, POOL_QUIET_INTERVAL, POOL_SLAB_BYTES};
use crate::cpu::{Thread, compute_byte_cost};
use crate::time::Nanos;

/// The pool grows from the start until it holds the memory cache. Then evictions supply its buffers.
pub struct BufferPool {
    capacity_bytes: u64,
    used_bytes: u64,
    touched_bytes: u64,
    /// The pool grows ahead of need only from this time on.
    idle_at: Nanos,
}

impl BufferPool {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, used_bytes: 0, touched_bytes: 0, idle_at: 0 }
    }

    /// Touches whole slabs up to `end_bytes`. Returns the CPU cost.
    fn touch_slabs(&mut self, end_bytes: u64) -> Nanos {
        let len = end_bytes.saturating_sub(self.touched_bytes).next_multiple_of(POOL_SLAB_BYTES);
        self.touched_bytes += len;
        compute_byte_cost(len, FIRST_TOUCH_CPU_PER_BYTE)
    }
}

impl Host {
    /// Takes `len` bytes of buffers. `thread` pays the page faults if the pool has not grown that far.
    pub(super) fn allocate_buffers(&mut self, len: u64, thread: Thread, context: &mut Context) {
        let (now, Some(pool)) = (context.now, self.relay.as_mut().map(|it| &mut it.pool)) else {
            return;
        };
        pool.used_bytes = pool.capacity_bytes.min(pool.used_bytes + len);
        pool.idle_at = now + POOL_QUIET_INTERVAL;
        if pool.used_bytes > pool.touched_bytes {
            self.stack.cpu.queue_task(now, thread, pool.touch_slabs(pool.used_bytes));
        }
    }

    /// Touches one slab ahead of need if no chunk is arriving, and sets the timer for the next.
    pub(super) fn grow_pool(&mut self, context: &mut Context) {
        let (now, Some(pool)) = (context.now, self.relay.as_mut().map(|it| &mut it.pool)) else {
            return;
        };
        if pool.touched_bytes < pool.capacity_bytes {
            let time = if now < pool.idle_at {
                pool.idle_at
            } else {
                let cost = pool.touch_slabs(pool.touched_bytes + POOL_SLAB_BYTES);
                self.stack.cpu.run_task(now, Thread::Background, cost)
            };
            self.schedule_relay_event(time, RelayEvent::PoolTimer, context);
        }
    }
}
