//! Gives the first read of the newest block priority over the reads of older ones, and of readers.
//!
//! All responses share one thread, so a validator that catches up would slow its own read of the live
//! block by the number of its other reads. Those wait only while that read copies a backlog, not while
//! it waits for the network or for its client.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use witness_protocol::{BlockId, ReadResult};

use super::{Access, Api};
use crate::engine_handle::RelayNode;

/// A response has a backlog if the chunk this far ahead is in memory: 1 MiB.
const BACKLOG_CHUNKS: u32 = 16;
/// Each batch of such a response reserves the thread for this long.
const RESERVATION: Duration = Duration::from_millis(4);

/// When the thread was last reserved.
#[derive(Default)]
pub(super) struct ReadPriority(Mutex<Option<Instant>>);

/// Returns whether no header is higher than `block`.
pub(super) fn is_newest_block(node: &RelayNode, block: BlockId) -> bool {
    Some(block.height) >= node.get_header_height()
}

impl Api {
    /// Call this before each batch of a response. Each sleep is bounded, so no read starves.
    pub(super) async fn apply_read_priority(
        &self,
        access: Access,
        block: BlockId,
        next_index: u32,
    ) {
        if access == Access::ReadOnly {
            self.reader_limits.pace_batch().await;
        }
        let (is_newest, has_backlog) = self.relay.engine.query_node(|node| {
            let ahead = node.read_chunks(block, next_index + BACKLOG_CHUNKS, 1);
            (is_newest_block(node, block), matches!(ahead, ReadResult::Chunks(_)))
        });
        let reserved_at = *self.read_priority.0.lock();
        if !is_newest || access == Access::ReadOnly {
            if reserved_at.is_some_and(|at| at.elapsed() < RESERVATION) {
                tokio::time::sleep(RESERVATION).await;
            }
        } else if has_backlog
            && self.read_times.find_time(block).is_some_and(|time| time.completed_at.is_none())
        {
            *self.read_priority.0.lock() = Some(Instant::now());
        }
    }
}
