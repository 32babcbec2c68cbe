//! The queue of peers' requests. A peer over its budget waits for its reply.

use std::collections::BTreeMap;

use witness_commitment::PublicKey;
use witness_primitives::{PeerKey, Timestamp, TokenBucket};
use witness_wire::SyncRequest;

use super::SyncState;
use super::page::Page;
use super::report::add_report;
use crate::limits::*;
use crate::unscheduled::Unscheduled;

/// What the shared budget is charged for each verification, so that it permits 2,000 per second.
const VERIFICATION_COST: u64 = 2048;

#[derive(Debug, Default)]
struct Account {
    replies: TokenBucket<SYNC_PEER_BURST_BYTES, SYNC_PEER_BYTES_PER_S>,
    reply_frames: TokenBucket<SYNC_PEER_BURST_REPLIES, SYNC_PEER_REPLIES_PER_S>,
}

#[derive(Clone, Copy, Debug)]
struct Requester {
    peer: PeerKey,
    identity: PublicKey,
    is_observer: bool,
}

#[derive(Debug, Default)]
pub(crate) struct SyncServer {
    /// Each peer's are in order of arrival. The peers take turns.
    requests: Vec<(Requester, SyncRequest)>,
    /// By identity, so that they survive a reconnect. One with full budgets is removed.
    accounts: BTreeMap<PublicKey, Account>,
    /// For peers, and for observers.
    shared_budgets: [TokenBucket<SYNC_SHARED_BURST_BYTES, SYNC_SHARED_BYTES_PER_S>; 2],
}

impl SyncServer {
    /// Returns false if `peer` has too many open requests.
    pub fn queue_request(
        &mut self,
        (peer, identity, is_observer): (PeerKey, PublicKey, bool),
        request: &SyncRequest,
    ) -> bool {
        if self.requests.iter().filter(|(it, _)| it.peer == peer).count()
            >= SEGMENT_OPEN_REQUESTS_MAX
        {
            return false;
        }
        let mut request = request.clone();
        request.digests.truncate(SYNC_DIGESTS_MAX);
        if let Some(catch_up) = &mut request.catch_up {
            catch_up.turns.truncate(SEGMENT_TURNS_MAX);
            catch_up.turns.retain(|turn| turn.first_height <= turn.last_height);
            catch_up.turns.dedup_by(|turn, previous| turn.first_height <= previous.last_height);
        }
        self.requests.push((Requester { peer, identity, is_observer }, request));
        true
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.requests.retain(|(requester, _)| requester.peer != peer);
    }

    pub fn remove_full_budgets(&mut self, now: Timestamp) {
        self.accounts.retain(|_, account| account.replies.get_used_percent(now) > 0);
    }

    /// Answers the first request that the budgets permit. The caller must remove the page's `invalid_keys`.
    pub fn pop_reply(
        &mut self,
        now: Timestamp,
        state: &mut SyncState,
        unscheduled: &mut Unscheduled,
    ) -> Option<(PeerKey, Page)> {
        let index = self.requests.iter().position(|(requester, _)| {
            let account = self.accounts.entry(requester.identity).or_default();
            let shared_budget = &self.shared_budgets[usize::from(requester.is_observer)];
            let has_budget = account.replies.get_debt_end() <= now;
            (has_budget || shared_budget.get_debt_end() <= now)
                && account.reply_frames.try_charge(now, 1)
        })?;
        let (Requester { peer, identity, is_observer }, request) = self.requests.remove(index);
        self.requests.sort_by_key(|(requester, _)| requester.peer == peer);
        let mut page = Page::build(&request, state, unscheduled);
        add_report(&mut page, &identity, &request, state, unscheduled);
        let is_paid = self.accounts.entry(identity).or_default().replies.try_charge(now, page.cost);
        let cost = page.verification_count as u64 * VERIFICATION_COST
            + if is_paid { 0 } else { page.cost };
        self.shared_budgets[usize::from(is_observer)].charge(now, cost);
        Some((peer, page))
    }
}
