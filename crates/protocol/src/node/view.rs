//! What a change of the [`ChainView`] does in each component.

use crate::*;

impl<S: ChunkScheme> Node<S> {
    pub fn get_chain_view(&self) -> &ChainView<Schedule> {
        self.store.get_chain_view()
    }

    /// Returns the height of the highest header, if it has arrived below the current finality. The
    /// validator then follows the chain at heights that it has declared final.
    pub fn get_final_header_height(&self) -> Option<u64> {
        self.final_header_height
    }

    /// Returns the height of the header at `index` among those above finality.
    pub fn find_open_header_height(&self, index: usize) -> Option<u64> {
        let first_height =
            self.store.get_finalized_height().map_or(Some(0), |it| it.checked_add(1))?;
        self.store.list_headers(first_height).nth(index).map(|header| header.height)
    }

    /// Call it for each new header.
    pub(super) fn compare_header_with_finality(&mut self, height: u64) {
        if self.store.list_headers(height).next_back().is_none_or(|it| it.height == height) {
            self.final_header_height =
                Some(height).filter(|_| Some(height) < self.store.get_finalized_height());
        }
    }

    /// Applies [`ChainView::merge_view`], or changes nothing. Returns the turns that stay in force
    /// against `update`, because they have a higher version and another producer.
    pub fn update_chain(
        &mut self,
        now: Timestamp,
        update: &ChainView,
    ) -> Result<Vec<VersionedTurn>, ChainError> {
        self.update_chain_with_headers(now, update, Vec::new())
    }

    /// Fails if [`Self::update_chain`] would.
    pub fn check_chain_update(&self, update: &ChainView) -> Result<(), ChainError> {
        self.store.check_chain_update(update)
    }

    /// Returns the scheduled producer, also in the turns that have left the view.
    pub fn get_producer(&self, height: u64) -> Option<witness_commitment::PublicKey> {
        self.store.get_producer(height)
    }

    /// Like [`Self::update_chain`]. The roots of `headers` apply before the view permits any choice.
    pub fn update_chain_with_headers(
        &mut self,
        now: Timestamp,
        update: &ChainView,
        mut headers: Vec<PostedHeader>,
    ) -> Result<Vec<VersionedTurn>, ChainError> {
        let previous = self.get_chain_view().clone();
        let posted_headers = if self.is_archive() { headers.clone() } else { Vec::new() };
        let overriding_turns = self.store.update_chain_with_headers(now, update, &mut headers)?;
        if *self.get_chain_view() != previous {
            self.handle_view_change(now, &previous);
        } else {
            // The validator may have confirmed a restored view.
            self.send_chain_updates();
        }
        headers.iter().for_each(|header| self.handle_new_header(now, header.get_header()));
        posted_headers.iter().for_each(|header| self.record_archive_header(now, header));
        self.route_outputs(now);
        self.report_states_after_finality(previous.finalized_height);
        Ok(overriding_turns)
    }

    /// Returns true if a post of `header` would write no record.
    pub fn has_header_record(&self, header: &PostedHeader) -> bool {
        self.store.has_header_record(header)
    }

    /// Records the rest of the chain update whose first step has just applied.
    pub fn begin_pending_update(&mut self, update: PendingUpdate) {
        self.actions.push_back(Action::Persist(Record::PendingUpdate(update)));
    }

    /// Call it when a [`PendingUpdate`] has applied, with its ID and with each of its `staged_ids`.
    pub fn end_pending_update(&mut self, id: u64) {
        self.actions.push_back(Action::Persist(Record::RemovePendingUpdate(id)));
    }

    /// Completes a stored `update`. Call it after [`Self::configure_history`].
    /// [`StoredState::restore_pending_headers`] has applied its headers.
    pub fn resume_update(&mut self, now: Timestamp, update: &PendingUpdate) {
        if let Some(height) = update.finalized_height {
            // It fails only if a higher epoch has replaced the view.
            _ = self.update_chain(now, &ChainView::from_finality(update.epoch, height));
        }
        self.end_pending_update(update.id);
    }

    /// Call it when [`Self::check_publish`] returns `TooManyBlocks`. It asks the peers for `block`.
    pub fn prepare_publish(&mut self, now: Timestamp, block: BlockId) {
        self.store.prepare_publish(now, block);
        self.route_outputs(now);
    }

    fn handle_view_change(&mut self, now: Timestamp, previous: &ChainView<Schedule>) {
        if self.store.get_finalized_height() != previous.finalized_height {
            self.final_header_height = None;
        }
        let is_new_epoch = self.get_chain_view().epoch != previous.epoch;
        if is_new_epoch {
            self.chain_feed.clear_headers();
            self.trusted_turn_errors.clear();
        }
        if is_new_epoch || self.store.get_finalized_height() < previous.finalized_height {
            self.apply_rollback(now, previous.finalized_height);
        }
        // The sentries get the turns before the announcements that need them.
        self.send_chain_updates();
        let finalized_height = self.get_chain_view().get_valid_finalized_height();
        if let Some(height) = finalized_height {
            self.peers.set_height(now, height);
        }
        self.peers.set_finalized_height(finalized_height);
        self.topology.set_producer(now, self.is_producing_soon(now));
    }

    /// Resets what depends on the chain's height. Call it before the store's outputs are routed: a crash
    /// must not leave the new view with the former rosters, because the same view changes nothing again.
    fn apply_rollback(&mut self, now: Timestamp, previous_finalized_height: Option<u64>) {
        let commitments = self.store.list_open_commitments();
        self.actions.push_back(Action::RolledBack { previous_finalized_height, commitments });
        let first_turn = self.get_schedule().get_turns().first();
        let height = (self.store.get_finalized_height().max(self.store.get_header_height()))
            .unwrap_or(first_turn.map_or(0, |turn| turn.first_height.saturating_sub(1)));
        self.witness_height = None;
        self.limit_abandoned_states(height);
        self.peers.lower_height(now, height);
        self.route_peer_outputs(now);
        self.transfers.update_priorities(now, &self.store);
    }
}
