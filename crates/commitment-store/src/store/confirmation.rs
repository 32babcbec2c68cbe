//! What catch-up changes in the store: tentative choices become final, and the node becomes ready.

use std::collections::BTreeSet;

use witness_commitment::PublicKey;
use witness_primitives::Timestamp;

use crate::chain::Chain;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::schedule_heights::ScheduleHeights;
use crate::sync::CatchUp;
use crate::table::{Acceptance, Choice};
use crate::*;

impl CommitmentStore {
    /// Returns what keeps the node from accepting the next block. Unlike `get_waiting_for`, it can
    /// return a value again after `None`, when the chain reaches a height that is not confirmed.
    pub fn get_next_block_waiting_for(&self) -> Option<WaitingFor> {
        self.get_waiting_for().or_else(|| {
            let height = self.catch_up.get_blocked_heights(&self.chain).get_bounds()?.first;
            let previous = Heights::from_height(height.saturating_sub(1));
            // After a reset, the stored commitments above the chain are those of the abandoned branch.
            let is_on_chain = |key: &CommitmentKey| {
                self.chain.is_scheduled(key)
                    && (self.get_fresh_header_height().is_none() || self.chain.is_near_header(key))
                    && (self.get_finalized_height().is_none()
                        || self.client.announced_keys.front().map(|it| it.height)
                            >= Some(key.height))
            };
            let is_reached = height == self.catch_up.get_first_open_height(&self.chain)
                || self.chain.get_header_height() >= Some(previous.first)
                || self.table.list_entries(previous.to_blocks()).any(|it| is_on_chain(&it.0));
            is_reached.then_some(WaitingFor::Peers)
        })
    }

    /// Returns the highest scheduled height at which only the finality of its peers keeps this node from signing.
    pub fn find_peer_finalized_height(&self) -> Option<u64> {
        self.catch_up.find_peer_finalized_height()
    }

    /// Sets the height from which the rosters list another node than this one. Call it before
    /// `set_known_peers`. The default is 0.
    pub fn set_first_shared_height(&mut self, height: u64) {
        self.catch_up.set_first_shared_height(height);
    }

    /// Sets the height from which each public peer's vote does not count, because a roster removes the
    /// peer there. Call it before `set_known_peers`, and after `add_peer`.
    pub fn set_removal_heights(
        &mut self,
        now: Timestamp,
        find_removal_height: impl Fn(&PublicKey) -> Option<u64>,
    ) {
        self.catch_up.advance_clock(now);
        self.catch_up.set_removal_heights(&self.chain, find_removal_height);
    }

    /// Sets the height from which a roster removes this node. A public peer may lack that roster.
    pub fn set_own_removal_height(&mut self, height: Option<u64>) {
        self.catch_up.own_removal_height = height;
    }

    /// Sets the members of a pending roster that this node dials. They are awaited, and are no voters,
    /// because they need not be running yet. Call it before `set_known_peers`.
    pub fn set_pending_peers(&mut self, identities: &BTreeSet<PublicKey>) {
        self.catch_up.set_pending_peers(identities);
    }

    /// Call it after `add_peer` if this node has dialed `identity`. Otherwise the votes of a peer that is not
    /// known, pending or private do not count.
    pub fn set_dialed(&mut self, identity: PublicKey) {
        self.catch_up.set_dialed(identity);
    }

    /// States that the signing records of this node's keys show what those have signed, so that a signature
    /// does not wait without end for peers that are down or report another finality.
    pub fn set_has_credible_records(&mut self, has_credible_records: bool) {
        self.catch_up.set_has_credible_records(has_credible_records);
    }

    /// Returns the value of [`Self::set_has_credible_records`].
    pub fn has_credible_records(&self) -> bool {
        self.catch_up.recovery.has_credible_records
    }

    /// Returns a height that the chain had reached at the start, or at the loss that this node recovers
    /// from: that of the highest header or finality in the validator's first view, or the first scheduled
    /// one. It is `None` before that view.
    pub fn get_start_height(&self) -> Option<u64> {
        let first_height = self.chain.get_schedule().get_turns().first()?.first_height;
        let recovery = &self.catch_up.recovery;
        let view_height = recovery.first_unreached_height?.checked_sub(1);
        recovery.start_height.max(view_height).max(Some(first_height))
    }

    /// Makes a banned `identity` count like a peer that has never replied.
    pub fn remove_votes(&mut self, identity: PublicKey) {
        self.catch_up.remove_votes(identity);
    }

    /// Returns true if the store is known to be restored or new, and has received no turn since the start.
    pub fn has_only_restored_view(&self) -> bool {
        self.has_lost_data && !self.catch_up.has_received_turns
    }

    /// Sets the version of the latest roster: 0 without one, and `u64::MAX` for a private node. No first
    /// quorum forms below the view's `roster_version`. Call it between `set_removal_heights` and `set_known_peers`.
    pub fn set_roster_version(&mut self, version: u64) {
        self.catch_up.roster_version = Some(version);
    }

    /// Adapts catch-up to the current view. Heights that are no longer final become unconfirmed.
    pub(super) fn handle_view_change(
        &mut self,
        now: Timestamp,
        previous_schedule: &Schedule,
        previous_finalized_height: Option<u64>,
    ) {
        self.catch_up.advance_clock(now);
        let (schedule, open_heights) = (self.chain.get_schedule(), self.chain.get_open_heights());
        let mut changed = HeightSet::from_last_height(previous_finalized_height);
        if self.get_finalized_height() != previous_finalized_height {
            self.is_comparison_due |= !self.catch_up.is_ready();
            self.catch_up.apply_finality(open_heights, previous_finalized_height);
        }
        if schedule != previous_schedule {
            let unchanged = schedule.find_matching_heights(previous_schedule.get_turns());
            let heights = HeightSet::from_turns(schedule.get_turns()).difference(&unchanged);
            self.catch_up.apply_schedule(schedule, &heights.intersect_range(open_heights));
            changed = changed.union(&heights);
        }
        self.confirm_heights(now);
        if let Some(heights) = changed.intersect_range(open_heights).get_bounds() {
            self.client.queue_repair(heights);
            self.send_requests(now);
        }
    }

    pub(super) fn confirm_heights(&mut self, now: Timestamp) {
        self.catch_up.advance_clock(now);
        self.finalize_choices(CatchUp::confirm_heights);
    }

    /// Reserves the tentative choices at the heights that `confirm` returns.
    pub(super) fn finalize_choices(
        &mut self,
        confirm: impl FnOnce(&mut CatchUp, &Chain) -> HeightSet,
    ) {
        let was_ready = self.catch_up.is_ready();
        let confirmed = confirm(&mut self.catch_up, &self.chain);
        self.resolve_candidates(&confirmed);
        self.persist_unrecovered_heights();
        let keys: Vec<_> =
            confirmed.list_ranges().flat_map(|it| self.table.list_keys(it)).collect();
        keys.into_iter().rev().for_each(|key| self.reserve_choice(key));
        if let Some(progress) = self.catch_up.take_recovery_progress() {
            self.persist_record(StoreRecord::Recovering(progress));
        }
        if self.catch_up.has_completed() && !std::mem::replace(&mut self.has_caught_up, true) {
            self.persist_record(match self.catch_up.recovery.is_first_start {
                true => StoreRecord::CaughtUpFromEmpty,
                false => StoreRecord::CaughtUp,
            });
            self.is_comparison_due |= !self.catch_up.recovery.skipped_heights.is_empty();
        }
        if self.catch_up.is_ready() && std::mem::take(&mut self.is_comparison_due) {
            let peers = Vec::from_iter(self.client.list_peers());
            peers.into_iter().for_each(|peer| self.compare_final_heights(peer));
        }
        self.outputs.extend((!was_ready && self.catch_up.is_ready()).then_some(Output::Ready));
        let headers = confirmed.list_ranges().flat_map(|heights| self.chain.list_headers(heights));
        // Each report would verify a signature. A read verifies its choice, so none waits for these.
        let headers = headers.filter(|key| {
            !self.chain.is_finalized(key.height)
                || self.table.get_choice(key).is_none_or(|it| it.announcement.is_verified())
        });
        self.outputs.extend(headers.map(|key| Output::BlockChanged(key.get_block())));
    }

    /// Makes the choice for `key` final, if it is tentative and not oversize.
    pub(super) fn reserve_choice(&mut self, key: CommitmentKey) {
        if self.table.has_tentative_choice(&key)
            && self.table.get_choice(&key).is_some_and(|choice| !self.is_oversize(choice))
            && let Some(choice) = self.table.get_choice_mut(&key)
        {
            choice.acceptance = Acceptance::Reserved;
            let record = StoreRecord::Commitment(*choice.announcement);
            self.persist_record(record);
        }
    }

    /// Makes each candidate at the `confirmed` heights a tentative choice. If its key has another one,
    /// the node may have accepted either, so it keeps the proof and chooses neither.
    fn resolve_candidates(&mut self, confirmed: &HeightSet) {
        for heights in confirmed.list_ranges() {
            let range = heights.first..=heights.last;
            let due = self.candidates.extract_if(.., |it| range.contains(&it.commitment.height));
            for candidate in Vec::from_iter(due) {
                let (key, now) =
                    (CommitmentKey::from(&candidate.commitment), self.catch_up.get_time());
                match self.table.get_entry(&key).map(|entry| entry.choice) {
                    _ if self.is_excluded(&candidate) => {}
                    None if !self.chain.is_finalized(key.height) => {
                        let should_forward = self.chain.is_scheduled(&key)
                            && self.quota.try_charge_forward(now, &self.chain, &key)
                            && (self.is_quota_exempt(&key)
                                || self.quota.try_charge_shared_forward(now, 1));
                        self.add_choice(candidate, None, should_forward, false);
                    }
                    Some(Some(Choice {
                        announcement, acceptance: Acceptance::Tentative, ..
                    })) if announcement.commitment != candidate.commitment => {
                        self.add_proof(
                            now,
                            None,
                            Equivocation { first: *announcement, second: *candidate },
                        );
                    }
                    _ => {}
                }
            }
        }
    }

    /// An empty store needs no record: its next start finds it empty again.
    pub(super) fn persist_unrecovered_heights(&mut self) {
        if self.catch_up.is_ready() || self.table.count_entries() > 0 {
            let heights = self.catch_up.compute_unrecovered_heights();
            if heights != self.unrecovered_heights {
                self.persist_record(StoreRecord::UnrecoveredHeights(heights.to_ranges()));
                self.unrecovered_heights = heights;
            }
        }
    }

    /// Returns true for a commitment that catch-up has found above the witness limit. The node may
    /// have accepted it under a roster that it has lost, so it excludes any other for its key. It
    /// stays tentative, and its body is not fetched.
    pub(super) fn is_oversize(&self, choice: &Choice) -> bool {
        choice.acceptance == Acceptance::Tentative
            && !self.has_valid_len(&choice.announcement.commitment)
    }

    /// Reports the choices that only the `previous` limits made oversize. Returns their heights, which catch-up
    /// has to confirm again.
    pub(super) fn release_oversize_choices(&mut self, previous: &WitnessLimits) -> HeightSet {
        let mut released_heights = HeightSet::default();
        let entries = self.table.list_entries(self.chain.get_open_heights().to_blocks());
        for choice @ Choice { id, announcement, .. } in entries.filter_map(|(_, it)| it.choice) {
            let was_oversize = choice.acceptance == Acceptance::Tentative
                && announcement.commitment.witness_len > previous.get_limit(id.height);
            if was_oversize
                && !self.is_oversize(&choice)
                && let Some(announcement) = announcement.get_verified(&self.chain_id)
            {
                released_heights.insert(Heights::from_height(id.height));
                let (source, should_forward) = (None, false);
                self.outputs.push_back(Output::Reserved {
                    id,
                    announcement,
                    source,
                    should_forward,
                });
            }
        }
        released_heights
    }
}
