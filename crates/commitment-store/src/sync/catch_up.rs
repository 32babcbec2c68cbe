//! The heights at which a node has heard enough peers to know the choices that it may have lost.
//!
//! **Invariant.** A node accepts or signs nothing for a block while a commitment that a reachable
//! honest peer holds for it could have been withheld or dropped. So it does either only at *confirmed*
//! heights, and every height starts unconfirmed. [`super::tally`] has the rules that confirm one.
//!
//! A height becomes unconfirmed again when:
//!
//! 1. its producer changes, and it is within a peer's fence;
//! 2. this node can record a commitment there that it had to drop;
//! 3. a roster, pending or active, removes the last public peer that has confirmed it; or
//! 4. a rollback reopens it.

use std::collections::BTreeSet;

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, Timestamp};

use super::Recovery;
use super::tally::{Count, Tallies, Tally, find_heights};
use super::vote::{Peer, Role, TIMEOUT_US};
use crate::chain::Chain;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::{NEAR_HEIGHT_COUNT, UNRECOVERED_RANGES_MAX};
use crate::{RecoveryProgress, Schedule};

/// A longer gap between two calls means that this process was paused, and could read no reply.
const CLOCK_STEP_US_MAX: u64 = 200 * MILLISECOND_US;

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    pub recovery: Recovery,
    /// From this height on, this node is no member of the network.
    pub own_removal_height: Option<u64>,
    /// That of the latest roster: 0 without one, and `u64::MAX` for a private node. `None` until it is set.
    pub roster_version: Option<u64>,
    /// The view in this process has come from the validator, and not only from the store.
    pub has_received_turns: bool,
    pub(super) tallies: Tallies,
    pub(super) unconfirmed_heights: HeightSet,
    /// The unconfirmed heights at which its operator, or that of a peer, lets the node accept.
    pub(super) forced_heights: HeightSet,
    /// Where the replies to the open requests no longer apply. The client takes them.
    pub(super) invalidated_heights: HeightSet,
    pub(super) summary: Summary,
    /// Covers every item that this node has dropped or skipped.
    dropped_heights: HeightSet,
    /// The heights at which it dropped a block for `BLOCKS_PER_HEIGHT_MAX`.
    overflow_heights: BTreeSet<u64>,
    /// The heights from which a roster removes some peer.
    removal_heights: BTreeSet<u64>,
    is_ready: bool,
    /// The operator has forced readiness since the start.
    is_forced: bool,
    last_call_at: Timestamp,
}

/// What this node's replies pass on from the tallies.
#[derive(Debug, Default)]
pub(super) struct Summary {
    pub majority_heights: HeightSet,
    pub fenced_heights: HeightSet,
    pub peer_forced_heights: HeightSet,
    pub hop_limit: u8,
    /// The store has lost its choices, and half of the voters are silent. Final heights have no votes,
    /// so those of the first open height apply.
    pub is_final_majority_awaited: bool,
}

impl CatchUp {
    pub fn new(
        now: Timestamp,
        private_peers: &BTreeSet<PublicKey>,
        schedule: &Schedule,
        recovery: Recovery,
    ) -> Self {
        let unconfirmed_heights = Heights::ALL.into();
        let mut catch_up =
            Self { recovery, unconfirmed_heights, last_call_at: now, ..Self::default() };
        catch_up.tallies.timer.was_recovery_overdue = catch_up.recovery.progress.is_overdue;
        for identity in private_peers {
            catch_up.tallies.update_peer(*identity, |peer| peer.role = Role::Private);
        }
        catch_up.apply_schedule(schedule, &HeightSet::default());
        catch_up
    }

    /// Applies rule 1 to `changed_heights`, which have a new producer.
    pub fn apply_schedule(&mut self, schedule: &Schedule, changed_heights: &HeightSet) {
        self.tallies.scheduled_heights = HeightSet::from_turns(schedule.get_turns());
        let (timer, mut reopened) = (self.tallies.timer, HeightSet::default());
        self.tallies.update_peers(|_, peer| {
            let fenced = peer.find_heights(|vote| vote.is_fenced).intersection(changed_heights);
            peer.reset_votes(&fenced, timer);
            reopened = reopened.union(&fenced);
        });
        self.reopen_heights(&reopened);
        self.repeat_dropped(changed_heights);
        self.invalidated_heights = self.invalidated_heights.union(changed_heights);
    }

    /// Call it after each change of finality. It applies rule 4.
    pub fn apply_finality(&mut self, open_heights: Heights, previous_height: Option<u64>) {
        self.overflow_heights = self.overflow_heights.split_off(&open_heights.first);
        self.dropped_heights = self.dropped_heights.intersect_range(open_heights);
        // A rollback does not bring back the doubt about a height that was recovered while it was open.
        let finalized = HeightSet::from_last_height(open_heights.first.checked_sub(1))
            .difference(&HeightSet::from_last_height(previous_height));
        let recovered = finalized.difference(&self.compute_unrecovered_heights());
        self.recovery.unrecovered_heights =
            self.recovery.unrecovered_heights.difference(&recovered);
        self.recovery.skipped_heights.remove(open_heights);
        self.tallies.is_changed = true;
        self.start_round(
            &HeightSet::from_last_height(previous_height).intersect_range(open_heights),
        );
    }

    /// A lower height than before restarts catch-up for the heights in between.
    pub fn set_first_shared_height(&mut self, height: u64) {
        let previous = std::mem::replace(&mut self.tallies.first_shared_height, height);
        self.tallies.update_peers(|_, _| {});
        self.start_round(
            &HeightSet::from_last_height(previous.checked_sub(1))
                .intersect_range(Heights::new(height, u64::MAX)),
        );
    }

    /// A node without known peers has confirmed every height without the public network, so its
    /// first ones restart catch-up.
    pub fn set_known_peers(&mut self, identities: &BTreeSet<PublicKey>) {
        identities.iter().for_each(|identity| self.tallies.update_peer(*identity, |_| {}));
        let has_public_peer = identities.iter().any(|it| !self.is_private(it));
        let role = if has_public_peer { Role::Known } else { Role::Private };
        let previous_role = self.tallies.voter_role.replace(role);
        self.tallies.update_peers(|identity, peer| {
            if peer.role != Role::Private {
                peer.role =
                    if identities.contains(identity) { Role::Known } else { Role::Unsolicited };
            }
            if !peer.is_connected && !peer.is_selected() {
                peer.remove_claims();
            }
        });
        if previous_role == Some(Role::Private) && has_public_peer {
            if self.tallies.first_shared_height == 0 {
                self.restart_readiness();
            }
            self.start_round(&Heights::new(self.tallies.first_shared_height, u64::MAX).into());
        }
    }

    pub fn set_needs_ready_peer(&mut self, needs_ready_peer: bool) {
        self.tallies.needs_ready_peer = needs_ready_peer;
    }

    pub fn set_has_credible_records(&mut self, is_credible: bool) {
        let was_credible = std::mem::replace(&mut self.recovery.has_credible_records, is_credible);
        self.tallies.is_changed |= was_credible != is_credible;
    }

    pub fn set_pending_peers(&mut self, identities: &BTreeSet<PublicKey>) {
        identities.iter().for_each(|identity| self.tallies.update_peer(*identity, |_| {}));
        self.tallies.update_peers(|identity, peer| peer.is_pending = identities.contains(identity));
    }

    /// Applies rule 3. `find_removal_height` returns `None` for a peer that no roster removes.
    pub fn set_removal_heights(
        &mut self,
        chain: &Chain,
        find_removal_height: impl Fn(&PublicKey) -> Option<u64>,
    ) {
        let mut reopened = HeightSet::default();
        self.removal_heights.clear();
        self.tallies.update_peers(|identity, peer| {
            let height = find_removal_height(identity).filter(|_| peer.role != Role::Private);
            let previous = std::mem::replace(&mut peer.removal_height, height);
            let last_height = previous.map_or(Some(u64::MAX), |it| it.checked_sub(1));
            let removed = height.zip(last_height).map(|(first, last)| first..=last).into_iter();
            let heard = peer.find_heights(|vote| vote.stage.is_some());
            reopened = reopened.union(&heard.intersection(&removed.collect()));
            self.removal_heights.extend(height);
        });
        let supported =
            find_heights(&self.tallies.list_tallies(), |it| it.has_any(Count::PublicMajority));
        reopened = reopened.difference(&supported).difference(&self.unconfirmed_heights);
        reopened = reopened.intersect_range(chain.get_open_heights());
        if reopened.contains(self.get_first_open_height(chain)) && reopened.contains(u64::MAX) {
            self.restart_readiness();
            reopened = Heights::ALL.into();
        }
        self.start_round(&reopened);
    }

    /// Returns true if no first quorum may form, because removed nodes could form it. The view in a
    /// restored store is as old as its roster, and lacks the roots that the validator has read since.
    pub fn is_awaiting_roster(&self, chain: &Chain) -> bool {
        let is_view_outdated = self.recovery.is_active && !self.has_received_turns;
        let is_outdated =
            |version| is_view_outdated || Some(version) < chain.get_view().roster_version;
        !self.has_had_quorum() && self.roster_version.is_some_and(is_outdated)
    }

    pub fn set_connected(&mut self, identity: PublicKey, is_connected: bool) {
        let (timer, is_recovering) = (self.tallies.timer, self.recovery.is_active);
        let last_height = self.tallies.scheduled_heights.get_bounds().map(|it| it.last);
        let unscheduled =
            HeightSet::from(Heights::ALL).difference(&HeightSet::from_last_height(last_height));
        self.tallies.update_peer(identity, |peer| {
            if !is_connected {
                peer.silent_since.get_or_insert(timer.clock);
                (peer.requested_at, peer.is_dialed) = (None, false);
                // A finality above the schedule counts again only if the peer returns and repeats it.
                peer.edit_votes(&unscheduled, |vote| vote.is_final = false);
                if !peer.is_selected() {
                    peer.remove_claims();
                }
                // A recovery needs a reply on the next connection: the peer may restart and wait anew.
                peer.hop_limit = if is_recovering { u8::MAX } else { 0 };
            } else if timer.has_start_ended() && !peer.was_connected {
                match peer.role {
                    // Any number of these could connect one after the other.
                    Role::Unsolicited => peer.is_stalling = true,
                    // Heights that have had no quorum so far also wait for it.
                    Role::Known | Role::Private => peer.round_started_at = timer.clock,
                }
            } else if !peer.was_connected && (peer.role != Role::Unsolicited || peer.is_pending) {
                // The handshake has taken two round trips, which do not count against the first reply.
                peer.silent_since = Some(timer.clock);
            }
            (peer.is_connected, peer.was_connected) = (is_connected, true);
        });
    }

    pub fn set_dialed(&mut self, identity: PublicKey) {
        self.tallies.update_peer(identity, |peer| peer.is_dialed = true);
    }

    pub fn remove_votes(&mut self, identity: PublicKey) {
        if self.tallies.get_peers().contains_key(&identity) {
            self.tallies.update_peer(identity, |peer| peer.votes = Peer::new(peer.role).votes);
        }
    }

    pub(super) fn is_private(&self, identity: &PublicKey) -> bool {
        self.tallies.get_peers().get(identity).is_some_and(|peer| peer.role == Role::Private)
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Returns true if the replies to a lookup may decide a final block.
    pub fn may_recall_final_blocks(&self) -> bool {
        self.is_ready && (self.is_forced || !self.summary.is_final_majority_awaited)
    }

    /// Returns true if enough peers have replied for some height, even if others are still awaited.
    pub fn has_had_quorum(&self) -> bool {
        self.tallies.timer.quorum_at.is_some()
    }

    /// Returns true if the node is ready by the rules, and not only on the operator's command.
    pub fn has_completed(&self) -> bool {
        self.is_ready && self.forced_heights.is_empty() && !self.recovery.is_active
    }

    /// Returns true if the node may accept a commitment at `height`.
    pub fn is_confirmed(&self, height: u64) -> bool {
        !self.unconfirmed_heights.contains(height) || self.forced_heights.contains(height)
    }

    /// Returns true if the node may sign at `height`. The operator's command does not permit that.
    pub fn may_sign(&self, height: u64) -> bool {
        let is_overdue =
            self.recovery.has_credible_records && self.recovery.overdue_heights.contains(height);
        (is_overdue || !self.unconfirmed_heights.contains(height))
            && !self.recovery.refused_heights.contains(height)
    }

    /// Returns the highest scheduled one of [`Recovery::peer_final_heights`].
    pub fn find_peer_finalized_height(&self) -> Option<u64> {
        Some(
            self.recovery
                .peer_final_heights
                .intersection(&self.tallies.scheduled_heights)
                .get_bounds()?
                .last,
        )
    }

    /// Returns the heights that the next start must still treat as those of an empty disk.
    pub fn compute_unrecovered_heights(&self) -> HeightSet {
        let mut heights = self.recovery.unrecovered_heights.clone();
        if self.is_ready && !heights.is_empty() {
            heights = heights
                .intersection(&self.unconfirmed_heights.union(&self.recovery.doubtful_heights));
            heights.merge_ranges(UNRECOVERED_RANGES_MAX);
        }
        heights
    }

    /// Returns the lowest height above finality that is scheduled or, if none is, that is not final.
    pub fn get_first_open_height(&self, chain: &Chain) -> u64 {
        let height = chain.get_open_heights().first;
        let turn = chain.get_schedule().list_turns_from(height).next();
        turn.map_or(height, |turn| turn.first_height.max(height))
    }

    /// Returns the scheduled heights above finality at which the node may accept nothing.
    pub fn get_blocked_heights(&self, chain: &Chain) -> HeightSet {
        (self.unconfirmed_heights.difference(&self.forced_heights))
            .intersection(&self.tallies.scheduled_heights)
            .intersect_range(chain.get_open_heights())
    }

    /// Returns a range that contains all heights for which no peer is asked by catch-up.
    pub fn get_confirmed_heights(&self) -> Option<Heights> {
        HeightSet::from(Heights::ALL).difference(&self.unconfirmed_heights).get_bounds()
    }

    /// Makes `heights` unconfirmed until all peers have replied for them anew.
    pub fn start_round(&mut self, heights: &HeightSet) {
        if !heights.is_empty() {
            let timer = self.tallies.timer;
            self.tallies.update_peers(|_, peer| peer.reset_votes(heights, timer));
            self.reopen_heights(heights);
        }
    }

    fn restart_readiness(&mut self) {
        self.is_ready = false;
        (self.tallies.timer.quorum_at, self.tallies.timer.votes_at) = (None, None);
    }

    fn reopen_heights(&mut self, heights: &HeightSet) {
        self.unconfirmed_heights = self.unconfirmed_heights.union(heights);
        self.forced_heights = self.forced_heights.difference(heights);
        self.recovery.overdue_heights = self.recovery.overdue_heights.difference(heights);
        self.invalidated_heights = self.invalidated_heights.union(heights);
        self.summary.majority_heights = self.summary.majority_heights.difference(heights);
    }

    /// Records that a commitment at one of `heights` was not recorded.
    pub fn mark_dropped(&mut self, heights: Heights) {
        self.dropped_heights.insert_bounded(&heights.into());
    }

    pub fn get_dropped_heights(&self) -> &HeightSet {
        &self.dropped_heights
    }

    /// Applies rule 2 to `heights`, at which other items are admissible now.
    pub fn repeat_dropped(&mut self, heights: &HeightSet) {
        self.start_round(&self.dropped_heights.intersection(heights));
    }

    pub fn mark_overflow(&mut self, height: u64) {
        self.overflow_heights.insert(height);
    }

    pub fn has_overflow(&self, height: u64) -> bool {
        self.overflow_heights.contains(&height)
    }

    pub fn advance_clock(&mut self, now: Timestamp) {
        let elapsed_us = now - std::mem::replace(&mut self.last_call_at, now);
        self.tallies.timer.clock += elapsed_us.min(CLOCK_STEP_US_MAX);
    }

    /// Returns the latest argument of [`Self::advance_clock`].
    pub fn get_time(&self) -> Timestamp {
        self.last_call_at
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.advance_clock(now);
        self.tallies.expire_waits();
    }

    /// Returns the progress of an active recovery, if it has changed since the last call.
    pub fn take_recovery_progress(&mut self) -> Option<RecoveryProgress> {
        let (timer, recovery) = (self.tallies.timer, &mut self.recovery);
        let first_new_height = Some(recovery.start_height.map_or(0, |it| it.saturating_add(1)));
        let progress = RecoveryProgress {
            first_new_height,
            first_unreached_height: recovery.get_final_unreached_height(self.last_call_at),
            is_overdue: timer.is_recovery_overdue(),
        };
        (recovery.is_active
            && timer.has_had_votes_for(TIMEOUT_US)
            && std::mem::replace(&mut recovery.progress, progress) != progress)
            .then_some(progress)
    }

    /// Updates [`Recovery::first_unreached_height`]. Call it also for a view that changes nothing.
    pub fn track_first_view(&mut self, now: Timestamp, chain: &Chain) {
        if self.has_received_turns {
            let header_height = chain.list_headers(Heights::ALL).next_back().map(|key| key.height);
            self.recovery.apply_chain_height(now, header_height.max(chain.get_finalized_height()));
        }
    }

    /// Applies the rules, and returns the heights that they newly confirm.
    pub fn confirm_heights(&mut self, chain: &Chain) -> HeightSet {
        // After the first second it can only fall, with a rollback. Final headers may have been removed.
        let header_height = chain.list_headers(Heights::ALL).next_back().map(|key| key.height);
        let height = match self.recovery.progress.first_new_height {
            _ if self.tallies.timer.has_had_votes_for(TIMEOUT_US) => self.recovery.start_height,
            Some(first_new_height) => first_new_height.checked_sub(1),
            None => header_height,
        };
        self.recovery.start_height = height.min(header_height.max(chain.get_finalized_height()));
        self.track_first_view(self.last_call_at, chain);
        if self.is_ready && self.has_had_quorum() && !std::mem::take(&mut self.tallies.is_changed) {
            return HeightSet::default();
        }
        let (tallies, first_open_height) =
            (self.tallies.list_tallies(), self.get_first_open_height(chain));
        let has_inputs =
            !chain.get_schedule().get_turns().is_empty() && !self.is_awaiting_roster(chain);
        let quorum =
            find_heights(&tallies, |it| has_inputs && it.has_quorum(self.recovery.is_active));
        // A forced peer is no quorum. It replaces one only for accepting: the node is then forced too.
        let peer_forced_heights =
            find_heights(&tallies, |it| has_inputs && it.has_any(Count::Forced));
        // So does the validator's view at the end of a recovery's wait, above the blocks that it may have read.
        let may_be_overdue = has_inputs && self.has_received_turns && self.recovery.is_active;
        let overdue = find_heights(&tallies, |it| may_be_overdue && it.is_recovery_overdue());
        let candidates = quorum
            .union(&peer_forced_heights.union(&overdue).difference(&self.forced_heights))
            .intersection(&self.unconfirmed_heights);
        // A quorum for final heights alone starts no timeout.
        let (open_heights, timer) =
            (Heights::new(first_open_height, u64::MAX), &mut self.tallies.timer);
        if candidates.overlaps(open_heights) {
            timer.quorum_at.get_or_insert(timer.clock);
        }
        let has_votes =
            |it: &Tally| has_inputs && it.heights.last >= first_open_height && it.has_quorum(false);
        if timer.votes_at.is_none() && (timer.quorum_at.is_some() || tallies.iter().any(has_votes))
        {
            timer.votes_at = Some(timer.clock);
        }
        let awaited = find_heights(&tallies, Tally::is_any_peer_awaited);
        let old_heights = HeightSet::from_last_height(self.recovery.start_height)
            .intersection(&self.recovery.unrecovered_heights);
        let delayed = (find_heights(&tallies, Tally::is_majority_awaited))
            .union(&overdue.difference(&quorum).difference(&peer_forced_heights))
            .intersection(&old_heights);
        self.recovery.overdue_heights = overdue.difference(&quorum).difference(&awaited);
        let mut confirmed = candidates.difference(&awaited).difference(&delayed);
        self.unconfirmed_heights =
            self.unconfirmed_heights.difference(&confirmed.intersection(&quorum));
        if self.is_forced {
            // A reopened height waits for the peers' timeouts, which run only after a first quorum.
            let awaited = if self.has_had_quorum() { awaited } else { HeightSet::default() };
            let reopened = self.unconfirmed_heights.difference(&self.forced_heights);
            confirmed = confirmed.union(&reopened.difference(&awaited));
        }
        self.forced_heights =
            self.forced_heights.union(&confirmed).intersection(&self.unconfirmed_heights);

        let is_final_majority_awaited = !self.recovery.has_history
            && find_heights(&tallies, Tally::is_majority_awaited).contains(first_open_height);
        // Readiness confirms the final heights.
        let are_final_heights_delayed = is_final_majority_awaited
            && chain.get_finalized_height().is_some()
            && !old_heights.is_empty();
        if !self.is_ready && self.is_confirmed(first_open_height) && !are_final_heights_delayed {
            let deferred =
                find_heights(&tallies, |it| it.has_any(Count::Deferred)).difference(&quorum);
            self.is_ready = self.find_required_heights(chain).difference(&deferred).is_empty();
        }
        let final_heights = HeightSet::from_last_height(chain.get_finalized_height());
        if self.is_ready {
            let unconfirmed = self.unconfirmed_heights.intersection(&final_heights);
            confirmed = confirmed.union(&unconfirmed.difference(&self.forced_heights));
            if self.unconfirmed_heights.contains(first_open_height) {
                // A peer with a lower finality would take confirmed heights for a quorum.
                self.forced_heights = self.forced_heights.union(&unconfirmed);
            } else {
                self.unconfirmed_heights = self.unconfirmed_heights.difference(&unconfirmed);
                self.forced_heights = self.forced_heights.difference(&unconfirmed);
            }
        }
        if self.recovery.is_active {
            self.recovery.skipped_heights = final_heights;
            self.recovery.is_active = !self.is_ready
                || !self.forced_heights.is_empty()
                || !self.find_recovery_heights(chain).is_empty();
        }
        self.recovery.apply_tallies(&tallies, chain.get_open_heights(), self.has_received_turns);
        self.summary = Summary {
            majority_heights: find_heights(&tallies, |it| has_inputs && it.has_heard_majority()),
            fenced_heights: find_heights(&tallies, |it| it.has_any(Count::Fenced)),
            peer_forced_heights,
            hop_limit: self.compute_hop_limit(chain, &tallies),
            is_final_majority_awaited,
        };
        confirmed
    }

    /// Returns the blocked heights that readiness waits for. It omits those of a pending roster, and
    /// those of future turns if a producer has flooded one.
    fn find_required_heights(&self, chain: &Chain) -> HeightSet {
        let first_open_height = self.get_first_open_height(chain);
        let future_height =
            chain.get_header_height().map(|it| it.saturating_add(NEAR_HEIGHT_COUNT));
        let end_heights = (self.removal_heights.iter().copied())
            .chain([self.tallies.first_shared_height])
            .chain(future_height.filter(|it| self.overflow_heights.last() > Some(it)));
        let end_height = end_heights.filter(|height| *height > first_open_height).min();
        self.get_blocked_heights(chain)
            .intersect_range(Heights::new(0, end_height.map_or(u64::MAX, |it| it - 1)))
    }

    /// Returns the open, unconfirmed heights that are scheduled, or at which a peer is removed.
    fn find_recovery_heights(&self, chain: &Chain) -> HeightSet {
        let removals = self.removal_heights.iter().map(|height| *height..=*height).collect();
        (self.tallies.scheduled_heights.union(&removals))
            .intersection(&self.unconfirmed_heights)
            .intersect_range(chain.get_open_heights())
    }

    /// Returns the `private_wait_hop_limit` of this node's replies.
    fn compute_hop_limit(&self, chain: &Chain, tallies: &[Tally]) -> u8 {
        let first_open_height = self.get_first_open_height(chain);
        let tally = &tallies[tallies.partition_point(|it| it.heights.last < first_open_height)];
        if self.recovery.is_active {
            let heights = self.find_recovery_heights(chain);
            let others = tallies.iter().filter(|it| heights.overlaps(it.heights));
            others
                .map(Tally::get_recovery_hop_limit)
                .fold(tally.get_recovery_hop_limit(), u8::max)
                .saturating_sub(1)
        } else if self.is_ready {
            0
        } else {
            // The replies that form its quorum may still report such a wait.
            let is_undecided = tally.has_heard_majority() && !tally.has_quorum(false);
            tally.get_private_wait_hop_limit().saturating_sub(1).max(is_undecided.into())
        }
    }

    /// Lets the node accept commitments at all heights. Returns those that are unconfirmed.
    pub fn force_confirmation(&mut self) -> HeightSet {
        (self.is_ready, self.is_forced, self.tallies.is_changed) = (true, true, true);
        self.forced_heights = self.unconfirmed_heights.clone();
        self.forced_heights.clone()
    }
}
