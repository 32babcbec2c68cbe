//! Detects a published witness that reaches no peer.

use std::collections::VecDeque;

use witness_commitment::CommitmentId;
use witness_primitives::{SECOND_US, Timestamp};

/// A peer that has recorded the commitment offers or requests its chunks well within this time.
const TIMEOUT_US: u64 = 3 * SECOND_US;
/// A peer that was pushed every chunk may have sent nothing, so the peers are asked after this time.
const QUERY_DELAY_US: u64 = SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct PublishWatch {
    /// The witnesses that no peer has referred to, each with the end of its timeout.
    pending: VecDeque<(CommitmentId, Timestamp)>,
    /// The witnesses whose timeout ends by this time have been queried.
    last_queried_due_at: Timestamp,
    /// The latest one that timed out, until a peer refers to it or to a later publish.
    unreached_id: Option<CommitmentId>,
}

impl PublishWatch {
    pub fn add_publish(&mut self, now: Timestamp, id: CommitmentId) {
        self.pending.push_back((id, now + TIMEOUT_US));
    }

    /// Records that a peer has sent an offer, a request or a forecast for `id`.
    pub fn record_reference(&mut self, id: CommitmentId) {
        let index = self.pending.iter().position(|(pending_id, _)| *pending_id == id);
        if index.and_then(|index| self.pending.remove(index)).is_some()
            || self.unreached_id == Some(id)
        {
            self.unreached_id = None;
        }
    }

    /// Returns each witness once, if no peer has referred to it for `QUERY_DELAY_US`.
    pub fn take_unanswered(&mut self, now: Timestamp) -> Vec<CommitmentId> {
        let last_due_at = now + TIMEOUT_US - QUERY_DELAY_US;
        let due_times =
            std::mem::replace(&mut self.last_queried_due_at, last_due_at) + 1..=last_due_at;
        self.pending.iter().filter(|(_, at)| due_times.contains(at)).map(|(id, _)| *id).collect()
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
