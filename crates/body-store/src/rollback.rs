//! The own bodies of earlier epochs, which a rollback of the chain has left above finality.
//!
//! They are pinned until their heights are final, outside `unfinalized_limit_mib`. One that had been
//! final is not fetched again, and a full disk evicts it for a new block or for the commitment store. A
//! publish returns a body to the current epoch.

use std::collections::BTreeSet;

use witness_commitment::{Commitment, CommitmentId, PublicKey};

use crate::{BodyCache, BodyQueue};

impl BodyCache {
    /// Restores a result of [`BodyQueue::apply_rollback`] at the start.
    pub fn add_earlier_body(&self, id: CommitmentId, was_final: bool) {
        self.index.lock().add_earlier_id(id, was_final);
    }

    /// Returns the pinned bodies of the branch that a new block at `height` abandons, in ascending
    /// order: those from `height` up, and those whose height has another published block. Only
    /// replicas and bodies that were final before a rollback qualify, never a confirmed publish.
    pub(crate) fn list_abandoned_ids(&self, height: u64) -> Vec<CommitmentId> {
        let index = self.index.lock();
        let (mut ids, published_ids): (Vec<_>, Vec<_>) =
            index.list_pinned_ids().into_iter().partition(|id| {
                index.was_final(*id) || index.get_entry(*id).is_some_and(|it| it.is_replica())
            });
        let published_heights = BTreeSet::from_iter(published_ids.iter().map(|id| id.height));
        ids.retain(|id| id.height >= height || published_heights.contains(&id.height));
        ids
    }

    /// Unpins the last of `ids` whose space would help a new body of `witness_len` bytes, and removes
    /// it from `ids`. Returns false if there is none.
    pub(crate) fn unpin_last_body(&self, ids: &mut Vec<CommitmentId>, witness_len: u64) -> bool {
        let mut index = self.index.lock();
        let is_within_configured_limit =
            self.get_unfinalized_space(&index, u64::MAX).has_room(witness_len);
        let position = (ids.iter()).rposition(|id| {
            index.is_pinned(*id) && (is_within_configured_limit || !index.is_earlier(*id))
        });
        position.map(|position| index.unpin_entry(ids.remove(position))).is_some()
    }
}

impl BodyQueue {
    /// Pins the own bodies above the host's new finality. `commitments` are those above it. Returns the
    /// own ones for the caller to store, each with whether it has ever been final. Does no I/O.
    pub fn apply_rollback(
        &self,
        previous_finalized_height: Option<u64>,
        commitments: &[Commitment],
        producers: &[PublicKey],
    ) -> Vec<(Commitment, bool)> {
        let finalized_height = self.host.get_finalized_height();
        let mut index = self.cache.index.lock();
        index.reset_finality(finalized_height);
        let mark_if_own = |commitment: &Commitment| {
            let id = commitment.compute_id();
            let is_own = producers.contains(&commitment.producer) || index.is_pinned(id);
            let was_final = Some(id.height) <= previous_finalized_height;
            is_own.then(|| (*commitment, index.add_earlier_id(id, was_final)))
        };
        let earlier_bodies = commitments.iter().filter_map(mark_if_own).collect();
        drop(index);
        self.request_file_check();
        earlier_bodies
    }

    /// Also updates the role, so it precedes each deletion.
    pub(crate) fn update_finality(&self) {
        self.cache.set_role(self.host.get_role());
        let rollback_count = self.cache.index.lock().get_rollback_count();
        let finalized_height = self.host.get_finalized_height();
        let mut index = self.cache.index.lock();
        // Otherwise `finalized_height` may be that of the abandoned branch.
        if index.get_rollback_count() == rollback_count {
            index.advance_finality(finalized_height);
        }
    }
}
