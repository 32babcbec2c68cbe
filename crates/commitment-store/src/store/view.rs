//! What a change of the [`ChainView`] does to the commitments. No change removes a durable choice above finality.

use witness_commitment::PublicKey;
use witness_primitives::Timestamp;

use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::schedule_heights::ScheduleHeights;
use crate::*;

/// The result of a merge that has not been applied.
struct MergedView {
    view: ChainView<Schedule>,
    /// The final turns that the node keeps outside `view`, each with its epoch.
    final_turns: Vec<(u64, VersionedTurn)>,
}

fn compute_retained_height(finalized_height: Option<u64>) -> u64 {
    let first_open_height = finalized_height.map_or(0, |height| height.saturating_add(1));
    first_open_height.saturating_sub(limits::FINALIZED_HEIGHTS_RETAINED)
}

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
        let merged = self.merge_view(&update)?;
        self.catch_up.has_received_turns |= !update.turns.get_turns().is_empty();
        if merged.view != *self.get_chain_view() || !merged.final_turns.is_empty() {
            self.apply_view(now, merged, &update.turns, headers);
        } else {
            headers.retain(|header| self.add_header(now, *header));
        }
        self.catch_up.track_first_view(now, &self.chain);
        Ok(self.get_schedule().list_overriding_turns(&update.turns))
    }

    /// Fails if [`Self::update_chain`] would.
    pub fn check_chain_update(&self, update: &ChainView) -> Result<(), ChainError> {
        self.merge_view(&update.with_turns(Schedule::try_from(update.turns.clone())?)).map(drop)
    }

    /// Like [`Schedule::get_producer`], also for the turns that have left the view.
    pub fn get_producer(&self, height: u64) -> Option<PublicKey> {
        self.chain.get_producer(height)
    }

    fn merge_view(&self, update: &ChainView<Schedule>) -> Result<MergedView, ChainError> {
        let previous = self.get_chain_view();
        let mut view = previous.merge_view(update)?;
        let (all_turns, mut final_turns) = (view.turns.clone(), Vec::new());
        if !update.turns.get_turns().is_empty() {
            self.remove_old_turns(&mut view)?;
        }
        let first_height = self.find_first_needed_height(view.get_valid_finalized_height());
        if view.epoch != previous.epoch {
            // A validator sends only its recent turns, and no rollback changes those below both finalities.
            let heights =
                Heights::between(None, view.finalized_height.min(previous.finalized_height));
            let turns = heights.iter().flat_map(|it| {
                let turns = previous.turns.get_turns_within(*it).iter();
                turns.map(|turn| VersionedTurn {
                    last_height: turn.last_height.min(it.last),
                    ..*turn
                })
            });
            let is_omitted = |turn: &VersionedTurn| {
                let heights = Heights::new(turn.first_height, turn.last_height);
                let sent = HeightSet::from_turns(all_turns.get_turns_within(heights));
                !HeightSet::from(heights).difference(&sent).is_empty()
            };
            final_turns.extend(turns.filter(is_omitted).map(|turn| (previous.epoch, turn)));
        }
        if view.turns != all_turns {
            let turns = all_turns.get_turns().iter();
            let removed = turns.filter(|turn| view.turns.find_turn(turn.first_height).is_none());
            let is_kept = |turn: &&VersionedTurn| {
                self.retention.is_archive || Some(turn.last_height) <= view.finalized_height
            };
            final_turns.extend(removed.filter(is_kept).map(|turn| (view.epoch, *turn)));
        }
        final_turns
            .retain(|(_, turn)| self.retention.is_archive || turn.last_height >= first_height);
        Ok(MergedView { view, final_turns })
    }

    /// Returns the height below which a node that is no archive needs no turn.
    fn find_first_needed_height(&self, finalized_height: Option<u64>) -> u64 {
        // A recall needs the turn, for as long as the tombstones reach back.
        let first_entry = self.table.list_entries(Heights::ALL.to_blocks()).next();
        (compute_retained_height(finalized_height)
            .saturating_sub(self.retention.get_count_max() as u64))
        .min(first_entry.map_or(u64::MAX, |(key, _)| key.height))
    }

    /// Until it is ready, a newer roster may make the node an archive.
    fn prune_final_turns(&mut self) {
        if !self.retention.is_archive && self.catch_up.is_ready() {
            let height =
                self.find_first_needed_height(self.get_chain_view().get_valid_finalized_height());
            for (epoch, turn) in self.chain.final_turns.remove_turns_below(height) {
                self.persist_record(StoreRecord::RemoveFinalTurn { epoch, turn });
            }
        }
    }

    fn remove_old_turns(&self, view: &mut ChainView<Schedule>) -> Result<(), ScheduleError> {
        let finalized_height = view.get_valid_finalized_height();
        let list_entries = || self.table.list_entries(Heights::ALL.to_blocks());
        view.turns.remove_turns_below(match self.retention.is_archive {
            true => compute_retained_height(finalized_height)
                .saturating_sub(limits::COMMITMENTS_MAX as u64),
            false => self.find_first_needed_height(finalized_height),
        });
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
            Some(turn.last_height) <= finalized_height
                || (Some(turn.last_height) <= passed_height
                    && self.table.list_entries(blocks).next().is_none())
        })
    }

    fn apply_view(
        &mut self,
        now: Timestamp,
        MergedView { view, final_turns }: MergedView,
        added_turns: &Schedule,
        headers: &mut Vec<PostedHeader>,
    ) {
        let is_new_epoch = view.epoch != self.get_chain_view().epoch;
        let reassigned_heights = match is_new_epoch {
            true => Heights::ALL.into(),
            false => self.find_reassigned_heights(&view.turns, added_turns),
        };
        // The finality of a new epoch may be far above the height of its rollback.
        self.repeat_survey(&reassigned_heights);
        let changed_heights = reassigned_heights.get_bounds();
        let previous_producers = Vec::from_iter(
            (changed_heights.iter().flat_map(|heights| self.list_known_keys(*heights)))
                .map(|key| (key, self.chain.get_producer(key.height))),
        );
        for (epoch, turn) in final_turns {
            for turn in self.chain.final_turns.add_turn(epoch, turn) {
                self.persist_record(StoreRecord::FinalTurn { epoch, turn });
            }
        }
        let previous = self.chain.replace_view(view.clone());
        self.close_untracked_heights(&previous.turns);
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

        if view.turns != previous.turns || changed_heights.is_some() {
            self.table.clear_removed_digests();
        }
        self.apply_schedule_change(now, previous_producers);
        if let Some(heights) = Heights::between(previous.finalized_height, view.finalized_height) {
            self.finalize_heights(now, heights);
            self.record_missed_heights(heights);
        }
        if let Some(heights) = Heights::between(view.finalized_height, previous.finalized_height) {
            self.reopen_heights(now, heights);
        }
        self.handle_view_change(now, &previous.turns, previous.finalized_height);
        if view.finalized_height != previous.finalized_height {
            self.prune_finalized(now);
            self.prune_final_turns();
        }
        if changed_heights.is_some() {
            self.admit_unscheduled(now);
        }
        self.advance_survey_of_all_peers(now);
    }

    /// Returns the heights at which `added_turns` changes the producer, or may, if `merged` results from it.
    fn find_reassigned_heights(&self, merged: &Schedule, added_turns: &Schedule) -> HeightSet {
        let turns = added_turns.get_turns();
        let overridden = HeightSet::from_turns(&merged.list_overriding_turns(added_turns));
        let reassigned = HeightSet::from_turns(turns).difference(&overridden);
        let reassigned = reassigned.difference(&self.chain.find_matching_heights(turns));
        match self.retention.is_archive || !self.chain.final_turns.is_empty() {
            true => reassigned,
            false => reassigned.intersection(&HeightSet::from_turns(merged.get_turns())),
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

    /// `previous_producers` has the keys with a header or an entry whose producer may have changed.
    fn apply_schedule_change(
        &mut self,
        now: Timestamp,
        mut previous_producers: Vec<(CommitmentKey, Option<PublicKey>)>,
    ) {
        previous_producers.retain(|(key, it)| *it != self.chain.get_producer(key.height));
        for &(key, previous_producer) in &previous_producers {
            let was_scheduled = previous_producer == Some(key.producer);
            if was_scheduled == self.chain.is_scheduled(&key)
                || self.table.get_entry(&key).is_none()
            {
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
        for (key, _) in previous_producers {
            if self.chain.has_header(&key) {
                self.query_block(now, key);
            }
        }
    }

    fn finalize_heights(&mut self, now: Timestamp, heights: Heights) {
        for key in self.list_known_keys(heights) {
            if !self.retention.is_archive {
                self.discard_tentative(key);
            } else if self.table.has_tentative_choice(&key) {
                self.survey.add_tentative_key(now, key);
            }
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
    pub(super) fn list_known_keys(&self, heights: Heights) -> Vec<CommitmentKey> {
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
