//! The requests by which a node recovers announcements from one peer.
//!
//! It asks on connect, after a change of the schedule or the witness limit, and for a header that has
//! no commitment. Each request has digests of what the node holds, so peers that agree exchange two small frames.

use std::collections::VecDeque;

use witness_primitives::{MILLISECOND_US, PeerKey, SECOND_US, Timestamp};

use super::session::RequestKind;
use crate::chain::Chain;
use crate::heights::Heights;
use crate::schedule_heights::ScheduleHeights;
use crate::{BlockId, CommitmentKey};

/// Heights that a signer's quota refused are requested again after this time.
pub(super) const RETRY_US: u64 = 4 * SECOND_US;
/// A range of fewer heights than this does not wait for the end of a longer one.
const QUERY_HEIGHT_COUNT: u64 = 64;
/// The time between two lookups at a peer that lacks their extension. Their replies then use half of
/// the rate of the budget.
const LOOKUP_INTERVAL_US: u64 = 125 * MILLISECOND_US;

/// The part of a range that no page has covered yet.
#[derive(Clone, Copy, Debug)]
struct Cursor {
    first_height: u64,
    last_block: BlockId,
    /// Otherwise it ends at finality.
    covers_final_heights: bool,
}

/// The groups of queued lookups are served round-robin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct LookupGroup {
    /// `None` for this node.
    requester: Option<PeerKey>,
    /// A peer has supplied a commitment, so the block is not invented. A requester also forwards floods of others.
    has_side: bool,
    /// The requester needs the block itself.
    is_own: bool,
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
    lookups: VecDeque<(CommitmentKey, LookupGroup)>,
    lookup_at: Timestamp,
}

impl Repair {
    pub fn queue_heights(&mut self, heights: Heights) {
        self.queued = Some(heights.join(self.queued));
    }

    pub fn queue_retry(&mut self, now: Timestamp, heights: Heights) {
        let (queued, due_at) = self.retry.unwrap_or((heights, now + RETRY_US));
        self.retry = Some((heights.join(Some(queued)), due_at));
    }

    /// Queues a request for the block of `key`, to a peer that lacks the extension `lookup`.
    pub fn queue_lookup(&mut self, key: CommitmentKey, requester: Option<PeerKey>) {
        self.lookups.push_back((key, LookupGroup { requester, has_side: false, is_own: false }));
    }

    /// Adds a queued `key` to the group of the blocks that `requester` needs itself.
    pub fn record_own_lookup(&mut self, key: CommitmentKey, requester: PeerKey) {
        let group = LookupGroup { requester: Some(requester), has_side: false, is_own: true };
        if self.has_lookup(&key) && !self.lookups.contains(&(key, group)) {
            self.lookups.push_back((key, group));
        }
    }

    pub fn has_lookup(&self, key: &CommitmentKey) -> bool {
        self.lookups.iter().any(|(queued, _)| queued == key)
    }

    /// Sets [`LookupGroup::has_side`] for `key`.
    pub fn record_lookup_side(&mut self, key: &CommitmentKey) {
        self.lookups
            .iter_mut()
            .for_each(|(queued, group)| group.has_side |= queued == key && !group.is_own);
    }

    pub fn retain_lookups(&mut self, is_open: impl Fn(&CommitmentKey) -> bool) {
        self.lookups.retain(|(key, _)| is_open(key));
    }

    /// Takes the next lookup, and moves the others of its group to the end of the queue.
    pub(super) fn pop_lookup(&mut self, now: Timestamp) -> Option<CommitmentKey> {
        let (key, group) = self.lookups.pop_front_if(|_| now >= self.lookup_at)?;
        self.lookups.retain(|(queued, _)| *queued != key);
        self.lookups.make_contiguous().sort_by_key(|(_, other)| *other == group);
        self.lookup_at = now + LOOKUP_INTERVAL_US;
        Some(key)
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
            if chain.get_fresh_header_height().is_none() {
                let first_height = turn.first_height.max(cursor.first_height).min(height);
                self.queue_retry(now, Heights::new(first_height, height));
            }
        }
        let next_block = next_block.filter(|block| block.height >= cursor.first_height);
        self.cursors[index] = next_block.map(|last_block| Cursor { last_block, ..cursor });
    }
}
