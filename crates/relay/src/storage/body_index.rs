//! The stored bodies in the order of storing, and their file names.
//!
//! File names carry all metadata, so the index is rebuilt from a directory listing. Each stored
//! copy has a name of its own, so a delayed removal never hits a newer copy of the same body.

use std::collections::BTreeMap;

use witness_commitment::CommitmentId;

use super::body_file::get_file_len;

pub(super) const BLOCK_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    /// Orders the copies by the time of storing.
    pub sequence: u64,
    pub id: CommitmentId,
    pub witness_len: u64,
    /// This node published it.
    pub is_own: bool,
}

impl Entry {
    pub fn format_file_name(&self) -> String {
        let extension = if self.is_own { "own" } else { "cached" };
        format!("{}-{}-{}.{extension}", self.id, self.witness_len, self.sequence)
    }

    pub fn parse_file_name(name: &str) -> Option<Self> {
        let fields: Vec<_> = name.split(['-', '.']).collect();
        let &[height, digest, witness_len, sequence, extension @ ("own" | "cached")] = &fields[..]
        else {
            return None;
        };
        let digest = hex::decode(digest).ok()?.try_into().ok()?;
        Some(Self {
            // Both are far below these limits unless the name is damaged.
            sequence: sequence.parse().ok().filter(|sequence| *sequence < 1 << 62)?,
            witness_len: witness_len.parse().ok().filter(|len| *len < 1 << 40)?,
            id: CommitmentId { height: height.parse().ok()?, digest },
            is_own: extension == "own",
        })
    }

    pub fn get_disk_len(&self) -> u64 {
        get_file_len(self.witness_len).next_multiple_of(BLOCK_BYTES)
    }
}

#[derive(Default)]
pub(super) struct Index {
    pub entries: BTreeMap<u64, Entry>,
    pub sequences: BTreeMap<CommitmentId, u64>,
    pub next_sequence: u64,
    pub total_bytes: u64,
    pub own_bytes: u64,
}

impl Index {
    /// Returns the older copy that `entry` replaces.
    pub fn insert_entry(&mut self, entry: Entry) -> Option<Entry> {
        let replaced = self.remove_entry(entry.id);
        self.entries.insert(entry.sequence, entry);
        self.sequences.insert(entry.id, entry.sequence);
        self.total_bytes += entry.get_disk_len();
        self.own_bytes += u64::from(entry.is_own) * entry.get_disk_len();
        replaced
    }

    pub fn remove_entry(&mut self, id: CommitmentId) -> Option<Entry> {
        let entry = self.entries.remove(&self.sequences.remove(&id)?)?;
        self.total_bytes -= entry.get_disk_len();
        self.own_bytes -= u64::from(entry.is_own) * entry.get_disk_len();
        Some(entry)
    }
}
