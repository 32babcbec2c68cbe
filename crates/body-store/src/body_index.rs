//! The stored bodies in the order of storing, and their file names.
//!
//! File names carry all metadata, so the index is rebuilt from a directory listing. Each stored
//! copy has a name of its own, so a delayed removal never hits a newer copy of the same body.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::path::Path;
use std::{fs, io};

use witness_commitment::{Announcement, CommitmentId};

use crate::body_file::get_file_len;
use crate::deletion::{Permit, permit_deletion};
use crate::{BodySource, DeletionReason, Role};

pub(crate) const BLOCK_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    /// Orders the copies by the time of storing.
    pub sequence: u64,
    pub id: CommitmentId,
    pub witness_len: u64,
    /// One of this node's producer keys signed it.
    pub is_own: bool,
    /// Where an own body came from. Files of store format 1 do not say, and may be of a refused publish.
    pub source: Option<BodySource>,
}

impl Entry {
    pub fn format_file_name(&self) -> String {
        let extension = match (self.is_own, self.source) {
            (true, Some(BodySource::Publish)) => "published.own",
            (true, Some(BodySource::Peers)) => "replica.own",
            (true, None) => "own",
            (false, _) => "cached",
        };
        format!("{}-{}-{}.{extension}", self.id, self.witness_len, self.sequence)
    }

    pub fn parse_file_name(name: &str) -> Option<Self> {
        let fields: Vec<_> = name.splitn(5, ['-', '.']).collect();
        let &[height, digest, witness_len, sequence, extension] = &fields[..] else {
            return None;
        };
        let source = match extension {
            "published.own" => Some(BodySource::Publish),
            "replica.own" => Some(BodySource::Peers),
            "own" | "cached" => None,
            _ => return None,
        };
        Some(Self {
            // Both are far below these limits unless the name is damaged.
            sequence: sequence.parse().ok().filter(|sequence| *sequence < 1 << 62)?,
            witness_len: witness_len.parse().ok().filter(|len| *len < 1 << 40)?,
            id: parse_id(height, digest)?,
            is_own: extension != "cached",
            source,
        })
    }

    pub fn is_replica(&self) -> bool {
        self.source == Some(BodySource::Peers)
    }

    pub fn get_disk_len(&self) -> u64 {
        get_disk_len(self.witness_len)
    }
}

/// Lists the body files in `directory`, which may be missing. Changes nothing.
pub(crate) fn read_entries(directory: &Path) -> io::Result<Vec<Entry>> {
    let files = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?.collect::<io::Result<_>>()?,
    };
    Ok(files.iter().filter_map(|it| Entry::parse_file_name(it.file_name().to_str()?)).collect())
}

/// Parses the two fields of a displayed [`CommitmentId`].
fn parse_id(height: &str, digest: &str) -> Option<CommitmentId> {
    Some(CommitmentId {
        height: height.parse().ok()?,
        digest: hex::decode(digest).ok()?.try_into().ok()?,
    })
}

/// Returns the most that the file of a witness occupies.
pub fn get_disk_len(witness_len: u64) -> u64 {
    (get_file_len(witness_len) + Announcement::ENCODED_LEN as u64).next_multiple_of(BLOCK_BYTES)
}

/// An own body above the finalized height is *pinned*: only a new own copy replaces it.
#[derive(Default)]
pub(crate) struct Index {
    entries: BTreeMap<CommitmentId, Entry>,
    /// The entries that are not pinned, in the order of storing.
    evictable: BTreeSet<(u64, CommitmentId)>,
    /// The own ones among them.
    evictable_own: BTreeSet<(u64, CommitmentId)>,
    pinned: BTreeSet<CommitmentId>,
    role: Role,
    /// The entries that a read or a check has failed on, and that are not served.
    suspects: BTreeSet<CommitmentId>,
    /// The source of each own body above the finalized height whose file has disappeared.
    missing_sources: BTreeMap<CommitmentId, Option<BodySource>>,
    /// The ID and the disk length of each own body that is about to be written.
    reservations: Vec<(CommitmentId, u64)>,
    /// The own bodies of earlier epochs, stored or not, and whether each has been final.
    earlier_ids: BTreeMap<CommitmentId, bool>,
    /// The own bodies that this process has admitted beyond the cap while the role was unknown.
    pub excess_ids: BTreeSet<CommitmentId>,
    finalized_height: Option<u64>,
    rollback_count: u64,
    next_sequence: u64,
    total_bytes: u64,
    pinned_bytes: u64,
}

impl Index {
    pub fn get_role(&self) -> Role {
        self.role
    }

    pub fn set_role(&mut self, role: Role) {
        if self.role != Role::Archive && role != Role::Unknown {
            self.role = role;
        }
    }

    /// Returns the size of the bodies whose space pinned ones occupy, or can take by an eviction.
    pub fn get_claimable_bytes(&self) -> u64 {
        if self.role == Role::Archive { self.pinned_bytes } else { self.total_bytes }
    }

    pub fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Includes each reserved body once.
    pub fn get_pinned_bytes(&self) -> u64 {
        self.pinned_bytes + self.sum_unwritten_bytes(None)
    }

    /// Returns the size of the reserved bodies that are not yet pinned, other than `skipped_id`.
    pub fn sum_unwritten_bytes(&self, skipped_id: Option<CommitmentId>) -> u64 {
        let unwritten = self.list_unwritten_bodies().into_iter();
        unwritten.filter(|(id, _)| Some(*id) != skipped_id).map(|(_, len)| len).sum()
    }

    /// Returns the size of each reserved body that is not yet pinned.
    pub fn list_unwritten_bodies(&self) -> BTreeMap<CommitmentId, u64> {
        self.reservations.iter().copied().filter(|(id, _)| !self.is_pinned(*id)).collect()
    }

    pub fn is_reserved(&self, id: CommitmentId) -> bool {
        self.reservations.iter().any(|(reserved_id, _)| *reserved_id == id)
    }

    pub fn add_reservation(&mut self, id: CommitmentId, witness_len: u64) {
        self.reservations.push((id, get_disk_len(witness_len)));
    }

    pub fn remove_reservation(&mut self, id: CommitmentId) {
        let index = self.reservations.iter().position(|(reserved_id, _)| *reserved_id == id);
        self.reservations.swap_remove(index.expect("each reservation is removed once"));
    }

    pub fn list_entries(&self) -> Vec<Entry> {
        self.entries.values().copied().collect()
    }

    pub fn list_ids(&self) -> BTreeSet<CommitmentId> {
        self.entries.keys().copied().collect()
    }

    /// Returns the lowest ID above `id`.
    pub fn find_next_id(&self, id: Option<CommitmentId>) -> Option<CommitmentId> {
        let start = id.map_or(Bound::Unbounded, Bound::Excluded);
        self.entries.range((start, Bound::Unbounded)).next().map(|(id, _)| *id)
    }

    pub fn find_last_id(&self) -> Option<CommitmentId> {
        self.entries.keys().next_back().copied()
    }

    pub fn get_suspects(&self) -> &BTreeSet<CommitmentId> {
        &self.suspects
    }

    pub fn is_served(&self, id: CommitmentId) -> bool {
        self.entries.contains_key(&id) && !self.is_suspect(id)
    }

    pub fn list_pinned_ids(&self) -> Vec<CommitmentId> {
        self.pinned.iter().copied().collect()
    }

    pub fn get_entry(&self, id: CommitmentId) -> Option<Entry> {
        self.entries.get(&id).copied()
    }

    pub fn is_pinned(&self, id: CommitmentId) -> bool {
        self.pinned.contains(&id)
    }

    pub fn is_suspect(&self, id: CommitmentId) -> bool {
        self.suspects.contains(&id)
    }

    /// Unpins the own bodies up to `finalized_height`.
    pub fn advance_finality(&mut self, finalized_height: Option<u64>) {
        self.finalized_height = self.finalized_height.max(finalized_height);
        self.missing_sources.retain(|id, _| Some(id.height) > self.finalized_height);
        while let Some(entry) = self.earlier_ids.first_entry()
            && Some(entry.key().height) <= self.finalized_height
        {
            entry.remove();
        }
        while let Some(&id) = self.pinned.first()
            && Some(id.height) <= self.finalized_height
        {
            self.unpin_entry(id);
        }
    }

    /// Like [`Self::advance_finality`], but a lower `finalized_height` pins the own bodies above it.
    pub fn reset_finality(&mut self, finalized_height: Option<u64>) {
        self.rollback_count += 1;
        self.finalized_height = None;
        for entry in self.entries.values().filter(|it| Some(it.id.height) > finalized_height) {
            if entry.is_own && self.pinned.insert(entry.id) {
                self.evictable.remove(&(entry.sequence, entry.id));
                self.evictable_own.remove(&(entry.sequence, entry.id));
                self.pinned_bytes += entry.get_disk_len();
            }
        }
        self.advance_finality(finalized_height);
    }

    pub fn get_rollback_count(&self) -> u64 {
        self.rollback_count
    }

    /// Returns true if `id` has been final, in this or an earlier epoch.
    pub fn add_earlier_id(&mut self, id: CommitmentId, was_final: bool) -> bool {
        *self.earlier_ids.entry(id).and_modify(|it| *it |= was_final).or_insert(was_final)
    }

    pub fn remove_earlier_id(&mut self, id: CommitmentId) {
        self.earlier_ids.remove(&id);
    }

    pub fn is_earlier(&self, id: CommitmentId) -> bool {
        self.earlier_ids.contains_key(&id)
    }

    /// Returns true if `id` was final before a rollback.
    pub fn was_final(&self, id: CommitmentId) -> bool {
        self.earlier_ids.get(&id) == Some(&true)
    }

    /// Unpins the highest body that was final before a rollback. Returns false if there is none.
    pub fn unpin_formerly_final_entry(&mut self) -> bool {
        let id = self.pinned.iter().copied().rfind(|id| self.was_final(*id));
        id.map(|id| self.unpin_entry(id)).is_some()
    }

    /// Returns the size of the pinned bodies of earlier epochs.
    pub fn sum_earlier_bytes(&self) -> u64 {
        let pinned_ids = self.earlier_ids.keys().filter(|id| self.is_pinned(**id));
        pinned_ids.map(|id| self.entries[id].get_disk_len()).sum()
    }

    /// `id` must be pinned.
    pub fn unpin_entry(&mut self, id: CommitmentId) {
        let entry = self.entries[&id];
        self.pinned.remove(&id);
        self.pinned_bytes -= entry.get_disk_len();
        self.add_evictable(&entry);
    }

    fn add_evictable(&mut self, entry: &Entry) {
        self.evictable.insert((entry.sequence, entry.id));
        self.evictable_own.extend(entry.is_own.then_some((entry.sequence, entry.id)));
    }

    /// Returns the own entry at or below the finalized height that was stored last.
    pub fn find_newest_final_entry(&self) -> Option<Entry> {
        let mut entries = self.evictable_own.iter().rev().map(|(_, id)| self.entries[id]);
        entries.find(|entry| Some(entry.id.height) <= self.finalized_height)
    }

    /// Returns the height of the entry that is evicted next.
    pub fn find_oldest_height(&self) -> Option<u64> {
        self.evictable.first().map(|(_, id)| id.height)
    }

    /// Returns the height of the entry that is evicted next, if that is final.
    pub fn find_oldest_final_height(&self) -> Option<u64> {
        let height = self.find_oldest_height()?;
        (Some(height) <= self.finalized_height).then_some(height)
    }

    pub fn count_evictable(&self) -> usize {
        self.evictable.len()
    }

    /// Returns the copy that is now redundant: the older one, unless that one is pinned and `entry` is
    /// not own, or is a replica of a published one.
    pub fn insert_entry(&mut self, entry: Entry) -> Option<Entry> {
        self.next_sequence = self.next_sequence.max(entry.sequence + 1);
        if self.is_pinned(entry.id)
            && (!entry.is_own || (entry.is_replica() && !self.entries[&entry.id].is_replica()))
        {
            return Some(entry);
        }
        let replaced = self.remove_entry(entry.id);
        self.entries.insert(entry.id, entry);
        self.total_bytes += entry.get_disk_len();
        if entry.is_own && Some(entry.id.height) > self.finalized_height {
            self.pinned.insert(entry.id);
            self.pinned_bytes += entry.get_disk_len();
        } else {
            self.add_evictable(&entry);
        }
        replaced
    }

    /// Removes the entry for `id`, if `reason` permits the deletion of its file.
    pub fn take_entry(&mut self, id: CommitmentId, reason: DeletionReason) -> Option<Permit> {
        let permit = permit_deletion(self.role, self.get_entry(id)?, self.is_pinned(id), reason)?;
        self.remove_entry(id);
        Some(permit)
    }

    /// Like [`Self::take_entry`], for the oldest entry that is not pinned, other than `kept_id`.
    pub fn take_oldest_entry(
        &mut self,
        kept_id: Option<CommitmentId>,
        reason: DeletionReason,
    ) -> Option<Permit> {
        let &(_, id) = self.evictable.iter().find(|(_, id)| Some(*id) != kept_id)?;
        self.take_entry(id, reason)
    }

    /// Returns false if `id` has no entry.
    pub fn add_suspect(&mut self, id: CommitmentId) -> bool {
        self.suspects.extend(self.entries.contains_key(&id).then_some(id));
        self.is_suspect(id)
    }

    /// Removes the entry for `id`. A pinned one remains known to [`Self::get_previous_source`].
    pub fn remove_missing_entry(&mut self, id: CommitmentId) -> Option<Entry> {
        if self.is_pinned(id) {
            self.add_missing_source(id, self.entries[&id].source);
        }
        self.remove_entry(id)
    }

    pub fn add_missing_source(&mut self, id: CommitmentId, source: Option<BodySource>) {
        if Some(id.height) > self.finalized_height {
            self.missing_sources.insert(id, source);
        }
    }

    /// Returns the `source` of the own entry that a new copy of `id` replaces or repairs.
    pub fn get_previous_source(&self, id: CommitmentId) -> Option<Option<BodySource>> {
        let own_entry = self.entries.get(&id).filter(|entry| entry.is_own);
        own_entry.map(|entry| entry.source).or_else(|| self.missing_sources.get(&id).copied())
    }

    pub fn clear_suspect(&mut self, id: CommitmentId) {
        self.suspects.remove(&id);
    }

    fn remove_entry(&mut self, id: CommitmentId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.total_bytes -= entry.get_disk_len();
        self.evictable.remove(&(entry.sequence, id));
        self.evictable_own.remove(&(entry.sequence, id));
        self.suspects.remove(&id);
        if self.pinned.remove(&id) {
            self.pinned_bytes -= entry.get_disk_len();
        }
        Some(entry)
    }
}
