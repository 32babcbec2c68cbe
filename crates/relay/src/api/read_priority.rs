//! Gives a publish's upload and the first read of the newest block priority over the reads of older
//! blocks, and of readers.
//!
//! All calls share one thread, so a validator that catches up would slow its work on the live block by
//! the number of its other reads. Those wait only while that work moves bytes, not while it waits for
//! the network or for its client.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use witness_commitment::CHUNK_LEN;
use witness_protocol::{BlockId, ReadResult};

use super::{Access, Api};
use crate::engine_handle::RelayNode;

/// A response has a backlog if the chunk this far ahead is in memory: 1 MiB.
const BACKLOG_CHUNKS: u32 = 16;
/// Each MiB of such a response or of an upload reserves the thread for this long, so one that is as slow as a
/// link leaves it free. No reservation reaches further ahead.
const RESERVATION_PER_MIB: Duration = Duration::from_millis(4);
/// A batch waits at most this long, so no read starves.
const WAIT_MAX: Duration = Duration::from_millis(40);
/// A shorter wait would take this long.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// When the thread's reservation ends.
#[derive(Default)]
pub(super) struct ReadPriority(Mutex<Option<Instant>>);

impl ReadPriority {
    pub(super) fn reserve_thread(&self, byte_count: usize) {
        let (now, mut end) = (Instant::now(), self.0.lock());
        let duration = RESERVATION_PER_MIB.mul_f64(byte_count as f64 / f64::from(1 << 20));
        *end = Some((end.unwrap_or(now).max(now) + duration).min(now + RESERVATION_PER_MIB));
    }

    async fn wait_for_thread(&self) {
        let deadline = Instant::now() + WAIT_MAX;
        let find_end = || self.0.lock().map(|end| end.min(deadline));
        while let Some(end) = find_end().filter(|end| *end >= Instant::now() + TIMER_RESOLUTION) {
            tokio::time::sleep_until(end).await;
        }
    }
}

/// Returns whether no header is higher than `block`.
pub(super) fn is_newest_block(node: &RelayNode, block: BlockId) -> bool {
    Some(block.height) >= node.get_header_height()
}

impl Api {
    /// Call this before each batch of a response.
    pub(super) async fn apply_read_priority(
        &self,
        access: Access,
        block: BlockId,
        next_index: u32,
        batch_chunk_count: u32,
    ) {
        if access == Access::ReadOnly {
            self.reader_limits.pace_batch().await;
        }
        let (is_newest, has_backlog) = self.relay.engine.query_node(|node| {
            let ahead = node.read_chunks(block, next_index + BACKLOG_CHUNKS, 1);
            (is_newest_block(node, block), matches!(ahead, ReadResult::Chunks(_)))
        });
        if !is_newest || access == Access::ReadOnly {
            self.read_priority.wait_for_thread().await;
        } else if has_backlog
            && self.read_times.find_time(block).is_some_and(|time| time.completed_at.is_none())
        {
            self.read_priority.reserve_thread(batch_chunk_count as usize * CHUNK_LEN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn older_read_waits_for_a_fast_upload_but_does_not_starve() {
        for (upload_ms, kib_per_ms, expected_ms) in
            [(0, 0, 0..1), (25, 1024, 25..34), (1000, 1024, 40..45), (1000, 100, 0..2)]
        {
            let priority = ReadPriority::default();
            let upload = async {
                for _ in 0..upload_ms {
                    priority.reserve_thread(kib_per_ms << 10);
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            let started_at = Instant::now();
            let read = async {
                priority.wait_for_thread().await;
                started_at.elapsed().as_millis()
            };
            let ((), waited_ms) = tokio::join!(biased; upload, read);
            assert!(expected_ms.contains(&waited_ms), "{waited_ms} ms beside {kib_per_ms} KiB/ms");
        }
    }
}
