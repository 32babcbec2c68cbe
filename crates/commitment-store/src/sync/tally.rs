//! The sums of all peers' votes, and the rules by which they confirm a height.
//!
//! A height is confirmed when it has a *quorum* and no peer is *awaited*. The *voters* are the known
//! peers, or the private peers of a node that has no others. A reply replaces its sender's share of the
//! sums, so its cost does not depend on the number of peers.

use std::collections::BTreeMap;

use witness_commitment::PublicKey;
use witness_primitives::SECOND_US;
use witness_wire::SyncStage;

use super::vote::{Peer, Role, Timer, Vote};
use crate::height_set::HeightSet;
use crate::heights::Heights;

const READY_PEER_COUNT: i32 = 3;
/// The timeout for a private peer while no voter is ready. It may be the only node that kept its disk,
/// and it cannot be dialed: it notices a silent connection after 2 s, and then dials again.
const PRIVATE_TIMEOUT_US: u64 = 3 * SECOND_US;
/// From the start, until a ready peer is a quorum although it has only dialed this node.
const UNSELECTED_QUORUM_DELAY_US: u64 = 10 * SECOND_US;
/// How long a node that has lost data waits for every peer, and for a peer to correct its finality,
/// before it relies on its validator's view and its signing records.
pub(super) const RECOVERY_TIMEOUT_US: u64 = 10 * SECOND_US;
/// How long such a node waits for a majority of its voters, at the heights that its validator may have read.
const OLD_HEIGHT_TIMEOUT_US: u64 = 30 * SECOND_US;
/// How far the wait for a private peer spreads: the diameter of a roster of 1,000 nodes.
const PRIVATE_WAIT_HOPS_MAX: u8 = 3;
/// How far a wait spreads among nodes that have lost data: a mesh of six hops, with a margin.
const RECOVERY_HOPS_MAX: u8 = 8;

/// What is counted for each height. [`count_vote`] has the conditions.
#[derive(Clone, Copy)]
pub(super) enum Count {
    Scheduled,
    Voter,
    UnheardVoter,
    UnheardPrivate,
    AwaitedForReply,
    AwaitedForReadiness,
    Fenced,
    Lagging,
    Deferred,
    Lost,
    ConnectedLost,
    Final,
    ReadyFinal,
    ReadyOpen,
    OpenVoter,
    PublicMajority,
    HeardVoter,
    HeardWithSamePeers,
    MajorityVoter,
    MajorityWithSamePeers,
    Ready,
    ReadyChosen,
    ReadyVoter,
    ReadyUnselected,
    Forced,
    /// The first of `RECOVERY_HOPS_MAX` counts: the voters whose hop limit exceeds 0, 1, and so on.
    HopLimit,
}

/// The second array has the votes that count only under [`Tally::counts_above_schedule`].
type Counts = [[i32; COUNTS_LEN]; 2];
const COUNTS_LEN: usize = Count::HopLimit as usize + RECOVERY_HOPS_MAX as usize;
const ZERO_COUNTS: Counts = [[0; COUNTS_LEN]; 2];

fn count_vote(peer: &Peer, vote: &Vote, is_voter: bool, is_member: bool) -> Counts {
    use Count::*;
    let (is_heard, is_chosen) = (vote.stage.is_some(), peer.role != Role::Unsolicited);
    let has_majority = is_member && vote.stage >= Some(SyncStage::HeardMajority);
    let is_ready = is_member && vote.stage == Some(SyncStage::Ready);
    let mut counts = ZERO_COUNTS;
    if !peer.is_selected() {
        counts[0][AwaitedForReply as usize] = (peer.waits.for_reply && !is_heard).into();
        counts[0][ReadyUnselected as usize] = (is_member && vote.is_complete()).into();
        return counts;
    }
    for (count, applies) in [
        (Voter, is_voter),
        (UnheardVoter, is_voter && !is_heard),
        (UnheardPrivate, peer.role == Role::Private && !is_heard),
        (AwaitedForReply, peer.waits.for_reply && !is_heard),
        (AwaitedForReadiness, peer.waits.for_readiness && !is_ready),
        (Fenced, vote.is_fenced),
        (Lagging, vote.is_lagging),
        (Deferred, is_heard && (vote.is_above_schedule || vote.is_lost || vote.is_deferred)),
        (Lost, vote.is_lost),
        (ConnectedLost, vote.is_lost && is_chosen && peer.is_connected),
        (Final, vote.is_final),
        (ReadyFinal, vote.is_final && vote.stage == Some(SyncStage::Ready)),
        (ReadyOpen, !vote.is_final && is_member && vote.is_complete()),
        (OpenVoter, !vote.is_final && is_voter && is_heard),
        (PublicMajority, has_majority && peer.role != Role::Private),
    ] {
        counts[0][count as usize] = applies.into();
    }
    for (count, applies) in [
        (HeardVoter, is_voter && is_heard),
        (HeardWithSamePeers, is_voter && is_heard && peer.has_same_peers),
        (MajorityVoter, is_voter && has_majority),
        (MajorityWithSamePeers, is_voter && has_majority && peer.has_same_peers),
        (Ready, is_ready),
        (ReadyChosen, is_ready && is_chosen),
        (ReadyVoter, is_ready && is_voter),
        (Forced, is_member && vote.is_forced),
    ] {
        counts[usize::from(vote.is_above_schedule)][count as usize] =
            (applies && !vote.is_lost).into();
    }
    if is_voter && peer.role == Role::Known {
        counts[0][HopLimit as usize..][..peer.hop_limit.min(RECOVERY_HOPS_MAX).into()].fill(1);
    }
    counts
}

fn add_counts(sums: &mut Counts, counts: &Counts, factor: i32) {
    let pairs = sums.as_flattened_mut().iter_mut().zip(counts.as_flattened());
    pairs.for_each(|(sum, count)| *sum += factor * count);
}

/// The timeouts that belong to no single peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Deadlines {
    is_private_wait_over: bool,
    counts_unselected_peers: bool,
    is_recovery_overdue: bool,
    is_old_height_wait_over: bool,
}

impl Deadlines {
    fn new(timer: Timer) -> Self {
        Self {
            is_private_wait_over: !timer.is_running(0, PRIVATE_TIMEOUT_US),
            counts_unselected_peers: timer.clock >= UNSELECTED_QUORUM_DELAY_US,
            is_recovery_overdue: timer.is_recovery_overdue(),
            is_old_height_wait_over: timer.has_had_votes_for(OLD_HEIGHT_TIMEOUT_US),
        }
    }
}

/// The peers and their sums. After a change of a public field, call [`Self::update_peers`].
#[derive(Debug, Default)]
pub(super) struct Tallies {
    /// Each identity that is known or private, or was ever connected. Observers have no vote.
    peers: BTreeMap<PublicKey, Peer>,
    /// By how much the sums at each height differ from those just below it.
    differences: BTreeMap<u64, Counts>,
    pub scheduled_heights: HeightSet,
    /// `None` until the node has set its known peers.
    pub voter_role: Option<Role>,
    /// Below it, the network has no other public node, so the known peers are no voters.
    pub first_shared_height: u64,
    pub timer: Timer,
    /// Only a ready peer is a quorum. A majority of followers knows nothing of the validators' network.
    pub needs_ready_peer: bool,
    deadlines: Deadlines,
    /// An input of the rules has changed since the caller cleared it.
    pub is_changed: bool,
}

impl Tallies {
    pub fn get_peers(&self) -> &BTreeMap<PublicKey, Peer> {
        &self.peers
    }

    /// Edits the peer `identity`, which is added if it is new.
    pub fn update_peer<T>(&mut self, identity: PublicKey, edit: impl FnOnce(&mut Peer) -> T) -> T {
        let previous = self.peers.remove(&identity).inspect(|peer| self.add_peer(peer, -1));
        let mut peer = previous.unwrap_or_else(|| Peer::new(Role::Unsolicited));
        let result = edit(&mut peer);
        peer.waits = peer.compute_waits(self.timer);
        self.add_peer(&peer, 1);
        self.peers.insert(identity, peer);
        self.is_changed = true;
        result
    }

    /// Edits the timeouts of the peer `identity`. [`Self::expire_waits`] applies the change.
    pub fn edit_timeouts(&mut self, identity: PublicKey, edit: impl FnOnce(&mut Peer)) {
        self.peers.entry(identity).and_modify(edit);
    }

    /// Edits every peer, and computes the sums anew.
    pub fn update_peers(&mut self, mut edit: impl FnMut(&PublicKey, &mut Peer)) {
        self.differences.clear();
        let mut counts = ZERO_COUNTS;
        counts[0][Count::Scheduled as usize] = 1;
        self.scheduled_heights.clone().list_ranges().for_each(|it| self.add_range(it, &counts, 1));
        for (identity, mut peer) in std::mem::take(&mut self.peers) {
            edit(&identity, &mut peer);
            peer.waits = peer.compute_waits(self.timer);
            self.add_peer(&peer, 1);
            self.peers.insert(identity, peer);
        }
        self.is_changed = true;
    }

    /// Stops awaiting the peers whose timeouts have expired.
    pub fn expire_waits(&mut self) {
        let expired = self.peers.iter().filter(|(_, it)| it.waits != it.compute_waits(self.timer));
        for identity in Vec::from_iter(expired.map(|(identity, _)| *identity)) {
            self.update_peer(identity, |_| {});
        }
        let deadlines = Deadlines::new(self.timer);
        self.is_changed |= std::mem::replace(&mut self.deadlines, deadlines) != deadlines;
    }

    fn add_peer(&mut self, peer: &Peer, factor: i32) {
        let (shared_height, removal_height) = (self.first_shared_height, peer.removal_height);
        for (range, vote) in peer.votes.iter() {
            let heights = Heights::new(*range.start(), *range.end());
            let parts = heights.split_at(shared_height);
            for part in parts.flat_map(|it| it.split_at(removal_height.unwrap_or(0))) {
                let role =
                    if part.first < shared_height { Some(Role::Private) } else { self.voter_role };
                let is_member = removal_height.is_none_or(|height| part.first < height);
                self.add_range(
                    part,
                    &count_vote(peer, vote, role == Some(peer.role), is_member),
                    factor,
                );
            }
        }
    }

    fn add_range(&mut self, heights: Heights, counts: &Counts, factor: i32) {
        let end = heights.last.checked_add(1).map(|height| (height, -factor));
        for (height, factor) in end.into_iter().chain([(heights.first, factor)]) {
            let difference = self.differences.entry(height).or_insert(ZERO_COUNTS);
            add_counts(difference, counts, factor);
            if *difference == ZERO_COUNTS {
                self.differences.remove(&height);
            }
        }
    }

    /// Splits all heights into ascending ranges, each of which has one tally.
    pub fn list_tallies(&self) -> Vec<Tally> {
        let mut tally = Tally {
            heights: Heights::ALL,
            counts: ZERO_COUNTS,
            knows_voters: self.voter_role.is_some(),
            needs_ready_peer: self.needs_ready_peer,
            deadlines: Deadlines::new(self.timer),
        };
        let mut tallies = Vec::with_capacity(self.differences.len() + 1);
        for (&height, difference) in &self.differences {
            if let Some(last) = height.checked_sub(1) {
                tallies.push(Tally { heights: Heights::new(tally.heights.first, last), ..tally });
            }
            tally.heights.first = height;
            add_counts(&mut tally.counts, difference, 1);
        }
        tallies.push(tally);
        tallies
    }
}

/// The sums for a range of heights.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    pub heights: Heights,
    counts: Counts,
    knows_voters: bool,
    needs_ready_peer: bool,
    deadlines: Deadlines,
}

pub(super) fn find_heights(tallies: &[Tally], predicate: impl Fn(&Tally) -> bool) -> HeightSet {
    tallies.iter().filter(|it| predicate(it)).map(|it| it.heights.first..=it.heights.last).collect()
}

impl Tally {
    pub fn get_count(&self, count: Count) -> i32 {
        let [count, above_count] = self.counts.each_ref().map(|counts| counts[count as usize]);
        count + if above_count > 0 && self.counts_above_schedule() { above_count } else { 0 }
    }

    pub fn has_any(&self, count: Count) -> bool {
        self.get_count(count) > 0
    }

    /// A peer counts above its schedule only if no peer has seen an announcement there. If this node's
    /// schedule has the height, all voters must also have replied.
    fn counts_above_schedule(&self) -> bool {
        let lacks_replies = self.has_any(Count::Scheduled) && self.has_any(Count::UnheardVoter);
        !lacks_replies && !self.has_any(Count::Lagging)
    }

    /// The node itself counts only together with peers that have the same other peers.
    fn is_majority(&self, votes: Count, same_peer_votes: Count) -> bool {
        let (voter_count, group_size) =
            (self.get_count(Count::Voter), 1 + self.get_count(same_peer_votes));
        2 * self.get_count(votes) > voter_count
            || (group_size > 1 && 2 * group_size > voter_count + 1)
    }

    pub fn has_heard_majority(&self) -> bool {
        self.is_majority(Count::HeardVoter, Count::HeardWithSamePeers)
    }

    fn has_informed_majority(&self) -> bool {
        self.is_majority(Count::MajorityVoter, Count::MajorityWithSamePeers)
    }

    /// A quorum is one ready peer that this node has selected, or a majority of the voters that have each heard a majority of
    /// theirs. A whole network starts in the second way.
    pub fn has_quorum(&self, is_recovering: bool) -> bool {
        let has_votes = self.has_any(Count::Ready)
            || (self.deadlines.counts_unselected_peers && self.has_any(Count::ReadyUnselected))
            || (!self.needs_ready_peer && self.has_informed_majority());
        (self.knows_voters && !self.has_any(Count::Voter))
            || (has_votes && (!is_recovering || self.get_recovery_hop_limit() == 0))
    }

    /// Returns true if only the wait for every peer prevents a quorum, and has lasted for its timeout.
    pub fn is_recovery_overdue(&self) -> bool {
        self.deadlines.is_recovery_overdue && self.has_quorum(false)
    }

    /// Returns true if that timeout has passed, and the validator's finality and the voters that share it
    /// outnumber the peers at which the height is final.
    pub fn is_finality_outvoted(&self) -> bool {
        self.deadlines.is_recovery_overdue
            && self.get_count(Count::OpenVoter) >= self.get_count(Count::Final)
    }

    /// A choice that this node has delivered went to all of its connected peers, so a majority of them
    /// probably has it, although a single ready peer may not.
    pub fn is_majority_awaited(&self) -> bool {
        !self.deadlines.is_old_height_wait_over
            && self.has_any(Count::UnheardVoter)
            && 2 * self.get_count(Count::UnheardVoter) >= self.get_count(Count::Voter)
    }

    /// With fewer than three ready peers and no majority, a chosen peer is awaited until it is ready.
    pub fn is_any_peer_awaited(&self) -> bool {
        let needs_readiness =
            self.get_count(Count::ReadyChosen) < READY_PEER_COUNT && !self.has_informed_majority();
        self.has_any(Count::AwaitedForReply)
            || (needs_readiness && self.has_any(Count::AwaitedForReadiness))
            || self.get_private_wait_hop_limit() > 0
    }

    /// Returns true if connected peers that have seen an announcement and cannot supply it outvote
    /// the ready ones. It takes two of them, because the claim has no proof.
    pub fn is_announcement_lost(&self) -> bool {
        let ready_count = self.get_count(Count::ReadyChosen);
        self.get_count(Count::ConnectedLost) > ready_count.max(1) && ready_count < READY_PEER_COUNT
    }

    fn get_highest_hop_limit(&self) -> u8 {
        self.counts[0][Count::HopLimit as usize..].iter().filter(|count| **count > 0).count() as u8
    }

    /// Returns a value above 0 while a private peer of this node, or of one near it, is awaited.
    pub fn get_private_wait_hop_limit(&self) -> u8 {
        match self.has_any(Count::UnheardPrivate) {
            _ if self.deadlines.is_private_wait_over || self.has_any(Count::ReadyVoter) => 0,
            true => PRIVATE_WAIT_HOPS_MAX + 1,
            false => self.get_highest_hop_limit().min(PRIVATE_WAIT_HOPS_MAX),
        }
    }

    /// For a node that knows that it has lost data, any peer may be the last holder. Returns a value above
    /// 0 until a public peer is ready, or every node within `RECOVERY_HOPS_MAX` has heard all of its chosen
    /// peers. It starts at its maximum, so no reply can precede the wait.
    pub fn get_recovery_hop_limit(&self) -> u8 {
        let has_source = self.has_any(Count::ReadyVoter)
            || self.get_count(Count::Ready) > self.get_count(Count::ReadyChosen);
        match self.has_any(Count::UnheardVoter) || self.has_any(Count::UnheardPrivate) {
            _ if has_source => 0,
            true => RECOVERY_HOPS_MAX + 1,
            false => self.get_highest_hop_limit(),
        }
    }
}
