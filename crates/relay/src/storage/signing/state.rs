//! What one producer key has signed, and its rows in a signing record.
//!
//! Each row names its key, because a key file, and so its record's path, may pass to another key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use witness_commitment::{Commitment, PublicKey};
use witness_protocol::BlockId;

use crate::storage::database::{Changes, DatabaseError, Rows};
use crate::storage::record_store::decode_row;

/// Final entries stay for a rollback of the chain while a key has at most this many entries: 9 hours
/// of its own blocks. Beyond it the lowest final ones are removed, and `pruned_height` rises.
pub(super) const RETAINED_ENTRY_COUNT: usize = 16_384;

/// The row that names the key whose active record the file is.
pub(super) const ACTIVE_KEY: &str = "active";

/// The prefixes of the rows of entries, indexed by `is_repeat`.
const ENTRY_PREFIXES: [&str; 2] = ["signed/", "imported/"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Header {
    /// The key may have signed blocks below it that have no entry. An import can lower it.
    pub min_height: u64,
    /// Entries at or below it may have been removed, so it never falls.
    pub pruned_height: Option<u64>,
    /// The number of exports that have led to this record. It tells a later export from an earlier one.
    pub export_count: u64,
    /// The latest import had a `min_height`, so the record rests on the operator's statement.
    /// Only a first signature clears it, because that has then passed a complete catch-up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_declared: bool,
}

impl Header {
    /// Returns the height up to which new blocks are refused.
    pub fn get_closed_height(&self) -> Option<u64> {
        self.min_height.checked_sub(1).max(self.pruned_height)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Entry {
    #[serde(flatten)]
    pub commitment: Commitment,
    /// The first signature was made without this record, which may thus lack other blocks.
    pub is_repeat: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct SignedState {
    pub producer: PublicKey,
    pub header: Header,
    pub entries: BTreeMap<BlockId, Entry>,
}

impl SignedState {
    pub fn new(producer: PublicKey) -> Self {
        Self { producer, header: Header::default(), entries: BTreeMap::new() }
    }

    /// Returns the state of `producer` in `rows`, and all other rows.
    pub fn decode_rows(producer: PublicKey, rows: &Rows) -> Result<(Self, Rows), DatabaseError> {
        let (mut state, mut other_rows) = (Self::new(producer), Rows::new());
        let header_key = format_header_key(producer);
        for (key, value) in rows {
            let entry = match ENTRY_PREFIXES.iter().position(|prefix| key.starts_with(prefix)) {
                Some(index) => {
                    Some(Entry { commitment: decode_row(key, value)?, is_repeat: index == 1 })
                }
                None => None,
            };
            match entry {
                Some(entry) if entry.commitment.producer == producer => state.add_entry(entry),
                None if *key == header_key => state.header = decode_row(key, value)?,
                _ => _ = other_rows.insert(key.clone(), value.clone()),
            }
        }
        Ok((state, other_rows))
    }

    pub fn encode_rows(&self) -> impl Iterator<Item = (String, String)> {
        self.entries.values().map(encode_entry).chain([self.encode_header(&self.header)])
    }

    /// Keeps an existing commitment for the same block.
    pub fn add_entry(&mut self, entry: Entry) {
        let known = self.entries.entry(BlockId::from(&entry.commitment)).or_insert(entry);
        known.is_repeat &= entry.is_repeat;
    }

    /// Afterwards, this state refuses every new block that either has refused.
    pub fn merge_state(&mut self, other: Self) {
        self.header = Header {
            min_height: self.header.min_height.max(other.header.min_height),
            pruned_height: self.header.pruned_height.max(other.header.pruned_height),
            export_count: self.header.export_count.max(other.header.export_count),
            ..self.header
        };
        other.entries.into_values().for_each(|entry| self.add_entry(entry));
    }

    pub fn is_closed(&self, height: u64) -> bool {
        Some(height) <= self.header.get_closed_height()
    }

    /// Returns false only if the key has signed nothing for `block`.
    pub fn may_have_signed(&self, block: BlockId) -> bool {
        self.entries.contains_key(&block) || self.is_closed(block.height)
    }

    /// Returns one of `signed_blocks` that the key signed with another record, unless this record
    /// decides on `block` anyway.
    pub fn find_unrecorded_block(
        &self,
        block: BlockId,
        signed_blocks: &[BlockId],
    ) -> Option<BlockId> {
        let is_unrecorded = |it: &BlockId| {
            !self.is_closed(it.height) && self.entries.get(it).is_none_or(|entry| entry.is_repeat)
        };
        signed_blocks.iter().copied().find(is_unrecorded).filter(|_| !self.may_have_signed(block))
    }

    /// Returns the update that adds `entry`, and removes the excess of final entries.
    pub fn plan_update(&self, entry: Entry, finalized_height: Option<u64>) -> Update {
        let excess_count = (self.entries.len() + 1).saturating_sub(RETAINED_ENTRY_COUNT);
        let pruned_blocks: Vec<_> = (self.entries.keys().copied().take(excess_count))
            .take_while(|block| Some(block.height) <= finalized_height)
            .collect();
        let pruned_height =
            self.header.pruned_height.max(pruned_blocks.last().map(|block| block.height));
        let is_declared = self.header.is_declared && entry.is_repeat;
        let header = Header { pruned_height, is_declared, ..self.header };
        Update { entry, header, pruned_blocks }
    }

    pub fn encode_update(&self, update: &Update) -> Changes {
        let removed =
            update.pruned_blocks.iter().map(|it| (encode_entry(&self.entries[it]).0, None));
        let added = [encode_entry(&update.entry), self.encode_header(&update.header)];
        removed.chain(added.map(|(key, value)| (key, Some(value)))).collect()
    }

    pub fn apply_update(&mut self, update: Update) {
        update.pruned_blocks.iter().for_each(|block| _ = self.entries.remove(block));
        self.add_entry(update.entry);
        self.header = update.header;
    }

    fn encode_header(&self, header: &Header) -> (String, String) {
        (format_header_key(self.producer), serde_json::to_string(header).expect("a header is JSON"))
    }
}

/// The effect of one signature. It is applied in memory only after it is durable.
pub(super) struct Update {
    entry: Entry,
    header: Header,
    pruned_blocks: Vec<BlockId>,
}

pub(super) fn format_header_key(producer: PublicKey) -> String {
    format!("header/{producer}")
}

fn encode_entry(Entry { commitment, is_repeat }: &Entry) -> (String, String) {
    let Commitment { height, block_hash, producer, .. } = commitment;
    let prefix = ENTRY_PREFIXES[usize::from(*is_repeat)];
    let value = serde_json::to_string(commitment).expect("a commitment is JSON");
    (format!("{prefix}{height:020}/{block_hash}/{producer}"), value)
}
