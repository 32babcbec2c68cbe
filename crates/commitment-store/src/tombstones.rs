//! The choices that were removed, so that only the same commitment is admitted again.
//!
//! A choice that was final at its removal keeps its signature, for a peer that has lost its own choice
//! and is far behind. A digest has no proof, so that peer could not act on it.
//!
//! A stored choice whose signature is invalid is *damaged*. Either its signature or its root and length
//! still identify the original, so it admits a commitment with one of them, and no other.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use base64ct::{Base64, Encoding};
use serde::{Deserialize, Serialize};
use witness_commitment::{Announcement, ChainId, Hash, PublicKey};

use crate::lazy_announcement::LazyAnnouncement;
use crate::{BlockId, CommitmentKey, Equivocation, StoreRecord, verify_equivocation};

const BATCH_LEN: usize = 64;
const KEY_DIGEST_LEN: usize = 8;

/// A height, and a digest of the key followed by the digest of the commitment ID. A collision of key
/// digests at one height can only exclude a commitment.
type Tombstone = (u64, Hash);
type Index = BTreeMap<(u64, [u8; KEY_DIGEST_LEN]), [u8; 24]>;

/// The signatures of a choice that was final at its removal. Every start reads and rewrites all of
/// them, so each is stored as one Base64 string: the encodings of `list_announcements`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct RemovedChoice {
    pub announcement: Announcement,
    pub proof: Option<Box<Equivocation>>,
    /// Empty after a start, which verifies none of these signatures, and for an unverified choice.
    is_valid: OnceCell<bool>,
}

impl RemovedChoice {
    /// Returns true if all signatures are valid. Only then may they be sent.
    pub fn verify_signatures(&self, chain_id: &ChainId) -> bool {
        *self.is_valid.get_or_init(|| {
            self.announcement.verify(chain_id).is_ok()
                && self.proof.iter().all(|proof| verify_equivocation(proof, chain_id).is_ok())
        })
    }

    /// Returns the number of signatures that `verify_signatures` has yet to check.
    pub fn count_unverified(&self) -> usize {
        self.is_valid.get().map_or(self.list_announcements().count(), |_| 0)
    }

    pub fn list_announcements(&self) -> impl Iterator<Item = Announcement> {
        let sides = self.proof.iter().flat_map(|proof| [proof.first, proof.second]);
        [self.announcement].into_iter().chain(sides)
    }

    fn get_key(&self) -> CommitmentKey {
        (&self.announcement.commitment).into()
    }
}

impl From<RemovedChoice> for String {
    fn from(choice: RemovedChoice) -> Self {
        let encodings = Vec::from_iter(choice.list_announcements().map(|it| it.encode()));
        Base64::encode_string(encodings.as_flattened())
    }
}

impl TryFrom<String> for RemovedChoice {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let bytes =
            Base64::decode_vec(&text).map_err(|error| format!("removed choice: {error}"))?;
        let (announcement, proof) = match bytes.as_chunks() {
            ([choice], []) => (Announcement::decode(choice), None),
            ([choice, first, second], []) => {
                let [first, second] = [first, second].map(Announcement::decode);
                (Announcement::decode(choice), Some(Box::new(Equivocation { first, second })))
            }
            _ => {
                return Err(format!(
                    "removed choice has {} bytes: expected 1 or 3 announcements",
                    bytes.len()
                ));
            }
        };
        Ok(Self { announcement, proof, is_valid: OnceCell::new() })
    }
}

pub(crate) type RemovedChoices<'a> = BTreeMap<CommitmentKey, &'a RemovedChoice>;

/// Consecutive tombstones, which are stored and dropped together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TombstoneBatch {
    pub sequence: u64,
    /// Those that have no item in `removed_choices`.
    tombstones: Vec<Tombstone>,
    #[serde(default)]
    removed_choices: Vec<RemovedChoice>,
    /// Each signer's highest height, up to which it is closed once the batch is dropped.
    expired_heights: BTreeMap<PublicKey, u64>,
}

impl TombstoneBatch {
    fn list_locations(&self) -> impl Iterator<Item = (u64, u64)> {
        self.removed_choices.iter().map(|it| (it.announcement.commitment.height, self.sequence))
    }
}

#[derive(Debug)]
pub(crate) struct Tombstones {
    /// Oldest first.
    batches: VecDeque<TombstoneBatch>,
    batch_count_max: usize,
    index: Index,
    /// The height of each [`RemovedChoice`], and the `sequence` of its batch.
    locations: BTreeSet<(u64, u64)>,
    /// Not in any batch: their records stay on disk, so each start finds them again.
    damaged: BTreeMap<CommitmentKey, Announcement>,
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
    /// At least the latest `count_max` tombstones are kept.
    pub fn new(batches: BTreeMap<u64, TombstoneBatch>, count_max: usize) -> Self {
        let mut batches: VecDeque<_> = batches.into_values().collect();
        let removed_choices = batches.iter_mut().flat_map(|batch| &mut batch.removed_choices);
        removed_choices.for_each(|choice| _ = choice.is_valid.take());
        let index = batches.iter().flat_map(|it| &it.tombstones).map(split_tombstone).collect();
        let batch_count_max = count_max.div_ceil(BATCH_LEN) + 1;
        let locations = batches.iter().flat_map(TombstoneBatch::list_locations).collect();
        let damaged = BTreeMap::new();
        Self { batches, batch_count_max, index, locations, damaged, first_unsaved_sequence: None }
    }

    pub fn add_damaged(&mut self, announcement: Announcement) {
        self.damaged.insert((&announcement.commitment).into(), announcement);
    }

    pub fn is_damaged(&self, key: &CommitmentKey) -> bool {
        self.damaged.contains_key(key)
    }

    /// Returns the removed choices for `blocks`, which must not be empty.
    pub fn list_removed(&self, blocks: &RangeInclusive<BlockId>) -> RemovedChoices<'_> {
        let sequences: BTreeSet<u64> = self.list_locations(blocks).map(|it| it.1).collect();
        (sequences.into_iter())
            .filter_map(|sequence| self.find_batch_index(sequence))
            .flat_map(|index| &self.batches[index].removed_choices)
            .map(|choice| (choice.get_key(), choice))
            .filter(|(key, _)| blocks.contains(&key.get_block()))
            .collect()
    }

    /// Returns the highest height of `blocks` that has a removed choice, for any block hash.
    pub fn find_last_removed_height(&self, blocks: &RangeInclusive<BlockId>) -> Option<u64> {
        self.list_locations(blocks).next_back().map(|it| it.0)
    }

    fn list_locations(
        &self,
        blocks: &RangeInclusive<BlockId>,
    ) -> impl DoubleEndedIterator<Item = &(u64, u64)> {
        self.locations.range((blocks.start().height, 0)..=(blocks.end().height, u64::MAX))
    }

    fn find_batch_index(&self, sequence: u64) -> Option<usize> {
        self.batches.binary_search_by_key(&sequence, |batch| batch.sequence).ok()
    }

    /// Returns the index of the batch with the removed choice for `key`, and its index in that batch.
    fn find_removed(&self, key: &CommitmentKey) -> Option<(usize, usize)> {
        self.list_locations(&(key.get_block()..=key.get_block())).find_map(|&(_, sequence)| {
            let batch_index = self.find_batch_index(sequence)?;
            let choices = &self.batches[batch_index].removed_choices;
            Some((batch_index, choices.iter().position(|it| it.get_key() == *key)?))
        })
    }

    fn find_announcement(&self, key: &CommitmentKey) -> Option<&Announcement> {
        let removed = self.find_removed(key).map(|(batch_index, index)| {
            &self.batches[batch_index].removed_choices[index].announcement
        });
        removed.or(self.damaged.get(key))
    }

    pub fn contains_key(&self, key: &CommitmentKey) -> bool {
        self.find_announcement(key).is_some()
            || (!self.index.is_empty() && self.index.contains_key(&compute_index_key(key)))
    }

    /// Returns the digest in the ID of the removed choice for `key`.
    pub fn get_digest(&self, key: &CommitmentKey) -> Option<[u8; 24]> {
        match self.find_announcement(key) {
            Some(announcement) => Some(announcement.commitment.compute_id().digest),
            None => self.index.get(&compute_index_key(key)).copied(),
        }
    }

    /// Returns true if the key of `announcement` had another choice.
    pub fn excludes_announcement(&self, announcement: &Announcement, chain_id: &ChainId) -> bool {
        let (key, commitment) = ((&announcement.commitment).into(), &announcement.commitment);
        let is_damaged_copy = |stored: &Announcement| {
            stored.signature == announcement.signature && stored.verify(chain_id).is_err()
        };
        self.get_digest(&key).is_some_and(|digest| digest != commitment.compute_id().digest)
            && !self.find_announcement(&key).is_some_and(is_damaged_copy)
    }

    /// Without a `choice`, every commitment for `key` is excluded. An existing tombstone stays.
    /// `proof` must be verified.
    pub fn add_tombstone(
        &mut self,
        key: &CommitmentKey,
        choice: Option<LazyAnnouncement>,
        proof: Option<Equivocation>,
        is_final: bool,
    ) {
        let damaged = self.damaged.remove(key);
        let choice = choice.or(damaged.map(LazyAnnouncement::Unverified));
        if self.contains_key(key) {
            return;
        }
        if self
            .batches
            .back()
            .is_none_or(|it| it.tombstones.len() + it.removed_choices.len() >= BATCH_LEN)
        {
            let sequence = self.batches.back().map_or(0, |it| it.sequence + 1);
            self.batches.push_back(TombstoneBatch { sequence, ..Default::default() });
        }
        let batch = self.batches.back_mut().expect("a batch has room");
        // The digest of a damaged choice would exclude the original.
        if let Some(choice) = choice.filter(|it| is_final || !it.is_verified()) {
            let is_valid = if choice.is_verified() { true.into() } else { OnceCell::new() };
            let (announcement, proof) = (*choice, proof.map(Box::new));
            batch.removed_choices.push(RemovedChoice { announcement, proof, is_valid });
            self.locations.insert((key.height, batch.sequence));
        } else {
            let index_key = compute_index_key(key);
            let id_digest = choice.map(|it| it.commitment.compute_id().digest).unwrap_or_default();
            self.index.insert(index_key, id_digest);
            let mut digests = Hash([0; 32]);
            digests.0[..KEY_DIGEST_LEN].copy_from_slice(&index_key.1);
            digests.0[KEY_DIGEST_LEN..].copy_from_slice(&id_digest);
            batch.tombstones.push((key.height, digests));
        }
        // A rollback can reopen a final height.
        let height = batch.expired_heights.entry(key.producer).or_default();
        *height = key.height.max(*height);
        self.first_unsaved_sequence.get_or_insert(batch.sequence);
    }

    /// Returns the record of the changed batch, if `key` had a tombstone.
    pub fn remove_tombstone(&mut self, key: &CommitmentKey) -> Option<StoreRecord> {
        self.damaged.remove(key);
        if let Some((batch_index, index)) = self.find_removed(key) {
            let batch = &mut self.batches[batch_index];
            batch.removed_choices.remove(index);
            self.locations.remove(&(key.height, batch.sequence));
            self.locations.extend(batch.list_locations());
            return Some(StoreRecord::Tombstones(batch.clone()));
        }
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
    /// [`StoreRecord::Expired`] for each signer's heights that have lost their tombstones.
    pub fn take_records(&mut self) -> Vec<StoreRecord> {
        let Some(first_sequence) = self.first_unsaved_sequence.take() else { return Vec::new() };
        let excess_count = self.batches.len().saturating_sub(self.batch_count_max);
        let dropped: Vec<_> = self.batches.drain(..excess_count).collect();
        let unsaved = self.batches.iter().rev().take_while(|it| it.sequence >= first_sequence);
        let mut records: Vec<_> = unsaved.cloned().map(StoreRecord::Tombstones).collect();
        for batch in dropped {
            batch.tombstones.iter().for_each(|it| _ = self.index.remove(&split_tombstone(it).0));
            batch.list_locations().for_each(|it| _ = self.locations.remove(&it));
            let expired = batch.expired_heights.into_iter();
            records.extend(
                expired.map(|(producer, height)| StoreRecord::Expired { producer, height }),
            );
            records.push(StoreRecord::RemoveTombstones(batch.sequence));
        }
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a rollback, a batch has lower heights behind higher ones.
    #[test]
    fn dropped_batch_closes_each_producer_exactly_up_to_its_highest_deleted_height() {
        let mut tombstones = Tombstones::new(BTreeMap::new(), 0);
        let [first, second] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let keys = [(first, 500), (second, 300)].into_iter();
        let keys = keys.chain((3..=BATCH_LEN as u64).map(|height| (first, height)));
        // The last one starts the batch that stays.
        for (producer, height) in keys.chain([(second, 900)]) {
            let key = CommitmentKey { height, block_hash: Hash([0; 32]), producer };
            tombstones.add_tombstone(&key, None, None, true);
        }
        let closed = tombstones.take_records().into_iter().filter_map(|record| match record {
            StoreRecord::Expired { producer, height } => Some((producer, height)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(closed), [(first, 500), (second, 300)]);
    }
}
