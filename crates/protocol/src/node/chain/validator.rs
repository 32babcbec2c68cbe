//! The calls by which a validator changes a node's state.

use witness_commitment::{Hash, VerifiedAnnouncement};

use crate::limits::{BLOCKS_PER_HEIGHT_MAX, FINALIZED_HEIGHTS_RETAINED, HEADERS_MAX};
use crate::node::Node;
use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Merges `update` into the schedule. Emits [`Record::Schedule`] if anything changed.
    pub fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<(), ScheduleError> {
        let lowest_entry = self.ledger.entries.first_key_value().map(|(key, _)| key.height);
        let retained_height = (self.ledger.get_first_open_height())
            .saturating_sub(FINALIZED_HEIGHTS_RETAINED)
            .min(lowest_entry.unwrap_or(u64::MAX));
        let merged = self.ledger.schedule.merge_update(update, retained_height)?;
        if merged == self.ledger.schedule {
            return Ok(());
        }
        let changed_heights = merged.find_changed_heights(&self.ledger.schedule);
        self.ledger.schedule = merged.clone();
        self.persist_record(Record::Schedule(merged));
        for transfer_index in (0..self.transfers.len()).rev() {
            if !self.ledger.is_scheduled(&self.transfers[transfer_index].get_key()) {
                self.close_transfer(transfer_index, true);
            }
        }
        self.release_unscheduled(now);
        if let Some(heights) = changed_heights {
            self.request_sync_from_all(heights);
        }
        self.check_readiness(now);
        self.report_all_states();
        Ok(())
    }

    pub fn add_header(&mut self, now: Timestamp, header: Header) {
        let Header { height, block_hash, producer } = header;
        let key = CommitmentKey { height, block_hash, producer };
        if self.ledger.has_header(&key) {
            return;
        }
        if self.ledger.headers.len() >= HEADERS_MAX
            && let Some((block, _)) = self.ledger.headers.pop_first()
        {
            self.reported_states.remove(&block);
        }
        self.ledger.headers.insert(key.get_block(), (producer, now));
        self.ledger.observe_header(now, height);
        self.update_priorities(now);
        match self.ledger.entries.get(&key) {
            _ if self.ledger.is_finalized(height) => {}
            None => self.query_header(now, key),
            Some(entry) if self.ledger.is_scheduled(&key) => {
                // A body that was announced early, and held back, is due now.
                let is_live = entry.is_awaited_live && height == self.ledger.tip_height;
                self.start_fetch(now, key, is_live);
            }
            Some(_) => {}
        }
        self.report_state(key.get_block());
        self.actions.push_back(Action::ChunksReadable(key.get_block()));
    }

    /// A lower height is ignored. Emits [`Record::Finalized`] if anything changed.
    pub fn set_finalized_height(&mut self, now: Timestamp, height: u64) {
        if self.ledger.is_finalized(height) {
            return;
        }
        let first_block =
            BlockId { height: self.ledger.get_first_open_height(), block_hash: Hash([0; 32]) };
        self.ledger.finalized_height = Some(height);
        self.ledger.tip_height = self.ledger.tip_height.max(height);
        self.persist_record(Record::Finalized(height));
        let blocks = self.reported_states.range(first_block..).map(|(block, _)| *block);
        for block in blocks.take_while(|block| block.height <= height).collect::<Vec<_>>() {
            self.report_state(block);
        }
        self.prune_ledger(now);
    }

    /// Chooses one side of an equivocation, where this node has accepted neither.
    pub fn pin_root(
        &mut self,
        now: Timestamp,
        block: BlockId,
        witness_root: Hash,
    ) -> Result<(), PinError> {
        let not_equivocated = PinError::NotEquivocated { state: self.get_state(block) };
        let key = self.ledger.get_scheduled_key(block).ok_or(not_equivocated)?;
        let entry = self.ledger.entries.get_mut(&key).ok_or(not_equivocated)?;
        if let Some((_, announcement)) = entry.choice {
            return match announcement.commitment.witness_root {
                accepted_root if accepted_root == witness_root => Ok(()),
                accepted_root => Err(PinError::OtherAccepted { accepted_root }),
            };
        }
        let proof = entry
            .equivocation
            .as_ref()
            .filter(|_| self.catch_up.is_ready)
            .ok_or(not_equivocated)?;
        let sides = proof.verify(&self.config.chain_id).into_iter().flatten();
        entry.pinned_root = Some(witness_root);
        match sides.into_iter().find(|side| {
            side.commitment.witness_root == witness_root && self.has_valid_len(&side.commitment)
        }) {
            Some(announcement) => {
                self.reserve_commitment(now, None, announcement, false);
                self.demand_witness(now, block);
            }
            None => self.request_sync_from_all((block.height, block.height)),
        }
        Ok(())
    }

    /// Records the result of executing a witness. A later verdict replaces an earlier one.
    pub fn submit_verdict(
        &mut self,
        _now: Timestamp,
        block: BlockId,
        verdict: Verdict,
    ) -> Result<(), VerdictError> {
        let error = VerdictError { state: self.get_state(block) };
        let key = self.ledger.get_scheduled_key(block).ok_or(error)?;
        let announcement = self.get_commitment(block).ok_or(error)?;
        // The body may have been evicted while the validator executed it.
        let was_available = self.ledger.entries.get(&key).is_some_and(|entry| entry.was_available);
        if error.state != WitnessState::Available && !was_available {
            return Err(error);
        }
        let offense = Offense::InvalidWitness { commitment: *announcement };
        let earlier =
            self.evidence.values().find(|item| item.offense == offense).map(|item| item.id);
        match (verdict, earlier) {
            (Verdict::Invalid, None) => self.record_evidence(key.producer, offense),
            (Verdict::Valid | Verdict::Error, Some(id)) => self.remove_evidence(id),
            (Verdict::Invalid, Some(_)) | (Verdict::Valid | Verdict::Error, None) => {}
        }
        Ok(())
    }

    /// Returns who must sign `block`, and what it has signed. Call it before the upload and again
    /// before signing.
    pub fn check_publish(&self, block: BlockId) -> Result<PublishTarget, PublishError> {
        let height = block.height;
        if !self.catch_up.is_ready {
            return Err(PublishError::NotReady);
        }
        if let Some(finalized_height) = self.ledger.finalized_height.filter(|f| height <= *f) {
            return Err(PublishError::Finalized { height, finalized_height });
        }
        let key =
            self.ledger.get_scheduled_key(block).ok_or(PublishError::Unscheduled { height })?;
        let existing = self.ledger.get_choice(&key).map(|(_, announcement)| announcement);
        if existing.is_none() && self.ledger.entries.contains_key(&key) {
            return Err(PublishError::Equivocated);
        }
        if !self.ledger.has_room(&key) {
            return Err(PublishError::TooManyBlocks { height, limit: BLOCKS_PER_HEIGHT_MAX });
        }
        Ok(PublishTarget { producer: key.producer, existing })
    }

    /// Takes the body that this node's producer signed, and starts to distribute it.
    pub(crate) fn publish_body(
        &mut self,
        now: Timestamp,
        announcement: VerifiedAnnouncement,
        chunks: Vec<S::Verified>,
    ) {
        let commitment = announcement.commitment;
        let (id, key) = (commitment.compute_id(), CommitmentKey::from(&commitment));
        assert_eq!(chunks.len(), commitment.get_chunk_count() as usize, "the body must be whole");
        let is_new = match self.ledger.entries.get(&key).map(|entry| entry.choice) {
            None => true,
            Some(Some((chosen_id, _))) if chosen_id == id => false,
            // Another commitment arrived since `check_publish`.
            Some(_) => return,
        };
        if is_new {
            self.reserve_commitment(now, None, announcement, true);
        } else if self.cache.get(&id).is_some_and(|body| body.is_complete()) {
            return;
        }
        if let Some(transfer_index) = self.find_transfer(&id) {
            self.close_transfer(transfer_index, false);
        }
        // The body is in memory already and cannot be fetched, so it is kept even without room.
        self.cache.remove(&id);
        self.reserve_memory(now, commitment.witness_len, self.get_priority(&key, true), false);
        let body = self.cache.reserve_body(now, id, &commitment);
        (body.is_pinned, body.is_proxy) = (true, false);
        for (index, chunk) in (0..).zip(chunks) {
            body.insert_chunk(index, chunk);
        }
        let Some(transfer_index) = self.open_transfer(now, key, true) else { return };
        if is_new {
            self.start_origin(now, transfer_index);
        }
        self.complete_body(now, transfer_index);
        self.actions.push_back(Action::ChunksReadable(key.get_block()));
        self.send_due_statuses(now);
    }
}
