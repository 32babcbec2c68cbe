//! The rules by which the votes of the peers confirm one height.
//!
//! A height is confirmed when it has a *quorum* and no peer is *awaited*.
//!
//! The *voters* are the known peers, or the private peers of a node that has no others. A quorum is
//! one ready peer, or a majority of the voters that have each heard a majority of theirs. A whole
//! network starts in the second way. The node itself counts toward a majority only together with
//! peers that have the same other peers, and only if none of their disks was empty.
//!
//! A forced peer is no quorum. It replaces one only for accepting: the node is then forced too.
//!
//! A peer counts for a height above its schedule only if no peer has seen an announcement there.
//! If this node's schedule has that height, all voters must also have replied.
//!
//! Each known, private or connected peer is awaited until it has sent what it holds for the height.
//! With fewer than three ready peers and no majority, it is awaited until it is ready. Every wait
//! has a timeout, which only new commitments extend without a limit, and not at the live heights.
//!
//! The exception is a node that knows that it has lost data, while no public peer is ready. Any peer
//! may then be the last holder, so it waits for each chosen one, and for those of its peers. A node
//! that has lost nothing times out as usual, and its readiness ends that wait for all others.

use std::collections::BTreeMap;

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};

use super::HeightSet;
use super::vote::{Role, Vote};

const READY_PEER_COUNT: usize = 3;
/// A peer that sends no page for this long counts as unreachable.
pub(super) const TIMEOUT_US: u64 = SECOND_US;
/// The same for a private peer while no voter is ready. It may be the only node that kept its disk,
/// and it cannot be dialed: it notices a silent connection after 2 s, and then dials again.
const PRIVATE_TIMEOUT_US: u64 = 3 * SECOND_US;
/// A running private peer has dialed this node within this time of its start: it retries every 0.4 s.
const PRIVATE_DIAL_US: u64 = 600 * MILLISECOND_US;
/// How long pages can extend the timeout, unless they bring new commitments. Any store may be a
/// snapshot, so those are awaited without a limit and do not count, and [`super::probe`] covers the live heights.
const PAGING_TIMEOUT_US: u64 = 10 * SECOND_US;
/// How far the wait for a private peer spreads: the diameter of a roster of 1,000 nodes.
const PRIVATE_WAIT_HOPS_MAX: u8 = 3;
/// How far a wait spreads among nodes that have lost data: a mesh of six hops, with a margin.
const RECOVERY_HOPS_MAX: u8 = 8;

/// The votes, as they apply to one height.
pub(super) struct Tally<'a> {
    pub votes: &'a BTreeMap<PublicKey, Vote>,
    /// `None` while the node does not know its peers.
    pub voter_role: Option<Role>,
    pub height: u64,
    /// This node's schedule has the height.
    pub is_scheduled: bool,
    /// This node knows that it has lost data, and has not caught up since.
    pub is_recovering: bool,
}

/// The clock of catch-up, and its value at the first quorum. No timeout starts before that.
#[derive(Clone, Copy)]
pub(super) struct Timer {
    pub clock: Timestamp,
    pub quorum_at: Timestamp,
}

impl Timer {
    pub fn has_expired(self) -> bool {
        !self.is_running(0, TIMEOUT_US)
    }

    pub fn has_recent_new_entries(self, vote: &Vote) -> bool {
        self.is_running(vote.new_entries_at, TIMEOUT_US)
    }

    fn is_running(self, started_at: Timestamp, timeout_us: u64) -> bool {
        self.clock < started_at.max(self.quorum_at) + timeout_us
    }
}

type GetHeights = fn(&Vote) -> &HeightSet;

impl Tally<'_> {
    fn list_voters(&self) -> impl Iterator<Item = &Vote> {
        self.votes.values().filter(|vote| Some(vote.role) == self.voter_role)
    }

    fn list_chosen_peers(&self) -> impl Iterator<Item = &Vote> {
        self.votes.values().filter(|vote| vote.role != Role::Unsolicited)
    }

    /// Returns a test of whether a vote counts and has the height in the set of `get_heights`.
    fn build_filter(&self, get_heights: GetHeights) -> impl Fn(&&Vote) -> bool {
        let height = self.height;
        let has_all_replies = self.list_voters().all(|vote| vote.heard_heights.contains(height));
        let counts_above_schedule = (has_all_replies || !self.is_scheduled)
            && !self.votes.values().any(|vote| vote.lagging_heights.contains(height));
        move |vote| {
            get_heights(vote).contains(height)
                && (vote.can_record(height)
                    || (counts_above_schedule && !vote.lost_heights.contains(height)))
        }
    }

    fn has_majority(&self, get_heights: GetHeights) -> bool {
        let votes: Vec<_> = self.list_voters().filter(self.build_filter(get_heights)).collect();
        let group_size = 1 + votes.iter().filter(|vote| vote.has_same_peers).count();
        let voter_count = self.list_voters().count();
        2 * votes.len() > voter_count || (group_size > 1 && 2 * group_size > voter_count + 1)
    }

    pub fn has_heard_majority(&self) -> bool {
        self.has_majority(|vote| &vote.heard_heights)
    }

    fn count_ready_peers<'a>(&self, votes: impl Iterator<Item = &'a Vote>) -> usize {
        votes.filter(self.build_filter(|vote| &vote.ready_heights)).count()
    }

    /// Returns true if connected peers that have seen an announcement and cannot supply it outvote
    /// the ready ones. It takes two of them, because the claim has no proof.
    pub fn is_announcement_lost(&self) -> bool {
        let has_lost = |vote: &&Vote| vote.is_connected && vote.lost_heights.contains(self.height);
        let ready_count = self.count_ready_peers(self.list_chosen_peers());
        self.list_chosen_peers().filter(has_lost).count() > ready_count.max(1)
            && ready_count < READY_PEER_COUNT
    }

    pub fn has_quorum(&self) -> bool {
        let has_no_peers = self.voter_role.is_some() && self.list_voters().next().is_none();
        let has_votes = self.count_ready_peers(self.votes.values()) > 0
            || self.has_majority(|vote| &vote.majority_heights);
        has_no_peers || (has_votes && self.get_recovery_hop_limit() == 0)
    }

    pub fn has_forced_peer(&self) -> bool {
        let has_vote = self.build_filter(|vote| &vote.forced_heights);
        self.votes.values().any(|vote| has_vote(&vote))
    }

    /// Returns a value above 0 while a private peer of this node, or of one near it, is awaited.
    pub fn get_private_wait_hop_limit(&self, timer: Timer) -> u8 {
        if !timer.is_running(0, PRIVATE_TIMEOUT_US)
            || self.count_ready_peers(self.list_voters()) > 0
        {
            return 0;
        }
        let get_hop_limit = |vote: &Vote| match vote.role {
            Role::Private if !vote.heard_heights.contains(self.height) => PRIVATE_WAIT_HOPS_MAX + 1,
            Role::Known => vote.private_wait_hop_limit.min(PRIVATE_WAIT_HOPS_MAX),
            Role::Private | Role::Unsolicited => 0,
        };
        self.votes.values().map(get_hop_limit).max().unwrap_or(0)
    }

    /// Returns a value above 0 until a public peer is ready, or every node within `RECOVERY_HOPS_MAX`
    /// has heard all of its chosen peers. It starts at its maximum, so no reply can precede the wait.
    pub fn get_recovery_hop_limit(&self) -> u8 {
        let is_voter = |vote: &Vote| Some(vote.role) == self.voter_role;
        let sources = self.votes.values().filter(|it| it.role != Role::Private || is_voter(it));
        if !self.is_recovering || self.count_ready_peers(sources) > 0 {
            return 0;
        }
        let get_hop_limit = |vote: &Vote| match vote.heard_heights.contains(self.height) {
            true if vote.role == Role::Private => 0,
            true => vote.private_wait_hop_limit.min(RECOVERY_HOPS_MAX),
            false => RECOVERY_HOPS_MAX + 1,
        };
        let awaited = self.votes.values().filter(|it| it.role == Role::Private || is_voter(it));
        awaited.map(get_hop_limit).max().unwrap_or(0)
    }

    pub fn is_any_peer_awaited(&self, timer: Timer) -> bool {
        let has_ready_peers = self.count_ready_peers(self.list_chosen_peers()) >= READY_PEER_COUNT;
        let needs_readiness = !has_ready_peers && !self.has_majority(|vote| &vote.majority_heights);
        let is_awaited = |vote: &Vote| {
            let is_missing = match vote.role {
                Role::Unsolicited => vote.is_connected && !vote.heard_heights.contains(self.height),
                Role::Private if !vote.is_connected && timer.clock >= PRIVATE_DIAL_US => false,
                _ if needs_readiness => !vote.ready_heights.contains(self.height),
                _ => !vote.heard_heights.contains(self.height),
            };
            let is_paging = (timer.is_running(vote.progress_at, TIMEOUT_US)
                && timer.is_running(
                    vote.wait_started_at + vote.new_entries_wait_us,
                    PAGING_TIMEOUT_US,
                ))
                || timer.has_recent_new_entries(vote);
            let is_paging = is_paging && !vote.failed_probe_heights.contains(self.height);
            is_missing
                && (timer.is_running(vote.wait_started_at, TIMEOUT_US)
                    || (is_paging && !vote.heard_heights.contains(self.height)))
        };
        self.votes.values().any(is_awaited) || self.get_private_wait_hop_limit(timer) > 0
    }
}
