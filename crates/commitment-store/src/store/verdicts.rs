//! Which commitment a verdict is about. The schedule has no part in that: it can change between a
//! read and its verdict.

use witness_commitment::{Announcement, Hash};

use crate::*;

impl CommitmentStore {
    /// Records that the validator is given the witness that is deliverable for `block` now.
    pub fn record_read(&mut self, block: BlockId) {
        if let Some(deliverable) = self.get_deliverable(block)
            && let Some(choice) = self.table.get_choice_mut(&deliverable.get_commitment().into())
        {
            choice.is_read = true;
        }
    }

    /// Records the result of executing the witness with `witness_root`, or by default the one that
    /// the validator has read. A later verdict replaces an earlier one. It needs no body.
    pub fn submit_verdict(
        &mut self,
        block: BlockId,
        witness_root: Option<Hash>,
        verdict: Verdict,
    ) -> Result<(), VerdictError> {
        let mut subjects = self.list_verdict_subjects(block, witness_root);
        let mut state = self.get_known_state(block);
        let is_invalid = verdict == Verdict::Invalid;
        // After a disk loss, catch-up returns neither the commitment of a descheduled signer, nor a
        // final one, nor one that only distant nodes have.
        if let Some(key) = self.find_header_key(block).or(self.chain.get_scheduled_key(block))
            && witness_root.is_some()
            && subjects.is_empty()
            && state != WitnessState::AwaitingSchedule
            && (is_invalid || !self.chain.is_finalized(block.height))
            && self.table.get_entry(&key).is_none()
        {
            let now = self.catch_up.get_time();
            if !self.chain.is_scheduled(&key) {
                self.lookups.add_verdict_demand(now, key);
                state = WitnessState::AwaitingCommitment;
            } else if !self.chain.is_finalized(block.height) {
                self.lookups.add_retained_demand(now, key);
            } else if !self.tombstones.contains_key(&key) && !self.has_lost_tombstone(&key) {
                self.lookups.add_retained_demand(now, key);
                state = WitnessState::AwaitingCommitment;
            }
            let sides =
                self.lookups.get_lookup_mut(&key).into_iter().flat_map(|it| &it.disputing_sides);
            subjects.extend(
                sides.map(|it| **it).find(|it| Some(it.commitment.witness_root) == witness_root),
            );
        }
        let get_root = |announcement: &Announcement| announcement.commitment.witness_root;
        let Some(first_root) = subjects.first().map(get_root) else {
            return match witness_root {
                Some(witness_root) => Err(VerdictError::UnknownRoot { witness_root, state }),
                None if !is_invalid && state == WitnessState::Available => Ok(()),
                None => Err(VerdictError::NotRead { state }),
            };
        };
        let has_effect = is_invalid || self.list_invalid_witnesses(block).next().is_some();
        let second_root = subjects.iter().map(get_root).find(|root| *root != first_root);
        if let Some(second_root) = second_root.filter(|_| has_effect) {
            return Err(VerdictError::AmbiguousRoot { first_root, second_root });
        }
        for subject in subjects {
            let earlier = (self.list_invalid_witnesses(block))
                .find(|(_, it)| it.commitment == subject.commitment);
            match earlier {
                None if is_invalid => self.record_evidence(
                    subject.commitment.producer,
                    Offense::InvalidWitness { commitment: subject },
                ),
                Some((id, _)) if !is_invalid => self.evidence.remove_item(id, &mut self.outputs),
                _ => {}
            }
        }
        Ok(())
    }

    pub fn count_evidence(&self) -> usize {
        self.evidence.list_items(0).count()
    }

    /// Lists the commitments of `block` that a verdict can mean. Evidence outlives its commitment,
    /// and a node that has lost its disk may have the side that it delivered only in a proof.
    fn list_verdict_subjects(
        &self,
        block: BlockId,
        witness_root: Option<Hash>,
    ) -> Vec<Announcement> {
        let mut subjects: Vec<_> = self.list_invalid_witnesses(block).map(|(_, it)| it).collect();
        for (_, entry) in self.table.list_entries(block..=block) {
            let choice = entry.choice.filter(|it| witness_root.is_some() || it.may_be_executed());
            let choice = choice.and_then(|it| it.announcement.get_verified(&self.chain_id));
            subjects.extend(choice.map(|it| *it));
            // The other side may have the same root with another length, and was then not executed.
            let chosen_root = choice.map(|it| it.commitment.witness_root);
            if let Some(conflict) = &entry.conflict
                && witness_root.is_some_and(|root| Some(root) != chosen_root)
            {
                subjects.extend([conflict.proof.first, conflict.proof.second]);
            }
        }
        if witness_root.is_some()
            && subjects.iter().all(|it| Some(it.commitment.witness_root) != witness_root)
        {
            let removed = self.tombstones.list_removed(&(block..=block)).into_values();
            let verified = removed.filter(|it| it.verify_signatures(&self.chain_id));
            // The choice comes first, and the other side may have the same root with another length.
            subjects.extend(verified.filter_map(|choice| {
                choice
                    .list_announcements()
                    .find(|it| Some(it.commitment.witness_root) == witness_root)
            }));
        }
        if let Some(key) = self.find_header_key(block).filter(|_| witness_root.is_some()) {
            subjects.extend(self.lookups.get_verdict_subjects(&key).iter().map(|it| **it));
        }
        // The scheduled producer's witness may be meant too, if its read is in progress, or if no
        // other read is certain.
        let mut choices = self.table.list_entries(block..=block).filter_map(|(_, it)| it.choice);
        let has_complete_read = choices.any(|it| it.is_read && it.was_complete);
        if (witness_root.is_none() && !subjects.is_empty())
            && let Some(key) = self.chain.get_scheduled_key(block)
            && let Some(choice) =
                self.table.get_choice(&key).filter(|it| it.is_read || !has_complete_read)
        {
            subjects.extend(choice.announcement.get_verified(&self.chain_id).map(|it| *it));
        }
        subjects.retain(|it| witness_root.is_none_or(|root| it.commitment.witness_root == root));
        subjects
    }

    fn find_header_key(&self, block: BlockId) -> Option<CommitmentKey> {
        Some(CommitmentKey::new(block, self.chain.get_header_producer(block)?))
    }

    /// Iterates over the evidence IDs and commitments of the `invalid` verdicts on `block`.
    fn list_invalid_witnesses(&self, block: BlockId) -> impl Iterator<Item = (u64, Announcement)> {
        self.evidence.list_items(0).filter_map(move |item| match item.offense {
            Offense::InvalidWitness { commitment } => {
                (BlockId::from(&commitment.commitment) == block).then_some((item.id, commitment))
            }
            _ => None,
        })
    }
}
