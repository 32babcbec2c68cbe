//! Detects a published witness that reaches no peer. Nothing here feeds a decision.

use std::collections::VecDeque;

use witness_commitment::CommitmentId;
use witness_primitives::{SECOND_US, Timestamp};

/// A peer that has recorded the commitment offers or requests its chunks well within this time.
const TIMEOUT_US: u64 = 3 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct PublishWatch {
    /// The witnesses that no peer has referred to, each with the end of its timeout.
    pending: VecDeque<(CommitmentId, Timestamp)>,
    /// The latest one that timed out, until a peer refers to it or to a later publish.
    unreached_id: Option<CommitmentId>,
}

impl PublishWatch {
    pub fn add_publish(&mut self, now: Timestamp, id: CommitmentId) {
        self.pending.push_back((id, now + TIMEOUT_US));
    }

    /// Records that a peer has sent an offer or a request for `id`.
    pub fn record_reference(&mut self, id: CommitmentId) {
        let index = self.pending.iter().position(|(pending_id, _)| *pending_id == id);
        if index.and_then(|index| self.pending.remove(index)).is_some()
            || self.unreached_id == Some(id)
        {
            self.unreached_id = None;
        }
    }

    /// Returns the next witness whose timeout has ended.
    pub fn pop_unreached(&mut self, now: Timestamp) -> Option<CommitmentId> {
        let (id, _) = self.pending.pop_front_if(|(_, due_at)| now >= *due_at)?;
        self.unreached_id = Some(id);
        Some(id)
    }

    pub fn get_unreached_height(&self) -> Option<u64> {
        self.unreached_id.map(|id| id.height)
    }
}
