//! The calls by which a validator or an operator changes the store.

use witness_commitment::{CommitmentId, PublicKey, VerifiedAnnouncement};
use witness_primitives::Timestamp;

use crate::heights::Heights;
use crate::limits::BLOCKS_PER_HEIGHT_MAX;
use crate::*;

impl CommitmentStore {
    /// Merges `update` into the schedule. Returns the turns that stay in force against it, because
    /// they have a higher version and another producer.
    pub fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<Vec<VersionedTurn>, ScheduleError> {
        self.merge_turns(now, update.list_versioned_turns())
    }

    /// Like `update_schedule`, for turns of any versions.
    pub fn merge_turns(
        &mut self,
        now: Timestamp,
        turns: Vec<VersionedTurn>,
    ) -> Result<Vec<VersionedTurn>, ScheduleError> {
        let added = Schedule::from_turns(turns)?;
        let merged =
            self.get_schedule().merge_schedule(&added, self.find_retained_turn_height())?;
        self.apply_schedule(now, merged)?;
        Ok(self.get_schedule().list_overriding_turns(added))
    }

    /// Stores which reset turns the trusted peer `identity` has repeated. Call it after each update of `source`.
    pub fn record_repeated_turns(&mut self, identity: PublicKey, source: &TurnSource) {
        if let Some(schedule) = self.get_schedule().record_repeated_turns(identity, source) {
            self.persist_record(StoreRecord::Schedule(schedule.clone()));
            self.chain.replace_schedule(schedule);
        }
    }

    /// Revokes the turns that a trusted peer's reset has revoked, and applies `sources` again.
    pub fn merge_reset_turns<'a>(
        &mut self,
        now: Timestamp,
        identity: PublicKey,
        reset_turns: &[VersionedTurn],
        sources: impl Iterator<Item = &'a TurnSource>,
    ) -> Result<(), ScheduleError> {
        let revoked = Schedule::from_turns(reset_turns.to_vec())?;
        let merged = (self.get_schedule())
            .merge_reset_turns(identity, revoked.get_turns(), sources, self.get_finalized_height())
            .merge_schedule(&Schedule::default(), self.find_retained_turn_height())?;
        self.apply_schedule(now, merged)
    }

    fn find_retained_turn_height(&self) -> u64 {
        let lowest_entry = self.table.list_entries(Heights::ALL.to_blocks()).next();
        // A recall needs the turn, for as long as the tombstones reach back.
        (self.get_first_retained_height())
            .saturating_sub(self.retention.get_count_max() as u64)
            .min(lowest_entry.map_or(u64::MAX, |(key, _)| key.height))
    }

    fn apply_schedule(
        &mut self,
        now: Timestamp,
        mut merged: Schedule,
    ) -> Result<(), ScheduleError> {
        let passed_height = self.find_passed_height(&merged);
        merged.remove_excess_turns(|turn| {
            let blocks = Heights::new(turn.first_height, turn.last_height).to_blocks();
            Some(turn.last_height) <= passed_height
                && self.table.list_entries(blocks).next().is_none()
        })?;
        if merged != *self.get_schedule() {
            self.persist_record(StoreRecord::Schedule(merged.clone()));
            self.catch_up.set_schedule(&merged);
            let previous = self.chain.replace_schedule(merged);
            self.table.clear_removed_digests();
            if let Some(heights) = self.get_schedule().find_changed_heights(&previous) {
                self.apply_schedule_change(now, heights, &previous);
            }
        }
        Ok(())
    }

    /// Returns a height that the chain has passed. A producer can sign ahead of its turn, so a
    /// commitment shows that only for the turns that are half of a full schedule before it.
    fn find_passed_height(&self, schedule: &Schedule) -> Option<u64> {
        let highest_entry = self.table.list_entries(Heights::ALL.to_blocks()).next_back();
        let passed_turn = highest_entry.and_then(|(key, _)| {
            let index = schedule.get_turns().partition_point(|turn| turn.last_height < key.height);
            schedule.get_turns().get(index.checked_sub(limits::SCHEDULE_TURNS_MAX / 2)?)
        });
        passed_turn.map(|turn| turn.last_height).max(self.get_finalized_height())
    }

    fn apply_schedule_change(&mut self, now: Timestamp, heights: Heights, previous: &Schedule) {
        for key in self.table.list_keys(heights) {
            let was_scheduled = previous.get_producer(key.height) == Some(key.producer);
            if was_scheduled == self.chain.is_scheduled(&key) {
                continue;
            }
            self.table.clear_digests();
            if self.discard_tentative(key) {
                self.catch_up.mark_dropped(None, Heights::from_height(key.height));
            } else if let Some(id) = self.table.get_choice(&key).map(|choice| choice.id) {
                let output = if was_scheduled { Output::Descheduled } else { Output::Rescheduled };
                self.outputs.push_back(output(id));
                self.outputs.extend(self.get_servable(&id).map(Output::Accepted));
            }
            self.outputs.push_back(Output::BlockChanged(key.get_block()));
        }
        for key in self.chain.list_headers(heights).collect::<Vec<_>>() {
            if previous.get_producer(key.height) != self.get_schedule().get_producer(key.height) {
                self.query_block(now, key);
            }
        }
        self.client.reset_backoff(now);
        // Reconciliation comes first, because it may reopen catch-up for these heights.
        self.reconcile_heights(now, heights);
        self.admit_unscheduled(now);
    }

    /// Returns false for a repeat, which can only add or replace the root.
    pub fn add_header(&mut self, now: Timestamp, header: impl Into<PostedHeader>) -> bool {
        let header = header.into();
        let key = CommitmentKey::from(header.get_header());
        let previous_root = self.chain.get_header_root(&key);
        let is_new = self.chain.add_header(now, header);
        if is_new || self.chain.get_header_root(&key) != previous_root {
            self.query_block(now, key);
        }
        is_new
    }

    /// Asks peers for the commitment that a header names, if it is missing.
    fn query_block(&mut self, now: Timestamp, key: CommitmentKey) {
        self.apply_header_root(now, key);
        self.outputs.push_back(Output::BlockChanged(key.get_block()));
        if self.table.get_entry(&key).is_some() || self.chain.is_finalized(key.height) {
            return;
        }
        self.queries.add_block(now, key.get_block());
        if self.catch_up.has_overflow(key.height) {
            self.catch_up.start_round(Heights::from_height(key.height));
            self.client.invalidate_heights(Heights::from_height(key.height));
        }
        // The announcement may have been refused for its siblings, and is not sent again.
        if self.table.list_siblings(&key).count() >= BLOCKS_PER_HEIGHT_MAX {
            self.client.queue_pass(Heights::from_height(key.height));
            self.send_requests(now);
        }
    }

    /// Returns true if an operator has reset this node below the last finality of a trusted peer, which
    /// may therefore still describe the abandoned chain.
    pub fn is_reset_below_peer(&self, identity: &PublicKey) -> bool {
        self.peer_finalized_heights.get(identity).copied() > self.get_finalized_height()
    }

    /// Records the versions of a trusted peer's `turns`. Its reset leaves higher versions unchanged.
    pub fn record_peer_turns(&mut self, identity: PublicKey, turns: &[VersionedTurn]) {
        let max_version = self.peer_schedule_versions.entry(identity).or_default();
        *max_version = turns.iter().map(|turn| turn.version).fold(*max_version, u64::max);
    }

    /// Records the finality of a trusted peer, and returns true if it is to be applied. After a reset,
    /// that is so once it falls, or has risen since the start. Call it before merging that peer's turns.
    pub fn record_peer_finality(&mut self, identity: PublicKey, height: u64) -> bool {
        let was_reset = self.is_reset_below_peer(&identity);
        let previous = self.peer_finalized_heights.insert(identity, height);
        let is_first_report = self.reporting_peers.insert(identity);
        self.persist_record(StoreRecord::PeerFinalized { identity, height });
        // The peer was reset after this node, which has meanwhile merged its abandoned turns.
        if was_reset
            && !is_first_report
            && Some(height) < previous
            && let Some(max_version) = self.peer_schedule_versions.remove(&identity)
        {
            let mut schedule = self.get_schedule().clone();
            if schedule.reset_versions_up_to(height + 1, max_version) {
                self.persist_record(StoreRecord::Schedule(schedule.clone()));
                self.chain.replace_schedule(schedule);
            }
        }
        !was_reset || Some(height) < previous || (Some(height) > previous && !is_first_report)
    }

    /// A lower height is ignored.
    pub fn set_finalized_height(&mut self, now: Timestamp, height: u64) {
        if self.chain.is_finalized(height) {
            return;
        }
        let heights = Heights::new(self.chain.get_open_heights().first, height);
        self.chain.set_finalized_height(height);
        self.is_comparison_due |= !self.catch_up.is_ready();
        // A stored finality without a batch of tombstones would look like store format 1.
        self.persist_tombstones();
        self.persist_record(StoreRecord::Finalized(height));
        let headers = self.chain.list_headers(heights);
        let mut keys: Vec<_> = headers.filter(|key| self.table.get_entry(key).is_none()).collect();
        keys.extend(self.table.list_keys(heights));
        for key in keys {
            self.discard_tentative(key);
            // A final choice with a tombstone would count as recalled.
            if self.table.get_choice(&key).is_some() {
                self.outputs.extend(self.tombstones.remove_tombstone(&key).map(Output::Persist));
            }
            self.outputs.push_back(Output::BlockChanged(key.get_block()));
        }
        self.catch_up.remove_marks_below(self.chain.get_open_heights());
        self.prune_finalized(now);
    }

    /// Ends catch-up on the operator's command. If this node's disk is old or empty, it may then
    /// choose differently than before. It needs a schedule.
    pub fn force_readiness(&mut self) -> Result<(), WaitingFor> {
        if self.get_waiting_for() == Some(WaitingFor::Schedule) {
            return Err(WaitingFor::Schedule);
        }
        self.finalize_choices(|catch_up, _| catch_up.force_confirmation());
        Ok(())
    }

    /// Chooses one side of an equivocation. If no known commitment matches `pin`, peers are asked.
    ///
    /// A choice can be replaced in one case: by the same root with another length, while its body
    /// was never complete. A root matches bytes of one length only, so no other bytes are delivered.
    pub fn pin_commitment(
        &mut self,
        now: Timestamp,
        block: BlockId,
        pin: Pin,
    ) -> Result<(), PinError> {
        let finalized_height = self.get_finalized_height().filter(|it| block.height <= *it);
        // The validator could not pin a conflict that arrived after finality. That choice serves only peers.
        if let Some(key) =
            self.chain.get_scheduled_key(block).filter(|it| self.is_late_conflict(it))
        {
            self.apply_pin(now, block, pin, None)?;
            self.retain_recalled(now, key);
            return Ok(());
        }
        self.apply_pin(now, block, pin, finalized_height)
    }

    /// Applies the pin of a trusted peer, whose finality may be lower than this node's. A node that
    /// has accepted a side keeps it.
    pub(super) fn follow_pin(&mut self, now: Timestamp, key: CommitmentKey, pin: Pin) {
        let Some(entry) = self.table.get_entry(&key) else { return };
        let has_choice = entry.choice.is_some();
        if entry.conflict.as_ref().is_some_and(|conflict| conflict.pin != Some(pin))
            && self.apply_pin(now, key.get_block(), pin, None).is_ok()
            && !has_choice
        {
            self.retain_recalled(now, key);
        }
    }

    /// With `finalized_height`, a pin that needs a new choice is refused.
    pub(super) fn apply_pin(
        &mut self,
        now: Timestamp,
        block: BlockId,
        pin: Pin,
        finalized_height: Option<u64>,
    ) -> Result<(), PinError> {
        let not_equivocated = PinError::NotEquivocated { state: self.get_known_state(block) };
        let key = self.chain.get_scheduled_key(block).ok_or(not_equivocated)?;
        self.verify_choice(now, key);
        let header_root = self.chain.get_header_root(&key);
        if let Some(header_root) = header_root.filter(|root| *root != pin.witness_root) {
            return Err(PinError::OtherHeaderRoot { header_root });
        }
        // A tentative choice can still be discarded, and a conflict can still be found.
        let is_oversize = self.table.get_choice(&key).is_some_and(|it| self.is_oversize(it));
        if !self.chain.is_finalized(block.height)
            && (is_oversize || (header_root.is_none() && !self.catch_up.is_confirmed(block.height)))
        {
            return Err(PinError::NotReady);
        }
        let entry = self.table.get_entry(&key).ok_or(not_equivocated)?;
        if let Some(choice) = entry.choice {
            let accepted_root = choice.announcement.commitment.witness_root;
            if pin.matches_commitment(&choice.announcement.commitment) {
                self.record_pin(key, pin);
                return Ok(());
            }
            if accepted_root != pin.witness_root || choice.was_complete || entry.conflict.is_none()
            {
                return Err(PinError::OtherAccepted { accepted_root });
            }
        }
        let proof = entry.conflict.as_ref().ok_or(not_equivocated)?.proof;
        if let Some(finalized_height) = finalized_height {
            return Err(PinError::Finalized { height: block.height, finalized_height });
        }
        let sides = verify_equivocation(&proof, &self.chain_id).into_iter().flatten();
        let is_match = |side: &VerifiedAnnouncement| {
            pin.matches_commitment(&side.commitment) && self.has_valid_len(&side.commitment)
        };
        match sides.filter(is_match).collect::<Vec<_>>()[..] {
            [side] => {
                self.record_pin(key, pin);
                self.choose_pinned(side);
            }
            [first, second] => {
                let [first_len, second_len] = [first, second].map(|it| it.commitment.witness_len);
                return Err(PinError::AmbiguousLength { first_len, second_len });
            }
            _ => {
                self.record_pin(key, pin);
                self.queries.add_block(now, block);
                self.client.queue_pass(Heights::from_height(block.height));
                self.send_requests(now);
            }
        }
        Ok(())
    }

    fn record_pin(&mut self, key: CommitmentKey, pin: Pin) {
        self.table.set_pin(key, pin);
        self.persist_record(StoreRecord::Pin { key, pin });
        self.outputs.push_back(Output::BlockChanged(key.get_block()));
    }

    /// Returns who must sign `block`, and what it has signed. Call it before the upload and again
    /// before signing.
    pub fn check_publish(&self, block: BlockId) -> Result<PublishTarget, PublishError> {
        let height = block.height;
        // A repeat of an accepted commitment adds no signature, and may supply the only body. It
        // waits only for peers to send it to.
        let may_repeat = self.catch_up.has_had_quorum() && self.get_accepted(block).is_some();
        if !self.catch_up.may_sign(height) && !may_repeat {
            return Err(PublishError::NotReady);
        }
        if let Some(finalized_height) = self.get_finalized_height().filter(|it| height <= *it) {
            return Err(PublishError::Finalized { height, finalized_height });
        }
        let key =
            self.chain.get_scheduled_key(block).ok_or(PublishError::Unscheduled { height })?;
        let limit = self.retention.get_count_max();
        let existing = match self.table.get_entry(&key) {
            Some(entry) => {
                let announcement = entry.choice.ok_or(PublishError::Equivocated)?.announcement;
                // Catch-up replaces a restored choice whose signature is invalid.
                Some(announcement.get_verified(&self.chain_id).ok_or(PublishError::NotReady)?)
            }
            None if self.may_be_dropped_sibling(&key) => {
                return Err(PublishError::TooManyBlocks { height, limit: BLOCKS_PER_HEIGHT_MAX });
            }
            None if self.is_pruned(&key) => return Err(PublishError::StoreFull { limit }),
            None if self.chain.is_near_header(&key) && self.has_reserve(&key) => None,
            None if self.table.count_entries() >= limit && !self.can_prune_final_entry() => {
                return Err(PublishError::StoreFull { limit });
            }
            // Catch-up has yet to ask again for what the full store refused.
            None if self.retention.was_full() => return Err(PublishError::NotReady),
            None => None,
        };
        let tombstone_digest = self.tombstones.get_digest(&key);
        let existing = existing.or(self.chain.get_rejected(&key));
        let header_root = self.chain.get_header_root(&key);
        Ok(PublishTarget { producer: key.producer, existing, tombstone_digest, header_root })
    }

    /// Records what this node's producer has signed, also before readiness. A new commitment causes
    /// [`Output::Reserved`]. Returns `None` if the key has another choice or an unresolved conflict.
    pub fn add_own_announcement(
        &mut self,
        now: Timestamp,
        announcement: VerifiedAnnouncement,
    ) -> Option<CommitmentId> {
        let key = CommitmentKey::from(&announcement.commitment);
        self.verify_choice(now, key);
        if self.table.get_entry(&key).is_none()
            && !self.tombstones.excludes_commitment(&announcement.commitment)
        {
            self.make_room(now);
            self.client.set_announced_height(key.height);
            self.add_choice(announcement, None, true, true);
        }
        let choice = self.table.get_choice_mut(&key);
        let choice = choice.filter(|it| it.announcement.commitment == announcement.commitment)?;
        choice.is_read = true;
        Some(choice.id)
    }
}
