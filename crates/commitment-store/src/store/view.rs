//! What a change of the [`ChainView`] does to the commitments. No change removes a durable choice above finality.

use witness_primitives::Timestamp;

use crate::heights::Heights;
use crate::schedule_heights::ScheduleHeights;
use crate::*;

impl CommitmentStore {
    pub fn get_chain_view(&self) -> &ChainView<Schedule> {
        self.chain.get_view()
    }

    /// Merges `update` into the view, or changes nothing. Returns the turns that stay in force against
    /// it, because they have a higher version and another producer.
    pub fn update_chain(
        &mut self,
        now: Timestamp,
        update: &ChainView,
    ) -> Result<Vec<VersionedTurn>, ChainError> {
        self.update_chain_with_headers(now, update, &mut Vec::new())
    }

    /// Like [`Self::update_chain`], and adds `headers` before the view lets the node make any choice.
    /// Only the new ones remain in `headers`.
    pub fn update_chain_with_headers(
        &mut self,
        now: Timestamp,
        update: &ChainView,
        headers: &mut Vec<PostedHeader>,
    ) -> Result<Vec<VersionedTurn>, ChainError> {
        let update = update.with_turns(Schedule::try_from(update.turns.clone())?);
        let mut merged = self.get_chain_view().merge_view(&update)?;
        if !update.turns.get_turns().is_empty() {
            self.remove_old_turns(&mut merged)?;
            self.catch_up.has_received_turns = true;
        }
        if merged != *self.get_chain_view() {
            self.apply_view(now, merged, headers);
        } else {
            headers.retain(|header| self.add_header(now, *header));
        }
        Ok(self.get_schedule().list_overriding_turns(&update.turns))
    }

    fn remove_old_turns(&self, view: &mut ChainView<Schedule>) -> Result<(), ScheduleError> {
        let finalized_height = view.get_valid_finalized_height();
        let list_entries = || self.table.list_entries(Heights::ALL.to_blocks());
        // A recall needs the turn, for as long as the tombstones reach back.
        let retained_height = (finalized_height.map_or(0, |height| height.saturating_add(1)))
            .saturating_sub(limits::FINALIZED_HEIGHTS_RETAINED)
            .saturating_sub(self.retention.get_count_max() as u64)
            .min(list_entries().next().map_or(u64::MAX, |(key, _)| key.height));
        view.turns.remove_turns_below(retained_height);
        // A producer can sign ahead of its turn, so a commitment shows only that the chain has passed the
        // turns that are half of a full schedule before it.
        let passed_turn = list_entries().next_back().and_then(|(key, _)| {
            let turns = view.turns.get_turns();
            let index = turns.partition_point(|turn| turn.last_height < key.height);
            turns.get(index.checked_sub(limits::SCHEDULE_TURNS_MAX / 2)?)
        });
        let passed_height = passed_turn.map(|turn| turn.last_height).max(finalized_height);
        view.turns.remove_excess_turns(|turn| {
            let blocks = Heights::new(turn.first_height, turn.last_height).to_blocks();
            Some(turn.last_height) <= passed_height
                && self.table.list_entries(blocks).next().is_none()
        })
    }

    fn apply_view(
        &mut self,
        now: Timestamp,
        view: ChainView<Schedule>,
        headers: &mut Vec<PostedHeader>,
    ) {
        let previous = self.chain.replace_view(view.clone());
        self.close_untracked_heights(&previous.turns);
        let is_new_epoch = view.epoch != previous.epoch;
        if is_new_epoch {
            // This precedes the view's record, so that no crash leaves these headers in the new epoch.
            self.remove_open_headers();
            self.client.announced_keys.clear();
        }
        // No crash may leave the turns without the roots.
        headers.retain(|header| self.add_header(now, *header));
        // Each block raises finality, so that has a record without the turns.
        let has_only_finality_changed =
            previous == ChainView { finalized_height: previous.finalized_height, ..view.clone() };
        self.persist_record(match view.finalized_height {
            Some(height) if has_only_finality_changed => StoreRecord::Finalized(height),
            _ => StoreRecord::View(view.clone()),
        });

        let changed_heights = match is_new_epoch {
            true => Some(Heights::ALL),
            false => view.turns.find_changed_heights(&previous.turns),
        };
        if view.turns != previous.turns {
            self.table.clear_removed_digests();
        }
        if let Some(heights) = changed_heights {
            self.apply_schedule_change(now, heights, &previous.turns);
        }
        if let Some(heights) = Heights::between(previous.finalized_height, view.finalized_height) {
            self.finalize_heights(heights);
        }
        if let Some(heights) = Heights::between(view.finalized_height, previous.finalized_height) {
            self.reopen_heights(now, heights);
        }
        self.handle_view_change(now, &previous.turns, previous.finalized_height);
        if view.finalized_height != previous.finalized_height {
            self.prune_finalized(now);
        }
        if changed_heights.is_some() {
            self.admit_unscheduled(now);
        }
    }

    /// Removes the headers above finality, which may be those of an abandoned branch.
    fn remove_open_headers(&mut self) {
        for key in Vec::from_iter(self.chain.list_headers(self.chain.get_open_heights())) {
            self.remove_header(key.get_block());
            self.outputs.push_back(Output::BlockChanged(key.get_block()));
        }
        self.chain.remove_open_recent_headers();
    }

    fn apply_schedule_change(&mut self, now: Timestamp, heights: Heights, previous: &Schedule) {
        for key in self.table.list_keys(heights) {
            let was_scheduled = previous.get_producer(key.height) == Some(key.producer);
            if was_scheduled == self.chain.is_scheduled(&key) {
                continue;
            }
            self.table.clear_digests();
            if self.discard_tentative(key) {
                self.catch_up.mark_dropped(Heights::from_height(key.height));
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
    }

    fn finalize_heights(&mut self, heights: Heights) {
        for key in self.list_known_keys(heights) {
            self.discard_tentative(key);
            // A final choice with a tombstone would count as recalled.
            if self.table.get_choice(&key).is_some() {
                self.outputs.extend(self.tombstones.remove_tombstone(&key).map(Output::Persist));
            }
            self.outputs.push_back(Output::BlockChanged(key.get_block()));
        }
    }

    /// The choices, proofs and tombstones at `heights` stay, so each still excludes a second witness.
    fn reopen_heights(&mut self, now: Timestamp, heights: Heights) {
        self.retention.end_recalls_from(heights.first);
        for key in self.list_known_keys(heights) {
            self.query_block(now, key);
        }
    }

    /// Lists the keys at `heights` that have a header or an entry.
    fn list_known_keys(&self, heights: Heights) -> Vec<CommitmentKey> {
        let headers = self.chain.list_headers(heights);
        let headers = headers.filter(|key| self.table.get_entry(key).is_none());
        headers.chain(self.table.list_keys(heights)).collect()
    }

    /// Lists the commitments of the choices above finality, also those of descheduled signers.
    pub fn list_open_commitments(&self) -> Vec<witness_commitment::Commitment> {
        let entries = self.table.list_entries(self.chain.get_open_heights().to_blocks());
        entries.filter_map(|(_, entry)| Some(entry.choice?.announcement.commitment)).collect()
    }
}
