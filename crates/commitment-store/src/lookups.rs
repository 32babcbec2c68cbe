//! The open lookups of single commitments, and the limits on their frames.
//!
//! Only the node that needs a witness repeats its request. Every other node forwards a request once,
//! with a lower hop limit, so lookups cannot sustain each other.

mod queue;

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::VerifiedAnnouncement;
use witness_primitives::{MILLISECOND_US, PeerKey, PeerMap, SECOND_US, Timestamp, TokenBucket};

use self::queue::{LookupQueue, QueuedRequest};
use crate::limits::*;
use crate::{CommitmentKey, LookupService};

/// An announcement normally follows its header within this time.
const FIRST_DELAY_US: u64 = 200 * MILLISECOND_US;
/// A round of requests ends after this time, also if replies are missing.
const ROUND_US: u64 = SECOND_US;
/// A lookup ends after this time without a new demand or request.
const LIFETIME_US: u64 = 3 * SECOND_US;
/// The same for a verdict, whose next attempt takes the result.
const VERDICT_LIFETIME_US: u64 = 60 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Lookup {
    /// The peers that get a second reply once this node has the commitment.
    pub requesters: BTreeSet<PeerKey>,
    /// The different commitments that this round has found for a final height.
    pub sides: Vec<VerifiedAnnouncement>,
    /// The signer is descheduled, and `sides` is kept only as the subject of a verdict.
    pub is_for_verdict: bool,
    /// The latest round was requested by a roster node.
    pub is_for_roster_peer: bool,
    /// Only roster nodes need the witness. They dial its holders themselves, and can invent blocks.
    pub skips_search: bool,
    /// Until then, another node needs the witness, whoever has requested the latest round.
    search_until: Timestamp,
    /// Up to two different commitments from the peers' tombstones.
    /// Those offer no body, so these can only dispute `sides`.
    pub disputing_sides: Vec<VerifiedAnnouncement>,
    /// When a configured or private peer first replied that it needs a pin.
    pub peer_undecided_at: Option<Timestamp>,
    /// The height is final at a peer.
    pub is_final_at_peer: bool,
    /// The last round began after catch-up, so it has asked every reachable peer.
    pub has_asked_all_peers: bool,
    /// When the open round times out, and the peers that have not replied in it.
    round: Option<(Timestamp, BTreeSet<PeerKey>)>,
    /// When the next round is due, and its hop limit.
    next_round: Option<(Timestamp, u8)>,
    /// No request is forwarded before this time.
    next_forward_at: Timestamp,
    /// Until then, this node itself needs the witness.
    repeat_until: Timestamp,
    /// It only lacks the commitment of a header, which an announcement may bring first.
    awaits_announcement: bool,
    expires_at: Timestamp,
}

impl Lookup {
    fn require_search(&mut self, now: Timestamp) {
        (self.skips_search, self.search_until) = (false, now + LIFETIME_US);
    }
}

#[derive(Debug)]
struct Peer {
    is_observer: bool,
    service: LookupService,
    reply_budget: TokenBucket<{ 4 * LOOKUP_REPLIES_PER_S }, LOOKUP_REPLIES_PER_S>,
    /// Only for a roster node.
    forward_budget: TokenBucket<{ 4 * PEER_LOOKUPS_PER_S }, PEER_LOOKUPS_PER_S>,
}

#[derive(Debug, Default)]
pub(crate) struct Lookups {
    open: BTreeMap<CommitmentKey, Lookup>,
    /// The connections that have the extension.
    peers: PeerMap<Peer>,
    own_budget: TokenBucket<{ 4 * OWN_LOOKUPS_PER_S }, OWN_LOOKUPS_PER_S>,
    queue: LookupQueue,
    roster_budget: TokenBucket<{ 4 * ROSTER_LOOKUPS_PER_S }, ROSTER_LOOKUPS_PER_S>,
}

impl Lookups {
    pub fn add_peer(&mut self, peer: PeerKey, is_observer: bool, service: LookupService) {
        if !self.peers.contains_key(peer) {
            let (reply_budget, forward_budget) = Default::default();
            self.peers.insert(peer, Peer { is_observer, service, reply_budget, forward_budget });
            self.queue.add_peer(peer);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.peers.remove(peer);
        self.queue.remove_peer(peer);
        for lookup in self.open.values_mut() {
            lookup.requesters.remove(&peer);
            lookup.round.iter_mut().for_each(|(_, awaited)| _ = awaited.remove(&peer));
        }
    }

    pub fn is_roster_peer(&self, peer: PeerKey) -> bool {
        self.peers.get(peer).is_some_and(|it| it.service == LookupService::Reply && !it.is_observer)
    }

    /// Returns true if a private or configured peer, which a roster node cannot dial, has lookups.
    pub fn has_non_roster_peer(&self) -> bool {
        self.peers.values().any(|it| it.service != LookupService::Reply)
    }

    /// Returns the commitments that [`Self::add_verdict_demand`] has found.
    pub fn get_verdict_subjects(&self, key: &CommitmentKey) -> &[VerifiedAnnouncement] {
        self.open.get(key).filter(|it| it.is_for_verdict).map_or(&[], |it| &it.sides)
    }

    /// Opens or renews a lookup for the commitment of a descheduled signer.
    pub fn add_verdict_demand(&mut self, now: Timestamp, key: CommitmentKey) {
        self.add_retained_demand(now, key);
        self.open.get_mut(&key).into_iter().for_each(|lookup| lookup.is_for_verdict = true);
    }

    /// Like [`Self::add_demand`], and keeps the replies until the next attempt of a verdict.
    pub fn add_retained_demand(&mut self, now: Timestamp, key: CommitmentKey) {
        self.add_demand(now, key);
        self.open
            .get_mut(&key)
            .into_iter()
            .for_each(|it| it.expires_at = now + VERDICT_LIFETIME_US);
    }

    pub fn get_lookup_mut(&mut self, key: &CommitmentKey) -> Option<&mut Lookup> {
        self.open.get_mut(key)
    }

    pub fn is_open(&self, key: &CommitmentKey) -> bool {
        self.open.contains_key(key)
    }

    /// Lists the keys, with the round that has been due for longest first.
    pub fn list_keys(&self) -> Vec<CommitmentKey> {
        let mut keys: Vec<_> = self.open.keys().copied().collect();
        keys.sort_by_cached_key(|key| self.open[key].next_round);
        keys
    }

    /// Opens or renews a lookup for a witness that this node needs.
    pub fn add_demand(&mut self, now: Timestamp, key: CommitmentKey) {
        if self.open.len() < LOOKUPS_MAX || self.is_open(&key) {
            let lookup = self.open.entry(key).or_default();
            lookup.repeat_until = now + LIFETIME_US;
            lookup.expires_at = lookup.expires_at.max(now + LIFETIME_US);
            (lookup.is_for_roster_peer, lookup.awaits_announcement) = (false, false);
            lookup.require_search(now);
            lookup.next_round.get_or_insert((now + FIRST_DELAY_US, LOOKUP_HOP_LIMIT));
        }
    }

    /// Like [`Self::add_demand`], until [`Self::record_commitment`].
    pub fn add_commitment_demand(&mut self, now: Timestamp, key: CommitmentKey) {
        let is_only_demand = self.open.get(&key).is_none_or(|it| it.awaits_announcement);
        self.add_demand(now, key);
        self.open.get_mut(&key).into_iter().for_each(|it| it.awaits_announcement = is_only_demand);
    }

    /// Cancels the further rounds of a lookup that only lacked the commitment of `key`.
    pub fn record_commitment(&mut self, key: &CommitmentKey) {
        if let Some(lookup) = self.open.get_mut(key).filter(|it| it.awaits_announcement) {
            (lookup.awaits_announcement, lookup.repeat_until, lookup.next_round) = (false, 0, None);
        }
    }

    /// Makes the next round of an open lookup due, because its requests carry the new pin of `key`.
    pub fn record_pin(&mut self, now: Timestamp, key: &CommitmentKey) {
        self.record_commitment(key);
        if let Some(lookup) = self.open.get_mut(key) {
            lookup.next_round = Some((now, LOOKUP_HOP_LIMIT));
        }
    }

    /// Returns true if a request of `peer` is to be answered.
    pub fn try_charge_reply(&mut self, now: Timestamp, peer: PeerKey) -> bool {
        self.peers.get_mut(peer).is_some_and(|it| it.reply_budget.try_charge(now, 1))
    }

    /// Asks for one round for a request of `peer`, unless one has just begun. With `is_missing`, the
    /// peer gets a second reply. Call [`Self::pop_forwarded_key`] next.
    pub fn add_request(
        &mut self,
        now: Timestamp,
        key: CommitmentKey,
        peer: PeerKey,
        hop_limit: u8,
        skips_search: bool,
        is_missing: bool,
    ) {
        let skips_search = skips_search || self.is_roster_peer(peer);
        if let Some(lookup) = self.open.get_mut(&key).filter(|_| !skips_search) {
            lookup.require_search(now);
        }
        let hop_limit = hop_limit.min(LOOKUP_HOP_LIMIT).checked_sub(1);
        if let Some(hop_limit) = hop_limit.filter(|_| self.is_forward_due(now, &key)) {
            let request = QueuedRequest {
                key,
                peer,
                hop_limit,
                skips_search,
                needs_second_reply: is_missing,
                received_at: now,
            };
            if !self.is_roster_peer(peer) {
                self.queue.push_request(request);
            } else if self.peers[peer].forward_budget.try_charge(now, 1)
                && self.roster_budget.try_charge(now, 1)
            {
                self.queue.charge_round(now);
                self.schedule_round(now, &request);
            }
        }
        if let Some(lookup) = self.open.get_mut(&key).filter(|_| is_missing) {
            lookup.requesters.insert(peer);
        }
    }

    /// Takes the next queued request that the rate permits, and returns the key of its lookup.
    pub fn pop_forwarded_key(&mut self, now: Timestamp) -> Option<CommitmentKey> {
        let request = self.queue.pop_request(now)?;
        if self.is_forward_due(now, &request.key) {
            self.queue.charge_peer(now, request.peer);
            self.schedule_round(now, &request);
        }
        if let Some(lookup) = self.open.get_mut(&request.key).filter(|_| request.needs_second_reply)
        {
            lookup.requesters.insert(request.peer);
        }
        Some(request.key)
    }

    fn is_forward_due(&self, now: Timestamp, key: &CommitmentKey) -> bool {
        self.open.get(key).is_none_or(|it| it.next_round.is_none() && now >= it.next_forward_at)
    }

    fn schedule_round(&mut self, now: Timestamp, request: &QueuedRequest) {
        let is_roster_peer = self.is_roster_peer(request.peer);
        let lookup = self.open.entry(request.key).or_default();
        (lookup.next_round, lookup.is_for_roster_peer) =
            (Some((now, request.hop_limit)), is_roster_peer);
        match request.skips_search {
            true => lookup.skips_search = now >= lookup.search_until,
            false => lookup.require_search(now),
        }
        lookup.expires_at = lookup.expires_at.max(now + LIFETIME_US);
    }

    /// Starts the round of `key` if it is due. Returns its hop limit and the peers to ask.
    pub fn start_round(
        &mut self,
        now: Timestamp,
        key: &CommitmentKey,
    ) -> Option<(u8, BTreeSet<PeerKey>)> {
        let lookup = self.open.get_mut(key).filter(|lookup| lookup.round.is_none())?;
        let (_, hop_limit) = lookup.next_round.take_if(|(due_at, hop_limit)| {
            now >= *due_at && (*hop_limit < LOOKUP_HOP_LIMIT || self.own_budget.try_charge(now, 1))
        })?;
        if hop_limit == LOOKUP_HOP_LIMIT {
            self.queue.charge_round(now);
        }
        let peers = self.peers.iter().filter(|(_, it)| !it.is_observer).map(|(peer, _)| peer);
        let (peers, end_at): (BTreeSet<_>, _) = (peers.collect(), now + ROUND_US);
        lookup.round = Some((end_at, peers.clone()));
        lookup.next_round = (end_at < lookup.repeat_until).then_some((end_at, LOOKUP_HOP_LIMIT));
        lookup.next_forward_at = now + ROUND_US / 2;
        Some((hop_limit, peers))
    }

    /// Returns true if the open round of `key` was waiting for `peer`.
    pub fn record_reply(&mut self, key: &CommitmentKey, peer: PeerKey) -> bool {
        let round = self.open.get_mut(key).and_then(|lookup| lookup.round.as_mut());
        round.is_some_and(|(_, awaited)| awaited.remove(&peer))
    }

    /// Ends the round of `key` once all peers have replied or it has timed out. Returns `None` while
    /// it goes on, and otherwise whether this call has ended it.
    pub fn end_round(&mut self, now: Timestamp, key: &CommitmentKey) -> Option<bool> {
        let round = &mut self.open.get_mut(key)?.round;
        let ended = round.take_if(|(end_at, awaited)| awaited.is_empty() || now >= *end_at);
        round.is_none().then_some(ended.is_some())
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.open.retain(|_, lookup| now < lookup.expires_at || lookup.round.is_some());
    }
}
