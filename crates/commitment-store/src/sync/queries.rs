//! When to ask again for blocks whose commitment the validator waits for.

use std::collections::BTreeMap;

use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};

use crate::BlockId;
use crate::heights::Heights;

/// An announcement normally follows its header within this time. Later queries back off.
const INTERVAL_US_MIN: u64 = 200 * MILLISECOND_US;
const INTERVAL_US_MAX: u64 = 16 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Queries {
    /// The time of each block's next query, and the interval before it.
    blocks: BTreeMap<BlockId, (Timestamp, u64)>,
    next_at: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct DueQueries {
    pub heights: Option<Heights>,
    /// A block at `header_height` is due for the second time or later.
    pub is_overdue: bool,
}

impl Queries {
    pub fn add_block(&mut self, now: Timestamp, block: BlockId) {
        self.blocks.insert(block, (now + INTERVAL_US_MIN, INTERVAL_US_MIN));
        self.next_at = self.next_at.min(now + INTERVAL_US_MIN);
    }

    /// Removes the due blocks that are not `is_missing` any more, and reschedules the others.
    pub fn take_due(
        &mut self,
        now: Timestamp,
        header_height: Option<u64>,
        is_missing: impl Fn(BlockId) -> bool,
    ) -> DueQueries {
        let mut due = DueQueries::default();
        if now < self.next_at {
            return due;
        }
        self.next_at = Timestamp::MAX;
        self.blocks.retain(|block, (query_at, interval_us)| {
            if now >= *query_at {
                if !is_missing(*block) {
                    return false;
                }
                due.heights = Some(Heights::from_height(block.height).join(due.heights));
                due.is_overdue |=
                    Some(block.height) == header_height && *interval_us > INTERVAL_US_MIN;
                *interval_us = (*interval_us * 2).min(INTERVAL_US_MAX);
                // Rounding makes the queries of old blocks coincide, so they share one pass.
                *query_at = (now + *interval_us).next_multiple_of(*interval_us / 4);
            }
            self.next_at = self.next_at.min(*query_at);
            true
        });
        due
    }
}
