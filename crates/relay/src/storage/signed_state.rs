//! What one producer key has signed, and its rows in a signing record.
//!
//! Each row names its key, so a file's name and location do not matter, and keys can share a file.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use witness_commitment::{Commitment, PublicKey};
use witness_protocol::BlockId;

use super::database::{Changes, DatabaseError, Rows};
use super::record_store::decode_row;

/// Final entries stay for a rollback of the chain while a key has at most this many entries: 9 hours
/// of its own blocks. Beyond it the lowest final ones are removed, and `pruned_height` rises.
pub(super) const RETAINED_ENTRY_COUNT: usize = 16_384;

const SUMMARY_KEY_PREFIX: &str = "summary/";

const IMPORTED_KEY_PREFIX: &str = "imported/";

/// Only store format 1 wrote this row.
const FINALIZED_KEY: &str = "finalized";

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Summary {
    /// Rises with each new file, which tells the current record from an earlier copy.
    pub generation: u64,
    /// Entries at or below it may have been removed, so nothing is ever signed there again.
    pub pruned_height: Option<u64>,
}

impl Summary {
    pub fn encode_row(&self, producer: PublicKey) -> (String, Option<String>) {
        let value = serde_json::to_string(self).expect("a summary is JSON");
        (format!("{SUMMARY_KEY_PREFIX}{producer}"), Some(value))
    }
}

#[derive(Clone, PartialEq)]
pub(super) struct SignedState {
    pub producer: PublicKey,
    pub commitments: BTreeMap<BlockId, Commitment>,
    /// The `commitments` that were first signed with another record, and added by a repeated publish.
    imported_blocks: BTreeSet<BlockId>,
    pub summary: Summary,
}

impl SignedState {
    pub fn new(producer: PublicKey) -> Self {
        let (commitments, imported_blocks, summary) = Default::default();
        Self { producer, commitments, imported_blocks, summary }
    }

    /// Adds the rows of `producer`, and returns all rows other than its entries.
    /// `is_own_file` says that this is the file to which the key writes.
    pub fn merge_rows(&mut self, rows: &Rows, is_own_file: bool) -> Result<Rows, DatabaseError> {
        let mut other_rows = rows.clone();
        for (key, value) in rows.iter().filter(|(key, _)| *key != FINALIZED_KEY) {
            if let Some(producer) = key.strip_prefix(SUMMARY_KEY_PREFIX) {
                if producer == self.producer.to_string() {
                    self.merge_summary(decode_row(key, value)?);
                }
                continue;
            }
            let commitment: Commitment = decode_row(key, value)?;
            if commitment.producer == self.producer {
                let block = BlockId::from(&commitment);
                if !key.starts_with(IMPORTED_KEY_PREFIX) {
                    self.imported_blocks.remove(&block);
                } else if !self.commitments.contains_key(&block) {
                    self.imported_blocks.insert(block);
                }
                self.commitments.entry(block).or_insert(commitment);
                other_rows.remove(key);
            }
        }
        // Store format 1 has one finalized height for the file, and no entry at or below it. It applies
        // to the keys with entries from that time, and to the key that converts the file. A key's
        // summary already includes it.
        let is_converted = rows.keys().any(|key| key.starts_with(SUMMARY_KEY_PREFIX));
        if let Some(value) = rows.get(FINALIZED_KEY)
            && !rows.contains_key(&format!("{SUMMARY_KEY_PREFIX}{}", self.producer))
            && ((is_own_file && !is_converted) || other_rows.len() < rows.len())
        {
            let pruned_height = Some(decode_row(FINALIZED_KEY, value)?);
            self.merge_summary(Summary { pruned_height, ..Summary::default() });
        }
        Ok(other_rows)
    }

    fn merge_summary(&mut self, other: Summary) {
        let pruned_height = self.summary.pruned_height.max(other.pruned_height);
        let latest = if other.generation > self.summary.generation { other } else { self.summary };
        self.summary = Summary { pruned_height, ..latest };
    }

    /// Returns the changes that store the whole state.
    pub fn encode_rows(&self) -> impl Iterator<Item = (String, Option<String>)> {
        (self.commitments.iter())
            .map(|(block, it)| encode_entry(it, self.imported_blocks.contains(block)))
            .chain([self.summary.encode_row(self.producer)])
    }

    /// Returns false only if the key has signed nothing for `block`.
    pub fn may_have_signed(&self, block: BlockId) -> bool {
        self.commitments.contains_key(&block) || Some(block.height) <= self.summary.pruned_height
    }

    /// Returns one of `signed_blocks` that the key signed with another record, unless this record
    /// decides on `block` anyway.
    pub fn find_unrecorded_block(
        &self,
        block: BlockId,
        signed_blocks: &[BlockId],
    ) -> Option<BlockId> {
        let is_unrecorded =
            |it: &BlockId| !self.may_have_signed(*it) || self.imported_blocks.contains(it);
        signed_blocks.iter().copied().find(is_unrecorded).filter(|_| !self.may_have_signed(block))
    }

    /// Returns the update that adds `commitment`, and removes the excess of final entries.
    pub fn plan_update(
        &self,
        commitment: Commitment,
        finalized_height: Option<u64>,
        is_imported: bool,
    ) -> Update {
        let excess_count = (self.commitments.len() + 1).saturating_sub(RETAINED_ENTRY_COUNT);
        let pruned_blocks: Vec<_> = (self.commitments.keys().copied().take(excess_count))
            .take_while(|block| Some(block.height) <= finalized_height)
            .collect();
        let pruned_height =
            self.summary.pruned_height.max(pruned_blocks.last().map(|block| block.height));
        let summary = Summary { pruned_height, ..self.summary };
        Update { commitment, is_imported, summary, pruned_blocks }
    }

    pub fn apply_update(&mut self, update: Update) {
        let Update { commitment, is_imported, summary, pruned_blocks } = update;
        for block in &pruned_blocks {
            self.commitments.remove(block);
            self.imported_blocks.remove(block);
        }
        self.imported_blocks.extend(is_imported.then(|| BlockId::from(&commitment)));
        self.commitments.insert(BlockId::from(&commitment), commitment);
        self.summary = summary;
    }
}

/// The effect of one signature. It is applied in memory only after it is durable.
pub(super) struct Update {
    commitment: Commitment,
    is_imported: bool,
    summary: Summary,
    pruned_blocks: Vec<BlockId>,
}

impl Update {
    pub fn encode_rows(&self) -> Changes {
        let producer = self.commitment.producer;
        (self.pruned_blocks.iter())
            .flat_map(|block| {
                [false, true].map(|it| (format_entry_key(producer, *block, it), None))
            })
            .chain([
                encode_entry(&self.commitment, self.is_imported),
                self.summary.encode_row(producer),
            ])
            .collect()
    }
}

/// Returns the keys that have a summary or an entry in `rows`.
pub(super) fn list_producers(rows: &Rows) -> BTreeSet<PublicKey> {
    let producers =
        rows.iter().filter_map(|(key, value)| match key.strip_prefix(SUMMARY_KEY_PREFIX) {
            Some(producer) => producer.parse().ok(),
            None => decode_row::<Commitment>(key, value).ok().map(|commitment| commitment.producer),
        });
    producers.collect()
}

fn encode_entry(commitment: &Commitment, is_imported: bool) -> (String, Option<String>) {
    let value = serde_json::to_string(commitment).expect("a commitment is JSON");
    (format_entry_key(commitment.producer, commitment.into(), is_imported), Some(value))
}

fn format_entry_key(producer: PublicKey, block: BlockId, is_imported: bool) -> String {
    let prefix = if is_imported { IMPORTED_KEY_PREFIX } else { "signed/" };
    format!("{prefix}{:020}/{}/{producer}", block.height, block.block_hash)
}
