//! The state of a block, and the rule for delivering its witness to the validator.

use witness_commitment::VerifiedAnnouncement;

use crate::ledger::{Acceptance, get_key_range};
use crate::node::Node;
use crate::*;

impl<S: ChunkScheme> Node<S> {
    pub fn get_state(&self, block: BlockId) -> WitnessState {
        let ledger = &self.ledger;
        let key = ledger.get_scheduled_key(block);
        let has_header = key.is_some_and(|key| ledger.has_header(&key));
        let is_deliverable = has_header && self.is_accepted(block);
        if is_deliverable && key.is_some_and(|key| self.holds_body(&key)) {
            return WitnessState::Available;
        }
        if ledger.is_finalized(block.height) {
            return WitnessState::Pruned;
        }
        let Some(key) = key else { return WitnessState::AwaitingSchedule };
        let is_header_other = !has_header && ledger.headers.contains_key(&block);
        let Some(entry) = ledger.entries.get(&key) else {
            let mut others = ledger.entries.range(get_key_range(block.height, block.height));
            return if !has_header && others.any(|(other, _)| other.block_hash == block.block_hash) {
                WitnessState::Descheduled
            } else if is_header_other {
                WitnessState::HeaderMismatch
            } else {
                WitnessState::AwaitingCommitment
            };
        };
        let Some((id, _)) = entry.choice else { return WitnessState::Equivocated };
        let is_stalled = match self.find_transfer(&id).map(|index| &self.transfers[index]) {
            Some(transfer) if transfer.is_stalled => true,
            Some(transfer) if transfer.held_count > transfer.initial_held_count => false,
            _ => self.fetcher.has_failed(&key),
        };
        if is_header_other {
            WitnessState::HeaderMismatch
        } else if !has_header {
            WitnessState::AwaitingHeader
        } else if is_stalled {
            WitnessState::Unavailable
        } else {
            WitnessState::Downloading
        }
    }

    fn is_accepted(&self, block: BlockId) -> bool {
        self.catch_up.is_ready && self.get_commitment(block).is_some()
    }

    /// Returns the commitment of the scheduled producer, once it is accepted.
    pub fn get_commitment(&self, block: BlockId) -> Option<VerifiedAnnouncement> {
        let entry = self.ledger.entries.get(&self.ledger.get_scheduled_key(block)?)?;
        let (_, announcement) =
            entry.choice.filter(|_| entry.acceptance == Acceptance::Accepted)?;
        Some(announcement)
    }

    /// Returns up to `count_max` consecutive chunks, also during the download. It delivers only if
    /// the node is ready, the commitment is accepted, and the header matches it and the schedule.
    pub fn read_chunks(
        &self,
        block: BlockId,
        first_index: u32,
        count_max: usize,
    ) -> ReadResult<S::Verified> {
        let entry = (self.ledger.get_scheduled_key(block))
            .filter(|key| self.ledger.has_header(key) && self.is_accepted(block))
            .and_then(|key| self.ledger.entries.get(&key));
        let body = entry.and_then(|entry| self.cache.get(&entry.choice?.0));
        let rest =
            body.and_then(|body| body.chunks.get(first_index as usize..)).unwrap_or_default();
        let chunks: Vec<_> = rest.iter().take(count_max).map_while(Clone::clone).collect();
        if !chunks.is_empty() {
            ReadResult::Chunks(chunks)
        } else if entry.is_some_and(|entry| entry.is_stored) {
            ReadResult::Stored
        } else {
            ReadResult::Pending(self.get_state(block))
        }
    }

    /// Emits `StateChanged` if the state of `block` differs from the last one reported.
    pub(crate) fn report_state(&mut self, block: BlockId) {
        let state = self.get_state(block);
        if self.reported_states.insert(block, state) != Some(state) {
            self.actions.push_back(Action::StateChanged { block, state });
        }
        if state == WitnessState::Available
            && let Some(key) = self.ledger.get_scheduled_key(block)
            && let Some(entry) = self.ledger.entries.get_mut(&key)
        {
            entry.was_available = true;
        }
    }

    pub(crate) fn report_all_states(&mut self) {
        for block in self.reported_states.keys().copied().collect::<Vec<_>>() {
            self.report_state(block);
        }
    }
}
