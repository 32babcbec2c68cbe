//! One direction of a node's access link, shared by all of its connections.

use std::collections::VecDeque;

use super::packet::SocketId;
use crate::calibration::MSS_BYTES;
use crate::time::{MICROSECOND, Nanos};

/// A full queue drains for this long before it is refilled, so one timer event admits several bursts.
const REFILL_INTERVAL: Nanos = 1500 * MICROSECOND;

/// A FIFO queue of bounded delay. When it is full, connections wait and enter it round-robin.
pub struct Link {
    idle_at: Nanos,
    queue_delay_max: Nanos,
    waiting: VecDeque<SocketId>,
    is_timer_set: bool,
}

impl Link {
    pub fn new(queue_delay_max: Nanos) -> Self {
        Self { idle_at: 0, queue_delay_max, waiting: VecDeque::new(), is_timer_set: false }
    }

    /// Returns when the queue will be empty.
    pub fn get_idle_time(&self) -> Nanos {
        self.idle_at
    }

    /// Returns whether a burst of `len` bytes may enter the queue without waiting for its turn. A
    /// single packet has more room, as a sparse flow has under fair queueing.
    pub fn can_admit(&self, now: Nanos, len: u32) -> bool {
        if len <= MSS_BYTES {
            self.idle_at <= now + 2 * self.queue_delay_max
        } else {
            self.idle_at <= now + self.queue_delay_max && self.waiting.is_empty()
        }
    }

    /// Occupies the link for `duration`, not before `earliest_start`. Returns the start.
    pub fn reserve_time(&mut self, earliest_start: Nanos, duration: Nanos) -> Nanos {
        let start = self.idle_at.max(earliest_start);
        self.idle_at = start + duration;
        start
    }

    /// Makes `socket` wait. Returns the time of a timer that the caller must set, if any.
    pub fn wait_for_turn(&mut self, socket: SocketId) -> Option<Nanos> {
        self.waiting.push_back(socket);
        (!std::mem::replace(&mut self.is_timer_set, true)).then(|| self.get_refill_time())
    }

    /// Returns the next connection whose burst fits into the queue.
    pub fn take_turn(&mut self, now: Nanos) -> Option<SocketId> {
        self.waiting.pop_front_if(|_| self.idle_at <= now + self.queue_delay_max)
    }

    /// Ends the handling of the timer. Returns its next time if connections still wait.
    pub fn finish_turns(&mut self) -> Option<Nanos> {
        self.is_timer_set = !self.waiting.is_empty();
        self.is_timer_set.then(|| self.get_refill_time())
    }

    fn get_refill_time(&self) -> Nanos {
        self.idle_at.saturating_sub(self.queue_delay_max.saturating_sub(REFILL_INTERVAL))
    }
}
