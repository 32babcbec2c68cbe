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
        let subjects = self.list_verdict_subjects(block, witness_root);
        let state = self.get_known_state(block);
        let is_invalid = verdict == Verdict::Invalid;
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
            match (entry.choice, &entry.conflict) {
                (Some(choice), _) if witness_root.is_some() || choice.may_be_executed() => {
                    subjects.push(*choice.announcement)
                }
                (None, Some(conflict)) if witness_root.is_some() => {
                    subjects.extend([conflict.proof.first, conflict.proof.second])
                }
                _ => {}
            }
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
            subjects.push(*choice.announcement);
        }
        subjects.retain(|it| witness_root.is_none_or(|root| it.commitment.witness_root == root));
        subjects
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
