//! The replies to peers' requests. A peer over its budget waits for its reply.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::{ChainId, PublicKey};
use witness_primitives::{PeerKey, PeerMap, Timestamp, TokenBucket};
use witness_wire::{SyncReply, SyncRequest};

use super::client::get_blocks_below;
use super::report::add_report;
use super::{
    ANNOUNCEMENT_COST, CatchUp, DIGEST_COST, FRAME_COST, HeightSet, REQUEST_TURNS_MAX, ReadBudget,
    TURN_COST, VERIFICATION_COST, count_signatures,
};
use crate::chain::Chain;
use crate::heights::Heights;
use crate::limits::*;
use crate::table::Table;
use crate::tombstones::Tombstones;
use crate::unscheduled::Unscheduled;
use crate::{BlockId, CommitmentKey, Output, StoreMessage};

#[derive(Debug, Default)]
struct Account {
    requests: ReadBudget,
    replies: TokenBucket<SYNC_PEER_BURST_BYTES, SYNC_PEER_BYTES_PER_S>,
    reply_frames: TokenBucket<SYNC_PEER_BURST_REPLIES, SYNC_PEER_REPLIES_PER_S>,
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
        let turn_count = request.catch_up.as_ref().map_or(0, |it| it.turns.len()) as u64;
        let cost = FRAME_COST + request.digests.len() as u64 * DIGEST_COST + turn_count * TURN_COST;
        let is_within_budget = budget.try_charge(now, cost);
        self.requests.push_back((peer, identity, limit_request(request)));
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

    /// Returns the restored choices whose signature has proved invalid. The caller must remove them.
    pub fn send_replies(
        &mut self,
        now: Timestamp,
        (chain, table, tombstones, catch_up): (&Chain, &mut Table, &Tombstones, &CatchUp),
        (unscheduled, chain_id): (&mut Unscheduled, &ChainId),
        observers: &PeerMap<PublicKey>,
        outputs: &mut VecDeque<Output>,
    ) -> Vec<CommitmentKey> {
        let mut invalid_keys = Vec::new();
        self.requests.retain(|(peer, identity, request)| {
            let account = self.accounts.entry(*identity).or_default();
            let shared_budget = match observers.contains_key(*peer) {
                true => &mut self.observer_budget,
                false => &mut self.shared_budget,
            };
            let has_budget = account.replies.get_debt_end() <= now;
            if account.requests.get_debt_end() > now
                || !(has_budget || shared_budget.get_debt_end() <= now)
                || !account.reply_frames.try_charge(now, 1)
            {
                return true;
            }
            let (mut reply, work_cost, descheduled) =
                build_reply((chain, chain_id), table, tombstones, request, &mut invalid_keys);
            add_unscheduled(&mut reply, (*peer, identity, request), (chain, chain_id), unscheduled);
            let signature_count = count_signatures(&reply) as u64;
            let cost = FRAME_COST + signature_count * ANNOUNCEMENT_COST + work_cost;
            match has_budget {
                true => account.replies.charge(now, cost),
                false => shared_budget.charge(now, cost),
            }
            add_report(
                &mut reply,
                (identity, request),
                (chain, catch_up, unscheduled),
                &descheduled,
                &invalid_keys.iter().map(|key| key.height..=key.height).collect(),
            );
            outputs.push_back(Output::Send(*peer, StoreMessage::SyncReply(Box::new(reply))));
            false
        });
        invalid_keys
    }
}

/// Returns `request` without excess items, and without turns that are empty or out of order.
fn limit_request(request: &SyncRequest) -> SyncRequest {
    let mut request = request.clone();
    request.digests.truncate(SYNC_DIGESTS_MAX);
    if let Some(catch_up) = &mut request.catch_up {
        catch_up.turns.truncate(REQUEST_TURNS_MAX);
        catch_up.turns.retain(|turn| turn.first_height <= turn.last_height);
        catch_up.turns.dedup_by(|turn, previous| turn.first_height <= previous.last_height);
    }
    request
}

/// Returns the producer at `height` in the requester's schedule, if `request` names that turn.
fn find_named_producer(request: &SyncRequest, height: u64) -> Option<PublicKey> {
    let turns = &request.catch_up.as_ref()?.turns;
    let turn = turns.get(turns.partition_point(|turn| turn.last_height < height))?;
    (turn.first_height <= height).then_some(turn.producer)
}

/// Returns true if `request` asks for `key` also where this node's schedule excludes it.
fn is_named(request: &SyncRequest, key: &CommitmentKey) -> bool {
    request.catch_up.as_ref().is_some_and(|it| it.needs_unscheduled)
        && find_named_producer(request, key.height) == Some(key.producer)
}

/// Adds to `reply` the announcements that wait for this node's schedule and match the requester's.
/// A requester that names no turns gets what it has announced itself on an earlier connection: it
/// may have had a newer schedule, and lost its disk since.
fn add_unscheduled(
    reply: &mut SyncReply,
    (peer, identity, request): (PeerKey, &PublicKey, &SyncRequest),
    (chain, chain_id): (&Chain, &ChainId),
    unscheduled: &mut Unscheduled,
) {
    let is_requested = |sender: &PublicKey, source: PeerKey, key: &CommitmentKey| {
        let is_on_page = key.height >= request.first_height
            && key.get_block() <= request.last_block
            && Some(key.get_block()) > reply.next_block;
        let is_returned = request.catch_up.is_none()
            && (sender == identity && source != peer)
            && key.height <= chain.get_last_scheduled_height();
        is_on_page && (is_returned || is_named(request, key))
    };
    let mut announcements =
        unscheduled.list_verified(chain_id, is_requested, SYNC_PAGE_SIGNATURES_MAX + 1);
    if announcements.len() > SYNC_PAGE_SIGNATURES_MAX {
        let next_block = announcements.pop().map(|it| BlockId::from(&it.commitment));
        reply.next_block = next_block.filter(|it| *it < request.last_block).or(reply.next_block);
    }
    reply.announcements.extend(announcements);
}

/// Returns one page, the cost of the buckets, entries and signatures that were examined for it, and
/// the heights at which it passed an entry of a descheduled signer, or of one that the requester's
/// schedule excludes. Most of the latter are omitted: the requester awaits pages of them only for a limited time.
/// Adds the choices that it omits for an invalid signature to `invalid_keys`.
fn build_reply(
    (chain, chain_id): (&Chain, &ChainId),
    table: &mut Table,
    tombstones: &Tombstones,
    request: &SyncRequest,
    invalid_keys: &mut Vec<CommitmentKey>,
) -> (SyncReply, u64, HeightSet) {
    let (mut reply, mut step_count, mut verification_count) = (SyncReply::default(), 0, 0);
    let tombstones = request.catch_up.is_some().then_some(tombstones);
    let list_removed =
        |blocks: &_| tombstones.map(|it| it.list_removed(blocks)).unwrap_or_default();
    let is_excluded = |key: &CommitmentKey| {
        find_named_producer(request, key.height).is_some_and(|it| it != key.producer)
    };
    let (mut omitted_count, mut listed_excluded_heights) = (0, Vec::new());
    // A height that is split between pages is reported with the last of them.
    let top_blocks = Heights::from_height(request.last_block.height).to_blocks();
    let top_keys = table.merge_keys(top_blocks.clone(), &list_removed(&top_blocks));
    let mut descheduled_heights: HeightSet = (top_keys.iter())
        .filter(|key| !chain.is_scheduled(key) || is_excluded(key))
        .map(|key| key.height..=key.height)
        .collect();
    let mut rest = Some(BlockId::build_first(request.first_height)..=request.last_block);
    'buckets: while let Some(blocks) = rest.filter(|blocks| !blocks.is_empty())
        && let Some((digest, covered)) =
            table.compute_last_digest(chain, tombstones, blocks.clone())
    {
        if omitted_count >= SYNC_PAGE_OMISSIONS_MAX {
            reply.next_block = Some(*blocks.end());
            break;
        }
        rest = get_blocks_below(&blocks, &covered);
        step_count += 1;
        // Digests cover scheduled signers only.
        let is_equal = request.digests.contains(&digest);
        if is_equal && !(request.catch_up.is_some() && table.may_have_descheduled(digest.index)) {
            continue;
        }
        let removed = list_removed(&covered);
        for key in table.merge_keys(covered, &removed).into_iter().rev() {
            if is_excluded(&key) {
                descheduled_heights.insert(Heights::from_height(key.height));
                // One entry makes the requester report its height to its own peers without a time limit.
                if !chain.is_scheduled(&key)
                    || listed_excluded_heights.last() == Some(&key.height)
                    || listed_excluded_heights.len() == SYNC_PAGE_EXCLUDED_SIGNATURES_MAX
                {
                    omitted_count += 1;
                    continue;
                }
                listed_excluded_heights.push(key.height);
            }
            let is_full = count_signatures(&reply) >= SYNC_PAGE_SIGNATURES_MAX;
            if (is_full || step_count >= SYNC_PAGE_STEPS_MAX)
                && key.get_block() < request.last_block
            {
                reply.next_block = Some(key.get_block());
                break 'buckets;
            }
            step_count += 1;
            let is_scheduled = chain.is_scheduled(&key);
            if !is_scheduled {
                descheduled_heights.insert(Heights::from_height(key.height));
            }
            let is_listed = if is_scheduled { !is_equal } else { is_named(request, &key) };
            if is_listed {
                let choice = table.get_choice_mut(&key).and_then(|choice| {
                    verification_count += usize::from(!choice.announcement.is_verified());
                    let verified = choice.announcement.verify_once(chain_id);
                    invalid_keys.extend(verified.is_none().then_some(key));
                    Some(*verified?)
                });
                let (entry, removed) = (table.get_entry(&key), removed.get(&key));
                verification_count += removed.map_or(0, |it| it.count_unverified());
                let removed = removed.filter(|it| it.verify_signatures(chain_id));
                let proof = entry.and_then(|it| Some(it.conflict.as_ref()?.proof));
                reply.equivocations.extend(proof.or_else(|| removed?.proof.as_deref().copied()));
                reply.announcements.extend(choice.or(removed.map(|it| it.announcement)));
            }
        }
    }
    let cost = (step_count + omitted_count) as u64 * DIGEST_COST
        + verification_count as u64 * VERIFICATION_COST;
    (reply, cost, descheduled_heights)
}
