//! When a node has heard enough peers to know the choices that it may have lost.
//!
//! **Invariant.** A node accepts or signs nothing for a block while a commitment that a reachable
//! honest peer holds for it could have been withheld or dropped, for any reason. A peer is
//! *reachable* if it replies within the timeouts of [`super::quorum`].
//!
//! A node accepts and signs only at *confirmed* heights, and every height starts unconfirmed. Four
//! rules keep the invariant:
//!
//! 1. A height is confirmed only after every reachable peer has covered it.
//! 2. A peer covers a height by sending all that it holds of the producer in the *requester's*
//!    schedule, whatever its own schedule says, and by reporting whether it knows of anything else.
//! 3. What a peer has only reported, or this node could not record, marks the height as *dropped*.
//!    When the reason ends, the height is unconfirmed again until that peer has covered it anew.
//! 4. A peer counts toward a quorum only below the height at which a roster removes it, whether that
//!    roster is pending or active. A height that thereby loses its last public vote is unconfirmed again.
//!    The removed node applies this to its own replies too, for a peer that lacks that roster.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{Hash, PublicKey};
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp};

use super::HeightSet;
use super::quorum::{TIMEOUT_US, Tally, Timer};
use super::vote::{Page, Role, Vote};
use crate::Schedule;
use crate::chain::Chain;
use crate::heights::Heights;
use crate::limits::SYNC_OVERFLOW_ANNOUNCEMENTS_MAX;

/// A longer gap between two calls means that this process was paused, and could read no reply.
const CLOCK_STEP_US_MAX: u64 = 200 * MILLISECOND_US;
/// For this long after its start, a node passes the reports of its peers on to public peers, which
/// may have been restored with it. The limit keeps a false report from outliving every restart.
const REPORT_FORWARDING_US: u64 = 600 * SECOND_US;
/// Ranges of unconfirmed heights, beyond which none is split. Also those of scheduled heights,
/// beyond which the smallest gaps count as scheduled.
const TRACKED_RANGES_MAX: usize = 256;
/// The lowest ranges above the schedule that get a tally each. Peers can split those heights into thousands of
/// ranges and keep them unconfirmed. A higher range waits until the lower ones are confirmed, or its turn arrives.
const UNSCHEDULED_TALLIES_MAX: usize = 16;
const PEERS_DIGEST_CONTEXT: &str = "witness-relay catch-up peers v1";

/// What a node knows about its store when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskState {
    /// It has completed a catch-up. A snapshot of the block device also has this state.
    Intact,
    /// The same, and the store was `Empty` before that catch-up.
    IntactSinceEmpty,
    /// A first start, or a loss that has left no trace.
    Empty,
    /// It is a copy, or replaces a store that was removed or damaged.
    Lost,
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    unconfirmed_heights: HeightSet,
    /// The unconfirmed heights at which its operator, or that of a peer, lets the node accept.
    forced_heights: HeightSet,
    scheduled_heights: HeightSet,
    /// Of each identity that is known or private, or was ever connected. Observers have none.
    votes: BTreeMap<PublicKey, Vote>,
    /// `None` until the node has set its known peers.
    voter_role: Option<Role>,
    /// Below it, the network has no other public node, so the known peers are no voters.
    first_shared_height: u64,
    /// From this height on, this node is no member of the network.
    own_removal_height: Option<u64>,
    quorum_at: Option<Timestamp>,
    is_ready: bool,
    /// The node has started with [`DiskState::Intact`] or [`DiskState::IntactSinceEmpty`].
    has_history: bool,
    /// The store's first start was with [`DiskState::Empty`], and it knows of no loss since.
    is_first_start: bool,
    /// It has started with [`DiskState::Lost`], and has yet to confirm all of `list_recovery_heights`.
    is_recovering: bool,
    /// The heights that the node had yet to recover from an empty disk when it started.
    unrecovered_heights: HeightSet,
    /// The heights that were final during a recovery, so that the lost choices were not fetched.
    skipped_heights: HeightSet,
    /// Covers every item that this node itself has dropped or skipped.
    dropped_heights: HeightSet,
    /// The heights at which it dropped a block for `BLOCKS_PER_HEIGHT_MAX`.
    overflow_heights: BTreeSet<u64>,
    /// Caches `get_majority_heights`, which every reply needs. A change of the replies or roles in `votes`,
    /// of `unconfirmed_heights` or of an input of `build_tally` must clear it.
    majority_heights: OnceCell<HeightSet>,
    /// The time for which this process has been running, and the last `now`.
    clock: (Timestamp, Timestamp),
}

impl CatchUp {
    pub fn new(
        now: Timestamp,
        private_peers: &BTreeSet<PublicKey>,
        schedule: &Schedule,
        disk_state: DiskState,
        unrecovered_heights: HeightSet,
        finalized_height: Option<u64>,
    ) -> Self {
        let final_heights = HeightSet::from_iter(finalized_height.map(|it| 0..=it));
        let has_history = matches!(disk_state, DiskState::Intact | DiskState::IntactSinceEmpty);
        let build_vote = |it: &PublicKey| (*it, Vote { role: Role::Private, ..Vote::default() });
        let mut catch_up = Self {
            unconfirmed_heights: Heights::ALL.into(),
            forced_heights: HeightSet::default(),
            scheduled_heights: HeightSet::default(),
            votes: private_peers.iter().map(build_vote).collect(),
            voter_role: None,
            first_shared_height: 0,
            own_removal_height: None,
            quorum_at: None,
            is_ready: false,
            has_history,
            is_first_start: matches!(disk_state, DiskState::Empty | DiskState::IntactSinceEmpty),
            is_recovering: disk_state == DiskState::Lost,
            skipped_heights: match disk_state {
                DiskState::Intact | DiskState::IntactSinceEmpty => {
                    unrecovered_heights.intersection(&final_heights)
                }
                DiskState::Empty => HeightSet::default(),
                DiskState::Lost => final_heights,
            },
            unrecovered_heights: if has_history {
                unrecovered_heights
            } else {
                Heights::ALL.into()
            },
            dropped_heights: HeightSet::default(),
            overflow_heights: BTreeSet::new(),
            majority_heights: OnceCell::new(),
            clock: (0, now),
        };
        catch_up.set_schedule(schedule);
        catch_up
    }

    pub fn set_schedule(&mut self, schedule: &Schedule) {
        self.majority_heights.take();
        self.scheduled_heights =
            schedule.get_turns().iter().map(|turn| turn.first_height..=turn.last_height).collect();
        self.scheduled_heights.merge_ranges(TRACKED_RANGES_MAX);
    }

    /// A lower height than before restarts catch-up for the heights in between.
    pub fn set_first_shared_height(&mut self, height: u64) {
        self.majority_heights.take();
        let previous = std::mem::replace(&mut self.first_shared_height, height);
        if height < previous {
            self.start_round(Heights::new(height, previous - 1));
        }
    }

    /// A node without known peers has confirmed every height without the public network, so its
    /// first ones restart catch-up.
    pub fn set_known_peers(&mut self, identities: &BTreeSet<PublicKey>) {
        self.majority_heights.take();
        identities.iter().for_each(|identity| _ = self.votes.entry(*identity).or_default());
        let mut voter_role = Role::Private;
        for (identity, vote) in self.votes.iter_mut().filter(|(_, it)| it.role != Role::Private) {
            vote.role = Role::Unsolicited;
            if identities.contains(identity) {
                (vote.role, voter_role) = (Role::Known, Role::Known);
            }
        }
        if self.voter_role.replace(voter_role) == Some(Role::Private) && voter_role == Role::Known {
            if self.first_shared_height == 0 {
                (self.is_ready, self.quorum_at) = (false, None);
            }
            self.start_round(Heights::new(self.first_shared_height, u64::MAX));
        }
    }

    /// Applies rule 4. `find_removal_height` returns `None` for a peer that no roster removes.
    pub fn set_removal_heights(
        &mut self,
        chain: &Chain,
        find_removal_height: impl Fn(&PublicKey) -> Option<u64>,
    ) {
        let mut reopened = HeightSet::default();
        for (identity, vote) in self.votes.iter_mut().filter(|(_, it)| it.role != Role::Private) {
            vote.removal_height = find_removal_height(identity);
            vote.truncate_heights().list_ranges().for_each(|heights| reopened.insert(heights));
        }
        if reopened.is_empty() {
            return;
        }
        for vote in self.votes.values().filter(|vote| vote.role != Role::Private) {
            reopened = reopened.difference(&vote.majority_heights);
        }
        reopened = reopened.intersect_range(chain.get_open_heights());
        reopened = reopened.difference(&self.unconfirmed_heights);
        if reopened.contains(self.get_first_open_height(chain)) && reopened.contains(u64::MAX) {
            (self.is_ready, self.quorum_at) = (false, None);
            reopened = Heights::ALL.into();
        }
        reopened.list_ranges().for_each(|heights| self.start_round(heights));
    }

    pub fn set_own_removal_height(&mut self, height: Option<u64>) {
        self.own_removal_height = height;
    }

    /// Returns the heights at which this node is no source for `requester`. No roster lists a private peer.
    pub(super) fn get_own_removed_heights(&self, requester: &PublicKey) -> HeightSet {
        let is_private = self.votes.get(requester).is_some_and(|vote| vote.role == Role::Private);
        HeightSet::from_iter(
            self.own_removal_height.filter(|_| !is_private).map(|it| it..=u64::MAX),
        )
    }

    pub fn set_connected(&mut self, identity: PublicKey, is_connected: bool) {
        let is_late = self.get_timer().has_expired();
        let vote = self.votes.entry(identity).or_default();
        vote.is_connected = is_connected;
        if !is_connected {
            vote.stale_final_heights = vote.final_heights.clone();
            // A recovery needs a reply on the next connection: the peer may restart and wait anew.
            let hop_limit = if self.is_recovering { u8::MAX } else { 0 };
            (vote.disconnected_at, vote.private_wait_hop_limit) = (Some(self.clock.0), hop_limit);
        } else if is_late && vote.disconnected_at.is_none() && vote.role != Role::Unsolicited {
            // Heights that have had no quorum so far also wait for a peer that connects only now.
            vote.wait_started_at = self.clock.0;
        }
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn is_first_start(&self) -> bool {
        self.is_first_start
    }

    pub(super) fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Returns true if enough peers have replied for some height, even if others are still awaited.
    pub fn has_had_quorum(&self) -> bool {
        self.quorum_at.is_some()
    }

    /// Returns true if the node is ready by the rules, and not only on the operator's command.
    pub fn has_completed(&self) -> bool {
        self.is_ready && self.forced_heights.is_empty() && !self.is_recovering
    }

    /// Returns true if the node may accept a commitment at `height`.
    pub fn is_confirmed(&self, height: u64) -> bool {
        !self.unconfirmed_heights.contains(height) || self.forced_heights.contains(height)
    }

    /// Returns true if the node may sign at `height`. The operator's command does not permit that.
    pub fn may_sign(&self, height: u64) -> bool {
        let may_have_signed = self.unrecovered_heights.contains(height)
            && (self.build_tally(height).is_announcement_lost()
                || self.compute_peer_final_heights().contains(height));
        !self.unconfirmed_heights.contains(height) && !may_have_signed
    }

    /// Returns the unrecovered heights that are final at a peer, and open at no ready one. A node
    /// fetches no final commitment, so no reply shows that these heights are unsigned.
    pub fn compute_peer_final_heights(&self) -> HeightSet {
        let ranges = self.votes.values().flat_map(|vote| vote.final_heights.to_ranges());
        let heights = self.unrecovered_heights.intersection(&ranges.collect());
        if heights.is_empty() {
            return heights;
        }
        self.votes.values().fold(heights, |heights, vote| {
            heights.difference(&vote.get_completed_heights().difference(&vote.final_heights))
        })
    }

    /// Returns the highest scheduled one of `compute_peer_final_heights`.
    pub fn find_peer_finalized_height(&self) -> Option<u64> {
        Some(
            self.compute_peer_final_heights()
                .intersection(&self.scheduled_heights)
                .get_bounds()?
                .last,
        )
    }

    /// Returns the heights that the next start must still treat as those of an empty disk.
    pub fn compute_unrecovered_heights(&self) -> HeightSet {
        if !self.is_ready || self.unrecovered_heights.is_empty() {
            return self.unrecovered_heights.clone();
        }
        let mut heights = self.unconfirmed_heights.union(&self.skipped_heights);
        heights = heights.union(&self.compute_peer_final_heights());
        if self.count_lost_reports() > 1 {
            self.votes.values().for_each(|vote| heights.insert_bounded(&vote.lost_heights));
        }
        heights = heights.intersection(&self.unrecovered_heights);
        heights.merge_ranges(TRACKED_RANGES_MAX);
        heights
    }

    pub fn get_skipped_heights(&self) -> &HeightSet {
        &self.skipped_heights
    }

    /// Returns the heights whose lost choices this node could not fetch, because they were final here
    /// or at its peers. In a new network, one false finality would then keep every node from signing.
    pub(super) fn compute_unfetched_heights(&self) -> HeightSet {
        if self.is_first_start {
            return self.skipped_heights.clone();
        }
        let ranges = self.votes.values().flat_map(|vote| vote.ready_final_heights.to_ranges());
        self.compute_peer_final_heights()
            .intersection(&ranges.collect())
            .union(&self.skipped_heights)
    }

    pub(super) fn get_scheduled_heights(&self) -> &HeightSet {
        &self.scheduled_heights
    }

    /// Returns the lowest height above finality that is scheduled or, if none is, that is not final.
    pub fn get_first_open_height(&self, chain: &Chain) -> u64 {
        let open = chain.get_open_heights();
        self.scheduled_heights.intersect_range(open).get_bounds().unwrap_or(open).first
    }

    /// Returns the scheduled heights above finality at which the node may accept nothing.
    pub fn get_blocked_heights(&self, chain: &Chain) -> HeightSet {
        (self.unconfirmed_heights.difference(&self.forced_heights))
            .intersection(&self.scheduled_heights)
            .intersect_range(chain.get_open_heights())
    }

    /// Returns a range that contains all heights for which no peer is asked by catch-up.
    pub fn get_confirmed_heights(&self) -> Option<Heights> {
        HeightSet::from(Heights::ALL).difference(&self.unconfirmed_heights).get_bounds()
    }

    /// Returns the heights at which this node's stage is `Ready`. The operator's command adds none:
    /// the disk may be a backup, and a peer signs on one such reply.
    pub(super) fn get_ready_heights(&self) -> HeightSet {
        HeightSet::from(Heights::ALL).difference(&self.unconfirmed_heights)
    }

    /// Returns where a peer may accept on this node's reply, but not sign. The operator's command
    /// cannot make an empty disk a source for other nodes.
    pub(super) fn compute_reported_forced_heights(&self) -> HeightSet {
        let skipped = self.compute_unfetched_heights().difference(&self.unconfirmed_heights);
        if self.has_history {
            return self.forced_heights.union(&skipped);
        }
        let ranges = self.votes.values().flat_map(|vote| vote.forced_heights.to_ranges());
        self.forced_heights.intersection(&ranges.collect()).union(&skipped)
    }

    /// Returns the heights at which this node's stage is `HeardMajority`.
    pub(super) fn get_majority_heights(&self) -> &HeightSet {
        self.majority_heights.get_or_init(|| self.compute_majority_heights())
    }

    fn compute_majority_heights(&self) -> HeightSet {
        (self.list_tallied_heights().into_iter())
            .filter(|heights| self.build_tally(heights.first).has_heard_majority())
            .map(|heights| heights.first..=heights.last)
            .collect()
    }

    /// Lists one height of each open, unconfirmed range that is scheduled, or at which a peer is removed.
    fn list_recovery_heights(&self, chain: &Chain) -> impl Iterator<Item = u64> {
        (self.split_unconfirmed_heights().into_iter())
            .filter_map(|heights| Some(heights.intersect(chain.get_open_heights())?.first))
            .filter(|height| {
                self.scheduled_heights.contains(*height)
                    || self.votes.values().any(|vote| vote.removal_height == Some(*height))
            })
    }

    pub(super) fn get_private_wait_hop_limit(&self, chain: &Chain) -> u8 {
        let tally = self.build_tally(self.get_first_open_height(chain));
        if self.is_recovering {
            return (self.list_recovery_heights(chain))
                .map(|height| self.build_tally(height).get_recovery_hop_limit())
                .fold(tally.get_recovery_hop_limit(), u8::max)
                .saturating_sub(1);
        } else if self.is_ready {
            return 0;
        }
        // The replies that form its quorum may still report such a wait.
        let is_undecided = tally.has_heard_majority() && !tally.has_quorum();
        tally
            .get_private_wait_hop_limit(self.get_timer())
            .saturating_sub(1)
            .max(is_undecided.into())
    }

    /// Hashes the known peers other than `identity`. Two nodes that have chosen each other get the
    /// same result if they have the same other peers.
    pub(super) fn compute_peers_digest(&self, identity: &PublicKey) -> Option<Hash> {
        self.votes.get(identity).filter(|vote| self.has_history && vote.role == Role::Known)?;
        let mut hasher = blake3::Hasher::new_derive_key(PEERS_DIGEST_CONTEXT);
        for (other, vote) in &self.votes {
            if other != identity && vote.role == Role::Known {
                hasher.update(&other.0);
            }
        }
        Some(Hash(hasher.finalize().into()))
    }

    /// Returns the heights for which `identity` is to be asked.
    pub(super) fn get_needed_heights(&self, identity: &PublicKey) -> HeightSet {
        self.compute_needed_heights(identity, &self.compute_peer_final_heights())
    }

    /// Like `get_needed_heights`. `peer_final_heights` reads every vote, so a caller that asks for each
    /// peer computes it once.
    pub(super) fn compute_needed_heights(
        &self,
        identity: &PublicKey,
        peer_final_heights: &HeightSet,
    ) -> HeightSet {
        let Some(vote) = self.votes.get(identity) else { return HeightSet::default() };
        // Such a report keeps the node from signing until the peer withdraws it.
        let mut lost = vote
            .lost_heights
            .intersection(&self.scheduled_heights)
            .intersection(&self.unrecovered_heights);
        if !lost.is_empty() && self.count_lost_reports() < 2 {
            lost = HeightSet::default();
        }
        if !peer_final_heights.is_empty() {
            let reported = vote.final_heights.difference(&vote.stale_final_heights);
            lost = lost.union(&peer_final_heights.difference(&reported));
        }
        match self.unconfirmed_heights.is_empty() {
            true => lost,
            false => {
                self.unconfirmed_heights.difference(&vote.get_completed_heights()).union(&lost)
            }
        }
    }

    fn count_lost_reports(&self) -> usize {
        self.votes.values().filter(|vote| !vote.lost_heights.is_empty()).count()
    }

    /// `identity` must have been connected.
    pub(super) fn get_vote(&self, identity: &PublicKey) -> &Vote {
        &self.votes[identity]
    }

    /// Makes `heights` unconfirmed until all peers have covered them anew.
    pub fn start_round(&mut self, heights: Heights) {
        let heights = HeightSet::from(heights);
        self.votes.values_mut().for_each(|vote| vote.reset_heights(&heights, self.clock.0));
        self.reopen_heights(&heights);
    }

    fn reopen_heights(&mut self, heights: &HeightSet) {
        self.majority_heights.take();
        self.unconfirmed_heights = self.unconfirmed_heights.union(heights);
        self.forced_heights = self.forced_heights.difference(heights);
    }

    /// Records that an item of `identity`, or else of any peer, was not recorded.
    pub fn mark_dropped(&mut self, identity: Option<PublicKey>, heights: Heights) {
        let heights = HeightSet::from(heights);
        self.dropped_heights.insert_bounded(&heights);
        let votes = match identity {
            Some(identity) => self.votes.range_mut(identity..=identity),
            None => self.votes.range_mut(..),
        };
        votes.for_each(|(_, vote)| vote.dropped_heights.insert_bounded(&heights));
    }

    pub fn get_dropped_heights(&self) -> &HeightSet {
        &self.dropped_heights
    }

    /// Returns the heights at which other peers than `requester` may hold more than this node.
    pub(super) fn get_reported_heights(&self, requester: &PublicKey) -> HeightSet {
        let is_private = self.votes.get(requester).is_some_and(|vote| vote.role == Role::Private);
        let is_forwarded = is_private || self.clock.0 < REPORT_FORWARDING_US;
        (self.votes.iter().filter(|(identity, _)| is_forwarded && *identity != requester))
            .flat_map(|(_, vote)| vote.dropped_heights.to_ranges())
            .collect()
    }

    /// Asks again for the dropped items within `heights`, which may be admissible now.
    pub fn repeat_dropped(&mut self, heights: Heights) {
        let mut reopened = HeightSet::default();
        for vote in self.votes.values_mut() {
            let dropped = vote.dropped_heights.intersect_range(heights);
            vote.reset_heights(&dropped, self.clock.0);
            reopened = reopened.union(&dropped);
        }
        self.reopen_heights(&reopened);
    }

    pub fn mark_overflow(&mut self, height: u64) {
        self.overflow_heights.insert(height);
    }

    pub fn has_overflow(&self, height: u64) -> bool {
        self.overflow_heights.contains(&height)
    }

    pub fn remove_marks_below(&mut self, open_heights: Heights) {
        self.overflow_heights = self.overflow_heights.split_off(&open_heights.first);
        let sets = self.votes.values_mut().flat_map(|vote| {
            [&mut vote.dropped_heights, &mut vote.final_heights, &mut vote.stale_final_heights]
        });
        for set in sets.chain([&mut self.dropped_heights]).filter(|set| !set.is_empty()) {
            *set = set.intersect_range(open_heights);
        }
    }

    /// Call it for each reply, also outside of catch-up. Only one request is open at a time, so a timely
    /// reply to one of an earlier `round_index` is the first moment at which the peer can be asked again.
    pub(super) fn record_reply(&mut self, identity: PublicKey, round_index: u64, delay_us: u64) {
        let vote = self.votes.entry(identity).or_default();
        if round_index != vote.round_index && delay_us <= TIMEOUT_US {
            vote.wait_started_at = self.clock.0;
        }
    }

    pub(super) fn record_page(&mut self, identity: PublicKey, page: &Page) {
        let digest = page.reply.catch_up.as_ref().and_then(|report| report.peers_digest);
        let has_same_peers = digest.is_some() && digest == self.compute_peers_digest(&identity);
        let vote = self.votes.entry(identity).or_default();
        vote.has_same_peers = has_same_peers;
        vote.record_page(page, self.clock.0);
        self.majority_heights.take();
    }

    /// Extends the wait for `identity` like a page with `Progress::KnownEntries`.
    pub(super) fn record_progress(&mut self, identity: PublicKey) {
        self.votes.entry(identity).or_default().progress_at = self.clock.0;
    }

    /// Returns true if `identity` has yet to cover a scheduled, unconfirmed height.
    pub(super) fn has_unheard_heights(&self, identity: &PublicKey) -> bool {
        !self.compute_unheard_heights(identity).is_empty()
    }

    pub(super) fn compute_unheard_heights(&self, identity: &PublicKey) -> HeightSet {
        let unheard = self.unconfirmed_heights.difference(&self.get_vote(identity).heard_heights);
        unheard.intersection(&self.scheduled_heights)
    }

    /// Returns true if `identity` has reported an unconfirmed height, and has yet to cover it.
    pub(super) fn has_withheld_heights(&self, identity: &PublicKey) -> bool {
        let vote = self.get_vote(identity);
        let withheld = vote.dropped_heights.difference(&vote.heard_heights);
        !withheld
            .intersection(&self.unconfirmed_heights)
            .intersection(&self.scheduled_heights)
            .is_empty()
    }

    /// Returns how many of a page's keys at heights with dropped siblings, and of its known ones,
    /// count as new commitments. The latter are limited to two passes over a table of `entry_count` entries.
    pub(super) fn charge_announcements(
        &mut self,
        identity: PublicKey,
        (overflow_count, known_count): (usize, usize),
        entry_count: usize,
    ) -> (usize, usize) {
        let charge_total = |total: &mut usize, count: usize, total_max: usize| {
            let count = count.min(total_max.saturating_sub(*total));
            *total += count;
            count
        };
        let Vote { overflow_announcement_count, known_announcement_count, .. } =
            self.votes.entry(identity).or_default();
        (
            charge_total(
                overflow_announcement_count,
                overflow_count,
                SYNC_OVERFLOW_ANNOUNCEMENTS_MAX,
            ),
            charge_total(known_announcement_count, known_count, 2 * entry_count),
        )
    }

    pub(super) fn record_delaying_page(&mut self, identity: PublicKey) {
        self.votes.entry(identity).or_default().delaying_page_count += 1;
    }

    /// Returns true while pages with new commitments extend the wait for `identity`.
    pub(super) fn has_recent_new_entries(&self, identity: &PublicKey) -> bool {
        self.get_timer().has_recent_new_entries(self.get_vote(identity))
    }

    pub fn advance_clock(&mut self, now: Timestamp) {
        self.clock = (self.clock.0 + (now - self.clock.1).min(CLOCK_STEP_US_MAX), now);
    }

    /// Returns the latest argument of [`Self::advance_clock`].
    pub fn get_time(&self) -> Timestamp {
        self.clock.1
    }

    fn get_timer(&self) -> Timer {
        Timer { clock: self.clock.0, quorum_at: self.quorum_at.unwrap_or(self.clock.0) }
    }

    fn build_tally(&self, height: u64) -> Tally<'_> {
        let is_scheduled = self.scheduled_heights.contains(height);
        let voter_role =
            if height < self.first_shared_height { Some(Role::Private) } else { self.voter_role };
        Tally {
            votes: &self.votes,
            voter_role,
            height,
            is_scheduled,
            is_recovering: self.is_recovering,
        }
    }

    /// Splits the unconfirmed heights into ascending ranges, each of which has one tally.
    fn split_unconfirmed_heights(&self) -> Vec<Heights> {
        if self.unconfirmed_heights.is_empty() {
            return Vec::new();
        }
        let ranges = self.votes.values().flat_map(Vote::list_ranges);
        let ends: BTreeSet<u64> = (ranges.chain(self.scheduled_heights.list_ranges()))
            .flat_map(|heights| heights.first.checked_sub(1).into_iter().chain([heights.last]))
            .chain(self.first_shared_height.checked_sub(1))
            .collect();
        let mut parts = Vec::new();
        for Heights { mut first, last } in self.unconfirmed_heights.list_ranges() {
            for &end in ends.range(first..last) {
                parts.push(Heights::new(first, end));
                first = end + 1;
            }
            parts.push(Heights::new(first, last));
        }
        parts
    }

    /// Returns `split_unconfirmed_heights`, without the ranges beyond `UNSCHEDULED_TALLIES_MAX`.
    fn list_tallied_heights(&self) -> Vec<Heights> {
        let mut parts = self.split_unconfirmed_heights();
        let last_scheduled_height = self.scheduled_heights.get_bounds().map(|it| it.last);
        let index = parts.partition_point(|heights| Some(heights.first) <= last_scheduled_height);
        // A recovery ends only once the heights at which a peer is removed are confirmed too.
        if !self.is_recovering {
            parts.truncate(index + UNSCHEDULED_TALLIES_MAX);
        }
        parts
    }

    /// Applies the rules, and returns the heights that they newly confirm.
    pub fn confirm_heights(&mut self, chain: &Chain) -> HeightSet {
        let mut candidates = self.list_tallied_heights();
        candidates.retain(|heights| {
            let tally = self.build_tally(heights.first);
            let is_forced = self.forced_heights.find_range_end(heights.first) >= Some(heights.last);
            tally.has_quorum() || (!is_forced && tally.has_forced_peer())
        });
        // A quorum for final heights alone starts no timeout.
        let first_open_height = self.get_first_open_height(chain);
        if candidates.last().is_some_and(|heights| heights.last >= first_open_height) {
            self.quorum_at.get_or_insert(self.clock.0);
        }
        let mut confirmed = HeightSet::default();
        for heights in candidates {
            let is_split = self.unconfirmed_heights.contains(heights.first.wrapping_sub(1));
            if (!is_split || self.unconfirmed_heights.count_ranges() < TRACKED_RANGES_MAX)
                && !self.build_tally(heights.first).is_any_peer_awaited(self.get_timer())
            {
                if self.build_tally(heights.first).has_quorum() {
                    self.majority_heights.take();
                    self.unconfirmed_heights.remove(heights);
                    self.forced_heights.remove(heights);
                } else {
                    self.forced_heights.insert(heights);
                }
                confirmed.insert(heights);
            }
        }
        self.is_ready = self.is_ready
            || (self.is_confirmed(first_open_height) && !self.has_pages_pending(chain));
        if let Some(finalized_height) = chain.get_finalized_height().filter(|_| self.is_ready) {
            let finalized = Heights::new(0, finalized_height);
            let unconfirmed = self.unconfirmed_heights.intersect_range(finalized);
            confirmed = confirmed.union(&unconfirmed.difference(&self.forced_heights));
            if self.unconfirmed_heights.contains(first_open_height) {
                // A peer with a lower finality would take confirmed heights for a quorum.
                self.forced_heights = self.forced_heights.union(&unconfirmed);
            } else if !unconfirmed.is_empty() {
                self.majority_heights.take();
                self.unconfirmed_heights.remove(finalized);
                self.forced_heights.remove(finalized);
            }
        }
        if self.is_recovering {
            self.skipped_heights =
                HeightSet::from_iter(chain.get_finalized_height().map(|it| 0..=it));
            self.majority_heights.take();
            self.is_recovering = !self.is_ready
                || !self.forced_heights.is_empty()
                || self.list_recovery_heights(chain).next().is_some();
        }
        confirmed
    }

    /// Returns false if only the peers' schedules or a pending roster keep heights unconfirmed.
    fn has_pages_pending(&self, chain: &Chain) -> bool {
        let is_deferred = |heights: Heights| {
            let height = heights.first;
            self.votes
                .values()
                .filter(|vote| vote.heard_heights.contains(height))
                .any(|vote| !vote.can_record(height) || vote.deferred_heights.contains(height))
                && !self.build_tally(height).has_quorum()
        };
        let mut blocked = self.get_blocked_heights(chain);
        let first_open_height = self.get_first_open_height(chain);
        let change_heights = (self.votes.values().filter_map(|vote| vote.removal_height))
            .chain([self.first_shared_height]);
        if let Some(height) = change_heights.filter(|height| *height > first_open_height).min() {
            blocked.remove(Heights::new(height, u64::MAX));
        }
        !blocked.list_ranges().all(is_deferred)
    }

    /// Lets the node accept commitments at all heights. Returns those that are unconfirmed.
    pub fn force_confirmation(&mut self) -> HeightSet {
        self.is_ready = true;
        self.forced_heights = self.unconfirmed_heights.clone();
        self.forced_heights.clone()
    }
}
