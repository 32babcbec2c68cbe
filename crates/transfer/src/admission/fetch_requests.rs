//! The requests of roster members to fetch a witness that this node lacks.
//!
//! A member dials the holders itself, so a download here would only add load to a network in which
//! reads already stall. This node therefore passes the request to just the peers that the member cannot
//! dial, and downloads what one of them holds. It searches all of its peers only after the member has gained no
//! chunk for a long time, because the path between that member and a holder may have failed.

use std::collections::BTreeMap;

use witness_commitment::{CommitmentId, PublicKey};
use witness_link::Timing;
use witness_primitives::{MILLISECOND_US, PeerKey, Timestamp};

use crate::fair_clock::FairClock;

/// An overloaded holder can leave a member without a chunk for half as long.
const SEARCH_DELAY_DEADLINES: u64 = 4;
/// In idle periods. A search takes one for each hop, so it has crossed the network long before it may
/// pass a node again. Otherwise searches for a lost witness would restart each other without end.
const PROPAGATION_INTERVAL_IDLE_PERIODS: u64 = 16;
/// One member's requests. Beyond it, the highest is forgotten.
const REQUESTS_PER_MEMBER_MAX: usize = 64;
/// At this interval, the forwarded queries take a fourteenth of their recipient's budget for control frames.
const QUERY_INTERVAL_US: u64 = 50 * MILLISECOND_US;
const QUERY_BURST_COUNT: u64 = 256;

#[derive(Debug)]
struct FetchRequest {
    /// The chunks that the member has offered since `stalled_at`.
    offered_count: u32,
    stalled_at: Timestamp,
    renewed_at: Timestamp,
}

/// The latest search of all peers for one member.
#[derive(Debug)]
struct MemberSearch {
    id: CommitmentId,
    expires_at: Timestamp,
    /// Until this time the member's requests start a search at once, because an earlier one has succeeded.
    immediate_until: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct FetchRequests {
    requests: BTreeMap<PeerKey, BTreeMap<CommitmentId, FetchRequest>>,
    searches: BTreeMap<PeerKey, MemberSearch>,
    /// When the search for each witness may next be propagated.
    propagation_times: BTreeMap<CommitmentId, Timestamp>,
    query_clock: FairClock,
}

impl FetchRequests {
    /// Records a request of `member`, which has `offered_count` chunks. Returns true if this node is
    /// to search all of its peers.
    pub fn add_request(
        &mut self,
        now: Timestamp,
        (member, id): (PeerKey, CommitmentId),
        offered_count: u32,
        timing: &Timing,
    ) -> bool {
        let requests = self.requests.entry(member).or_default();
        let previous = requests.get(&id).filter(|it| it.offered_count == offered_count);
        let stalled_at = previous.map_or(now, |it| it.stalled_at);
        requests.insert(id, FetchRequest { offered_count, stalled_at, renewed_at: now });
        if requests.len() > REQUESTS_PER_MEMBER_MAX {
            requests.pop_last();
        }
        now >= stalled_at + SEARCH_DELAY_DEADLINES * timing.deadline_us
    }

    /// Returns true if a recent search for `member` has found its witness. The path that the member
    /// lacks then probably leads to its next witness too.
    pub fn check_recent_success(
        &mut self,
        now: Timestamp,
        member: PeerKey,
        is_held: impl Fn(&CommitmentId) -> bool,
    ) -> bool {
        let Some(search) = self.searches.get_mut(&member) else { return false };
        if is_held(&search.id) {
            search.immediate_until = search.expires_at;
        }
        now < search.immediate_until
    }

    /// Records that a search of all peers starts. Returns true if it is to be propagated: it then lasts
    /// until the neighbors search too.
    pub fn record_search(
        &mut self,
        now: Timestamp,
        (member, id): (PeerKey, CommitmentId),
        timing: &Timing,
    ) -> bool {
        let immediate_until = self.searches.get(&member).map_or(0, |it| it.immediate_until);
        let expires_at = now + 2 * timing.get_idle_us();
        self.searches.insert(member, MemberSearch { id, expires_at, immediate_until });
        let is_propagated = !self.propagation_times.contains_key(&id);
        let next_at = now + PROPAGATION_INTERVAL_IDLE_PERIODS * timing.get_idle_us();
        self.propagation_times.entry(id).or_insert(next_at);
        is_propagated
    }

    pub fn remove_request(&mut self, member: PeerKey, id: &CommitmentId) {
        self.requests.get_mut(&member).map(|requests| requests.remove(id));
    }

    pub fn list_members(&self, id: CommitmentId) -> impl Iterator<Item = PeerKey> {
        self.requests.iter().filter(move |(_, it)| it.contains_key(&id)).map(|(member, _)| *member)
    }

    /// Returns true if a query of the member `identity` may be forwarded.
    pub fn try_charge_query(&mut self, now: Timestamp, identity: PublicKey) -> bool {
        let burst_us = QUERY_BURST_COUNT * QUERY_INTERVAL_US;
        self.query_clock.try_charge(now, identity, QUERY_INTERVAL_US, burst_us)
    }

    /// A stalled download repeats its request at intervals of up to `Timing::get_idle_us`.
    pub fn expire_requests(&mut self, now: Timestamp, timing: &Timing) {
        self.searches.retain(|_, it| now < it.expires_at);
        self.propagation_times.retain(|_, next_at| now < *next_at);
        self.requests.retain(|_, requests| {
            requests.retain(|_, it| now < it.renewed_at + 2 * timing.get_idle_us());
            !requests.is_empty()
        });
    }
}
