//! Digests of the choices that were removed, so that only the same commitment is admitted again.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use witness_commitment::{Commitment, Hash, PublicKey};

use crate::{CommitmentKey, StoreRecord};

const BATCH_LEN: usize = 64;
const KEY_DIGEST_LEN: usize = 8;

/// A height, and a digest of the key followed by the digest of the commitment ID. A collision of key
/// digests at one height can only exclude a commitment.
type Tombstone = (u64, Hash);
type Index = BTreeMap<(u64, [u8; KEY_DIGEST_LEN]), [u8; 24]>;

/// Consecutive tombstones, which are stored and dropped together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TombstoneBatch {
    pub sequence: u64,
    tombstones: Vec<Tombstone>,
    /// The highest height that was final at its removal.
    last_final_height: Option<u64>,
    /// Each signer's highest height that was not.
    expired_heights: BTreeMap<PublicKey, u64>,
    /// The highest `last_final_height` of all dropped batches.
    forgotten_height: Option<u64>,
}

#[derive(Debug)]
pub(crate) struct Tombstones {
    /// Oldest first.
    batches: VecDeque<TombstoneBatch>,
    batch_count_max: usize,
    index: Index,
    /// The batches from this one have changed since `take_records`.
    first_unsaved_sequence: Option<u64>,
}

fn compute_index_key(key: &CommitmentKey) -> (u64, [u8; KEY_DIGEST_LEN]) {
    let mut digest = [0; KEY_DIGEST_LEN];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&key.block_hash.0).update(&key.producer.0).finalize_xof().fill(&mut digest);
    (key.height, digest)
}

fn split_tombstone(&(height, digests): &Tombstone) -> ((u64, [u8; KEY_DIGEST_LEN]), [u8; 24]) {
    let key_digest = *digests.0.first_chunk().expect("a hash has 32 bytes");
    ((height, key_digest), *digests.0.last_chunk().expect("a hash has 32 bytes"))
}

impl Tombstones {
    /// At least the latest `count_max` tombstones are kept. Without any batch, the choices up to
    /// `pruned_height` were removed by a release that kept no tombstones.
    pub fn new(
        batches: BTreeMap<u64, TombstoneBatch>,
        count_max: usize,
        pruned_height: Option<u64>,
    ) -> Self {
        let mut batches: VecDeque<_> = batches.into_values().collect();
        let first_unsaved_sequence = batches.is_empty().then_some(0);
        if batches.is_empty() {
            batches.push_back(TombstoneBatch {
                forgotten_height: pruned_height,
                ..Default::default()
            });
        }
        let index = batches.iter().flat_map(|it| &it.tombstones).map(split_tombstone).collect();
        let batch_count_max = count_max.div_ceil(BATCH_LEN) + 1;
        Self { batches, batch_count_max, index, first_unsaved_sequence }
    }

    pub fn contains_key(&self, key: &CommitmentKey) -> bool {
        !self.index.is_empty() && self.index.contains_key(&compute_index_key(key))
    }

    /// Returns the digest in the ID of the removed choice for `key`.
    pub fn get_digest(&self, key: &CommitmentKey) -> Option<[u8; 24]> {
        self.index.get(&compute_index_key(key)).copied()
    }

    /// Returns true if the key of `commitment` had another choice.
    pub fn excludes_commitment(&self, commitment: &Commitment) -> bool {
        let digest = self.get_digest(&commitment.into());
        digest.is_some_and(|digest| digest != commitment.compute_id().digest)
    }

    /// Returns true if the tombstone of a final choice at `height` may have been dropped.
    pub fn is_forgotten(&self, height: u64) -> bool {
        Some(height) <= self.batches.back().and_then(|batch| batch.forgotten_height)
    }

    /// Without a `choice`, every commitment for `key` is excluded. An existing tombstone stays.
    pub fn add_tombstone(
        &mut self,
        key: &CommitmentKey,
        choice: Option<&Commitment>,
        is_final: bool,
    ) {
        if self.contains_key(key) {
            return;
        }
        if self.batches.back().is_none_or(|batch| batch.tombstones.len() >= BATCH_LEN) {
            let (sequence, forgotten_height) =
                self.batches.back().map_or((0, None), |it| (it.sequence + 1, it.forgotten_height));
            self.batches.push_back(TombstoneBatch {
                sequence,
                forgotten_height,
                ..Default::default()
            });
        }
        let index_key = compute_index_key(key);
        let id_digest = choice.map(|it| it.compute_id().digest).unwrap_or_default();
        self.index.insert(index_key, id_digest);
        let mut digests = Hash([0; 32]);
        digests.0[..KEY_DIGEST_LEN].copy_from_slice(&index_key.1);
        digests.0[KEY_DIGEST_LEN..].copy_from_slice(&id_digest);
        let batch = self.batches.back_mut().expect("a batch has room");
        batch.tombstones.push((key.height, digests));
        if is_final {
            batch.last_final_height = batch.last_final_height.max(Some(key.height));
        } else {
            let height = batch.expired_heights.entry(key.producer).or_default();
            *height = key.height.max(*height);
        }
        self.first_unsaved_sequence.get_or_insert(batch.sequence);
    }

    /// Returns the record of the changed batch, if `key` had a tombstone.
    pub fn remove_tombstone(&mut self, key: &CommitmentKey) -> Option<StoreRecord> {
        let index_key = compute_index_key(key);
        self.index.remove(&index_key)?;
        self.batches.iter_mut().rev().find_map(|batch| {
            let index =
                batch.tombstones.iter().position(|it| split_tombstone(it).0 == index_key)?;
            batch.tombstones.remove(index);
            Some(StoreRecord::Tombstones(batch.clone()))
        })
    }

    /// Drops the excess batches, and returns the records of all changes. They include a
    /// [`StoreRecord::Expired`] for each signer's open heights that have lost their tombstones.
    pub fn take_records(&mut self) -> Vec<StoreRecord> {
        let Some(first_sequence) = self.first_unsaved_sequence.take() else { return Vec::new() };
        let excess_count = self.batches.len().saturating_sub(self.batch_count_max);
        let dropped: Vec<_> = self.batches.drain(..excess_count).collect();
        if let Some(last) = self.batches.back_mut() {
            let heights = dropped.iter().map(|batch| batch.last_final_height);
            last.forgotten_height = heights.fold(last.forgotten_height, Option::max);
        }
        let unsaved = self.batches.iter().rev().take_while(|it| it.sequence >= first_sequence);
        let mut records: Vec<_> = unsaved.cloned().map(StoreRecord::Tombstones).collect();
        for batch in dropped {
            batch.tombstones.iter().for_each(|it| _ = self.index.remove(&split_tombstone(it).0));
            let expired = batch.expired_heights.into_iter();
            records.extend(
                expired.map(|(producer, height)| StoreRecord::Expired { producer, height }),
            );
            records.push(StoreRecord::RemoveTombstones(batch.sequence));
        }
        records
    }
}
