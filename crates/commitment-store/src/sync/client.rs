//! This node's requests to all peers, and the budgets that pace them.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::PublicKey;
use witness_primitives::{PeerKey, PeerMap, Timestamp, TokenBucket};
use witness_wire::{BUCKET_HEIGHT_COUNT, BlockId, SyncReply};

use super::repair::{RETRY_US, Repair};
use super::segments::{check_full_page, list_live_segments};
use super::session::{OpenRequest, RequestKind, Session};
use super::*;
use crate::heights::Heights;
use crate::limits::{SEGMENT_BURST_SIGNATURES, SEGMENT_SIGNATURES_PER_S};
use crate::{CommitmentKey, Offense, Output, StoreMessage};

/// Polls stop at this use of the budget, which leaves the rest to queries.
const POLL_BUDGET_PERCENT: u64 = 50;
/// The latest announcements in different buckets that count as live, in total and of one signer.
const LIVE_KEYS_MAX: usize = 16;
const SIGNER_LIVE_KEYS_MAX: usize = 4;

#[derive(Debug, Default)]
struct Account {
    budget: ReadBudget,
    /// Pays for the full pages that catch-up awaits. An honest peer sends known commitments wherever a digest differs.
    awaited_budget: TokenBucket<SEGMENT_BURST_SIGNATURES, SEGMENT_SIGNATURES_PER_S>,
}

#[derive(Debug, Default)]
pub(crate) struct SyncClient {
    sessions: PeerMap<Session>,
    /// By identity, so that they survive a reconnect. A full one is removed.
    accounts: BTreeMap<PublicKey, Account>,
    /// Of the latest new announcements, newest first.
    pub announced_keys: VecDeque<CommitmentKey>,
    /// See [`Self::queue_throttled_repair`].
    unthrottled_at: Timestamp,
}

impl SyncClient {
    pub fn add_peer(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        identity: PublicKey,
        state: &SyncState,
    ) {
        self.sessions.insert(peer, Session::new(now, identity, state));
    }

    pub fn record_hello(&mut self, peer: PeerKey) {
        self.sessions.get_mut(peer).into_iter().for_each(|session| session.has_sent_hello = true);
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

    /// Returns `None` for an observer.
    pub fn get_repair_mut(&mut self, peer: PeerKey) -> Option<&mut Repair> {
        self.sessions.get_mut(peer).map(|session| &mut session.repair)
    }

    pub fn list_repairs_mut(&mut self) -> impl Iterator<Item = &mut Repair> {
        self.sessions.values_mut().map(|session| &mut session.repair)
    }

    /// Asks every peer for `heights`.
    pub fn queue_repair(&mut self, heights: Heights) {
        self.list_repairs_mut().for_each(|repair| repair.queue_heights(heights));
    }

    /// Like [`Self::queue_repair`]. Calls that are less than `RETRY_US` apart share later requests.
    pub fn queue_throttled_repair(&mut self, now: Timestamp, heights: Heights) {
        match now >= std::mem::replace(&mut self.unthrottled_at, now + RETRY_US) {
            true => self.queue_repair(heights),
            false => self.list_repairs_mut().for_each(|repair| repair.queue_retry(now, heights)),
        }
    }

    /// Records a new announcement, whose segment catch-up then covers first.
    pub fn record_announcement(&mut self, key: CommitmentKey) {
        let mut count = 1;
        self.announced_keys.retain(|it| {
            let is_replaced = it.height / BUCKET_HEIGHT_COUNT == key.height / BUCKET_HEIGHT_COUNT;
            count += usize::from(it.producer == key.producer && !is_replaced);
            it.producer != key.producer || (!is_replaced && count <= SIGNER_LIVE_KEYS_MAX)
        });
        self.announced_keys.push_front(key);
        self.announced_keys.truncate(LIVE_KEYS_MAX);
    }

    pub fn remove_full_budgets(&mut self, now: Timestamp) {
        self.accounts.retain(|_, it| {
            it.budget.get_refill_time(0).max(it.awaited_budget.get_refill_time(0)) > now
        });
    }

    fn apply_invalidation(&mut self, now: Timestamp, state: &mut SyncState) {
        let heights = std::mem::take(&mut state.catch_up.invalidated_heights);
        if !heights.is_empty() {
            self.sessions.values_mut().for_each(|it| it.invalidate_heights(now, &heights, state));
        }
    }

    /// Sends the requests that are due to each of `peers`.
    pub fn send_requests(
        &mut self,
        now: Timestamp,
        peers: &[PeerKey],
        state: &mut SyncState,
        outputs: &mut VecDeque<Output>,
    ) {
        self.apply_invalidation(now, state);
        let (chain, CatchUp { unconfirmed_heights, recovery, .. }) = (state.chain, &state.catch_up);
        let live_segments: Vec<_> = (chain.get_header_height().into_iter())
            .chain(self.announced_keys.iter().map(|key| key.height))
            .flat_map(|height| list_live_segments(chain, height))
            .filter(|it| {
                unconfirmed_heights.overlaps(*it) || recovery.refused_heights.overlaps(*it)
            })
            .collect();
        let live_heights = live_segments.iter().map(|it| it.first..=it.last).collect();
        for &peer in peers {
            let Some(session) = self.sessions.get_mut(peer) else { continue };
            let identity = session.identity;
            let mut budget = self.accounts.get(&identity).map(|it| it.budget).unwrap_or_default();
            if budget.get_used_percent(now) < POLL_BUDGET_PERCENT {
                session.poll_heights(now, &live_heights, state);
            }
            while let Some(request) = session.open_request(now, &live_segments, budget, state) {
                budget.charge(now, compute_request_cost(request));
                self.accounts.entry(identity).or_default().budget = budget;
                outputs.push_back(Output::Send(peer, StoreMessage::SyncRequest(request.clone())));
            }
        }
    }

    /// Returns the use of the budget of `peer`, if it has no open request.
    pub fn find_idle_budget_percent(&self, now: Timestamp, peer: PeerKey) -> Option<u64> {
        let session = self.sessions.get(peer).filter(|it| it.open_requests.is_empty())?;
        Some(self.accounts.get(&session.identity).map_or(0, |it| it.budget.get_used_percent(now)))
    }

    /// Notes a `request` of the survey, which the caller sends.
    pub fn open_survey_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        request: SyncRequest,
        entry_count: usize,
    ) {
        let session = &mut self.sessions[peer];
        let account = self.accounts.entry(session.identity).or_default();
        account.budget.charge(now, compute_request_cost(&request));
        // It is the first open request, so no timeout starts at its `sent_at`.
        let (kind, (heights, sent_at)) = (RequestKind::Survey, Default::default());
        session.open_requests.push_back(OpenRequest {
            kind,
            request,
            heights,
            sent_at,
            entry_count,
        });
    }

    /// Returns the blocks at which the reply to the oldest open request may end, if that is of the survey.
    pub fn find_survey_blocks(&self, peer: PeerKey) -> Option<std::ops::Range<BlockId>> {
        let open = self.sessions.get(peer)?.open_requests.front()?;
        let blocks = BlockId::build_first(open.request.first_height)..open.request.last_block;
        (open.kind == RequestKind::Survey).then_some(blocks)
    }

    /// Returns the kind of the oldest open request to `peer`.
    pub fn get_open_request(&self, peer: PeerKey) -> Option<RequestKind> {
        self.sessions.get(peer)?.open_requests.front().map(|open| open.kind)
    }

    /// Closes that request, after the items of `reply` were applied. Returns true for a full page that
    /// catch-up has awaited.
    pub fn complete_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        reply: &SyncReply,
        state: &mut SyncState,
    ) -> Result<bool, Box<Offense>> {
        self.apply_invalidation(now, state);
        let session = &mut self.sessions[peer];
        let request = &session.open_requests[0].request;
        let requested = BlockId::build_first(request.first_height)..request.last_block;
        let next_block = reply.next_block.filter(|block| requested.contains(block));
        let is_full = match next_block.filter(|_| request.catch_up.is_some()) {
            Some(block) => check_full_page(request, reply, block, state)?,
            None => false,
        };
        let open = session.open_requests.pop_front().expect("a request is open");
        session.record_reply(now, &open, reply, next_block.map(|block| (block, is_full)), state);

        let (account, signature_count) =
            (self.accounts.entry(session.identity).or_default(), count_signatures(reply) as u64);
        let is_awaited = is_full
            && open.request.catch_up.is_some_and(|it| it.needs_unscheduled)
            && account.awaited_budget.try_charge(now, signature_count);
        // Items that were new when the request was sent are free, whichever peer was first.
        let added_count = state.table.count_entries().saturating_sub(open.entry_count) as u64;
        let known_count = if is_awaited { 0 } else { signature_count.saturating_sub(added_count) };
        let range_count = reply.catch_up.as_ref().map_or(0, |report| report.count_ranges() as u64);
        account
            .budget
            .charge(now, FRAME_COST + known_count * ANNOUNCEMENT_COST + range_count * RANGE_COST);
        Ok(is_awaited)
    }
}
