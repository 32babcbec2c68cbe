//! The passes that this node requests from each peer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, PeerKey, PeerMap, SECOND_US, Timestamp};
use witness_wire::{BUCKET_HEIGHT_COUNT, SyncReply, SyncRequest, SyncStage};

use super::catch_up::Page;
use super::{ANNOUNCEMENT_COST, CatchUp, FRAME_COST, ReadBudget, count_signatures};
use crate::chain::Chain;
use crate::heights::Heights;
use crate::limits::SYNC_DIGESTS_MAX;
use crate::table::Table;
use crate::{BlockId, Output, StoreMessage};

/// A peer that is not ready, or whose schedule lags, is asked again after a quarter of the
/// time since `backoff_started_at`, within these.
const POLL_US_MIN: u64 = 50 * MILLISECOND_US;
const POLL_US_MAX: u64 = SECOND_US;
/// Heights that a signer's quota refused are requested again after this time.
const RETRY_US: u64 = 4 * SECOND_US;

#[derive(Clone, Copy, Debug)]
struct Pass {
    first_height: u64,
    /// The highest block that is not covered yet.
    last_block: BlockId,
    /// The round of catch-up for which it counts.
    round_number: Option<u64>,
    /// The lowest stage among its replies.
    stage: SyncStage,
    /// The lowest `last_stage_height` among its replies.
    last_stage_height: u64,
    /// The lowest `last_scheduled_height` among its replies.
    last_scheduled_height: u64,
    /// True if one of its replies had `is_lagging`.
    is_lagging: bool,
}

impl Pass {
    fn new(heights: Heights, round_number: Option<u64>) -> Self {
        Self {
            first_height: heights.first,
            last_block: BlockId::build_last(heights.last),
            round_number,
            stage: SyncStage::Ready,
            last_stage_height: u64::MAX,
            last_scheduled_height: u64::MAX,
            is_lagging: false,
        }
    }
}

#[derive(Debug)]
struct Session {
    identity: PublicKey,
    /// The time of the connection, or of the last change of the schedule.
    backoff_started_at: Timestamp,
    pass: Option<Pass>,
    /// The open request's `first_height`, and the table's size when it was sent.
    outstanding: Option<(u64, usize)>,
    queued: Option<Heights>,
    retry: Option<(Heights, Timestamp)>,
    poll_at: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct SyncClient {
    sessions: PeerMap<Session>,
    /// By identity, so that they survive a reconnect. A full one is removed.
    budgets: BTreeMap<PublicKey, ReadBudget>,
}

impl SyncClient {
    pub fn add_peer(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        identity: PublicKey,
        heights: Option<Heights>,
    ) {
        let session = Session {
            identity,
            backoff_started_at: now,
            pass: None,
            outstanding: None,
            queued: heights,
            retry: None,
            poll_at: now,
        };
        self.sessions.insert(peer, session);
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.sessions.remove(peer);
    }

    pub fn list_peers(&self) -> impl Iterator<Item = PeerKey> {
        self.sessions.keys()
    }

    pub fn get_identity(&self, peer: PeerKey) -> Option<PublicKey> {
        self.sessions.get(peer).map(|session| session.identity)
    }

    /// Queues a pass over `heights` with every peer.
    pub fn queue_pass(&mut self, heights: Heights) {
        self.sessions.values_mut().for_each(|it| it.queued = Some(heights.join(it.queued)));
    }

    /// Polls every peer at once, because the peers' schedules change at about the same time.
    pub fn reset_backoff(&mut self, now: Timestamp) {
        self.sessions.values_mut().for_each(|it| (it.backoff_started_at, it.poll_at) = (now, now));
    }

    pub fn queue_retry(&mut self, now: Timestamp, peer: PeerKey, height: u64) {
        if let Some(session) = self.sessions.get_mut(peer) {
            let heights = Heights::from_height(height);
            let (queued, due_at) = session.retry.unwrap_or((heights, now + RETRY_US));
            session.retry = Some((heights.join(Some(queued)), due_at));
        }
    }

    pub fn remove_full_budgets(&mut self, now: Timestamp) {
        self.budgets.retain(|_, budget| budget.get_used_percent(now) > 0);
    }

    /// Sends the next request to `peer` if one is due. Catch-up goes before other passes.
    pub fn send_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        (chain, table, catch_up): (&Chain, &mut Table, &CatchUp),
        outputs: &mut VecDeque<Output>,
    ) {
        let Some(session) = self.sessions.get_mut(peer).filter(|it| it.outstanding.is_none())
        else {
            return;
        };
        if let Some((heights, _)) = session.retry.take_if(|(_, due_at)| now >= *due_at) {
            session.queued = Some(heights.join(session.queued));
        }
        if let Some((number, heights)) = catch_up.get_needed_pass(&session.identity, chain)
            && now >= session.poll_at
            && session.pass.is_none_or(|pass| pass.round_number != Some(number))
            && let Some(pass) = session.pass.replace(Pass::new(heights, Some(number)))
        {
            let heights = Heights::new(pass.first_height, pass.last_block.height);
            session.queued = Some(heights.join(session.queued));
        }
        session.pass = session.pass.or_else(|| Some(Pass::new(session.queued.take()?, None)));
        let Some(pass) = &mut session.pass else { return };
        if self.budgets.get(&session.identity).is_some_and(|budget| budget.get_debt_end() > now) {
            return;
        }
        let first_open_height = chain.get_open_heights().first;
        pass.first_height = pass.first_height.max(first_open_height).min(pass.last_block.height);
        let request = build_request(chain, table, pass);
        session.outstanding = Some((request.first_height, table.count_entries()));
        outputs.push_back(Output::Send(peer, StoreMessage::SyncRequest(request)));
    }

    /// Returns whether the open request to `peer` is part of catch-up, or `None` if there is none.
    pub fn is_catch_up_request(&self, peer: PeerKey) -> Option<bool> {
        let session = self.sessions.get(peer)?;
        session.outstanding.and(session.pass).map(|pass| pass.round_number.is_some())
    }

    /// Closes the open request, after the items of `reply` were applied.
    pub fn complete_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        reply: &SyncReply,
        (chain, table, catch_up): (&Chain, &Table, &mut CatchUp),
    ) {
        let Some(session) = self.sessions.get_mut(peer) else { return };
        let (Some((first_height, entry_count)), Some(mut pass)) =
            (session.outstanding.take(), session.pass.take())
        else {
            return;
        };
        // Items that were new when the request was sent are free, whichever peer was first.
        let new_count = table.count_entries().saturating_sub(entry_count);
        let repeat_count = count_signatures(reply).saturating_sub(new_count) as u64;
        let budget = self.budgets.entry(session.identity).or_default();
        budget.charge(now, FRAME_COST + repeat_count * ANNOUNCEMENT_COST);

        let requested = BlockId::build_first(first_height)..pass.last_block;
        let below_request = first_height.checked_sub(1).map(BlockId::build_last);
        let mut next_block = reply.next_block.filter(|it| requested.contains(it)).or(below_request);
        let last_scheduled = BlockId::build_last(chain.get_last_scheduled_height());
        if let Some(skipped) = next_block.filter(|block| *block > last_scheduled) {
            next_block = Some(last_scheduled);
            if pass.round_number.is_some() {
                catch_up.mark_dropped(Heights::new(last_scheduled.height + 1, skipped.height));
            }
        }
        let next_block = next_block.filter(|block| block.height >= pass.first_height);
        pass.stage = pass.stage.min(reply.stage);
        pass.last_stage_height = pass.last_stage_height.min(reply.last_stage_height);
        pass.last_scheduled_height = pass.last_scheduled_height.min(reply.last_scheduled_height);
        pass.is_lagging |= reply.is_lagging;
        if let Some(number) = pass.round_number {
            let has_entry = |next: BlockId| {
                table.list_entries(next..=pass.last_block).any(|(key, _)| key.get_block() > next)
            };
            let page = Page {
                stage: pass.stage,
                last_stage_height: pass.last_stage_height,
                last_scheduled_height: pass.last_scheduled_height,
                is_lagging: pass.is_lagging,
                covered_from: next_block.map(|block| block.height.saturating_add(1)),
                is_progress: next_block.is_some_and(has_entry),
            };
            catch_up.record_page(number, session.identity, page);
            let needed_pass = catch_up.get_needed_pass(&session.identity, chain);
            if next_block.is_none() && needed_pass.is_some_and(|(needed, _)| needed == number) {
                session.poll_at =
                    now + ((now - session.backoff_started_at) / 4).clamp(POLL_US_MIN, POLL_US_MAX);
            }
        }
        session.pass = next_block.map(|last_block| Pass { last_block, ..pass });
    }
}

/// Returns the part of `blocks` that is below `covered`, unless it is empty.
pub(super) fn get_blocks_below(
    blocks: &RangeInclusive<BlockId>,
    covered: &RangeInclusive<BlockId>,
) -> Option<RangeInclusive<BlockId>> {
    let last_height = covered.start().height.checked_sub(1)?;
    Some(*blocks.start()..=BlockId::build_last(last_height)).filter(|rest| !rest.is_empty())
}

fn build_request(chain: &Chain, table: &mut Table, pass: &Pass) -> SyncRequest {
    let Pass { first_height, last_block, .. } = *pass;
    let mut request = SyncRequest { first_height, last_block, digests: Vec::new() };
    let mut rest = Some(BlockId::build_first(first_height)..=last_block);
    while let Some(blocks) = rest
        && let Some((digest, covered)) = table.compute_last_digest(chain, blocks.clone())
    {
        if request.digests.len() == SYNC_DIGESTS_MAX {
            request.first_height = (digest.index + 1) * BUCKET_HEIGHT_COUNT;
            break;
        }
        request.digests.push(digest);
        rest = get_blocks_below(&blocks, &covered);
    }
    request
}
