//! When clients read each block, for its timeline, the metric of read durations and the log.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tracing::warn;
use witness_client::types::TimelineBody;
use witness_protocol::{BlockId, Timestamp};

use super::{Access, Api};
use crate::delay_cause::list_delay_causes;

/// Blocks whose first read is remembered: more than an hour of them.
const READ_TIMES_MAX: usize = 2048;

/// When clients first read each recent block, newest first.
#[derive(Default)]
pub(super) struct ReadTimes(Mutex<VecDeque<ReadTime>>);

#[derive(Clone, Copy)]
pub(super) struct ReadTime {
    block: BlockId,
    started_at: Timestamp,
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
    /// Records that the last byte of `block` was written to the validator, and how long that took.
    pub(super) fn record_read_completion(&self, access: Access, block: BlockId) {
        if access == Access::ReadOnly {
            return;
        }
        let now = self.relay.engine.clock.get_time();
        let Some(started_at) = self.read_times.record_completion(block, now) else { return };
        let bodies = self.list_timelines(block.height);
        let body = bodies.iter().find(|body| body.timeline.block_hash == block.block_hash);
        // A request that precedes the header waits for the chain, not for the relay.
        // A commitment from before the start has no timeline.
        let header_at = (body.and_then(|body| body.timeline.header_at))
            .or_else(|| self.relay.engine.query_node(|node| node.find_header_time(block)));
        let Some(header_at) = header_at else { return };
        let duration = Duration::from_micros(now.saturating_sub(started_at.max(header_at)));
        self.relay.metrics.record_read(duration);
        let deadline_ms = self.relay.engine.query_node(|node| node.get_deadline_ms());
        if duration > Duration::from_millis(deadline_ms.into()) {
            let (BlockId { height, block_hash }, read_ms) = (block, duration.as_millis());
            let cause = body.map(list_delay_causes).unwrap_or_default().join(" ");
            warn!(height, %block_hash, read_ms, cause, "slow read");
        }
    }

    /// Returns the core's timelines at `height` with what the daemon knows of them, on the relay's clock.
    pub(super) fn list_timelines(&self, height: u64) -> Vec<TimelineBody> {
        let timelines = self.relay.engine.query_node(|node| node.list_timelines(height));
        let bodies = timelines.into_iter().map(|timeline| {
            let read_time =
                self.read_times.find_time(BlockId { height, block_hash: timeline.block_hash });
            let read_started_at = read_time.map(|time| time.started_at);
            let read_completed_at = read_time.and_then(|time| time.completed_at);
            let first_at = timeline.announced_at.min(timeline.header_at.unwrap_or(Timestamp::MAX));
            let ended_at = timeline.get_end_time().unwrap_or(Timestamp::MAX);
            let last_at = read_completed_at.map_or(ended_at, |time| time.max(ended_at));
            let host = self.relay.host_samples.measure_usage(timeline.announced_at..=ended_at);
            let pauses = self.pauses.list_overlapping(first_at..=last_at);
            TimelineBody { timeline, read_started_at, read_completed_at, pauses, host }
        });
        bodies.collect()
    }
}
