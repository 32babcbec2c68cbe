//! How long commitments stay on record: across a restart, and below finality.

use witness_commitment::{CommitmentId, Hash};

use crate::ledger::{Acceptance, get_key_range};
use crate::limits::{COMMITMENTS_MAX, FINALIZED_HEIGHTS_RETAINED};
use crate::node::Node;
use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Fills the ledger from disk. Every signature is verified again.
    pub(crate) fn restore_ledger(&mut self, stored: StoredState) {
        self.ledger.schedule = stored.schedule;
        self.ledger.finalized_height = stored.finalized_height;
        self.evidence = stored.evidence;
        for announcement in stored.commitments.values() {
            if let Ok(announcement) = announcement.verify(&self.config.chain_id) {
                let id = announcement.commitment.compute_id();
                let key = CommitmentKey::from(&announcement.commitment);
                self.ledger.keys.insert(id, key);
                let entry = self.ledger.entries.entry(key).or_default();
                entry.choice = Some((id, announcement));
                entry.acceptance = Acceptance::Accepted;
                entry.is_restored = true;
                entry.is_stored = stored.bodies.contains(&id);
            }
        }
        for proof in stored.equivocations.into_values() {
            if proof.verify(&self.config.chain_id).is_ok() {
                let entry = self.ledger.entries.entry(proof.get_key()).or_default();
                entry.equivocation = Some(Box::new(proof));
            }
        }
        self.ledger.tip_height = stored.finalized_height.unwrap_or(0);
        self.catch_up.unclaimed_bodies = stored.bodies;
        self.catch_up.unclaimed_bodies.retain(|id| !self.ledger.keys.contains_key(id));
    }

    /// Removes everything that depends on a commitment that is no longer this node's choice.
    pub(crate) fn discard_commitment(&mut self, key: CommitmentKey, id: CommitmentId) {
        self.ledger.keys.remove(&id);
        self.timelines.remove(&id);
        self.fetcher.cancel_fetch(&key);
        self.remove_body(id);
    }

    /// Removes finalized entries whose bodies are gone. If finality has stalled until the ledger is
    /// full, the oldest heights are finalized here, so that they can never be accepted again.
    pub(crate) fn prune_ledger(&mut self, now: Timestamp) {
        let is_full = self.ledger.entries.len() >= COMMITMENTS_MAX;
        if is_full
            && let Some(height) = self.ledger.tip_height.checked_sub(COMMITMENTS_MAX as u64 / 2)
        {
            self.set_finalized_height(now, height);
        }
        let Some(finalized) = self.ledger.finalized_height else { return };
        let Some(last_height) = finalized.checked_sub(FINALIZED_HEIGHTS_RETAINED) else { return };
        // Headers and states without an entry have no other owner.
        let (entries, last_block) = (
            &self.ledger.entries,
            BlockId { height: last_height, block_hash: Hash([u8::MAX; 32]) },
        );
        let is_orphan = |block: &BlockId| {
            entries.range(get_key_range(block.height, block.height)).next().is_none()
        };
        self.ledger.headers.extract_if(..=last_block, |block, _| is_orphan(block)).for_each(drop);
        self.reported_states.extract_if(..=last_block, |block, _| is_orphan(block)).for_each(drop);
        let cache = &self.cache;
        let pruned: Vec<_> = (self.ledger.entries)
            .extract_if(get_key_range(0, last_height), |_, entry| {
                let is_cached = entry.choice.is_some_and(|(id, _)| cache.get(&id).is_some());
                is_full || !(entry.is_stored || is_cached)
            })
            .collect();
        for (key, entry) in pruned {
            if let Some((id, _)) = entry.choice {
                self.discard_commitment(key, id);
                if entry.is_stored {
                    self.actions.push_back(Action::DeleteBody(id));
                }
            }
            self.ledger.headers.remove(&key.get_block());
            self.reported_states.remove(&key.get_block());
            self.persist_record(Record::Prune(key));
        }
    }
}
