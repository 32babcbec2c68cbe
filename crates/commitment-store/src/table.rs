//! The choice and the proof of equivocation for each key, and their digests for reconciliation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use witness_commitment::{CommitmentId, PublicKey};
use witness_wire::{BUCKET_HEIGHT_COUNT, BucketDigest, SyncRequest};

use crate::chain::Chain;
use crate::heights::Heights;
use crate::lazy_announcement::LazyAnnouncement;
use crate::tombstones::{RemovedChoices, Tombstones};
use crate::{BlockId, CommitmentKey, Equivocation, Pin};

const DIGEST_CONTEXT: &str = "witness-relay sync bucket v1";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Acceptance {
    /// Catch-up has not covered the height. A conflict discards the choice.
    Tentative,
    /// Final, and being written to disk.
    Reserved,
    Accepted,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Choice {
    pub id: CommitmentId,
    pub announcement: LazyAnnouncement,
    pub acceptance: Acceptance,
    pub is_body_held: bool,
    /// The whole body is held, or was since the start.
    pub was_complete: bool,
    /// Since the start, the validator has published the witness or has begun to read it.
    pub is_read: bool,
    /// Accepted before the start. Reads are not stored, so the validator may have the witness.
    pub is_restored: bool,
}

impl Choice {
    pub fn may_be_executed(&self) -> bool {
        self.is_restored || (self.is_read && self.was_complete)
    }
}

#[derive(Debug)]
pub(crate) struct Conflict {
    pub proof: Equivocation,
    /// The validator's latest pin.
    pub pin: Option<Pin>,
    /// The height was final when the proof arrived.
    pub is_late: bool,
    /// The body of the choice was missing, and a peer could pass it on only after a pin.
    pub is_pin_requested: bool,
}

/// Has a choice, a conflict, or both.
#[derive(Debug, Default)]
pub(crate) struct Entry {
    pub choice: Option<Choice>,
    pub conflict: Option<Box<Conflict>>,
}

impl Entry {
    /// Returns the validator's pin while the choice does not match it.
    pub fn get_pin(&self) -> Option<Pin> {
        let chosen = self.choice.map(|choice| choice.announcement.commitment);
        self.conflict
            .as_ref()?
            .pin
            .filter(|pin| chosen.is_none_or(|it| !pin.matches_commitment(&it)))
    }

    /// Returns true if the validator gets no witness until it pins a side.
    pub fn needs_pin(&self) -> bool {
        let conflict = self.conflict.as_ref().filter(|conflict| conflict.pin.is_none());
        conflict.is_some_and(|conflict| self.choice.is_none() || conflict.is_pin_requested)
    }

    pub fn is_body_held(&self) -> bool {
        self.choice.is_some_and(|choice| choice.is_body_held)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Table {
    /// Boxed, because a B-tree that is filled in order leaves half of its slots empty.
    entries: BTreeMap<CommitmentKey, Box<Entry>>,
    keys: BTreeMap<CommitmentId, CommitmentKey>,
    /// The digests of whole buckets, by index, and whether each has an entry that is descheduled.
    /// The second map also covers the removed choices.
    digest_caches: [BTreeMap<u64, ([u8; 24], bool)>; 2],
    /// Every choice above it is verified.
    last_unverified_key: Option<CommitmentKey>,
}

impl Table {
    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, key: &CommitmentKey) -> Option<&Entry> {
        self.entries.get(key).map(AsRef::as_ref)
    }

    pub fn get_choice(&self, key: &CommitmentKey) -> Option<&Choice> {
        self.entries.get(key)?.choice.as_ref()
    }

    pub fn has_tentative_choice(&self, key: &CommitmentKey) -> bool {
        self.get_choice(key).is_some_and(|choice| choice.acceptance == Acceptance::Tentative)
    }

    pub fn get_choice_mut(&mut self, key: &CommitmentKey) -> Option<&mut Choice> {
        self.entries.get_mut(key)?.choice.as_mut()
    }

    pub fn find_key(&self, id: &CommitmentId) -> Option<CommitmentKey> {
        self.keys.get(id).copied()
    }

    /// Returns the highest key whose choice is not verified.
    pub fn find_unverified_key(&mut self) -> Option<CommitmentKey> {
        let mut entries = self.entries.range(..=self.last_unverified_key?);
        self.last_unverified_key = entries
            .rfind(|(_, entry)| entry.choice.is_some_and(|it| !it.announcement.is_verified()))
            .map(|(key, _)| *key);
        self.last_unverified_key
    }

    /// `blocks` must not be empty.
    pub fn list_entries(
        &self,
        blocks: RangeInclusive<BlockId>,
    ) -> impl DoubleEndedIterator<Item = (CommitmentKey, &Entry)> {
        let first = CommitmentKey::new(*blocks.start(), PublicKey([0; 32]));
        let last = CommitmentKey::new(*blocks.end(), PublicKey([u8::MAX; 32]));
        self.entries.range(first..=last).map(|(key, entry)| (*key, entry.as_ref()))
    }

    pub fn list_keys(&self, heights: Heights) -> Vec<CommitmentKey> {
        self.list_entries(heights.to_blocks()).map(|(key, _)| key).collect()
    }

    /// Iterates over the entries of the signer of `key` at its height.
    pub fn list_siblings(
        &self,
        key: &CommitmentKey,
    ) -> impl Iterator<Item = (CommitmentKey, &Entry)> {
        (self.list_entries(Heights::from_height(key.height).to_blocks()))
            .filter(|(sibling, _)| sibling.producer == key.producer)
    }

    fn edit_entry(&mut self, key: CommitmentKey) -> &mut Entry {
        let index = key.height / BUCKET_HEIGHT_COUNT;
        self.digest_caches.iter_mut().for_each(|cache| _ = cache.remove(&index));
        self.entries.entry(key).or_default()
    }

    /// The key must have no choice. Only a restored choice is inserted as `Accepted`.
    pub fn insert_choice(
        &mut self,
        announcement: impl Into<LazyAnnouncement>,
        acceptance: Acceptance,
    ) -> CommitmentId {
        let announcement = announcement.into();
        let (id, key) = (announcement.commitment.compute_id(), (&announcement.commitment).into());
        if !announcement.is_verified() {
            self.last_unverified_key = self.last_unverified_key.max(Some(key));
        }
        let choice = Choice {
            id,
            announcement,
            acceptance,
            is_body_held: false,
            was_complete: false,
            is_read: false,
            is_restored: acceptance == Acceptance::Accepted,
        };
        let previous = self.edit_entry(key).choice.replace(choice);
        assert!(previous.is_none(), "commitment {id} replaces a choice");
        self.keys.insert(id, key);
        id
    }

    /// Removes the choice of a key that has a conflict.
    pub fn remove_choice(&mut self, key: CommitmentKey) -> Option<CommitmentId> {
        let id = self.edit_entry(key).choice.take()?.id;
        self.keys.remove(&id);
        Some(id)
    }

    pub fn insert_proof(&mut self, proof: Equivocation, is_late: bool) {
        let conflict = Conflict { proof, pin: None, is_late, is_pin_requested: false };
        self.edit_entry((&proof).into()).conflict = Some(Box::new(conflict));
    }

    pub fn set_pin(&mut self, key: CommitmentKey, pin: Pin) {
        self.edit_entry(key).conflict.iter_mut().for_each(|conflict| conflict.pin = Some(pin));
    }

    /// Returns true if `key` has a conflict for which no pin was requested before.
    pub fn request_pin(&mut self, key: &CommitmentKey) -> bool {
        let conflict = self.entries.get_mut(key).and_then(|entry| entry.conflict.as_mut());
        conflict.is_some_and(|conflict| !std::mem::replace(&mut conflict.is_pin_requested, true))
    }

    /// Returns the ID of the entry's choice.
    pub fn remove_entry(&mut self, key: CommitmentKey) -> Option<CommitmentId> {
        let id = self.remove_choice(key);
        self.entries.remove(&key);
        id
    }

    /// Digests cover scheduled signers only, so a new schedule makes them obsolete.
    pub fn clear_digests(&mut self) {
        self.digest_caches = Default::default();
    }

    /// Call it when the schedule changes or tombstones are dropped. A tombstone is otherwise added or
    /// removed only while its key has an entry.
    pub fn clear_removed_digests(&mut self) {
        self.digest_caches[1].clear();
    }

    /// Returns the keys of the entries in `blocks` and those of `removed`.
    pub fn merge_keys(
        &self,
        blocks: RangeInclusive<BlockId>,
        removed: &RemovedChoices,
    ) -> BTreeSet<CommitmentKey> {
        self.list_entries(blocks).map(|(key, _)| key).chain(removed.keys().copied()).collect()
    }

    /// Builds a request from `last_block` down to `first_height`, or as far as `digest_count_max` digests reach.
    pub fn build_request(
        &mut self,
        chain: &Chain,
        tombstones: Option<&Tombstones>,
        (first_height, last_block): (u64, BlockId),
        digest_count_max: usize,
    ) -> SyncRequest {
        let mut request = SyncRequest::new(first_height, last_block);
        let mut rest = Some(request.get_blocks());
        while let Some((digest, _)) = self.pop_last_digest(chain, tombstones, &mut rest) {
            if request.digests.len() == digest_count_max {
                request.first_height = (digest.index + 1) * BUCKET_HEIGHT_COUNT;
                break;
            }
            request.digests.push(digest);
        }
        request
    }

    /// Like `compute_last_digest`, and leaves in `rest` the blocks below that bucket.
    pub fn pop_last_digest(
        &mut self,
        chain: &Chain,
        tombstones: Option<&Tombstones>,
        rest: &mut Option<RangeInclusive<BlockId>>,
    ) -> Option<(BucketDigest, RangeInclusive<BlockId>)> {
        let blocks = rest.take().filter(|blocks| !blocks.is_empty())?;
        let (digest, covered) = self.compute_last_digest(chain, tombstones, blocks.clone())?;
        let last_block = covered.start().height.checked_sub(1).map(BlockId::build_last);
        *rest = last_block.map(|last_block| *blocks.start()..=last_block);
        Some((digest, covered))
    }

    /// Returns the digest of the highest bucket with an entry in `blocks`, and the part of `blocks`
    /// that it covers. The removed choices of `tombstones` count as entries.
    fn compute_last_digest(
        &mut self,
        chain: &Chain,
        tombstones: Option<&Tombstones>,
        blocks: RangeInclusive<BlockId>,
    ) -> Option<(BucketDigest, RangeInclusive<BlockId>)> {
        let entry_height = self.list_entries(blocks.clone()).next_back().map(|it| it.0.height);
        let removed_height = tombstones.and_then(|it| it.find_last_removed_height(&blocks));
        let index = entry_height.max(removed_height)? / BUCKET_HEIGHT_COUNT;
        let first_height = index * BUCKET_HEIGHT_COUNT;
        let bucket =
            Heights::new(first_height, first_height + (BUCKET_HEIGHT_COUNT - 1)).to_blocks();
        let covered = *bucket.start().max(blocks.start())..=*bucket.end().min(blocks.end());
        let cache_index = usize::from(tombstones.is_some());
        let cached = self.digest_caches[cache_index].get(&index).filter(|_| covered == bucket);
        if let Some(&(digest, _)) = cached {
            return Some((BucketDigest { index, digest }, covered));
        }
        let removed = tombstones.map(|it| it.list_removed(&covered)).unwrap_or_default();
        let (digest, has_descheduled) = self.hash_entries(chain, covered.clone(), &removed);
        if covered == bucket {
            self.digest_caches[cache_index].insert(index, (digest, has_descheduled));
        }
        Some((BucketDigest { index, digest }, covered))
    }

    /// Returns false if the digest of the bucket is known to cover all of its entries and removed choices.
    pub fn may_have_descheduled(&self, bucket_index: u64) -> bool {
        self.digest_caches[1].get(&bucket_index).is_none_or(|(_, has_descheduled)| *has_descheduled)
    }

    /// Nodes that both have a proof agree, whichever side each has chosen, unless one needs the
    /// other's choice for a pin. Also returns whether a descheduled key was omitted.
    fn hash_entries(
        &self,
        chain: &Chain,
        blocks: RangeInclusive<BlockId>,
        removed: &RemovedChoices,
    ) -> ([u8; 24], bool) {
        let mut hasher = blake3::Hasher::new_derive_key(DIGEST_CONTEXT);
        let mut has_descheduled = false;
        for key in self.merge_keys(blocks, removed) {
            if !chain.is_scheduled(&key) {
                has_descheduled = true;
                continue;
            }
            let (entry, removed) = (self.get_entry(&key), removed.get(&key));
            let has_proof = entry.is_some_and(|it| it.conflict.is_some())
                || removed.is_some_and(|it| it.proof.is_some());
            let id = (entry.and_then(|it| Some(it.choice?.id)))
                .or_else(|| Some(removed?.announcement.commitment.compute_id()));
            match id.filter(|_| !has_proof) {
                Some(id) => hasher.update(&[0]).update(&id.digest),
                None => (hasher.update(&[1 + u8::from(entry.and_then(Entry::get_pin).is_some())]))
                    .update(&key.height.to_be_bytes())
                    .update(&key.block_hash.0),
            };
        }
        let mut digest = [0; 24];
        hasher.finalize_xof().fill(&mut digest);
        (digest, has_descheduled)
    }
}
