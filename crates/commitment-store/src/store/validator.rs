//! The calls by which a validator or an operator changes the store.

use witness_commitment::{CommitmentId, VerifiedAnnouncement};
use witness_primitives::Timestamp;

use crate::heights::Heights;
use crate::limits::BLOCKS_PER_HEIGHT_MAX;
use crate::*;

impl CommitmentStore {
    /// Asks peers for the commitment that a header names, if it is missing.
    pub(super) fn query_block(&mut self, now: Timestamp, key: CommitmentKey) {
        self.apply_header_root(now, key);
        self.outputs.push_back(Output::BlockChanged(key.get_block()));
        if self.table.get_entry(&key).is_some() || self.chain.is_finalized(key.height) {
            return;
        }
        self.queries.add_block(now, key.get_block());
        if self.catch_up.has_overflow(key.height) {
            self.catch_up.start_round(&Heights::from_height(key.height).into());
        }
        // The announcement may have been refused for its siblings, and is not sent again.
        if self.table.list_siblings(&key).count() >= BLOCKS_PER_HEIGHT_MAX {
            self.client.queue_repair(Heights::from_height(key.height));
            self.send_requests(now);
        }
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
        let is_confirmed =
            self.catch_up.is_confirmed(block.height) && !self.table.has_tentative_choice(&key);
        if !self.chain.is_finalized(block.height)
            && (is_oversize || (header_root.is_none() && !is_confirmed))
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
                self.lookups.record_pin(now, &key);
            }
            [first, second] => {
                let [first_len, second_len] = [first, second].map(|it| it.commitment.witness_len);
                return Err(PinError::AmbiguousLength { first_len, second_len });
            }
            _ => {
                self.record_pin(key, pin);
                self.queries.add_block(now, block);
                self.client.queue_repair(Heights::from_height(block.height));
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

    /// Asks the peers for `block` if catch-up may have dropped it for its siblings. [`Self::check_publish`]
    /// then returns `NotReady` until they have replied, instead of `TooManyBlocks`.
    pub fn prepare_publish(&mut self, now: Timestamp, block: BlockId) {
        if let Err(PublishError::TooManyBlocks { height, .. }) = self.check_publish(block) {
            let (key, finalized_height) =
                (self.chain.get_scheduled_key(block), self.get_finalized_height());
            self.chain.publish_keys.retain(|it| Some(it.height) > finalized_height);
            self.chain.publish_keys.extend(key);
            self.catch_up.start_round(&Heights::from_height(height).into());
            self.send_requests(now);
        }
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
        if self.table.get_entry(&key).is_none() && !self.is_excluded(&announcement) {
            self.make_room(now);
            self.client.record_announcement(key);
            self.missed_heights.record_announcement(key.height);
            self.chain.record_announcement(now, key);
            self.add_choice(announcement, None, true, true);
        }
        let choice = self.table.get_choice_mut(&key);
        let choice = choice.filter(|it| it.announcement.commitment == announcement.commitment)?;
        choice.is_read = true;
        Some(choice.id)
    }
}
