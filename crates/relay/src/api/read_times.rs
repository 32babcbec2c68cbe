//! When clients read each block, for its timeline and for the metric of read durations.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use witness_protocol::{BlockId, Timestamp};

use super::Api;

/// Blocks whose first read is remembered: more than an hour of them.
const READ_TIMES_MAX: usize = 2048;

/// When clients first read each recent block, newest first.
#[derive(Default)]
pub(super) struct ReadTimes(Mutex<VecDeque<ReadTime>>);

#[derive(Clone, Copy)]
pub(super) struct ReadTime {
    block: BlockId,
    pub(super) started_at: Timestamp,
    pub(super) completed_at: Option<Timestamp>,
}

impl ReadTimes {
    pub(super) fn record_start(&self, block: BlockId, now: Timestamp) {
        let mut times = self.0.lock();
        if times.iter().all(|time| time.block != block) {
            times.truncate(READ_TIMES_MAX - 1);
            times.push_front(ReadTime { block, started_at: now, completed_at: None });
        }
    }

    /// Returns the time of the first request, if this is the first complete read of `block`.
    fn record_completion(&self, block: BlockId, now: Timestamp) -> Option<Timestamp> {
        let mut times = self.0.lock();
        let time =
            times.iter_mut().find(|time| time.block == block && time.completed_at.is_none())?;
        time.completed_at = Some(now);
        Some(time.started_at)
    }

    pub(super) fn find_time(&self, block: BlockId) -> Option<ReadTime> {
        self.0.lock().iter().find(|time| time.block == block).copied()
    }
}

impl Api {
    /// Records that the last byte of `block` was written to a client, and how long that took.
    pub(super) fn record_read_completion(&self, block: BlockId) {
        let now = self.relay.engine.clock.get_time();
        let Some(started_at) = self.read_times.record_completion(block, now) else { return };
        let timelines = self.relay.engine.query_node(|node| node.list_timelines(block.height));
        let timeline = timelines.iter().find(|timeline| timeline.block_hash == block.block_hash);
        // A request that precedes the header waits for the chain, not for the relay.
        if let Some(header_at) = timeline.and_then(|timeline| timeline.header_at) {
            let duration_us = now.saturating_sub(started_at.max(header_at));
            self.relay.metrics.record_read(Duration::from_micros(duration_us));
        }
    }
}
