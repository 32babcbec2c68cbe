//! The replies to peers' requests. A peer over its budget waits for its reply.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use witness_commitment::{Announcement, PublicKey};
use witness_primitives::{PeerKey, PeerMap, Timestamp, TokenBucket};
use witness_wire::{SyncReply, SyncRequest};

use super::client::get_blocks_below;
use super::{ANNOUNCEMENT_COST, CatchUp, DIGEST_COST, FRAME_COST, ReadBudget, count_signatures};
use crate::chain::Chain;
use crate::limits::*;
use crate::table::Table;
use crate::unscheduled::Unscheduled;
use crate::{BlockId, Output, StoreMessage};

#[derive(Debug, Default)]
struct Account {
    requests: ReadBudget,
    replies: TokenBucket<SYNC_PEER_BURST_BYTES, SYNC_PEER_BYTES_PER_S>,
}

#[derive(Debug, Default)]
pub(crate) struct SyncServer {
    /// In order of arrival, at most one per peer.
    requests: VecDeque<(PeerKey, PublicKey, SyncRequest)>,
    /// By identity, so that they survive a reconnect. One with full budgets is removed.
    accounts: BTreeMap<PublicKey, Account>,
    shared_budget: TokenBucket<SYNC_SHARED_BURST_BYTES, SYNC_SHARED_BYTES_PER_S>,
    /// What observers use instead of `shared_budget`.
    observer_budget: TokenBucket<SYNC_SHARED_BURST_BYTES, SYNC_SHARED_BYTES_PER_S>,
}

impl SyncServer {
    /// Returns false if `peer` did not wait for its previous reply.
    pub fn queue_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        identity: PublicKey,
        request: &SyncRequest,
    ) -> bool {
        if self.requests.iter().any(|(waiting, ..)| *waiting == peer) {
            return false;
        }
        let budget = &mut self.accounts.entry(identity).or_default().requests;
        // Only a reconnect lets a request arrive during a debt.
        let cost = FRAME_COST + request.digests.len() as u64 * DIGEST_COST;
        let is_within_budget = budget.try_charge(now, cost);
        let digests = request.digests.iter().take(SYNC_DIGESTS_MAX).copied().collect();
        self.requests.push_back((peer, identity, SyncRequest { digests, ..*request }));
        is_within_budget
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.requests.retain(|(waiting, ..)| *waiting != peer);
    }

    pub fn remove_full_budgets(&mut self, now: Timestamp) {
        self.accounts.retain(|_, account| {
            account.requests.get_used_percent(now) + account.replies.get_used_percent(now) > 0
        });
    }

    pub fn send_replies(
        &mut self,
        now: Timestamp,
        (chain, table, catch_up): (&Chain, &mut Table, &CatchUp),
        unscheduled: &Unscheduled,
        observers: &PeerMap<PublicKey>,
        outputs: &mut VecDeque<Output>,
    ) {
        self.requests.retain(|(peer, identity, request)| {
            let account = self.accounts.entry(*identity).or_default();
            let shared_budget = match observers.contains_key(*peer) {
                true => &mut self.observer_budget,
                false => &mut self.shared_budget,
            };
            let has_budget = account.replies.get_debt_end() <= now;
            if account.requests.get_debt_end() > now
                || !(has_budget || shared_budget.get_debt_end() <= now)
            {
                return true;
            }
            let (mut reply, mut step_count) = build_reply(chain, table, request);
            let received = unscheduled
                .list_earlier_announcements(identity, *peer)
                .inspect(|_| step_count += 1);
            return_announcements(chain, request, received, &mut reply);
            let signature_count = count_signatures(&reply) as u64;
            let cost = FRAME_COST + signature_count * ANNOUNCEMENT_COST + step_count * DIGEST_COST;
            match has_budget {
                true => account.replies.charge(now, cost),
                false => shared_budget.charge(now, cost),
            }
            let last_scheduled_height = chain.get_last_scheduled_height();
            let (stage, last_stage_height) = catch_up.get_stage(chain, request.first_height);
            let last_seen_height =
                unscheduled.get_last_height().max(catch_up.get_last_dropped_height());
            let is_lagging = last_seen_height.is_some_and(|height| {
                height >= request.first_height
                    && height.min(request.last_block.height) > last_scheduled_height
            });
            let reply = Box::new(SyncReply {
                stage,
                last_stage_height,
                last_scheduled_height,
                is_lagging,
                ..reply
            });
            outputs.push_back(Output::Send(*peer, StoreMessage::SyncReply(reply)));
            false
        });
    }
}

/// Adds to `reply` what the requester itself has announced for heights that this node's schedule gives
/// to another producer. It may have had a newer schedule, and lost its disk since. The signatures
/// are not verified, so no other peer gets them.
fn return_announcements<'a>(
    chain: &Chain,
    request: &SyncRequest,
    received: impl Iterator<Item = &'a Announcement>,
    reply: &mut SyncReply,
) {
    let get_block = |announcement: &Announcement| BlockId::from(&announcement.commitment);
    let heights = request.first_height..=chain.get_last_scheduled_height();
    let is_on_page = |block: BlockId| {
        heights.contains(&block.height)
            && block <= request.last_block
            && Some(block) > reply.next_block
    };
    let mut announcements: Vec<_> = received.filter(|it| is_on_page(get_block(it))).collect();
    announcements.sort_by_key(|it| Reverse(get_block(it)));
    let next_block = announcements.get(SYNC_PAGE_SIGNATURES_MAX).map(|it| get_block(it));
    reply.next_block = next_block.filter(|it| *it < request.last_block).or(reply.next_block);
    reply.announcements.extend(announcements.into_iter().take(SYNC_PAGE_SIGNATURES_MAX));
}

/// Returns one page, and the number of buckets and entries that were examined for it.
fn build_reply(chain: &Chain, table: &mut Table, request: &SyncRequest) -> (SyncReply, u64) {
    let (mut reply, mut step_count) = (SyncReply::default(), 0);
    let mut rest = Some(BlockId::build_first(request.first_height)..=request.last_block);
    while let Some(blocks) = rest.filter(|blocks| !blocks.is_empty())
        && let Some((digest, covered)) = table.compute_last_digest(chain, blocks.clone())
    {
        rest = get_blocks_below(&blocks, &covered);
        step_count += 1;
        if request.digests.contains(&digest) {
            continue;
        }
        for (key, entry) in table.list_entries(covered).rev() {
            let is_full = count_signatures(&reply) >= SYNC_PAGE_SIGNATURES_MAX;
            if (is_full || step_count >= SYNC_PAGE_STEPS_MAX)
                && key.get_block() < request.last_block
            {
                reply.next_block = Some(key.get_block());
                return (reply, step_count as u64);
            }
            step_count += 1;
            if chain.is_scheduled(&key) {
                reply.equivocations.extend(entry.conflict.as_ref().map(|conflict| conflict.proof));
                reply.announcements.extend(entry.choice.map(|choice| *choice.announcement));
            }
        }
    }
    (reply, step_count as u64)
}
