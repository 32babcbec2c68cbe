//! The requests by which a node recovers announcements from one peer.
//!
//! It asks on connect, after a change of the schedule or the witness limit, and for a header that has
//! no commitment. Each request has digests of what the node holds, so peers that agree exchange two small frames.

use witness_primitives::{SECOND_US, Timestamp};

use super::session::RequestKind;
use crate::BlockId;
use crate::chain::Chain;
use crate::heights::Heights;
use crate::schedule_heights::ScheduleHeights;

/// Heights that a signer's quota refused are requested again after this time.
pub(super) const RETRY_US: u64 = 4 * SECOND_US;
/// A range of fewer heights than this does not wait for the end of a longer one.
const QUERY_HEIGHT_COUNT: u64 = 64;

/// The part of a range that no page has covered yet.
#[derive(Clone, Copy, Debug)]
struct Cursor {
    first_height: u64,
    last_block: BlockId,
    /// Otherwise it ends at finality.
    covers_final_heights: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Repair {
    /// Final heights, which are compared when nothing else is due. That can find only equivocations.
    pub queued_final: Option<Heights>,
    /// The lowest height of the current reply that a signer's quota has refused.
    pub refused_height: Option<u64>,
    queued: Option<Heights>,
    /// Of a long range, and of a query.
    cursors: [Option<Cursor>; 2],
    retry: Option<(Heights, Timestamp)>,
}

impl Repair {
    pub fn queue_heights(&mut self, heights: Heights) {
        self.queued = Some(heights.join(self.queued));
    }

    pub fn queue_retry(&mut self, now: Timestamp, heights: Heights) {
        let (queued, due_at) = self.retry.unwrap_or((heights, now + RETRY_US));
        self.retry = Some((heights.join(Some(queued)), due_at));
    }

    /// Returns the first height and the last block of the next request of `kind`, if one is due at
    /// `used_percent` of the peer's budget. Retries and comparisons leave half of that budget to queries.
    pub(super) fn select_blocks(
        &mut self,
        now: Timestamp,
        kind: RequestKind,
        used_percent: u64,
        chain: &Chain,
    ) -> Option<(u64, BlockId)> {
        if let Some((heights, _)) = self.retry.take_if(|(_, at)| used_percent < 50 && now >= *at) {
            self.queue_heights(heights);
        }
        let is_query = kind == RequestKind::Query;
        let cursor = &mut self.cursors[usize::from(is_query)];
        if cursor.is_none() {
            let queued =
                self.queued.take_if(|it| is_query == (it.last - it.first < QUERY_HEIGHT_COUNT));
            let heights =
                queued.or_else(|| self.queued_final.take_if(|_| !is_query && used_percent < 25))?;
            let (first_height, last_block) = (heights.first, BlockId::build_last(heights.last));
            *cursor =
                Some(Cursor { first_height, last_block, covers_final_heights: queued.is_none() });
        }
        let Cursor { first_height, last_block, covers_final_heights } = cursor.as_mut()?;
        if !*covers_final_heights {
            *first_height = chain.get_open_heights().first.clamp(*first_height, last_block.height);
        }
        self.refused_height = None;
        Some((*first_height, *last_block))
    }

    /// Continues with `next_block` after a reply. It skips the heights without a turn, and the rest of a
    /// turn in which a signer's quota has refused an item.
    pub(super) fn advance_cursor(
        &mut self,
        now: Timestamp,
        kind: RequestKind,
        next_block: Option<BlockId>,
        chain: &Chain,
    ) {
        let index = usize::from(kind == RequestKind::Query);
        let Some(cursor) = self.cursors[index].take() else { return };
        let mut next_block =
            next_block.and_then(|it| chain.get_schedule().find_last_scheduled_block(it));
        if let Some(height) = self.refused_height
            && let Some(turn) = chain.get_schedule().list_turns_from(height).next()
            && next_block.is_some_and(|it| (turn.first_height..=height).contains(&it.height))
        {
            next_block = turn.first_height.checked_sub(1).map(BlockId::build_last);
            // Otherwise the header causes a query.
            if chain.get_tip_height().is_none() {
                let first_height = turn.first_height.max(cursor.first_height).min(height);
                self.queue_retry(now, Heights::new(first_height, height));
            }
        }
        let next_block = next_block.filter(|block| block.height >= cursor.first_height);
        self.cursors[index] = next_block.map(|last_block| Cursor { last_block, ..cursor });
    }
}
